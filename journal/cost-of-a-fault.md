# The cost of a fault

**Problem.** Goodput under faults had not improved since `11de66a`. The aims were to halve the time lost to a fault on llama-12, where the state is large, and to stop only the workers that a fault concerns.

## The profile

One run of `unbroken chaos --cold` on llama-12 at `547cbf3b`, on 12 cores of a busy machine, with a line logged for each round and each task. A step took 3.05 s on 12 workers, and 3.2 to 3.6 s on 11. All figures are seconds.

| fault | until the quiesce | quiesce and load | the interrupted step | a second layout | from the host's return to its place | stall at the join |
|---|---|---|---|---|---|---|
| crash | 0.17 | 0.24 | 4.05 | none | 20.3 | 0.4 |
| freeze | 0.42 | 0.16 | 4.19 | 0.4, for a V | 5.3 | 0.3 |
| cut | 0.43 | 0.19 | 3.75 | 0.05 | 9.5 | 1.9, back to two-way |
| the coordinator's host | 0.29 | 0.77 | 4.82 | 0.6, for a V | 22.4 | 0.3 |
| two hosts | 0.15 | 0.21 | 3.47 | none | | |
| half speed for 20 s | 7 | | 4.0 and 4.3 | three, of 1.0, 1.2 and 0.3 | | |

We had guessed that moving state would dominate. An earlier run pointed to steps that start over, at up to 1.6 s each, but here all five were repaired. The losses, largest first:

1. **A restarting host's checks.** They took 15 to 17 s, on several cores at once, so two or three of the others' steps took 4.7 to 6.1 s.
2. **Changes of layout.** There were nine with transfers in 190 s. The V that the planner chose for 11 workers was no faster than the two-way layout, and with 12 it was a fifth slower.
3. **The learner,** which waited for a step's end to get its snapshot, followed a whole step, and then held everyone up for its last update.
4. **The wait for a dead coordinator's host,** 0.7 s with all workers idle.
5. **The repair itself.** Its floor is the lost worker's finished work shared among its group, 0.2 s on average here, plus the time to notice a freeze.

The first two belong to the preflight and the planner. This entry is about the rest.

## What each change gained

Each figure is from single faults in such logged runs, or from the simulation where it says so.

| change | before | after |
|---|---|---|
| A learner's snapshot goes between two passes, since no pass changes the state. Its last update comes as for a rejoining worker | it joins at the second step's end after it has built its layers | at the first after its snapshot, which takes 0.3 to 0.8 s on llama-12 and 0.05 s on local-12 |
| **A head start:** if no survivor changes its stage, each begins the step as soon as it has loaded | a join stalls all for 0.3 to 0.4 s | 0.05 to 0.15 s. A fault gains only 0.02 s with 12 workers |
| A new coordinator waits 0.1 s for one missing host that has few of the workers | 1.04 s from the crash to the layout | 0.41 s, and 0.37 s on local-12 |
| A learner that is ready joins in a repair, and takes the lost micro-batches | it waited for the next step's end | not timed |
| A repair takes unbegun micro-batches from the workers that a frozen one has held up | simulated, 12 and 32 workers: 0.45 s. 135 workers: 0.61 and 1.12 s | 0.44 s. 0.43 and 1.09 s |

The last gains nothing in a small run, since a stall reaches every worker before it is noticed. We kept it for wide groups.

**Why a head start is safe.** The `Assign` promises that the next `Work` asks only for the step. The worker reports nothing of that step until the `Work` comes, so it can be neither voted on nor applied sooner.
If the coordinator comes to want something else, it quiesces. A worker that computes frees what it has handed over, so there is no head start if anyone gives up a layer. Nor is there one when a checkpoint is due, in a coordinator's first layout, or with `--exchange torch`.

## Stopping only the workers that a fault concerns

A fault still quiesces every worker, but for one round trip in place of two. With 997 workers, the coordinator's state machines need 16 ms for the inventories and 54 ms for the repair, and a worker 4 ms to take its place. That leaves out the network and the coding of messages.
We reasoned about two further designs, and built neither.

- **Amend the step without a quiesce.** Only the lost worker's group and neighbours would be told. But they must first agree on who holds each offloaded micro-batch, which is a quiesce of that group. The step ends when its slowest worker does, and that is one of them. So the other workers would gain nothing by going on, and only a smaller round would be quicker.
- **Join without a quiesce.** A generation would then have several layouts, or a worker would have to keep messages of a generation that it has not heard of. One host adds 0.1% to a run of 1,000, so it can as well wait for the next repair.

## Where the bottleneck has moved

With these changes, a shorter preflight and a planner that prices its changes, we logged the first 90 s of the storm of seed 1 on both settings, once each and on a busy machine.
A restarted host's worker was up after 7 to 9 s on llama-12, and 5 s on local-12. llama-12 kept its two-way layout from 12 workers down to 9.

- **A join is not priced like other changes.** With two workers slowed, one join also moved a layer. That stalled llama-12 for 1.9 s, and the next step was slow too.
- **local-12 spends most of a storm with groups of two.** There a repair takes as long as starting over, and a slowed worker costs a quarter of the speed. A two-way layout is predicted to be 4 to 9% faster with 9 to 11 workers, but needs a tenth more memory.
- A layout that was planned ahead has that moment's quotas, and a new coordinator knows no speeds. Either gives a slowed worker a full share for a step or two.
- The planner's penalties for a change can keep a poor layout for good. A simulated run that was down to three workers stayed a quarter slower than it could be. A shape with a group of one is no longer favoured, but wider ones still are.
- A quiesce waits for the longest pass, 0.15 to 0.3 s on llama-12. A worker could answer at once, and check its state later.
- An eviction still brings a quiesce, only for its `layout` event. That usually moves nothing now, and takes about 0.1 s.

## With a large state

`benchmarks/large_state.py` kills one worker, waits for its return, and then kills a whole stage. These are seconds from three runs each of fd492f3f and 27735b0a, in turn, with all three settings at once on one machine.
Other tenants took up to a tenth of the processor time, and some runs did not reach their end in the time that we allowed. The newer commit includes other work.

| | llama-12, before | after | 2 GiB, before | after | 2 GiB in 7 GiB, before | after |
|---|---|---|---|---|---|---|
| repair: until the layout | 0.55, 0.46, 0.47 | 0.56, 0.42, 0.37 | 0.40, 0.50, 0.52 | 0.43, 0.37, 0.35 | 0.49, 0.46, 0.42 | 0.43, 0.41, 0.40 |
| join: everybody waits | 0.29, 0.40, 0.27 | 0.39, 0.42, 0.42 | 0.93, 1.04 | 1.77, 1.35, 1.50 | **4.56, 4.15** | **2.20, 1.81, 1.66** |
| restore: until loaded | 2.0, 1.8, 1.1 | 1.6, 0.9, 1.3 | 3.8 | 4.8, 4.1, 5.5 | 3.7 | 7.8, 5.4 |

The limit for a join or a restore is one copy into new memory: 0.3 to 0.5 s for 2 GiB. The worst was the join without spare memory, which is the usual one for a large model.
Everybody waited while the newcomer built its layers, filled a second set of tensors, and copied from those. On a virtual machine the new pages cost more than the copying. Three changes:

- A newcomer without the memory to follow as a learner still builds its layers while the others train.
- A load keeps layers that are built already. It used to drop them, also a learner's, and every survivor's in a restore.
- A snapshot goes straight into the weights, and the optimizer keeps the tensors that arrived. In one process that took 2.5 s for 2 GiB, against 4.4 s.

A learner's join got slower. The likely cause is that shared gradient sums now get their pages during the load, and not in the first step. We did not check that.
The restore did not gain, and may have lost: the figures overlap too little to rule that out, and the old version has only one run. About half of it is building layers whose values are then overwritten.

It also made one request at a time, which a remote store shows and a local disk does not. Our first `checkpoint/read_ahead.py` kept three more under way.
These are seconds to read about 300 MiB, in turn in one process of a busy machine. The slow store is a model: each request sleeps for 30 ms, and for its bytes at 80 MB/s. No real bucket was timed.

| | one at a time | four |
|---|---|---|
| slow store, tensors of 5 MiB | 5.4, 5.3, 5.2 | 1.7, 1.6, 1.6 |
| slow store, tensors of 64 MiB | 6.5, 6.7, 6.5 | 2.3, 2.4, 2.2 |
| page cache, tensors of 5 MiB | 0.55, 0.61, 0.91 | 0.68, 0.97, 0.92 |
| page cache, tensors of 64 MiB | 0.56, 0.58, 0.62 | 0.59, 0.67, 0.71 |

### Buckets that stay, and reading into place

A profile confirmed the guess about the join: each new layout gave every worker new gradient sums, and the learner had a further set for each update.

- **Buckets now outlive a layout,** unless their layers go or a load needs the room. A learner makes its own while it builds, and replays its updates in them.
- **A restore reads on four threads, straight into the weights,** while the worker builds the next layer. That replaces the first way of reading ahead, which only fetched bytes. Each byte is copied twice, where it was three times.

These are seconds with 2 GiB, of `79db420e` and `05c427ad` side by side on a quiet machine, four cores each. In the first of three rounds, three of four runs had not reached their restore's end within our 150 s.

| | before | after | in 7 GiB, before | after |
|---|---|---|---|---|
| join: from the step's end to the layout | 2.60, 1.87, 2.68 | **1.20, 1.18, 1.51** | 2.35, 2.71, 2.74 | 2.21, 2.35, 2.16 |
| restore: until loaded | 4.4, 3.7 | 3.2, 3.2 | 4.1, 4.0, 5.1 | 3.6, 4.2 |
| restore: until the first step's end | 11.7, 10.8 | 10.6, 10.8 | 11.2, 11.1, 12.3 | **13.8, 15.0** |

A copy took 0.3 to 0.4 s, so both are still far from the limit.
By the profile, most of a restore is now the builders, which draw weights that are then overwritten. Skipping those draws would shift the random numbers of whatever else a builder makes, so only `CausalLM` could do it safely. That is the next thing to try.

### The restores that did not end

They had not hung. The 150 s were for the whole benchmark, whose restore comes last, and we had not printed when each part began. We repeated it with a time for every event, four runs at once on one disk:

| | seconds from the start, in four runs at `54487615` |
|---|---|
| the join has ended, and a checkpoint is asked for | 111 to 114 |
| it is saved, while steps go on | 169 to 176 |
| both workers are killed | 176 to 186 |
| restored | 3.2 to 4.1 later |

So the limit fell before the restore. The checkpoint takes a minute there, against 13 to 18 s for a run by itself. The likely cause is the disk: eight workers each write a whole copy of 2 GiB in every step, since their stage is a pair, and the machine waited for it a fifth of the time.
In an earlier series, which also had two runs with churn beside it, the kills came after 164 to 181 s. In its first round, when the virtual processors also waited for real ones, no run had reached its kill after 215 s.
Every restore that began has ended: those 12, and 9 on a busy machine, eight of them in one run. They loaded within 2.1 to 5.7 s, and one in 10.6 s.

**The slower first step in 7 GiB is gone.** It ended 11.6 and 11.4 s after the kill, against 11.8 and 11.6 s for `79db420e` beside it. In the four runs above it took 11.0 to 12.5 s.
The first worker to come back restores alone, and the second joins after that step. So the [join in mid-step](newcomers-and-churn.md#churn), which `05c427ad` had and which was reverted, would have put a snapshot of 2 GiB into it. We did not run that commit again.

# Runs on 64 hosts

**The problem.** Rack should reach 78% of the ideal. The first runs, on 64 one-core virtual machines, reached 56%.
It now reaches 59% with stock MKL on both sides, and 51% with [our faster GEMM](matrix-products.md) on both sides, so the target is missed.
An earlier figure [was not like for like](like-for-like.md). The figures are in [benchmarks/README.md](../benchmarks/README.md#results-on-rack).

## What broke

| what we saw | why | what we did |
|---|---|---|
| In a rehearsal with 64 hosts on one machine, workers died 47 times of a `ValueError`. | Each host measures which layers are worth splitting. One that found none did not expect the second halves that the coordinator had scheduled. | A worker follows the schedule, even with nothing to split. |
| Step 1 took 101 s. | Hosts come up over some 20 s. The first eight began, and the other 56 waited for the step's end. | The wait for more hosts grows with their number, and a long step is begun again when the crowd doubles. Step 1 now ends 53 to 63 s after the command. |
| In a storm, the layout sank to 54 workers while about 60 hosts were up. None was taken in for 82 s. | A newcomer's lessons take two steps, and any fault ends them. With steps of 10 s, a fault nearly always came first. | Where sending the state takes under 8% of a step, a ready newcomer joins at the next one. The same faults then left 58 at least. Steps 4 to 18 took 165 s against 171, which is within the noise. |
| A first step took 25 s, and steps with newcomers 15 to 17 s. | We think it is the first use of 1 GB of memory, which is slow on these machines. | A pupil touches its memory before anyone waits for it. Steps after a join then took 9 to 15 s. We did not test this change alone, and step 1 is as slow as before. |

A later series found one more. In a storm, **no save came for 142 s** where one was due every 60. Each new coordinator began
the wait anew, so frequent failovers would have stopped all saves. Now one that inherits unsaved steps saves at once.
The figures were measured before that change.

## The bottleneck, as it moved

**1. Unlike hosts.** We had expected a factor of 1.4 between them, and found 2.1. With equal quotas a step took 12 to
14 s, and it took until step 5 or 6 to get under 10 s, because a worker's speed was believed only after four samples.
Two samples say little about one worker, but 64 pairs show how large the noise is. Now all beliefs are revised
together when their errors clearly exceed it, and steps 2 or 3 are usually under 10 s.

**2. Speeds that drift.** A worker's speed correlates at 0.9 with that of the step before, and at 0.7 with that of eight
steps earlier. In one run the busiest worker went from 9.1 to 11.1 s in two steps, with a mean of 7.1 s, and no new layout
came. Now only the last two samples count, and a layout that gains 0.5 s is taken however many came before it.
**We cannot show that this raised goodput:** one run before both changes got 54.7%, one between them 50.2%, and three
after them 52.4 to 56.0%.

**3. Waiting, and slower passes.** The mean over the workers, in six traced steps of the last three of those runs:

| | seconds |
|---|---|
| the ideal step | 5.36 |
| our passes take longer by | 1.34 |
| adding to the sums, and the update | 0.05 |
| waiting for a pass's input | 1.65 |
| the exchange and the commit, mostly waiting for the slowest | 1.35 |

- **The slowest worker of the moment.** A step took about 0.5 s more than its busiest worker computed. We replayed
  five predictors on traced steps, from the plain mean to the last step alone. Each erred by 7 to 10%, and the worst of
  64 workers was mostly 15 to 35% slower than predicted. No quotas that are fixed before a step can do much about that.
- **Slower passes.** In one process on such a machine, our arithmetic took about 6% longer than plain PyTorch. On a
  worker, the network's threads, the kernel and the machine's own services took about a sixth of the busy time, and a
  pass is charged for them. 1F1B sends half as much, and its passes took 6.3 s against 6.7, but it waited longer.

Even with no waiting, these passes would have allowed only 80%. [Errands](errands.md) and the matrix product came next.

**4. What is left.** At `cf5634e`, in one traced step of each of three runs:

| | seconds |
|---|---|
| the ideal step, with our product | 2.66 to 2.93 |
| our passes, errands included | 3.53 to 3.58 |
| adding to the sums, and the update | 0.04 to 0.05 |
| waiting for a pass's input | 1.03 to 1.10 |
| the exchange and the commit, mostly waiting for the slowest | 0.77 to 0.79 |

The product halved the ideal step, but not what letters cost. So against an ideal with the same product, the share fell from 59% to 51%.

## Healthy workers that were set aside

Once 14 were gone round at a time, and that step took 9 s for 5. The coordinator was then on a worker's core. A worker
counts as quiet after 0.44 s, and its reports are up to 0.17 s apart. The coordinator reads none while it plans, and allowed for that only
if it took over 0.3 s. So a plan of 0.27 to 0.3 s made all whose reports were oldest look quiet. A test with such a pause fails on the old code, and
in later runs we logged pauses of up to 0.26 s on a shared core, against 0.1 s on a host of its own. That fits, but the run with the 14 has
no such log. Now a pause of a third of the patience starts the wait anew.

In those later runs, 30 minutes in all and before that change, three single workers were set aside, and were heard again within 0.3 s.
Neither they nor the coordinator had paused for 0.25 s. We suspect the network: pings from the hosts to the store, sent ten times
a second by a program of their own, went unanswered for 0.45 to 1.0 s on 23 occasions, though not on those hosts at those moments.
We left the patience as it is, since a longer one would add to every freeze and cut. None was set aside in the runs below.

## Thirty faults of each kind

At `405bf8c` we ran 259 faults on two sets of hosts, in 90 minutes. All 18 runs passed `verify` with the same hashes, and no healthy worker was evicted or
set aside. The trouble was in the measuring.

- **The hosts were about a fifth slower than before,** and a step took 6.8 s where we had planned for 5. The ideal had slowed as much, so the code had not.
- **They slowed further, on both sets at once.** Faults were spaced for three steps of 7 s, and when steps grew some ran into the next.
  So 28 crashes and 29 coordinators stand alone, where we wanted 30. A fault should be timed by the steps done since the last, and not by the clock.
- **Drift gets into the time lost.** The first 11 cuts of a run seemed to cost -0.4 to -2.6 s, and the last 10 cost 0.3 to 2.1. The longest step of that run took 10.0 s.
- **A single join had never been timed here,** only groups, and one of those had missed. Of 34 single ones the worst cost 1.5 s. Eleven hosts at once
  took one layout after a freeze or a cut, and two after their processes had been killed.
- One crash made a step of 11.9 s among steps of 8, and one freeze a step of 10.2. Both look like a step done again, but the history does not say.
- Twice, a worker that had been frozen or cut off came back and warned that saves lacked a writer. The store was well.
  Their requests had timed out while they were away. The warning now comes only when a save goes without a worker that still cannot write.

## Wrong guesses

- That a step would take 4 s. It took 9 to 10, and a run needed a minute to start. So most races were not run.
- That the planner's constants for remote hosts would be the trouble. Its layouts were as we would have chosen.

## Not done

- **The cost of repair to within 2%.** Four runs each gave 0.9%, with a standard error of 1.2.
- **The loss of power on slow hosts.** [A quicker start](starting.md) took it from 25 to 28 s down to 13.6 at worst, but that includes a step, and leaves little room for a longer one.
- **A host with no workers is not preferred as coordinator** below 100 hosts. So 31 of 33 lost coordinators took a worker with them.
- With equal speeds and 62 or 56 workers, the planner can propose one stage of 32 workers beside pools of two to seven.
  We saw that only in plans, never in a run. A loss of an eighth of the hosts could take such a pool whole.

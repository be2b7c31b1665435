# Repairing a step after a fault, and joining without a pause

In the first version a fault threw the step away, which on average loses half a step of everybody's work to make up for one worker.
Gradients are summed as integers, so the survivors' partial sums are still good. We could redo the step, send a special command in the middle of it, or make the ordinary
quiesce keep finished work, and we chose the last. With twelve workers, a crash then cost a median of 0.15 s, against 0.64 s for redoing the step.
The same mechanism lets a step continue without a worker that is only suspected, and this entry also covers how workers return and join.

## Options

**A special command in the middle of a step.** The coordinator would tell the survivors "take these micro-batches too"
without stopping them. That needs its own rules for a worker that has not had the step's command yet, for a second
death, and for a failover. Not built.

**Make the ordinary quiesce keep the work.** Chosen. Every fault already leads to three commands: `Quiesce`, `Assign` and `Work`. Now a quiesce lets the
current pass finish, and each worker's answer lists the passes that it has done. The next layout may carry a `Repair`, which says
whose passes are kept, and who takes each micro-batch in this one step. Workers send again the tensors that they had sent, unless the
receiving pass is done. A death in the all-reduce, a death in a repair and a new coordinator are then no special cases. The price
is one pass and three round trips in which nobody computes.

**Redo the step.** This path remains. It runs when a worker has no memory to keep what it sent, with `--no-repair`, after a
rescale of the integer sum, and when it is predicted to be quicker. That last case is common in small data-parallel groups. With three workers to
a stage, two survivors must do 1.5 steps' work in all, while a new layout that also moves layers takes about 1.1. So a
death in the first 40% of a step is cheaper to redo. With eight to a stage, repair nearly always wins.

## What makes it safe

- **No micro-batch counts twice.** Only finished passes from one generation count, and within a generation no two workers had the same
  micro-batch. If a worker wakes with work from an older generation, that work is not kept.
- **Local sums survive the all-reduce.** Totals go to a buffer of their own, at 4 more bytes a parameter. Before, the
  all-reduce worked in place, and a death in it left sums that were neither local nor total.
- **No deadlock.** A lost micro-batch has a lower index than those that fill a survivor's in-flight limit. So only lower micro-batches
  count against the limit, and up to twice the limit can be in flight. The planner's memory for repairs includes that.
- **A dead worker may have been corrupt.** This was the hardest case. A worker checks its state just before it votes. A worker that
  computed from a flipped bit, sent its activations on and then died has never checked, and failing memory does just
  that. Its replacement computes the same tensors again, so each worker keeps a running total: the hashes of the tensors that it
  produced, less the hashes of those that it consumed. The vote carries the total as one number. If the voters' numbers do not cancel, the
  step is computed again from its start. This also catches a tensor that was damaged in transit, in any step.
- **A stage is not left with one holder** for the sake of a repair. A test that killed two of a group of three showed
  the repair keeping groups of one and three. Losing that one worker would have cost a restore from a checkpoint.

## Continuing without a suspected worker

The deadline is 5 s and a step of local-12 is under 1 s, so waiting for an eviction is most of a freeze's cost. Workers now
report 40 times a deadline (10 times, above 128 workers). After three and a half missed reports a worker is suspected:
the others quiesce and repair the step without it. It is evicted only if it stays silent. If it reports first, it is
[taken back](#taking-a-suspected-worker-back).

The run does not continue without a silent worker that alone holds some layer, or if more than half are silent, since then the coordinator is the
likelier trouble. Every third false alarm within twelve deadlines doubles the suspicion timeout. A hung call in a process that
still answers is not covered: before the deadline, nothing tells it from a long call.

### A worker that is the only witness of an update

One cut of a worker's incoming traffic cost 4.9 s on local-12. Its logs were gone, and 62 more cuts on a job that only sleeps did not show it again. So we read the rules, and found one way for it to happen. A worker
that hears nothing can still vote. Once the step is decided, each worker in a group of two is the [only witness](commit.md#what-remains) of its peer replica's update, and the run waits for it.
local-12 has such groups whenever a worker is missing. A cut aimed between vote and decision showed it: 3.41 to 3.45 s to the next layout, with a deadline of 4 s.

| option | assessment |
|---|---|
| Continue without the witness anyway, or after a shorter wait | A short silence could hide a wrong update. |
| Its peer replica keeps the old state, and updates twice | 12 more bytes a parameter, and a faulty processor agrees with itself. |
| **Check that both can hear the coordinator before deciding** | Chosen. One round trip a step, and only for groups of two. |

The aimed cut now takes 0.59 to 0.67 s (three times each), and the worst of 34 cuts on local-12 cost 1.9 s. The run still waits out a stall during the update itself.

### Taking a suspected worker back

At first such a worker came back like any new worker: it dropped its state, was sent all of it at the end of that step, and joined a
step later. The table has the bytes sent for each parameter, with Adam:

| it returns | before | now | it works again |
|---|---|---|---|
| while the others are still quiescing | 12 + 4 | none | at once, and its passes are kept |
| in the step that it left | 12 + 4 | 4 | in the next step |
| one update later | 12 + 4 | 8 | in the next step |
| later, or for mostly other layers | 12 + 4 | 12 + 4 | as a new worker does |

While a worker is away, each decision names its layer states, and their holders keep the last two summed gradients if they have
the memory. At the quiesce that takes the worker back, it applies those updates and checks the agreed hashes, as for any state transfer. A layer state whose
updates nobody kept is sent whole. We did not build two other ways. Quiescing at once for a worker that is still up to date
would save 4 bytes and cost everyone the step. Sending it updates while it is silent fails, since it drops the messages of a
generation that it has not heard of.

In 6,000 simulated runs with no violation, a worker came back within the quiesce 558 times. 2,525 layer states were brought up
to date by one update and 412 by two. We have not timed it on local-12.

## Joins that nobody waits for

The state changes at every step, so a copy made while training goes on is out of date when it arrives. Options:

| option | what the others wait for | chosen |
|---|---|---|
| stop, and copy the state | building the layers, and 12 bytes a parameter with Adam | when new workers outnumber the rest, or the senders have no memory for a copy |
| copy in the background, then copy again what changed | all of it: Adam changes every byte | no |
| copy in the background, then send each step's summed gradient | 4 bytes a parameter, once | yes |

The new worker, a learner, applies each gradient itself and checks its hashes against the agreed ones. It can only catch up if its
link carries 4 bytes a parameter in a step. That is no real limit, since taking part in the all-reduce needs more.
A quiesce ends the catch-up, so voluntary changes of layout wait for it. After two interrupted catch-ups the others stop and wait for the copy.

## Repairs that were refused

Of 81 spaced faults on cluster-64, three came late in a step and were not repaired. They cost 2.5 to 2.9 s, and no other crash,
freeze or cut cost over 1.5. The coordinator does not say why it refuses a repair, so we made it log the reason, in a run of 24 workers on one machine whose
layers slept for varying times. It refused 14 of 46 repairs, each time because a worker held one micro-batch more than its in-flight limit.
An [offloaded micro-batch](offloading.md) does not count against that limit, and the quiesce had come between its forward and backward pass.

| option | assessment |
|---|---|
| allow one more | every worker must then reserve memory for it |
| forget the offloaded forward pass | wastes a pass, and in the last model chunk the loss has to be undone too |
| finish the offloaded micro-batch, even after the quiesce | chosen. The quiesce may wait for one more pass |

The same run then repaired 25 of 25. The simulation had never looked at *whether* a step was repaired, only at whether it was right.
It now fails a run in which a worker stops above its in-flight limit.

## On local-12

All on AMD, with steps of 1.4 to 1.7 s. At first we could not tell repair from a redo: 32 crashes cost a median of 0.67 s, and 18 with
`--no-repair` 0.87 s. We see three reasons.

- **Groups of three leave little to gain.** Two survivors do 1.5 shares, so a repair costs up to 0.4 steps wherever the death falls. A redo
  costs what was done, which is half a step in the median. They differ mostly in the worst case.
- **Repairs were [often refused](#repairs-that-were-refused),** which was fixed between the two rounds of measurement. We did not count refusals on local-12.
- **The measurement was too coarse.** The runs were made at different times, on a machine that drifts, and a single figure is off by up to half a second even with no fault.

So we ran both at once, on two sets of cores that then changed places. At `328cda6`, 32 crashes cost a median of **0.15 s with repair, and 0.64 s
without**; the means are 0.22 and 0.74, with standard errors of 0.07 and 0.11. The worst were 1.1 and 2.2 s. A job that only sleeps, which has
less noise, had given about 0.5 and 1.0 s at `f0cf764`.

| also tried | result |
|---|---|
| A full search in place of the quick plan after a crash | On the sleeping job the quick plan's step was 0.3 s or more too long. But for local-12 the search predicts a gain of at most 3.4% of a step, and moves up to five times as many layers. Not done. |
| Not waiting 0.7 s for the workers of a crashed coordinator's host | That is the costliest crash. But nothing tells a new coordinator that those workers died too, and it would have to postpone evictions. Not done. |

**A coordinator that leaves.** At `8261b9e` one such leave cost 0.88 s, and we meant to build a hand-over to a named successor. First we timed the six leaves of one run on Intel.
The old coordinator exits about 0.6 s into a step, and the workers keep computing through the election. From the first worker's report to the new layout takes 0.06 to 0.11 s,
and the step is repaired. That is the whole stall, so we built nothing. At `c324267` new coordinators repaired 37 steps of 37, and such a leave cost 0.15 s more in the mean than
any other, and 0.62 s at worst. The 0.88 s is about what a refused repair would cost there, and `8261b9e` still refused some. That cause is only inferred.

**Joins.** We had taken the slow joins for noise, and half of that was wrong. At `c324267`, with the machine to itself, 31 joins cost a mean of 0.49 s (standard error 0.06). The quiesce takes 0.05 to 0.13 s.
Most of the rest is the last step before it: ten workers compute that step while two catch up, and it is compared with the speed of twelve, which is about 0.35 s quicker.
Noise of up to 0.45 s on top puts seven joins over the target of half a step. The worst, 1.5 s, had two layouts in it, since its hosts came two steps apart. Importing PyTorch
is over before the measurement begins. **This is not fixed.** Quiescing at once to copy the state would save that step, but all workers would wait for the copy. We have not measured that on local-12.

**With no faults,** whole runs were too noisy to show a cost of 2%. So we raced the two variants, letting them take turns at a few steps each. In 7 races with the same layout on both sides, repair ran at 1.014 times the speed of
`--no-repair`, with a standard error of 0.007. In six more the planner chose differently for the two, which moved the ratio by up to 10% either way.

## On cluster-64

At `405bf8c` with no faults, four runs with repair were 0.9% slower than four without, which is within the noise. The median
worker held about 40 MiB more with repair. In a storm of faults the fullest reached 2,447 MiB.
There 28 crashes cost a median of 0.3 s, and at worst 4.2. A redo would cost half a step on average, or about 4 s, but **we did not
measure that:** no faults were run there with `--no-repair`. That the three earlier refusals on cluster-64 came from offloading is only inferred,
and [two steps still look as if they were done again](cluster-64.md#thirty-faults-of-each-kind).

The figures are in [benchmarks/README.md](../benchmarks/README.md), and the bugs that testing found in
[repair-bugs.md](repair-bugs.md).

## The runs behind the targets

[benchmarks/](older-benchmarks.md#results-on-one-machine) has the targets and the tables for local-12. These are the details.

### The cost of repair

**Repair** was raced against `--no-repair` by `benchmarks/race.py` (at commit `fae5830`), for 40 or 50 turns a race: nine races on Intel at `056fbd3` and `ed4d261`, and four on AMD at `c324267`.
These runs are not verified, but each race ended on one hash. Errors are taken between races. Heartbeats are rare in a race, so their cost is left out.

| races | speed with repair, over that without | range | standard error |
|---|---|---|---|
| the 7 in which both sides chose the same layout | 1.014 | 0.99 to 1.05 | 0.007 |
| all 13 | 1.018 | 0.93 to 1.10 | 0.011 |

In the first row the fullest worker held 12 to 19 MiB more with repair. `benchmarks/results/races-hosts-and-repair.jsonl` at commit `fae5830` has every race.

### The storms

These runs have the `src/` of `31758e7`, and have not been repeated since.
On AMD EPYC of family 25, with our GEMM on all sides and one run of 162 to 197 s for each of the seeds 1 to 3. Two seeds ran at a time, on two sets of 12 cores.
On each set the ideal came first, and then Unbroken, torchft and torchrun, for the same time. Hosts that return import PyTorch anew.
torchft ran with no stages, its fastest shape without faults; 3 x 4 was not run again. A loss may span several faults that overlap.

At `69bb7c4` each storm had a twin run without faults: the same 12 hosts, at the same time, on 12 other cores. The two swapped cores from seed to seed
(`local.py storm --beside`), and 35 faults fell while both ran. The `share` in their raw files is not like for like.

| goodput for each host that was up, against | seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| the twin | **90.2%** | 94.7% | 93.2% | 94.1% | **88.6%** | 95.3% |
| its own steps with no fault near | 89.9% | 96.7% | 95.6% | 94.0% | 91.6% | 95.6% |
| (faults in the run's 340 to 380 s) | 7 | 4 | 5 | 5 | 12 | 4 |

The mean against the twin is 92.7%, with a standard error of 1.1, so **a true figure under 92% is not ruled out.** The faults' own losses add up to 1.8% of the time.
The rest is that a run with a host down or slow gets less out of each of the others. Separate hosts also
[cost 4 to 8%](step-overheads.md#separate-hosts) against one `run`, which is in neither figure.

### Time lost to a fault

Measured by `local.py time-lost` on AMD, where a step took 1.5 to 1.7 s, or 1.3 to 1.4 s at `c324267`. Faults came in pairs, so every second one hit a run of 11 workers.
With no fault at all, the same measure gave -0.5 to 0.5 s (40 times). Where a fault overlapped a return, the whole loss is counted against the fault.
At `c324267` the pairs were 4 s further apart than at the other commits, or now.

The worst crashes and the worst freeze hit the coordinator's host. The target of half a step refers to the run's median step; by a fault-free step of 12 hosts, 1.18 s, two leaves
and one more join would miss it. Leaves come out below zero, so the measure flatters a run that has just shrunk, by 0.15 s or more.
For a join the others paused for only 0.05 to 0.13 s, but [the step before it counts too](#on-local-12). In the storm with a fault every 60 s, 22 returns cost
0.45 s in the median and 1.6 at worst. The survivors of a lost stage do not
wait for its return. Losing a stage or all power also costs the steps since the last checkpoint: in all 7.7 s (6.3 to 12.7), and 11.0 s (8.4 to 12.4).

# Repair inside a step

## The problem

In the first version a fault threw the step away. On average that is half a step of everybody's work, to make up for
one worker. The sum is of integers, so the survivors' sums are still good.

## Options

**A special order in the middle of a step.** The coordinator would tell the survivors "take these micro-batches too"
without stopping them. That needs its own rules for a worker that has not had the step's order yet, for a second
death, and for a failover. Not built.

**Make the ordinary halt keep the work.** Chosen. Every fault already goes halt, assign, work. Now a halt lets the
current pass finish, and each worker's answer lists the passes that it has done. The next layout may carry a `Repair`:
whose passes stand, and who takes each micro-batch in this one step. Workers send again what they had sent, unless its
pass is done. A death in the exchange, a death in a repair and a new coordinator are then no special cases. The price
is one pass and three round trips in which nobody computes.

**Redo the step.** Still there. It runs when a worker has no memory to keep what it sent, with `--no-repair`, after a
change of grid, and when it is predicted to be quicker. That last case is common in small pools. With three workers to
a stage, two survivors must do 1.5 steps' work in all, while a new layout that also moves layers takes about 1.1. So a
death in the first 40% of a step is cheaper to redo. With eight to a stage, repair nearly always wins.

## What makes it safe

- **No micro-batch twice.** Only offers from one generation count, and within a generation no two workers had the same
  micro-batch. A worker that wakes with older work is not a keeper.
- **Sums survive the exchange.** Totals go to a buffer of their own, at 4 more bytes a parameter. Before, the
  all-reduce worked in place, and a death in it left sums that were neither local nor total.
- **No deadlock.** A lost micro-batch is lower than those that fill a survivor's window. So only lower micro-batches
  count against a window, which can then hold twice its size. The planner's memory for repairs includes that.
- **A dead worker may have been corrupt.** This was the trap. A worker checks its state just before it votes. One that
  computed from a flipped bit, sent its activations on and then died has never checked, and failing memory does just
  that. Its replacement computes the same tensors again, so each worker keeps a running total: the hashes of what it
  made, less the hashes of what it took. It rides on the vote as one number. If the voters' numbers do not cancel, the
  step is computed again from its start. It also catches a tensor damaged on the way, in any step.
- **A stage is not left with one holder** for the sake of a repair. A test that killed two of a pool of three showed
  the repair keeping pools of one and three. Losing that one would have cost a restore.

## Going round a quiet worker

The deadline is 5 s and a desk step is under 1 s, so waiting for an eviction is most of a freeze's cost. Workers now
report 40 times a deadline (10 times, above 128 workers). After three and a half missed reports a worker is set aside:
the others halt and repair the step without it. It is evicted only if it stays silent. If it speaks first, it is
[taken back](#taking-it-back).

It is not set aside if it alone holds some layer, or if more than half are quiet, since then the coordinator is the
likelier trouble. Every third false alarm within twelve deadlines doubles the patience. A hung call in a process that
still answers is not covered: nothing tells it from a long call before the deadline.

### The only witness

One cut of what came in to a worker cost 4.9 s on desk. Its logs were gone, and 62 more on a job that only sleeps did not show it again. So we read the rules, and found one way to it. A worker
that hears nothing can still vote. Once the step is decided, one of a pool of two is the [only witness](commit.md#what-remains) of its mate's update, and is waited for.
Desk has such pools whenever a worker is missing. A cut aimed between vote and decision showed it: 3.41 to 3.45 s to the next layout, with a deadline of 4 s.

| option | |
|---|---|
| Go round it anyway, or after a shorter wait | A hiccup could hide a wrong update. |
| Its mate keeps the old state, and updates twice | 12 more bytes a parameter, and a faulty processor agrees with itself. |
| **Call both back before deciding** | Chosen. One round trip a step, and only for pools of two. |

The aimed cut now takes 0.59 to 0.67 s (three times each), and the worst of 34 cuts on desk cost 1.9 s. A stall during the update itself is still waited out.

### Taking it back

At first it came back like any newcomer: it dropped its state, was sent all of it at the end of that step, and joined a
step later. In bytes a parameter, with Adam:

| it returns | before | now | it works again |
|---|---|---|---|
| while the others still halt | 12 + 4 | none | at once, and its passes stand |
| in the step that it left | 12 + 4 | 4 | in the next step |
| one update later | 12 + 4 | 8 | in the next step |
| later, or for mostly other layers | 12 + 4 | 12 + 4 | as a newcomer |

While a worker is away, each decision names its parts, and their holders keep the last two summed gradients if they have
the room. At the halt that takes it back, it applies those and checks the agreed hashes, as for any transfer. A part whose
updates nobody kept is sent whole. We did not build two other ways. Halting at once for a worker that is still current
would save 4 bytes and cost everyone the step. Sending it updates while it is silent fails, since it drops the letters of a
generation that it has not heard of.

In 6,000 simulated runs with no violation, a worker came back within the halt 558 times. 2,525 parts were brought up
to date by one update and 412 by two. We have not timed it on desk.

## Joins that nobody waits for

The state changes at every step, so a copy made while training goes on is out of date when it arrives. Options:

| | what the others wait for | chosen |
|---|---|---|
| stop, and copy the state | building the layers, and 12 bytes a parameter with Adam | when newcomers outnumber the rest, or givers have no memory for a copy |
| copy in the background, then copy again what changed | all of it: Adam changes every byte | no |
| copy in the background, then send each step's summed gradient | 4 bytes a parameter, once | yes |

The newcomer applies each gradient itself and checks its hashes against the agreed ones. It can only catch up if its
link carries 4 bytes a parameter in a step. That is no real limit, since taking part in the exchange needs more.
A halt ends the course, so voluntary changes of layout wait for it, and after two broken courses the others wait.

## Repairs that were refused

Of 81 spaced faults on rack, three came late in a step and were not repaired. They cost 2.5 to 2.9 s, and no other crash,
freeze or cut cost over 1.5. The coordinator does not say why it refuses, so we had it say so, in a run of 24 workers on one machine whose
layers slept for wavering times. It refused 14 of 46 repairs, each time because a worker held one micro-batch more than its window.
An [errand](errands.md) has no place in the window, and the halt had come between its two passes.

| option | |
|---|---|
| allow one more | every worker must then set aside memory for it |
| forget the errand's forward pass | wastes a pass, and in the last span the loss has to be undone too |
| finish the errand, even after the halt | chosen. The halt may wait for one more pass |

The same run then repaired 25 of 25. The simulation had never looked at *whether* a step was repaired, only at its being right.
It now fails a worker that stops with an overfull window.

## On desk

All on AMD, with steps of 1.4 to 1.7 s. At first we could not tell repair from a redo: 32 crashes cost a median of 0.67 s, and 18 with
`--no-repair` 0.87 s. We see three reasons.

- **Pools of three leave little to gain.** Two survivors do 1.5 shares, so a repair costs up to 0.4 steps wherever the death falls. A redo
  costs what was done, which is half a step in the median. They differ mostly in the worst case.
- **Repairs were [often refused](#repairs-that-were-refused),** which was mended between the two rounds. We did not count that on desk.
- **The measure was too coarse for that.** The runs were made apart, on a machine that drifts, and one figure is off by up to half a second even with no fault.

So we ran both at once, on two sets of cores that then changed places. At `328cda6`, 32 crashes cost a median of **0.15 s with repair, and 0.64 s
without**; the means are 0.22 and 0.74, with standard errors of 0.07 and 0.11. The worst were 1.1 and 2.2 s. A job that only sleeps, which has
less noise, had given about 0.5 and 1.0 s at `f0cf764`.

| also tried | |
|---|---|
| A full search in place of the hurried plan after a crash | On the sleeping job the hurried layout's step was 0.3 s or more too long. But for desk the search predicts a gain of at most 3.4% of a step, and moves up to five times the layers. Not done. |
| Not waiting 0.7 s for the workers of a crashed coordinator's host | That is the worst crash. But nothing tells a successor that they died too, and it would have to put off evictions. Not done. |

**A coordinator that leaves.** At `8261b9e` one such leave cost 0.88 s, and we meant to build a hand-over to a named successor. First we timed the six of one run on Intel.
The old coordinator goes about 0.6 s into a step, and the workers compute on through the election. From the first one's report to the new layout takes 0.06 to 0.11 s,
and the step is repaired. That is all the stall, so we built nothing. At `c324267` successors repaired 37 steps of 37, and such a leave cost 0.15 s more in the mean than
any other, and 0.62 s at worst. The 0.88 s is about what a refused repair would cost there, and `8261b9e` still refused some. That cause is only inferred.

**Joins.** We had taken the slow ones for noise, and half of that was wrong. At `c324267`, with the machine to itself, 31 joins cost a mean of 0.49 s (standard error 0.06). The halt is 0.05 to 0.13 s.
Most of the rest is the last step before it: ten workers do it while two catch up, and it is held against the pace of twelve, which is about 0.35 s quicker.
Noise of up to 0.45 s on top puts seven over half a step. The worst, 1.5 s, had two layouts in it, since its hosts came two steps apart. Importing PyTorch
is over before the measure begins. **This is not mended.** A halt for the state at once would save that step, but all would wait for the copy. We have not raced that on desk.

**With no faults** whole runs were too noisy to show a cost of 2%. In 7 races of short turns with the same layout on both sides, repair ran at 1.014 times the speed of
`--no-repair`, with a standard error of 0.007. In six more the planner chose differently for the two, which moved the ratio by up to 10% either way.

## On rack

At `405bf8c` with no faults, four runs with repair were 0.9% slower than four without, which is within the noise. The median
worker held about 40 MiB more with it. In a storm the fullest reached 2,447 MiB.
There 28 crashes cost a median of 0.3 s, and at worst 4.2. A redo would cost half a step on average, or about 4 s, but **we did not
measure that:** no faults were run there with `--no-repair`. That the three earlier refusals on rack came from errands is only inferred,
and [two steps still look as if they were done again](rack.md#thirty-faults-of-each-kind).

The figures are in [benchmarks/README.md](../benchmarks/README.md), and the bugs that testing found in
[repair-bugs.md](repair-bugs.md).

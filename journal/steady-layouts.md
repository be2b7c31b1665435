# A calm run keeps its layout

**Problem.** Runs changed their layout with no fault: four times with 1,000 workers on one machine, and up to four times in 26 steps of short-64, sometimes to a slower one.
On llama-12, nine changes in a storm of 190 s lost more time than the faults did.

**Result.** On 64 real hosts, two runs of short-64 (70 steps) and one of cluster-64 (34 steps) changed their layout only to take in late hosts. `547cbf3b` changed it four more times in 26 steps, between those two runs.
In [the model](idle-hosts.md#the-model), ten runs of 20 steps of short-64 had 1 change where they had had 35.

## The causes

| cause | what we did |
|---|---|
| A search fitted the noise of the last two steps, and any predicted gain of 4% was taken at once. A host's speed in the next step is 10 to 15% off every predictor that we tried. | The search's result becomes a *challenger* (`coordinator/balancer/challenger.py`). It is credited with what it would have saved at each later step's speeds, less 4% of the step, and wins at twice the cost of the change. |
| With 1,000 workers on one machine the predicted step is 35 ms, and the real one takes seconds. So 4% of the prediction was nothing. | The 4% are of the measured step. |
| The measured network rate made another number of stages look 4% better, which is within the formula's error. | Another shape must gain 6% more, unless the run has grown by half. Between hosts, moving any state must gain 4% more. |
| A two-way layout with five replicas was rated as impossible, so any V beat it after a loss. | It is begun with six, and kept down to three. A transfer after a loss must pay within 10 s, since the worker usually returns. |
| The first layout took all hosts for equal. | A worker reports its preflight's median forward time. |
| A slow worker with no micro-batch lost its samples, so a wrong layer time was never found, and slow workers were swapped for ever. | It keeps them. In 14 seeds of that test's case, the most changes in 100 steps fell from 23 to 8. |

A loss or a corrected layer time is known to last, so its challenger is credited in advance, for 20 s and 10 minutes. Groups of 3, 3, 3 and 2 are still cut anew at once.
Quotas now follow a single slow step if it is far outside the noise, since they are all that a brief slowdown gets. No plan is made between the votes and the decision any more.

## Does the preflight predict a host's speed?

Partly. On two sets of 64 hosts, the logarithms of the two correlated at 0.70 and 0.62, with slopes of 0.55 and 0.57. So the first guess is the preflight's speed to the power 0.55.
In the model, groups that are dealt by speed gain 1% over random ones. The guess matters more for [choosing the first stage's hosts](idle-hosts.md#small-first-stages-on-the-fastest-hosts).

## The trial had never worked after a slowdown

`LayoutTrial` had only seen made-up times. With simulated steps and a stage that became three times slower, it kept a new layout that we had made 6 s a step slower.
The speed estimates were still moving one step after the change, and each such jump erased the trial. It now survives that.
It also counted the time in which messages had a worker's core as work, which favoured layouts that send more, and it weighed slow and fast workers alike.
No real run has gone back yet, since none has adopted a layout for its speed alone.

## The balancer's own time, with 1,000 workers

Between the votes and the decision, the balancer took 86 ms a step on cluster-1000's model, nearly all to compare 8,500 layer times. It now reads those of 16 workers in each group, and takes 15 ms.
On one machine, new quotas once took a step of 400 workers from 4.5 to 9 s. So a large run whose passes are under a tenth of its step now gets neither new quotas nor a search.

A search still runs in the coordinator's loop, beside a step: twice at the start, and then when a group's speed has shifted by 6%. These are processor seconds, in one run each on a busy machine.

| layers | first plan | after a fault | search | search at `547cbf3b` |
|---|---|---|---|---|
| 34 | 0.15 | 0.009 | 0.17 | 0.13 |
| 130, with tight memory | 0.77 | 0.010 | 0.25 | 0.72 |
| 5,000 | 0.30 | 0.028 | 0.28 | 0.31 |
| 5,000, with tight memory | 1.12 | 0.053 | 0.76 | 1.70 |

## What lost

- **A challenger that waits for ever.** One crept up to its price for 65 steps, and then dropped a worker to gain 5%. It now has 50 steps or 30 s, whichever is longer. So a lasting gain of under 6 to 8% is never taken.
- **Two-way layouts for every model on one machine.** Their groups are twice as wide, so by the formula local-12 would be 4 to 9% faster with 9 to 11 workers.
  But its fullest worker took 553 MiB against 505 at `11de66a`, even with half of the deferred weight gradients, and the step was no shorter (0.91 against 0.90 s, one run each).
- **Deciding that by predicted memory.** The convnet's two-way layout is predicted to need 3% more than its one-way layout, and took 756 MiB against 587.
  We did not find where the rest goes. Its activations have 4 MiB, ten times the Llama's, so `auto` now rules a two-way layout out above 2 MiB on one machine.

# Offloading micro-batches to balance work within a step

On [cluster-64](cluster-64.md), workers were busy for 6.7 s of a 9.7 s step on average, because hosts change speed faster than a plan can follow. In a model we compared sending each micro-batch to the shortest queue,
letting the sender pick a receiver, and handing backward passes to a peer replica. We built the last: a worker that is behind offloads micro-batches to a peer replica within the step (`plan/offload.py`).
We also let each worker's quota of micro-batches change from step to step without a quiesce. Together these gain about 7% on cluster-64, much less than we had hoped.

## The problem

The traces showed that a host's speed holds for a few seconds and then changes, so the worst of 64 hosts was 15 to 35% slower than anyone could
have predicted. New quotas also needed a quiesce, and were applied only when they promised a gain of 4%. Now they travel in each step's command.

## What a model said

Commit `72915fa` has the models. They simulate a step of cluster-64 under a V schedule (`zb-v`), with hosts of different speeds. "Wrong" speeds are 13% off the
planner's estimates, as in the traces, and vary by 6% more. The table gives shares of the capacity, as means of five seeds:

| | wrong speeds | also one host at half speed | no wrong speeds |
|---|---|---|---|
| fixed routes | 0.715 | 0.493 | 0.904 |
| fixed routes, with the step's speeds known beforehand | 0.837 | 0.822 | 0.904 |
| the sender picks the receiver, but leaves its route only to gain three micro-batches' time | 0.805 | 0.785 | 0.893 |
| an idle worker takes a peer replica's pass, and runs a forward pass again if it must | 0.803 | 0.742 | 0.902 |

The last two options had perfect knowledge of everybody's queues. They are level, so we built the simpler. Picking receivers
needs return addresses, a way to tell that no more micro-batches will come, and new rules for repairs. Offloading needs almost no new rules:
the worker that offloads forgets the micro-batch as if it had been lost, and the peer replica computes it as in a repair. The
[repair's hash check](repair.md) then even verifies that the second forward pass gave the output that the first had sent on.

**Our first idea was far worse than doing nothing.** Sending each micro-batch to the shortest queue gave 0.67 where fixed
routes gave 0.74, and 0.77 against 0.91 with steady speeds. Even one shared queue for each data-parallel group gave only 0.82 with steady speeds. Two thirds of
the work is the backward pass, and the forward pass ties that work to its worker long before. And with 32 micro-batches in 16 model chunks,
a step is mostly filling and draining the pipeline, where any delay lengthens the step in full. Taking only forward passes from a peer
lost too (0.74 against 0.77). All the gain came from moving backward passes.

## What real runs said

Each row is one run of 8 or 10 timed steps, on the same 64 one-core virtual machines (series `e1` to `e3` in `benchmarks/results/rack.jsonl`, at commit fae5830).
The lower rows have [our GEMM](gemm.md), which made passes 1.7 times as fast. The ideal
had stock MKL, so **the last three rows are [not like for like](like-for-like.md)**: compare them only with each other.

| | share of the ideal | passes, s | waits, s |
|---|---|---|---|
| before | 55.7% | | |
| first version of offloading, and quotas with no quiesce | 57.9% | 7.1 | 2.0 |
| the same, with faster passes | 81.6% | 4.3 | 2.3 |
| quotas with no quiesce, and no offloading | 95.1% | 4.0 | 1.8 |
| offloading after the fixes below | 97.6% | 4.3 | 1.3 |

**The first version of offloading did harm.** With faster passes a worker ran up to 41 offloaded micro-batches in a step, and every worker of a busy group offloaded
some and took some. Each costs a forward pass and three messages, so offloading made that group the bottleneck. We then drove the
real classes from a model with the traces' noise, which showed the same effect. These changes raised the model's share from 0.727 to about 0.78:

- A peer sends a load report at once when its work has risen. Before, several workers all picked the same peer.
- Near the end of a step, peers report more often.
- A worker that offloads keeps two runnable passes for itself, not one.
- A peer's reported work is not assumed to shrink as time passes, since the peer may have spent the time waiting.

Offering help only after being idle, using other thresholds, and handing over the most urgent pass each changed nothing or lost.

## Other things that the model suggested

| | model | cluster-64 |
|---|---|---|
| in-flight limits of four times the minimum, with one model chunk a stage | +5.5 points | 91.6% to 100.6%. Kept, for separate hosts |
| the same in a V | +1.4 | 97.6% to 98.2%. Not worth the memory |
| more capacity in the later stages, which start last and must end first | +1 to 2 | not built |
| splitting every backward pass | +3, if a split cost under half of what it does | not run |

Both runs with high in-flight limits also scheduled forward passes earlier, which the model says makes no difference. That was not kept.

## Quotas without a quiesce

A quota follows the latest speed sample only as far as samples have been seen to predict the next one. The weight is the regression slope of each prediction error on
the one before, over all workers, so white noise moves nothing. Since quotas now change often, micro-batches are assigned
in consecutive runs of one ordering that all groups share. That gives a worker at most three neighbours in the next stage, where
the old way of assigning a surplus gave it a new neighbour for nearly every micro-batch moved. In the model the two ways were level.

## What is left

[Work on groups of 64](large-runs.md#the-wait-for-the-slowest) later changed the order of passes, and a worker that offloads now keeps one pass again.

A step of cluster-64 still spends about a quarter of its time waiting. With no noise at all, the model waits 12% of the time in a V and 19% with one model chunk a stage.
Offloading cannot help when a whole group is slow for a step, and the last passes of a step are too late to move.

## Load reports on demand

Replicas used to tell each other their remaining work several times a step, and each such message [costs 2 ms](network-price.md).
Now a worker says nothing until it is 40% through its passes and expects to take 3% longer than usual. It then asks its replicas, and only
those that are far enough ahead answer. In `benchmarks/step_model.py` (at commit fae5830) that gave 69.3% of the capacity, against 67.0% with no offloading.

We switched each option on and off from step to step on 64 one-core virtual machines ([how](two-way.md#how-we-measured)). The table gives the change in step time:

| option | cluster-64 | short-64 |
|---|---|---|
| no offloading | **+8.9 ± 1.6%** | -4.3% to +3.1% in five layouts and runs, each ± 2 to 3 |
| 6 replicas to ask in place of 3: its row and column of the all-reduce | -1.2 ± 1.1% | |
| the whole group of 16, of which it asks 7 at a time | +1.2 ± 1.1% | |
| a worker offloads if it has 1.07 times its replica's work left, in place of 1.15 | +0.5 ± 0.8% | |
| it keeps no runnable pass for itself | +0.9 ± 0.8% | |
| it may ask after 15% of its passes | +0.1 ± 0.8% | |
| it asks at 95% of its usual time | -0.8 ± 0.8% | |

So offloading still pays, three times as much as the model says, because real hosts sometimes halve their speed for seconds.
**Balancing across the whole group does not:** three replicas are nearly always enough to find one that is ahead, and a straggler is limited by
how few of its passes can be handed over. Nothing was changed. Trying the whole group needed a change to only one function, today's `offload_peers`.

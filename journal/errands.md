# Errands: balancing within a step

**The problem.** On [rack](rack.md) the workers were busy for 6.7 s on average, and a step took 9.7 s. The traces showed
why: a host's speed holds for a few seconds and then changes, so the worst of 64 was 15 to 35% slower than anyone could
have predicted. New quotas also needed a halt, and came only when they promised 4%.

**The choice.** Two things. Quotas now ride on a step's order, with no halt. And within a step, a worker that is behind
hands micro-batches to a mate, backward pass included (`plan/errands.py`). Together they gain about 7% on rack, much less
than we had hoped.

## What a model said

Commit `72915fa` has the models. They play a step of rack in a V, with unlike hosts. "Wrong" speeds are 13% off what was
believed, as in the traces, and waver by 6% more. Shares of the capacity, means of five seeds:

| | wrong speeds | one more at half speed | no wrong speeds |
|---|---|---|---|
| fixed routes | 0.715 | 0.493 | 0.904 |
| fixed routes, with the step's speeds known beforehand | 0.837 | 0.822 | 0.904 |
| the sender picks the receiver, but leaves its route only to gain three micro-batches' time | 0.805 | 0.785 | 0.893 |
| an idle worker takes a mate's pass, and runs a forward pass again if it must | 0.803 | 0.742 | 0.902 |

The last two had perfect knowledge of everybody's queues. They are level, so we built the simpler. Picking receivers
needs return addresses, a way to tell that no more will come, and new rules for repairs. An errand needs almost none:
the giver forgets the micro-batch as if it had been lost, and the mate computes it as in a repair. The
[balance of hashes](repair.md) then even checks that the second forward pass gave what the first had sent on.

**Our first idea was far worse than doing nothing.** Sending each micro-batch to the shortest queue gave 0.67 where fixed
routes gave 0.74, and 0.77 against 0.91 on a calm pool. Even one shared queue for each pool gave only 0.82 there. Two thirds of
the work is the backward pass, which a forward pass ties to its worker long before. And with 32 micro-batches in 16 spans,
a step is mostly filling and draining, where any disorder is paid for in full. Taking only forward passes from a mate
lost too (0.74 against 0.77). All the gain came from moving backward passes.

## What real runs said

One run each, of 8 or 10 timed steps, on the same 64 one-core virtual machines (`benchmarks/results/rack.jsonl`, series
`e1` to `e3`). The lower rows have [our matrix product](step-overheads.md), which made passes 1.7 times as fast. The ideal
had stock MKL, so **the last three rows are [not like for like](like-for-like.md)**: compare them only with each other.

| | share | passes, s | waits, s |
|---|---|---|---|
| before | 55.7% | | |
| first errands, and quotas with no halt | 57.9% | 7.1 | 2.0 |
| the same, with faster passes | 81.6% | 4.3 | 2.3 |
| quotas with no halt, and no errands | 95.1% | 4.0 | 1.8 |
| errands as they are now | 97.6% | 4.3 | 1.3 |

**The first errands did harm.** With faster passes a worker ran up to 41 in a step, and every worker of a busy pool gave
some and took some. Each costs a forward pass and three letters, so they made that pool the bottleneck. We then drove the
real classes from a model with the traces' noise, which showed the same. What cured it there, from 0.727 to about 0.78:

- A mate says at once when its work has risen. Before, several givers all picked the same one.
- Near the end of a step, mates speak more often.
- A giver keeps two passes that could run, not one.
- What a mate said is not aged by the clock. It may have spent the time waiting.

Offering help only after being idle, other margins, and handing over the most urgent pass changed nothing or lost.

## Other things that the model suggested

| | model | rack |
|---|---|---|
| windows of four times the least, with one span a stage | +5.5 points | 91.6% to 100.6%. Kept, for separate hosts |
| the same in a V | +1.4 | 97.6% to 98.2%. Not worth the memory |
| more capacity in the later stages, which start last and must end first | +1 to 2 | not built |
| splitting every backward pass | +3, if a split cost under half of what it does | not run |

Both wide runs also put forward passes further ahead in the order, which the model says makes no difference. That was not kept.

## Quotas with no halt

A quota follows the latest sample only as far as samples have been seen to foretell the next: the slope of each error on
the one before, over all workers. So white noise moves nothing. Since quotas now change often, micro-batches are dealt
in stretches of one order that all pools share. That gives a worker at most three neighbours in the next pool, where
the old way of dealing a surplus gave it one for nearly every micro-batch moved. In the model the two were level.

## What is left

[Pools of 64](crowds.md#the-wait-for-the-slowest) later changed the order of passes, and a giver now keeps one pass again.

A step of rack still spends about a quarter of its time waiting. With no noise at all the model waits 12% in a V and 19% with one span.
Errands cannot help a whole pool that is slow for a step, and the last passes of a step are too late to move.

## Load reports on demand

Replicas used to tell each other their remaining work several times a step, and each such message [costs 2 ms](network-price.md).
Now a worker says nothing until it is 40% through its passes and expects to take 3% longer than usual. It then asks its replicas, and only
those that are far enough ahead answer. In `benchmarks/step_model.py` that gave 69.3% of the capacity, against 67.0% with no offloading.

Switched on and off from step to step on 64 one-core virtual machines ([how](two-way.md#how-we-measured)), as changes in step time:

| option | cluster-64 | short-64 |
|---|---|---|
| no offloading | **+8.9 ± 1.6%** | -4.3% to +3.1% in five layouts and runs, each ± 2 to 3 |
| 6 replicas to ask in place of 3: its row and column of the all-reduce | -1.2 ± 1.1% | |
| the whole group of 16, of which it asks 7 at a time | +1.2 ± 1.1% | |
| a giver needs 1.07 times its replica's work left, in place of 1.15 | +0.5 ± 0.8% | |
| it keeps no runnable pass for itself | +0.9 ± 0.8% | |
| it may ask after 15% of its passes | +0.1 ± 0.8% | |
| it asks at 95% of its usual time | -0.8 ± 0.8% | |

So offloading still pays, three times as much as the model says, because real hosts sometimes halve their speed for seconds.
**Balancing across the whole group does not:** three replicas are nearly always enough to find one that is ahead, and a straggler is limited by
how few of its passes can be handed over. Nothing was changed. The whole group was a change of `mates_of` alone.

# Rerouting micro-batches within a step

Rerouting has since been deleted: see [work-stealing.md](work-stealing.md).

**Problem.** On 497 one-core hosts a fifth of a step is idle, and the last worker is another one in each step ([where-the-time-goes.md](where-the-time-goes.md)).
The integer sums let any replica run any micro-batch, so we expected much from choosing during the step.

**Result.** A worker that falls behind now passes micro-batches that it has not begun to a replica of an adjacent rank (`plan/offload.py`).
That gains 2 to 4% in a model, and **1.6 ± 1.6% on 128 real hosts.** An oracle would gain 15 to 23%, but no design that must run a backward pass where its forward pass ran came near that.

## The model

`benchmarks/routing_model.cpp` at commit `dac249b4` plays a step pass by pass. Each of its 497 hosts replays the pass times of a real one, and pays for its messages.
It imitates the load reports, and takes 0.65 s from the last pass to the next step. Under the old rules its workers are idle for 2.3 s before that, as the real ones were for 2.4.

Seconds a step, as means of 33 to 44 steps. Differences under 0.07 are noise. The two-way columns leave out that schedule's larger all-reduce, so compare only within a column.

| | cluster-512, `zb-h1` | the same, two-way | half the batch, two-way |
|---|---|---|---|
| (the mean worker's passes) | 7.8 | 7.8 | 3.9 |
| fixed routes | 13.32 | 13.03 | 7.36 |
| **before:** [offloading](offloading.md) | 10.79 | 10.05 | 6.10 |
| rerouting in place of offloading | 11.09 | 10.46 | 6.40 |
| both | 10.62 | 9.94 | 5.99 |
| **now:** both, with fewer offloads, and no preference for forward passes | **10.39** | **9.85** | **5.96** |
| those last two changes, each without rerouting | 10.83, 10.78 | 10.02 | 6.07 |
| now, but a rerouted micro-batch's messages all pass through its owner | 10.56 | 10.03 | 6.12 |
| now, with two ranks on each side | 10.37 | 9.87 | 5.99 |
| now, with offloaded results sent straight on | 10.35 | 9.87 | 5.87 |
| now, with smaller quotas for hosts that often stall | 10.52 | 9.98 | 5.95 |
| now, with each worker's micro-batches spaced evenly | 10.45 | 9.84 | 5.90 |
| offloading, and the sender picks the least loaded of 3.5 receivers, from their reports | 10.77 | 10.11 | 6.32 |
| the same, if every worker knew all queues at no cost | 10.15 | 9.64 | 5.75 |
| now, with that knowledge | 10.17 | 9.61 | 5.78 |
| fixed routes, on hosts whose speeds never change | 9.38 | 9.07 | 5.29 |
| **the oracle:** one queue for each chunk, and any replica runs any pass | 9.12 | 8.70 | 4.97 |

- **Letting the sender choose, the obvious design, gains nothing with real messages.** A queue changes with every pass, several senders pick the same receiver, and no gradient that could carry a report returns in the first two seconds.
  The owner knows its own load exactly, and the inputs come to it anyway. With free knowledge the two are level.
- **More reports do not buy that knowledge.** With four times as many, at a third of the price, the step was within 0.08 s.
- **Offloading stays.** Two thirds of the work is in backward passes, and in the last two seconds nothing else is left to move.
- Also level or worse: balancing each chunk's finish by itself, a cap on deferred weight gradients, other weights in the scheduler's priority, and offloading to whoever is idle.

## The design

An input always goes to its planned owner, who alone may pass it on. So a micro-batch has one worker in each chunk with no agreement between two, and a calm step sends no further message.
The helper sends straight to the neighbouring stages, which were connected to the ranks beside their own routes already. A worker gets two more peers at most, and none in a group of up to 20.
A repair takes each pass's worker from the survivors' lists, and needed no change. Its own step does not reroute, since it opens only the connections that its routes need.

**The in-flight limit had to change.** It admitted a worker's lowest-numbered micro-batches, to prevent a deadlock. That was needless: the last chunk finishes whatever it admits, which frees the chunk before it, and so on.
The limit now admits whatever arrives. So the last stage no longer waits for one input while it holds others, and a repair no longer reserves memory for twice the limit.

## The question for real hosts

The model's messages have a fixed price, and its hosts do not disturb each other. Do 128 real hosts with eight stages agree, and does a worker still gain by preferring forward passes?

Commit `2c4226ba` switched the rules from step to step, in one run with cluster-512's work for each worker. It passed `verify`. Each row has ten steps.

| | step, s | useful passes, as a share of the step | offloads a worker |
|---|---|---|---|
| before | 10.28 ± 0.15 | 73.9 ± 0.9% | 1.4 |
| rerouting | 10.22 ± 0.15 | 75.1 ± 0.8% | 0.7 |
| and no preference for forward passes | 10.16 ± 0.15 | 75.1 ± 1.1% | 0.8 |

Four steps took about 11 s, since a worker was suspected or came back, and two of those fell on the old rules. Without them the gain is 0.7%. The model expects 2 to 3% at this size, which this run neither shows nor rules out.

**On one machine nothing changes.** In three pairs of runs side by side, local-12 was 1.00, 1.01 and 0.98 times as fast, and llama-12 0.93, 1.10 and 0.96, with the same bits. The run with 0.93 changed its layout once.
Cluster-64 and short-64 were not run. The model gives them 1 to 3%.

**On 497 hosts the two-way pipeline won,** with all of the day's changes: 9.4 s a step, against 10.5 after the balancer had switched the same run to `zb-h1`. The model had expected 0.5 s of that.
The planner's formula predicted 9.5 and 8.9 s. It now charges a one-way pipeline for each doubling of the workers beyond 128. **That term is fitted to this one size, and no real run has used it.**
A larger factor on the bubble also ranked the two correctly, but gave the two-way pipeline lopsided cuts.

## What stands in the way

A host's speed hardly lasts: it correlates at 0.57 after 0.1 s, at 0.21 after 1 s, and at 0.05 after 5 s. So no report predicts the next second, and only the oracle's pooled queues absorb such noise.
The last gradients then need 1.9 s to return through seven stages, where their passes take 1.0. Fewer hops are the remedy, so the two-way pipeline is idle for 0.5 s less, if its all-reduce can be made as cheap.

About ten of 497 hosts stall for 0.3 to 1.2 s within a pass in each step, and twenty hosts account for half of all such time. A stalled host cannot even hand work over.
Idle replicas could compute its last input gradients in parallel, and the first result would count. That was not modelled, but even offloads that repeat no forward pass would gain only 2%.
With half the batch, a two-way pipeline with smaller chunks on the way down gains 2% too. The planner's formula does not find it.

## Wrong guesses

- That the slowest worker is the loss. Even on steady hosts fixed routes are idle for 1.0 s, and the oracle for 0.8.
- That a forward pass takes 45% of the time. That was step 1, whose memory is new. It is 37%, and we tuned on the wrong figure at first.

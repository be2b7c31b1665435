# Waiting for the slowest worker on one machine

In traces, a worker of local-12 computed for 80% of a step, and one of llama-12 for 62%. We expected to need finer balancing within the step.
But most of the avoidable wait came from the planner's choice of layout, and from an all-reduce that bypassed shared memory. More eager balancing lost.

**The targets were missed.** [Together with all other changes since `11de66a`](older-benchmarks.md#results-at-42e8323), the Llama is 1.18 and 1.43 times as fast in two undisturbed rounds, and the GPTs are level.
On that slower machine `11de66a` seems to choose `zb-v` already, going by its memory. The all-reduce's gain was not timed by itself in a whole run.
The passes themselves are now 90% of local-12's step, so they are what to shorten next. On the Llama it is the all-reduce and the update, and then sorting.

"The quiet machine" below is an otherwise idle AMD EPYC with 32 cores, with two runs side by side. "The busy machine" is about twice as fast, and ran other work on its other cores.

## The limit

Milliseconds for the average worker and step, on the busy machine, before these changes:

| | step | passes | all-reduce, checks and update | waiting | gain if nobody waited |
|---|---|---|---|---|---|
| local-12, `zb-h1` | 595 | 474 | 18 | 89 | 1.18 |
| llama-12, `zb-h1` in groups of 2, 3, 3 and 4 | 2,395 | 1,477 | 220 | 646 | 1.37 |

A pipeline cannot reach that, since it has to fill once in every step. We ran the real `PassScheduler` on made-up times, with 10% of noise and the Llama's real lengths.
These are the shares of the time from the first pass to the last for which workers compute:

| local-12 | | llama-12 | ragged, as it is | equal micro-batches | sorted by length |
|---|---|---|---|---|---|
| `zb-h1` | 0.79 | `zb-h1`, as planned | 0.70 | 0.72 | 0.73 |
| | | `zb-h1`, the best of three | 0.73 | 0.75 | 0.75 |
| `zb-v` | 0.92 | `zb-v` in groups of 6, 2, 2 and 2 | 0.77 | 0.79 | 0.78 |
| two-way | 0.91 | two-way | 0.83 | 0.86 | 0.87 |

So the layout was worth 13 points, and everything about uneven micro-batches 4 at most.

## Layouts

The planner had three faults.

- **A stage that held both ends of the model paid twice for their tied weight,** once for each chunk. That added 0.3 s to the prediction for every V and two-way layout of the Llama.
- **A V was tried only with the group sizes of a one-way pipeline.** The head takes as long as four blocks, so its stage needs half of the workers. On one machine, each set of cuts is now also tried with the groups that suit it.
  A two-way pipeline is tried there too, if one layer takes more than a stage's share of the time.
- **Deferred weight gradients were credited with 70% of the drain.** On a fast machine that made `zb-h1` and `zb-v` level for local-12, and the preflight's noise chose. It is 40% now.

Seconds a step on the quiet machine, one figure for each run:

| | `zb-h1` | a V | two-way | the fullest worker's MiB, in that order |
|---|---|---|---|---|
| local-12 | 1.35, 1.37 | **1.21, 1.24** | 1.22, 1.24 | 511, 510, 544 |
| llama-12 | not timed | 5.15 | **5.14, 4.85** | 1,409, 1,455 to 1,499 |
| convnet | 2.25 | | 2.01 | 577, 757 |
| gru | | **1.68** | 1.73 | 455, 510 |
| moe | | **1.40** | 1.46 | 670, 672 |

A two-way pipeline gains nothing on even layers and takes more memory, which is why only uneven models get it. **Those pay in memory:** the Llama's fullest worker had 1,239 MiB with `zb-h1`.
The planner stays within `--memory`, and the least that a job needs has not changed. We first charged a flat penalty for two-way instead. At 10% the even models took it, and at 15% the Llama did not.

## The all-reduce within a host

A slice of a large layer had 3 to 16 MB, and a shared buffer holds 4. So the slices went through ZeroMQ's threads, with two barriers in each segment.
Within a host a slice now has 768 KiB, three segments are under way at once, and the receiver adds a slice up where it lies in shared memory. Between hosts nothing has changed.
For a pair and 20 million parameters, slices of 256, 512, 768, 1,024 and 1,536 KiB took 199, 146, 96, 93 and 115 ms on the busy machine. The larger ones overflow the buffer.

Our first version freed lent room only when the next message came through the buffer, so a full buffer stayed full. A true ring wasted its tail whenever it had wrapped early, so the sender now takes the first gap.
We did not map the peers' sums themselves. That would save one more copy, but shared memory usually gets no huge pages, and the sums are written in every backward pass.

## Options that did not pay

Commit `a206e57` switches between these from step to step, so the busy machine's noise falls on all alike. The figures are shares of useful compute between a step's first pass and its last, with standard errors.
There were 35 to 71 steps for each on local-12, and 13 to 16 on the Llama, in two runs.

| | local-12, `zb-v` | llama-12, two-way |
|---|---|---|
| as it is | 0.879 (0.002) | 0.822 (0.009), 0.828 (0.007) |
| every worker asks its whole group for help early in each step, and offloads at any imbalance | 0.858 (0.003) | 0.794 (0.017) |
| no offloading | | 0.819 (0.009) |
| offloading that judges a speed by six micro-batches at least | | 0.835 (0.010) |
| a finished chunk's all-reduce goes before any pass | 0.873 (0.003) | 0.829 (0.008) |
| over twice as many deferred weight gradients, in the first chunk too | 0.879 (0.003) | 0.829 (0.006) |
| half as many | 0.879 (0.002) | |
| micro-batches sorted by length | | **0.846** (0.008) |

- **Deciding late who runs a micro-batch** loses, since the forward pass must be repeated, and a worker that has just had short micro-batches looks fast and takes a long one.
  The unit was a chunk of two blocks on local-12, and up to three blocks or the head on the Llama. We built no smaller unit.
- **An earlier all-reduce** did not shorten whole steps either. Within a host it is processor time, which the last worker has to spend whenever it starts, and in the traces that worker hardly waits.
  So we did not build a bucket for each layer, which would also add packets between hosts.
- **A staggered update** was not built. Only the layers outside the first chunk could be updated later. That is 6 ms of local-12's 720, and nothing on the Llama, whose head is the embedding's weight.
  Starting before the decision is no use either while the gradients are clipped, since the factor needs the global norm.
- **Sorting** gains 3% of the passes, or about 2% of a step. In the trial every worker loaded every micro-batch to learn the sizes, which does not scale. They would have to be loaded a step ahead, and travel with the votes.

## Python between the passes

In a profile of two workers, the scheduler and the router took 1% of the passes' time, sending and receiving 2%, and reading the kernel's scheduler statistics 1.8%, mostly to open the file. It now stays open. We did not time that change by itself.

## A layout is kept only if it measures no slower

Step times drift by more than the 4% that a change must promise, so `LayoutTrial` compares the share of a step for which the average worker computes, over four steps before and four after.
If that has not risen, the next change must promise 4% more than this one did. If every step was clearly worse, the run goes back. So a calm run can be misled only a few times.
A jump in a worker's speed, or other workers, make the run forget all that, since the old steps then say nothing. This is tested with made-up times only. No run above changed its layout, so it has no measured gain.

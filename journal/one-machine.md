# Twelve workers on one machine

**The problem.** On local-12, `31758e7` reached 64% of the ideal, and the target is 77%. This entry has the work on
everything around the passes: messages, heartbeats, the schedule and the end of a step.

All figures are from 12 cores of a shared AMD EPYC of family 25. **It is slower than the family 26 on which the 64% were
measured, so fixed costs weigh less, and `31758e7` itself reaches 76% on it when it is calm.** Races are by `benchmarks/race.py`.
A speed is relative to the first row, with its standard error. Times are milliseconds per worker and step.

## Where a step goes

With default flags, in a step of 875 ms:

| passes, with the integer sum | waiting for input | waiting for the all-reduce | waiting for the commit | all-reduce | update and three hashes of the state | sampling for spot checks | checkpoints |
|---|---|---|---|---|---|---|---|
| 783 | 37 | 13 | 16 | 4 | 13 | 1.5 | 1 |

Other threads share the cores: the workers' network threads take 8 ms, the coordinator 4.5, the host 2 and etcd 1.5. The
checker takes 22, at idle priority. In py-spy's samples of the training thread, sending, receiving and hashing messages and choosing the
next pass take under 3% together, and 90% is inside calls of the layers.

The first stage of the V holds the embedding and the head as well as its four blocks, which is 6% more work. It waits
half as long as the others. Whole blocks allow no better cut.

## Shared memory

A message between two workers of one host went through two ZeroMQ threads. Now the sender copies it into a buffer that
both have mapped, and sends the header over a Unix socket (`worker/shared_buffers.py`).

| 24 turns | speed | workers' other threads | training thread waits for a core |
|---|---|---|---|
| shared memory, two runs | 1 and 0.980 (0.015) | 4 | 16 |
| ZeroMQ only | 0.932 (0.033) | 23 | 25 |

| fault | what happens |
|---|---|
| a reader is frozen, dead or evicted | Its buffer or socket fills, or refuses. Further messages take ZeroMQ, as before. No side holds a lock or waits. |
| a writer dies or freezes in mid-copy | The header follows the copy, so the reader never sees half a message. |
| messages overtake each other on the two paths | They are numbered, and early ones wait. Pings always take ZeroMQ, so they still reveal a loss. |
| a small `/dev/shm`, or a leak after a kill | Buffers are anonymous files (`memfd_create`), which go with their last process. If one cannot be made, ZeroMQ is used. |
| many peers | Each buffer could grow to 4 MiB, with no bound on their number. A worker's buffers now take at most 24 MiB together. |

Peak memory fell a little, from 452 to 444 MiB. The price is two more sockets for each pair of workers.

## Schedules

| 16 turns | speed | passes | waiting, all-reduce and commit | peak MiB |
|---|---|---|---|---|
| **zb-v, splits that cover 1.5 drains** | 1 | 756 | 99 | 449 |
| splits that cover 0.7 drains | 0.974 (0.021) | 755 | 122 | 453 |
| no splits | 0.965 (0.027) | 759 | 124 | 445 |
| in-flight limits 1.5 times as high | 0.992 (0.024) | 774 | 87 | 482 |
| zb-h1 | 0.964 (0.026) | 749 | 141 | 447 |
| two-way | 0.935 (0.038) | 779 | 131 | 482 |
| three chunks a stage, which part the embedding from the head | 0.921 (0.061) | 769 | 201 | 555 |
| 1f1b | 0.882 (0.041) | 749 | 243 | 414 |

In a second race of 12 turns, on a busier machine, four chunks a stage got 0.959 (0.015), zb-h1 0.942 (0.060) and `31758e7` 0.918 (0.024).
Without offloading, the speed was 0.985 (0.009), between those of the two equal runs above. Offloading stays, for the slow workers that it is meant for.

The planner priced a byte as ZeroMQ does, and so had zb-v and zb-h1 within 0.8% of each other in 23 of 24 preflights. It now takes 2,400 MB/s
in place of 600. That alone made it choose four chunks a stage when the machine was slow, so each chunk beyond the second costs 2%.
The row "no splits" was an accident: in that run the preflight found the blocks not worth splitting. One block's timing decided that for all, and now the median of three does.

## What failed

- **Pinging an idle peer only every quarter of the deadline** (`8fe4435`). A layer call that held the GIL for half the deadline
  then got its healthy worker evicted as cut off, as `test_stalls.py` showed. The gap is a tenth of the deadline again. What remains is that a peer which is being sent data is not pinged.
- **Checking the state while the all-reduce waits** (`0389617`). The worker that finishes last decides the step, and it hardly waits. It also delays
  its peers if it hashes while they need its answer. Removed without a race, since the most that it can save is 4 ms.
- **Keeping each worker pinned between two moves round the cores:** 0.94 (0.08), and 0.96 (0.07) with a spin of 5 ms before each sleep. Not moving them at all: 0.92 (0.04).

## Two late changes

- **Under a process's own memory limit, `--memory` now defaults to 85% of it,** as it does of a host. A test with a limit of 700 MiB failed now and then,
  when the planner gave a worker five layers. Such a worker's data peaked at 690 MiB, at 698 with `31758e7`, and at 646 without the spot check of an update.
- **On one machine the planner again counts only layers that defer a fifth of their backward pass,** as it did when local-12 was measured.
  That is the one planner input that changed before the Llama's runs with many layouts. Two later runs had 2 layouts in 19 steps, which does not show that it was their cause.

## The end of a step

From the last pass of a step to the first of the next takes 21 ms: 8.6 until the last vote, 2.4 until the workers have
the decision, and 9.9 for the update. The decision and the next step's order are one message already, so the coordinator costs 0.3%.
Applying the update before the decision would need the gradient norm, and a copy of the state to go back to. About 8 of the 21 ms are hashes that guard
the promises. We left all of it.

## The benchmark's window

A run's last step waits for every spot check, and takes about 0.6 s longer. Over 20 timed steps that was 4%, although a run pays it only once. The
peers' start and end were never timed. Every trainer now runs two further steps that are not timed.

## The final figures

Three rounds of `desk.py` at `a5a637d`, as medians with the range. [benchmarks/](../benchmarks/README.md#results-on-desk) has every run.

| local-12 | share of the ideal | target | `31758e7` | speed over `31758e7` | over the better pipelined peer (target 1.15) |
|---|---|---|---|---|---|
| our GEMM | 82% (78 to 87) | 77% | 73% (73 to 84) | 1.07 (0.98 to 1.18) | 1.22 (1.02 to 1.30) |
| stock MKL | 89% (78 to 97) | 85% | 82% (78 to 92) | 1.01 (0.96 to 1.19) | 1.18 (0.99 to 1.42) |

The medians meet the targets, but `31758e7` is 7 to 9 points higher here than on the machine where they were set, and the
rounds differ by more than the gain. `unbroken plan` was 9 to 32% short of the measured step. The likely cause is that it times one core of
an otherwise idle set, which is faster than twelve busy ones. We did not test that.

The convnet, the GRU and the mixture of experts are level with `31758e7`. In their traces 75 to 90% of a step is passes.

**The Llama** was 1.08 times as fast, where the target is 1.1. Its head takes about a third of all compute, and the planner mostly
chose a V in which a pool of six held the head and some middle blocks. In the traces of one step a run, workers then waited for input for
310 to 670 ms of 1,600 to 2,000, and for 240 ms with one chunk a stage. Our reading is that the middle chunk's passes queue behind the head's.
The all-reduce, with the tied weight, took 70 to 150 ms.

| the planner's choice | goodput over that of `31758e7` in the same round |
|---|---|
| zb-v | 0.97, 1.07, 1.00, 1.08 |
| zb-h1, by chance of the preflight's timings | 1.09, 1.13 |
| zb-h1, with a charge for long chunks (below) | 1.06, 1.12, 1.23, 1.11, 1.13 |
| zb-v after 13 layouts, with that charge | 0.96, 0.69 |

**A fix that we withdrew** (`96870d4`). On one machine the forecast charged a V for what its longest chunk takes beyond twice the median one.
On top of `a5a637d` all three runs chose zb-h1. But on the code of `96870d4`, two of four runs went through 13 layouts in 26 steps, where no run before had more than 4.
The charge may be the cause, since it jumps when a cut moves. So may the other changes between the two commits: we did not run the Llama with those alone.
The Llama's target stays missed. `--schedule zb-h1` asks for the kind of layout that won.

**The charge was not the cause.** We then ran `124e17b`, which lacks it, for three rounds of 26 steps on 12 cores of an otherwise idle machine: 0.66, 1.10 and 0.99 of the goodput of `31758e7`, with the same bits.
Those runs went through 13, 1 and 8 layouts, against 2, 5 and 2 for `31758e7`, and their median steps took 2.45, 1.56 and 1.58 s, against 1.54, 1.71 and 1.60.
The two with many layouts began with zb-h1 and changed to zb-v at their second layout; we have not found why they kept changing.

# Speeding up twelve workers on one machine

On the local-12 benchmark (twelve workers on twelve cores), commit `31758e7` reached 64% of the ideal, which is the summed speed of twelve
independent PyTorch loops, and the target is 77%. We tried changes to everything around the forward and backward passes: shared memory for messages,
fewer pings, other pipeline schedules, and a shorter end of the step. Shared memory helped most, and the `zb-v` schedule stayed the best.
The result is 82% of the ideal, but on a machine where `31758e7` reaches 73%, so the gain itself is a factor of 1.07.

All figures are from 12 cores of a shared AMD EPYC of family 25. **It is slower than the family 26 on which the 64% were
measured, so fixed costs weigh less, and `31758e7` itself reaches 76% on it when the machine is quiet.** In a race, the variants take turns at running a few steps each
(`benchmarks/race.py` at commit `fae5830`). A speed is relative to the table's first row, with its standard error in brackets. Times are milliseconds per worker and step.

## Where a step's time goes

With default flags, in a step of 875 ms:

| passes, with the integer sum | waiting for input | waiting for the all-reduce | waiting for the commit | all-reduce | update and three hashes of the state | sampling for spot checks | checkpoints |
|---|---|---|---|---|---|---|---|
| 783 | 37 | 13 | 16 | 4 | 13 | 1.5 | 1 |

Other threads share the cores: the workers' network threads take 8 ms, the coordinator 4.5, the agent 2 and etcd 1.5. The
process that computes the [spot checks](spot-checks.md) takes 22, at idle priority. In py-spy's samples of the training thread, sending, receiving and hashing messages and choosing the
next pass take under 3% together, and 90% is inside calls of the layers.

In the V-shaped schedule, the first stage holds the embedding and the head as well as its four blocks, which is 6% more work. That stage waits
half as long as the others. No better cut is possible without splitting a block.

## Shared memory

A message between two workers of one host used to go through two ZeroMQ threads. Now the sender copies it into a buffer that
both workers have mapped, and sends the header over a Unix socket (`comm/shared_buffers.py`).

| 24 turns | speed | workers' other threads | training thread waits for a core |
|---|---|---|---|
| shared memory, two runs | 1 and 0.980 (0.015) | 4 | 16 |
| ZeroMQ only | 0.932 (0.033) | 23 | 25 |

| fault | what happens |
|---|---|
| a reader is frozen, dead or evicted | Its buffer or socket fills up, or refuses the message. Further messages go through ZeroMQ, as before. Neither side holds a lock or waits. |
| a writer dies or freezes in mid-copy | The header follows the copy, so the reader never sees half a message. |
| messages overtake each other on the two paths | Messages are numbered, and early ones wait. Pings always go through ZeroMQ, so they still reveal a lost message. |
| a small `/dev/shm`, or a leak after a kill | Buffers are anonymous files (`memfd_create`), which vanish with the last process that uses them. If a buffer cannot be created, ZeroMQ is used. |
| many peers | At first each buffer could grow to 4 MiB, with no bound on their number. A worker's buffers now take at most 24 MiB together. |

Peak memory fell a little, from 452 to 444 MiB. The price is two more sockets for each pair of workers.

## Schedules

A split backward pass computes the gradient of its input first and defers the gradients of the weights, which can then fill the time in which the pipeline drains.

| 16 turns | speed | passes | waiting, all-reduce and commit | peak MiB |
|---|---|---|---|---|
| **zb-v, splits that cover 1.5 drains** | 1 | 756 | 99 | 449 |
| splits that cover 0.7 drains | 0.974 (0.021) | 755 | 122 | 453 |
| no splits | 0.965 (0.027) | 759 | 124 | 445 |
| in-flight limits 1.5 times as high | 0.992 (0.024) | 774 | 87 | 482 |
| zb-h1 | 0.964 (0.026) | 749 | 141 | 447 |
| two-way | 0.935 (0.038) | 779 | 131 | 482 |
| three chunks a stage, which separate the embedding from the head | 0.921 (0.061) | 769 | 201 | 555 |
| 1f1b | 0.882 (0.041) | 749 | 243 | 414 |

In a second race of 12 turns, on a busier machine, four model chunks a stage got 0.959 (0.015), zb-h1 0.942 (0.060) and `31758e7` 0.918 (0.024).
Without [offloading](offloading.md), the speed was 0.985 (0.009), between those of the two identical runs above. Offloading stays, because it is meant for slow workers.

The planner still priced a byte at ZeroMQ's cost, and so rated zb-v and zb-h1 within 0.8% of each other in 23 of 24 preflights. It now assumes 2,400 MB/s
in place of 600. That change alone made it choose four chunks a stage when the machine was slow, so it now charges 2% for each chunk beyond the second.
The row "no splits" was an accident: in that run the preflight found the blocks not worth splitting. The timing of one block used to decide that for all blocks, and now the median of three does.

## What failed

- **Pinging an idle peer only every quarter of the deadline** (`8fe4435`). A layer call that held the GIL for half the deadline
  then got its healthy worker evicted as cut off, as `test_stalls.py` showed. The interval is a tenth of the deadline again. We kept one part of the change: a peer that is being sent data is not pinged.
- **Hashing the state while the all-reduce waits** (`0389617`). The worker that finishes last determines the step time, and that worker hardly waits. A worker also delays
  its peers if it hashes while they need its answer. We removed the change without a race, since the most that it can save is 4 ms.
- **Keeping each worker pinned between two [rotations of the cores](step-overheads.md)** gave 0.94 (0.08), and 0.96 (0.07) with a spin of 5 ms before each sleep. Not rotating at all gave 0.92 (0.04).

## Two late changes

- **Under a process's own memory limit, `--memory` now defaults to 85% of it,** as it does of a host. A test with a limit of 700 MiB failed now and then,
  when the planner gave a worker five layers. Such a worker's data peaked at 690 MiB, at 698 with `31758e7`, and at 646 without the spot check of an update.
- **On one machine the planner again counts a layer as splittable only if it defers a fifth of its backward pass,** as it did when local-12 was measured.
  That is the one input of the planner that changed before the Llama's runs with many layouts (below). It [did not cure them](#the-llama-after-the-redesign).

## The end of a step

From the last pass of a step to the first pass of the next takes 21 ms: 8.6 until the last vote, 2.4 until the workers have
the coordinator's decision, and 9.9 for the update. The decision and the command for the next step are one message already, so the coordinator costs 0.3%.
Applying the update before the decision would need the gradient norm, and a copy of the state to roll back to. About 8 of the 21 ms are hashes that guard
exactness. We changed none of this.

## Which steps the benchmark times

A run's last step waits for every spot check, and takes about 0.6 s longer. Over 20 timed steps that was 4%, although a run pays it only once. The
start and end of the trainers that we compare with (the peers) were never timed. Every trainer now runs two further steps that are not timed.

## The final figures

Three rounds of `local.py no-faults` at `a5a637d`, as medians with the range. [benchmarks/](older-benchmarks.md#local-12-without-faults) has every run.

| local-12 | share of the ideal | target | `31758e7` | speed over `31758e7` | over the better pipelined peer (target 1.15) |
|---|---|---|---|---|---|
| our GEMM | 82% (78 to 87) | 77% | 73% (73 to 84) | 1.07 (0.98 to 1.18) | 1.22 (1.02 to 1.30) |
| stock MKL | 89% (78 to 97) | 85% | 82% (78 to 92) | 1.01 (0.96 to 1.19) | 1.18 (0.99 to 1.42) |

The medians meet the targets, but `31758e7` is 7 to 9 points higher here than on the machine where the targets were set, and the
rounds differ by more than the gain. The step time that `unbroken plan` predicted was 9 to 32% short of the measured one. The likely cause is that it times one core of
an otherwise idle set, which is faster than twelve busy cores. We did not test that.

The convnet, the GRU and the mixture of experts are as fast as at `31758e7`. In their traces 75 to 90% of a step is passes.

**The Llama** was 1.08 times as fast, where the target is 1.1. Its head takes about a third of all compute, and the planner mostly
chose a V in which a data-parallel group of six held the head and some middle blocks. In the traces (one step of each run), workers then waited for input for
310 to 670 ms of a step of 1,600 to 2,000, against 240 ms with one chunk a stage. We think that the middle chunk's passes queue behind the head's.
The all-reduce, with the tied weight, took 70 to 150 ms.

| the planner's choice | goodput over that of `31758e7` in the same round |
|---|---|
| zb-v | 0.97, 1.07, 1.00, 1.08 |
| zb-h1, by chance of the preflight's timings | 1.09, 1.13 |
| zb-h1, with a charge for long chunks (below) | 1.06, 1.12, 1.23, 1.11, 1.13 |
| zb-v after 13 layouts, with that charge | 0.96, 0.69 |

**A fix that we withdrew** (`96870d4`). On one machine, the cost model charged a V for the time that its longest chunk takes beyond twice the median chunk.
On top of `a5a637d` all three runs chose zb-h1. But on the code of `96870d4`, two of four runs went through 13 layouts in 26 steps, where no earlier run had more than 4.
We suspected the charge, since it jumps when a cut moves. The other changes between the two commits could also be the cause: we did not run the Llama with those alone.
The Llama's target stays missed. `--schedule zb-h1` asks for the kind of layout that won.

**The charge was not the cause.** We then ran `124e17b`, which lacks it, for three rounds of 26 steps on 12 cores of an otherwise idle machine. They got 0.66, 1.10 and 0.99 of the goodput of `31758e7`, with the same bits.
Those runs went through 13, 1 and 8 layouts, against 2, 5 and 2 for `31758e7`, and their median steps took 2.45, 1.56 and 1.58 s, against 1.54, 1.71 and 1.60.
The two runs with many layouts began with zb-h1 and changed to zb-v at their second layout. We have not found why they kept changing.

### The Llama after the redesign

Five rounds at `2d19100`, which has the [restored input of the planner](#two-late-changes), with one run at a time on 12 cores of an otherwise idle machine.
Each run had 26 steps, of which 12 were timed, and all ten had the same bits. The raw results are in `llama.jsonl`.

| round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| goodput over that of `31758e7` | 1.24 | 1.04 | **0.73** | 1.82 | 1.16 |
| layouts: `2d19100`, `31758e7` | 1, 2 | 1, 1 | **14**, 2 | 2, 2 | 2, 1 |
| median step, s: `2d19100`, `31758e7` | 1.43, 1.84 | 1.49, 1.57 | 2.19, 1.58 | 1.44, 2.65 | 1.28, 1.53 |
| schedule at `2d19100` | zb-v | zb-v | zb-h1, then zb-v | zb-h1 | zb-h1 |

Round 4 overstates the gain: the virtual machine's cores waited 171 s for their host, against at most 18 s in the other rounds, and the run of `31758e7` was unusually slow.
The median is 1.16 with that round, and 1.10 without it.

**Restoring the input was not the cure.** As at `124e17b`, the slow run began with zb-h1 and changed to zb-v after step 3. It changed layout again after steps 4 and 5, and then after every second step.
Two samples are what `balancer/speeds.py` needs to accept a jump in a worker's speed, so we suspect that a wrong layer time is blamed on whichever workers hold the layer. We have not tested that.

## The runs behind the targets

[benchmarks/](older-benchmarks.md#results-on-one-machine) has the targets and the tables. These are the details.

### No faults

Three rounds at `a5a637d` on one AMD EPYC machine, with default flags, 20 timed steps a run and the trainers in rotating order.
The two series, with our GEMM and with stock MKL, ran at the same time on two sets of 12 cores, in the same order, and swapped sets from round to round. Both sets were busy throughout.
The pipelined peers ran DualPipeV, which won the race of schedules at `60b1097`. Every run of Unbroken had the bits of `31758e7`.

**These figures are noisy.** The ideal moved between 19,900 and 26,100 tokens a second, and in the first round Unbroken was level with `31758e7` and with the pipelined peers.
Round by round it was 1.07 (0.98 to 1.18) times as fast as `31758e7` with our GEMM, and 1.01 (0.96 to 1.19) with stock MKL.
The targets were set on a faster processor (family 26), where an audit found 64% and 74% for `31758e7`. **So the change of machine accounts for much of the progress towards the targets,** and we have not measured today's code on the faster one.

Against torchft with no stages, which needs the whole model on every worker, Unbroken was 1.06 (0.97 to 1.20) times as fast with our GEMM, and 1.08 (0.90 to 1.36) with stock MKL.
On Intel both pipelined peers were ahead at `d07a98e`, with 71 and 72% against 70% (`benchmarks/results/desk-intel-d07a98e-20270104-151131.json` at commit `fae5830`). That has not been measured again.

After each round, `benchmarks/predicted.py` (at commit `fae5830`) compared the prediction of `unbroken plan` with the run, on the same cores. **The prediction was too optimistic every time.** The plan times one core while the other eleven are idle.

| step, s: predicted / measured | round 1 | round 2 | round 3 |
|---|---|---|---|
| our GEMM | **1.01 / 1.50** | 1.08 / 1.19 | 1.01 / 1.17 |
| stock MKL | **1.14 / 1.55** | 1.03 / 1.12 | **0.97 / 1.25** |

At `e4b89fd` on AMD, the planner predicted peaks of up to 525 MiB, and reserved 190 more for a repair.
In three rounds, a run with no checkpoints had 1.12, 1.06 and 0.98 times the default's goodput. In traces on Intel, checkpoints
stalled a worker for 2 to 3 ms a step, or 0.4%. That leaves out the writing in the background.

### One slow worker

Three runs on Intel at `d07a98e`. In the 8 steps before one worker was slowed, they reached 69.8, 69.2 and 68.0% of the ideal. From the sixth slowed step to the
twentieth they reached 63.5, 60.3 and 60.5%. The p99 step was 1.05 s (1.00 to 1.06), where a step without faults takes 0.7.

### Other jobs

Against `31758e7` by `local.py no-faults --same-bits`, but with 12 timed steps, and with two jobs at a time on two sets of 12 cores that were both kept busy.
Every step of every run had the same bits. Each run traced one step that was not timed. The ideal was timed for only 3 s, so go by the ratios. The peers were not run.

| job | commit | goodput over that of `31758e7`, round by round | median | to step 1, s: `31758e7`, then this commit | raw results |
|---|---|---|---|---|---|
| convnet | `e33385f` | 0.93, 1.02, 1.04 | 1.02 | 8.1, 11.1 | `convnet.jsonl` |
| gru | `e33385f` | 0.95, 1.03, 1.01 | 1.01 | 5.9, 8.1 | `gru.jsonl` |
| moe | `e33385f`; `a5a637d` | 0.80, 1.14, 0.96; 1.06, 0.84, 1.11, 1.13 | 1.06 | 5.2, 6.3 | `moe.jsonl` |
| llama | `e33385f`; `a5a637d` | 0.97, 1.07, 1.09; 1.00, 1.13, 1.08 | 1.08 | 15.4, 15.7 | `llama.jsonl` |
| llama, with a change to the planner that was withdrawn | on top of `a5a637d` | 1.06, 1.12, 1.23 | 1.12 | 12.2, 13.5 | the second above |
| the same | `96870d4` | 1.11, 0.96, **0.69**, 1.13 | 1.03 | 11.9, 14.6 | `llama-96870d4-*.json` at commit `fae5830` |

The first three jobs are as fast as at `31758e7`: the geometric mean of moe's rounds is 1.00. The llama gains when the planner
[gives it one model chunk a stage](#the-final-figures), which it seldom does. The two slow runs at `96870d4` each went through 13 layouts, and we do not know why.
**Withdrawing that change did not cure it.** At `124e17b`, with one job at a time and no trace, the llama's three rounds gave **0.66**, 1.10 and 0.99 of the goodput of `31758e7`, with the same bits.
They went through 13, 1 and 8 layouts in 26 steps, against 2, 5 and 2 for `31758e7`. No raw results were kept.
At `d07a98e` on Intel, convnet reached 62% of the ideal and gru 31%, against torchrun's 58% and 34%.

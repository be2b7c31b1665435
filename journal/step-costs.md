# What a step spends beside its passes

**Problem.** On a Llama with 8 blocks of width 512, spot checks copied every layer's weights in every step, and the vote waited for that. The integer sum, the update and three hashes took a sixth of the step.
On a small GPT, Python took 14% of a worker's time, where a plain loop spends 2%. No change here alters a bit.

Unless a figure says otherwise, it is from a busy virtual machine with 32 cores of AMD's family 26.

## Spot checks within a budget

Layers with 4 MiB of weights or more now take turns, in an interval of 1, 2, 4 or 8 steps that keeps their checks within 1.5% of the passes. Training may run ahead of a check by 17 steps less the interval, so a layer that is always wrong still shows within 16 steps.
The checks on other hosts and of updates are as frequent as before. The steps in doubt still reach 84 steps behind a sample, so the safe checkpoint is still from before a lasting fault.

The price is the chance of finding a rare fault. These are the chances of missing one for those 84 steps:

| interval | example | a fault in half of the micro-batches | in a tenth | in a hundredth |
|---|---|---|---|---|
| 1, as every job had before | a small layer, as in local-12; or 96 micro-batches or more | 5e-26 | 0.014% | 43% |
| 2 | 48 micro-batches | 2e-13 | 1.2% | 66% |
| 4 | | 5e-7 | 11% | 81% |
| 8 | 16 micro-batches or fewer | 0.07% | 33% | 90% |

At first the budget held for all layers. That made local-12 miss a fault in a tenth of the micro-batches once in 80 runs instead of once in 7,000, and gained nothing that we could measure.

A second thread copies a large layer's weights from the moment at which its sample is chosen, since they do not change until the update. The sample still leaves only after the worker has checked its state.
On llama-12, the wait before the vote fell from 94 ms in the first stage to 1 ms, and the checkers' processor time from 1.9 s a step to 0.24.

| option | why not |
|---|---|
| Keep the weights in memory that the checker shares. | The update would then have to wait for the check. |
| Copy them after the vote. | The last worker to vote has no wait to fill, and its update is on the critical path too. |
| Skip a sample whenever the checker is busy. | No bound would be left on the time to find a fault. |

### The budget was undone

It is last in `e10640cc`. The run goes back by itself to a checkpoint from before the steps in doubt, which is right only if those steps hold enough samples.
With the budget, that checkpoint was [wrong in up to one run in 3](bugs/budget-lets-a-bad-machine-escape.md). Every layer is sampled in every step again, and the second thread stays.
Eight times as many steps in doubt would have given the same odds, but each finding would then cost 800 steps. No flag keeps the budget, since it gains so little.

These are milliseconds a step from `benchmarks/step_time.py`, with one core for each worker and none to spare, on a 32-core EPYC. The two versions ran in turns, and the two jobs side by side.
Each figure is the mean of only about three steps.

| job | with the budget | without | medians |
|---|---|---|---|
| llama-12 | 4,469, 4,494, 4,135 | 4,768, 4,804, 4,332 | 7% slower |
| `examples/gpt.py` with 8 blocks of width 512 and 16 micro-batches, on 8 workers in 4 stages | 4,249, 4,346, 3,405 | 4,304, 4,338, 4,290 | 1% slower, but 26% in the last pair |

## The sum and the hashes against the roofline

Nanoseconds a parameter, for 20 million parameters on one core, as the best of seven runs. Memory gives one core about 32 GB/s for reading, and 46 GB/s for reading and writing together.

| work | how often | bytes moved | measured | at the memory's speed |
|---|---|---|---|---|
| a plain loop's float addition, for comparison | each micro-batch | 12 | 0.26 | 0.26 |
| rounding a gradient into the sum, with its checksum | each micro-batch | 20 | 0.46 | 0.43 |
| zeroing the sum | each step | 8 | 0.26 | 0.17 |
| proving the totals' rounding | each step, for a worker's slice | 12 | 0.51, and 3.3 before it was vectorised | 0.38 |
| the norm | each step | 4 | 0.29 | 0.13 |
| scaling the total into a new gradient | each step | 8 | 0.38 | 0.17 |
| one hash of AdamW's state | three times a step | 12 | 0.36 | 0.38 |

So the two large items, the addition and the hashes, can gain only by moving fewer bytes. The rest together is within 0.6 ns of its limit, which is 0.5% of a step of llama-12.

**Rows of an embedding.** A micro-batch uses about 200 of a vocabulary's 32,000 rows, but autograd allocated and filled the whole gradient, and the sum read it again.
The backward pass is now split at the lookup, and PyTorch's own kernel runs on a table of the used rows alone. That pass fell from 7.2 ms to 0.7, and it needs 62 MiB less. Checkers compute the dense gradient, and so compare the two.

| option | gain by itself | why not |
|---|---|---|
| Add two or four gradients in one sweep. Tried as a kernel only. | 0.55 ns fell to 0.36 and 0.30, which is 1.3% and 1.8% of the Llama's processor time. | Each gradient that waits takes 4 more bytes a parameter. |
| Hash large tensors on three threads (`1d43e91`). | 8.0 ms (6.7 to 11.8) became 7.5 (5.1 to 12.5). | No gain beyond the noise. |
| Hash only the weights before the vote. Not tried. | 0.6% of a step, by arithmetic. | A flipped bit in the optimizer's state would show only after the decision, and could then cost a restore. |
| Let the first gradient overwrite the sum, instead of zeroing it. Not tried. | 0.3%, by arithmetic. | Every reader of a sum would have to know whether it is stale. |
| Keep blocks over 32 MiB in malloc's heap. | Linux's share fell from 12% to 4.5% on two workers of a Llama with three blocks, in one run each. The peaks of memory changed by +3% and -1%. | A plain loop gains the same. And the planner has to allow five copies for a tensor in the heap, against two for a mapped one. We [pass the pages on](cold-code.md#what-gained) instead. |

## Python between the passes

A worker of local-12 spent 75 to 80% of its time in the layers and in autograd. The rest was flat: 1.9% for loading data, 1.9% for hashing the state, 1.8% for the watchdog, 2% for copying and hashing messages,
about 3% around the passes and the sums, and 1.4% for reading the scheduler's statistics. Each layer empties the caches, so this code always runs cold.

| change | gain by itself |
|---|---|
| A lean way through both passes, for an inner layer with one float32 input and output. Other layers, and the checkers, take the general way. | The passes took 1.068 times a plain loop's (1.050 to 1.083), and now 1.059 (1.041 to 1.086), in nine series of 30 alternating rounds. |
| The call timer learns nothing from a second brief call. | Too small to measure. |
| The GEMM looks up its thread's buffer once, not inside its loops. | The lookup was 1.6% of the profile. The ideal and the peers gain it too. |
| Leaving out all seeding and the watchdog, as a bound. Not kept. | 1.041 (1.021 to 1.057). So an executor in C could gain two more points there at most. |
| Huge pages for Python's objects, or also for PyTorch's code. Not kept. | Python's share went from 12.1% to 11.5 and 11.6%, in one run each. We had guessed that cold code waits for the page tables. The code took 600 MiB more. |

## All together

Tokens a second on a quiet machine of family 25, in three alternating runs each, before and after these changes alone. Each pair had the same hashes in every step.

| setting | before | after | ratio of the medians |
|---|---|---|---|
| llama-12 | 960, 1,047, 1,023 | 1,175, 1,084, 1,071 | 1.06 |
| local-12 | 17,911, 19,495, 18,714 | 18,758, 17,527, 18,357 | 0.98, which is within the noise |
| mixture of experts | 15,027, 14,906, 15,084 | 16,237, 14,976, 16,174 | 1.08 |
| GRU | 13,469, 14,941, 13,865 | 17,604, 15,414, 14,216 | 1.11 |

Only the Llama's ranges do not overlap. Its fullest worker took 1,553 to 1,575 MiB before, and 1,483 to 1,615 after, in layouts that differed between the runs.
**local-12 gained nothing that we could measure.** Its checkers already ran in the pipeline's bubbles, and no single piece of its Python is large.

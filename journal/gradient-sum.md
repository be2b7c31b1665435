# Summing gradients as integers

## The problem

Floating-point addition is not associative. Which worker takes which micro-batch, and the route of the all-reduce,
decide the order of the sum. Both change whenever a worker dies, joins or slows down, so the last bits of a
floating-point sum would change with them.

## What we do

Each micro-batch's gradient is scaled by a power of two, rounded once, and added in int64 (`exact/summation.py`).
Integer addition is associative, so any order and any all-reduce give the same total.

- **Each tensor has its own grid** (`exact/grid.py`). It is the binary exponent of the largest element in any one
  contribution of the last step. A maximum ignores order too. The grid decides the rounding, so it is part of the
  state: it is hashed, moved and saved with the optimizer's.
- **A misfit computes the step again.** If this step's largest element is more than `HEADROOM` = 10 bits above the
  grid, the sum might have wrapped. If it is more than `LEGROOM` = 12 bits below, too few bits are left. The first
  attempt has found the true maximum, so the second always fits. We test contributions and never partial sums,
  because those depend on the layout.
- **The bits add up.** Of 62, the number of contributions takes its logarithm and the headroom takes 10. With 256
  micro-batches, the largest element keeps 44 bits on a fresh grid, and 32 at worst. A float32 has 24.
- **The total is rounded to float32 before anything reads it,** the norm included. So a finished total can travel
  back in 4 bytes instead of 8, and a worker that got it that way has the same bits as the reference, which never
  sent it. A bucket with a float64 parameter travels as int64.

## Error

`python benchmarks/gradient_sum.py error` sums 256 real gradients of a small GPT after 5 steps (53 tensors, 68,288
elements), and compares with their float64 sum. Errors are relative.

| sum | elements: median | p99 | norm | any order |
|---|---|---|---|---|
| float32 in order, with PyTorch's float32 norm | 1.6e-7 | 1.1e-6 | 1.5e-7 | no |
| int64, fresh grid | 2.1e-8 | 5.3e-8 | 2.7e-10 | yes |
| int64, grid 12 bits too coarse (the most that we accept) | 2.2e-8 | 3.1e-7 | 2.9e-10 | yes |
| int64, grid 20 bits too coarse | 2.1e-7 | 8.6e-5 | 1.0e-9 | yes |
| int64, grid 28 bits too coarse | 5.3e-5 | 2.0e-2 | 3.0e-7 | yes |

On a fresh grid, what is left is the one rounding to float32, and it costs the norm nothing that matters. At 12 bits
we are still closer than the usual sum, and at 20 we are not. That bounds `LEGROOM`, and rules out one fixed grid
for all tensors and steps.

## How often a step is computed again

`python benchmarks/gradient_sum.py redo`, `desk` and `unstable` train the example GPT, and note for each step the
furthest that any tensor's maximum moved.

| run | steps | most bits up / down after step 1 | steps computed again | with margins of 4 bits |
|---|---|---|---|---|
| 4 blocks of width 32, batch 8, dropout, tied | 1,000 | 5 / 6 | 0 | 5 at most |
| 16 blocks of width 128, batch 8 | 100 | 3 / 3 | 0 | 1 |
| 4 blocks, batch 1, no clipping, a rate 30 times too high | 1,000 | 9 / 9 | 0 | 171 at most |

Step 1 starts from a grid of 0, and was 7, 10 and 8 bits above it. So a model with more tokens in a micro-batch
is likely to compute its first step twice. Spikes of 1e12 and 1e25, up and down, are in `tests/jobs/exact/text.py`. They
agree with a plain PyTorch loop, and give the same bits on every layout.

## The race against a float32 tree

A fixed tree of float32 additions over micro-batch numbers also ignores the layout. Commit `edf6754` has it, as
`--sum fp32-tree`, with `benchmarks/sum_race.py` and tests that `run` has the bits of `reference` on uneven pools, with a
tie, and after a death. It is in the history and not in the tree.

A worker adds two siblings as soon as it has both, and sends one partial sum for each of the largest subtrees that it
owns. They merge again at each hop of the butterfly. To give it its best chance, micro-batches that take one route
through the stages get numbers in a row, so no schedule changes, and each row of the butterfly is of neighbours.

**CPU.** `sum_race.py cpu`: four blocks (793,088 parameters) in one process, in turns, on a shared machine. Thread CPU
time for a micro-batch, with clearing and packing: the median and range in ms, and its share of the passes and the sum.

| | desk, 7 rounds | share | rack, 5 rounds | share |
|---|---|---|---|---|
| int64, unfused | 5.82 (4.63-7.44) | 13.6% | 5.68 (5.59-7.01) | 5.1% |
| int64, fused | 1.72 (1.44-2.10) | 4.6% | 1.74 (1.67-1.84) | 1.6% |
| float32 tree | 1.39 (1.04-1.52) | 3.2% | 1.32 (1.18-1.40) | 1.2% |

**Bytes for a parameter.** `sum_race.py pools` counts them from the real dealing, tree and butterfly. Each cell has the mean
and the worst worker. The 12 are in 4 stages with 48 micro-batches, and the 64 in 8 stages with 256. The tree holds its
totals and its partial sums. The int64 sum always holds 8, or 12 if steps can be repaired.

| workers | partial sums | tree sends | int64 sends | tree holds |
|---|---|---|---|---|
| 12, numbered as dealt | 16 / 16 | 45.3 / 45.3 | 8 / 8 | 68 / 68 |
| 12 | 1 / 1 | 5.3 / 5.3 | 8 / 8 | 20 / 20 |
| 11 | 1.2 / 2 | 5.5 / 6 | 7.6 / 8 | 24.4 / 32 |
| 12, one 2x slow | 1.4 / 3 | 6.4 / 10.7 | 8 / 8 | 23 / 28 |
| 12, speeds 0.5 to 1 | 2.9 / 4 | 10.4 / 13.3 | 8 / 8 | 26 / 32 |
| 64, numbered as dealt | 32 / 32 | 115.5 / 115.5 | 10.5 / 10.5 | 132 / 132 |
| 64 | 1 / 1 | 7 / 7 | 10.5 / 10.5 | 24 / 24 |
| 63 | 1.2 / 4 | 7.7 / 17.1 | 10.5 / 10.5 | 29.3 / 64 |
| 64, one 2x slow | 1.1 / 3 | 7.5 / 14 | 10.5 / 10.5 | 27.1 / 48 |
| 64, speeds 0.5 to 1 | 5 / 11 | 20.9 / 42 | 10.5 / 10.5 | 44.6 / 64 |
| 64, a death repaired (not built) | 1.3 / 4 | 7.9 / 17.1 | 10.5 / 10.5 | 24 / 24 |

The even rows are the tree's best case, as quotas of 16 and 32 are powers of two. On desk, activations hide the
difference in memory: in one run each under zb-v without repair, the largest worker peaked at 696 MiB with the tree and 698
with int64, and at 801 and 751 with 11 workers.

**Repair inside a step** is possible with the tree, but we did not build it. The numbering depends on the quotas, so an
interrupted step's would have to outlive its layout, and be told to workers that were not there. The exchange would
have to leave the partial sums intact, and the survivors would send up to four of them. With integers, any survivor
adds any micro-batch to the one sum that it has.

**In a whole run.**

On [rack](rack.md) only fused int64 was run. At `cf5634e`, adding to the sums took 32 to 33 ms of a step of 5.3 to 5.6 s, in three
runs. That 0.6% bounds what the tree could gain there in CPU time.

On desk at `edf6754`, with `--no-repair --schedule zb-v` and the C kernel built, fused int64 got 53.8% of the ideal (53.3 to 60.4) and
`--sum fp32-tree` 56.3% (46.8 to 61.6). Those are three alternating runs of 8 steps on a busy Intel machine, and **they cannot be told
apart.** Their fullest workers peaked at 559 to 569 and 568 to 586 MiB. Uneven pools were not raced, so the choice rests on the figures above.

**We keep int64, fused.** Against the unfused sum the tree would have won on CPU. Against the fused one it saves 0.3 to 0.4 ms
a micro-batch, and a third of the bytes on an even pool. But a step waits for its worst worker, who sends 1.6 times as much with one
of 64 dead, and 4 times with uneven speeds. No stock collective can do the sum, so it has no way to NCCL. And we had guessed that
the tree needs half the memory. It needs 2.5 to 8 times as much, because a subtree of 32 leaves holds up to five
partial sums while it grows. In its favour, it has no grid, and never computes a step twice.

## Limits, and a wrong guess

- Precision is relative to a tensor's largest element. One that is 2^-45 of it, in the same step, becomes zero,
  where a float32 sum would have kept it. Float64 parameters get 32 to 52 bits of gradient, not 53.
- We took a sparse embedding's gradient to be always sparse, and kept only the rows that sparse gradients had touched.
  A table that was also used as a matrix would have lost its gradient, on every layout alike. So equal bits prove nothing
  about meaning, and each awkward job is also compared with a plain loop. The sum now counts dense contributions too.

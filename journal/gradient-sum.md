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

## What we did not choose

A fixed tree of float32 additions over micro-batch numbers also ignores the layout, and needs 4 bytes a parameter
where we need 8. But a worker must then hold and send one partial sum for each subtree that it owns, which ties the
dealing of micro-batches to the tree, and no stock all-reduce can do the sum. We did not build it.

## Limits, and a wrong guess

- Precision is relative to a tensor's largest element. One that is 2^-45 of it, in the same step, becomes zero,
  where a float32 sum would have kept it. Float64 parameters get 32 to 52 bits of gradient, not 53.
- We took a sparse embedding's gradient to be always sparse, and kept only the rows that sparse gradients had touched.
  A table that was also used as a matrix would have lost its gradient, on every layout alike. So equal bits prove nothing
  about meaning, and each awkward job is also compared with a plain loop. The sum now counts dense contributions too.

# Summing gradients as integers

Floating-point addition is not associative, so a gradient sum changes in its last bits whenever a worker dies, joins or slows down and the order of the additions changes.
Two designs avoid that: rounding each gradient to fixed point and adding in int64, or adding float32 values in a fixed tree. We built and measured both, and kept int64.
It is more accurate than the usual float32 sum (median error 2.1e-8 against 1.6e-7) and takes 0.6% of a step on 64 hosts. The tree needs 2.5 to 8 times the memory, and sends more whenever workers have unequal shares.

## What we do

The order of the sum depends on which worker takes which micro-batch, and on the route of the all-reduce. To make the order irrelevant,
each micro-batch's gradient (a "contribution") is scaled by a power of two, rounded once, and added in int64 (`numerics/accumulator.py`).
Integer addition is associative, so any order and any all-reduce give the same total.

- **Each tensor has its own scale** (`numerics/fixed_point.py`). The scale is the amax exponent of the last step: the binary exponent of the largest element in any one
  contribution. A maximum does not depend on order either. The scale decides the rounding, so it is part of the
  training state: it is hashed, moved and checkpointed with the optimizer's state.
- **If the scale does not fit, the step is computed again.** If this step's largest element is more than `HEADROOM` = 10 bits above the
  scale, the sum might have overflowed. If it is more than `LEGROOM` = 12 bits below, too few bits are left. The first
  attempt has found the true maximum, so the second always fits. We test contributions and never partial sums,
  because those depend on the layout.
- **The bit budget.** Of 62 bits, the headroom takes 10, and the base-2 logarithm of the number of contributions is reserved for the sum's growth. With 256
  micro-batches, the largest element keeps 44 bits with a fresh scale, and 32 at worst. A float32 has 24.
- **The total is rounded to float32 before anything reads it,** the norm included. So a finished total can travel
  back in 4 bytes instead of 8, and a worker that got it that way has the same bits as the reference, which never
  sent it. A gradient bucket with a float64 parameter travels as int64.

## Error

The script `benchmarks/gradient_sum.py` is at commit fae5830. Its command `error` sums 256 real gradients of a small GPT after 5 steps (53 tensors, 68,288
elements), and compares with their float64 sum. Errors are relative.

| sum | elements: median | p99 | norm | same in any order |
|---|---|---|---|---|
| float32 in order, with PyTorch's float32 norm | 1.6e-7 | 1.1e-6 | 1.5e-7 | no |
| int64, fresh scale | 2.1e-8 | 5.3e-8 | 2.7e-10 | yes |
| int64, scale 12 bits too coarse (the most that we accept) | 2.2e-8 | 3.1e-7 | 2.9e-10 | yes |
| int64, scale 20 bits too coarse | 2.1e-7 | 8.6e-5 | 1.0e-9 | yes |
| int64, scale 28 bits too coarse | 5.3e-5 | 2.0e-2 | 3.0e-7 | yes |

With a fresh scale, the only error left is the one rounding to float32, and its effect on the norm is negligible. With a scale 12 bits too coarse
we are still more accurate than the usual sum, and at 20 bits we are not. That bounds `LEGROOM`, and rules out one fixed scale
for all tensors and steps.

## How often a step is computed again

The same script's commands `redo`, `desk` and `unstable` train the example GPT, and record for each step how far
any tensor's amax exponent moved.

| run | steps | most bits up / down after step 1 | steps computed again | the same, if the margins were 4 bits |
|---|---|---|---|---|
| 4 blocks of width 32, batch 8, dropout, tied | 1,000 | 5 / 6 | 0 | 5 at most |
| 16 blocks of width 128, batch 8 | 100 | 3 / 3 | 0 | 1 |
| 4 blocks, batch 1, no clipping, a learning rate 30 times too high | 1,000 | 9 / 9 | 0 | 171 at most |

Step 1 starts from a scale of 0, and in these runs was 7, 10 and 8 bits above it. So a model with more tokens in a micro-batch
is likely to compute its first step twice. Spikes of 1e12 and 1e25, up and down, are in `tests/jobs/exact/text.py`. Those jobs
agree with a plain PyTorch loop, and give the same bits on every layout.

## The comparison with a float32 tree

A fixed tree of float32 additions over the micro-batch numbers does not depend on the layout either. Commit `edf6754` has it, as
`--sum fp32-tree`, with `benchmarks/sum_race.py`. It also has tests that `run` gives the bits of `reference` on uneven data-parallel groups, with a
tied weight, and after a worker's death. That code is now only in git history.

A worker adds two sibling nodes as soon as it has both, and sends one partial sum for each of the largest subtrees that it
owns. The partial sums merge again at each hop of the butterfly all-reduce. To give the tree its best chance, micro-batches that take the same route
through the stages get consecutive numbers, so no schedule changes, and each row of the butterfly consists of workers with neighbouring numbers.

**CPU.** `sum_race.py cpu` runs four blocks (793,088 parameters) in one process, alternating the variants, on a shared machine. The table gives the sum's thread CPU
time for a micro-batch, with clearing and packing, as the median and range in ms. "Share" is that time's share of the passes and the sum together. "Fused" is the C kernel.

| | local-12, 7 rounds | share | cluster-64, 5 rounds | share |
|---|---|---|---|---|
| int64, unfused | 5.82 (4.63-7.44) | 13.6% | 5.68 (5.59-7.01) | 5.1% |
| int64, fused | 1.72 (1.44-2.10) | 4.6% | 1.74 (1.67-1.84) | 1.6% |
| float32 tree | 1.39 (1.04-1.52) | 3.2% | 1.32 (1.18-1.40) | 1.2% |

**Bytes for a parameter.** `sum_race.py pools` counts them from the real assignment of micro-batches, the real tree and the real butterfly. Each entry gives the mean
and the worst worker. The 12 workers are in 4 stages with 48 micro-batches, and the 64 in 8 stages with 256. The tree holds its
totals and its partial sums in memory. The int64 sum always holds 8 bytes, or 12 if steps can be repaired.

| workers | partial sums | tree sends | int64 sends | tree holds |
|---|---|---|---|---|
| 12, without consecutive numbering | 16 / 16 | 45.3 / 45.3 | 8 / 8 | 68 / 68 |
| 12 | 1 / 1 | 5.3 / 5.3 | 8 / 8 | 20 / 20 |
| 11 | 1.2 / 2 | 5.5 / 6 | 7.6 / 8 | 24.4 / 32 |
| 12, one 2x slow | 1.4 / 3 | 6.4 / 10.7 | 8 / 8 | 23 / 28 |
| 12, speeds 0.5 to 1 | 2.9 / 4 | 10.4 / 13.3 | 8 / 8 | 26 / 32 |
| 64, without consecutive numbering | 32 / 32 | 115.5 / 115.5 | 10.5 / 10.5 | 132 / 132 |
| 64 | 1 / 1 | 7 / 7 | 10.5 / 10.5 | 24 / 24 |
| 63 | 1.2 / 4 | 7.7 / 17.1 | 10.5 / 10.5 | 29.3 / 64 |
| 64, one 2x slow | 1.1 / 3 | 7.5 / 14 | 10.5 / 10.5 | 27.1 / 48 |
| 64, speeds 0.5 to 1 | 5 / 11 | 20.9 / 42 | 10.5 / 10.5 | 44.6 / 64 |
| 64, a death repaired (not built) | 1.3 / 4 | 7.9 / 17.1 | 10.5 / 10.5 | 24 / 24 |

The rows with equal workers are the tree's best case, as quotas of 16 and 32 micro-batches are powers of two. On local-12, activations hide the
difference in memory: in one run each under zb-v without repair, the largest worker peaked at 696 MiB with the tree and 698
with int64, and at 801 and 751 with 11 workers.

**Repair inside a step** is possible with the tree, but we did not build it. The numbering depends on the quotas, so an
interrupted step's numbering would have to outlive its layout, and be sent to workers that were not in it. The all-reduce would
have to leave the partial sums intact, and the survivors would send up to four of them. With integers, any survivor
adds any micro-batch to the one sum that it has.

**In a whole run.** On [cluster-64](cluster-64.md) only fused int64 was run. At `cf5634e`, adding to the sums took 32 to 33 ms of a step of 5.3 to 5.6 s, in three
runs. That 0.6% bounds what the tree could gain there in CPU time.

On local-12 at `edf6754`, with `--no-repair --schedule zb-v` and the C kernel built, fused int64 got 53.8% of the ideal (53.3 to 60.4) and
`--sum fp32-tree` 56.3% (46.8 to 61.6). Those are three alternating runs of 8 steps on a busy Intel machine, and **they cannot be told
apart.** Their largest workers peaked at 559 to 569 and 568 to 586 MiB. Uneven groups were not compared, so the choice rests on the figures above.

**We keep int64, fused.** Against the unfused sum the tree would have won on CPU. Against the fused one it saves 0.3 to 0.4 ms
a micro-batch, and a third of the bytes in a group of equal workers. But a step waits for its worst worker, which sends 1.6 times as much with one
of 64 workers dead, and 4 times as much with uneven speeds. No stock collective can do the tree's sum, so it could never use NCCL. And we had guessed that
the tree needs half the memory. It needs 2.5 to 8 times as much, because a subtree of 32 leaves holds up to five
partial sums while it grows. In its favour, the tree has no scale, and never computes a step twice.

## Limits, and a wrong guess

- Precision is relative to a tensor's largest element. An element that is 2^-45 of the largest, in the same step, becomes zero,
  where a float32 sum would have kept it. Float64 parameters get 32 to 52 bits of gradient, not 53.
- We assumed that a sparse embedding's gradient is always sparse, and kept only the rows that sparse gradients had touched.
  A table that was also used as a matrix would have lost its gradient, on every layout alike. So equal bits do not prove
  that the result is right, and each unusual test job is also compared with a plain loop. The sum now counts dense contributions too.

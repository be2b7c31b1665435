# A matrix product of our own

**The problem.** Matrix products are two thirds of the GPT's time. PyTorch gets them from MKL, which uses AVX-512 only
on Intel's processors. The hosts of [rack](rack.md) are AMD's.

**The choice.** On x86-64 processors that Intel did not make, a single-threaded worker uses `exact/products`: 230 lines
of C for AVX2 and AVX-512. On Intel, with more threads, with `--arithmetic portable` or without a compiler, nothing changes.

**This gain is not the pipeline's.** A plain loop gains as much from the same kernel, and part of it from OpenBLAS. So the
ideal and the peers get it too. At first they did not, which [was a mistake](like-for-like.md).

## The race

Twelve plain loops at once, in turns of a second, against MKL as it is. Medians of three or four turns, with the range.
Rack's model has 4 blocks here.

| | desk | rack | gru | convnet |
|---|---|---|---|---|
| **AMD family 25** (AVX2 only): ours | 1.08 (1.04-1.11) | 1.19 (1.05-1.20) | 1.04 (0.99-1.10) | 1.04 (1.02-1.07) |
| NumPy's OpenBLAS | 1.06 (0.87-1.11) | 1.07 (1.01-1.07) | | |
| MKL again, as a control | 0.96 (0.90-1.04) | 1.05 (0.93-1.14) | 0.97 (0.92-1.02) | 1.05 (0.93-1.17) |
| **Intel model 207**: ours, an earlier draft | 0.98 (0.93-0.98) | 0.95 (0.92-0.96) | 0.93 (0.86-1.00) | 0.98 (0.92-1.03) |
| NumPy's OpenBLAS (desk: six turns) | 0.84 (0.73-0.86) | 0.80 (0.78-0.83) | | |
| MKL held to AVX2 | 0.61 (0.59-0.64) | 0.61 (0.60-0.62) | 0.73 (0.66-0.74) | 0.94 (0.93-0.97) |
| the same, with ours in its place | 0.99 (0.94-1.01) | 0.95 (0.91-0.99) | 0.86 (0.79-0.89) | 1.03 (0.91-1.11) |

On family 25 the gain is clear for the GPT, and within the noise for the other two. Real runs there, by `race.py` on a
noisy machine:

| | speed with ours, over that with MKL | passes, ms a step: MKL and ours |
|---|---|---|
| desk, 6 turns | 1.04 | 1,178 and 1,076 |
| desk, 12 turns, while the host held our cores back | 1.19 | 1,502 and 1,334 |
| gru, 5 turns | 1.00 | 1,705 and 1,714 |

The last two rows of the first table stand in for AMD's processors with AVX-512, where MKL keeps to AVX2: 1.6 times as fast on the GPT.
**We had no such processor to measure on.** On Intel, MKL is at 160 to 174 GFLOPS a core, and we did not beat it.

## How it gets in

PyTorch calls `sgemm_` through the loader's table, and `install` writes our function there. That is below the operators,
so attention and recurrent cells get it too, at no cost in Python. If the entry is missing, as it may be in another build,
MKL stays. Results with fewer than 32 rows or 16 columns stay with MKL too: on the GRU's 8 rows we got 58 GFLOPS, and it 89.

- **Replacing `mm` and `addmm` from Python,** as portable arithmetic does, would miss attention.
- **`LD_PRELOAD`** served for the experiments. It would reach every program that a job starts.
- **Making MKL believe that the processor is Intel's** is well known. We did not want to alter Intel's library.

## The bits

Each element is summed in one fixed order, so alignment, strides and the width of the vectors do not matter
(`tests/test_products.py`). They are not MKL's bits. A run records which product it has, and a host or a resume with the
other is refused. `UNBROKEN_PRODUCTS=stock` continues a run that began without ours, and `own` forces ours on Intel.

# Our own GEMM kernel for AMD processors

GEMMs (matrix multiplications) take two thirds of the example GPT's time. PyTorch gets them from MKL, which uses AVX-512 only
on Intel's processors, and the hosts of [cluster-64](cluster-64.md) are AMD's. We compared MKL, NumPy's OpenBLAS and a small kernel of our own, and now use ours on x86-64 processors that Intel did not make.
It made a plain training loop of the GPT 1.08 to 1.19 times as fast on an AMD processor with AVX2, and we estimated 1.6 times for one with AVX-512. On Intel it did not beat MKL.

The kernel is in `device/cpu/gemm/`, and was 230 lines of C for AVX2 and AVX-512. Only single-threaded workers use it. On Intel, with more threads, with `--arithmetic portable` or without a compiler, nothing changes.

**This gain does not come from the pipeline.** A plain loop gains as much from the same kernel, and could get part of the gain from OpenBLAS. So in benchmarks the
ideal and the other trainers get the kernel too. At first they did not, which [was a mistake](like-for-like.md).

## The comparison

We ran twelve plain loops at once, and switched between the kernels every second. Each figure is the speed relative to stock MKL, as the median of three or four rounds, with the range.
The model of cluster-64 has 4 blocks here.

| | local-12 | cluster-64 | gru | convnet |
|---|---|---|---|---|
| **AMD family 25** (AVX2 only): ours | 1.08 (1.04-1.11) | 1.19 (1.05-1.20) | 1.04 (0.99-1.10) | 1.04 (1.02-1.07) |
| NumPy's OpenBLAS | 1.06 (0.87-1.11) | 1.07 (1.01-1.07) | | |
| MKL again, as a control | 0.96 (0.90-1.04) | 1.05 (0.93-1.14) | 0.97 (0.92-1.02) | 1.05 (0.93-1.17) |
| **Intel model 207**: ours, an earlier draft | 0.98 (0.93-0.98) | 0.95 (0.92-0.96) | 0.93 (0.86-1.00) | 0.98 (0.92-1.03) |
| NumPy's OpenBLAS (local-12: six rounds) | 0.84 (0.73-0.86) | 0.80 (0.78-0.83) | | |
| MKL restricted to AVX2 | 0.61 (0.59-0.64) | 0.61 (0.60-0.62) | 0.73 (0.66-0.74) | 0.94 (0.93-0.97) |
| the same, with ours in place of MKL's GEMM | 0.99 (0.94-1.01) | 0.95 (0.91-0.99) | 0.86 (0.79-0.89) | 1.03 (0.91-1.11) |

On family 25 the gain is clear for the GPT (the first two columns), and within the noise for the other two models. These are real runs on that processor, on a
noisy machine, measured by `benchmarks/race.py` (at commit fae5830):

| | speed with ours, over that with MKL | passes, ms a step: MKL and ours |
|---|---|---|
| local-12, 6 rounds | 1.04 | 1,178 and 1,076 |
| local-12, 12 rounds, while the hypervisor throttled our cores | 1.19 | 1,502 and 1,334 |
| gru, 5 rounds | 1.00 | 1,705 and 1,714 |

The last two rows of the first table stand in for AMD's processors with AVX-512, on which MKL uses only AVX2. There ours is 1.6 times as fast on the GPT.
**We had no such processor to measure on.** On Intel, MKL reaches 160 to 174 GFLOPS a core, and we did not beat it.

## How the kernel is installed

PyTorch calls `sgemm_` through the dynamic loader's table, and `install` writes our function's address there. That is below PyTorch's operators,
so attention and recurrent cells get the kernel too, at no cost in Python. If the table has no such entry, as may happen in another build of PyTorch,
MKL stays in use. GEMMs whose result has fewer than 32 rows or 16 columns stay with MKL too: on the GRU's 8 rows we got 58 GFLOPS, and MKL 89.

We rejected three other ways:

- **Replacing `mm` and `addmm` from Python,** as portable arithmetic does, would miss attention.
- **`LD_PRELOAD`** served for the experiments. It would affect every program that a job starts.
- **Making MKL believe that the processor is Intel's** is well known. We did not want to alter Intel's library.

## The bits

Each element is summed in one fixed order, so alignment, strides and the width of the vectors do not matter
(`tests/device/test_gemm.py`). The results are not bit-identical to MKL's. So a run records which GEMM it uses, and a host or a resume with the
other is refused. `UNBROKEN_PRODUCTS=stock` continues a run that began without our kernel, and `own` forces our kernel on Intel.

# The same bits on Intel and AMD processors

A run may move between Intel and AMD hosts, and must compute the same bits on both. With the libraries' defaults, 70 of 161 test cases gave
different bits. We compared MKL's documented compatibility setting, oneDNN held to AVX2, and OpenBLAS pinned to one kernel. `--arithmetic portable` combines OpenBLAS with two
MKL settings, and leaves 2 of 852 cases different, both of an operator that differs even on one machine. A transformer's step then takes 86 ms in place of 44 on Intel, and 59 in place of 48 on AMD.

An earlier trial found settings that agreed on one transformer with fused AdamW, but `Tensor.sqrt` differed under all of them, and so would most optimizers.

The machines: Intel (family 6, model 207, 2 MiB of L2) and one-core AMD virtual machines (family 26, 1 MiB of
L2). Both have AVX-512. PyTorch 2.13.0, NumPy 2.4.6, glibc 2.36. The cases are in `benchmarks/portable.py` and the raw output in
`benchmarks/results/portable-*.txt`, both at commit `fae5830`.

## What we chose

| computation | under `--arithmetic portable` |
|---|---|
| PyTorch's own kernels, FBGEMM, NumPy | held to AVX2 |
| GEMMs of 100,000 multiplications or more | NumPy's OpenBLAS, pinned to its Haswell kernel |
| smaller GEMMs, and those inside attention and convolutions | MKL with `MKL_CBWR=COMPATIBLE` |
| sqrt, exp, log and the like | MKL with `MKL_VML_DEBUG_CPU_TYPE=1` |
| float32 Cholesky | computed in float64 |
| oneDNN, NNPACK | off |

| setting | cases that differ between Intel and AMD |
|---|---|
| native | 70 of 161 |
| MKL's documented setting, the rest held to AVX2, oneDNN off | 52 of 852 |
| **portable**, 1 thread or 3 | **2 of 852** |
| portable with oneDNN left on at AVX2 | 0 of 160, and one more case fails |

691 of the 852 cases are the operators of PyTorch's test catalogue, forward and backward, in float32, float64
and bfloat16. The two that differ are both `linalg.lstsq`, which also differs between two runs on one machine.

We had no host without AVX-512, so QEMU 7.2 emulated a Haswell and an EPYC Rome. None of the 130 cases
that we ran on each differed from the Intel machine. They include the GEMMs of odd shapes, the convolutions, every
optimizer, and training an LSTM, a GRU and a convnet. The transformer was too slow under emulation to finish.

## Why sqrt differed

We disassembled `libtorch_cpu.so` and listed every function that uses `rcpps`, `rsqrtps` or related instructions. These
instructions return an estimate, which differs between manufacturers. MKL's COMPATIBLE kernels use them in sqrt, asin,
acos, atan, tan, log2, log10 and float64 log. So does its small float32 Cholesky. One set of MKL's vector
kernels, named E2, uses none, and `MKL_VML_DEBUG_CPU_TYPE=1` selects it.

The first plan was to replace `aten::sqrt` with a correctly rounded kernel. The list showed that seven more
functions needed the same, and so did operators such as `logit` that call MKL directly. One variable covers
them all. It has two costs. Intel does not document it, so a later MKL may ignore it; the kernel probe that each host runs at its start covers these
functions, so hosts that differ would then be refused. And its sqrt is slower: 206 µs for 100,000 floats, against
56 µs under COMPATIBLE and 26 µs in NumPy. Neither MKL kernel rounds correctly (19% of results are off).

## GEMM

One thread on the Intel machine, in µs:

| m, k, n | MKL, native | MKL, COMPATIBLE | oneDNN, AVX2 | OpenBLAS, Haswell |
|---|---|---|---|---|
| 512, 128, 512 | 404 | 2,126 | 1,006 | 1,084 |
| 128, 2048, 384 | 1,458 | 10,013 | 3,063 | 3,204 |
| 1024, 1024, 1024 | 13,344 | 68,325 | 26,344 | 26,571 |
| 32, 64, 64 | 6 | 13 | 23 | 6 |

oneDNN and OpenBLAS are about as fast. oneDNN sizes its blocks by the caches that it finds, so agreement on
two machines says little about a third. OpenBLAS can be pinned to one kernel by a documented variable. We did
not pursue oneDNN with AVX-512, since it would shut out hosts that lack it.

## What it costs

The shortest of 8 training steps with unfused AdamW, in ms, Intel / AMD. The machines are shared: the same
portable convnet took 22 ms in one run on AMD and 37 ms in the next, and the LSTM 18 and 30.

| model | native | portable | documented MKL only | portable with oneDNN |
|---|---|---|---|---|
| transformer | 44 / 48 | 86 / 59 | 122 / 93 | 83 / 59 |
| MLP, 1,024 wide | 21 / 27 | 33 / 29 | 66 / 52 | 33 / 23 |
| convnet | 19 / 12 | 35 / 37 | 32 / 23 | 20 / 15 |
| LSTM | 11 / 6 | 31 / 30 | 38 / 28 | 15 / 12 |
| GRU | 16 / 16 | 26 / 15 | 31 / 21 | 28 / 19 |

oneDNN would about halve the time of convnets and LSTMs, and we never caught it differing. We left it off
because its blocks depend on the cache sizes, and because a bfloat16 LSTM fails when oneDNN is held to AVX2. Its convolutions did not
finish under QEMU in the 10 minutes that we gave them. Real hosts with other caches could settle this.

In a forked process, `configure` takes 5 ms and `probe_kernels` 19 to 31 ms (`device/cpu/kernels.py`).

## Limits

- x86-64 with AVX2 only, and the same builds of PyTorch, NumPy and the C maths library on every host.
- OpenBLAS runs on one thread, so more threads do not speed up large GEMMs.
- `linalg.lstsq` has not been compared across processors since it was [made repeatable](bugs/lstsq-not-repeatable.md), and `out=` forms of float32 Cholesky may bypass our kernel.
- Other native libraries that a data set calls, such as image decoders, are not pinned.

## To repeat it

Check out commit `fae5830`, and run:

    pip install expecttest
    python benchmarks/portable.py --every-op > a.txt        # and b.txt on another machine
    python benchmarks/portable.py --compare a.txt b.txt
    python benchmarks/portable.py --settings portable --only sqrt,optimizer --emulator "qemu-x86_64 -cpu Haswell"

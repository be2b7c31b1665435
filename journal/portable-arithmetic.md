# The same bits on unlike processors

## The problem

A run may move between Intel and AMD hosts. With the libraries' defaults, 70 of the 161 cases in
`benchmarks/portable.py` gave different bits on the two. An earlier trial found settings that agreed on one
transformer with fused AdamW, but `Tensor.sqrt` differed under all of them, and so would most optimizers.

The machines: Intel (family 6, model 207, 2 MiB of L2) and one-core AMD virtual machines (family 26, 1 MiB of
L2). Both have AVX-512. PyTorch 2.13.0, NumPy 2.4.6, glibc 2.36. Raw output is in
`benchmarks/results/portable-*.txt`.

## What we chose

| part | under `--arithmetic portable` |
|---|---|
| PyTorch's own kernels, FBGEMM, NumPy | held to AVX2 |
| matrix products of 100,000 multiplications or more | NumPy's OpenBLAS, pinned to its Haswell kernel |
| smaller products, and those inside attention and convolutions | MKL with `MKL_CBWR=COMPATIBLE` |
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

We had no host without AVX-512, so QEMU 7.2 stood in for a Haswell and an EPYC Rome. None of the 130 cases
that we ran on each differed from the Intel machine. They include the odd products, the convolutions, every
optimizer, and training an LSTM, a GRU and a convnet. The transformer was too slow there to finish.

## Why sqrt differed

We disassembled `libtorch_cpu.so` and listed every function that uses `rcpps`, `rsqrtps` or their kin. These
instructions return an estimate, and each maker has its own. MKL's COMPATIBLE kernels use them in sqrt, asin,
acos, atan, tan, log2, log10 and float64 log. So does its small float32 Cholesky. One set of MKL's vector
kernels, named E2, uses none, and `MKL_VML_DEBUG_CPU_TYPE=1` selects it.

The first plan was to replace `aten::sqrt` with a correctly rounded kernel. The list showed that seven more
functions needed the same, and so did operators such as `logit` that call MKL directly. One variable covers
them all. It has two costs. Intel does not document it, so a later MKL may ignore it; the probe covers these
functions, so unlike hosts would then be refused. And its sqrt is slower: 206 µs for 100,000 floats, against
56 µs under COMPATIBLE and 26 µs in NumPy. Neither MKL kernel rounds correctly (19% of results are off).

## Matrix products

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

The least time of 8 training steps with unfused AdamW, in ms, Intel / AMD. The machines are shared: the same
portable convnet took 22 ms in one run on AMD and 37 ms in the next, and the LSTM 18 and 30.

| model | native | portable | documented MKL only | portable with oneDNN |
|---|---|---|---|---|
| transformer | 44 / 48 | 86 / 59 | 122 / 93 | 83 / 59 |
| MLP, 1,024 wide | 21 / 27 | 33 / 29 | 66 / 52 | 33 / 23 |
| convnet | 19 / 12 | 35 / 37 | 32 / 23 | 20 / 15 |
| LSTM | 11 / 6 | 31 / 30 | 38 / 28 | 15 / 12 |
| GRU | 16 / 16 | 26 / 15 | 31 / 21 | 28 / 19 |

oneDNN would about halve the time of convnets and LSTMs, and we never caught it differing. We left it off
because of its caches, and because a bfloat16 LSTM fails when it is held to AVX2. Its convolutions did not
finish under QEMU in the 10 minutes that we gave them. Real hosts with other caches could settle this.

In a forked process, `configure` takes 5 ms and `probe_kernels` 19 to 31 ms.

## Limits

- x86-64 with AVX2 only, and the same builds of PyTorch, NumPy and the C maths library on every host.
- OpenBLAS runs on one thread, so more threads do not speed up large products.
- `linalg.lstsq` is not repeatable, and `out=` forms of float32 Cholesky may bypass our kernel.
- Other native libraries that a data set calls, such as image decoders, are not pinned.

## To repeat it

    pip install expecttest
    python benchmarks/portable.py --every-op > a.txt        # and b.txt on another machine
    python benchmarks/portable.py --compare a.txt b.txt
    python benchmarks/portable.py --settings portable --only sqrt,optimizer --emulator "qemu-x86_64 -cpu Haswell"

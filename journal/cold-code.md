# Every cycle that a worker spends and a plain loop does not

**Problem.** Passes were 90% of a step of local-12, and yet it reached only 60 to 70% of the ideal. We accounted for that gap, measured the most that any executor could gain, and built the parts that paid.
No change here alters a bit.

**A leaner executor cannot close the gap.** Leaving out all that we do around a layer gains 3%. The rest is spread over messages, loads, hashes, checks and waiting.

Unless a figure says otherwise, it is from a busy virtual machine of AMD's family 26.

## The account

We sampled 12 cores with `perf record -e cpu-clock`, once for each column, and scaled the profiles to equal time in the GEMM. The plain loop at micro-batch 4 is 100.
That scale hides the checkers' own GEMMs, which are one or two points on local-12.

| local-12 | plain loop, 16 examples | plain loop, 4 | `11de66a` | `547cbf3` | `f555790` |
|---|---|---|---|---|---|
| GEMM | 66.1 | 66.1 | 66.1 | 66.1 | 66.1 |
| the rest of PyTorch | 23.2 | 27.9 | 31.8 | 34.2 | 31.3 |
| Python | 1.3 | 2.6 | 20.0 | 22.4 | 20.2 |
| malloc and memcpy | 1.2 | 2.5 | 5.0 | 5.1 | 5.3 |
| the integer sum and xxHash | | | 2.4 | 2.5 | 2.3 |
| Linux | 0.3 | 0.3 | 4.1 | 3.6 | 4.2 |
| idle | | | 9.6 | 6.5 | 6.5 |
| in all | 92.4 | 100 | 142.7 | 142.6 | 138.2 |

`547cbf3` checked each layer only in every second step, and the other two do in every step. At `f555790` the checkers take 2.6% of the cores, the workers' other threads 1.6%, and the coordinator, the agent and etcd 1.4%.

A sampler that notes the Python line as well split the training thread at `547cbf3`, on two workers with local-12's load:

| | share |
|---|---|
| the layers and autograd | 80% |
| for each layer: the watchdog 1.4, the sum 2.4, the check of its range 0.5, seeds 0.7, copies, checks and loops 2.6 | 7.6% |
| for each pass: sending and receiving 2.4, hashing and copying messages 1.9, scheduling and timing 2.1 | 6.4% |
| for each step: three hashes 1.6, the update 0.7, the all-reduce and the rest 1.0 | 3.3% |
| loading batches | 2.1% |

llama-12 came to 151 at `547cbf3`, with that sampler running too. The largest additions were idle 14, Python 9, clearing new pages 9, the sum 5 and hashes 3.

## Why Python costs so much

We timed two pieces of our code right after a block's backward pass, in microseconds:

| | announcing a call | copying and hashing a tiny message |
|---|---|---|
| as it is | 42 | 103 |
| after reading all of libpython into the cache | 30 | 95 |
| after running another copy of the same Python, with other objects | 15 | 26 |
| a second time | 5 | 15 |

So most of the price is for each different path through the interpreter and PyTorch, and repeating a path is cheap. That is why earlier trims gained little.
What helps is to run no Python at all, or to do like work in a row. Huge pages for libpython's code and for Python's objects changed nothing.

## What gained

Each figure is a share of the training thread, in one profile before and one after.

| change | before | after |
|---|---|---|
| A known call is announced from C, which writes only the watchdog's page. The timer learns of the call if a tick finds it running (`worker/quick_calls.py`). | 1.4% | 0.3% |
| A message is hashed by its address, without NumPy, and checksums are kept in a plain dictionary. | 1.2% | 0.4% |
| C examines the gradients' types. This includes the kernel. | 1.5% | 1.2% |
| The check of a gradient's range has a shortcut. This is over 14 steps, of which two have that check. | 1.5% | 0.8% |
| The scheduler uses plain loops instead of generators. | 0.6% | 0.4% |
| Shortcuts in flattening the state for its three hashes. That is within the noise. | 1.6% | 1.4 to 1.6% |

**Large tensors pass their pages on** (`device/cpu/_pages.c`). Clearing pages fell from 9.1 to 4.1 points of llama-12's account, and much of the rest is a heap that still grew in steps 5 and 6. The ideal keeps such tensors in its heap, and so had this gain already.
We move single huge pages between malloc's own mappings. A cache of whole blocks would waste memory on ragged batches, and mappings of our own would not use a free stretch of the heap.
Our first version took a page more from a block than it had given, and leaked. An independent audit then found that a job which fitted `ulimit -d` no longer did, since a move counts twice there.
So no page moves under such a limit, or after a move has failed.

**The sum's checksum needs no multiplications.** With AVX2, the kernel was bound by arithmetic and not by memory, as we had assumed. It went from about 0.7 to 0.45 ns an element, and stayed level with AVX-512.

Every fast path has a fallback with the same bits: the Python that runs without a C compiler, and the general way through a layer. Tests compare C with Python, and spot checks recompute sampled passes in the general way.

## All together

Tokens a second on an otherwise idle virtual machine of family 25, in three alternating runs before and after these changes alone (`8b5dcb3` and `f555790`). The five settings shared its 32 cores. Each pair had the same hashes in every step.

| | before | after | the last pair | the fullest worker's MiB, before and after |
|---|---|---|---|---|
| local-12 | 16,251, 10,225, 14,500 | 13,503, 14,240, 14,947 | 1.03 | 510 to 515, 512 to 517 |
| llama-12 | 732, 938, 990 | 1,084, 1,002, 1,025 | 1.04 | 1,369 to 1,451, 1,419 to 1,453 |
| mixture of experts | 10,226, 15,597, 13,465 | 15,501, 13,360, 14,322 | 1.06 | 672 to 716, 675 to 715 |
| GRU, 4 workers | 3,537, 3,354, 3,641 | 3,978, 3,614, 3,718 | 1.02 | 508 to 513, 513 to 515 |
| convnet, 4 workers | 67, 66, 76 | 79, 76, 78 | 1.03 | 919 to 1,346, 1,189 to 1,392 |

`f555790` also had the early loads, which we then took back. **This series proves no gain.** Other tenants kept the first two "before" runs waiting for 337 and 407 core-seconds, against 31 to 102 in the others. Only the last pair is comparable, and it agrees with the profiles.

## The most that an executor can gain

Processor time of passes through two chunks of two blocks, with four micro-batches in flight, relative to ours before `quick_calls.py`. The variants alternated in one process, for 53 to 70 rounds.

| | two processes with a core each | one that shared its core |
|---|---|---|
| no watchdog | 0.983, 0.982 | |
| no watchdog and no seeds | 0.985, 0.975 | 0.955 |
| also one autograd graph for each chunk, with no copy or check between its layers | 0.971, 0.966 | 0.928 |
| a plain loop | 0.965, 0.947 | 0.920 |
| each layer runs two micro-batches in a row | | 0.994 |
| an allocator that hands out the block that was freed last | 0.997, 0.999 | 0.988 |

The watchdog was half of what could be had, so that is the part that we moved to C. One graph for each chunk would add about one point, and only without what keeps a layer from seeing the cuts.
We did not build a replay of recorded passes. It could not see a branch on the data, and what it gains inside a layer a plain loop gains too.

## What lost

| design | result |
|---|---|
| Rounding and adding inside the weight gradient's GEMM, as a kernel only (`755ca7f`). | Level, or up to 10% slower than the GEMM followed by the sum, on seven shapes, and also with 12 busy cores of family 25. The sum takes only about 7% of that GEMM's time there, and pieces that fit the cache must pack the other factor again. |
| Fetching the GEMM's next block of weights early, in the same commit. | 0 to 5% on a forward GEMM, and up to 17% with 200 tokens. The ideal and the peers would get it too. |
| Reusing a call's record in the watchdog and the timer, in Python (`3e43eaf`). | 0.25%, where C gained 1.1%. |
| Compiling 17 of the worker's modules with mypyc. | It never trained a step: one construct hung, and two raised. Compiled classes would also defeat the tests that plant faults. |
| malloc's thread cache. | libc's share was 3.0% with it and 2.7% without, in one profile each. |
| Rotating the cores every 150 ms, or never. | Steps took 1.02 and 1.06 times as long (standard error 0.01), switching from step to step. |
| Loading small batches several in a row (`c5c50a0`). | Loads fell from 2.1% to 0.9%, but [some jobs got other bits](bugs/early-loads-change-the-bits.md). |
| Giving the last layer the batch that the first has loaded. Not kept, and not timed. | On one host, the second load is what shows a data set that is not deterministic. |

Not built: reusing the flattened state for the hash before the update (0.3% of local-12, but it would miss a tensor that was replaced), hashing only the weights before the vote (0.7% of the Llama, but a flip would show later), letting the first gradient overwrite its sum (0.6%), and sorting ragged micro-batches.

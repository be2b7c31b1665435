# Why our passes cost more than a plain loop's

On the local-12 benchmark, our forward and backward passes took 1.2 to 1.3 times as long as the same work in a plain PyTorch loop, and
[half of that gap was unexplained](step-overheads.md). A profile now explains it: we add 36.5% in many small items, of which the largest is the Python interpreter at 10.6%.
We tried small optimisations of our own code, other allocators and huge pages. Only the first helped, and **they remove little:** about a point of the ideal throughput (one plain PyTorch loop per core).
[cheaper-passes.md](cheaper-passes.md) removes more, and measures most of what is listed here as not built.

## Using the GEMM kernels as a clock

We sampled all 12 cores for 8 s, under a real run at `824bda7` and under twelve plain loops:

```
perf record -e cpu-clock -F 999 -C 0-11 sleep 8; perf report --sort dso,sym
```

MKL's kernels had 0.73 times the share of the samples that they have in the plain loop, and the run processed 0.70 times as many
tokens. So the same GEMMs take the same time within 4%, and **our guess that activations were cold in the cache was wrong.** Scaling both
profiles to equal time in those kernels shows all that we add, on an Intel Xeon (model 207):

| where | extra time, as a share of the plain loop's time |
|---|---|
| the Python interpreter | 10.6% |
| idle | 8.2% |
| PyTorch outside the GEMMs: copies, the update, dispatch | 5.6% |
| Linux: sockets and context switches | 4.0% |
| malloc and memcpy | 2.7% |
| the integer sum's kernel | 2.6% |
| xxHash | 0.8% |
| ZeroMQ, NumPy and the rest | 2.0% |
| **in all** | **36.5%** |

No item is large. A worker makes 77,000 Python calls a step, and most come right after a GEMM has emptied the
caches: seeding NumPy takes 4 µs in a loop, and about 19 in a worker. These are py-spy's shares of the workers' samples:

| the integer sum | seeding and naming calls | three hashes of the state | sending | copies of inputs | the update | the all-reduce | unpacking | hashes of messages |
|---|---|---|---|---|---|---|---|---|
| 3.2% | 1.8% | 1.5% | 1.4% | 1.0% | 1.0% | 1.0% | 0.9% | 0.6% |

## What we changed

None of these changes alters a bit of the results.

- A message's tensor is used in ZeroMQ's buffer, without a copy.
- Gradients are passed to the sum's C kernel by address, and autograd's engine is called directly.
- The context manager around each call is a class instead of a generator.
- An integer total is converted to a gradient in one pass over memory.
- The kernel prefetches accumulator elements. In a loop over 800 MB it went from 1.25 to 1.0 ns an element.

`benchmarks/race.py` (at commit fae5830) ran the old and the new code in alternating rounds:

| before and after | share of the ideal | passes, ms a step | of that the sum |
|---|---|---|---|
| local-12, 10 rounds, without prefetching | 0.674 to 0.699 | 641 to 616 | 21 to 19 |
| local-12, 12 rounds | 0.691 to 0.692 | 610 to 605 | 20 to 16 |
| local-12, 24 rounds | 0.666 to 0.677 | 708 to 698 | 24 to 19 |
| gru, 6 rounds | 0.548 to 0.531 | 1,032 to 1,082 | 18 to 15 |
| gru, 10 rounds | 0.508 to 0.496 | 1,054 to 1,062 | 21 to 17 |
| convnet, 5 rounds | 0.637 to 0.578, all in waiting | 1,125 to 1,122 | 27 to 21 |

Only the sum is faster beyond doubt. The larger gain came from [our own GEMM for AMD's processors](gemm.md).

**The GRU's low share comes from its micro-batch size.** The plain loop processed 38,277 tokens a second at size 16, and 27,016 at the job's 8. The
shares above are relative to size 16. The share of 0.80 in [schedules.md](schedules.md) does not hold against that ideal.

## What did not help

Each entry gives the passes' time in ms a step, and the share of the ideal, in comparisons of 8 to 14 rounds on local-12.

| | with | without |
|---|---|---|
| tcmalloc (39 MiB less memory) | 647, 0.687 | 639, 0.698 |
| mimalloc, for Python's objects too | 634, 0.705 | the same |
| Python's objects in glibc's huge pages | 665, 0.663 | the same |
| a larger thread cache in glibc, and no fast bins | 659, 0.673 | the same |
| PyTorch's code in huge pages | 632, 0.710 | 635, 0.694 and 631, 0.714 |
| more fast paths in the hashes and the transport, measured together with prefetching | 642, 0.693 | 633, 0.698 |
| no rotation of workers across cores | 639, 0.649 | 639, 0.698 |
| no rotation of workers across cores, on AMD | 1,373, 0.772 | 1,334, 0.827 |

So core rotation costs the passes nothing that we can see, and it saves waiting. Neither machine was idle.

## Not built

- **Another cipher.** A message of 512 KiB costs 0.69 ms of processor time with CURVE over loopback, both ends together,
  and 0.09 ms over a Unix socket. At four messages a micro-batch, that is 1 to 2% of a worker's time on cluster-64. So the sixth of the time that
  [the network took there](cluster-64.md) is mostly not encryption.
- **Shared memory between a host's workers.** ZeroMQ's threads take 1.9% of local-12's cores, and sending 1%. It would
  need its own queue for a full ring buffer, and its own tests under faults.
- **Adding several micro-batches' gradients in one sweep.** It could save a part of the kernel's 2%, but costs 4 bytes a
  parameter for each gradient that waits.
- **One autograd graph for a model chunk.** Backward passes are seeded and named by layer, so it would need a hook at each layer boundary.

# Why our passes cost more than a plain loop's

**The problem.** On desk our passes took 1.2 to 1.3 times what a plain loop spends on the same work, and
[half of that was unexplained](step-overheads.md). It is explained now. **Little of it is removed:** about a point of the ideal.
[cheaper-passes.md](cheaper-passes.md) removes more, and races most of what is listed here as not built.

## The matrix kernels as a clock

We sampled all 12 cores for 8 s, under a real run at `824bda7` and under twelve plain loops:

```
perf record -e cpu-clock -F 999 -C 0-11 sleep 8; perf report --sort dso,sym
```

MKL's kernels had 0.73 times the share of the samples that they have in the plain loop, and the run made 0.70 times the
tokens. So the same products take the same time within 4%, and **our guess of cold activations was wrong.** Scaling both
profiles to equal time in those kernels shows all that we add, on an Intel Xeon (model 207):

| where | more, as a share of the plain loop's time |
|---|---|
| the Python interpreter | 10.6% |
| idle | 8.2% |
| PyTorch outside the products: copies, the update, dispatch | 5.6% |
| Linux: sockets and switches | 4.0% |
| malloc and memcpy | 2.7% |
| the sum's kernel | 2.6% |
| xxHash | 0.8% |
| ZeroMQ, NumPy and the rest | 2.0% |
| **in all** | **36.5%** |

No item is large. A worker makes 77,000 calls of Python a step, and most come right after a product has emptied the
caches: seeding NumPy takes 4 µs in a loop, and about 19 in a worker. py-spy's shares of the workers' samples:

| the sum | seeding and naming calls | three hashes of the state | sending | copies of inputs | the update | the exchange | unpacking | hashes of letters |
|---|---|---|---|---|---|---|---|---|
| 3.2% | 1.8% | 1.5% | 1.4% | 1.0% | 1.0% | 1.0% | 0.9% | 0.6% |

## What we changed

None of it alters a bit. A letter's tensor is used where ZeroMQ put it. Gradients reach the kernel by address, autograd's
engine is called directly, a call's guard is a class and no generator, and a total becomes a gradient in one pass. The
kernel asks for its cells ahead: in a loop over 800 MB it went from 1.25 to 1.0 ns an element.

| `race.py`, before and after | share | passes, ms a step | of that the sum |
|---|---|---|---|
| desk, 10 turns, without fetching ahead | 0.674 to 0.699 | 641 to 616 | 21 to 19 |
| desk, 12 turns | 0.691 to 0.692 | 610 to 605 | 20 to 16 |
| desk, 24 turns | 0.666 to 0.677 | 708 to 698 | 24 to 19 |
| gru, 6 turns | 0.548 to 0.531 | 1,032 to 1,082 | 18 to 15 |
| gru, 10 turns | 0.508 to 0.496 | 1,054 to 1,062 | 21 to 17 |
| convnet, 5 turns | 0.637 to 0.578, all in waiting | 1,125 to 1,122 | 27 to 21 |

Only the sum is faster beyond doubt. The larger gain is [a matrix product for AMD's processors](matrix-products.md).

**The GRU's share is its micro-batch.** The plain loop made 38,277 tokens a second at 16, and 27,016 at the job's 8. The
shares above are against 16. The 0.80 in [schedules.md](schedules.md) does not hold against that ideal.

## What did not help

Passes in ms a step, and the share, in races of 8 to 14 turns on desk.

| | with | without |
|---|---|---|
| tcmalloc (39 MiB less memory) | 647, 0.687 | 639, 0.698 |
| mimalloc, for Python's objects too | 634, 0.705 | the same |
| Python's objects in glibc's huge pages | 665, 0.663 | the same |
| a larger thread cache in glibc, and no fast bins | 659, 0.673 | the same |
| PyTorch's code in huge pages | 632, 0.710 | 635, 0.694 and 631, 0.714 |
| more short cuts in the hashes and the mail, raced with fetching ahead | 642, 0.693 | 633, 0.698 |
| no rota | 639, 0.649 | 639, 0.698 |
| no rota, on AMD | 1,373, 0.772 | 1,334, 0.827 |

So the rota costs the passes nothing that we can see, and it saves waiting. Neither machine was quiet.

## Not built

- **Another cipher.** A letter of 512 KiB costs 0.69 ms of processor time with CURVE over loopback, both ends together,
  and 0.09 ms over a Unix socket. At four letters a micro-batch, that is 1 to 2% of a worker on rack. So the sixth that
  [the network took there](rack.md) is mostly not encryption.
- **Shared memory between a host's workers.** ZeroMQ's threads take 1.9% of desk's cores, and sending 1%. It would
  need its own queue for a full ring, and its own tests under faults.
- **Adding several micro-batches' gradients in one sweep.** It could save a part of the kernel's 2%, for 4 bytes a
  parameter for each that waits.
- **One graph for a span.** Backward passes are seeded and named by layer, so it would need a hook at each boundary.

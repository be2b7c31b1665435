# Lent sums

On llama-12 the all-reduce took 205 ms of each worker's step, or 9 ns an element, since every slice was copied through a small shared buffer.
Now a bucket lies in a memory file, a message carries only its descriptor and an offset, and the peer reads the slice where it lies. That takes 125 ms.
Replicas that share a host or a site also add up their sums before those leave it.

## The roofline

For each element a worker must read 8 bytes of sums, copy 4 bytes of totals, which moves 12, and read those again for the norm. That is 24 bytes, and 500 MB for llama-12's 21 million elements.
A busy core of the benchmark's machine moves about 6 GB/s, so the limit is some 80 ms.

## How to read a peer's memory

Milliseconds for one member of six and 16 million elements, in C, in two runs on a busy machine:

| | private, huge pages | shared, 4 KiB pages | shared, huge pages by `MADV_COLLAPSE` |
|---|---|---|---|
| adding a gradient to the sum | 11.5, 14.9 | 10.5, 12.6 | 18.2, 11.7 |
| adding up the slices, mapped for good | 10.4, 9.2 | 14.0, 10.0 | 12.0, 12.1 |
| mapped for each message | | 27.6, 33.3 | 7.9, 9.4 |
| **`pread` into a block in the cache** | | 45.1, 37.7 | **12.1, 14.4** |
| copying the totals with `pread` | | 16.9, 18.2 | 5.0, 5.9 |

[We had turned this down](waiting-for-the-slowest.md#the-all-reduce-within-a-host) because shared memory usually gets no huge pages. But `MADV_COLLAPSE` gives them from Linux 6.1 on, whatever `shmem_enabled` says, and the passes do not suffer even without.
`pread` is 4 ms slower than a mapping. We chose it because the peer's pages then never count as the reader's memory, and a file that has shrunk gives a short read and no signal.

| also considered | why not |
|---|---|
| `process_vm_readv` on private memory | Most distributions forbid it between siblings. |
| One copy of the totals for all replicas | It saves half of the traffic. But a bit that flips there would reach all replicas alike, and a frozen replica would apply the next step's totals. |
| Early members add up each other's sums while they wait for the last | The last one's own slice then sets the time. Moving that slice too would save 25 ms by our estimate, for a further buffer of 28 MB. |
| Reducing each layer as soon as it is done | The last worker spends the same processor time whenever it starts. |

**The witnesses.** An owner used to prove its totals right after it had copied them out. Now the peers read them later than that, so a hash travels with the loan, and a reader whose hash differs unbalances the checksum.
That also covers an owner that has gone on to another generation and overwritten them.

## What it gained

Processor ms for one all-reduce of 16 million elements, with the norm: 80 became 47 for four members, and 63 became 32 for a pair. At 400,000 elements, 2.7 became 2.2.

On llama-12, side by side with the commit before, in three pairs with the same bits. Other tenants took a third of the machine in the last two.

| | pair 1 | pair 2 | pair 3 |
|---|---|---|---|
| the all-reduce's work, ms | 206, 125 | 532, 346 | 530, 229 |
| waiting for its members, ms | 326, 387 | 709, 571 | 636, 374 |
| the fullest worker, MiB | 1,425, 1,386 | 1,421, 1,572 after a second layout | 1,452, 1,354 |
| speed over the commit before | **0.985** | **0.90** | 1.09 |

So the work fell by 35 to 57%, which is 1.6% of an undisturbed step, and **these runs did not resolve that.** [A finer method](limits-on-one-machine.md) later gave 4.3 ± 1.6%. The wait is for the member with the longest micro-batches, and no all-reduce shortens it.

## Rows by host and by site

The butterfly ignored where its members are, so each of a host's replicas sent its whole sum over the network. Now those of one host form a row, and at the next level those of one site.
The bytes that leave a place fall by the number of its replicas: a test counts them for equal and unequal places. A place with very few members gets no row, since the narrowest row sets the width of all.
With one worker a host, and on one machine, the shape is as before. `--exchange torch` keeps the old shape, since its collectives need all members of a row to meet.

Processor ms of one member of eight, for 4 million elements over loopback, in three alternating runs on a busy machine. Lending is part of the gain.

| | before | after |
|---|---|---|
| two hosts | 35, 39, 48 | 16, 17, 15 |
| four hosts | 43, 37, 30 | 30, 24, 26 |

## Overlapping segments between hosts lost

Between hosts a large bucket's segments run one after the other, so each pays the latency of every hop. In commit `7d9f6cbf` each segment is a hop behind the one before, and half as large.
`benchmarks/all_reduce_time.py` at commit `02bba2af` gave these for 24 million elements, in three alternating runs on a very busy machine. The delay is simulated in the receiver.

| | wall ms: in turn | overlapped | processor ms: in turn | overlapped | further MiB |
|---|---|---|---|---|---|
| 3 hosts | 308, 414, 351 | 416, 437, 330 | 190, 180, 196 | 236, 227, 226 | 9, 22, 1 |
| 3 hosts, 25 ms apart | 1,061, 1,147, 961 | 804, 1,105, 794 | 247, 255, 255 | 285, 317, 285 | 13, 7, -10 |
| 2 hosts of 2, 25 ms apart | 869, 957, 847 | 663, 756, 747 | 147, 179, 153 | 168, 210, 208 | 32, 21, 27 |

It gains 4 to 24% over a long distance, but takes a fifth more processor time, which is what small hosts lack, and more memory. We reverted it. It has not run on real hosts.

## Clearing the sums

PyTorch's `zero_` reads each line before it overwrites it, and `memset` does not. For 4 million elements a busy core took 1.0 to 1.3 ms where it had taken 1.2 to 2.1. We did not time that by itself in a whole run, where clearing took 36 ms of llama-12's step.

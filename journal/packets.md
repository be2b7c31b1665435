# Packets between workers

On 64 hosts of one core, the network took 690 ms of cluster-64's step of 7,200, and 255 of short-64's 1,800. We sent 1,930 packets a host and step where PyTorch sends 1,180,
and thought that each cost a millisecond. **That was wrong: a host pays for each wake-up of its network, and for each byte.** A packet in a burst is cheap.
We replaced ZeroMQ between workers with plain sockets, which makes an activation 30% cheaper. That is about a quarter more than its bytes cost with no protocol at all.
Short steps gained 7%, and long ones too little to measure.

## Questions for real hosts

One machine counts packets exactly, but cannot price them: these virtual machines pay for a tunnel and a hypervisor that it does not have. Their speeds differ by a factor of two.

1. On 4 hosts: what do a small message, a bare acknowledgement and a megabyte cost, and how much of that do ZeroMQ's thread, the congestion control,
   the buffers' sizes and the moment of reading change? (`benchmarks/packets.py`)
2. On 8 workers: does a whole step gain what the probe promises?
3. On 16 hosts: does the all-reduce end sooner in one row than in four, with idle hosts adding the slices up, or without BBR's pacing? (`benchmarks/all_reduce_tail.py`)
4. On 32 workers, with the groups and each host's load of short-64 and cluster-64: how many packets and how much processor time are left, and what does a whole step gain?

Both scripts are at commit `8b5dcb38`.

## The prices

Milliseconds that one message, sent and received, takes from a loop that computes. Each figure is one host's, over 3 s.

| 450 KB, an activation of cluster-64 | ms | packets |
|---|---|---|
| ZeroMQ with CURVE, the header by itself | 6.1, 7.2, 7.6, 7.3 | 15.4 |
| plain TCP, one write, read between two passes | 5.0, 6.6, 5.8, 5.4 | 13.5 |
| and a large receive buffer, with no quick acknowledgements (**chosen**) | 4.5, 5.4, 5.0, 4.9 | 10.9 |
| and Reno in place of BBR | 4.5, 4.9, 4.8, 4.3 | 10.8 |
| that, with the loop at nice 19 | 5.0, 5.1, 5.0, 5.1 | 11.1 |
| that, with the loop at nice -20 | 5.4, 6.0, 5.3, 4.3 | 10.9 |
| UDP with no acknowledgements: the floor | 4.1, 3.8 | 8 |

| 100 bytes | alone | 3 at once | 12 at once |
|---|---|---|---|
| TCP | 1.1 to 3.0 | 0.9 to 1.3 | 0.30 to 0.37 |
| UDP | 0.7 to 1.1 | 0.6 to 1.1 | 0.24 to 0.30 |

**The roofline** is therefore 8.7 ms a megabyte. A host of cluster-64 must send 37 MB a step, or 320 ms. One of short-64 must send 17 MB in 8 stages, or 150 ms.

## What we built

- **A message is one write, by the thread that made it,** and waits in the receiver's kernel until a pass has ended (`comm/connections.py`). A thread wakes only for handshakes,
  for a message that is found half arrived, and for messages larger than the kernel's buffers. ZeroMQ's quirks went too: it could abort the process if a connection was closed in mid-message.
- **AES-GCM in place of CURVE.** For both ends and a megabyte, on a fast core, CURVE takes 1.12 ms, Python's TLS 1.0, and AES-GCM from `cryptography` 0.16. TLS loses by its records of 16 KiB and its copies,
  and Python 3.11 has no pre-shared keys for it. So the handshake is Noise's NNpsk0, checked against another implementation. A stranger can now make a worker allocate 64 bytes, where it was 64 MiB.
  Over loopback, 268 MB of state take 138 and 155 ms, against 346 and 374. Within a host nothing has changed (81 and 84, against 86 and 111).
- **All idle peers are pinged in the same round.** Data had stood in for pings already, but that spread the rest over two rounds. By the table this saves 0.5% of a core; we did not time it by itself. No gap is longer than before.
- **Groups of up to 20 reduce in one row,** since a further peer costs only 0.05% of a core. It is no faster by itself (below), but gives offloading the whole group.
  Groups of 145 to 320 always have 16 rows, so that the loss of some hosts gives nobody else new peers. That is untimed.
- **Within a host, a slice that has arrived is taken without a turn of the event loop.** For 16 million parameters and six workers on a busy machine, there are 20 turns where there were 280,
  and a worker takes 46 and 52 ms against 56 and 67. For a pair the noise is larger than the gain (34 and 50, against 37 and 40). Our first version freed shared memory too late, and 3 to 7% of the slices overflowed into the socket.

## Whole steps, and a census

These runs have 32 workers and half of each setting's blocks and stages, so a host has the same layers, micro-batches and group as on 64. Only the changes above differ.
They ran in the order of the columns, passed `verify` and have the same hashes. Counts and milliseconds are for the average host and step.

| | short-64: ZeroMQ | now | now | ZeroMQ | cluster-64: now | ZeroMQ |
|---|---|---|---|---|---|---|
| tokens a second | 41,285 | 45,538 | 42,894 | 41,560 | 56,945 | 56,573 |
| MB sent | 17.2 | 16.6 | 16.7 | 16.9 | 36.2 | 35.2 |
| packets | 738 | 547 | 555 | 713 | 1,492 | 1,548 |
| of those, with data or a ping for a peer | 386 | 331 | 341 | 359 | 875 | 845 |
| (the bytes alone would fill) | 287 | 276 | 278 | 281 | 603 | 587 |
| bare acknowledgements to peers | 277 | 171 | 178 | 258 | 520 | 611 |
| to the coordinator | 24 | 22 | 22 | 24 | 86 | 86 |
| ms in the worker's other threads | 47 | 19 | 19 | 45 | 59 | 108 |
| ms in the host's tunnel and its kernel threads | 150 | 123 | 126 | 140 | 356 | 333 |
| ms from the last pass to the end of the last all-reduce, median | 124 | 116 | 117 | 165 | 76 | 125 |

**Short steps gain 3 to 10%. Long ones gain nothing that one pair of runs can show.** Their group of 16 went from four rows to one, and we think that the pings to nine more peers used up what the links saved in the tunnel.
Every run of short-64 changed its layout four to six times, which adds noise. We did not repeat this comparison on 64 hosts.

What is left is the bytes, 10 to 15% of a short step and 7% of a long one, and then about 1.5% for pings. Only a layout with fewer parameters in a stage sends less.

## What lost

The all-reduce of 1.33 million parameters, in ms from the longest computation to its end. Members compute for unequal times, and the variants take turns, 24 times. Standard errors are 5 to 9.

| | BBR | Reno |
|---|---|---|
| 8 members | 122 | 116 |
| 8 members, and 8 idle hosts that add the slices up | 89 | 80 |
| 16 members in four rows | 146 | 156 |
| 16 members in one row | 150 | 144 |

- **Fewer hops** gain nothing measurable. The time is the slowest host's bytes.
- **Idle hosts of another stage as reducers,** our own design, save 35 ms: a member then only sends its sums and receives the totals. When we thought of it, the last stages of short-64 were done 300 ms before the first.
  With a smaller first stage, all end their all-reduces within 120 ms of each other, so nobody is idle. It exists only in the probe.
- **Smaller slices for the members that were last in the step before.** Lateness correlates at only 0.1 to 0.3 from step to step. In a model on the traced times this lost up to 14%, and knowing the future would gain 15%.
  Having the others pass on the last member's totals gained nothing there either. Neither was built.
- **Reno** is within the noise, and BBR may have been chosen for a lossy link. We leave the system's choice.
- **UDP for pings** saves a fifth of a burst, or 0.2% of a core, and would no longer test the connection that the data takes. One connection for both directions saves acknowledgements only if the answer follows within 40 ms.
- **Reading in a thread as soon as a packet arrives** was level with reading between passes (4.1 to 6.1 ms, against 4.3 to 5.9). In a worker that thread would also take the GIL from a pass.
- **A tighter encoding** was not built. [The best code that we know](packing.md) is 8% shorter on sums, and an ideal one 4% on floats. That is 10 ms of short-64's step, less than it takes to compute.
- **An all-reduce for each layer** was not built. Sending costs the only core the same whenever it happens, and a model fitted to the traces gave it 0.0%.

## Wrong guesses

- That the hosts' BBR, which sets a timer for every packet, was the cause. It is 6% of an activation's cost at most.
- That the all-reduce's four hops made its tail long. Two hops take as long.

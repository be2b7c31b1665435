# Lossless packing of gradient sums and activations

On one-core virtual machines, each byte sent between hosts costs about 15 ns of the only core, sender and receiver together. The all-reduce sent
8 bytes a parameter for partial sums and 4 for totals, which on the short-64 benchmark took as much processor time as plain PyTorch needs for the whole step.
We compared two bit-packing codes of our own with blosc and zstd, on recorded tensors. Bit-packing in blocks of 64 elements won. It shrinks a partial
sum from 8 bytes to 4.19, and takes 1.2 ns an element to encode and decode.

## Why the data can be packed

A partial sum adds a few float32 gradients on a fixed-point scale. In recorded sums, an element has 26 to 29 significant bits, between
empty top bits and trailing zeros. A float's exponent has 2.4 to 2.8 bits of entropy, given the largest among its 64 neighbours.

## The race

`benchmarks/packing_samples.py` trains each job for 30 updates (the GPTs and the GRU with fewer blocks). It records partial sums of the number of micro-batches that each row names,
totals of 48, and the activations in the middle of the model. `benchmarks/packing.py` times the encodings on them. Both scripts are at commit `fae5830`. Each entry gives, for one element:
**bytes / ns to encode and decode (and add) / cost in ns at 15 ns a byte**. Times are a thread's CPU time, the median of 7, on a busy AMD EPYC.

| | raw | bit-packing by blocks | a code for each element | blosc: bit shuffle, lz4 | blosc: byte shuffle, zstd | zstd |
|---|---|---|---|---|---|---|
| short-64, sums of 6 | 8.00 / 0.4 / 120 | 4.19 / 1.2 / 64 | 3.87 / 9.5 / 68 | 4.40 / 7.7 / 74 | 4.74 / 27.6 / 99 | 5.32 / 31.7 / 112 |
| short-64, sums of 24 | 8.00 / 0.9 / 121 | 4.57 / 1.4 / 70 | 4.24 / 8.7 / 72 | 4.74 / 7.8 / 79 | 5.07 / 27.1 / 103 | 5.69 / 23.2 / 109 |
| cluster-64, sums of 32 | 8.00 / 0.3 / 120 | 4.59 / 1.0 / 70 | 4.28 / 8.2 / 72 | 4.81 / 5.6 / 78 | 5.09 / 26.1 / 102 | 5.68 / 18.5 / 104 |
| local-12, sums of 16 | 8.00 / 0.3 / 120 | 4.39 / 1.1 / 67 | 4.06 / 8.1 / 69 | 4.58 / 5.6 / 74 | 4.88 / 29.6 / 103 | 5.51 / 30.6 / 113 |
| gru, sums of 6 | 8.00 / 0.3 / 120 | 4.06 / 1.3 / 62 | 3.77 / 9.7 / 66 | 4.30 / 7.4 / 72 | 4.64 / 30.4 / 100 | 5.21 / 28.2 / 106 |
| convnet, sums of 9 | 8.00 / 0.8 / 121 | 1.83 / 1.4 / 29 | 1.90 / 4.6 / 33 | 2.09 / 8.6 / 40 | 1.71 / 25.8 / 51 | 1.92 / 15.2 / 44 |
| short-64, totals | 4.00 / 0.1 / 60 | 3.43 / 1.3 / 53 |  | 3.42 / 4.0 / 55 | 3.67 / 13.7 / 69 | 3.70 / 9.8 / 65 |
| cluster-64, totals | 4.00 / 0.1 / 60 | 3.37 / 1.0 / 52 |  | 3.39 / 1.7 / 53 | 3.60 / 9.3 / 63 | 3.62 / 6.7 / 61 |
| convnet, totals | 4.00 / 0.3 / 60 | 1.36 / 1.4 / 22 |  | 1.53 / 3.7 / 27 | 1.33 / 12.6 / 33 | 1.37 / 6.7 / 27 |
| short-64, activations | 4.00 / 0.2 / 60 | 3.47 / 1.3 / 53 |  | 3.49 / 3.6 / 56 | 3.46 / 13.1 / 65 | 3.69 / 8.4 / 64 |
| short-64, their gradients | 4.00 / 0.1 / 60 | 3.47 / 1.7 / 54 |  | 3.48 / 2.4 / 55 | 3.59 / 13.9 / 68 | 3.72 / 9.1 / 65 |
| cluster-64, activations | 4.00 / 0.2 / 60 | 3.47 / 1.0 / 53 |  | 3.44 / 3.2 / 55 | 3.47 / 9.6 / 62 | 3.66 / 6.9 / 62 |
| convnet, activations | 4.00 / 0.1 / 60 | 0.62 / 0.9 / 10 |  | 1.43 / 6.3 / 28 | 0.60 / 11.6 / 21 | 0.55 / 5.2 / 13 |
| convnet, their gradients | 4.00 / 0.1 / 60 | 3.49 / 1.2 / 54 |  | 3.36 / 4.8 / 55 | 2.69 / 21.4 / 62 | 2.37 / 12.9 / 48 |

- **Bit-packing by blocks** (`comm/packing.py`) gives 64 elements one width and one shift. A block of zeros costs 3 bytes, which covers
  an embedding's untouched rows. A mask leaves out scattered zeros, as after a ReLU. It takes bf16 activations from 2 bytes to 1.47.
- **A code for each element** adds 2 bits for the position of the element's top bit and 3 for its shift. It is 2.5 bits shorter, and within half a bit of an
  ideal entropy code for those two positions. But each element's offset depends on the element before, so the code does not vectorise, and it loses by 3 to 6%.
  It would win where a byte costs over 25 ns. Its source is `benchmarks/packing_per_element.c` in the commit "Race encodings on recorded gradients".
- **A shift for each element with one width for the block** takes 34.3 bits where the block alone takes 33.2 (short-64, sums of 6).
  **float32 plus a packed residual** takes 5.06 bytes against 4.19. Both lost on size, so neither was timed.
- **Libraries.** Bit shuffle with lz4 comes closest. It costs 11 to 16% more on dense sums, and would be a new dependency. zstd wins once, on the convnet's
  activation gradients, probably because values repeat in them.

Bit-packing by blocks won or came within 1% everywhere else, and one kernel serves integers and floats.

## When to pack

The sender decides alone, and a message says whether it is packed. The sender packs if the peer is on another host, the C kernel is built,
the tensor has 16 KiB or more, and packing removes 4% or more. Only a step's messages are packed: packing a state transfer would copy
the state when memory is tightest. A host without the kernel sends raw bytes and unpacks with NumPy, at about 18 ns an element. That still pays
for sums (a cost of 81 ns against 120), but not for dense floats (70 against 60), so build the kernel on every host.

There is no switch for fast networks. Packing sums pays once sending a MB costs 0.3 ms, and packing dense floats at 2 ms. Encryption alone costs about 1.2 ms on our test
machine, so on the fastest link sums still gain, and floats lose at most half a nanosecond an element. Without AVX-512 the
codec takes 1.5 ns with AVX2, and 2.4 to 2.9 ns with SSE2.

At commit `fae5830`, `python benchmarks/exchange.py --ranks 16 --cells 800000 2660000 --rounds 2 --contestants zeromq zeromq-plain` shows the case of a fast network, since loopback
costs a tenth of what the virtual machines' network does. The table has one rank's CPU ms for an all-reduce, in three alternating runs on a busy machine:

| parameters | | before | packed |
|---|---|---|---|
| 2.66 M | encrypted | 61.0, 61.9, 64.8 | 43.7, 50.0, 52.2 |
| 2.66 M | not encrypted | 24.1, 28.0, 26.8 | 19.9, 25.2, 26.5 |
| 0.8 M | encrypted | 20.3, 20.8, 20.1 | 16.4, 17.3, 17.8 |
| 0.8 M | not encrypted | 9.9, 9.3, 9.3 | 9.8, 9.8, 10.4 |

The larger size also went from two segments to one ([all-reduce-shape.md](all-reduce-shape.md)). That benchmark used to sum constants,
which pack to almost nothing. It now sums normally distributed gradients, on both sides of this table.

`--exchange torch` and `torch-grid` do not pack. Gloo must know a message's length before it arrives, which would take one more round for each hop.

## Wrong guesses

- We expected to need a shift for each element. But the fixed-point scale already cuts off the smallest gradients' last bits, and the
  block's width is only 7 bits above the average element's.
- We meant to forward packed totals as they are. Packing a slice again takes 0.2 ms, once for all peers of a hop, so the code does that.

# One sweep of the state, where there were five

**Problem.** After its last pass a worker hashed its state, voted, hashed it again, scaled the gradient, ran the optimizer and hashed the result.
That is 72 bytes of memory traffic for each parameter with AdamW. On llama-12 it took 260 ms of a step, on all cores at once, so memory was the limit.

## Hash only what is about to be read

| hash | it now leaves out | why that checks no less |
|---|---|---|
| Before the vote | The large tensors of PyTorch's optimizers | No pass reads them, and the update of the same step checks them. |
| Before and after the update | Large frozen weights, unless the job's code runs in the update | No update gets them. They keep their agreed hashes, and the next vote checks them. |

A flipped moment is now found just after the decision, and not just before it. In a group of two that costs [an undo](earlier-state.md).

## The sweep

`numerics/sweeps.py` takes each large parameter of Adam or AdamW in blocks. It hashes a block, scales its gradient, calls PyTorch's functional `adam`, and hashes it again.
The reference, learners and spot checks still call `Optimizer.step`, so they check the sweep. The traffic is now 32 bytes a parameter.

Milliseconds to check, update and hash 15.6 million parameters, on one core of a busy machine:

| | separate sweeps | blocks of 32,768 | 65,536 | **131,072** |
|---|---|---|---|---|
| `AdamW(fused=True)` | 67 | 70 | 61 | 58 |
| `AdamW()` | 122 | 103 | 91 | 83 |

We had guessed that a block must fit the core's own cache. But each call of `adam` costs 20 to 40 µs of Python, which outweighs that.
A kernel of our own would overlap the arithmetic with the memory, but it would have to round exactly as each build of PyTorch does. We did not try it.

## What it gained

`benchmarks/local.py compare` against 9987fe55, three pairs on an otherwise idle machine, all with the same bits. This includes [leaving out the copy](earlier-state.md).

| ms of a worker's step on llama-12 | before | after | from |
|---|---|---|---|
| the hash before the vote | 36, 41, 37 | 15, 16, 16 | leaving out the moments |
| the update with its hashes | 206, 236, 219 | 155, 179, 173 | the sweep |
| the wait for the decision, which had the copy | 626, 462, 520 | 273, 215, 179 | no copy |
| **llama-12's speed** | | **1.01, 1.07, 1.06** | |
| **local-12's speed** | | **1.03, 1.01, 1.03** | |

The first new run of llama-12 went through three layouts, and peaked at 1,508 MiB against 1,425. We do not know why. The other two took 11 and 20 MiB less than the old.
local-12's update took 3 ms longer. For tensors of one block or less, the sweep then proved slower in one process too, with 16.6 ms against 13.6. So it now begins at two blocks.

**Left.** The update still takes about three times as long as on one core alone. Clearing the sums is a sweep of its own, of 35 ms. Other optimizers get no sweep.

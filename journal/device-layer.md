# One interface for the processor, and one module for PyTorch's private API

**The problem.** Code that knew about the CPU was spread over `numerics/`, `preflight/`, `comm/` and `checkpoint/`: addresses for
the C kernel, clocks, hashes, seeds and `malloc_trim`. Adding a GPU would have meant editing all of them. PyTorch's private API
was used in over a dozen files, and one of them patched every optimizer to save a second at start-up.

**The options** for the processor were a branch at each use, a set of kernels for single parameters, or one interface that takes
many items in a call. We took the last: `device/interface.py`, with the CPU in `device/cpu/`. All private names moved to
`torch_private.py`, and the patch is gone.

**The result.** The bits are the same, and passes take the same time. A start takes about 1.3 s longer, and a process is 76 MiB larger.
The package also runs on PyTorch 2.11. No second device exists yet, so the interface has not been tried on one.

## The interface

An accelerator runs ahead of the host, so whatever reads a value back stalls it. The old generic path did that for each
parameter. Now only methods that take a list wait for the device.

| work | method | calls in a step |
|---|---|---|
| round gradients into the sums | `add_gradients` | one for each backward pass of a layer, with no waiting |
| amax exponents, norms | `read` | two for each bucket |
| losses | `read_later`, then `read` | one without waiting for each micro-batch, read together |
| state hashes | `hash_tensors` | one for the whole model, each time it is hashed |
| the layers' times | `mark`, then `seconds_between` | marks are kept, and turned into seconds when someone asks |

`GradientSum` does a parameter's sum in plain PyTorch operations, and defines its bits. It also covers sparse, complex and
float64 gradients on any device. The CPU's subclass overrides only what its C kernel does faster, and a test compares the two.

| option | why not |
|---|---|
| `if tensor.is_cuda` at each use | Every new kind of processor would touch the code that defines the bits. |
| Methods for one parameter that return floats | A wait for each parameter. |
| One accumulator object for each bucket | A layer with a tied weight adds to two buckets, and the CPU's kernel takes a layer's gradients in one call. |
| Pass a `Device` through the transport | `comm/` only needs to know where to put a tensor. It looks the `Device` up from the `torch.device`. |

An import rule keeps other packages from importing `device/cpu/`. A job that sets another default device is now refused.

**What a second device will still run into.**

- A step waits a few times for each bucket and once for each hash, which is more than once a step.
- The worker asks for each pass's duration at once, since offloading depends on it. That waits after every pass.
- A count that the loss returns as a tensor is read at once, to check it. A parameter that may have sparse gradients, which
  includes every tied matrix, has a counter that `GradientSum.gradient` reads.
- A checkpoint's shards are hashed on the host with xxHash, and checked against the state hashes. A device with another hash
  function must also supply it to `checkpoint/shards.py`.
- `split_backward.py` calls autograd's engine directly, and splits passes, only for tensors on the CPU.
- The preflight measures the memory of the host's process, not of a device.

## It costs no time in a pass

We loaded the old and the new package into one process, and ran steps in shuffled turns on a busy machine. Each figure is the
median of new over old processor time, as the range of three processes. Standard errors were 0.004 to 0.02. The weights' hashes were equal.

| | GPT, 4 blocks of width 64 (60 turns) | `experts.py`, whose layers take microseconds (300 turns) |
|---|---|---|
| passes | 0.991 to 0.995 | 0.987 to 0.994 |
| passes, all split | 0.995 to 1.004 | 0.994 to 1.002 |
| norms and statistics | 1.08 to 1.10 | 1.14 |
| hashes | 0.95 to 0.98 | 0.95 to 0.96 |

Collecting the norms in lists costs under 0.12 ms a step, about what hashing in one call saves. We first ran the two versions in
separate processes, where the noise was larger than the differences.

## The private API

`torch_private.py` has two kinds of function. *Shortcuts* are autograd's engine, the tensors that its nodes saved, and the use count
of a storage. They are taken on 2.11 and 2.13, which we tested. Other versions get `torch.autograd.backward`, no split backward
passes, and one more copy of each gradient between layers. *The rest*, such as version counters and lists of hooks, have no public
counterpart, and exactness depends on them. Loading a job tries them, and refuses a PyTorch that lacks one. That finds a name that is
gone, not one whose meaning has changed. Four private switches had public equivalents, which we now use.

A test searches the syntax trees of all other modules for underscore names. It cannot see two softer dependencies: `worker/call_timer.py`
knows the file names of PyTorch's compiler, and `comm/distributed/gloo_port.py` parses the address that Gloo publishes.

## Optimizers are no longer patched

Any optimizer imports `torch._dynamo`. [We used to avoid that](starting.md) by replacing methods of `Optimizer`, which relied on how
2.13 wraps them. Now the fork server imports it once, before it forks. These are medians and ranges of alternating runs on a busy machine.

| | patched | not patched |
|---|---|---|
| the fork server's imports, processor seconds (6 runs) | 2.1 (1.6 to 2.3) | 3.2 (2.6 to 3.5) |
| from the command to step 1 of a small GPT on 2 workers, s (5 runs) | 4.3 (4.1 to 4.9) | 5.6 (4.9 to 6.1) |
| the fork server's resident memory, MiB | 239 | 315 |

Workers share those pages with the fork server, but the planner counts them against each worker's `--memory`. A job that uses the compiler
now imports it once, where it used to pay up to three times. Commit `fae5830` has the patch.

## PyTorch 2.11

We ran the tests of the numerics, the device, the preflight and `comm/`, and many whole runs, on 2.11.0+cu130 without a GPU.
Nothing in the package had to change, and the examples have the same bits as on 2.13 with portable arithmetic. Six of the tests that we ran cannot pass there:

- Two resume a checkpoint from 2.13, which is refused because the library differs.
- Two count Gloo's threads by a name that 2.11 does not give them.
- Two set memory limits for the CPU build. A process of the CUDA build starts at 632 MiB, not 314.

2.11 also prints a warning about sparse invariants for a job with sparse gradients. We did not try 2.12, so it takes no shortcuts.

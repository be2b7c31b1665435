# The chain check: spot checks that run a layer together with the next ones

Unbroken gives each layer its own copies of its inputs, and a few kinds of layer compute something different on copies than in a plain PyTorch loop.
If that happens only on rare inputs, the preflight misses it, and so does a [spot check](spot-checks.md) that recomputes one layer. We considered watching every forward pass, and
repeating the preflight on every sample. We chose to have the spot checker run a suspicious layer together with the following ones, once with copies and once without.
For ordinary jobs this adds 0.7 to 2.1% to the checker's time, which is under 0.05% of a step's work.

## The problem

Reading the code showed three ways in which a layer can tell a copy from the original. The
[preflight](preflight.md) finds them on its two micro-batches, but nothing found them on a rare input:

- A layer tests two inputs with `is`, or reads an attribute or a subclass that an earlier layer gave a tensor.
- A layer overwrites an input that an earlier layer keeps in a plain attribute, a closure or a global.
- A write or a hook that the preflight allowed turns harmful: the alias needs no gradient, is read after the write
  instead of before it, or is read only by a later layer.

Every process gets the same wrong result, so computing one layer again cannot find these cases.

## Options

| option | result |
|---|---|
| Watch for each in every forward pass, as for [related inputs](preflight.md#related-inputs). | Not built. Python has no hook for `is`, and detecting a kept tensor there needs reference counts. |
| Repeat the preflight's comparison on each sampled micro-batch. | Not built. Every job would pay for two more passes through the whole model, and for new processes. |
| **The checker runs the sampled layer with the next ones, in one graph, once without copies and once with them.** | Chosen: `preflight/spot_checks/chain_check.py`. Workers do nothing new. |

The checker has just recomputed the sample, so it has the layer's real outputs. It runs a chain of layers only in these cases:

| what the checker saw | how far the chain continues |
|---|---|
| one object twice, in the outputs or in the batch | while layers pass on that object twice |
| an output with attributes, or of a subclass | while any output has them |
| an output whose memory is still in use after the backward pass | while layers pass on that memory. The second run is needed only if one of them overwrites an input. |
| outputs that share memory or a graph, in a job where the preflight allowed this or a later layer to write to or hook such an input | to the loss |

The run with copies comes second and uses the same modules, so it shows what the first run did to a tensor that a layer keeps.
A later layer uses the weights of its own latest sample on that host. If there is none, it uses its initial weights, perturbed as in the preflight so that gates that start at zero are open.

**Rounding.** Outputs must be bit-identical if the layer's inputs had the same memory layout as their copies. Otherwise, and for gradients, the
tolerances are the preflight's. But a run takes millions of samples, and rounding alone will now and then flip a ReLU or a top-k.
So a difference must also recur in four more pairs of runs, with the weights changed by one unit in the last place.
We tried a layer whose `is` test only changes the rounding, followed by a ReLU and a sort. In float32, 3 of 7,553 samples exceeded the tolerance at first, and in
bfloat16 all of 3,444 did. No false alarm was left after the further runs, which make the check of such a bfloat16 job up to five times as costly.

## Cost

The table gives the processor time that chains add to one step's samples in the checker. Each row is one run of 8 steps, in one process, on a busy machine.

| job | chains for each step | samples, ms | added |
|---|---|---|---|
| `examples/gpt.py`, `llama.py`, `convnet.py` | 0 | 457, 180, 357 | 1.0%, 0.9%, 0.7% |
| `benchmarks/jobs/moe.py` | 0 | 444 | 2.1% |
| `gpt.py` with one layer that returns `h, h` | 1, of 2 layers | 555 | 26% |
| `gpt.py` with a kept table that 15 blocks pass on | 1, of 16 layers | 432 | 45% |

One step's samples amount to one micro-batch of its work. With 48 micro-batches, the first two rows are thus under 0.05% of that work, and the last
is 0.9%. We did not measure goodput. A job in which every layer starts a chain pays more, up to a limit of eight times the samples' own time.
Beyond that limit, or if three or more layers of a chain need over 15% of `--memory`, the check is left out or cut short, and the agent warns.

## Still missed

[The docs](details/spot-checks.md#what-sampling-can-miss) have the list.

## Wrong guesses

- We assumed that the message should name the first layer whose results differ. For a kept tensor or a gradient, that layer is only the victim. So
  the message names the first later layer that wrote to an input or registered a hook.

# Spot checks also run a layer together with the next ones

## The problem

Each layer gets separate, plain copies of its inputs. Reading the code showed three ways to tell, which the
[preflight](preflight.md) finds on its two micro-batches, and which nothing found on a rare input:

- A layer tests two inputs with `is`, or reads an attribute or a subclass that an earlier layer gave a tensor.
- A layer overwrites an input that an earlier layer keeps in a plain attribute, a closure or a global.
- A write or a hook that the preflight allowed turns harmful: the alias needs no gradient, is read after the write
  instead of before it, or is read only by a later layer.

Every process gets the same wrong result, so computing one layer again cannot find them.

## Options

| option | result |
|---|---|
| Watch for each in every forward pass, as for [related inputs](preflight.md#related-inputs). | Not built. Python has no hook for `is`, and telling a kept tensor there needs reference counts. |
| Repeat the preflight's comparison on each sampled micro-batch. | Not built. Every job would pay for two more passes through the whole model, and for new processes. |
| **The checker runs the sampled layer with the next ones, in one graph, once without copies and once with them.** | Chosen: `exact/chain_check.py`. Workers do nothing new. |

The checker has just computed the sample again, so it has the layer's real outputs. It runs a chain only for these:

| what it saw | the chain goes on |
|---|---|
| one object twice, in the outputs or in the batch | while layers pass on that object twice |
| an output with attributes, or of a subclass | while any output has them |
| an output whose memory is still in use after the backward pass | while layers pass on that memory. The second run is needed only if one of them overwrites an input. |
| related outputs, in a job where this or a later layer has an allowed use | to the loss |

The run with copies comes second and uses the same modules, so it shows what the first did to a tensor that is kept.
A later layer has the weights of its own latest sample on that host. Failing that it has its initial weights, moved as in the preflight, which opens gates that start at zero.

**Rounding.** Outputs must be equal in bits if the layer's inputs lay in memory as copies do. Otherwise, and for gradients, the
limits are the preflight's. But a run takes millions of samples, and rounding alone will now and then flip a ReLU or a top-k.
So a difference must also recur in four more pairs of runs, with the weights moved by one unit in the last place.
We tried a layer whose `is` only changes the rounding, followed by a ReLU and a sort. In float32, 3 of 7,553 samples passed the first limit, and in
bfloat16 all of 3,444. None was left after the further runs, which make such a bfloat16 job's check up to five times as costly.

## Cost

Processor time that this adds to one step's samples in the checker. One run of 8 steps each, in one process, on a busy machine:

| job | chains for each step | samples, ms | added |
|---|---|---|---|
| `examples/gpt.py`, `llama.py`, `convnet.py` | 0 | 457, 180, 357 | 1.0%, 0.9%, 0.7% |
| `benchmarks/jobs/moe.py` | 0 | 444 | 2.1% |
| `gpt.py` with one layer that returns `h, h` | 1, of 2 layers | 555 | 26% |
| `gpt.py` with a kept table that 15 blocks pass on | 1, of 16 layers | 432 | 45% |

The samples are one micro-batch of a step's work. With 48 micro-batches, the first two rows are thus under 0.05% of that work, and the last
is 0.9%. We did not measure goodput. A job in which every layer starts a chain pays more, up to a limit of eight times the samples' own time.
Beyond that limit, or if three or more layers of a chain need over 15% of `--memory`, the check is left out or cut short, and the host warns.

## Still missed

[The docs](../docs/spot-checks.md#what-sampling-can-miss) have the list.

## Wrong guesses

- The first layer whose results differ is the one to name. For a kept tensor or a gradient it is the layer that only suffers, so
  the message names the first later layer that wrote to an input or registered a hook.

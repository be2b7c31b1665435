# The preflight compares isolated layers with the plain loop

## The problem

An independent audit tried 31758e7 with ordinary habits of PyTorch users, and a dozen jobs trained wrongly in silence.
With a gradient mask on a tied embedding, the loss was 2.68 in two stages and 3.20 in the reference. Others passed a
mask or an auxiliary loss through a global, overwrote a tensor that was also a skip connection, differentiated through
earlier layers, or shared storage. The old preflight ran each layer twice and compared it only with itself, so it could
not see any of these. `reference` ran it in the training process, where layers found each other's globals.

Each reading of the code had found one more such job. A list of special cases would have gone on like that.

## The comparison

Two micro-batches are run in two ways (`exact/plain_loop.py`), in forked processes that have run nothing of the job's:

| | plain loop | isolated |
|---|---|---|
| layers | in order, in one autograd graph, with no copies | last to first, through the workers' own `Step`, on the plain loop's inputs |
| micro-batches | 0 then 1, accumulated in `.grad` | 1 then 0 |
| a tied weight | the parameter of its first use | the parameter of this layer's builder, with the first use's value |

Between the micro-batches both change every weight by up to a tenth, and the plain loop also calls `learning_rate` and
steps a miniature of each optimizer. Without that, a stale copy of a weight looks right, and so does anything behind a
gate that starts at zero. Outputs and the loss are compared by hash, and gradients by random projections onto 61 numbers,
so no process needs a second copy of them.

**One process in reverse order, not one for each layer.** A layer that runs before all earlier layers cannot find what
they leave, and it finds the wrong micro-batch's if a later one leaves something. That also separates layers of one
builder, which the probes run in one process. Only a value that a later *builder* leaves is the same in both runs, and
the probes' hashes, taken in forward order, catch that. A process for each layer would fault its pages in anew each
time ([starting.md](starting.md)); we did not build it.

**Rounding is measured, not guessed.** Where a layer's inputs lie in memory as a worker's copies do, outputs must be equal
in bits. Gradients cannot be: one graph sums a skip connection's gradient in another order. No fixed tolerance suits both
float64 and autocast, or a bias before a normalisation, whose gradient is nothing but rounding error. So a difference beyond 4
units in the last place makes the plain loop run again, up to three times, with the weights moved by one unit and the loss
scaled slightly. The job is refused if the difference is more than 16 times what that changes. Most jobs never need it.

**If the plain loop itself raises,** as when a layer overwrites an output that the layer before saved for its backward
pass, the job has always trained here. It is then compared with a loop that copies each layer's inputs.

**Large models** are compared in windows that need a third of `--memory`, with made-up gradients from above. The process
and the tensors go on from window to window, so globals and overwritten inputs are still found. A gradient that crosses
windows outside the tuple is not, unless it changes the loss's value, and neither is memory shared between windows that
NumPy owns. Beyond 16 MiB of activations and gradients, the fourth and later of a row of equal layers are left out.

Seconds for the whole preflight on one core of a busy machine, one run each:

| job | 31758e7 | now | of which the comparison |
|---|---|---|---|
| `examples/gpt.py` | 0.74 | 1.12 | 0.27 |
| the same with 34 layers, sequence 1,024, width 128 | 1.80 | 2.18 | 0.48 |
| the same with width 256 | 3.55 | 4.65 | 1.37 |
| `examples/convnet.py` | 2.26 | 3.51 | 1.28 |

## What the comparison cannot see

| | check |
|---|---|
| two trained parameters in the same memory | Their addresses, as the builder returns them. Columns that interleave are allowed. |
| a data set that changes as it is read | A second process reads the sampled examples backwards, each first under another seed. |
| a `learning_rate` or a loss that counts calls | Called again and again with the same arguments, for 0.05 and 0.1 s at most. |
| a mode that the job file leaves on | Read from PyTorch after loading. Autocast's cache of weights was what differed after a resume. |
| an input overwritten or differentiated only on a rare branch | Every forward pass tracks [related inputs](#related-inputs). |

Still missed: differences in gradients below a layer whose backward pass draws random numbers, since one graph has no seed for each layer.

## Related inputs

Each layer gets separate copies of its inputs. In a plain loop two of them may share memory, or one may be computed from
another, and then a write, a hook or `torch.autograd.grad` on one reaches the other. If that happens only on a rare input, the
comparison does not see it. Spot checks cannot either, since every process gets the same wrong result.

| option | result |
|---|---|
| The preflight notes the related inputs, and `Step` watches those for writes and `autograd.grad`. | The first version. [The fuzzer](job-fuzzer.md) found 5 jobs that hook an alias on rare inputs and trained wrongly. It also missed inputs that are related only rarely, writes through `.data`, and evaluations. |
| Also watch those inputs for hooks. | Not built. It would fix the 5 jobs, and none of the rest. |
| Rebuild the aliases for the next layer. | Not built. Gradients would be summed in another order, which changes the bits of harmless jobs, and no graph can cross a stage boundary. |
| **Each forward pass works out how its outputs would be related, and tells the next layer.** | Chosen. |

`exact/relations.py` compares the outputs' addresses and walks the layer's graph, and carries over the relations of inputs
that the layer passed on. The relations are one more item in the tuple of tensors, so they need no message of their own. A single
newly computed output has none, and is sent as before. `exact/related_inputs.py` watches only the inputs that have a relation.
It compares their values after the call, and their gradient before and after the layer's hooks, so a hook that only looks is allowed.

A use that the comparison saw, and that gave the plain loop's results, stays allowed. Our first rule stopped there, and was wrong: a layer
that always overwrites `h`, and reads its alias only on a rare input, would have passed. Now the use is allowed only while the layer's
graph contains no related input that it lacked in the preflight. Any other use stops the run before the step's update,
even where it happens to be harmless. The message names the layer and the remedy.

`benchmarks/passes.py --turns 40` shows no cost, and equal weights. These are our whole passes over the plain loop's, in two runs each, +- 0.006 at most:

| | `2582ca5` | with relations |
|---|---|---|
| `examples/gpt.py` | 1.056, 1.051 | 1.059, 1.052 |
| `examples/llama.py` | 1.058, 1.062 | 1.061, 1.054 |

The cost itself, in microseconds for a forward pass of a layer four wide with warm caches (medians of 200 turns). The last row grows with the layer's graph.

| the layers pass on | unchecked | checked |
|---|---|---|
| one tensor | 20.2 | 20.8 |
| also a mask, None and positions | 39 | 59 |
| the same, with positions that are a view of a buffer | 42 | 113 |
| also a skip connection from which the first was computed | 28 | 104 |

Relations cannot show `is`, a Python attribute, a tensor that is kept outside a buffer, or an allowed use that turns harmful.
The spot checks' [chain check](chain-check.md) finds those.

## Hooks that are not linear are refused

`weight.register_hook(lambda g: g.clamp(-1, 1))` is exact here, and a loop that accumulates summed losses would compute the
same. But a job means the gradient of the global batch divided by the count. The hook sees one micro-batch's gradient before
that division, so its threshold is off by about the micro-batch's count: 512 for `examples/gpt.py`. Nobody who writes it
means that, and `clip_norm` or the optimizer's `step` does what they mean. So each parameter's hooks are tried for linearity,
at scales of 2^-30 to 2^30 in order to find a threshold that step 1 does not reach. A hook on an activation is allowed: it
sees each example's own gradient, whatever the micro-batches are.

## `lr_scheduler`

Each part has a scheduler of its own, since it has its own optimizer. There were three ways to resume one:

| | |
|---|---|
| step a new one N times | No state, but a join at step 1,000,000 would take that many calls for each part. |
| `state_dict()` | For a user's scheduler it holds functions, and it would put old constants back over an edited job's. |
| **the attributes that changed since it was built** | Chosen. A trial of up to 256 steps with four resumes refuses state anywhere else. |

A scheduler that tells groups by position is compared with one over the whole window's parameters. A changed schedule is
recognised by its constants and by sampled rates. Past step 256 the samples come from moving `last_epoch` on.

## Wide gradients

The totals alone cannot tell an element that was rounded to 0 from a true zero. So on steps 1, 2, 4 and so on, and on every 128th, about
1,024 elements of each parameter's gradient in micro-batch 0 are kept. If 1% of them were not zero, rounded to zero, and have no total beyond
the rounding error, the run warns. In 130 to 2,000 steps of the four examples (at small batches) and two benchmark jobs, no sampled
element was lost, even on the coarser scale of 256 micro-batches. A new coordinator may warn once more.

## Wrong guesses

- Scaling the loss by up to 1.25 to measure rounding excused real differences: a hook that is not linear in the gradient
  moved by as much as the fault did. The factor is now 8 to 32 units of the narrowest type in the graph.
- `torch.autograd.backward` with explicit gradients imports SymPy, which cost 0.25 s of every start.

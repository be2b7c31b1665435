# The preflight compares isolated layers with a plain PyTorch loop

Unbroken runs each layer separately, so a job whose layers communicate in hidden ways, such as through a global, can train differently from a plain loop.
An independent audit of 31758e7 found a dozen such jobs that trained wrongly with no error. We could add a special check for each trap, or compare the job with a
real plain loop before step 1 and refuse it if they differ. We chose the comparison, which adds 0.27 s to the start of the example GPT. This entry also covers the checks for
what the comparison cannot see: inputs that share memory, gradient hooks, learning-rate schedulers and gradients too small for the integer sum.

## The problem

The audit's jobs had ordinary habits of PyTorch users.
With a gradient mask on a tied embedding, the loss was 2.68 in two stages and 3.20 in the reference. Other jobs passed a
mask or an auxiliary loss through a global, overwrote a tensor that was also a skip connection, differentiated through
earlier layers, or shared storage. The old preflight ran each layer twice and compared it only with itself, so it could
not see any of these. `reference` ran it in the training process, where layers found each other's globals.

Each reading of the code had found one more such job. A list of special cases would have gone on like that.

## The comparison

Two micro-batches are run in two ways (`preflight/checks/plain_loop.py`), in forked processes that have run nothing of the job's:

| | plain loop | isolated |
|---|---|---|
| layers | in order, in one autograd graph, with no copies | last to first, through the workers' own `Step`, on the plain loop's inputs |
| micro-batches | 0 then 1, accumulated in `.grad` | 1 then 0 |
| a tied weight | the parameter of its first use | the parameter of this layer's builder, with the first use's value |

Between the micro-batches both sides change every weight by up to a tenth, and the plain loop also calls `learning_rate` and
steps a miniature copy of each optimizer. Without that, a stale copy of a weight looks right, and so does anything behind a
gate that starts at zero. Outputs and the loss are compared by hash, and gradients by random projections onto 61 numbers,
so no process needs a second copy of them.

**The isolated layers run in one process in reverse order, not in one process each.** A layer that runs before all earlier layers cannot find what
they leave in a global, and if a later layer leaves something, it finds the wrong micro-batch's value. That also separates layers of one
builder, which the profiling runs in one process. Only a value that a later *builder* leaves is the same in both runs, and
the profiling's hashes, taken in forward order, catch that. A process for each layer would page in its memory anew each
time ([starting.md](starting.md)); we did not build it.

**The tolerance for rounding is measured, not guessed.** Where a layer's inputs have the same memory layout as a worker's copies, outputs must be equal
bit for bit. Gradients cannot be: a single graph sums a skip connection's gradient in another order. No fixed tolerance suits both
float64 and autocast, or a bias before a normalisation, whose gradient is nothing but rounding error. So a difference beyond 4
units in the last place makes the plain loop run again, up to three times, with the weights moved by one unit and the loss
scaled slightly. The job is refused if the difference is more than 16 times the change that this causes. Most jobs never need the extra runs.

**If the plain loop itself raises,** as when a layer overwrites an output that the layer before saved for its backward
pass, Unbroken has always been able to train the job. Such a job is compared with a loop that copies each layer's inputs.

**Large models** are compared a few layers at a time, in ranges that need a third of `--memory`, with made-up gradients from the layers above. The process
and the tensors carry over from range to range, so globals and overwritten inputs are still found. A gradient that crosses
ranges outside the tuple of outputs is found in the graph. Memory that NumPy owns and that
two ranges share is not found. Beyond 16 MiB of activations and gradients, the fourth and later of a row of equal layers are left out.

Seconds for the whole preflight on one core of a busy machine, one run each:

| job | 31758e7 | now | of which the comparison |
|---|---|---|---|
| `examples/gpt.py` | 0.74 | 1.12 | 0.27 |
| the same with 34 layers, sequence 1,024, width 128 | 1.80 | 2.18 | 0.48 |
| the same with width 256 | 3.55 | 4.65 | 1.37 |
| `examples/convnet.py` | 2.26 | 3.51 | 1.28 |

## What the comparison cannot see

| problem | the check that finds it |
|---|---|
| two trained parameters in the same memory | Their addresses are compared, as the builder returns them. Columns that interleave are allowed. |
| a data set that changes as it is read | A second process reads the sampled examples backwards, each first under another seed. |
| a `learning_rate` or a loss that counts calls | It is called again and again with the same arguments, for 0.05 and 0.1 s at most. |
| a PyTorch mode that the job file leaves on | The modes are read after loading. Autocast's cache of weights was what differed after a resume. |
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

`numerics/relations.py` compares the outputs' addresses and walks the layer's graph, and carries over the relations of inputs
that the layer passed on. The relations are one more item in the tuple of tensors, so they need no message of their own. A single
newly computed output has none, and is sent as before. `numerics/related_inputs.py` watches only the inputs that have a relation.
It compares their values after the call, and their gradient before and after the layer's hooks, so a hook that only looks is allowed.

A use of related inputs that the comparison saw, and that gave the plain loop's results, stays allowed. Our first rule stopped there, and was wrong: a layer
that always overwrites `h`, and reads its alias only on a rare input, would have passed. Now the use is allowed only while the layer's
graph contains no related input that it lacked in the preflight. Any other use stops the run before the step's update,
even where it happens to be harmless. The message names the layer and the remedy.

`benchmarks/passes.py --turns 40` (at commit `fae5830`) shows no cost, and equal weights. The table has the time of Unbroken's passes divided by the plain loop's, in two runs each, +- 0.006 at most:

| | `2582ca5` | with relations |
|---|---|---|
| `examples/gpt.py` | 1.056, 1.051 | 1.059, 1.052 |
| `examples/llama.py` | 1.058, 1.062 | 1.061, 1.054 |

The next table has the cost of the tracking itself, in microseconds for a forward pass of a layer of width four with warm caches (medians of 200 repeats). The last row grows with the layer's graph.

| the layers pass on | unchecked | checked |
|---|---|---|
| one tensor | 20.2 | 20.8 |
| also a mask, None and positions | 39 | 59 |
| the same, with positions that are a view of a buffer | 42 | 113 |
| also a skip connection from which the first was computed | 28 | 104 |

Relations cannot show a test with `is`, a Python attribute, a tensor that is kept outside a buffer, or an allowed use that turns harmful.
The spot checks' [chain check](chain-check.md) finds those.

## Hooks that are not linear are refused

`weight.register_hook(lambda g: g.clamp(-1, 1))` is exact in Unbroken, and a loop that accumulates summed losses would compute the
same. But a job is defined by the gradient of the global batch divided by the count. The hook sees one micro-batch's gradient before
that division, so its threshold is off by about the micro-batch's count: 512 for `examples/gpt.py`. Nobody who writes such a hook
intends that, and `clip_norm` or the optimizer's `step` does what they intend. So each parameter's hooks are tested for linearity,
at scales of 2^-30 to 2^30 in order to find a threshold that step 1 does not reach. A hook on an activation is allowed: it
sees each example's own gradient, whatever the micro-batches are.

## `lr_scheduler`

Each layer state (a layer or a tied weight) has a scheduler of its own, since it has [its own optimizer](one-optimizer-per-layer.md). There were three ways to resume a scheduler:

| option | result |
|---|---|
| step a new one N times | It needs no state, but a join at step 1,000,000 would take that many calls for each layer state. |
| `state_dict()` | For a user's scheduler it holds functions, and it would put old constants back over an edited job's. |
| **save the attributes that changed since it was built** | Chosen. A trial of up to 256 steps with four resumes refuses a scheduler that keeps state anywhere else. |

A scheduler that identifies parameter groups by position is compared with one over all parameters of the range of layers. A changed schedule is
recognised by its constants and by sampled rates. Past step 256 the samples come from advancing `last_epoch`.

## Gradients too small for the integer sum

The summed gradient alone cannot tell an element that was rounded to 0 from a true zero. So on steps 1, 2, 4 and so on, and on every 128th, about
1,024 elements of each parameter's gradient that are not zero are sampled in each micro-batch. If 1% of them rounded to zero, and have no total beyond
the rounding error, the run warns. In 130 to 2,000 steps of the four examples (at small batches) and two benchmark jobs, no sampled
element was lost, even on the coarser scale of 256 micro-batches. A new coordinator may warn once more.

## Wrong guesses

- Scaling the loss by up to 1.25 to measure rounding excused real differences: with a hook that is not linear in the gradient, the scaling
  changed the result by as much as the fault did. The factor is now 8 to 32 units in the last place of the narrowest type in the graph.
- `torch.autograd.backward` with explicit gradients imports SymPy, which cost 0.25 s of every start.

# Precision, checkpointing, compile, metrics and trackers

Real recipes compute in bfloat16, recompute activations, compile, and log more than the loss. Users could do the first three
inside their layers, but a wrapper module renames the parameters, and logging from the loss made seven tracker runs of one run.

## The call is wrapped, not the module

`Model.forward(index)` gives what to call. Without these fields it is the module itself, so other jobs keep their bits and their speed.
Workers, spot checks, evaluations and the preflight all call it. Replacing `forward` on the instance would have needed no new call
sites, but it leaves the module's hooks outside autocast, and it changes the definition that forks and exports compare.

- **bfloat16** is autocast around each layer and the loss. The split backward pass already followed a weight through a cast. On tiny
  models of 17 types of transformers, the first loss is within 1.2e-7 of their own loop under autocast, and the gradient norm within
  0.35%. The plain loop divides by the count before bfloat16 rounds the gradients, and we divide afterwards.
- **Checkpointing.** PyTorch's `checkpoint` restores only its own generator, so a layer that draws from Python or NumPy would silently get the
  gradient of another function. It also fails on a layer that overwrites its input. So we restore all three generators, and recompute from copies.
  The bits were those without checkpointing in the tests' job and in all 17 types. Such a pass is not split, since the second half would keep the activations.

## The same compiled bits everywhere

A worker compiles only its own layers and micro-batches, in an order that depends on the faults.

| option | result |
|---|---|
| `torch.compile(layer)` | Not tried again: a size that has varied becomes dynamic, with [other bits](bugs/compiled-evaluations-not-checked.md). |
| `dynamic=False` | Still depends on the order. After one instance of a class had a graph break in a loop, another instance with no break ran eagerly. Called first, it was compiled. |
| `isolate_recompiles` | Not tried. Its documentation says that decisions to skip are inherited. |
| `fullgraph=True`, refusing the rest | Sound, but it refuses every layer that branches on a value or asks for the step. |
| **`fullgraph=True`, and eager if tracing fails** | Chosen. Tracing sees no values and runs nothing, so the outcome follows from the layer and the kind of input. |

An error of the host, such as a missing C++ compiler, is never a reason to go eager. Of a Hugging Face model only the blocks are compiled.
Llama's and GPT-2's compile. Mixtral's with the balance loss and Gemma 4's with shared keys stay eager, and the preflight says so.

## What each costs

Seconds for a step of `python benchmarks/recipes.py`: a GPT of four blocks on one core, as the median and range of seven steps taken in turn.
The machine was busy, so only the large differences mean anything.

| | width 32 | width 128 | width 768 |
|---|---|---|---|
| none | 0.14 (0.12-0.20) | 0.28 (0.27-0.32) | 4.9 (4.4-5.2) |
| bfloat16 | 0.27 (0.24-0.51) | 0.40 (0.32-0.45) | 3.3 (3.0-4.0) |
| checkpointing | 0.25 (0.18-0.40) | 0.42 (0.35-0.48) | 6.3 (5.5-6.7) |
| `compile` | 0.20 (0.12-0.29) | 0.30 (0.25-0.35) | 5.0 (4.5-6.3) |
| bfloat16 and `compile` | 0.30 (0.23-0.39) | 0.40 (0.36-0.49) | 4.3 (3.4-5.0) |

`compile` gained nothing on this model, and added 10 to 26 s to the first step.

## Metrics

Each micro-batch's sums travel in the vote, and are added with `math.fsum`, like the losses. Spot checks compare them. A step that is computed again
must repeat the metrics that both reports have, so a resume can add one. `lr` is that of the model's first trained layer, since no process
has the whole model's optimizer.

`current_step()` raises outside a step. A default of 0 would have let a builder or a data set's own thread use a wrong number in silence.

## Weights & Biases

The writer is a process beside the coordinator's agent that reads the history, as for TensorBoard. What needed a decision is where a new writer starts.

- **A cursor in the store** cannot be atomic with the upload. The client also buffers: two seconds after four rows, its offline file had only its header.
  A killed writer would leave a gap.
- **Asking the tracker** was chosen. A resumed run says which step comes next. Offline that is always 0, so each writer logs everything, and
  then deletes the run's earlier folders.

`unbroken wandb` took 1.4 s for 80 steps and 18 s for 50,000, offline.

A row cannot be added to later, and step N is evaluated during step N+1. So row N waits for its evaluation, across a stop if need be.
All tests use the real client offline. The server's answer to a resume was only imitated, by setting the client's next step.
Nothing fences a writer whose host freezes with rows in its buffer, and wakes after a failover.

## All fields under faults

`tests/chaos/every_field.py` has had the reference's bits in each of its runs, but its verdict failed in three of the first five: once before
[the watchers](watchers.md), and twice with them. Its faults leave one host of four, with two failovers in three seconds, and a dead worker was
then evicted only after 8.6 s. That is [an open bug](bugs/election-outlasts-the-rest-of-a-deadline.md), so those faults stay as they are.
The test also waited for a restore, which they do not always cause. A power loss now follows them.

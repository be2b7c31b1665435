# One optimizer for each layer, and one preflight process for each layer

A job gives one function that makes an optimizer, and the obvious use is to call it once on each worker, with that worker's parameters.
But then the result can depend on how the model was cut into stages, and when a layer moves, its state has to be cut out of one optimizer
and put into another. We give each layer and each tied weight an optimizer of its own instead. For the example GPT an update then takes 6.3 ms
in place of 4.7 ms, in a step of 7 s. The checks before step 1 likewise run each layer in its own process, so that no process holds the whole model.

## Layer states

One optimizer for each worker could tell how the model was cut: by which tensors it updates together, by the order of its random draws, and by its parameter groups.

A *layer state* is one layer, or one tied weight, with its optimizer. It is the unit that is hashed, moved and
loaded (`numerics/layer_state.py`). Layer states are the same in every layout, and in the one-process reference.

The price is one call of `step()` for each layer state. For the example GPT (18 layer states, 3.3 M parameters, fused AdamW), the
median of 100 updates took 6.3 ms of processor time against 4.7 ms with one optimizer. That step's passes take 7 s. These
and the times below are from a busy shared machine.

The result equals that of one optimizer over the whole model only if each parameter's update ignores the other parameters. So before step 1,
the optimizer is tried on miniature copies of its parameters (`preflight/checks/optimizers.py`). It is refused if other parameters'
gradients change an update, or if a copy that was saved and loaded continues differently. `tests/numerics/test_meaning.py` compares every
optimizer of `torch.optim` but LBFGS with a single optimizer in a plain loop.

That missed what depends on which other parameters there are. So the layers' optimizers are now also compared with one for the whole model
(`preflight/checks/whole_optimizer.py`), and are cut out of that one if their settings differ (`numerics/planned_optimizer.py`).

We save `state` and `param_groups` ourselves. `Optimizer.load_state_dict` casts state to its parameter's type, which
loses bits, and `state_dict` numbers the parameters where we need names.

## The preflight

The planner cuts the model by measured time and memory, but no process may hold the whole model. So the preflight builds and runs each layer in
a short-lived forked process, on the real outputs of the layer before it (`agent/checking/preflight_runner/runner.py`, `preflight/profiling/probe.py`). The
same passes hash what the layer computes, and find what cannot be made exact.

| preflight of the example GPT, three runs | processor time | a layer that crashes, hangs or is far too big |
|---|---|---|
| one process, dropping each layer after use (as `reference` does) | 1.0 to 1.2 s | ends the whole preflight |
| one process for each layer | 2.0 to 2.1 s | is named in the error message |

A separate process also returns all its memory when it ends, and can be given a limit: it may grow by twice `--memory`.

## What the first version got wrong

| guess | what showed it wrong | now |
|---|---|---|
| Running twice on one input finds any hidden state. | A running maximum in a plain attribute gives the same result both times. | A second micro-batch goes through a fresh layer and a used one. |
| One pass finds running statistics. | A BatchNorm can sit on a branch that the first micro-batch does not take. | The known kinds of module are also found by their type. |
| Scaling the other parameters' gradients finds an optimizer that looks across parameters. | A layer state with one parameter has no others. | Each miniature parameter gets a twin. |
| An optimizer that fails on miniatures is broken. | It may pick parameters by size. | Such a failure proves nothing, and the real update decides. |
| Two updates, a checkpoint and a third update find state that a checkpoint loses. | Lookahead with its count in an attribute, and a `StepLR` behind a hook, passed, and had other bits after a resume. | Any optimizer but PyTorch's own without hooks also gets 53 updates on each side of a checkpoint. |
| Every key of `state` is a parameter. | An optimizer with a count in `state["k"]` was refused, and told to keep it in `state`. | Other keys are saved too. |
| A dictionary in an optimizer's state can be saved with its keys sorted. | An optimizer that takes the oldest entry first continues differently if the keys come back sorted. | Keys keep their order (`27e7ea0`). Only a parameter group's settings are sorted. |
| The order of `state` itself does not matter. | It is the order of the parameters' first gradients. An optimizer that drew noise in that order, with one parameter that got its first gradient late, had other bits after a resume. | For any optimizer but PyTorch's own, the order is saved if it differs from that of the parameter groups. We first compared it with the layer's order. A review found that groups made from sets then gave replicas different hashes. So what is saved is now in which update each key arrived. |
| A layer's state is its parameters and buffers. | An export lacked what `get_extra_state` returns, and did not load with `strict=True`. | Extra state is hashed and saved like a buffer (`numerics/extra_state.py`). |
| Layers of the same form can share everything that was measured of them. | A block with noise on its gradients, among blocks without, was found to give other bits when its backward pass is split. It then took over the other blocks' times, was split all the same, and the run differed from its reference. | That finding stays with the layer. The gradient of a weight with a hook is never deferred. |
| A layer changes nothing outside itself. | Found by reading: a builder that sets the default dtype or a precision would affect only the layers that share its process. | Nine such settings are compared before and after. |
| A tied weight's gradient in one layer is of the same kind as in the whole model. | A sparse embedding tied to a dense head failed in Adam before step 1, and so did a tied matrix that one layer left unused. | If that update fails, it is tried again with a dense gradient. |
| A layer can be tried with the value that its own builder gives a tied weight. | A tied weight left at `torch.empty` was refused for differing between two builds. | The layer that first uses the weight is built too, and everything of it but that weight is dropped. |
| A scripted module computes the same on every call. | TorchScript profiles the first call, which has other bits. One job was refused for it, and another ran and differed from its reference. | TorchScript's optimization is turned off. |
| One update allocates all optimizer state. | A rarely used parameter gets none, so its layer was planned too small. | The preflight gives every parameter a gradient. |
| A worker starts from the memory of a process that has loaded the job. | With 700 MiB each, workers peaked at 764 MiB. Running the layers pages in more of PyTorch's code. | That code is measured too. Workers still reached 711 MiB in one run, so the plan leaves 32 MiB more for the heap. |
| A layer can be built, and then compared with `--memory`. | With a layer of 30 GB, the preflight was still running after 45 s. | The process has the memory limit above, so a layer of 7.5 GB is refused at once. |

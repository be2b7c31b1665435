# One optimizer for each part, and one process for each layer

## The problem

A job gives one function that makes an optimizer. The obvious use is to call it once on each worker, with that
worker's parameters. But then the optimizer can tell how the model was cut: by which tensors it updates together, by
the order of its random draws, and by its groups. And when a layer moves, its state has to be cut out of one optimizer
and put into another.

## Parts

A *part* is one layer, or one tied weight. Each has its own optimizer, and is the unit that is hashed, moved and
loaded (`exact/parts.py`). Parts are the same in every layout, and in the reference.

The price is one call of `step()` for each part. For the example GPT (18 parts, 3.3 M parameters, fused AdamW), the
median of 100 updates took 6.3 ms of processor time against 4.7 ms with one optimizer. That step's passes take 7 s. These
and the times below are from a busy shared machine.

This equals one optimizer over the whole model only if each parameter's update ignores the others. So before step 1,
the optimizer is tried on miniatures of its parameters (`exact/optimizers.py`). It is refused if other parameters'
gradients change an update, or if a copy that was saved and loaded goes on differently. `tests/test_meaning.py` compares every
optimizer of `torch.optim` but LBFGS with a single optimizer in a plain loop.

We save `state` and `param_groups` ourselves. `Optimizer.load_state_dict` casts state to its parameter's type, which
loses bits, and `state_dict` numbers the parameters where we need names.

## The survey

Cuts come from measured time and memory, but no process may hold the whole model. So each layer is built and tried in
a short-lived forked process, on the real outputs of the layer before it (`host/surveyor.py`, `exact/probe.py`). The
same passes hash what the layer computes, and find what cannot be made exact.

| survey of the example GPT, three runs | processor time | a layer that crashes, hangs or is far too big |
|---|---|---|
| one process, dropping each layer (as `reference` does) | 1.0 to 1.2 s | takes the survey with it |
| one process for each layer | 2.0 to 2.1 s | is named in the message |

A process also gives all its memory back, and can be given a limit: it may grow by twice `--memory`.

## What the first version got wrong

| guess | what showed it wrong | now |
|---|---|---|
| Running twice on one input finds any hidden state. | A running maximum in a plain attribute gives the same result both times. | A second micro-batch goes through a fresh layer and a used one. |
| One pass finds running statistics. | A BatchNorm on a branch that the first micro-batch does not take. | The known kinds are also found by type. |
| Scaling the other parameters' gradients finds a global optimizer. | A part with one parameter has no others. | Each miniature gets a twin. |
| An optimizer that fails on miniatures is broken. | It may pick parameters by size. | Such a failure proves nothing, and the real update decides. |
| Two updates, a save and a third find state that a save loses. | Lookahead with its count in an attribute, and a `StepLR` behind a hook, passed, and had other bits after a resume. | Any optimizer but PyTorch's own, unhooked, also gets 53 updates on each side of a save. |
| Every key of `state` is a parameter. | An optimizer with a count in `state["k"]` was refused, and told to keep it in `state`. | Other keys are saved too. |
| A dictionary in an optimizer's state can be saved with its keys sorted. | An optimizer that takes the oldest entry first goes on differently if they come back sorted. | They keep their order (`27e7ea0`). Only a group's settings are sorted. |
| The order of `state` itself does not matter. | It is that of the parameters' first gradients. An optimizer that drew noise in that order, with one parameter that began late, had other bits after a resume. | For any optimizer but PyTorch's own, the order is saved if it is not that of the groups. We first compared it with the layer's order. A review found that groups made from sets then gave replicas different hashes. They still do if a parameter also begins late. |
| A layer's state is its parameters and buffers. | An export lacked what `get_extra_state` returns, and did not load strictly. | It is hashed and saved like a buffer (`exact/extra_state.py`). |
| Layers of one form can share all that was measured of them. | A block with noise on its gradients, among blocks without, was found to give other bits when its backward pass is split. It then took over their times, was split all the same, and the run differed from its reference. | That finding stays with the layer. A weight with a hook is never put off. |
| A layer changes nothing outside itself. | By reading: a builder that sets the default type or a precision would affect only the layers that share its process. | Nine such settings are compared before and after. |
| A tied weight's gradient in one layer is of the same kind as in the whole model. | A sparse embedding tied to a dense head failed in Adam before step 1, and so did a tied matrix that one layer left unused. | If that update fails, it is tried again with a dense gradient. |
| A layer can be tried with the value that its own builder gives a tied weight. | One left at `torch.empty` was refused for differing between two builds. | The first use's layer is built too, and dropped but for that weight. |
| A scripted module computes the same on every call. | TorchScript profiles the first call, which has other bits. One job was refused for it, and another ran and differed from its reference. | Its optimizing is turned off. |
| One update allocates all optimizer state. | A rarely used parameter gets none, so its layer was planned too small. | The survey gives every parameter a gradient. |
| A worker starts from the memory of a process that has loaded the job. | With 700 MiB each, workers peaked at 764 MiB. Running the layers brings in more of PyTorch's code. | That is measured too. They still reached 711 MiB in one run, so the plan leaves 32 MiB more for the heap. |
| A layer can be built, and then compared with `--memory`. | With a layer of 30 GB, the survey was still running after 45 s. | The limit above: one of 7.5 GB is refused at once. |

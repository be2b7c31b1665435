# The contract in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## The contract

A job means what the plain PyTorch loop over its layers means. Unbroken either gives that result exactly, or refuses the job with
the layer, the cause and the change that makes it acceptable. Most refusals come before step 1, and the rest before a wrong step counts.

- **Layers** are given as *builders*: functions that build a new module on each call. A layer returns a tensor or a tuple of tensors,
  which the next layer takes as its arguments. So pass masks and skip connections along in the tuple. The last layer may return
  anything that the loss accepts. To share a weight between layers, name it in `tied`.
- **A layer's own `train()`** is called once it is built. A module that the builder has left in eval mode stays so.
- **A pass is a function** of its inputs, its weights and the global generators. It may run twice for one micro-batch, on two
  workers, so whatever it counts or logs may be doubled. This is the one rule that [cannot be fully checked](#the-limits-of-exactness).
- **The data set** returns `(input, target)` for an index, and always the same. [data.md](data.md) has its rules.
- **The loss** returns a sum and a count. A mean beside a count is refused. The step divides by the total count, as by a constant, so detach a count that the model computes.
- **The update** reads no other layer's values, and all that it can reach is saved or never changes. See [Optimizers](#optimizers).
- **Gradient hooks** on a parameter must be linear, as a mask is. For a tied weight, the builder of every layer that uses it must
  register the same hook. A hook on an activation may scale, clip or add noise. It sees the gradient of the summed loss, before the
  division by the count, so whatever it adds is divided too. Neither it nor a custom autograd function may add a loss of its own.
- **Random numbers** from the global generators of `torch`, `numpy` and `random` are seeded before the job file is loaded, and again for every call.

## Optimizers

Write `optimizer` as for the whole model, with parameters named as in `nn.Sequential(*layers)`. It may return a list, such as Muon
for the matrices and AdamW for the rest. Put the schedule in `learning_rate` or `lr_scheduler`, the clipping in `clip_norm`, and
logs and snapshots in `after_update`.

The classes of `torch.optim` (except LBFGS), transformers' Adafactor, and those of torchao and bitsandbytes are *audited*: they treat
each parameter by itself, and so do PyTorch's schedulers. Anything else is *your own code*: another class, a step hook, or a scheduler
of your own. It is held to two rules at every update, whether or not breaking one would do harm.

1. **It reads no other layer's values.** Each layer runs the whole model's optimizer, in which other layers' parameters and gradients
   are on the `meta` device. If asked, they name the real device and addresses of their own. This costs 0.03 to 0.2 ms for each of the model's tensors, in every layer's update, unless your only code is a scheduler that never looks at a parameter.
   `per_layer=True` lifts the rule and its cost: each layer and each tied weight then has an optimizer and a scheduler that get only
   its parameters. That changes nothing for an optimizer such as LAMB, but a global norm, as in Prodigy or in clipping, becomes each layer's own.
2. **All that it can reach is saved, or never changes.** What `optimizer` and `lr_scheduler` make is saved: attributes, helper objects,
   closures, held optimizers and attributes of parameters, with their views and shared objects. Globals, classes and whatever was made outside those calls must stay as they are.
   This rule also holds for `learning_rate`, and for the function of a `LambdaLR`. They may read `config.rate`, `options["rate"]` or `len(data)` from any object, as long as the result stays the same.

| refused | use instead |
|---|---|
| your own code that branches on a tensor's value, calls `item()`, looks for sparse gradients in a model that has some, draws random numbers or is compiled | `per_layer=True` |
| clipping by a global norm in a hook | `clip_norm` |
| an `optimizer` that initialises weights at random or by their values | the layers' builders, or `per_layer=True` |
| an `optimizer` that chooses by the first name in its list | choose by each name, or `per_layer=True` |
| a hook that uses a file, a clock, a socket or a tracker, or that appends to a global | `after_update`; `print` and `logging` are allowed |
| state in a global, a `functools.cache`, the environment or a setting of PyTorch, or in an object that all layers share | `state`, or an attribute of the optimizer |
| an iterator, or a random generator of its own | a count; the global generators |
| a rate from a list that is popped, from a count of calls, or from the loss | compute it from the step |
| an update that keeps a new function, or adds a gradient hook | keep a flag; change `.grad` |
| a `zero_grad` that keeps gradients | a larger `global_batch` |
| an optimizer that needs a closure, or trains a parameter that it was not given | another optimizer; put the parameter in a layer |

`after_update=lambda step, named: ...` gets copies of each layer's parameters after each update, on one of that layer's replicas.
If that replica is lost, the next one repeats its last call. So a step may come again, as it does after a restore.

## Learning rates

`learning_rate=lambda step: ...` gives all parameter groups one rate, computed from the number of steps applied so far. It is
refused if the groups start with different rates. In that case, use one of PyTorch's schedulers:
`lr_scheduler=lambda optimizer: torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 1000)`.

- The scheduler is stepped once after each update, with no arguments, so it cannot be `ReduceLROnPlateau`. Its state is in the checkpoints.
- A resume with a different schedule is refused. To that end each host computes the rates of all saved steps when it starts, and then a million more, or for 10 s. The run carries their hash on from there. If it cannot, it warns that a resume compares only samples. If you want to raise `steps` later, do not compute the schedule from `steps`.

## Evaluating

Add `eval_dataset=held_out, eval_every=500` to the job. The model is then evaluated after steps 0, 500, 1000 and so on, and after the
last step. An evaluation runs forward over the whole held-out set, in eval mode and with no gradients. All workers share the
work, and it uses the job's `loss`, `collate` and `micro_batch`.

- Each evaluation emits an `evaluated` event with `step`, `loss` and `count`, which the display, `history` and `status` show.
  The event comes just before the next step's event, since the evaluation is computed with that step and counts in its `seconds`.
- The result is exact like the training loss, none is missing after a fault, and `verify --against` compares it. Training has the
  same bits with and without evaluation. Random draws are the same in every evaluation.
- A layer that calls `torch.autograd.grad` needs `torch.enable_grad()` around the call, as under any `no_grad`.
- A fault restarts an evaluation, so keep it much shorter than the time between faults.
- `eval_dataset` and `eval_every` are fixed when the run first starts. An evaluation loss that is not finite is reported as `null`, and does not stop the run.

## What is refused before step 1

`run`, `join`, `plan` and `reference` all make the same checks, called the *preflight*. The main check runs two micro-batches through a plain
PyTorch loop, and again through each layer in isolation in another process, and compares the outputs and gradients
([how and why](../preflight.md)). The checks share the host's cores, and long ones say what they are doing.
The verdict is kept in the run's store. A later host with the same job, libraries and kind of processor only runs each layer forward, and one of each kind backward, unless a file or a variable that the job looks at differs.
From about a billion parameters, `plan` only times one layer of each kind, and leaves most checks to the run.

| refused | use instead |
|---|---|
| a forward pass that changes a weight, a buffer or extra state: BatchNorm's running statistics, spectral norm, `max_norm` | GroupNorm, LayerNorm, `track_running_stats=False`, or eval mode |
| a result that depends on earlier calls, or on your own random generator | the global generators; counting and logging that change no result are allowed |
| layers, or a layer and the loss, that communicate through a global, such as a mask or an auxiliary loss | pass the value along in the tuple of outputs |
| a result that depends on a count of calls, even if only on every millionth, or on the time since a start that the layer keeps | decide by the input, or by a random draw |
| a value that a forward pass leaves in an attribute or a buffer for its backward pass | a local variable that the hook reads; `ctx.save_for_backward` |
| an autograd function or a hook that injects an auxiliary loss, as DeepSeek's and Megatron's do | return that loss in the tuple of outputs, and add it in `loss` |
| an evaluation that depends on earlier calls, or that changes how the layer trains | compute it from the input and the parameters; drop a cache in each training pass |
| an in-place change of an input that shares memory with another input or with the target | the out-of-place operation |
| `torch.autograd.grad` through an earlier layer, or through an earlier layer's hook | put everything that the gradient passes through into one layer |
| a hook that changes the gradient of an input which is also another input, as after `return h, h` | hook a clone, or hook the tensor in the layer that computes it |
| two parameters in the same memory, or a view or cached copy of a weight that outlives a pass | one parameter, with its view taken in `forward`; `tied` between layers |
| a hook on a parameter that clips, or is otherwise not linear | `clip_norm`, or change `.grad` in the optimizer's `step` |
| a hook, or an attribute that `optimizer` reads, on only one use of a tied weight | set it in the builder of every layer that uses the weight |
| a loss that counts its calls | compute the result from the arguments |
| autocast, `no_grad` or another mode that the job file leaves on | `precision="bf16-mixed"`, or a `with` block in `forward` and in the loss |
| a layer or builder that leaves a process-wide setting changed, as `torch.set_default_dtype` and `set_float32_matmul_precision` do | change the setting at the top of the job file |
| a builder that returns an existing module, or a lazy module | `partial(Block, width)`, with all its sizes |
| a weight or buffer of a type that safetensors lacks, such as `qint8` or `complex32` | int8 with its scale beside it; `persistent=False` for a constant |
| a layer too big for `--memory` | split the layer, or lower `micro_batch` |

Of layers with the same builder, modules, settings, inputs, weights and optimizer, only the first three get all of these tests. So `partial(Block, width)` starts sooner than `partial(Block, width, index)`. The unchanged blocks of a `CausalLM` count as having one builder.
A model that does not fit into a third of `--memory` is compared a few layers at a time. That still finds globals,
in-place changes, gradients that bypass the outputs and parameters that share memory, but may miss a view that a layer keeps of a weight in another such group.

A job that calls `current_step()` is tried for injected losses and hooks that are not linear in every step. That repeats one micro-batch in each layer with a hook or an autograd function. In any job, the first pass with new such code is tried too, unless that code is inside a reentrant `checkpoint`.

During training, every forward pass also tracks which of a layer's inputs would, in a plain loop, share memory or be computed from each
other. If a layer overwrites such an input, differentiates with respect to it, or changes its gradient with a hook,
the run stops at that step, unless the preflight saw the same behaviour and found it harmless. No wrong update is applied.
The [spot checks](spot-checks.md) look for what this tracking cannot see on a rare input: a comparison of two inputs with `is`, a Python attribute
on a tensor, or a write to a tensor that an earlier layer keeps.

## The limits of exactness

- The bits depend on the job (including `micro_batch`), the PyTorch build, `--threads` and the kind of processor. For
  hosts with different kinds of processor, start with `--arithmetic portable`. The bits never depend on workers, stages, schedule or faults.
- Eager mode has other bits than compiled code. So a worker that reaches `torch.compile`'s limit of variants in one layout (256) stops the run
  instead of falling back. Raise `recompile_limit` and `accumulated_recompile_limit` of `torch._dynamo.config` in the job's file, and resume.
- On AMD processors, a single-threaded worker uses [Unbroken's own GEMM kernel](../gemm.md),
  if a C compiler was available at installation. `UNBROKEN_PRODUCTS=stock` on every host turns the kernel off. A run that began without the kernel needs that setting.
- The results are close to a plain PyTorch loop's, but not equal: the tests require float32 losses to agree to 1e-5. Gradients are
  [summed as integers](../gradient-sum.md). That is more precise overall, but drops an element that is about 1e13
  times smaller than the largest in its tensor. If that happens to 1% of a gradient's elements, the run gives one `warning`. It
  looks for this in samples of the gradients, at steps 1, 2, 4 and so on, and at every 128th step.
- The preflight tries each layer on two micro-batches. It cannot find a layer that [acts on the clock or a changing file](../bugs/layer-reads-the-clock.md), or
  on [a count that no trial reaches](../bugs/count-that-no-trial-reaches.md). Such a job is not exact. A layer that changes its own weights or buffers later
  fails the run at that step. A warning names the numbers that a pass changes. To try other values of them, the preflight discards the layer's output and lets it change no file, but the network stays open.
  To be sure of a job, compare a short run with the reference: `unbroken verify RUN --against REFERENCE`.
- The rules for an update stop accidents, and not code that hides its state, as in a logger.
- A parameter's gradient may be sparse. If the optimizer is SparseAdam or your own, and the gradient is sparse only on later inputs and not from an `nn.Embedding`, the run stops there.
- The preflight runs in forked processes, so threads that the job starts while it loads do not exist there. Start threads on first use.
- A job may start processes, with any start method of `multiprocessing`. They are killed when the host exits, and forks also once the worker that made them has been replaced.
- A checkpoint holds a complex128 tensor as pairs of float64. It leaves out sparse and non-persistent buffers, which the
  builder must create again. Load the export of such a model with `load_export`.
- What `get_extra_state` returns is checkpointed and checked like a buffer, if it consists of tensors, numbers, strings, lists
  and dictionaries. An update that changes any other object there is refused. `load_export` restores it from an export.

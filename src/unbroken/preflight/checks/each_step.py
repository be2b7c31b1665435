"""Repeats the checks for injected gradients and for hooks that are not linear within the steps, before their votes.

The preflight tries only some steps and one input. A job that calls `current_step()` may do such a thing in any other
step, and a hook or an autograd function for any other input. So each new kind of pass is tried once, and
every pass is, unless its code is seen to add nothing: see added_gradients.py.
"""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.utils.checkpoint import CheckpointFunction

from unbroken.errors import JobFailed
from unbroken.numerics import split_backward
from unbroken.numerics.model import Model
from unbroken.numerics.tensors import FinishedPass
from unbroken.preflight.checks.added_gradients import may_add_a_gradient
from unbroken.preflight.checks.backward import custom_nodes, refuse_injected, trial_forward, wrapping_hooks
from unbroken.preflight.checks.hooks import refuse_unless_linear
from unbroken.preflight.checks.single_graph import copies
from unbroken.preflight.checks.value_flow import PassCode
from unbroken.step_number import times_asked
from unbroken.torch_private import function_of, has_hook, wrapping_gradient_hooks

_ADD_NO_LOSS = ("torch", "transformers", "peft", "unbroken")
"""The autograd functions of these packages only compute derivatives."""


def check_pass(model: Model, done: FinishedPass) -> None:
    """Call it while the layer's parameters have no gradients."""
    classes = set(map(function_of, custom_nodes(done.outputs)))
    own, kind = model.layer_states[str(done.layer)], (done.hooks, frozenset(one.__qualname__ for one in classes))
    if kind in own.cleared_passes and not done.is_sample:
        return
    is_reader = done.is_sample and done.layer in model.step_readers
    functions = [one for one in classes if one.__module__.partition(".")[0] not in _ADD_NO_LOSS]
    has_sampled = done.is_sample and any(is_reader or one.__name__ != "CompiledFunction" for one in classes)
    named = model.layers[done.layer].named_parameters(prefix=str(done.layer)) if is_reader else ()
    hooked = {name: parameter for name, parameter in named if parameter.requires_grad and has_hook(parameter)}
    trial = partial(refuse_injected, model, done.layer, done.inputs, done.step, (done.step, done.micro_batch))
    acting, is_in_doubt = set[str](), kind in own.doubtful_passes
    if not (kind in own.cleared_passes or is_in_doubt) and (done.hooks or functions or _has_reentrant(classes)):
        code = PassCode(lambda: acting.update(_acting_hooks(model, done, hooked)))
        hides_code = _has_reentrant(classes) and not code.mentions.isdisjoint({"register_hook", "apply"})
        is_in_doubt = hides_code or may_add_a_gradient(code)
    elif hooked or (done.hooks and not is_in_doubt):
        acting = _acting_hooks(model, done, hooked)
    has_idle_loss = (is_in_doubt or functions or has_sampled or "" in acting) and trial()
    for name in sorted(acting - {""}):
        refuse_unless_linear(model, done.layer, name, hooked[name], [done.step])
    if is_in_doubt or has_idle_loss:
        own.cleared_passes.discard(kind)
        own.doubtful_passes.add(kind)
    else:
        own.cleared_passes.add(kind)


def _has_reentrant(classes: set[Any]) -> bool:
    """The hooks and functions within such a checkpoint come about only in the backward pass."""
    return CheckpointFunction in classes


def _acting_hooks(model: Model, done: FinishedPass, hooked: dict[str, Any]) -> set[str]:
    """Repeats the pass. Returns the parameters whose hooks may change a gradient by the step, and "" for activations.

    The others only look. They must not get the made-up gradients of a trial, which would end in the job's logs.
    """
    acting: set[str] = set()

    def watched(hook: Callable[[Any], Any], tensor: Any, name: str = "") -> Any:
        def gradient() -> Any:
            return tensor.grad if name and tensor is hooked[name] else tensor

        before = None if (given := gradient()) is None else given.to_dense().nan_to_num()
        result = hook(tensor)
        is_replaced = gradient() is not given or (isinstance(result, Tensor) and result is not given)
        if before is not None and (is_replaced or not torch.equal(before, given.to_dense().nan_to_num())):
            acting.add(name)
        return result

    asked = times_asked()
    with suppress(JobFailed), ExitStack() as stack:
        forward = trial_forward(model, done.layer, copies(done.inputs), done.step, (done.step, done.micro_batch))
        asked = times_asked()  # The data set's questions do not count.
        for name, parameter in hooked.items():
            stack.enter_context(wrapping_gradient_hooks(parameter, partial(watched, name=name)))
        with wrapping_hooks(watched):
            outputs = forward()
        gradients = done.gradients or [None if loss is None else torch.ones_like(loss) for loss in outputs]
        pairs = zip(outputs, gradients, strict=False)
        roots = [(t, g.clone()) for t, g in pairs if t is not None and g is not None and t.requires_grad]
        key = "backward", done.layer, done.step, done.micro_batch
        with model.calls(f"the backward pass of {model.name(done.layer)}", f"at step {done.step}", *key):
            split_backward.backward([t for t, _ in roots], [g for _, g in roots])
    model.layers[done.layer].zero_grad()
    return acting if times_asked() > asked else acting & {""}

"""Stops a stored run of revision 5 or before at the first pass that its layers may have computed differently.

Those layers lost whatever a block left by other code than its own methods, read zeros for a late mask in an object,
began each generator anew, and did not always run `forward`. A run that meets none of this keeps its bits.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.cutting.calls import Call
from unbroken.cutting.named_code import code_of
from unbroken.cutting.objects import (
    MISSING,
    follow,
)
from unbroken.cutting.outline import Outline
from unbroken.cutting.reach import ARGUMENTS
from unbroken.cutting.values import tensors_in, tensors_within
from unbroken.device.interface import default_device
from unbroken.device.older_bits import Change
from unbroken.numerics.update.code_names import names_in
from unbroken.torch_private import forward_hooks


def is_of_an_older_run() -> bool:
    return default_device().older_bits.forbids(Change.CUT)


class OlderCuts:
    """For one pass of such a run."""

    def __init__(self, model: nn.Module, outline: Outline, index: int, received: Mapping[str, Tensor]) -> None:
        self._model, self._outline = model, outline
        before = outline.layers[index - 1]
        usual = before.passes_on | before.passes_on_in_eval
        self._exact = [one for one in received.values() if not one.is_floating_point()]
        """A stand-in for any other was NaN, which no step survived."""
        self._late = [one for name, one in received.items() if name not in usual and not one.is_floating_point()]
        self._generators: list[torch.Generator] = []
        self._has_gradients = torch.is_grad_enabled()

    def answered(self, call: Call) -> None:
        self._generators += call.generators()

    def before_call(self, call: Call, has_a_new_setting: bool) -> None:
        """A layer that had met the batch's shape skipped `forward`, if that set only its block's objects or hooks."""
        _stop_if(has_a_new_setting)
        _stop_if(any(one is used for one in call.generators() for used in self._generators))
        _stop_if(call.is_checkpointed and self._has_gradients and not torch.is_grad_enabled())
        if self._late and call.is_unit:
            _stop_if(_has_any(tensors_within((call.function, call.args, call.kwargs)), self._late, call.operands))

    def after_call(self, call: Call, operations: Sequence[Any]) -> None:
        """Takes the changes that the call has put into the log."""
        for path, name, place, kind, *form in operations:
            _stop_if(kind in ("write", "seed"))
            if path[:1] != (ARGUMENTS,) and _has_a_tensor(form) and not _is_resized(operations):
                _stop_if(not self._was_logged(call, place, path if name else path[:-1], None if name else path))

    def _was_logged(self, call: Call, place: str, owner_path: Sequence[str], container: Sequence[str] | None) -> bool:
        owner = follow(self._model, owner_path, lambda one: one)
        items = MISSING if container is None else follow(self._model, container, lambda one: one)
        if not (isinstance(owner, nn.Module) and isinstance(call.function, nn.Module)):
            return False
        modules = list(call.function.modules())
        hooks = [hook for module in modules for hook in forward_hooks(module)]
        classes = {base.__qualname__ for module in modules for base in type(module).__mro__}
        methods = [
            one
            for one in code_of(modules if owner in modules else ())
            if one.__qualname__.rpartition(".")[0] in classes
        ]
        code = [getattr(getattr(one, "__func__", one), "__code__", None) for one in (*methods, *hooks)]
        is_named = any(place.rpartition(".")[2] in names_in(one).attributes for one in code if one)
        return (is_named or place in self._outline.roles) and (container is None or type(items) in (list, dict))

    def at_the_end(self, output: Any, has_put_something_back: bool) -> None:
        _stop_if(has_put_something_back or _has_any(tensors_within(output), self._exact, tensors_in(output)))


def _is_resized(operations: Sequence[Any]) -> bool:
    """Each layer used to make its own copy of a table, whose size is noted beside it."""
    return any(kind == "set" and type(rest[0]) is int for _, _, _, kind, *rest in operations)


def _has_any(tensors: Iterable[Tensor], wanted: Sequence[Tensor], apart_from: Sequence[Tensor]) -> bool:
    return bool(set(map(id, tensors)).intersection(map(id, wanted)).difference(map(id, apart_from)))


def _has_a_tensor(form: Any) -> bool:
    is_a_list = isinstance(form, list | tuple) and bool(form)
    return is_a_list and (form[0] in ("new", "known") or any(map(_has_a_tensor, form)))


def _stop_if(has_changed: bool) -> None:
    if has_changed:
        default_device().older_bits.changed(Change.CUT)

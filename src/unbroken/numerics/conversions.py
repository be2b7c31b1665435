"""Finds the weights that a model converts in its `state_dict` or `load_state_dict`, in code that no layer holds.

A layer runs the hooks of its own modules. Those of the model itself, and of all else above the layers, need the whole
model, which no process has. So they are tried on tensors without values, and must leave each entry as it is.
"""

from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from unbroken.errors import CallRaised
from unbroken.numerics.model import Model
from unbroken.numerics.own_names import AROUND, OWN_NAMES, saved_tensors
from unbroken.torch_private import state_dict_hooks, tree_leaves

_METHODS = ("state_dict", "load_state_dict", "_save_to_state_dict", "_load_from_state_dict")
_KEEP_THE_VALUES = (Tensor.detach, Tensor.clone, Tensor.cpu, Tensor.contiguous)


def converted_by_loading(model: Model, index: int) -> list[str]:
    """The names under which `load_state_dict` does not simply take a value. `model` must hold that layer."""
    return _tried(model, index, _loading)


def converted_by_saving(model: Model, index: int) -> list[str]:
    """The entries of `state_dict` that are not the tensors of those names."""
    return _tried(model, index, _saving)


def _tried(model: Model, index: int, trial: Callable[[nn.Module], list[str]]) -> list[str]:
    if not any(map(_has_own_way, _above(model.layers[index]))):
        return []
    uncut = _on_meta(vars(model.new_module(index))[AROUND][""])
    try:
        with model.calls("the model's `state_dict` or `load_state_dict`", "at set-up"):
            return trial(uncut)
    except CallRaised:  # It needs the values, so nothing shows that it leaves them alone.
        return list(saved_tensors(uncut))


def _above(layer: nn.Module) -> Iterator[nn.Module]:
    """The modules of a job's `model` that contain what this layer holds."""
    uncut = vars(layer).get(AROUND, {}).get("")
    for path in vars(layer)[OWN_NAMES].paths.values() if uncut is not None else ():
        names = path.split(".")
        yield from (uncut.get_submodule(".".join(names[:depth])) for depth in range(len(names)))


def _has_own_way(module: nn.Module) -> bool:
    functions = {name: getattr(getattr(module, name), "__func__", None) for name in _METHODS}
    return bool(state_dict_hooks(module)) or any(functions[name] is not getattr(nn.Module, name) for name in _METHODS)


def _on_meta(uncut: nn.Module) -> nn.Module:
    places = [
        (module, name, tensor)
        for module in uncut.modules()
        for named in (module.named_parameters, module.named_buffers)
        for name, tensor in named(recurse=False, remove_duplicate=False)
    ]
    twins: dict[int, Tensor] = {}
    for module, name, tensor in places:
        twin = torch.empty(tensor.shape, dtype=tensor.dtype, device="meta")
        twin = nn.Parameter(twin, requires_grad=False) if isinstance(tensor, nn.Parameter) else twin
        setattr(module, name, twins.setdefault(id(tensor), twin))
    return uncut


def _loading(uncut: nn.Module) -> list[str]:
    own = saved_tensors(uncut)
    given = {name: torch.empty_like(tensor) for name, tensor in own.items()}
    pairs = {name: (id(own[name]), id(given[name])) for name in own}
    with _Uses(set(pairs.values())) as uses:
        uncut.load_state_dict(dict(given), strict=False)
    now = saved_tensors(uncut)
    taken = {name for name, pair in pairs.items() if pair not in uses.due and uses.others.isdisjoint(pair)}
    return [name for name in own if name not in taken or now.get(name) is not own[name]]


def _saving(uncut: nn.Module) -> list[str]:
    own = saved_tensors(uncut)
    with _Uses(set()) as uses:
        entries = uncut.state_dict()
    weights = {name: value for name, value in entries.items() if not name.endswith("_extra_state")}
    return [name for name, value in weights.items() if value is not own.get(name) or id(value) in uses.others]


class _Uses(TorchFunctionMode):
    """Notes what is done with tensors, which it knows by their `id`."""

    def __init__(self, copies: set[tuple[int, int]]) -> None:
        super().__init__()
        self.due, self._copies = set(copies), copies
        """The targets and sources of the expected copies that have yet to be made."""
        self.others: set[int] = set()
        """Those that anything else has computed with, or written to."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func in _KEEP_THE_VALUES:
            return args[0]
        operands = tuple(id(one) for one in tree_leaves((args, kwargs)) if isinstance(one, Tensor))
        result = func(*args, **kwargs or {})
        is_a_write = result is None and func.__name__ != "__get__"
        if func is Tensor.copy_ and operands in self._copies:
            self.due.discard(operands)
        elif is_a_write or any(isinstance(one, Tensor) for one in tree_leaves(result)):  # Not just a shape.
            self.others.update(operands)
        return result

"""Names the tensors that a model's `forward` computes, and describes each result so that another process can mimic it.

A form is a result as JSON, with only the shape and the type of each tensor.
"""

import dataclasses
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import reduce
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from unbroken.cutting.shell import line_in, stand_in
from unbroken.device.interface import default_device
from unbroken.torch_private import TensorWithoutValues, base_of

PLAIN = (type(None), bool, int, float, str)
_CONTAINERS: dict[str, Any] = {"tuple": tuple, "list": list, "Size": torch.Size}


class CannotMimic(Exception):
    """Has the name of a result's class."""


class Absent(TensorWithoutValues):
    """Stands for a value that only another layer has. An operation reaches it only if no `Observer` has seen that."""

    misuses: list[str]

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        name = func.overloadpacket.__name__
        if needs_only_a_form(name) and type(first := args[0]) is cls:
            return func(stand_in(first.shape, first.dtype, first.device), *args[1:], **(kwargs or {}))
        for one in tensors_in((args, kwargs or {})):
            if type(one) is cls:
                one.misuses.append(line_in())
        raise RuntimeError("Only another layer has this tensor.")


def needs_only_a_form(operation: str) -> bool:
    """Of its first argument."""
    return operation.endswith("_like") or operation.startswith("new_")


def tensors_in(value: Any) -> list[Tensor]:
    if isinstance(value, Tensor):
        return [value]
    found: list[Tensor] = []
    for item in value if type(value) is tuple else () if type(value) in PLAIN else _items_of(value):
        found += [item] if type(item) is Tensor else tensors_in(item)
    return found


def _items_of(value: Any) -> Sequence[Any]:
    if isinstance(value, tuple | list):
        return value
    if type(value) is dict:
        return list(value.values())
    if isinstance(value, slice):
        return value.start, value.stop, value.step
    return list((_fields_of(value) or {}).values())


def _fields_of(value: Any) -> Mapping[Any, Any] | None:
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}
    return value if isinstance(value, Mapping) else None


class Values:
    """The tensors of one pass that depend on the batch, on a parameter or on chance. All others are constants."""

    def __init__(self, weights: Mapping[str, Tensor], paths: Mapping[int, str]) -> None:
        """The model's own tensors by their paths, and their paths by their `id`."""
        self.by_name: dict[str, Tensor] = {}
        self.absent: set[str] = set()
        """The names of the stand-ins."""
        self.misuses: list[str] = []
        """The lines that have used one unseen. An error would not do, since TorchScript hides it."""
        self._names: dict[int, str] = {}
        self._weights, self._paths = weights, paths

    def name_of(self, tensor: Tensor) -> str | None:
        """A view that was taken unseen goes by its base."""
        return self._names.get(id(tensor)) or self._names.get(id(base_of(tensor)))

    def is_named(self, tensor: Tensor) -> bool:
        return id(tensor) in self._names

    def add(self, name: str, tensor: Tensor) -> None:
        self.by_name[name], self._names[id(tensor)] = tensor, name

    def describe(self, value: Any, names: Iterator[str], operands: Sequence[Tensor]) -> Any:
        """The form of a call's result. Each new tensor in it gets the next of the `names`."""
        if isinstance(value, Tensor):
            return self._describe_tensor(value, names, operands)
        kind = type(value)
        if kind in PLAIN:
            return value
        if isinstance(value, RemovableHandle):
            return None
        if isinstance(value, torch.dtype):
            return ["dtype", str(value).removeprefix("torch.")]
        if isinstance(value, torch.device):
            return ["device", value.type == "cpu"]
        path = f"{kind.__module__}:{kind.__qualname__}"
        if isinstance(value, tuple | list):
            items = [self.describe(item, names, operands) for item in value]
            return [kind.__name__, items] if kind in _CONTAINERS.values() else ["sequence", items, path]
        if (fields := _fields_of(value)) is not None and all(type(key) in PLAIN for key in fields):
            pairs = [[key, self.describe(item, names, operands)] for key, item in fields.items()]
            return ["dict", pairs] if fields is value else ["dataclass", pairs, path]
        return ["opaque", kind.__name__]

    def _describe_tensor(self, tensor: Tensor, names: Iterator[str], operands: Sequence[Tensor]) -> list[Any]:
        if name := self._names.get(id(tensor)):
            return ["known", name]
        if isinstance(tensor, nn.Parameter) and id(tensor) in self._paths:
            return ["weight", self._paths[id(tensor)]]
        for place, operand in enumerate(operands):
            if operand is tensor:
                return ["operand", place]
        if tensor.is_nested:
            return ["opaque", "nested tensor"]
        self.add(next(names), tensor)
        return ["new", tensor.shape, str(tensor.dtype).removeprefix("torch."), tensor.is_cpu]

    def mimic(
        self, form: Any, names: Iterator[str], operands: Sequence[Tensor], received: Callable[[str], Tensor | None]
    ) -> Any:
        """The inverse of `describe`. A new tensor is a stand-in, unless this layer has `received` the real one."""
        if type(form) is not list:
            return form

        def mimic(item: Any) -> Any:
            return self.mimic(item, names, operands, received)

        match form:
            case ["new", shape, dtype, is_cpu]:
                if (tensor := received(name := next(names))) is None:
                    tensor = Absent(shape, getattr(torch, dtype), "cpu" if is_cpu else default_device().torch_device)
                    tensor.misuses = self.misuses
                    self.absent.add(name)
                self.add(name, tensor)
                return tensor
            case ["known", name]:
                return self.by_name[name]
            case ["weight", path]:
                return self._weights[path]
            case ["operand", place]:
                return operands[place]
            case ["dtype", name]:
                return getattr(torch, name)
            case ["device", is_cpu]:
                return torch.device("cpu") if is_cpu else default_device().torch_device
            case ["dict", pairs]:
                return {key: mimic(item) for key, item in pairs}
            case ["dataclass", pairs, path]:
                return _class_at(path)(**{key: mimic(item) for key, item in pairs})
            case ["sequence", items, path]:
                kind, items = _class_at(path), list(map(mimic, items))
                is_named_tuple = hasattr(kind, "__match_args__") and not hasattr(kind, "n_fields")  # Not one of C's.
                return kind(*items) if is_named_tuple else kind(items)
            case [kind, items] if kind in _CONTAINERS:
                return _CONTAINERS[kind](map(mimic, items))
        raise CannotMimic(form[1])


def _class_at(path: str) -> Any:
    module, _, name = path.partition(":")
    kind = reduce(lambda owner, part: getattr(owner, part, None), name.split("."), sys.modules.get(module))
    if not (isinstance(kind, type) and (dataclasses.is_dataclass(kind) or issubclass(kind, tuple | list))):
        raise CannotMimic(f"{name}, a class that is not at the top of its file")
    return kind

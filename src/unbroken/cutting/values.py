"""Names the tensors that a model's `forward` computes, and describes each result so that another process can mimic it.

A form is a result as JSON, with only the shape and the type of each tensor.
"""

import dataclasses
import itertools
import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import reduce
from types import EllipsisType, SimpleNamespace
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from unbroken.cutting.objects import (
    MISSING,
    Path,
    is_plain_class,
)
from unbroken.cutting.reach import Finder, Reach
from unbroken.cutting.shell import stand_in
from unbroken.cutting.unknown import Unknown
from unbroken.device.host import tensor_digest
from unbroken.device.interface import default_device
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.contents import attributes_of, is_transparent, set_attributes
from unbroken.torch_private import TensorWithoutValues, base_of, without_modes

PLAIN = (type(None), bool, int, float, str)
FEW_ELEMENTS = 4096
_SETTINGS = (torch.Size, torch.dtype, torch.device, torch.layout, torch.memory_format, EllipsisType)
_DEEPEST = 16
_CONTAINERS: dict[str, Any] = {"tuple": tuple, "list": list, "Size": torch.Size}


class CannotMimic(Exception):
    """Has the name of a result's class."""


class Absent(TensorWithoutValues):
    """Stands for a value that only another layer has. An operation reaches it only if no `Observer` has seen that."""

    error: Callable[[], Exception]

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        name = func.overloadpacket.__name__
        if needs_only_a_form(name) and type(first := args[0]) is cls:
            return func(stand_in(first.shape, first.dtype, first.device), *args[1:], **(kwargs or {}))
        raise next(one for one in tensors_in((args, kwargs or {})) if type(one) is cls).error()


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


def is_flat(value: Any) -> bool:
    """Whether it is a tensor, a number or the like, or a tuple of those."""
    kind = type(value)
    if kind is tuple:
        return all(map(is_flat, value))
    return kind in PLAIN or issubclass(kind, Tensor) or kind in _SETTINGS


def tensors_within(value: Any, known: Finder = lambda _: None) -> list[Tensor]:
    """Also those in objects of any class, but not within one that is `known`."""
    if type(value) in SCALARS or type(value) is Unknown:
        return []
    return [value] if isinstance(value, Tensor) else Reach({("",): value}, without=known).tensors()


def hashes_of(result: Any) -> list[str]:
    with without_modes():
        dense = (one.detach().to_dense() for one in tensors_in(result) if not one.is_nested)
        return [f"{tensor_digest(one.contiguous())} {list(one.shape)}" for one in dense]


def names_for(key: str) -> Iterator[str]:
    return (f"{key}/{number}" for number in itertools.count())


def whole_of(tensor: Tensor) -> Tensor:
    base = base_of(tensor)
    return tensor if base is None else base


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


class Sources(NamedTuple):
    """Where the parts of an answered call's result come from."""

    operands: Sequence[Tensor]
    received: Callable[[str], Tensor | None]
    find: Callable[[Path], Any]
    """Gives the object at a path."""
    misuse: Callable[[], Exception]
    """For the use of a value that only another layer has."""
    unknown: Callable[[], Unknown] | None = None
    """Makes what stands for an object that cannot be mimicked. Without it, that is an error."""


class Values:
    """The tensors of one pass that depend on the batch, on a parameter or on chance. All others are constants."""

    def __init__(self, weights: Mapping[str, Tensor], paths: Mapping[int, str]) -> None:
        """The model's own tensors by their paths, and their paths by their `id`."""
        self.by_name: dict[str, Tensor] = {}
        self.absent: set[str] = set()
        """The names of the stand-ins."""
        self.references: Callable[[Any, bool], Path | None] = lambda *_: None
        """The path of an object that was there before the current call. The flag says that it has no other form."""
        self._names: dict[int, str] = {}
        self._weights, self._paths = weights, paths

    def name_of(self, tensor: Tensor) -> str | None:
        """A view that was taken unseen goes by its base."""
        return self._names.get(id(tensor)) or self._names.get(id(base_of(tensor)))

    def exact_name_of(self, tensor: Tensor) -> str | None:
        return self._names.get(id(tensor))

    def add(self, name: str, tensor: Tensor) -> None:
        self.by_name[name], self._names[id(tensor)] = tensor, name

    def describe(self, value: Any, names: Iterator[str], operands: Sequence[Tensor], depth: int = 0) -> Any:
        """The form of a call's result. Each new tensor in it gets the next of the `names`."""
        kind = type(value)
        if kind in PLAIN:
            return value
        if kind is Unknown or depth > _DEEPEST:
            return ["opaque", kind.__name__]
        if isinstance(value, Tensor):
            return self._describe_tensor(value, names, operands)
        if isinstance(value, RemovableHandle):
            return None
        if isinstance(value, torch.dtype):
            return ["dtype", str(value).removeprefix("torch.")]
        if isinstance(value, torch.device):
            return ["device", value.type == "cpu"]
        if kind is numpy.ndarray and value.dtype.kind in "biuf":
            return ["array", value.dtype.name, value.shape, value.tolist() if value.size <= FEW_ELEMENTS else None]
        if (place := self.references(value, False)) is not None:
            return ["at", place]

        def describe(item: Any) -> Any:
            return self.describe(item, names, operands, depth + 1)

        path = f"{kind.__module__}:{kind.__qualname__}"
        if isinstance(value, tuple | list):
            items = list(map(describe, value))
            return [kind.__name__, items] if kind in _CONTAINERS.values() else ["sequence", items, path]
        if (fields := _fields_of(value)) is not None and all(type(key) in PLAIN for key in fields):
            pairs = [[key, describe(item)] for key, item in fields.items()]
            return ["dict", pairs] if fields is value else ["dataclass", pairs, path]
        if (place := self.references(value, True)) is not None:
            return ["at", place]
        if fields is None and _is_only_attributes(kind):
            return ["object", [[key, describe(item)] for key, item in attributes_of(value).items()], path]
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

    def mimic(self, form: Any, names: Iterator[str], sources: Sources) -> Any:
        """The inverse of `describe`. A new tensor is a stand-in, unless this layer has received the real one."""
        if type(form) is not list:
            return form
        try:
            return self._mimic(form, names, sources)
        except CannotMimic:
            if sources.unknown is None:
                raise
            return sources.unknown()

    def _mimic(self, form: list[Any], names: Iterator[str], sources: Sources) -> Any:
        def mimic(item: Any) -> Any:
            return self.mimic(item, names, sources)

        match form:
            case ["new", shape, dtype, is_cpu]:
                if (tensor := sources.received(name := next(names))) is None:
                    tensor = Absent(shape, getattr(torch, dtype), "cpu" if is_cpu else default_device().torch_device)
                    tensor.error = sources.misuse
                    self.absent.add(name)
                self.add(name, tensor)
                return tensor
            case ["known", name]:
                return self.by_name[name]
            case ["weight", path]:
                return self._weights[path]
            case ["operand", place]:
                return sources.operands[place]
            case ["at", path] if (found := sources.find(path)) is not MISSING:
                return found
            case ["array", dtype, shape, items]:
                return Unknown(sources.misuse) if items is None else _frozen(numpy.array(items, dtype).reshape(shape))
            case ["dtype", name]:
                return getattr(torch, name)
            case ["device", is_cpu]:
                return torch.device("cpu") if is_cpu else default_device().torch_device
            case ["dict", pairs]:
                return {key: mimic(item) for key, item in pairs}
            case ["dataclass", pairs, path]:
                fields = {key: mimic(item) for key, item in pairs}
                return _class_at(path)(**fields)
            case ["object", pairs, path]:
                fields, kind = {key: mimic(item) for key, item in pairs}, _class_at(path)
                set_attributes(made := kind() if kind is SimpleNamespace else object.__new__(kind), fields)
                return made
            case ["sequence", items, path]:
                items, kind = list(map(mimic, items)), _class_at(path)
                is_named_tuple = hasattr(kind, "__match_args__") and not hasattr(kind, "n_fields")  # Not one of C's.
                return kind(*items) if is_named_tuple else kind(items)
            case [kind, items] if kind in _CONTAINERS:
                return _CONTAINERS[kind](map(mimic, items))
        raise CannotMimic(form[1])


def _frozen(array: Any) -> Any:
    """The real one shares a tensor's memory, so a write to a copy would be lost."""
    array.flags.writeable = False
    return array


def _is_only_attributes(kind: type) -> bool:
    return is_plain_class(kind) and is_transparent(kind) and not issubclass(kind, nn.Module | Collection)


def _class_at(path: str) -> Any:
    module, _, name = path.partition(":")
    kind = reduce(lambda owner, part: getattr(owner, part, None), name.split("."), sys.modules.get(module))
    if not isinstance(kind, type):
        raise CannotMimic(f"{name}, a class that is not at the top of its file")
    return kind

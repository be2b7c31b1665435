"""Turns the containers that `flatten` would reject, or would bring back as another type, into ones that it keeps.

A named tuple that came back from a checkpoint as a plain tuple would fail the first update after every resume.
"""

import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from enum import Enum
from pathlib import Path
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.errors import Refused
from unbroken.numerics.state import SCALARS

_KIND = "@kind"
_SEQUENCES: dict[str, Any] = {"set": set, "frozenset": frozenset, "Size": torch.Size}
_MAPPINGS: dict[str, Any] = {"dict": dict, "OrderedDict": OrderedDict, "Counter": Counter}
_FACTORIES: dict[str, Any] = {"None": None} | {kind.__name__: kind for kind in (int, float, list, dict, set, deque)}
_INSTALLED = {"site-packages", "dist-packages"}
_MAX_DEPTH = 24
"""A container that is nested deeper than this is taken to hold itself."""


class Unsavable:
    """Stands for a value that must not be saved. `flatten` refuses it."""


def to_plain(value: Any, stand_ins: Mapping[int, object], depth: int = 0) -> Any:
    """Tensors are not copied, and unknown objects stay as they are. `stand_ins` replaces objects, by their `id`."""

    def each(items: Any) -> list[Any]:
        return [to_plain(item, stand_ins, depth + 1) for item in items]

    kind = type(value)
    if kind in SCALARS:
        return value
    if kind is list and id(value) not in stand_ins and set(map(type, value)) <= SCALARS:  # It may be a long history.
        return list(value)
    if id(value) in stand_ins or depth > _MAX_DEPTH:
        return stand_ins.get(id(value), Unsavable())
    match value:
        case Tensor(is_meta=True):  # Made for a stand-in: see planned_optimizer.py.
            return {_KIND: "meta", "of": list(value.shape), "dtype": value.dtype}
        case numpy.generic() if value.dtype.kind in "biuf" and value.dtype.itemsize <= 8:
            return {_KIND: "scalar", "of": value.item(), "type": value.dtype.name}
        case numpy.ndarray() | numpy.generic() if value.dtype.kind in "biufc" and value.dtype.itemsize <= 8:
            return {_KIND: "array" if isinstance(value, numpy.ndarray) else "number", "of": torch.tensor(value)}
        case Enum() if _is_findable(kind):
            return {_KIND: "enum", "of": each([value.value]), "name": _full_name(kind)}
        case _ if kind in _SEQUENCES.values():
            items = each(value)
            return {_KIND: kind.__name__, "of": items if kind is torch.Size else sorted(items, key=repr)}
        case tuple() | list() | dict() if _is_own_class(kind):
            content = each([*(value.items() if isinstance(value, dict) else value), getattr(value, "__dict__", {})])
            return {_KIND: "subclass", "of": content, "name": _full_name(kind)}
        case list() | tuple():
            return each(value) if isinstance(value, list) else tuple(each(value))
        case deque():
            return {_KIND: "deque", "of": each(value), "limit": value.maxlen}
        case defaultdict() if value.default_factory in _FACTORIES.values():
            factory = getattr(value.default_factory, "__name__", "None")
            return {_KIND: "defaultdict", "of": each(value.items()), "factory": factory}
        case dict() if kind in (OrderedDict, Counter) or _KIND in value or not set(map(type, value)) <= {str, int}:
            return {_KIND: kind.__name__ if kind in _MAPPINGS.values() else "dict", "of": each(value.items())}
        case dict():
            return dict(zip(value, each(value.values()), strict=True))
    return value


def with_records(plain: Any) -> Any:
    """Goes on from `to_plain`, and replaces each record. aliases.py joins the copies of one that is held twice."""
    match plain:
        case list() | tuple():
            return type(plain)(map(with_records, plain))
        case dict():
            return {key: with_records(item) for key, item in plain.items()}
        case _ if is_record(plain):
            names = {"name": _full_name(type(plain)), "base": type(plain).__mro__[-2].__name__}
            return {_KIND: "record", "of": to_plain(vars(plain), {}), **names}
    return plain


def is_record(value: object) -> bool:
    """Whether it is a plain object of the user's that holds only numbers and strings."""
    is_plain = type(value) not in SCALARS and not isinstance(value, Tensor) and _is_record_class(type(value))
    return is_plain and all(map(_fits_a_record, vars(value).values()))


def _fits_a_record(value: object) -> bool:
    return type(value) in SCALARS or isinstance(value, numpy.number) or (type(value) is Tensor and value.numel() == 1)


def _is_record_class(kind: type) -> bool:
    """Whether its `__dict__` is all that an instance has, and no library's code reads that."""
    own = kind.__mro__[:-1]
    is_plain = all(is_users_class(one) and not {"__slots__", "__new__", "__del__"} & vars(one).keys() for one in own)
    return bool(own) and is_plain and kind is not Unsavable and _is_findable(kind)


def references_to(parameters: Sequence[Tensor]) -> dict[int, object]:
    """Stand-ins with which a parameter, as a key or a value, comes back as itself and not as a copy."""
    return {id(parameter): {_KIND: "parameter", "of": place} for place, parameter in enumerate(parameters)}


def from_plain(value: Any, parameters: Sequence[Tensor]) -> Any:
    """The inverse of `to_plain` with `references_to(parameters)`. It imports nothing, and unpickles nothing."""
    match value:
        case list() | tuple():
            return type(value)(from_plain(item, parameters) for item in value)
        case dict():
            fields = {key: from_plain(item, parameters) for key, item in value.items()}
            return _rebuild(fields, parameters) if _KIND in fields else fields
    return value


def _rebuild(fields: dict[str, Any], parameters: Sequence[Tensor]) -> Any:
    content = fields["of"]
    match fields[_KIND]:
        case "parameter":
            return parameters[content]
        case "meta":
            return torch.empty(content, dtype=fields["dtype"], device="meta")
        case "scalar":
            return numpy.dtype(fields["type"]).type(+content)  # The sign refuses anything but a number.
        case "array":
            return content.numpy()
        case "number":
            return content.numpy()[()]
        case "enum":
            return _class_named(fields["name"], _is_findable, Enum)(content[0])  # More arguments would make a class.
        case "subclass":
            return _instance(_class_named(fields["name"], _is_own_class, tuple, list, dict), content[:-1], content[-1])
        case "record" if type(content) is dict and all(map(_fits_a_record, content.values())):
            bases = [kind for kind in object.__subclasses__() if kind.__name__ == fields["base"]]
            vars(made := object.__new__(_class_named(fields["name"], _is_record_class, *bases))).update(content)
            return made
        case "deque":
            return deque(content, fields["limit"])
        case "defaultdict":
            return defaultdict(_FACTORIES[fields["factory"]], content)
        case kind if kind in _MAPPINGS:
            return _MAPPINGS[kind](dict(content))
        case kind:
            return _SEQUENCES[kind](content)


def _is_own_class(kind: type) -> bool:
    """Whether it is derived from a built-in container, as a named tuple is, and not from one with a hidden state."""
    derived = kind not in (tuple, list, dict, Counter) and not issubclass(kind, OrderedDict | defaultdict)
    return derived and _is_findable(kind) and _is_harmless(kind)


def _is_harmless(kind: type) -> bool:
    """Whether a stranger may choose an instance's contents. A library's dictionary may import what it is asked for."""
    if issubclass(kind, tuple) and (hasattr(kind, "_fields") or kind.__module__ == "torch.return_types"):
        return True
    return is_users_class(kind)


def is_users_class(kind: type) -> bool:
    """Whether it is neither from the standard library nor from an installed package."""
    package = kind.__module__.partition(".")[0]
    file = getattr(sys.modules.get(package), "__file__", None) or ""
    return package not in sys.stdlib_module_names and not _INSTALLED & set(Path(file).parts)


def _is_findable(kind: type) -> bool:
    """A class that an update defines does not exist yet when a checkpoint is loaded."""
    return "step.<locals>" not in kind.__qualname__


def _instance(kind: Any, items: list[Any], attributes: dict[str, Any]) -> Any:
    if hasattr(kind, "n_sequence_fields"):  # A result of PyTorch's, such as that of `linalg.eigh`.
        return kind(items)
    if issubclass(kind, tuple):
        made: Any = tuple.__new__(kind, items)
    elif issubclass(kind, list):
        list.extend(made := list.__new__(kind), items)
    else:
        dict.update(made := dict.__new__(kind), items)
    getattr(made, "__dict__", {}).update(attributes)
    return made


def _class_named(name: str, is_allowed: Callable[[type], bool], *bases: type) -> Any:
    kinds = list(bases)
    for kind in kinds:
        kinds += type.__subclasses__(kind)
    for kind in reversed(kinds):  # The newest first, since a job file may have been loaded twice.
        if _full_name(kind) == name and is_allowed(kind):
            return kind
    raise Refused(f"The optimizer's state holds a {name}, which the job does not define. Define it outside `step`.")


def _full_name(kind: type) -> str:
    fields = getattr(kind, "_fields", ()) if issubclass(kind, tuple) else ()
    return f"{kind.__module__}.{kind.__qualname__}({', '.join(map(str, fields))})"

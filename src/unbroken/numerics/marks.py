"""Describes a parameter's class and attributes as plain data, so that another process can give them to a stand-in.

A job's `optimizer` may choose by them, as S4's does by `p._optim`. What cannot be described becomes a bare object.
"""

import enum
import sys
from collections.abc import Mapping
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken.numerics.optimizer_plan import ParameterSpec
from unbroken.numerics.state import SCALARS

_CONTAINERS = {kind.__name__: kind for kind in (tuple, list, set, frozenset, dict)}
_MAX_DEPTH, _MAX_ITEMS = 8, 256


def class_name(value: object) -> tuple[str, str]:
    return type(value).__module__, type(value).__qualname__


def describe_attributes(attributes: Mapping[str, object]) -> dict[str, Any]:
    described: dict[str, Any] = {}
    for key, value in attributes.items():
        described[key] = ("object",)
        with suppress(LookupError):
            described[key] = _describe(value, 0)
    return described


def marked(spec: ParameterSpec, values: Tensor) -> nn.Parameter:
    """A parameter with these values, and with the class and the attributes of the one that `spec` describes."""
    kind: Any = nn.Parameter
    with suppress(LookupError):
        kind = _find_class(spec.kind, nn.Parameter)
    parameter: Any = nn.Parameter.__new__(kind, values)  # A subclass may have other arguments.
    for key, described in spec.attributes.items():
        with suppress(LookupError):
            vars(parameter)[key] = _rebuild(described)
    return parameter  # type: ignore[no-any-return]


def _describe(value: Any, depth: int) -> Any:
    if type(value) in SCALARS:
        return value
    if isinstance(value, enum.Enum):
        return "enum", class_name(value), value.name
    if isinstance(value, numpy.generic) and type(value.item()) in SCALARS:
        return "numpy", value.dtype.str, value.item()
    if type(value) is Tensor and value.layout == torch.strided and not (value.is_complex() or value.is_quantized):
        number = value.item() if value.numel() == 1 and not value.is_meta else None
        return "tensor", str(value.dtype).removeprefix("torch."), tuple(value.shape), number
    if type(value) in _CONTAINERS.values() and depth < _MAX_DEPTH and len(value) <= _MAX_ITEMS:
        items = value.items() if isinstance(value, dict) else value
        return type(value).__name__, *(_describe(item, depth + 1) for item in items)
    raise LookupError


def _rebuild(described: Any) -> Any:
    match described:
        case ("object",):
            return SimpleNamespace()
        case "enum", kind, name:
            return _find_class(kind, enum.Enum)[name]
        case "numpy", dtype, number:
            return numpy.array(number, dtype)[()]
        case "tensor", dtype, shape, number:
            device = "meta" if number is None else None
            return torch.full(shape, number or 0, dtype=getattr(torch, dtype), device=device)
        case kind, *items:
            return _CONTAINERS[kind](map(_rebuild, items))
    return described


def _find_class(name: tuple[str, str], base: type) -> Any:
    """Imports nothing."""
    found: Any = sys.modules[name[0]]
    for part in name[1].split("."):
        found = getattr(found, part, None)
    if not (isinstance(found, type) and issubclass(found, base)):
        raise LookupError
    return found

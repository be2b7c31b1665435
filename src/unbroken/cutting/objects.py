"""Reads and writes any object of a model's, one level deep, without running the job's code.

Each object has a path, by which another process finds its own copy. A path's steps are the names of attributes, and
`[key]` or `#position` for what a container holds.
"""

import logging
import random
import threading
from argparse import Namespace
from collections import ChainMap, UserDict, UserList
from collections.abc import Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from enum import Enum
from functools import partial
from itertools import count
from types import (
    BuiltinFunctionType,
    CellType,
    FunctionType,
    MethodDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken.cutting.unknown import Unknown
from unbroken.numerics.update.contents import (
    attributes_of,
    by_class,
    container_of,
    is_same,
    is_value,
    is_written_in_python,
    items_of,
    pairs_of,
    set_attributes,
)
from unbroken.numerics.update.libraries import is_standard, package_of
from unbroken.torch_private import CALL_OVERRIDE, TABLES

Path = tuple[str, ...]
MISSING: Any = object()
"""The value of an attribute that is not there."""
MOST_ITEMS = 512
"""A longer container is taken for a vocabulary or a history, and is not watched."""
_LARGEST_ARRAY = 1 << 16
_OURS = ("torch", "unbroken", "numpy")
_ITERATORS = tuple(map(type, (iter([0]), iter((0,)), iter(range(0)), reversed([0]))))
_NAMESPACES = (SimpleNamespace, Namespace, UserDict, UserList, ChainMap, threading.local)
_INERT = (type, ModuleType, Enum, logging.Logger, MethodDescriptorType)
_GENERATORS = (torch.Generator, random.Random, numpy.random.Generator, numpy.random.RandomState)


class Globals:
    """Shows a file's globals as attributes."""

    def __init__(self, function: FunctionType) -> None:
        self.__dict__ = function.__globals__


def path_of(name: str) -> Path:
    return tuple(name.split(".")) if name else ()


def name_of(path: Path) -> str:
    return ".".join(path).replace(".[", "[").replace(".cell_contents", "")


def are_same(one: Any, other: Any) -> bool:
    """As `is_same`, but it does not touch an `Unknown`."""
    if type(one) is type(other) is tuple:
        return len(one) == len(other) and all(map(are_same, one, other))
    return one is other or (type(one) is not Unknown and is_same(one, other))


def is_fraction(value: Any) -> bool:
    return issubclass(type(value), float | numpy.floating) and not value.is_integer()


def tables_of(module: nn.Module) -> list[dict[str, Any]]:
    return [vars(module), *(vars(module)[name] for name in TABLES[1:])]


def own_attributes(thing: Any) -> dict[str, Any]:
    """A module's children and buffers count. Its parameters are watched by others."""
    if isinstance(thing, nn.Module):
        own = {name: value for table in tables_of(thing) for name, value in table.items()}
        for name in (*TABLES, CALL_OVERRIDE):
            own.pop(name, None)
        return own
    if type(thing) is ContextVar:
        with suppress(LookupError):
            return {"value": thing.get()}
        return {}
    return dict(vars(thing)) if isinstance(thing, type) else attributes_of(thing)


def get_attribute(thing: Any, name: str) -> Any:
    """Without those of its class."""
    if isinstance(thing, nn.Module):
        return next((table[name] for table in tables_of(thing) if name in table), MISSING)
    return own_attributes(thing).get(name, MISSING)


def set_attribute(thing: Any, name: str, value: Any) -> None:
    """Runs none of the job's code. `MISSING` deletes the attribute."""
    if isinstance(thing, nn.Module):
        table = next((table for table in tables_of(thing) if name in table), vars(thing))
        table.pop(name, None) if value is MISSING else table.__setitem__(name, value)
    elif type(thing) is ContextVar:
        thing.set(None if value is MISSING else value)
    elif value is MISSING:
        if get_attribute(thing, name) is not MISSING:
            delattr(thing, name) if isinstance(thing, type) else set_attributes(thing, {}, [name])
    elif isinstance(thing, type):
        setattr(thing, name, value)
    else:
        set_attributes(thing, {name: value})


def children_of(thing: Any) -> dict[str, Any]:
    """By their steps in a path."""
    kind = type(thing)
    if kind is FunctionType:
        if not is_the_job_s(thing):
            return {"__wrapped__": vars(thing).get("__wrapped__")}
        cells = dict(zip(thing.__code__.co_freevars, thing.__closure__ or (), strict=True))
        return cells | {"__defaults__": thing.__defaults__}
    if kind is MethodType:
        return {"__self__": thing.__self__, "__func__": thing.__func__}
    if kind is partial:
        return {"func": thing.func, "args": thing.args, "keywords": thing.keywords}
    has_attributes = kind is CellType or isinstance(thing, type | ModuleType) or is_plain_class(kind)
    found = own_attributes(thing) if has_attributes or isinstance(thing, nn.Module) else {}
    if not (container_of(kind) or issubclass(kind, tuple)) or len(thing) > MOST_ITEMS or issubclass(kind, set):
        return found
    if not issubclass(kind, dict):
        return found | {f"#{position}": item for position, item in enumerate(thing)}
    for position, (key, item) in enumerate(pairs_of(items_of(thing))):  # Numbers of hooks differ among processes.
        found[f"[{key}]" if type(key) is str else f"#{position}"] = item
    return found


def follow(root: Any, path: Iterable[str], unwrap: Callable[[Any], Any]) -> Any:
    """`MISSING` if the path leads nowhere. `unwrap` gives the object that an `Unknown` hides."""
    for step in path:
        is_attribute = issubclass(type(root), nn.Module)
        root = unwrap(get_attribute(root, step) if is_attribute else children_of(root).get(step, MISSING))
        if root is MISSING or type(root) is Unknown:
            return MISSING
    return root


def is_followed(thing: Any) -> bool:
    kind = type(thing)
    if issubclass(kind, Tensor):
        return not issubclass(kind, nn.Parameter)
    if kind in (FunctionType, MethodType, partial, CellType, ContextVar) or container_of(kind):
        return True
    return issubclass(kind, (tuple, nn.Module)) or is_plain_class(kind) or inner_state(thing) is not None


def is_inert(thing: Any) -> bool:
    """Whether it is a value, or code or a logger of which all copies of a model share one."""
    kind = type(thing)
    if kind is FunctionType:
        return not (thing.__closure__ and is_the_job_s(thing))
    if kind is BuiltinFunctionType:  # Not a method, such as a list's `append`.
        return thing.__self__ is None or issubclass(type(thing.__self__), type | ModuleType)
    if issubclass(kind, _INERT) or kind is object or kind.__name__ in ("OpOverload", "OpOverloadPacket"):
        return True
    return kind is not Unknown and is_value(thing)


def is_a_queue(thing: Any) -> bool:
    return hasattr(type(thing), "put") and hasattr(type(thing), "get")


@by_class
def is_plain_class(kind: type) -> bool:
    """Whether its instances are only their attributes. A logger is not, nor is any of PyTorch's machinery."""
    package = package_of(kind)
    is_ours = package.partition(".")[0] in _OURS and not package.startswith("torch.distributions")
    is_machinery = is_ours or is_standard(package) or issubclass(kind, (Tensor, type, ModuleType, *_GENERATORS))
    return issubclass(kind, (Globals, *_NAMESPACES)) or (is_written_in_python(kind) and not is_machinery)


def is_the_job_s(thing: FunctionType | type | ModuleType) -> bool:
    """Or a library's, apart from PyTorch, NumPy and Python's own."""
    package = package_of(thing)
    return not (package.partition(".")[0] in _OURS or is_standard(package))


def inner_state(thing: Any) -> object:
    """Of what changes without a change of its attributes. None for any other object."""
    kind = type(thing)
    if kind is torch.Generator:
        return None if thing is torch.default_generator else thing.get_state().numpy().tobytes()
    if kind is numpy.ndarray:
        return thing.tobytes() if thing.nbytes <= _LARGEST_ARRAY else None
    if kind is numpy.random.Generator:
        return repr(thing.bit_generator.state)
    if kind is numpy.random.RandomState:
        return None if thing is numpy.random.rand.__self__ else repr(thing.get_state()[2:])  # type: ignore[attr-defined]
    if kind is random.Random:
        return None if thing is random.seed.__self__ else thing.getstate()  # type: ignore[attr-defined]
    if kind is count:
        return repr(thing)
    return thing.__length_hint__() if kind in _ITERATORS else None

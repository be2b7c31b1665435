"""Reads and writes what one Python object holds, one level deep."""

import re
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from functools import cache
from itertools import chain
from operator import is_
from types import BuiltinFunctionType, CellType, EllipsisType, MemberDescriptorType, NotImplementedType, SimpleNamespace
from typing import Any, TypeVar

import numpy
import torch

from unbroken.numerics.state import SCALARS

_VALUES = (
    *(int, float, complex, str, bytes, range, slice, EllipsisType, NotImplementedType, Fraction, Decimal, re.Pattern),
    *(numpy.generic, numpy.dtype, torch.dtype, torch.device, torch.layout, torch.memory_format, torch.finfo),
)
CONTAINERS = (OrderedDict, dict, list, set, deque)
_HEAP_TYPE, _IMMUTABLE_TYPE = 1 << 9, 1 << 8
"""Flags of a class. One that is written in Python has the first and not the second."""
_T = TypeVar("_T")


def by_class(function: Callable[[type], _T]) -> Callable[[type], _T]:
    """`cache`, for a function of a class. mypy does not know that classes can be hashed."""
    return cache(function)


def is_value(thing: object) -> bool:
    """Whether it cannot change and holds no other object, as a number does."""
    return type(thing) in SCALARS or (isinstance(thing, _VALUES) and not isinstance(thing, Enum))


def is_same(one: Any, other: Any) -> bool:
    """Whether they are one object, or equal values, or tuples of such."""
    if one is other:
        return True
    if type(one) is not type(other):
        return False
    if isinstance(one, tuple):
        return len(one) == len(other) and (all(map(is_, one, other)) or all(map(is_same, one, other)))
    if isinstance(one, frozenset):
        return bool(one == other)
    return is_value(one) and repr(one) == repr(other)  # As text, NaN equals itself, and 0.0 differs from -0.0.


def is_written_in_python(kind: type) -> bool:
    if isinstance(vars(kind).get("__new__"), BuiltinFunctionType):
        return False
    return bool(kind.__flags__ & _HEAP_TYPE) and not kind.__flags__ & _IMMUTABLE_TYPE


@by_class
def is_transparent(kind: type) -> bool:
    """Whether `items_of` and `attributes_of` show all that an instance holds. A file or an iterator holds more."""
    known = (*CONTAINERS, defaultdict, SimpleNamespace, CellType, object)
    return all(base in known or is_written_in_python(base) for base in kind.__mro__)


@by_class
def container_of(kind: type) -> Any:
    """The built-in container that a class is derived from, whose methods run none of the job's code. Or else None."""
    return next((base for base in CONTAINERS if issubclass(kind, base)), None)


def items_of(thing: Any) -> tuple[Any, ...]:
    """What a container holds. A dictionary's keys and values alternate."""
    if (base := container_of(type(thing))) is None:
        return ()
    return tuple(chain.from_iterable(base.items(thing)) if isinstance(thing, dict) else base.__iter__(thing))


def set_items(thing: Any, items: Sequence[Any]) -> None:
    if (base := container_of(type(thing))) is None:
        return
    base.clear(thing)
    if isinstance(thing, dict):
        for key, value in pairs_of(items):
            base.__setitem__(thing, key, value)
    elif base is set:
        set.update(thing, items)
    else:
        base.extend(thing, items)


def pairs_of(items: Sequence[Any]) -> list[tuple[Any, Any]]:
    """The keys and values among a dictionary's `items_of`."""
    return list(zip(items[::2], items[1::2], strict=True))


def attributes_of(thing: Any) -> dict[str, Any]:
    """A closure's variable counts as an object with one attribute."""
    found = dict(getattr(thing, "__dict__", ()))
    for name, slot in _slots(type(thing)).items():
        with suppress(AttributeError, ValueError):  # It has no value yet.
            found[name] = slot.__get__(thing)
    return found


def set_attributes(thing: Any, values: Mapping[str, Any], deleted: Iterable[str] = ()) -> None:
    """Runs none of the job's code, such as a property's."""
    slots = _slots(type(thing))
    for name in deleted:
        if name in slots:
            slots[name].__delete__(thing)
        else:
            del vars(thing)[name]
    for name, value in values.items():
        if name in slots:
            slots[name].__set__(thing, value)
        else:
            vars(thing)[name] = value


@by_class
def _slots(kind: type) -> dict[str, Any]:
    if kind is CellType:
        return {"cell_contents": vars(CellType)["cell_contents"]}
    owners = [base for base in kind.__mro__ if "__slots__" in vars(base) or base is defaultdict]
    return {name: slot for base in owners for name, slot in vars(base).items() if type(slot) is MemberDescriptorType}

"""Tells whether an object that cannot be saved has changed: a helper, a queue, or the closure of a function."""

import io
import random
import sys
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from types import FunctionType, MethodType, SimpleNamespace

import numpy
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from unbroken.numerics.state import SCALARS

_OPAQUE = (Iterator, random.Random, numpy.random.Generator, numpy.random.RandomState, torch.Generator)
_IGNORED = (type, Optimizer, nn.Module, nn.Parameter, io.IOBase)
_MAX_ITEMS, _MAX_OBJECTS = 1024, 4096
"""A closure may hold a whole data set. So a longer container counts by its length, or by samples."""


def outline(value: object, ignored: Iterable[object] = ()) -> list[object]:
    """Equal for equal values. What cannot be looked into, such as an iterator, is never equal, even to itself."""
    seen, queue, found = set(map(id, ignored)), [value], list[object]()
    for item in queue:
        if type(item) in SCALARS or isinstance(item, numpy.generic):
            found.append(repr(item))
        elif id(item) not in seen and not isinstance(item, _IGNORED):
            seen.add(id(item))
            own, held = _parts(item)
            found.append((type(item), own))
            queue += held if len(queue) < _MAX_OBJECTS else []
    return found


def _parts(item: object) -> tuple[object, list[object]]:
    """What tells `item` from others of its class, and the objects that it holds."""
    match item:
        case _ if isinstance(item, _OPAQUE):
            return object(), []
        case FunctionType():
            held: list[object] = [item.__defaults__, item.__kwdefaults__]
            for cell in item.__closure__ or ():
                with suppress(ValueError):  # It has no value yet.
                    held.append(cell.cell_contents)
            return item.__code__, held
        case MethodType():
            return None, [item.__func__, item.__self__]
        case partial():
            return None, [item.func, item.args, item.keywords]
        case numpy.ndarray():
            return (item.shape, item.flat[:: 1 + item.size // _MAX_ITEMS].tobytes()), []
        case Tensor():
            is_small = item.numel() <= _MAX_ITEMS and item.layout == torch.strided and not item.is_meta
            return repr(item.tolist()) if is_small else id(item), []
        case dict() | list() | tuple() | set() | frozenset() | deque():
            return len(item), [] if len(item) > _MAX_ITEMS else _contents(item)
    is_standard = str(type(item).__module__).partition(".")[0] in sys.stdlib_module_names - {"__main__"}
    if is_standard and not isinstance(item, SimpleNamespace):  # Such as a logger.
        return None, []
    slots = [getattr(item, name, None) for name in getattr(type(item), "__slots__", ())]
    return None, [getattr(item, "__dict__", None), *slots]


def _contents(container: Iterable[object]) -> list[object]:
    return [*container, *container.values()] if isinstance(container, Mapping) else [*container]

"""Notices any change to objects that no checkpoint holds: globals, code, and whatever all layers share."""

import ctypes
import gc
from collections.abc import Iterable
from enum import Enum
from functools import cache
from itertools import chain, islice
from types import ModuleType
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.numerics.digests import digest
from unbroken.numerics.update import libraries
from unbroken.numerics.update.contents import is_same, is_value
from unbroken.numerics.update.reach import Links, Reach, Unsealed, describe
from unbroken.torch_private import may_have_been_written, note_writes

LARGE_BYTES = 1 << 16
"""Memory of this size is hashed only after something has asked to write to it."""


class Frozen:
    def __init__(self, reach: Reach, things: Iterable[Any] | None = None) -> None:
        """Watches these objects of `reach`, or else all."""
        self._reach = reach
        things = [one for one in (reach.things.values() if things is None else things) if _can_change(one)]
        self._snapshots = [(thing, self._snapshot(thing)) for thing in things]
        self._memories = [(thing, MemoryWatch(memory)) for thing in things if (memory := storage_of(thing)) is not None]
        self._caches = [_CacheWatch(thing) for thing in things if _is_cached_function_of_the_job(thing)]

    def check(self) -> None:
        for watch in self._caches:
            watch.check()
        if change := self.first_change():
            label, part = change
            raise Unsealed(
                f"{f'`{part}` of ' * bool(part)}`{label}` has changed. No checkpoint holds it, since it is global, or "
                "shared by all layers. Keep what changes in the optimizer's `state` or attributes, compute a "
                "rate from the step alone, and log in `after_update`."
            )

    def first_change(self) -> tuple[str, str] | None:
        """The label of an object that has changed, and the name of its attribute that has, if any."""
        for thing, before in self._snapshots:
            if not is_same(before, now := self._snapshot(thing)):
                return self._describe(thing, {*_changed_names(before, now), *_changed_names(now, before)})
        for thing, memory in self._memories:
            if memory.has_changed():
                return self._describe(thing, set())
        return None

    def _snapshot(self, thing: Any) -> tuple[Any, ...]:
        links = self._reach.links(thing) or Links()
        return links.items, tuple(chain(links.attributes.items(), links.shared.items())), _form(thing)

    def _describe(self, thing: Any, names: set[str]) -> tuple[str, str]:
        label = self._reach.labels[id(thing)].replace(".cell_contents", "").replace(".__wrapped__", "")
        return label, min(names - {"cell_contents"}, default="")


class MemoryWatch:
    """Tells whether a block of memory differs from what it was, even if the write went through `.data`."""

    def __init__(self, storage: torch.UntypedStorage) -> None:
        self._storage = storage
        self._digest = self._hash()

    def has_changed(self) -> bool:
        return may_have_been_written(self._storage) and self._hash() != self._digest

    def _hash(self) -> str:
        storage = self._storage
        hashed = digest(memory_view(storage)) if storage.device.type == "cpu" else tensor_digest(bytes_in(storage))
        if storage.nbytes() >= LARGE_BYTES:
            note_writes(storage)
        return hashed


class _CacheWatch:
    """Refuses a `functools.cache` that could hold state. One that maps numbers to numbers only saves time."""

    def __init__(self, function: Any) -> None:
        self._function, self._misses = function, 0

    def check(self) -> None:
        misses = self._function.cache_info().misses
        if misses != self._misses and not all(map(_is_constant, self._entries(misses - self._misses))):
            raise Unsealed(
                f"the cache of `{describe(self._function.__wrapped__)}` holds more than numbers and texts, and no "
                "checkpoint holds it. Compute a constant once, in the job's file, and keep what changes in the "
                "optimizer's `state` or attributes."
            )
        self._misses = misses

    def _entries(self, newest: int) -> list[Any]:
        """Keys and results. Only the garbage collector can list them: they come before the table and the function."""
        held = gc.get_referents(self._function)
        *entries, table = held[: max(place for place, one in enumerate(held) if one is self._function.__wrapped__)]
        if self._function.cache_info().maxsize is None:
            return list(islice(reversed(table.items()), newest if newest > 0 else None))
        return entries


def _is_cached_function_of_the_job(thing: Any) -> bool:
    return type(thing) is type(cache(int)) and not libraries.is_trusted(thing.__wrapped__)


def _is_constant(value: object) -> bool:
    """A key may have classes, and a bare object that marks where the keywords begin."""
    if isinstance(value, tuple | frozenset):
        return all(map(_is_constant, value))
    return is_value(value) or isinstance(value, type | Enum) or type(value) is object


def storage_of(thing: object) -> torch.UntypedStorage | None:
    """None for anything but a tensor with plain memory."""
    if isinstance(thing, Tensor) and not thing.is_meta and not hasattr(thing, "__tensor_flatten__"):
        return thing.untyped_storage() if thing.layout == torch.strided else None
    return None


def bytes_in(storage: torch.UntypedStorage) -> Tensor:
    return torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)


def memory_view(storage: torch.UntypedStorage) -> memoryview:
    """Of memory on the host. Unlike `Tensor.numpy`, this leaves the storage resizable."""
    size = storage.nbytes()
    return memoryview((ctypes.c_char * size).from_address(storage.data_ptr()) if size else b"")


def outline(value: Any, all_attributes: bool = False) -> object:
    """Equal for two objects that hold equal things, although they were made apart. The flag is that of `Reach`."""
    reach = Reach({"": value}, all_attributes=all_attributes)

    def plain(item: Any) -> object:
        if isinstance(item, tuple):
            return tuple(map(plain, item))
        return repr(item) if is_value(item) else reach.labels.get(id(item), item)

    found = [plain(value)]
    for thing in reach.things.values():
        links, memory = reach.links(thing) or Links(), storage_of(thing)
        is_fixed = isinstance(thing, type | ModuleType) or reach.links(thing) is None
        found.append(thing if is_fixed else (type(thing), getattr(thing, "__code__", None), _form(thing)))
        found.append(plain((links.items, tuple(links.attributes.items()), tuple(links.shared.items()))))
        found.append(None if memory is None else tensor_digest(thing))
    return found


def _can_change(thing: object) -> bool:
    """A trusted module gains attributes as it imports its parts."""
    return not (isinstance(thing, ModuleType | type | type(len)) and libraries.is_trusted(thing))


def _form(thing: Any) -> object:
    if isinstance(thing, numpy.ndarray):
        return thing.dtype.str, thing.shape, digest(numpy.ascontiguousarray(thing).data)
    if isinstance(thing, Tensor) and thing.layout == torch.strided:
        return thing.dtype, tuple(thing.shape), thing.stride()
    return None


def _changed_names(one: tuple[Any, ...], other: tuple[Any, ...]) -> list[str]:
    values = dict(other[1])
    return [name for name, value in one[1] if name not in values or not is_same(value, values[name])]

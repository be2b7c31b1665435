"""Hashes examples and micro-batches, so that two hosts, or a run and its resume, can tell if their data differs."""

import copy
import operator
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, MutableMapping, Set
from contextlib import suppress
from functools import partial
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken.device.host import tensor_digest
from unbroken.numerics.caches import Caches
from unbroken.numerics.constants import HELD_OUT, Constants, Values, text_of
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.digests import combine, digest, keyed
from unbroken.numerics.signatures import is_signature

_MAX_OBJECT_BYTES = 256 << 20
"""Objects that hold more than this in one micro-batch refer to the whole data set, or the like, and are not hashed."""
_BYTES_PER_VALUE = 1 << 10
"""Looking at one value takes about as long as hashing this many bytes."""
_UNHASHABLE = (RuntimeError, TypeError, ValueError, OverflowError)
_SCALARS = (str, bytes, int, float, os.PathLike)
_CODE = (type, FunctionType, BuiltinFunctionType, MethodType, ModuleType, nn.Module)
_MOST_POSITIONS = 8
"""Within an object, each item of a tuple or list of up to this length is a place of its own."""
_ROOT = "batch["
"""How the names of places outside objects begin, as in `batch[1]['rank'] (int)`. Others are like `Graph.id (int)`."""

_Visit = Callable[[str, object], object]
"""Takes a place and its value, and returns what to hash instead."""


class BatchHasher:
    """`hashed`, `notes` and `constants.of_run` must be the same in all processes of a run."""

    def __init__(self, hashed: Hashed = Hashed.BATCH, notes: tuple[str, ...] = ()) -> None:
        self.hashed, self.notes = hashed, notes
        """The places that are left out, since they hold a time or change from load to load."""
        self.constants, self.caches = Constants({}), Caches()
        self.opaque: set[str] = set()
        """The types met so far whose contents could not be read."""

    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        """0 if there is no hash."""
        self.caches.filled.clear()
        self.caches.marks.clear()
        if self.hashed == Hashed.NOTHING:
            return 0
        visit = partial(self._usual, _prefix(key))
        deep = _Deep(self.opaque, visit, partial(self.caches.without, key))
        hash_of = _Shallow() if self.hashed == Hashed.BATCH_WITHOUT_OBJECTS else deep
        try:
            if self.hashed == Hashed.EXAMPLES:
                return keyed(*key, hash_of(examples))
            roots = _ROOT, _prefix(key) + _ROOT
            has_places = any(place.startswith(roots) for place in (*self.notes, *self.constants.of_run))
            return keyed(*key, hash_of(_map_values(collated, "batch", visit) if has_places else collated))
        except _UNHASHABLE:
            return 0

    @property
    def marks(self) -> set[str]:
        """The places in which the latest batch may not have had the value that was hashed. Notes are not among them."""
        return {names_of(place)[-1] for place, _ in self.constants.own} | self.caches.marks

    def as_hashed(self, value: object, *key: int | str) -> Any:
        """`value` with the run's constants in place of this process's, in copies of whatever holds them."""

        def visit(place: str, item: object) -> object:
            usual = self._usual(_prefix(key), place, item)
            return item if usual is None or isinstance(usual, _LeftOut) else usual

        with suppress(Exception):  # It has an object that cannot be copied.
            if self.hashed != Hashed.EXAMPLES:
                value = _map_values(value, "batch", visit, _with_items)
            if self.hashed != Hashed.BATCH_WITHOUT_OBJECTS:
                value = _Rebuilt(visit, self.caches).of(value)
        return value

    def _usual(self, prefix: str, place: str, value: object) -> object:
        names = names_of(place)
        if any(name in self.notes or prefix + name in self.notes for name in names):
            return None if place.startswith(_ROOT) else _LeftOut()
        known = (prefix + name for name in names if prefix + name in self.constants.of_run)
        return self.constants.usual(next(known, ""), value)


class ValueFinder(BatchHasher):
    """Lists the values of the latest micro-batch, instead of hashing them."""

    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        self.values: Values = defaultdict(list)
        self._unsigned: set[str] = set()
        """The places that have some value which is no signature."""
        self.attributes: Values = defaultdict(list)
        """The numbers and texts within objects, by their most exact names."""
        for part in (examples, collated):
            with suppress(*_UNHASHABLE):  # It is too large, or a list that contains itself, say.
                _Deep(set(), partial(self._note, _prefix(key)), partial(self.caches.without, key))(part)
        with suppress(*_UNHASHABLE):
            _map_values(collated, "batch", partial(self._note, _prefix(key)))
        return 0

    @property
    def signed(self) -> set[str]:
        """The places in which every value is a signature."""
        return {name.removeprefix(HELD_OUT) for name in self.values} - self._unsigned

    def _note(self, prefix: str, place: str, value: object) -> object:
        for name in names_of(place):
            self.values[prefix + name].append(text_of(value))
            if name not in self._unsigned and not is_signature(value):
                self._unsigned.add(name)
        if not place.startswith(_ROOT) and isinstance(value, _SCALARS):
            self.attributes[place].append(repr(value))
        return value


def names_of(place: str) -> tuple[str, ...]:
    """The place's name, and then its attribute's if it is a position within one."""
    if place.startswith(_ROOT) or "] (" not in place:
        return (place,)
    return place, re.sub(r"(\[\d\])+ \(", " (", place)


def _prefix(key: tuple[int | str, ...]) -> str:
    return HELD_OUT if key[:1] == ("held-out",) else ""


def _plain(container: Any, items: list[Any]) -> object:
    return dict(zip(container, items, strict=True)) if isinstance(container, Mapping) else items


def _with_items(container: Any, items: list[Any]) -> object:
    """A container of the same type with these items or values. It is the same one if they are the same."""
    if all(map(operator.is_, container.values() if isinstance(container, Mapping) else container, items)):
        return container
    if isinstance(container, tuple | Set):
        kind: Any = type(container)
        return tuple.__new__(kind, items) if hasattr(kind, "_fields") else kind(items)
    if isinstance(container, Mapping) and not isinstance(container, MutableMapping):
        return _read_only_with(container, dict(zip(container, items, strict=True)))
    changed = copy.copy(container)
    for key, item in zip(container, items, strict=True) if isinstance(container, Mapping) else enumerate(items):
        changed[key] = item
    return changed


def _read_only_with(mapping: Any, items: dict[Any, Any]) -> object:
    """A read-only mapping with other values. Its class may have any constructor, so the last resort is `items`."""
    kind = type(mapping)
    ways: list[Any] = [partial(_constructed, kind), partial(_constructed, lambda given: kind(**given)), _copied]
    for make in ways:
        with suppress(Exception):
            made = make(mapping, items)
            if len(made) == len(items) and all(made[key] is item for key, item in items.items()):
                return made
    return items


def _constructed(construct: Callable[[Any], Any], mapping: Any, items: dict[Any, Any]) -> Any:
    """Raises unless the constructor, given the mapping's own items, gives it the attributes that it has."""
    if contents_digest(_attributes(construct(dict(mapping)))) != contents_digest(_attributes(mapping)):
        raise TypeError
    return construct(items)


def _copied(mapping: Any, items: dict[Any, Any]) -> Any:
    """Has the mapping's attributes, with `items` in those that hold its own."""
    if hasattr(mapping, "__del__"):  # A copy would release what the original holds.
        raise TypeError
    copied = object.__new__(type(mapping))
    for name, held in _attributes(mapping).items():
        if name in items and held is mapping[name]:
            held = items[name]
        elif isinstance(held, Mapping):
            held = _with_items(held, [items[k] if k in items and v is mapping[k] else v for k, v in held.items()])
        elif isinstance(held, tuple | list) and [*map(id, held)] == [*map(id, mapping.values())]:
            held = _with_items(held, [*items.values()])
        object.__setattr__(copied, name, held)
    return copied


def _attributes(value: object) -> dict[str, Any]:
    with suppress(TypeError):  # A type that is written in C may not show them.
        state: Any = object.__getstate__(value)
        return {**(state[0] or {}), **state[1]} if isinstance(state, tuple) else state or {}
    return {}


def _map_values(value: object, place: str, visit: _Visit, join: Callable[[Any, list[Any]], object] = _plain) -> object:
    if isinstance(value, Mapping):
        return join(value, [_map_values(item, f"{place}[{key!r}]", visit, join) for key, item in value.items()])
    if isinstance(value, tuple | list):
        # A list of one type is likely to have an item for each example or token, so its length may vary.
        alike = place != "batch" and isinstance(value, list) and len({*map(type, value)}) == 1
        places = (f"{place}[{':' if alike else i}]" for i in range(len(value)))
        return join(value, [_map_values(*pair, visit, join) for pair in zip(value, places, strict=True)])
    return visit(f"{place} ({type(value).__name__})", value)


class _LeftOut:
    """Stands for a note within an object."""


def contents_digest(value: object) -> str:
    """Of all that `pickle` would store, caches too. Empty if that cannot be read."""
    with suppress(*_UNHASHABLE):
        return _Deep(set(), lambda _, item: item, lambda _, state: state)(value)
    return ""


def example_digest(value: object) -> str:
    """The hash for a job's fingerprint. Of an object of an unknown type, only the type's name counts."""
    return _Shallow()(value)


class _Shallow:
    """Runs have stored these hashes, so they must not change."""

    def __call__(self, value: object) -> str:
        match value:
            case Tensor() if value.layout == torch.strided:
                return tensor_digest(value)
            case numpy.ndarray() | numpy.generic() if not value.dtype.hasobject:
                return digest(value.tobytes())
            case Mapping():
                return combine({str(key): self(item) for key, item in value.items()})
            case tuple() | list():
                return digest("".join(map(self, value)).encode())
            case str() | bytes() | int() | float():
                return digest(repr(value).encode())
        return self._other(value)

    def _other(self, value: object) -> str:
        return digest(type(value).__name__.encode())


class _Deep(_Shallow):
    """Also hashes sparse and nested tensors, and of any other object what `pickle` would store."""

    def __init__(self, opaque: set[str], visit: _Visit, state_of: Callable[[object, object], object]) -> None:
        """`state_of` takes an object and its state, and returns the part of that to hash."""
        self._opaque, self._visit, self._state_of, self._bytes = opaque, visit, state_of, 0
        self._path: list[str] = []
        """The type of the outermost object, and the names that lead from it to the current value."""
        self._positions = ""
        """Likewise the positions in short tuples and lists, as in `[1][0]`."""
        self._within: set[int] = set()
        """The ids of the objects that enclose the current value."""

    def __call__(self, value: object) -> str:
        if isinstance(value, Tensor) and value.is_nested:
            return self(value.unbind())
        if self._within:
            self._count(value)
            kind = type(value).__name__
            # An object may name the file that it came from, and the same data may be in another folder.
            if isinstance(value, os.PathLike) or (isinstance(value, str) and os.sep in value and os.path.exists(value)):
                value = os.path.basename(value)
            if len(self._path) > 1 and isinstance(value, (*_SCALARS, Tensor, numpy.ndarray, numpy.generic)):
                value = self._visit(f"{'.'.join(self._path)}{self._positions} ({kind})", value)
                if isinstance(value, _LeftOut):
                    return digest(b"")
            if len(self._path) > 1 and isinstance(value, tuple | list) and len(value) <= _MOST_POSITIONS:
                return digest("".join(self._positioned(*item) for item in enumerate(value)).encode())
            if isinstance(value, Mapping) and not all(isinstance(key, str | int) for key in value):
                return self(sorted(map(self, value.items())))  # The text of such a key may have its address in it.
            if isinstance(value, Mapping):
                return combine({str(key): self._named(str(key), item) for key, item in value.items()})
        return super().__call__(value)

    def _named(self, name: str, value: object) -> str:
        self._path.append(name)
        hashed = self(value)
        self._path.pop()
        return hashed

    def _positioned(self, position: int, value: object) -> str:
        self._positions = f"{(outer := self._positions)}[{position}]"
        hashed = self(value)
        self._positions = outer
        return hashed

    def _other(self, value: object) -> str:
        if isinstance(value, Tensor):
            entries = value.detach().to_sparse_coo().coalesce()
            return self((tuple(value.shape), entries.indices(), entries.values()))
        if isinstance(value, Set):
            return self(sorted(map(self, value)))
        if value is None or isinstance(value, _CODE) or id(value) in self._within:
            return super()._other(value)
        try:
            parts = [list(part) if isinstance(part, Iterator) else part for part in value.__reduce_ex__(2)]
        except Exception:  # An open file or a lock, for example.
            self._opaque.add(type(value).__name__)
            return super()._other(value)
        if len(parts) > 2:
            parts[2] = self._state_of(value, parts[2])
        self._within.add(id(value))
        contents = self(parts) if self._path else self._named(type(value).__name__, parts)
        self._within.remove(id(value))
        return contents

    def _count(self, value: object) -> None:
        is_array = isinstance(value, numpy.ndarray) or (isinstance(value, Tensor) and value.layout == torch.strided)
        self._bytes += _BYTES_PER_VALUE + (value.nbytes if is_array else 0)  # type: ignore[attr-defined]
        if self._bytes > _MAX_OBJECT_BYTES:
            raise OverflowError


class _Rebuilt(_Deep):
    """Walks a value as its hash does, and copies whatever holds something that `visit` has replaced."""

    def __init__(self, visit: _Visit, caches: Caches) -> None:
        super().__init__(set(), partial(self._replace, visit), partial(self._unmark, caches))
        self._unmarked: set[int] = set()
        self._parts: list[list[tuple[Any, Any]]] = [[]]
        """For each value that is being walked, its parts so far: as they were, and as they were hashed."""

    def of(self, value: object) -> object:
        self(value)
        return self._parts[0][0][1]

    def __call__(self, value: object) -> str:
        self._parts.append([])
        hashed, parts = super().__call__(value), self._parts.pop()
        is_same = all(old is new for old, new in parts) and id(value) not in self._unmarked
        self._parts[-1].append((value, value if is_same else _joined(value, [new for _, new in parts], parts[0][0])))
        return hashed

    def _replace(self, visit: _Visit, place: str, value: object) -> object:
        self._parts[-1].append((value, visit(place, value)))
        return value

    def _unmark(self, caches: Caches, owner: object, state: object) -> object:
        if (unmarked := caches.without_marks(owner, state)) is not state:
            self._unmarked.add(id(owner))
        return unmarked


def _joined(value: Any, parts: list[Any], first_part: object) -> object:
    """`value` with other `parts`."""
    if isinstance(value, str | os.PathLike) and first_part is not value:  # Only the last part of a path is hashed.
        return type(value)(os.path.join(os.path.dirname(value), parts[0]))  # type: ignore[call-arg]
    if first_part is value:
        return parts[0]
    if isinstance(value, Mapping) and isinstance(first_part, tuple) and len(parts) > len(value):  # Walked by its items.
        return _with_items(value, [item for _, item in parts[: len(value)]])
    if isinstance(value, Mapping | Set | tuple | list):
        return _with_items(value, parts[: len(value)])
    if isinstance(value, Tensor) or hasattr(value, "__del__"):  # A copy would release what the original holds.
        raise TypeError
    return copy.copy(_Reduced(tuple(parts[0])))


class _Reduced:
    """Its copy is the object that `pickle` would make of these parts."""

    def __init__(self, parts: tuple[Any, ...]) -> None:
        self._parts = parts

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return self._parts

"""The plain attributes that an optimizer's updates change, such as a count of steps or a projection's basis.

They are found by comparing fingerprints around each real update, so neither a long period nor a large size hides one.
An attribute that no update has changed is a constant, which the job makes again.

Any of them may be a timer, which differs by worker. So only tensors are hashed, and counts: integers that the first
update changed by 1. The rest are the layer state's notes, which any replica may save. If a note acts on an update, the
weights show any difference.
"""

import random
import re
from collections import UserDict
from collections.abc import Container, Iterable, Iterator, Mapping, MutableMapping, Sequence
from contextlib import contextmanager
from enum import Enum
from types import CellType, FunctionType, SimpleNamespace
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.device.host import tensor_digest
from unbroken.errors import Refused
from unbroken.numerics.containers import Unsavable, from_plain, references_to, to_plain
from unbroken.numerics.state import SCALARS, State, can_flatten, flatten, unflatten
from unbroken.torch_private import OPTIMIZER_FLAGS

Key = tuple[int, str]
"""The place of an attribute's owner, and the attribute's name."""
_MISSING = Unsavable()
_PATH = re.compile(r"^[/~.]|\.\./|\.(py|pyc|pth|sh|so)$")
"""Such a string is never saved or restored. A writer of the store could choose the file that an optimizer logs to."""
_NO_HELPERS = (type, Enum, Optimizer, nn.Module, Tensor, dict, list, tuple)


class OptimizerAttributes:
    """The attributes of one layer state's optimizers and of their helper objects, and their hooks' variables."""

    def __init__(self, optimizers: Sequence[Optimizer], parameters: Sequence[Tensor], unsaved: Container[str]) -> None:
        """`unsaved` has the labels of attributes that the preflight found to change to no effect, as a timer does."""
        self.changed: set[Key] = set()
        """Those that an update has changed so far, even if a later one changed them back."""
        self._counts: set[Key] | None = None
        """None before the first update."""
        self._optimizers, self._parameters, self._unsaved = optimizers, parameters, unsaved
        self._owners = _owners(optimizers)
        stand_ins = self._stand_ins()
        self._initial = {key: (value, to_plain(value, stand_ins)) for key, value in self.current().items()}

    def label(self, key: Key) -> str:
        return f"{self._owners[key[0]].name}.{key[1]}"

    def namespace(self, key: Key) -> MutableMapping[str, Any]:
        return self._owners[key[0]].attributes

    def has_same_owner(self, other: "OptimizerAttributes", key: Key) -> bool:
        return self._owners[key[0]].itself is other._owners[key[0]].itself

    def saved(self) -> list[Key]:
        return sorted(key for key in self.changed if self.label(key) not in self._unsaved)

    def can_save(self, key: Key) -> bool:
        return can_flatten(_without_path(to_plain(self.namespace(key).get(key[1]), self._stand_ins())))

    def fingerprints(self, skipped: Container[Key] = ()) -> dict[Key, object]:
        stand_ins = self._stand_ins()
        return {key: _fingerprint(to_plain(v, stand_ins)) for key, v in self.current().items() if key not in skipped}

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Wraps an update."""
        # What is left out may be large, such as a data set in a closure. The preflight still asks about counts.
        unsaved = {k for k, v in self.current().items() if self.label(k) in self._unsaved and type(v) is not int}
        before = self.fingerprints(skipped := self.changed | unsaved)
        yield
        after = self.fingerprints(skipped)
        self.changed |= {key for key in {*before, *after} if before.get(key, _MISSING) != after.get(key, _MISSING)}
        if self._counts is None:
            self._counts = set(filter(self._has_changed_by_one, self.changed))

    def _has_changed_by_one(self, key: Key) -> bool:
        initial, now = self._initial[key][0] if key in self._initial else 0, self.namespace(key).get(key[1])
        return type(initial) is int and type(now) is int and abs(now - initial) == 1

    def record(self, name: str, tensors: State, owner: str) -> tuple[list[Any] | None, list[Any]]:
        """The counts, if it has updated, and the notes, as JSON. Tensors go into `tensors`. `owner` is for messages."""
        keys, record = self.saved(), list[Any]()
        stand_ins = self._stand_ins() if keys else {}
        for key in keys:
            held = [self.namespace(key)[key[1]]] if key[1] in self.namespace(key) else []  # It may have been deleted.
            try:
                plain = _without_path(to_plain(held, stand_ins))
                record.append([*key, flatten(plain, f"{name}.{key[0]}.{key[1]}", tensors)])
            except Refused:
                raise Refused(
                    f"The optimizer of {owner} cannot be made exact: its update changes the attribute "
                    f"{self.label(key)}, which cannot be saved, so a checkpoint would lose it. Keep only tensors, "
                    "numbers, strings other than paths, and lists or dictionaries of them there, and draw from the "
                    "global generators."
                ) from None
        if (counts := self._counts) is None:
            return None, record
        return [one for one in record if tuple(one[:2]) in counts], [n for n in record if tuple(n[:2]) not in counts]

    def restore(self, counts: list[Any] | None, notes: list[Any], tensors: State, device: torch.device) -> None:
        record = [*(counts or ()), *notes]
        self._counts = None if counts is None else {(place, name) for place, name, _ in counts}
        for key in set(self.saved()) - {(place, name) for place, name, _ in record}:  # The record is an earlier state.
            self.namespace(key).pop(key[1], None)
            if key in self._initial:
                original, plain = self._initial[key]
                self._set(key, from_plain(plain, self._parameters), like=original)
        self.changed = set()
        for place, name, held in record:
            if _holds_path(plain := unflatten(held, tensors, device)):
                raise Refused(f"The checkpoint sets an optimizer's {name!r} to a path, which Unbroken never saves.")
            self.changed.add(key := (place, name))
            present = self.namespace(key).pop(name, None)
            for value in from_plain(plain, self._parameters):
                self._set(key, value, like=present)

    def _set(self, key: Key, value: Any, like: Any) -> None:
        if isinstance(like, dict) and type(value) is dict and type(like) is not dict:
            like.clear()  # Only the job can make such a class, as a defaultdict with a function of its own.
            like.update(value)
            value = like
        self.namespace(key)[key[1]] = value

    def current(self) -> dict[Key, Any]:
        return {(place, name): value for place, owner in enumerate(self._owners) for name, value in _own_items(owner)}

    def _stand_ins(self) -> dict[int, object]:
        """What is saved elsewhere is not looked into. Saved here too, it would come back as a separate copy."""
        elsewhere: list[object] = [owner.itself for owner in self._owners]
        for optimizer in self._optimizers:
            elsewhere += [optimizer.state, *optimizer.param_groups, *(g["params"] for g in optimizer.param_groups)]
            elsewhere += [value for value in optimizer.state.values() if isinstance(value, dict)]
        return dict.fromkeys(map(id, elsewhere), _MISSING) | references_to(self._parameters)


class _Owner(NamedTuple):
    """An optimizer, an object that it holds, or a variable in the closure of a function that it holds."""

    name: str
    itself: object
    attributes: MutableMapping[str, Any]


class _Variable(UserDict[str, Any]):
    """A closure's variable, as a mapping with one key."""

    def __init__(self, name: str, cell: CellType) -> None:
        self._name, self._cell = name, cell

    @property
    def data(self) -> dict[str, Any]:  # type: ignore[override]
        try:
            return {self._name: self._cell.cell_contents}
        except ValueError:  # It has no value yet.
            return {}

    def __setitem__(self, name: str, value: Any) -> None:
        self._cell.cell_contents = value

    def __delitem__(self, name: str) -> None:
        del self._cell.cell_contents


def _owners(optimizers: Sequence[Optimizer]) -> list[_Owner]:
    """An object counts if it is a scheduler or from the package of an optimizer or a hook. A logger does not."""
    owners = {id(one): _Owner(type(one).__name__, one, vars(one)) for one in optimizers}
    packages = {_package(type(one)) for one in optimizers} - {"torch"}
    for owner in (queue := list(owners.values())):
        groups = owner.itself.param_groups if isinstance(owner.itself, Optimizer) else []
        for held in (held for value in (*dict(_own_items(owner)).values(), *groups) for held in _contents(value)):
            found = []
            if isinstance(held, FunctionType) and _package(held) != "torch":
                packages.add(_package(held))
                cells = zip(held.__code__.co_freevars, held.__closure__ or (), strict=True)
                found = [_Owner(held.__name__, cell, _Variable(name, cell)) for name, cell in cells]
            elif isinstance(held, SimpleNamespace | LRScheduler) or _package(type(held)) in packages:
                is_helper = hasattr(held, "__dict__") and not isinstance(held, _NO_HELPERS)
                found = [_Owner(type(held).__name__, held, vars(held))] if is_helper else []
            queue += [owners.setdefault(id(one.itself), one) for one in found if id(one.itself) not in owners]
    return queue


def _own_items(owner: _Owner) -> list[tuple[str, Any]]:
    elsewhere = ("state", "param_groups", *OPTIMIZER_FLAGS) if isinstance(owner.itself, Optimizer) else ()
    return [item for item in owner.attributes.items() if item[0] not in elsewhere]


def _holds_path(plain: object) -> bool:
    if isinstance(plain, dict | list | tuple):
        items = _contents(plain)
        return not set(map(type, items)) <= {int, float} and any(map(_holds_path, items))
    return isinstance(plain, str) and _PATH.search(plain) is not None


def _without_path(plain: object) -> object:
    return Unsavable() if _holds_path(plain) else plain


def _contents(value: Any) -> Iterable[object]:
    return value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else [value]


def _package(definition: Any) -> str:
    return str(definition.__module__).partition(".")[0]


def _fingerprint(plain: Any) -> object:
    """Equal for equal values. An object that cannot be looked into counts only by its class."""
    match plain:
        case _ if type(plain) in SCALARS or isinstance(plain, int | float | str | torch.dtype):
            return repr(plain)  # As text, NaN equals itself, and 1 differs from 1.0.
        case list() | tuple():
            return [_fingerprint(item) for item in plain]
        case Mapping():
            return [(_fingerprint(key), _fingerprint(item)) for key, item in plain.items()]
        case Tensor() if can_flatten(plain):
            tensors: State = {}
            flatten(plain, "", tensors)
            return plain.dtype, plain.shape, [tensor_digest(tensor) for tensor in tensors.values()]
        case torch.Generator():
            return tensor_digest(plain.get_state())
        case numpy.random.Generator():
            return repr(plain.bit_generator.state)
        case numpy.random.RandomState():
            return _fingerprint(to_plain(plain.get_state(), {}))
        case random.Random() if not isinstance(plain, random.SystemRandom):
            return plain.getstate()
    return type(plain).__qualname__

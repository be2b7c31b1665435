"""The plain attributes that an optimizer's updates change, such as a count of steps or a projection's basis.

They are found by comparing fingerprints around each real update, so neither a long period nor a large size hides one.
An attribute that no update has changed is a constant, which the job makes again. optimizer_owners.py says where they
are looked for, and aliases.py brings them back in place.

Any of them may be a timer, which differs by worker. So only tensors are hashed, and counts: integers that the first
update changed by 1. The rest are the layer state's notes, which any replica may save. If a note acts on an update, the
weights show any difference.

An attribute is far if an earlier version of Unbroken did not save it. Those stay out of the job's fingerprint,
and their tensors are notes too, unless they are very large or have a weight's size. A long log is only looked at when
notes are written.
"""

import os
import random
import re
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, MutableMapping, Sequence
from contextlib import contextmanager
from functools import partial
from types import CellType, FunctionType
from typing import Any

import numpy
import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.device.host import memory_of, tensor_digest
from unbroken.errors import Refused
from unbroken.numerics.aliases import Alias, Aliases, contents, memory_address
from unbroken.numerics.containers import (
    Unsavable,
    from_plain,
    is_record,
    is_users_class,
    references_to,
    to_plain,
    with_records,
)
from unbroken.numerics.optimizer_owners import far_owners, near_owners, own_items, within
from unbroken.numerics.state import SCALARS, State, can_flatten, flatten, unflatten

Key = tuple[int, str]
"""The place of an attribute's owner, and the attribute's name."""
FAR = ".@far"
"""Is in the name of each tensor of a far attribute. After a label in `unsaved`, it makes that attribute a far one."""
REMADE, CARRIED = ".@remade", ".@carried"
"""After a label in `unsaved`: in some layer each update makes that attribute anew, or needs its last value."""
EVERYTHING = "*"
_MISSING = Unsavable()
_PATH = re.compile(r"^[/~.]|\.\./|\.(py|pyc|pth|sh|so)$")
"""Such a string is never saved or restored. A writer of the store could choose the file that an optimizer logs to."""
_GENERATORS = (torch.Generator, numpy.random.Generator, numpy.random.RandomState, random.Random)
_SMALL, _LONG, _LOOKED_AT = 64, 10_000, 200
"""The elements of a small tensor and of a long list, and how much of a library's object a fingerprint looks at."""
_LOG = 100
"""The entries of a long log."""


class OptimizerAttributes:
    """The attributes of one layer state's optimizers and parameters, and of all that those hold."""

    def __init__(self, optimizers: Sequence[Optimizer], parameters: Sequence[Tensor], unsaved: Container[str]) -> None:
        """`unsaved` has the labels of attributes that the preflight found to change to no effect, as a timer does."""
        self.changed: set[Key] = set()
        """Those that an update has changed so far, even if a later one changed them back."""
        self.restores_copies = False
        """For the preflight: restore near attributes as the earlier version did, without their aliases."""
        self._counts: set[Key] | None = None
        """None before the first update."""
        self._is_complete = True
        """False if the state comes from a checkpoint of the earlier version."""
        self._optimizers, self._parameters, self._unsaved = optimizers, parameters, unsaved
        sizes = [parameter.numel() for parameter in parameters]
        self._sizes = {*sizes, sum(sizes)} - {1}
        near = near_owners(optimizers)
        self._owners, self._near = dict(enumerate(near)) | far_owners(near, parameters), len(near)
        self._watched = [place for place in self._owners if not self._is_left_out(place)]
        self._referable = {
            f"owner {place}": self._owners[place].itself
            for place in self._watched
            if not isinstance(self._owners[place].itself, FunctionType | partial | CellType)
        }
        """No checkpoint may choose a function."""
        values = self._values(self._watched)
        values = {k: v for k, v in values.items() if self.label(k) not in unsaved and not self._data_sets(k, v)}
        kept = {id(one): one for one in (*self._fixed().values(), *self._state_roots().values())}
        kept = {key: one for key, one in kept.items() if type(one) not in SCALARS} | references_to(parameters)
        self._initial = {key: (value, to_plain(value, kept)) for key, value in values.items()}
        self._aliases = Aliases(self._roots(values), self._fixed())
        self._take_stock()

    def label(self, key: Key) -> str:
        return f"{self._owners[key[0]].name}.{key[1]}"

    def namespace(self, key: Key) -> MutableMapping[str, Any]:
        return self._owners[key[0]].attributes

    def has_same_owner(self, other: "OptimizerAttributes", key: Key) -> bool:
        return self._owners[key[0]].itself is other._owners[key[0]].itself

    def knows(self, held: object) -> bool:
        """Whether the job made it together with the optimizer."""
        return any(owner.itself is held for owner in self._owners.values())

    def saved(self) -> list[Key]:
        return sorted(key for key in self.changed if self.label(key) not in self._unsaved)

    def saved_values(self) -> list[Any]:
        return [self.namespace(key).get(key[1]) for key in self.saved() if self.can_save(key)]

    def can_save(self, key: Key) -> bool:
        return can_flatten(_without_path(to_plain(self.namespace(key).get(key[1]), self._stand_ins())))

    def weight_copies(self, value: object, most: int = 2000, skip: Container[int] = ()) -> list[Tensor]:
        """The tensors within `value` that have the size of a weight, or of all, and memory of their own."""
        if not (tensors := [one for one in within(value, most=most, skip=skip) if isinstance(one, Tensor)]):
            return []
        saved = {0, *map(memory_address, within([*self._parameters, *self._state_roots().values()]))}
        return [t for t in tensors if t.numel() in self._sizes and memory_address(t) not in saved]

    def fingerprints(self, skipped: Container[Key] = ()) -> dict[Key, object]:
        def look_into(unknown: object) -> object:
            # The object behind a bound method, for one, is an owner, and has fingerprints of its own.
            return [tensor_digest(tensor) for tensor in self.weight_copies(unknown, _LOOKED_AT, skip=stand_ins)]

        stand_ins = self._stand_ins()
        return {
            key: self._data_sets(key, value) or _fingerprint(to_plain(value, stand_ins), look_into)
            for key, value in self._values(self._watched).items()
            if key not in skipped
        }

    def _is_left_out(self, place: int) -> bool:
        """Whether it is far, and all layers share it. The preflight says so with the label of `EVERYTHING`."""
        labels = map(self.label, [(place, EVERYTHING), *self._values([place])])
        return place >= self._near and all(label in self._unsaved for label in labels)

    def _data_sets(self, key: Key, value: object) -> list[int]:
        """The lengths of the very long lists of objects in a far attribute. They are too slow to compare."""
        if key[0] < self._near or not isinstance(value, list | tuple | dict):
            return []
        long = [
            one for one in within(value, False, _SMALL) if isinstance(one, list | tuple | dict) and len(one) > _LONG
        ]
        return [len(one) for one in long if type(contents(one)[-1]) not in SCALARS]

    @contextmanager
    def watching(self, is_update: bool = True) -> Iterator[None]:
        """Wraps an update, or else a step of the `lr_scheduler`, which saves its own attributes."""
        # What is left out may be large, such as a data set in a closure. The preflight still asks about counts.
        values = self._values(self._watched)
        unsaved = {k for k, v in values.items() if self.label(k) in self._unsaved and type(v) is not int}
        before = self.fingerprints(skipped := self.changed | unsaved)
        yield
        after = self.fingerprints(skipped)
        keys = {key for key in {*before, *after} if before.get(key, _MISSING) != after.get(key, _MISSING)}
        if not is_update:
            keys = {k for k in keys if self.can_save(k) and not isinstance(self._owners[k[0]].itself, LRScheduler)}
        self.changed |= keys
        if self._counts is None:
            self._counts = {key for key in self.changed if key[0] < self._near and self._has_changed_by_one(key)}
        self._take_stock()

    def _has_changed_by_one(self, key: Key) -> bool:
        initial, now = self._initial[key][0] if key in self._initial else 0, self.namespace(key).get(key[1])
        return type(initial) is int and type(now) is int and abs(now - initial) == 1

    def _take_stock(self) -> None:
        """Notes the aliases and the far attributes as an update leaves them. A pass may keep a cache on a parameter."""
        keys, fixed = self.saved(), self._fixed()
        values = {key: self.namespace(key)[key[1]] for key in keys if key[1] in self.namespace(key)}
        self._logs = {key: one for key, one in values.items() if key[0] >= self._near and _is_long_log(one)}
        self._others = values = {key: one for key, one in values.items() if key not in self._logs}
        keys = [key for key in keys if key not in self._logs]
        found = self._aliases.find(self._roots(values), fixed)
        self._found = [alias for alias, _ in found]
        self._far: dict[Key, Any] = {}
        stand_ins, shared = self._stand_ins() if keys else {}, dict[str, dict[int, object]]()
        for alias, one in found if keys else ():
            if is_record(one) and id(one) not in stand_ins:
                continue  # Each place gets a copy, since the first may be in a log that cannot be saved.
            if alias.kind == "view" or (alias.kind == "same" and alias.source[0] != alias.path[0]):
                shared.setdefault(alias.path[0], {})[id(one)] = stand_ins.get(id(one), f"@{alias.path}")
        for key in keys:
            own = shared.get(_root(key), {})
            refers = any(isinstance(stand_ins.get(one), str) for one in own)
            if key[0] >= self._near or refers or self.label(key) + FAR in self._unsaved:
                self._far[key] = _with_small_copies(to_plain([values[key]] if key in values else [], stand_ins | own))

    def _aliases_of_logs(self) -> list[Alias]:
        logs = {_root(key): log for key, log in self._logs.items()}
        found = self._aliases.find(self._roots(self._others) | logs, self._fixed()) if logs else []
        return [one for one, _ in found if one.path[0] in logs or (one.kind == "view" and one.source[0] in logs)]

    def record(self, name: str, tensors: State, owner: str, logs: bool) -> tuple[list[Any] | None, dict[str, Any]]:
        """The counts, if it has updated, and the notes, as JSON. Tensors go into `tensors`. `owner` is for messages.

        Without `logs` the notes are incomplete, which does for a hash.
        """
        keys, record, small = [k for k in self.saved() if logs or k not in self._logs], list[Any](), dict[str, Any]()
        stand_ins = self._stand_ins() if keys else {}
        for key in keys:
            held = [self.namespace(key)[key[1]]] if key[1] in self.namespace(key) else []  # It may have been deleted.
            plain, own = self._far[key] if key in self._far else to_plain(held, stand_ins), State()
            if self._replaces_path(key, held):
                continue
            if not can_flatten(plain):
                plain = with_records(plain)
            try:
                flat = flatten(_without_path(plain), f"{name}{FAR * (key in self._far)}.{key[0]}.{key[1]}", own)
            except Refused:
                if key[0] >= self._near and not _may_act(plain):
                    continue  # A file, a path, a progress bar or a log.
                raise Refused(
                    f"The optimizer of {owner} cannot be made exact: its update changes the attribute "
                    f"{self.label(key)}, which cannot be saved, so a checkpoint would lose it. Keep only tensors, "
                    "numbers, strings other than paths, and lists or dictionaries of them there, make helper objects "
                    "together with the optimizer, and draw from the global generators."
                ) from None
            if key in self._far and not self._is_complete and not self._is_remade(key) and self.weight_copies(plain):
                elsewhere = set(map(memory_address, tensors.values()))  # A parameter may refer to its layer's buffer.
                if any(memory_address(copy) not in elsewhere for copy in self.weight_copies(held)):
                    raise self._lost(key)
            record.append([*key, flat])
            for part, tensor in own.items():
                is_note = 0 < tensor.numel() <= _LONG and tensor.numel() not in self._sizes
                if key in self._logs or (key in self._far and is_note):
                    small[part] = _as_text(tensor) if logs else None
                else:
                    tensors[part] = tensor
        counts = self._counts or ()
        notes = [one for one in record if tuple(one[:2]) not in counts]
        hashed = None if self._counts is None else [one for one in record if tuple(one[:2]) in counts]
        far = [_root(key) for key in (*self._far, *self._logs)]
        aliases = self._found + self._aliases_of_logs() if logs else []
        rest = {"aliases": aliases, "far": far, "small": small, "complete": self._is_complete}
        return hashed, {"attributes": notes} | rest

    def restore(self, counts: list[Any] | None, notes: Any, tensors: State, device: torch.device) -> None:
        """Call it once `state` has been restored."""
        if isinstance(notes, list):  # The earlier version's.
            notes = {"attributes": notes, "aliases": [], "far": [], "small": {}, "complete": counts is None}
        tensors = tensors | {name: _from_text(*text) for name, text in notes["small"].items()}
        record, self._is_complete = [*(counts or ()), *notes["attributes"]], notes["complete"]
        record = [one for one in record if one[0] in self._watched]  # A hook that only logs may have been removed.
        self._counts = None if counts is None else {(place, name) for place, name, _ in counts}
        keys = {(place, name) for place, name, _ in record}
        for key in () if self._is_complete else keys & self._initial.keys():
            stepped = {id(one) for optimizer in self._optimizers for g in optimizer.param_groups for one in g["params"]}
            if any(id(copy) in stepped for copy in self.weight_copies(self._initial[key][0])):
                raise self._lost(key)  # A held optimizer has stepped them, and its state is gone.
        undone = set(self.saved()) - keys  # The record is an earlier state.
        values = {key: from_plain(self._initial[key][1], self._parameters) for key in undone if key in self._initial}
        initial = set(map(_root, values))
        aliases = [alias for alias in self._aliases.initial if alias.path[0] in initial]
        aliases += [Alias(*one) for one in notes["aliases"] if not self.restores_copies or one[0][0] in notes["far"]]
        for place, name, held in record:
            made = from_plain(plain := unflatten(held, tensors, device), self._parameters)
            if _holds_path(plain) or _holds_path(made) or self._replaces_path((place, name), made):
                raise Refused(f"The checkpoint sets an optimizer's {name!r} to a path, which Unbroken never saves.")
            for value in made:
                values[place, name] = value
        self._aliases.restore(roots := self._roots(values), self._fixed(), aliases)
        for name, (state, entry) in self._state_entries().items():
            state[entry] = roots[name]
        for key in sorted(keys | undone):
            present = self.namespace(key).pop(key[1], None)
            if key in values:
                self._set(key, roots[_root(key)], like=present)
        self.changed = keys
        self._take_stock()

    def forget(self, key: Key) -> bool:
        """For the preflight: takes the tensors out of an attribute. Returns whether that was possible."""
        self.namespace(key).pop(key[1], None)
        if key[1] in self.namespace(key):
            return False
        if key in self._initial and not any(isinstance(one, Tensor) for one in within(self._initial[key][1])):
            self.namespace(key)[key[1]] = from_plain(self._initial[key][1], self._parameters)
        return True

    def far_tensors(self) -> list[Key]:
        """The far attributes that have changed and hold a tensor."""
        return [key for key, plain in self._far.items() if any(isinstance(one, Tensor) for one in within(plain))]

    def _replaces_path(self, key: Key, held: Iterable[object]) -> bool:
        """Whether a far attribute that began as a path is to hold a string, which may be a relative path."""
        initial = self._initial[key][0] if key[0] >= self._near and key in self._initial else None
        was_path = isinstance(initial, os.PathLike) or (isinstance(initial, str) and _holds_path(initial))
        return was_path and any(isinstance(value, str) for value in held)

    def _is_remade(self, key: Key) -> bool:
        return self.label(key) + REMADE in self._unsaved and self.label(key) + CARRIED not in self._unsaved

    def _lost(self, key: Key) -> Refused:
        return Refused(
            f"The run cannot go on exactly: its optimizer keeps tensors in {self.label(key)}, and the checkpoint that "
            "it resumed from was written by an earlier version of Unbroken, which did not save all of their state. "
            "Export the weights, and begin a new run."
        )

    def _set(self, key: Key, value: Any, like: Any) -> None:
        if isinstance(like, dict) and type(value) is dict and type(like) is not dict:
            like.clear()  # Only the job can make such a class, as a defaultdict with a function of its own.
            like.update(value)
            value = like
        self.namespace(key)[key[1]] = value

    def current(self) -> dict[Key, Any]:
        return self._values(self._owners)

    def _values(self, places: Iterable[int]) -> dict[Key, Any]:
        return {(place, name): value for place in places for name, value in own_items(self._owners[place])}

    def _state_entries(self) -> dict[str, tuple[dict[Any, Any], Any]]:
        """Each entry that optimizer_state.py saves of a `state`, as the dictionary and the key, by a name."""
        places = {id(parameter): place for place, parameter in enumerate(self._parameters)}
        entries = {
            f"state {number} {places.get(id(key), key)!r}{'p' * (id(key) in places)}": (optimizer.state, key)
            for number, optimizer in enumerate(self._optimizers)
            for key in optimizer.state
            if id(key) in places or not isinstance(key, Tensor)
        }
        return dict(sorted(entries.items()))

    def _state_roots(self) -> dict[str, Any]:
        return {name: state[key] for name, (state, key) in self._state_entries().items()}

    def _roots(self, values: Mapping[Key, object]) -> dict[str, Any]:
        return self._state_roots() | {_root(key): values[key] for key in sorted(values)}

    def _fixed(self) -> dict[str, object]:
        """The objects that are saved elsewhere, and that an attribute may refer to."""
        fixed: dict[str, object] = {f"parameter {place}": one for place, one in enumerate(self._parameters)}
        fixed |= self._referable
        for number, optimizer in enumerate(self._optimizers):
            fixed |= {f"states {number}": optimizer.state, f"groups {number}": optimizer.param_groups}
            for place, group in enumerate(optimizer.param_groups):
                fixed |= {f"group {number} {place}": group, f"members {number} {place}": group["params"]}
        return fixed

    def _stand_ins(self) -> dict[int, object]:
        """What is saved elsewhere is not looked into. Its name stands for it, until the aliases are restored."""
        states = {name: value for name, value in self._state_roots().items() if isinstance(value, dict)}
        names: dict[int, object] = {id(one): f"@{name}" for name, one in (states | self._fixed()).items()}
        return names | references_to(self._parameters)


def _root(key: Key) -> str:
    return f"{key[0]}.{key[1]}"


def _is_long_log(value: object) -> bool:
    """Whether it has many entries, or is a dictionary of such lists, and the first and last hold no large tensor."""
    is_table = isinstance(value, dict) and len(value) <= _LOG
    logs: list[Any] = list(value.values()) if isinstance(value, dict) and is_table else [value]
    if not all(isinstance(log, list | deque | dict) for log in logs) or all(len(log) <= _LOG for log in logs):
        return False
    entries = [log.values() if isinstance(log, dict) else log for log in logs if log]
    ends = [next(end(one)) for one in entries for end in (iter, reversed)]
    tensors = [one for one in within(ends, objects=False) if isinstance(one, Tensor)]
    return all(one.numel() <= _SMALL or isinstance(one, torch.nn.Parameter) for one in tensors)


def _may_act(plain: list[object]) -> bool:
    """Whether an attribute's value is a helper, or holds a tensor or a generator."""
    is_helper = any(is_users_class(type(value)) and type(value) is not Unsavable for value in plain)
    return is_helper or any(isinstance(found, (Tensor, *_GENERATORS)) for found in within(plain))


def _as_text(tensor: Tensor) -> list[Any]:
    return [flatten(tensor.dtype, "", {}), tensor.shape, bytes(memory_of(tensor.cpu().contiguous())).hex()]


def _from_text(dtype: Any, shape: list[int], text: str) -> Tensor:
    if not text:
        return torch.empty(shape, dtype=unflatten(dtype, {}, torch.device("cpu")))
    data = torch.frombuffer(bytearray.fromhex(text), dtype=torch.uint8)
    return data.view(unflatten(dtype, {}, data.device)).reshape(shape)


def _with_small_copies(plain: Any) -> Any:
    """A pass may go on to change a small tensor, such as a count of tokens."""
    match plain:
        case Tensor() if plain.numel() <= _SMALL:
            return plain.detach().clone()
        case list() | tuple() if not set(map(type, plain)) <= SCALARS:
            return type(plain)(map(_with_small_copies, plain))
        case dict():
            return {key: _with_small_copies(item) for key, item in plain.items()}
    return plain


def _holds_path(plain: object) -> bool:
    if isinstance(plain, dict | list | tuple | deque | set | frozenset):
        items = plain.values() if isinstance(plain, dict) else plain
        return not set(map(type, items)) <= {int, float} and any(map(_holds_path, items))
    return isinstance(plain, str) and _PATH.search(plain) is not None


def _without_path(plain: object) -> object:
    return Unsavable() if _holds_path(plain) else plain


def _fingerprint(plain: Any, look_into: Callable[[object], object]) -> object:
    """Equal for equal values. Any other object counts by its class and by `look_into`."""
    match plain:
        case _ if type(plain) in SCALARS or isinstance(plain, int | float | str | torch.dtype):
            return repr(plain)  # As text, NaN equals itself, and 1 differs from 1.0.
        case list() | tuple():
            return [_fingerprint(item, look_into) for item in plain]
        case Mapping():
            return [(_fingerprint(key, look_into), _fingerprint(one, look_into)) for key, one in plain.items()]
        case Tensor() if can_flatten(plain):
            tensors: State = {}
            flatten(plain, "", tensors)
            return plain.dtype, plain.shape, [tensor_digest(tensor) for tensor in tensors.values()]
        case torch.Generator():
            return tensor_digest(plain.get_state())
        case numpy.random.Generator():
            return repr(plain.bit_generator.state)
        case numpy.random.RandomState():
            return _fingerprint(to_plain(plain.get_state(), {}), look_into)
        case random.Random() if not isinstance(plain, random.SystemRandom):
            return plain.getstate()
    return type(plain).__qualname__, look_into(plain)

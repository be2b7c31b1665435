"""Keeps what a layer or the loss has cached in a data set's own object out of that object's hash.

Such an object comes again in the next epoch or evaluation, with a cache that depends on what this process has computed.
What the data set would also write there in a new process is data. It is told apart by a load with the caches emptied.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from typing import Any, NamedTuple

from unbroken.errors import CallRaised

Key = tuple[int | str, ...]
"""Names a micro-batch: its step or "held-out", and its number."""
_State = dict[Any, object]


class _Attributes(NamedTuple):
    has_state: bool
    names: frozenset[object]
    unset: frozenset[object]
    """The private ones that are None."""
    empty: frozenset[object]
    """The private ones that are empty dictionaries."""

    def filled_in(self, state: _State) -> _State:
        """The attributes that have been added or set since."""
        return {
            name: value
            for name, value in state.items()
            if name not in self.names
            or (name in self.unset and value is not None)
            or (name in self.empty and (not isinstance(value, dict) or value))
        }

    def reset(self, state: _State, names: Iterable[object]) -> _State:
        for name in names:
            if name in self.names:
                state[name] = None if name in self.unset else {}
            else:
                del state[name]
        return state


class _FirstLoad(NamedTuple):
    owner: weakref.ref[object]
    attributes: _Attributes
    key: Key


class _Filled(NamedTuple):
    owner: object
    first: _FirstLoad
    values: _State


_first_loads: dict[int, _FirstLoad] = {}
"""By `id`, for each living object that this process has hashed."""


class Caches:
    def __init__(self) -> None:
        self.filled: dict[int, _Filled] = {}
        """By `id`, the objects that `without` has left attributes out of."""
        self.marks: set[str] = set()
        """The attributes that `without` has left out although the data set wrote them."""
        self._emptied: set[int] = set()
        self._marks_rereads: dict[tuple[type, object], bool] = {}
        """For each attribute, whether the data set fills it only because it has read the example before."""

    def without(self, key: Key, owner: object, state: object) -> object:
        """`state`, which `pickle` would store for `owner`, without what has been filled in since its first load."""
        if state is not None and type(state) is not dict:
            return state
        if id(owner) not in _first_loads:
            with suppress(TypeError):  # It takes no weak reference.
                reference = weakref.ref(owner, partial(_first_loads.pop, id(owner)))
                _first_loads[id(owner)] = _FirstLoad(reference, _attributes_of(state), key)
            return state
        if state is None:
            return None
        attributes, own = (first := _first_loads[id(owner)]).attributes, getattr(owner, "__dict__", {})
        filled = attributes.filled_in(state)
        if id(owner) in self._emptied:
            hidden = {name for name in filled if self._marks_rereads.get((type(owner), name), True)}
            self.marks |= {f"{type(owner).__name__}.{name}" for name in hidden}
        else:
            hidden = filled.keys() | attributes.unset | attributes.empty
            if filled and all(name in own and own[name] is value for name, value in filled.items()):
                self.filled[id(owner)] = _Filled(owner, first, filled)
        return attributes.reset(dict(state), hidden) or ({} if attributes.has_state else None)

    def without_marks(self, owner: object, state: object) -> object:
        """`state` itself, or a copy without what the data set has written there and the hash leaves out."""
        if type(state) is not dict or not (first := _first_loads.get(id(owner))):
            return state
        marks = [name for name in first.attributes.filled_in(state) if self._marks_rereads.get((type(owner), name))]
        return first.attributes.reset(dict(state), marks) if marks else state

    def learn(self, load: Callable[[Key], object]) -> bool:
        """For each new kind of attribute in `filled`, repeats the load that first left it out. False if none is new."""
        known = len(self._marks_rereads)
        for filled in list(self.filled.values()):
            if kinds := {(type(filled.owner), name) for name in filled.values} - self._marks_rereads.keys():
                again = filled.values
                with self.emptied([filled]), suppress(CallRaised):
                    load(filled.first.key)
                    again = filled.first.attributes.filled_in(vars(filled.owner))
                self._marks_rereads |= {kind: kind[1] in again for kind in kinds}
        return len(self._marks_rereads) > known

    @contextmanager
    def emptied(self, objects: Iterable[_Filled]) -> Iterator[None]:
        """Makes the objects as they were at first. What the data set writes to them meanwhile is hashed."""
        before = [(filled, dict(vars(filled.owner))) for filled in objects]
        self._emptied = {id(filled.owner) for filled, _ in before}
        for filled, state in before:
            filled.first.attributes.reset(vars(filled.owner), filled.values.keys() & state.keys())
        try:
            yield
        finally:
            self._emptied = set()
            for filled, state in before:
                vars(filled.owner).update(state)


def _attributes_of(state: _State | None) -> _Attributes:
    private = [(name, value) for name, value in (state or {}).items() if str(name).startswith("_")]
    unset = frozenset(name for name, value in private if value is None)
    empty = frozenset(name for name, value in private if isinstance(value, dict) and not value)
    return _shared(_Attributes(state is not None, frozenset(state or ()), unset, empty))


@lru_cache
def _shared(attributes: _Attributes) -> _Attributes:
    """One copy serves all of a data set's objects."""
    return attributes

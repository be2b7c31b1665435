"""Keeps what a layer or the loss has cached in a data set's own object out of that object's hash.

Such an object comes again in the next epoch or evaluation, with a cache that depends on what this process has computed.
"""

import weakref
from contextlib import suppress
from functools import lru_cache, partial
from typing import NamedTuple


class _Attributes(NamedTuple):
    names: frozenset[object]
    unset: frozenset[object]
    """The private ones that are None."""
    empty: frozenset[object]
    """The private ones that are empty dictionaries."""


_first_seen: dict[int, tuple[weakref.ref[object], _Attributes | None]] = {}
"""By `id`, for each living object that this process has hashed. None if it had no attributes."""


def without_caches(owner: object, state: object) -> object:
    """`state`, which `pickle` would store for `owner`, without what has been filled in since its first load."""
    if state is not None and type(state) is not dict:
        return state
    if id(owner) not in _first_seen:
        with suppress(TypeError):  # It takes no weak reference.
            reference = weakref.ref(owner, partial(_first_seen.pop, id(owner)))
            _first_seen[id(owner)] = reference, None if state is None else _attributes_of(state)
        return state
    if (first := _first_seen[id(owner)][1]) is None or state is None:
        return None
    kept = {name: value for name, value in state.items() if name in first.names}
    return kept | dict.fromkeys(first.unset) | {name: {} for name in first.empty}


def _attributes_of(state: dict[object, object]) -> _Attributes:
    private = [(name, value) for name, value in state.items() if str(name).startswith("_")]
    unset = frozenset(name for name, value in private if value is None)
    empty = frozenset(name for name, value in private if isinstance(value, dict) and not value)
    return _shared(_Attributes(frozenset(state), unset, empty))


@lru_cache
def _shared(attributes: _Attributes) -> _Attributes:
    """One copy serves all of a data set's objects."""
    return attributes

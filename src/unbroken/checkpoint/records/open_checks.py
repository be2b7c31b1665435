"""The open spot checks that the latest clean-up allowed for (coordinator/open_checks.py).

The files outlive a restart of the run. One that is damaged may have named any checkpoint, so the oldest is then kept,
which is safe for every check that any checkpoint is safe for.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress

import msgspec

from unbroken import strict_json
from unbroken.checkpoint.retention import reserve_for
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import OpenChecks
from unbroken.errors import Damaged

_PATH, _LARGEST = "open-checks.json", 16 << 20
_RESERVE = "reserve.json"
_UNREADABLE = Damaged, msgspec.DecodeError, ValueError, RecursionError
_UNKNOWN = -1
"""In place of the step at which a check was due."""


def read_open_checks(store: Store) -> tuple[OpenChecks, ...]:
    """A damaged file gives a check of an unknown step, from a host that has long been silent."""
    with suppress(*_UNREADABLE):
        data = store.get(_PATH, _LARGEST)
        return () if data is None else msgspec.json.decode(data, type=tuple[OpenChecks, ...])
    return (OpenChecks("", _UNKNOWN, 0.0),)


def write_open_checks(store: Store, entries: tuple[OpenChecks, ...]) -> bool:
    """False on failure. A full store must be cleaned up all the same, by what the coordinator remembers."""
    with suppress(StoreError):
        store.put(_PATH, strict_json.encode(entries))
        return True
    return False


def read_reserve(store: Store, saved: Sequence[int] = (), given_up: Collection[int] = ()) -> int:
    """The step of the checkpoint that is kept for the hosts that never answered, or 0."""
    if _UNKNOWN in given_up or (known := _stored_reserve(store)) is None:
        return min(saved, default=0)
    return reserve_for(saved, given_up, known)


def choose_reserve(store: Store, saved: Sequence[int], given_up: Collection[int]) -> None:
    if (reserve := read_reserve(store, saved, given_up)) != _stored_reserve(store):
        with suppress(StoreError):
            store.put(_RESERVE, strict_json.encode(reserve))


def _stored_reserve(store: Store) -> int | None:
    with suppress(*_UNREADABLE):
        data = store.get(_RESERVE, _LARGEST)
        return 0 if data is None else msgspec.json.decode(data, type=int)
    return None

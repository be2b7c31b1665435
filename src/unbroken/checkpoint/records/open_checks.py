"""The open spot checks that the latest clean-up allowed for (coordinator/open_checks.py).

The file outlives a restart of the run. It is only a hint: without it, a finding's advice may be older than need be, but
is never unsound.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec

from unbroken.checkpoint.retention import reserve_for
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import OpenChecks
from unbroken.errors import Damaged

_PATH, _LARGEST = "open-checks.json", 16 << 20
_RESERVE = "reserve.json"


def read_open_checks(store: Store) -> tuple[OpenChecks, ...]:
    with suppress(Damaged, msgspec.DecodeError, ValueError, RecursionError):
        return msgspec.json.decode(store.get(_PATH, _LARGEST) or b"[]", type=tuple[OpenChecks, ...])
    return ()


def write_open_checks(store: Store, entries: tuple[OpenChecks, ...]) -> bool:
    """False on failure. A full store must be cleaned up all the same."""
    with suppress(StoreError):
        store.put(_PATH, msgspec.json.encode(entries))
        return True
    return False


def read_reserve(store: Store) -> int:
    """The step of the checkpoint that is kept for the hosts that never answered, or 0."""
    with suppress(Damaged, msgspec.DecodeError, ValueError, RecursionError):
        return msgspec.json.decode(store.get(_RESERVE, _LARGEST) or b"0", type=int)
    return 0


def choose_reserve(store: Store, saved: Sequence[int], given_up: Iterable[int]) -> None:
    known = read_reserve(store)
    if (reserve := reserve_for(saved, given_up, known)) != known:
        with suppress(StoreError):
            store.put(_RESERVE, msgspec.json.encode(reserve))

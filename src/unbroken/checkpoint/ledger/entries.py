"""The ledger's files, and how they are read.

`ledger/000000001.json` and so on are the entries. Each has the hash of the one before it, and is never changed or
deleted. `ledger/snapshot.json` has the state after some recent entry, so a reader needs four requests however long the
ledger is. It is written only once that entry is durable, so it also shows if the last entry has been lost. A write
that arrives late may set the snapshot back, which costs a reader one request for each entry that follows. Every
hundredth entry has the state too, so that a lost snapshot costs no more than a listing and a hundred requests.

Entries are read by name, since a network mount may list from a stale cache.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from unbroken import strict_json
from unbroken.checkpoint.ledger import older_entries, older_formats
from unbroken.checkpoint.ledger.changes import Change
from unbroken.checkpoint.ledger.state import Forbidden, Head, LedgerState, apply
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged, LedgerLost, Refused
from unbroken.numerics.digests import digest

T = TypeVar("T")

FOLDER, SNAPSHOT = "ledger", "ledger/snapshot.json"
LARGEST = 64 << 20
BASE_EVERY = 100
VERSION = 1
_SEALED = re.compile(rb'\{"hash":"([0-9a-f]{32})","body":(.*)\}\n', re.DOTALL)
_FENCE, _EARLIER_FENCE = b'{"previous":null,"head":null,', b'{"head":null,"previous":null,'
"""Each record begins so. Versions up to 0.4.0 would ignore the fields that they do not know, and write a snapshot
without them. But they cannot decode these two, and so tell their user to upgrade. Later versions need no other fence,
since this one refuses any field that it does not know."""
_IF_COVERED = "The run does not need that entry, and can go on. Delete nothing, and put the file back if you can."


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    number: int
    previous: str
    """The hash of the entry before."""
    changes: tuple[Change, ...]
    base: LedgerState | None = None
    """The state that the changes start from. Entry 1 has it if the run began in an older format."""
    version: int = 0
    """Of the rules by which the changes are applied."""


def entry_path(number: int) -> str:
    return f"{FOLDER}/{number:09}.json"


def seal(record: Entry | LedgerState) -> tuple[str, bytes]:
    """The record's hash, and the contents of its file."""
    body = _FENCE + strict_json.encode(record)[1:]
    return digest(body), b'{"hash":"%s","body":%s}\n' % (digest(body).encode(), body)


def hash_of(data: bytes | None) -> str | None:
    """The hash of the record in a file. None if there is no file, or if it does not match its hash."""
    found = _SEALED.fullmatch(data or b"")
    return found[1].decode() if found and digest(found[2]) == found[1].decode() else None


def after(state: LedgerState, entry: Entry, entry_hash: str) -> LedgerState:
    state = entry.base or state
    for change in entry.changes:
        state = apply(state, change) if entry.version else older_entries.apply(state, change)
    return replace(state, head=Head(entry.number, entry_hash))


def read(store: Store, with_history: bool = False) -> LedgerState:
    """The run's present state. Raises `Damaged` if an entry that it depends on is missing or damaged.

    A run that has no ledger yet is read in its older format. Only there does `with_history` matter.
    """
    if (state := _read_entries(store)).head.number:
        return state
    try:
        state = older_formats.read(store, with_history)
    except Damaged:
        if store.get(entry_path(1), LARGEST) is None:
            raise
    # If a host has begun the ledger meanwhile, it may have changed the files that were just read.
    return state if store.get(entry_path(1), LARGEST) is None else _read_entries(store)


def _read_entries(store: Store) -> LedgerState:
    snapshot = read_snapshot(store)
    if snapshot and (data := store.get(entry_path(snapshot.head.number), LARGEST)) is None:
        raise _damaged(snapshot.head.number, "is missing")
    # The snapshot stands in for an entry that is damaged. But one that is sound and differs shows that the snapshot is
    # a late write, from before a backup or another run took this place.
    if snapshot and hash_of(data) in (None, snapshot.head.hash):
        return catch_up(store, snapshot)
    return replay(store, from_last_base=True)


def read_snapshot(store: Store) -> LedgerState | None:
    """None if it is missing or damaged, since the entries can replace it."""
    with suppress(Damaged):
        return _decode(store.get(SNAPSHOT, LARGEST), LedgerState, 0)[1]
    return None


def replay(store: Store, from_last_base: bool = False) -> LedgerState:
    """Reads the entries without the snapshot."""
    last = max(_listed(store), default=0)  # Listed first, so that an entry which is appended meanwhile is no gap.
    state = LedgerState()
    if from_last_base and (number := last - last % BASE_EVERY):
        state = _decode(store.get(entry_path(number), LARGEST), Entry, number)[1].base or state
    state = catch_up(store, state)
    if state.head.number < last:
        raise _damaged(state.head.number + 1, "is missing")
    return state


def catch_up(store: Store, state: LedgerState) -> LedgerState:
    """Applies the entries that follow `state`."""
    for later in _states_after(store, state):
        state = later
    return state


def last_readable(store: Store) -> LedgerState:
    """The state before the first entry that is missing or damaged, unless the snapshot has a later one."""
    state = read_snapshot(store) or LedgerState()
    with suppress(Damaged):
        for later in _states_after(store, state):
            state = later
    return state


def _states_after(store: Store, state: LedgerState) -> Iterator[LedgerState]:
    while True:
        number = state.head.number + 1
        if (data := store.get(entry_path(number), LARGEST)) is None:
            if store.get(entry_path(number + 1), LARGEST) is None:
                return
            if (data := store.get(entry_path(number), LARGEST)) is None:  # Both may have been appended just now.
                raise _damaged(number, "is missing")
        entry_hash, entry = _decode(data, Entry, number)
        if (entry.number, entry.previous) != (number, state.head.hash):
            raise _damaged(number, "does not follow from the entry before it, so it is of another copy of the run")
        try:
            state = after(state, entry, entry_hash)
        except Forbidden as rule:
            raise _damaged(number, f"breaks the rule that {rule}") from None
        yield state


def has_entry(store: Store, head: Head) -> bool:
    """False if the store lacks this entry, or has another in its place: it is an older copy, or another run."""
    if head.number == 0:
        return True
    if (data := store.get(entry_path(head.number), LARGEST)) is None:
        return False
    return hash_of(data) in (None, head.hash)


def problems(store: Store) -> Iterator[str]:
    """For `verify`. It also finds damage to the old entries, which no other reader needs while there is a snapshot."""
    snapshot = read_snapshot(store)
    if snapshot is None and store.get(SNAPSHOT, LARGEST) is not None and read_snapshot(store) is None:
        yield f"{SNAPSHOT} does not match its checksum. The entries stand in for it"
    try:
        _read_entries(store)
    except Damaged as error:
        yield str(error)
        return
    try:
        replay(store)
    except Damaged as error:
        yield f"{error.loss} {_IF_COVERED}" if isinstance(error, LedgerLost) else str(error)


def _decode(data: bytes | None, kind: type[T], number: int) -> tuple[str, T]:
    if data is None:
        raise _damaged(number, "is missing")
    if (found := hash_of(data)) is None:
        raise _damaged(number, "does not match its checksum")
    body = data[data.index(b"{", 1) : -2]
    if body.startswith((_FENCE, _EARLIER_FENCE)):
        body = b"{" + body[len(_FENCE) :]
    with suppress(msgspec.DecodeError, ValueError, RecursionError):
        record = msgspec.json.decode(body, type=kind)
        has_later_rules = isinstance(record, Entry) and record.version > VERSION
        if not (has_later_rules or _has_unknown_field(msgspec.json.decode(body), record)):
            return found, record
    path = entry_path(number) if number else SNAPSHOT
    raise Refused(f"{path} was written by a later version of Unbroken. Upgrade this host.")


def _has_unknown_field(written: object, decoded: object) -> bool:
    """Records also hold events and other structs, which must take unknown fields when they come from elsewhere."""
    if isinstance(written, dict) and isinstance(decoded, msgspec.Struct):
        known = dict(zip(decoded.__struct_encode_fields__, msgspec.structs.astuple(decoded), strict=True))
        names = written.keys() - {decoded.__struct_config__.tag_field}
        return any(name not in known or _has_unknown_field(written[name], known[name]) for name in names)
    if isinstance(written, list) and isinstance(decoded, tuple):
        return any(map(_has_unknown_field, written, decoded))
    return False


def _listed(store: Store) -> list[int]:
    names = (re.fullmatch(rf"{FOLDER}/(\d{{9}})\.json", path) for path in store.list(FOLDER))
    return [int(name[1]) for name in names if name]


def _damaged(number: int, problem: str) -> LedgerLost:
    return LedgerLost(f"The run's ledger is damaged: {entry_path(number)} {problem}.")


class StandIn:
    """Shows a store to a reader as if its ledger had one entry, with this `state`. Nothing can be written."""

    def __init__(self, store: Store, state: LedgerState) -> None:
        self._store, self._entry = store, seal(Entry(1, "", (), state, VERSION))[1]

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        if path.startswith(f"{FOLDER}/"):
            return self._entry if path == entry_path(1) else None
        return self._store.get(path, limit)

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._store.get_part(path, size, start, stop)

    def list(self, prefix: str) -> list[str]:
        return [entry_path(1)] if prefix == FOLDER else self._store.list(prefix)

    def put(self, path: str, data: object) -> NoReturn:
        self.delete(path)

    create = put

    def delete(self, path: str, *more: str) -> NoReturn:
        raise Damaged(f"{path} cannot be changed, since the run's ledger is behind.")

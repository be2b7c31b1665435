"""Timelines, which tell what a run did before it went back with --from-save from what it has done since.

A run begins on timeline 0, and each --from-save that is obeyed begins the next, as a recovery does in PostgreSQL. So
does a backup that is resumed with --forget-run. The timeline is the highest digit of a generation (comm/messages.py).
So every command, etcd claim, shard and log names its timeline, and a later one's coordinator outranks all earlier ones.

A timeline begins with one atomic write, which creates the first log of its history, with a `started` event in it. That
write is the whole decision. From then on the newer checkpoints do not count, and the steps in doubt are retracted,
whether or not the writer lives to tidy up.
"""

import sys
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.base import Data
from unbroken.comm.messages import first_generation, first_term
from unbroken.errors import Damaged, WentBack
from unbroken.events import Evaluated, Event, Finished, Restored, Saved, Started, Stepped

Timelines = Sequence[Started]
"""The events that began timelines 1, 2 and so on. So its length is the number of the current timeline."""

_LARGEST = 1 << 20
_COPY = "timelines.json"
_UNREADABLE = msgspec.DecodeError, ValueError, RecursionError


def read(store: Store) -> list[Started]:
    """Asks for each record by name, since a network mount may list from a stale cache."""
    if (first := store.get(_path(1), _LARGEST)) is None:
        return []
    known = _read_copy(store, first) or [_decode(first, 1)]
    while (data := store.get(_path(len(known) + 1), _LARGEST)) is not None:
        known.append(_decode(data, len(known) + 1))
    return known


def keep_copy(store: Store, known: Timelines) -> None:
    """One file with all the records saves a read for each, and stands in for a damaged one. It may lag behind."""
    data = msgspec.json.encode(known)
    with suppress(Damaged):
        if store.get(_COPY, _LARGEST) == data:
            return
    store.put(_COPY, data)


def current(store: Store) -> int:
    return len(read(store))


def require_records(store: Store, term: int) -> None:
    """Raises if a coordinator has had a `term` of a timeline whose record is gone, so that `read` stops short of it."""
    if term >= first_term(following := current(store) + 1):
        raise Damaged(f"The run's record is damaged: {_path(following)} is missing. Put the file back.")


def begin(store: Store, start: Started) -> bool:
    """Begins the timeline that `start` names. Returns False if another host began it first."""
    data, path = msgspec.json.encode(start) + b"\n", _path(start.timeline)
    return store.create(path, data) or store.get(path, _LARGEST) == data


def reinstated(store: Store, timeline: int) -> dict[int, int]:
    """The checkpoints that `timeline` has brought back: for each timeline that wrote some, their highest step."""
    return _read_reinstated(store, timeline)[0]


def note_reinstated(store: Store, timeline: int, writer: int, step: int) -> None:
    """Call before a checkpoint counts again, so that a finding that is marked at any later time can reach it."""
    earlier, version = _read_reinstated(store, timeline)
    while step > earlier.get(writer, 0):
        # Each file is written once, or a write that arrives late could lower the step.
        if store.create(path := _reinstated_path(timeline, version), msgspec.json.encode({writer: step})):
            return
        earlier, version = _read_reinstated(store, timeline)
        if path == _reinstated_path(timeline, version):
            raise StoreError(f"{path} exists, but cannot be read yet.")


def is_abandoned(timelines: Timelines, timeline: int, step: int) -> bool:
    """Whether the run has gone back to before `step` since it was on `timeline`."""
    return any(later.from_step < step for later in timelines[timeline:])


def is_retracted(timelines: Timelines, timeline: int, step: int) -> bool:
    """Whether the `step` of `timeline` was abandoned because it was in doubt. It must never be used again."""
    return any(0 < later.retracts_from <= step for later in timelines[timeline:])


def stands(timelines: Timelines, timeline: int, event: Event) -> bool:
    """False for a retracted or discarded result of `timeline`, and for the report of an abandoned checkpoint."""
    if isinstance(event, Stepped | Evaluated | Restored | Finished):
        is_discarded = any(0 < later.discards_from <= event.step for later in timelines[timeline:])
        return not (is_discarded or is_retracted(timelines, timeline, event.step))
    return not (isinstance(event, Saved) and is_abandoned(timelines, timeline, event.step))


class Fenced:
    """The store as a coordinator of one timeline uses it: once a later timeline has begun, every write is refused.

    A store has no conditional delete, so a process that freezes just after the check still makes that one write.
    catalog.py is built to survive it.
    """

    def __init__(self, store: Store, timeline: int) -> None:
        self._store, self._timeline = store, timeline

    def check(self) -> None:
        if self._store.get(_path(self._timeline + 1), _LARGEST) is not None:
            raise WentBack

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._store.get(path, limit)

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._store.get_part(path, size, start, stop)

    def put(self, path: str, data: Data) -> bool | None:
        self.check()
        return self._store.put(path, data)

    def create(self, path: str, data: bytes) -> bool:
        self.check()
        return self._store.create(path, data)

    def delete(self, path: str) -> None:
        self.check()
        self._store.delete(path)

    def list(self, prefix: str) -> list[str]:
        return self._store.list(prefix)


def _read_copy(store: Store, first_record: bytes) -> list[Started]:
    """Empty if the copy is missing or damaged, or is a late write of another run that had this path."""
    copy: list[Started] = []
    with suppress(Damaged, *_UNREADABLE):
        copy = msgspec.json.decode(store.get(_COPY, _LARGEST) or b"", type=list[Started])
        if copy[:1] != [_decode(first_record, 1)]:
            return []
    return copy


def _decode(data: bytes, number: int) -> Started:
    try:
        return msgspec.json.decode(data, type=Started)
    except _UNREADABLE:
        raise Damaged(f"The run's record is damaged: {_path(number)} cannot be read. Put the file back.") from None


def _read_reinstated(store: Store, timeline: int) -> tuple[dict[int, int], int]:
    """Also returns the number of files."""
    highest: dict[int, int] = {}
    version = 0
    while (data := store.get(_reinstated_path(timeline, version), _LARGEST)) is not None:
        try:
            found = msgspec.json.decode(data, type=dict[int, int])
        except _UNREADABLE:
            found = {0: sys.maxsize}  # It may have been any.
        highest |= {writer: max(step, highest.get(writer, 0)) for writer, step in found.items()}
        version += 1
    return highest, version


def _reinstated_path(timeline: int, version: int) -> str:
    return f"reinstated.{timeline}.{version}.json" if version else f"reinstated.{timeline}.json"


def _path(number: int) -> str:
    """No coordinator has a timeline's first term, so this log sorts before those of all its coordinators."""
    return f"history/{first_generation(first_term(number), 0):020}-000000.jsonl"

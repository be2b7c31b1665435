"""Timelines, which tell what a run did before it went back with --from-save from what it has done since.

A run begins on timeline 0, and each --from-save that is obeyed begins the next, as a recovery does in PostgreSQL. The
timeline is the highest digit of a generation (comm/messages.py). So every command, etcd claim, shard and log names its
timeline, and a later timeline's coordinator outranks all earlier ones.

A timeline begins with one atomic write, which creates the first log of its history, with a `started` event in it. That
write is the whole decision. From then on the newer checkpoints do not count, and the steps in doubt are retracted,
whether or not the writer lives to tidy up.
"""

from collections.abc import Sequence
from itertools import count, takewhile

import msgspec

from unbroken.checkpoint.store import Store
from unbroken.comm.messages import first_generation, first_term
from unbroken.errors import Damaged, WentBack
from unbroken.events import Evaluated, Event, Saved, Started, Stepped

Timelines = Sequence[Started]
"""The events that began timelines 1, 2 and so on. So its length is the number of the current timeline."""

_LARGEST = 1 << 20


def read(store: Store) -> list[Started]:
    """Asks for each record by name, since a network mount may list from a stale cache."""
    return [start for start in takewhile(bool, (_read_start(store, number) for number in count(1))) if start]


def current(store: Store) -> int:
    return len(read(store))


def begin(store: Store, start: Started) -> bool:
    """Begins the timeline that `start` names. Returns False if another host began it first."""
    data, path = msgspec.json.encode(start) + b"\n", _path(start.timeline)
    return store.create(path, data) or store.get(path, _LARGEST) == data


def is_abandoned(timelines: Timelines, timeline: int, step: int) -> bool:
    """Whether the run has gone back to before `step` since it was on `timeline`."""
    return any(later.from_step < step for later in timelines[timeline:])


def is_retracted(timelines: Timelines, timeline: int, step: int) -> bool:
    """Whether the `step` of `timeline` was abandoned because it was in doubt. It must never be used again."""
    return any(0 < later.retracts_from <= step for later in timelines[timeline:])


def stands(timelines: Timelines, timeline: int, event: Event) -> bool:
    """False for a retracted result of `timeline`, and for the report of a checkpoint that has been abandoned."""
    if isinstance(event, Stepped | Evaluated):
        return not is_retracted(timelines, timeline, event.step)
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

    def put(self, path: str, data: bytes) -> bool | None:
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


def _read_start(store: Store, number: int) -> Started | None:
    data = store.get(_path(number), _LARGEST)
    try:
        return None if data is None else msgspec.json.decode(data, type=Started)
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise Damaged(f"The run's record is damaged: {_path(number)} cannot be read. Put the file back.") from None


def _path(number: int) -> str:
    """No coordinator has a timeline's first term, so this log sorts before those of all its coordinators."""
    return f"history/{first_generation(first_term(number), 0):020}-000000.jsonl"

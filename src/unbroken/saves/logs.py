"""Append-only logs on a store that cannot append: the run's history, and each worker's own evidence."""

from collections.abc import Iterator
from itertools import chain, groupby
from typing import Any

import msgspec
from msgspec.structs import replace

from unbroken.errors import Damaged
from unbroken.events import Event, Stepped
from unbroken.exact.digests import Digests
from unbroken.saves.recorded import Recorded, results_that_count
from unbroken.saves.store import Store
from unbroken.wire.messages import term_of

_SEGMENT_BYTES = 128 << 10
_LARGEST_SEGMENT = 1 << 30
_RIVALS = 3
"""How many of the latest coordinators may still be writing."""
_RECENT_LOGS = 16
"""How many coordinators' logs a resume reads, unless --from-save goes back. It bounds the reads after a failover."""

Bookmarks = dict[str, tuple[int, int]]
"""For each coordinator's log: the last segment that a reader has seen, and how many of its events."""


class Evidence(msgspec.Struct, frozen=True):
    """What one worker saw of one step, written by that worker."""

    worker: str
    step: int
    generation: int
    before: dict[str, Digests]
    after: dict[str, Digests]
    """Its own hashes of its parts, around the update."""
    examples: dict[int, tuple[int, ...]]
    losses: dict[int, tuple[float, float]]
    """By micro-batch: the indices that it loaded, and the summed loss and count that it computed."""


class Log:
    """Has one writer. Its last segment is replaced as it grows, so each flush is one atomic write."""

    def __init__(self, store: Store, name: str) -> None:
        self._store = store
        self._name = name
        self._segment = 0
        self._written = b""
        self._pending: list[bytes] = []
        self._in_doubt = False
        """Whether the last write failed, and so may or may not have happened."""

    def append(self, entry: msgspec.Struct) -> None:
        self._pending.append(msgspec.json.encode(entry) + b"\n")

    def flush(self, always: bool = False) -> None:
        """If the store fails, the entries stay for the next try. `always` writes even if nothing is new."""
        if self._in_doubt:
            # A write that failed may still land, at any time. So that segment never gets other contents.
            self._put(last=True)
        if self._pending or always:
            self._written += b"".join(self._pending)
            self._pending.clear()
            self._put(last=len(self._written) > _SEGMENT_BYTES)

    def _put(self, last: bool) -> None:
        self._in_doubt = True
        self._store.put(f"{self._name}-{self._segment:06}.jsonl", self._written)
        self._in_doubt = False
        if last:
            self._segment, self._written = self._segment + 1, b""


def history_log(store: Store, generation: int) -> Log:
    return Log(store, f"history/{generation:020}")


def evidence_log(store: Store, worker: str) -> Log:
    return Log(store, f"evidence/{worker}")


def highest_term(store: Store) -> int:
    names = [path.removeprefix("history/")[:20] for path in store.list("history")]
    return max((term_of(int(name)) for name in names if name.isdecimal()), default=0)


def read_history(store: Store) -> Iterator[Event]:
    """Coordinator by coordinator, each in the order of its events."""
    for path in store.list("history"):
        yield from _read(store, path, Event)


def read_reigns(store: Store) -> list[list[Event]]:
    """The history, with a list for each coordinator."""
    reigns = groupby(store.list("history"), key=lambda path: path.rpartition("-")[0])
    return [[event for path in paths for event in _read(store, path, Event)] for _, paths in reigns]


def read_backwards(store: Store) -> Iterator[Event]:
    for path in reversed(store.list("history")):
        yield from reversed(_read(store, path, Event))


def read_recorded(store: Store, step: int, going_back: bool) -> Recorded:
    """The results of the steps from the checkpoint of `step` on, and perhaps of some before it."""
    return results_that_count(_read_since(store, step, None if going_back else _RECENT_LOGS))


def _read_since(store: Store, step: int, logs: int | None) -> Iterator[Event]:
    """The end of each of the last `logs` coordinators' logs, from before `step` on, without the steps' examples."""
    reigns = [list(paths) for _, paths in groupby(store.list("history"), key=lambda path: path.rpartition("-")[0])]
    for paths in reigns[-logs:] if logs else reigns:
        segments: list[list[Event]] = []
        while paths and not (segments and any(isinstance(e, Stepped) and e.step < step for e in segments[-1])):
            events = _read(store, paths.pop(), Event)
            segments.append([replace(e, examples=None) if isinstance(e, Stepped) else e for e in events])
        yield from chain.from_iterable(reversed(segments))


def read_news(store: Store, bookmarks: Bookmarks) -> Iterator[tuple[list[Event], int]]:
    """What the history has gained, by segment, each with the number of segments left. Moves the `bookmarks` on."""
    segments = list(_segments(store))
    # A successor leaves out only what it knows to be in the store, so the older logs are read again before its own.
    # Otherwise only a few rivals can still be writing, or one that has begun a new segment.
    unseen = {log for _, log, number in segments if number > bookmarks.get(log, (-1,))[0]}
    growing = unseen.union(bookmarks if unseen - bookmarks.keys() else sorted(bookmarks)[-_RIVALS:])
    due = [(path, log, n) for path, log, n in segments if log in growing and n >= bookmarks.get(log, (0,))[0]]
    for done, (path, log, number) in enumerate(due, 1):
        events, (last, seen) = _read(store, path, Event), bookmarks.get(log, (0, 0))
        seen = seen if number == last else 0
        bookmarks[log] = number, max(len(events), seen)
        yield events[seen:], len(due) - done


def read_evidence(store: Store) -> Iterator[Evidence]:
    for path in store.list("evidence"):
        yield from _read(store, path, Evidence)


def read_steps(store: Store, steps: range) -> list[Stepped]:
    """Those of some recent steps that are in the history, in order."""
    found: dict[int, Stepped] = {}
    for path in reversed(store.list("history")):
        found = {e.step: e for e in _read(store, path, Event) if isinstance(e, Stepped) and e.step in steps} | found
        if len(found) == len(steps):
            break
    return [found[step] for step in sorted(found)]


def _segments(store: Store) -> Iterator[tuple[str, str, int]]:
    """The path, log and number of each segment of the history."""
    for path in store.list("history"):
        log, _, number = path.removesuffix(".jsonl").rpartition("-")
        if number.isdecimal():
            yield path, log, int(number)


def _read(store: Store, path: str, kind: Any) -> list[Any]:
    try:
        return msgspec.json.Decoder(kind).decode_lines(store.get(path, _LARGEST_SEGMENT) or b"")
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise Damaged(f"The run's record is damaged: {path} cannot be read ({error}).") from None

"""Append-only logs on a store that cannot append: each log is a series of numbered JSON-lines files, its segments.

Each coordinator writes one log of events, and together these are the run's history. Each worker writes one of evidence.
"""

import math
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import chain, groupby, islice
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint import timelines
from unbroken.checkpoint.records import markers
from unbroken.checkpoint.records.results import RecordedResults, binding_results, condemned_in
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import term_of, timeline_of
from unbroken.errors import Damaged
from unbroken.events import Evaluated, Event, Evicted, Failed, LaidOut, Saved, Started, Stepped
from unbroken.numerics.digests import Digests, digest

_SEGMENT_BYTES = 128 << 10
_LARGEST_SEGMENT = 1 << 30
_LIVE_LOGS = 3  # How many of the latest coordinators may still be writing.

Skip = Callable[[str], None]
"""Is told of each damaged segment that a reader goes past."""
Bookmarks = dict[str, tuple[int, int]]
"""A reader's position in each coordinator's log: the last segment that it has seen, and how many events of it."""


class Evidence(msgspec.Struct, frozen=True):
    """A worker's own record of one step, which `unbroken verify` checks against the history."""

    worker: str
    step: int
    generation: int
    before: dict[str, Digests]
    after: dict[str, Digests]
    """The hashes of the worker's layer states before and after the update."""
    examples: dict[int, tuple[int, ...]]  # By micro-batch: the indices that the worker loaded.
    losses: dict[int, tuple[float, float]]  # By micro-batch: the summed loss and the count.


class LogEnd(NamedTuple):
    """How far a log had been written. A segment only grows, so a store that has less of it is an earlier copy."""

    path: str
    size: int

    def is_in(self, store: Store) -> bool:
        return len(store.get(self.path, _LARGEST_SEGMENT) or b"") >= self.size


class Log:
    """A log with a single writer. Each flush replaces the last segment, and so is one atomic write."""

    def __init__(self, store: Store, name: str) -> None:
        self.end: LogEnd | None = None
        self._store = store
        self._name = name
        self._segment = 0
        self._written = b""
        self._pending: list[bytes] = []
        self._write_failed = False

    def append(self, entry: msgspec.Struct) -> None:
        line = msgspec.json.encode(entry)
        if isinstance(entry, Stepped | Evaluated):
            line = b'%s,"sum":"%s"}' % (line[:-1], _checksum(line[:-1]))
        self._pending.append(line + b"\n")

    def flush(self, always: bool = False) -> None:
        """Writes the new entries, which are kept for a retry if the store fails. `always` writes even without any."""
        if self._write_failed:
            # A failed write may still land at any time, so that segment must never get other contents.
            self._put(last=True)
        if self._pending or always:
            self._written += b"".join(self._pending)
            self._pending.clear()
            self._put(last=len(self._written) > _SEGMENT_BYTES)

    def _put(self, last: bool) -> None:
        self._write_failed = True
        repeated = self._store.put(path := f"{self._name}-{self._segment:06}.jsonl", self._written)
        self._write_failed, self.end = False, LogEnd(path, len(self._written))
        if last or repeated:
            self._segment, self._written = self._segment + 1, b""


def history_log(store: Store, generation: int) -> Log:
    return Log(store, f"history/{generation:020}")


def has_history_log(store: Store, generation: int) -> bool:
    """Asks by name, since a network mount may list from a stale cache."""
    return store.get(f"history/{generation:020}-000000.jsonl", _LARGEST_SEGMENT) is not None


def evidence_log(store: Store, worker: str) -> Log:
    return Log(store, f"evidence/{worker}")


def highest_term(store: Store) -> int:
    """The highest term of any coordinator that has written history."""
    names = [path.removeprefix("history/")[:20] for path in _list(store, "history")]
    return max((term_of(int(name)) for name in names if name.isdecimal()), default=0)


def read_terms(store: Store) -> list[list[Event]]:
    """The history, with a list for each coordinator. A timeline's event also retracts what late findings doubt."""
    terms = [[event for path in paths for event in _read(store, path, Event)] for paths in _paths_by_term(store)]
    known = {start.timeline: start for start in markers.timelines_with_late_findings(store)}
    return [[known.get(e.timeline, e) if isinstance(e, Started) else e for e in term] for term in terms]


def read_starts_and_failures(store: Store) -> dict[str, list[Event]]:
    """Those events of each log of timeline 0, in order."""
    found: dict[str, list[Event]] = {}
    for path, log, _ in _segments(store):
        if not _timeline_of_log(log):
            found.setdefault(log, []).extend(e for e in _read(store, path, Event) if isinstance(e, Started | Failed))
    return found


def read_first_segments(store: Store) -> Iterator[list[Event]]:
    """How each coordinator's log begins. A damaged log is skipped."""
    for paths in _paths_by_term(store):
        with suppress(Damaged):
            yield _read(store, paths[0], Event)


def coordinators(store: Store) -> list[int]:
    """The first generations of those that have a log, oldest first."""
    return [_generation_of_log(paths[0]) for paths in _paths_by_term(store)]


def has_step(store: Store, generations: Collection[int], step: int) -> bool:
    """Whether one of these coordinators has recorded `step` or a later one."""
    logs = (paths for paths in reversed(_paths_by_term(store)) if _generation_of_log(paths[0]) in generations)
    tails = (_read_since(store, paths, step, lambda _: None) for paths in logs)
    return any(isinstance(event, Stepped) and event.step >= step for tail in tails for event in tail)


def read_backwards(store: Store, skip: Skip | None = None) -> Iterator[Event]:
    for events in _segments_backwards(store, skip):
        yield from reversed(events)


def read_steps_backwards(store: Store) -> Iterator[Stepped]:
    """All the steps that were ever recorded and can be read, even those that were retracted."""
    for path in reversed(_list(store, "history")):
        yield from (e for e in reversed(_read_events(store, path, lambda _: None)) if isinstance(e, Stepped))


def last_reported_save(store: Store, timeline: int) -> int:
    """The step of the last `saved` in the history of `timeline`, or 0. Damage is left for `verify` to report."""
    logs = ((path, log.removeprefix("history/")) for path, log, _ in _segments(store))
    paths = [path for path, generation in logs if generation.isdecimal() and timeline_of(int(generation)) == timeline]
    with suppress(Damaged):
        for event in (event for path in reversed(paths) for event in reversed(_read(store, path, Event))):
            if isinstance(event, Saved):
                return event.step
            if isinstance(event, Started) and event.from_save:  # Older versions went back within timeline 0.
                break
    return 0


def read_recorded_results(store: Store, step: int, skip: Skip) -> RecordedResults:
    """The recorded results from `step` on, and perhaps some earlier ones.

    Any log may have them, however many follow it: each refused resume leaves a log.
    """
    terms = _paths_by_term(store)
    known = markers.timelines_with_late_findings(store) if terms and _timeline_of_log(terms[-1][0]) else []
    tails = {paths[0]: _standing(known, paths[0], _read_since(store, paths, step, skip)) for paths in terms}
    found = binding_results(chain.from_iterable(tails.values()))
    for path, tail in tails.items():
        found.condemned |= condemned_in(tail, _generation_of_log(path))
    return found


def _read_since(store: Store, paths: list[str], step: int, skip: Skip) -> Iterator[Event]:
    """The tail of one coordinator's log, starting before `step`. The steps' example indices are dropped.

    If it has a rejection of a worker's state, it also has the layout before that, however long ago it began.
    """
    segments: list[list[Event]] = []
    for path in (backwards := reversed(paths)):
        events = _read_events(store, path, skip)
        segments.append([replace(e, examples=None) if isinstance(e, Stepped) else e for e in events])
        if any(isinstance(event, Stepped) and event.step < step for event in events):
            break
    tail = list(chain.from_iterable(reversed(segments)))
    first = next((e for e in tail if isinstance(e, LaidOut) or (isinstance(e, Evicted) and e.outvoted)), None)
    earlier = (event for path in backwards for event in reversed(_read_events(store, path, skip)))
    layouts = (event for event in earlier if isinstance(event, LaidOut))
    return chain(islice(layouts, int(isinstance(first, Evicted))), tail)


def _read_events(store: Store, path: str, skip: Skip | None) -> list[Event]:
    """With `skip`, a damaged segment gives the lines that are still sound, instead of an error."""
    try:
        return _read(store, path, Event)
    except Damaged as error:
        if skip is None:
            raise
        skip(str(error))
    events: list[Event] = []
    for line in (store.get(path, _LARGEST_SEGMENT) or b"").splitlines():
        with suppress(Damaged), decoding(path):
            events.append(msgspec.json.decode(line, type=Event))
    return events


def read_new_events(
    store: Store, bookmarks: Bookmarks, retracted: Mapping[str, int] | None = None
) -> Iterator[tuple[list[Event], int]]:
    """Yields each segment's events past the `bookmarks`, and the number of segments left. Advances the bookmarks.

    Events that no longer stand are left out. So a reader must start again when `retractions` changes.
    So are the steps of each log in `retracted`, from the one given there.
    """
    segments, known = list(_segments(store)), markers.timelines_with_late_findings(store)
    # A new coordinator omits events that it knows to be stored, so when its log appears, all older logs are read again.
    # Otherwise only the latest few logs can have grown, or a log that has a new segment.
    unseen = {log for _, log, number in segments if number > bookmarks.get(log, (-1,))[0]}
    growing = unseen.union(bookmarks if unseen - bookmarks.keys() else sorted(bookmarks)[-_LIVE_LOGS:])
    due = [(path, log, n) for path, log, n in segments if log in growing and n >= bookmarks.get(log, (0,))[0]]
    reached = max(map(_timeline_of_log, bookmarks), default=0)  # Writes of earlier timelines come too late now.
    due = [(path, log, number) for path, log, number in due if _timeline_of_log(log) >= reached]
    for done, (path, log, number) in enumerate(due, 1):
        events, (last, seen) = _read(store, path, Event), bookmarks.get(log, (0, 0))
        seen = seen if number == last else 0
        bookmarks[log] = number, max(len(events), seen)
        first = (retracted or {}).get(log, math.inf)
        new = (e for e in events[seen:] if not (isinstance(e, Stepped | Evaluated | Saved) and e.step >= first))
        yield _standing(known, path, new), len(due) - done


def last_segment_read(store: Store, bookmarks: Bookmarks) -> tuple[str, bytes] | None:
    """The path and the contents of the newest segment that a reader has reached."""
    if not bookmarks:
        return None
    path = f"{max(bookmarks)}-{bookmarks[max(bookmarks)][0]:06}.jsonl"
    return path, store.get(path, _LARGEST_SEGMENT) or b"gone"  # No segment starts with that.


def still_has(store: Store, segment: tuple[str, bytes] | None) -> bool:
    """A segment only grows. So this is False if another run or a backup has taken the history's place."""
    return segment is None or (store.get(segment[0], _LARGEST_SEGMENT) or b"").startswith(segment[1])


def retractions(store: Store) -> list[int]:
    """For each timeline, the first step that it retracts, or 0."""
    return [start.retracts_from for start in markers.timelines_with_late_findings(store)]


def read_evidence(store: Store) -> Iterator[Evidence]:
    for path in _list(store, "evidence"):
        yield from _read(store, path, Evidence)


def last_evidence_segments(store: Store, workers: Sequence[str]) -> list[bytes | None]:
    """The contents of each worker's last segment of evidence. They change every few seconds while the worker trains."""
    last = {path.removeprefix("evidence/").rpartition("-")[0]: path for path in _list(store, "evidence")}
    return [store.get(last[worker], _LARGEST_SEGMENT) for worker in workers if worker in last]


def read_steps(store: Store, steps: range) -> list[Stepped]:
    """The events of those `steps` that are in the history, in order. It reads backwards, so suits recent steps."""
    found: dict[int, Stepped] = {}
    for events in _segments_backwards(store):
        found = {e.step: e for e in events if isinstance(e, Stepped) and e.step in steps} | found
        if len(found) == len(steps):
            break
    return [found[step] for step in sorted(found)]


@contextmanager
def decoding(path: str) -> Iterator[None]:
    """Reports invalid JSON in the record at `path` as `Damaged`."""
    try:
        yield
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise Damaged(f"The run's record is damaged: {path} cannot be read ({error}).") from None


def _segments_backwards(store: Store, skip: Skip | None = None) -> Iterator[list[Event]]:
    paths, known = _list(store, "history"), markers.timelines_with_late_findings(store)
    return (_standing(known, path, _read_events(store, path, skip)) for path in reversed(paths))


def _standing(known: timelines.Timelines, path: str, events: Iterable[Event]) -> list[Event]:
    """The `events` of the segment at `path`, without those that a later timeline has taken back."""
    timeline = _timeline_of_log(path)
    return [event for event in events if timelines.stands(known, timeline, event)]


def _timeline_of_log(path: str) -> int:
    return timeline_of(_generation_of_log(path))


def _generation_of_log(path: str) -> int:
    generation = path.removeprefix("history/")[:20]
    return int(generation) if generation.isdecimal() else 0


def _paths_by_term(store: Store) -> list[list[str]]:
    return [list(paths) for _, paths in groupby(_list(store, "history"), key=lambda path: path.rpartition("-")[0])]


def _segments(store: Store) -> Iterator[tuple[str, str, int]]:
    """The path, log and number of each segment of the history."""
    for path in _list(store, "history"):
        log, _, number = path.removesuffix(".jsonl").rpartition("-")
        if number.isdecimal():
            yield path, log, int(number)


def _list(store: Store, folder: str) -> list[str]:
    """The segments in a folder. A file browser or an editor may have left other files there."""
    return [path for path in store.list(folder) if re.fullmatch(rf"{folder}/[^./][^/]*-\d+\.jsonl", path)]


def _read(store: Store, path: str, kind: Any) -> list[Any]:
    with decoding(path):
        return msgspec.json.Decoder(kind).decode_lines(store.get(path, _LARGEST_SEGMENT) or b"")


def changed_results(store: Store) -> Iterator[str]:
    """Names the segments of the history in which a line does not match its checksum. Those of old runs have none."""
    for path in _list(store, "history"):
        lines = (line.rpartition(b',"sum":"') for line in (store.get(path, _LARGEST_SEGMENT) or b"").splitlines())
        if any(found and rest != _checksum(content) + b'"}' for content, found, rest in lines):
            yield f"a result in {path} does not match its checksum"


def _checksum(content: bytes) -> bytes:
    return digest(content)[:8].encode()

"""Append-only logs on a store that cannot append: each log is a series of numbered JSON-lines files, its segments.

Each coordinator writes one log of events, and together these are the run's history. Each worker writes one of evidence.
The ledger decides which of their records stand, and adds the `started` event of each going back.
"""

import math
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate, chain, filterfalse, groupby, takewhile
from typing import Any

import msgspec
from msgspec.structs import replace

from unbroken import strict_json
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger.state import LedgerState, Retraction
from unbroken.checkpoint.records.results import RecordedResults, binding_results, computed_in, without_evaluations
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import first_generation, first_term, term_of, timeline_of
from unbroken.errors import Damaged
from unbroken.events import Evaluated, Event, Finished, Restored, Saved, Started, Stepped
from unbroken.numerics.digests import Digests, digest

_SEGMENT_BYTES = 128 << 10
_LARGEST_WRITE = 4 << 20  # The backlog of a long outage goes into several segments.
_LARGEST_SEGMENT = 1 << 30
_LIVE_LOGS = 3  # How many of the latest coordinators may still be writing.
_ABOUT_A_STEP = Stepped, Evaluated, Saved, Restored, Finished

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
    in_graphs: tuple[str, ...] = ()
    """The layer states that numerics/update/graph.py saves. Format 2 gave the same state another hash."""
    is_fully_checked: bool = False
    """Whether the step ran with `--checks all`."""
    learned: dict[str, str] = {}
    """With an `lr_scheduler`: each layer state's `learned_hash` after the update, which another scheduler gives too."""


class Log:
    """A log with a single writer. Each flush replaces the last segment, and so is one atomic write."""

    def __init__(self, store: Store, name: str) -> None:
        self._store = store
        self._name = name
        self._segment = 0
        self._written = b""
        self._pending: list[bytes] = []
        self._write_failed = False

    @property
    def has_backlog(self) -> bool:
        return bool(self._pending) or self._write_failed

    def append(self, entry: msgspec.Struct) -> None:
        line = strict_json.encode(entry)
        if isinstance(entry, Stepped | Evaluated) or not isinstance(entry, Event):
            line = b'%s,"sum":"%s"}' % (line[:-1], _checksum(line[:-1]))
        self._pending.append(line + b"\n")

    def flush(self, always: bool = False) -> None:
        """Writes the new entries, which are kept for a retry if the store fails. `always` writes even without any."""
        if self._write_failed:
            # A failed write may still land at any time, so that segment must never get other contents.
            self._put(last=True)
        while self._pending or always:
            sizes = accumulate(map(len, self._pending[:-1]), initial=0)
            count, always = sum(1 for _ in takewhile(lambda size: size < _LARGEST_WRITE, sizes)), False
            self._written += b"".join(self._pending[:count])
            del self._pending[:count]
            self._put(last=len(self._written) > _SEGMENT_BYTES)

    def drop_backlog(self) -> None:
        """After a failed flush, gives up the unwritten entries if there are many. Never call this for the history."""
        if len(self._written) + sum(map(len, self._pending)) > 2 * _SEGMENT_BYTES:
            self._segment, self._written, self._pending, self._write_failed = self._segment + 1, b"", [], False

    def _put(self, last: bool) -> None:
        self._write_failed = True
        repeated = self._store.put(f"{self._name}-{self._segment:06}.jsonl", self._written)
        self._write_failed = False
        if last or repeated:
            self._segment, self._written = self._segment + 1, b""


def history_log(store: Store, generation: int) -> Log:
    return Log(store, f"history/{generation:020}")


def evidence_log(store: Store, worker: str) -> Log:
    return Log(store, f"evidence/{worker}")


def highest_term(store: Store) -> int:
    """The highest term of any coordinator that has written history."""
    names = [path.removeprefix("history/")[:20] for path in _list(store, "history")]
    return max((term_of(int(name)) for name in names if name.isdecimal()), default=0)


class _History:
    """The history's segments, as the ledger has them stand. The start of a timeline reads as a log of its own."""

    def __init__(self, store: Store, state: LedgerState | None = None) -> None:
        listed = _list(store, "history")  # Before the ledger is read, so that it knows the timelines of all these logs.
        self.state = state or ledger.read(store, with_history=True)
        self._store, self._retractions = store, self.state.retractions
        self._starts = {_start_path(later.start.timeline): later.start for later in self.state.timelines}
        self.paths = sorted({*listed, *self._starts})

    def logs(self) -> list[list[str]]:
        return _by_log(self.paths)

    def read(self, path: str, skip: Skip | None = None) -> list[Event]:
        """All that the segment has."""
        return [self._starts[path]] if path in self._starts else _read_events(self._store, path, skip)

    def read_unchecked(self, path: str) -> list[Event]:
        """Also the lines that `changed_results` reports, so that `verify` can say what differs in them."""
        return self.read(path) if path in self._starts else _read(self._store, path, Event)

    def unretracted(self, path: str, events: Iterable[Event]) -> list[Event]:
        """The `events` of the segment at `path`, without those about steps that were retracted since."""
        first = _first_retracted(self._retractions, generation := _generation_of_log(path))
        return [
            event
            for event in events
            if not isinstance(event, _ABOUT_A_STEP)
            or (computed_in(event) < first and not self.state.is_off_course(generation, event.step))
        ]

    def standing(self, path: str, events: Iterable[Event]) -> list[Event]:
        """Also without the reports of checkpoints that the run has gone back from."""
        timeline, kept = _timeline_of_log(path), self.unretracted(path, events)
        return [e for e in kept if not (isinstance(e, Saved) and self.state.is_abandoned(timeline, e.step))]


def _start_path(timeline: int) -> str:
    """No coordinator has a timeline's first term, so its start sorts before the logs of all its coordinators."""
    return f"history/{first_generation(first_term(timeline), 0):020}-000000.jsonl"


def _first_retracted(retractions: Iterable[Retraction], generation: int) -> float:
    return min((one.first_step for one in retractions if one.since <= generation < one.before), default=math.inf)


def read_terms(store: Store) -> list[list[Event]]:
    """The history, with a list for each coordinator, and without the steps that were retracted."""
    history = _History(store)
    return [
        [e for path in log for e in history.unretracted(path, history.read_unchecked(path))] for log in history.logs()
    ]


def count_terms(store: Store, before: int) -> int:
    """How many of `read_terms` are of generations below this one. They come first."""
    return sum(_generation_of_log(log[0]) < before for log in _History(store).logs())


def coordinators(store: Store) -> list[int]:
    """The first generations of those that have a log, oldest first."""
    return [_generation_of_log(paths[0]) for paths in _by_log(_list(store, "history"))]


def has_step(store: Store, generations: Collection[int], step: int) -> bool:
    """Whether one of these coordinators has recorded `step` or a later one."""
    history = _History(store)
    logs = (paths for paths in reversed(history.logs()) if _generation_of_log(paths[0]) in generations)
    tails = (_read_since(history, paths, step, lambda _: None) for paths in logs)
    return any(isinstance(event, Stepped) and event.step >= step for tail in tails for event in tail)


def was_reported_as_saved(store: Store, timeline: int, step: int) -> bool:
    """Whether a coordinator of `timeline` has recorded that it saved `step`, or that it resumed from there."""
    history = _History(store)
    logs = (paths for paths in reversed(history.logs()) if _timeline_of_log(paths[0]) == timeline)
    tails = (_read_since(history, paths, step, lambda _: None) for paths in logs)
    return any(isinstance(event, Saved | Restored) and event.step == step for tail in tails for event in tail)


def is_ahead_of(store: Store, state: LedgerState) -> bool:
    """Whether the history ends on a later timeline than `state`, or with a later checkpoint."""
    history = _History(store, state)
    for path in reversed(history.paths):
        if _timeline_of_log(path) > state.timeline:
            return True
        for event in reversed(history.standing(path, history.read(path, lambda _: None))):
            if isinstance(event, Saved | Restored):
                return event.step > state.newest_step
            if isinstance(event, Started) and event.from_step <= state.newest_step:
                return False
    return False


def last_report(store: Store, state: LedgerState) -> tuple[int, int]:
    """The timeline and the step of the checkpoint that the history last has as saved or loaded."""
    history = _History(store, state)
    for path in reversed(history.paths):
        for event in reversed(history.read(path, lambda _: None)):
            if isinstance(event, Saved | Restored):
                return _timeline_of_log(path), event.step
    return 0, 0


def state_for_checks(store: Store) -> LedgerState:
    """Says which recorded steps a job's data and rates must fit."""
    return ledger.read(store, with_history=True).before_pending_retractions


def read_backwards(store: Store, skip: Skip | None = None, state: LedgerState | None = None) -> Iterator[Event]:
    for events in _segments_backwards(store, skip, state):
        yield from reversed(events)


def read_steps_backwards(store: Store) -> Iterator[Stepped]:
    """All the steps that were ever recorded and can be read, even those that were retracted."""
    for path in reversed(_list(store, "history")):
        yield from (e for e in reversed(_read_events(store, path, lambda _: None)) if isinstance(e, Stepped))


def read_recorded_results(store: Store, step: int, skip: Skip, state: LedgerState | None = None) -> RecordedResults:
    """The recorded results from `step` on, and perhaps some earlier ones.

    Any log may have them, however many follow it: each refused resume leaves a log. A caller may give the ledger's
    `state`, if it checks afterwards that no timeline has begun since.
    """
    history = _History(store, state)
    since = max((one.before for one in history.state.revisions_of("evaluation")), default=0)
    tails = []
    for log in history.logs():
        events = history.standing(log[0], _read_since(history, log, step, skip))
        tails.append(events if _generation_of_log(log[0]) >= since else without_evaluations(events))
    doubt = history.state.doubt
    return binding_results(chain.from_iterable(tails), doubt.first if doubt else None)


def _read_since(history: _History, paths: list[str], step: int, skip: Skip) -> Iterator[Event]:
    """The tail of one coordinator's log, starting before `step`. The steps' example indices are dropped."""
    segments: list[list[Event]] = []
    for path in reversed(paths):
        events = history.read(path, skip)
        segments.append([replace(e, examples=None) if isinstance(e, Stepped) else e for e in events])
        if any(isinstance(event, Stepped) and event.step < step for event in events):
            break
    return chain.from_iterable(reversed(segments))


def _read_events(store: Store, path: str, skip: Skip | None) -> list[Event]:
    """With `skip`, a damaged segment gives the lines that are still sound, instead of an error."""
    data = store.get(path, _LARGEST_SEGMENT) or b""
    try:
        return _decode_checked(path, data, Event)
    except Damaged as error:
        if skip is None:
            raise
        skip(str(error))
    events = []
    for line in filterfalse(_is_changed, data.splitlines()):
        with suppress(Damaged), decoding(path):
            events.append(msgspec.json.decode(line, type=Event))
    return events


def read_new_events(store: Store, bookmarks: Bookmarks) -> Iterator[tuple[list[Event], int]]:
    """Yields each segment's events past the `bookmarks`, and the number of segments left. Advances the bookmarks.

    Events that no longer stand are left out. So a reader must start again when `retractions` changes.
    """
    history = _History(store)
    segments = list(_segments(history.paths))
    # A new coordinator omits events that it knows to be stored, so when its log appears, all older logs are read again.
    # Otherwise only the latest few logs can have grown, or a log that has a new segment.
    unseen = {log for _, log, number in segments if number > bookmarks.get(log, (-1,))[0]}
    growing = unseen.union(bookmarks if unseen - bookmarks.keys() else sorted(bookmarks)[-_LIVE_LOGS:])
    due = [(path, log, n) for path, log, n in segments if log in growing and n >= bookmarks.get(log, (0,))[0]]
    reached = max(map(_timeline_of_log, bookmarks), default=0)  # Writes of earlier timelines come too late now.
    due = [(path, log, number) for path, log, number in due if _timeline_of_log(log) >= reached]
    for done, (path, log, number) in enumerate(due, 1):
        events, (last, seen) = history.read(path), bookmarks.get(log, (0, 0))
        seen = seen if number == last else 0
        bookmarks[log] = number, max(len(events), seen)
        yield history.standing(path, events[seen:]), len(due) - done


def last_segment_read(store: Store, bookmarks: Bookmarks) -> tuple[str, bytes] | None:
    """The path and the contents of the newest segment that a reader has reached."""
    starts = {_start_path(timeline) for timeline in map(_timeline_of_log, bookmarks) if timeline}
    if not (written := [log for log in bookmarks if f"{log}-000000.jsonl" not in starts]):  # A start has no file.
        return None
    path = f"{max(written)}-{bookmarks[max(written)][0]:06}.jsonl"
    return path, store.get(path, _LARGEST_SEGMENT) or b"gone"  # No segment starts with that.


def still_has(store: Store, segment: tuple[str, bytes] | None) -> bool:
    """A segment only grows. So this is False if another run or a backup has taken the history's place."""
    return segment is None or (store.get(segment[0], _LARGEST_SEGMENT) or b"").startswith(segment[1])


def retractions(store: Store) -> list[int]:
    """Changes whenever the run takes back a part of its history."""
    state = ledger.read(store, with_history=True)
    return [*(retraction.first_step for retraction in state.retractions), *[0] * state.timeline]


def read_evidence(store: Store) -> Iterator[Evidence]:
    """Without the records of the steps that were retracted."""
    retracted = (state := ledger.read(store, with_history=True)).retractions
    for path in _list(store, "evidence"):
        for e in read_evidence_segment(store, path):
            if e.step < _first_retracted(retracted, e.generation) and not state.is_off_course(e.generation, e.step):
                yield e


def read_evidence_segment(store: Store, path: str) -> list[Evidence]:
    return read_checked_lines(store, path, Evidence)


def read_checked_lines(store: Store, path: str, kind: Any) -> list[Any]:
    return _decode_checked(path, store.get(path, _LARGEST_SEGMENT) or b"", kind)


def _decode_checked(path: str, data: bytes, kind: Any) -> list[Any]:
    with decoding(path):
        entries: list[Any] = msgspec.json.Decoder(kind).decode_lines(data)
    if any(map(_is_changed, data.splitlines())):
        raise Damaged(f"The run's record is damaged: {_describe_change(path)}.")
    return entries


def evidence_segments(store: Store) -> list[list[str]]:
    """The paths of each worker's log, oldest first."""
    return _by_log(path for path in _list(store, "evidence") if re.search(r"-\d{6}\.jsonl$", path))


def last_evidence_segments(store: Store, workers: Sequence[str]) -> list[bytes | None]:
    """The contents of each worker's last segment of evidence. They change every few seconds while the worker trains."""
    last = {path.removeprefix("evidence/").rpartition("-")[0]: path for path in _list(store, "evidence")}
    return [store.get(last[worker], _LARGEST_SEGMENT) for worker in workers if worker in last]


def read_steps(store: Store, steps: range) -> list[Stepped]:
    """The events of those `steps` that are in the history, in order. It reads backwards, so suits recent steps."""
    found: dict[int, Stepped] = {}
    for events in _segments_backwards(store, skip=lambda _: None):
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


def _segments_backwards(
    store: Store, skip: Skip | None = None, state: LedgerState | None = None
) -> Iterator[list[Event]]:
    history = _History(store, state)
    return (history.standing(path, history.read(path, skip)) for path in reversed(history.paths))


def _timeline_of_log(path: str) -> int:
    return timeline_of(_generation_of_log(path))


def _generation_of_log(path: str) -> int:
    generation = path.removeprefix("history/")[:20]
    return int(generation) if generation.isdecimal() else 0


def _by_log(paths: Iterable[str]) -> list[list[str]]:
    return [list(log) for _, log in groupby(paths, key=lambda path: path.rpartition("-")[0])]


def _segments(paths: Iterable[str]) -> Iterator[tuple[str, str, int]]:
    """The path, log and number of each segment."""
    for path in paths:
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
        if any(map(_is_changed, (store.get(path, _LARGEST_SEGMENT) or b"").splitlines())):
            yield _describe_change(path)


def _is_changed(line: bytes) -> bool:
    content, found, rest = line.rpartition(b',"sum":"')
    return bool(found) and rest != _checksum(content) + b'"}'


def _describe_change(path: str) -> str:
    return f"a result in {path} does not match its checksum"


def _checksum(content: bytes) -> bytes:
    return digest(content)[:8].encode()

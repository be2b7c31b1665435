"""When a save is due, when its shards may be written, and when it is whole. There is one under way at most.

Its writers first end their uploads to earlier saves, and say so. Then the store is tidied, and only then do they get
permits. So the store holds one unfinished save at most.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from unbroken.exact.digests import Digests
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Holding, Permit, Report, Shard, Turn, Writing
from unbroken.wire.settings import Cadence

# As shares of the deadline.
_RETRY, _RECHECK = 0.1, 0.4
"""Before the store is tidied again: after a failure, and while we are wary."""
_WARY = 12
"""For so long after a save was given up, we look out for uploads to it that were held up in the network."""
_REFUSING = 2
"""A store that takes writes, and cannot be tidied for so long, gets its saves all the same."""


@dataclass
class Save:
    """Its writers get ready, the store is tidied, it opens, they upload, and it is sealed."""

    turn: Turn
    step: int
    started: float
    writers: set[str]
    """Those that have not finished."""
    unready: set[str]
    """Those that may still be uploading to an earlier save."""
    heard: float
    """When a writer last got ready, or finished."""
    moved: float
    """That, or when we last opened the save, or looked for other writers. A save that stands still may be given up."""
    tidying: bool = False
    tidy_at: float = 0.0
    """The soonest that the store is tidied again."""
    opened: float | None = None
    """Since when permits are granted."""
    shards: list[Shard] = field(default_factory=list)
    digests: dict[str, Digests] | None = None
    """Set once the replicas agree on the step."""
    sealing: bool = False

    @property
    def waits_for_us(self) -> bool:
        return self.sealing or (self.opened is None and not self.unready)


def unable(reports: Mapping[str, Report]) -> set[str]:
    """The workers that cannot write to the store. Each keeps trying, and so finds out when it can."""
    return {worker for worker, report in reports.items() if report.writing and report.writing.trouble}


def unanswered(reports: Mapping[str, Report]) -> set[str]:
    """Those of them that have waited for a deadline already."""
    return {worker for worker, report in reports.items() if report.writing and report.writing.silent}


def spare(layout: Layout | None, reports: Mapping[str, Report]) -> set[str]:
    """Those that cannot write, and that a save can do without."""
    found = unable(reports)
    return found.difference(*(pool for pool in (layout.pools if layout else ()) if found.issuperset(pool)))


def may_fare_better(others: Mapping[str, Report], save: Save) -> bool:
    """Whether other hosts' workers have written for this save, or else have had no part in it and no trouble.

    A save that is being committed needs no more writes, so one untroubled worker is enough. Whether a further host
    has lost the store too does not matter then.
    """
    writings = [report.writing for report in others.values() if report.writing]
    if any(writing.turn == save.turn and (writing.shards or writing.asks) for writing in writings):
        return True
    if save.sealing:
        return bool(others.keys() - unable(others))
    return bool(others) and save.writers.isdisjoint(others) and not unable(others)


class _Timetable:
    """`--save-every`. A save that has fallen due stays owed until one starts."""

    def __init__(self, cadence: Cadence) -> None:
        self.owed = False
        self._every, self._last_start = cadence, 0.0

    def reach(self, step: int, now: float) -> None:
        every = self._every
        self.owed |= step % every.steps == 0 if every.steps else now - self._last_start >= (every.seconds or 0)

    def inherit(self, saved: int, step: int) -> None:
        every = self._every.steps
        self.owed |= not every or step // every > saved // every

    def start(self, now: float) -> None:
        self.owed, self._last_start = False, now


class Saving:
    def __init__(self, cadence: Cadence, generation: int, deadline: float) -> None:
        self.save: Save | None = None
        self.finished: dict[str, float] = {}
        """When each worker was last seen to write, since the last save was sealed."""
        self._timetable, self._deadline = _Timetable(cadence), deadline
        self._latest = Turn(generation, 0)
        """Of the last save that began."""
        self._lost_upload_since = math.inf
        """Since when a writer that is now lost may have been uploading. The next save waits for that to land."""
        self._refusing_since = math.inf
        """Since when the store has refused to be tidied."""
        self._wary_until = _WARY * deadline
        """Until then the store is tidied during a save too, for uploads that land later still."""

    def start_if_due(self, step: int, forced: bool, turn: Turn, writers: Collection[str], now: float) -> bool:
        """A save that falls due while another is under way starts at the first step after that one."""
        timetable = self._timetable
        timetable.reach(step, now)
        if self.save is not None:
            timetable.owed &= self.save.step != step
            return False
        if timetable.owed or forced:
            if self._latest.number == 0:  # Our first. Writers may have been lost with the last coordinator.
                self._lost_upload_since = now
            self.save = Save(turn, step, now, set(writers), set(writers), moved=now, heard=now)
            self._latest = turn
            timetable.start(now)
        return self.save is not None

    def inherit(self, saved: int, step: int) -> None:
        """Of unsaved steps, whose age we cannot know. If we waited anew, frequent failovers would stop all saves."""
        self._timetable.inherit(saved, step)

    def hear(self, worker: str, writing: Writing | None, now: float) -> None:
        save = self.save
        if not (save and writing and writing.turn == save.turn and worker in save.writers):
            return
        if writing.asks and worker in save.unready:
            save.moved = save.heard = self.finished[worker] = now
        if writing.asks or writing.trouble or writing.shards is not None:
            save.unready.discard(worker)
        if writing.shards is not None:
            save.writers.remove(worker)
            save.shards += writing.shards
            save.moved = save.heard = now
            if writing.shards:
                self.finished[worker] = now

    def answer(self, writing: Writing | None) -> Permit | None:
        """A save that was given up is refused only once the next has begun, which spares those that had trouble."""
        if not (writing and writing.asks):
            return None
        if self.save and self.save.turn == writing.turn and self.save.opened is not None:
            return Permit(writing.turn, writing.asks, granted=True)
        return Permit(writing.turn, writing.asks, granted=False) if writing.turn < self._latest else None

    def tidy_if_due(self, now: float) -> Turn | None:
        save = self.save
        if save is None or save.unready or save.tidying or save.sealing or now < save.tidy_at:
            return None
        # The kernel goes on sending for a dead process, so we give that as long again as the living have needed.
        if now < save.heard + min(save.heard - self._lost_upload_since, self._deadline):
            return None
        save.tidying = True
        return save.turn

    def tidied(self, turn: Turn, failed: bool, now: float) -> bool:
        """True if that opens the save."""
        self._refusing_since = min(self._refusing_since, now) if failed else math.inf
        save = self.save
        if save is None or save.turn != turn:
            return False
        save.tidying, save.tidy_at = False, now + _RETRY * self._deadline
        if failed and save.opened is None and now - self._refusing_since < _REFUSING * self._deadline:
            return False
        save.tidy_at = now + _RECHECK * self._deadline if now < self._wary_until else math.inf
        if opens := save.opened is None:
            save.opened, save.moved, self._lost_upload_since = now, now, math.inf
        return opens

    def store_failed(self) -> None:
        """It takes no writes either, so a save would gain nothing by going ahead."""
        self._refusing_since = math.inf

    def agreed(self, state: Holding) -> None:
        if self.save is not None and self.save.step == state.step:
            self.save.digests = state.digests

    def abandon_if_unagreed(self) -> None:
        if self.save is not None and self.save.digests is None:
            self.abandon()

    def waits_for(self, worker: str) -> bool:
        return self.save is not None and worker in self.save.writers

    def worth_waiting_for(self, writing: Writing | None, long_ago: float) -> bool:
        """For a quiet writer. It is soon back or evicted, and a large save might never end if each hiccup undid it."""
        return bool(self.save and writing and writing.turn == self.save.turn and self.save.started < long_ago)

    def lose(self, worker: str) -> None:
        if self.save and self.waits_for(worker):
            if self.save.opened is not None:
                self._lost_upload_since = self.save.opened
            self.abandon()

    def abandon(self) -> None:
        if self.save:
            self._wary_until = self.save.moved + _WARY * self._deadline
        self.save, self._timetable.owed = None, True

"""When a save is due, and when it is whole. There is one under way at most."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from unbroken.exact.digests import Digests
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Holding, Report, Shard, Turn, Writing
from unbroken.wire.settings import Cadence


@dataclass
class Save:
    turn: Turn
    step: int
    started: float
    writers: set[str]
    """Those that have not finished."""
    shards: list[Shard] = field(default_factory=list)
    digests: dict[str, Digests] | None = None
    """Set once the replicas agree on the step."""
    sealing: bool = False
    moved: float = 0.0
    """When a writer last finished."""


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


class Saving:
    def __init__(self, cadence: Cadence) -> None:
        self.save: Save | None = None
        self.finished: dict[str, float] = {}
        """When each worker last finished writing shards, since the last save was sealed."""
        self.abandoned: list[Save] = []
        """Those whose shards have yet to be discarded."""
        self._cadence = cadence
        self._owed = False
        self._last_start = 0.0

    def start_if_due(self, step: int, forced: bool, turn: Turn, writers: Iterable[str], now: float) -> bool:
        """A save that falls due while another is under way starts at the first step after that one."""
        every = self._cadence
        self._owed |= step % every.steps == 0 if every.steps else now - self._last_start >= (every.seconds or 0)
        if self.save is not None:
            self._owed &= self.save.step != step
            return False
        if self._owed or forced:
            self.save, self._owed, self._last_start = Save(turn, step, now, set(writers), moved=now), False, now
        return self.save is not None

    def inherit(self, saved: int, step: int) -> None:
        """Of unsaved steps, whose age we cannot know. If we waited anew, frequent failovers would stop all saves."""
        every = self._cadence.steps
        self._owed |= not every or step // every > saved // every

    def hear(self, worker: str, writing: Writing | None, now: float) -> None:
        save = self.save
        if save and writing and writing.turn == save.turn and writing.shards is not None and worker in save.writers:
            save.writers.remove(worker)
            save.shards += writing.shards
            save.moved = now
            if writing.shards:
                self.finished[worker] = now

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
        if self.waits_for(worker):
            self.abandon()

    def abandon(self) -> None:
        if self.save and not self.save.sealing:
            self.abandoned.append(self.save)
        self.save, self._owed = None, True

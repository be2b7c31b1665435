"""What the coordinator's rules ask their shell to do."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from unbroken.events import Event, Evicted, Failed, Finished, Warned
from unbroken.saves.manifest import Manifest
from unbroken.wire.messages import ToWorker, Turn
from unbroken.wire.names import machine_of

_MOST_MISSING = 1000
_BETWEEN_WARNINGS = 6
"""Deadlines between two warnings of one kind."""


@dataclass(frozen=True)
class Send:
    workers: tuple[str, ...]
    message: ToWorker


@dataclass(frozen=True)
class Emit:
    """Tell the hosts, and append to the history. Answered by `recorded`."""

    event: Event


@dataclass(frozen=True)
class FindSave:
    """Look up the newest save, or go back to an older one. Answered by `found`."""

    go_back_to: int | None = None


@dataclass(frozen=True)
class Seal:
    """Flush the history, then write this manifest. Answered by `sealed`."""

    manifest: Manifest
    turn: Turn


@dataclass(frozen=True)
class Tidy:
    """Make room for the save of this turn: remove old saves, and all earlier tries. Answered by `tidied`."""

    turn: Turn


@dataclass(frozen=True)
class Resign:
    """A later coordinator has been at work. Or we are `unfit`: other hosts can write to the store, and ours cannot."""

    term: int
    unfit: bool = False


Effect = Send | Emit | FindSave | Seal | Tidy | Resign


class Outbox:
    """Gathers effects until the shell collects them. No event follows the run's last."""

    def __init__(self, deadline: float) -> None:
        self.wall = 0.0
        """Unix time, for events."""
        self.ended: Finished | Failed | None = None
        self.lost: set[str] = set()
        """Workers whose loss needs no event, since it has had one after the last layout."""
        self.missing: dict[str, str] = {}
        """Lost workers that have neither come back nor been replaced on their host, with the reasons."""
        self._effects: list[Effect] = []
        self._deadline = deadline
        self._warned: dict[str, float] = {}
        """When each kind of warning was last given."""
        self._rearmed: set[str] = set()

    def collect(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects

    def ask(self, effect: FindSave | Seal | Tidy | Resign) -> None:
        self._effects.append(effect)

    def send(self, workers: Iterable[str], message: ToWorker) -> None:
        self._effects.append(Send(tuple(sorted(workers)), message))

    def emit(self, event: Event) -> None:
        if not self.ended:
            self._effects.append(Emit(event))
            self.ended = event if isinstance(event, Finished | Failed) else None

    def announce_loss(self, worker: str, reason: str) -> None:
        if worker not in self.lost:
            self.lost.add(worker)
            self.missing[worker] = reason
            self.emit(Evicted(self.wall, worker, reason))

    def note_present(self, workers: Sequence[str], before: Sequence[str]) -> None:
        strangers = set(workers) - set(before) - self.missing.keys()
        gone = [worker for worker in self.missing if worker not in workers][-_MOST_MISSING:]
        self.missing = {worker: self.missing[worker] for worker in gone}
        for stranger in sorted(strangers):
            self.missing.pop(next((w for w in self.missing if machine_of(w) == machine_of(stranger)), ""), None)

    def rearm(self, kinds: Iterable[str]) -> None:
        """Their trouble is over, so the next warning is news. A deadline's wait keeps a flaky store from flooding."""
        self._rearmed.update(kinds)

    def warn(self, kind: str, message: str, now: float) -> None:
        deadlines = 1 if kind in self._rearmed else _BETWEEN_WARNINGS
        if now >= self._warned.get(kind, -math.inf) + deadlines * self._deadline:
            self._warned[kind] = now
            self._rearmed.discard(kind)
            self.emit(Warned(self.wall, message))

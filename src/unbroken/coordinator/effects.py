"""The output of the state machines: what they ask the server to do. Answers come back as calls on `Coordinator`."""

import math
from collections.abc import Callable, Iterable
from typing import Literal

from msgspec import Struct

from unbroken.checkpoint.ledger.changes import Bar
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm.messages import Finding, OpenChecks, SequenceNumber, ToWorker
from unbroken.events import Claim, Event, Failed, Finished, Warned

Topic = Literal[
    "history",
    "store fails",
    "store silent",
    "store slow",
    "clean-up",
    "room",
    "spared",
    "no writer",
    "left out",
    "shards",
    "groups",
    "step",
    "range",
    "finding",
    "evidence",
    "kills",
    "stalls",
]
"""What a warning is about. Each topic has its own rate limit, so that one cause does not hide another."""
_WARNING_INTERVAL = 6
"""Deadlines between two warnings on one topic."""


class Send(Struct, frozen=True):
    workers: tuple[str, ...]
    message: ToWorker


class Emit(Struct, frozen=True):
    """Publish an event to the hosts, and append it to the history. Answered by `recorded`."""

    event: Event


class Record(Struct, frozen=True):
    """Append an event to the history, which the hosts have seen already or need not see. Answered by `recorded`."""

    event: Event


class RecordEvidence(Struct, frozen=True):
    """Append the sides of mismatches, and bars for wrong results, to the ledger. Answered by `evidence_recorded`."""

    claims: tuple[Claim, ...]
    bars: tuple[Bar, ...]


class FindCheckpoint(Struct, frozen=True):
    """Look up the newest checkpoint. Answered by `found`."""


class FindRival(Struct, frozen=True):
    """Look up the latest generation that has written a status. Answered by `found_rival`."""

    asked_at: float


class CommitCheckpoint(Struct, frozen=True):
    """Flush the history, then write this manifest. Answered by `checkpoint_committed`."""

    manifest: Manifest
    seq: SequenceNumber


class CleanUp(Struct, frozen=True):
    """Make room for checkpoint attempt `seq`: delete old checkpoints and earlier attempts. Answered by `cleaned_up`."""

    seq: SequenceNumber
    horizon: int
    """The earliest step from which a failed spot check could still count its doubt back."""
    open_checks: tuple[OpenChecks, ...] = ()
    """Those that hold `horizon` back."""
    given_up: frozenset[int] = frozenset()
    """The steps of those that no longer do, since their hosts have been silent for too long."""


class MakeRoom(Struct, frozen=True):
    """Delete old evidence, since the store has refused a worker's write for lack of room."""


class MarkInDoubt(Struct, frozen=True):
    """Mark a failed spot check in the store. The run has `reached` that step. Answered by `found_doubt`."""

    finding: Finding
    reached: int


class Resign(Struct, frozen=True):
    """Step down for the coordinator of a later `term`, or as `unfit`: only other hosts can write to the store."""

    term: int
    unfit: bool = False
    refusal: str = ""
    """Why this host must leave the run. The run itself may be sound, so its history gets no `failed` event."""


class BorrowStore(Struct, frozen=True):
    """Use the store through this worker, if no other coordinator can be elected."""

    worker: str


_Lookup = FindCheckpoint | FindRival
_StoreRequest = Record | RecordEvidence | CommitCheckpoint | CleanUp | MakeRoom | MarkInDoubt
_Request = _Lookup | _StoreRequest | BorrowStore | Resign
Effect = Send | Emit | _Request


class EffectQueue:
    """Holds effects until the server collects them. It drops events after the run's last, and rate-limits warnings."""

    def __init__(self, deadline: float, clock: Callable[[], float]) -> None:
        self.wall = 0.0
        """Unix time, for events."""
        self.ended: Finished | Failed | None = None
        self._deadline, self._clock = deadline, clock
        self._effects: list[Effect] = []
        self._warned_at: dict[Topic, float] = {}
        self._resolved: set[Topic] = set()

    def collect(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects

    def request(self, effect: _Request) -> None:
        self._effects.append(effect)

    def send(self, workers: Iterable[str], message: ToWorker) -> None:
        self._effects.append(Send(tuple(sorted(workers)), message))

    def emit(self, event: Event) -> None:
        if not self.ended:
            self._effects.append(Emit(event))
            self.ended = event if isinstance(event, Finished | Failed) else None

    def warn(self, topic: Topic, message: str) -> None:
        deadlines = 1 if topic in self._resolved else _WARNING_INTERVAL
        if self._clock() >= self._warned_at.get(topic, -math.inf) + deadlines * self._deadline:
            self._warned_at[topic] = self._clock()
            self._resolved.discard(topic)
            self.emit(Warned(self.wall, message))

    def resolved(self, *topics: Topic) -> None:
        """These problems are over, so the next warning waits only one deadline, in case the store is flaky."""
        self._resolved.update(topics)

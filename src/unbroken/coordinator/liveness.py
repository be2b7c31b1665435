"""The liveness states of a worker, the transitions between them, and the reasons for an eviction."""

from collections.abc import Callable, Iterable, KeysView, Sequence
from enum import Enum, auto
from typing import NamedTuple

from unbroken.comm.messages import machine_of

_MAX_MISSING = 1000


class Liveness(Enum):
    """What the coordinator believes about a worker. Active and suspected workers are called live."""

    UNKNOWN = auto()
    ACTIVE = auto()
    SUSPECTED = auto()
    """Has missed a few heartbeats. Training continues without it, but it is not evicted until its deadline."""
    EVICTED = auto()
    AWAITED = auto()
    """Belonged to the previous coordinator's run, and has not reported to this coordinator yet."""
    GIVEN_UP = auto()
    """Evicted without ever having reported to this coordinator."""


TRANSITIONS = {
    (Liveness.UNKNOWN, Liveness.ACTIVE),  # Its first report arrives.
    (Liveness.ACTIVE, Liveness.SUSPECTED),  # It misses heartbeats, and the others can train without it.
    (Liveness.SUSPECTED, Liveness.ACTIVE),  # It reports again, and hears the coordinator.
    (Liveness.ACTIVE, Liveness.EVICTED),  # See `Reason`.
    (Liveness.SUSPECTED, Liveness.EVICTED),
    (Liveness.EVICTED, Liveness.ACTIVE),  # It is healthy again, and its backoff is over.
    (Liveness.EVICTED, Liveness.UNKNOWN),  # It has been silent for so long that it is forgotten.
    # After a failover:
    (Liveness.UNKNOWN, Liveness.AWAITED),  # A host's table names it.
    (Liveness.GIVEN_UP, Liveness.AWAITED),  # It has been back, with a rival coordinator.
    (Liveness.AWAITED, Liveness.ACTIVE),  # It finds this coordinator.
    (Liveness.AWAITED, Liveness.UNKNOWN),  # It had left on purpose, or was evicted before.
    (Liveness.AWAITED, Liveness.GIVEN_UP),  # Its time is up.
    (Liveness.GIVEN_UP, Liveness.ACTIVE),  # It reports after all.
}


class LivenessTable:
    """Each worker's one state. It is also indexed by state, so that no query has to scan all workers."""

    def __init__(self) -> None:
        self._states: dict[str, Liveness] = {}
        self._entered_at: dict[Liveness, dict[str, float]] = {state: {} for state in Liveness}

    def of(self, worker: str) -> Liveness:
        return self._states.get(worker, Liveness.UNKNOWN)

    def workers(self, state: Liveness) -> KeysView[str]:
        """A view, which follows later transitions."""
        return self._entered_at[state].keys()

    def any_since(self, state: Liveness, time: float) -> bool:
        """Whether some worker has been in `state` ever since `time`."""
        return any(entered_at <= time for entered_at in self._entered_at[state].values())

    def move(self, worker: str, new: Liveness, now: float) -> None:
        old = self._states.pop(worker, Liveness.UNKNOWN)
        assert (old, new) in TRANSITIONS, f"worker {worker} cannot go from {old.name} to {new.name}"
        self._entered_at[old].pop(worker, None)
        if new is not Liveness.UNKNOWN:
            self._states[worker], self._entered_at[new][worker] = new, now


class Reason(Enum):
    """Why a worker is evicted. Each value is the wording of the `evicted` event, with a gap for a detail."""

    CLOSED = "its connection closed"
    SILENT = "silent for {:.1f} s"
    STALE = "out of touch for up to {:.1f} s: only old reports have come"
    STUCK = "stuck in {}"
    DEAF = "cut off from the coordinator: its reports arrive, but no command reaches it"
    CUT_OFF = "cut off from {}"
    NEVER_REPORTED = "it did not report to the new coordinator"
    RESTARTED = "it died while the coordinator changed"
    ERRORS = "errors keep recurring on {}"
    CORRUPT = "corrupt: {}"
    OUTVOTED = "its host has other data or learning rates than most hosts"
    LEFT = "it left"

    def words(self, text: str) -> bool:
        """Whether an event's `text` has this reason's wording, up to the detail."""
        return text.startswith(self.value.partition("{")[0])


SILENCES = frozenset({Reason.SILENT, Reason.STALE, Reason.DEAF, Reason.NEVER_REPORTED})
"""The reasons that a coordinator would also find if it were itself cut off."""


class Eviction(NamedTuple):
    reason: Reason
    detail: str | float = ""

    def describe(self) -> str:
        return self.reason.value.format(self.detail)


class EvictionLog:
    """What the user has been told about evictions. A worker gets at most one `evicted` event between two layouts."""

    def __init__(self, emit: Callable[[str, str], None]) -> None:
        self.announced: set[str] = set()
        self._carried: set[str] = set()
        """Those of them whose event came before the last layout, and that have not been heard since that event."""
        self.missing: dict[str, str] = {}
        """For `unbroken status`: evicted workers that have neither returned nor been replaced, with the reasons."""
        self.withheld: dict[str, Eviction] = {}
        """Evictions that `may_report` has not allowed yet. One is dropped if its worker returns."""
        self.may_report: Callable[[str, Reason], bool] = lambda worker, reason: True
        self._emit = emit

    def announce(self, worker: str, eviction: Eviction) -> None:
        if worker in self.announced:
            return
        if not self.may_report(worker, eviction.reason):
            self.withheld[worker] = eviction
            return
        self.note_reported(worker, eviction.describe())
        self._emit(worker, self.missing[worker])

    def note_reported(self, worker: str, reason: str) -> None:
        self.announced.add(worker)
        self._carried.discard(worker)
        self.missing[worker] = reason
        self.withheld.pop(worker, None)

    def note_return(self, worker: str) -> None:
        if worker in self._carried:
            self._carried.remove(worker)
            self.announced.discard(worker)

    def release(self, is_returning: Callable[[str], bool]) -> None:
        """Announces the withheld evictions that may now be reported."""
        for worker in [worker for worker in self.withheld if not is_returning(worker)]:
            self.announce(worker, self.withheld.pop(worker))

    def laid_out(self, workers: Sequence[str], previous: Sequence[str], unheard: Iterable[str] = ()) -> None:
        """A new layout is in force. Each new worker in it replaces one missing worker of the same machine.

        The `unheard` have had their events, and get no others until they return.
        """
        self._carried = set(unheard)
        self.announced = set(self._carried)
        new = set(workers) - set(previous) - self.missing.keys()
        gone = [worker for worker in self.missing if worker not in workers][-_MAX_MISSING:]
        self.missing = {worker: self.missing[worker] for worker in gone}
        for worker in sorted(new):
            self.missing.pop(next((w for w in self.missing if machine_of(w) == machine_of(worker)), ""), None)

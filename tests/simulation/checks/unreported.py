"""Checks that some coordinator reports the eviction of every stopped worker that drops out of the layout.

evictions.py holds one coordinator to the deadline. This check looks for evictions that get lost in a failover.
It goes by the faults and the events. Where an event must be late or false, it demands a warning in its place.
"""

from collections import defaultdict
from typing import TYPE_CHECKING

from tests.simulation.world import DEADLINE, Violation
from unbroken import events

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_SETTLING = 0.6 * DEADLINE
"""How soon a withheld eviction is due once the coordinator can tell that it is not cut off."""
_MISSED, _DUE = DEADLINE / 4, 0.8 * DEADLINE
_AT_ONCE = 0.35 * DEADLINE
"""Two losses this close may be one cut, for a coordinator that asks etcd and hears its workers only now and then."""


class UnreportedCheck:
    def __init__(self, run: "Run") -> None:
        self._run = run
        self.reports: dict[str, list[tuple[float, Leader]]] = {}
        """By worker, when each of its `evicted` events came, and from whom."""
        self.keys: dict[str, set[str]] = defaultdict(set)
        self._leader: Leader | None = None
        self._placed: set[str] = set()
        self._generation = 0
        self._reported: set[str] = set()
        """The workers that have been evicted since the last layout that they were in."""
        self.reported_dead: dict[str, Leader] = {}
        """The workers that were dead when they were evicted, each with the coordinator that evicted it."""
        self._owed: dict[str, tuple[float, float]] = {}
        """For each eviction that is due: when the worker stopped, and when a layout first lacked it."""
        self._paid: set[tuple[Leader, str, float]] = set()
        """The evictions by coordinators that were left behind, each with the time at which its worker stopped."""
        self._warned_at: dict[tuple[Leader | None, str], float] = {}
        """When a warning last named each worker. That of a coordinator that was left behind counts only for itself."""
        self._excused_until: dict[tuple[Leader, str], float] = {}
        self._had_etcd_at: dict[Leader, float] = defaultdict(float)
        self._had_half_at: dict[Leader, float] = defaultdict(float)
        """When each coordinator last reached etcd, and half of the workers or more."""

    def evicted(self, leader: "Leader", worker: str) -> None:
        self._run.world.paths["eviction reported again"] += worker in self._reported and self._is_dead(worker)
        self._reported.add(worker)
        self.reports.setdefault(worker, []).append((self._run.world.now, leader))
        if self._is_dead(worker):
            self.reported_dead[worker] = leader
        self._owed.pop(worker, None)

    def evicted_while_left_behind(self, leader: "Leader", worker: str) -> None:
        """The run has gone back, so this event settles only what that very coordinator is still held to."""
        self._paid.add((leader, worker, self._run.workers[worker].stopped_at))

    def laid_out(self, leader: "Leader", event: events.LaidOut) -> None:
        if event.generation < self._generation:
            return  # A rival that has lost.
        placed, now = {worker.id for worker in event.workers}, leader.awake - leader.eviction_check.lost_time
        if leader is not self._leader:
            self._run.world.paths["eviction left to a successor"] += len(self._owed)
            self._owed = {name: (stopped, now) for name, (stopped, _) in self._owed.items()}
        for worker in map(self._run.workers.__getitem__, sorted(self._placed - placed - self._reported)):
            # A worker that obeyed the quiesce may have been left out on purpose, which needs no event.
            if not (worker.running or worker.protocol.leaving or worker.protocol.seq.generation >= event.generation):
                self._owed[worker.name] = worker.stopped_at, now
        if placed.isdisjoint(self._placed):
            self._owed = {}  # Only workers can tell a successor.
        self._leader, self._placed, self._generation = leader, placed, event.generation
        # A rival that wakes may list a worker whose death another coordinator has reported.
        self._reported -= {name for name in placed if self.reported_dead.get(name, leader) is leader}

    def warned(self, event: events.Warned, left_behind: "Leader | None" = None) -> None:
        if "evictions" in event.message:
            self._warned_at |= {(left_behind, word.strip(",.")): self._run.world.now for word in event.message.split()}

    def tick(self, leader: "Leader") -> None:
        now = leader.awake - leader.eviction_check.lost_time
        present, missing = self._head_count(leader)
        if self._run.network.connects(leader, self._run.etcd):
            self._had_etcd_at[leader] = now
        if present >= missing:
            self._had_half_at[leader] = now - _MISSED
        for name, (stopped, since) in self._owed.items() if leader is self._leader else ():
            worker = self._run.workers[name]
            if worker.running or worker.stopped_at != stopped or (leader, name, stopped) in self._paid:
                continue
            if self._may_be_cut_off(leader, name):
                self._excused_until[leader, name] = now + _SETTLING
            if now - since <= DEADLINE:
                continue
            if now > self._excused_until.get((leader, name), 0.0):
                raise Violation("unreported", f"{name} has long been stopped and left out, and nobody has evicted it")
            if max(self._warned_at.get((one, name), -1.0) for one in (None, leader)) < stopped:
                raise Violation("unreported", f"{name} has long been stopped and left out, and no warning names it")

    def _head_count(self, leader: "Leader") -> tuple[int, int]:
        """How many workers' reports arrive, and how many others were lost without a word and not long ago reported."""
        now, term = self._run.world.now, self._run.checks.promise.terms[leader]
        present = {name for name, time in term.heard_at.items() if now - time < _MISSED} - term.turned_away
        others = map(self._run.workers.__getitem__, {*term.heard_at, *self._placed, *self._owed} - present)
        lost = (worker.name for worker in others if not worker.dismissed and worker.name not in term.closed)
        return len(present), sum(now - term.reported_at.get(name, now) < DEADLINE for name in lost)

    def _may_be_cut_off(self, leader: "Leader", worker: str) -> bool:
        """Whether the coordinator cannot yet tell a worker's fault from its own: the known issue of etcd's absence.

        Each case has an expected failure in test_known_issues.py.
        """
        run, stopped_for = self._run, self._run.world.now - self._run.workers[worker].stopped_at
        if run.network.connects(leader, run.etcd) or stopped_for < _DUE:
            return False
        present, missing = self._head_count(leader)
        promise = run.checks.promise
        is_unfound = worker not in promise.terms[leader].heard_at and leader is not promise.findable
        if is_unfound or not leader.storage_thread.reaches_the_store:
            return missing >= present
        is_one_cut = abs(self._had_etcd_at[leader] - self._had_half_at[leader]) < _AT_ONCE
        return missing > present and (is_one_cut or stopped_for < _DUE + DEADLINE / 2)

    def _is_dead(self, worker: str) -> bool:
        return not self._run.workers[worker].alive

"""Checks that some coordinator reports the eviction of every stopped worker that drops out of the layout.

evictions.py holds one coordinator to the deadline. This check looks for evictions that get lost in a failover.
"""

from collections import defaultdict
from typing import TYPE_CHECKING

from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.coordinator.liveness import Reason

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_SETTLING = 0.6 * DEADLINE
"""How soon a withheld eviction is due once the coordinator can tell that it is not cut off."""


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

    def evicted(self, leader: "Leader", worker: str) -> None:
        self._run.world.paths["eviction reported again"] += worker in self._reported and self._is_dead(worker)
        self._reported.add(worker)
        self.reports.setdefault(worker, []).append((self._run.world.now, leader))
        if self._is_dead(worker):
            self.reported_dead[worker] = leader
        self._owed.pop(worker, None)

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

    def tick(self, leader: "Leader") -> None:
        if leader is not self._leader:
            return
        now, withheld = leader.awake - leader.eviction_check.lost_time, leader.machine.membership.evictions.withheld
        for name in self._owed.keys() & withheld.keys():
            if self._may_be_cut_off(leader, withheld[name].reason):
                stopped, since = self._owed[name]
                self._owed[name] = stopped, max(since, now + _SETTLING - DEADLINE)
        for name, (stopped, since) in self._owed.items():
            worker, late = self._run.workers[name], leader.awake - leader.eviction_check.lost_time - since > DEADLINE
            if late and not worker.running and worker.stopped_at == stopped:
                raise Violation("unreported", f"{name} has long been stopped and left out, and nobody has evicted it")

    def _may_be_cut_off(self, leader: "Leader", reason: Reason) -> bool:
        """Whether the coordinator cannot yet tell a worker's fault from its own: the known issue of etcd's absence.

        Each case has an expected failure in test_known_issues.py.
        """
        run, machine = self._run, leader.machine
        if run.network.connects(leader, run.etcd):
            return False
        present, missing = machine.membership.head_count(DEADLINE / 4)
        is_unfound = reason is Reason.NEVER_REPORTED and leader is not run.checks.promise.findable
        is_even = missing == present and (is_unfound or not leader.storage_thread.reaches_the_store)
        return missing > present or is_even

    def _is_dead(self, worker: str) -> bool:
        return not self._run.workers[worker].alive

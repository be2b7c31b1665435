"""Holds a coordinator's own lists to the deadline, since a suspicion and a repeated eviction have no event.

Like relayed/checks.py, it reads a coordinator's state. It only adds violations: no other check asks it.
"""

from collections.abc import Collection
from typing import TYPE_CHECKING

from tests.simulation.world import DEADLINE, Violation
from unbroken.comm import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader


class BookkeepingCheck:
    """Times are the seconds for which the coordinator ran, less those that jumps of its clock may have hidden."""

    def __init__(self, leader: "Leader") -> None:
        self._leader = leader
        self._suspected: set[str] = set()
        self._lagging: dict[tuple[str, m.SequenceNumber], float] = {}
        self._complaints: dict[tuple[str, str, int], float] = {}

    def evicted(self, workers: Collection[str]) -> None:
        self._lagging = {key: since for key, since in self._lagging.items() if key[0] not in workers}

    def probed(self, workers: Collection[str]) -> None:
        """A repeated eviction may end before the next tick."""
        self.evicted(set(workers) - self._leader.machine.round.unanswered)

    def tick(self, now: float, heard_at: dict[str, float]) -> None:
        machine = self._leader.machine
        self._check_deaf(now)
        complaints, live, generation = [], machine.membership.live, machine.command.seq.generation
        for worker, report in live.items():
            silence = now - heard_at[worker]
            if silence > DEADLINE or (report.hung_call and silence > DEADLINE / 15):
                raise Violation("deadline", f"{worker} is still in, stuck or silent for {silence:.2f} s")
            if report.unreachable and report.seq > (generation, 0) and self._is_at_work(worker):
                complaints += [(worker, peer, generation) for peer in report.unreachable]
        self._complaints = {key: self._complaints.get(key, now) for key in complaints}
        for (worker, peer, _), since in self._complaints.items():
            if now - since > 2 * DEADLINE and self._leader.run.checks.in_layout(self._leader, peer):
                raise Violation("deadline", f"{worker} has long said that it cannot hear {peer}, and both are in")

    def look_at_suspects(self) -> None:
        membership, run = self._leader.machine.membership, self._leader.run
        if membership.suspected == self._suspected:
            return
        for worker in sorted(membership.suspected - self._suspected):
            run.world.note(worker, "suspected")
            if run.faults.spared_workers() and run.workers[worker].line is self._leader:
                raise Violation("healthy", f"{worker} was suspected, but no fault has touched a worker")
        run.world.paths["suspected worker back"] += len(
            (self._suspected - membership.suspected) & membership.live.keys()
        )
        run.world.paths["suspected worker back within the quiesce"] += len(
            (self._suspected - membership.suspected) & self._leader.machine.round.members
        )
        self._suspected = set(membership.suspected)

    def _is_at_work(self, worker: str) -> bool:
        """Whether the worker trains or catches up. The layout counts too, in case the coordinator's lists are wrong."""
        leader, machine = self._leader, self._leader.machine
        listed = worker in machine.round.members or worker in machine.catch_up.learners
        return isinstance(machine.command, m.Work) and (listed or leader.run.checks.in_layout(leader, worker))

    def _check_deaf(self, now: float) -> None:
        machine = self._leader.machine
        latest = [(worker, machine.membership.live[worker].seq) for worker in sorted(machine.round.unanswered)]
        self._lagging = {key: self._lagging.get(key, now) for key in latest if key[1] != machine.command.seq}
        for (worker, _), since in self._lagging.items():
            # A bad network can make it seem silent instead, and then the wait starts from its last report.
            if now - since > (3 if self._leader.run.faults.injected["bad_network"] else 1) * DEADLINE:
                raise Violation("deadline", f"{worker} has long taken no command, and is still waited for")

"""The fourth promise, for one coordinator: it evicts the silent in time, and only them.

Time here is the true time for which the coordinator ran, whatever its own clock says.
"""

from typing import TYPE_CHECKING

from tests.simulation.world import DEADLINE, Violation
from unbroken.coordinator.effects import Send
from unbroken.events import Evicted
from unbroken.wire import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader


class Vigil:
    def __init__(self, leader: "Leader") -> None:
        self.lost_time = 0.0
        """What backward jumps of its clock may have hidden from it."""
        self._leader = leader
        self._heard: dict[str, tuple[int, float, float]] = {}
        self._in_touch: dict[str, float] = {}
        """When a report last showed that the worker hears us too."""
        self._fresh: dict[str, float] = {}
        """When that was really so, which is earlier if the report, or our word to the worker, lay behind a cut."""
        self._ordered: dict[str, float] = {}
        self._listened: set[tuple[str, m.Turn]] = set()
        """The turns in which a worker answered just after it had heard us."""
        self._decided = m.Turn(0, 0)
        self._aside: set[str] = set()
        self._lagging: dict[tuple[str, m.Turn], float] = {}
        self._complaints: dict[tuple[str, str, int], float] = {}
        self._inherited: set[str] | None = None
        """The workers of the last coordinator's layout that are not accounted for."""
        self._inherited_at = 0.0
        self._evicted: set[str] = set()
        self._elected = leader.awake

    def heard(self, report: m.Report, age: float) -> None:
        known = self._heard.get(report.peer.id)
        if known is None or report.serial > known[0]:
            self._heard[report.peer.id] = (report.serial, self._leader.awake, self.lost_time)
            if known is None or report.deaf < DEADLINE / 10:
                self._in_touch[report.peer.id] = self._leader.awake
                self._fresh[report.peer.id] = self._leader.awake - age

    def answered(self, report: m.Report) -> None:
        if report.answer is not None and report.deaf < DEADLINE / 100:
            self._listened.add((report.peer.id, report.turn))

    def sent(self, effect: Send) -> None:
        if isinstance(effect.message, m.Order):
            self._ordered |= dict.fromkeys(effect.workers, self._leader.awake)
        if isinstance(effect.message, m.Resend):
            self._leader.run.world.note(self._leader.name, "voters called back")
        if isinstance(order := effect.message, m.Work) and order.decision and order.turn > self._decided:
            self._decided = order.turn
            self._check_witnesses(order.decision.attempt)

    def tick(self) -> None:
        machine, now = self._leader.machine, self._leader.awake
        if machine.ended:
            return
        self._check_deaf()
        self._check_absent()
        self._leader.run.checks.losses.tick(self._leader)
        complaints, live, generation = [], machine.roster.live, machine.order.turn.generation
        for worker, report in live.items():
            _, heard, lost_time = self._heard[worker]
            silence = now - heard - (self.lost_time - lost_time)
            if silence > DEADLINE or (report.stuck and silence > DEADLINE / 15):
                raise Violation("deadline", f"{worker} is still in, stuck or silent for {silence:.2f} s")
            if report.unheard and report.turn > (generation, 0) and self._is_at_work(worker):
                complaints += [(worker, peer, generation) for peer in report.unheard]
        self._complaints = {key: self._complaints.get(key, now - self.lost_time) for key in complaints}
        for (worker, peer, _), since in self._complaints.items():
            if now - self.lost_time - since > 2 * DEADLINE and self._leader.run.checks.in_layout(self._leader, peer):
                raise Violation("deadline", f"{worker} has long said that it cannot hear {peer}, and both are in")

    def look_aside(self) -> None:
        roster, run = self._leader.machine.roster, self._leader.run
        if roster.aside == self._aside:
            return
        for worker in sorted(roster.aside - self._aside):
            run.world.note(worker, "set aside")
            if run.faults.spared_workers() and run.workers[worker].line is self._leader:
                raise Violation("healthy", f"{worker} was set aside, but no fault has touched a worker")
        run.world.paths["back from a hiccup"] += len((self._aside - roster.aside) & roster.live.keys())
        run.world.paths["back within the halt"] += len((self._aside - roster.aside) & self._leader.machine.team.members)
        self._aside = set(roster.aside)

    def _is_at_work(self, worker: str) -> bool:
        """A spare is not. The layout counts too, in case the coordinator's own lists are wrong."""
        leader, machine = self._leader, self._leader.machine
        listed = worker in machine.team.members or worker in machine.placement.school.courses
        return isinstance(machine.order, m.Work) and (listed or leader.run.checks.in_layout(leader, worker))

    def _check_witnesses(self, attempt: m.Turn) -> None:
        """After a decision the run cannot go round one of a pool of two, so it must not have been deaf before."""
        for worker in (
            worker for pool in self._leader.machine.placement.layout.pools if len(pool) == 2 for worker in pool
        ):
            if (worker, attempt) not in self._listened:
                raise Violation("witness", f"a step was decided though {worker} may long have heard nothing")

    def _check_absent(self) -> None:
        """In a crowd. A worker's deadline counts from our election, or from its stop if that fell in the vacancy."""
        machine, now = self._leader.machine, self._leader.awake - self.lost_time
        if self._inherited is None and (layout := machine.placement.layout):
            self._inherited, self._inherited_at = set(layout.workers), now
        if not self._inherited or not machine.roster.crowded or now - self._inherited_at < DEADLINE / 15:
            return
        self._inherited -= {*self._heard, *self._evicted, *machine.absentees.departed}
        vacant = self._elected - (machine.charter.vacancy if machine.charter.vacancy < DEADLINE else 0)
        for worker in map(self._leader.run.workers.__getitem__, sorted(self._inherited)):
            since = self._elected if worker.running else min(max(worker.stopped_at, vacant), self._elected)
            if now - since > DEADLINE:
                raise Violation("deadline", f"{worker.name} has not found the new coordinator, and is not evicted")

    def _check_deaf(self) -> None:
        machine, now = self._leader.machine, self._leader.awake - self.lost_time
        turns = [(worker, machine.roster.live[worker].turn) for worker in sorted(machine.team.unanswered)]
        self._lagging = {key: self._lagging.get(key, now) for key in turns if key[1] != machine.order.turn}
        for (worker, _), since in self._lagging.items():
            # A bad network can make it seem silent instead, and then the wait starts from its last report.
            if now - since > 3 * DEADLINE:
                raise Violation("deadline", f"{worker} has long taken no order, and is still waited for")

    def evicted(self, event: Evicted) -> None:
        self._evicted.add(event.worker)
        if "no order reaches" in event.reason and self._ordered[event.worker] < self._heard[event.worker][1]:
            raise Violation("healthy", f"{event.worker} was evicted as deaf, but its last report got no order")
        if event.reason.startswith("silent for") and self._leader.awake - self._in_touch[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted as silent, but had only just reported")
        if event.reason.startswith("out of touch") and self._leader.awake - self._fresh[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted for old reports, but had just made a new one")

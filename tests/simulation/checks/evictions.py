"""Checks that one coordinator evicts unresponsive workers within the deadline, and evicts no healthy ones.

Time here is the true time for which the coordinator ran, whatever its own clock says.
"""

import math
from itertools import chain
from typing import TYPE_CHECKING

from tests.simulation.world import DEADLINE, Violation
from unbroken.checkpoint.records.logs import read_terms
from unbroken.comm import messages as m
from unbroken.coordinator.effects import Send
from unbroken.coordinator.liveness import Reason
from unbroken.events import Evicted

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader


def has_reason(event: Evicted, reason: Reason) -> bool:
    """An event carries only text. This takes the wording from `Reason`, so a new wording cannot switch a check off."""
    return event.reason.startswith(reason.value.partition("{")[0])


class EvictionCheck:
    """Keeps its own record of what one coordinator has heard and sent."""

    def __init__(self, leader: "Leader") -> None:
        self.lost_time = 0.0
        """The seconds that jumps of the coordinator's clock may have hidden from it."""
        self._leader = leader
        self._heard: dict[str, tuple[int, float, float]] = {}
        """For each worker's latest report: its serial, when it arrived, and `lost_time` at that moment."""
        self._in_touch: dict[str, float] = {}
        """When a report last showed that the worker hears the coordinator too."""
        self._fresh: dict[str, float] = {}
        """When that was really true. It is earlier if a cut held up the report, or the message to the worker."""
        self._commanded: dict[str, float] = {}
        self._owed_a_command: dict[str, float] = {}
        """When each worker last reported. Reports count only until its eviction, even if the event is withheld."""
        self._listened: set[tuple[str, m.SequenceNumber]] = set()
        """The commands that a worker answered just after it had heard from the coordinator."""
        self._decided = m.SequenceNumber(0, 0)
        self._suspected: set[str] = set()
        self._lagging: dict[tuple[str, m.SequenceNumber], float] = {}
        self._complaints: dict[tuple[str, str, int], float] = {}
        self._inherited: set[str] | None = None
        """The workers of the last coordinator's layout that are not accounted for."""
        self._inherited_at = 0.0
        self._evicted: set[str] = set()
        self.elected = leader.awake

    def heard(self, report: m.Report, age: float) -> None:
        known = self._heard.get(report.peer.id)
        if known is None or report.serial > known[0]:
            self._heard[report.peer.id] = (report.serial, self._leader.awake, self.lost_time)
            if report.peer.id not in self._leader.machine.membership.evictions.withheld:
                self._owed_a_command[report.peer.id] = self._leader.awake
            self._leader.run.checks.promise.heard(self._leader, report.peer.id, report.coordinator_silence + age)
            if known is None or report.coordinator_silence < DEADLINE / 10:
                self._in_touch[report.peer.id] = self._leader.awake
                self._fresh[report.peer.id] = self._leader.awake - age

    def answered(self, report: m.Report) -> None:
        """Comes before the coordinator takes the report."""
        self._leader.run.checks.promise.terms[self._leader].turned_away.discard(report.peer.id)
        if report.answer is not None and report.coordinator_silence < DEADLINE / 100:
            self._listened.add((report.peer.id, report.seq))

    def sent(self, effect: Send) -> None:
        if isinstance(effect.message, m.Command):
            self._commanded |= dict.fromkeys(effect.workers, self._leader.awake)
        if isinstance(effect.message, m.Probe | m.Shutdown):
            self._leader.run.checks.promise.terms[self._leader].turned_away.update(effect.workers)
        if isinstance(effect.message, m.Probe):  # A repeated eviction has no event, and may end before the next tick.
            evicted = set(effect.workers) - self._leader.machine.round.unanswered
            self._lagging = {key: since for key, since in self._lagging.items() if key[0] not in evicted}
        if isinstance(effect.message, m.Resend):
            self._leader.run.world.note(self._leader.name, "voters called back")
        if isinstance(command := effect.message, m.Work) and command.decision and command.seq > self._decided:
            self._decided = command.seq
            self._check_witnesses(command.decision.voted_seq)

    def tick(self) -> None:
        machine, now = self._leader.machine, self._leader.awake
        if machine.ended:
            return
        self._check_deaf()
        self._check_absent()
        self._leader.run.checks.unreported.tick(self._leader)
        complaints, live, generation = [], machine.membership.live, machine.command.seq.generation
        for worker, report in live.items():
            _, heard, lost_time = self._heard[worker]
            silence = now - heard - (self.lost_time - lost_time)
            if silence > DEADLINE or (report.hung_call and silence > DEADLINE / 15):
                raise Violation("deadline", f"{worker} is still in, stuck or silent for {silence:.2f} s")
            if report.unreachable and report.seq > (generation, 0) and self._is_at_work(worker):
                complaints += [(worker, peer, generation) for peer in report.unreachable]
        self._complaints = {key: self._complaints.get(key, now - self.lost_time) for key in complaints}
        for (worker, peer, _), since in self._complaints.items():
            if now - self.lost_time - since > 2 * DEADLINE and self._leader.run.checks.in_layout(self._leader, peer):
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

    def _check_witnesses(self, attempt: m.SequenceNumber) -> None:
        """After a decision the run needs both workers of a group of two, so both must just have been in touch."""
        for worker in (
            worker
            for dp_group in self._leader.machine.balancer.layout.dp_groups
            if len(dp_group) == 2
            for worker in dp_group
        ):
            if (worker, attempt) not in self._listened:
                raise Violation("witness", f"a step was decided though {worker} may long have heard nothing")

    def _check_absent(self) -> None:
        """For a large run. The deadline counts from the election, or from a worker's stop in the vacancy before it."""
        machine, now = self._leader.machine, self._leader.awake - self.lost_time
        if self._inherited is None and (layout := machine.balancer.layout):
            self._inherited, self._inherited_at = set(layout.workers), now
        if not self._inherited or not machine.membership.is_large_run or now - self._inherited_at < DEADLINE / 15:
            return
        self._inherited -= {*self._heard, *self._evicted, *machine.membership.departed}
        vacant = self.elected - (machine.config.vacancy if machine.config.vacancy < DEADLINE else 0)
        for worker in map(self._leader.run.workers.__getitem__, sorted(self._inherited)):
            since = self.elected if worker.running else min(max(worker.stopped_at, vacant), self.elected)
            if now - since > DEADLINE:
                if not self._eviction_is_on_record(worker.name):
                    raise Violation("deadline", f"{worker.name} has not found the new coordinator, and is not evicted")
                self._inherited.remove(worker.name)

    def _eviction_is_on_record(self, worker: str) -> bool:
        """For its death, or for a freeze that still lasts. One that was lost with its coordinator does not count."""
        run, since = self._leader.run, -math.inf
        if worker not in run.checks.unreported.reported_dead:
            since = math.inf if run.workers[worker].running else run.workers[worker].stopped_at
        recorded = chain(*read_terms(run.storage.files), self._leader.machine.membership.sightings.unwritten)
        return any(isinstance(e, Evicted) and e.worker == worker and e.time > since for e in recorded)

    def _check_deaf(self) -> None:
        machine, now = self._leader.machine, self._leader.awake - self.lost_time
        latest = [(worker, machine.membership.live[worker].seq) for worker in sorted(machine.round.unanswered)]
        self._lagging = {key: self._lagging.get(key, now) for key in latest if key[1] != machine.command.seq}
        for (worker, _), since in self._lagging.items():
            # A bad network can make it seem silent instead, and then the wait starts from its last report.
            if now - since > (3 if self._leader.run.faults.injected["bad_network"] else 1) * DEADLINE:
                raise Violation("deadline", f"{worker} has long taken no command, and is still waited for")

    def evicted(self, event: Evicted) -> None:
        self._evicted.add(event.worker)
        self._lagging = {key: since for key, since in self._lagging.items() if key[0] != event.worker}
        if event.is_copy:  # promise.py holds a copy against what this coordinator had heard at the original's time.
            return
        if has_reason(event, Reason.DEAF) and self._commanded[event.worker] < self._owed_a_command[event.worker]:
            raise Violation("healthy", f"{event.worker} was evicted as deaf, but its last report got no command")
        if has_reason(event, Reason.SILENT) and self._leader.awake - self._in_touch[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted as silent, but had only just reported")
        if has_reason(event, Reason.STALE) and self._leader.awake - self._fresh[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted for old reports, but had just made a new one")

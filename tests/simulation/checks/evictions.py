"""Checks that one coordinator evicts unresponsive workers within the deadline, and evicts no healthy ones.

It goes by the faults, the messages and the events. Only its check of witnesses reads the coordinator's state.
Time here is the true time for which the coordinator ran, whatever its own clock says.
"""

import math
from collections.abc import Iterable
from itertools import chain
from typing import TYPE_CHECKING

from tests.simulation.checks.bookkeeping import BookkeepingCheck
from tests.simulation.checks.terms import Term
from tests.simulation.world import DEADLINE, Violation
from unbroken.checkpoint.records.logs import read_terms
from unbroken.comm import messages as m
from unbroken.coordinator.effects import Send
from unbroken.coordinator.liveness import Reason
from unbroken.events import Evicted

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader

_AT_ONCE = DEADLINE / 15


def has_reason(event: Evicted, reason: Reason) -> bool:
    """An event carries only text. This takes the wording from `Reason`, so a new wording cannot switch a check off."""
    return reason.words(event.reason)


class EvictionCheck:
    """Keeps its own record of what one coordinator has heard and sent."""

    def __init__(self, leader: "Leader", vacancy: float) -> None:
        """`vacancy` is the seconds for which the winner's host had heard no coordinator."""
        self.lost_time = 0.0
        """The seconds that jumps of the coordinator's clock may have hidden from it."""
        self._leader, self._vacancy = leader, vacancy
        self.bookkeeping = BookkeepingCheck(leader)
        self._reports: dict[str, m.Report] = {}
        self._heard_at: dict[str, float] = {}
        """Each worker's latest report, and when it arrived by `_now`."""
        self._hung_since: dict[str, float] = {}
        self._in_touch: dict[str, float] = {}
        """When a report last showed that the worker hears the coordinator too."""
        self._fresh: dict[str, float] = {}
        """When that was really true. It is earlier if a cut held up the report, or the message to the worker."""
        self._commanded: dict[str, float] = {}
        self._owed_a_command: dict[str, float] = {}
        """When each worker last reported, and was not turned away."""
        self._listened: set[tuple[str, m.SequenceNumber]] = set()
        """The commands that a worker answered just after it had heard from the coordinator."""
        self._decided = m.SequenceNumber(0, 0)
        self._round = m.SequenceNumber(0, 0)
        """Of the latest command for all members."""
        self._untaken_since: dict[str, float] = {}
        """Since when each worker has been sent such commands, and has taken none."""
        self._isolated_at = leader.awake
        """When the coordinator last had reason to think that it was cut off itself."""
        self._departed: set[str] = set()
        self._inherited: set[str] | None = None
        """The workers of the last coordinator's layout that are not accounted for."""
        self._inherited_at = 0.0
        self._evicted: set[str] = set()
        self.elected = leader.awake

    @property
    def _now(self) -> float:
        return self._leader.awake - self.lost_time

    @property
    def _term(self) -> Term:
        return self._leader.run.checks.promise.terms[self._leader]

    def heard(self, report: m.Report, age: float) -> None:
        known = self._reports.get(worker := report.peer.id)
        if known is None or report.serial > known.serial:
            self._reports[worker], self._heard_at[worker] = report, self._now
            since = self._hung_since.pop(worker, self._now)
            self._hung_since |= {worker: since} if report.hung_call else {}
            if worker not in self._term.turned_away:
                self._owed_a_command[worker] = self._leader.awake
            self._leader.run.checks.promise.heard(self._leader, worker, report.coordinator_silence + age)
            if known is None or report.coordinator_silence < DEADLINE / 10:
                self._in_touch[worker] = self._leader.awake
                self._fresh[worker] = self._leader.awake - age

    def answered(self, report: m.Report) -> None:
        """Comes before the coordinator takes the report."""
        known = self._reports.get(report.peer.id)
        if known is None or report.serial > known.serial:
            self._term.turned_away.discard(report.peer.id)
            if report.seq == self._round or (known and report.seq != known.seq):
                self._untaken_since.pop(report.peer.id, None)
        if isinstance(report.answer, m.Inventory):
            self._departed.update(report.answer.departed)
            if self._inherited is None and (layout := report.answer.layout):
                self._inherited, self._inherited_at = set(layout.workers), self._now
                self._term.size = max(self._term.size, m.size_of(layout))
        if report.answer is not None and report.coordinator_silence < DEADLINE / 100:
            self._listened.add((report.peer.id, report.seq))

    def sent(self, effect: Send) -> None:
        if isinstance(effect.message, m.Command):
            self._commanded |= dict.fromkeys(effect.workers, self._leader.awake)
        if isinstance(effect.message, m.Quiesce | m.Assign | m.Work):
            self._address(effect.workers, effect.message.seq)
        if isinstance(effect.message, m.Probe | m.Shutdown):
            self._term.turned_away.update(effect.workers)
            for worker in effect.workers:
                if not self._leader.run.workers[worker].misses_commands:
                    self._untaken_since.pop(worker, None)
        if isinstance(effect.message, m.Probe):
            self.bookkeeping.probed(effect.workers)
        if isinstance(effect.message, m.Resend):
            self._leader.run.world.note(self._leader.name, "voters called back")
        if isinstance(command := effect.message, m.Work) and command.decision and command.seq > self._decided:
            self._decided = command.seq
            self._check_witnesses(command.decision.voted_seq)

    def _address(self, workers: Iterable[str], seq: m.SequenceNumber) -> None:
        """A worker that a new round leaves out owes no answer, but a deaf one is still owed its event."""
        addressed = {worker: self._untaken_since.get(worker, self._now) for worker in workers}
        if seq != self._round:
            deaf = (name for name in self._untaken_since if self._is_deaf(name))
            self._round, self._untaken_since = seq, {name: self._untaken_since[name] for name in deaf}
        self._untaken_since |= addressed

    def _is_deaf(self, name: str) -> bool:
        """Whether it has kept reporting, and lost its commands, for half a deadline."""
        is_in_touch = self._leader.awake - self._in_touch.get(name, -math.inf) < _AT_ONCE
        has_lasted = self._now - self._untaken_since[name] > DEADLINE / 2
        return is_in_touch and has_lasted and self._leader.run.workers[name].misses_commands

    def tick(self) -> None:
        if self._term.has_ended:
            return
        self._check_absent()
        self._leader.run.checks.unreported.tick(self._leader)
        self._check_unresponsive()
        self.bookkeeping.tick(self._now, self._heard_at)

    def _check_unresponsive(self) -> None:
        """For running workers that hang, or whose fault only this coordinator sees. promise.py has the others."""
        run, now, term = self._leader.run, self._now, self._term
        if self._may_be_cut_off():
            self._isolated_at = now
        for name, report in self._reports.items():
            if not run.workers[name].running or report.leaving or name in term.reported_at:
                continue
            if now - max(self._hung_since.get(name, now), self._isolated_at) > _AT_ONCE:
                raise Violation("deadline", f"{name} has said that it hangs, and is not evicted")
            if name in term.turned_away and not run.workers[name].misses_commands:
                continue
            silence = now - self._heard_at[name]
            # A bad network can make it seem silent instead, and then the wait starts from its last report.
            untaken = (now - self._untaken_since.get(name, now)) / (3 if run.faults.injected["bad_network"] else 1)
            if min(max(silence, untaken), now - self._isolated_at) > DEADLINE:
                raise Violation("deadline", f"{name} has been silent or deaf for a deadline, and is not evicted")

    def _may_be_cut_off(self) -> bool:
        """Whether another coordinator has been elected, or this one lacks both etcd and half of its workers."""
        leader, run, term = self._leader, self._leader.run, self._term
        if leader is not next(reversed(run.leaders.values())):
            return True
        if run.network.connects(leader, run.etcd):
            return False
        present = {name for name, time in self._fresh.items() if leader.awake - time < DEADLINE / 4} - term.turned_away
        lost = {*self._reports, *(self._inherited or ())} - term.closed - present
        return len(present) <= sum(run.world.now - term.reported_at.get(name, math.inf) < DEADLINE for name in lost)

    def _check_witnesses(self, attempt: m.SequenceNumber) -> None:
        """After a decision the run needs both workers of a group of two, so both must just have been in touch.

        It does not if they are on two machines, and a witness in another rack holds their stage too.
        """
        layout = self._leader.machine.balancer.layout
        for worker in (
            worker
            for dp_group, holders in zip(layout.dp_groups, layout.replica_groups, strict=True)
            if len(dp_group) == 2 and len(set(map(m.machine_of, holders))) < 3
            for worker in dp_group
        ):
            if (worker, attempt) not in self._listened:
                raise Violation("witness", f"a step was decided though {worker} may long have heard nothing")

    def _check_absent(self) -> None:
        """For a large run. The deadline counts from the election, or from a worker's stop in the vacancy before it."""
        now = self._now
        if not self._inherited or not self._term.is_large or now - self._inherited_at < _AT_ONCE:
            return
        self._inherited -= {*self._reports, *self._evicted, *self._departed}
        vacant = self.elected - (self._vacancy if self._vacancy < DEADLINE else 0)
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
        recorded = chain(*read_terms(run.storage.files))
        return any(isinstance(e, Evicted) and e.worker == worker and e.time > since for e in recorded)

    def evicted(self, event: Evicted) -> None:
        self._evicted.add(event.worker)
        self._untaken_since.pop(event.worker, None)
        self.bookkeeping.evicted([event.worker])
        if event.is_copy:  # promise.py holds a copy against what this coordinator had heard at the original's time.
            return
        if has_reason(event, Reason.DEAF) and self._commanded[event.worker] < self._owed_a_command[event.worker]:
            raise Violation("healthy", f"{event.worker} was evicted as deaf, but its last report got no command")
        if has_reason(event, Reason.SILENT) and self._leader.awake - self._in_touch[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted as silent, but had only just reported")
        if has_reason(event, Reason.STALE) and self._leader.awake - self._fresh[event.worker] < DEADLINE / 3:
            raise Violation("healthy", f"{event.worker} was evicted for old reports, but had just made a new one")

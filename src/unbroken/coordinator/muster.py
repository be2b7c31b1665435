"""How long to wait for more workers before the first layout, or the first after a pause."""

from collections.abc import Set

from unbroken.coordinator.absentees import FINDING_SECONDS, Absentees
from unbroken.coordinator.charter import Charter
from unbroken.coordinator.roster import CLOSED, Roster
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Report
from unbroken.wire.names import host_of

_STRAGGLERS = 0.25
"""The share of the deadline for which the last few are waited for, when the rest hold the whole state."""
_CROWD = 6
_FEW = 0.25
"""Of a crowd. To go on without more would cost more than to wait."""
_MISSED_STEPS = 6
"""What a latecomer's absence is reckoned to cost, in ideal steps. journal/starting.md has the reasoning."""
_MOST = 0.9
"""Of the workers that a run had when it lost all. The rest are the slowest, and add less than a wait for them costs."""
_LOOKING_SECONDS = 0.1
"""Between two looks at etcd by a host that has lost its coordinator."""


class Muster:
    def __init__(self, charter: Charter, roster: Roster) -> None:
        self.gathering = True
        self.absentees = Absentees(charter, roster)
        self._arrival = 0.0
        """When the last worker came, or was said to be coming."""
        self._return = 0.0
        """When the last came that had been in the run before. Only that is a sign that more of them are near."""
        self._charter, self._roster = charter, roster
        self._expected = 0
        self._remembered = sum(map(len, charter.speeds.values()))
        self._in_a_hurry = self.absentees.after_silence

    def expect(self, workers: int) -> None:
        if workers > self._expected:
            self._arrival = self._roster.now
        self._expected = workers

    def arrived(self, report: Report) -> None:
        self._arrival = self._roster.now
        self.absentees.arrived(report.peer.id)
        if report.turn.generation:
            self._return = self._roster.now

    def overslept(self, seconds: float) -> None:
        """Nobody could arrive while we were frozen."""
        self._arrival += seconds
        self._return += seconds
        self.absentees.overslept(seconds)

    def should_wait(self, team: Set[str], layout: Layout | None, whole: bool) -> bool:
        """`layout` is the run's last, and `whole` says that the team holds all of the state."""
        since = self._arrival if layout is None else self._return
        waited = self._roster.now - since
        if self.gathering and layout is not None and waited < self._for_a_crowd(team, layout):
            return True
        if self._in_a_hurry and layout is not None and self.absentees.are_due and waited > FINDING_SECONDS:
            self.gathering = False
        self.gathering = self.gathering and waited < self._patience(team, layout, whole)
        self._in_a_hurry &= self.gathering or layout is None
        return self.gathering

    def _for_strangers(self, workers: int) -> float:
        """More hosts spread their starts more widely. But all wait for the next, and it adds only one to them."""
        if _CROWD < _MOST * self._remembered <= workers:
            return 0
        facts, settle = self._charter.facts, self._charter.settle
        step = facts.order.micro_batches * sum(layer.seconds for layer in facts.layers) / workers
        return max(settle, min(settle * workers / _CROWD, _MISSED_STEPS * step / workers))

    def _for_a_crowd(self, team: Set[str], layout: Layout) -> float:
        """Its hosts find us in turns, and when all dial one machine, some get through only after seconds."""
        if not self._roster.crowded or not (absent := set(layout.workers) - team):
            return 0
        many = len(absent) > _FEW * len(layout.workers)
        worth_it = many or self.absentees.workers & self._roster.vouched_for()
        return self._charter.deadline * (1 if worth_it else _STRAGGLERS)

    def _patience(self, team: Set[str], layout: Layout | None, whole: bool) -> float:
        deadline, all_here = self._charter.deadline, len(team) >= self._expected
        if layout is None:
            if not all_here and not self._roster.leaving:
                return deadline * (1 if team else 6)
            return min(self._for_strangers(len(team)), deadline) if team else deadline / 2
        absent, reasons = set(layout.workers) - team, self._roster.missing()
        if not absent:
            return 0
        if all_here and whole and self._in_a_hurry and len(set(map(host_of, absent))) == 1:
            return _LOOKING_SECONDS  # Most likely the last coordinator's host. If not, going round it evicts nobody.
        if all_here and (whole or all(reasons.get(worker) == CLOSED for worker in absent)):
            return min(_STRAGGLERS * deadline, FINDING_SECONDS)
        return deadline * (_STRAGGLERS if whole else 0.5)

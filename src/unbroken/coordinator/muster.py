"""How long to wait for more workers before the first layout, or the first after a pause, and when to give them up."""

from collections.abc import Set

from unbroken.coordinator.charter import Charter
from unbroken.coordinator.roster import CLOSED, SILENCE, Roster
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Report
from unbroken.wire.names import host_of, next_in_slot
from unbroken.wire.timings import doubt_seconds, slack

ABSENT = "it did not report to the new coordinator"

_STRAGGLERS = 0.25
"""The share of the deadline for which the last few are waited for, when the rest hold the whole state."""
_VOUCHED = 0.9
"""The share of the deadline for which a crowd waits for those whom their peers hear."""
_WITNESSES = 0.5
"""The share that a crowd gets to gather, if there was no coordinator for longer than the deadline."""
_CROWD = 6
_FEW = 0.25
"""Of a crowd. To go on without more would cost more than to wait."""
_MISSED_STEPS = 6
"""What a latecomer's absence is reckoned to cost, in ideal steps. journal/starting.md has the reasoning."""
_MOST = 0.9
"""Of the workers that a run had when it lost all. The rest are the slowest, and add less than a wait for them costs."""
_FINDING_SECONDS = 0.7
"""A live host finds a new coordinator within this time of the others, whatever the deadline."""
_LOOKING_SECONDS = 0.1
"""Between two looks at etcd by a host that has lost its coordinator."""


class Muster:
    def __init__(self, charter: Charter, roster: Roster) -> None:
        self.gathering = True
        self._arrival = 0.0
        """When the last worker came, or was said to be coming."""
        self._return = 0.0
        """When the last came that had been in the run before. Only that is a sign that more of them are near."""
        self._charter, self._roster = charter, roster
        self._expected = 0
        self._remembered = sum(map(len, charter.speeds.values()))
        self._overslept = 0.0
        self.absent: set[str] = set()
        """Workers of an earlier coordinator that have not reported. The run goes on, but they are not evicted yet."""
        self.gone_round: set[str] = set()
        """Those that it had left out of its last layout, but not evicted. Nobody waits for them."""
        self.silent: set[str] = set()
        """Those of them whose deadline began to run under it."""
        self.given_up: set[str] = set()
        """The absent that were evicted, and have not reported since."""
        deadline, vacancy = charter.deadline, charter.vacancy
        self._in_a_hurry = doubt_seconds(deadline) < vacancy < deadline
        """The last coordinator fell silent, and its workers' deadline is running. They may only be slow, too."""
        self._due = SILENCE * deadline - vacancy if self._in_a_hurry else 0.0
        """When the absent are evicted. Their silence counts from when the last coordinator's began."""

    def expect(self, workers: int) -> None:
        if workers > self._expected:
            self._arrival = self._roster.now
        self._expected = workers

    def arrived(self, report: Report) -> None:
        self._arrival = self._roster.now
        self.absent.discard(report.peer.id)
        self.given_up.discard(report.peer.id)
        self.silent.discard(report.peer.id)
        if report.turn.generation:
            self._return = self._roster.now

    def give_up(self, worker: str) -> None:
        self.absent.remove(worker)
        self.given_up.add(worker)

    def overslept(self, seconds: float) -> None:
        """Nobody could arrive while we were frozen."""
        self._arrival += seconds
        self._return += seconds
        self._due += seconds
        self._overslept += seconds

    def allow_for_a_rival(self) -> None:
        """The absent may be following it, and have to find out first."""
        self._due = max(self._due, SILENCE * self._charter.deadline - self._charter.vacancy)

    @property
    def crowded(self) -> bool:
        return slack(self._roster.crowd) > 1

    def overdue(self) -> set[str]:
        """Those of the absent to evict now. A host starts a slot's next worker only when the last one has died."""
        return self._out_of_time() | {worker for worker in self.absent if next_in_slot(worker) in self._roster.live}

    def _out_of_time(self) -> set[str]:
        """Those of the absent whose time is up.

        A crowd takes seconds to find us. One that its peers hear has not stalled, and cannot have been cut off from
        us for longer than we have been here, so its deadline counts from then. The others' counts from the vacancy.
        """
        if not self.crowded:
            found = self._roster.now - self._overslept > _FINDING_SECONDS
            due = self._roster.now >= self._due
            return {worker for worker in self.absent if (found if worker in self.silent else due)}
        deadline, vacancy, served = self._charter.deadline, self._charter.vacancy, self._roster.now - self._overslept
        if not self.absent or served < (SILENCE * deadline - vacancy if vacancy < deadline else _WITNESSES * deadline):
            return set()
        return self.absent - self._roster.vouched_for() if served < _VOUCHED * deadline else set(self.absent)

    def should_wait(self, team: Set[str], layout: Layout | None, whole: bool) -> bool:
        """`layout` is the run's last, and `whole` says that the team holds all of the state."""
        since = self._arrival if layout is None else self._return
        waited = self._roster.now - since
        if self.gathering and layout is not None and waited < self._for_a_crowd(team, layout):
            return True
        if self._in_a_hurry and layout is not None and self._roster.now >= self._due and waited > _FINDING_SECONDS:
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
        if not self.crowded or not (absent := set(layout.workers) - team):
            return 0
        few = len(absent) <= _FEW * len(layout.workers) and self.absent.isdisjoint(self._roster.vouched_for())
        return self._charter.deadline * (_STRAGGLERS if few else 1)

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
            return min(_STRAGGLERS * deadline, _FINDING_SECONDS)
        return deadline * (_STRAGGLERS if whole else 0.5)

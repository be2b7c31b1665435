"""Passes on the unrecorded steps that are too old for commands and inventories: see comm/unrecorded_steps.py.

Whoever holds a step's state must know all steps before it, or its checkpoint could leave a gap in the history. So a
new coordinator fetches them from one worker before it goes on, and a layout stands only once its workers have them.
Both go piece by piece, from the newest to the oldest.
"""

from collections.abc import Collection

from unbroken.comm import messages as m
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog

_REPEAT = 0.2
"""Deadlines after which a message is taken for lost."""


class Backfill:
    def __init__(self, deadline: float, out: EffectQueue, round_: Round, log: StepLog, membership: Membership) -> None:
        self._deadline, self._out, self._round, self._log, self._membership = deadline, out, round_, log, membership
        self._given: dict[str, tuple[int, float]] = {}
        """For each worker that lacks steps: the last step of the piece that it was sent, and when."""
        self._asked = 0, 0.0
        """The same for the piece that this coordinator has asked for."""

    def hear(self, report: m.Report) -> None:
        """Takes any report, before the membership does."""
        worker = report.peer.id
        if not (report.lacks or report.piece or worker in self._given):
            return
        if (earlier := self._membership.live.get(worker)) is None or report.serial <= earlier.serial:
            return
        if report.piece and report.piece is not earlier.piece and worker in self._round.members:
            self._log.learn_history(report.piece)
            self._ask([earlier])
        if not self._log.has_unrecorded(report.lacks):
            self._given.pop(worker, None)
        elif self._is_due(report.lacks, self._given.get(worker)):
            self._given[worker] = report.lacks, self._membership.now
            self._out.send([worker], m.Backfill(self._log.piece_up_to(report.lacks)))

    def is_fetching(self) -> bool:
        """Call this once all members have answered a quiesce."""
        return bool(self._log.highest_missing) and self._ask(self._round.reports().values())

    def is_giving(self, workers: Collection[str]) -> bool:
        return any(worker in workers for worker in self._given)

    def _ask(self, reports: Collection[m.Report]) -> bool:
        """False if none of these workers has the step that this coordinator lacks."""
        wanted = self._log.highest_missing
        holder = next((report.peer.id for report in reports if _has(report, wanted)), None)
        if holder and self._is_due(wanted, self._asked):
            self._asked = wanted, self._membership.now
            self._out.send([holder], m.Backfill(wanted=wanted))
        return holder is not None

    def _is_due(self, step: int, sent: tuple[int, float] | None) -> bool:
        return sent is None or sent[0] != step or self._membership.now - sent[1] > _REPEAT * self._deadline


def _has(report: m.Report, step: int) -> bool:
    steps = report.answer.history.steps if isinstance(report.answer, m.Inventory) else ()
    return bool(steps) and report.lacks < step <= steps[-1].step

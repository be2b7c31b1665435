"""A stop that a user or a scheduler has asked for. It must end within --stop-timeout.

A worker that gets a signal reports that it is *leaving*. If the other workers can still form a pipeline, the leaver
hands its state over to them. Otherwise the run computes no more steps, and writes a checkpoint as it does after its
last step. A step that keeps either waiting is abandoned.

Whatever else is in the way, such as a long pass or load, a pause or a cut, has one remedy: the coordinator asks every
worker that it hears, evicted or not, for an emergency checkpoint (worker/emergency.py). That needs nothing more of it.
"""

import math
from dataclasses import dataclass, field

from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm import messages as m
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.evaluations import Evaluations
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.phases import Phase
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog

# Fractions of --stop-timeout. The first of each pair is for a run that stops, and the second for a hand-over.
_STOP_PATIENCE, _HAND_OVER_PATIENCE = 0.02, 0.25
"""For how long a step may go on."""
_STOP_EMERGENCY, _HAND_OVER_EMERGENCY = 0.1, 0.45
"""When the workers are asked for an emergency checkpoint, unless an ordinary one is being written."""
_SIGNAL_SPREAD = 0.005
"""A hand-over waits so long, in case the other hosts are being stopped too. Those may be unable to save the state."""
_STORE_PATIENCE = 0.02
"""For how long the store's answer is awaited, in order to report a checkpoint that the workers have committed."""
# Multiples of --deadline.
_ASK_EVERY = 0.2
_IN_TOUCH = 0.5
"""An evicted worker counts for so long after its last report."""

_UNSAVED = (
    "The stop could not save the steps after step {}, since no whole, confirmed state of them is left. "
    "A resume computes them again."
)
_INCOMPLETE = (
    "To save the steps after step {}, the stop needs a worker that is lost. If that one is only frozen or cut off, it "
    "can still save them until its host exits. Otherwise a resume computes them again."
)


@dataclass(slots=True)
class Stop:
    timeout: float
    """--stop-timeout, in seconds."""
    config: CoordinatorConfig
    out: EffectQueue
    round: Round
    log: StepLog
    membership: Membership
    balancer: Balancer
    recovery: Recovery
    checkpointing: Checkpointing
    evaluations: Evaluations

    closing: bool = False
    """Set if no coordinator can follow this one. The run then writes a checkpoint, and computes no more steps."""
    is_ordered: bool = False
    """Set while `unbroken stop` stands. That has the same effect, also on the workers of hosts that fail to obey."""
    is_saving: bool = False
    """Whether a stop has ended training, as of the last tick. The storage thread reads it."""
    is_emergency: bool = False
    """Whether the workers have been asked to save by themselves. No ordinary checkpoint begins meanwhile."""
    _asked_at: float = math.inf
    _ask_again_at: float = 0.0
    _evicted: dict[str, tuple[m.Report, float]] = field(default_factory=dict)
    """The last reports of evicted workers, with their times."""
    _unreported_step: int = 0
    """Of a checkpoint that a worker has named, until the store has answered. Otherwise 0."""
    _awaits_store_until: float = 0.0

    @property
    def is_final(self) -> bool:
        """Whether the whole run stops, whichever workers are leaving."""
        return self.closing or self.is_ordered

    @property
    def is_asked(self) -> bool:
        """Whether the coordinator, a member, or an evicted worker whose state may be needed is waiting to exit."""
        if self.is_final or not self.membership.leaving.isdisjoint(self.round.members):
            return True
        return self._has_evicted_leaver

    @property
    def _has_evicted_leaver(self) -> bool:
        return any(report.leaving for report, _ in self._evicted.values())

    @property
    def awaits_store(self) -> bool:
        return self._unreported_step > 0 and self.membership.now < self._awaits_store_until

    @property
    def hand_over_is_due(self) -> bool:
        return not self.membership.leaving.isdisjoint(self.round.members) and self._has_taken(_SIGNAL_SPREAD)

    def ends_training(self) -> bool:
        """Whether no sound pipeline will be left. Hosts that are left out for their faults may never save the state."""
        live, leaving, usable = self.membership.live.keys(), self.membership.leaving, self.balancer.usable
        if self.is_final or not (leaving or self._has_evicted_leaver):
            return self.is_final
        return not usable(live - leaving - self.recovery.blame.avoided(live, usable))

    def is_overdue(self) -> bool:
        return self._has_taken(_STOP_PATIENCE if self.ends_training() else _HAND_OVER_PATIENCE)

    def is_over(self) -> bool:
        """Whether an emergency checkpoint has been committed, or the workers have done all that they can for one."""
        if not self.is_emergency or self.awaits_store:
            return False
        holders = self._holders()
        if holders and self.round.phase is Phase.LOADING:  # A worker reports its new layers only at the end.
            return False
        return all(report.emergency and report.emergency.step == report.state_hashes.step for report in holders)

    def warn_if_unsaved(self) -> None:
        if self._holders():
            message = _INCOMPLETE if self.membership.evictions.missing else _UNSAVED
            self.out.emit(events.Warned(self.out.wall, message.format(self.log.saved)))

    def hear(self, report: m.Report) -> None:
        """Takes any worker's report, after the membership has."""
        worker, progress = report.peer.id, report.emergency
        if progress and progress.is_committed and progress.step > self.log.saved:
            self.evaluations.save_first(progress.step)
            self.log.saved = progress.step
            if self.is_emergency or report.leaving:  # Otherwise a lost worker has only found a rival's checkpoint.
                self._unreported_step = progress.step
                self._awaits_store_until = self.membership.now + _STORE_PATIENCE * self.timeout
                self.recovery.restore.request()
        self._evicted.pop(worker, None)
        may_be_needed = self.round.is_quiesce or self.is_emergency or not report.leaving
        if worker not in self.membership.live and self._is_unsaved(report) and may_be_needed:
            self._evicted[worker] = report, self.membership.now
            if report.leaving and self.is_over():
                del self._evicted[worker]

    def found(self, newest: Manifest) -> None:
        """Reports an emergency checkpoint if the store has no later one. A worker's word may be of any age.

        Call it before the log has the answer. A paused run's poll may find the checkpoint before any worker names it.
        """
        if self.is_emergency and self.log.last and self.log.saved < newest.step >= self.log.last.step:
            self.evaluations.save_first(newest.step)
            self._unreported_step = max(self._unreported_step, newest.step)
        if newest.step == self._unreported_step >= self.log.saved:
            self.out.emit(events.Saved(self.out.wall, newest.step, newest.path))
        if newest.step >= self._unreported_step:
            self._unreported_step = 0

    def needs(self, evicted: str) -> bool:
        """Whether a leaver must stay: for its state, or so that its host gets the `saved` event before it exits."""
        return evicted in self._evicted or self.awaits_store

    def tend(self, step: int) -> None:
        """Call this at every tick, with the last step that was agreed."""
        now, live, deadline = self.membership.now, self.membership.live, self.config.deadline
        for worker, (_, heard_at) in list(self._evicted.items()):
            if worker in live or now - heard_at > _IN_TOUCH * deadline:
                del self._evicted[worker]
        if self.awaits_store:
            self.recovery.restore.request()  # The last request may have been served before the workers' commit.
        self.is_saving = ends_training = self.is_asked and self.ends_training()
        if not self.is_asked:
            self._asked_at, self.is_emergency = math.inf, False
            return
        self._asked_at = min(self._asked_at, now)
        if ends_training:
            self.checkpointing.make_way_for_a_stop(step, seconds_left=self._asked_at + self.timeout - now)
        if self._has_taken(_STOP_EMERGENCY if ends_training else _HAND_OVER_EMERGENCY):
            self.is_emergency |= not self.checkpointing.is_getting_on(step, _STOP_EMERGENCY * self.timeout)
        if self.is_emergency and now >= self._ask_again_at:
            self._ask_again_at = now + _ASK_EVERY * deadline
            self.out.send(live.keys() | self._evicted.keys(), m.EmergencySave(self.log.unrecorded()))

    def lacks_a_layout(self) -> None:
        """The run cannot go on. So a stop need not wait for an ordinary checkpoint, unless one has begun."""
        self.is_emergency |= self.is_asked and self.checkpointing.checkpoint is None

    def saves_with_evicted_holders(self) -> bool:
        """The members lack some layer state. Whether a stop can save the steps that a restore would give up."""
        holders = [report.state_hashes for report in self._holders()] if self.is_asked else []
        latest = max((own.step for own in holders), default=0)
        # A worker that has missed the last decision finds it in the store.
        held = {name for own in holders if own.step >= latest - 1 for name in own.digests}
        if self._evicted and held.issuperset(self.config.profile.layer_states()):
            self.lacks_a_layout()
        return self.is_emergency

    def interrupts_round(self) -> bool:
        """Whether to abandon the step or the evaluation that keeps a stop waiting, and to quiesce."""
        if not (self.round.phase in (Phase.COMPUTING, Phase.EVALUATING) and self.is_asked and self.is_overdue()):
            return False
        if not self.ends_training():
            self.recovery.forbid_repair()  # A repair would keep the leaving workers in their places.
        return True

    def _has_taken(self, fraction: float) -> bool:
        return self.membership.now - self._asked_at > fraction * self.timeout

    def _holders(self) -> list[m.Report]:
        """The reports of the workers whose state is unsaved, and not outdated."""
        reports = {worker: report for worker, (report, _) in self._evicted.items()} | self.membership.live
        unsaved = filter(self._is_unsaved, reports.values())
        oldest = self.log.last.step - 1 if self.log.last else 0
        return [report for report in unsaved if report.state_hashes.step >= oldest]

    def _is_unsaved(self, report: m.Report) -> bool:
        return bool(report.state_hashes.digests) and report.state_hashes.step > self.log.saved

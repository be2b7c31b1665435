"""A stop that a user or a scheduler has asked for: whether it ends the run, and when it stops waiting for a step.

A worker that gets a signal reports that it is *leaving*. If the other workers can still form a pipeline, the leaver
hands its state over to them. Otherwise the run is *stopping*: it computes no more steps, and writes a checkpoint. Both
must end within --stop-timeout, so a step or a load that takes too long is abandoned. The step before it is whole.
"""

import math
from dataclasses import dataclass

from unbroken.comm import messages as m
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.phases import Phase
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog

_STOP_PATIENCE, _HAND_OVER_PATIENCE = 0.02, 0.25
"""The fractions of --stop-timeout for which a step may go on, if the run is stopping and if a member is leaving."""
_WRITER_PATIENCE = 0.2
"""The fraction of --stop-timeout for which a checkpoint without a layout waits for writers that cannot write."""


@dataclass(slots=True)
class Stop:
    timeout: float
    """--stop-timeout, in seconds."""
    round: Round
    log: StepLog
    membership: Membership
    balancer: Balancer
    recovery: Recovery
    checkpointing: Checkpointing

    closing: bool = False
    """Set if no coordinator can follow this one. The run then writes a checkpoint, and computes no more steps."""
    _asked_at: float = math.inf
    _gave_up_load: bool = False
    """Whether this stop has abandoned an `Assign`. It then saves the state from where that is."""

    @property
    def is_asked(self) -> bool:
        """Whether the coordinator or a member is waiting to exit."""
        return self.closing or not self.membership.leaving.isdisjoint(self.round.members)

    def ends_training(self) -> bool:
        """Whether no sound pipeline will be left. Hosts that are left out for their faults may never save the state."""
        live, leaving, usable = self.membership.live.keys(), self.membership.leaving, self.balancer.usable
        if self.closing or not leaving:
            return self.closing
        return not usable(live - leaving - self.recovery.blame.avoided(live, usable))

    def is_overdue(self) -> bool:
        patience = _STOP_PATIENCE if self.ends_training() else _HAND_OVER_PATIENCE
        return self.membership.now - self._asked_at > patience * self.timeout

    @property
    def lacks_time_for_layout(self) -> bool:
        """Whether the stop has given up a load, or a member has answered a quiesce from within a pass."""
        return self._gave_up_load or any(inventory.in_pass for inventory in self.round.inventories().values())

    def keep_time(self) -> None:
        """Notes when a stop began, and forgets one that is over."""
        is_asked = self.is_asked
        self._asked_at = min(self._asked_at, self.membership.now) if is_asked else math.inf
        self._gave_up_load = self._gave_up_load and is_asked and self.ends_training()

    def interrupts_round(self) -> bool:
        """Whether to abandon the step, the evaluation or the load that keeps a stop waiting, and to quiesce."""
        if not self.is_asked:
            return False
        if self._gave_up_load and self.checkpointing.blocking(_WRITER_PATIENCE * self.timeout):
            self._gave_up_load = False  # The load may get the state to workers that can write.
            self.checkpointing.abandon()
        if isinstance(command := self.round.command, m.Assign):
            gives_up = self._load_delays_saving(command)
            self._gave_up_load |= gives_up
            return gives_up
        if not (self._waits_for_passes() and self.is_overdue()):
            return False
        if not self.ends_training():
            self.recovery.forbid_repair()  # A repair would keep the leaving workers in their places.
        return True

    def _waits_for_passes(self) -> bool:
        if isinstance(command := self.round.command, m.Quiesce):
            # Only a quiesce for a stop has workers answer from within a pass.
            return not command.for_a_stop and bool(self.round.unanswered)
        return self.round.phase in (Phase.COMPUTING, Phase.EVALUATING)

    def _load_delays_saving(self, command: m.Assign) -> bool:
        seconds = self.membership.now - max(self._asked_at, self.round.started_at)
        is_overdue = seconds > _STOP_PATIENCE * self.timeout and command.step > self.log.saved
        return is_overdue and self.ends_training() and not self.checkpointing.unable

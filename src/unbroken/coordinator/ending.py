"""How a run ends: it finishes, its job fails, or a spot check puts its latest steps in doubt."""

import math
from dataclasses import dataclass

from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm import messages as m
from unbroken.comm.settings import CHECK_SECONDS
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.effects import EffectQueue, MarkInDoubt
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.open_checks import OpenCheckTracker
from unbroken.errors import UnbrokenError

_SAVE_ATTEMPTS = 3
"""A failed run tries so often to save its last good step."""


@dataclass(slots=True)
class Ending:
    stop_timeout: float
    out: EffectQueue
    membership: Membership
    checkpointing: Checkpointing
    open_checks: OpenCheckTracker

    finding: m.Finding | None = None
    """A failed spot check. The run then stands still until the store has the finding."""
    final_checkpoint: Manifest | None = None
    """The checkpoint of the job's last step. The run then only waits for late spot checks and for suspects."""
    failure: UnbrokenError | None = None
    """The job's error. The run computes no more steps, and reports the error once its last good step is saved."""
    _finished_at: float = 0.0
    _failed_at: float = math.inf
    _save_attempts: int = 0

    @property
    def has_begun(self) -> bool:
        """Whether training is over for this coordinator, although the run's last event may be yet to come."""
        return bool(self.finding or self.final_checkpoint or self.out.ended)

    def halt_for(self, finding: m.Finding | None, reached: int) -> bool:
        """Takes a failed spot check, in a run that has `reached` that step. Returns whether the finding is news."""
        if finding is None or self.out.ended or m.most_serious(self.finding, finding) is self.finding:
            return False
        self.finding = finding
        self.out.request(MarkInDoubt(finding, reached))
        return True

    def finish(self, final_checkpoint: Manifest) -> None:
        assert self.final_checkpoint is None
        self.final_checkpoint, self._finished_at = final_checkpoint, self.membership.now

    def finish_if_due(self, in_a_hurry: bool) -> None:
        final = self.final_checkpoint
        if final is None or self.finding:
            return
        if self.open_checks.answer_is_coming() and self.membership.now < self._finished_at + CHECK_SECONDS:
            return
        # Suspects first get the rest of their deadline, so that a stalled one is reported and a healthy one is not.
        if in_a_hurry or not self.membership.has_suspects_from(self._finished_at):
            self.end(events.Finished(self.out.wall, final.step, final.hash))

    def fail_after_saving(self, error: UnbrokenError) -> bool:
        """Takes an error that says nothing against the steps so far. Returns whether it is the first."""
        if self.failure or self.has_begun:
            return False
        self.failure, self._failed_at = error, self.membership.now
        return True

    def began_saving(self) -> None:
        self._save_attempts += self.failure is not None

    def fail_if_overdue(self) -> None:
        """Gives up a failed run's checkpoint, if that stands still for --stop-timeout or keeps being abandoned."""
        attempt = self.checkpointing.checkpoint
        progress_at = max(self._failed_at, attempt.progress_at if attempt else 0.0)
        is_overdue = self.membership.now - progress_at > self.stop_timeout or self._save_attempts > _SAVE_ATTEMPTS
        if self.failure and is_overdue and not self.has_begun:
            warning = "The job has failed, and its last good step could not be saved. A resume computes it again."
            self.out.emit(events.Warned(self.out.wall, warning))
            self.fail(self.failure)

    def fail(self, error: UnbrokenError) -> None:
        """An error counts for nothing once the last step is saved, and must not hide a finding or an earlier error."""
        if not self.has_begun:
            error = self.failure or error
            self.end(events.Failed(self.out.wall, str(error), error.status))

    def end(self, event: events.Finished | events.Failed) -> None:
        if not self.out.ended:
            self.out.emit(event)
            self.out.send(self.membership.live, m.Shutdown())

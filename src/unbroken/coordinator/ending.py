"""How a run ends: it finishes, its job fails, or a spot check puts its latest steps in doubt."""

from dataclasses import dataclass

from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm import messages as m
from unbroken.comm.settings import CHECK_SECONDS
from unbroken.coordinator.effects import EffectQueue, MarkInDoubt
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.open_checks import OpenCheckTracker
from unbroken.errors import UnbrokenError


@dataclass(slots=True)
class Ending:
    out: EffectQueue
    membership: Membership
    open_checks: OpenCheckTracker

    finding: m.Finding | None = None
    """A failed spot check. The run then stands still until the store has the finding."""
    final_checkpoint: Manifest | None = None
    """The checkpoint of the job's last step. The run then only waits for late spot checks and for suspects."""
    _finished_at: float = 0.0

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

    def fail(self, error: UnbrokenError) -> None:
        """An error counts for nothing once the last step is saved, and must not hide a finding."""
        if not self.has_begun:
            self.end(events.Failed(self.out.wall, str(error), error.status))

    def end(self, event: events.Finished | events.Failed) -> None:
        if not self.out.ended:
            self.out.emit(event)
            self.out.send(self.membership.live, m.Shutdown())

"""When the held-out set is evaluated, and what the members' shares of an evaluation add up to.

An evaluation is part of the round that computes the next step. The last step has no next one, so its evaluation gets a
round of its own, before the last checkpoint.
"""

from collections.abc import Collection
from dataclasses import dataclass
from itertools import chain

from unbroken.comm.messages import Vote
from unbroken.coordinator.step_log import StepLog
from unbroken.events import Evaluated
from unbroken.numerics.data_order import HeldOut
from unbroken.numerics.step_result import evaluation_event
from unbroken.preflight.profile import JobProfile


@dataclass(slots=True)
class Evaluations:
    profile: JobProfile
    log: StepLog

    final_is_owed: bool = False
    """Set while the last step is saved and not evaluated, as after `steps` was lowered to a checkpoint's step."""
    _final_is_done: bool = False

    def is_due(self, step: int) -> bool:
        held_out = self.profile.held_out
        return held_out is not None and held_out.is_due(step, self.profile.steps)

    def final_is_due(self, step: int) -> bool:
        is_unevaluated = self.final_is_owed or (step > self.log.saved and not self._final_is_done)
        return self.profile.held_out is not None and step >= self.profile.steps and is_unevaluated

    def save_first(self, step: int) -> None:
        """A stop has no time to evaluate `step` before its checkpoint. If that is the last step, a resume does it."""
        if self.profile.held_out and step >= self.profile.steps and not self._final_is_done:
            self.final_is_owed = True

    def final_done(self) -> None:
        self._final_is_done, self.final_is_owed = True, False

    def combine(self, step: int, votes: Collection[Vote], wall: float) -> Evaluated:
        """Raises `Diverged` if the run has reported another loss for `step` before."""
        shares, held_out = [vote.held_out for vote in votes], self.profile.held_out
        assert held_out and sorted(chain(*shares)) == list(range(held_out.micro_batches)), "each is evaluated once"
        return checked_evaluation(self.log, held_out, step, votes, wall)


def checked_evaluation(
    log: StepLog, held_out: HeldOut | None, step: int, votes: Collection[Vote], wall: float
) -> Evaluated:
    """Raises `Diverged` if the run has reported another loss for `step` before."""
    losses = {number: loss for vote in votes for number, loss in vote.held_out.items()}
    metrics = {n: sums for vote in votes for n, sums in zip(vote.held_out, vote.held_out_metrics, strict=False)}
    evaluated = evaluation_event(wall, step, held_out, losses, metrics)
    log.earlier.check_evaluation(evaluated)
    log.reported.check_evaluation(evaluated)
    return evaluated

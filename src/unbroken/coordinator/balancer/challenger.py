"""Decides when a layout that is predicted to be faster has become worth the pause and the transfers of a change.

Nobody knows how long a slow worker will stay slow, and the best layout for one step's noise is of no use in the next.
So the run changes only when the new layout would already have paid for itself, as in the ski rental problem.
"""

from unbroken.plan.planner import Plan

_PATIENCE_STEPS, _PATIENCE_SECONDS = 50, 30.0
"""A challenger that has not won after the longer of these gains too little, and is dropped so that the run settles."""


class Challenger:
    def __init__(self, plan: Plan, change_seconds: float, saved_seconds: float) -> None:
        """`change_seconds` is what the run would lose by changing to this plan."""
        self.layout, self.saved_seconds = plan.layout, saved_seconds
        """What the layout would have saved so far, beyond the error of the predictions."""
        self._change_seconds = change_seconds
        self._steps_left = max(_PATIENCE_STEPS, _PATIENCE_SECONDS / plan.seconds)

    def add_step(self, saved_seconds: float) -> None:
        self.saved_seconds += saved_seconds
        self._steps_left -= 1

    @property
    def has_won(self) -> bool:
        return self.saved_seconds >= 2 * self._change_seconds  # The run may well have to change back.

    @property
    def has_lost(self) -> bool:
        return not self.has_won and (self.saved_seconds <= 0 or self._steps_left <= 0)

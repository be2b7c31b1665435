"""Saves the step before one whose failure destroys the state, as a crash or an error in the optimizer does.

Nothing is left to save once such a job has failed. So the third attempt first waits for a checkpoint.
"""

import math
from collections.abc import Iterable

from unbroken.comm.messages import Fault
from unbroken.coordinator.blame import attempts

_STEPS_AHEAD = {"raised": (1, 2), "crashed": (1,), "hung": (1,)}
"""How far a fault's step can be from the last good one. An error in an update is filed under the step after it."""


class LastGoodStep:
    def __init__(self) -> None:
        self.restored_in = 0
        """The generation of the last restore."""
        self._step, self._since = 0, math.inf

    def is_at_risk(self, step: int, faults: Iterable[Fault]) -> bool:
        """Whether the next step has failed twice, and a restore followed."""
        at_next = (fault for fault in faults if fault.step - step in _STEPS_AHEAD.get(fault.kind, ()))
        return attempts(fault for fault in at_next if fault.generation < self.restored_in) >= 2

    def waited_seconds(self, step: int, now: float) -> float:
        """Since the first call for this step."""
        if step != self._step:
            self._step, self._since = step, now
        return now - self._since

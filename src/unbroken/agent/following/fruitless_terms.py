"""A failover can discard the step. So if coordinators keep being deposed for stalls, and no step ends, a host outwaits
the next stalls instead. coordinator/patience.py does the same for workers.
"""

from collections.abc import Iterable

from unbroken.coordinator.membership import SILENCE
from unbroken.events import Event, Paused, Stepped

_TERMS, _STEPS = 3, 10
"""After so many new coordinators without a step, the patience lasts for so many steps."""


class FruitlessTerms:
    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._step = self._terms_at_step = self._patient_steps = 0

    def note(self, terms: int, events: Iterable[Event]) -> None:
        """Takes how many coordinators the host has followed, and the run's new events."""
        for event in events:
            if isinstance(event, Paused):  # There is no step to lose.
                self._terms_at_step, self._patient_steps = terms, 0
            elif isinstance(event, Stepped) and event.step != self._step:  # A new coordinator may repeat the last.
                self._step, self._terms_at_step = event.step, terms
                self._patient_steps -= 1
        if terms - self._terms_at_step >= _TERMS:
            self._patient_steps = _STEPS

    def outwaits(self, silence: float) -> bool:
        """It never waits for longer than for a worker's eviction."""
        return self._patient_steps > 0 and silence < SILENCE * self._deadline

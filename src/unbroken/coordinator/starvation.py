"""Tells a coordinator that it gets too little of a core, so that an idle host should lead in its place."""

# Durations, as multiples of --deadline.
_WINDOW = 4
_PAUSE = 0.06
"""The loop turns far more often, so a longer gap is one in which the process could not run."""
_LONGEST_PAUSE = 0.3
"""A pause counts for no more. A single freeze says nothing about the time after it."""

_STARVED = 0.5
"""The share of a window for which a starved coordinator has waited."""


class Starvation:
    def __init__(self, deadline: float) -> None:
        self.is_starved = False
        """In the last whole window."""
        self._deadline, self._began, self._waited = deadline, 0.0, 0.0

    def note_wait(self, seconds: float) -> None:
        """The kernel says that the main thread has waited for a core for so long."""
        self._waited += min(seconds, _LONGEST_PAUSE * self._deadline)

    def note_turn(self, elapsed: float, gap: float) -> None:
        """The loop has neither computed nor waited for a core for the last `gap` seconds."""
        if gap > _PAUSE * self._deadline:
            self.note_wait(gap)
        if (window := elapsed - self._began) > _WINDOW * self._deadline:
            self.is_starved, self._began, self._waited = self._waited > _STARVED * window, elapsed, 0.0

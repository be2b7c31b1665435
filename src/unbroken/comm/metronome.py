"""Makes all periodic messages and wake-ups fall on multiples of the wall clock.

A burst of messages costs a host little more than a single one. A host's processes thus send together, and a relay or
the coordinator hears all hosts together. Only that saving depends on the clocks: see journal/heartbeats.md.
"""

import time

from unbroken.comm.timings import Stopwatch


class Metronome(Stopwatch):
    def __init__(self, deadline: float) -> None:
        super().__init__(deadline)
        self._reading, self._wall = time.monotonic(), time.time()

    def read(self) -> float:
        """Advances `now`, and returns it."""
        self._reading, self._wall = time.monotonic(), time.time()
        return self.advance(self._reading)

    def next_beat(self, period: float) -> float:
        """What `now` will be at the wall clock's next multiple of `period`."""
        early = period / 50  # A caller that has woken just before its beat must not send twice.
        return self.now + early + period - (self._wall + early) % period

    def seconds_until(self, due: float) -> float:
        return max(due - self.now - (time.monotonic() - self._reading), 0.0)

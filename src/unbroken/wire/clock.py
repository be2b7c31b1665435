"""Time as a process has lived it."""


class Stopwatch:
    """Counts only the time in which its owner was running, so that waking from a pause blames nobody else."""

    def __init__(self, deadline: float) -> None:
        self.now = 0.0
        self._longest_stride = deadline / 10
        self._last: float | None = None

    def advance(self, reading: float, busy: float = 0.0) -> float:
        """Takes a clock's reading, which may have jumped either way. Seconds known to be `busy` were no pause."""
        if self._last is not None:
            self.now += min(max(reading - self._last, 0.0), self._longest_stride + busy)
        self._last = reading
        return self.now

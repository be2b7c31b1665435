"""Time as a process has lived it."""


class Stopwatch:
    """Counts only the time in which its owner was running, so that waking from a pause blames nobody else."""

    def __init__(self, deadline: float) -> None:
        self.now = 0.0
        self._longest_stride = deadline / 10
        self._last: float | None = None

    def advance(self, reading: float) -> float:
        """Takes a clock's reading, which may have jumped either way."""
        if self._last is not None:
            self.now += min(max(reading - self._last, 0.0), self._longest_stride)
        self._last = reading
        return self.now

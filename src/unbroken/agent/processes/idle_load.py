"""Tells a first load of the job that hangs from one that downloads or tokenises for hours."""

from contextlib import suppress

import psutil

from unbroken.comm.timings import Stopwatch

_IDLE_SHARE = 0.005
"""Of one core."""
_IDLE_BYTES = 16 << 10
"""Written in a second. The notes of whereabouts.py take less."""


class IdleLoad:
    def __init__(self, pid: int, seconds: float) -> None:
        self._pid, self._seconds, self._stopwatch = pid, seconds, Stopwatch(seconds)
        self._checked_at, self._used = 0.0, (0.0, 0)

    def has_hung(self, now: float) -> bool:
        """Whether the process and its descendants have done next to nothing for the last period. Call it often."""
        if self._stopwatch.advance(now) - self._checked_at < self._seconds:
            return False
        self._checked_at, (cpu_before, written_before) = self._stopwatch.now, self._used
        with suppress(psutil.Error, AttributeError):  # A process has just ended, or the kernel counts no writes.
            loader = psutil.Process(self._pid)
            processes = [loader, *loader.children(recursive=True)]
            cpu = sum(sum(process.cpu_times()[:4]) for process in processes)
            written = sum(process.io_counters().write_chars for process in processes)
            self._used = cpu, written
            has_computed = abs(cpu - cpu_before) > _IDLE_SHARE * self._seconds
            return not has_computed and abs(written - written_before) < _IDLE_BYTES * self._seconds
        return False

"""Decides when a host's first load of the job is begun again. No earlier load says how long it should take.

A sound load may download or tokenise for hours, so only an idle one is suspected. One that has written to a disk is
left alone, since the next load might take a half-written cache for a whole one.
"""

from contextlib import suppress

import psutil

from unbroken.agent.job_processes import kill_with_descendants

_IDLE_SHARE = 0.005  # Of one core.


class FirstLoad:
    def __init__(self, pid: int, patience: float) -> None:
        """The load must be idle for `patience` seconds, and for as long as it had run before that."""
        self._pid, self._patience = pid, patience
        self._checked_at = self._cpu_seconds = 0.0

    def may_be_repeated(self, waited: float) -> bool:
        """`waited` is the seconds since the process began."""
        if (period := waited - self._checked_at) < max(self._patience, self._checked_at):
            return False
        self._checked_at, before = waited, self._cpu_seconds
        with suppress(psutil.Error, AttributeError):  # A kernel may not count writes.
            processes = [loader := psutil.Process(self._pid), *loader.children(recursive=True)]
            self._cpu_seconds = sum(sum(process.cpu_times()[:4]) for process in processes)
            return self._cpu_seconds - before < _IDLE_SHARE * period and not any(map(_has_written, processes))
        return False

    def kill_helpers(self) -> None:
        """They may hold a lock that the next load needs."""
        with suppress(psutil.Error):
            kill_with_descendants(psutil.Process(self._pid).children())


def _has_written(process: psutil.Process) -> bool:
    """The kernel does not count writes to a file system in memory, so an open file is enough."""
    return process.io_counters().write_bytes > 0 or any(f.fd > 2 and f.mode != "r" for f in process.open_files())

"""Notices a training thread that stalls between calls into the user's code, where call_timer.py does not look.

Our own work there, such as hashing or copying a large state, may take any time, but it uses the processor. Our waits
wake up regularly. A thread that does neither is blocked: in a signal handler, a finaliser, a lock or a page fault.
"""

import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from unbroken.comm.stacks import stack_of
from unbroken.comm.timings import FIRST_CALL

_OVERRUN = 0.93
"""The fraction of the timeout at which the thread counts as stalled. A stall is first seen up to a tick late."""
_OURS = {*sys.stdlib_module_names, "__main__", "unbroken", "torch", "numpy", "safetensors", "zmq", "msgspec", "psutil"}
_OURS.add("triton")
"""The packages that our own work runs in."""


class StallTimer:
    def __init__(self, timeout: float) -> None:
        """Create the timer on the training thread."""
        self._timeout, self._thread = timeout, threading.get_ident()
        self._cpu_clock = time.pthread_getcpuclockid(self._thread)
        self._stat = Path(f"/proc/self/task/{threading.get_native_id()}/stat")
        self._progress: object = None
        self._now = self._cpu_seconds = self._blocked = self._in_job = 0.0

    @property
    def is_suspicious(self) -> bool:
        """Whether half of the timeout is used, so that `overrun` should be asked more often."""
        return self._blocked > self._timeout / 2

    def overrun(self, now: float, progress: object) -> int:
        """How many timeouts the thread has been stalled for. `progress` is anything that changes as it gets on."""
        elapsed, self._now = now - self._now, now
        used, self._cpu_seconds = self._cpu_seconds, time.clock_gettime(self._cpu_clock)
        if progress != self._progress:
            self._progress, self._blocked, self._in_job = progress, 0.0, 0.0
        elif used != self._cpu_seconds:
            # The job's code may also spin or poll for ever. It may be real work, so it gets the time of a first call.
            self._blocked, self._in_job = 0.0, self._in_job + elapsed if self._is_in_job() else 0.0
        elif self._blocked < self._timeout / 3 or not self._waits_for_a_core():
            self._blocked += elapsed
            self._in_job += elapsed if self._in_job else 0.0
        return int(max(self._blocked, self._in_job / FIRST_CALL) / (_OVERRUN * self._timeout))

    def _waits_for_a_core(self) -> bool:
        with suppress(OSError):
            return self._stat.read_bytes().rpartition(b") ")[2].startswith(b"R")
        return False

    def _is_in_job(self) -> bool:
        names = (str(frame.f_globals.get("__name__")) for frame in stack_of(self._thread))
        return any(name.partition(".")[0] not in _OURS for name in names)

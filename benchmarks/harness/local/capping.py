"""Caps the processor time of every coordinator and candidate under a process.

On one machine packets are nearly free. On real hosts they left an overrun coordinator 7% of its core.
"""

import os
import signal
import threading
import time
from contextlib import suppress

import psutil

from harness.machine import open_sockets, process_tree

_TICK, _SEARCH = 0.004, 0.3
_PERIOD = 0.1
"""Seconds within which the share holds, as with a cgroup's quota."""


class Cap:
    def __init__(self, root: int, share: float) -> None:
        self.most_sockets = 0
        """Of any one of those processes at any time."""
        self._root, self._share, self._capped = root, share, set[int]()
        threading.Thread(target=self._search, daemon=True).start()

    def _search(self) -> None:
        while True:
            for process in process_tree(self._root):
                with suppress(psutil.Error, OSError):
                    if process.name() == "ub-candidate":
                        self.most_sockets = max(self.most_sockets, open_sockets(process.pid))
                        self._begin(process.pid)
            time.sleep(_SEARCH)

    def _begin(self, pid: int) -> None:
        if pid not in self._capped and self._share < 1:
            self._capped.add(pid)
            threading.Thread(target=self._throttle, args=(pid,), daemon=True).start()

    def _throttle(self, pid: int) -> None:
        clock = (~pid << 3) | 2  # As clock_getcpuclockid(3) gives it.
        with suppress(OSError):
            handle, quota = os.pidfd_open(pid), self._share * _PERIOD
            credit, used, then = quota, time.clock_gettime(clock), time.monotonic()
            while True:
                signal.pidfd_send_signal(handle, signal.SIGCONT if credit > 0 else signal.SIGSTOP)
                time.sleep(_TICK)
                total, now = time.clock_gettime(clock), time.monotonic()
                credit = min(max(credit + self._share * (now - then) - (total - used), -quota), quota)
                used, then = total, now

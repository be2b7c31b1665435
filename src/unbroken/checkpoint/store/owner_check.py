"""Checks before each write that a bucket still holds the run, without doubling the time that a slow server takes."""

import threading
import time
from collections.abc import Callable

from unbroken.checkpoint.store.base import StoreError
from unbroken.comm.optional_work import in_background

_SLOW_SECONDS, _LONGEST_SECONDS = 0.4, 5.0
_HOLDS = 3.5
"""Multiples of a check's own time, from its beginning. A request that finds a check still running starts none."""


class OwnerCheck:
    """On a slow server, the check runs beside each request, and serves a write that follows within two more."""

    def __init__(self, check: Callable[[], None]) -> None:
        """`check` makes one request, and raises `StoreError` unless the store is the run's."""
        self._check, self._running = check, threading.Lock()
        self._is_slow, self._holds_until = False, 0.0

    def before(self, is_read: bool) -> None:
        """Reads do not wait for a check. They are many, and a manifest names its run itself."""
        if not is_read and time.monotonic() > self._holds_until:
            self._run()
        may_begin = self._is_slow and self._running.acquire(blocking=False)
        if may_begin and not in_background("owner", self._run_beside):
            self._running.release()

    def _run_beside(self) -> None:
        try:
            self._run()
        finally:
            self._running.release()

    def _run(self) -> None:
        began = time.monotonic()
        try:
            self._check()
        except StoreError:
            self._is_slow, self._holds_until = False, 0.0
            raise
        seconds = min(time.monotonic() - began, _LONGEST_SECONDS)  # This process may have been frozen.
        self._is_slow = seconds > _SLOW_SECONDS
        self._holds_until = began + _HOLDS * seconds if self._is_slow else 0.0

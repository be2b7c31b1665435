"""Tells a store that stays full from one that fails a write now and then."""

import math
import threading
import time
from collections.abc import Callable

FULL_SECONDS = 10.0
"""For how long a store must keep refusing writes to cost a checkpoint, or to count as full without saying so."""


class Refusals:
    """Times an unbroken series of refused writes. Threads may share it."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock, self._lock = clock, threading.Lock()
        self._first_at = self._last_at = -math.inf
        self._size = 0

    def refused(self, size: int = 0, took: float = 0.0) -> bool:
        """Notes a write of `size` bytes that failed after `took` seconds. Returns whether the store stays full."""
        with self._lock:
            now = self._clock()
            if now - took - self._last_at > FULL_SECONDS:  # Nothing shows that the store was full in between.
                self._first_at, self._size = now, 0
            self._last_at, self._size = now, max(self._size, size)
            return now - self._first_at >= FULL_SECONDS

    def accepted(self, size: int = 0) -> None:
        """A write that is much smaller than the refused ones ends no series, since it may just have fitted."""
        with self._lock:
            if size >= 0.9 * self._size:
                self._last_at = -math.inf

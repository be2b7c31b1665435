"""Spares most calls into the user's code the Python that announces them, which took 1.7% of a small model's passes.

While a gate is open, the beginning and the end of a known call only go to the watchdog's page, and the `CallTimer` has
no call. Whoever needs the timer closes the gate first, and tells the timer of the call that the page names, if any.
"""

import ctypes
import threading
from collections.abc import Callable
from functools import partial

from unbroken.worker.call_timer import CallTimer
from unbroken.worker.watchdog import CallWatchdog

try:
    from unbroken.worker import _quick_calls as kernel
except ImportError:  # The package was installed without a C compiler.
    kernel = None  # type: ignore[assignment]


class _Gate(ctypes.Structure):
    """Mirrors `Gate` in _quick_calls.c."""

    _fields_ = (
        ("serial", ctypes.c_void_p),
        ("record", ctypes.c_void_p),
        ("open_until", ctypes.c_double),
        ("began", ctypes.c_double),
        ("is_barred", ctypes.c_int),
    )


class QuickCalls:
    def __init__(self, watchdog: CallWatchdog, timer: CallTimer) -> None:
        self._watchdog, self._timer = watchdog, timer
        self._gate = _Gate(*watchdog.addresses())
        self._records: dict[str, bytes] = {}
        self._closing = threading.RLock()

    def announcer(self, in_full: Callable[[str], None]) -> Callable[[str], None]:
        """A function for `Calls`. It passes on to `in_full` what it cannot do quickly."""
        if kernel is None:
            return in_full
        return partial(kernel.announce, ctypes.addressof(self._gate), self._records, in_full)

    def remember(self, name: str) -> None:
        """Makes the call that the page has now a known one. The empty name stands for the end of any call."""
        if name not in self._records and self._watchdog.read().name == name:  # The page cuts a long name short.
            self._records[name] = self._watchdog.record()

    def forget_all(self) -> None:
        self._records.clear()

    def open(self, until: float) -> None:
        """The training thread may call this between two calls."""
        with self._closing:
            self._gate.open_until = until

    def bar(self) -> None:
        """From now on all calls are announced in full, on any thread."""
        self._gate.is_barred = True

    def close(self, wait: bool) -> None:
        """Without `wait` it does nothing while another thread is closing the gate, since that thread may be stuck."""
        if self._closing.acquire(blocking=wait):
            try:
                was_open, self._gate.open_until = bool(self._gate.open_until), 0.0
                if was_open and (name := self._watchdog.read().name):
                    self._timer.announce(name, self._gate.began)
            finally:
                self._closing.release()

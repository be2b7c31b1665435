"""How a host takes Ctrl-C and SIGTERM."""

import signal
import sys
import time
from types import FrameType

_ECHO_SECONDS = 0.5
"""A second SIGINT within this time is taken for the first again, as a wrapper may pass on what the terminal sent."""


class Signals:
    """Until a host has workers, a signal ends it at once. Later, only a second Ctrl-C does."""

    def __init__(self) -> None:
        self.received = 0
        """The number of the first signal, once one has come."""
        self.patient = False
        self._first = 0.0
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, self._handle)
        # Python drops an exit that is raised in a finaliser or a hook of `fork`. We then stop once we have workers.
        sys.unraisablehook = lambda lost: None if lost.exc_type is SystemExit else sys.__unraisablehook__(lost)

    def _handle(self, number: int, _: FrameType | None) -> None:
        if not self.received:
            self.received, self._first = number, time.monotonic()
            if not self.patient:
                raise SystemExit(128 + number)
        elif number == signal.SIGINT and time.monotonic() - self._first > _ECHO_SECONDS:
            raise SystemExit(128 + number)

"""The hosts that are at half speed. Each has a thread that stops it for half of the time.

Unlike a busy loop, that needs no core of its own.
"""

import threading
from collections.abc import Callable

SLICE = 0.005
"""Seconds for which a slowed host runs, and then does not. Far shorter than a deadline, and than most passes."""


class Slowdowns:
    def __init__(self, throttle: Callable[[int, threading.Event], None]) -> None:
        """`throttle` stops and continues a host until the event is set, and leaves it running."""
        self._throttle = throttle
        self._slowed: dict[int, tuple[threading.Event, threading.Thread]] = {}

    def begin(self, host: int) -> None:
        over = threading.Event()
        self._slowed[host] = over, threading.Thread(target=self._throttle, args=(host, over), daemon=True)
        self._slowed[host][1].start()

    def end(self, host: int) -> None:
        if host in self._slowed:
            over, thread = self._slowed.pop(host)
            over.set()
            thread.join()

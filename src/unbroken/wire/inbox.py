"""Lets other threads hand work to one that sleeps in a poll."""

import os
import queue
from collections.abc import Callable


class Inbox:
    def __init__(self) -> None:
        self.bell = os.eventfd(0)
        """Readable while something has been posted."""
        self._posted: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()

    def post(self, action: Callable[[], None]) -> None:
        self._posted.put(action)
        os.eventfd_write(self.bell, 1)

    def run(self) -> None:
        """Call it when the bell is readable."""
        os.eventfd_read(self.bell)
        while not self._posted.empty():
            self._posted.get()()

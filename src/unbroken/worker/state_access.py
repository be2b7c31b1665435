"""Lets another thread read a worker's state while the training thread is busy, as in a pass that lasts an hour.

Only an update changes a valid layer state. A layer may change a weight for the length of a pass, so a reader
compares its copy with the agreed hash.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from unbroken.worker.protocol import Apply, CatchUp, Task, Undo


class TaskSpoilt(BaseException):
    """Ends a task beside which a reader has called the user's code, and so has changed its random numbers."""


class StateAccess:
    def __init__(self, on_reader: Callable[[], None] = lambda: None) -> None:
        """Once `on_reader` has been called, no call into the user's code may leave out `is_reader_s_call`."""
        self._on_reader = on_reader
        self._lock = threading.Lock()
        """A reader holds it, which keeps the training thread from beginning or ending a call into the user's code."""
        self._reader = 0
        self.is_updating = self._is_reseeded = False

    @contextmanager
    def reading(self) -> Iterator[bool]:
        """Yields whether the state may be read. No update begins meanwhile, so be brief."""
        self._on_reader()
        with self._lock:
            self._reader = threading.get_ident()
            try:
                yield not self.is_updating
            finally:
                self._reader = 0

    @contextmanager
    def running(self, task: Task) -> Iterator[None]:
        """Wraps each task of the training thread."""
        with self._lock:
            self.is_updating, self._is_reseeded = isinstance(task, Apply | CatchUp | Undo), False
        yield
        self.is_updating = False

    def end_the_task(self) -> None:
        """The running task then ends after its present call into the user's code, unless it is an update."""
        with self._lock:
            self._is_reseeded |= not self.is_updating

    def is_reader_s_call(self) -> bool:
        """Runs before and after each call into the user's code. In a task, it may raise `TaskSpoilt`."""
        if threading.get_ident() == self._reader:
            self._is_reseeded = True  # All threads share the generators.
            return True
        with self._lock:
            is_spoilt, self._is_reseeded = self._is_reseeded, False
        if is_spoilt:
            raise TaskSpoilt
        return False

"""Deletes old evidence on a thread of its own. That can take thousands of requests, for which nothing should wait."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.checkpoint.records.old_evidence import EvidencePruner
from unbroken.checkpoint.store import Store
from unbroken.comm.system import REAL_SYSTEM
from unbroken.errors import UnbrokenError

_PAUSE_SECONDS = 1.0
"""After making room. The writes that were refused are tried again meanwhile."""


class PruningThread:
    def __init__(self, store: Store, reached: Callable[[], int]) -> None:
        """`reached` gives the run's latest step."""
        self._pruner, self._reached = EvidencePruner(store), reached
        self._is_due, self._lacks_room = threading.Event(), False
        REAL_SYSTEM.start("pruning", self._run)

    def prune(self) -> None:
        self._is_due.set()

    def make_room(self) -> None:
        """The store has just refused a write for lack of room."""
        self._lacks_room = True
        self._is_due.set()

    def _run(self) -> None:
        while True:
            self._is_due.wait()
            self._is_due.clear()
            with suppress(UnbrokenError):  # The other threads report the store's trouble.
                if self._lacks_room:
                    self._pruner.make_room(self._reached())
                    time.sleep(_PAUSE_SECONDS)
                    self._lacks_room = False
                else:
                    self._pruner.prune(self._reached())

"""Reads a run's status and new events from its store, and only when a client makes a request."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.checkpoint.records.logs import Bookmarks, last_segment_read, read_new_events, retractions, still_has
from unbroken.checkpoint.records.run import Status, read_status, read_written_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.system import REAL_SYSTEM
from unbroken.errors import UnbrokenError
from unbroken.observe.dashboard.summary import Summary
from unbroken.observe.dashboard.view import View, view

_FRESH_SECONDS = 1.0  # Minimum time between reads of the store, however many clients there are.
_SILENT_SECONDS = 4.0  # A live coordinator rewrites its status every second.
_WAIT_SECONDS = 2.0  # How long a request waits for the history. After that it gets the part read so far.


class StoreReader:
    """Keeps a `Summary` up to date. The history is read by a background thread, since it can be long."""

    def __init__(self, directory: str) -> None:
        self._store, self._name = open_store(directory), directory.rstrip("/").rpartition("/")[2]
        self._summary, self._unread = Summary(), 1
        self._status: Status | None = None  # As it was written.
        self._shown: Status | None = None
        self._status_error = self._history_error = ""
        self._read_at = -math.inf  # When the status was last read.
        self._written_after = self._written_before = -math.inf  # Bounds on when the status was written.
        self._request_lock, self._summary_lock = threading.Lock(), threading.Lock()
        self._wanted, self._done = threading.Event(), threading.Event()
        REAL_SYSTEM.start("reader", self._read_history)

    def respond(self, render: Callable[[View], bytes]) -> bytes:
        """Refreshes the data if it is old, and returns the current view as `render` encodes it."""
        with self._request_lock:
            if time.monotonic() - self._read_at > _FRESH_SECONDS:
                self._read_status()
                self._done.clear()
                self._wanted.set()
                self._done.wait(_WAIT_SECONDS)
            with self._summary_lock:
                error = self._status_error or self._history_error
                return render(view(self._name, self._summary, self._shown, self._status_age(), self._unread, error))

    def _status_age(self) -> float:
        """Seconds since the status was written, by the coordinator's timestamp, within the bounds observed locally."""
        now = time.monotonic()
        if not self._status:
            return max(time.time() - self._shown.time, 0) if self._shown else 0
        return min(max(time.time() - self._status.time, now - self._written_before), now - self._written_after)

    def _read_status(self) -> None:
        try:
            status, self._status_error = read_written_status(self._store), ""
        except UnbrokenError as error:
            status, self._status_error = None, str(error)
        now = time.monotonic()
        if status and status != self._status:
            self._written_after, self._written_before = self._read_at if self._status else -math.inf, now
            self._status = status
        elif not (status or self._status_error):  # The run has gone back, and has no coordinator yet.
            self._status = None
        self._read_at = now
        # A stop may have had no time to write its status. But other hosts may outlive it, and then they soon write one.
        if not self._status_error and (not status or (status.live and self._status_age() > _SILENT_SECONDS)):
            with suppress(UnbrokenError):
                self._shown = read_status(self._store)
                return
        self._shown = self._status

    def _read_history(self) -> None:
        bookmarks: Bookmarks = {}
        known: list[int] | None = None
        last: tuple[str, bytes] | None = None
        while self._wanted.wait():
            self._wanted.clear()
            try:
                if not still_has(self._store, last):
                    known = last = None
                if (current := retractions(self._store)) != known:  # Some of the summary may be taken back.
                    with self._summary_lock:
                        known, bookmarks, self._summary, self._unread = current, {}, Summary(), 1
                for new_events, remaining in read_new_events(self._store, bookmarks):
                    with self._summary_lock:
                        # Once caught up, a few new segments are normal and are not reported as a backlog.
                        self._unread = remaining if self._unread or remaining > 10 else 0
                        for event in new_events:
                            self._summary.add(event)
                reached = last_segment_read(self._store, bookmarks)
                last = reached if still_has(self._store, last) else last  # It may have been replaced meanwhile.
                self._unread, self._history_error = 0, ""
            except UnbrokenError as error:
                self._history_error = str(error)
            self._done.set()

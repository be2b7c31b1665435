"""Reads a run's store, but only when someone asks, and only what is new."""

import math
import threading
import time
from collections.abc import Callable

from unbroken.errors import UnbrokenError
from unbroken.observe.dashboard.summary import Summary
from unbroken.observe.dashboard.view import View, view
from unbroken.saves.logs import Bookmarks, read_news
from unbroken.saves.record import Status, read_status
from unbroken.saves.store import open_store

_FRESH_SECONDS = 1.0
"""However many people look, the store is read no more often."""
_PATIENCE = 2.0
"""Seconds for which an answer waits for the history. A long one is shown as far as it has been read."""


class Reader:
    def __init__(self, directory: str) -> None:
        self._store, self._name = open_store(directory), directory.rstrip("/").rpartition("/")[2]
        self._summary, self._unread = Summary(), 1
        self._status: Status | None = None
        self._status_trouble = self._history_trouble = ""
        self._looked = -math.inf
        """When we last read the status."""
        self._written_after = self._written_before = -math.inf
        """By our own clock, the present status was written between these two times."""
        self._request_lock, self._summary_lock = threading.Lock(), threading.Lock()
        self._wanted, self._done = threading.Event(), threading.Event()
        threading.Thread(target=self._follow, name="reader", daemon=True).start()

    def show(self, render: Callable[[View], bytes]) -> bytes:
        with self._request_lock:
            if time.monotonic() - self._looked > _FRESH_SECONDS:
                self._read_status()
                self._done.clear()
                self._wanted.set()
                self._done.wait(_PATIENCE)
            with self._summary_lock:
                trouble = self._status_trouble or self._history_trouble
                seen = view(
                    self._name, self._summary, self._status, self._silence(), time.time(), self._unread, trouble
                )
                return render(seen)

    def _silence(self) -> float:
        """Seconds since the status was written. The coordinator's clock is believed only as far as ours allows."""
        now = time.monotonic()
        if not self._status:
            return 0
        return min(max(time.time() - self._status.time, now - self._written_before), now - self._written_after)

    def _read_status(self) -> None:
        try:
            status, self._status_trouble = read_status(self._store), ""
        except UnbrokenError as error:
            status, self._status_trouble = None, str(error)
        now = time.monotonic()
        if status and status != self._status:
            self._written_after, self._written_before = self._looked if self._status else -math.inf, now
            self._status = status
        self._looked = now

    def _follow(self) -> None:
        bookmarks: Bookmarks = {}
        while self._wanted.wait():
            self._wanted.clear()
            try:
                for news, left in read_news(self._store, bookmarks):
                    with self._summary_lock:
                        self._unread = left if self._unread or left > 10 else 0
                        for event in news:
                            self._summary.take(event)
                self._unread, self._history_trouble = 0, ""
            except UnbrokenError as error:
                self._history_trouble = str(error)
            self._done.set()

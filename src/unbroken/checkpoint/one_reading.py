"""Lets a series of checks share one reading of the store, so that each can still ask for what it needs by itself."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger.entries import SNAPSHOT
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import Data


@dataclass
class _Reading:
    files: dict[str, bytes | None] = field(default_factory=dict)
    folders: dict[str, list[str]] = field(default_factory=dict)
    asks_the_store: bool = False
    """Whether every read goes to the store, as while the ledger is read."""


class OneReadingStore:
    """Within `one_reading`, a thread reads the ledger, each file and each folder only once, unless it writes to them.

    A file that was absent is asked for again, since its reader may be racing with a writer. Only the ledger is kept
    together with the absences that mark its end.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._readings: dict[int, _Reading] = {}

    @contextmanager
    def one_reading(self) -> Iterator[None]:
        """Only for a short block that waits for no other process."""
        self._readings[threading.get_ident()] = _Reading()
        try:
            yield
        finally:
            self.end_reading()

    def end_reading(self) -> None:
        self._readings.pop(threading.get_ident(), None)

    def read_anew(self) -> None:
        self._reading.files.clear()
        self._reading.folders.clear()

    @property
    def _reading(self) -> _Reading:
        return self._readings.get(threading.get_ident()) or _Reading(asks_the_store=True)

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        reading = self._reading
        if not reading.asks_the_store:
            if path == SNAPSHOT and path not in reading.files:
                self._read_the_ledger(reading)
            if path in reading.files:
                return reading.files[path]
        data = self._store.get(path, limit)
        if data is not None or reading.asks_the_store:
            reading.files[path] = data
        return data

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._store.get_part(path, size, start, stop)

    def put(self, path: str, data: Data) -> bool | None:
        self._forget(path)
        return self._store.put(path, data)

    def create(self, path: str, data: bytes) -> bool:
        self._forget(path)
        return self._store.create(path, data)

    def delete(self, path: str, *more: str) -> None:
        for one in (path, *more):
            self._forget(one)
        self._store.delete(path, *more)

    def _read_the_ledger(self, reading: _Reading) -> None:
        """A run in an older format is not kept, since each of its readers must notice a conversion by itself."""
        reading.asks_the_store, is_kept = True, False
        try:
            state = ledger.read(self)
            is_kept = state.head.number > 0 or state == ledger.LedgerState()
        finally:
            reading.asks_the_store = not is_kept

    def _forget(self, path: str) -> None:
        if path in self._reading.files or any(map(path.startswith, self._reading.folders)):
            self.read_anew()

    def list(self, prefix: str) -> list[str]:
        reading = self._reading
        if reading.asks_the_store or prefix not in reading.folders:
            reading.folders[prefix] = self._store.list(prefix)
        return [*reading.folders[prefix]]

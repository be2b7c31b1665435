"""Tells a store that is silent from one that is slow, long before a request that hangs would time out.

A store says nothing of a write until it ends. So while work with the store drags on, we ask it for small reads.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from unbroken.errors import UnbrokenError
from unbroken.saves.contract import Store, StoreError
from unbroken.saves.readers import Readers

_TICK = 0.1
"""The time between two checks, as a share of the patience."""
_QUIET, _BETWEEN_READS = 0.3, 0.15
"""The silence before the first read, and the time between reads, as shares of the patience.

A read that hangs may stay hung when the network is back, so others follow it.
"""


class Watchdog:
    def __init__(
        self,
        store: Store,
        patience: float,
        on_silence: Callable[[StoreError, float], None],
        readers: Readers | None = None,
    ) -> None:
        """After `patience` seconds of silence, `on_silence` is called with its length, again and again."""
        self.patience = patience
        self._store, self._on_silence = store, on_silence
        self._waiting, self._heard = False, 0.0
        self._closed = threading.Event()
        self._readers = readers or Readers()
        threading.Thread(target=self._run, name="watchdog", daemon=True).start()

    @contextmanager
    def watching(self) -> Iterator[None]:
        """For one thread's work with the store. If that fails, the silence runs on into the next try."""
        if not self._waiting:
            self._heard = time.monotonic()
            self._waiting = True
        yield
        self._waiting = False

    def close(self) -> None:
        self._closed.set()

    def _run(self) -> None:
        asked, now = 0.0, time.monotonic()
        while not self._closed.wait(_TICK * self.patience):
            before, now = now, time.monotonic()
            if now - before > _QUIET * self.patience:  # We were frozen, which says nothing of the store.
                self._heard = now
            silence = now - self._heard if self._waiting else 0.0
            due = silence > _QUIET * self.patience and now - asked > _BETWEEN_READS * self.patience
            if due and self._readers.start(self._read):
                asked = now
            if silence > self.patience:
                error = StoreError(f"The store has not answered for {silence:.0f} s; check it, and the network to it.")
                self._on_silence(error, silence)

    def _read(self) -> None:
        with suppress(UnbrokenError):
            self._store.get("absent")
            self._heard = time.monotonic()

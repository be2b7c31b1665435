"""Tells a store that hangs from one that is only slow, and lets a reader give up on a hung one.

A store says nothing about a write until the write ends, and a hung mount has no timeout at all. So while a request is
outstanding, a watchdog probes the store with small reads.
"""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from typing import TypeVar

from unbroken.checkpoint.store.base import Store, StoreError
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.errors import UnbrokenError

T = TypeVar("T")

MAX_READS = 32
_POLL_SECONDS = 0.02
# As fractions of the watchdog's timeout.
_CHECK_INTERVAL = 0.1
_FIRST_PROBE = 0.3  # The silence before the first probe.
_PROBE_INTERVAL = 0.15  # A hung probe may stay hung after the network is back, so more probes follow it.


class ReadThreads:
    """Runs reads that may never return on daemon threads. A hung read cannot be killed, so their number is bounded.

    A ThreadPoolExecutor would not do, because Python waits for its threads before it exits.
    """

    def __init__(self, system: System = REAL_SYSTEM) -> None:
        self.system = system
        self._free = threading.Semaphore(MAX_READS)

    def start(self, read: Callable[[], T]) -> Future[T] | None:
        """Starts `read`. Returns None and starts nothing if earlier reads occupy all the threads."""
        if not self._free.acquire(blocking=False):
            return None
        answer = Future[T]()

        def run() -> None:
            try:
                answer.set_result(read())
            except Exception as error:
                answer.set_exception(error)
            finally:
                self._free.release()

        self.system.start("read", run)
        return answer


class StoreWatchdog:
    """Calls `on_silence` repeatedly, with the seconds of silence, while the store is silent beyond `timeout`."""

    def __init__(
        self,
        store: Store,
        timeout: float,
        on_silence: Callable[[StoreError, float], None],
        readers: ReadThreads | None = None,
    ) -> None:
        self.timeout = timeout
        self._store, self._on_silence = store, on_silence
        self._waiting, self._heard = False, 0.0
        self._readers = readers = readers or ReadThreads()
        self._closed, self._clock = readers.system.Event(), readers.system.monotonic
        readers.system.start("watchdog", self._run, is_vital=True)

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Wraps one thread's requests to the store. If they fail, the silence carries over into the retry."""
        if not self._waiting:
            self._heard = self._clock()
            self._waiting = True
        yield
        self._waiting = False

    def close(self) -> None:
        self._closed.set()

    def _run(self) -> None:
        probed, now = 0.0, self._clock()
        while not self._closed.wait(_CHECK_INTERVAL * self.timeout):
            before, now = now, self._clock()
            if now - before > _FIRST_PROBE * self.timeout:  # This process was frozen, not the store.
                self._heard = now
            silence = now - self._heard if self._waiting else 0.0
            due = silence > _FIRST_PROBE * self.timeout and now - probed > _PROBE_INTERVAL * self.timeout
            if due and self._readers.start(self._probe):
                probed = now
            if silence > self.timeout:
                error = StoreError(f"The store has not answered for {silence:.0f} s; check it, and the network to it.")
                self._on_silence(error, silence)

    def _probe(self) -> None:
        with suppress(UnbrokenError):
            self._store.get("absent")
            self._heard = self._clock()


class CancellableStore:
    """Wraps a store so that a read raises after `timeout` seconds of silence, or when `check_cancelled` raises.

    Make one for each task. A process's tasks must share their `readers`, or each would leave more threads hanging.
    """

    def __init__(
        self, store: Store, readers: ReadThreads, timeout: float, check_cancelled: Callable[[], None] = lambda: None
    ) -> None:
        self.put, self.create, self.delete = store.put, store.create, store.delete
        self._store, self._readers, self._check_cancelled = store, readers, check_cancelled
        self._silence: StoreError | None = None
        self._watchdog = StoreWatchdog(store, timeout, self._give_up, readers)

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._await(lambda: self._store.get(path, limit))

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._await(lambda: self._store.get_part(path, size, start, stop))

    def list(self, prefix: str) -> list[str]:
        return self._await(lambda: self._store.list(prefix))

    def close(self) -> None:
        self._watchdog.close()

    def _give_up(self, error: StoreError, _: float) -> None:
        self.close()
        self._silence = error

    def _await(self, read: Callable[[], T]) -> T:
        done = self._readers.system.Event()
        with self._watchdog.watching():
            while (answer := self._readers.start(read)) is None:
                self._readers.system.sleep(_POLL_SECONDS)
                self._raise_if_cancelled()
            answer.add_done_callback(lambda _: done.set())
            while not done.wait(_POLL_SECONDS):
                self._raise_if_cancelled()
        return answer.result()

    def _raise_if_cancelled(self) -> None:
        self._check_cancelled()
        if self._silence:
            raise self._silence

"""Threads for reads that may never return. Nothing can end one that hangs in a mount, so their number is bounded."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

MOST_READS = 32


class Readers:
    """Not a ThreadPoolExecutor, since Python waits for the threads of one before it exits."""

    def __init__(self) -> None:
        self._free = threading.Semaphore(MOST_READS)

    def start(self, read: Callable[[], T]) -> Future[T] | None:
        """None, and nothing is started, while all the threads are taken by earlier reads."""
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

        threading.Thread(target=run, name="read", daemon=True).start()
        return answer

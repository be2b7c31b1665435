"""A store whose reads can be walked away from. A mounted one that hangs has no timeout of its own."""

import time
from collections.abc import Callable
from concurrent.futures import wait
from typing import TypeVar

from unbroken.saves.contract import Store, StoreError
from unbroken.saves.readers import Readers
from unbroken.saves.watchdog import Watchdog

T = TypeVar("T")

_LOOK_SECONDS = 0.02


class Impatient:
    """For one task. All the tasks of a process share their `readers`, or each would leave more threads hanging."""

    def __init__(
        self, store: Store, readers: Readers, patience: float, meanwhile: Callable[[], None] = lambda: None
    ) -> None:
        """A read ends once the store has been silent for `patience` seconds, or `meanwhile` raises."""
        self.put, self.create, self.delete = store.put, store.create, store.delete
        self._store, self._readers, self._meanwhile = store, readers, meanwhile
        self._silence: StoreError | None = None
        self._watchdog = Watchdog(store, patience, self._give_up, readers)

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._await(lambda: self._store.get(path, limit))

    def list(self, prefix: str) -> list[str]:
        return self._await(lambda: self._store.list(prefix))

    def close(self) -> None:
        self._watchdog.close()

    def _give_up(self, error: StoreError, _: float) -> None:
        self.close()
        self._silence = error

    def _await(self, read: Callable[[], T]) -> T:
        with self._watchdog.watching():
            while (answer := self._readers.start(read)) is None:
                time.sleep(_LOOK_SECONDS)
                self._raise_if_over()
            while not wait([answer], _LOOK_SECONDS).done:
                self._raise_if_over()
        return answer.result()

    def _raise_if_over(self) -> None:
        self._meanwhile()
        if self._silence:
            raise self._silence

"""Notes about a run that are kept outside its store, for times when the store is away or is not what it seems.

Notes are a second line of defence. A host that cannot keep them, as with a read-only home, trains without.
"""

import os
from contextlib import suppress
from typing import Protocol

from unbroken.checkpoint.store import StoreError, open_store
from unbroken.errors import UnbrokenError


class Notes(Protocol):
    """Small named entries. Only `read` may raise."""

    def read(self) -> dict[str, bytes]: ...

    def write(self, name: str, data: bytes) -> None: ...

    def delete(self, name: str) -> None: ...


class HostNotes:
    """The notes on one `topic`, in a folder of this host's `$XDG_STATE_HOME/unbroken`."""

    def __init__(self, topic: str) -> None:
        self._topic = topic

    def read(self) -> dict[str, bytes]:
        with suppress(UnbrokenError):
            store = open_store(_root())
            found = ((path, store.get(path, 1 << 20)) for path in store.list(self._topic))
            return {path.removeprefix(f"{self._topic}/"): data for path, data in found if data}
        return {}

    def write(self, name: str, data: bytes) -> None:
        with suppress(UnbrokenError):
            open_store(_root(), make=True).put(f"{self._topic}/{name}", data)

    def delete(self, name: str) -> None:
        with suppress(UnbrokenError):
            open_store(_root()).delete(f"{self._topic}/{name}")


def _root() -> str:
    if os.path.isabs(state := os.environ.get("XDG_STATE_HOME", "")):
        return os.path.join(state, "unbroken")
    if not os.path.isdir(home := os.path.expanduser("~")):
        raise StoreError("This user has no home.")
    return os.path.join(home, ".local", "state", "unbroken")

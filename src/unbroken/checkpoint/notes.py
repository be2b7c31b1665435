"""Notes about a run that are kept outside its store, for times when the store is away or is not what it seems.

Notes are a second line of defence. A host that cannot keep them, as with a read-only home or one on a
mount that hangs, trains without. Only threads that hold nothing up wait for such a home.
"""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol, TypeVar

from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore
from unbroken.errors import UnbrokenError

T = TypeVar("T")

_LARGEST = 1 << 20
_REQUEST_SECONDS, _PAUSE_SECONDS = 2.5, 30.0


class Notes(Protocol):
    """Small named entries. Only `read` may raise."""

    def read(self) -> dict[str, bytes]: ...

    def write(self, name: str, data: bytes) -> None: ...

    def delete(self, name: str) -> None: ...


class HostNotes:
    """The notes on one `topic`, in a folder of this host's `$XDG_STATE_HOME/unbroken`."""

    hung_until = 0.0
    """After a request has hung, none is made before this time, or each would delay the host's start anew."""
    threads = ReadThreads()

    def __init__(self, topic: str, is_patient: bool = False, largest: int = _LARGEST) -> None:
        """Patient notes wait for a home that hangs, for as long as that takes."""
        self._topic, self._is_patient, self._largest = topic, is_patient, largest

    @staticmethod
    def have_hung() -> bool:
        """Whether this process may have missed a note, since it gave up on its home."""
        return HostNotes.hung_until > 0

    def get(self, name: str) -> bytes:
        """Empty if there is no such note."""
        return self._ask(lambda: open_store(_root()).get(f"{self._topic}/{name}", self._largest)) or b""

    def read(self) -> dict[str, bytes]:
        paths = self._ask(lambda: open_store(_root()).list(self._topic)) or []
        names = (path.removeprefix(f"{self._topic}/") for path in paths)
        return {name: data for name in names if (data := self.get(name))}

    def write(self, name: str, data: bytes) -> None:
        self._ask(lambda: open_store(_root(), make=True).put(f"{self._topic}/{name}", data))

    def write_secret(self, name: str, data: bytes) -> None:
        """Only this user can enter the topic's folder."""

        def write() -> None:
            store, folder = open_store(_root(), make=True), Path(_root(), self._topic)
            with suppress(OSError):
                folder.mkdir(exist_ok=True)
                folder.chmod(0o700)
                store.put(f"{self._topic}/{name}", data)

        self._ask(write)

    def open(self, name: str) -> int | None:
        """The descriptor of a new note, for writes that must be quick. They may be lost in a reboot."""

        def create() -> int | None:
            folder = Path(_root(), self._topic)
            with suppress(OSError):
                folder.mkdir(parents=True, exist_ok=True)
                return os.open(folder / name, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_CLOEXEC, 0o600)
            return None

        return self._ask(create)

    def delete(self, name: str) -> None:
        self._ask(lambda: open_store(_root()).delete(f"{self._topic}/{name}"))

    def _ask(self, request: Callable[[], T]) -> T | None:
        if self._is_patient or time.monotonic() >= HostNotes.hung_until:
            with suppress(UnbrokenError):
                home = RepeatingStore(open_store("/"), _REQUEST_SECONDS, self._on_overdue, HostNotes.threads)
                return home.ask("keep", self._topic, request)[0]
        return None

    def _on_overdue(self, error: StoreError, _: float) -> None:
        if not self._is_patient:
            HostNotes.hung_until = time.monotonic() + _PAUSE_SECONDS
            raise error


def _root() -> str:
    if os.path.isabs(state := os.environ.get("XDG_STATE_HOME", "")):
        return os.path.join(state, "unbroken")
    if not os.path.isdir(home := os.path.expanduser("~")):
        raise StoreError("This user has no home.")
    return os.path.join(home, ".local", "state", "unbroken")

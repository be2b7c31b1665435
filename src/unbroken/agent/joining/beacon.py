"""How a launch that has no coordinator, and so writes no status, shows a starting host that it is alive.

Its hosts may be cut off from etcd and from that host, and still hold steps that no checkpoint has. Or the
host that has just made the launch may be slow to elect its first coordinator.

Each signal also repeats the last *challenge* that a starting host has written. So a host that reaches no coordinator
can tell the launch's own store from a copy that is kept in sync with it.
"""

import secrets
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from unbroken.checkpoint.store import Store
from unbroken.comm.optional_work import in_background
from unbroken.errors import UnbrokenError

_PATH, _LARGEST = "no-coordinator", 1024
_CHALLENGE = "ledger/proof-challenge"
_SECONDS = 1.0
REFERENCE = "reference"
"""Stands for the launch in the signals of `unbroken reference`, by which `status` knows that it is alive."""


def read(store: Store, launch: str) -> bytes:
    """Changes every second or so while some host of `launch` has no coordinator."""
    data = store.get(_PATH, _LARGEST) or b""
    return data if data.startswith(f"{launch} ".encode()) else b""


class Challenger:
    """The side of a starting host."""

    def __init__(self, store: Store) -> None:
        self._store, self._challenge = store, secrets.token_hex(16).encode()

    def is_answered_by(self, signal: bytes) -> bool:
        """If not, it writes its challenge, unless another host's is still waiting for an answer."""
        if self._challenge in signal:
            return True
        if _challenge_in(self._store) in signal:
            self._store.put(_CHALLENGE, self._challenge)
        return False


def _challenge_in(store: Store) -> bytes:
    return (store.get(_CHALLENGE, _LARGEST) or b"")[: _LARGEST // 2]


class Beacon:
    def __init__(self, store: Store, launch: str) -> None:
        self._store, self._launch, self._seen = store, launch, b""

    def signal(self) -> bool:
        """False if the store fails. It writes only if no other host has, so that a thousand hosts mostly just read."""
        with suppress(UnbrokenError):
            if (found := read(self._store, self._launch)) == self._seen:
                found = f"{self._launch} {secrets.token_hex(8)}\n".encode() + _challenge_in(self._store)
                self._store.put(_PATH, found)
            self._seen = found
            return True
        return False

    def answer(self) -> None:
        """For the coordinator's host, which signals only if it is challenged."""
        with suppress(UnbrokenError):
            if (challenge := _challenge_in(self._store)) not in self._seen:
                self._seen = read(self._store, self._launch)
            if challenge not in self._seen:
                self.signal()

    @contextmanager
    def signalling(self) -> Iterator[None]:
        """Signals each second while the block runs. Most blocks end sooner."""

        def repeat() -> None:
            while not ended.wait(_SECONDS):
                self.signal()

        ended = threading.Event()
        in_background("beacon", repeat)
        try:
            yield
        finally:
            ended.set()

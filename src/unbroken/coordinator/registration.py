"""A lasting etcd entry that says which run a cluster keeps in its --dir, and how far that run has been saved.

A mount that is late looks just like a directory in which no run has begun, or which holds an old copy. Without this
entry, the first host to come up after a loss of power would train on its own disk, and report checkpoints that no other
host can read.
"""

import hmac
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import directory_tag

_ROOT = "/unbroken/directories/"
_SIGNATURE_BYTES = 64
_UPDATE_SECONDS = 0.5


class Registered(NamedTuple):
    """A run, and a checkpoint that it has reported. Of two entries of one run, the later compares as greater."""

    run: str
    timeline: int = 0
    step: int = 0

    @property
    def name(self) -> str:
        """With this, --forget-run forgets only this checkpoint, and protects the same run's later ones."""
        return f"{self.run}-{self.timeline}-{self.step}"

    def is_forgotten(self, forget: str | None, found: str | None) -> bool:
        """Whether --forget-run sets this entry aside, for a directory that holds the run `found`."""
        return forget == self.name or forget == self.run != found


class Registration:
    """Reads and writes the entry of one token and one --dir. It has no lease, and so outlives all hosts."""

    def __init__(self, etcd: Etcd, token: str, directory: str) -> None:
        self._etcd, self._keys = etcd, Keys(token, directory_tag(directory))
        self._key = _ROOT + self._keys.sign(b"directory").hex()[:32]

    def look(self) -> Registered | None:
        """None if there is no entry, or it was not written with the token."""
        return self._read()[0]

    def register(self, own: Registered, forget: str | None = None) -> Registered:
        """Writes `own`, unless the entry is another run's, or is at least as far. Returns what it holds then."""
        while True:
            found, revision = self._read()
            if found and not found.is_forgotten(forget, own.run) and (found.run != own.run or found >= own):
                return found
            body = msgspec.json.encode(own)
            if self._etcd.swap(self._key, revision, self._signature(body) + body):
                return own

    def keep(self, latest: Callable[[], Registered], interval: float) -> None:
        """Starts a thread that registers each new checkpoint, and every `interval` seconds in case etcd was emptied."""

        def update() -> None:
            written, due = None, 0.0
            while True:
                time.sleep(_UPDATE_SECONDS)
                if (own := latest()) != written or time.monotonic() > due:
                    written, due = own, time.monotonic() + interval
                    with suppress(EtcdAway):
                        self.register(own)

        threading.Thread(target=update, name="registration", daemon=True).start()

    def _read(self) -> tuple[Registered | None, int]:
        if (entry := self._etcd.get(self._key)) is None:
            return None, 0
        signature, body = entry.value[:_SIGNATURE_BYTES], entry.value[_SIGNATURE_BYTES:]
        genuine = hmac.compare_digest(signature, self._signature(body))
        return msgspec.json.decode(body, type=Registered) if genuine else None, entry.revision

    def _signature(self, body: bytes) -> bytes:
        return self._keys.sign(b"registered " + body).hex().encode()

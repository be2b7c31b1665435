"""A lasting etcd entry that says which run a cluster keeps in its --dir.

A mount that is late looks just like a directory in which no run has begun. Without this entry, the first host to come
up after a loss of power would begin a second run on its own disk, and report checkpoints that no other host can read.
"""

import hmac
import threading
import time
from contextlib import suppress

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import directory_tag

_ROOT = "/unbroken/directories/"


class Registration:
    """Reads and writes the entry of one token and one --dir. It has no lease, and so outlives all hosts."""

    def __init__(self, etcd: Etcd, token: str, directory: str) -> None:
        self._etcd, self._keys = etcd, Keys(token, directory_tag(directory))
        self._key = _ROOT + self._keys.sign(b"directory").hex()[:32]

    def look(self) -> str | None:
        """The id of the registered run. None if there is no entry, or it was not written with the token."""
        return self._read()[0]

    def register(self, run: str, forget: str | None = None) -> str:
        """Registers `run`, unless a run other than `forget` is registered. Returns the registered run's id."""
        while True:
            found, revision = self._read()
            if found is not None and (found == run or found != forget):
                return found
            if self._etcd.swap(self._key, revision, self._signed(run)):
                return run

    def keep(self, run: str, interval: float) -> None:
        """Starts a thread that registers `run` again if etcd has lost its data."""

        def renew() -> None:
            while True:
                time.sleep(interval)
                with suppress(EtcdAway):
                    self.register(run)

        threading.Thread(target=renew, name="registration", daemon=True).start()

    def _read(self) -> tuple[str | None, int]:
        if (entry := self._etcd.get(self._key)) is None:
            return None, 0
        run = entry.value.rpartition(b" ")[0].decode(errors="replace")
        return run if hmac.compare_digest(entry.value, self._signed(run)) else None, entry.revision

    def _signed(self, run: str) -> bytes:
        return f"{run} {self._keys.sign(b'run ' + run.encode()).hex()}".encode()

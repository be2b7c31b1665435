"""What a cluster's etcd keeps about one run for good: its token, the salt of its keys, and notes.

The token's entry keeps out a host with a wrong token while the run has no coordinator, whose claim would show it.

A copy of a run's directory has the run's id, so the keys of the connections also depend on a random *salt*, which is
never in the store. The cluster's first host draws it, and the others take it from the entry. If etcd has lost the
entry, a host that starts uses its own note of the salt, or draws a new one. Should that leave the run with two salts,
the claim shows it, and the smaller side starts again (agent/coordinator_client.py).
"""

import hmac
import secrets
import threading
import time
from contextlib import suppress

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.numerics.digests import digest

_ROOT = "/unbroken/directories/runs/"
_SIGNATURE_BYTES = 64


def new_salt() -> str:
    return secrets.token_hex(16)


class Binding:
    """Reads and writes the entry that binds a run to a token and a salt."""

    def __init__(self, etcd: Etcd, run: str, keys: Keys) -> None:
        self.run, self._etcd, self._keys, self._key = run, etcd, keys, _ROOT + run

    def look(self) -> tuple[str | None, int]:
        """The salt, or None unless this token wrote the entry, and the entry's revision, or 0 if there is none."""
        if (entry := self._etcd.get(self._key)) is None:
            return None, 0
        salt = _verified(self._keys, b"salt", entry.value)
        return None if salt is None else salt.decode(), entry.revision

    def name_of_change(self) -> str:
        """What --forget-run must say to give the entry to another token. That works once, and forgets no run."""
        entry = self._etcd.get(self._key)
        return digest(entry.value if entry else b"")[:16]

    def take(self, salt: str, revision: int) -> bool:
        return self._etcd.swap(self._key, revision, _signed(self._keys, b"salt", salt.encode()))

    def unverified_notes(self) -> "UnverifiedNotes":
        return UnverifiedNotes(self._etcd, self.run, self._keys)

    def renew(self, salt: str) -> None:
        with suppress(EtcdAway):
            if (found := self.look())[0] != salt:
                self.take(salt, found[1])

    def keep(self, salt: str, interval: float) -> None:
        """For a coordinator. Starts a thread that puts the entry back if etcd has lost it, or a stranger changed it."""

        def renew() -> None:
            while True:
                self.renew(salt)
                time.sleep(interval)

        threading.Thread(target=renew, name="binding", daemon=True).start()


class ClusterNotes:
    """Implements `Notes` in etcd, where they reach hosts that replace the writer."""

    def __init__(self, etcd: Etcd, run: str, keys: Keys) -> None:
        self._etcd, self._keys, self._prefix = etcd, keys, f"{_ROOT}{run}/"

    def read(self) -> dict[str, bytes]:
        found = ((entry.key, _verified(self._keys, b"note", entry.value)) for entry in self._etcd.under(self._prefix))
        return {key.removeprefix(self._prefix): data for key, data in found if data}

    def write(self, name: str, data: bytes) -> None:
        with suppress(EtcdAway):
            self._etcd.swap(self._prefix + name, 0, _signed(self._keys, b"note", data))

    def delete(self, name: str) -> None:
        with suppress(EtcdAway):
            self._etcd.delete(self._prefix + name)


class UnverifiedNotes(ClusterNotes):
    """The notes that are not signed with this token: those of the run's last token, or forgeries."""

    def read(self) -> dict[str, bytes]:
        found = (entry for entry in self._etcd.under(self._prefix) if not _verified(self._keys, b"note", entry.value))
        return {entry.key.removeprefix(self._prefix): entry.value[_SIGNATURE_BYTES:] for entry in found}


def _signed(keys: Keys, kind: bytes, body: bytes) -> bytes:
    return keys.sign(kind + b" " + body).hex().encode() + body


def _verified(keys: Keys, kind: bytes, value: bytes) -> bytes | None:
    body = value[_SIGNATURE_BYTES:]
    return body if hmac.compare_digest(value, _signed(keys, kind, body)) else None

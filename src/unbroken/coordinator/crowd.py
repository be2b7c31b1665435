"""Counts the hosts that are starting at the same time, with one key in etcd for each. No guarantee depends on it.

In a crowd a few hosts go first (joining/turns.py), relays are appointed for the others before those come (relays.py),
and the first layout waits for them (rendezvous.py).
"""

import secrets
import threading
from contextlib import suppress
from functools import cached_property

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.comm.system import REAL_SYSTEM

_ROOT = "/unbroken/directories/starting/"
_LEASE_SECONDS = 120  # For so long, a host that is killed as it starts still counts.
_RETRY_SECONDS = 2.0


class Crowd:
    """The starting hosts that have the same token and --dir."""

    def __init__(self, etcd: Etcd, token: str, directory: str) -> None:
        self._etcd, self._token, self._directory = etcd, token, directory
        self._name, self._has_left = secrets.token_hex(8), threading.Event()
        self._lease = 0
        self.is_counted = False
        """Whether this host may have a key."""

    def enter(self) -> None:
        """Counts this host until `leave`. Neither call waits for etcd."""
        self.is_counted = True
        REAL_SYSTEM.start("crowd", self._hold_a_key)

    def leave(self) -> None:
        self._has_left.set()

    def size(self) -> int | None:
        """None if etcd is away."""
        with suppress(EtcdAway):
            return self._etcd.count(self._prefix)
        return None

    def queue_up(self) -> int | None:
        """For a host that has checked the job. Returns how many such hosts are ahead of it, or None if etcd is away."""
        with suppress(EtcdAway):
            if self._lease:
                self._etcd.swap(self._queue + self._name, 0, b"", self._lease)
                return max(self._etcd.count(self._queue) - 1, 0)
        return None

    @property
    def _queue(self) -> str:
        return f"{self._prefix.removesuffix('/')}-checked/"

    @cached_property
    def _prefix(self) -> str:
        return f"{_ROOT}{Keys(self._token, ascii(self._directory)).sign(b'crowd').hex()[:32]}/"

    def _hold_a_key(self) -> None:
        while not self._has_left.is_set():
            with suppress(EtcdAway):  # It may start later than the hosts.
                self._lease = self._etcd.grant(_LEASE_SECONDS)
                self._etcd.swap(self._prefix + self._name, 0, b"", self._lease)
                self._has_left.wait()
                for prefix in (self._prefix, self._queue):  # Not by the lease: a key may have an earlier try's.
                    self._etcd.delete(prefix + self._name)
            self._has_left.wait(_RETRY_SECONDS)
        self.is_counted = False

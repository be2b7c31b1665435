"""A new host's proof that it shares the store with a launch's coordinator. coordinator/proofs.py is the other side."""

import math
import secrets
import select
import socket
import time
from contextlib import suppress
from enum import Enum, auto

import zmq

from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm import messages as m
from unbroken.comm.sockets import Connection, Network
from unbroken.comm.streams import Streams
from unbroken.coordinator.proofs import proof_path

_REPEAT_SECONDS = 1.0
_POLL_MS = 20


class Verdict(Enum):
    SILENCE = auto()
    SHARED = auto()
    NOT_SHARED = auto()
    CANNOT_READ = auto()
    """The coordinator is there, but no member has been able to look."""


class Prover:
    """Only the launch's keys, which `network` must have, open a connection to its coordinator."""

    def __init__(self, store: Store, network: Network) -> None:
        self._store, self._network = store, network
        self._connection: Connection[m.Proof] | None = None
        self._name, self._repeats, self._asked_at = "", 0, -math.inf
        self._door: socket.socket | None = None
        self._address, self._callers = "", select.poll()

    def ask(self, address: str, seconds: float) -> Verdict:
        """Waits at most `seconds` for an answer. One that comes later is returned by the next call."""
        end, verdict = time.monotonic() + seconds, Verdict.SILENCE
        try:
            connection = self._connect(address)
        except zmq.ZMQError:  # The address is from a damaged status.
            return verdict
        if time.monotonic() > self._asked_at + _REPEAT_SECONDS:
            self._send(connection)
        while True:
            proofs = connection.receive()
            if self._door is None and (proofs or connection.has_shaken_hands()):
                self._ask_for_a_call(connection)
            for proof in proofs:
                if proof.name == self._name and proof.is_found is not None:
                    self._remove_file()  # The next try takes a new name, since a mount may cache that one is absent.
                    return Verdict.SHARED if proof.is_found else Verdict.NOT_SHARED
                verdict = Verdict.CANNOT_READ if proof.name == self._name else verdict
            if time.monotonic() > end:
                return verdict
            connection.socket.poll(_POLL_MS)

    def was_called_back(self, seconds: float) -> bool:
        """Whether the coordinator has connected to this host, or does so within `seconds`."""
        return bool(self._callers.poll(int(1000 * seconds)))

    def close(self) -> None:
        if self._door:
            self._door.close()
        self._disconnect()
        self._remove_file()

    def _ask_for_a_call(self, connection: Connection[m.Proof]) -> None:
        """Only of a coordinator that lives. The port may be one of a dead launch, which would then look frozen."""
        self._door, self._address = Streams(self._network.settings).listen()
        self._callers.register(self._door, select.POLLIN)
        connection.send(m.ProofRequest(self._name, 0, self._address))

    def _send(self, connection: Connection[m.Proof]) -> None:
        if not self._name:
            self._store.create(proof_path(name := secrets.token_hex(16)), b"")
            self._name, self._repeats = name, 0
        connection.send(m.ProofRequest(self._name, self._repeats, self._address))
        self._repeats, self._asked_at = self._repeats + 1, time.monotonic()

    def _connect(self, address: str) -> Connection[m.Proof]:
        if self._connection is None or self._connection.address != address:
            self._disconnect()
            self._connection, self._asked_at = self._network.line(address, m.Proof), -math.inf
        return self._connection

    def _disconnect(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def _remove_file(self) -> None:
        name, self._name = self._name, ""
        with suppress(StoreError):
            if name:
                self._store.delete(proof_path(name))

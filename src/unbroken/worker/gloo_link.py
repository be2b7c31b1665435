"""Gloo's send and receive between two workers, in a form that either can abandon. All that p2p.py knows of Gloo.

A link is a process group of two. A worker's links share one endpoint, which has Gloo's listener and socket thread, so a
link costs one descriptor and no thread. journal/activations-on-gloo.md has the reasons.
"""

from collections.abc import Sequence
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch
from torch import Tensor

from unbroken.worker.gloo_port import GlooPort, hang_up_dialling
from unbroken.worker.group import Gloo, Rendezvous, gloo_options

Transfer = list[Any]
"""The torch.distributed works of one message. They keep its memory alive, and must live until it has arrived."""
Address = tuple[str, bytes]
"""What one end of a link has to tell the other: a key of the rendezvous store, and its value."""

_TAG, _UNUSED_TAG = 0, 1


class Endpoint:
    """Its port accepts connections only between `listen(True)` and `listen(False)`."""

    device = torch.device("cpu")
    """Where the tensors of a transfer have to be."""

    def __init__(self, host: str) -> None:
        self.options = gloo_options(host, threads=0, lazy=True)
        self._port = GlooPort.parse(Link(self, 0).address[1])
        self.listen(False)

    def listen(self, accepts: bool) -> None:
        if accepts:
            self._port.unseal()
        else:
            self._port.seal()


class Link:
    """The n-th receive at one end takes the n-th send of the other. Errors are RuntimeErrors."""

    def __init__(self, endpoint: Endpoint, rank: int) -> None:
        """Does not block."""
        self._other, self._connected = 1 - rank, False
        self._known: dict[str, bytes] = {}
        self._store = Rendezvous(self._known.__setitem__, self._known.__getitem__)  # The backend does not keep it.
        self._backend = Gloo(self._store, rank, 2, endpoint.options)
        self.address: Address = next(iter(self._known.items()))
        self._handshake: Transfer = []

    def connect(self, theirs: Address) -> None:
        """Blocks until the peer calls it too, but only at the end that listens.

        Gloo orders all endpoints by their addresses, and that order says who dials. So workers that each connect one
        link at a time cannot wait for each other in a circle.
        """
        self._known[theirs[0]] = theirs[1]
        self._handshake = self.send([]) if self._other else self.receive([])  # Gloo connects at the first call.
        self._connected = True

    def send(self, blocks: Sequence[Tensor]) -> Transfer:
        """Does not block."""
        return [self._backend.send([block], self._other, _TAG) for block in (*blocks, _one_byte())]

    def receive(self, blocks: Sequence[Tensor]) -> Transfer:
        """Does not block."""
        return [self._backend.recv([block], self._other, _TAG) for block in (*blocks, _one_byte())]

    def wait(self, transfer: Transfer, seconds: float) -> None:
        """Gloo does not fail a half-received block when its connection ends, but does fail the byte behind it."""
        for work in reversed(transfer):
            work.wait(timedelta(seconds=seconds))

    def interrupt(self) -> None:
        """From any thread, ends the link and its `wait`. A `connect` may need it more than once."""
        if self._connected:
            with suppress(RuntimeError):  # A receive that times out makes Gloo drop the connection.
                self._backend.recv([_one_byte()], self._other, _UNUSED_TAG).wait(timedelta(milliseconds=1))
        elif len(ports := [GlooPort.parse(value) for value in list(self._known.values())]) > 1:
            ports[0].stand_in_for_peers()
            hang_up_dialling(ports[1:])


def _one_byte() -> Tensor:
    return torch.zeros(1, dtype=torch.uint8, device=Endpoint.device)

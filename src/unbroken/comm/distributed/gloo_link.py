"""Gloo's send and receive between two workers, in a form that either can abandon.

A link is a group of two. A worker's links share one endpoint, which has Gloo's listener and socket thread, so a formed
link costs one descriptor and no thread. journal/activations-on-gloo.md has the reasons.
"""

import time
from collections import deque
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

import torch
from torch import Tensor

from unbroken.comm.distributed.gloo_port import GlooPort
from unbroken.comm.distributed.group import Gloo, Group, GroupFailed, RendezvousStore, gloo_options

_TAG = 1
"""The tag of every transfer. `Group` ends a connection with a receive on tag 0, which nothing may match."""
_PROBE_TAG = 2  # Nothing matches this either.


class Endpoint:
    """The Gloo listener that a worker's links share. It accepts connections only after `listen(True)`."""

    device = torch.device("cpu")
    """Where the tensors of a transfer have to be."""

    def __init__(self, address: str) -> None:
        self.address, self.options = address, gloo_options(address, threads=0)
        published: dict[str, bytes] = {}
        store = RendezvousStore(published.__setitem__, published.__getitem__)
        Gloo(store, 0, 1, self.options)  # Only a group tells which port Gloo chose.
        self._port = GlooPort.parse(published.popitem()[1])
        self.listen(False)

    def listen(self, accepts: bool) -> None:
        if accepts:
            self._port.unseal()
        else:
            self._port.seal()


class Link(Group):
    """Once it has formed, the n-th receive at one end takes the n-th send of the other. Only `wait` blocks."""

    def __init__(self, endpoint: Endpoint, rank: int, publish: Callable[[str, bytes], None], timeout: float) -> None:
        self._endpoint: Endpoint | None = endpoint
        self._sends: deque[list[Any]] = deque()
        self._receives: deque[list[Any]] = deque()
        """Each message's works, which hold its memory while Gloo may use it."""
        self._released = 0
        super().__init__(rank, 2, endpoint.address, publish, timeout)

    def send(self, blocks: Sequence[Tensor]) -> None:
        self._checked_at = time.monotonic()
        self._sends.append([self._backend.send([block], 1 - self._rank, _TAG) for block in (*blocks, _trailer())])

    def receive(self, blocks: Sequence[Tensor]) -> None:
        self._receives.append([self._backend.recv([block], 1 - self._rank, _TAG) for block in (*blocks, _trailer())])

    def release(self, count: int) -> None:
        """Frees the first `count` messages ever sent, which the peer has acknowledged. So no thread waits for sends."""
        while self._released < count and self._sends:
            self._sends.popleft()
            self._released += 1

    def wait(self) -> None:
        """Waits for the oldest receive. Gloo has no future for it, and a wait that times out ends the connection."""
        if (done := self._begin()) in self._unfinished:
            self._finish(done, self._wait_for_oldest())
        if done.exception():
            raise self._failure()

    def _wait_for_oldest(self) -> GroupFailed | None:
        """Returns its error, since a traceback would keep the works, and so the endpoint, alive."""
        try:
            for work in reversed(self._receives[0]):
                work.wait(timedelta(seconds=self._timeout))
        except RuntimeError as error:
            return GroupFailed(str(error))
        self._receives.popleft()
        return None

    @property
    def _is_sending(self) -> bool:
        return bool(self._sends)

    def _probe(self) -> None:
        """Nothing waits for a send, so only the next one shows a reset that the receiver did not get."""
        self._backend.send([_trailer()], 1 - self._rank, _PROBE_TAG)

    def _connect(self) -> None:
        endpoint, self._endpoint = self._endpoint, None
        assert endpoint is not None
        self._backend = Gloo(self._store, self._rank, self._size, endpoint.options)

    def _free(self) -> None:
        if self._backend is not None:
            self._wake_gloo()  # The connection must end before the memory of its transfers is freed.
        self._sends, self._receives = deque(), deque()
        super()._free()


def _trailer() -> Tensor:
    """One byte behind each message. When a connection ends, Gloo fails the receives that have not begun to arrive."""
    return torch.zeros(1, dtype=torch.uint8, device=Endpoint.device)

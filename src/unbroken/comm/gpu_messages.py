"""Messages whose tensors are on a GPU. Each leaves on another thread once the GPU has computed it.

For a peer on this host, the tensors stay on the GPU, and the message has only tickets: see device/cuda/loans.py. The
peer answers with a receipt once it has copied them. If it cannot, as between two GPUs with no link, its receipt says
so, and this message and all later ones go through the host's memory. So do those that do not fit into the outbox.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import torch

from unbroken.comm import frames
from unbroken.comm.messages import host_of
from unbroken.device.interface import OutboxCopy, default_device
from unbroken.numerics.tensors import Tensors

RECEIPT = "receipt"
"""Begins the key of a receipt, whose note is the message's first ticket."""
_COPIED, _FAILED = "copied", "failed"
Key = tuple[int | str, ...]
Post = Callable[[int, str, Key, Tensors, bytes, OutboxCopy | None], None]
"""Sends a message at once, unless its generation has ended."""


class _Lent(NamedTuple):
    generation: int
    peer: str
    copy: OutboxCopy
    send_through_host: Callable[[], None]


class GpuMessages:
    def __init__(self, me: str, post: Post) -> None:
        self._me, self._post = me, post
        self._lent: dict[bytes, _Lent] = {}
        """The messages that have no receipt yet, by their first ticket."""
        self._cannot_borrow: set[str] = set()

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors, note: bytes) -> None:
        post = partial(self._post, generation, peer, key, tensors, note)
        may_lend = host_of(peer) == host_of(self._me) and peer not in self._cannot_borrow
        if copy := frames.lend(tensors) if may_lend else None:
            self._lent[copy.tickets[0]] = _Lent(generation, peer, copy, partial(post, None))
        default_device().when_done(partial(post, copy))

    def unpack(
        self, generation: int, sender: str, forms: frames.Forms, data: Sequence[Any], device: torch.device
    ) -> Tensors:
        """`frames.unpack`, with a receipt for any tickets. After `NotBorrowed`, wait for the message again."""
        ticket = next((form.ticket for form in forms if form and form.ticket), b"")
        try:
            tensors = frames.unpack(forms, data, device)
        except frames.NotBorrowed:
            self._post(generation, sender, (RECEIPT, _FAILED), (), ticket, None)
            raise
        if ticket:
            default_device().when_done(partial(self._post, generation, sender, (RECEIPT, _COPIED), (), ticket, None))
        return tensors

    def take_receipt(self, key: Key, ticket: bytes) -> None:
        if (lent := self._lent.pop(ticket, None)) and key[1] == _FAILED:
            self._cannot_borrow.add(lent.peer)
            default_device().when_done(lent.send_through_host)

    def forget(self, generation: int, peer: str = "") -> None:
        """Frees the messages that nobody will fetch: those of earlier generations, and all for a `peer` that is gone.

        A worker waits for its GPU before it answers a quiesce. So call this only once a new layout has been made.
        """
        for ticket, lent in list(self._lent.items()):
            if lent.generation < generation or lent.peer == peer:
                self._lent.pop(ticket, None)

"""The interface that carries a step's tensors, and its default implementation.

`--exchange` chooses the backend. The other one, on torch.distributed, is in distributed/backend.py. With either, small
messages and heartbeats go through the `Transport`, and a received tensor is taken from there by its key.
"""

import re
from collections.abc import Iterable, Sequence

import torch

from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.settings import BackendName
from unbroken.comm.transport import Key, Transport
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.tensors import Tensors
from unbroken.plan.butterfly import Places


def is_loopback(host: str) -> bool:
    """By the text alone, so that all workers get the same answer."""
    return bool(re.fullmatch(r"localhost|127(\.\d+){3}", host))


def is_exposed(exchange: BackendName, addresses: Iterable[str]) -> bool:
    """Whether `--exchange torch` would open Gloo, which lets anyone in, to other machines. The default is then used."""
    return exchange == "torch" and not all(is_loopback(address.rpartition(":")[0]) for address in addresses)


class Backend:
    """In each layout a worker creates its all-reduces, connects its transport, calls `open`, and at the end `close`."""

    def all_reduce(
        self, generation: int, name: str, members: Sequence[str], bucket: Bucket, stage_wide: bool, places: Places = ()
    ) -> AllReduce:
        """Creates one bucket's all-reduce. `stage_wide` says that `members` is the worker's data-parallel group.

        All members must create theirs in the same order, which is the order in which the all-reduces can start.
        """
        raise NotImplementedError

    def open(self, generation: int, device: torch.device) -> None:
        """Blocks until the all-reduces can run."""

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = ()) -> None:
        """Sends activations or their gradients, without blocking. They may overtake earlier messages."""
        raise NotImplementedError

    def failure(self) -> str:
        """For the network thread to poll: why a connection of this generation has failed, or an empty string."""
        return ""

    def close(self) -> None:
        """Abandons all transfers, without blocking. Idle connections may be kept for the next layout."""

    def release(self) -> None:
        """Frees the connections that `close` has kept."""


class ZeroMQBackend(Backend):
    """Sends everything over the transport's own connections, so there is nothing to open or close.

    It is named after its flag, `--exchange zeromq`, although ZeroMQ carries only the coordinator's messages.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def all_reduce(
        self, generation: int, name: str, members: Sequence[str], bucket: Bucket, stage_wide: bool, places: Places = ()
    ) -> AllReduce:
        return AllReduce(self._transport, generation, name, members, bucket, places)

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = ()) -> None:
        self._transport.send(generation, peer, key, tensors)

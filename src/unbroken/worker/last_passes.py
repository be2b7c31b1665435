"""One pass of each host's last step, kept on another machine in case the host leaves before its next spot check.

Another machine checks each layer only once in `CHECK_PERIOD` steps. To do so in every step would send a layer's weights
each time. But a replica or a witness has those already, in its copy of the state before the last update. So it is sent
only the pass's inputs and the hashes of its results, and nothing is computed unless the host does leave.

The passes of a checkpoint's step are checked too, since all hosts may leave after that one.
"""

import os
from collections.abc import Callable, Iterator, Set
from contextlib import suppress
from typing import NamedTuple

import msgspec
import torch

from unbroken.checkpoint.store.base import Unreadable
from unbroken.comm.messages import host_of, machine_of
from unbroken.comm.sample_files import encode_sample, write_ahead
from unbroken.comm.transport import Key, Message, Transport
from unbroken.device.host import memory_of
from unbroken.numerics.samples import Named, PassSample
from unbroken.plan.layout import Layout

EarlierWeights = Callable[[int], Named | None]
"""Gives what a layer's passes read before the last update."""

_KIND = "last pass"


class LastPass(NamedTuple):
    worker: str
    generation: int
    step: int
    layer: int
    data: torch.Tensor
    """The sample as in a file, but without the weights."""


class LastPasses:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._kept: dict[str, list[LastPass]] = {}
        """By host, the passes of its last two attempts. The later one's step may not have been decided."""
        self._counted = 0, 0
        """The generation and the step of the last decision that this worker has applied."""
        self._keepers: list[str] = []
        self._turn, self._turns = 0, 1
        transport.subscribe(_KIND, self._keep)

    # Sending.

    def lay_out(self, layout: Layout) -> None:
        """A host's workers take turns, as far as another machine holds their stages."""
        me, machine, groups = self._transport.me, machine_of(self._transport.me), layout.replica_groups
        senders, self._keepers = [], []
        for group, quotas, holders in zip(layout.dp_groups, layout.quotas, groups, strict=True):
            keepers = [worker for worker in holders if machine_of(worker) != machine]
            for rank, worker in enumerate(group):
                if keepers and quotas[rank] and host_of(worker) == host_of(me):
                    senders.append(worker)
                    if worker == me:  # Replicas begin at different ones, to spread the memory.
                        self._keepers = keepers[rank:] + keepers[:rank]
        if self._keepers:
            self._turn, self._turns = senders.index(me), len(senders)

    def layer_to_send(self, step: int, layers: tuple[int, ...]) -> int | None:
        if not self._keepers or step % self._turns != self._turn:
            return None
        return layers[step // self._turns % len(layers)]

    def send(self, generation: int, sample: PassSample, tensors: Named) -> None:
        if self._keepers:  # A repair may have changed the layout since the step began.
            data = torch.frombuffer(encode_sample(sample, tensors), dtype=torch.uint8)
            note = msgspec.msgpack.encode((sample.step, sample.layer))
            keeper = next(filter(self._transport.watched.__contains__, self._keepers), self._keepers[0])
            self._transport.send(generation, keeper, (_KIND,), (data,), note)

    # Keeping.

    def applied(self, generation: int, step: int) -> None:
        self._counted = generation, step

    def take(
        self, step: int, weights: EarlierWeights, but_hosts: Set[str] = frozenset()
    ) -> Iterator[tuple[LastPass, int]]:
        """The passes that have counted in `step`, each with a file for a checker. Older ones are forgotten."""
        for host in self._kept.keys() - but_hosts:
            passes = self._kept.pop(host)
            if later := [one for one in passes if one.step > step and one.generation == self._transport.generation]:
                self._kept.setdefault(host, later)
            for one in passes:
                if (one.generation, one.step) != self._counted or one.step != step:
                    continue
                with suppress(OSError, Unreadable):
                    if (found := weights(one.layer)) is not None:
                        yield one, _with_weights(one, found)

    def _keep(self, generation: int, sender: str, key: Key, message: Message) -> None:
        """On either thread."""
        (data,), (step, layer) = message.tensors, msgspec.msgpack.decode(message.note, type=tuple[int, int])
        assert data is not None
        earlier = [one for one in self._kept.get(host_of(sender), ()) if one.step == step - 1]
        self._kept[host_of(sender)] = [*earlier, LastPass(sender, generation, step, layer, data)]


def _with_weights(one: LastPass, weights: Named) -> int:
    with write_ahead(weights) as file:
        file.write(memory_of(one.data))
        file.flush()
        return os.dup(file.fileno())

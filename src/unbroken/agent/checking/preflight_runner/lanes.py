"""Surveys the layers in several processes that take turns, so that only their forward passes wait for each other.

Building and describing a layer takes longer than its forward pass, and needs nothing of the layer before it. Of n
*lanes*, each takes every nth layer, prepares it, and then waits for the outputs of the lane before it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing.connection import Connection, Pipe
from typing import NamedTuple

import msgspec

from unbroken.comm import frames
from unbroken.numerics.model import Model
from unbroken.preflight.profiling.passes import Activations

Packed = list[tuple[frames.Forms, list[bytes]]]
"""`Activations` on their way to another process. Empty for the first layer's."""


class Baton(msgspec.Struct, frozen=True):
    """What the survey of a layer needs from those before it."""

    inputs: Packed
    signatures: list[str]


class Lane(NamedTuple):
    layers: range
    take: Callable[[], Baton]
    """Waits for the baton of this lane's next layer."""
    give: Callable[[Baton], None]


@contextmanager
def ring_of_lanes(layers: range, count: int, first: Baton) -> Iterator[Sequence[Lane]]:
    """Fork a process for each within the block. One whose predecessor has failed waits until it is killed."""
    with ExitStack() as stack:
        pipes = [[stack.enter_context(end) for end in Pipe(duplex=False)] for _ in range(count)]
        takes = [partial(next, _batons(reader, [] if place else [first])) for place, (reader, _) in enumerate(pipes)]
        gives = [partial(_give, writer) for _, writer in (*pipes[1:], pipes[0])]
        yield [Lane(layers[place::count], takes[place], gives[place]) for place in range(count)]


def _batons(reader: Connection, first: list[Baton]) -> Iterator[Baton]:
    yield from first
    while True:
        yield msgspec.msgpack.decode(reader.recv_bytes(), type=Baton)


def _give(writer: Connection, baton: Baton) -> None:
    writer.send_bytes(msgspec.msgpack.encode(baton))


def pack(activations: Activations) -> Packed:
    return [(forms, [bytes(frame) for frame in data]) for forms, data in map(frames.pack, activations)]


def unpack(packed: Packed, model: Model) -> Activations:
    first, second = [frames.unpack(*one, model.device.torch_device) for one in packed] or ((), ())
    return first, second

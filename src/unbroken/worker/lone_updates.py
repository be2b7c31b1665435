"""Copies the inputs of the updates that no other machine applies, so that a checker there can repeat each of them.

A stage lacks a witness only where memory is short. So what does not fit waits on the local disk.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import IO

from unbroken.checkpoint import spill
from unbroken.comm.messages import machine_of
from unbroken.comm.sample_files import encode_ahead, write_ahead
from unbroken.numerics.samples import Named
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_BATCH_BYTES = 8 << 20
"""Small layer states share a file, up to this size."""
_DISK_SECONDS = 2.0


def lone_states(profile: JobProfile, layout: Layout, worker: str) -> dict[str, Sequence[str]]:
    """The layer states of the worker's stage that no other machine holds, each with the workers that do hold it."""
    stage = layout.stage_of(worker)
    holders = dict.fromkeys(profile.layer_states(layout.layers_of(stage)), layout.replica_groups[stage])
    holders |= {tie.name: layout.holders(tie.layers) for tie in profile.ties if tie.name in holders}
    return {name: own for name, own in holders.items() if all(machine_of(one) == machine_of(worker) for one in own)}


def in_batches(profile: JobProfile, names: Iterable[str]) -> Iterator[list[str]]:
    batch, total = list[str](), 0
    for name in names:
        size = profile.state_bytes([name])
        if batch and total + size > _BATCH_BYTES:
            yield batch
            batch, total = [], 0
        batch.append(name)
        total += size
    if batch:
        yield batch


class UpdateFiles:
    def __init__(self) -> None:
        self._spiller = spill.Spiller(_DISK_SECONDS)
        self._memory = self._disk_reserve = 0

    def begin_step(self, memory: int, held_bytes: int) -> None:
        """The step's files may take `memory` bytes. A stop needs room on the disk for twice the worker's state."""
        self._memory, self._disk_reserve = memory, 2 * held_bytes

    def write(self, inputs: Iterable[Named], size: int) -> IO[bytes]:
        """Begins a file of samples. Raises `OSError` if there is no room for `size` bytes."""
        if size <= self._memory:
            self._memory -= size
            return write_ahead(inputs)

        def parts_if_they_fit() -> Iterator[bytes]:
            """Even the question for room may hang."""
            if self._disk_is_memory or not spill.has_room_for(size, leaving=self._disk_reserve):
                raise OSError
            yield from encode_ahead(inputs)

        if file := self._spiller.try_to_spill(parts_if_they_fit()):
            return file
        raise OSError

    @cached_property
    def _disk_is_memory(self) -> bool:
        return spill.disk_is_memory()

"""A copy of a worker's state on the local disk, for a stop that comes during a long update.

An update overwrites the state in place, on all replicas at once. Until it ends, only these copies hold a whole step.
Which steps are copied depends on the job alone, so all workers have the same one.
"""

from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

from unbroken.checkpoint import spill
from unbroken.checkpoint.shards import Contents, LayerStates, cut, encode
from unbroken.comm.messages import ShardId, StateHashes
from unbroken.numerics.state import State
from unbroken.preflight.profile import JobProfile
from unbroken.worker.replica import Replica

_STEPS_BETWEEN_COPIES = 32
"""For updates that are only PyTorch's arithmetic. The job's code may take any time, and so gets more copies."""
_STATE_PER_GRADIENT = 3
"""As with Adam: the weight and two moments."""


class Copy(NamedTuple):
    state: StateHashes
    data: spill.Payload
    """The files of all shards, end to end."""
    shards: dict[ShardId, tuple[Contents, slice]]
    """Each with its place in `data`."""


def shards_of(name: str, tensors: State) -> Iterator[tuple[ShardId, LayerStates]]:
    """Cuts a layer state for an emergency checkpoint. The result does not depend on the layout."""
    return (((name, index), shard) for index, shard in enumerate(cut({name: tensors}, writers=1)[0]))


def steps_between_copies(profile: JobProfile) -> int:
    """A copy has the frozen weights too. So a job that trains few weights, as with adapters, gets fewer copies."""
    if not profile.updates_run_job_code:
        return _STEPS_BETWEEN_COPIES
    costs = [part.cost for parts in (profile.layers, profile.ties) for part in parts]
    updated = _STATE_PER_GRADIENT * sum(cost.gradient for cost in costs) + spill.MIN_BYTES
    return min(max(sum(cost.state for cost in costs) // updated, 1), _STEPS_BETWEEN_COPIES)


class EarlierState:
    def __init__(self, deadline: float) -> None:
        self.copy: Copy | None = None
        """Other threads may read it. Its file may then be closed at any time."""
        self._spiller = spill.Spiller(deadline / 2)

    def copy_if_due(self, replica: Replica, spare_memory: int) -> None:
        """Call it before each update. Training goes on without a copy if the disk is full, or hangs."""
        held, profile = replica.state_hashes, replica.profile
        if not held.step or (held.step - 1) % steps_between_copies(profile):
            return
        self.drop()
        states = {name: replica.model.layer_states[name].state() for name in held.digests}
        size = sum(tensor.nbytes for tensors in states.values() for tensor in tensors.values())
        places: dict[ShardId, tuple[Contents, slice]] = {}

        def parts() -> Iterator[Any]:
            """One shard at a time, since a tensor that is not contiguous needs a temporary."""
            end = 0
            for name, tensors in states.items():
                for shard_id, shard in shards_of(name, tensors):
                    buffers, contents = encode(shard)
                    start, end = end, end + sum(map(len, buffers))
                    places[shard_id] = contents, slice(start, end)
                    yield from buffers

        def parts_if_they_fit() -> Iterator[Any]:
            """Even the question for room may hang. The shards of a checkpoint may need as much room again."""
            if not spill.has_room_for(size, leaving=size) or (self._disk_is_memory and 2 * size > spare_memory):
                raise OSError("The disk is too full.")
            yield from parts()

        data = b"".join(parts()) if size < spill.MIN_BYTES else self._spiller.try_to_spill(parts_if_they_fit())
        self.copy = Copy(held, data, places) if data else None

    def drop(self) -> None:
        copy, self.copy = self.copy, None
        if copy:
            spill.free(copy.data)

    @cached_property
    def _disk_is_memory(self) -> bool:
        return spill.disk_is_memory()

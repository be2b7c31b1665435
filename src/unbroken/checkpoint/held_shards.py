"""The shards of one checkpoint attempt that a worker holds: its own share, and copies of its peer replicas' shares.

The next update changes the tensors in place, so training waits while the worker copies its own share. The peers'
shares are needed only if a peer is lost. A background thread copies those to the local disk while the next step is
computed, which leaves the state alone. Training never waits for that thread: the next update ends its work.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from unbroken.checkpoint import spill
from unbroken.checkpoint.shards import SHARD_BYTES, Contents, LayerStates, cut, encode, join
from unbroken.checkpoint.store.base import Data
from unbroken.comm.messages import Holding, ShardId
from unbroken.numerics.state import State


class Group(NamedTuple):
    """Layer states whose shards `writers` replicas share. This worker is the one at index `place` among them."""

    states: LayerStates
    place: int = 0
    writers: int = 1


def groups_of(states: Mapping[str, State], writers: Mapping[str, Sequence[str]], worker: str) -> list[Group]:
    """Gathers the layer states that have the same `writers`. Each of those writers gets the same group."""
    by_writers: dict[tuple[str, ...], dict[str, State]] = {}
    for name, state in states.items():
        by_writers.setdefault(tuple(writers[name]), {})[name] = state
    return [Group(shared, workers.index(worker), len(workers)) for workers, shared in by_writers.items()]


class HeldShards:
    """Safe to share between threads. The lock is never held while the disk is used."""

    def __init__(self, groups: Sequence[Group], room: int, spiller: spill.Spiller | None) -> None:
        """Copies this worker's own share. What exceeds `room` bytes goes to the `spiller`, if there is one."""
        self._lock = threading.Lock()
        self._shards: dict[ShardId, tuple[spill.Payload, Contents]] = {}
        self._holdings: dict[str, Holding] = {}
        self._uncopied: dict[str, list[LayerStates]] = {}
        """By group, the live tensors of each shard. Empty once the copying has ended."""
        self._state_bytes = sum(_size(group.states) for group in groups)
        self._room, self._copies_take_memory = room, False
        for group in groups:
            self._take_own_share(group, spiller)

    def holdings(self) -> tuple[Holding, ...]:
        with self._lock:
            return tuple(self._holdings.values())

    @property
    def is_copying(self) -> bool:
        return bool(self._uncopied)

    @property
    def has_own_left(self) -> bool:
        """Whether some of this worker's own share is still to be uploaded."""
        with self._lock:
            return any(index in self._holdings[group].own for group, index in self._shards)

    def get(self, shard: ShardId) -> tuple[spill.Payload, Contents] | None:
        return self._shards.get(shard)

    def release(self, shard: ShardId) -> None:
        """Frees a shard that this worker has uploaded."""
        with self._lock:
            held = self._shards.pop(shard, None)
        if held:
            spill.free(held[0])

    def clear(self) -> None:
        """Frees everything."""
        with self._lock:
            shards, self._shards, self._holdings, self._uncopied = self._shards, {}, {}, {}
        spill.free(*(payload for payload, _ in shards.values()))

    def make_room(self, spiller: spill.Spiller) -> int:
        """Frees the memory that shards take. Returns how many bytes of the process's own memory that was."""
        if self._copies_take_memory:
            self._drop_copies()
        with self._lock:
            last_first = sorted(self._shards, reverse=True)
        return sum(self._spill(shard, spiller) for shard in last_first)

    # The peers' shares.

    def copy_peers_shares(self) -> None:
        """Runs in the background, until all are copied, the disk has no room, or `stop_copying` is called."""
        with suppress(OSError, MemoryError):
            for shard, states in self._shards_to_copy():
                if not self._may_copy(states):
                    break
                parts, contents = encode(states)
                if not self._keep_copy(shard, spill.to_disk(parts), contents):
                    break
        self.stop_copying()

    def stop_copying(self) -> None:
        """Call this before the state changes. A copy that is under way is discarded."""
        with self._lock:
            self._uncopied = {}

    def _shards_to_copy(self) -> Iterator[tuple[ShardId, LayerStates]]:
        """Each group's shards in a circle, with the groups in turns."""
        with self._lock:
            holdings = [self._holdings[group] for group in self._uncopied]
        for count in range(max((holding.shards for holding in holdings), default=0)):
            for holding in holdings:
                index, shards = (holding.copied_from + count) % holding.shards, self._uncopied.get(holding.group)
                if shards and count < holding.shards and index not in holding.own:
                    yield (holding.group, index), shards[index]

    def _may_copy(self, states: LayerStates) -> bool:
        """Whether the copy stays within --memory, and leaves the disk room for the shares that must be spilled."""
        tensors = (tensor for state in states.values() for tensor in state.values())
        if any(tensor.nbytes > SHARD_BYTES and not tensor.is_contiguous() for tensor in tensors):
            return False
        if (size := _size(states)) < spill.MIN_BYTES:
            return True
        if self._copies_take_memory or spill.disk_is_memory():
            self._copies_take_memory, self._room = True, self._room - size
            return self._room >= 0
        return spill.free_bytes() > size + self._state_bytes

    def _keep_copy(self, shard: ShardId, payload: spill.Payload, contents: Contents) -> bool:
        """False if the copying was stopped meanwhile, so that the state may have changed under this copy."""
        group, index = shard
        with self._lock:
            if is_intact := bool(self._uncopied):
                holding = self._holdings[group]
                self._holdings[group] = holding._replace(copied=(index - holding.copied_from) % holding.shards + 1)
                self._shards[shard] = payload, contents
        if not is_intact:
            spill.free(payload)
        return is_intact

    def _drop_copies(self) -> None:
        with self._lock:
            self._uncopied = {}
            self._holdings = {group: holding._replace(copied=0) for group, holding in self._holdings.items()}
            copies = [(group, index) for group, index in self._shards if index not in self._holdings[group].own]
            payloads = [self._shards.pop(shard)[0] for shard in copies]
        spill.free(*payloads)

    # This worker's own share.

    def _take_own_share(self, group: Group, spiller: spill.Spiller | None) -> None:
        name, shares = min(group.states), cut(group.states, group.writers)
        shards = [shard for share in shares for shard in share]
        first, count = sum(map(len, shares[: group.place])), len(shares[group.place])
        # Neighbouring replicas often share a host. So each begins its copies with those of the replica opposite.
        opposite = (group.place + group.writers // 2) % group.writers
        copied_from = opposite * len(shards) // group.writers
        self._holdings[name] = Holding(name, len(shards), first, count, copied_from)
        if count < len(shards):
            self._uncopied[name] = shards
        for index in range(first, first + count):
            parts, contents = encode(shards[index])
            self._room -= 2 * sum(map(len, parts))  # Doubled, for the heap fragmentation that waiting shards cause.
            payload = spiller.spill(parts) if spiller and self._room < 0 else join(parts)
            self._shards[name, index] = payload, contents

    def _spill(self, shard: ShardId, spiller: spill.Spiller) -> int:
        """Moves a shard from memory to the disk, unless it is uploaded by now. Returns its size."""
        if not (held := self.get(shard)) or not isinstance(data := held[0], Data):
            return 0
        spilled = spiller.spill([data])
        with self._lock:
            if shard in self._shards:
                self._shards[shard] = spilled, held[1]
                return len(data)
        spill.free(spilled)
        return 0


def _size(states: LayerStates) -> int:
    return sum(tensor.nbytes for state in states.values() for tensor in state.values())

"""The shards of one checkpoint attempt that a worker holds: its own share, and copies of its peer replicas' shares.

The next update changes the tensors in place, so training waits while the worker copies its own share. The peers'
shares are needed only if a peer is lost. A background thread copies those to the local disk while the next step is
computed, which leaves the state alone. Training never waits for that thread: the next update ends its work.

A worker that has joined since the attempt began has never had that state. It gets its copies from another holder.
"""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, zip_longest
from typing import NamedTuple

from unbroken.checkpoint import spill
from unbroken.checkpoint.shards import SHARD_BYTES, Contents, LayerStates, cut, encode, join
from unbroken.checkpoint.store.base import Data
from unbroken.comm.messages import Holding, ShardId
from unbroken.numerics.state import State

_PART_BYTES = 4 << 20
_DISK_RESERVE = 256 << 20
"""Copies leave at least so many bytes of the local disk free."""


class Group(NamedTuple):
    """Layer states whose shards `writers` replicas share. This worker is the one at index `place` among them."""

    states: LayerStates
    place: int = 0
    writers: int = 1


class Part(NamedTuple):
    """Some bytes of a shard, on their way to another worker."""

    data: Data
    shard_size: int
    contents: Contents


def groups_of(states: Mapping[str, State], writers: Mapping[str, Sequence[str]], worker: str) -> list[Group]:
    """Gathers the layer states that have the same `writers`. Each of those writers gets the same group."""
    by_writers: dict[tuple[str, ...], dict[str, State]] = {}
    for name, state in states.items():
        by_writers.setdefault(tuple(writers[name]), {})[name] = state
    return [Group(shared, workers.index(worker), len(workers)) for workers, shared in by_writers.items()]


class HeldShards:
    """Safe to share between threads. The lock is never held while the disk is used."""

    def __init__(self, groups: Sequence[Group] = (), room: int = 0, spiller: spill.Spiller | None = None) -> None:
        """Copies this worker's own share. What exceeds `room` bytes goes to the `spiller`, if there is one."""
        self._lock = threading.RLock()
        self._shards: dict[ShardId, tuple[spill.Payload, Contents]] = {}
        self._own: dict[str, range] = {}
        self._marks: dict[str, bytearray] = {}
        """By group, for `Holding.held`."""
        self._state_bytes = sum(_size(group.states) for group in groups)
        self._room, self._copies_take_memory = room, False
        self.is_full = False
        """Whether there was no room for a copy from a peer."""
        others = [self._take_own_share(group, spiller) for group in groups]
        self._uncopied = [shard for shard in chain(*zip_longest(*others)) if shard][::-1]
        """The peers' shards as live tensors. The last is copied next, and the groups take turns."""

    def holdings(self) -> tuple[Holding, ...]:
        with self._lock:
            own = self._own.items()
            return tuple(Holding(group, share.start, len(share), bytes(self._marks[group])) for group, share in own)

    @property
    def has_own_left(self) -> bool:
        """Whether some of this worker's own share is still to be uploaded."""
        with self._lock:
            return any((group, index) in self._shards for group, share in self._own.items() for index in share)

    def get(self, shard: ShardId) -> tuple[spill.Payload, Contents] | None:
        return self._shards.get(shard)

    def read_part(self, shard: ShardId, start: int) -> Part | None:
        """Raises `Unreadable`."""
        if not (held := self.get(shard)):
            return None
        return Part(*spill.read_part(held[0], start, _PART_BYTES), held[1])

    def release(self, shard: ShardId) -> None:
        """Frees a shard that this worker has uploaded."""
        with self._lock:
            if held := self._shards.pop(shard, None):
                self._marks[shard[0]][shard[1]] = False
        if held:
            spill.free(held[0])

    def clear(self) -> None:
        """Frees everything."""
        with self._lock:
            shards, self._shards, self._own, self._marks, self._uncopied = self._shards, {}, {}, {}, []
        spill.free(*(payload for payload, _ in shards.values()))

    def make_room(self, spiller: spill.Spiller) -> int:
        """Frees the memory that shards take. Returns how many bytes of the process's own memory that was."""
        if self._copies_take_memory:
            self._drop_copies()
        with self._lock:
            last_first = sorted(self._shards, reverse=True)
        return sum(self._spill(shard, spiller) for shard in last_first)

    # This worker's own share.

    def _take_own_share(self, group: Group, spiller: spill.Spiller | None) -> list[tuple[ShardId, LayerStates]]:
        """Returns the group's other shards, in the order in which to copy them."""
        name, shares = min(group.states), cut(group.states, group.writers)
        shards = [shard for share in shares for shard in share]
        first = sum(map(len, shares[: group.place]))
        own = self._own[name] = range(first, first + len(shares[group.place]))
        self._marks[name] = bytearray(index in own for index in range(len(shards)))
        for index in own:
            parts, contents = encode(shards[index])
            self._room -= 2 * sum(map(len, parts))  # Doubled, for the heap fragmentation that waiting shards cause.
            payload = spiller.spill(parts) if spiller and self._room < 0 else join(parts)
            self._shards[name, index] = payload, contents

        # Neighbouring replicas often share a host. So each begins its copies with those of the replica opposite.
        opposite = (group.place + group.writers // 2) % group.writers * len(shards) // group.writers
        circle = chain(range(opposite, len(shards)), range(opposite))
        return [((name, index), shards[index]) for index in circle if index not in own]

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

    # Copies from this worker's own state.

    @property
    def reads_the_state(self) -> bool:
        return bool(self._uncopied)

    def copy_from_state(self) -> None:
        """Runs in the background, until all shards are copied, the disk has no room, or the state is to change."""
        with suppress(OSError, MemoryError, RuntimeError):  # PyTorch reports a lack of memory as the last.
            while waiting := self._uncopied[-1:]:
                shard, states = waiting[0]
                if _needs_a_large_temporary(states) or not self._has_room_for(_size(states)):
                    break
                parts, contents = encode(states)
                payload = spill.to_disk(parts, _size(states))
                with self._lock:
                    if is_intact := bool(self._uncopied):
                        self._keep(shard, payload, contents)
                        self._uncopied.pop()
                if not is_intact:
                    spill.free(payload)
        self.leave_the_state()

    def leave_the_state(self) -> None:
        """Call this before the state changes. A copy that is under way is discarded."""
        with self._lock:
            self._uncopied = []

    # Copies from another worker.

    def join_groups(self, holdings: Iterable[Holding]) -> None:
        """Prepares to hold shards of the same groups, with no share of its own."""
        with self._lock:
            for holding in holdings:
                self._own.setdefault(holding.group, range(0))
                self._marks.setdefault(holding.group, bytearray(len(holding.held)))

    def copy_from_peer(self, shard: ShardId, fetch: Callable[[int], Part | None]) -> None:
        """`fetch` gets the part that begins at a given byte. Raises `OSError` if the peer or the disk fails."""

        def parts(first: Part) -> Iterator[Data]:
            yield first.data
            start = len(first.data)
            while start < first.shard_size:
                if not (part := fetch(start)):
                    raise LookupError
                yield part.data
                start += len(part.data)

        if self.is_full or self.get(shard) or not (first := fetch(0)):
            return
        if not self._has_room_for(first.shard_size):
            self.is_full = True
            return
        with suppress(LookupError):  # The source has uploaded the shard meanwhile, and freed it.
            self._keep(shard, spill.to_disk(parts(first), first.shard_size), first.contents)

    # Copies of both kinds.

    def _has_room_for(self, size: int) -> bool:
        """Whether a copy stays within --memory, and leaves the disk room for the shares that must be spilled."""
        if size < spill.MIN_BYTES:
            return True
        if spill.disk_is_memory():
            self._copies_take_memory, self._room = True, self._room - size
            return self._room >= 0
        return spill.free_bytes() > size + max(self._state_bytes, _DISK_RESERVE)

    def _keep(self, shard: ShardId, payload: spill.Payload, contents: Contents) -> None:
        group, index = shard
        with self._lock:
            if is_wanted := group in self._marks:
                self._shards[shard], self._marks[group][index] = (payload, contents), True
        if not is_wanted:
            spill.free(payload)

    def _drop_copies(self) -> None:
        with self._lock:
            self._uncopied, self._room = [], 0
            copies = [(group, index) for group, index in self._shards if index not in self._own[group]]
            payloads = [self._shards.pop(shard)[0] for shard in copies]
            for group, index in copies:
                self._marks[group][index] = False
        spill.free(*payloads)


def _size(states: LayerStates) -> int:
    return sum(tensor.nbytes for state in states.values() for tensor in state.values())


def _needs_a_large_temporary(states: LayerStates) -> bool:
    tensors = (tensor for state in states.values() for tensor in state.values())
    return any(tensor.nbytes > SHARD_BYTES and not tensor.is_contiguous() for tensor in tensors)

"""The torch.distributed backend, which `--exchange torch` selects. It runs on Gloo.

Its all-reduce takes the same hops as the default one, with one small process group per hop. PyTorch's stock all-reduce
in one large group took two to three times the processor time on 64 workers: see journal/all-reduce-backends.md.
"""

from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial

import msgspec
import torch
from torch import Tensor

from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.backend import Backend
from unbroken.comm.distributed.group import Group, GroupFailed
from unbroken.comm.distributed.p2p import PointToPoint
from unbroken.comm.transport import Abandoned, Key, Transport
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.tensors import Tensors
from unbroken.plan.butterfly import Hop, Places, hops

_TIMEOUT = 12
"""Deadlines after which torch.distributed gives up by itself. The coordinator notices a dead peer long before."""
_HOST = torch.device("cpu")


class TorchBackend(Backend):
    def __init__(self, transport: Transport, deadline: float) -> None:
        self._transport = transport
        self._p2p = PointToPoint(transport, _TIMEOUT * deadline)
        self._groups = HopGroups(transport, _TIMEOUT * deadline)
        self._all_reduces: list[GroupAllReduce] = []

    def all_reduce(
        self, generation: int, name: str, members: Sequence[str], bucket: Bucket, stage_wide: bool, places: Places = ()
    ) -> AllReduce:
        # Process groups cost threads and file descriptors, so a weight tied across stages goes over the transport.
        if not (stage_wide and len(members) > 1 and bucket.views):
            return AllReduce(self._transport, generation, name, members, bucket, places)
        all_reduce = GroupAllReduce(self._transport, generation, name, members, bucket, self._groups)
        if self._all_reduces:
            all_reduce.follow(self._all_reduces[-1])
        self._all_reduces.append(all_reduce)
        return all_reduce

    def open(self, generation: int, device: torch.device) -> None:
        self._p2p.open(generation, device)
        if self._all_reduces:
            self._all_reduces[0].open_groups()
        else:
            self.release()

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = ()) -> None:
        self._p2p.send(generation, peer, key, tensors)

    def failure(self) -> str:
        for group in list(self._groups.each):
            with suppress(GroupFailed):  # Its collective raises that too, on the training thread.
                group.check_connections()
        return self._p2p.tick()

    def close(self) -> None:
        self._p2p.close()
        self._all_reduces = []
        if self._groups.busy:
            self.release()

    def release(self) -> None:
        self._groups.close()


class HopGroups:
    """A worker's process groups, one per hop. All its buckets share them, and a later layout may use them again."""

    def __init__(self, transport: Transport, timeout: float) -> None:
        self.each: list[Group] = []
        self.members: tuple[str, ...] = ()
        """The data-parallel group that they were formed for."""
        self.formed_in = 0
        """The generation in which they were formed, or 0 if there are none."""
        self.busy = False
        """Whether they are forming or inside a collective. If abandoned then, they cannot be used again."""
        self._transport, self._timeout = transport, timeout

    def form(self, generation: int, members: Sequence[str], hop_members: Sequence[Sequence[str]]) -> None:
        """Forms new groups. The rendezvous goes through the transport, so the wait ends if the generation does."""
        self.close()
        self.members, self.formed_in, self.busy = tuple(members), generation, True
        transport, host = self._transport, self._transport.address.rpartition(":")[0]
        awaited: dict[Key, Group | None] = {}  # Peers' addresses, for a group; and None for a group's completion.
        for number, names in enumerate(hop_members):
            key, peers = ("rendezvous", number), [name for name in names if name != transport.me]
            publish = partial(self._publish, generation, key, peers)
            self.each.append(group := Group(names.index(transport.me), len(names), host, publish, self._timeout))
            awaited |= {(*key, peer): group for peer in peers}
            awaited[_notify(transport, generation, group.formed(), ("formed", number))] = None

        def next_arrival() -> Key | None:
            for group in self.each:
                group.check_timeout()
            return next(filter(transport.__contains__, awaited), None)

        while None in awaited.values():
            arrived = transport.wait(generation, next_arrival, every_ms=100)
            note = transport.take(generation, arrived, _HOST).note
            if addressee := awaited.pop(arrived):
                addressee.learn(*msgspec.msgpack.decode(note, type=tuple[str, bytes]))
            else:
                self.each[int(arrived[-1])].formed().result()
        self.busy = False

    def close(self) -> None:
        for group in self.each:
            group.close()
        self.each, self.members, self.formed_in, self.busy = [], (), 0, False

    def _publish(self, generation: int, prefix: Key, peers: Sequence[str], key: str, value: bytes) -> None:
        note = msgspec.msgpack.encode((key, value))
        with suppress(Abandoned):
            for peer in peers:
                self._transport.send(generation, peer, (*prefix, self._transport.me), note=note)


class GroupAllReduce(AllReduce):
    """An all-reduce whose hops are all-to-all collectives, which accept slices of unequal length."""

    def __init__(
        self,
        transport: Transport,
        generation: int,
        name: str,
        members: Sequence[str],
        bucket: Bucket,
        groups: HopGroups,
    ) -> None:
        super().__init__(transport, generation, name, members, bucket)
        self._spared = 0.0  # Its peers must not change, since a process group lasts as long as the layout.
        self._groups = groups
        self._predecessor = ""
        self._has_successor = False

    def follow(self, other: "GroupAllReduce") -> None:
        """Makes each run wait for `other`'s, since all members must call a group's collectives in the same order."""
        self._predecessor, other._has_successor = other.name, True

    def open_groups(self) -> None:
        """Uses the last layout's groups again if every member still has them, and otherwise forms new ones."""
        groups = self._groups
        if groups.members != tuple(self.members):
            groups.close()
        self._amaxes = [groups.formed_in, -groups.formed_in]  # The barrier leaves the members' maximum of each here.
        for _ in self._barrier((self.name, "open")):
            pass  # Taking a message that has not arrived yet blocks.
        newest, oldest = self._amaxes[0], -self._amaxes[1]
        if not 0 < oldest == newest:
            groups.form(self._generation, self.members, [self._members_of(hop) for hop in self._segments[0][1]])

    def _sum(self, seq: int) -> Iterator[Key]:
        transport, bucket = self._transport, self.bucket
        if self._predecessor:
            yield (key := (seq, self._predecessor, "done"))
            transport.take(self._generation, key, _HOST)
        # Gloo's timeout must not count the wait for a slow member, so all arrive first. This carries the amaxes too.
        yield from self._barrier((seq, self.name, "arrived"))
        self._groups.busy = True
        for elements, route in self._segments:
            sums = bucket.elements[elements.start : elements.stop]
            totals = yield from self._reduce((seq, self.name, "summed"), sums, elements.start, route, 0)
            # Gloo may write to a buffer after the collective was abandoned, so it is never given the bucket's own.
            bucket.totals[elements.start : elements.stop].copy_(totals)
        self._groups.busy = False
        if self._has_successor:
            transport.send(self._generation, transport.me, (seq, self.name, "done"))

    def _reduce(
        self, key: Key, sums: Tensor, start: int, route: Sequence[Hop], depth: int
    ) -> Generator[Key, None, Tensor]:
        """Returns the totals of `sums`: a reduce-scatter in this hop's group, the later hops, and an all-gather."""
        if depth == len(route):
            totals = sums.to(self.bucket.total_type)
            self._checksum -= self.bucket.summed_checksum(sums, totals, start)
            return totals
        hop, group = route[depth], self._groups.each[depth]
        members, kept = self._members_of(hop), len(hop.kept)
        lengths = {piece.peer: piece.stop - piece.start for piece in hop.gives} | {self._transport.me: kept}
        slices, copies = [lengths.get(member, 0) for member in members], [kept] * len(members)
        received = sums.new_empty(len(members) * kept)
        yield from self._await(group.all_to_all(received, copies, sums, slices), key)
        total, *others = received.view(len(members), kept)
        for other in others:
            total.add_(other)
        total = yield from self._reduce(key, total, hop.kept.start, route, depth + 1)
        totals = total.new_empty(len(sums))
        yield from self._await(group.all_to_all(totals, slices, total.repeat(len(members)), copies), key)
        return totals

    def _members_of(self, hop: Hop) -> Sequence[str]:
        involved = {self._transport.me, *(piece.peer for piece in (*hop.gives, *hop.takes))}
        return [member for member in self.members if member in involved]

    def _barrier(self, key: Key) -> Iterator[Key]:
        return self._butterfly(key, range(0), hops(self.members, self._transport.me, range(0)))

    def _await(self, collective: Future[None], key: Key) -> Iterator[Key]:
        yield _notify(self._transport, self._generation, collective, key)
        self._transport.take(self._generation, key, _HOST)
        collective.result()


def _notify(transport: Transport, generation: int, future: Future[None], key: Key) -> Key:
    """Sends this worker a message when the future is done, so that one wait serves for both Gloo and the transport."""
    future.add_done_callback(lambda _: transport.send(generation, transport.me, key))
    return key

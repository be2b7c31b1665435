"""The exchanges that go through torch.distributed: Gloo now, and the way to NCCL. journal/exchange.md has the race."""

from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec
from torch import Tensor

from unbroken.exact.summation import Bucket
from unbroken.plan.butterfly import Hop, hops
from unbroken.wire.settings import Settings
from unbroken.worker.exchange import Exchange
from unbroken.worker.group import Group
from unbroken.worker.mail import Abandoned, Key, Mail

GROUP_PATIENCE = 12
"""Deadlines after which torch.distributed gives up by itself. A dead peer is noticed long before, by others."""


@dataclass(frozen=True)
class _Groups:
    each: tuple[Group, ...] = ()
    formed_in: int = 0
    """The generation in which they were formed."""

    def close(self) -> None:
        for group in self.each:
            group.close()


class Shelf:
    """Keeps a pool's groups from one generation to the next, which can use them again if it has the same members."""

    def __init__(self) -> None:
        self._members: Sequence[str] = ()
        self._groups = _Groups()

    def put(self, members: Sequence[str], groups: _Groups) -> None:
        self.clear()
        self._members, self._groups = members, groups

    def take(self, members: Sequence[str]) -> _Groups:
        if members != self._members:
            self.clear()
        groups, self._groups = self._groups, _Groups()
        return groups

    def clear(self) -> None:
        self._groups.close()
        self._groups = _Groups()


class TorchExchange(Exchange):
    """The stock all-reduce, in one group of all members.

    A worker has one exchange for each of its spans. They share the pool's groups, which the first of them owns. A
    group's calls must come in one order everywhere, so each exchange waits for the one `_before` it.
    """

    def __init__(
        self,
        mail: Mail,
        generation: int,
        name: str,
        members: Sequence[str],
        bucket: Bucket,
        patience: float,
        shelf: Shelf,
        earlier: Sequence[Exchange],
    ) -> None:
        super().__init__(mail, generation, name, members, bucket)
        self._patience, self._shelf = patience, shelf
        alike = [one for one in earlier if isinstance(one, TorchExchange) and one._members == self._members]
        self._first = alike[0] if alike else None
        self._before = alike[-1]._name if alike else ""
        self._followed = False
        """Whether another exchange waits for this one."""
        if alike:
            alike[-1]._followed = True
        self._groups = _Groups()
        self._idle = False
        """Whether we have finished all that we began in the groups."""

    @property
    def _owner(self) -> "TorchExchange":
        return self._first or self

    def open(self) -> None:
        if len(self._members) == 1 or self._before:
            return
        self._groups, self._idle = self._shelf.take(tuple(self._members)), True
        # The barrier leaves the members' maximum in `_peaks`, so all learn whether all have the same groups.
        self._peaks = [self._groups.formed_in, -self._groups.formed_in]
        for _ in self._barrier((self._name, "open")):
            pass  # Taking a letter waits for it.
        newest, oldest = self._peaks[0], -self._peaks[1]
        if not 0 < oldest == newest:
            self._idle = False
            self._groups.close()
            self._form()
            self._idle = True

    def close(self) -> None:
        groups, self._groups = self._groups, _Groups()
        if self._idle and groups.each:
            self._shelf.put(tuple(self._members), groups)
        else:
            groups.close()

    def _rosters(self) -> list[Sequence[str]]:
        """The members of each of our groups."""
        return [self._members]

    def _reduce(self, key: Key) -> Iterator[Key]:
        cells, totals = self.bucket.cells, self.bucket.totals
        sums = cells if totals is cells else cells.clone()
        yield from self._await(self._owner._groups.each[0].all_reduce(sums), key)
        totals.copy_(sums)

    def _sum(self, turn: int) -> Iterator[Key]:
        if len(self._members) == 1:
            self.bucket.totals.copy_(self.bucket.cells)
            return
        if self._before:
            yield (key := (turn, self._before, "done"))
            self._mail.take(self._generation, key, self.bucket.cells.device)
        # Gloo can tell a slow step from a dead peer only once everyone has arrived. The peaks ride on this too.
        yield from self._barrier((turn, self._name, "arrived"))
        self._owner._idle = False
        yield from self._reduce((turn, self._name, "summed"))
        self._owner._idle = True
        if self._followed:
            self._mail.send(self._generation, self._mail.me, (turn, self._name, "done"))

    def _form(self) -> None:
        """Forms new groups. Their members' addresses travel as letters, so the wait ends with the generation."""
        mail, rosters = self._mail, self._rosters()
        host, groups = mail.address.rpartition(":")[0], []
        awaited: dict[Key, Group | None] = {}
        for number, roster in enumerate(rosters):
            key, peers = (self._name, "rendezvous", number), [peer for peer in roster if peer != mail.me]
            group = Group(roster.index(mail.me), len(roster), host, partial(self._publish, key, peers), self._patience)
            groups.append(group)
            awaited |= {(*key, peer): group for peer in peers}
            awaited[self._announce(group.formed(), (self._name, "formed", number))] = None
        self._groups = _Groups(tuple(groups), self._generation)

        def arrival() -> Key | None:
            for group in groups:
                group.mind_the_time()
            return next(filter(mail.__contains__, awaited), None)

        while None in awaited.values():
            arrived = mail.wait(self._generation, arrival, every_ms=100)
            note = mail.take(self._generation, arrived, self.bucket.cells.device).note
            if learner := awaited.pop(arrived):
                learner.learn(*msgspec.msgpack.decode(note, type=tuple[str, bytes]))
            else:
                groups[int(arrived[-1])].formed().result()

    def _barrier(self, key: Key) -> Iterator[Key]:
        return self._butterfly(key, range(0), hops(self._members, self._mail.me, range(0)))

    def _await(self, call: Future[None], key: Key) -> Iterator[Key]:
        yield self._announce(call, key)
        self._mail.take(self._generation, key, self.bucket.cells.device)
        call.result()

    def _announce(self, future: Future[None], key: Key) -> Key:
        """Sends us a letter when the future is done, so that one wait serves for Gloo and for the mail."""
        future.add_done_callback(lambda _: self._mail.send(self._generation, self._mail.me, key))
        return key

    def _publish(self, letter: Key, peers: Sequence[str], key: str, value: bytes) -> None:
        note = msgspec.msgpack.encode((key, value))
        with suppress(Abandoned):
            for peer in peers:
                self._mail.send(self._generation, peer, (*letter, self._mail.me), note=note)


class TorchGridExchange(TorchExchange):
    """The butterfly, with a small group for each hop. All-to-all takes slices of unequal length."""

    def _rosters(self) -> list[Sequence[str]]:
        return [self._row(hop) for hop in self._segments[0][1]]

    def _reduce(self, key: Key) -> Iterator[Key]:
        for cells, way in self._segments:
            totals = yield from self._through(key, self.bucket.cells[cells.start : cells.stop], way, 0)
            # Gloo may write to a buffer after we have walked away, so it is never given the bucket's own.
            self.bucket.totals[cells.start : cells.stop].copy_(totals)

    def _through(self, key: Key, sums: Tensor, way: Sequence[Hop], depth: int) -> Generator[Key, None, Tensor]:
        """The totals of `sums`: a reduce-scatter, the later hops, and an all-gather."""
        if depth == len(way):
            return sums.to(self.bucket.total_type)
        hop, group = way[depth], self._owner._groups.each[depth]
        row, kept = self._row(hop), len(hop.kept)
        given = {piece.peer: piece.stop - piece.start for piece in hop.gives} | {self._mail.me: kept}
        slices, copies = [given.get(member, 0) for member in row], [kept] * len(row)
        taken = sums.new_empty(len(row) * kept)
        yield from self._await(group.all_to_all(taken, copies, sums, slices), key)
        ours, *theirs = taken.view(len(row), kept)
        for piece in theirs:
            ours.add_(piece)
        ours = yield from self._through(key, ours, way, depth + 1)
        totals = ours.new_empty(len(sums))
        yield from self._await(group.all_to_all(totals, slices, ours.repeat(len(row)), copies), key)
        return totals

    def _row(self, hop: Hop) -> Sequence[str]:
        row = {self._mail.me, *(piece.peer for piece in (*hop.gives, *hop.takes))}
        return [member for member in self._members if member in row]


def make_exchange(
    settings: Settings,
    mail: Mail,
    shelf: Shelf,
    generation: int,
    name: str,
    members: Sequence[str],
    bucket: Bucket,
    earlier: Sequence[Exchange] = (),
) -> Exchange:
    """`earlier` has the exchanges that this worker has made so far. Make them in the order in which they can start."""
    if settings.exchange == "zeromq":
        return Exchange(mail, generation, name, members, bucket)
    kind = TorchExchange if settings.exchange == "torch" else TorchGridExchange
    return kind(mail, generation, name, members, bucket, GROUP_PATIENCE * settings.deadline, shelf, earlier)

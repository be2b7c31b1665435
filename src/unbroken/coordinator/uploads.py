"""Which shards of a checkpoint attempt are written, who holds the others, and who uploads each.

The replicas of a group of layer states all cut it into the same shards. Each shard is in one replica's share, and the
other replicas hold copies of it (checkpoint/held_shards.py). When a holder is lost, the shards that it has written
still count. Its other shards become *orphans*, and each goes to the next holder of a copy that has nothing else to do.

A successor learns what is written only from the holders' reports. So each written shard has several *witnesses* among
them, which report its path and hashes.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import compress, count

from unbroken.comm.messages import Holding, Shard, ShardId, Writing
from unbroken.numerics.digests import keyed

_WITNESSES = 10
"""If a third of the hosts go at once, one written shard in 59,000 is forgotten, and must be written again."""
_SHARDS_AT_A_TIME = 16
"""Of each group. A worker that has copied so many is told anew which shards are needed most."""


@dataclass
class _Group:
    """The shards of one group of layer states, by index."""

    every: frozenset[int]
    unwritten: set[int]
    orphans: set[int]
    """A shard is also an orphan until its owner has reported."""
    held: dict[str, set[int]] = field(default_factory=dict)
    """By holder."""
    witnessed: dict[str, set[int]] = field(default_factory=dict)
    """By worker, the written shards that it reports."""
    well_known: set[int] = field(default_factory=set)
    """The shards that have enough witnesses among the present holders."""

    def lacked_by(self, worker: str) -> set[int]:
        return self.unwritten.difference(self.held.get(worker, ()))

    def held_by_nobody(self, indices: set[int], but: str = "") -> set[int]:
        for worker, held in self.held.items():
            if not indices:
                break
            indices = indices if worker == but else indices - held
        return indices


class Uploads:
    def __init__(self) -> None:
        self.written: dict[ShardId, Shard] = {}
        self.holders: dict[str, tuple[Holding, ...]] = {}
        self.heard: Counter[str] = Counter()
        """By worker, how many entries of its `Writing.written` are recorded, counted from the first."""
        self._groups: dict[str, _Group] = {}
        self._unwritten_own: dict[str, list[ShardId]] = {}
        """By holder, the shards of its own share that it has not begun. Holders without any have no entry."""
        self._uploading: dict[str, ShardId] = {}
        self._copying: set[str] = set()
        self._turns = 0

    @property
    def is_done(self) -> bool:
        """Whether all shards are written, and no holder is still uploading a duplicate."""
        return not (self._uploading or any(group.unwritten for group in self._groups.values()))

    @property
    def fraction_written(self) -> float:
        return len(self.written) / max(sum(len(group.every) for group in self._groups.values()), 1)

    @property
    def writers(self) -> set[str]:
        """The holders that have a shard left to upload."""
        if any(group.orphans for group in self._groups.values()):
            return set(filter(self.has_work, self.holders))
        return self._unwritten_own.keys() | self._uploading.keys()

    def has_work(self, worker: str) -> bool:
        return worker in self._uploading or worker in self._unwritten_own or self._orphan_for(worker) is not None

    def hear(self, worker: str, writing: Writing) -> bool:
        """Takes a worker's report. Returns whether the shards that it holds, or may come to hold, have changed."""
        for holding in writing.holdings:
            if holding.group not in self._groups:
                indices = range(len(holding.held))
                self._groups[holding.group] = _Group(frozenset(indices), set(indices), set(indices))
        known = self.heard[worker] - writing.skipped
        for shard_id, shard in writing.written[max(known, 0) :]:
            self._record(worker, shard_id, shard)
        if known >= 0:  # Otherwise another coordinator has confirmed some. The next permit then asks for them again.
            self.heard[worker] = writing.skipped + len(writing.written)
        is_changed = writing.holdings != self.holders.get(worker) or writing.is_copying != (worker in self._copying)
        if is_changed:
            self._hold(worker, writing)
        return is_changed

    def next_for(self, worker: str) -> ShardId | None:
        """The shard that a worker is to upload now. It stays the same until the worker has written it, or is lost."""
        if worker not in self._uploading:
            if own := self._unwritten_own.get(worker):
                self._uploading[worker] = own[0]
                self._set_own(worker, own[1:])
            elif orphan := self._orphan_for(worker):
                self._take(worker, orphan)
        return self._uploading.get(worker)

    def lose(self, worker: str) -> None:
        """The worker's unwritten shards become orphans. If it reports again, it gets back those that still are."""
        for name, index in self._duties(worker):
            if index in self._groups[name].unwritten:
                self._groups[name].orphans.add(index)
        for holding in self.holders.pop(worker, ()):
            del self._groups[holding.group].held[worker]
            self._groups[holding.group].well_known.clear()
        self._unwritten_own.pop(worker, None)
        self._uploading.pop(worker, None)
        self._copying.discard(worker)

    def can_do_without(self, worker: str) -> bool:
        """Whether other holders have copies of all the unwritten shards that this one has."""
        groups = [self._groups[holding.group] for holding in self.holders.get(worker, ())]
        return bool(groups) and not any(g.held_by_nobody(g.unwritten & g.held[worker], but=worker) for g in groups)

    def is_stranded(self) -> bool:
        """Whether there is an orphan that nobody holds, in a group of which nobody is still making copies."""
        groups = (group for group in self._groups.values() if group.orphans and self._copying.isdisjoint(group.held))
        return any(group.held_by_nobody(group.orphans) for group in groups)

    def plan_witnesses(self) -> dict[str, list[tuple[ShardId, Shard]]]:
        """By holder, the written shards to tell it of, so that each has enough witnesses."""
        plan: dict[str, list[tuple[ShardId, Shard]]] = {}
        for name, group in self._groups.items():
            holders = list(group.held)
            # Hosts that came together often go together, so those that came later are the better witnesses.
            later = [holder for holder in holders if not any(one.own_count for one in self.holders[holder])]
            recent = group.every - group.unwritten - group.well_known
            witnesses = Counter(index for holder in holders for index in recent & group.witnessed.get(holder, set()))
            for index in sorted(recent):
                if (lacking := min(_WITNESSES, len(holders)) - witnesses[index]) <= 0:
                    group.well_known.add(index)
                    continue
                others = [holder for holder in later if index not in group.witnessed.get(holder, ())]
                if len(others) < lacking:
                    others = [holder for holder in holders if index not in group.witnessed.get(holder, ())]
                for turn in range(lacking):  # Far apart, since neighbours often share a host.
                    holder = others[(index + turn * len(others) // lacking) % len(others)]
                    plan.setdefault(holder, []).append(((name, index), self.written[name, index]))
        return plan

    def plan_copies(self, workers: Iterable[str]) -> Iterator[tuple[str, str, tuple[ShardId, ...]]]:
        """For each of `workers` that lacks unwritten shards: that worker, a holder to copy from, and those shards.

        A worker that holds nothing joins the group that has the most unwritten shards for each holder.
        """
        groups = {name: group for name, group in self._groups.items() if group.unwritten and group.held}
        holders = Counter({name: len(group.held) for name, group in groups.items()})
        for worker in (worker for worker in workers if worker not in self._copying and groups):
            own = [name for name, group in groups.items() if worker in group.held]
            names = [name for name in own if groups[name].lacked_by(worker)]
            if not own:
                names = [max(groups, key=lambda name: len(groups[name].unwritten) / holders[name])]
                holders.update(names)
            if names and (source := self._source_for(worker, groups[names[0]])):
                offered = [holding.group for holding in self.holders[source] if not own or holding.group in own]
                yield worker, source, tuple(shard for name in offered for shard in self._to_copy(worker, source, name))

    def _source_for(self, worker: str, group: _Group) -> str | None:
        """The holders take turns, so that none has to send much, and one that does not answer holds nothing up."""
        lacking, holders = group.lacked_by(worker), list(group.held)
        self._turns += 1
        first = keyed(self._turns) % len(holders)
        for wanted in (lacking & group.orphans, lacking):
            for holder in holders[first:] + holders[:first] if wanted else ():
                if not wanted.isdisjoint(group.held[holder]):
                    return holder
        return None

    def _to_copy(self, worker: str, source: str, name: str) -> list[ShardId]:
        """Orphans come first, since they can be uploaded at once. In a large group, each worker begins with another."""
        group, indices = self._groups[name], list[int]()
        lacking = group.lacked_by(worker) & group.held[source]
        for kind in (lacking & group.orphans, lacking - group.orphans):
            if ordered := sorted(kind):
                first = keyed(worker) % len(ordered)
                indices += ordered[first:] + ordered[:first]
        return [(name, index) for index in indices[:_SHARDS_AT_A_TIME]]

    def _hold(self, worker: str, writing: Writing) -> None:
        uploading = self._uploading.get(worker)
        self.lose(worker)
        self.holders[worker] = writing.holdings
        if writing.is_copying:
            self._copying.add(worker)
        for holding in writing.holdings:
            self._groups[holding.group].held[worker] = set(compress(count(), holding.held))
            self._groups[holding.group].well_known.clear()
        if uploading and uploading[1] in self._groups[uploading[0]].held.get(worker, ()):
            self._take(worker, uploading)
        own = [(one.group, i) for one in writing.holdings for i in one.own if i in self._groups[one.group].orphans]
        self._set_own(worker, own)
        for name, index in own:
            self._groups[name].orphans.remove(index)

    def _record(self, worker: str, shard_id: ShardId, shard: Shard) -> None:
        self.written.setdefault(shard_id, shard)
        group, index = self._groups[shard_id[0]], shard_id[1]
        group.witnessed.setdefault(worker, set()).add(index)
        if self._uploading.get(worker) == shard_id:
            del self._uploading[worker]
            self._release(worker, shard_id)
        elif index in group.unwritten:  # Its permit is from before a failover, or before the worker was lost.
            for owner in [owner for owner, own in self._unwritten_own.items() if shard_id in own]:
                self._set_own(owner, [other for other in self._unwritten_own[owner] if other != shard_id])
        group.unwritten.discard(index)
        group.orphans.discard(index)

    def _release(self, worker: str, shard_id: ShardId) -> None:
        """A writer frees what it has uploaded. Expecting that spares `_hold`, which visits every shard of the group."""
        name, index = shard_id
        self._groups[name].held[worker].discard(index)
        self.holders[worker] = tuple(
            one._replace(held=one.held[:index] + b"\0" + one.held[index + 1 :]) if one.group == name else one
            for one in self.holders[worker]
        )

    def _take(self, worker: str, orphan: ShardId) -> None:
        self._uploading[worker] = orphan
        self._groups[orphan[0]].orphans.discard(orphan[1])

    def _set_own(self, worker: str, shard_ids: list[ShardId]) -> None:
        self._unwritten_own[worker] = shard_ids
        if not shard_ids:
            del self._unwritten_own[worker]

    def _duties(self, worker: str) -> list[ShardId]:
        uploading = [self._uploading[worker]] if worker in self._uploading else []
        return uploading + self._unwritten_own.get(worker, [])

    def _orphan_for(self, worker: str) -> ShardId | None:
        for holding in self.holders.get(worker, ()):
            group = self._groups[holding.group]
            if candidates := group.orphans & group.held[worker]:
                return holding.group, min(candidates)
        return None

"""Which shards of a checkpoint attempt are written, and who uploads each of the others.

The replicas of a group of layer states all cut it into the same shards. Each shard is in one replica's share, and the
other replicas hold copies of it (checkpoint/held_shards.py). When a replica is lost, the shards that it has written
still count. Its other shards become *orphans*, and each goes to the next holder of a copy that has nothing else to do.
"""

from unbroken.comm.messages import Holding, Shard, ShardId, Writing


class Uploads:
    def __init__(self) -> None:
        self.written: dict[ShardId, Shard] = {}
        self.holders: dict[str, tuple[Holding, ...]] = {}
        self._unwritten_own: dict[str, list[ShardId]] = {}
        """By holder, the shards of its own share that it has not begun. Holders without any have no entry."""
        self._uploading: dict[str, ShardId] = {}
        self._orphans: dict[str, set[int]] = {}
        """By group. Every shard is an orphan until its owner has reported."""
        self._copying: set[str] = set()
        self._shards_heard: dict[str, int] = {}

    @property
    def is_done(self) -> bool:
        return not (self._unwritten_own or self._uploading or any(self._orphans.values()))

    @property
    def writers(self) -> set[str]:
        """The holders that have a shard left to upload."""
        busy = self._unwritten_own.keys() | self._uploading.keys()
        return set(filter(self.has_work, self.holders)) if any(self._orphans.values()) else busy

    def has_work(self, worker: str) -> bool:
        return worker in self._uploading or worker in self._unwritten_own or self._orphan_for(worker) is not None

    def hear(self, worker: str, writing: Writing) -> bool:
        """Takes a worker's report. Returns whether the shards that it holds, or may come to hold, have changed."""
        is_changed = writing.holdings != self.holders.get(worker) or writing.is_copying != (worker in self._copying)
        for holding in writing.holdings if is_changed else ():
            self._orphans.setdefault(holding.group, set(range(holding.shards)))
        for shard_id, shard in writing.written[self._shards_heard.get(worker, 0) :]:
            self._record(worker, shard_id, shard)
        self._shards_heard[worker] = len(writing.written)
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
                self._uploading[worker] = orphan
                self._orphans[orphan[0]].remove(orphan[1])
        return self._uploading.get(worker)

    def lose(self, worker: str) -> None:
        """The worker's unwritten shards become orphans. If it reports again, it gets back those that still are."""
        for shard_id in self._duties(worker):
            if shard_id not in self.written:
                self._orphans[shard_id[0]].add(shard_id[1])
        self._unwritten_own.pop(worker, None)
        self._uploading.pop(worker, None)
        self._copying.discard(worker)
        self.holders.pop(worker, None)

    def can_do_without(self, worker: str) -> bool:
        """Whether other holders have copies of the orphans, and of all that the worker has yet to write."""
        orphans = [(group, index) for group, indices in self._orphans.items() for index in indices]
        needed = self._duties(worker) + orphans
        return worker in self.holders and all(self._is_held(shard_id, but=worker) for shard_id in needed)

    def is_stranded(self) -> bool:
        """Whether there is an orphan that nobody holds, and that nobody is still making a copy of."""
        copied = {holding.group for worker in self._copying for holding in self.holders[worker]}
        orphans = ((group, index) for group in self._orphans.keys() - copied for index in self._orphans[group])
        return not all(map(self._is_held, orphans))

    def _record(self, worker: str, shard_id: ShardId, shard: Shard) -> None:
        self.written.setdefault(shard_id, shard)
        self._orphans.get(shard_id[0], set()).discard(shard_id[1])
        if self._uploading.get(worker) == shard_id:
            del self._uploading[worker]
        else:  # An earlier coordinator has permitted it, or this one did before it lost the worker.
            for owner, own in list(self._unwritten_own.items()):
                self._set_own(owner, [other for other in own if other != shard_id])

    def _hold(self, worker: str, writing: Writing) -> None:
        uploading = self._uploading.get(worker)
        self.lose(worker)
        self.holders[worker] = writing.holdings
        if writing.is_copying:
            self._copying.add(worker)
        if uploading and _holds(writing.holdings, uploading):
            self._uploading[worker] = uploading
            self._orphans[uploading[0]].discard(uploading[1])
        own = [(holding.group, index) for holding in writing.holdings for index in holding.own]
        self._set_own(worker, [(group, index) for group, index in own if index in self._orphans[group]])
        for group, index in own:
            self._orphans[group].discard(index)

    def _set_own(self, worker: str, shard_ids: list[ShardId]) -> None:
        self._unwritten_own[worker] = shard_ids
        if not shard_ids:
            del self._unwritten_own[worker]

    def _duties(self, worker: str) -> list[ShardId]:
        uploading = [self._uploading[worker]] if worker in self._uploading else []
        return uploading + self._unwritten_own.get(worker, [])

    def _orphan_for(self, worker: str) -> ShardId | None:
        for holding in self.holders.get(worker, ()):
            for index in self._orphans[holding.group]:
                if holding.has(index):
                    return holding.group, index
        return None

    def _is_held(self, shard_id: ShardId, but: str = "") -> bool:
        return any(worker != but and _holds(holdings, shard_id) for worker, holdings in self.holders.items())


def _holds(holdings: tuple[Holding, ...], shard_id: ShardId) -> bool:
    return any(holding.group == shard_id[0] and holding.has(shard_id[1]) for holding in holdings)

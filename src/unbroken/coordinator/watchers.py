"""Appoints the watchers (agent/following/watcher.py), and chooses what each host is told of the sightings."""

import math
import zlib
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.coordinator.mandate import Mandate
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import TURNS

# Durations, as multiples of --deadline.
_SILENT = 0.4
"""A watcher that is silent for so long is replaced."""
_REVIEW = 0.1
"""Between two reviews of a large run's hosts."""
_LATE = 0.2
_REFRESH = 10
"""Between two tables for a host that is no watcher, if no worker comes or goes."""
_PATHS_OPEN = 2
"""By then every relay's host has connected to a new watcher."""

_KEEPERS = 8
"""In a run whose hosts take turns, only so many keep the whole table. Or the tables grow with its size squared."""


@dataclass
class _Host:
    address: str = ""
    heard_at: float = 0.0
    is_spare: bool = False
    """Whether it is in a large run and has no workers. Such a host wins the next election."""
    is_unheard: bool = False
    appointed_at: float = math.inf
    told_at: float = -math.inf
    edition: object = None


class Watchers:
    def __init__(self, own_host: str, deadline: float, membership: Membership, mandate: Mandate) -> None:
        self.takes_turns = False
        """Whether the run is too large for all hosts to connect to the coordinator."""
        self.keepers: set[str] = set()
        """The hosts that get the whole table. The watchers are among them."""
        self._own_host, self._deadline, self._membership, self._mandate = own_host, deadline, membership, mandate
        self._hosts: dict[str, _Host] = {}
        self._appointed: dict[str, str] = {}
        self._has_inherited, self._reviewed_at = False, -math.inf
        self._broadcast: object = None
        self._late: tuple[m.Sightings, float] | None = None
        """For `_summary`, until the next review."""

    def hear(self, heartbeat: m.HostHeartbeat) -> None:
        now, host = self._membership.now, self._hosts.setdefault(heartbeat.host, _Host())
        if host.address != heartbeat.watcher_address:
            host.told_at = -math.inf
        host.address, host.heard_at, host.is_unheard = heartbeat.watcher_address, now, False
        host.is_spare = not heartbeat.workers and self._membership.is_large_run
        if heartbeat.watchers and not self._has_inherited and now < self._deadline:
            # The earlier watchers stay, since the hosts that have yet to find this coordinator answer only to them.
            self._appointed, self._has_inherited = heartbeat.watchers, True
            for name, address in heartbeat.watchers.items():
                self._hosts.setdefault(name, _Host(address, heard_at=self._deadline, is_unheard=True))
        has_room = not self.takes_turns or len(self.keepers) < _KEEPERS or heartbeat.host in self._appointed
        if not host.address:
            self.keepers.discard(heartbeat.host)
        elif has_room:
            self._add_keeper(heartbeat.host)

    def _add_keeper(self, name: str) -> None:
        if name not in self.keepers:
            self.keepers.add(name)
            self._hosts[name].told_at = -math.inf

    def is_ready_spare(self, name: str) -> bool:
        """Whether the host could take over from this coordinator, and spare a worker's core that load."""
        host, own = self._hosts[name], self._hosts.get(self._own_host)
        is_known = self._membership.now - host.appointed_at > _PATHS_OPEN * self._deadline
        return host.is_spare and is_known and own is not None and not own.is_spare

    def review(self) -> None:
        if self._membership.is_large_run and self._membership.now - self._reviewed_at < _REVIEW * self._deadline:
            return
        self._reviewed_at, self._late = self._membership.now, None
        long_ago = self._membership.now - _SILENT * self._deadline
        if self.takes_turns and self._membership.resumed_at > long_ago:  # Their heartbeats may be waiting to be read.
            long_ago = -math.inf
        silent = [name for name, host in self._hosts.items() if host.heard_at <= long_ago or self._is_lost(name)]
        # If this coordinator is the one that hears nothing, the silent watchers must evict its host's workers.
        for name in () if self._mandate.lacks_majority else silent:
            del self._hosts[name]

        def rank(name: str) -> tuple[bool, bool, bool, bool, int]:
            """By hash and not by name, so that one rack seldom has all three."""
            is_busy = not self._hosts[name].is_spare
            is_own = name == self._own_host and not self._misses_workers  # A successor would be on probation.
            return is_own, is_busy, name not in self._appointed, name not in self.keepers, zlib.crc32(name.encode())

        able = sorted([name for name, host in self._hosts.items() if host.address], key=rank)
        self._appointed = {name: self._hosts[name].address for name in able[: len(TURNS)]}
        for name in able:
            host = self._hosts[name]
            host.appointed_at = min(host.appointed_at, self._membership.now) if name in self._appointed else math.inf
        keepers = able[:_KEEPERS] if self.takes_turns else able
        self.keepers.intersection_update(keepers)
        for name in keepers:
            self._add_keeper(name)

    def _is_lost(self, name: str) -> bool:
        """Whether an inherited watcher, which has not been heard yet, had workers and has none left."""
        if not self._hosts[name].is_unheard:
            return False
        table = self._membership.sightings
        return name in map(m.host_of, table.gone) and name not in map(m.host_of, table.present)

    def news(self) -> m.Watch | None:
        """For the `keepers`, if more than the times of the sightings has changed."""
        if (edition := self._edition()) == self._broadcast:
            return None
        self._broadcast = edition
        for name in self.keepers:
            self._hosts[name].edition = edition
        return self._watch(self._membership.sightings.copy(self._membership.elapsed))

    def answer(self, heartbeat: m.HostHeartbeat) -> m.Watch | None:
        """A host that is no keeper hears only of its own workers, so that its costs do not grow with the run."""
        membership, host, edition = self._membership, self._hosts[heartbeat.host], self._edition()
        is_current = host.edition == edition and membership.now - host.told_at < _REFRESH * self._deadline
        if is_current and heartbeat.host not in self._appointed and not heartbeat.sightings:
            return self._summary() if heartbeat.host in self.keepers else None
        host.edition, host.told_at = edition, membership.now
        if heartbeat.host in self.keepers:
            return self._watch(membership.sightings.copy(membership.elapsed))
        own = membership.sightings.excerpt(membership.elapsed, heartbeat.pulse.silences)
        others = {name: address for name, address in self._appointed.items() if name != heartbeat.host}
        return replace(self._watch(own), watchers=others, is_whole=False)

    def _summary(self) -> m.Watch:
        """Keeps a host's times current in a few bytes, so that any host that is left knows when a silence began."""
        if self._late is None:
            table, now = self._membership.sightings, self._membership.elapsed
            late = {worker for worker, entry in table.present.items() if now - entry.time > _LATE * self._deadline}
            others = min((entry.time for worker, entry in table.present.items() if worker not in late), default=now)
            self._late = m.Sightings(now, {worker: table.present[worker] for worker in sorted(late)}), others
        sightings = replace(self._late[0], charges=dict(self._membership.sightings.charges))
        return replace(self._watch(sightings), others_seen_at=self._late[1])

    def _watch(self, sightings: m.Sightings) -> m.Watch:
        return m.Watch(sightings, self._appointed, self._misses_workers, self._mandate.lacks_etcd)

    @property
    def _misses_workers(self) -> bool:
        return bool(self._membership.awaited or self._membership.evictions.withheld) or self._mandate.lacks_majority

    def _edition(self) -> object:
        table = self._membership.sightings
        return table.edition, len(table.unwritten), set(table.charges), self._watch(m.Sightings())

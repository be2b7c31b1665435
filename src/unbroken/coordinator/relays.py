"""Chooses the hosts that run relays, which batch the messages between the coordinator and a large run's workers."""

import math
import zlib
from collections.abc import Mapping, Sequence

from unbroken.comm.messages import HostHeartbeat, RouteTable

_MIN_FAN_INS = 2
"""Relays are used once the number of workers exceeds this many times the fan-in."""
_MIN_HOSTS_PER_RELAY = 3
_SILENT = 0.4
"""Deadlines after which a silent relay is replaced."""


class Relays:
    def __init__(self, address: str, inherited: Sequence[str], fan_in: int, deadline: float) -> None:
        """The `inherited` relays of the previous coordinator stay, so that a failover makes no host reconnect."""
        self.table = _route_table(address, inherited)
        self.appointed: set[str] = set()
        """The hosts that are to run a relay. Some may not have started it yet."""
        self._inherited, self._awaits_hosts = set(inherited), True
        self._listed: dict[str, str] = {}
        """The address of each host's relay, which a host no longer reports once it is stopping."""
        self._fan_in, self._deadline = fan_in, deadline

    def give_up_inherited(self) -> bool:
        """For when every host has come or is gone. Returns whether any were still awaited, so that a review is due."""
        was_awaiting, self._awaits_hosts = self._awaits_hosts and bool(self._inherited), False
        return was_awaiting

    def review(self, hosts: Mapping[str, tuple[HostHeartbeat, float]], now: float) -> None:
        """Appoints relays as needed. `hosts` has each host's latest heartbeat, and the time of its arrival."""
        cutoff = now - _SILENT * self._deadline
        able = {name: h.relay for name, (h, heard) in hosts.items() if h.relay is not None and heard > cutoff}
        self.appointed = {name for name, relay in able.items() if name in self.appointed or relay in self._inherited}
        running = {name: able[name] for name in self.appointed if able[name]}
        self._awaits_hosts &= now < self._deadline
        self._inherited = self._inherited - {*running.values()} if self._awaits_hosts else set()
        wanted = self._wanted([h for h, _ in hosts.values()])
        if (lacking := wanted - len(self.appointed) - len(self._inherited)) > 0:
            # Chosen by hash and not by name, so that the loss of one rack takes few relays.
            others = sorted(able.keys() - self.appointed, key=lambda name: (not able[name], zlib.crc32(name.encode())))
            self.appointed.update(others[:lacking])
        # Stopping relays stay until others run, so that not every host reconnects during a last checkpoint.
        if len(running) < wanted:
            running |= {name: at for name, at in self._listed.items() if name in hosts and hosts[name][1] > cutoff}
        self._listed = running
        if (relays := {*running.values()} | self._inherited) != set(self.table.relays):
            self.table = _route_table(self.table.coordinator, sorted(relays))

    def _wanted(self, hosts: Sequence[HostHeartbeat]) -> int:
        workers = sum(host.workers for host in hosts)
        wanted = min(math.ceil((len(hosts) + workers) / self._fan_in), len(hosts) // _MIN_HOSTS_PER_RELAY)
        return wanted if wanted > 1 and workers > _MIN_FAN_INS * self._fan_in else 0


def _route_table(coordinator: str, relays: Sequence[str]) -> RouteTable:
    return RouteTable(zlib.crc32(" ".join([coordinator, *relays]).encode()), coordinator, tuple(relays))

"""Which hosts relay for the others. A small run has none. No sockets or clocks."""

import math
import zlib
from collections.abc import Mapping, Sequence

from unbroken.wire.messages import Directions, Watch

_WORTH_IT = 2
"""Relays begin with more workers than so many times the fan-in."""
_LEAST_HOSTS = 3
"""For each relay."""
_SILENT = 0.4
"""The share of the deadline after which a silent relay is replaced."""


class Relays:
    def __init__(self, address: str, inherited: Sequence[str], fan_in: int, deadline: float) -> None:
        """The last coordinator's relays stay, so that a failover moves nobody."""
        self.ways = _edition(address, inherited)
        self.appointed: set[str] = set()
        """Hosts, some of which have yet to start their relay."""
        self._inherited = set(inherited)
        self._listed: dict[str, str] = {}
        """The address of each host's relay, which a host that is stopping no longer tells."""
        self._fan_in, self._deadline = fan_in, deadline

    def review(self, hosts: Mapping[str, tuple[Watch, float]], now: float) -> None:
        """`hosts` has each one's latest heartbeat, and when that came."""
        lately = now - _SILENT * self._deadline
        able = {name: w.relay for name, (w, heard) in hosts.items() if w.relay is not None and heard > lately}
        self.appointed = {name for name, relay in able.items() if name in self.appointed or relay in self._inherited}
        running = {name: able[name] for name in self.appointed if able[name]}
        self._inherited = self._inherited - {*running.values()} if now < self._deadline else set()
        wanted = self._wanted([w for w, _ in hosts.values()])
        if (lacking := wanted - len(self.appointed) - len(self._inherited)) > 0:
            # In no order that has to do with racks, so that one fault takes few of them.
            others = sorted(able.keys() - self.appointed, key=lambda name: (not able[name], zlib.crc32(name.encode())))
            self.appointed.update(others[:lacking])
        # Those that are stopping stay until others run. If all are, the last save is no time for everyone to dial us.
        if len(running) < wanted:
            running |= {name: at for name, at in self._listed.items() if name in hosts and hosts[name][1] > lately}
        self._listed = running
        if (relays := {*running.values()} | self._inherited) != set(self.ways.relays):
            self.ways = _edition(self.ways.coordinator, sorted(relays))

    def _wanted(self, hosts: Sequence[Watch]) -> int:
        workers = sum(host.workers for host in hosts)
        wanted = min(math.ceil((len(hosts) + workers) / self._fan_in), len(hosts) // _LEAST_HOSTS)
        return wanted if wanted > 1 and workers > _WORTH_IT * self._fan_in else 0


def _edition(coordinator: str, relays: Sequence[str]) -> Directions:
    return Directions(zlib.crc32(" ".join([coordinator, *relays]).encode()), coordinator, tuple(relays))

"""Chooses the hosts that run relays, which batch the messages between the coordinator and a large run's workers."""

import math
import statistics
import zlib
from collections.abc import Mapping, Sequence

from unbroken.comm.messages import HostHeartbeat, RouteTable
from unbroken.coordinator.rendezvous import FEW_HOSTS

_MIN_FAN_INS = 2
"""Relays are used once the number of workers exceeds this many times the fan-in, or their hosts exceed the fan-in."""
_MIN_HOSTS_PER_RELAY = 3
_SILENT = 0.4
"""Deadlines after which a silent relay is replaced."""
_GROWING = 0.04
"""Deadlines between two reviews, while starting hosts may be waiting for more relays."""
_EXCHANGE = 1
"""Deadlines between two exchanges of a relay."""


def _lot(host: str) -> int:
    """Relays are chosen by hash and not by name, so that the loss of one rack takes few."""
    return zlib.crc32(host.encode())


class Relays:
    def __init__(self, address: str, inherited: RouteTable, fan_in: int, deadline: float) -> None:
        """The `inherited` relays of the previous coordinator stay, so that a failover makes no host reconnect."""
        self.table = inherited.changed(coordinator=address)
        self.appointed: set[str] = set()
        """The hosts that are to run a relay. Some may not have started it yet."""
        self.announced = 0
        """While hosts are starting: how many the run will have with them."""
        self._inherited, self._awaits_hosts = set(inherited.relays), True
        self._has_heard_a_relay = False
        """Whether any of the inherited relays has found this coordinator."""
        self._listed: dict[str, str] = {}
        """The address of each host's relay, which a host no longer reports once it is stopping."""
        self._fan_in, self._deadline, self._reviewed_at = fan_in, deadline, 0.0
        self._exchanged_at = 0.0

    @property
    def is_short(self) -> bool:
        return self.table.turns > max(len(self.table.relays), 1)

    def is_growing(self, now: float) -> bool:
        """Whether a review is due before the usual one."""
        return self.is_short and now - self._reviewed_at > _GROWING * self._deadline

    def give_up_inherited(self) -> bool:
        """For when every host has come or is gone. Returns whether any were still awaited, so that a review is due."""
        was_awaiting, self._awaits_hosts = self._awaits_hosts and bool(self._inherited), False
        return was_awaiting

    def put_off_exchange(self, busy_at: float) -> None:
        """An exchange makes hosts move, which must not add to the load of a start, or of a slow coordinator."""
        self._exchanged_at = max(self._exchanged_at, busy_at)

    def review(self, hosts: Mapping[str, tuple[HostHeartbeat, float]], now: float, size: int = 0) -> None:
        """Appoints relays as needed. `hosts` has each host's latest heartbeat, and the time of its arrival.

        `size` also counts the hosts that are on their way. Relays must be there before those are.
        """
        cutoff, self._reviewed_at = now - _SILENT * self._deadline, now
        able = {name: h.relay for name, (h, heard) in hosts.items() if h.relay is not None and heard > cutoff}
        self.appointed = {name for name, relay in able.items() if name in self.appointed or relay in self._inherited}
        replaced = {name: lost for name in able if (lost := hosts[name][0].stands_in_for)}
        self.appointed.update(replaced)
        self._inherited.difference_update(replaced.values())
        running = {name: able[name] for name in self.appointed if able[name]}
        self._has_heard_a_relay |= bool(replaced) or not self._inherited.isdisjoint(running.values())
        self._awaits_hosts &= now < self._deadline
        self._inherited = self._inherited - {*running.values()} if self._awaits_hosts else set()
        coming = max(max(size if size > FEW_HOSTS else 0, self.announced) - len(hosts), 0)
        wanted = self._wanted([heartbeat for heartbeat, _ in hosts.values()], coming)
        turns = max(wanted, 1) if len(hosts) + coming > FEW_HOSTS else 1
        if cutoff > 0 and not self._has_heard_a_relay:  # They may all have stopped, and would leave hosts no route.
            wanted += len(self._inherited)
        if self._awaits_hosts:  # The first few hosts do not show how many workers the others have.
            turns = max(turns, self.table.turns)
        # A large run's next coordinator will be on a host without workers, which needs all of its core for that.
        free = [name for name in able.keys() - self.appointed if turns == 1 or hosts[name][0].workers]
        if self.announced - len(hosts) > FEW_HOSTS:
            self.put_off_exchange(now)
        if (lacking := wanted - len(self.appointed) - len(self._inherited)) > 0:
            self.appointed.update(sorted(free, key=lambda name: (not able[name], _lot(name)))[:lacking])
        elif turns > 1 and now - self._exchanged_at > _EXCHANGE * self._deadline:
            self._exchanged_at = now
            self._exchange_one(free)
            running = {name: at for name, at in running.items() if name in self.appointed}
        # Stopping relays stay until others run, so that not every host reconnects during a last checkpoint.
        if len(running) < wanted:
            running |= {name: at for name, at in self._listed.items() if name in hosts and hosts[name][1] > cutoff}
        self._listed = running
        relays = tuple(sorted({*running.values()} | self._inherited))
        self.table = self.table.changed(relays=relays, turns=turns)

    def _exchange_one(self, free: Sequence[str]) -> None:
        """The first relays are the first hosts, which may all be in one rack. So half of them soon give way."""
        drawn = sorted([*self.appointed, *free], key=_lot)[: len(self.appointed)]
        missing = [name for name in drawn if name not in self.appointed]
        if 2 * len(missing) > len(drawn):
            self.appointed.remove(max(self.appointed, key=_lot))
            self.appointed.add(missing[0])

    def _wanted(self, hosts: Sequence[HostHeartbeat], coming: int) -> int:
        working = [host.workers for host in hosts if host.workers]
        workers = sum(working) + coming * (statistics.mean(working) if working else 1)
        connections = len(hosts) + coming + workers
        wanted = min(math.ceil(connections / self._fan_in), (len(hosts) + coming) // _MIN_HOSTS_PER_RELAY)
        is_large = workers > _MIN_FAN_INS * self._fan_in or len(working) + coming > max(self._fan_in, FEW_HOSTS)
        return wanted if is_large and wanted > 1 else 0

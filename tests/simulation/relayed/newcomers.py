"""Runs in which a host that nobody can reach arrives, often just in time to win an election.

They have the real agents' connections, but no start-up checks: it is as if the host was cut off just after its proof.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING

from tests.simulation.network import Cut
from tests.simulation.relayed.faults import RelayFaultInjector, RelayFaultSchedule
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.world import DEADLINE, Violation

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun

_IDLE_LIMIT = 6 * DEADLINE
"""For so long in a row, newcomers may lead while the others have no coordinator. A challenge can back off for four."""


def add_unreachable(run: "RelayedRun", workers: int = 1, rejects: bool = False) -> RelayedHost:
    """A host that reaches only etcd and the store, for ever. With `rejects`, its firewall refuses connections."""
    run.add_host(workers)
    host = run.hosts[-1]
    own, others = frozenset([host.name]), frozenset(f"h{number}" for number in range(99)) - {host.name}
    run.network.cuts += [Cut(own, others), Cut(others, own)]
    host.rejects = rejects
    return host


class NewcomerInjector(RelayFaultInjector):
    newcomers: tuple[RelayedHost, ...] = ()

    def unreachable_in_failover(self) -> None:
        self._arrive(lambda run: add_unreachable(run, rejects=self._world.chance(0.5)), wins=True)

    def unreachable(self) -> None:
        self._arrive(lambda run: add_unreachable(run, rejects=self._world.chance(0.5)), wins=False)

    def _members(self) -> list[RelayedHost]:
        return [host for host in self._run.hosts if host.alive and host not in self.newcomers]

    def _arrive(self, add: Callable[["RelayedRun"], RelayedHost], wins: bool) -> None:
        def arrive() -> None:
            if not self.newcomers:
                self._watch(self._world.now)
            self.newcomers += (host := add(self._run),)
            if wins:
                self._let_win(host)

        self._when(lambda: all(host.standing.rank.workers > 1 for host in self._members()), arrive)

    def _let_win(self, newcomer: RelayedHost) -> None:
        def release() -> None:
            self._world.paths["a newcomer won"] += bool(newcomer.leaders)
            for host in members:
                host.may_stand = True

        members, until = self._members(), self._world.now + DEADLINE
        for host in members:
            host.may_stand = False
        self._draw.choice((self.kill_coordinator, self.kill_coordinator, self.freeze_coordinator, self.empty_etcd))()
        self._when(lambda: newcomer.leaders or self._world.now > until, release)

    def _watch(self, since: float) -> None:
        run, now = self._run, self._world.now
        for host in run.hosts:
            if host.refusal and host not in self.newcomers and host.standing.rank.workers:
                raise Violation("newcomer", f"{host.name} had been training, and was refused: {host.refusal}")
        is_usurped = any(host.leaders for host in self.newcomers) and not any(h.leaders for h in self._members())
        if is_usurped and now - since > _IDLE_LIMIT and not run.checks.ending:
            raise Violation("newcomer", "a newcomer still leads, and the hosts that were training stand idle")
        self._world.after(DEADLINE / 10, None, self._watch, since if is_usurped else now)


class NewcomerSchedule(RelayFaultSchedule):
    _injector = NewcomerInjector

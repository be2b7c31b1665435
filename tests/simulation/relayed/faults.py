"""Faults of relays, and whom a fault may cost its place."""

from collections.abc import Callable, Sequence
from functools import partial

from tests.simulation.coordinator import Leader
from tests.simulation.etcd import Ballot
from tests.simulation.faults import Faults
from tests.simulation.harm import Harm, P
from tests.simulation.network import Cut
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.scenario import ENDLESS, ON_RELAYS, UNDER_RELAYS
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken.coordinator.effects import Effect, Seal

_AT_THE_END = 0.2
"""The share of the runs with one fault in which it waits for the last save."""


class RelayHarm(Harm):
    touched: frozenset[str] = frozenset()
    """The hosts and workers that a fault has picked."""

    def kill_relay(self) -> None:
        self._take_down(self._relays(), RelayedHost.kill)

    def unplug_relay(self) -> None:
        self._take_down(self._relays(), partial(RelayedHost.kill, quietly=True))

    def relay_leaves(self) -> None:
        self._take_down(self._relays(spared=True), RelayedHost.stop)

    def freeze_relay(self) -> None:
        for host in self._relays():
            self._freeze([host, *host.workers])

    def hiccup_relay(self) -> None:
        for host in self._relays(spared=True):
            self._hiccup(host.thread)

    def starve_relay(self) -> None:
        """Its thread gets a turn only now and then."""
        for host in self._relays(spared=True):
            pause = self._draw.uniform(0.05, 0.25) * DEADLINE
            for turn in range(round(3 * DEADLINE / pause)):
                self._world.after(turn * pause, None, host.thread.freeze)
                self._world.after((turn + 1) * pause - 0.01, None, host.thread.thaw)

    def cut_relay(self) -> None:
        for host in self._relays():
            self._isolate(host)

    def cut_trunk(self) -> None:
        for host in self._relays():
            self._cut([host.name], [leader.host for leader in self._run.leaders.values() if leader.alive])

    def cut_relay_from_some(self) -> None:
        """Only its port, since workers that are cut off from each other are rightly evicted."""
        for host in self._relays(spared=True):
            others = [other.name for other in self._run.hosts if other is not host and not other.leaders]
            self._cut([host.thread.name], [name for name in others if self._world.chance(0.5)])

    def reset_trunk(self) -> None:
        for host in self._relays(spared=True):
            for line in host.thread.sockets.lines:
                line.reset()

    def elect_relay(self) -> None:
        relays = self._relays(spared=True)
        self.kill_coordinator()
        for host in relays:
            host.stand(self._revision())

    def lose_both_relays(self) -> None:
        leaves = [host for host in self._run.hosts if host.alive and host.uplink._ways.relays]
        addresses = self._draw.choice(leaves).uplink._ways.relays if leaves else ()
        self._lose([h for h in self._run.hosts if h.thread and h.thread.name in addresses and not h.leaders])

    def lose_relay_and_coordinator(self) -> None:
        self._lose(self._relays())
        self._draw.choice((self.kill_coordinator, self.freeze_coordinator))()

    def stall_behind_relay(self) -> None:
        """The worker's last report is held up, and must not buy it more time."""
        for host in self._relays(spared=True):
            workers = [w for w in self._run.workers.values() if w.line and w.line.address == host.thread.name]
            for worker in self._one(workers):
                self._world.after(self._draw.uniform(0, 0.15) * DEADLINE, None, worker.freeze)
                self._world.after(2 * DEADLINE, None, worker.thaw)
            if self._world.chance(0.5):
                self._hiccup(host.thread)
            else:
                cuts = self._run.network.cuts
                cuts.append(cut := Cut(frozenset([host.thread.name]), frozenset(self._run.leaders)))
                self._world.after(self._draw.uniform(0.04, 0.8) * DEADLINE, None, cuts.remove, cut)

    def rival(self) -> None:
        for host in self._one(self._run.hosts, spared=True):
            host.stand(self._revision())

    def twin(self) -> None:
        """A rival of the same term, as when etcd is emptied in an election. Half of them have the lower generation."""
        self.empty_etcd()
        for host in self._one(self._run.hosts, spared=True):
            host.forgets_terms = True
            host.stand(0)

    def leave(self) -> None:
        self._take_down(self._one(self._run.hosts, spared=True), RelayedHost.stop)

    def _lose(self, hosts: list[RelayedHost]) -> None:
        self.touched |= {host.name for host in hosts}
        ways: list[Callable[[RelayedHost], None]] = [
            lambda host: self._take_down([host], RelayedHost.kill),
            lambda host: self._take_down([host], partial(RelayedHost.kill, quietly=True)),
            lambda host: self._freeze([host, *host.workers]),
        ]
        for host in hosts:
            self._draw.choice(ways)(host)

    def _isolate(self, host: RelayedHost) -> None:
        self._cut([host.name], ["etcd", "store", *(other.name for other in self._run.hosts if other is not host)])

    def _revision(self) -> int:
        return Ballot(self._run.etcd, self._run.etcd).look().revision

    def _relays(self, spared: bool = False) -> list[RelayedHost]:
        return self._one([h for h in self._run.hosts if h.uplink.relaying and not h.leaders], spared)

    def _one(self, processes: Sequence[P], spared: bool = False) -> list[P]:
        chosen = super()._one(processes)
        self.touched |= {process.name for process in chosen if not spared}
        return chosen


class RelayFaults(Faults):
    _harm = RelayHarm
    _at_the_end = False

    def spared_workers(self) -> bool:
        return False

    def spares(self, worker: Worker, leader: Leader) -> bool:
        """To a coordinator that is cut off from everything, all the others are silent."""
        if self.struck["cut_host"] and leader.host in self.harm.touched:
            return False
        return self._is_plain() and self.harm.touched.isdisjoint((worker.name, worker.host))

    def spares_the_end(self, last: Leader) -> bool:
        """Whether the host of `last` had to hear of it from the coordinator that ended the run."""
        run = self._run
        first = next(leader for leader in run.leaders.values() if leader.machine.ended is run.checks.ending)
        veteran = run.hosts.index(last.home) < len(run.scenario.hosts) and last.host not in self.harm.touched
        undisturbed = self.harm.touched.isdisjoint((first.name, first.host)) and not {"rival", "twin"} & {*self.struck}
        return self._is_plain() and veteran and undisturbed

    def saw(self, leader: Leader, effect: Effect) -> None:
        super().saw(leader, effect)
        if self._at_the_end and isinstance(effect, Seal) and effect.manifest.step == self._run.facts.steps:
            self._world.after(self._world.random.choice((0, 0.02, 0.05)), None, self._strike, 1)

    def _is_plain(self) -> bool:
        return self.struck.total() <= 1 and self.struck.keys() <= {*ON_RELAYS, *UNDER_RELAYS}

    def _arm(self) -> None:
        """Most wait for the relays to be in use."""
        world, scenario = self._world, self._run.scenario
        if self.struck or world.chance(0.1):
            super()._arm()
        elif scenario.faults == 1 and scenario.steps != ENDLESS and world.chance(_AT_THE_END):
            self._at_the_end = True
            world.after(20 * DEADLINE, None, self._strike, 1)
        else:
            world.after(0.8 * DEADLINE, None, super()._arm)

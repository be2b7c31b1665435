"""The faults of runs with relays, and which evictions each fault justifies."""

from collections.abc import Callable, Sequence
from functools import partial

from tests.simulation.coordinator import Leader
from tests.simulation.etcd import ElectionClient
from tests.simulation.fault_schedule import FaultSchedule
from tests.simulation.faults import FaultInjector, P
from tests.simulation.network import Cut
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.scenario import ENDLESS, ON_RELAYS, UNDER_RELAYS
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken.coordinator.effects import CommitCheckpoint, Effect

_AT_THE_END = 0.2
"""The fraction of the runs with one fault in which that fault waits for the last checkpoint."""


class RelayFaultInjector(FaultInjector):
    touched: frozenset[str] = frozenset()
    """The hosts and workers that a fault has picked, and that may therefore be evicted."""

    def kill_relay(self) -> None:
        self._take_down(self._relays(), RelayedHost.kill)

    def unplug_relay(self) -> None:
        self._take_down(self._relays(), partial(RelayedHost.kill, quietly=True))

    def relay_leaves(self) -> None:
        self._take_down(self._relays(cannot_write=True), RelayedHost.stop)

    def freeze_relay(self) -> None:
        for host in self._relays():
            self._freeze([host, *host.workers])

    def hiccup_relay(self) -> None:
        for host in self._relays(cannot_write=True):
            self._hiccup(host.thread)

    def starve_relay(self) -> None:
        """A relay gets the processor only now and then."""
        for host in self._relays(cannot_write=True):
            pause = self._draw.uniform(0.05, 0.25) * DEADLINE
            for seq in range(round(3 * DEADLINE / pause)):
                self._world.after(seq * pause, None, host.thread.freeze)
                self._world.after((seq + 1) * pause - 0.01, None, host.thread.thaw)

    def cut_relay(self) -> None:
        for host in self._relays():
            self._isolate(host)

    def cut_trunk(self) -> None:
        """The trunk is a relay's connection to the coordinator."""
        for host in self._relays():
            self._cut([host.name], [leader.host for leader in self._run.leaders.values() if leader.alive])

    def cut_relay_from_some(self) -> None:
        """Cuts only the relay's port, since workers that are cut off from each other are rightly evicted."""
        for host in self._relays(cannot_write=True):
            others = [other.name for other in self._run.hosts if other is not host and not other.leaders]
            self._cut([host.thread.name], [name for name in others if self._world.chance(0.5)])

    def reset_trunk(self) -> None:
        for host in self._relays(cannot_write=True):
            for line in host.thread.sockets.lines:
                line.reset()

    def elect_relay(self) -> None:
        relays = self._relays(cannot_write=True)
        self.kill_coordinator()
        for host in relays:
            host.stand(self._revision())

    def lose_both_relays(self) -> None:
        leaves = [host for host in self._run.hosts if host.alive and host.connections._selector.relays]
        addresses = self._draw.choice(leaves).connections._selector.relays if leaves else ()
        self._lose([h for h in self._run.hosts if h.thread and h.thread.name in addresses and not h.leaders])

    def lose_relay_and_coordinator(self) -> None:
        self._lose(self._relays())
        self._draw.choice((self.kill_coordinator, self.freeze_coordinator))()

    def stall_behind_relay(self) -> None:
        """A worker freezes while its last report is held up in a relay. That must not put off its eviction."""
        for host in self._relays(cannot_write=True):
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
        for host in self._one(self._run.hosts, cannot_write=True):
            host.stand(self._revision())

    def twin(self) -> None:
        """A rival of the same term, as when etcd is emptied in an election. Half of them have the lower generation."""
        self.empty_etcd()
        for host in self._one(self._run.hosts, cannot_write=True):
            host.forgets_terms = True
            host.stand(0)

    def leave(self) -> None:
        self._take_down(self._one(self._run.hosts, cannot_write=True), RelayedHost.stop)

    def _lose(self, hosts: list[RelayedHost]) -> None:
        self.touched |= {host.name for host in hosts}
        faults: list[Callable[[RelayedHost], None]] = [
            lambda host: self._take_down([host], RelayedHost.kill),
            lambda host: self._take_down([host], partial(RelayedHost.kill, quietly=True)),
            lambda host: self._freeze([host, *host.workers]),
        ]
        for host in hosts:
            self._draw.choice(faults)(host)

    def _isolate(self, host: RelayedHost) -> None:
        self._cut([host.name], ["etcd", "store", *(other.name for other in self._run.hosts if other is not host)])

    def _revision(self) -> int:
        return ElectionClient(self._run.etcd, self._run.etcd).look().revision

    def _relays(self, cannot_write: bool = False) -> list[RelayedHost]:
        return self._one([h for h in self._run.hosts if h.connections.relaying and not h.leaders], cannot_write)

    def _one(self, processes: Sequence[P], cannot_write: bool = False) -> list[P]:
        chosen = super()._one(processes)
        self.touched |= {process.name for process in chosen if not cannot_write}
        return chosen


class RelayFaultSchedule(FaultSchedule):
    _injector = RelayFaultInjector
    _at_the_end = False

    def spared_workers(self) -> bool:
        return False

    def spares(self, worker: Worker, leader: Leader) -> bool:
        """Whether evicting this worker would be wrong. A coordinator that is cut off may evict any worker."""
        if self.injected["cut_host"] and leader.host in self.injector.touched:
            return False
        return self._is_plain() and self.injector.touched.isdisjoint((worker.name, worker.host))

    def spares_the_end(self, last: Leader) -> bool:
        """Whether the host of `last` should have heard of the run's end from the coordinator that ended it."""
        run = self._run
        first = next(leader for leader in run.leaders.values() if leader.machine.ended is run.checks.ending)
        is_original = run.hosts.index(last.home) < len(run.scenario.hosts) and last.host not in self.injector.touched
        undisturbed = self.injector.touched.isdisjoint((first.name, first.host)) and not {"rival", "twin"} & {
            *self.injected
        }
        return self._is_plain() and is_original and undisturbed

    def saw(self, leader: Leader, effect: Effect) -> None:
        super().saw(leader, effect)
        if (
            self._at_the_end
            and isinstance(effect, CommitCheckpoint)
            and effect.manifest.step == self._run.profile.steps
        ):
            self._world.after(self._world.random.choice((0, 0.02, 0.05)), None, self._inject_next, 1)

    def _is_plain(self) -> bool:
        return self.injected.total() <= 1 and self.injected.keys() <= {*ON_RELAYS, *UNDER_RELAYS}

    def _arm(self) -> None:
        """Most first faults wait until the relays are in use."""
        world, scenario = self._world, self._run.scenario
        if self.injected or world.chance(0.1):
            super()._arm()
        elif scenario.faults == 1 and scenario.steps != ENDLESS and world.chance(_AT_THE_END):
            self._at_the_end = True
            world.after(20 * DEADLINE, None, self._inject_next, 1)
        else:
            world.after(0.8 * DEADLINE, None, super()._arm)

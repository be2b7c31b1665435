"""Injects faults into a fleet, ends each when its time is up, and logs them."""

import math
import random
import signal
import time
from collections.abc import Sequence

import msgspec

from unbroken.chaos.faults import FATAL, Fault, InjectedFault
from unbroken.chaos.fleet import Fleet
from unbroken.events import LaidOut


class FaultInjector:
    """The first `spared` hosts are never killed, so that some processes live long enough to reveal leaks."""

    def __init__(self, fleet: Fleet, hosts: int, deadline: float, seed: int, spared: int) -> None:
        self.log: list[InjectedFault] = []
        self.leaving: set[int] = set()  # Hosts that got SIGTERM and have not exited yet.
        self._fleet, self._hosts, self._deadline, self._spared = fleet, hosts, deadline, spared
        self._rng = random.Random(seed)
        self._ends: dict[int, float] = {}  # When each active fault is due to end, by its index in the log.

    @property
    def idle(self) -> bool:
        """Whether no active fault is scheduled to end."""
        return all(end == math.inf for end in self._ends.values())

    def isolation(self, host: int) -> InjectedFault | None:
        """The active network cut that separates this host from all others, if any."""
        return next((f for f in self._active() if f.kind == "cut" and f.disables and host in f.hosts), None)

    def inject(self, fault: Fault, layout: LaidOut) -> InjectedFault | None:
        """Returns the log entry, or None if no host could be targeted."""
        host_of = {worker: self._fleet.host_of(worker.pid) for worker in layout.workers}
        coordinator = self._fleet.host_of(layout.coordinator.pid)
        stage = fault.stage % (1 + max(worker.stage for worker in layout.workers))
        hosts = self._targets(fault, coordinator, [host for worker, host in host_of.items() if worker.stage == stage])
        if not hosts:
            return None
        start = time.time()
        self._apply(fault, hosts)
        # A signal takes effect at once, though `_apply` waits for the exits. A cut takes effect when `_apply` returns.
        start = time.time() if fault.kind == "cut" else start
        workers = tuple(worker.id for worker, host in host_of.items() if host in hosts)
        until = start if fault.kind == "join" else None
        entry = InjectedFault(
            start, fault.kind, hosts, until, workers, coordinator in hosts, fault.direction, fault.peers
        )
        if until is None:
            seconds = 4 * self._deadline if fault.seconds is None else fault.seconds
            self._ends[len(self.log)] = math.inf if fault.forever else time.monotonic() + seconds
        self.log.append(entry)
        return entry

    def end_due(self) -> None:
        """Ends the faults whose time is up. A host that was asked to leave is restarted only after it has exited."""
        for index, end in list(self._ends.items()):
            if end <= time.monotonic() and self.leaving.isdisjoint(self.log[index].hosts):
                self._end(index)

    def end_all(self) -> None:
        """Ends all freezes, cuts and slowdowns. Killed hosts are not restarted."""
        for index in [index for index in self._ends if self.log[index].kind not in FATAL]:
            self._end(index)
        self._ends.clear()

    def _active(self) -> list[InjectedFault]:
        return [self.log[index] for index in self._ends]

    def _targets(self, fault: Fault, coordinator: int | None, stage: Sequence[int | None]) -> tuple[int, ...]:
        """Chooses the hosts to hit. `stage` lists the hosts of the fault's pipeline stage."""
        if fault.kind == "join":
            self._hosts += 1
            return (self._hosts - 1,)
        eligible = [h for h in self._fleet.running if h >= self._spared or fault.kind not in FATAL]
        implied = {"coordinator": [coordinator], "stage": stage, "power": eligible}.get(fault.kind)
        if implied is not None:
            return tuple(host for host in eligible if host in implied)
        faulty = {host for active in self._active() for host in active.hosts}
        healthy = [host for host in eligible if host not in faulty and host not in fault.peers]
        wanted = (coordinator,) if fault.coordinator else fault.hosts
        named = [host for host in healthy if host in wanted]
        # A target that already has a fault is replaced by a healthy host, so that the fault rate stays as requested.
        others = [host for host in healthy if host not in named]
        count = len(fault.hosts) or (math.ceil(self._hosts / 8) if fault.kind == "eighth" else 1)
        return tuple(sorted(named + self._rng.sample(others, min(count - len(named), len(others)))))

    def _apply(self, fault: Fault, hosts: tuple[int, ...]) -> None:
        match fault.kind:
            case "freeze":
                self._fleet.signal(hosts, signal.SIGSTOP)
            case "cut":
                self._fleet.set_cut(hosts, fault.peers, fault.direction, on=True)
            case "join":
                self._fleet.start(hosts[0])
            case "slow":
                for host in hosts:
                    self._fleet.slowdowns.begin(host)
            case "leave":
                self.leaving.update(hosts)
                for host in hosts:
                    self._fleet.ask_to_leave(host)
            case _:
                if fault.kind == "power":
                    self._fleet.kill_etcd()
                self._fleet.kill(hosts)
                self.leaving.difference_update(hosts)

    def _end(self, index: int) -> None:
        fault = self.log[index] = msgspec.structs.replace(self.log[index], until=time.time())
        del self._ends[index]
        match fault.kind:
            case "freeze":
                self._fleet.signal(fault.hosts, signal.SIGCONT)
            case "cut":
                self._fleet.set_cut(fault.hosts, fault.peers, fault.direction, on=False)
            case "slow":
                for host in fault.hosts:
                    self._fleet.slowdowns.end(host)
            case _:
                dead = {host for other in self._active() if other.kind in FATAL for host in other.hosts}
                for host in set(fault.hosts) - dead - set(self._fleet.running):
                    self._fleet.start(host)

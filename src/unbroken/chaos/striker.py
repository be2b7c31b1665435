"""Does each fault to a fleet, undoes it when its time is up, and keeps the log."""

import math
import random
import signal
import time
from collections.abc import Sequence

import msgspec

from unbroken.chaos.faults import Fault
from unbroken.chaos.fleet import Fleet
from unbroken.chaos.log import Strike
from unbroken.events import LaidOut

_FATAL = ("crash", "coordinator", "eighth", "stage", "power", "leave")


class Striker:
    def __init__(self, fleet: Fleet, hosts: int, deadline: float, seed: int, spared: int) -> None:
        """The first `spared` hosts are never ended, so that their processes live long."""
        self.log: list[Strike] = []
        self.leaving: set[int] = set()
        """Hosts that were asked to leave, and have yet to exit."""
        self._fleet, self._hosts, self._deadline, self._spared = fleet, hosts, deadline, spared
        self._dice = random.Random(seed)
        self._ends: dict[int, float] = {}
        """When each strike that still lasts is due to end, by its place in the log."""

    @property
    def calm(self) -> bool:
        """Whether nothing is left to undo."""
        return all(end == math.inf for end in self._ends.values())

    def isolation(self, host: int) -> Strike | None:
        """The cut that keeps this host from all others."""
        return next((s for s in self._lasting() if s.kind == "cut" and s.disables and host in s.hosts), None)

    def strike(self, fault: Fault, layout: LaidOut) -> Strike | None:
        """None if there was nobody to strike."""
        homes = {worker: self._fleet.host_of(worker.pid) for worker in layout.workers}
        coordinator = self._fleet.host_of(layout.coordinator.pid)
        stage = fault.stage % (1 + max(worker.stage for worker in layout.workers))
        hosts = self._targets(fault, coordinator, [home for worker, home in homes.items() if worker.stage == stage])
        if not hosts:
            return None
        began = time.time()
        self._do(fault, hosts)
        # A signal acts at once, although we wait for the dead. A cut acts only when the network has been changed.
        began = time.time() if fault.kind == "cut" else began
        workers = tuple(worker.id for worker, home in homes.items() if home in hosts)
        until = began if fault.kind == "join" else None
        strike = Strike(began, fault.kind, hosts, until, workers, coordinator in hosts, fault.direction, fault.peers)
        if until is None:
            seconds = 4 * self._deadline if fault.seconds is None else fault.seconds
            self._ends[len(self.log)] = math.inf if fault.forever else time.monotonic() + seconds
        self.log.append(strike)
        return strike

    def end_due(self) -> None:
        for index, end in list(self._ends.items()):
            if end <= time.monotonic() and self.leaving.isdisjoint(self.log[index].hosts):
                self._end(index)

    def end_all(self) -> None:
        """Wakes and reconnects every host. The dead stay dead."""
        for index in [index for index in self._ends if self.log[index].kind not in _FATAL]:
            self._end(index)
        self._ends.clear()

    def _lasting(self) -> list[Strike]:
        return [self.log[index] for index in self._ends]

    def _targets(self, fault: Fault, coordinator: int | None, pool: Sequence[int | None]) -> tuple[int, ...]:
        if fault.kind == "join":
            self._hosts += 1
            return (self._hosts - 1,)
        able = [h for h in self._fleet.running if h >= self._spared or fault.kind not in _FATAL]
        implied = {"coordinator": [coordinator], "stage": pool, "power": able}.get(fault.kind)
        if implied is not None:
            return tuple(host for host in able if host in implied)
        struck = {host for strike in self._lasting() for host in strike.hosts}
        healthy = [host for host in able if host not in struck and host not in fault.peers]
        wanted = (coordinator,) if fault.coordinator else fault.hosts
        named = [host for host in healthy if host in wanted]
        # Another stands in for a host that is struck already, so that the mean gap stays what was asked for.
        others = [host for host in healthy if host not in named]
        count = len(fault.hosts) or (math.ceil(self._hosts / 8) if fault.kind == "eighth" else 1)
        return tuple(sorted(named + self._dice.sample(others, min(count - len(named), len(others)))))

    def _do(self, fault: Fault, hosts: tuple[int, ...]) -> None:
        match fault.kind:
            case "freeze":
                self._fleet.signal(hosts, signal.SIGSTOP)
            case "cut":
                self._fleet.set_cut(hosts, fault.peers, fault.direction, on=True)
            case "join":
                self._fleet.start(hosts[0])
            case "slow":
                for host in hosts:
                    self._fleet.halve_speed(host)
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
        strike = self.log[index] = msgspec.structs.replace(self.log[index], until=time.time())
        del self._ends[index]
        match strike.kind:
            case "freeze":
                self._fleet.signal(strike.hosts, signal.SIGCONT)
            case "cut":
                self._fleet.set_cut(strike.hosts, strike.peers, strike.direction, on=False)
            case "slow":
                for host in strike.hosts:
                    self._fleet.restore_speed(host)
            case _:
                dead = {host for other in self._lasting() if other.kind in _FATAL for host in other.hosts}
                for host in set(strike.hosts) - dead - set(self._fleet.running):
                    self._fleet.start(host)

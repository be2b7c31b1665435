"""A worker's fault and a coordinator's at about the same time, judged by the promise itself.

The worker is reported once, within a deadline of its own fault, and no worker that the faults spared is reported.
"""

import math
from collections.abc import Callable
from typing import TYPE_CHECKING

from tests.simulation.coordinator import Leader
from tests.simulation.host import Host
from tests.simulation.network import Cut
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process, Violation

if TYPE_CHECKING:
    from tests.simulation.run import Run

STALLS = ("freeze", "freeze_host", "kill", "unplug", "cut", "freeze_newcomer", "hiccup")
FAILURES = ("kill", "kill_twice", "freeze", "freeze_host", "cut_host", "deafen_host", "isolate_host", "starve")
_LASTS = 3 * DEADLINE
_CROSSING = 0.01
"""Seconds. Two judges that report so close together cannot know of each other. Under one key, hosts show one event."""


class Failover:
    """One such pair of faults. The coordinator's comes `delay` seconds after the worker's, or before it if negative."""

    def __init__(self, run: "Run", stall: str, failure: str, delay: float) -> None:
        self._run, self._world, self._stall, self._failure, self._delay = run, run.world, stall, failure, delay
        self._struck: dict[str, float] = {}
        """When each worker that must be evicted was struck."""
        self._cut_at: dict[str, float] = {}
        self._undos: list[Callable[[], object]] = []
        self.is_over = False
        self._when(self._is_training, self._prepare)

    @property
    def _leader(self) -> Leader:
        return next(reversed(self._run.leaders.values()))

    def _is_training(self) -> bool:
        laid_out = self._run.leaders and self._leader.machine.commit.laid_out
        return bool(laid_out) and len(self._leader.machine.membership.live) == sum(self._run.scenario.hosts)

    def _prepare(self) -> None:
        if self._stall == "freeze_newcomer":
            self._run.add_host(1)
        host = next(host for host in reversed(self._run.hosts) if host.size and host is not self._leader.home)
        live = self._leader.machine.membership.live
        self._when(lambda: host.workers and host.workers[0].name in live, lambda: self._begin(host))

    def _begin(self, host: Host) -> None:
        self._world.note("FAULT", f"stall: {self._stall}", f"on {host.name}")
        self._world.note("FAULT", f"failure: {self._failure}", f"after {self._delay:.2f} s")
        self._world.after(max(-self._delay, 0), None, self._strike_worker, host, host.workers[0])
        self._world.after(max(self._delay, 0), None, self._strike_coordinator, self._leader)
        self._world.after(_LASTS, None, self._judge)

    def _strike_worker(self, host: Host, worker: Worker) -> None:
        match self._stall:
            case "hiccup":
                worker.freeze()
                self._world.after(0.45 * DEADLINE, None, worker.thaw)
            case "freeze":
                self._freeze(worker)
            case "freeze_host" | "freeze_newcomer":
                self._freeze(host, worker)
            case "cut":
                self._cut(host, "etcd", "store")
            case _:
                self._struck[worker.name] = self._world.now
                worker.kill(quietly=self._stall == "unplug")
        if self._stall not in ("hiccup", "freeze", "kill", "unplug"):
            host.may_stand = False  # Or its fault would be a further one of a coordinator.

    def _strike_coordinator(self, leader: Leader) -> None:
        match self._failure:
            case "kill" | "kill_twice":
                leader.kill()
            case "freeze":
                self._freeze(leader)
            case "freeze_host":
                self._freeze(leader, leader.home, *leader.home.workers)
            case "pause":
                leader.freeze()
                self._world.after(self._world.random.uniform(0.1, 0.4) * DEADLINE, None, leader.thaw)
            case "starve":
                self._starve(leader)
            case "isolate_host":
                self._cut(leader.home)
            case _:
                self._cut(leader.home, "etcd", "store", both_ways=self._failure == "cut_host")
        if self._failure == "kill_twice":
            self._when(lambda: self._leader.alive and self._leader.machine.commit.laid_out, lambda: self._leader.kill())

    def _freeze(self, *processes: Process) -> None:
        for process in processes:
            process.freeze()
            self._undos.append(process.thaw)
            if isinstance(process, Worker):
                self._struck[process.name] = self._world.now

    def _cut(self, host: Host, *places: str, both_ways: bool = True) -> None:
        rest = frozenset([*places, *(other.name for other in self._run.hosts if other is not host)])
        for cut in (Cut(rest, frozenset([host.name])), Cut(frozenset([host.name]), rest))[: 1 + both_ways]:
            self._run.network.cuts.append(cut)
            self._undos.append(lambda cut=cut: self._run.network.cuts.remove(cut))
        self._cut_at[host.name] = self._world.now
        self._struck |= {worker.name: self._world.now for worker in host.workers}

    def _starve(self, leader: Leader) -> None:
        if leader.alive and not self.is_over:
            leader.freeze()
            self._world.after(0.22 * DEADLINE, None, leader.thaw)
            self._world.after(0.23 * DEADLINE, None, self._starve, leader)

    def _judge(self) -> None:
        reports, self.is_over = self._run.checks.unreported.reports, True
        keys = self._run.checks.unreported.keys
        if healthy := reports.keys() - self._struck.keys():
            raise Violation("healthy", f"{sorted(healthy)} were evicted, and only {sorted(self._struck)} were struck")
        for worker, struck in self._struck.items():
            # A coordinator cannot know at once that it is cut off, and what it says then reaches no other host.
            told = [time for time, leader in reports.get(worker, ()) if time < self._cut_at.get(leader.host, math.inf)]
            if len(keys[worker]) == 1:
                told[1:] = [time for time in told[1:] if time - told[0] > _CROSSING]
            seconds = [round(time - struck, 2) for time in told]
            if len(seconds) != 1 or seconds[0] > DEADLINE:
                raise Violation("deadline", f"{worker} was evicted {seconds} s after its fault")
        for undo in self._undos:
            undo()

    def _when(self, condition: Callable[[], object], then: Callable[[], object]) -> None:
        if condition():
            then()
        else:
            self._world.after(0.06, None, self._when, condition, then)

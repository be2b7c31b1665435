"""One simulated run, from its seed to its verdict."""

import traceback
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from tests.simulation.checks import Checks
from tests.simulation.coordinator import Leader
from tests.simulation.errors import Errors
from tests.simulation.etcd import Etcd
from tests.simulation.faults import Faults
from tests.simulation.harm import Trap
from tests.simulation.host import Host
from tests.simulation.network import Network
from tests.simulation.relayed.checks import RelayChecks
from tests.simulation.relayed.faults import RelayFaults
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.relayed.sockets import Router
from tests.simulation.scenario import ENDLESS, EVALUATING, RELAYED, costs_of, scenario_for
from tests.simulation.seating import Seating
from tests.simulation.settling import Settling
from tests.simulation.store import Storage
from tests.simulation.worker import Worker
from tests.simulation.world import Violation, World
from unbroken.exact.order import HeldOut
from unbroken.wire import messages as m


@dataclass(frozen=True)
class Result:
    seed: int
    workers: int
    check: str
    """The one that failed. Empty if none did."""
    detail: str
    events: int
    seconds: float
    paths: Counter[str]
    transcript: list[str]

    def __str__(self) -> str:
        return f"{self.detail or 'no violation'}\nTo see it: python -m tests.simulation --seed {self.seed}"


class Run:
    _host, _checks, _faults = Host, Checks, Faults

    def __init__(self, seed: int, verbose: bool) -> None:
        self.world = world = World(seed, verbose)
        self.scenario = scenario_for(seed, world.random)
        self.facts = self.scenario.shape.facts(self.scenario.steps)
        if seed >= EVALUATING:
            self.facts = replace(self.facts, held_out=HeldOut(7, 1, every=1 + seed % 3))
        self.costs = costs_of(self.scenario.shape)
        self.traps: list[Trap] = []
        self.errors = Errors(self)
        self.network = Network(world)
        self.storage, self.etcd = Storage(world, self.network), Etcd(world, self.network)
        self.hosts: list[Host] = []
        self.workers: dict[str, Worker] = {}
        self.leaders: dict[str, Leader] = {}
        self.seatings: dict[int, Seating] = {}
        self.checks = self._checks(self)
        self.faults = self._faults(self)
        self.settling = Settling(self)
        world.say("", str(self.scenario))
        for workers in self.scenario.hosts:
            self.add_host(workers)

    def add_host(self, workers: int) -> None:
        self.hosts.append(self._host(self, f"h{len(self.hosts)}", workers))

    def seating(self, order: m.Assign) -> Seating:
        if order.turn.generation not in self.seatings:
            self.seatings[order.turn.generation] = Seating(self.facts, order)
        return self.seatings[order.turn.generation]

    def play(self) -> None:
        world, faults = self.world, self.faults
        while not self._is_over():
            world.advance()
            if world.now > faults.finish_by:
                lack = self.settling.lack if self.scenario.steps == ENDLESS else "the run has not finished"
                raise Violation("liveness", f"the faults stopped long ago, and {lack}")

    def _is_over(self) -> bool:
        return bool(self.checks.ending) or self.settling.settled


class RelayedRun(Run):
    """It goes on until every host has heard of its end, and has exited."""

    _host, _checks, _faults = RelayedHost, RelayChecks, RelayFaults

    def __init__(self, seed: int, verbose: bool) -> None:
        self.listeners: dict[str, Router] = {}
        """By address."""
        super().__init__(seed, verbose)

    def _is_over(self) -> bool:
        return self.settling.settled or bool(self.checks.ending and not any(host.alive for host in self.hosts))


def simulate(seed: int, verbose: bool = False) -> Result:
    run, check, detail = (RelayedRun if seed in RELAYED else Run)(seed, verbose), "", ""
    try:
        run.play()
    except Violation as violation:
        check, detail = violation.check, str(violation)
    except Exception:
        check, detail = "crash", traceback.format_exc()
    world = run.world
    return Result(seed, sum(run.scenario.hosts), check, detail, world.events, world.now, +world.paths, world.transcript)

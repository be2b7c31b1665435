"""Builds one simulated run from its seed, and plays it until it ends or breaks an invariant."""

import traceback
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from tests.plan.every_pipeline import some_pipeline_fits
from tests.simulation.arithmetic import HELD_OUT_SIZE
from tests.simulation.bad_host import BadHost
from tests.simulation.checks.correctness import Checks
from tests.simulation.checks.settling import SettlingCheck
from tests.simulation.checks.sides import SidesCheck
from tests.simulation.coordinator import Leader
from tests.simulation.etcd import Etcd
from tests.simulation.fault_schedule import FaultSchedule
from tests.simulation.faults import Failpoint
from tests.simulation.host import Host
from tests.simulation.network import Network
from tests.simulation.pools import POOLS, PoolChecks, pool_scenario
from tests.simulation.relayed.checks import RelayChecks
from tests.simulation.relayed.cores import Core
from tests.simulation.relayed.faults import RelayFaultSchedule
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.relayed.newcomers import NewcomerSchedule
from tests.simulation.relayed.sockets import Router
from tests.simulation.scenario import ENDLESS, EVALUATING, NEWCOMERS, RELAYED, WRONG_HOSTS, Scenario, scenario_for
from tests.simulation.spot_checks import SpotChecks
from tests.simulation.store import Storage
from tests.simulation.user import User
from tests.simulation.user_errors import UserErrors
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Violation, World
from tests.simulation.wrong_hosts import TieSchedule
from unbroken.events import Evicted
from unbroken.numerics.data_order import HeldOut


@dataclass(frozen=True)
class Result:
    seed: int
    workers: int
    check: str
    """The name of the check that failed, or an empty string."""
    detail: str
    events: int
    seconds: float
    paths: Counter[str]
    transcript: list[str]

    def __str__(self) -> str:
        return f"{self.detail or 'no violation'}\nTo see it: python -m tests.simulation --seed {self.seed}"


class Run:
    """All the processes and services of one run. `workers` and `leaders` keep the dead ones too, by name."""

    _host, _checks, _faults = Host, Checks, FaultSchedule
    launch: str | None = None
    """Only runs that take orders have one: see operated.py."""

    def __init__(self, seed: int, verbose: bool, scenario: Scenario | None = None) -> None:
        """Without a `scenario`, the seed draws one."""
        self.world = world = World(seed, verbose)
        self.scenario = scenario or scenario_for(seed, world.random)
        self.profile = self.scenario.shape.profile(self.scenario.steps)
        if seed >= EVALUATING:
            self.profile = replace(self.profile, held_out=HeldOut(HELD_OUT_SIZE, 1, every=1 + seed % 3))
        self.failpoints: list[Failpoint] = []
        self.errors, self.bad_host = UserErrors(self), BadHost(self)
        self.network = Network(world)
        self.storage, self.etcd = Storage(world, self.network), Etcd(world, self.network)
        self.user = User(self)
        self.hosts: list[Host] = []
        self.workers: dict[str, Worker] = {}
        self.leaders: dict[str, Leader] = {}
        self.checks = self._checks(self)
        self.spot_checks = SpotChecks(self, seed)
        self.faults = self._faults(self)
        self.settling, self.sides = SettlingCheck(self), SidesCheck(self)
        world.say("", str(self.scenario))
        for workers in self.scenario.hosts:
            self.add_host(workers)

    def add_host(self, workers: int, machine: str = "") -> None:
        """Without a `machine`, it has one of its own."""
        self.hosts.append(self._host(self, f"{machine}-h{len(self.hosts)}".lstrip("-"), workers))

    def note_verdict(self, watcher: Host, event: Evicted) -> None:
        """A host has evicted a worker in the coordinator's place."""
        self.world.note(watcher.name, "evicted by a host", f"{event.worker} ({event.key}): {event.reason}")
        self.checks.evicted(watcher, event)

    def play(self) -> None:
        world, faults = self.world, self.faults
        while not self.is_over():
            world.advance()
            if world.now > faults.finish_by:
                obstacle = self.settling.obstacle if self.scenario.steps == ENDLESS else "the run has not finished"
                raise Violation("liveness", f"the faults stopped long ago, and {obstacle}")

    def is_over(self) -> bool:
        return bool(self.checks.ending and self.spot_checks.have_ended()) or self.settling.settled


class RelayedRun(Run):
    """A run with relays. It goes on until every host has heard that the run has ended, and has exited."""

    _host, _checks, _faults = RelayedHost, RelayChecks, RelayFaultSchedule

    def __init__(self, seed: int, verbose: bool, scenario: Scenario | None = None) -> None:
        self.listeners: dict[str, Router] = {}
        """By address."""
        self.cores: dict[str, Core] = {}
        """By host. Only relayed/crowds.py has any. Otherwise packets and computations take no processor time."""
        super().__init__(seed, verbose, scenario)

    def is_over(self) -> bool:
        return self.settling.settled or bool(self.checks.ending and not any(host.alive for host in self.hosts))


class NewcomerRun(RelayedRun):
    _faults = NewcomerSchedule


class TieRun(Run):
    _faults = TieSchedule


class PoolRun(Run):
    _checks = PoolChecks

    def __init__(self, seed: int, verbose: bool) -> None:
        super().__init__(seed, verbose, pool_scenario(seed))
        self._keep_the_pool_large_enough()

    def _keep_the_pool_large_enough(self) -> None:
        """A lost host's replacement may be smaller. So if the hosts that remain cannot hold the model, one is added."""
        memories = [self.scenario.kind_of(host.name).memory for host in self.hosts if host.alive]
        if not some_pipeline_fits(self.profile, self.scenario.layout_config, memories):
            self.add_host(1)
        self.world.after(3 * DEADLINE, None, self._keep_the_pool_large_enough)


def simulate(seed: int, verbose: bool = False) -> Result:
    kind = NewcomerRun if seed in NEWCOMERS else RelayedRun if seed in RELAYED else Run
    kind = TieRun if seed in WRONG_HOSTS else PoolRun if seed in POOLS else kind
    run, check, detail = kind(seed, verbose), "", ""
    try:
        run.play()
    except Violation as violation:
        check, detail = violation.check, str(violation)
    except Exception:
        check, detail = "crash", traceback.format_exc()
    world, workers = run.world, sum(run.scenario.hosts)
    result = Result(seed, workers, check, detail, world.events, world.now, +world.paths, world.transcript)
    world.close()
    return result

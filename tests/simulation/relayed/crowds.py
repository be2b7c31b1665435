"""Runs of many hosts with one core each, on which the coordinator can be overrun: see cores.py.

    python -m tests.simulation.relayed.crowds --hosts 1000 --fault eighth

The coordinator's loop reads a limited number of messages in a turn, and waits for its core, as the real one does.
A starting host pays for its proof, but has no store to check.
"""

import argparse
from collections import Counter
from collections.abc import Callable
from typing import Any

from tests.simulation.arithmetic import Shape
from tests.simulation.checks.evictions import EvictionCheck
from tests.simulation.etcd import ElectionClient
from tests.simulation.relayed.coordinator import RelayedLeader
from tests.simulation.relayed.cores import MESSAGE, Core
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.run import RelayedRun
from tests.simulation.script import Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.agent.following import routes
from unbroken.comm import messages as m
from unbroken.comm.settings import FAN_IN, Cadence
from unbroken.plan.layout import LayoutConfig

_TURN, _REPORT, _FULL_REPORT, _HOST_HEARTBEAT, _SIGHTING = 0.0002, 0.00003, 0.00015, 0.00015, 0.000005
"""Seconds of the coordinator's main thread. 500 calm hosts then take 0.22 of its core, where 0.15 was measured."""
_WAKE_UP = 0.004
_ETCD_S_PATIENCE = 0.5
"""A renewal of the claim takes two round trips, and fails if they take over a second."""
_LOOK = 1.0
_STEP_SECONDS = 10.0


class _Leader(RelayedLeader):
    def __init__(self, home: RelayedHost, *arguments: Any) -> None:
        super().__init__(home, *arguments)
        self._core, self._turned_at = home.run.cores[home.name], home.world.now
        self._waiting: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        machine, renew = self.machine, self.lease.rival
        self._charge(machine, "hear", lambda _: _REPORT)
        self._charge(machine, "_hear_in_full", lambda _: _FULL_REPORT)
        self._charge(machine, "hear_host", lambda _: _HOST_HEARTBEAT)
        self._charge(machine, "_merge", lambda sightings, _: _SIGHTING * len(sightings.workers))
        self.lease.rival = lambda: renew() if self._core.queue_seconds < _ETCD_S_PATIENCE else 0

    def _charge(self, owner: object, name: str, seconds: Callable[..., float]) -> None:
        call = getattr(owner, name)

        def charged(*arguments: Any) -> Any:
            self._core.compute(self.run.computing * seconds(*arguments), name)
            return call(*arguments)

        setattr(owner, name, charged)

    def _count_workers(self) -> None:
        super()._count_workers()
        if self.machine.balancer.layout is None:
            starting = self.run.yet_to_start + sum(host.alive and not host.followed for host in self.run.hosts)
            settled = sum(host.alive and bool(host.followed) for host in self.run.hosts)
            self.dispatcher.hosts_are_starting(starting, settled)

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        if not self._waiting:
            self.world.after(_WAKE_UP, self, self._turn)
        if (call, arguments) not in self._waiting:
            self._waiting.append((call, arguments))

    def _turn(self) -> None:
        if debt := self._core.debt:
            return self.world.after(max(debt, _WAKE_UP), self, self._turn)
        waiting, self._waiting = self._waiting, []
        self._core.compute(_TURN, "turn")
        return super()._enter(lambda: [call(*arguments) for call, arguments in waiting])

    def _advance_clock(self, now: float) -> None:
        busy, self._turned_at = self.awake - self._turned_at, self.awake
        self.dispatcher.tick(now, lambda: now, busy)

    def _read(self) -> None:
        self.dispatcher.take_messages(self.world.now)
        if term := self.dispatcher.take_closed(self.world.now, self.world.now - self._woke < DEADLINE):
            self._resign(term, "resigned on waking")


class _Host(RelayedHost):
    leader_type = _Leader

    def __init__(self, run: "_Run", name: str, workers: int) -> None:
        run.cores[name] = Core(run.world, run.speed)
        super().__init__(run, name, workers)


class _Run(RelayedRun):
    _host = _Host
    speed, yet_to_start = 1.0, 0
    computing = 1.0
    """A factor on the time that a coordinator takes for each report and heartbeat."""


class Crowd(Script):
    """Two hosts without workers are there already, and the first has been elected."""

    _relayed_run = _Run
    may_be_late = False
    """For hard_faults.py: whether a late eviction is measured, and is no failure."""

    def __init__(
        self, hosts: int, seed: int = 0, speed: float = 1.0, workers: int = 1, fan_in: int = FAN_IN, quota: int = 1
    ) -> None:
        """Every core has that `speed`, and every further host so many `workers`.

        With a `quota` of micro-batches for each, the simulation is slower, but a worker can stop within a step.
        """
        shape, changes = Shape(4, False, hosts * workers * quota), {"cadence": Cadence(50), "fan_in": fan_in}
        changes["shortest_sleep"] = _STEP_SECONDS / 2 / quota
        whole = scenario((workers,) * hosts, shape, LayoutConfig(1, 1), _STEP_SECONDS, **changes)
        super().__init__(
            scenario((0, 0), shape, LayoutConfig(1, 1), time_scale=whole.time_scale, **changes), seed, True
        )
        self.run.speed, self._workers = speed, workers
        for core in self.run.cores.values():
            core.speed = speed
        self.size = hosts * workers

    @property
    def core(self) -> Core:
        """The coordinator's."""
        return self.run.cores[self.leader.host]

    @property
    def connections(self) -> int:
        """How many the coordinator has accepted so far."""
        return self.run.listeners[self.leader.name]._admitted

    def arrive(self, hosts: int, seconds: float) -> None:
        """So many hosts start now, and are ready for their proofs at random times within so many `seconds`."""
        self.run.yet_to_start += hosts
        self.wait(DEADLINE / 4)  # Real hosts are counted as soon as they start, long before their proofs.
        for _ in range(hosts):
            ready_in, place = seconds * self.world.random.random(), self.world.random.random()
            self.world.after(ready_in, None, self._prove, place, self.world.now + ready_in)

    def until_all_train(self, within: float) -> None:
        self.until(lambda: (layout := self.leader.machine.commit.laid_out) and len(layout.workers) == self.size, within)

    def lose(self, hosts: list[RelayedHost], quietly: bool = True) -> None:
        self.declare("kill_host")
        for host in hosts:
            self.run.faults.injector.touched |= {host.name}
            self.size -= len(host.workers)
            host.kill(quietly)

    def _prove(self, place: float, began: float) -> None:
        claim = ElectionClient(self.run.etcd, self.run.etcd).look().claim
        address = claim and routes.door(claim.routes, place, (self.world.now - began) / DEADLINE)
        if not (address and (door := self.run.listeners[address].sockets).owner.alive):
            return self.world.after(self.world.about(_LOOK), None, self._prove, place, began)
        # One connection for the proof and one for the call back, the messages, and the request to the store.
        door.core.shake_hands()
        door.core.shake_hands()
        return self.world.after(door.core.carry(8 * MESSAGE), None, self._join, claim.routes, address)

    def _join(self, table: m.RouteTable, door: str) -> None:
        self.run.yet_to_start -= 1
        self.run.add_host(self._workers)
        self.run.hosts[-1]._coordinator_client.try_first(table, door)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=500)
    parser.add_argument("--workers", type=int, default=1, help="on each host")
    parser.add_argument("--speed", type=float, default=1.0, help="of each core")
    parser.add_argument("--seconds", type=float, default=10.0, help="within which the hosts arrive")
    parser.add_argument("--fault", choices=("none", "early", "coordinator", "eighth", "relays", "slow"), default="none")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--lenient", action="store_true", help="go on after a false or a late eviction")
    flags = parser.parse_args()
    crowd = Crowd(flags.hosts, flags.seed, flags.speed, flags.workers)

    def tell() -> None:
        core, members = crowd.core, crowd.leader.machine.membership
        largest = ", ".join(f"{name} {seconds:.2f}" for name, seconds in core.used.most_common(3))
        print(
            f"{crowd.world.now:5.1f} s: {len(crowd.run.leaders)} elections, {len(members.live)} live,",
            f"{len(members.suspected)} suspected, {len(crowd.events(events.Evicted))} evicted,",
            f"{len(crowd.events(events.LaidOut))} layouts, {len(crowd.leader.dispatcher.relays.table.relays)} relays;",
            f"the coordinator's load {core.used.total():.2f} ({largest}), connections {crowd.connections};",
            f"the longest queue {max(one.queue_seconds for one in crowd.run.cores.values()):.2f} s",
            flush=True,
        )
        for one in crowd.run.cores.values():
            one.used.clear()
        crowd.world.after(1, None, tell)

    tell()
    try:
        _play(crowd, flags)
    finally:
        print(Counter(event.reason[:12] for event in crowd.events(events.Evicted)))
        print({path: count for path, count in crowd.world.paths.items() if "moved" in path})


def _play(crowd: Crowd, flags: argparse.Namespace) -> None:
    crowd.arrive(flags.hosts, flags.seconds)
    if flags.lenient:
        crowd.run.checks.evicted = crowd.run.checks.look_for_the_dead = crowd.run.checks.promise._judge = lambda *_: (
            None
        )
        EvictionCheck.tick = EvictionCheck.evicted = lambda *_: None
    if flags.fault == "early":
        crowd.until(lambda: len(crowd.leader.machine.membership.live) > crowd.size / 2)
        crowd.lose([crowd.leader.home])
    crowd.until_all_train(within=60)
    crowd.wait(DEADLINE)
    if flags.fault == "slow":
        crowd.run.computing = 10
    elif flags.fault == "relays":
        crowd.lose([host for host in crowd.run.hosts if host.connections.relaying])
    elif flags.fault in ("coordinator", "eighth"):
        crowd.lose(crowd.run.hosts[::8] if flags.fault == "eighth" else [crowd.leader.home])
    crowd.wait(3 * DEADLINE)


if __name__ == "__main__":
    main()

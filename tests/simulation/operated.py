"""A simulated run that takes orders. The commands, the order box, the status and the ledger are the real ones.

The classes here stand in for the parts of coordinator/server.py and agent/supervisor.py that pass orders on.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace

from tests.simulation.coordinator import STOP_TIMEOUT, Leader
from tests.simulation.host import Host
from tests.simulation.run import Run
from tests.simulation.scenario import Scenario
from tests.simulation.script import Script
from tests.simulation.store import Client
from tests.simulation.system import SimulatedSystem
from tests.simulation.world import DEADLINE, Process, Thread
from unbroken import events
from unbroken.agent.joining import last_stop
from unbroken.agent.joining.beacon import Beacon
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.records.orders import OrderBox
from unbroken.checkpoint.records.run import Status, read_written_status
from unbroken.checkpoint.records.status_writer import StatusWriter
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.comm.shared_flags import PROTOCOL
from unbroken.coordinator.dispatcher import CHECK_SECONDS
from unbroken.coordinator.effects import Effect, Emit
from unbroken.coordinator.orders import Orders
from unbroken.coordinator.status import describe
from unbroken.errors import UnbrokenError
from unbroken.observe.operating import LiveRun

LAUNCH, KEY = "launch", b"key"


class OperatedLeader(Leader):
    def start(self) -> None:
        object.__setattr__(self.machine.config, "agent", self.host)
        self.orders, self._store = Orders(self.machine), Client(self.run.storage, self)
        self._ledger = Ledger(self._store, LAUNCH)
        self._status_writer, self._has_inherited = StatusWriter(self._ledger, lambda: self.world.now), False
        self.world.after(CHECK_SECONDS / 2, self, self._read_orders)
        super().start()

    def retire(self) -> None:
        super().retire()
        self.machine.stop.closing = not self.lease.replaceable

    @property
    def _is_last(self) -> bool:
        return self.machine.stop.closing or not self.machine.membership.live or self.orders.have_ended_the_run

    def _has_closed(self) -> bool:
        with suppress(StoreError):
            return self._ledger.read().has_closed(LAUNCH)
        return False

    def _read_orders(self) -> None:
        self.world.after(CHECK_SECONDS, self, self._read_orders)
        if self._has_closed():
            return self._resign(0, "resigned for a stop")
        with suppress(StoreError):
            self._enter(self._obey, OrderBox(self._store, LAUNCH, KEY).read())
        self._write_status()
        return None

    def _obey(self, standing: dict[str, Any]) -> None:
        size = sum(not host.has_left for host in self.run.hosts)
        for name, why in self.orders.review(standing, self._hosts, size).items():
            if self.run.network.reaches(self, host := self._hosts[name][0]):
                self.world.after(self.world.about(0.01), host, host.leave, why)
        if self.orders.have_ended_the_run and self.host not in self._hosts:
            self._exit_at = min(self._exit_at, self.world.now)

    def _write_status(self, stopped: bool = False) -> bool:
        with suppress(StoreError):
            if not self._has_inherited and (last := read_written_status(self._store)):
                self.orders.inherit(last)
            self._has_inherited = True
            if self.alive and (stopped or not self.storage_thread.closing):
                self._status_writer.write(self._status(stopped))
                return True
        return False

    def _status(self, stopped: bool) -> Status:
        status = describe(self.machine, self.world.now, m.RouteTable(), "", stopped)
        hosts = {*self._hosts, *map(m.host_of, self.machine.membership.live)}
        status = replace(status, launch=LAUNCH, hosts=tuple(sorted(hosts)), deadline=DEADLINE)
        return self.orders.added_to(status)

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        if self.world.now - self._last > CHECK_SECONDS and self._has_closed():
            return self._resign(0, "resigned for a stop")
        return super()._enter(call, *arguments)

    def _answer(self, host: Any, heartbeat: m.HostHeartbeat) -> None:
        self.orders.hear_host(replace(heartbeat, shown=host.shown, has_left=host.has_left))
        if host.has_left and host.name in self.orders.drained:
            host.may_exit |= self._write_status()
        super()._answer(host, heartbeat)

    def _carry_out(self, effect: Effect) -> None:
        if isinstance(effect, Emit) and isinstance(effect.event, events.Stepped):
            for host, _, _ in self._hosts.values():
                if host.running and self.run.network.reaches(self, host):
                    host.shown = max(host.shown, effect.event.step)
        super()._carry_out(effect)

    def _may_exit(self) -> bool:
        is_early = self.world.now < self._exit_at + DEADLINE
        awaits_word = not self.orders.drained.isdisjoint(self._hosts.keys() - {self.host})
        return super()._may_exit() and not (is_early and self._is_last and awaits_word)

    def _close(self) -> None:
        self._write_status(stopped=self._is_last)
        super()._close()


class OperatedHost(Host):
    _leader = OperatedLeader

    def __init__(self, run: Run, name: str, workers: int) -> None:
        super().__init__(run, name, workers)
        self.shown, self.has_left, self.may_exit = 0, False, False
        self._must_leave: m.Leave | None = None
        self._left_at, self._beacon = 0.0, Beacon(Client(run.storage, self), LAUNCH)
        self.world.after(self.world.about(DEADLINE), self, self._watch_the_ledger)

    def leave(self, why: m.Leave) -> None:
        self._must_leave = why
        if self.stopping_since is None:
            self.stop()

    def _look(self) -> LedgerState:
        with suppress(StoreError):
            return ledger.read(Client(self.run.storage, self))
        return LedgerState()

    def _watch_the_ledger(self) -> None:
        """As `LaunchWatch` does."""
        self.world.after(CHECK_SECONDS if self.leaders else DEADLINE, self, self._watch_the_ledger)
        if (self.leaders or not self._reaches_the_coordinator()) and (state := self._look()).stop:
            self.leave("stop")
            if state.has_closed(LAUNCH):
                self._retire()

    def _try_the_store(self, now: float, silence: float) -> None:
        if silence > CHECK_SECONDS:
            self._beacon.signal()
        super()._try_the_store(now, silence)

    def _tend(self, slot: Any) -> None:
        if self.stopping_since is None:  # A host that stops kills no holder of unsaved steps for a hung call.
            super()._tend(slot)

    def _elect(self, revision: int, vacancy: float) -> None:
        if not self._look().has_closed(LAUNCH):
            super()._elect(revision, vacancy)

    def _tick(self) -> None:
        if not self.has_left:
            return super()._tick()
        if self.may_exit or self._must_leave != "drain" or self.awake - self._left_at > 2 * DEADLINE:
            return super()._retire()
        self.listen()
        return self.world.after(0.05, self, self._tick)

    def _retire(self) -> None:
        """A real host waits for its workers as long as they may hold state."""
        is_in_time = self.awake - self.stopping_since < STOP_TIMEOUT
        if self.workers and is_in_time and not self._look().has_closed(LAUNCH):
            self.world.after(DEADLINE / 10, self, self._tick)
        elif not self.has_left:
            for worker in self.workers:
                worker.kill()
            self.has_left, self.may_stand, self._left_at = True, False, self.awake
            self.world.after(0, self, self._tick)


class OperatedRun(Run):
    _host, launch = OperatedHost, LAUNCH

    def __init__(self, seed: int, verbose: bool, scenario: Scenario | None = None) -> None:
        super().__init__(seed, verbose, scenario)
        Ledger(self.storage.files).append(
            Launch(LAUNCH, 0.0, "", job=f"(protocol {PROTOCOL})", steps=self.scenario.steps)
        )


@dataclass
class Command:
    """One `unbroken save`, `stop` or `drain`."""

    present: int
    """The highest step that a host had shown when it began."""
    status: int | None = None
    result: Any = None
    notes: list[str] = field(default_factory=list)
    """Its standard error."""


class OperatedScript(Script):
    _run = OperatedRun

    @property
    def ledger(self) -> LedgerState:
        return ledger.read(self.run.storage.files)

    def order(self, give: Callable[[LiveRun], object], key: bytes = KEY) -> Command:
        """Starts the command on a machine of its own."""
        operator = Process(self.world, "operator", "operator")
        command = Command(max(host.shown for host in self.run.hosts))
        store, system = Client(self.run.storage, operator), SimulatedSystem(operator)

        def work() -> None:
            try:
                command.result = give(LiveRun("", store, lambda _: key, self._diagnose, command.notes.append, system))
                command.status = 0
            except UnbrokenError as error:
                command.notes.append(str(error))
                command.status = error.status

        Thread(operator, work)
        return command

    def start_host(self, workers: int, seconds: float) -> None:
        """Its checks take so many `seconds`."""
        began = time.time()

        def enter() -> None:
            with suppress(last_stop.WasStopped):
                last_stop.obey(self.ledger, began, None)
                self.run.add_host(workers)

        self.world.after(seconds, None, enter)

    def _diagnose(self) -> Any:
        """A frozen coordinator still has its port, and hosts that lack the store still have a claim in etcd."""
        is_live = any(host.running for host in self.run.hosts) or any(one.alive for one in self.run.leaders.values())
        return SimpleNamespace(state="unknown" if is_live else "dead", live=is_live, detail="")

"""A stand-in for coordinator/server.py that also runs the real `Dispatcher`, with its connections and relays."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from tests.simulation.coordinator import Leader
from tests.simulation.relayed.sockets import Sockets
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken.comm import messages as m
from unbroken.comm.sockets import encode
from unbroken.coordinator.dispatcher import Dispatcher
from unbroken.coordinator.effects import Effect, Emit
from unbroken.coordinator.election import Candidacy, Elected, Resigned

if TYPE_CHECKING:
    from tests.simulation.relayed.host import RelayedHost

_POLL = DEADLINE / 100
_BATCH = 256


class RelayedLeader(Leader):
    def __init__(
        self, home: "RelayedHost", generation: int, candidacy: Candidacy, tell: Callable[[bytes], None]
    ) -> None:
        super().__init__(home.run, home, generation, candidacy)
        self._tell = tell
        self._sockets = Sockets(home.run, self, lambda: self._enter(self._read))
        self.dispatcher = Dispatcher(candidacy, self.machine, self.lease, self._sockets.listen(self.name), self.name)
        self._hear, self.machine.hear = self.machine.hear, self.hear

    def start(self) -> None:
        self._tell(encode(Elected(self.machine.config.generation, self.name)))
        super().start()
        self._poll()

    def hear(self, report: m.Report) -> None:
        self.eviction_check.answered(report)
        self._hear(report)
        self.eviction_check.heard(report, self.world.now - self.run.workers[report.peer.id].reported_at[report.serial])

    def kill(self, quietly: bool = False) -> None:
        if self.alive:
            self._sockets.close(quietly)
        super().kill()

    def retire(self) -> None:
        super().retire()
        self.machine.stop.closing = False
        if self.machine.ended:
            self._exit_at = self.world.now

    def _may_exit(self) -> bool:
        waited = self.world.now - self._exit_at
        if self.machine.ended:
            return waited >= 0 and self.dispatcher.subscribers.has_been_told(waited)
        return super()._may_exit()

    def _poll(self) -> None:
        self._sockets.notify()
        self.lease.hosts, self.lease.routes = self.dispatcher.subscribers.size, self.dispatcher.relays.table
        self.run.checks.look_for_the_dead(self)
        if not self.storage_thread.closing and self._may_exit():
            self._close()
        self.world.after(_POLL, self, self._poll)

    def _count_workers(self) -> None:
        self.dispatcher.check_connections(self.world.now)

    def _tell_hosts(self) -> None:
        pass  # The dispatcher does.

    def _read(self) -> None:
        self.dispatcher.take_messages(self.world.now, _BATCH)
        if term := self.dispatcher.take_closed(self.world.now, self.world.now - self._woke < DEADLINE):
            self._resign(term, "resigned on waking")

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        super()._enter(call, *arguments)
        if self.alive and not self.storage_thread.closing:
            self.dispatcher.flush(self.world.now, at_once=self._exit_at < float("inf"))

    def _carry_out(self, effect: Effect) -> None:
        super()._carry_out(effect)
        if isinstance(effect, Emit) and self.alive:
            self.dispatcher.subscribers.publish(effect.event)
            if self.machine.ended:
                self.dispatcher.tell_hosts(self.world.now, at_once=True)

    def _command(self, worker: Worker, message: m.ToWorker) -> None:
        self.dispatcher.command(worker.name, message, self.world.now)

    def _resign(self, term: int, why: str) -> None:
        self._tell(encode(Resigned(m.first_generation(term, 0))))
        super()._resign(term, why)

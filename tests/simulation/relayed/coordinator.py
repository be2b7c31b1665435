"""coordinator/shell.py, around the real `Reception`, and so its `Switchboard`, `Packer`, `Audience` and `Relays`."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from tests.simulation.coordinator import Leader
from tests.simulation.relayed.sockets import Sockets
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken.coordinator.effects import Effect, Emit
from unbroken.coordinator.election import Candidacy, Claim
from unbroken.coordinator.reception import Reception
from unbroken.wire import messages as m
from unbroken.wire.sockets import encode

if TYPE_CHECKING:
    from tests.simulation.relayed.host import RelayedHost

_POLL = DEADLINE / 100
_BATCH = 256


class RelayedLeader(Leader):
    def __init__(
        self, home: "RelayedHost", generation: int, candidacy: Candidacy, tell: Callable[[bytes], None]
    ) -> None:
        super().__init__(home.run, home, generation, candidacy.vacancy)
        self._tell = tell
        self._sockets = Sockets(home.run, self, lambda: self._enter(self._read))
        self.reception = Reception(candidacy, self.machine, self.tenure, self._sockets.listen(self.name), self.name)
        self._hear, self.machine.hear = self.machine.hear, self.hear

    def start(self) -> None:
        self._tell(encode(Claim(self.machine.charter.generation, self.name)))
        super().start()
        self._poll()

    def hear(self, report: m.Report) -> None:
        self.vigil.answered(report)
        self._hear(report)
        self.vigil.heard(report, self.world.now - self.run.workers[report.peer.id].reported_at[report.serial])

    def kill(self, quietly: bool = False) -> None:
        if self.alive:
            self._sockets.close(quietly)
        super().kill()

    def retire(self) -> None:
        super().retire()
        self.machine.closing = False
        if self.machine.ended:
            self._leave_at = self.world.now

    def _may_leave(self) -> bool:
        waited = self.world.now - self._leave_at
        if self.machine.ended:
            return waited >= 0 and self.reception.audience.has_been_told(waited)
        return super()._may_leave()

    def _poll(self) -> None:
        self._sockets.stir()
        self.tenure.hosts = self.reception.audience.size
        self.run.checks.look_for_the_dead(self)
        if not self.clerk.closing and self._may_leave():
            self.clerk.close()
        self.world.after(_POLL, self, self._poll)

    def _count_workers(self) -> None:
        self.reception.call_roll(self.world.now)

    def _read(self) -> None:
        self.reception.take_messages(self.world.now, _BATCH)
        if term := self.reception.take_hang_ups(self.world.now, self.world.now - self._woke < DEADLINE):
            self._resign(term, "resigned on waking")

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        super()._enter(call, *arguments)
        if self.alive and not self.clerk.closing:
            self.reception.flush(self.world.now, at_once=self._leave_at < float("inf"))

    def _carry_out(self, effect: Effect) -> None:
        super()._carry_out(effect)
        if isinstance(effect, Emit) and self.alive:
            self.reception.audience.publish(effect.event)
            if self.machine.ended:
                self.reception.audience.flush(self.world.now, at_once=True)

    def _order(self, worker: Worker, message: m.ToWorker) -> None:
        self.reception.order(worker.name, message, self.world.now)

    def _resign(self, term: int, why: str) -> None:
        self._tell(encode(Claim(m.first_generation(term, 0), address="")))
        super()._resign(term, why)

"""coordinator/shell.py, around the real `Coordinator` and `Tenure`."""

from collections.abc import Callable
from functools import cache, lru_cache
from typing import TYPE_CHECKING, Any

from tests.simulation.clerk import Clerk
from tests.simulation.etcd import Ballot
from tests.simulation.symbols import Shape
from tests.simulation.transcript import describe
from tests.simulation.vigil import Vigil
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process
from unbroken import events
from unbroken.coordinator.effects import Effect, Emit, FindSave, Resign, Seal, Send, Tidy
from unbroken.coordinator.election import Claim
from unbroken.coordinator.machine import Charter, Coordinator
from unbroken.coordinator.tenure import Tenure
from unbroken.plan.planner import Planner
from unbroken.plan.wishes import Wishes
from unbroken.wire import messages as m

if TYPE_CHECKING:
    from tests.simulation.host import Host
    from tests.simulation.run import Run

_TICK = DEADLINE / 20
_ECHO = 0.05 * DEADLINE
_LINGER = 0.3
STOP_TIMEOUT = 60.0


@cache
def _planner(shape: Shape, wishes: Wishes) -> Planner:
    """The real one, shared by all runs so that its searches are not most of their time."""
    planner = Planner(shape.facts(1), wishes)
    best = lru_cache(maxsize=2000)(planner._best)
    planner._best = lambda workers, previous, hurry: best(tuple(workers), previous, hurry)
    return planner


class Leader(Process):
    """A coordinator's process."""

    def __init__(self, run: "Run", home: "Host", generation: int, vacancy: float) -> None:
        super().__init__(run.world, f"c{len(run.leaders)}", home.name)
        scenario, process = run.scenario, events.Process(home.name, len(run.leaders))
        self.run, self.home = run, home
        terms = (scenario.wishes, scenario.cadence, DEADLINE, scenario.memory, generation, process)
        last = None if home.followed else next(reversed(run.leaders.values()), None)  # It wrote the status.
        speeds = last.machine.placement.host_speeds() if last else {}
        self.world.paths["start from remembered speeds"] += bool(speeds)
        self.machine = Coordinator(Charter(run.facts, *terms, settle=0.5, vacancy=vacancy, speeds=speeds))
        self.machine.placement.planner = _planner(scenario.shape, scenario.wishes)
        self.tenure = Tenure(Ballot(run.etcd, self), Claim(generation, self.name), DEADLINE)
        self.vigil = Vigil(self)
        self.clerk = Clerk(self)
        self._hosts: dict[str, tuple[Host, int, float]] = {}
        self._last = self._renew_at = self._woke = self.world.now
        self._ticks = 0
        self._leave_at = float("inf")

    def start(self) -> None:
        self.world.note(self.name, "election", f"on {self.host}, term {m.term_of(self.machine.charter.generation)}")
        self._tick()

    def post(self, call: Callable[..., None], *arguments: Any) -> None:
        self.world.after(0, self, self._enter, call, *arguments)

    def hear(self, report: m.Report, in_touch_at: float) -> None:
        self.vigil.answered(report)
        self._enter(self.machine.hear, report)
        self.vigil.heard(report, self.world.now - in_touch_at - report.deaf)  # An idle line is no sign of a cut.
        if report.deaf > _ECHO and self.alive and not self.clerk.closing:
            self._order(self.run.workers[report.peer.id], m.Ping())

    def hang_up(self, worker: Worker, farewell: m.Farewell | None = None) -> None:
        """A farewell comes over the same connection, and so before its end."""
        if self.run.network.connects(worker, self):
            call = (self.machine.farewell, farewell) if farewell else (self._closed, worker.name)
            self.world.after(self.world.about(0.01), self, self._enter, *call)

    def watched_by(self, host: "Host", workers: int) -> None:
        known = self._hosts.get(host.name)
        self._hosts[host.name] = (host, workers, self.awake)
        if known is None or known[1] != workers:
            self.post(self._count_workers)

    def kill(self, quietly: bool = False) -> None:
        if self.alive and not quietly:
            self._stir_hosts()
        super().kill()

    def thaw(self) -> None:
        super().thaw()
        self._stir_hosts()  # Their heartbeats have piled up, and are answered now.

    def retire(self) -> None:
        self._leave_at = self.world.now + _LINGER
        self.machine.closing = self.world.chance(0.3)  # As under `run`, whose etcd ends with it.
        self.world.after(STOP_TIMEOUT, None, self.kill)

    def _stir_hosts(self) -> None:
        for host, _, _ in self._hosts.values():
            self.world.after(self.world.about(0.01), host, host.listen)

    def _closed(self, worker: str) -> None:
        if term := self.tenure.explains(
            self.world.now - self._woke < DEADLINE, self.machine.roster.out_of_touch([worker])
        ):
            return self._resign(term, "resigned on waking")
        return self.machine.closed([worker])

    def _count_workers(self) -> None:
        self._hosts = {name: h for name, h in self._hosts.items() if h[0].alive and self.awake - h[2] < 2 * DEADLINE}
        self.machine.expect(sum(workers for _, workers, _ in self._hosts.values()))

    def _tick(self) -> None:
        self._ticks += 1
        self._enter(self._count_workers if self._ticks % 4 == 0 else lambda: None)
        if not self.alive:
            return None
        self.vigil.tick()
        self.tenure.weak, self.tenure.yielding = self.machine.weak, self.machine.roster.losing_touch()
        if self.world.now >= self._renew_at:
            self._renew_at = self.world.now + 0.99 * self.tenure.pause
            if term := self.tenure.rival():
                return self._resign(term, "resigned for a claim in etcd")
        if self._may_leave():
            return self.clerk.close()
        return self.world.after(_TICK, self, self._tick)

    def _may_leave(self) -> bool:
        return self.world.now > self._leave_at and not self.machine.roster.leaving and not self.machine.owes_save()

    def _enter(self, call: Callable[..., None], *arguments: Any) -> None:
        now = self.world.now
        if self.clerk.closing:
            return None
        if now - self._last > DEADLINE / 2 and (term := self.tenure.rival()):
            return self._resign(term, "resigned on waking")
        self._woke, self._last = now if now - self._last > 0.06 * DEADLINE else self._woke, now
        if now - self._woke > DEADLINE:
            self.tenure.lapsed = False
        if self.tenure.contested:
            self.machine.absentees.allow_for_a_rival()
        self.machine.tick(now + self.skew, now)
        self.vigil.look_aside()
        call(*arguments)
        for effect in self.machine.effects():
            if self.alive:
                self._carry_out(effect)
        return None

    def _carry_out(self, effect: Effect) -> None:
        run = self.run
        if self.world.verbose:
            self.world.say(self.name, describe(effect))
        run.checks.effect(self, effect)
        match effect:
            case Send():
                self.vigil.sent(effect)
                for worker in map(run.workers.__getitem__, effect.workers):
                    self._order(worker, effect.message)
                    run.faults.sent(self, effect)
                    if not self.alive:
                        return
            case Emit():
                self.clerk.record(effect.event)
            case FindSave() | Seal():
                self.clerk.take_on(effect)
            case Tidy():
                self.clerk.tidy(effect)
            case Resign(unfit=True) if not self.tenure.replaceable:
                self.world.note(self.name, "stayed for want of etcd")
            case Resign(unfit=True):
                self.home.abstain()
                self._resign(effect.term, "resigned for want of the store")
            case Resign():
                self._resign(effect.term, "resigned for a worker's generation")
        run.faults.saw(self, effect)

    def _order(self, worker: Worker, message: m.ToWorker) -> None:
        stamp = m.Stamp(self.machine.charter.generation, self.machine.roster.now)
        self.run.network.send(self, worker, worker.take_stamped, self, message, stamp, self.world.now)

    def _resign(self, term: int, why: str) -> None:
        self.world.note(self.name, why)
        self.home.term = max(self.home.term, term)
        self.tenure.give_up()
        self.kill()

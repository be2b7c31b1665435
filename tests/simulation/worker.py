"""worker/shell.py, around the real `Member`."""

from collections import deque
from typing import TYPE_CHECKING

from msgspec.structs import replace

from tests.simulation.mail import Mail
from tests.simulation.scenario import WITNESSED
from tests.simulation.trainer import Trainer
from tests.simulation.transcript import describe
from tests.simulation.world import DEADLINE, Activity, Process, Thread
from tests.simulation.writer import Writer
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.clock import Stopwatch
from unbroken.worker.member import Member, Task

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_PING = DEADLINE / 10
_OVERRUN = 0.97 * DEADLINE


class Worker(Process):
    def __init__(self, run: "Run", name: str, host: str) -> None:
        super().__init__(run.world, name, host)
        self.run = run
        self.member = Member(m.Peer(name, host, 0, name, run.scenario.memory))
        self.line: Leader | None = None
        self.mail = Mail(self)
        self.clock = Stopwatch(DEADLINE)
        self.repairs = not self.world.chance(run.scenario.forgetful)
        self.misses_orders = False
        self.speed = self.mood = 1.0
        """Faults set the one, and a restless scenario the other."""
        self.partner = ""
        """Whom it had to do with at the last moment that it reached."""
        self.lag = 0.0
        """What each lesson takes it as a pupil, on top of the usual."""
        self.hang = 0.0
        """How long its next call into the user's code takes."""
        self.hung_since: float | None = None
        self.trainer = Trainer(self)
        self.trainer.misbuilds = run.scenario.kinds is WITNESSED and name == "h0-0-0" and self.world.chance(0.3)
        self.writer = Writer(self, run.storage, self._wrote)
        self.training = Thread(self, self._train())
        self._tasks: deque[Task] = deque()
        self._stuck = ""
        self._heard = self._ping_at = 0.0
        self._stamp: m.Stamp | None = None
        self._newest_word = 0.0
        """When the latest message that has reached us was sent. Old ones may trickle in long after a cut."""
        self.world.after(self.world.about(_PING / 4), self, self._beat)

    def follow(self, leader: "Leader | None") -> None:
        if self.line is not None and self.line is not leader:
            self.line.hang_up(self, leader and m.Farewell(self.name, leader.machine.charter.generation))
        self.line, self._stamp = leader, self._stamp if leader is self.line else None
        self.report()

    def leave(self) -> None:
        self.member.leaving = True
        self.report()

    def kill(self, quietly: bool = False) -> None:
        if self.alive and not quietly:
            self.follow(None)
        super().kill()

    def take_stamped(self, sender: "Leader", message: m.ToWorker, stamp: m.Stamp, sent: float) -> None:
        """Really only a `Ping` has a stamp, and more of them are sent for that. The runs with relays have those."""
        if sender is self.line:
            self._stamp, self._newest_word = max(stamp, self._stamp or stamp), max(sent, self._newest_word)
        self.take(sender, message)

    def take(self, sender: "Leader", message: m.ToWorker) -> None:
        """An order gets through even from a coordinator that we have left, which a real socket would not allow."""
        if sender is self.line:
            self._heard = self._now()
        if isinstance(message, m.Order) and self.misses_orders:
            return
        if isinstance(message, m.Order):
            before, tasks = self.member.turn, self.member.obey(message)
            self.run.checks.obeyed(self.name, before, message, self.member.turn)
            self.mail.begin(self.member.turn.generation)
            self._tasks += tasks
            self.training.wake()
            if not tasks and message.turn == self.member.turn:
                self.report()
        elif sender is self.line and isinstance(message, m.Resend):
            self.report()
        elif isinstance(message, m.Permit):
            self.writer.permit(message)
        elif sender is self.line and isinstance(message, m.Probe):
            self.mail.probed = [self.run.workers[peer] for peer in message.peers]
        elif sender is self.line and isinstance(message, m.Dismiss):
            self.world.note(self.name, "worker dismissed")
            self.kill()

    def report(self) -> None:
        if self.line is not None:
            report = replace(self._report(), stamp=self._stamp)
            self.run.network.send(self, self.line, self.line.hear, report, self._newest_word)

    # For the trainer.

    def call(self) -> Activity[None]:
        seconds, self.hang, self.hung_since = self.hang, 0.0, self.awake
        self.world.note(self.name, "call hung", f"for {seconds:.1f} s")
        yield seconds
        self.hung_since = None

    def reach(self, moment: str, partner: str = "") -> Activity[None]:
        """Springs a fault that lies in wait for this moment."""
        self.partner = partner
        for trap in self.run.traps:
            if trap.moment == moment and trap.victim in (None, self) and self.world.chance(0.4):
                self.run.traps.remove(trap)
                self.world.note(self.name, f"struck in: {moment}")
                trap.spring(self)
                yield 0.0
                return

    def _train(self) -> Activity[None]:
        while True:
            while not self._tasks:
                yield None
            task = self._tasks.popleft()
            outcome = yield from self.trainer.perform(task)
            if self.world.verbose:
                self.world.say(self.name, f"{describe(task)}: {describe(outcome)}")
            self.member.finished(task, outcome)
            self.report()

    def _wrote(self, writing: m.Writing) -> None:
        # As in the real shell, this comes after the outcome of the task that is under way.
        self.world.after(0, self, lambda: (self.member.wrote(writing), self.report()))

    def _beat(self) -> None:
        self.world.after(timings.heartbeat(DEADLINE, self._crowd()), self, self._beat)
        if (now := self._now()) >= self._ping_at:
            self._ping_at = now + 0.99 * _PING
            self.mail.ping(now)
            self.training.wake()
        self._stuck = "a layer" if self.hung_since is not None and self.awake - self.hung_since > _OVERRUN else ""
        if self.mail.lost:
            self.member.trouble(m.Problem("broken", "a message was lost", self.mail.generation))
        self.report()

    def _report(self) -> m.Report:
        deaf, hears = self._now() - self._heard, self.mail.hears() if self.member.is_witness else ()
        return self.member.report(self.mail.unheard, self.mail.reached, self._stuck, deaf, hears)

    def _crowd(self) -> int:
        return m.size_of(self.member.layout)

    def _now(self) -> float:
        return self.clock.advance(self.world.now + self.skew)

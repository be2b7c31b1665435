"""worker/shell.py and the pings of worker/mail.py, around the real `Member`."""

from collections import deque
from collections.abc import Iterable
from typing import TYPE_CHECKING

from tests.simulation.symbols import State
from tests.simulation.trainer import Trainer
from tests.simulation.transcript import describe
from tests.simulation.world import DEADLINE, Activity, Process, Thread
from tests.simulation.writer import Writer
from unbroken.wire import messages as m
from unbroken.wire.clock import Stopwatch
from unbroken.worker.member import Member, Task

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

MEMORY = 1 << 30
_BEAT = DEADLINE / 10
_UNHEARD = 0.6 * DEADLINE
_OVERRUN = 0.97 * DEADLINE


class Worker(Process):
    def __init__(self, run: "Run", name: str, host: str) -> None:
        super().__init__(run.world, name, host)
        self.run = run
        self.member = Member(m.Peer(name, host, 0, name, MEMORY))
        self.line: Leader | None = None
        self.generation = 0
        self.letters: dict[str, State] = {}
        self.lost_letter = False
        self.hang = 0.0
        """How long its next call into the user's code takes."""
        self.hung_since: float | None = None
        self.trainer = Trainer(self)
        self.writer = Writer(self, run.storage, self._wrote)
        self.training = Thread(self, self._train())
        self._tasks: deque[Task] = deque()
        self._clock = Stopwatch(DEADLINE)
        self.peers: list[Worker] = []
        self._probed: list[Worker] = []
        self._heard: dict[str, float] = {}
        self._unheard: tuple[str, ...] = ()
        self._reached: tuple[str, ...] = ()
        self._stuck = ""
        self.world.after(self.world.about(_BEAT), self, self._beat)

    def follow(self, leader: "Leader | None") -> None:
        if self.line is not None and self.line is not leader:
            self.line.hang_up(self)
        self.line = leader
        self.report()

    def leave(self) -> None:
        self.member.leaving = True
        self.report()

    def kill(self, quietly: bool = False) -> None:
        if self.alive and not quietly:
            self.follow(None)
        super().kill()

    def take(self, sender: "Leader", message: m.ToWorker) -> None:
        """An order gets through even from a coordinator that we have left, which a real socket would not allow."""
        if isinstance(message, m.Order):
            before, tasks = self.member.turn, self.member.obey(message)
            self.run.checks.obeyed(self.name, before, message, self.member.turn)
            if self.generation != self.member.turn.generation:
                self.generation, self.letters, self.lost_letter = self.member.turn.generation, {}, False
            self._tasks += tasks
            self.training.wake()
            if not tasks and message.turn == self.member.turn:
                self.report()
        elif sender is self.line and isinstance(message, m.Probe):
            self._probed = [self.run.workers[peer] for peer in message.peers]
        elif sender is self.line and isinstance(message, m.Dismiss):
            self.world.note(self.name, "worker dismissed")
            self.kill()

    def report(self) -> None:
        if self.line is not None:
            report = self.member.report(self._unheard, self._reached, self._stuck)
            self.run.network.send(self, self.line, self.line.hear, report)

    # For the trainer.

    def watch(self, peers: Iterable[str]) -> None:
        now, known = self._clock.now, {peer.name for peer in self.peers}
        for peer in peers:
            self._heard[peer] = max(self._heard[peer] if peer in known else now, now - _UNHEARD / 2)
        self.peers, self._probed = [self.run.workers[peer] for peer in sorted(peers)], []
        self._unheard = self._reached = ()

    def in_touch(self) -> bool:
        network = self.run.network
        return not self.lost_letter and (not network.cuts or all(network.reaches(p, self) for p in self.peers))

    def receive(self, generation: int, part: str, state: State) -> None:
        if generation == self.generation:
            self.letters[part] = state
            self.training.wake()

    def call(self, generation: int) -> Activity[None]:
        if self.hang:
            seconds, self.hang, self.hung_since = self.hang, 0.0, self.awake
            self.world.note(self.name, "call hung", f"for {seconds:.1f} s")
            yield seconds
            self.hung_since = None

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
        self.world.after(_BEAT, self, self._beat)
        now, heard, network = self._clock.advance(self.world.now + self.skew), self._heard, self.run.network
        for peer in self.peers + self._probed:
            if peer.running and (not network.cuts or self._is_pinged_by(peer)):
                heard[peer.name] = now
        self._unheard = tuple([peer.name for peer in self.peers if now - heard[peer.name] >= _UNHEARD])
        self._reached = tuple([p.name for p in self._probed if now - heard.get(p.name, -DEADLINE) < _UNHEARD / 2])
        self._stuck = "a layer" if self.hung_since is not None and self.awake - self.hung_since > _OVERRUN else ""
        if self.lost_letter:
            self.member.trouble(m.Problem("broken", "a message was lost", self.generation))
        self.training.wake()
        self.report()

    def _is_pinged_by(self, peer: "Worker") -> bool:
        reaches = self.run.network.reaches
        return reaches(peer, self) and (self in peer.peers or self in peer._probed or reaches(self, peer))

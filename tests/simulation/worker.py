"""A stand-in for the threads of worker/process.py. They run the real `WorkerProtocol` and the real `Trainer`."""

from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.scenario import WITNESSED
from tests.simulation.store import WorkerClient
from tests.simulation.system import SimulatedSystem
from tests.simulation.transcript import describe
from tests.simulation.transport import Transport
from tests.simulation.world import DEADLINE, Process, Thread
from unbroken.checkpoint import emergency
from unbroken.checkpoint.held_shards import Part
from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.timings import Stopwatch
from unbroken.worker.emergency import EmergencyWriter
from unbroken.worker.protocol import Task, WorkerProtocol
from unbroken.worker.state_access import StateAccess

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_PING = DEADLINE / 10
_FETCH = 0.1
OVERRUN = 0.97 * DEADLINE


class Worker(Process):
    """A worker's process. `line` is the coordinator that it is connected to."""

    def __init__(self, run: "Run", name: str, host: str) -> None:
        super().__init__(run.world, name, host)
        self.run = run
        self.kind = run.scenario.kind_of(host)
        peer = m.Peer(name, host, 0, name, self.kind.memory, rack=self.kind.rack, site=self.kind.site)
        self.protocol = WorkerProtocol(peer, takes_head_starts=True)
        self.line: Leader | None = None
        self.tell_host_of_death: Callable[[], None] = lambda: None
        self.transport = Transport(self)
        self.clock = Stopwatch(DEADLINE)
        self.misses_commands = self.crashed = self.dismissed = False
        self.speed, self.speed_factor = 1.0, self.kind.speed
        """Faults set `speed`, and a scenario with varying speeds sets `speed_factor`."""
        self.partner = ""
        """The other worker that was involved at the last failpoint that this one reached."""
        self.catch_up_delay = 0.0
        """The extra seconds that it takes, as a learner, for each snapshot or update."""
        self.hang = 0.0
        """The seconds for which its next pass hangs."""
        self.hung_since: float | None = None
        self.trainer = InstrumentedTrainer(self)
        self.trainer.misbuilds = run.scenario.kinds is WITNESSED and name == "h0-0-0" and self.world.chance(0.3)
        self._access = StateAccess()
        identity = emergency.Run("", run.launch, frozenset(run.profile.layer_states()), run.profile.aliases)
        store, system = WorkerClient(run.storage, self), SimulatedSystem(self)
        self._emergency = EmergencyWriter(store, identity, self.trainer, self._access, self._found_decision, system)
        self.training = Thread(self, self._train)
        self._tasks: deque[Task] = deque()
        self._stuck = ""
        self._heard = self._ping_at = self._made_report_at = self._ticked_at = 0.0
        self._stamp: m.Stamp | None = None
        self._newest_sent_at = 0.0
        """When the newest message that has arrived was sent. Old messages may trickle in long after a cut."""
        self.world.after(self.world.about(_PING / 4), self, self._heartbeat)

    @property
    def silence(self) -> float:
        """What its host sees: the seconds since its network thread ran. On waking, that thread reports at once."""
        return 0.0 if self.running else self.world.now - self._ticked_at

    def freeze(self) -> None:
        if self.running and (self.world.now > self.thawed_at or self._made_report_at == self.world.now):
            self._ticked_at = self.world.now
        super().freeze()

    def follow(self, leader: "Leader | None") -> None:
        if self.line is not None and self.line is not leader:
            self.line.hang_up(self, leader and m.Disconnect(self.name, leader.machine.config.generation))
        self.line, self._stamp = leader, self._stamp if leader is self.line else None
        self.report()

    def leave(self) -> None:
        self.protocol.leaving = True
        self.report()

    def kill(self, quietly: bool = False) -> None:
        if self.alive and not quietly:
            self.follow(None)
            self.tell_host_of_death()
        super().kill()

    def take_stamped(self, sender: "Leader", message: m.ToWorker, stamp: m.Stamp, sent: float) -> None:
        """Here every message has a stamp. In the real system, and with relays, extra `Ping` messages carry them."""
        if sender is self.line:
            self._stamp, self._newest_sent_at = max(stamp, self._stamp or stamp), max(sent, self._newest_sent_at)
        self.take(sender, message)

    def take(self, sender: "Leader", message: m.ToWorker) -> None:
        """Handles a message. Unlike on a real socket, commands arrive even from a coordinator that it has left."""
        if sender is self.line:
            self._heard = self._now()
        if isinstance(message, m.Command) and self.misses_commands:
            return
        if isinstance(message, m.Command):
            before, tasks = self.protocol.seq, self.protocol.obey(message)
            self.run.checks.obeyed(self.name, before, message, self.protocol.seq)
            self.transport.begin(self.protocol.seq.generation)
            self._start(tasks)
            if not tasks and message.seq == self.protocol.seq:
                self.report()
        elif sender is self.line and isinstance(message, m.Resend):
            self.report()
        elif isinstance(message, m.Backfill):
            self.protocol.backfill(message)
            self.report()
        elif isinstance(message, m.EmergencySave):
            self._emergency.ask(self.protocol, message)
        elif isinstance(message, m.Feed):
            self._start(self.protocol.feed(message))
        elif isinstance(message, m.SpeedTest):
            self.transport.test_speed(message)
        elif isinstance(message, m.TryStore):
            self.trainer.writer.try_store(message.seq)
        elif isinstance(message, m.Permit):
            self.trainer.writer.permit(message)
        elif isinstance(message, m.Written):
            self.trainer.writer.witness(message)
        elif isinstance(message, m.CopyShards):
            self.trainer.writer.copy_from_peer(message, self._fetch)
        elif sender is self.line and isinstance(message, m.Probe):
            self.transport.probed = [self.run.workers[peer] for peer in message.peers]
        elif sender is self.line and isinstance(message, m.Shutdown):
            self.world.note(self.name, "worker dismissed")
            self.dismissed = True
            self.kill()

    def report(self) -> None:
        if self.line is not None:
            report = replace(self._report(), stamp=self._stamp)
            self.run.network.send(self, self.line, self.line.hear, report, self._newest_sent_at)

    # For the trainer.

    def call(self) -> None:
        """Hangs in the user's code."""
        seconds, self.hang, self.hung_since = self.hang, 0.0, self.awake
        self.world.note(self.name, "call hung", f"for {seconds:.1f} s")
        self.world.sleep(seconds)
        self.hung_since = None

    def crash(self) -> None:
        """Dies in the user's code."""
        self.crashed = True
        self.kill()
        self.world.sleep(0)

    def reach(self, point: str, partner: str = "") -> None:
        """Called at each point of the work at which a fault can wait. Injects one such fault, with probability 0.4."""
        self.partner = partner
        for failpoint in self.run.failpoints:
            if failpoint.point == point and failpoint.victim in (None, self) and self.world.chance(0.4):
                self.run.failpoints.remove(failpoint)
                self.world.note(self.name, f"failpoint: {point}")
                failpoint.inject(self)
                self.world.sleep(0)
                return

    def _start(self, tasks: list[Task]) -> None:
        self.trainer.expedite(tasks)
        self._tasks += tasks
        self.training.wake()

    def _train(self) -> None:
        while True:
            while not self._tasks:
                self.training.wait()
            task = self._tasks.popleft()
            with self._access.running(task):
                outcome = self.trainer.perform(task)
            if self.world.verbose:
                self.world.say(self.name, f"{describe(task)}: {describe(outcome)}")
            self.protocol.finished(task, outcome)
            self.report()

    def _found_decision(self, decision: m.Decision, history: m.RecentHistory) -> None:
        self.world.note(self.name, "decision taken from the store")
        self._tasks += self.protocol.take_decision(decision, history)
        self.training.wake()

    def wrote(self, writing: m.Writing) -> None:
        # As in the real worker, the writer's thread posts this to the network thread.
        self.world.after(0, self, lambda: (self.protocol.wrote(writing), self.report()))

    def _fetch(self, order: m.CopyShards, shard: m.ShardId, start: int) -> Part | None:
        """A stand-in for worker/courier.py."""
        source = self.run.workers[order.source]
        self.world.sleep(self.world.about(_FETCH))
        if not (source.running and self.run.network.connects(self, source)):
            self.world.sleep(DEADLINE)
            raise TimeoutError
        self.world.paths["shard copied from a peer"] += 1
        return source.trainer.writer.lend(order.seq, shard, start)

    def _heartbeat(self) -> None:
        self.world.after(timings.heartbeat(DEADLINE, self._world_size()), self, self._heartbeat)
        if (now := self._now()) >= self._ping_at:
            self._ping_at = now + 0.99 * _PING
            self.transport.ping(now)
            self.trainer.writer.timeout_scale = timings.timeout_scale(self._world_size())
        self._stuck = "a layer" if self.hung_since is not None and self.awake - self.hung_since > OVERRUN else ""
        if peer := self.transport.lost:
            problem = m.Problem("broken", "a message was lost", self.transport.generation, sender=peer)
            self.protocol.report_problem(problem)
        self._emergency.tend(self.protocol, now - self._heard)
        self.report()

    def _report(self) -> m.Report:
        self._made_report_at = self.world.now
        health = self.transport.unreachable, self.transport.reached, self._stuck
        return self.protocol.report(*health, self._now() - self._heard, self.transport.silences())

    def _world_size(self) -> int:
        return m.size_of(self.protocol.layout)

    def _now(self) -> float:
        return self.clock.advance(self.world.now + self.skew)

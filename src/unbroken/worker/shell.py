"""A worker process: a training thread that does tasks, and a network thread that always answers."""

import math
import os
import queue
import signal
import socket
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import zmq

from unbroken.errors import vital
from unbroken.exact.facts import Facts
from unbroken.exact.identity import Survey
from unbroken.job import Job
from unbroken.saves.record import open_enrolled
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.clock import Stopwatch
from unbroken.wire.inbox import Inbox
from unbroken.wire.priority import hurry_sockets
from unbroken.wire.settings import Membership, Settings
from unbroken.wire.sockets import Keys, Network
from unbroken.worker.board import Board
from unbroken.worker.call_timer import CallTimer
from unbroken.worker.mail import Mail
from unbroken.worker.member import Member, Task
from unbroken.worker.p2p import PointToPoint
from unbroken.worker.spot_checks import SpotChecks
from unbroken.worker.tether import Tether
from unbroken.worker.torch_exchange import GROUP_PATIENCE
from unbroken.worker.trainer import Trainer
from unbroken.worker.writer import Writer

_FROM_HOST = msgspec.msgpack.Decoder(m.Way | m.SpotCheckResult)
_TICKS, _TICKS_IN_LONG_CALL = 40, 100
"""In a deadline, or in a call timeout if that is shorter. Each takes the GIL, and perhaps the core, from training."""


def work(
    job: Job,
    survey: Survey,
    settings: Settings,
    membership: Membership,
    name: str,
    restarted: bool,
    host: socket.socket,
    board: int,
) -> None:
    """`host` sends the `Way` to the coordinator whenever it changes, and runs our spot checks."""
    network = Network(Keys(membership.token, membership.run), settings)
    mail = Mail(network, name, settings.deadline)
    peer = m.Peer(name, socket.gethostname(), os.getpid(), mail.address, settings.memory, _machine())
    timer = CallTimer(settings.deadline, settings.call_timeout, survey.call_times, restarted)
    shell = _Shell(settings, survey.facts, peer, network, mail, host, Board(board), timer)
    trainer = Trainer(
        job, survey.facts, settings, mail, shell.p2p, Board(board), timer, shell.store, shell.writer, shell.spot_checks
    )
    signal.signal(signal.SIGTERM, lambda *_: None)
    signal.set_wakeup_fd(shell.signals)  # Handlers run on this thread, which may be busy for long.
    threading.Thread(target=vital, args=(shell.serve,), name="network", daemon=True).start()
    vital(partial(_train, trainer, shell))


def _machine() -> str:
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    return ""


def _next_multiple(period: float, now: float) -> float:
    """Ticks, heartbeats and pings are due at multiples of their periods, so that one wake-up serves all three."""
    return now + period - now % period


def _train(trainer: Trainer, shell: "_Shell") -> NoReturn:
    while True:
        task = shell.tasks.get()
        shell.inbox.post(partial(shell.member.finished, task, trainer.perform(task)))


class _Shell:
    def __init__(
        self,
        settings: Settings,
        facts: Facts,
        peer: m.Peer,
        network: Network,
        mail: Mail,
        host: socket.socket,
        board: Board,
        timer: CallTimer,
    ) -> None:
        self.member = Member(peer)
        self.inbox = Inbox()
        """Only the network thread touches the member, and it reports after whatever is posted here."""
        self.tasks: queue.SimpleQueue[Task] = queue.SimpleQueue()
        self.store = open_enrolled(settings.directory)
        self.writer = Writer(
            self.store, peer.id, lambda writing: self.inbox.post(partial(self.member.wrote, writing)), settings.deadline
        )
        self.spot_checks = SpotChecks(facts, mail, host, self.inbox.post)
        self.p2p = PointToPoint(mail, GROUP_PATIENCE * settings.deadline)
        self._signalled, self.signals = os.pipe2(os.O_NONBLOCK)
        self._deadline, self._mail = settings.deadline, mail
        self._shortest_timeout = min(settings.deadline, settings.call_timeout or math.inf)
        self._host, self._board, self._timer = host, board, timer
        self._poller = zmq.Poller()
        self._tether = Tether(peer.id, network, self._poller, settings.deadline)
        for source in (self.inbox.bell, self._signalled, host.fileno()):
            self._poller.register(source, zmq.POLLIN)

    def serve(self) -> NoReturn:
        clock, beat, ping, health = Stopwatch(self._deadline), 0.0, 0.0, None
        while True:
            tick = self._shortest_timeout / (_TICKS_IN_LONG_CALL if self._timer.in_long_call else _TICKS)
            wake = min(_next_multiple(tick, clock.now), beat, ping)
            ready = dict(self._poller.poll(math.ceil(1000 * (wake - clock.now))))
            now = clock.advance(time.monotonic())
            self._mail.receive(now)
            changed = self._take_local(ready) | self._take_orders(now)
            stuck = self._time_call(now)
            was, health = health, (self._mail.unheard(), self._mail.reached(), stuck, self._mail.lost_from)
            if self._mail.lost_from:
                lost = f"a message from {self._mail.lost_from} was lost"
                self.member.trouble(m.Problem("broken", lost, self.member.turn.generation))
            if failure := self.p2p.tick():
                self.member.trouble(m.Problem("group", failure, self.member.turn.generation))
            if found := self.spot_checks.mismatch:
                generation = self.member.turn.generation
                self.member.trouble(m.Problem("mismatch", found, generation, step=self.spot_checks.step))
            if now >= ping:
                if (slack := timings.slack(self._crowd())) > 1 == self._mail.slack:
                    hurry_sockets()  # A crowd's new layout may bring a hundred handshakes, all within the deadline.
                self._mail.slack = self.writer.slack = slack
                ping = _next_multiple(self._mail.ping_seconds, now)
                self._mail.ping()
            if now >= beat:
                beat, changed = _next_multiple(timings.heartbeat(self._deadline, self._crowd()), now), True
            if self._tether.line and (changed or self._tether.asked or health != was):
                hears = self._mail.hears() if self.member.is_witness else ()
                self._tether.send(self.member.report(*health[:3], now - self._tether.heard, hears))

    def _time_call(self, now: float) -> str:
        """Returns the name of the present call if it has overrun its timeout. The host is told too."""
        call, overrun = self._board.read(), self._timer.overrun(now)
        self._board.tick(call.serial, overrun)
        self.member.slow_call = self._timer.slowest
        return call.name if overrun else ""

    def _crowd(self) -> int:
        return max(self._tether.crowd, m.size_of(self.member.layout))

    def _take_local(self, ready: dict[object, int]) -> bool:
        if self.inbox.bell in ready:
            self.inbox.run()
        if self._signalled in ready and signal.SIGTERM in os.read(self._signalled, 64):
            self.member.leaving = True
        if self._host.fileno() in ready:
            message = _FROM_HOST.decode(self._host.recv(1 << 14) or self._exit())
            if isinstance(message, m.Way):
                self._tether.follow(message)
            else:
                self.spot_checks.take_answer(message)
                if not message.difference:
                    del ready[self._host.fileno()]  # It is no news for the coordinator.
        return any(isinstance(source, int) for source in ready)

    def _take_orders(self, now: float) -> bool:
        answered = False
        for message in self._tether.receive(now):
            match message:
                case m.Dismiss():
                    self._exit()
                case m.Probe():
                    self._mail.probe(message.peers)
                case m.Permit():
                    self.writer.permit(message)
                case m.Halt() | m.Assign() | m.Work() | m.Learn():
                    tasks = self.member.obey(message)
                    self._mail.begin(self.member.turn.generation)
                    for task in tasks:
                        self.tasks.put(task)
                    answered |= not tasks and message.turn == self.member.turn
        return answered

    def _exit(self) -> NoReturn:
        self.writer.close(self._deadline)
        os._exit(0)

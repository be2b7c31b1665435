"""A worker process's entry point, and its two main threads.

The training thread runs tasks, which can take long. The network thread never blocks, so the worker goes on sending
heartbeats and receiving commands meanwhile.
"""

import math
import os
import queue
import random
import signal
import socket
import sys
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import zmq

from unbroken.checkpoint import emergency
from unbroken.checkpoint.records.run import open_registered
from unbroken.checkpoint.store import Store, borrowed
from unbroken.checkpoint.store.timeouts import ReadThreads
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm import timings
from unbroken.comm.backend import ZeroMQBackend
from unbroken.comm.distributed.backend import TorchBackend
from unbroken.comm.metronome import Metronome
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.sockets import Connection, Keys, Network
from unbroken.comm.spot_checks import SpotCheckResult
from unbroken.comm.system import REAL_SYSTEM, Inbox, do_nothing, hurry_sockets
from unbroken.comm.transport import Transport
from unbroken.data.s3_objects import read_deadline
from unbroken.data.watch import DataWatch
from unbroken.device.interface import default_device
from unbroken.errors import vital
from unbroken.job import Job
from unbroken.numerics.calls import Calls
from unbroken.numerics.model import Model
from unbroken.numerics.names import BETWEEN_CALLS, BUILDING, DATA_FILES, LOADING
from unbroken.preflight.checks.each_step import check_pass
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.worker.call_timer import CallTimer
from unbroken.worker.coordinator_connection import CoordinatorConnection
from unbroken.worker.courier import Courier
from unbroken.worker.emergency import EmergencyWriter
from unbroken.worker.loading import CheckpointReader
from unbroken.worker.protocol import Apply, Compute, Load, Task, Undo, WorkerProtocol
from unbroken.worker.quick_calls import QuickCalls
from unbroken.worker.replica import Numerics, Replica
from unbroken.worker.spot_checks import SpotChecks
from unbroken.worker.stall_timer import StallTimer
from unbroken.worker.state_access import StateAccess
from unbroken.worker.trainer import LoadGivenUp, Trainer
from unbroken.worker.warm_pages import WarmPages, worth_warming
from unbroken.worker.watchdog import CallWatchdog

_FROM_AGENT = msgspec.msgpack.Decoder(m.Route | SpotCheckResult)
_TICKS, _TICKS_IN_LONG_CALL = 40, 100
"""The network thread's wake-ups per deadline, or per call timeout if that is shorter. Each takes the GIL."""
_IDLE_WAKE_UPS = 5
"""Per deadline, for a training thread without a task. They show that it has not stalled."""
_SWITCH_SECONDS = 0.0005
"""The network thread needs the GIL again after each ping, and would by default wait 5 ms each time."""
_SWITCH_SECONDS_IF_URGENT = 0.004
"""A thread wakes so often while it waits for the GIL. At a higher priority, that takes the core from the holder."""
_LOADS_PER_CORE, _FIRST_LOAD_SECONDS = 12, 0.1
"""With more first loads than these on a core, they are spread out. Each takes about so long, with its handshakes."""
_LONGEST_WAIT_SECONDS = 4.0
_KERNEL_MARGIN, _KERNEL_OVERRUN = 10, 0.93
"""A GPU may take so many times the slowest layer's time for one call, and is reported at this share of its timeout."""
_GIVE_UP_LOAD = signal.SIGRTMIN


def work(
    job: Job,
    data: DataWatch,
    preflight: PreflightResult,
    settings: Settings,
    credentials: Credentials,
    name: str,
    restarted: bool,
    agent: socket.socket,
    watchdog: int,
    rates_file: int,
) -> None:
    """Runs a worker until it is told to exit.

    Over `agent` the host's agent says where the coordinator is, and answers spot checks. `watchdog` is the file
    descriptor of the page that the worker shares with it. `rates_file` is for `Model.rates_file`.
    """
    profile, deadline = preflight.profile, settings.deadline
    network = Network(Keys(credentials.token, credentials.run, credentials.launch), settings)
    transport = Transport(network, name, deadline)
    backend = ZeroMQBackend(transport) if settings.exchange == "zeromq" else TorchBackend(transport, deadline)
    peer = m.Peer(
        name,
        socket.gethostname(),
        os.getpid(),
        transport.address,
        settings.memory,
        _machine_id(),
        settings.checks == "all",
        preflight_seconds=preflight.typical_seconds,
        rack=settings.rack,
        site=settings.site,
    )
    protocol, inbox = WorkerProtocol(peer, takes_head_starts=isinstance(backend, ZeroMQBackend)), Inbox()
    timer = CallTimer(deadline, settings.call_timeout, preflight.call_times, restarted)
    pages = WarmPages(0 if settings.gpus else worth_warming(profile, settings.memory))
    training = _TrainingThread(transport, CallWatchdog(watchdog), timer, pages)

    device = default_device()
    model = Model(job, Calls(job.seed, device, training.announce_call), device)
    model.calls.retries_loads = model.calls.awaits_data = False
    model.allowed_uses, model.step_readers, model.check_pass = profile.allowed_uses, profile.step_readers, check_pass
    model.rates, model.rates_file = preflight.rates, rates_file
    data.follow(model, profile.logged_reads, profile.asking_lines)
    data.each_block = partial(model.calls, DATA_FILES, "in a step", "pins")
    model.sparse_dims, model.order = profile.sparse_dims, profile.order
    model.held_out = profile.held_out
    store = open_registered(settings.directory, credentials.run)
    writer = Writer(
        store, name, lambda writing: inbox.post(partial(protocol.wrote, writing)), deadline, launch=credentials.launch
    )
    spot_checks = SpotChecks(profile, transport, agent, inbox.post)
    reader = CheckpointReader(store, deadline)
    trainer = Trainer(settings, Replica(model, profile, Numerics()), transport, backend, reader, writer, spot_checks)
    trainer.data = data

    def found_decision(decision: m.Decision, history: m.RecentHistory) -> None:
        inbox.post(lambda: training.add(protocol.take_decision(decision, history)))

    run = emergency.Run(credentials.run, credentials.launch, frozenset(profile.layer_states()), profile.aliases)
    saver = EmergencyWriter(store, run, trainer, training.access, found_decision)
    parts = network, agent, CallWatchdog(watchdog), timer, store, saver
    thread = _NetworkThread(trainer, protocol, inbox, training, *parts)
    signal.signal(signal.SIGTERM, do_nothing)  # The job may have set another handler.
    signal.signal(_GIVE_UP_LOAD, training.give_up_load)
    signal.set_wakeup_fd(thread.signal_pipe)  # Python's handlers run on the training thread, which may be busy.
    sys.setswitchinterval(_SWITCH_SECONDS)
    REAL_SYSTEM.start("network", thread.run)

    def train() -> None:
        read_deadline.set(deadline)
        try:
            training.run(trainer, protocol, inbox)
        except RuntimeError as error:
            device.raise_if_at_fault(error)
            raise

    vital(train)


class _TrainingThread:
    def __init__(self, transport: Transport, watchdog: CallWatchdog, timer: CallTimer, pages: WarmPages) -> None:
        self.tasks: queue.SimpleQueue[Task] = queue.SimpleQueue()
        self.pages = pages
        self.quick_calls = QuickCalls(watchdog, timer)
        self.access = StateAccess(self.quick_calls.bar)
        self.announce_call = self.quick_calls.announcer(self._announce_in_full)
        """Runs before each call into the user's code with the call's name, and after it with an empty name."""
        self._transport, self._watchdog, self._timer = transport, watchdog, timer
        self._generation, self._is_announcing = 0, False
        self._may_be_abandoned = True
        """False for a task that may be putting the earlier state back, of which there is no other copy."""

    def add(self, tasks: list[Task]) -> None:
        for task in tasks:
            self.tasks.put(task)

    def run(self, trainer: Trainer, protocol: WorkerProtocol, inbox: Inbox) -> NoReturn:
        while True:
            self._enter("")
            self.pages.grow(self._is_idle)
            try:
                task = self.tasks.get(timeout=min(trainer.settings.deadline / _IDLE_WAKE_UPS, 1.0))
            except queue.Empty:
                continue
            self._generation, self._may_be_abandoned = task.seq.generation, not isinstance(task, Apply | Undo)
            self._enter("")
            self._watchdog.step = trainer.replica.state_hashes.step
            if isinstance(task, Apply):
                self._timer.begin_update()
                self.pages.release()
            elif isinstance(task, Compute):
                self.pages.begin_step(trainer.stage.spare_memory if trainer.stage else 0)
            elif isinstance(task, Load):
                self._watchdog.count_load()
                if not trainer.replica.state_hashes.digests:
                    self._await_turn_to_load(task.command.crowding)
            with self.access.running(task):
                outcome = trainer.perform(task)
            inbox.post(partial(protocol.finished, task, outcome))

    def _is_idle(self) -> bool:
        """It also shows that this thread has not stalled."""
        self._enter("")
        return self.tasks.empty()

    def _await_turn_to_load(self, crowding: int) -> None:
        """If dozens of workers loaded on each core at once, each would hold the GIL for seconds, and be evicted."""
        if (per_core := crowding / len(os.sched_getaffinity(0))) <= _LOADS_PER_CORE:
            return
        due = time.monotonic() + random.SystemRandom().uniform(
            0, min(per_core * _FIRST_LOAD_SECONDS, _LONGEST_WAIT_SECONDS)
        )
        while time.monotonic() < due and self._transport.generation == self._generation:
            self._enter("")
            time.sleep(_FIRST_LOAD_SECONDS)

    def _announce_in_full(self, call: str) -> None:
        if self.access.is_reader_s_call():
            return
        self._enter(call)
        if not call:
            self.quick_calls.remember(call)
            self.quick_calls.open(until=self._transport.heartbeat_overdue_at)
        elif self._timer.in_routine_call:
            self.quick_calls.remember(call)

    def _enter(self, call: str) -> None:
        self._is_announcing = True
        self.quick_calls.close(wait=True)
        if call:
            self._transport.yield_to_heartbeat()
            # A new command interrupts the building of layers, but not a pass, which still counts in a repair.
            if call.startswith(BUILDING):
                if self._may_be_abandoned:
                    self._transport.check(self._generation)
                self.quick_calls.forget_all()  # The new layer's calls will be first calls.
        self._watchdog.write(self._generation, call, self._timer.announce(call))
        self._is_announcing = False

    def give_up_load(self, *_: object) -> None:
        """A signal handler. A load changes no state, so it can be interrupted anywhere."""
        if not self._is_announcing and self._watchdog.read().name in LOADING and self._timer.in_long_call:
            self._enter("")
            raise LoadGivenUp


class _NetworkThread:
    """Receives commands, and sends reports and pings. Only this thread touches `protocol`: others post to `inbox`."""

    def __init__(
        self,
        trainer: Trainer,
        protocol: WorkerProtocol,
        inbox: Inbox,
        training: _TrainingThread,
        network: Network,
        agent: socket.socket,
        watchdog: CallWatchdog,
        timer: CallTimer,
        store: Store,
        emergency_writer: EmergencyWriter,
    ) -> None:
        self._emergency, self._expedite = emergency_writer, trainer.expedite
        self._store, self._requests = store, ReadThreads()
        self._transport, self._backend = trainer.transport, trainer.backend
        self._writer, self._spot_checks = trainer.writer, trainer.spot_checks
        self._protocol, self._inbox, self._training = protocol, inbox, training
        self._agent, self._watchdog, self._timer = agent, watchdog, timer
        self._deadline = trainer.settings.deadline
        self._courier = Courier(self._transport, self._deadline, self._writer.lend)
        self._shortest_timeout = min(self._deadline, trainer.settings.call_timeout or math.inf)
        self._stall_timer = StallTimer(max(self._deadline, trainer.settings.call_timeout or 0))
        self._device = trainer.replica.model.device
        slowest = max(layer.seconds for layer in trainer.replica.profile.layers)
        self._kernel_timeout = trainer.settings.call_timeout or max(self._deadline, _KERNEL_MARGIN * slowest)
        self._signals, self.signal_pipe = os.pipe2(os.O_NONBLOCK)
        self._clock, self._heartbeat_due, self._ping_due = Metronome(self._deadline), 0.0, 0.0
        self._reported_health: object = None
        self._poller = zmq.Poller()
        self._coordinator = CoordinatorConnection(self._transport.me, network, self._poller, self._deadline)
        for source in (inbox.bell, self._signals, agent.fileno()):
            self._poller.register(source, zmq.POLLIN)

    def run(self) -> NoReturn:
        clock = self._clock
        while True:
            is_late = self._timer.in_long_call or self._stall_timer.is_suspicious
            tick = self._shortest_timeout / (_TICKS_IN_LONG_CALL if is_late else _TICKS)
            wake = min(clock.next_beat(tick), self._heartbeat_due, self._ping_due)
            ready = dict(self._poller.poll(math.ceil(1000 * clock.seconds_until(wake))))
            with self._transport.right_of_way:
                self._tick(ready, clock.read())

    def _tick(self, ready: dict[object, int], now: float) -> None:
        """The slow parts come first and last, so that a report follows at once on the commands that it answers."""
        transport, coordinator, clock = self._transport, self._coordinator, self._clock
        transport.receive(now)
        unreachable, silences = transport.unreachable(), transport.silences()
        has_news = self._handle_local_events(ready) | self._handle_commands(now)
        health = unreachable, transport.reached(), self._hung_call(now), transport.lost_from
        self._collect_problems()
        self._protocol.speed_test, self._protocol.stuck_flows = transport.speed_test, transport.stuck_flows
        self._emergency.tend(self._protocol, now - coordinator.last_heard)
        self._watchdog.obstacle = self._emergency.obstacle
        if self._emergency.may_exit(self._protocol, now - coordinator.last_heard):
            self._exit()
        if now >= self._heartbeat_due:
            self._heartbeat_due = clock.next_beat(timings.heartbeat(self._deadline, self._world_size()))
            has_news = True
        if coordinator.connection and (has_news or coordinator.report_requested or health != self._reported_health):
            coordinator.send(self._protocol.report(*health[:3], now - coordinator.last_heard, silences))
        self._reported_health = health
        self._training.pages.keep_ahead()
        if now >= self._ping_due:
            self._update_timeout_scale()
            self._ping_due = clock.next_beat(transport.ping_seconds)
            transport.ping(clock.next_beat(transport.burst_seconds) - now)

    def _handle_local_events(self, ready: dict[object, int]) -> bool:
        """Handles other threads' posts, SIGTERM and the agent's messages. Returns whether a report is due."""
        if self._inbox.bell in ready:
            self._inbox.run()
        if self._signals in ready and signal.SIGTERM in os.read(self._signals, 64):
            self._protocol.leaving = True
        if self._agent.fileno() in ready:
            message = _FROM_AGENT.decode(self._agent.recv(1 << 14) or self._exit())
            if isinstance(message, m.Route):
                self._coordinator.follow(message)
            else:
                self._spot_checks.take_answer(message)
                if not message.difference:
                    del ready[self._agent.fileno()]  # A spot check that passed is not worth a report.
        return any(isinstance(source, int) for source in ready)

    def _handle_commands(self, now: float) -> bool:
        """Returns whether a command needed no task, and so can be answered at once."""
        answered = False
        for message in self._coordinator.receive(now):
            match message:
                case m.Shutdown():
                    self._exit()
                case m.Probe():
                    self._transport.probe(message.peers)
                case m.SpeedTest():
                    self._transport.test_speed(message)
                case m.Agreed():
                    self._protocol.agreed(message)
                case m.Backfill():
                    self._protocol.backfill(message)
                    answered = True
                case m.EmergencySave():
                    self._emergency.ask(self._protocol, message)
                case m.TryStore():
                    self._writer.try_store(message.seq)
                case m.StoreRequest() if connection := self._coordinator.connection:
                    self._requests.start(partial(self._serve, message, connection))
                case m.Permit():
                    self._writer.permit(message)
                case m.Written():
                    self._writer.witness(message)
                case m.CopyShards():
                    self._writer.copy_from_peer(message, self._courier.fetch)
                case m.Feed():
                    self._start(self._protocol.feed(message))
                case m.Quiesce() | m.Assign() | m.Work() | m.Learn():
                    tasks = self._protocol.obey(message)
                    self._transport.begin(self._protocol.seq.generation)
                    self._start(tasks)
                    answered |= not tasks and message.seq == self._protocol.seq
        return answered

    def _start(self, tasks: list[Task]) -> None:
        self._expedite(tasks)
        self._training.add(tasks)

    def _serve(self, request: m.StoreRequest, connection: Connection[m.ToWorker]) -> None:
        """Runs on a thread of its own. Another coordinator would mistake the reply for one to a request of its own."""
        reply = borrowed.serve(self._store, request)
        self._inbox.post(lambda: connection.send(reply) if connection is self._coordinator.connection else None)

    def _hung_call(self, now: float) -> str:
        """What the training thread is stuck in, if it has exceeded a timeout. The agent is told too."""
        self._training.quick_calls.close(wait=False)
        call, overrun = self._watchdog.read(), self._timer.overrun(now)
        # A call has its own timeout, so any time in one counts as progress here.
        overrun += self._stall_timer.overrun(now, now if call.name else (call.serial, self._transport.checks))
        # The host may wait for a hung kernel anywhere, or queue more work meanwhile. So the device is watched itself.
        hung_kernel = int(self._device.stalled_seconds(now) / (_KERNEL_OVERRUN * self._kernel_timeout))
        self._watchdog.tick(call.serial, max(overrun, hung_kernel))
        self._protocol.slow_call = self._timer.slowest
        if self._protocol.leaving and call.name in LOADING and self._timer.in_long_call:
            # The same SIGTERM may have ended a process of the job that the load waits for. The state must be saved.
            signal.pthread_kill(threading.main_thread().ident or 0, _GIVE_UP_LOAD)
        if self._spot_checks.is_held_up(now, self._watchdog.polls, self._deadline):
            return "a wait for its host's main process, which does not run"
        if hung_kernel:
            return "a kernel on its GPU"
        return (call.name or BETWEEN_CALLS) if overrun else ""

    def _collect_problems(self) -> None:
        report, generation = self._protocol.report_problem, self._protocol.seq.generation
        if peer := self._transport.lost_from:
            report(m.Problem("broken", f"a message from {peer} was lost", generation, sender=peer))
        if failure := self._backend.failure():
            report(m.Problem("group", failure, generation))
        self._protocol.finding = m.most_serious(self._protocol.finding, self._spot_checks.finding)
        self._spot_checks.pass_on(self._protocol.finding)

    def _update_timeout_scale(self) -> None:
        scale = timings.timeout_scale(self._world_size())
        if scale > 1 == self._transport.timeout_scale:
            hurry_sockets(self._transport.chores_thread)  # A large run's new layout can bring a hundred handshakes.
            sys.setswitchinterval(_SWITCH_SECONDS_IF_URGENT)
        self._transport.timeout_scale = self._writer.timeout_scale = scale

    def _world_size(self) -> int:
        return max(self._coordinator.world_size, m.size_of(self._protocol.layout))

    def _exit(self) -> NoReturn:
        self._collect_problems()
        self._writer.close(self._deadline)
        os._exit(0)


def _machine_id() -> str:
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    return ""

"""The agent's main loop, and its orderly shutdown."""

import math
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from types import FrameType

from unbroken import events
from unbroken.agent.coordinator_client import CoordinatorClient
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.event_feed import EventFeed, FinishWatcher
from unbroken.agent.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.worker_processes import WorkerProcesses
from unbroken.comm.messages import HostHeartbeat, Incident
from unbroken.comm.timings import Stopwatch
from unbroken.coordinator.election import Candidacy
from unbroken.errors import UnbrokenError, WentBack, error_for

_ECHO_SECONDS = 0.5  # A second SIGINT this soon is ignored, as a wrapper may forward the one that the terminal sent.
_HEARTBEATS, _TICKS = 10, 100  # Per deadline.
_IDLE_TICK_FACTOR = 2.5  # Ticks are this much longer when nothing is urgent. On one core, each interrupts training.
_RELAY_DRAIN = 0.3  # The fraction of the deadline for which a stopping agent keeps relaying for other hosts.


class StopSignals:
    """Handles SIGINT and SIGTERM. Until `graceful` is set, either exits at once. Then only a second Ctrl-C does."""

    def __init__(self) -> None:
        self.received = 0  # The number of the first signal, once one has arrived.
        self.graceful = False
        self._first = 0.0
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, self._handle)
        # Python drops a SystemExit raised in a finaliser or a fork hook. The main loop then acts on `received`.
        sys.unraisablehook = lambda error: None if error.exc_type is SystemExit else sys.__unraisablehook__(error)

    def _handle(self, number: int, _: FrameType | None) -> None:
        if not self.received:
            self.received, self._first = number, time.monotonic()
            if not self.graceful:
                raise SystemExit(128 + number)
        elif number == signal.SIGINT and time.monotonic() - self._first > _ECHO_SECONDS:
            raise SystemExit(128 + number)


@dataclass
class Supervisor:
    """Keeps a host's workers, checkers and coordinator client going until the run ends or a signal arrives."""

    candidacy: Candidacy
    workers: WorkerProcesses
    checkers: CheckDispatcher
    client: CoordinatorClient
    feed: EventFeed
    signals: StopSignals
    etcd: EtcdServer | None  # The private etcd of `unbroken run`.
    finish: FinishWatcher

    def __post_init__(self) -> None:
        self._deadline = self.candidacy.settings.deadline
        self._clock = Stopwatch(self._deadline)
        self._ended: events.Finished | events.Failed | None = None
        self._heartbeat_at = 0.0

    def run(self) -> int:
        """Supervises until the end, shuts down, and returns the exit status."""
        self._run_until(lambda: bool(self._ended or self.signals.received))
        with suppress(WentBack):  # Then nothing is left to hand over.
            self._shut_down()
        if isinstance(self._ended, events.Failed):
            raise error_for(self._ended.status, self._ended.message)
        return 0 if self._ended else 128 + self.signals.received

    def _shut_down(self) -> None:
        self.client.connections.may_relay = False
        if not self._ended:
            self._hand_over()
        self.client.may_stand = False
        self.workers.dismiss()
        self.workers.kill_frozen()
        self._run_until(lambda: not self.workers.children, 1.2 * self._deadline)
        self._retire_coordinator()
        self._run_until(lambda: not self.client.connections.in_use, _RELAY_DRAIN * self._deadline)

    def _hand_over(self) -> None:
        """Asks the workers to leave. The coordinator dismisses them once their state is on other hosts, or saved."""
        start = self._clock.now

        def done() -> bool:
            self.workers.ask_to_leave()
            if self._clock.now - start > self._deadline:
                self.workers.kill_frozen()
            return bool(self._ended) or not self.workers.children or self.client.silence > 2 * self._deadline

        if not self._run_until(done, self.candidacy.settings.stop_timeout):
            self.feed.warn("Stopping without a hand-over or a checkpoint, which took longer than --stop-timeout.")
        self._run_until(lambda: False, 0.1)  # Collect the last events.

    def _retire_coordinator(self) -> None:
        candidates = self.client.candidates
        for child in candidates:
            child.hang_up()
        timeout = 2 * self._deadline if self._ended else self.candidacy.settings.stop_timeout
        self._run_until(lambda: all(child.frozen for child in candidates), timeout)

    def _run_until(self, done: Callable[[], bool], seconds: float = math.inf) -> bool:
        """Runs the main loop until `done`. Returns False if `seconds` passed first."""
        end = self._clock.now + seconds
        while not done():
            if self._clock.now > end:
                return False
            self._tick()
        return True

    def _tick(self) -> None:
        ready = dict(self.client.connections.poller.poll(math.ceil(1000 * self._tick_seconds())))
        now = self._clock.advance(time.monotonic())
        if self.etcd is not None:
            self.etcd.revive()
            # While the run has a coordinator, it trains without etcd.
            if self.etcd.failure and self.client.may_stand and self.client.silence > 2 * self._deadline:
                raise UnbrokenError(f"The run cannot elect a coordinator: {self.etcd.failure}")
        incidents = self.workers.tend(now)
        self.checkers.tend(now, self.workers.children, ready)
        for event in self.client.tend(now, ready):
            self._handle_event(event)
        if self.finish.went_back:
            raise WentBack
        if self.finish.event:
            self._handle_event(self.finish.event)
        self.workers.follow(self.client.connections.route)
        if incidents or now >= self._heartbeat_at or self.client.connections.heartbeat_due:
            self._send_heartbeat(now, incidents)

    def _tick_seconds(self) -> float:
        """Ticks are short while workers need rotating or restarting, or while a heartbeat is unanswered."""
        tick, until_heartbeat = min(self._deadline / _TICKS, 0.05), self._heartbeat_at - self._clock.now
        answered = self.client.silence <= self._deadline / _HEARTBEATS - until_heartbeat
        idle = answered and len(self.workers.children) == self.candidacy.settings.workers <= 1
        return max(min(_IDLE_TICK_FACTOR * tick, until_heartbeat), tick) if idle else tick

    def _handle_event(self, event: events.Event) -> None:
        if self._ended or (self.signals.received and isinstance(event, events.Paused)):
            return  # A host that is leaving does not wait for workers to join.
        self.feed.put(event)
        if isinstance(event, events.LaidOut):
            self.client.mark_run_started()
        if isinstance(event, events.Finished | events.Failed):
            self._ended, self._heartbeat_at, self.client.may_stand = event, 0.0, False

    def _send_heartbeat(self, now: float, incidents: list[Incident]) -> None:
        self._heartbeat_at = now + self._deadline / _HEARTBEATS
        job, steps, workers = self.candidacy.job, self.candidacy.profile.steps, len(self.workers.children)
        heartbeat = HostHeartbeat(self.workers.name, job, steps, workers, self.client.seen, tuple(incidents))
        self.client.connections.send(heartbeat, now)

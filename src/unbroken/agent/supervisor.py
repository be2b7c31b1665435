"""The agent's main loop, and its orderly shutdown."""

import _thread
import math
import os
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from types import FrameType

import psutil
from msgspec.structs import replace

from unbroken import events
from unbroken.agent.checking.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.checking.spot_checks.marking import Marker
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.following.coordinator_client import CoordinatorClient
from unbroken.agent.following.event_feed import EventFeed, FinishWatcher
from unbroken.agent.joining.launch_watch import LaunchWatch
from unbroken.agent.processes.worker_processes import WorkerProcesses
from unbroken.comm.messages import HostChecks, HostHeartbeat, Incident
from unbroken.comm.metronome import Metronome
from unbroken.comm.settings import CHECK_SECONDS, DOUBT_STEPS
from unbroken.comm.system import STOP_SIGNALS
from unbroken.coordinator.election import Candidacy
from unbroken.errors import JobFailed, MustStartAgain, UnbrokenError, WentBack, error_for

_ECHO_SECONDS = 0.5  # A second SIGINT this soon is ignored, as a wrapper may forward the one that the terminal sent.
_TICKS = 100  # Per deadline.
_IDLE_TICK_FACTOR = 2.5  # Ticks are this much longer when nothing is urgent. On one core, each interrupts training.
_REPEAT_DEADLINES = 3  # How long an incident is repeated. A heartbeat can be lost with a relay or a coordinator.
_VERDICT_DEADLINES = 2  # How long a host that has marked a failed spot check waits for the `failed` event.
_MARK_SECONDS = 1.0  # The store gets this long to take a mark even if the hand-over has used up --stop-timeout.
_WIND_UP, _MAX_WIND_UP_SECONDS = 0.1, 1.0
"""The last part of --stop-timeout, which is kept for workers and the coordinator to write their last records."""
_LAST_RECORDS_SECONDS = 600.0  # For the coordinator of a run that has ended. It gives up a dead store by itself.
_OVERTIME_SECONDS = 5.0  # This long after --stop-timeout, the process exits whatever it is waiting for.
_FAREWELL = 2  # Deadlines for which a drained host tries to tell a coordinator. A failover takes less.
_FAREWELL_SECONDS = 0.1  # Between two tries.
_RELAY_DRAIN = 0.3  # The fraction of the deadline for which a stopping agent keeps relaying for other hosts.


class StopSignals:
    """Handles the signals to stop. Until `graceful` is set, each exits at once. Then only a second Ctrl-C."""

    def __init__(self, stop_timeout: float | None = None) -> None:
        self._stop_timeout = stop_timeout
        self.received = 0  # The number of the first signal, once one has arrived.
        self.graceful = False
        self._first = 0.0
        for number in STOP_SIGNALS:
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # Under `nohup` the host goes on.
                signal.signal(number, self._handle)
        # Python drops a SystemExit raised in a finaliser or a fork hook. The main loop then acts on `received`.
        sys.unraisablehook = lambda error: None if error.exc_type is SystemExit else sys.__unraisablehook__(error)

    def has_waited(self, seconds: float) -> bool:
        """Whether a signal arrived more than `seconds` ago."""
        return bool(self.received) and time.monotonic() - self._first > seconds

    def _exit_after(self, seconds: float) -> None:
        """Ends the waits that know of no signal, such as those for a stopped terminal or a hung mount."""
        time.sleep(seconds)
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                process.kill()
        os._exit(128 + self.received)

    def _handle(self, number: int, _: FrameType | None) -> None:
        if not self.received:
            self.received, self._first = number, time.monotonic()
            if self._stop_timeout is not None:  # `threading` takes locks that the interrupted code may hold.
                _thread.start_new_thread(self._exit_after, (self._stop_timeout + _OVERTIME_SECONDS,))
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
    marker: Marker
    watch: LaunchWatch

    def __post_init__(self) -> None:
        self._deadline = self.candidacy.settings.deadline
        self._clock = Metronome(self._deadline)
        self.client.connections.watcher.read_clock = time.monotonic
        self._ended: events.Finished | events.Failed | None = None
        self._error: UnbrokenError | None = None
        """Why this host stops of its own accord."""
        self._heartbeat_at = self._heartbeat_sent_at = 0.0
        self._incidents: dict[Incident, float] = {}
        """The recent ones, with their times."""
        self._step = self._highest_step = self._shown = 0
        """The last that this host has shown, the highest, and `HostHeartbeat.shown`."""
        self._shown_to = 0
        self._has_left = False
        self._saved = self.candidacy.started.from_step if self.candidacy.started else 0
        self._holders: set[str] = set()
        """The workers of the last layout. Any of them may have the last copy of some state."""
        self._paused, self._unpaused_at = False, 0.0
        self._checks, self._marked_at = HostChecks(), math.inf

    def run(self) -> int:
        """Supervises until the end, shuts down, and returns the exit status."""
        try:
            self._run_until(lambda: bool(self._ended or self.signals.received))
            with suppress(MustStartAgain):  # Then nothing is left to hand over.
                self._shut_down()
        except Exception:
            self._await_mark()
            raise
        self._await_mark()
        if self.marker.went_back and (finding := self.marker.finding):
            self.feed.warn(f"The run has gone back, and given up its latest checkpoints: {finding.message}")
        if marked := self.marker.marked:
            self._handle_event(marked)
            self._ended = min(self._ended, marked, key=_first_in_doubt)  # This host may have widened the mark.
        if self._error and not self._ended:
            self._handle_event(events.Failed(time.time(), str(self._error), self._error.status))
        if isinstance(self._ended, events.Failed):
            raise error_for(self._ended.status, self._ended.message)
        return 0 if self._ended else 128 + self.signals.received

    def _shut_down(self) -> None:
        self.client.connections.may_relay = False
        handed_over = bool(self._ended) or self._hand_over()
        self.client.may_stand, obstacles = False, self.workers.obstacles()
        self.workers.dismiss()
        self.workers.kill_stuck()
        self._run_until(lambda: not self.workers.children, 1.2 * self._deadline)
        self._finish_checks()
        self._say_that_it_has_left()
        self._retire_coordinator()
        self._warn_if_unsaved(handed_over, obstacles)
        self._run_until(lambda: not self.client.connections.in_use, _RELAY_DRAIN * self._deadline)

    def _hand_over(self) -> bool:
        """Asks the workers to leave, and returns whether a coordinator has dismissed them.

        The coordinator dismisses them once their state is on other hosts, or saved. Without a coordinator they save it
        themselves, and then exit.
        """
        start = self._clock.now

        def is_saved() -> bool:
            return self._step <= max(self._saved, self.watch.saved_step)

        def done() -> bool:
            self.workers.ask_to_leave()
            if self._clock.now - start > self._deadline:
                self.workers.kill_stuck(spared=() if is_saved() else self._holders)
            is_pointless = self.client.silence > 2 * self._deadline and not self.workers.may_hold_state
            return (
                bool(self._ended or self.watch.error or self.watch.is_closed)
                or not self.workers.children
                or is_pointless
            )

        timeout = self.candidacy.settings.stop_timeout
        allowed = timeout - min(_WIND_UP * timeout, _MAX_WIND_UP_SECONDS)
        self._run_until(lambda: done() or self.signals.has_waited(allowed))
        if not (done() or (self._step and is_saved())):
            self.feed.warn("Stopping without a hand-over or a checkpoint, which took longer than --stop-timeout.")
        self._run_until(lambda: False, 0.1)  # Collect the last events.
        return not self.workers.children and not self.client.is_lost

    def _say_that_it_has_left(self) -> None:
        """`unbroken drain` takes nothing else for evidence, since a host that is only frozen is missing too."""
        self._has_left = not self.workers.children
        is_awaited = self._has_left and self.client.must_leave == "drain" and not self._ended
        end = self._clock.now + _FAREWELL * self._deadline * is_awaited
        while self._clock.now < end and not (self.client.may_exit or self.watch.is_stopped or self._out_of_time):
            self._heartbeat_at = 0.0
            self._run_until(lambda: self.client.may_exit, _FAREWELL_SECONDS)

    def _warn_if_unsaved(self, handed_over: bool, obstacles: list[str]) -> None:
        goes_on = handed_over and not (self._paused or self.candidacy.owns_etcd)
        if self._ended or goes_on or self._step <= self._saved:
            return
        self._run_until(lambda: self._step <= self._saved, 0.1)  # The coordinator's last events may be unread.
        if self._step > self._saved and (save := self.watch.newest_save(self._run_until)) and save.step > self._saved:
            self._handle_event(events.Saved(time.time(), save.step, save.manifest))
        if self._step > self._saved:
            loss = (
                f"This host stops at step {self._step}, and knows of no checkpoint after step {self._saved}. "
                "Unless other hosts go on, a resume computes the steps in between again."
            )
            self.feed.warn(" ".join([loss, *obstacles[:1]]))

    def _finish_checks(self) -> None:
        """Waits for the checkers' last answers. A failed check must be marked, and should be the run's last event."""
        limit = math.inf if self.signals.received else CHECK_SECONDS

        def is_moot() -> bool:
            return self._doubts_as_far_as(self.checkers.state.due)

        def is_hopeless() -> bool:
            return bool(self.signals.received) and self.checkers.has_awaited_data(self._deadline)

        self._run_until(lambda: is_moot() or self.checkers.hurry() or is_hopeless(), limit)
        if self.checkers.state.due and not is_moot():
            self.feed.warn("Exiting before the last spot checks have an answer, so a wrong result could go unnoticed.")
        self.marker.take(self.checkers.finding, self._step)
        self._run_until(lambda: bool(self._ended or not self.marker.finding or self.marker.went_back))

    def _await_mark(self) -> None:
        """Only a signal lets this host exit with a finding that the store lacks, and only after --stop-timeout."""
        self.checkers.decide_disputes(math.inf)
        self.marker.take(self.checkers.finding, self._step)
        if not (finding := self.marker.finding):
            return
        is_known = isinstance(self._ended, events.Failed) and finding.message in self._ended.message
        is_covered = is_known or self._doubts_as_far_as(finding.due)
        until = time.monotonic() + (self._deadline if is_covered else math.inf)
        at_least = time.monotonic() + _MARK_SECONDS
        while self.marker.is_owed and time.monotonic() < (at_least if self._out_of_time else until):
            time.sleep(0.02)
        if self.marker.is_owed and not is_covered:
            safe = max(min(finding.due, max(finding.step, self._step)) - DOUBT_STEPS, 0)
            raise JobFailed(
                f"A spot check failed, and the store could not be told within --stop-timeout: {finding.message} "
                "It is noted on this host and in etcd, if they could be written, and the next start that finds a note "
                f"tells the store. Otherwise nothing stops a plain resume, so use a --from-save of at most {safe}."
            )

    def _doubts_as_far_as(self, due: int) -> bool:
        """Whether the run has ended with a mark that a check which is `due` at that step could not widen."""
        return _first_in_doubt(self._ended) <= max(due - DOUBT_STEPS + 1, 1)

    @property
    def _out_of_time(self) -> bool:
        return self.signals.has_waited(self.candidacy.settings.stop_timeout)

    def _retire_coordinator(self) -> None:
        candidates = self.client.candidates
        for child in candidates:
            child.hang_up()
        timeout = _LAST_RECORDS_SECONDS if self._ended else math.inf
        self._run_until(lambda: all(child.frozen for child in candidates), timeout)

    def _run_until(self, done: Callable[[], bool], seconds: float = math.inf) -> bool:
        """Runs the main loop until `done`. Returns False if `seconds` passed first, or a stop's time ran out."""
        end = self._clock.now + seconds
        while not done():
            if self._clock.now > end or self._out_of_time:
                return False
            self._tick()
        return True

    def _tick(self) -> None:
        ready = dict(self.client.connections.poller.poll(math.ceil(1000 * self._tick_seconds())))
        now = self._clock.read()
        if self.etcd is not None:
            self.etcd.revive()
            # While the run has a coordinator, it trains without etcd.
            if self.etcd.failure and self.client.may_stand and self.client.silence > 2 * self._deadline:
                raise UnbrokenError(f"The run cannot elect a coordinator: {self.etcd.failure}")
        self.checkers.take_samples(self.workers.children, ready)
        incidents = self.workers.tend(now)
        self.checkers.tend(now, self.workers.children, ready)
        self._tend_checks(now)
        self._tend_watcher(now)
        for event in self.client.tend(now, ready):
            self._handle_event(event)
        if (self.client.must_leave or self.watch.is_stopped) and not (self._ended or self.signals.received):
            signal.raise_signal(signal.SIGTERM)
        self._tend_setbacks(now)
        # Read first: the watch looks for the run's end before it sets its error.
        superseded = WentBack("A finding has taken the run back") if self.marker.went_back else self.watch.error
        if self.finish.event:
            self._handle_event(self.finish.event)
        if superseded and not (self._ended or self.signals.received):  # A host that exits still ends its checks.
            raise superseded
        self.workers.follow(self.client.connections.route)
        if incidents or now >= self._heartbeat_at or self.client.connections.heartbeat_due:
            self._send_heartbeat(now, incidents)

    def _tend_watcher(self, now: float) -> None:
        watcher, silences = self.client.connections.watcher, self.workers.silences(now)
        if watcher.pulse.silences.keys() - silences.keys():
            self._heartbeat_at = now  # A restore may be waiting for this host to confirm the death.
        if self._ended:
            watcher.watchers = {}  # Workers now exit on purpose.
        watcher.tick(time.monotonic(), time.time(), silences, self.workers.hung_calls())

    def _tend_setbacks(self, now: float) -> None:
        client, setbacks, owns_etcd = self.client, self.workers.setbacks, self.candidacy.owns_etcd
        while client.crashed:
            if setbacks.coordinator_died(self.workers.name, client.crashed.pop(), owns_etcd):
                client.abstain(turns=0 if owns_etcd else len(setbacks.crashes) - 1)
        setbacks.memory_kills.tend(now)
        self._unpaused_at = self._unpaused_at if self._paused else now
        error = setbacks.reason_to_exit(now, paused_for=now - self._unpaused_at)
        if error and not (self._ended or self.signals.received):
            self._error = error
            client.may_stand &= not setbacks.crashes
            signal.raise_signal(signal.SIGTERM)  # An orderly stop, since the other workers may hold unsaved steps.

    def _tend_checks(self, now: float) -> None:
        self.marker.take(self.checkers.finding, self._step)
        before, self._checks = self._checks, replace(self.checkers.state, marked=self.marker.marked)
        if replace(before, due=0) != replace(self._checks, due=0):
            self._heartbeat_at = now
        if self._checks.marked:  # The coordinator should now end the run, but this host may have none.
            self._marked_at = min(self._marked_at, now)
            if now - self._marked_at > _VERDICT_DEADLINES * self._deadline:
                self._handle_event(self._checks.marked)

    def _tick_seconds(self) -> float:
        """Ticks are short while workers need rotating or restarting, or while a heartbeat is unanswered."""
        tick, now = min(self._deadline / _TICKS, 0.05), self._clock.now
        answered = self.client.silence <= now - self._heartbeat_sent_at
        idle = answered and len(self.workers.children) == self.candidacy.settings.workers <= 1
        idle = idle and not self.client.connections.watcher.is_urgent
        tick_at = self._clock.next_beat(_IDLE_TICK_FACTOR * tick if idle else tick)
        return self._clock.seconds_until(min(tick_at, self._heartbeat_at))

    def _handle_event(self, event: events.Event) -> None:
        if isinstance(event, events.Paused | events.LaidOut):
            self._paused = self.finish.paused = isinstance(event, events.Paused)
        if isinstance(event, events.Saved | events.Restored):
            self._saved = max(self._saved, event.step)
        if isinstance(event, events.Saved):
            self.watch.has_news = True
        overrules = _first_in_doubt(event) < _first_in_doubt(self._ended) == math.inf
        if (self._ended and not overrules) or (self.signals.received and isinstance(event, events.Paused)):
            return  # A host that is leaving does not wait for workers to join.
        self.feed.put(event)
        if isinstance(event, events.Stepped):
            self._step, self.finish.last_step = event.step, event
            self._highest_step = max(self._highest_step, event.step)
            self.workers.setbacks.stepped(event.step)
        if isinstance(event, events.LaidOut):
            self._holders = {worker.id for worker in event.workers}
            self.client.mark_run_started()
            self.workers.setbacks.attempt_began = time.monotonic()
        if isinstance(event, events.Finished | events.Failed):
            self._ended, self._heartbeat_at, self.client.may_stand = event, 0.0, False

    def _send_heartbeat(self, now: float, incidents: list[Incident]) -> None:
        self._heartbeat_at, self._heartbeat_sent_at = self._clock.next_beat(self.client.heartbeat_seconds), now
        recent = {one: time for one, time in self._incidents.items() if now - time < _REPEAT_DEADLINES * self._deadline}
        self._incidents = recent | dict.fromkeys(incidents, now)
        heartbeat = HostHeartbeat(
            self.workers.name, len(self.workers.children), self.client.seen, tuple(self._incidents)
        )
        is_frozen = self.workers.has_frozen_worker(now)
        heartbeat = replace(heartbeat, setbacks=self.workers.setbacks.current, has_frozen_worker=is_frozen)
        heartbeat = replace(heartbeat, checks=self._checks, has_finished=isinstance(self._ended, events.Finished))
        if self.client.is_lost or self.client.seen.generation != self._shown_to:
            # Only then, since a heartbeat that has nothing new is much cheaper.
            self._shown, self._shown_to = self._highest_step, self.client.seen.generation
        heartbeat = replace(heartbeat, is_starting=self.watch.is_starting, shown=self._shown, has_left=self._has_left)
        self.client.connections.send(heartbeat, now, self.client.is_lost)


def _first_in_doubt(event: events.Event | None) -> float:
    return event.in_doubt[0] if isinstance(event, events.Failed) and event.in_doubt else math.inf

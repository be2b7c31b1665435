"""`unbroken save`, `stop` and `drain`: each places an order in the store, and follows the run until it is carried out.

They need no connection to the run. So they work wherever the store does, and a failover only makes them wait.
"""

import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from unbroken.agent.joining import beacon
from unbroken.agent.joining.order_keys import find_order_key
from unbroken.agent.joining.startup_checks import is_locked
from unbroken.agent.processes.worker_processes import machine_name
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger.changes import KeepForGood
from unbroken.checkpoint.records.orders import Order, OrderBox
from unbroken.checkpoint.records.run import Answer, Status, open_registered, read_written_status
from unbroken.checkpoint.store import StoreError
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.messages import host_of
from unbroken.errors import Refused, UnbrokenError
from unbroken.observe.history import open_run
from unbroken.observe.status import status as status_report

# All in seconds.
_POLL = 0.2
_SILENCE = 3.0  # A live run writes its status or its beacon every second. After this long, `status` is asked.
_ARRIVAL = 3.0  # A host that has just joined, or has yet to find a new coordinator, is in the status after this long.
_EXIT = 10.0  # At most so long, `unbroken run` takes to exit after it has recorded its stop.
_LISTED_HOSTS = 50


class LiveRun:
    """The launch that has the run in `directory`. `tell` is given notes for the user."""

    def __init__(self, directory: str, tell: Callable[[str], None]) -> None:
        run = open_run(directory)[1].id
        self._directory, self._tell, self._told = directory, tell, set[str]()
        self._store = for_host(open_registered(directory, run))
        self._ledger = ledger.Ledger(self._store)
        self._not_live = Refused(f"No run is live in {directory}. `unbroken status` shows how it has ended.")
        state, status = self._ledger.read(), read_written_status(self._store)
        if state.launch is None or (status and status.launch == state.launch.id and not status.live):
            raise self._not_live
        self._launch, self._timeline = state.launch.id, state.timeline
        self._name = secrets.token_hex(8)
        self._run = run
        self._answer: Answer | None = None
        self._ending = ""
        """The state in which the launch has ended, once it has."""

    def save(self, keep: bool) -> int:
        """Returns the step of a durable checkpoint, which has every step that the run held when it got the order."""
        is_paused = False
        with self._standing(Order("save")):
            for status in self._statuses():
                is_paused = status.state == "paused"
                if self._is_late_enough(self._saved_step) and (self._saved_step or is_paused):
                    break
        if self._answer is None:
            raise self._not_live

        def decide(state: ledger.LedgerState) -> list[KeepForGood]:
            """It is the newest checkpoint that is kept, since any other may be pruned at this very moment."""
            if state.doubt or state.timeline != self._timeline:
                raise UnbrokenError("The run has found a wrong result, or has gone back. See `unbroken status`.")
            if not (state.newest_step and self._is_late_enough(state.newest_step)):
                why = f"has ended before it saved ({self._ending})" if self._ending else "has no state to save"
                raise UnbrokenError(f"The run {why}. {self._describe_saved()}")
            return [KeepForGood(state.newest_step)] if keep and not state.checkpoints[-1].is_permanent else []

        step = self._ledger.update(decide).newest_step  # This also makes sure that the entry is durable.
        if is_paused and not self._answer.step:
            self._tell("The run is paused, and has no whole state that is later than its newest checkpoint.")
        return step

    def stop(self) -> int:
        """Returns the step that a resume begins with."""
        must_save = 0
        with self._standing(Order("stop")):
            for _ in self._statuses():
                must_save = max(must_save, (self._answer and self._answer.step) or 0)
        if self._answer is None and self._ending != "stopped":
            raise self._not_live
        step = self._ledger.append().newest_step
        if self._ending == "failed" or step < must_save or (self._ending == "dead" and not must_save):
            raise UnbrokenError(f"The run has ended, but not with a checkpoint for this stop. {self._describe_saved()}")
        end = time.monotonic() + _EXIT
        while is_locked(self._directory) and time.monotonic() < end:  # So that the next command can be a resume.
            time.sleep(_POLL / 4)
        return step

    def drain(self, name: str) -> tuple[str, ...]:
        """Returns the hosts that have left. A machine's name stands for all of its hosts."""
        hosts = self._hosts_named(name)
        with self._standing(Order("drain", hosts)):
            for status in self._statuses():
                has_left = self._answer is not None and set(hosts).isdisjoint(status.hosts)
                if has_left and status.state in ("training", "paused"):
                    if status.state == "paused":
                        self._tell(f"The run is paused. {status.detail}")
                    return hosts
        if self._answer is None and self._ending != "stopped":
            raise self._not_live
        if self._ending not in ("stopped", "finished"):
            raise UnbrokenError(f"The run has ended during the hand-over ({self._ending}). {self._describe_saved()}")
        self._tell(f"The run has {self._ending}. {self._describe_saved()}")
        return hosts

    @property
    def _saved_step(self) -> int:
        return state.newest_step if (state := self._ledger.last_read) else 0

    def _describe_saved(self) -> str:
        return f"Its newest checkpoint has step {self._saved_step}." if self._saved_step else "It has no checkpoint."

    def _is_late_enough(self, step: int) -> bool:
        """Whether a checkpoint of `step` does what `save` has ordered."""
        wanted = self._answer.step if self._answer else None
        return self._ending == "finished" or (wanted is not None and step >= wanted)

    def _hosts_named(self, name: str) -> tuple[str, ...]:
        """`name` is that of a host, of one of its workers, or of its machine."""
        first: Status | None = None
        for status in self._statuses():
            workers = status.layout.workers if status.layout else ()
            named = {name, *(host_of(worker.id) for worker in workers if name in (worker.id, worker.host))}
            machine = machine_name(name)
            if hosts := tuple(host for host in status.hosts if host in named or host.rpartition("-")[0] == machine):
                return hosts
            first = first if first and first.generation == status.generation else status
            if status.time - first.time > _ARRIVAL:
                more = f", and {len(status.hosts) - _LISTED_HOSTS} more" if len(status.hosts) > _LISTED_HOSTS else ""
                raise Refused(f"The run has no host {name!r}. It has {', '.join(status.hosts[:_LISTED_HOSTS])}{more}.")
        raise self._not_live

    @contextmanager
    def _standing(self, order: Order) -> Iterator[None]:
        """An order to leave stays once it has been accepted, for the sake of a host that is frozen or cut off."""
        box = OrderBox(self._store, self._launch, find_order_key(self._run, self._launch))
        try:
            box.place(self._name, order)
            yield
        finally:
            if order.kind == "save" or self._answer is None:
                with suppress(StoreError):
                    box.withdraw(self._name)

    def _statuses(self) -> Iterator[Status]:
        """Yields the launch's status again and again, and notes the answer in it. Ends when the launch does."""
        signs: object = None
        changed_at = time.monotonic()
        while not self._ending:
            try:
                status = self._look()
                if signs != (signs := (status and status.time, beacon.read(self._store, self._launch))):
                    changed_at = time.monotonic()
                elif time.monotonic() - changed_at > _SILENCE and not self._ending:
                    self._ending, changed_at = self._ending_in_silence(), time.monotonic()
            except StoreError as error:
                status, changed_at = None, time.monotonic()
                self._tell_once(f"Waiting for the store. {error}")
            if status:
                yield status
            time.sleep(0 if self._ending else _POLL)

    def _look(self) -> Status | None:
        """None if this launch has written no status yet."""
        status, state = read_written_status(self._store), self._ledger.read()
        if state.launch is None or state.launch.id != self._launch:
            has_stopped = state.ending and state.ending.outcome == "stopped" and state.timeline == self._timeline
            self._ending = "stopped" if has_stopped else "launched anew"
        if status is None or status.launch != self._launch:
            return None
        if status.answers is None and status.live:
            raise Refused("The run's version of Unbroken takes no orders. Send its hosts SIGTERM to save and stop.")
        answer = (status.answers or {}).get(self._name)
        if answer and answer.is_refused:
            raise Refused("UNBROKEN_TOKEN is not this run's token. If `unbroken run` made its own, unset the variable.")
        self._answer = answer or self._answer
        self._ending = self._ending if status.live else status.state
        return status

    def _ending_in_silence(self) -> str:
        """Empty if the run is alive after all. Its hosts may be waiting out a long --deadline."""
        signal = beacon.read(self._store, self._launch)
        report = status_report(self._directory)
        if report.state == "unknown":
            self._tell_once(f"Waiting for the run. {report.detail}")
        self._look()
        if self._ending or report.live or beacon.read(self._store, self._launch) != signal:
            return self._ending
        return report.state if self._answer else "dead"

    def _tell_once(self, note: str) -> None:
        topic = note.partition(".")[0]
        if topic not in self._told:
            self._told.add(topic)
            self._tell(note)

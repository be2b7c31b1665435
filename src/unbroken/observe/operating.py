"""`unbroken save`, `stop` and `drain`: each places an order in the store, and follows the run until it is carried out.

They need no connection to the run. So they work wherever the store does, and a failover only makes them wait.
debts.py has the rule by which an order succeeds.
"""

import math
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from unbroken.agent.joining import beacon
from unbroken.agent.joining.addresses import is_on_this_machine
from unbroken.agent.joining.order_keys import find_order_key
from unbroken.agent.joining.startup_checks import is_locked
from unbroken.agent.processes.worker_processes import machine_name
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger.changes import Change, End, KeepForGood, Stop
from unbroken.checkpoint.records.orders import Order, OrderBox, OrderKind
from unbroken.checkpoint.records.run import Status, open_registered, read_run, read_written_status
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import START_DEADLINES, PatientStore
from unbroken.comm.messages import host_of
from unbroken.comm.optional_work import begin
from unbroken.comm.shared_flags import SharedFlags
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.errors import Refused, UnbrokenError
from unbroken.observe.debts import Debt
from unbroken.observe.history import open_run
from unbroken.observe.status import StatusReport, unless_outlived
from unbroken.observe.status import status as status_report

# All in seconds.
PATIENCE = 30.0  # For so long an order waits for a lost host that it needs, which may be only frozen or cut off.
_POLL = 0.2
_SILENCE = 3.0  # A live run writes its status or its beacon every second. After this long, `status` is asked.
_ARRIVAL = 3.0  # A host that has just joined, or has yet to find a new coordinator, is in the status after this long.
_EXIT = 10.0  # At most so long, `unbroken run` takes to exit after it has recorded its stop.
_WITHDRAWAL = 10.0
_LISTED_HOSTS = 50
_SILENT = "silent"
"""The ending of a launch that has long shown no sign of life, and whose processes this machine cannot see."""


def open_live_run(directory: str, tell: Callable[[str], None]) -> "LiveRun":
    """Each request waits for a store that is away."""

    def patient(store: Store) -> Store:
        return PatientStore(store, math.inf, lambda error: tell(f"Waiting for the store. {error}"))

    with suppress(StoreError):  # `open_run` has the message for wrong keys.
        if directory.startswith("s3://"):  # A directory that is away looks like a wrong path.
            read_run(patient(open_store(directory)))
    run = open_run(directory)[1].id
    store = patient(open_registered(directory, run))
    return LiveRun(directory, store, partial(find_order_key, run), partial(status_report, directory), tell)


def await_exit(directory: str) -> None:
    """So that the command after a `stop` can be a resume."""
    end = time.monotonic() + _EXIT
    while is_locked(directory) and time.monotonic() < end:
        time.sleep(_POLL / 4)


class LiveRun:
    """The launch that has the run in `directory`. It takes one order."""

    def __init__(
        self,
        directory: str,
        store: Store,
        key_of_launch: Callable[[str], bytes],
        diagnose: Callable[[], StatusReport],
        tell: Callable[[str], None],
        system: System = REAL_SYSTEM,
    ) -> None:
        """`diagnose` says whether a silent run is dead. `tell` is given notes for the user."""
        self._store, self._ledger, self._system = store, Ledger(store), system
        self._key_of_launch, self._diagnose = key_of_launch, diagnose
        self._tell, self._told = tell, set[str]()
        self._not_live = Refused(f"No run is live in {directory}. `unbroken status` shows how it has ended.")
        self._state, status = self._ledger.read(), self._read_status()
        launch = self._state.launch
        if launch is None or self._state.has_closed(launch.id):
            raise self._not_live
        self._launch, self._timeline = launch.id, self._state.timeline
        self._status = status if status and status.launch == launch.id else None
        if self._status and not self._status.live:
            raise self._not_live
        if not SharedFlags(launch.job, launch.steps).has_this_protocol:  # An entry of this version would end its hosts.
            raise Refused("The run's hosts have another version of Unbroken. Use that one, or send them SIGTERM.")
        self._has_shown_life = False
        self._ending = ""
        """The state in which the launch has ended, once it has."""

    def save(self, keep: bool) -> int:
        """Returns the step of a durable checkpoint, which has every step that the run had reported."""
        with self._standing("save") as debt:
            for status in self._statuses(debt):
                if debt.is_saved(self._state) and (self._state.newest_step or status.state == "paused"):
                    break

        def decide(state: LedgerState) -> list[KeepForGood]:
            """It is the newest checkpoint that is kept, since any other may be pruned at this very moment."""
            self._require_saved(debt, state)
            if not state.newest_step:
                raise UnbrokenError("The run has no state to save. It has no checkpoint.")
            return [KeepForGood(state.newest_step)] if keep and not state.checkpoints[-1].is_permanent else []

        return self._ledger.update(decide).newest_step  # This also makes sure that the entry is durable.

    def stop(self) -> int:
        """Returns the step that a resume begins with."""
        with self._standing("stop") as debt:
            for _ in self._statuses(debt):
                pass

        def decide(state: LedgerState) -> list[Change]:
            """The coordinator records the stop, unless it dies first, or leaves the checkpoint to the workers."""
            if stop := state.stop_of(self._launch):  # It may be another operator's.
                debt.is_accepted, debt.step = True, max(debt.step, stop.step)
            self._require_saved(debt, state)
            if self._ending == "failed":
                raise UnbrokenError(f"The run has failed. {debt.describe(state)}")
            if stop or self._ending == "finished":
                return []
            if state.launch is None or state.launch.id != self._launch:
                raise UnbrokenError("Other hosts have launched the run anew before it had stopped. Stop it again.")
            now, step = time.time(), state.newest_step
            generation = self._status.generation if self._status else 0
            return [End("stopped", now, generation, step, state.launch.steps, step), Stop(self._launch, step, now)]

        state = self._ledger.update(decide)
        is_resumed = state.launch and state.launch.id != self._launch
        return debt.step if is_resumed and self._ending != "finished" else state.newest_step

    def drain(self, name: str) -> tuple[str, ...]:
        """Returns the hosts that have left. A machine's name stands for all of its hosts."""
        hosts = self._hosts_named(name)
        with self._standing("drain", hosts) as debt:
            for status in self._statuses(debt):
                if debt.have_hosts_left() and debt.is_safe(self._state) and status.state in ("training", "paused"):
                    if status.state == "paused":
                        self._tell(f"The run is paused. {status.detail}")
                    if debt.is_saved(self._state):
                        self._ledger.append()  # An entry can be read before it is durable.
                    return hosts
        state = self._ledger.append()
        self._require_saved(debt, state)
        has_released_all = self._ending == "finished" or state.stop_of(self._launch)
        if not (has_released_all or (self._ending == "stopped" and debt.left.issuperset(hosts))):
            raise UnbrokenError(f"The run has ended during the hand-over ({self._ending}). {debt.describe(state)}")
        self._tell(f"The run has {self._ending}. {debt.describe(state)}")
        return hosts

    def _require_saved(self, debt: Debt, state: LedgerState) -> None:
        if self._ending == _SILENT and not debt.is_saved(state):
            raise UnbrokenError(f"The run is dead, or has long lacked its store. {debt.describe(state)}")
        if not (debt.is_accepted or self._has_shown_life):
            raise self._not_live
        if state.doubt or state.timeline != self._timeline:
            raise UnbrokenError("The run has found a wrong result, or has gone back. See `unbroken status`.")
        if not (debt.is_saved(state) or self._ending == "finished"):
            when = "it saved" if debt.is_accepted else "it read the order"
            raise UnbrokenError(f"The run has ended ({self._ending}) before {when}. {debt.describe(state)}")

    def _hosts_named(self, name: str) -> tuple[str, ...]:
        """`name` is that of a host, of one of its workers, or of its machine."""
        first: Status | None = None
        for status in self._statuses(None):
            workers = status.layout.workers if status.layout else ()
            named = {name, *(host_of(worker.id) for worker in workers if name in (worker.id, worker.host))}
            machine = machine_name(name)
            hosts = tuple(host for host in status.hosts if host in named or host.rpartition("-")[0] == machine)
            first = first if first and first.generation == status.generation else status
            has_waited = status.time - first.time > _ARRIVAL
            # Until a new coordinator has its layout, it may have heard only some of a machine's hosts.
            if hosts and (status.layout or status.state == "paused" or hosts == (name,)):
                return hosts
            if has_waited and not hosts:
                more = f", and {len(status.hosts) - _LISTED_HOSTS} more" if len(status.hosts) > _LISTED_HOSTS else ""
                raise Refused(f"The run has no host {name!r}. It has {', '.join(status.hosts[:_LISTED_HOSTS])}{more}.")
        if self._ending == _SILENT:
            raise UnbrokenError("The run is dead, or has long lacked its store.")
        raise self._not_live

    @contextmanager
    def _standing(self, kind: OrderKind, hosts: tuple[str, ...] = ()) -> Iterator[Debt]:
        """An order to leave stays once it has been accepted, for the sake of a host that is frozen or cut off."""
        order = Order(kind, hosts, self._status.reached if self._status else 0)
        debt = Debt(order, secrets.token_hex(8))
        box = OrderBox(self._store, self._launch, self._key_of_launch(self._launch))
        is_refused = False
        try:
            box.place(debt.name, order)
            yield debt
        except Refused:  # Its exit status says that nothing changes.
            is_refused = True
            raise
        finally:
            is_awaited = kind == "stop" or not debt.left.issuperset(hosts)
            if is_refused or not (debt.is_accepted and is_awaited):
                self._withdraw(box, debt)

    def _withdraw(self, box: OrderBox, debt: Debt) -> None:
        may_stand = debt.order.kind != "save" and not debt.is_accepted
        try:
            with suppress(StoreError, OSError):
                begin("withdraw", lambda _: box.withdraw(debt.name), self._system).outcome(_WITHDRAWAL)
                may_stand = False
        finally:  # Also after a second Ctrl-C.
            if may_stand:
                self._tell("The order could not be withdrawn, so the run may still obey it, unless you delete orders/.")

    def _statuses(self, debt: Debt | None) -> Iterator[Status]:
        """Yields the launch's status again and again, and notes it in `debt`. Ends when the launch does."""
        signs: object = None
        changed_at = unhindered_at = self._system.monotonic()
        asked_at = -math.inf
        while not self._ending:
            try:
                began, status = self._system.monotonic(), self._look(debt)
                if self._system.monotonic() - began > 2 * _SILENCE:  # The run may have lacked the store too.
                    changed_at = unhindered_at = self._system.monotonic()
                earlier, signs = signs, (status and status.time, beacon.read(self._store, self._launch))
                if signs != earlier:
                    changed_at = self._system.monotonic()
                    self._has_shown_life |= earlier is not None
                elif self._system.monotonic() - max(changed_at, asked_at) > _SILENCE and not self._ending:
                    self._ending = self._ending_in_silence(debt, self._system.monotonic() - changed_at)
                    asked_at = self._system.monotonic()
            except StoreError as error:
                status, changed_at = None, self._system.monotonic()
                unhindered_at = changed_at
                self._tell_once(f"Waiting for the store. {error}")
            if status:
                yield status
            obstacle = self._obstacle(debt) if debt and not self._ending else None
            if obstacle is None:
                unhindered_at = self._system.monotonic()
            elif changed_at - unhindered_at > PATIENCE:  # An old status is no reason to give up.
                raise obstacle
            self._system.sleep(0 if self._ending else _POLL)

    def _obstacle(self, debt: Debt) -> UnbrokenError | None:
        if debt.order.kind == "stop":  # It ends the run, whatever that has lost.
            return None
        if obstacle := debt.obstacle(self._state):
            self._tell_once(f"Waiting up to {PATIENCE:.0f} s for lost hosts to return. {obstacle}")
        elif debt.is_being_computed_again(self._state):
            self._tell_once(f"The run has lost steps. Waiting until it has computed step {debt.step} again.")
        return obstacle

    def _look(self, debt: Debt | None) -> Status | None:
        """None if this launch has written no status yet."""
        status, self._state = self._read_status(), self._ledger.read()
        if self._state.launch is None or self._state.launch.id != self._launch:
            self._ending = "stopped" if self._state.stop_of(self._launch) else "launched anew"
            self._has_shown_life = True
        if status is None or status.launch != self._launch:
            return None
        if debt:
            debt.note(status)
        self._status = status
        self._ending = self._ending if status.live else status.state
        self._has_shown_life |= not status.live
        return status

    def _read_status(self) -> Status | None:
        status = read_written_status(self._store)
        return status and unless_outlived(self._store, status, self._system)

    def _ending_in_silence(self, debt: Debt | None, seconds: float) -> str:
        """Empty if the run is alive after all. Its hosts may be waiting out a long --deadline."""
        signal = beacon.read(self._store, self._launch)
        try:
            report = self._diagnose()
        except Refused:  # The store is away.
            return ""
        if report.state == "unknown":
            self._tell_once(f"Waiting for the run. {report.detail}")
        self._look(debt)
        if self._ending or report.live or beacon.read(self._store, self._launch) != signal:
            return self._ending
        if report.state == "dead" and self._status and not _is_seen_from_here(self._status):
            patience = max(PATIENCE, START_DEADLINES * self._status.deadline)
            if seconds < patience:
                self._tell_once(f"Waiting up to {patience:.0f} s for the run, which may be frozen or lack its store.")
                return ""
            return _SILENT
        return report.state if debt and debt.is_accepted else "dead"

    def _tell_once(self, note: str) -> None:
        topic = note.partition(".")[0]
        if topic not in self._told:
            self._told.add(topic)
            self._tell(note)


def _is_seen_from_here(status: Status) -> bool:
    """Whether this machine would notice a coordinator that was alive. From any other, a firewall may be in the way."""
    is_loopback = status.coordinator.startswith("127.")
    if is_loopback or not status.coordinator:
        return not is_loopback or status.host == socket.gethostname()
    return is_on_this_machine(status.coordinator)

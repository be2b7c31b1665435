"""A stand-in for coordinator/storage_thread.py. It runs the real ledger and the real history log."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from tests.simulation.scenario import HUNG_REQUESTS
from tests.simulation.store import Client, Files
from tests.simulation.system import SimulatedSystem
from tests.simulation.world import DEADLINE, Process, Thread, Violation
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import FencedStore, Ledger
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import history_log, read_recorded_results
from unbroken.checkpoint.records.open_checks import read_open_checks, write_open_checks
from unbroken.checkpoint.records.run import _read_status_file, write_status
from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore, request_seconds
from unbroken.comm.messages import Permit, RouteTable, SequenceNumber, timeline_of
from unbroken.comm.settings import KEPT
from unbroken.coordinator.effects import (
    CleanUp,
    CommitCheckpoint,
    FindCheckpoint,
    FindRival,
    MarkInDoubt,
    RecordEvidence,
)
from unbroken.coordinator.evidence import missing_from
from unbroken.coordinator.status import describe
from unbroken.errors import UnbrokenError, WentBack
from unbroken.events import Event, Evicted, Stepped

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader

T = TypeVar("T")
_FLUSH_SECONDS = 1.0
_RETRY_SECONDS = 0.5


class _Borrowing:
    def __init__(self, thread: "StorageThread") -> None:
        self._thread = thread

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return getattr(Client(self._thread._storage, self._thread.client()), method)


class StorageThread:
    """Makes one coordinator's requests to the store. A second thread deletes old checkpoints."""

    def __init__(self, leader: "Leader") -> None:
        self.closing = False
        self._leader, self._machine, self._storage = leader, leader.machine, leader.run.storage
        self._timeline = timeline_of(leader.machine.config.generation)
        self._threads = ReadThreads(SimulatedSystem(leader))
        self._lender: Process | None = None
        self._ledger = Ledger(_Borrowing(self), leader.run.launch, self._timeline)
        self._log = history_log(FencedStore(self._through(_Borrowing(self))), leader.machine.config.generation)
        self._events: list[Event] = []
        self._requests: list[FindCheckpoint | CommitCheckpoint] = []
        self._logged = self._evictions = 0
        self._urgent = self._needs_clean_up = self._has_read_ledger = False
        self._current, self._horizon = SequenceNumber(0, 0), 0
        self._thread = Thread(leader, self._run)
        self._cleaner = Thread(leader, self._clean)

    def record(self, event: Event) -> None:
        self._events.append(event)
        if not isinstance(event, Stepped):
            self._wake()
        elif len(self._events) == 1:
            self._leader.world.after(_FLUSH_SECONDS, self._leader, self._wake)

    def take_on(self, request: FindCheckpoint | CommitCheckpoint) -> None:
        self._requests.append(request)
        self._wake()

    def clean_up(self, request: CleanUp) -> None:
        self._current, self._horizon, self._needs_clean_up = request.seq, request.horizon, True
        self._cleaner.wake()

    def borrow(self, worker: Process) -> None:
        self._lender = self._lender or worker

    def client(self) -> Process:
        """Whose access to the store is used. The messages to a lender are not simulated, only whether they arrive."""
        leader, lender, connects = self._leader, self._lender, self._leader.run.network.connects
        is_needed = not leader.lease.replaceable or self._machine.stop.closing
        works = lender and lender.alive and connects(leader, lender) and connects(lender, self._storage)
        if not (is_needed and works and lender.host not in self._storage.silent_to):
            self._lender = None
        return self._lender or leader

    @property
    def reaches_the_store(self) -> bool:
        leader = self._leader
        return leader.run.network.connects(leader, self._storage) and leader.host not in self._storage.silent_to

    def find_rival(self, request: FindRival) -> None:
        if self.reaches_the_store:
            self._leader.post(self._machine.found_rival, request, self._storage.latest_status)

    def write_status(self) -> None:
        """The status itself is not simulated, only that writing it shows whether the run has gone back."""
        with suppress(StoreError):
            try:
                self._ledger.through(Client(self._storage, self._leader)).read()
            except WentBack:
                self._leader.post(self._machine.went_back)

    def encode_unsimulated_records(self) -> None:
        """No simulated process reads the status or the open checks. They must still survive their real encoding."""
        files, open_checks = Files(), self._machine.open_checks.current()
        status = describe(self._machine, self._leader.world.now, RouteTable(), "", stopped=False)
        write_status(files, status)
        write_open_checks(files, open_checks)
        if (_read_status_file(files), read_open_checks(files)) != (status, open_checks):
            raise Violation("encoding", f"a record is not read as it was written: {files.data}")

    def close(self, seconds: float) -> None:
        self.closing = True
        self._wake()
        self._leader.world.after(seconds, self._leader, self._exit)

    def _through(self, store: Store) -> Ledger:
        """A thread for each request is slow, so only runs in which a request can hang have them."""
        leader = self._leader
        if leader.world.seed in HUNG_REQUESTS:
            on_overdue = partial(leader.post, self._machine.store_silent)
            store = RepeatingStore(store, request_seconds(DEADLINE), on_overdue, self._threads)
        return self._ledger.through(store)

    def _exit(self) -> None:
        self._leader.lease.give_up()
        self._leader.kill()

    def _wake(self) -> None:
        self._urgent = True
        self._thread.wake()

    def _run(self) -> None:
        while True:
            while not self._urgent:
                self._thread.wait()
            closing, self._urgent = self.closing, False
            try:
                self._work(list(self._requests))
                if closing:
                    return self._exit()
            except StoreError as error:
                self._leader.post(self._machine.store_failed, error)
                self._urgent = True
                self._leader.world.sleep(_RETRY_SECONDS)
            except WentBack:
                return self._leader.post(self._machine.went_back)
            except UnbrokenError as error:
                self._requests.clear()
                self._leader.post(self._machine.fail, error)

    def _work(self, requests: list[FindCheckpoint | CommitCheckpoint]) -> None:
        leader, machine, storage = self._leader, self._machine, self._storage
        is_marked = partial(self._ends_in_doubt, requests)
        may_be_marked = leader.run.spot_checks.enabled or machine.ending.finding
        if requests and may_be_marked and storage.run(self.client(), is_marked):
            requests = []
        for request in (request for request in requests if isinstance(request, FindCheckpoint)):
            checkpoint = self._ask(self._find)
            self._requests.remove(request)
            leader.post(machine.found, checkpoint)
        for evidence in (request for request in requests if isinstance(request, RecordEvidence)):
            self._ask(partial(Ledger.update, decide=partial(missing_from, request=evidence)))
            self._requests.remove(evidence)
            leader.post(machine.evidence_recorded, evidence)
        events, self._events = self._events, []
        for event in events:
            self._log.append(event)
            self._logged = max(self._logged, event.step if isinstance(event, Stepped) else 0)
            self._evictions += isinstance(event, Evicted)
        storage.wait()
        storage.hang(self.client(), partial(leader.post, machine.store_silent))
        self._log.flush()
        leader.post(machine.recorded, self._logged, self._evictions)
        for commit in (request for request in requests if isinstance(request, CommitCheckpoint)):
            if storage.holds_a_commit:
                self._die_during_commit(commit)
                return
            retention = attempts.Retention(KEPT, [self._horizon])
            work = partial(attempts.commit, manifest=commit.manifest, seq=commit.seq, retention=retention)
            manifest, newest = self._ask(work)
            if newest == attempts.ABORTED and storage.run(self.client(), partial(self._ends_in_doubt, [commit])):
                continue
            self._needs_clean_up = True
            self._cleaner.wake()
            self._requests.remove(commit)
            leader.world.paths["checkpoint commit overtaken by a rival's"] += newest > commit.manifest.step
            leader.world.paths["checkpoint commit forestalled by a successor's abort"] += newest == 0
            leader.post(machine.checkpoint_committed, manifest, newest)

    def _ask(self, work: Callable[[Ledger], T]) -> T:
        return self._storage.run(self.client(), lambda store: work(self._through(store)))

    def _ends_in_doubt(self, requests: list[object], store: Store) -> bool:
        failure, steps = None, self._machine.config.profile.steps
        for mark in (request for request in requests if isinstance(request, MarkInDoubt)):
            failure = in_doubt.record(store, mark.finding, mark.reached, steps, self._timeline)
        if failure := failure or in_doubt.marked(store):
            self._requests = [request for request in self._requests if request not in requests]
            self._leader.post(self._machine.found_doubt, failure)
        return failure is not None

    def _die_during_commit(self, commit: CommitCheckpoint) -> None:
        """Kills the coordinator before or after it writes the manifest. The rest of its commit lands much later."""
        storage, ledger = self._storage, self._ledger.through(self._storage.files)
        with suppress(WentBack):
            if storage.world.chance(0.5):
                storage.world.note(self._leader.name, "lost between manifest and entry")
                attempts._write_manifest(ledger, ledger.update(lambda _: ()), commit.manifest, commit.seq)

        def finish() -> None:
            with suppress(WentBack):
                attempts.commit(ledger, commit.manifest, commit.seq, attempts.Retention(KEPT, [self._horizon]))

        # A successor adopts an attempt that still has its writers. Only without them does it abort the attempt.
        for worker in self._leader.run.workers.values() if storage.world.chance(0.75) else ():
            worker.trainer.writer.permit(Permit(commit.seq, 0, None))
        storage.holds_a_commit = False
        storage.delayed.append(finish)
        self._leader.kill()

    def _find(self, ledger: Ledger) -> Manifest | UnbrokenError | None:
        store = ledger.store
        try:
            checkpoint = catalog.newest_checkpoint(store)
            if not self._has_read_ledger:
                self._leader.post(self._machine.read_ledger, ledger.read())
                self._has_read_ledger = True
            if checkpoint and checkpoint.step == self._machine.config.profile.steps:
                for shard in checkpoint.shards:
                    catalog.read_shard(store, shard)
                ledger.update(lambda _: ())
            if self._leader.run.spot_checks.enabled:
                recorded = read_recorded_results(store, checkpoint.step if checkpoint else 0, skip=print)
                self._leader.post(self._machine.must_reproduce, recorded, checkpoint.step if checkpoint else 0)
        except StoreError:
            raise
        except UnbrokenError as error:
            ledger.read()
            return error
        ledger.read()
        return checkpoint

    def _clean_up(self, seq: SequenceNumber, horizon: int, ledger: Ledger) -> None:
        if not (self._leader.run.spot_checks.enabled and self._ends_in_doubt([], ledger.store)):
            attempts.clean_up(ledger, seq, attempts.Retention(KEPT, [horizon]))

    def _clean(self) -> None:
        refused = self._leader.run.checks.capacity.refused
        while True:
            while not self._needs_clean_up:
                self._cleaner.wait()
            self._needs_clean_up, seq, failure = False, self._current, None
            try:
                self._ask(partial(self._clean_up, seq, self._horizon))
                refused.discard(seq)
            except WentBack:
                return self._leader.post(self._machine.went_back)
            except UnbrokenError as error:
                failure = error
                refused.add(seq)
            self._leader.post(self._machine.cleaned_up, seq, failure)

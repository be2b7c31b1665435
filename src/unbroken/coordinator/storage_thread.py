"""The coordinator's requests to the store: history, status and checkpoints. They run in background threads."""

import math
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Literal

from unbroken.checkpoint import attempts, catalog, resumes
from unbroken.checkpoint.ledger import FencedStore, Ledger
from unbroken.checkpoint.ledger.writer import Decide
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import history_log, read_recorded_results, retractions
from unbroken.checkpoint.records.open_checks import choose_reserve, read_open_checks, read_reserve, write_open_checks
from unbroken.checkpoint.records.pins import PinLog
from unbroken.checkpoint.records.results import unbound
from unbroken.checkpoint.records.run import Status, read_written_status
from unbroken.checkpoint.records.status_writer import StatusWriter
from unbroken.checkpoint.records.texts import has_changed_metrics
from unbroken.checkpoint.store import NoRoom, Store, StoreError
from unbroken.checkpoint.store.refusals import FULL_SECONDS
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore, StoreWatchdog, request_seconds
from unbroken.comm.messages import KeepEvery, OpenChecks, SequenceNumber, timeline_of
from unbroken.comm.settings import FEWEST_KEPT, KEPT
from unbroken.comm.system import REAL_SYSTEM
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import (
    CleanUp,
    CommitCheckpoint,
    FindCheckpoint,
    FindRival,
    MarkInDoubt,
    RecordEvidence,
)
from unbroken.coordinator.evidence import missing_from
from unbroken.coordinator.pruning_thread import PruningThread
from unbroken.coordinator.room import RoomForAStop
from unbroken.errors import Damaged, Refused, UnbrokenError, WentBack
from unbroken.events import Event, Evicted, Failed, Finished, LaidOut, Pins, Stepped

_FLUSH_SECONDS = 1.0
_RETRY_SECONDS = 0.5
_FIRST_LATENCY = 2.5
"""Seconds that a request is assumed to take until one has ended, or a slow store would depose each new coordinator."""
_FULL_SECONDS, _FEWER_SECONDS = FULL_SECONDS, 3600.0
"""For how long only old evidence is deleted to make room, and for how long fewer checkpoints are kept after that."""
_NO_ROOM = (
    "Checkpoints are delayed, since the store has no room for another. Unless it was given --keep-saves, the run now "
    f"keeps {FEWEST_KEPT}, so a failed spot check may cost more steps. Give the store more room."
)
_MAX_INCOMPLETE = 3
"""The run fails once this many checkpoint attempts in a row have had shards that the coordinator cannot see."""

_Writer = Literal["workers", "coordinator"]
_Request = FindCheckpoint | CommitCheckpoint | MarkInDoubt | RecordEvidence


class StorageThread:
    def __init__(
        self,
        store: Store,
        coordinator: Coordinator,
        post: Callable[[Callable[[], None]], None],
        launch: str | None = None,
        retracts_to: int | None = None,
        inherit: Callable[[Status], None] = lambda _: None,
    ) -> None:
        """`post` schedules a call on the coordinator's own thread. `inherit` gets the launch's last status there."""
        self._launch, self._inherit = launch, inherit
        self.status: Status | None = None
        """Written with the next flush."""
        self._timeline = timeline_of(coordinator.config.generation)
        seconds = request_seconds(coordinator.config.deadline)
        self._unfenced = RepeatingStore(store, seconds, self._report_silence)
        self._ledger = Ledger(self._unfenced, launch, self._timeline)
        self._store = FencedStore(self._ledger)
        self._clean_up_ledger = self._ledger.through(RepeatingStore(store, seconds))
        """Gives up on a request that keeps hanging, since checkpoints can go on without a clean-up."""
        self._coordinator, self._post = coordinator, post
        self._after_failure = partial(resumes.after_failure, retracts_to=retracts_to)
        self._log = history_log(self._store, coordinator.config.generation)
        self._pins = PinLog(self._store, coordinator.config.generation, self._found_pins)
        self._status_writer = StatusWriter(self._ledger)
        self._changed = threading.Condition()
        self._events: list[Event] = []
        self._requests: list[_Request] = []
        self._flushes: list[threading.Event] = []
        self._find_rival: FindRival | None = None
        self._logged = self._evictions = self._incomplete = 0
        self._urgent = self._closing = self._in_doubt = self._has_read_status = False
        self._recorded: range | None = None
        """Once the history has been read: from the checkpoint's step to the last that must be reproduced."""
        self._retractions: list[int] = []
        self._has_resumed = False
        self._verdicts: list[Decide] = []
        """What the ledger is yet to learn of how the resume has gone."""
        self._clean_up_due = threading.Event()
        self._cleaning = threading.Lock()
        self._latest_clean_up = CleanUp(SequenceNumber(0, 0), 0)
        self._stored_checks: tuple[OpenChecks, ...] = ()
        self._full_since: dict[_Writer, float] = {}
        """Since when the store has refused their writes without a break."""
        self._uploaded: tuple[SequenceNumber | None, int] = None, 0
        """The attempt at the workers' last refusal, and how many of its shards were written then."""
        self._keeps_fewer_until = -math.inf
        self._has_lacked_room = False
        """Until then, a run with a reserve keeps one more checkpoint while lost hosts may still report a finding."""
        self._is_too_small = False
        """Whether the store was full again after the hour. The reserve then goes, or the safe checkpoint would age."""
        self._room = RoomForAStop()
        self._old_evidence = PruningThread(FencedStore(self._clean_up_ledger), lambda: coordinator.log.progress)
        self._troubled_since = math.inf
        """Since when the store has failed, or been silent."""
        (probes := ReadThreads()).latency = _FIRST_LATENCY
        self._watchdog = StoreWatchdog(store, coordinator.config.deadline, self._report_silence, probes)
        self._thread = REAL_SYSTEM.start("storage", self._run)
        REAL_SYSTEM.start("clean-up", self._run_clean_ups)

    def record(self, event: Event) -> None:
        with self._changed:
            self._events.append(event)
            if isinstance(event, LaidOut | Finished) and not self._has_resumed:
                self._has_resumed = True
                self._verdicts += [resumes.after_loading] if self._timeline else []
            elif isinstance(event, Failed) and not event.in_doubt:
                was_refused = event.status == Refused.status
                if was_refused or not self._has_resumed:
                    self._verdicts.append(partial(self._after_failure, was_refused=was_refused))
            if not isinstance(event, Stepped):
                self._urgent = True
                self._changed.notify()

    def submit(self, request: _Request) -> None:
        self._in_doubt |= isinstance(request, MarkInDoubt)
        with self._changed:
            self._requests.append(request)
            self._changed.notify()

    def find_rival(self, request: FindRival) -> None:
        with self._changed:
            self._find_rival, self._urgent = request, True
            self._changed.notify()

    def clean_up(self, request: CleanUp) -> None:
        self._latest_clean_up = request
        self._old_evidence.prune()
        self._clean_up_due.set()

    def make_room(self, writer: _Writer = "workers") -> None:
        """The store has refused a write. Old evidence goes first, and then the fourth checkpoint of the default."""
        self._old_evidence.make_room()
        now = time.monotonic()
        if writer == "workers" and (attempt := self._coordinator.checkpointing.checkpoint):
            (seq, written), self._uploaded = self._uploaded, (attempt.seq, len(attempt.uploads.written))
            if seq == attempt.seq and written < len(attempt.uploads.written):
                self._full_since.pop(writer, None)
        full_since = self._full_since.setdefault(writer, now)
        knows_open_checks = self._latest_clean_up.horizon > 0
        if knows_open_checks and not self._has_lacked_room:
            self._has_lacked_room = True
            self._clean_up_due.set()
        if self._coordinator.stop.is_saving and knows_open_checks and (state := self._ledger.last_read):
            self._room.refused(len(attempts.prunable_steps(state)), time.monotonic())
            self._clean_up_due.set()
        if now - full_since > _FULL_SECONDS and knows_open_checks:
            if now > self._keeps_fewer_until:
                self._is_too_small = now < self._keeps_fewer_until + _FEWER_SECONDS
            self._keeps_fewer_until = now + _FEWER_SECONDS
            self._clean_up_due.set()
            self._post(partial(self._coordinator.out.warn, "room", _NO_ROOM))

    def hurry(self) -> None:
        """Writes the history and the status now."""
        with self._changed:
            self._urgent = True
            self._changed.notify()

    def flush(self) -> threading.Event:
        """The result is set once all that `close` would write now has been written."""
        with self._changed:
            self._flushes.append(done := threading.Event())
            self._urgent = True
            self._changed.notify()
        return done

    def close(self, seconds: float, outwaits_slowness: bool = False) -> None:
        """Writes what is left. It waits at most `seconds`, which with `outwaits_slowness` run only during trouble."""
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._thread.join(seconds)
        while outwaits_slowness and self._thread.is_alive() and time.monotonic() - self._troubled_since < seconds:
            self._thread.join(_RETRY_SECONDS)

    def _found_pins(self, stored: Pins) -> None:
        self._post(partial(self._coordinator.log.found_pins, stored))

    def _report_silence(self, error: StoreError, seconds: float) -> None:
        self._troubled_since = min(self._troubled_since, time.monotonic() - seconds)
        self._post(partial(self._coordinator.store_silent, error, seconds))

    def _run(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._requests or self._urgent or self._closing, _FLUSH_SECONDS)
                closing, requests, self._urgent = self._closing, list(self._requests), False
                flushes = len(self._flushes)
            try:
                with self._watchdog.watching():
                    self._work_on_this_run(requests)
                self._troubled_since = math.inf
                self._full_since.pop("coordinator", None)
                if closing or flushes:
                    self._clean_up_if_due()
                for _ in range(flushes):
                    self._flushes.pop(0).set()
                if closing:
                    return None
            except StoreError as error:
                if isinstance(error, NoRoom):
                    self.make_room("coordinator")
                if isinstance(error, NoRoom) and any(isinstance(request, CommitCheckpoint) for request in requests):
                    self._clean_up_due.set()  # The coordinator asks for none while it waits for a commit.
                self._troubled_since = min(self._troubled_since, time.monotonic())
                self._post(partial(self._coordinator.store_failed, error))
                time.sleep(_RETRY_SECONDS)
            except WentBack:
                return self._post(self._coordinator.went_back)
            except UnbrokenError as error:
                with self._changed:
                    self._requests = [request for request in self._requests if isinstance(request, MarkInDoubt)]
                self._post(partial(self._coordinator.fail, error))
                time.sleep(_RETRY_SECONDS)

    def _work_on_this_run(self, requests: list[_Request]) -> None:
        try:
            self._work(requests)
        except (StoreError, WentBack):
            raise
        except UnbrokenError:
            self._ledger.read()  # What looks like damage may be a backup that has just taken the store's place.
            raise

    def _work(self, requests: list[_Request]) -> None:
        if requests and self._ends_in_doubt(requests):
            requests = []
        self._read_last_status()
        if question := self._find_rival:
            self._find_rival = None
            self._post(partial(self._coordinator.found_rival, question, self._status_writer.latest_generation()))
        self._follow_retractions()
        # A full store can still be read, so a restore does not wait for the history.
        for request in (request for request in requests if isinstance(request, FindCheckpoint)):
            checkpoint = self._find()
            self._ledger.read()  # What it found may belong to a later timeline.
            self._read_recorded(checkpoint)
            self._finish(request, partial(self._coordinator.found, checkpoint))
        for evidence in (request for request in requests if isinstance(request, RecordEvidence)):
            self._ledger.update(partial(missing_from, request=evidence))
            self._finish(evidence, partial(self._coordinator.evidence_recorded, evidence))
        self._flush()
        for commit in (request for request in requests if isinstance(request, CommitCheckpoint)):
            committed = attempts.Committed(commit.manifest, attempts.ABORTED)
            if self._shards_are_visible(commit):
                retention = self._retention(self._store, self._latest_clean_up)
                stops = self._coordinator.stop.is_saving
                committed = attempts.commit(self._ledger, commit.manifest, commit.seq, retention, is_for_a_stop=stops)
            if committed.newest == attempts.ABORTED and self._ends_in_doubt([commit]):
                continue
            self._full_since.clear()
            self._room = RoomForAStop()
            self._clean_up_due.set()
            self._finish(commit, partial(self._coordinator.checkpoint_committed, *committed))
        if (status := self.status) and not self._commit_is_waiting:
            self.status = None
            try:
                self._status_writer.write(status)
            except StoreError:
                self.status = self.status or status  # It may be the last.
                raise

    @property
    def _commit_is_waiting(self) -> bool:
        """A stop may have no time for a status first. The last status must not be left out, though."""
        is_last = self._closing or self._flushes
        return not is_last and any(isinstance(request, CommitCheckpoint) for request in list(self._requests))

    def _ends_in_doubt(self, requests: list[_Request]) -> bool:
        """Marks a failed spot check, or finds another's mark. After either, no checkpoint is loaded or committed.

        The mark may come from a host that this coordinator cannot hear, or from the other side of a partition.
        """
        failure, steps = None, self._coordinator.config.profile.steps
        for mark in (request for request in requests if isinstance(request, MarkInDoubt)):
            failure = in_doubt.record(self._unfenced, mark.finding, mark.reached, steps, self._timeline)
        if not (failure := failure or in_doubt.standing(self._ledger.read())):
            return False
        self._in_doubt = True
        for request in requests:
            self._finish(request, partial(self._coordinator.found_doubt, failure))
        return True

    def _shards_are_visible(self, commit: CommitCheckpoint) -> bool:
        """A mount may have been away for a moment, so the first attempts with missing shards get only a warning."""
        try:
            attempts.check_shards_visible(self._ledger, commit.manifest, commit.seq)
        except Damaged as error:
            self._incomplete += 1
            if self._incomplete >= _MAX_INCOMPLETE:
                raise
            self._post(partial(self._coordinator.out.warn, "shards", f"A checkpoint attempt was abandoned. {error}"))
            return False
        self._incomplete = 0
        return True

    def _retention(self, store: Store, request: CleanUp) -> attempts.Retention:
        open_checks = request.horizon, *(check.step for check in request.open_checks)
        saved = (state := self._ledger.last_read or self._ledger.read()).saved_steps
        keep = FEWEST_KEPT if time.monotonic() < self._keeps_fewer_until and not state.keep else KEPT
        reserve = 0 if keep < KEPT and self._is_too_small else read_reserve(store, saved, request.given_up)
        needs_one_more = reserve and request.open_checks and not self._has_lacked_room
        return attempts.Retention(keep + bool(needs_one_more), open_checks, reserve)

    def _finish(self, request: _Request, answer: Callable[[], None]) -> None:
        with self._changed:
            self._requests.remove(request)
        self._post(answer)

    def _find(self) -> Manifest | UnbrokenError | None:
        try:
            checkpoint = catalog.newest_checkpoint(self._store)
            # No worker will read the checkpoint of a finished run, so its shards are verified here.
            if checkpoint and checkpoint.step == self._coordinator.config.profile.steps:
                for shard in checkpoint.shards:
                    catalog.check_shard(self._store, shard)
                self._ledger.update(lambda _: ())  # `finished` follows, so the checkpoint's entry must be durable.
        except (StoreError, WentBack):
            raise
        except UnbrokenError as error:
            return error
        return checkpoint

    def _read_recorded(self, checkpoint: Manifest | UnbrokenError | None) -> None:
        """Reads the history before the first restore. A stop may save the last step unevaluated, so also for that."""
        is_last = isinstance(checkpoint, Manifest) and checkpoint.step == self._coordinator.config.profile.steps
        if (self._recorded is None or is_last) and not isinstance(checkpoint, UnbrokenError):
            self._stored_checks = read_open_checks(self._store)
            self._post(partial(self._coordinator.open_checks.add, self._stored_checks))
            self._read_results(checkpoint.step if checkpoint else 0, retractions(self._store))

    def _read_last_status(self) -> None:
        """Reads the previous coordinator's status, before this one replaces it."""
        if self._has_read_status:
            return
        if (status := read_written_status(self._store)) and status.live and status.layout:
            self._post(partial(self._coordinator.open_checks.was_live, status.layout, status.time))
        if status and status.launch == self._launch:
            self._post(partial(self._inherit, status))
        self._post(partial(self._coordinator.read_ledger, self._ledger.read()))
        self._has_read_status = True

    def _follow_retractions(self) -> None:
        """A host that --from-save left behind may mark a finding at any time, and its steps then no longer bind."""
        is_recomputing = self._timeline and self._recorded and self._logged < self._recorded.stop
        if self._recorded and is_recomputing and (found := retractions(self._store)) != self._retractions:
            self._read_results(self._recorded.start, found)

    def _read_results(self, step: int, retracted: list[int]) -> None:
        def warn(damage: str) -> None:
            self._post(partial(self._coordinator.out.warn, "history", unbound(damage)))

        results = read_recorded_results(self._store, step, warn)
        results.forget_metrics_if(partial(has_changed_metrics, self._store))
        self._post(partial(self._coordinator.must_reproduce, results, step))
        self._recorded, self._retractions = range(step, max(results.steps, default=0)), retracted

    def _flush(self) -> None:
        with self._changed:
            events, self._events = self._events, []
        for event in events:
            self._log.append(self._pins.take_pins(event))
            self._logged = max(self._logged, event.step if isinstance(event, Stepped) else 0)
            self._evictions += isinstance(event, Evicted)
        while self._verdicts:  # Before the history, which must not get a step while a retraction can be taken back.
            self._ledger.update(self._verdicts[0])
            del self._verdicts[0]
        self._pins.flush()
        self._log.flush()
        if state := self._ledger.last_read:  # A host that joins may bring another --keep-every.
            keep_every = KeepEvery(state.keep_every_version, state.keep_every)
            self._post(partial(self._coordinator.learn_keep_every, keep_every))
        self._post(partial(self._coordinator.recorded, self._logged, self._evictions))

    def _run_clean_ups(self) -> None:
        """Runs on its own thread, so that slow deletes delay neither the history nor a restore."""
        while True:
            self._clean_up_due.wait()
            self._clean_up_if_due()

    def _clean_up_if_due(self) -> None:
        with self._cleaning:
            if not self._clean_up_due.is_set():
                return
            self._clean_up_due.clear()
            request, ledger = self._latest_clean_up, self._clean_up_ledger
            store, at_most = FencedStore(ledger), self._room.at_most
            try:
                if self._in_doubt:
                    return
                if request.given_up:  # First, since the other file is about to forget those checks.
                    choose_reserve(store, catalog.saved_steps(store), request.given_up)
                if request.open_checks:  # Read again, since an earlier write may have arrived late.
                    self._stored_checks = read_open_checks(store)
                if request.open_checks != self._stored_checks and write_open_checks(store, request.open_checks):
                    self._stored_checks = request.open_checks
                if failure := in_doubt.standing(ledger.read()):
                    self._post(partial(self._coordinator.found_doubt, failure))
                else:
                    retention = self._retention(store, request)._replace(at_most=at_most)
                    attempts.clean_up(ledger, request.seq, retention, system=REAL_SYSTEM)
                    self._post(partial(self._coordinator.cleaned_up, request.seq, None))
            except WentBack:
                self._post(self._coordinator.went_back)
            except UnbrokenError as error:
                self._post(partial(self._coordinator.cleaned_up, request.seq, error))
            self._room.cleaned_up(at_most, time.monotonic())

"""The coordinator's thread for the store. The rules never wait for it."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from unbroken.coordinator.effects import FindSave, Seal, Tidy
from unbroken.coordinator.machine import Coordinator
from unbroken.errors import Damaged, Refused, UnbrokenError, vital
from unbroken.events import Event, Failed, Stepped
from unbroken.saves import catalogue, doubt, tries
from unbroken.saves.logs import history_log, read_recorded
from unbroken.saves.manifest import Manifest
from unbroken.saves.record import Status, write_status
from unbroken.saves.store import Store, StoreError
from unbroken.saves.watchdog import Watchdog
from unbroken.wire.messages import Turn

_FLUSH_SECONDS = 1.0
_RETRY_SECONDS = 0.5
_MOST_SPOILED = 3
"""The run fails once so many saves in a row have had shards that we could not find."""


class Clerk:
    def __init__(
        self, store: Store, machine: Coordinator, post: Callable[[Callable[[], None]], None], keep: int
    ) -> None:
        """`post` has a call made on the machine's own thread. `keep` is `--keep-saves`."""
        self.status: Status | None = None
        """Written with the next flush."""
        self._store, self._machine, self._post, self._keep = store, machine, post, keep
        self._log = history_log(store, machine.charter.generation)
        self._changed = threading.Condition()
        self._events: list[Event] = []
        self._chores: list[FindSave | Seal] = []
        self._logged = self._spoiled = 0
        self._urgent = self._closing = self._in_doubt = self._has_read_recorded = False
        self._refused = False
        """Whether the run has been refused, and the checkpoints that --from-save set aside are yet to be reinstated."""
        self._untidy = threading.Event()
        self._tidying = threading.Lock()
        self._current = Turn(0, 0)
        """Of the latest save that has asked for room."""
        self._watchdog = Watchdog(
            store, machine.charter.deadline, lambda error, silence: post(partial(machine.store_silent, error, silence))
        )
        self._thread = threading.Thread(target=vital, args=(self._run,), name="clerk", daemon=True)
        self._thread.start()
        threading.Thread(target=vital, args=(self._sweep,), name="sweeper", daemon=True).start()

    def record(self, event: Event) -> None:
        with self._changed:
            self._events.append(event)
            self._refused |= isinstance(event, Failed) and event.status == Refused.status
            if not isinstance(event, Stepped):
                self._urgent = True
                self._changed.notify()

    def take_on(self, chore: FindSave | Seal) -> None:
        with self._changed:
            self._chores.append(chore)
            self._changed.notify()

    def tidy(self, chore: Tidy) -> None:
        self._current = chore.turn
        self._untidy.set()

    def mark_in_doubt(self, failure: Failed) -> Failed:
        """Blocks. From then on nothing is tidied, so that the checkpoint that the result names stays."""
        self._in_doubt = True
        with self._tidying:
            while True:
                with suppress(StoreError):
                    return doubt.mark(self._store, failure, catalogue.saved_steps(self._store))
                time.sleep(_RETRY_SECONDS)

    def close(self, patience: float) -> None:
        """Writes what is left, unless that takes too long."""
        with self._changed:
            self._closing = True
            self._changed.notify()
        self._thread.join(patience)

    def _run(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._chores or self._urgent or self._closing, _FLUSH_SECONDS)
                closing, chores, self._urgent = self._closing, list(self._chores), False
            try:
                with self._watchdog.watching():
                    self._work(chores)
                if closing:
                    return self._tidy()
            except StoreError as error:
                self._post(partial(self._machine.store_failed, error))
                time.sleep(_RETRY_SECONDS)
            except UnbrokenError as error:
                self._chores.clear()
                self._post(partial(self._machine.fail, error))
                time.sleep(_RETRY_SECONDS)

    def _work(self, chores: list[FindSave | Seal]) -> None:
        # A full store can still be read, so a restore does not wait for the history.
        for chore in (chore for chore in chores if isinstance(chore, FindSave)):
            # A host that was cut off when a spot check failed must not carry the run on, or tidy its checkpoints away.
            if chore.go_back_to is None and (failure := doubt.marked(self._store)):
                self._in_doubt = True
                self._finish(chore, partial(self._machine.repeat_finding, failure))
                continue
            save = self._find(chore)
            self._read_recorded(save, going_back=chore.go_back_to is not None)
            self._finish(chore, partial(self._machine.found, save))
        self._flush()
        for seal in (chore for chore in chores if isinstance(chore, Seal)):
            newest = tries.seal(self._store, seal.manifest, seal.turn) if self._has_arrived(seal) else tries.GIVEN_UP
            self._untidy.set()
            self._finish(seal, partial(self._machine.sealed, seal.manifest, newest))
        if self._refused:
            with self._tidying:
                catalogue.reinstate(self._store)
            self._refused = False
        if status := self.status:
            self.status = None
            write_status(self._store, status)

    def _has_arrived(self, seal: Seal) -> bool:
        """Whether we can see all its shards. A mount may have been away for a moment, so one miss is only a warning."""
        try:
            tries.check_arrival(self._store, seal.manifest, seal.turn)
        except Damaged as error:
            self._spoiled += 1
            if self._spoiled >= _MOST_SPOILED:
                raise
            self._post(partial(self._machine.warn, "shards", f"A save was given up. {error}"))
            return False
        self._spoiled = 0
        return True

    def _finish(self, chore: FindSave | Seal, answer: Callable[[], None]) -> None:
        with self._changed:
            self._chores.remove(chore)
        self._post(answer)

    def _find(self, chore: FindSave) -> Manifest | UnbrokenError | None:
        try:
            if chore.go_back_to is not None:
                save = catalogue.go_back(self._store, chore.go_back_to, doubt.first_step(self._store))
                doubt.unmark(self._store, chore.go_back_to)
                return save
            save = catalogue.newest_save(self._store)
            # No worker will read the save of a finished run, so we make sure that it deserves the name.
            for shard in save.shards if save and save.step >= self._machine.charter.facts.steps else ():
                catalogue.read_shard(self._store, shard)
        except StoreError:
            raise
        except UnbrokenError as error:
            return error
        return save

    def _read_recorded(self, save: Manifest | UnbrokenError | None, going_back: bool) -> None:
        """Once, before the first restore. A damaged history is for `verify` to report, and stops no run."""
        if not self._has_read_recorded and not isinstance(save, UnbrokenError):
            with suppress(Damaged):
                recorded = read_recorded(self._store, save.step if save else 0, going_back)
                self._post(partial(self._machine.must_reproduce, recorded))
            self._has_read_recorded = True

    def _flush(self) -> None:
        with self._changed:
            events, self._events = self._events, []
        for event in events:
            self._log.append(event)
            self._logged = max(self._logged, event.step if isinstance(event, Stepped) else 0)
        self._log.flush()
        self._post(partial(self._machine.recorded, self._logged))

    def _sweep(self) -> None:
        """On a thread of its own, so that slow deletes hold up neither the history nor a restore."""
        while True:
            self._untidy.wait()
            self._tidy()

    def _tidy(self) -> None:
        with self._tidying:
            if self._in_doubt:
                self._untidy.clear()
            elif self._untidy.is_set():
                self._untidy.clear()
                turn = self._current
                try:
                    tries.tidy(self._store, self._keep, turn)
                    self._post(partial(self._machine.tidied, turn, None))
                except UnbrokenError as error:
                    self._post(partial(self._machine.tidied, turn, error))

"""A `run` takes its etcd with it when it finishes. A host that joined it late, or slept, learns so from the store."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.errors import UnbrokenError
from unbroken.events import Finished
from unbroken.saves.catalogue import newest_save
from unbroken.saves.record import read_status
from unbroken.saves.store import Store
from unbroken.wire.etcd import EtcdAway
from unbroken.wire.settings import Settings

_SILENCE = 2
"""Deadlines without a coordinator, by when one would have been elected if etcd were there."""


class MissedEnd:
    def __init__(self, store: Store, settings: Settings, steps: int) -> None:
        self.event: Finished | None = None
        self._store, self._settings, self._steps = store, settings, steps

    def excuses(self, attempt: Callable[[], None]) -> None:
        """Something that needs etcd may fail, if the run has finished."""
        try:
            attempt()
        except EtcdAway:
            self._look()
            if self.event is None:
                raise

    def watch(self, silence: Callable[[], float]) -> None:
        """On a thread of its own, since the store may hang."""

        def look_while_silent() -> None:
            while self.event is None:
                time.sleep(self._settings.deadline)
                if silence() > _SILENCE * self._settings.deadline:
                    self._look()

        threading.Thread(target=look_while_silent, name="missed-end", daemon=True).start()

    def _look(self) -> None:
        with suppress(UnbrokenError):
            status = read_status(self._store)
            if status and status.state == "finished" and self._settings.from_save is None:
                save = newest_save(self._store)
                if save and save.step == self._steps:
                    self.event = Finished(time.time(), save.step, save.hash)

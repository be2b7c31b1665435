"""Passes events to the display on a thread of its own, so that a blocked terminal cannot stall the host."""

import queue
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress

from unbroken.errors import UnbrokenError
from unbroken.events import Evaluated, Event, Finished, Restored, Saved, Stepped, Warned, is_overtaken
from unbroken.saves.impatient import Impatient
from unbroken.saves.logs import read_backwards, read_steps
from unbroken.saves.readers import Readers
from unbroken.saves.store import Store

_TRIES = 6
"""A step reaches the store within a second or two of being reported."""
_PATIENCE = 5.0
"""Seconds of silence from the store. All later events wait for it, and so does the host's exit."""


class Feed:
    def __init__(self, store: Store, show: Callable[[Event], None]) -> None:
        self._store, self._readers, self._show = store, Readers(), show
        self._events: queue.SimpleQueue[Event | None] = queue.SimpleQueue()
        self._step: int | None = None
        self._saved: Saved | None = None
        self._evaluated = -1
        self._thread = threading.Thread(target=self._run, name="feed", daemon=True)
        self._thread.start()

    def put(self, event: Event) -> None:
        self._events.put(event)

    def warn(self, message: str) -> None:
        self.put(Warned(time.time(), message))

    def close(self) -> None:
        self._events.put(None)
        self._thread.join()

    def _run(self) -> None:
        while event := self._events.get():
            if is_overtaken(event, self._saved):
                continue
            if isinstance(event, Saved):
                self._saved = event
            if isinstance(event, Stepped | Evaluated | Restored | Finished):
                if self._step is not None:
                    last_missed = event.step - 1 if isinstance(event, Stepped) else event.step
                    self._fill(range(self._step + 1, last_missed + 1))
                self._step = max(self._step or 0, event.step)
            if isinstance(event, Finished) and 0 <= self._evaluated < event.step:
                self._fill_last_evaluation(event.step)
            self._pass_on(event)

    def _pass_on(self, event: Event) -> None:
        if isinstance(event, Evaluated):
            self._evaluated = max(self._evaluated, event.step)
        elif isinstance(event, Stepped) and event.evaluated and event.evaluated.step > self._evaluated:
            self._pass_on(event.evaluated)
        self._show(event.brief() if isinstance(event, Stepped) else event)

    def _fill_last_evaluation(self, step: int) -> None:
        """No step carries it. It was in the store before the last save was."""
        with suppress(UnbrokenError), closing(Impatient(self._store, self._readers, _PATIENCE)) as store:
            if event := next((e for e in read_backwards(store) if isinstance(e, Evaluated) and e.step == step), None):
                self._pass_on(event)

    def _fill(self, missed: range) -> None:
        """Shows the steps that were reported while this host was out of touch."""
        if not missed:
            return
        found: list[Stepped] = []
        with closing(Impatient(self._store, self._readers, _PATIENCE)) as store:
            for _ in range(_TRIES):
                with suppress(UnbrokenError):
                    found = read_steps(store, missed)
                if len(found) == len(missed):
                    break
                time.sleep(0.5)
        for event in found:
            self._pass_on(event)

"""Passes the run's events to the display, and recovers from the store the events that this host missed."""

import queue
import time
import traceback
from collections.abc import Callable
from contextlib import closing, suppress
from typing import TypeVar

from unbroken.checkpoint.catalog import newest_checkpoint
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import read_backwards, read_steps
from unbroken.checkpoint.records.run import read_status, standing_failure
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.timeouts import CancellableStore, ReadThreads
from unbroken.comm.settings import Settings
from unbroken.comm.system import REAL_SYSTEM
from unbroken.errors import UnbrokenError
from unbroken.events import (
    Evaluated,
    Event,
    Evicted,
    Failed,
    Finished,
    Restored,
    Saved,
    SeenEvictions,
    Stepped,
    Warned,
    is_overtaken,
    is_repeated,
)

T = TypeVar("T")

_SILENT_DEADLINES = 2  # If etcd were up, a coordinator would be elected within this many deadlines.
_TRIES = 6  # Half a second apart. A step reaches the store within a second or two of being reported.
_LAST_EVENTS_SECONDS = 0.5  # The last warnings get this long to be shown, even when a stop is out of time.
_STORE_TIMEOUT = 5.0  # Seconds. All later events wait for the store, and so does the agent's exit.


class EventFeed:
    """Calls `show` on a thread of its own, so that a blocked terminal cannot stall the agent."""

    def __init__(self, store: Store, show: Callable[[Event], None]) -> None:
        self.store, self._readers, self._show = store, ReadThreads(), show
        self._events: queue.SimpleQueue[Event | None] = queue.SimpleQueue()
        self.note_step: Callable[[int], None] = lambda _: None
        """Is called before a step is shown."""
        self._step: int | None = None
        self._saved: Saved | None = None
        self._evaluated = -1
        self._evictions: SeenEvictions = {}
        self._thread = REAL_SYSTEM.start("feed", self._keep_running)

    def put(self, event: Event) -> None:
        self._events.put(event)

    def warn(self, message: str) -> None:
        self.put(Warned(time.time(), message))

    def close(self, give_up: Callable[[], bool] = lambda: False) -> None:
        """Waits until every event is shown, or until `give_up`: the reader of the output may have stalled."""
        self._events.put(None)
        self._thread.join(_LAST_EVENTS_SECONDS)
        while self._thread.is_alive() and not give_up():
            self._thread.join(0.05)

    def _keep_running(self) -> None:
        """An event that cannot be shown must neither end the host nor hide all later events."""
        while True:
            try:
                return self._run()
            except Exception:
                with suppress(OSError, ValueError):
                    traceback.print_exc()

    def _run(self) -> None:
        while event := self._events.get():
            if is_overtaken(event, self._saved) or is_repeated(event, self._evictions):
                continue
            if isinstance(event, Saved):
                self._saved = event
            if isinstance(event, Stepped | Evaluated | Saved | Restored | Finished):
                if self._step is not None:
                    last_missed = event.step - 1 if isinstance(event, Stepped) else event.step
                    self._fill_steps(range(self._step + 1, last_missed + 1))
                self._step = max(self._step or 0, event.step)
            if isinstance(event, Finished) and 0 <= self._evaluated < event.step:
                self._fill_last_evaluation(event.step)
            self._emit(event)

    def _emit(self, event: Event) -> None:
        if isinstance(event, Evaluated):
            self._evaluated = max(self._evaluated, event.step)
        elif isinstance(event, Stepped) and event.evaluated and event.evaluated.step > self._evaluated:
            self._emit(event.evaluated)
        if isinstance(event, Stepped):
            self.note_step(event.step)
        self._show(event.brief() if isinstance(event, Stepped | Evicted) else event)

    def _fill_last_evaluation(self, step: int) -> None:
        """No step event carries the final evaluation. It reaches the store before the final checkpoint does."""
        with suppress(UnbrokenError), closing(CancellableStore(self.store, self._readers, _STORE_TIMEOUT)) as store:
            if event := next((e for e in read_backwards(store) if isinstance(e, Evaluated) and e.step == step), None):
                self._emit(event)

    def _fill_steps(self, missed: range) -> None:
        """Shows the steps that were reported while this host was disconnected."""
        if not missed:
            return
        found: list[Stepped] = []
        with closing(CancellableStore(self.store, self._readers, _STORE_TIMEOUT)) as store:
            for _ in range(_TRIES):
                with suppress(UnbrokenError):
                    found = read_steps(store, missed)
                if len(found) == len(missed):
                    break
                time.sleep(0.5)
        for event in found:
            self._emit(event)


class FinishWatcher:
    """Sets `event` if the store shows that the run has finished, or has failed without this host.

    A `run` stops its etcd when it finishes, so a host that joined late, or was frozen, has no other way to find out.
    """

    def __init__(self, store: Store, settings: Settings, steps: int) -> None:
        self.event: Finished | Failed | None = None
        self.paused = False
        self.last_step: Stepped | None = None
        self._store, self._settings, self._steps = store, settings, steps

    def watch(self, silence: Callable[[], float]) -> None:
        """Checks the store while the coordinator is silent or paused. It uses a thread, since the store may hang."""

        def check_while_silent() -> None:
            while self.event is None:
                time.sleep(self._settings.deadline)
                if silent := silence() > _SILENT_DEADLINES * self._settings.deadline:
                    self.check_store()
                if (silent or self.paused) and self.event is None:
                    with suppress(UnbrokenError):
                        self._check_for_failure()

        REAL_SYSTEM.start("finish-watcher", check_while_silent)

    def _check_for_failure(self) -> None:
        status, step = standing_failure(self._store), self.last_step
        if status and not (step and status.is_overtaken_by(step.step, step.time)):
            self.event = status.failure

    def check_store(self) -> None:
        self.event = finished_event(self._store, self._steps) or self.event


def finished_event(store: Store, steps: int) -> Finished | None:
    """The run's last event, if the store shows that it has finished a job of so many `steps`."""
    with suppress(UnbrokenError):
        status = read_status(store)
        checkpoint = newest_checkpoint(store) if status and status.state == "finished" else None
        if checkpoint and checkpoint.step == steps and not in_doubt.marked(store):
            return Finished(time.time(), checkpoint.step, checkpoint.hash)
    return None

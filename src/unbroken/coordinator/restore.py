"""Asks the store for the checkpoint to go back to, when some layer state is held by no live worker."""

import math

from unbroken.checkpoint.manifest import Manifest, damaged, manifest_path
from unbroken.comm.messages import StateHashes
from unbroken.coordinator.effects import EffectQueue, FindCheckpoint
from unbroken.coordinator.step_log import StepLog
from unbroken.events import Restored


class Restore:
    def __init__(self, log: StepLog, out: EffectQueue) -> None:
        self.needed = False
        """Whether the run is waiting for the store's answer. A damaged checkpoint ends the run only then."""
        self.has_answered = False
        """Whether the store has named a checkpoint once. The history has been read by then."""
        self.readers = 1
        """How many workers of each data-parallel group read the checkpoint. They pass it on to the rest."""
        self._log, self._out = log, out
        self._step: int | None = None
        """The step of the checkpoint that the workers are loading."""
        self._found: StateHashes | None = None
        self._requested, self._saved_at_request = False, 0
        self._loaded_at: float | None = None
        """The Unix time at which the workers had loaded the checkpoint, if the current request was made then."""
        self._polled_at, self._failing_since = 0.0, math.inf
        self.request()  # The run may have finished already.

    @property
    def description(self) -> str:
        """For the user, while the workers load a checkpoint. Otherwise empty."""
        step = self._step
        return f"The run waits until a worker of each stage has read the checkpoint of step {step}." if step else ""

    @property
    def is_asking_again(self) -> bool:
        return self._loaded_at is not None and self._found is None

    @property
    def lacks_store(self) -> bool:
        return self.needed and self._found is None and self._failing_since < math.inf

    def request(self, needed: bool = False) -> None:
        self.needed |= needed
        if not self._requested:
            self._requested, self._saved_at_request = True, self._log.saved
            self._out.request(FindCheckpoint())

    def poll(self, now: float, interval: float) -> None:
        if now - self._polled_at >= interval:
            self._polled_at = now
            self.request()

    def take_answer(self, checkpoint: Manifest | None) -> None:
        self._found = StateHashes(checkpoint.step, checkpoint.layer_states) if checkpoint else StateHashes()
        self._log.saved = max(self._log.saved, self._found.step)

    def drop_answer(self) -> None:
        """An answer is used at once or not at all, since it may be out of date later."""
        self._requested, self._found, self._failing_since = False, None, math.inf
        self._loaded_at = None

    def store_failed(self, now: float) -> float:
        """Returns the seconds for which the store's failures have kept a restore waiting."""
        if not (self.needed and self._requested):
            return 0
        self._failing_since = min(self._failing_since, now)
        return now - self._failing_since

    def state(self) -> StateHashes | None:
        """The state to restore, or None until the store has answered. Raises if a reported checkpoint is gone."""
        self.needed = True
        if self._found is None:
            self.request()
            return None
        if self._found.step < self._saved_at_request:
            raise damaged(manifest_path(self._saved_at_request), "is missing")
        if self._found.step < self._log.saved:
            return None
        self._step = self._found.step
        return self._found

    def interrupted(self, workers: int) -> None:
        """Loading failed, perhaps because a reader cannot reach the store. So the next attempt has more readers."""
        if self._step is not None:
            self.readers = min(2 * self.readers, workers)

    def must_ask_again(self, step: int) -> bool:
        """The workers have loaded `step`. If from a checkpoint, a rival may have reported a newer one meanwhile."""
        if step != self._step or (self._found is not None and self._loaded_at is not None):
            return False
        if not self._requested:
            self._loaded_at = self._out.wall
        self.request(needed=True)
        return True

    def finish(self, step: int) -> Restored | None:
        """The layout is in force. If `step` came from a checkpoint, that was the newest at the time of the event."""
        event = Restored(self._loaded_at, step) if step == self._step and self._loaded_at is not None else None
        self._step, self.readers, self.needed = None, 1, False
        return event

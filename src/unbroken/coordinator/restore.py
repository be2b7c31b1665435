"""Asks the store for the save to go back to, when some part of the state has no live holder."""

import math

from unbroken.coordinator.effects import FindSave, Outbox
from unbroken.coordinator.ledger import Ledger
from unbroken.saves.manifest import Manifest, damaged, manifest_path
from unbroken.wire.messages import Holding


class Restore:
    def __init__(self, ledger: Ledger, out: Outbox, from_save: int | None) -> None:
        self.needed = False
        """Whether the run waits for the answer. A damaged save ends it only then."""
        self.step: int | None = None
        """Of the save that was last chosen, until a layout stands."""
        self.readers = 1
        """In each pool. They pass the save on to the rest."""
        self._ledger, self._out = ledger, out
        self._go_back_to = from_save
        self._asked, self._polled = False, 0.0
        self._failing_since = math.inf
        self._saved_when_asked = 0
        self._found: Holding | None = None
        if from_save is None:
            self.ask()  # The run may have finished already.

    @property
    def awaited(self) -> str:
        """For the user, while the workers load a save."""
        return f"The run waits until a worker of each stage has read the save of step {self.step}." if self.step else ""

    def ask(self) -> None:
        if not self._asked:
            self._asked, self._saved_when_asked = True, self._ledger.saved
            self._out.ask(FindSave(self._go_back_to))

    def ask_now_and_then(self, now: float, interval: float) -> None:
        if now - self._polled >= interval and self._go_back_to is None:
            self._polled = now
            self.ask()

    def take_answer(self, save: Manifest | None) -> None:
        self._found = Holding(save.step, save.parts) if save else Holding()
        self._go_back_to = None
        self._ledger.saved = max(self._ledger.saved, self._found.step)

    def drop_answer(self) -> None:
        """An answer is used at once or not at all, since it may be out of date later."""
        self._asked, self._found, self._failing_since = False, None, math.inf

    def held_up(self, now: float) -> float:
        """Call it whenever the store fails us. Returns the seconds for which that has kept the run waiting."""
        if not (self.needed and self._asked):
            return 0
        self._failing_since = min(self._failing_since, now)
        return now - self._failing_since

    def state(self) -> Holding | None:
        """None until the store has answered. Raises if a save that was reported is gone."""
        self.needed = True
        if self._found is None:
            if self._ledger.saved or self._ledger.decisions:
                self._go_back_to = None  # The run is under way, so --from-save has been obeyed already.
            self.ask()
            return None
        if self._found.step < self._saved_when_asked:
            raise damaged(manifest_path(self._saved_when_asked), "is missing")
        if self._found.step < self._ledger.saved:
            return None
        self.step = self._found.step
        return self._found

    def interrupted(self, workers: int) -> None:
        """A reader may have no way to the store. Others that have one will then be holders at the next try."""
        if self.step is not None:
            self.readers = min(2 * self.readers, workers)

    def finish(self) -> None:
        self.step = self._go_back_to = None
        self.readers = 1

"""Checks that nothing from before a --from-save is used after it: no worker's state, and no checkpoint."""

from collections import defaultdict
from typing import TYPE_CHECKING

from tests.simulation.world import Violation
from unbroken import events
from unbroken.checkpoint import ledger
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run


class TimelineCheck:
    def __init__(self, run: "Run") -> None:
        self.starts: list[events.Started] = []
        self._run = run
        self._reached: dict[int, int] = defaultdict(int)
        """By timeline, the step that it began at, or the highest that it has reported."""

    @property
    def current(self) -> int:
        return len(self.starts)

    def stored(self, path: str) -> events.Started | None:
        """Returns the event of the timeline that this write has begun, if it has begun one."""
        if not path.startswith("ledger/"):
            return None
        if (starts := [timeline.start for timeline in ledger.read(self._run.storage.files).timelines]) == self.starts:
            return None
        self.starts, self._reached[len(starts)] = starts, starts[-1].from_step
        self._run.world.note("user", "went back", starts[-1].from_step)
        return starts[-1]

    def counts(self, leader: "Leader", event: events.Event) -> bool:
        """False for the news of a coordinator that does not know yet that the run has gone back."""
        timeline = m.timeline_of(leader.machine.config.generation)
        if isinstance(event, events.Stepped):
            self._reached[timeline] = max(self._reached[timeline], event.step)
        self._run.world.paths["a coordinator that was left behind went on"] += timeline < self.current
        return timeline == self.current

    def assigned(self, command: m.Assign) -> None:
        timeline = m.timeline_of(command.seq.generation)
        if timeline and timeline == self.current and command.step > self._reached[timeline]:
            raise Violation("timelines", f"timeline {timeline} went on from step {command.step}, which it never made")

    def check_newest(self, checkpoint: Manifest) -> None:
        if self.starts and checkpoint.step > self._reached[self.current]:
            raise Violation("timelines", f"the checkpoint of step {checkpoint.step} counts, but was gone back from")

"""What an outsider can see of one coordinator: its events, and which reports the network has brought it.

promise.py and unreported.py know a coordinator only by this, so no mistake in its state can excuse it.
"""

import math
from dataclasses import dataclass, field

from unbroken import events
from unbroken.coordinator.liveness import Reason

_LARGE = 250


@dataclass
class Term:
    heard_at: dict[str, float] = field(default_factory=dict)
    turned_away: set[str] = field(default_factory=set)
    """The workers that were told, since their last report, that they have no part in the run."""
    reported_at: dict[str, float] = field(default_factory=dict)
    """When each worker was last reported as evicted, unless a layout has listed it since."""
    closed: set[str] = field(default_factory=set)
    """Those of them whose connections had closed."""
    reported_until: dict[str, float] = field(default_factory=dict)
    """For each of them, the time of the first layout after that report."""
    laid_out_at: float = -math.inf
    size: int = 0
    has_ended: bool = False

    def take(self, event: events.Event, now: float) -> None:
        if isinstance(event, events.Evicted):
            self.reported_at[event.worker] = now
            if event.reason == Reason.CLOSED.value:
                self.closed.add(event.worker)
        elif isinstance(event, events.LaidOut):
            self.turned_away.update(name for name in self.reported_at if not self._is_back(name, now))
            self.reported_until |= dict.fromkeys(filter(self.is_reported, self.reported_at), now)
            self.laid_out_at, self.size = now, max(self.size, len(event.workers))
            for worker in event.workers:
                self.reported_at.pop(worker.id, None)
                self.closed.discard(worker.id)
                self.turned_away.discard(worker.id)
        self.has_ended |= isinstance(event, events.Finished | events.Failed)

    @property
    def is_large(self) -> bool:
        return max(self.size, len(self.heard_at) - len(self.reported_at)) > _LARGE

    def takes_part(self, worker: str) -> bool:
        """A worker that is in no layout does too."""
        return worker in self.heard_at and worker not in self.turned_away and not self.is_reported(worker)

    def was_reported(self, worker: str, time: float) -> bool:
        """Whether `is_reported` held at that time, which a layout has followed."""
        return self.reported_at.get(worker, math.inf) <= time < self.reported_until.get(worker, -math.inf)

    def _is_back(self, worker: str, now: float) -> bool:
        return self.heard_at.get(worker, -math.inf) > self.reported_at[worker]

    def is_reported(self, worker: str) -> bool:
        """A worker gets at most one event between two layouts."""
        return self.reported_at.get(worker, -math.inf) > self.laid_out_at

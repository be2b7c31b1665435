"""A worker's own estimate of its speed within a step, by which offload.py decides when to move micro-batches."""

import math

from unbroken.plan.layout import Layout
from unbroken.plan.schedule import TRAITS, Pass, PassKind
from unbroken.plan.scheduler import PassScheduler
from unbroken.preflight.profile import JobProfile

_MIN_PROGRESS = 0.1
_AVERAGING_SHARE = 0.5
"""A worker's speed is averaged over this share of a step's work. With less, work goes to whoever was just lucky."""
_RECENT_WEIGHT, _LAST_STEP_WEIGHT = 0.7, 0.35
"""The weight of that average against the worker's usual speed, and the weight of each new step in its usual speed."""


class SpeedEstimator:
    """A moving average of one worker's speed. "Work" is measured in the seconds that the job's profile predicts."""

    def __init__(self, profile: JobProfile, layout: Layout, stage: int) -> None:
        self._work: dict[int, tuple[float, ...]] = {}
        """By chunk, the work of each `PassKind`."""
        for index, chunk in enumerate(layout.chunks):
            if chunk.stage == stage:
                costs = [(x.forward, x.backward, x.deferrable) for x in profile.layers[chunk.start : chunk.stop]]
                self._work[index] = tuple(map(math.fsum, zip(*costs, strict=True)))
        self.chunks = tuple(self._work)
        self.micro_batch_work = sum(map(self.chunk_work, self._work)) or 1e-9
        self.mean_chunk_work = self.micro_batch_work / len(self._work)
        forward_share = sum(work[PassKind.FORWARD] for work in self._work.values()) / self.micro_batch_work
        # GPipe runs all forward passes first, and a micro-batch that has reached the loss cannot be offloaded.
        self.min_progress = _MIN_PROGRESS * (forward_share if TRAITS[layout.schedule].forwards_first else 1)
        """The share of a step's work that the worker does before it may ask for help."""
        replicas = len(layout.dp_groups[stage])
        self._horizon = _AVERAGING_SHARE * self.micro_batch_work * profile.order.micro_batches / replicas
        self._recent_seconds = self._recent_work = self._usual_slowdown = 0.0
        self.slowdown = 0.0
        """The real seconds to expect for each second of work. 0 before the first pass."""
        self.usual_seconds = 0.0
        """What the passes of a step have taken lately. Quotas make this about the same for all peer replicas."""

    def chunk_work(self, chunk: int) -> float:
        """The work of one micro-batch in a chunk, forward and backward."""
        return self._work[chunk][PassKind.FORWARD] + self._work[chunk][PassKind.BACKWARD]

    def work_left(self, scheduler: PassScheduler) -> float:
        counts = (zip(scheduler.passes_left(chunk), work, strict=True) for chunk, work in self._work.items())
        return sum(count * work for by_kind in counts for count, work in by_kind)

    def record(self, pass_: Pass, split: bool, seconds: float) -> float:
        """Adds a finished pass to the average, and returns its work."""
        work = self._work[pass_.chunk][pass_.kind] - split * self._work[pass_.chunk][PassKind.WEIGHTS]
        decay = math.exp(-work / self._horizon)
        self._recent_seconds = self._recent_seconds * decay + seconds
        self._recent_work = self._recent_work * decay + work
        recent = self._recent_seconds / self._recent_work if self._recent_work else 0.0
        self.slowdown = _RECENT_WEIGHT * recent + (1 - _RECENT_WEIGHT) * (self._usual_slowdown or recent)
        return work

    def record_step(self, slowdown: float) -> None:
        before = self._usual_slowdown or slowdown
        self._usual_slowdown = before + _LAST_STEP_WEIGHT * (slowdown - before)

"""Finds the workers whose passes stall so often that their group is faster if they compute next to nothing.

A stalled pass holds up its micro-batch in all other stages, and cannot be offloaded. Such a worker's mean speed may be
quite ordinary. It keeps its place and one micro-batch, so that neither this nor its recovery needs a new layout.
See journal/work-stealing.md.
"""

import statistics
from collections.abc import Mapping, Sequence

from unbroken.comm.messages import Vote
from unbroken.plan.layout import Layout
from unbroken.plan.offload import LARGE_GROUP

_USUAL_FACTOR = 1.75
"""A worker's longest pass in a step counts as a stall as far as it exceeds this many times the median worker's."""
_STEP_WEIGHT = 0.15
"""Of the latest step, in a worker's mean stall."""
_MOST_FROM_ONE_STEP = 0.9
"""Of the limit. So one stall is never enough, however long."""
_FORGIVENESS = 0.03
"""The share of its record that an unsteady worker loses in a step. With so little work it has few chances to stall."""
_NEGLIGIBLE = 0.1
_MICRO_BATCHES_LEFT = 1.5
"""An unsteady worker's share of a step, which `balance_quotas` rounds down."""


class UnsteadyWorkers:
    def __init__(self) -> None:
        self.workers: set[str] = set()
        self._harm: dict[str, float] = {}
        """By worker: its mean stall in a step, as a multiple of the time that its work saves its group."""

    def observe(self, layout: Layout, votes: Mapping[str, Vote]) -> None:
        # A long stall can cost a worker its place for a few steps, which must not clear its record.
        harm = {worker: (1 - _FORGIVENESS) * old for worker, old in self._harm.items() if old > _NEGLIGIBLE}
        unsteady: set[str] = set()
        for dp_group in layout.dp_groups:
            saved_seconds = statistics.median(votes[worker].busy for worker in dp_group) / len(dp_group)
            if len(dp_group) < LARGE_GROUP or not saved_seconds:
                continue
            usual = _USUAL_FACTOR * statistics.median(votes[worker].longest_pass for worker in dp_group)
            for worker in dp_group:
                stall = max(votes[worker].longest_pass - usual, 0.0) / saved_seconds
                decay = _FORGIVENESS if worker in self.workers else _STEP_WEIGHT
                earlier = (1 - decay) * self._harm.get(worker, 0.0)
                harm[worker] = earlier + min(_STEP_WEIGHT * stall, _MOST_FROM_ONE_STEP)
            worst_first = sorted((worker for worker in dp_group if harm[worker] > 1), key=lambda w: -harm[w])
            unsteady.update(worst_first[: len(dp_group) // LARGE_GROUP])
        self._harm, self.workers = harm, unsteady

    def discounted(self, dp_group: Sequence[str], speeds: Sequence[float], micro_batches: int) -> list[float]:
        """The speeds by which a group's quotas are set."""
        most = _MICRO_BATCHES_LEFT * sum(speeds) / micro_batches
        pairs = zip(dp_group, speeds, strict=True)
        return [min(speed, most) if worker in self.workers else speed for worker, speed in pairs]

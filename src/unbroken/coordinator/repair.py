"""Repairs a step that a fault interrupted. The survivors keep their finished passes, and the micro-batches of a lost
worker are shared out among its peer replicas to be recomputed. So are those of survivors that it has held up.

This is exact because gradients are summed as integers. A lost worker's partial sum is gone as a whole, each of its
micro-batches is computed again by exactly one survivor, and the order of the additions makes no difference.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, zip_longest
from statistics import fmean
from typing import NamedTuple

import msgspec

from unbroken.comm.messages import Progress, Repair
from unbroken.plan.cuts import smallest_dp_group
from unbroken.plan.layout import Layout, balance_quotas, can_run_both_ways
from unbroken.preflight.profile import JobProfile

_RESTART_OVERHEAD = 1.1
"""How much longer the same work takes in a step that starts from the beginning than at the end of a step."""
_NOBODY = ""


class RepairPlan(NamedTuple):
    layout: Layout
    repair: Repair


def plan_repair(
    profile: JobProfile,
    layout: Layout,
    step: int,
    survivors: Mapping[str, Progress | None],
    speeds: Mapping[str, float],
    restart_seconds: Callable[[], float] = lambda: 0.0,
    newcomers: Sequence[Sequence[str]] = (),
) -> RepairPlan | None:
    """Returns None if `step` cannot be repaired, or if computing it again from the start is as quick.

    `survivors` are the workers that still hold their state in `layout`, with their finished passes. `restart_seconds`
    gives the busiest worker's load in a new layout. With few workers that is well above an even share. `newcomers`
    are the workers that join each stage.
    """
    enlarged = zip_longest(layout.dp_groups, newcomers, fillvalue=())
    dp_groups = tuple(_close_gaps((*old, *new), {*survivors, *new}) for old, new in enlarged)
    workers = list(chain(*dp_groups))
    resuming = _resuming_workers(layout, step, survivors)
    # No repair if a stage is down to one worker: a new layout gives it a replica, since losing it would cost a restore.
    if not resuming or min(map(len, dp_groups)) < smallest_dp_group(len(workers), len(dp_groups)):
        return None
    batches, both_ways = profile.order.micro_batches, layout.bidirectional
    if both_ways and not can_run_both_ways(batches, min(map(len, dp_groups))):
        return None
    routes, done, seconds_left = [], [], dict.fromkeys(workers, 0.0)
    size = profile.order.micro_batches_of(step)
    for index, (chunk, route) in enumerate(zip(layout.chunks, layout.routes(size), strict=True)):
        owners, passes = list(route), bytearray(len(route))  # For each micro-batch: its worker, and its passes done.
        for worker in resuming.keys() & dp_groups[chunk.stage]:
            for finished in (finished for finished in resuming[worker].done if finished.chunk == index):
                owners[finished.micro_batch] = worker
                passes[finished.micro_batch] += 1
        layers = profile.layers[chunk.start : chunk.stop]
        remaining = (sum(layer.seconds for layer in layers), sum(layer.backward for layer in layers), 0.0)
        for worker, count in zip(owners, passes, strict=True):
            if worker in survivors:
                seconds_left[worker] += remaining[count] / speeds[worker]
        routes.append(owners)
        done.append(bytes(passes))
    for stage, dp_group in enumerate(dp_groups):
        chunks = {index: chunk for index, chunk in enumerate(layout.chunks) if chunk.stage == stage}
        seconds = {index: sum(profile.layers[i].seconds for i in chunk.layers) for index, chunk in chunks.items()}
        work = _StageWork(dp_group, seconds, routes, seconds_left, speeds)
        work.relieve_stragglers(done)
        work.share_out(both_ways)
    total_speed = sum(speeds[worker] for worker in workers)
    longest = max(seconds_left.values()) / _RESTART_OVERHEAD
    if longest > size * sum(layer.seconds for layer in profile.layers) / total_speed and longest > restart_seconds():
        return None
    ranks = {worker: rank for dp_group in dp_groups for rank, worker in enumerate(dp_group)}
    quotas = tuple(balance_quotas(batches, [speeds[w] for w in dp_group], both_ways) for dp_group in dp_groups)
    repair = Repair(tuple(resuming), tuple(tuple(ranks[w] for w in owners) for owners in routes), tuple(done))
    return RepairPlan(msgspec.structs.replace(layout, dp_groups=dp_groups, quotas=quotas), repair)


def moves_nobody(old: Layout, new: Layout) -> bool:
    """Whether each worker that is in both layouts holds the same layers in both."""
    if (old.cuts, len(old.dp_groups), old.witnesses) != (new.cuts, len(new.dp_groups), new.witnesses):
        return False
    placed = set(old.workers)
    return all(placed.intersection(now) <= set(then) for then, now in zip(old.dp_groups, new.dp_groups, strict=True))


def _close_gaps(dp_group: tuple[str, ...], present: Container[str]) -> tuple[str, ...]:
    """The last workers take the ranks of the lost. If all moved up instead, most would get new all-reduce peers."""
    count = sum(worker in present for worker in dp_group)
    last = (worker for worker in dp_group[count:] if worker in present)
    return tuple(worker if worker in present else next(last) for worker in dp_group[:count])


def _resuming_workers(layout: Layout, step: int, survivors: Mapping[str, Progress | None]) -> dict[str, Progress]:
    """The survivors whose passes are kept. All are of one generation, within which no micro-batch ran twice."""
    stages = {worker: stage for stage, dp_group in enumerate(layout.dp_groups) for worker in dp_group}
    usable = {
        worker: progress
        for worker, progress in sorted(survivors.items())
        if progress and progress.done and (progress.step, progress.cuts) == (step, layout.cuts)
        if progress.witnesses == layout.witnesses
        if all(layout.chunks[finished.chunk].stage == stages[worker] for finished in progress.done)
    }
    common = Counter(progress.generation for progress in usable.values()).most_common(1)
    return {worker: progress for worker, progress in usable.items() if progress.generation == common[0][0]}


@dataclass
class _StageWork:
    """What a stage has left to do in a step. Its methods change `routes` and `seconds_left`."""

    dp_group: tuple[str, ...]
    chunk_seconds: Mapping[int, float]
    """For each of the stage's model chunks, the seconds of one micro-batch."""
    routes: list[list[str]]
    seconds_left: dict[str, float]
    """By worker. Lost workers have no entry."""
    speeds: Mapping[str, float]

    def relieve_stragglers(self, passes_done: Sequence[bytes]) -> None:
        """Takes the last micro-batches, if they are not begun, from workers that would end well after the others."""
        left, speeds = self.seconds_left, self.speeds
        work = sum(self.chunk_seconds[chunk] for chunk, _ in self._without_a_worker())
        work += sum(left[worker] * speeds[worker] for worker in self.dp_group)
        even_finish = work / sum(speeds[worker] for worker in self.dp_group)
        for chunk, micro_batch in reversed(self._units()):
            if (worker := self.routes[chunk][micro_batch]) in left and not passes_done[chunk][micro_batch]:
                seconds = self.chunk_seconds[chunk] / speeds[worker]
                if left[worker] - seconds > even_finish:
                    self.routes[chunk][micro_batch] = _NOBODY
                    left[worker] -= seconds

    def share_out(self, both_ways: bool) -> None:
        """Gives each micro-batch that has no worker to the one that would finish it first.

        In a pipeline that runs `both_ways`, that is never the worker that has the micro-batch in the other direction.
        """
        left, speeds, usual = self.seconds_left, self.speeds, fmean(self.chunk_seconds.values())
        finishes = sorted((left[worker] + usual / speeds[worker], worker) for worker in self.dp_group)
        for chunk, micro_batch in self._without_a_worker():
            finish, worker = heapq.heappop(finishes)
            if both_ways and self.routes[-1 - chunk][micro_batch] == worker:
                _, worker = heapq.heapreplace(finishes, (finish, worker))
            self.routes[chunk][micro_batch] = worker
            left[worker] += self.chunk_seconds[chunk] / speeds[worker]
            heapq.heappush(finishes, (left[worker] + usual / speeds[worker], worker))

    def _units(self) -> list[tuple[int, int]]:
        """Each pair of a chunk and a micro-batch, in about the order in which they run."""
        return [(chunk, micro_batch) for micro_batch in range(len(self.routes[0])) for chunk in self.chunk_seconds]

    def _without_a_worker(self) -> list[tuple[int, int]]:
        return [(chunk, m) for chunk, m in self._units() if self.routes[chunk][m] not in self.seconds_left]

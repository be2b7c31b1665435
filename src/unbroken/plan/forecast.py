"""What `unbroken plan` prints: the layout, its step time, and the time lost to failures, joins and checkpoints."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

import msgspec

from unbroken.errors import Refused
from unbroken.events import Paused
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.description import Hardware
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.plan.sites import SiteLink, SiteLinks
from unbroken.preflight.profile import JobProfile, Padding

_TRANSFER_RATE = 0.5
"""The rate of a state transfer, as a multiple of `Hardware.link`."""


class RunConditions(NamedTuple):
    """The cluster, flags and failure rate that a forecast assumes."""

    workers: Sequence[WorkerSpec]
    """Their speeds are relative to the profile's times."""
    kinds: Mapping[str, str]
    """For a described pool, the name of each worker's kind of host."""
    hardware: Hardware
    deadline: float
    save_steps: int | None
    save_seconds: float | None
    seconds_between_faults: float = math.inf


class StageForecast(msgspec.Struct, frozen=True):
    """One pipeline stage. Sizes are in bytes for each of its workers."""

    layers: tuple[int, ...]
    workers: int
    state: int
    sums: int
    """The gradient accumulators."""
    memory: int
    """The least that a worker needs, including `state` and `sums`."""
    repairs: int
    """What a worker keeps in addition, to resume a step after a failure. 0 if it lacks the memory."""
    hosts: dict[str, int]
    """For a described pool, how many of the workers are of each kind of host."""


class Forecast(msgspec.Struct, frozen=True, rename={"checkpoint": "save"}):
    """The output of `unbroken plan --json`. Times are in seconds."""

    schedule: str
    stages: tuple[StageForecast, ...]
    step: float
    ideal_step: float
    """The step time if every worker computed all the time."""
    crash: float
    """How long one crash holds up training. The next three fields say the same for their events."""
    stall: float
    join: float
    checkpoint: float
    goodput: float
    """The throughput with checkpoints and faults, as a share of the ideal."""
    examples_per_second: float
    run: float
    spares: dict[str, int]
    """As `StageForecast.hosts`, for the workers without a place."""
    padding: Padding


def forecast(profile: JobProfile, config: LayoutConfig, run: RunConditions) -> Forecast:
    layout, step, step_without_one = _plan(profile, config, run)
    hardware, costs = run.hardware, Costs(profile)
    memory_of = {worker.id: worker.memory for worker in run.workers}
    memories = [min(map(memory_of.__getitem__, dp_group)) for dp_group in layout.dp_groups]
    stages = tuple(_stage(costs, layout, stage, memory, run.kinds) for stage, memory in enumerate(memories))
    mean_speed = statistics.fmean(worker.speed for worker in run.workers)
    micro_batch = sum(layer.seconds for layer in profile.layers) / mean_speed
    share = max(stage.state / stage.workers for stage in stages)
    # A worker copies its share of a checkpoint during the next step, whose update waits only for what is left.
    # The copy still takes the worker's processor, so all of it counts against the goodput.
    copying, writing = share / hardware.copy, share / hardware.store
    checkpoint_interval = max(run.save_seconds or (run.save_steps or 1) * step, writing, step)

    def crash_seconds(stage: StageForecast) -> float:
        """Half way through a step: restore the checkpoint, repeat the step, or recompute the lost micro-batches."""
        if stage.workers == 1:
            return checkpoint_interval / 2 + writing + stage.state / hardware.store
        return min(step / 2, step / 2 / (stage.workers - 1) + micro_batch if stage.repairs else math.inf)

    def join_seconds(stage: StageForecast, memory: int) -> float:
        """With memory for a copy of the state and two updates, the others wait only for the learner's last update."""
        catches_up = memory - stage.memory - stage.repairs >= stage.state / stage.workers + stage.sums
        return (stage.sums / 2 if catches_up else stage.state) / (_TRANSFER_RATE * hardware.link)

    quiesce, placed = quiesce_seconds(len(run.workers)), len(layout.workers)
    crash = quiesce + sum(crash_seconds(stage) * stage.workers for stage in stages) / placed
    joins = (join_seconds(stage, memory) * stage.workers for stage, memory in zip(stages, memories, strict=True))
    join = quiesce + sum(joins) / placed
    # Every fault is assumed to be a stall that lasts the whole deadline, of a host that then has to be replaced.
    fault = crash + run.deadline + join + hardware.replacement_seconds * max(1 - step / step_without_one, 0)
    mean_step = (1 + copying / checkpoint_interval) * (1 + fault / run.seconds_between_faults) * step
    ideal_step = micro_batch * profile.order.micro_batches / len(run.workers)
    return Forecast(
        schedule=layout.schedule,
        stages=stages,
        step=step,
        ideal_step=ideal_step,
        crash=crash,
        stall=crash + run.deadline,
        join=join,
        checkpoint=max(copying - step, 0.0),
        goodput=ideal_step / mean_step,
        examples_per_second=profile.order.global_batch / mean_step,
        run=profile.steps * mean_step,
        spares=_count_kinds(sorted(memory_of.keys() - set(layout.workers)), run.kinds),
        padding=profile.padding,
    )


def _plan(profile: JobProfile, config: LayoutConfig, run: RunConditions) -> tuple[Layout, float, float]:
    """The layout, its step time, and the step time after one worker is lost."""
    # The cost model was fitted to one link. A link twice as fast is modelled as passes that take twice as long.
    time_scale = run.hardware.link / REMOTE_BYTES_PER_SECOND
    typical = statistics.median_high(worker.speed for worker in run.workers)
    workers = [worker._replace(speed=worker.speed / typical) for worker in run.workers]
    layers = tuple(layer.scaled(time_scale / typical) for layer in profile.layers)
    link = SiteLink(run.hardware.site_link / time_scale, run.hardware.site_round_trip * time_scale)
    pairs = map(frozenset, combinations({worker.site for worker in workers}, 2))
    planner = Planner(
        msgspec.structs.replace(profile, layers=layers), config, sites=SiteLinks(dict.fromkeys(pairs, link))
    )
    memories = [worker.memory for worker in workers]
    planner.check(max(memories))
    if not planner.usable(workers):
        missing, memory = planner.shortfall(memories, max(memories))
        pause = Paused(0.0, len(workers), len(workers) + missing, memory)
        raise Refused(f"A run would pause: a pipeline needs {pause.need} workers, and has {pause.have}. {pause.remedy}")
    plan = planner.plan(workers)
    lost = min(plan.layout.workers)
    survivors = [worker for worker in workers if worker.id != lost]
    degraded = planner.plan(survivors, plan.layout, keep_shape=True).seconds if planner.usable(survivors) else math.inf
    return plan.layout, plan.seconds / time_scale, degraded / time_scale


def _stage(costs: Costs, layout: Layout, stage: int, memory: int, kinds: Mapping[str, str]) -> StageForecast:
    chunks = [costs.chunk(chunk.start, chunk.stop) for chunk in layout.chunks_of(stage)]
    state, sums = int(sum(chunk.state for chunk in chunks)), int(sum(chunk.sums for chunk in chunks))
    repairs = costs.memory_budget(layout, stage, memory, repairs=True).repair_bytes
    least, workers = costs.stage_memory(layout, stage), layout.dp_groups[stage]
    hosts = _count_kinds(sorted(workers), kinds)
    return StageForecast(layout.layers_of(stage), len(workers), state, sums, least, repairs, hosts)


def _count_kinds(workers: Iterable[str], kinds: Mapping[str, str]) -> dict[str, int]:
    return dict(Counter(kinds[worker] for worker in workers if worker in kinds))

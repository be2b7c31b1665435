"""What `unbroken plan` prints: the layout, its step time, and the time lost to failures, joins and checkpoints."""

import math
from typing import NamedTuple

import msgspec

from unbroken.errors import Refused
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND
from unbroken.plan.costs import Costs, quiesce_seconds
from unbroken.plan.description import Hardware
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.preflight.profile import JobProfile

_TRANSFER_RATE = 0.5
"""The rate of a state transfer, as a multiple of `Hardware.link`."""


class RunConditions(NamedTuple):
    """The cluster, flags and failure rate that a forecast assumes."""

    workers: int
    hosts: int
    memory: int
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


def forecast(profile: JobProfile, config: LayoutConfig, run: RunConditions) -> Forecast:
    layout, step, step_without_one = _plan(profile, config, run)
    hardware, costs = run.hardware, Costs(profile)
    stages = tuple(_stage(costs, layout, stage, run.memory) for stage in range(len(layout.dp_groups)))
    micro_batch = sum(layer.seconds for layer in profile.layers) / hardware.speed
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

    def join_seconds(stage: StageForecast) -> float:
        """With memory for a copy of the state and two updates, the others wait only for the learner's last update."""
        catches_up = run.memory - stage.memory - stage.repairs >= stage.state / stage.workers + stage.sums
        return (stage.sums / 2 if catches_up else stage.state) / (_TRANSFER_RATE * hardware.link)

    quiesce, placed = quiesce_seconds(run.workers), len(layout.workers)
    crash = quiesce + sum(crash_seconds(stage) * stage.workers for stage in stages) / placed
    join = quiesce + sum(join_seconds(stage) * stage.workers for stage in stages) / placed
    # Every fault is assumed to be a stall that lasts the whole deadline, of a host that then has to be replaced.
    fault = crash + run.deadline + join + hardware.replacement_seconds * max(1 - step / step_without_one, 0)
    mean_step = (1 + copying / checkpoint_interval) * (1 + fault / run.seconds_between_faults) * step
    ideal_step = micro_batch * profile.order.micro_batches / run.workers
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
    )


def _plan(profile: JobProfile, config: LayoutConfig, run: RunConditions) -> tuple[Layout, float, float]:
    """The layout, its step time, and the step time after one worker is lost."""
    # The cost model was fitted to one link. A link twice as fast is modelled as passes that take twice as long.
    time_scale = run.hardware.link / REMOTE_BYTES_PER_SECOND
    layers = tuple(layer.scaled(time_scale / run.hardware.speed) for layer in profile.layers)
    planner = Planner(msgspec.structs.replace(profile, layers=layers), config)
    planner.check(run.memory)
    workers = [WorkerSpec(f"{n:05}", run.memory, host=str(n % run.hosts)) for n in range(run.workers)]
    if not planner.usable(workers):
        need = planner.least_stages(run.memory)
        raise Refused(f"A run would pause: a pipeline needs {need} workers. Raise --workers or --memory.")
    plan, survivors = planner.plan(workers), workers[1:]
    degraded = planner.plan(survivors, plan.layout, keep_shape=True).seconds if planner.usable(survivors) else math.inf
    return plan.layout, plan.seconds / time_scale, degraded / time_scale


def _stage(costs: Costs, layout: Layout, stage: int, memory: int) -> StageForecast:
    chunks = [costs.chunk(chunk.start, chunk.stop) for chunk in layout.chunks_of(stage)]
    state, sums = int(sum(chunk.state for chunk in chunks)), int(sum(chunk.sums for chunk in chunks))
    repairs = costs.repair_memory(layout, stage) * costs.memory_budget(layout, stage, memory, repairs=True).repairs
    least = costs.stage_memory(layout, stage)
    return StageForecast(layout.layers_of(stage), len(layout.dp_groups[stage]), state, sums, least, repairs)

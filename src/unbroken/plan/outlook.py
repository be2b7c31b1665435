"""What a run would be like: the planner's layout and step, and what faults, joins and saves would take from it."""

import math
from dataclasses import dataclass

import msgspec

from unbroken.errors import Refused
from unbroken.exact.facts import Facts
from unbroken.plan.costs import Costs, halt_seconds
from unbroken.plan.described import MEASURED_LINK, Hardware
from unbroken.plan.layout import Layout
from unbroken.plan.planner import Candidate, Planner
from unbroken.plan.wishes import Wishes

_TRANSFER, _HASH = 0.5, 10
"""How fast state is moved, as a multiple of the link, and hashed, as a multiple of a copy."""


@dataclass(frozen=True)
class Prospects:
    """What the run meets with."""

    workers: int
    hosts: int
    memory: int
    hardware: Hardware
    deadline: float
    save_steps: int | None
    save_seconds: float | None
    fault_gap: float = math.inf


class StageOutlook(msgspec.Struct, frozen=True):
    """Sizes are in bytes, for each of its workers."""

    layers: tuple[int, ...]
    workers: int
    state: int
    sums: int
    memory: int
    """The least that it needs, with the state and the sums."""
    repairs: int
    """What it keeps on top of that to repair a broken step. 0 if it has no room to."""


class Outlook(msgspec.Struct, frozen=True):
    """Times are in seconds."""

    schedule: str
    stages: tuple[StageOutlook, ...]
    step: float
    ideal_step: float
    """If every worker ran passes all the time."""
    crash: float
    """Training stands still for this long, as it does for the next three."""
    stall: float
    join: float
    save: float
    goodput: float
    """As a share of the ideal, with saves and faults."""
    examples_per_second: float
    run: float


def outlook(facts: Facts, wishes: Wishes, ahead: Prospects) -> Outlook:
    hardware = ahead.hardware
    layout, step, short_step = _plan(facts, wishes, ahead)
    costs = Costs(facts)
    stages = tuple(_stage(costs, layout, stage, ahead.memory) for stage in range(len(layout.pools)))
    through = sum(layer.seconds for layer in facts.layers) / hardware.speed
    save = max(stage.state * (1 / stage.workers + 1 / _HASH) for stage in stages) / hardware.copy
    writing = max(stage.state / stage.workers for stage in stages) / hardware.store
    save_gap = max(ahead.save_seconds or (ahead.save_steps or 1) * step, writing, step)
    halt = halt_seconds(ahead.workers)
    crash = halt + _mean([_crash(stage, step, through, save_gap / 2 + writing, hardware) for stage in stages], stages)
    join = halt + _mean([_join(stage, ahead) for stage in stages], stages)
    # Every fault is taken for a stall that lasts the whole deadline, and for a host that has to be replaced.
    fault = crash + ahead.deadline + join + hardware.replacement_seconds * max(1 - step / short_step, 0)
    pace = (1 + save / save_gap) * (1 + fault / ahead.fault_gap) * step
    ideal = through * facts.order.micro_batches / ahead.workers
    return Outlook(
        schedule=layout.schedule,
        stages=stages,
        step=step,
        ideal_step=ideal,
        crash=crash,
        stall=crash + ahead.deadline,
        join=join,
        save=save,
        goodput=ideal / pace,
        examples_per_second=facts.order.global_batch / pace,
        run=facts.steps * pace,
    )


def _plan(facts: Facts, wishes: Wishes, ahead: Prospects) -> tuple[Layout, float, float]:
    """The layout, its step, and the step with one worker lost."""
    # The planner knows one kind of link. To it, a link that is twice as fast is the same as passes twice as long.
    stretch = ahead.hardware.link / MEASURED_LINK
    planner = Planner(_slowed(facts, stretch / ahead.hardware.speed), wishes)
    planner.check(ahead.memory)
    workers = [Candidate(f"{n:05}", ahead.memory, host=str(n % ahead.hosts)) for n in range(ahead.workers)]
    if not planner.usable(workers):
        need = planner.least_stages(ahead.memory)
        raise Refused(f"A run would pause: a pipeline needs {need} workers. Raise --workers or --memory.")
    plan = planner.plan(workers)
    short = planner.plan(workers[1:], plan.layout, hurry=True).seconds if planner.usable(workers[1:]) else math.inf
    return plan.layout, plan.seconds / stretch, short / stretch


def _slowed(facts: Facts, factor: float) -> Facts:
    times = ("forward", "backward", "deferrable")
    layers = (msgspec.structs.replace(one, **{t: getattr(one, t) * factor for t in times}) for one in facts.layers)
    return msgspec.structs.replace(facts, layers=tuple(layers))


def _stage(costs: Costs, layout: Layout, stage: int, memory: int) -> StageOutlook:
    ends = [(span.start, span.stop) for span in layout.spans if span.stage == stage]
    state, sums = (int(sum(table[span] for span in ends)) for table in (costs.state, costs.sums))
    repairs = costs.repair_memory(layout, stage) * costs.allowance(layout, stage, memory, repairs=True).repairs
    least = costs.stage_memory(layout, stage)
    return StageOutlook(layout.layers_of(stage), len(layout.pools[stage]), state, sums, least, repairs)


def _crash(stage: StageOutlook, step: float, through: float, unsaved: float, hardware: Hardware) -> float:
    """In the middle of a step. `through` is one micro-batch's way through the model."""
    if stage.workers == 1:
        return unsaved + stage.state / hardware.store
    repair = step / 2 / (stage.workers - 1) + through if stage.repairs else math.inf
    return min(step / 2, repair)


def _join(stage: StageOutlook, ahead: Prospects) -> float:
    """With room for a copy of the state and two updates, the others wait only for the last update."""
    taught = ahead.memory - stage.memory - stage.repairs >= stage.state / stage.workers + stage.sums
    return (stage.sums / 2 if taught else stage.state) / (_TRANSFER * ahead.hardware.link)


def _mean(values: list[float], stages: tuple[StageOutlook, ...]) -> float:
    """Over the workers."""
    sizes = [stage.workers for stage in stages]
    return sum(value * size for value, size in zip(values, sizes, strict=True)) / sum(sizes)

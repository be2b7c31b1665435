"""The pipeline schedules, and the passes that they put in order.

A schedule here is not a fixed list of passes but a few traits. The planner turns them into a `Layout` whose model
chunks each have an in-flight limit, and one rule in scheduler.py orders the passes of every layout.

To add a schedule, add its name to `Schedule` and its traits to `TRAITS`. The --schedule flag, the planner, the
scheduler and the property tests in tests/plan pick it up from there: none of them tests for a schedule's name. If no
combination of traits describes the new schedule, add a field to `Traits` and say there which code reads it. Then
make `schedule_of` tell it apart, since workers use the traits of the name that `schedule_of` returns.
"""

from enum import IntEnum
from typing import Literal, NamedTuple

Schedule = Literal["gpipe", "1f1b", "interleaved", "zb-h1", "zb-v", "two-way"]
ScheduleChoice = Schedule | Literal["auto"]


class Traits(NamedTuple):
    """What distinguishes a schedule from 1F1B."""

    chunks_per_stage: tuple[int, ...] = (1,)
    """The numbers of model chunks per stage that `Planner` tries. `stage_of_chunk` places the chunks."""
    forwards_first: bool = False
    """`PassScheduler` runs no backward pass before the last forward pass, so every micro-batch is in flight at once."""
    splits_backward: bool = False
    """Zero bubble: a worker's last backward passes defer their weight gradients. `CostModel` decides how many."""
    bidirectional: bool = False
    """Two pipelines run in opposite directions, as in Chimera and DualPipe. That is a V on half as many data-parallel
    groups, in which `Layout.routes` moves each micro-batch to the other half of its group at the bottom of the V."""

    def in_flight_limit(self, micro_batches: int, proposed: int) -> int:
        """The in-flight limit to use where 1F1B would use `proposed`, in a step of `micro_batches`."""
        return micro_batches if self.forwards_first else proposed


TRAITS: dict[ScheduleChoice, Traits] = {
    "1f1b": Traits(),
    "gpipe": Traits(forwards_first=True),
    "interleaved": Traits(chunks_per_stage=(2, 3, 4)),  # Placed in a V, not round-robin as in Megatron.
    "zb-h1": Traits(splits_backward=True),
    "zb-v": Traits(chunks_per_stage=(2, 3, 4), splits_backward=True),
    "two-way": Traits(splits_backward=True, bidirectional=True),
    # The planner also splits backward passes, or goes bidirectional, where the cost model favors that.
    "auto": Traits(chunks_per_stage=(1, 2, 3, 4)),
}


def schedule_of(requested: ScheduleChoice, *, interleaved: bool, split: bool, bidirectional: bool) -> Schedule:
    """The schedule that a finished layout runs: the requested one if it fits the layout, else the first that does."""

    def matches(name: Schedule) -> bool:
        traits = TRAITS[name]
        if bidirectional or traits.bidirectional:
            return bidirectional == traits.bidirectional
        if traits.forwards_first:
            return name == requested
        return split == traits.splits_backward and any((count > 1) == interleaved for count in traits.chunks_per_stage)

    return next(name for name in (requested, *TRAITS) if name != "auto" and matches(name))


def stage_of_chunk(chunk: int, stages: int) -> int:
    """Places chunks in a V, down the stages and back up, for every schedule. Megatron's are placed round-robin instead.

    In a V a stage has only two neighbours, and the model's ends, which often share a weight, are in one stage.
    """
    lap, position = divmod(chunk, stages)
    return stages - 1 - position if lap % 2 else position


class PassKind(IntEnum):
    FORWARD = 0
    BACKWARD = 1
    WEIGHTS = 2
    """The weight gradients that a split backward pass deferred."""


class Pass(NamedTuple):
    """The unit of pipeline work: one micro-batch goes through one model chunk in one direction."""

    chunk: int
    micro_batch: int
    kind: PassKind


def successor(done: Pass, chunks: int) -> Pass | None:
    """The pass that takes the result of `done` as its input, in a model of so many `chunks`."""
    chunk, micro_batch, kind = done
    if kind == PassKind.FORWARD:
        is_last = chunk == chunks - 1
        return Pass(chunk, micro_batch, PassKind.BACKWARD) if is_last else Pass(chunk + 1, micro_batch, kind)
    return Pass(chunk - 1, micro_batch, kind) if kind == PassKind.BACKWARD and chunk else None

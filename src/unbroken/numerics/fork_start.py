"""Attaches to a job what it takes from its run's past beside a checkpoint, so that every model has it."""

import copy
from collections.abc import Callable, Collection
from dataclasses import dataclass

from unbroken.job import Job
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.state import State


@dataclass(frozen=True)
class ForkStart:
    offset: int = 0
    """`DataOrder.offset`."""
    read_weights: Callable[[Collection[str], Callable[[], None]], State] | None = None
    """For --weights-only: gives the weights of these layer states, which replace those that the builders make.

    It calls its second argument while it waits for the store.
    """
    every_build: bool = False
    """Whether a layer needs them after step 0 too, since the job's own optimizer may keep them as constants."""
    sources: tuple[DataOrder, ...] = ()
    """`DataOrder.sources`."""
    schedule: int = 0
    """How often a resume has replaced the run's `lr_scheduler`."""


def with_fork_start(job: Job, start: ForkStart) -> Job:
    forked = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
    object.__setattr__(forked, "fork_start", start)
    return forked


def fork_start_of(job: Job) -> ForkStart:
    return getattr(job, "fork_start", ForkStart())

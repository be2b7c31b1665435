"""Attaches the preflight's `OptimizerPlan` to a job, and makes the stand-ins for other layers' parameters."""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn

from unbroken.job import Job
from unbroken.numerics.marks import marked
from unbroken.numerics.optimizer_plan import OptimizerPlan, ParameterSpec


@dataclass(frozen=True)
class _Planned:
    """Takes the place of `Job.optimizer`, so that the plan reaches every model that is made from the job."""

    function: Callable[..., Any]
    plan: OptimizerPlan

    def __call__(self, named: object) -> Any:
        return self.function(named)


def with_plan(job: Job, plan: OptimizerPlan) -> Job:
    planned = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
    object.__setattr__(planned, "optimizer", _Planned(optimizer_function(job), plan))
    return planned


def plan_of(job: Job) -> OptimizerPlan:
    return job.optimizer.plan if isinstance(job.optimizer, _Planned) else OptimizerPlan()


def optimizer_function(job: Job) -> Callable[..., Any]:
    """As the user wrote it."""
    return job.optimizer.function if isinstance(job.optimizer, _Planned) else job.optimizer


def plain_names(job: Job) -> dict[str, str]:
    """For each tied weight's layer state, the name that `named_parameters` gives it: that in its earliest layer."""
    earliest = {f"{group[0][0]}.{group[0][1]}": min(group, key=lambda use: use[0]) for group in job.tied if group}
    return {tie: f"{index}.{name}" for tie, (index, name) in earliest.items()}


def stand_in(spec: ParameterSpec) -> nn.Parameter:
    """A parameter with no memory. Neither has any state that an optimizer makes in its likeness."""
    return marked(spec, torch.empty(spec.shape, dtype=getattr(torch, spec.dtype), device="meta"))

"""Makes one layer's optimizer as a part of the whole model's, for a job whose `optimizer` needs to see all parameters.

Layer-wise decay reads the model's depth from its list, and Muon beside AdamW finds no matrix in some layers. So the
job's function gets the layer's own parameters among stand-ins for all others, which are then taken out again.
"""

import copy
from collections.abc import Callable
from dataclasses import dataclass

import torch
from torch import nn
from torch.optim import Optimizer

from unbroken.job import Job
from unbroken.numerics.optimizer_plan import OptimizerPlan, ParameterSpec
from unbroken.numerics.optimizer_state import optimizers_within

Named = list[tuple[str, nn.Parameter]]
NO_PARAMETERS = "empty parameter list"
"""What PyTorch's ValueError says if an optimizer is given no parameter."""


@dataclass(frozen=True)
class _Planned:
    """Takes the place of `Job.optimizer`, so that the plan reaches every model that is made from the job."""

    function: Callable[[Named], Optimizer]
    plan: OptimizerPlan

    def __call__(self, named: Named) -> Optimizer:
        if not self.plan.whole_model:
            return self.function(named)
        own = dict(named)
        whole = {spec.name: own[spec.name] if spec.name in own else stand_in(spec) for spec in self.plan.whole_model}
        optimizer = self.function(list((whole | own).items()))
        others = {parameter for name, parameter in whole.items() if name not in own}
        if not _holds_any_after_removing(optimizer, others):
            raise ValueError(NO_PARAMETERS)
        return optimizer


def with_plan(job: Job, plan: OptimizerPlan) -> Job:
    function = job.optimizer.function if isinstance(job.optimizer, _Planned) else job.optimizer
    planned = copy.copy(job)  # `dataclasses.replace` would check the job again, which calls its data sets.
    object.__setattr__(planned, "optimizer", _Planned(function, plan))
    return planned


def plan_of(job: Job) -> OptimizerPlan:
    return job.optimizer.plan if isinstance(job.optimizer, _Planned) else OptimizerPlan()


def stand_in(spec: ParameterSpec) -> nn.Parameter:
    """A parameter with no memory. Neither has any state that an optimizer makes in its likeness."""
    parameter = nn.Parameter(torch.empty(spec.shape, dtype=getattr(torch, spec.dtype), device="meta"))
    vars(parameter).update(spec.attributes)
    return parameter


def _holds_any_after_removing(optimizer: Optimizer, others: set[nn.Parameter]) -> bool:
    """Groups that become empty stay, since a scheduler may know a group by its position."""
    groups = []
    for one in optimizers_within(optimizer):
        groups += one.param_groups
        for key in [key for key in one.state if key in others]:
            del one.state[key]
    for group in groups:
        kept = [parameter not in others for parameter in group["params"]]
        for items in (group[key] for key in ("params", "param_names") if key in group):
            items[:] = [item for item, keep in zip(items, kept, strict=False) if keep]
    return any(group["params"] for group in groups)

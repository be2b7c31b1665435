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
from unbroken.numerics.marks import marked
from unbroken.numerics.optimizer_plan import OptimizerPlan, ParameterSpec
from unbroken.numerics.optimizer_state import optimizers_within

Named = list[tuple[str, nn.Parameter]]
NO_PARAMETERS = "empty parameter list"
"""What PyTorch's ValueError says if an optimizer is given no parameter."""
_MAX_KEPT_GROUPS = 64
"""Groups that become empty stay, since a scheduler may know a group by its position. But if there are more than this
many, hashing them all for every layer would slow down each step."""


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
        _remove(others, optimizers := optimizers_within(optimizer))
        if not any(group["params"] for one in optimizers for group in one.param_groups):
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
    return marked(spec, torch.empty(spec.shape, dtype=getattr(torch, spec.dtype), device="meta"))


def _remove(others: set[nn.Parameter], optimizers: list[Optimizer]) -> None:
    for optimizer in optimizers:
        for key in [key for key in optimizer.state if key in others]:
            del optimizer.state[key]
        for group in optimizer.param_groups:
            kept = [parameter not in others for parameter in group["params"]]
            for items in (group[key] for key in ("params", "param_names") if key in group):
                items[:] = [item for item, keep in zip(items, kept, strict=False) if keep]
    if len(optimizers[0].param_groups) > _MAX_KEPT_GROUPS:
        first = {id(group) for one in optimizers for group in one.param_groups[:1]}  # It may hold a count of updates.
        for optimizer in optimizers:
            optimizer.param_groups[:] = [g for g in optimizer.param_groups if g["params"] or id(g) in first]

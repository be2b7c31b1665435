"""Samples `learning_rate` and `lr_scheduler` for the fingerprint, and checks that one rate suits all groups."""

import math
import warnings
from collections.abc import Mapping, Sequence
from contextlib import suppress

import torch

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.miniatures import miniature, scheduled_groups
from unbroken.numerics.model import Model

_DENSE_STEPS = 256
"""Schedules are sampled at every step below this, and at ever wider intervals after it."""


def _sampled_steps(steps: int) -> list[int]:
    chosen = {*range(_DENSE_STEPS), *(int(_DENSE_STEPS * 1.05**i) for i in range(400))}
    return sorted(step for step in chosen if step < steps)


def learning_rates(model: Model) -> dict[int, float]:
    """Samples of `learning_rate` by step, so that a resume with another schedule is noticed."""
    rates = {step: rate_at(model, step) for step in _sampled_steps(model.job.steps)}
    return {step: rate for step, rate in rates.items() if rate is not None}


def rate_at(model: Model, step: int) -> float | None:
    """`learning_rate(step)`. None if the job has no such function, or it raises, or the rate is not finite."""
    if model.job.learning_rate is not None:
        with model.calling_learning_rate(), suppress(JobFailed), model.calls("learning_rate", "", "rate", step + 1):
            rate = float(model.job.learning_rate(step))
            return rate if math.isfinite(rate) else None
    return None


def initial_rates(model: Model, state: LayerState) -> dict[str, float]:
    """The rate of each non-empty parameter group, named after one of its parameters. Includes nested optimizers."""
    names = {trainable.parameter: model.own_name(trainable.name) for trainable in state.trainables}
    return {
        f"{min(names[p] for p in group['params'] if p in names)} in {type(optimizer).__name__}": float(group["lr"])
        for optimizer in (state.update.built.all_optimizers() if state.update else ())
        for group in optimizer.param_groups
        if isinstance(group.get("lr"), int | float | torch.Tensor) and any(p in names for p in group["params"])
    }


def check_one_rate(groups: Sequence[tuple[str, float]]) -> None:
    """With `learning_rate`, all parameter `groups` must start at one rate. Each is given as a name and its rate."""
    for name, rate in groups:
        if not math.isclose(rate, groups[0][1], rel_tol=1e-6):  # One may be a float32 tensor.
            raise Refused(
                "learning_rate gives every parameter group the same rate, but they start with different ones: "
                f"{groups[0][1]:g} for {groups[0][0]}, and {rate:g} for {name}. To keep each group's own rate, use "
                "`lr_scheduler` instead, such as lambda optimizer: LambdaLR(optimizer, factor)."
            )


def scheduled_rates(model: Model, state: LayerState) -> dict[int, float]:
    """Samples of the sum of the groups' rates. Late samples skip ahead with `last_epoch`, so they may be inexact."""
    trial, rates = miniature(model, state) if state.update and model.job.lr_scheduler else None, {}
    if trial is None:
        return {}
    with suppress(JobFailed), warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
        for step in _sampled_steps(model.job.steps):
            for scheduler in trial.built.all_schedulers() if step > _DENSE_STEPS else ():
                scheduler.last_epoch = step - 1
            if step:
                trial.step_schedulers(step)
            rates[step] = math.fsum(float(group.get("lr", 0)) for group in scheduled_groups(trial) if group["params"])
    return {step: rate for step, rate in rates.items() if math.isfinite(rate)}


def summed_rates(samples: Sequence[Mapping[int, float]]) -> dict[int, float]:
    steps = sorted({step for rates in samples for step in rates})
    return {step: math.fsum(rates.get(step, 0.0) for rates in samples) for step in steps}

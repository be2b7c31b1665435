"""Checks that `learning_rate` and `lr_scheduler` depend only on the step, and samples them to recognise a change."""

import math
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import nn

from unbroken.errors import JobFailed, Refused
from unbroken.exact.model import Model, describe_part
from unbroken.exact.optimizers import miniature
from unbroken.exact.parts import Part, optimizers_within

_EVERY_STEP = 256
"""Schedules are sampled at each step below this, and at ever fewer after it."""
_RESUMES = (1, 7, 53, 211)
"""The steps after which a scheduler's trial goes on from a copy of its state."""
_REPEATING_SECONDS = 0.05

Settings = dict[nn.Parameter, str]
"""For each parameter, the numbers of its group in words."""


def sampled_steps(steps: int) -> list[int]:
    chosen = {*range(_EVERY_STEP), *(int(_EVERY_STEP * 1.05**i) for i in range(400))}
    return sorted(step for step in chosen if step < steps)


def learning_rates(model: Model) -> dict[int, float]:
    """Samples of `learning_rate`, so that a resume with another schedule is found."""
    rates = {step: rate_at(model, step) for step in sampled_steps(model.job.steps)}
    return {step: rate for step, rate in rates.items() if rate is not None}


def check_learning_rate(model: Model, rates: Mapping[int, float]) -> None:
    """Asks for `rates` again, backwards. It goes on for a moment, since a count of calls may act only later."""
    end = time.monotonic() + _REPEATING_SECONDS
    for _ in range(2 + model.job.steps // max(len(rates), 1)):
        for step in reversed(list(rates)):
            if (again := rate_at(model, step)) != rates[step]:
                raise Refused(
                    f"learning_rate cannot be made exact: learning_rate({step}) gave {rates[step]} and then "
                    f"{again or 'no rate'}, so it depends on earlier calls, which differ between workers. Compute "
                    "the rate from the step alone, or give a scheduler of PyTorch's as `lr_scheduler`."
                )
        if time.monotonic() > end:
            return


def rate_at(model: Model, step: int) -> float | None:
    if model.job.learning_rate is not None:
        with suppress(JobFailed), model.calls("learning_rate", "", "rate", step + 1):
            rate = float(model.job.learning_rate(step))
            return rate if math.isfinite(rate) else None
    return None


def initial_rates(part: Part) -> dict[str, float]:
    """The rate of each group that has parameters, by the name of one of them. Nested optimizers' groups count."""
    names = {trainable.parameter: trainable.name for trainable in part.trainables}
    return {
        f"{min(names[p] for p in group['params'] if p in names)} in {type(optimizer).__name__}": float(group["lr"])
        for optimizer in optimizers_within(part.optimizer)
        for group in optimizer.param_groups
        if isinstance(group.get("lr"), int | float | torch.Tensor) and any(p in names for p in group["params"])
    }


def check_rate_after_passes(rates: Mapping[int, float], after_passes: Iterable[float | None]) -> None:
    """`after_passes` has what `learning_rate(0)` gave in a process that had run layers and the loss."""
    if any(rate != rates.get(0) for rate in after_passes):
        raise Refused(
            "learning_rate cannot be made exact: after a micro-batch it gave another rate for the same step. It reads "
            "something that a layer or the loss left, which differs between workers. Compute it from the step alone."
        )


def check_one_rate(groups: Sequence[tuple[str, float]]) -> None:
    """`groups` has each parameter group of the whole model in words, with its initial rate."""
    for words, rate in groups:
        if not math.isclose(rate, groups[0][1], rel_tol=1e-6):  # One may be a float32 tensor.
            raise Refused(
                "learning_rate gives every parameter group the same rate, but they start with different ones: "
                f"{groups[0][1]:g} for {groups[0][0]}, and {rate:g} for {words}. To keep each group's own rate, use "
                "`lr_scheduler` instead, such as lambda optimizer: LambdaLR(optimizer, factor)."
            )


def scheduled_rates(model: Model, part: Part) -> dict[int, float]:
    """Samples of the sum of the groups' rates. Late ones come from moving `last_epoch` on, so they only identify it."""
    trial, rates = miniature(model, part, scheduled=True) if part.scheduler else None, {}
    if trial is None or trial.optimizer is None or trial.scheduler is None:
        return {}
    with suppress(JobFailed):
        for step in sampled_steps(model.job.steps):
            for member in trial.scheduler.members if step > _EVERY_STEP else ():
                member.last_epoch = step - 1
            if step:
                _step(model, trial, step)
            groups = [group for group in trial.optimizer.param_groups if group["params"]]
            rates[step] = math.fsum(float(group.get("lr", 0)) for group in groups)
    return {step: rate for step, rate in rates.items() if math.isfinite(rate)}


def summed_rates(samples: Sequence[Mapping[int, float]]) -> dict[int, float]:
    steps = sorted({step for one in samples for step in one})
    return {step: math.fsum(one.get(step, 0.0) for one in samples) for step in steps}


def check_scheduler(model: Model, part: Part) -> None:
    """A second scheduler, which is now and then replaced by a copy of its state, must give what the first gave."""
    if part.scheduler is None:
        return
    with suppress(JobFailed):  # An error that is real comes again at its step.
        expected = [list(settings.values()) for settings in _schedule(model, miniature(model, part, scheduled=True))]
        trial = miniature(model, part, scheduled=True)
        for step, settings in enumerate(expected):
            if step:
                _step(model, trial, step)
            if step in _RESUMES:
                state, trial = trial.state(), miniature(model, part, scheduled=True)
                trial.load(state)
            if list(_settings(trial).values()) != settings:
                raise Refused(
                    f"The lr_scheduler of {describe_part(part.name)} cannot be made exact: run again, and resumed from "
                    f"its state, it gave other rates at step {step}. It keeps state that a checkpoint would lose, as "
                    "in a lambda that counts its calls. Compute the rate from the step that the lambda is given, or "
                    "keep the state in numbers that are attributes of the scheduler."
                )


def check_against_one_optimizer(model: Model) -> None:
    """A scheduler may tell groups by their position, which in one part's optimizer need not be that in the model's."""
    parts = [part for part in model.parts.values() if part.scheduler]
    if len(parts) < 2:
        return
    trainables = [trainable for part in parts for trainable in part.trainables]
    named = [(trainable.name, trainable.parameter) for trainable in trainables]
    with suppress(JobFailed):  # The job's `optimizer` need not work for more than a part.
        whole = Part(parts[0].name, dict(named), dict, trainables, model.make_optimizer(parts[0].name, named))
        unscheduled = _settings(whole)
        for part in parts:  # It may choose by layer, and then one optimizer for the model is not what it means.
            own = model.make_optimizer(part.name, [(t.name, t.parameter) for t in part.trainables])
            if not _settings(Part(part.name, {}, dict, part.trainables, own)).items() <= unscheduled.items():
                return
        whole.scheduler = model.make_scheduler(whole.name, whole.optimizer)
        expected = list(_schedule(model, whole))
        for part in parts:
            for step, settings in enumerate(_schedule(model, part)):
                if not settings.items() <= expected[step].items():
                    raise Refused(
                        f"The lr_scheduler of {describe_part(part.name)} gives other rates at step {step} than "
                        "with one optimizer for the whole model. Each layer has an optimizer and a scheduler of its "
                        "own. Make `optimizer` return the same groups in the same order for every layer, even empty "
                        "ones, or choose each group's schedule by a key that you put in the group."
                    )


def _schedule(model: Model, part: Part) -> Iterator[Settings]:
    for step in range(min(model.job.steps, _EVERY_STEP)):
        if step:
            _step(model, part, step)
        yield _settings(part)


def _step(model: Model, part: Part, step: int) -> None:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the optimizer has not been stepped.
        model.step_scheduler(part, step)


def _settings(part: Part) -> Settings:
    groups = part.optimizer.param_groups if part.optimizer else []
    words = {p: text for group in groups for text in [_numbers(group)] for p in group["params"]}
    return {t.parameter: words[t.parameter] for t in part.trainables if t.parameter in words}


def _numbers(group: Mapping[str, Any]) -> str:
    values = {key: value.tolist() if isinstance(value, torch.Tensor) else value for key, value in group.items()}
    return repr(sorted((key, value) for key, value in values.items() if isinstance(value, int | float | tuple)))

"""Checks that `learning_rate` and `lr_scheduler` depend only on the step, and samples them for the fingerprint."""

import math
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import torch
from torch import nn

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.miniatures import with_new_optimizer
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.preflight.checks.optimizers import (
    cannot_be_exact,
    kinds_of_gradient,
    miniature,
    trial_update,
)

_DENSE_STEPS = 256
"""Schedules are sampled at every step below this, and at ever wider intervals after it."""
_RESUME_STEPS = (1, 7, 53, 211)
_REPEATING_SECONDS = 0.05


def _sampled_steps(steps: int) -> list[int]:
    chosen = {*range(_DENSE_STEPS), *(int(_DENSE_STEPS * 1.05**i) for i in range(400))}
    return sorted(step for step in chosen if step < steps)


def learning_rates(model: Model) -> dict[int, float]:
    """Samples of `learning_rate` by step, so that a resume with another schedule is noticed."""
    rates = {step: rate_at(model, step) for step in _sampled_steps(model.job.steps)}
    return {step: rate for step, rate in rates.items() if rate is not None}


def check_learning_rate(model: Model, rates: Mapping[int, float]) -> None:
    """Asks for the `rates` again in reverse order, and repeatedly, since a call counter may act only after a while."""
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
    """`learning_rate(step)`. None if the job has no such function, or it raises, or the rate is not finite."""
    if model.job.learning_rate is not None:
        with suppress(JobFailed), model.calls("learning_rate", "", "rate", step + 1):
            rate = float(model.job.learning_rate(step))
            return rate if math.isfinite(rate) else None
    return None


def initial_rates(state: LayerState) -> dict[str, float]:
    """The rate of each non-empty parameter group, named after one of its parameters. Includes nested optimizers."""
    names = {trainable.parameter: trainable.name for trainable in state.trainables}
    return {
        f"{min(names[p] for p in group['params'] if p in names)} in {type(optimizer).__name__}": float(group["lr"])
        for optimizer in optimizers_within(state.optimizer)
        for group in optimizer.param_groups
        if isinstance(group.get("lr"), int | float | torch.Tensor) and any(p in names for p in group["params"])
    }


def check_rate_after_passes(rates: Mapping[int, float], after_passes: Iterable[float | None]) -> None:
    """Compares `rates[0]` with what `learning_rate(0)` gave in processes that had run the layers and the loss."""
    if any(rate != rates.get(0) for rate in after_passes):
        raise Refused(
            "learning_rate cannot be made exact: after a micro-batch it gave another rate for the same step. It reads "
            "something that a layer or the loss left, which differs between workers. Compute it from the step alone."
        )


def check_one_rate(groups: Sequence[tuple[str, float]]) -> None:
    """With `learning_rate`, all parameter `groups` must start at one rate. Each is given as a name and its rate."""
    for name, rate in groups:
        if not _are_one([groups[0][1], rate]):
            raise Refused(
                "learning_rate gives every parameter group the same rate, but they start with different ones: "
                f"{groups[0][1]:g} for {groups[0][0]}, and {rate:g} for {name}. To keep each group's own rate, use "
                "`lr_scheduler` instead, such as lambda optimizer: LambdaLR(optimizer, factor)."
            )


def unreached_by_rate(model: Model, state: LayerState) -> str:
    """Why the job must be refused, if `learning_rate` does not reach a group of an optimizer that this one holds."""

    def trained_at(rate: float | None, sparse: bool) -> list[torch.Tensor]:
        trial = miniature(model, state)
        for step in range(2) if rate and trial.optimizer else ():
            for group in optimizers_within(trial.optimizer)[0].param_groups:
                group["lr"] = rate
            trial_update(model, trial, step, sparse)
        return [trainable.parameter for trainable in trial.trainables]

    if model.job.learning_rate is None or state.optimizer is None:
        return ""
    own = set(map(id, state.optimizer.param_groups))
    held = [group for one in optimizers_within(state.optimizer)[1:] for group in one.param_groups]
    apart = {p for group in held if id(group) not in own and group.get("lr") is not None for p in group["params"]}
    if not apart or _are_one([*initial_rates(state).values(), *learning_rates(model).values()]):
        return ""  # A constant rate need not reach anything.
    for sparse in kinds_of_gradient(state):
        with suppress(JobFailed):  # The optimizer may pass the rate on in its `step`, so only an update can tell.
            results = [trained_at(rate, sparse) for rate in (None, 0.01, 0.2)]
            for trainable, start, slow, fast in zip(state.trainables, *results, strict=True):
                if trainable.parameter in apart and torch.equal(slow, fast) and not torch.equal(slow, start):
                    return (
                        f"{cannot_be_exact(state)}: learning_rate sets the rates in its `param_groups`, but it leaves "
                        f"{trainable.name} to an optimizer with other groups, whose rate would never change. Make "
                        "`param_groups` the list of the groups of the optimizers that it holds."
                    )
    return ""


def _are_one(rates: Sequence[float]) -> bool:
    return all(math.isclose(rate, rates[0], rel_tol=1e-6) for rate in rates)  # One may be a float32 tensor.


def scheduled_rates(model: Model, state: LayerState) -> dict[int, float]:
    """Samples of the sum of the groups' rates. Late samples skip ahead with `last_epoch`, so they may be inexact."""
    trial, rates = miniature(model, state, scheduled=True) if state.scheduler else None, {}
    if trial is None or trial.optimizer is None or trial.scheduler is None:
        return {}
    with suppress(JobFailed):
        for step in _sampled_steps(model.job.steps):
            for member in trial.scheduler.members if step > _DENSE_STEPS else ():
                member.last_epoch = step - 1
            _advance(model, trial, step)
            groups = [group for group in trial.optimizer.param_groups if group["params"]]
            rates[step] = math.fsum(float(group.get("lr", 0)) for group in groups)
    return {step: rate for step, rate in rates.items() if math.isfinite(rate)}


def summed_rates(samples: Sequence[Mapping[int, float]]) -> dict[int, float]:
    steps = sorted({step for rates in samples for step in rates})
    return {step: math.fsum(rates.get(step, 0.0) for rates in samples) for step in steps}


def check_scheduler(model: Model, state: LayerState) -> None:
    """A second scheduler, which is now and then resumed from its saved state, must give what the first gave."""
    if state.scheduler is None:
        return
    new_trial = partial(miniature, model, state, scheduled=True)
    with suppress(JobFailed):  # A real error comes again at its step.
        expected = [list(settings.values()) for settings in _schedule(model, new_trial())]
        trial = new_trial()
        for step, settings in enumerate(expected):
            _advance(model, trial, step)
            if step in _RESUME_STEPS:
                saved, trial = trial.state(), new_trial()
                trial.load(saved)
            if list(_settings(trial).values()) != settings:
                raise Refused(
                    f"The lr_scheduler of {describe_state(state.name)} cannot be made exact: run again, and resumed "
                    f"from its state, it gave other rates at step {step}. It keeps state that a checkpoint would lose, "
                    "as in a lambda that counts its calls. Compute the rate from the step that the lambda is given, or "
                    "keep the state in numbers that are attributes of the scheduler."
                )


def check_against_one_optimizer(model: Model) -> None:
    """A scheduler may identify parameter groups by position, which can differ between a layer and the whole model."""
    states = [state for state in model.layer_states.values() if state.scheduler]
    if len(states) < 2:
        return
    with suppress(JobFailed):  # The job's `optimizer` need not work for more than one layer state.
        whole = with_new_optimizer(model, states[0].name, [t for state in states for t in state.trainables])
        unscheduled = _settings(whole).items()
        if not all(_settings(with_new_optimizer(model, s.name, s.trainables)).items() <= unscheduled for s in states):
            return  # The job's `optimizer` chooses by layer, so one optimizer for the whole model is not what it means.
        whole.scheduler = model.make_scheduler(whole.name, whole.optimizer)
        expected = list(_schedule(model, whole))
        for state in states:
            for step, settings in enumerate(_schedule(model, state)):
                if not settings.items() <= expected[step].items():
                    raise Refused(
                        f"The lr_scheduler of {describe_state(state.name)} gives other rates at step {step} than "
                        "with one optimizer for the whole model. Each layer has an optimizer and a scheduler of its "
                        "own. Make `optimizer` return the same groups in the same order for every layer, even empty "
                        "ones, or choose each group's schedule by a key that you put in the group."
                    )


def _schedule(model: Model, state: LayerState) -> Iterator[dict[nn.Parameter, str]]:
    for step in range(min(model.job.steps, _DENSE_STEPS)):
        _advance(model, state, step)
        yield _settings(state)


def _advance(model: Model, state: LayerState, step: int) -> None:
    """Moves the scheduler on to `step`. It starts at step 0."""
    if step:
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the optimizer has not been stepped.
            model.step_scheduler(state, step)


def _settings(state: LayerState) -> dict[nn.Parameter, str]:
    """For each parameter, the numeric hyperparameters of its group, as text."""
    groups = state.optimizer.param_groups if state.optimizer else []
    texts = {p: text for group in groups if group["params"] for text in [_numbers(group)] for p in group["params"]}
    return {t.parameter: texts[t.parameter] for t in state.trainables if t.parameter in texts}


def _numbers(group: Mapping[str, Any]) -> str:
    values = {key: value.tolist() if isinstance(value, torch.Tensor) else value for key, value in group.items()}
    return repr(sorted((key, value) for key, value in values.items() if isinstance(value, int | float | tuple)))

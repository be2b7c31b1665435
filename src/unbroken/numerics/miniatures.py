"""Optimizers and schedulers for tiny corners of a layer state's parameters, which are cheap to step."""

import warnings
from array import array
from contextlib import suppress

import torch
from torch import nn

from unbroken.device.host import bytes_of
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.rate_hashes import settings_hash

MINIATURE_SIZE = 4
_PACE = 8
"""Towards the end of the table of rates, a miniature's scheduler makes this many steps in each of the run's."""


def corners(state: LayerState, infix: str = ".") -> list[Trainable]:
    trainables = []
    for real in state.trainables:
        corner = real.parameter.detach()[(slice(MINIATURE_SIZE),) * real.parameter.ndim]
        parameter = nn.Parameter(corner.clone(memory_format=torch.contiguous_format))
        vars(parameter).update(vars(real.parameter))
        trainables.append(Trainable(real.name.replace(".", infix, 1), parameter, real.rows))
    return trainables


def corner_values(state: LayerState) -> tuple[bytes, ...]:
    return tuple(bytes(bytes_of(corner.parameter).tolist()) for corner in corners(state))


def with_new_optimizer(model: Model, name: str, trainables: list[Trainable], scheduled: bool = False) -> LayerState:
    named = [(trainable.name, trainable.parameter) for trainable in trainables]
    return model.layer_state_of(name, dict(named), trainables, model.make_optimizer(name, named), scheduled)


def trial_steps_due(model: Model, step: int) -> int:
    """How far `trial_settings` should have got at this step, so that no step waits for it at the table's end."""
    if not (end := model.rates.end) or end >= max(model.job.steps, step):  # Nothing is left to carry the hash to.
        return 0
    return min(step, max(end - _PACE * (end - step), 0))


def trial_settings(model: Model, name: str, step: int) -> int | None:
    """The `settings_hash` that a longer table of rates would have for this step, if the model holds the layer state.

    The real settings may be others: a scheduler may go by the parameters' sizes, and an optimizer may change them.
    """
    if name not in model.layer_states:
        return None
    # It is put back only at the end, since a pass that is spoilt may leave it between two steps.
    trial, hashes = model.scheduler_trials.pop(name, (None, array("I")))
    try:
        if trial is None:
            trial = _as_for_the_table(model, model.layer_states[name])
            if trial.scheduler and trial.scheduler.runs_job_code:
                model.scheduler_twins[name] = [_as_for_the_table(model, model.layer_states[name]) for _ in range(2)], 0
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
            while trial.optimizer is not None and len(hashes) < step:
                if hashes:
                    model.step_scheduler(trial, len(hashes))
                hashes.append(settings_hash(trial.optimizer.param_groups))
    except JobFailed:  # No table goes further either.
        trial = model.layer_state_of(name, {}, [], None, scheduled=False)
    model.scheduler_trials[name] = trial, hashes
    return hashes[step - 1] if step <= len(hashes) else None


def check_twins(model: Model, name: str, step: int) -> None:
    """Goes on with the preflight's comparison of two schedulers, beyond the table. Call it after `trial_settings`.

    Both have the same history, so they differ only if the first has changed what the second reads. They move before
    the real ones do, and so are the first to take a milestone out of a list that all share.
    """
    if name not in model.layer_states or name not in model.scheduler_twins or step >= model.job.steps:
        return
    (trial, hashes), (twins, done) = model.scheduler_trials[name], model.scheduler_twins[name]
    is_behind = done < step - 1
    if done < step == len(hashes) and trial.scheduler and not (is_behind and trial.scheduler.has_hidden_changes):
        del model.scheduler_twins[name]  # For good if the job raises, which may leave the two unequal.
        with suppress(JobFailed, Refused), warnings.catch_warnings(action="ignore"):
            for twin in twins if is_behind else ():
                twin.load(trial.state())
            for twin in twins:
                model.step_scheduler(twin, step)
            model.scheduler_twins[name] = twins, (done := step)
    if done >= step and len({settings_hash(twin.optimizer.param_groups) for twin in twins if twin.optimizer}) > 1:
        raise Refused(twins_differ(name, done))  # So is a second attempt at the step.


def twins_differ(name: str, step: int) -> str:
    return (
        f"The lr_scheduler of {describe_state(name)} cannot be made exact: a second one beside it gave other rates at "
        f"step {step}. Each layer has a scheduler of its own, and they change something that they share, or that a "
        "checkpoint would lose, such as a global. "
        "Compute the rate from the step, or keep the state in the scheduler's own attributes."
    )


def _as_for_the_table(model: Model, state: LayerState) -> LayerState:
    trainables = corners(state)
    for corner, values in zip(trainables, model.rates.corners.get(state.name, ()), strict=False):
        bytes_of(corner.parameter).copy_(torch.tensor(list(values), dtype=torch.uint8))
    return with_new_optimizer(model, state.name, trainables, scheduled=True)

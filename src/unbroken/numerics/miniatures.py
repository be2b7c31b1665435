"""Optimizers and schedulers for tiny corners of a layer state's parameters, which are cheap to step."""

import warnings
from array import array

import torch
from torch import nn

from unbroken.device.host import bytes_of
from unbroken.errors import JobFailed
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.model import Model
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
        trial = trial or _as_for_the_table(model, model.layer_states[name])
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
            while trial.optimizer is not None and len(hashes) < step:
                if hashes:
                    model.step_scheduler(trial, len(hashes))
                hashes.append(settings_hash(trial.optimizer.param_groups))
    except JobFailed:  # No table goes further either.
        trial = model.layer_state_of(name, {}, [], None, scheduled=False)
    model.scheduler_trials[name] = trial, hashes
    return hashes[step - 1] if step <= len(hashes) else None


def _as_for_the_table(model: Model, state: LayerState) -> LayerState:
    trainables = corners(state)
    for corner, values in zip(trainables, model.rates.corners.get(state.name, ()), strict=False):
        bytes_of(corner.parameter).copy_(torch.tensor(list(values), dtype=torch.uint8))
    return with_new_optimizer(model, state.name, trainables, scheduled=True)

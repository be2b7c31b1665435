"""Schedulers for tiny corners of a layer state's parameters, which compute the rates of many steps cheaply."""

import warnings
from array import array
from collections.abc import Sequence
from typing import Any

import torch
from torch import nn

from unbroken.device.host import bytes_of
from unbroken.errors import JobFailed
from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.model import Model
from unbroken.numerics.rate_hashes import settings_hash
from unbroken.numerics.update.sealed import SealedUpdate

_SIZE = 4
_PACE = 8
"""Towards the end of the table of rates, a miniature's scheduler makes this many steps in each of the run's."""


def corner_values(state: LayerState) -> tuple[bytes, ...]:
    return tuple(bytes(bytes_of(corner).tolist()) for corner in _corners(state).values())


def miniature(model: Model, state: LayerState, values: Sequence[bytes] = ()) -> SealedUpdate | None:
    """New optimizers and schedulers for the corners, which have these `corner_values` if any are given."""
    corners = _corners(state)
    for corner, own in zip(corners.values(), values, strict=False):
        bytes_of(corner).copy_(torch.tensor(list(own), dtype=torch.uint8))
    return model.new_update(state.name, corners, corners, is_guarded=False)


def scheduled_groups(update: SealedUpdate) -> list[dict[str, Any]]:
    return [group for optimizer in update.optimizers for group in optimizer.param_groups]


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
    trial, hashes = model.scheduler_trials.pop(name, (None, None))
    try:
        if hashes is None:
            hashes, trial = array("I"), miniature(model, model.layer_states[name], model.rates.corners.get(name, ()))
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
            while trial and len(hashes) < step:
                if hashes:
                    trial.step_schedulers(len(hashes))
                hashes.append(settings_hash(scheduled_groups(trial)))
    except JobFailed:  # No table goes further either.
        trial, hashes = None, hashes or array("I")
    model.scheduler_trials[name] = trial, hashes
    return hashes[step - 1] if step <= len(hashes) else None


def _corners(state: LayerState) -> dict[str, nn.Parameter]:
    corners = {}
    for real in state.trainables:
        corner = real.parameter.detach()[(slice(_SIZE),) * real.parameter.ndim]
        corners[real.name] = nn.Parameter(corner.clone(memory_format=torch.contiguous_format))
        vars(corners[real.name]).update(vars(real.parameter))
    return corners

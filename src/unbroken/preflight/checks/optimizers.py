"""Checks that an optimizer gives the same result however the model is cut, and wherever the run is resumed."""

import inspect
import math
import time
from collections.abc import Sequence
from contextlib import suppress

import torch
from torch import nn

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState, Trainable, is_stock
from unbroken.numerics.model import Model, describe_state

_MINIATURE_SIZE = 4
_LONG_TRIAL_STEPS = 53
"""Updates before and after a resume, for an optimizer that may act only now and then. No period divides a prime."""
_LONG_TRIAL_SECONDS = 1.0
"""A long trial is given up if its first third takes longer, so that a slow optimizer does not delay the start."""


def describe_optimizer(states: Sequence[LayerState]) -> str:
    """The class and the hyperparameters of each parameter group. This text is part of the job's fingerprint."""
    return "; ".join(
        f"{type(state.optimizer).__name__}({', '.join(f'{k}={v}' for k, v in group.items() if _is_plain(v))})"
        for state in states
        if state.optimizer is not None
        for group in state.optimizer.param_groups
        if group["params"]
    )


def check_optimizer(model: Model, state: LayerState) -> None:
    if (optimizer := state.optimizer) is None:
        return
    problem = f"The optimizer {type(optimizer).__name__} of {describe_state(state.name)} cannot be made exact"
    closure = inspect.signature(optimizer.step).parameters.get("closure")
    if closure is not None and closure.default is inspect.Parameter.empty:
        raise Refused(f"{problem}: it needs a closure over the whole model. Use a per-parameter optimizer.")
    given = set(state.parameters.values())
    if any(p.requires_grad and p not in given for group in optimizer.param_groups for p in group["params"]):
        raise Refused(
            f"{problem}: it trains a parameter that it was not given, which no checkpoint or other worker would "
            "have. Make that parameter part of a layer, such as the last."
        )
    # An optimizer may take only dense gradients, or only sparse ones, or only its parameters' real sizes. So an error
    # here proves nothing, and a real error comes again in the first update.
    for sparse in (False, True) if any(trainable.rows for trainable in state.trainables) else (False,):
        with suppress(JobFailed):
            if _couples_parameters(model, state, sparse):
                raise Refused(
                    f"{problem}: its update of one parameter depends on the others, which may be on other workers. "
                    "Use a per-parameter optimizer, and clip_norm for clipping."
                )
        with suppress(JobFailed):
            if _has_hidden_state(model, state, sparse):
                raise Refused(
                    f"{problem}: it keeps state outside `state` and `param_groups`, which a checkpoint would lose. "
                    "Keep it there, and put a schedule in learning_rate or lr_scheduler."
                )


def rehearse_update(model: Model, state: LayerState) -> None:
    """Causes an update's side effects on the process, without the memory for the optimizer's real state."""
    if state.optimizer is not None:
        with suppress(JobFailed):
            small = miniature(model, state, scheduled=True)
            _update(model, small, step=0, sparse=False)
            model.step_scheduler(small, 1)


def miniature(model: Model, state: LayerState, copies: int = 1, scheduled: bool = False) -> LayerState:
    """A layer state with a tiny corner of each trained parameter, and a new optimizer, for cheap trial updates."""
    trainables = []
    for real in state.trainables * copies:
        corner = real.parameter.detach()[(slice(_MINIATURE_SIZE),) * real.parameter.ndim]
        parameter = nn.Parameter(corner.clone(memory_format=torch.contiguous_format))
        vars(parameter).update(vars(real.parameter))
        trainables.append(Trainable(real.name, parameter, real.rows))
    return with_new_optimizer(model, state.name, trainables, scheduled)


def with_new_optimizer(model: Model, name: str, trainables: list[Trainable], scheduled: bool = False) -> LayerState:
    named = [(trainable.name, trainable.parameter) for trainable in trainables]
    optimizer = model.make_optimizer(name, named)
    scheduler = model.make_scheduler(name, optimizer) if scheduled else None
    return LayerState(name, dict(named), dict, trainables, optimizer, scheduler=scheduler)


def _is_plain(value: object) -> bool:
    return all(map(_is_plain, value)) if isinstance(value, tuple) else isinstance(value, int | float | str)


def _couples_parameters(model: Model, state: LayerState, sparse: bool) -> bool:
    """Gives each parameter a twin, so that even a lone parameter has others, and varies only the twins' gradients."""
    count, end = len(state.trainables), time.monotonic() + _LONG_TRIAL_SECONDS / 2
    trials = {twin_scale: miniature(model, state, copies=2) for twin_scale in (1.0, -30.0)}
    for step in range(3 if is_stock(trials[1.0].optimizer) else _LONG_TRIAL_STEPS):
        for twin_scale, trial in trials.items():
            _update(model, trial, step, sparse, [1.0] * count + [twin_scale] * count)
        if step >= 2 and time.monotonic() > end:
            break
    return len({tuple(tensor_digest(t.parameter) for t in trial.trainables[:count]) for trial in trials.values()}) > 1


def _has_hidden_state(model: Model, state: LayerState, sparse: bool) -> bool:
    def resume_differs(steps_before: int, steps_after: int, timeout: float = math.inf) -> bool:
        uninterrupted, resumed, end = miniature(model, state), miniature(model, state), time.monotonic() + timeout
        for step in range(steps_before):
            if time.monotonic() > end:
                return False
            _update(model, uninterrupted, step, sparse)
        resumed.load(uninterrupted.state())
        for trial in (uninterrupted, resumed):
            for step in range(steps_before, steps_before + steps_after):
                _update(model, trial, step, sparse)
        return uninterrupted.digests() != resumed.digests()

    if resume_differs(2, 1):
        return True
    stock = is_stock(miniature(model, state).optimizer if state.scheduler else state.optimizer)
    return not stock and resume_differs(_LONG_TRIAL_STEPS, _LONG_TRIAL_STEPS, _LONG_TRIAL_SECONDS)


def _update(model: Model, state: LayerState, step: int, sparse: bool, scales: Sequence[float] = ()) -> None:
    """One optimizer step on random gradients, which depend only on `step`. `scales` multiply them."""
    with model.calls(f"the update of {describe_state(state.name)}", "at step 1", "check", step):
        for trainable, scale in zip(state.trainables, scales or [1.0] * len(state.trainables), strict=True):
            gradient = torch.rand_like(trainable.parameter) * scale
            trainable.parameter.grad = gradient.to_sparse(1) if sparse and trainable.rows else gradient
        if state.optimizer is not None:
            state.optimizer.step()

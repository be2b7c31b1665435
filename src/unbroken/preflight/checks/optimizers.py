"""Checks that one layer's optimizer updates each parameter by itself, in trials on miniatures of its parameters.

optimizer_resume.py checks that it can be resumed, and whole_optimizer.py compares it with the whole model's.
"""

import inspect
import operator
import time
from collections.abc import Sequence
from contextlib import suppress

import torch
from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.miniatures import corners, with_new_optimizer
from unbroken.numerics.model import Model, describe_state
from unbroken.numerics.optimizer_state import optimizers_within

LONG_TRIAL_STEPS = 53
"""Updates in a trial of an optimizer that may act only now and then. No period divides a prime."""
LONG_TRIAL_SECONDS = 1.0
"""A long trial is given up if one part of it takes longer, so that a slow optimizer does not delay the start."""
HUGE = 1e5
"""Gradients of this size reach any bound that is meant to clip them."""
_HUGE_FLOAT16 = 100.0
"""Its square is still finite. A run never updates with a gradient that is not."""
_TRIAL_RATE = 0.01


def describe_optimizer(states: Sequence[LayerState]) -> str:
    """The class and the hyperparameters of each parameter group. This text is part of the job's fingerprint."""
    return "; ".join(
        f"{type(state.optimizer).__name__}({', '.join(f'{k}={v}' for k, v in group.items() if is_plain(v))})"
        for state in states
        if state.optimizer is not None
        for group in state.optimizer.param_groups
        if group["params"]
    )


def cannot_be_exact(state: LayerState) -> str:
    """How a refusal of this layer state's optimizer begins."""
    return f"The optimizer {type(state.optimizer).__name__} of {describe_state(state.name)} cannot be made exact"


def check_optimizer(model: Model, state: LayerState) -> None:
    if (optimizer := state.optimizer) is None:
        return
    problem = cannot_be_exact(state)
    closure = inspect.signature(optimizer.step).parameters.get("closure")
    if closure is not None and closure.default is inspect.Parameter.empty:
        raise Refused(f"{problem}: it needs a closure over the whole model. Use a per-parameter optimizer.")
    given = set(state.parameters.values())
    if any(p.requires_grad and p not in given for group in optimizer.param_groups for p in group["params"]):
        raise Refused(
            f"{problem}: it trains a parameter that it was not given, which no checkpoint or other worker would "
            "have. Make that parameter part of a layer, such as the last."
        )
    for sparse in kinds_of_gradient(state):
        with suppress(JobFailed):
            if _couples_parameters(model, state, sparse):
                raise Refused(
                    f"{problem}: its update of one parameter depends on the others, which may be on other workers. "
                    "Use a per-parameter optimizer, and clip_norm for clipping."
                )
        with suppress(JobFailed):
            if _zero_grad_acts(model, state, sparse):
                raise Refused(
                    f"{problem}: its zero_grad keeps gradients or changes the next update, and a run only drops the "
                    "gradients. To accumulate, raise global_batch. Do anything else in `step`."
                )


def kinds_of_gradient(state: LayerState) -> tuple[bool, ...]:
    """The values of `sparse` to make a trial with.

    An optimizer may take only dense gradients, or only sparse ones, or only its parameters' real sizes. So an error in
    a trial proves nothing, and a real error comes again in the first update.
    """
    return (False, True) if any(trainable.rows for trainable in state.trainables) else (False,)


def rehearse_update(model: Model, state: LayerState) -> None:
    """Causes an update's side effects on the process, without the memory for the optimizer's real state."""
    if state.optimizer is not None:
        with suppress(JobFailed):
            small = miniature(model, state, scheduled=True)
            trial_update(model, small, step=0, sparse=False)
            model.step_scheduler(small, 1)


def miniature(model: Model, state: LayerState, twins: bool = False, scheduled: bool = False) -> LayerState:
    """A layer state with a tiny corner of each trained parameter, and a new optimizer, for cheap trial updates."""
    # With one name, a dictionary would keep only the twin.
    trainables = corners(state) + (corners(state, ".twin.") if twins else [])
    trial = with_new_optimizer(model, state.name, trainables, scheduled)
    if not scheduled and state.has_own_optimizer and not trial.has_own_optimizer:
        return miniature(model, state, twins, scheduled=True)  # The scheduler registers the hooks.
    return trial if scheduled else with_trial_rates(trial)


def with_trial_rates(trial: LayerState) -> LayerState:
    """Raises rates that would hide an update. A job may start with 0, and leave the rate to its schedule."""
    for optimizer in optimizers_within(trial.optimizer):
        for group in optimizer.param_groups:
            if isinstance(rate := group.get("lr"), int | float | Tensor) and float(rate) < _TRIAL_RATE:
                group["lr"] = torch.full_like(rate, _TRIAL_RATE) if isinstance(rate, Tensor) else _TRIAL_RATE
    return trial


def trial_update(model: Model, state: LayerState, step: int, sparse: bool, scales: Sequence[float] = ()) -> None:
    """One optimizer step on random gradients, which depend only on `step`. `scales` multiply them."""
    with model.calls(f"the update of {describe_state(state.name)}", "at step 1", "check", step):
        for trainable, scale in zip(state.trainables, scales or [1.0] * len(state.trainables), strict=True):
            set_gradient(trainable, torch.rand_like(trainable.parameter), scale, sparse)
        if state.optimizer is not None:
            with state.updating():
                state.optimizer.step()


def set_gradient(trainable: Trainable, values: Tensor, scale: float, sparse: bool) -> None:
    gradient = values * (min(scale, _HUGE_FLOAT16) if values.dtype == torch.float16 else scale)
    trainable.parameter.grad = gradient.to_sparse(1) if sparse and trainable.rows else gradient


def is_plain(value: object) -> bool:
    return all(map(is_plain, value)) if isinstance(value, tuple) else isinstance(value, int | float | str)


def _couples_parameters(model: Model, state: LayerState, sparse: bool) -> bool:
    """Gives each parameter a twin, so that even a lone parameter has others, and varies only the twins' gradients."""
    count, end = len(state.trainables), time.process_time() + LONG_TRIAL_SECONDS / 2
    trials = {twin_scale: miniature(model, state, twins=True) for twin_scale in (1.0, -30.0, HUGE)}
    for step in range(LONG_TRIAL_STEPS if state.has_own_optimizer else 3):
        for twin_scale, trial in trials.items():
            trial_update(model, trial, step, sparse, [1.0] * count + [twin_scale] * count)
        if step >= 2 and time.process_time() > end:
            break
    return len({tuple(tensor_digest(t.parameter) for t in trial.trainables[:count]) for trial in trials.values()}) > 1


def _zero_grad_acts(model: Model, state: LayerState, sparse: bool) -> bool:
    """Whether the optimizer's own `zero_grad` gives other weights than dropping the gradients does, as a run would."""

    def weights(steps: int, calls_it: bool) -> list[list[str]]:
        trial, found, end = miniature(model, state), [], time.process_time() + LONG_TRIAL_SECONDS
        assert trial.optimizer is not None
        for step in (step for step in range(steps) if step < 3 or time.process_time() < end):
            with model.calls(f"the update of {describe_state(state.name)}", "at step 1", "check", step):
                for trainable in trial.trainables:
                    kept = (parameter := trainable.parameter).grad
                    set_gradient(trainable, torch.randn_like(parameter), 1.0, sparse)
                    if calls_it and kept is not None and parameter.grad is not None:
                        parameter.grad = kept.add_(parameter.grad)  # In place, as autograd does.
                trial.optimizer.step()
                if calls_it:
                    trial.optimizer.zero_grad()
            found.append([tensor_digest(one.parameter) for one in trial.trainables])
        return found

    if getattr(getattr(state.optimizer, "zero_grad", None), "__func__", None) is torch.optim.Optimizer.zero_grad:
        return False
    usual = weights(LONG_TRIAL_STEPS, False)
    differs = [any(map(operator.ne, usual, weights(len(usual), calls_it))) for calls_it in (True, False)]
    return differs == [True, False]  # Otherwise the trials share some state, which other checks look for.

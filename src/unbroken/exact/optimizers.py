"""Checks that an optimizer gives the same result however the model is cut, and wherever it is resumed."""

import inspect
import math
import time
from collections.abc import Sequence
from contextlib import suppress

import torch
from torch import nn

from unbroken.errors import JobFailed, Refused
from unbroken.exact.model import Model, describe_part
from unbroken.exact.parts import Part, Trainable, is_stock
from unbroken.exact.tensors import tensor_digest

_SIDE = 4
"""The checks run on miniatures of the parameters, this long in each dimension at most."""
_LONG_TRIAL = 53
"""Updates on each side of a save, for an optimizer that may act only now and then. A prime, so no period divides it."""
_LONG_TRIAL_SECONDS = 1.0
"""It is given up if its first third takes longer, so that a slow optimizer does not hold up the start."""


def describe_optimizer(parts: Sequence[Part]) -> str:
    return "; ".join(
        f"{type(part.optimizer).__name__}({', '.join(f'{k}={v}' for k, v in group.items() if _is_plain(v))})"
        for part in parts
        if part.optimizer is not None
        for group in part.optimizer.param_groups
        if group["params"]
    )


def check_optimizer(model: Model, part: Part) -> None:
    if part.optimizer is None:
        return
    problem = f"The optimizer {type(part.optimizer).__name__} of {describe_part(part.name)} cannot be made exact"
    closure = inspect.signature(part.optimizer.step).parameters.get("closure")
    if closure is not None and closure.default is inspect.Parameter.empty:
        raise Refused(f"{problem}: it needs a closure over the whole model. Use a per-parameter optimizer.")
    given = set(part.parameters.values())
    if any(p.requires_grad and p not in given for group in part.optimizer.param_groups for p in group["params"]):
        raise Refused(
            f"{problem}: it trains a parameter that it was not given, which no checkpoint or other worker would "
            "have. Make that parameter part of a layer, such as the last."
        )
    # An optimizer may take only dense gradients, or only sparse ones, or only its parameters' real sizes. So a
    # failure here proves nothing, and one that is real comes again in the first update.
    for sparse in (False, True) if any(trainable.rows for trainable in part.trainables) else (False,):
        with suppress(JobFailed):
            if _depends_on_others(model, part, sparse):
                raise Refused(
                    f"{problem}: its update of one parameter depends on the others, which may be on other workers. "
                    "Use a per-parameter optimizer, and clip_norm for clipping."
                )
        with suppress(JobFailed):
            if _forgets(model, part, sparse):
                raise Refused(
                    f"{problem}: it keeps state outside `state` and `param_groups`, which a save would lose. "
                    "Keep it there, and put a schedule in learning_rate or lr_scheduler."
                )


def rehearse_update(model: Model, part: Part) -> None:
    """Leaves in the process whatever an update leaves there, without the memory for the optimizer's real state."""
    if part.optimizer is not None:
        with suppress(JobFailed):
            _update(model, small := miniature(model, part, scheduled=True), 0, False, [1.0] * len(part.trainables))
            model.step_scheduler(small, 1)


def _is_plain(value: object) -> bool:
    return all(map(_is_plain, value)) if isinstance(value, tuple) else isinstance(value, int | float | str)


def _depends_on_others(model: Model, part: Part, sparse: bool) -> bool:
    """Each parameter gets a twin, so that even a part with one parameter has others."""
    count, end = len(part.trainables), time.monotonic() + _LONG_TRIAL_SECONDS / 2
    twinned = {others: miniature(model, part, copies=2) for others in (1.0, -30.0)}
    for turn in range(3 if is_stock(twinned[1.0].optimizer) else _LONG_TRIAL):
        for others, one in twinned.items():
            _update(model, one, turn, sparse, [1.0] * count + [others] * count)
        if turn >= 2 and time.monotonic() > end:
            break
    return len({tuple(tensor_digest(t.parameter) for t in one.trainables[:count]) for one in twinned.values()}) > 1


def _forgets(model: Model, part: Part, sparse: bool) -> bool:
    if _resumes_otherwise(model, part, sparse, before=2, after=1):
        return True
    if is_stock(miniature(model, part).optimizer if part.scheduler else part.optimizer):
        return False
    return _resumes_otherwise(model, part, sparse, _LONG_TRIAL, _LONG_TRIAL, patience=_LONG_TRIAL_SECONDS)


def _resumes_otherwise(
    model: Model, part: Part, sparse: bool, before: int, after: int, patience: float = math.inf
) -> bool:
    """With so many updates before a save, and so many after it. False if the first take longer than `patience`."""
    plain, resumed, scales = miniature(model, part), miniature(model, part), [1.0] * len(part.trainables)
    end = time.monotonic() + patience
    for turn in range(before):
        if time.monotonic() > end:
            return False
        _update(model, plain, turn, sparse, scales)
    resumed.load(plain.state())
    for one in (plain, resumed):
        for turn in range(before, before + after):
            _update(model, one, turn, sparse, scales)
    return plain.digests() != resumed.digests()


def miniature(model: Model, part: Part, copies: int = 1, scheduled: bool = False) -> Part:
    trainables = []
    for real in part.trainables * copies:
        corner = real.parameter.detach()[(slice(_SIDE),) * real.parameter.ndim]
        parameter = nn.Parameter(corner.clone(memory_format=torch.contiguous_format))
        vars(parameter).update(vars(real.parameter))
        trainables.append(Trainable(real.name, parameter, real.rows))
    named = [(trainable.name, trainable.parameter) for trainable in trainables]
    optimizer = model.make_optimizer(part.name, named)
    scheduler = model.make_scheduler(part.name, optimizer) if scheduled else None
    return Part(part.name, dict(named), dict, trainables, optimizer, scheduler=scheduler)


def _update(model: Model, part: Part, turn: int, sparse: bool, scales: Sequence[float]) -> None:
    """One step on made-up gradients."""
    with model.calls(f"the update of {describe_part(part.name)}", "at step 1", "check", turn):
        for trainable, scale in zip(part.trainables, scales, strict=True):
            gradient = torch.rand_like(trainable.parameter) * scale
            trainable.parameter.grad = gradient.to_sparse(1) if sparse and trainable.rows else gradient
        if part.optimizer is not None:
            part.optimizer.step()

"""Checks that an optimizer gives the same result however the model is cut, and wherever it is resumed."""

import inspect
from collections.abc import Sequence

import torch
from torch import nn

from unbroken.errors import Refused
from unbroken.exact.model import Model, describe_part
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.tensors import tensor_digest

_SIDE = 4
"""The checks run on miniatures of the parameters, this long in each dimension at most."""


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
    plain, beside_others, resumed = (_miniature(model, part) for _ in range(3))
    for turn in range(3):
        if turn == 2:
            resumed.load(plain.state())
            _update(model, resumed, turn, others=1.0)
        _update(model, plain, turn, others=1.0)
        _update(model, beside_others, turn, others=-30.0)
    if tensor_digest(plain.trainables[0].parameter) != tensor_digest(beside_others.trainables[0].parameter):
        raise Refused(
            f"{problem}: its update of one parameter depends on the others, which may be on other workers. "
            "Use a per-parameter optimizer, and clip_norm for clipping."
        )
    if plain.digests() != resumed.digests():
        raise Refused(f"{problem}: it keeps state outside `state` and `param_groups`, which a save would lose.")


def _is_plain(value: object) -> bool:
    return all(map(_is_plain, value)) if isinstance(value, tuple) else isinstance(value, int | float | str)


def _miniature(model: Model, part: Part) -> Part:
    trainables = []
    for real in part.trainables:
        corner = real.parameter.detach()[(slice(_SIDE),) * real.parameter.ndim]
        parameter = nn.Parameter(corner.clone(memory_format=torch.contiguous_format))
        vars(parameter).update(vars(real.parameter))
        trainables.append(Trainable(real.name, parameter, min(real.rows, _SIDE)))
    named = [(trainable.name, trainable.parameter) for trainable in trainables]
    return Part(part.name, dict(named), dict, trainables, model.make_optimizer(part.name, named))


def _update(model: Model, part: Part, turn: int, others: float) -> None:
    """One step on made-up gradients, of which all but the first are scaled by `others`."""
    with model.calls(f"the update of {describe_part(part.name)}", "at step 1", "check", turn):
        for position, trainable in enumerate(part.trainables):
            gradient = torch.rand_like(trainable.parameter) * (others if position else 1.0)
            trainable.parameter.grad = gradient.to_sparse(1) if trainable.rows else gradient
        if part.optimizer is not None:
            part.optimizer.step()

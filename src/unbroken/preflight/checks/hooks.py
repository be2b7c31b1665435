"""Refuses gradient hooks on parameters unless they are linear.

In Unbroken a hook sees one micro-batch's gradient, before the division by the count, and a fresh `.grad` each time.
Only for a linear hook does the sum of those results equal the hook's result on the whole step's gradient.
"""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import product, tee

import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.model import Model
from unbroken.numerics.split_backward import backward
from unbroken.preflight.checks.sketches import Sketch, distance, sketch, total
from unbroken.preflight.checks.unmade import Check, must_run
from unbroken.step_number import at_step, steps_to_try
from unbroken.torch_private import has_hook

_TOLERANCE_ULPS = 8
_PARTS = 10
"""If a hook raises on an extreme gradient, so many milder ones are tried."""


def check_hooks(model: Model) -> None:
    for index, layer in model.layers.items():
        for name, parameter in layer.named_parameters(prefix=str(index)):
            if parameter.requires_grad and has_hook(parameter):
                refuse_unless_linear(model, index, name, parameter, steps_to_try(model.job.steps))


def refuse_unless_linear(model: Model, index: int, name: str, parameter: nn.Parameter, steps: Iterable[int]) -> None:
    retried = list(tee(steps))  # The steps depend on what the first trials ask for, and there may be two attempts.

    def is_linear(step: int) -> bool:
        """A hook may take only the kind of gradient that its layer gives, and may guard against large ones."""
        errors = []
        for size, form in product((1.0, 2.0**-10), (Tensor.clone, lambda gradient: gradient.to_sparse(1))):
            try:
                return _is_linear(model, name, parameter, step, form, size)
            except JobFailed as error:
                errors.append(error)
        raise errors[0]

    def trial() -> None:
        if not all(map(is_linear, retried.pop())):
            raise Refused(
                f"{model.name(index)} cannot be made exact: the gradient hook on {model.own_name(name)} is not "
                "linear, or changes the accumulated gradient. It would act on each micro-batch's gradient before "
                "the division by the count, and not on the step's gradient. Clip with clip_norm, or change `.grad` "
                "in the optimizer's `step` or in a hook from `register_step_pre_hook`. A hook that multiplies "
                "by a fixed mask is allowed."
            )

    must_run(model.job, Check.HOOKS, trial)
    parameter.grad = None


def _is_linear(
    model: Model, name: str, parameter: nn.Parameter, step: int, form: Callable[[Tensor], Tensor], size: float
) -> bool:
    """Also tries very large and very small gradients, to find a threshold that step 1 does not reach."""

    def accumulated(*gradients: Tensor, scale: float = 1.0) -> Sketch:
        parameter.grad = None
        for gradient in gradients:
            with at_step(step), model.calls(f"the gradient hook on {name}", f"at step {step}", "hook"):
                backward([parameter], [form(gradient * scale)])
        return sketch(parameter.grad, 1 / scale)

    generator = torch.Generator().manual_seed(0)
    first, second = (torch.randn(parameter.shape, generator=generator).to(parameter) * size for _ in range(2))
    expected = total([accumulated(first), accumulated(second)])
    extreme = 2.0**8 if parameter.dtype == torch.float16 else 2.0**30
    results = [accumulated(first, second)]
    for farthest in (extreme, 1 / (extreme * size)):
        for part in range(_PARTS, 0, -1):
            with suppress(JobFailed):  # A hook that raises changes no gradient, since its step does not count.
                results.append(accumulated(first + second, scale=2.0 ** round(math.log2(farthest) * part / _PARTS)))
                break
    # The hook may compute in float32, and sum many elements.
    allowed = _TOLERANCE_ULPS * max(expected.epsilon, torch.finfo(torch.float32).eps * 16) * expected.norm
    return not any(distance(expected, result) > allowed for result in results)

"""Refuses gradient hooks on parameters unless they are linear.

A hook here sees one micro-batch's gradient, before the division by the count, and a fresh `.grad` each time. Only
for a linear hook is the sum of those results what it would have made of the step's gradient.
"""

from contextlib import suppress

import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed
from unbroken.exact import refusals
from unbroken.exact.model import Model
from unbroken.exact.sketches import Sketch, distance, sketch, total
from unbroken.exact.split import backward, has_hook

_ROUNDING = 8
"""Units in the last place."""


def check_hooks(model: Model) -> None:
    for index, layer in model.layers.items():
        for name, parameter in layer.named_parameters(prefix=str(index)):
            if parameter.requires_grad and has_hook(parameter):
                with suppress(JobFailed):  # A hook may take only the gradients that its layer gives, such as sparse.
                    if not _is_linear(model, parameter):
                        raise refusals.nonlinear_hook(model, index, name)
                parameter.grad = None


def _is_linear(model: Model, parameter: nn.Parameter) -> bool:
    """Very large and very small gradients find a threshold that step 1 does not reach."""

    def accumulated(*gradients: Tensor, scale: float = 1.0) -> Sketch:
        parameter.grad = None
        for gradient in gradients:
            with model.calls("a gradient hook", "at step 1", "hook"):
                backward([parameter], [gradient * scale])
        return sketch(parameter.grad, 1 / scale)

    generator = torch.Generator().manual_seed(0)
    first, second = (torch.randn(parameter.shape, generator=generator).to(parameter) for _ in range(2))
    expected = total([accumulated(first), accumulated(second)])
    far = 2.0**8 if parameter.dtype == torch.float16 else 2.0**30
    results = [accumulated(first, second), *(accumulated(first + second, scale=scale) for scale in (far, 1 / far))]
    # The hook may compute in float32, and sum many elements.
    allowed = _ROUNDING * max(expected.epsilon, torch.finfo(torch.float32).eps * 16) * expected.norm
    return not any(distance(expected, result) > allowed for result in results)

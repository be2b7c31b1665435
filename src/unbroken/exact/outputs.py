"""Checks what the user's layers and loss return, and says what is wrong with it."""

import math
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.errors import Refused
from unbroken.exact.tensors import Tensors, float32_address

try:
    from unbroken.exact._fused import all_finite
except ImportError:  # It was installed without a C compiler.
    all_finite = None  # type: ignore[assignment]


def checked_outputs(output: Any, layer: str) -> Tensors:
    if type(output) is Tensor and output.layout is torch.strided and not output.is_nested:
        return (output,)
    outputs = tuple(output) if isinstance(output, tuple | list) else (output,)
    for item in outputs:
        plain = isinstance(item, Tensor) and item.layout == torch.strided and not item.is_nested
        if output is None or not (plain or item is None):
            what = "a sparse or nested tensor" if isinstance(item, Tensor) else type(item).__name__
            raise Refused(f"{layer} returned {what}. A layer must return a dense tensor or a tuple of them.")
    return outputs


def suspect_sum(output: Any) -> Tensor | None:
    """The sum of a layer's first output, or None if that output is known to be finite already.

    The sum stays a tensor, so that an accelerator is not made to wait for it.
    """
    first = output[0] if isinstance(output, tuple) and output else output
    if not isinstance(first, Tensor):
        return None
    if all_finite is not None and (address := float32_address(first, size := first.numel())):  # noqa: SIM102
        if all_finite(address, size):
            return None
    return first.detach().sum(dtype=torch.float32) if first.is_floating_point() else None


def checked_loss(result: Any) -> tuple[Tensor, float]:
    match result:
        case (Tensor() as loss, Tensor() | int() | float() as count) if loss.numel() == 1:
            single = not isinstance(count, Tensor) or count.numel() == 1
            if loss.is_floating_point() and single:
                number = float(count.detach() if isinstance(count, Tensor) else count)
                if 0 <= number < math.inf:
                    return loss, number
        case (loss, numpy.number() as count):
            return checked_loss((loss, count.item()))
        case (int() | float() as loss, Tensor() | int() | float() as count) if loss == 0:  # The sum of nothing.
            return checked_loss((torch.zeros(()), count))
    raise Refused(
        "loss must return a pair: the sum of the losses as a floating-point tensor of one element, and the "
        f"count of the items summed, which is a number of zero or more. It returned {_outline(result)}."
    )


def _outline(value: Any) -> str:
    if isinstance(value, tuple | list):
        return f"({', '.join(map(_outline, value))})"
    return f"a tensor of shape {list(value.shape)}" if isinstance(value, Tensor) else repr(value)[:40]

"""Checks what the user's layers and loss return, and says what is wrong with it."""

import math
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.device.interface import Device
from unbroken.errors import Refused
from unbroken.numerics.tensors import Tensors


def checked_outputs(output: Any, layer: str) -> Tensors:
    """A layer's output as a tuple of dense tensors."""
    if type(output) is Tensor and output.layout is torch.strided and not output.is_nested:
        return (output,)
    outputs = tuple(output) if isinstance(output, tuple | list) else (output,)
    for item in outputs:
        plain = isinstance(item, Tensor) and item.layout == torch.strided and not item.is_nested
        if output is None or not (plain or item is None):
            what = "a sparse or nested tensor" if isinstance(item, Tensor) else type(item).__name__
            raise Refused(f"{layer} returned {what}. A layer must return a dense tensor or a tuple of them.")
    return outputs


def sum_unless_finite(output: Any, device: Device) -> Tensor | None:
    """The sum of a layer's first output, to look for NaN in later. None if that output is known to be finite."""
    first = output[0] if isinstance(output, tuple) and output else output
    if not isinstance(first, Tensor) or device.is_known_finite(first):
        return None
    return first.detach().sum(dtype=torch.float32) if first.is_floating_point() else None


def checked_loss(result: Any) -> tuple[Tensor, float]:
    """The sum of the losses, and the count of the items summed."""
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

"""`unbroken.accumulate`. numerics/after_step.py does the summing."""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from torch import Tensor

collector: ContextVar[Callable[[Tensor, Tensor | float], None] | None] = ContextVar("collector", default=None)
"""Set during the forward passes of a step, and their losses."""


def accumulate(buffer: Tensor, values: Tensor | float) -> None:
    """In a `forward`: adds `values` to a sum over the whole global batch, in which each micro-batch counts once.

    The buffer must belong to a module that has a method `after_step`. That is called after each update, with the sum in
    the buffer, and may write the module's buffers. The sum then starts again at 0. Evaluations add nothing.

    In a plain loop this adds to the buffer at once. Call `after_step` and zero the buffer yourself there.
    """
    import torch  # The command line starts without it.

    from unbroken.torch_private import is_in_a_backward_pass

    if is_in_a_backward_pass():  # A checkpoint repeats the forward pass.
        return
    if collect := collector.get():
        collect(buffer, values)
    else:
        buffer.detach().add_(torch.as_tensor(values).detach().to(buffer))

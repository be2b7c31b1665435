"""Reduces each gradient to a few random projections as it arrives, so that no process holds all of them.

A projection is linear, so those of a tied weight's uses add up to that of the whole module's gradient.
"""

import math
from functools import partial

import msgspec
import torch
from torch import Tensor

from unbroken.preflight.untouched.weights import generator_for
from unbroken.torch_private import without_modes

_PROJECTIONS = 8


class Sketch(msgspec.Struct, frozen=True):
    projections: tuple[float, ...] = (0.0,) * _PROJECTIONS
    norm: float = 0.0
    """Of the gradient. If that came in parts, the sum of their norms."""

    def __add__(self, other: "Sketch") -> "Sketch":
        projections = tuple(one + more for one, more in zip(self.projections, other.projections, strict=True))
        return Sketch(projections, self.norm + other.norm)

    def distance(self, other: "Sketch") -> float:
        """About the norm of the difference between the two gradients."""
        return math.dist(self.projections, other.projections) / math.sqrt(_PROJECTIONS)


class Sketches:
    def __init__(self) -> None:
        self._by_path: dict[str, Sketch] = {}
        self.scale = 1.0
        """Of the loss. The sketches are divided by it."""

    def watch(self, path: str, weight: Tensor) -> None:
        weight.register_post_accumulate_grad_hook(partial(self._add, path))

    def take(self) -> dict[str, Sketch]:
        """Those of the gradients since the last call."""
        taken, self._by_path = self._by_path, {}
        return taken

    def _add(self, path: str, weight: Tensor) -> None:
        gradient, weight.grad = weight.grad, None
        if gradient is not None and gradient.numel():
            with without_modes(), torch.no_grad(), torch.autocast(gradient.device.type, enabled=False):
                self._by_path[path] = self._by_path.get(path, Sketch()) + _sketch(path, gradient, self.scale)


def _sketch(path: str, gradient: Tensor, scale: float) -> Sketch:
    dense = gradient.to_dense()
    real = torch.view_as_real(dense.resolve_conj()) if dense.is_complex() else dense
    matrix = real.reshape(len(torch.atleast_1d(real)), -1).float()
    generator = generator_for(path)
    left, right = (
        torch.randn(_PROJECTIONS, size, generator=generator, device="cpu").to(matrix) for size in matrix.shape
    )
    projections = ((left @ matrix) * right).sum(1).double() / scale
    return Sketch(tuple(projections.tolist()), torch.linalg.vector_norm(matrix).item() / scale)

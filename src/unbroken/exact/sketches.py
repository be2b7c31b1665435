"""A few numbers that stand for a tensor of any size, so that two processes can measure how far their tensors differ.

A sketch is a random projection: it is linear, and keeps distances roughly.
"""

import math
from collections.abc import Sequence
from itertools import zip_longest

import msgspec
import torch
from torch import Tensor

_WIDTH = 61
"""A prime, so that no row or column of a matrix falls on one number alone."""
_BLOCK = _WIDTH << 12
"""Elements converted at a time, which keeps temporaries small."""


class Sketch(msgspec.Struct, frozen=True):
    values: list[float]
    norm: float
    """The tensor's. That of a sum is the sum of its terms' norms, which is what its rounding errors grow with."""
    epsilon: float
    """The relative precision of the tensor's type."""


def sketch(tensor: Tensor | None, scale: float = 1.0) -> Sketch:
    """Of the tensor times `scale`. None counts as zeros."""
    if tensor is None:
        return Sketch([], 0.0, 0.0)
    tensor = tensor.detach().to_dense()
    epsilon = torch.finfo(tensor.dtype).eps if tensor.is_floating_point() or tensor.is_complex() else 0.0
    flat = (torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor).reshape(-1)
    generator, values, squares = torch.Generator().manual_seed(0), torch.zeros(_WIDTH, dtype=torch.float64), 0.0
    for block in flat.split(_BLOCK):
        rows = torch.zeros(math.ceil(len(block) / _WIDTH), _WIDTH, dtype=torch.float64)
        wide = rows.view(-1)
        wide[: len(block)] = block
        wide.nan_to_num_(nan=math.nan, posinf=0.0, neginf=0.0)  # Masks are often -inf.
        values += (torch.randint(2, (len(rows),), generator=generator, dtype=torch.float64) * 2 - 1) @ rows
        squares += (wide @ wide).item()
    return Sketch((values * scale).tolist(), math.sqrt(squares) * scale, epsilon)


def total(sketches: Sequence[Sketch]) -> Sketch:
    values = [sum(column) for column in zip_longest(*(one.values for one in sketches), fillvalue=0.0)]
    return Sketch(values, sum(one.norm for one in sketches), max(one.epsilon for one in sketches))


def distance(one: Sketch, other: Sketch) -> float:
    """Roughly the norm of the difference of their tensors. NaN if either held a NaN."""
    return math.hypot(*(a - b for a, b in zip_longest(one.values, other.values, fillvalue=0.0)))

"""One parameter's integer gradient sum, in plain PyTorch operations. A device's own kernels must give the same sums.

numerics/accumulator.py lays the sums out in buckets, and chooses their scales.
"""

import math

import torch
from torch import Tensor

BLOCK = 1 << 18
"""Elements converted at a time, which keeps temporaries small. Norms are summed by block, so it affects bits."""
MAX_SHIFT = 120
"""2**MAX_SHIFT is within the range of float32."""


class GradientSum:
    """Rounds gradients into the int64 `elements`, and reads the all-reduced sum from `totals`.

    Both tensors end in `rows` counters if the gradient may be sparse. The last counts the dense gradients, and each
    other counts the sparse gradients that had that row. A row is an index into the first `sparse_dim` dimensions.
    """

    def __init__(self, parameter: Tensor, elements: Tensor, totals: Tensor, rows: int) -> None:
        self.parameter, self.totals, self.rows = parameter, totals, rows
        self.size = elements.numel() - rows
        self.values, self.row_counts = elements.split([self.size, rows])
        self.total_values, self.total_row_counts = totals.split([self.size, rows])
        self.total_blocks = self.total_values.split(BLOCK)
        self.sparse_dim = next((k for k in range(1, parameter.ndim + 1) if parameter.shape[:k].numel() == rows - 1), 0)
        self.dtype = gradient_dtype(parameter)
        self.precision = torch.promote_types(self.dtype.to_real(), torch.float32)
        self.shift = 0
        self.magnitudes: list[tuple[float | Tensor, int, int]] = []
        """Each gradient's largest magnitude, layer and micro-batch. A subclass may leave out finite gradients."""

    def begin(self, shift: int) -> None:
        """Starts a step in which gradients are multiplied by 2**shift. The caller zeroes the elements."""
        self.shift = shift
        self.magnitudes.clear()

    def add(self, gradient: Tensor, layer: int, micro_batch: int) -> None:
        """Adds a gradient of any type and layout."""
        if gradient.is_sparse:
            gradient = gradient.coalesce()
            if self.sparse_dim:
                self._by_row(self.row_counts)[tuple(gradient.indices()[: self.sparse_dim])] += 1
            gradient = gradient.to_dense()
        elif self.rows:
            self.row_counts[-1] += 1
        if gradient.is_complex():
            gradient = torch.view_as_real(gradient.resolve_conj())
        self.magnitudes.append((self._add_flat(gradient.reshape(-1).to(self.precision)), layer, micro_batch))

    def largest_magnitudes(self) -> list[float | Tensor]:
        """Numbers whose maximum is the largest magnitude added since `begin`. Empty if no gradient was added."""
        return [magnitude for magnitude, _, _ in self.magnitudes]

    def not_finite_at(self) -> list[tuple[int, int]]:
        """The layers and micro-batches whose gradient was not finite."""
        return [(layer, micro_batch) for value, layer, micro_batch in self.magnitudes if not math.isfinite(value)]

    def squares(self) -> list[float | Tensor]:
        """Numbers that add up to the squared norm of the totals."""
        return [self._rounded(block).square_().sum() for block in self.total_blocks]

    def gradient(self, factor: float) -> Tensor:
        """The totals times `factor`, with the type, layout and strides that autograd would have given them."""
        parameter = self.parameter
        values = parameter.new_empty(self.size, dtype=self.dtype.to_real())
        for out, block in zip(values.split(BLOCK), self.total_blocks, strict=True):
            out.copy_(self._rounded(block).mul_(factor))
        gradient = values.view(self.dtype).view(parameter.shape)
        if self._all_were_sparse():
            rows = self._by_row(self.total_row_counts).nonzero().T
            return torch.sparse_coo_tensor(rows, gradient[tuple(rows)], parameter.shape, check_invariants=False)
        if gradient.stride() == parameter.stride():
            return gradient
        return torch.empty_like(parameter, dtype=self.dtype).copy_(gradient)

    def keeps_sparse(self, gradient: Tensor) -> bool:
        """Whether the counters can tell which elements this sparse gradient has."""
        return 0 < self.parameter.shape[: gradient.sparse_dim()].numel() < self.rows or not self.size

    def _by_row(self, counts: Tensor) -> Tensor:
        return counts[:-1].view(self.parameter.shape[: self.sparse_dim])

    def _add_flat(self, values: Tensor) -> float | Tensor:
        """Returns the largest magnitude among the values."""
        for elements, block in zip(self.values.split(BLOCK), values.split(BLOCK), strict=True):
            elements.add_(times_power_of_two(block, self.shift).round_().to(torch.int64))
        return torch.stack(torch.aminmax(values)).abs().max() if self.size else 0.0

    def _all_were_sparse(self) -> bool:
        return bool(self.sparse_dim and not self.total_row_counts[-1])

    def _rounded(self, totals: Tensor) -> Tensor:
        """Rounds to the parameter's precision first, so that an all-reduce may return the totals in that type."""
        return totals.to(self.precision).double()


def gradient_dtype(parameter: Tensor) -> torch.dtype:
    return parameter.grad_dtype or parameter.dtype


def times_power_of_two(values: Tensor, exponent: int) -> Tensor:
    """Multiplies exactly. A power beyond float32's range is applied in pieces."""
    while abs(exponent) > MAX_SHIFT:
        piece = MAX_SHIFT if exponent > 0 else -MAX_SHIFT
        values, exponent = values * 2.0**piece, exponent - piece
    return values * 2.0**exponent

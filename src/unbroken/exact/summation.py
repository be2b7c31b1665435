"""Gradients summed as integers. Integer addition is associative, so any order and any routing give the same bits."""

import math
from collections.abc import Iterator, Sequence

import torch
from torch import Tensor

from unbroken.exact import grid
from unbroken.exact.parts import Part, Trainable

_BLOCK = 1 << 18
"""Elements converted at a time, which keeps temporaries small. Norms are summed by block, so it affects bits."""


class Slot:
    """One parameter's share of a bucket."""

    def __init__(self, trainable: Trainable, cells: Tensor, contributions: int) -> None:
        self.trainable = trainable
        self.grid = trainable.grid
        self.peak = grid.NO_GRADIENT
        """Over all holders, once the bucket has been exchanged."""
        self._contributions = contributions
        values, self._rows = cells.split([cells.numel() - trainable.rows, trainable.rows])
        self._blocks = values.split(_BLOCK)
        self._size = values.numel()
        self._precision = torch.promote_types(trainable.parameter.dtype.to_real(), torch.float32)
        self._extremes: list[Tensor] = []
        self._origins: list[tuple[int, int]] = []

    def clear(self, regrid: bool) -> None:
        if not regrid:
            self.grid = self.trainable.grid
        elif not grid.fits(self.grid, self.peak):
            self.grid = self.peak
        self._extremes.clear()
        self._origins.clear()

    def add(self, gradient: Tensor, layer: int, micro_batch: int) -> None:
        if gradient.is_sparse:
            gradient = gradient.coalesce()
            if self.trainable.rows:
                self._rows[gradient.indices()[0]] += 1
            gradient = gradient.to_dense()
        elif self.trainable.rows:
            self._rows[-1] += 1
        if gradient.is_complex():
            gradient = torch.view_as_real(gradient.resolve_conj())
        values = gradient.reshape(-1).to(self._precision)
        # Left as tensors until the step ends, so that an accelerator is not made to wait for each.
        self._extremes += torch.aminmax(values if self._size else values.new_zeros(1))
        self._origins.append((layer, micro_batch))
        shift = grid.shift(self.grid, self._contributions)
        for cells, block in zip(self._blocks, values.split(_BLOCK), strict=True):
            cells.add_(_times_power_of_two(block, shift).round_().to(torch.int64))

    def local_peak(self) -> int:
        return grid.peak_of(torch.stack(self._extremes).abs().max().item()) if self._extremes else grid.NO_GRADIENT

    def not_finite_at(self) -> list[tuple[int, int]]:
        """The layers and micro-batches whose contribution was not finite."""
        return [self._origins[i // 2] for i, extreme in enumerate(self._extremes) if not extreme.isfinite()]

    def norm(self) -> float:
        squares = math.fsum(block.square_().sum().item() for block in self._totals())
        return math.ldexp(math.sqrt(squares), -grid.shift(self.grid, self._contributions))

    def gradient(self, factor: float) -> Tensor | None:
        """The sum times `factor`, in the form that autograd would have given it."""
        if self.peak == grid.NO_GRADIENT:
            return None
        parameter = self.trainable.parameter
        scale = math.ldexp(factor, -grid.shift(self.grid, self._contributions))
        values = parameter.new_empty(self._size, dtype=parameter.dtype.to_real())
        for out, block in zip(values.split(_BLOCK), self._totals(), strict=True):
            out.copy_(block.mul_(scale))
        gradient = values.view(parameter.dtype).view(parameter.shape)
        if self.trainable.rows and not self._rows[-1]:
            rows = self._rows.nonzero().T
            return torch.sparse_coo_tensor(rows, gradient[rows[0]], parameter.shape, check_invariants=False)
        return gradient if gradient.stride() == parameter.stride() else torch.empty_like(parameter).copy_(gradient)

    def _totals(self) -> Iterator[Tensor]:
        # Rounded to the parameter's precision first, so that an exchange may return the total in that form.
        return (cells.to(self._precision).to(torch.float64) for cells in self._blocks)


class Bucket:
    """The sums of some parts in one buffer, which is exchanged among their holders as a whole."""

    def __init__(self, parts: Sequence[Part], micro_batches: int, device: torch.device) -> None:
        trainables = [(part, trainable) for part in parts for trainable in part.trainables]
        sizes = [trainable.cells for _, trainable in trainables]
        self.cells = torch.zeros(sum(sizes), dtype=torch.int64, device=device)
        self.slots = [
            Slot(trainable, cells, micro_batches * part.uses)
            for (part, trainable), cells in zip(trainables, self.cells.split(sizes or [0]), strict=False)
        ]
        wide = any(trainable.parameter.dtype.to_real() == torch.float64 for _, trainable in trainables)
        self.total_type = torch.int64 if wide else torch.float32
        """The narrowest type in which a finished total may travel."""

    def clear(self, regrid: bool) -> None:
        self.cells.zero_()
        for slot in self.slots:
            slot.clear(regrid)

    def local_peaks(self) -> list[int]:
        return [slot.local_peak() for slot in self.slots]

    def settle(self, peaks: Sequence[int]) -> None:
        """Takes the peaks over all holders, once `cells` is the sum over all holders."""
        for slot, peak in zip(self.slots, peaks, strict=True):
            slot.peak = peak


def _times_power_of_two(values: Tensor, exponent: int) -> Tensor:
    # A power of two is exact, but one beyond float32's range has to be applied in pieces.
    while abs(exponent) > 120:
        piece = 120 if exponent > 0 else -120
        values, exponent = values * 2.0**piece, exponent - piece
    return values * 2.0**exponent

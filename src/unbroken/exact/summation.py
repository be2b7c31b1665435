"""Gradients summed as integers. Integer addition is associative, so any order and any routing give the same bits."""

import ctypes
import math
from collections.abc import Sequence

import torch
from torch import Tensor

from unbroken.exact import grid
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.tensors import float32_address

try:
    from unbroken.exact._fused import add as fused_add
    from unbroken.exact._fused import add_all, scale_totals, square_totals
except ImportError:  # It was installed without a C compiler.
    fused_add = None  # type: ignore[assignment]

_BLOCK = 1 << 18
"""Elements converted at a time, which keeps temporaries small. Norms are summed by block, so it affects bits."""
_WIDEST_SHIFT = 120
"""2**this is within the range of float32."""
_SAMPLED, _MANY_LOST = 1024, 0.01
"""About so many elements of a gradient are checked for its range, and this share of them is worth a warning."""


class _Target(ctypes.Structure):
    """What the C kernel needs to add a gradient to a slot, and the largest magnitude that it has seen there."""

    _fields_ = (
        ("cells", ctypes.c_void_p),
        ("count", ctypes.c_ssize_t),
        ("dense_gradients", ctypes.c_void_p),
        ("scale", ctypes.c_float),
        ("largest", ctypes.c_float),
    )


class Slot:
    """One parameter's share of a bucket.

    `add` rounds a gradient into `cells`. An exchange then fills `totals` with the sum of all holders' cells,
    `settle` takes their norm, and `gradient` turns them back into floats.
    """

    def __init__(self, trainable: Trainable, cells: Tensor, totals: Tensor, contributions: int) -> None:
        self.trainable = trainable
        self.grid = trainable.grid
        self.peak = grid.NO_GRADIENT
        """The largest exponent that any holder saw, once the bucket has been exchanged."""
        self.norm = 0.0
        self._contributions = contributions
        """How many gradients the sum over all holders may have, which decides how many bits each can use."""
        self._size = cells.numel() - trainable.rows
        self._values, self._rows = cells.split([self._size, trainable.rows])
        self._all_totals = totals
        self._total_values, self._total_rows = totals.split([self._size, trainable.rows])
        self._total_blocks = self._total_values.split(_BLOCK)
        self._precision = torch.promote_types(trainable.parameter.dtype.to_real(), torch.float32)
        fusable = fused_add is not None and cells.is_cpu and self._precision == torch.float32
        self._array = self._values.numpy() if fusable else None
        self._plain = fusable and trainable.parameter.dtype == torch.float32
        """Whether it is an ordinary float32 parameter, for which `add` and `gradient` have quicker ways."""
        counter = self._rows[-1:].data_ptr() if trainable.rows else None
        self._target = _Target(self._values.data_ptr(), self._size, counter, 0.0, -1.0)
        self._target_address = 0
        """Set for each step in which gradients can go straight to the fused kernel."""
        self._magnitudes: list[tuple[Tensor | float, int, int]] = []
        """The largest magnitude, the layer and the micro-batch of each gradient that went the slower way or was not
        finite. `_target` has the largest of the rest."""
        self._sampling = False
        self._sample: Tensor | None = None
        """Evenly spaced elements of the first micro-batch's gradient, on a step that checks their range."""
        self._spacing = (self._size // _SAMPLED) | 1

    def clear(self, regrid: bool, sample: bool = False) -> None:
        """Picks the grid for a step. On a second try, only a grid that did not fit is moved, to the peak it missed."""
        if not regrid:
            self.grid = self.trainable.grid
        elif not grid.fits(self.grid, self.peak):
            self.grid = self.peak
        shift = grid.shift(self.grid, self._contributions)
        fused = self._plain and abs(shift) <= _WIDEST_SHIFT
        self._target_address = ctypes.addressof(self._target) if fused else 0
        self._target.scale, self._target.largest = 2.0**shift if fused else 0.0, -1.0
        self._magnitudes.clear()
        self._sampling, self._sample = sample, None

    def add(self, gradient: Tensor, layer: int, micro_batch: int) -> None:
        add_gradients([(self, gradient)], layer, micro_batch)

    def _take_sample(self, gradient: Tensor) -> None:
        values = gradient.detach().to_dense()
        values = torch.view_as_real(values.resolve_conj()) if values.is_complex() else values
        self._sample = values.reshape(-1)[:: self._spacing].clone()

    def _add_any(self, gradient: Tensor) -> Tensor | float:
        """The slower way, for any type and layout. Returns the gradient's largest magnitude."""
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
        shift = grid.shift(self.grid, self._contributions)
        if self._array is not None and abs(shift) <= _WIDEST_SHIFT:
            return fused_add(self._array, values.contiguous().numpy(force=True), 2.0**shift)
        for cells, block in zip(self._values.split(_BLOCK), values.split(_BLOCK), strict=True):
            cells.add_(_times_power_of_two(block, shift).round_().to(torch.int64))
        # Left as a tensor until the step ends, so that an accelerator is not made to wait for it.
        return torch.stack(torch.aminmax(values)).abs().max() if self._size else 0.0

    def local_peak(self) -> int:
        values = [float(value) for value, _, _ in self._magnitudes]
        if self._target.largest != -1:
            values.append(self._target.largest)
        if not all(map(math.isfinite, values)):
            return grid.NOT_FINITE
        return grid.peak_of(max(values)) if values else grid.NO_GRADIENT

    def not_finite_at(self) -> list[tuple[int, int]]:
        """The layers and micro-batches whose contribution was not finite."""
        return [(layer, micro_batch) for value, layer, micro_batch in self._magnitudes if not math.isfinite(value)]

    def settle(self, peak: int) -> None:
        self.peak = peak
        blocks = self._total_blocks if grid.fits(self.grid, peak) else ()  # Sums that did not fit mean nothing.
        squares = math.fsum([self._squares(block).sum().item() for block in blocks])
        self.norm = math.ldexp(math.sqrt(squares), -grid.shift(self.grid, self._contributions))

    def lost_share(self) -> float:
        """The share of sampled elements that were rounded to 0 and have no total to speak of. 0 if they are few."""
        if self._sample is None or not grid.fits(self.grid, self.peak):
            return 0.0
        scaled = _times_power_of_two(self._sample.double().abs(), grid.shift(self.grid, self._contributions))
        totals = self._total_values[:: self._spacing]
        lost = (self._sample != 0) & (scaled <= 0.5) & (totals.abs() <= self._contributions)
        share = int(lost.sum()) / max(len(lost), 1)
        return share if share >= _MANY_LOST else 0.0

    def copy_of_totals(self) -> Tensor:
        return self._all_totals.to(torch.float32 if self._precision == torch.float32 else torch.int64, copy=True)

    def adopt(self, totals: Tensor, grid: int, peak: int) -> None:
        """Takes the result of an exchange that we had no part in."""
        self._all_totals.copy_(totals)
        self.grid, self.peak = grid, peak

    def gradient(self, factor: float) -> Tensor | None:
        """The sum times `factor`, in the form that autograd would have given it."""
        if self.peak == grid.NO_GRADIENT:
            return None
        parameter = self.trainable.parameter
        scale = math.ldexp(factor, -grid.shift(self.grid, self._contributions))
        sparse = self.trainable.rows and not self._total_rows[-1]  # Every contribution was.
        if self._plain and not sparse and float32_address(parameter, self._size):
            # As below, but in one pass.
            gradient, totals = torch.empty_like(parameter), self._total_values
            scale_totals(gradient.data_ptr(), totals.data_ptr(), self._size, totals.dtype is torch.int64, scale)
            return gradient
        values = parameter.new_empty(self._size, dtype=parameter.dtype.to_real())
        for out, block in zip(values.split(_BLOCK), self._total_blocks, strict=True):
            out.copy_(self._rounded(block).mul_(scale))
        gradient = values.view(parameter.dtype).view(parameter.shape)
        if sparse:
            rows = self._total_rows.nonzero().T
            return torch.sparse_coo_tensor(rows, gradient[rows[0]], parameter.shape, check_invariants=False)
        return gradient if gradient.stride() == parameter.stride() else torch.empty_like(parameter).copy_(gradient)

    def _squares(self, totals: Tensor) -> Tensor:
        if not self._plain:
            return self._rounded(totals).square_()
        squares = torch.empty_like(totals, dtype=torch.float64)
        square_totals(squares.data_ptr(), totals.data_ptr(), totals.numel(), totals.dtype is torch.int64)
        return squares

    def _rounded(self, totals: Tensor) -> Tensor:
        """Rounded to the parameter's precision first, so that an exchange may return the total in that form."""
        return totals.to(self._precision).double()


class Bucket:
    """The sums of some parts in one buffer, which is exchanged among their holders as a whole."""

    def __init__(self, parts: Sequence[Part], micro_batches: int, device: torch.device, apart: bool = False) -> None:
        """With `apart`, the totals have a buffer of their own, so an exchange that fails leaves our sums whole."""
        trainables = [(part, trainable) for part in parts for trainable in part.trainables]
        sizes = [trainable.cells for _, trainable in trainables]
        wide = any(trainable.parameter.dtype.to_real() == torch.float64 for _, trainable in trainables)
        self.total_type = torch.int64 if wide else torch.float32
        """The narrowest type in which a finished total may travel."""
        self.cells = torch.empty(sum(sizes), dtype=torch.int64, device=device)
        self.totals = torch.empty_like(self.cells, dtype=self.total_type) if apart else self.cells
        pieces = zip(trainables, self.cells.split(sizes or [0]), self.totals.split(sizes or [0]), strict=False)
        self.slots = [Slot(own, cells, totals, micro_batches * part.uses) for (part, own), cells, totals in pieces]

    def clear(self, regrid: bool, sample: bool = False) -> None:
        """With `sample`, the slots keep what `lost_share` needs."""
        self.cells.zero_()
        for slot in self.slots:
            slot.clear(regrid, sample)

    def local_peaks(self) -> list[int]:
        return [slot.local_peak() for slot in self.slots]

    def settle(self, peaks: Sequence[int]) -> None:
        """Call it once `totals` is the sum over all holders, with each slot's largest peak among them."""
        for slot, peak in zip(self.slots, peaks, strict=True):
            slot.settle(peak)


def add_gradients(gradients: Sequence[tuple[Slot, Tensor]], layer: int, micro_batch: int) -> None:
    """Rounds each gradient into its slot. The ordinary ones share one call of the C kernel."""
    addresses: list[int] = []
    for slot, gradient in gradients:
        if micro_batch == 0 and slot._sampling:
            slot._take_sample(gradient)
        if slot._target_address and (address := float32_address(gradient, slot._size)):
            addresses += slot._target_address, address
        else:
            slot._magnitudes.append((slot._add_any(gradient), layer, micro_batch))
    if addresses and not add_all(addresses):
        for slot, gradient in gradients:
            if slot._target_address in addresses and not gradient.to_dense().isfinite().all():
                slot._magnitudes.append((math.nan, layer, micro_batch))


def _times_power_of_two(values: Tensor, exponent: int) -> Tensor:
    # A power of two is exact, but one beyond float32's range has to be applied in pieces.
    while abs(exponent) > _WIDEST_SHIFT:
        piece = _WIDEST_SHIFT if exponent > 0 else -_WIDEST_SHIFT
        values, exponent = values * 2.0**piece, exponent - piece
    return values * 2.0**exponent

"""The gradient sum on the CPU. The kernels of _fused.c take one pass over memory where PyTorch takes five.

They are optional: without them, and for the types that they do not cover, `GradientSum` gives the same bits.
"""

import ctypes
import math

import torch
from torch import Tensor

from unbroken.device import gradient_sum
from unbroken.device.gradient_sum import MAX_SHIFT, GradientReader, GradientSum, Rows

try:
    from unbroken.device.cpu import _fused as kernel
except ImportError:  # The package was installed without a C compiler.
    kernel = None  # type: ignore[assignment]


class _Target(ctypes.Structure):
    """Mirrors `Target` in _fused.c, which describes the fields."""

    _fields_ = (
        ("elements", ctypes.c_void_p),
        ("count", ctypes.c_ssize_t),
        ("start", ctypes.c_ssize_t),
        ("checksum", ctypes.c_uint64),
        ("gradients", ctypes.c_uint64),
        ("dense_gradients", ctypes.c_void_p),
        ("factor", ctypes.c_float),
        ("largest", ctypes.c_float),
    )


class FusedSum(GradientSum):
    def __init__(self, parameter: Tensor, elements: Tensor, totals: Tensor, rows: int) -> None:
        super().__init__(parameter, elements, totals, rows)
        self._has_kernel = kernel is not None and self.precision == torch.float32
        self._is_float32 = kernel is not None and parameter.dtype == self.dtype == torch.float32
        self._wide = totals.dtype is torch.int64
        counter = self.row_counts[-1:].data_ptr() if rows else None
        self._target = _Target(self.values.data_ptr(), self.size, self.start, dense_gradients=counter, largest=-1)
        self.target_address = 0
        """The address of `_target` during a step in which gradients can go straight to the kernel, or else 0."""

    def begin(self, shift: int) -> None:
        super().begin(shift)
        direct = self._is_float32 and abs(shift) <= MAX_SHIFT
        self.target_address = ctypes.addressof(self._target) if direct else 0
        self._target.factor = 2.0**shift if abs(shift) <= MAX_SHIFT else 0.0
        self._target.checksum, self._target.gradients, self._target.largest = 0, 0, -1.0

    def add_rows(self, gradient: Rows, layer: int, micro_batch: int) -> None:
        indices, width = gradient.indices.contiguous(), self.size // gradient.length
        values = kernel.float32_address(gradient.values, len(indices) * width) if self.target_address else 0
        if not values:
            super().add_rows(gradient, layer, micro_batch)
        elif not kernel.add_rows(self.target_address, values, indices.data_ptr(), len(indices), width):
            self.magnitudes.append((math.nan, layer, micro_batch))

    def values_checksum(self) -> int:
        return super().values_checksum() + int(self._target.checksum)

    def counters_checksum(self) -> int:
        last_weight = 2 * (self.start + self.size + self.rows) - 1 if self.rows else 0
        return super().counters_checksum() + int(self._target.gradients) * last_weight

    def largest_magnitudes(self) -> list[float | Tensor]:
        return super().largest_magnitudes() + ([] if self._target.largest == -1 else [self._target.largest])

    def squares(self) -> list[float | Tensor]:
        return [self._sum_of_squares(block) for block in self.total_blocks] if self._is_float32 else super().squares()

    def gradient(self, factor: float) -> Tensor:
        if not self._is_float32 or self._all_were_sparse() or not kernel.float32_address(self.parameter, self.size):
            return super().gradient(factor)
        gradient = torch.empty_like(self.parameter)
        kernel.scale_totals(gradient.data_ptr(), self.total_values.data_ptr(), self.size, self._wide, factor)
        return gradient

    def gradient_reader(self, factor: float) -> GradientReader | None:
        if not self._is_float32 or self._all_were_sparse():
            return None
        address, width = self.total_values.data_ptr(), self.total_values.itemsize

        def read(block: Tensor, start: int) -> None:
            kernel.scale_totals(block.data_ptr(), address + width * start, block.numel(), self._wide, factor)

        return read

    def _add_flat(self, values: Tensor) -> float | Tensor:
        if not self._has_kernel or abs(self.shift) > MAX_SHIFT:
            return super()._add_flat(values)
        array = values.contiguous().numpy(force=True).reshape(self.size)
        return kernel.add(ctypes.addressof(self._target), array.ctypes.data)

    def _sum_of_squares(self, block: Tensor) -> float:
        squares = torch.empty_like(block, dtype=torch.float64)
        kernel.square_totals(squares.data_ptr(), block.data_ptr(), block.numel(), self._wide)
        return squares.sum().item()


def add_gradients(gradients: list[tuple[FusedSum, Tensor]], layer: int, micro_batch: int) -> None:
    """Rounds each gradient into its sum. The contiguous float32 gradients share one call of the kernel."""
    refused: list[tuple[FusedSum, Tensor]] = []
    not_finite: list[tuple[FusedSum, Tensor]] = []
    if kernel is None:
        refused = gradients
    else:
        kernel.add_all(gradients, refused, not_finite)
    for total, gradient in refused:
        total.add(gradient, layer, micro_batch)
    for total, _ in not_finite:
        total.magnitudes.append((math.nan, layer, micro_batch))


def checksum_of_totals(totals: Tensor, rounded: Tensor, start: int) -> int:
    if kernel is None:
        return gradient_sum.checksum_of_totals(totals, rounded, start)
    return kernel.checksum_of_totals(totals.data_ptr(), rounded.data_ptr(), len(totals), start)


def is_known_finite(tensor: Tensor) -> bool:
    return kernel is not None and kernel.is_known_finite(tensor)

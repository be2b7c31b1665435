"""Spares step 1 its second attempt, by also summing its gradients at the scales that such an attempt may have.

No earlier step tells step 1 its scales, and a loss that is a sum over many tokens has gradients above the default.
The right scale is known only after the last pass, and sums cannot be converted to it, since each term was rounded by
itself. But a parameter's first gradient shows which few scales are likely. Those sums take the memory that the
optimizer's state will take later. If some worker lacks the right one, all passes are computed again, as in any step.
"""

import mmap
from collections.abc import Iterable

import torch
from torch import Tensor

from unbroken.device.gradient_sum import largest_magnitude
from unbroken.device.interface import Device
from unbroken.numerics import fixed_point
from unbroken.numerics.accumulator import ParameterView


def _likely_rise(elements: int) -> int:
    """How far a step's amax exponent may lie above its first gradient's. Few elements vary more than many."""
    return max((28 - elements.bit_length()) // 2, 3)


class SpareSums:
    def __init__(self, memory: int, device: Device) -> None:
        """It uses up to `memory` bytes of the host, which go back to the system with the last spare sum."""
        self._memory, self._device = memory, device
        self._room: Tensor | None = None
        self._has_begun = set[ParameterView]()
        """The sums that are no longer all zeros, so that it is too late for a spare one."""

    def prepare(self, view: ParameterView, gradient: Tensor) -> None:
        """Call it before each gradient is added. The first that is not all zeros gives the view its `spares`."""
        if view in self._has_begun:
            return
        first = fixed_point.amax_exponent(largest_magnitude(view.trainable.parameter, gradient))
        if first == fixed_point.ALL_ZERO:
            return
        self._has_begun.add(view)
        for amax in range(first, first + _likely_rise(view.sum.size) + 1) if first != fixed_point.NOT_FINITE else ():
            if not fixed_point.fits(view.scale, amax) and (elements := self._take(view.sum.size)) is not None:
                view.add_spare(amax, self._device.new_sum(view.trainable.parameter, elements, elements, 0))

    def cover(self, views: Iterable[ParameterView]) -> bool:
        """After the all-reduce: whether each view that needs another scale can have it without a pass."""
        misfits = (view for view in views if not fixed_point.fits(view.scale, view.amax))
        return all(view.amax in view.spares or view not in self._has_begun for view in misfits)

    def _take(self, count: int) -> Tensor | None:
        """Zeros, which take no memory until they are written."""
        if self._room is None and 8 * count <= self._memory:
            try:
                pages = mmap.mmap(-1, self._memory // 8 * 8, mmap.MAP_PRIVATE)
            except OSError:
                return None
            self._room = torch.frombuffer(pages, dtype=torch.int64)
        if self._room is None or len(self._room) < count:
            return None
        taken, self._room = self._room[:count], self._room[count:]
        return taken

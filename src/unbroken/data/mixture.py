"""`Mixture`: draws from several data sets, with weights that may change along the run."""

import copy
import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any

import torch

from unbroken.data.pins import PinsItself
from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder, loaded_position
from unbroken.numerics.digests import keyed

Weights = Sequence[float] | Callable[[int], Sequence[float]]

_WHOLE = 1 << 32
"""Shares are integers that add up to this, so that no count depends on how sums are rounded."""
_RESOLUTION = 1024
"""Weights count as constant over a stretch that is no longer than this fraction of its position, and in which they
change by less than this fraction."""


class Mixture(torch.utils.data.Dataset[Any]):
    """Takes each example from one of `datasets`, in proportion to `weights`, and by no random draw.

    `weights` has a number for each data set, or is a function that gives them for a position: the number of examples
    so far. As a job's `dataset`, a mixture has no epochs, and `job.dataset[position]` is the example at that position.
    Each data set goes through epochs of its own, shuffled by the job's `seed` unless `shuffle` is False.
    """

    def __init__(self, datasets: Sequence[Any], weights: Weights) -> None:
        if not isinstance(datasets, list | tuple) or not datasets:
            raise Refused("Mixture needs a list of one data set or more.")
        for number, dataset in enumerate(datasets):
            if not (hasattr(dataset, "__getitem__") and hasattr(dataset, "__len__") and len(dataset)):
                raise Refused(f"Data set {number} of a Mixture must be map-style and not empty.")
        self.datasets, self._sizes = list(datasets), [len(dataset) for dataset in datasets]
        self._seed, self._shuffle, self._is_changing = 0, False, callable(weights)
        self._lengths = PinsItself(repr(self._sizes))
        self._turns = _Turns(weights, len(datasets))

    def in_order_of_a_run(self, seed: int, shuffle: bool) -> "Mixture":
        """`Job` calls this, and then reads the result by position."""
        ordered = copy.copy(self)
        ordered._seed, ordered._shuffle = seed, shuffle
        return ordered

    def source_of(self, position: int) -> tuple[int, int]:
        """The number of the data set that a position draws from, and the index within that."""
        source, earlier = self._turns.at(position)
        return source, DataOrder(self._sizes[source], 1, 1, keyed(self._seed, source), self._shuffle).example(earlier)

    def __len__(self) -> int:
        return sum(self._sizes)

    def __iter__(self) -> Iterator[Any]:
        return (self[position] for position in range(len(self)))

    def __getitem__(self, position: int) -> Any:
        if self._is_changing and loaded_position.get() not in (None, position):
            raise Refused(
                "A Mixture whose weights change must be the job's `dataset` itself, or it would not be read in the "
                "order of the run. Wrap or split the data sets within it instead."
            )
        source, index = self.source_of(int(position) if position >= 0 else range(len(self))[position])
        return self.datasets[source][index]


class _Turns:
    """Says whose turn each position is. It divides the run into stretches, and gives each source its count in each."""

    def __init__(self, weights: Weights, sources: int) -> None:
        self._weights, self._sources = weights, sources
        self._starts, self._counts = [0], [[0] * sources]
        """For each stretch so far: its first position, and how many turns each source has had before that."""
        self._owed = [0] * sources
        """What each source is behind its share after the last stretch, in units of 1 / `_WHOLE` turns."""
        self._shares(0)

    def at(self, position: int) -> tuple[int, int]:
        """The source, and the number of its earlier turns."""
        while self._starts[-1] <= position:
            self._add_stretch()
        stretch = bisect_right(self._starts, position) - 1
        place, length = position - self._starts[stretch], self._starts[stretch + 1] - self._starts[stretch]
        # Each source spreads its turns evenly over the places that the sources before it have left.
        for source, (before, after) in enumerate(zip(*self._counts[stretch : stretch + 2], strict=True)):
            earlier, with_this = ((n * (after - before) + length // 2) // length for n in (place, place + 1))
            if with_this > earlier:
                return source, before + earlier
            place, length = place - earlier, length - (after - before)
        raise AssertionError("The turns of a stretch add up to its length.")

    def _add_stretch(self) -> None:
        start = self._starts[-1]
        shares, length = self._shares(start), max(start // _RESOLUTION, 1)
        while length > 1 and not all(map(_is_near, shares, self._shares(start + length - 1))):
            length //= 2
        owed = [behind + share * length for behind, share in zip(self._owed, shares, strict=True)]
        active = [source for source, share in enumerate(shares) if share]
        turns = [max(behind // _WHOLE, 0) if share else 0 for behind, share in zip(owed, shares, strict=True)]
        while excess := sum(turns) - length:
            if excess < 0:
                turns[max(active, key=lambda one: owed[one] - turns[one] * _WHOLE)] += 1
            else:
                turns[min(filter(turns.__getitem__, active), key=lambda one: owed[one] - turns[one] * _WHOLE)] -= 1
        counts = [count + more for count, more in zip(self._counts[-1], turns, strict=True)]
        self._owed = [behind - taken * _WHOLE for behind, taken in zip(owed, turns, strict=True)]
        self._counts.append(counts)
        self._starts.append(start + length)

    def _shares(self, position: int) -> list[int]:
        given = self._weights(position) if callable(self._weights) else self._weights
        with suppress(TypeError, ValueError):
            weights = list(map(float, given))
            if len(weights) == self._sources and min(weights) >= 0 and 0 < (total := math.fsum(weights)) < math.inf:
                shares = [round(weight / total * _WHOLE) for weight in weights]
                shares[shares.index(max(shares))] += _WHOLE - sum(shares)
                return shares
        where = f" at position {position}" if callable(self._weights) else ""
        raise Refused(f"A Mixture needs {self._sources} weights of 0 or more, and not all 0. It has {given!r}{where}.")


def _is_near(share: int, other: int) -> bool:
    return bool(share) == bool(other) and abs(share - other) <= _WHOLE // _RESOLUTION

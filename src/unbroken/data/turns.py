"""Says which of a mixture's sources has its turn at each position."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Any

import numpy
from numpy.typing import NDArray

from unbroken.errors import Refused

Weights = Sequence[float] | Callable[[int], Sequence[float]]
Numbers = NDArray[Any]
"""An integer for each source."""

_WHOLE = 1 << 32
"""Shares are integers that add up to this, so that no count depends on how sums are rounded."""
_RESOLUTION = 1024
"""Weights count as constant over a stretch that is no longer than this fraction of its position, and in which they
change by less than this fraction."""
_LONGEST_IN_64_BITS = 1 << 29
"""A longer stretch is computed with Python's integers, since a share times its length could overflow."""


class BadWeights(Refused):
    """A fault only at a position that the run has. A schedule need not make sense beyond the run's end."""


class TurnTable:
    """Divides the positions into stretches, and gives each source its count in each. Runs depend on every rounding."""

    def __init__(self, counts: list[list[int]]) -> None:
        self.starts, self.counts = list(map(sum, counts)), counts
        """For each stretch, and for the end: its first position, and how many turns each source has had before that."""

    def at(self, position: int) -> tuple[int, int]:
        """The source, and the number of its earlier turns."""
        self.extend_to(position + 1)
        stretch = bisect_right(self.starts, position) - 1
        place, length = position - self.starts[stretch], self.starts[stretch + 1] - self.starts[stretch]
        for source, (before, after) in enumerate(zip(*self.counts[stretch : stretch + 2], strict=True)):
            earlier = _spread(after - before, place, length)
            if _spread(after - before, place + 1, length) > earlier:
                return source, before + earlier
            place, length = place - earlier, length - (after - before)
        raise AssertionError("The turns of a stretch add up to its length.")

    def before(self, position: int) -> list[int]:
        """How many turns each source has had."""
        self.extend_to(position)
        stretch = bisect_right(self.starts, position) - 1
        counts, place = list(self.counts[stretch]), position - self.starts[stretch]
        length = self.starts[stretch + 1] - self.starts[stretch] if place else 0
        for source, count in enumerate(counts):
            if place:
                turns = self.counts[stretch + 1][source] - count
                counts[source] += (earlier := _spread(turns, place, length))
                place, length = place - earlier, length - turns
        return counts

    def position_of(self, source: int, turn: int, end: int) -> int:
        """Where the source has that turn, which must be below `end`. Its first is 0."""
        return bisect_right(range(end + 1), turn, key=lambda position: self.before(position)[source]) - 1

    def first_difference(self, other: "TurnTable", end: int) -> int | None:
        """The first position below `end` at which another source has its turn."""
        self.extend_to(end)
        other.extend_to(end)
        alike = takewhile(lambda rows: rows[0] == rows[1], zip(self.counts, other.counts, strict=False))
        start = max(sum(row) for row, _ in alike)
        return next((position for position in range(start, end) if self.at(position) != other.at(position)), None)

    def extend_to(self, end: int) -> None:
        if end > self.starts[-1]:
            raise IndexError(f"There are only {self.starts[-1]} examples.")


class Turns(TurnTable):
    """The table that follows the weights, without an end."""

    def __init__(self, weights: Weights, sources: int) -> None:
        self.weights, self._sources = weights, sources
        super().__init__([[0] * sources])
        self._owed = [0] * sources
        """What each source is behind its share after the last stretch, in units of 1 / `_WHOLE` turns."""
        self._shares(0)

    def extend_to(self, end: int) -> None:
        """A process that starts late in a run adds some 15,000 stretches at once, so each works on arrays."""
        if self.starts[-1] >= end:
            return
        constant = None if callable(self.weights) else self._shares(0)
        counts, owed = numpy.array(self.counts[-1], numpy.uint64), numpy.array(self._owed)
        while (start := self.starts[-1]) < end:
            shares = self._shares(start) if constant is None else constant
            length = self._length_at(start, shares)
            owed = owed + (shares if length < _LONGEST_IN_64_BITS else shares.astype(object)) * length
            turns = _apportion(owed, shares > 0, length)
            counts, owed = counts + turns.astype(numpy.uint64), owed - turns * _WHOLE
            self._owed = owed.tolist()  # Stored runs have pinned these attributes as lists.
            self.counts.append(counts.tolist())
            self.starts.append(start + length)

    def first_repeat(self, sizes: Sequence[int]) -> int:
        """The first position at which a source has no example left. That is `sum(sizes)` at the latest."""

        def has_repeated(position: int) -> bool:
            return any(count > size for count, size in zip(self.before(position + 1), sizes, strict=True))

        return bisect_left(range(sum(sizes)), True, key=has_repeated)

    def is_in_proportion_to(self, sizes: Sequence[int]) -> bool:
        """Whether the first weights give each source its size, to within one example."""
        total, shares = sum(sizes), self._shares(0).tolist()
        slack = _WHOLE + total * len(sizes)  # Each share is rounded.
        return all(
            share and abs(share * total - size * _WHOLE) < slack for share, size in zip(shares, sizes, strict=True)
        )

    def _length_at(self, start: int, shares: Numbers) -> int:
        """Of the stretch that begins there with these shares."""
        length = max(start // _RESOLUTION, 1)
        while length > 1 and callable(self.weights) and not self._are_near(shares, start + length - 1):
            length //= 2
        return length

    def _are_near(self, shares: Numbers, position: int) -> bool:
        """Whether the weights at a later position are like these. They need not exist, since the run may end before."""
        try:
            later = self._shares(position)
        except (OSError, MemoryError):  # Another process would not get this error, and so would find other turns.
            raise
        except Exception:
            return False
        return bool((((shares > 0) == (later > 0)) & (abs(shares - later) <= _WHOLE // _RESOLUTION)).all())

    def _shares(self, position: int) -> Numbers:
        given = self.weights(position) if callable(self.weights) else self.weights
        with suppress(TypeError, ValueError):
            weights = list(map(float, given))
            if len(weights) == self._sources and min(weights) >= 0 and 0 < (total := math.fsum(weights)) < math.inf:
                shares: Numbers = numpy.rint(numpy.array(weights) / total * _WHOLE).astype(numpy.int64)
                shares[shares.argmax()] += _WHOLE - shares.sum()
                return shares
        where = f" at position {position}" if callable(self.weights) else ""
        raise BadWeights(
            f"A Mixture needs {self._sources} weights of 0 or more, and not all 0. It has {given!r}{where}."
        )


def _apportion(owed: Numbers, is_active: NDArray[numpy.bool_], length: int) -> Numbers:
    """Divides a stretch's turns among the active sources, by the largest remainder of what each is `owed`.

    Each gets its whole turns. Then the source that is furthest behind gets one more, or the one that is furthest ahead
    gives one up, until they add up to `length`. Among equals, the earliest source is taken.
    """
    turns: Numbers = numpy.maximum(owed // _WHOLE, 0) * is_active
    while lacking := length - int(turns.sum()):
        sign = 1 if lacking > 0 else -1
        (sources,) = (is_active if lacking > 0 else turns).nonzero()
        ahead = (turns * _WHOLE - owed)[sources] * sign
        order = ahead.argsort(kind="stable")
        # All that are within one turn of the first come before any source's second, so they are settled at once.
        near = ahead.searchsorted(ahead[order[0]] + _WHOLE, sorter=order)
        turns[sources[order[: min(abs(lacking), near)]]] += sign
    return turns


def _spread(turns: int, place: int, length: int) -> int:
    """How many of a source's turns precede a place. They are spread over the places that earlier sources have left."""
    return (place * turns + length // 2) // length

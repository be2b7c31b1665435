"""Says which of a mixture's sources has its turn at each position."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from contextlib import suppress

from unbroken.errors import Refused

Weights = Sequence[float] | Callable[[int], Sequence[float]]

_WHOLE = 1 << 32
"""Shares are integers that add up to this, so that no count depends on how sums are rounded."""
_RESOLUTION = 1024
"""Weights count as constant over a stretch that is no longer than this fraction of its position, and in which they
change by less than this fraction."""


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
        while self.starts[-1] < end:
            self._add_stretch()

    def first_repeat(self, sizes: Sequence[int]) -> int:
        """The first position at which a source has no example left. That is `sum(sizes)` at the latest."""

        def has_repeated(position: int) -> bool:
            return any(count > size for count, size in zip(self.before(position + 1), sizes, strict=True))

        return bisect_left(range(sum(sizes)), True, key=has_repeated)

    def is_in_proportion_to(self, sizes: Sequence[int]) -> bool:
        """Whether the first weights give each source its size, to within one example."""
        total, shares = sum(sizes), self._shares(0)
        slack = _WHOLE + total * len(sizes)  # Each share is rounded.
        return all(
            share and abs(share * total - size * _WHOLE) < slack for share, size in zip(shares, sizes, strict=True)
        )

    def _add_stretch(self) -> None:
        start = self.starts[-1]
        shares, length = self._shares(start), max(start // _RESOLUTION, 1)
        while length > 1 and not self._are_near(shares, start + length - 1):
            length //= 2
        owed = [behind + share * length for behind, share in zip(self._owed, shares, strict=True)]
        active = [source for source, share in enumerate(shares) if share]
        turns = [max(behind // _WHOLE, 0) if share else 0 for behind, share in zip(owed, shares, strict=True)]
        while excess := sum(turns) - length:
            if excess < 0:
                turns[max(active, key=lambda one: owed[one] - turns[one] * _WHOLE)] += 1
            else:
                turns[min(filter(turns.__getitem__, active), key=lambda one: owed[one] - turns[one] * _WHOLE)] -= 1
        counts = [count + more for count, more in zip(self.counts[-1], turns, strict=True)]
        self._owed = [behind - taken * _WHOLE for behind, taken in zip(owed, turns, strict=True)]
        self.counts.append(counts)
        self.starts.append(start + length)

    def _are_near(self, shares: Sequence[int], position: int) -> bool:
        """Whether the weights at a later position are like these. They need not exist, since the run may end before."""
        try:
            return all(map(_is_near, shares, self._shares(position)))
        except (OSError, MemoryError):  # Another process would not get this error, and so would find other turns.
            raise
        except Exception:
            return False

    def _shares(self, position: int) -> list[int]:
        given = self.weights(position) if callable(self.weights) else self.weights
        with suppress(TypeError, ValueError):
            weights = list(map(float, given))
            if len(weights) == self._sources and min(weights) >= 0 and 0 < (total := math.fsum(weights)) < math.inf:
                shares = [round(weight / total * _WHOLE) for weight in weights]
                shares[shares.index(max(shares))] += _WHOLE - sum(shares)
                return shares
        where = f" at position {position}" if callable(self.weights) else ""
        raise BadWeights(
            f"A Mixture needs {self._sources} weights of 0 or more, and not all 0. It has {given!r}{where}."
        )


def _spread(turns: int, place: int, length: int) -> int:
    """How many of a source's turns precede a place. They are spread over the places that earlier sources have left."""
    return (place * turns + length // 2) // length


def _is_near(share: int, other: int) -> bool:
    return bool(share) == bool(other) and abs(share - other) <= _WHOLE // _RESOLUTION

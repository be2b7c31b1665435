"""An all-reduce in few hops between few peers, as data.

The members stand in a grid. Each row scatters and sums the buffer among itself, each column does the same with
its slice, and the totals return the same way. A pool of 64 takes four hops and 14 peers, where a ring takes 126
hops. journal/all-reduce-shape.md compares other shapes.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

PACKED_SUM_BYTES, PACKED_TOTAL_BYTES = 4.4, 3.45
"""For a parameter with a dense gradient, on the way in and on the way out. journal/packing.md has the figures."""

_SEGMENT = 1 << 21
"""Fewer than twice so many cells are exchanged at a time, which bounds the memory that messages take."""
_WIDEST = 12
"""Up to this many members exchange directly, in one row."""
_ROWS = 4
"""Rows are added so many at a time. With another number of rows, every member has new peers."""


class Piece(NamedTuple):
    peer: str
    start: int
    stop: int


@dataclass(frozen=True)
class Hop:
    """On the way in, a member sends `gives` and adds up `takes`. On the way out, the two change places."""

    gives: tuple[Piece, ...]
    takes: tuple[Piece, ...]
    kept: range
    """The cells that it answers for after this hop."""


class Traffic(NamedTuple):
    """What the average member sends in one all-reduce. It receives as much."""

    bytes: float
    messages: float
    hops: int
    """One after the other, each of which waits for a slowest peer."""


def hops(members: Sequence[str], me: str, cells: range, weights: Mapping[str, int] | None = None) -> list[Hop]:
    """One member's way in. After the last hop, its `kept` cells hold the sum over all members.

    `weights` set the sizes of the slices. They do not change who exchanges with whom.
    """
    if len(members) == 1:
        return []
    count = _rows(len(members))
    rows = [members[row::count] for row in range(count)]
    width = len(rows[-1])
    sizes = [sum(weights[row[column]] for row in rows) if weights else 1 for column in range(width)]
    edges = [cells.start + len(cells) * edge // sum(sizes) for edge in accumulate(sizes, initial=0)]
    row = next(row for row in rows if me in row)
    column = row.index(me)
    others = [*range(column + 1, len(row)), *range(column)]  # So that not all send to the same peer first.
    gives = tuple(Piece(row[other], edges[other], edges[other + 1]) for other in others if other < width)
    if column == width:  # One too many in this row: it answers for nothing.
        return [Hop(gives, (), range(0))]
    kept = range(edges[column], edges[column + 1])
    takes = tuple(Piece(row[other], kept.start, kept.stop) for other in others)
    return [Hop(gives, takes, kept), *hops([other[column] for other in rows], me, kept, weights)]


def slice_weights(members: Sequence[str], quotas: Sequence[int]) -> dict[str, int] | None:
    """Smaller slices for slower members, judged by their quotas of micro-batches. None for equal slices.

    Half of the average member's traffic is for its own slice, and only that half can be moved. So a member that is
    10% slower than the average gets a slice that is 20% smaller. Quotas that differ by one may be only rounding, and
    in a pair a member's traffic does not depend on its slice.
    """
    if len(members) <= 2 or max(quotas) - min(quotas) <= 1:
        return None
    average = sum(quotas)  # In units of 1 / len(members), since all members must round alike.
    weights = (2 * quota * len(members) - average for quota in quotas)
    return {m: min(max(weight, average // 10 + 1), 2 * average) for m, weight in zip(members, weights, strict=True)}


def segments(cells: int) -> list[range]:
    """Equal stretches of a bucket, which are exchanged one after the other."""
    count = max(cells // _SEGMENT, 1)
    return [range(cells * number // count, cells * (number + 1) // count) for number in range(count)]


def traffic(members: int, cells: int, packed: bool = True) -> Traffic:
    """For a bucket of float32 gradients. Only what travels between hosts is `packed`."""
    messages, depth = _one_way(members)
    each, count = PACKED_SUM_BYTES + PACKED_TOTAL_BYTES if packed else 8 + 4, len(segments(cells))
    return Traffic(each * cells * (1 - 1 / members), 2 * count * messages / members, 2 * count * depth)


def _one_way(members: int) -> tuple[int, int]:
    """The messages of all members on the way in, and the hops."""
    if members == 1:
        return 0, 0
    rows = _rows(members)
    width, (in_a_column, depth) = members // rows, _one_way(rows)
    return width * (members - rows + in_a_column), depth + 1


def _rows(members: int) -> int:
    return 1 if members <= _WIDEST else _ROWS * math.ceil(members / _WIDEST / _ROWS)

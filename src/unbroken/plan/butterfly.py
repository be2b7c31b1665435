"""Who sends which slice to whom in the butterfly all-reduce, which takes few hops between few peers.

The members are arranged in rows and columns. Each row does a reduce-scatter of the buffer, each column does the same
with its slice, and an all-gather returns the totals the same way. A group of 64 takes four hops and 14 peers, where
a ring takes 126 hops. journal/all-reduce-shape.md compares other shapes.

Members that share a host, or else a site, form the rows. So their sums leave that place once, and not once for each.

Every hop waits for the slowest member that adds up a slice. So the slowest members of a row add up nothing: they only
send their sums, and receive the totals. See journal/short-steps.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

PACKED_SUM_BYTES, PACKED_TOTAL_BYTES = 4.4, 3.45
"""Bytes for each element of a dense gradient, in the reduce-scatter and in the all-gather. See journal/packing.md."""

_SEGMENT_ELEMENTS = 1 << 21
"""Fewer than twice this many accumulator elements are reduced at a time, which bounds the memory for messages."""
_NEARBY_PIECE_ELEMENTS = 384 << 10
"""Within a host a slice has about this many, so that it is added up in the cache."""
_GPU_SEGMENT_ELEMENTS = 1 << 25
"""Between a host's GPUs a segment has at most this many. It takes less time to add up than its two waits take."""
_NEARBY_PIECES = 8
"""A segment has no more elements than this many such slices. That bounds the memory if they cannot be lent."""
_MAX_SINGLE_ROW = 20
"""Up to this many members all send to each other directly, so each slice can suit its member's speed."""
_MAX_ROW_WIDTH = 12
_ROW_MULTIPLE = 4
"""The number of rows is a multiple of this, so that it seldom changes: a change gives every member new peers."""
_SMALL_PLACE = 4
"""A host or site with under a quarter of the largest one's members gets no row, unless such have a quarter of all."""
_STEADY_ROWS = 16
"""This many rows grow wider before more are added, so a group of 250 keeps its peers when it loses an eighth."""
_LEAST_SPARED, _MOST_SPARED = 1 / 8, 1 / 2
"""Where speeds differ, a share of each row between these adds up no slice."""
_LIGHT_ELEMENTS = 3_200_000
"""The others take more for them, up to about this many in all. Beyond that, their bytes cost more than the waits."""
_FEWEST_TO_SPARE = 8
_SWAP_FACTOR = 1.35
"""A member takes over a slice if its weight is this many times the owner's. That gives a whole column a new peer."""

Places = Sequence[Mapping[str, str]]
"""The host of each worker, and then the site of each."""
_Grid = tuple[list[list[str]], int]
"""The rows, and how many of the first members in each are responsible for a slice."""


class Piece(NamedTuple):
    """A slice of the buffer that is sent to `peer`, or received from it."""

    peer: str
    start: int
    stop: int


class Hop(NamedTuple):
    """In the reduce-scatter a member sends `gives`, and receives and adds `takes`. The all-gather swaps the two."""

    gives: tuple[Piece, ...]
    takes: tuple[Piece, ...]
    kept: range
    """The elements that the member is responsible for after this hop."""


class Traffic(NamedTuple):
    """What the average member sends in one all-reduce. It receives as much."""

    bytes: float
    messages: float


def hops(
    members: Sequence[str],
    me: str,
    elements: range,
    weights: Mapping[str, int] | None = None,
    places: Places = (),
    spared: float = 0.0,
) -> list[Hop]:
    """The reduce-scatter of member `me`. After the last hop, its `kept` elements hold the sum over all members.

    `weights` set the sizes of the slices. They also choose the `spared` share of each row, which gets none.
    """
    if len(members) == 1:
        return []
    rows, width = _rows_by_place(members, places) or _rows_by_rank(members, weights, spared)
    sizes = [sum(weights[row[column]] for row in rows) if weights else 1 for column in range(width)]
    edges = [elements.start + len(elements) * edge // sum(sizes) for edge in accumulate(sizes, initial=0)]
    row = next(row for row in rows if me in row)
    column = row.index(me)
    others = [*range(column + 1, len(row)), *range(column)]  # So that not all send to the same peer first.
    gives = tuple(Piece(row[other], edges[other], edges[other + 1]) for other in others if other < width)
    if column >= width:  # An extra member in a long row is responsible for no elements.
        return [Hop(gives, (), range(0))]
    kept = range(edges[column], edges[column + 1])
    takes = tuple(Piece(row[other], kept.start, kept.stop) for other in others)
    return [Hop(gives, takes, kept), *hops([other[column] for other in rows], me, kept, weights, places)]


def spared_share(members: int, elements: int) -> float:
    """For `hops`. The other members take on more bytes for them, so a larger bucket spares fewer."""
    if members < _FEWEST_TO_SPARE:
        return 0.0
    return min(max(1 - elements / _LIGHT_ELEMENTS, _LEAST_SPARED), _MOST_SPARED)


def _rows_by_rank(members: Sequence[str], weights: Mapping[str, int] | None, spared: float) -> _Grid:
    rows = _dealt(members, _rows(len(members)))
    width = len(rows[-1])
    if not (weights and spared):
        return rows, width
    width -= int(spared * width)
    return [_slowest_last(row, width, weights) for row in rows], width


def _slowest_last(row: Sequence[str], width: int, weights: Mapping[str, int]) -> list[str]:
    """Swaps the slow ones among a row's first `width` members with faster ones behind. All others keep their column."""
    swapped = list(row)
    slow_owners = sorted(range(width), key=lambda column: weights[row[column]])
    fast_extras = sorted(range(width, len(row)), key=lambda column: -weights[row[column]])
    for slow, fast in zip(slow_owners, fast_extras, strict=False):
        if weights[row[fast]] >= _SWAP_FACTOR * weights[row[slow]]:
            swapped[slow], swapped[fast] = row[fast], row[slow]
    return swapped


def _rows_by_place(members: Sequence[str], places: Places) -> _Grid | None:
    """None unless most members share a host or a site with others, and not all the same one."""
    for place_of in places:
        by_place = defaultdict[str, list[str]](list)
        for member in members:
            by_place[place_of.get(member, "")].append(member)
        least = max(max(map(len, by_place.values())) / _SMALL_PLACE, 2)
        large = [together for together in by_place.values() if len(together) >= least]
        strays = [member for together in by_place.values() if len(together) < least for member in together]
        if len(by_place) > 1 and len(strays) * _SMALL_PLACE <= len(members):
            width = (smallest := min(map(len, large))) // _rows(smallest)
            rows = [row for together in large for row in _dealt(together, len(together) // width)]
            for stray in strays:
                near = [row for row in rows if places[-1].get(row[0], "") == places[-1].get(stray, "")]
                min(near or rows, key=len).append(stray)
            return rows, width
    return None


def _dealt(members: Sequence[str], rows: int) -> list[list[str]]:
    return [list(members[row::rows]) for row in range(rows)]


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


def segments(elements: int, nearby: int = 0, on_gpus: bool = False) -> list[range]:
    """Divides a bucket into equal ranges, which are all-reduced in turn. `nearby` members are all on one host."""
    if nearby and on_gpus:
        count = max(math.ceil(elements / _GPU_SEGMENT_ELEMENTS), 1)
    elif nearby > 1:
        slices = min(nearby // _rows(nearby), _NEARBY_PIECES)
        count = max(math.ceil(elements / (slices * _NEARBY_PIECE_ELEMENTS)), 1)
    else:
        count = max(elements // _SEGMENT_ELEMENTS, 1)
    return [range(elements * number // count, elements * (number + 1) // count) for number in range(count)]


def traffic(members: int, elements: int, packed: bool = True) -> Traffic:
    """The traffic for a bucket of float32 gradients. Only messages between hosts are `packed`."""
    element_bytes = PACKED_SUM_BYTES + PACKED_TOTAL_BYTES if packed else 8 + 4
    messages = 2 * len(segments(elements)) * _messages(members)
    return Traffic(element_bytes * elements * (1 - 1 / members), messages / members)


def crossing_bytes(here: int, there: int, members: int, elements: int) -> float:
    """What the members `here`, in one site, send to those `there`, in another. They receive as much."""
    fewer = min(here, there)
    copies = 1 if fewer * _SMALL_PLACE >= max(here, there) else fewer  # Members without a row each send all their sums.
    return (PACKED_SUM_BYTES + PACKED_TOTAL_BYTES) / 2 * elements * copies * (here + there) / members


def _messages(members: int) -> int:
    """The number of messages that all members together send in the reduce-scatter."""
    rows = _rows(members)
    return members // rows * (members - rows + _messages(rows)) if members > 1 else 0


def _rows(members: int) -> int:
    if members <= _MAX_SINGLE_ROW:
        return 1
    if _STEADY_ROWS * _MAX_ROW_WIDTH < members <= _STEADY_ROWS * _MAX_SINGLE_ROW:
        return _STEADY_ROWS
    return _ROW_MULTIPLE * math.ceil(members / _MAX_ROW_WIDTH / _ROW_MULTIPLE)

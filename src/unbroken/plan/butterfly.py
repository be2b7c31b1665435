"""An all-reduce in few hops between few peers, as data.

The members stand in a grid. Each row scatters and sums the buffer among itself, each column does the same with
its slice, and the totals return the same way. A pool of 64 takes four hops and 14 peers, where a ring takes 126
hops.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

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


def hops(members: Sequence[str], me: str, cells: range) -> list[Hop]:
    """One member's way in. After the last hop, its `kept` cells hold the sum over all members."""
    if len(members) == 1:
        return []
    count = 1 if len(members) <= _WIDEST else _ROWS * math.ceil(len(members) / _WIDEST / _ROWS)
    rows = [members[row::count] for row in range(count)]
    width = len(rows[-1])
    edges = [cells.start + len(cells) * column // width for column in range(width + 1)]
    row = next(row for row in rows if me in row)
    column = row.index(me)
    gives = tuple(Piece(row[other], edges[other], edges[other + 1]) for other in range(width) if other != column)
    if column == width:  # One too many in this row: it answers for nothing.
        return [Hop(gives, (), range(0))]
    kept = range(edges[column], edges[column + 1])
    takes = tuple(Piece(peer, kept.start, kept.stop) for peer in row if peer != me)
    return [Hop(gives, takes, kept), *hops([other[column] for other in rows], me, kept)]

"""Turns a `global_batch` that is a function into a table, since a step's position depends on all earlier sizes."""

from collections.abc import Callable
from itertools import groupby
from numbers import Integral

from unbroken.errors import Refused

_MOST_STEPS, _MOST_CHANGES = 5_000_000, 10_000


def batch_sizes(global_batch: Callable[[int], int], steps: int) -> list[tuple[int, int]]:
    """Each size, with the number of consecutive steps that have it."""
    if steps > _MOST_STEPS:
        raise Refused(f"A job whose global_batch is a function may have up to {_MOST_STEPS:,} steps. Lower `steps`.")
    sizes, step = list[tuple[int, int]](), 0
    for size, same in groupby(map(global_batch, range(steps))):
        if not isinstance(size, Integral) or isinstance(size, bool) or not 0 < int(size) < 2**31:
            raise Refused(f"global_batch({step}) must be a positive integer, not {size!r}.")
        if len(sizes) > _MOST_CHANGES:
            raise Refused(f"global_batch may change up to {_MOST_CHANGES:,} times. Keep each size for more steps.")
        sizes.append((int(size), len(list(same))))
        step += sizes[-1][1]
    return sizes

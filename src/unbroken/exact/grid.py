"""The fixed-point grid that one parameter's gradients are rounded onto before they are summed.

A *peak* is the binary exponent of the largest element in any one contribution of a step. A *grid* is the peak
that it was made for. Both depend only on the job and the step, never on who computed what.
"""

import math

# Peaks are combined with `max`, so these are ordered around every real exponent.
NO_GRADIENT = -1_000_001
ALL_ZERO = -1_000_000
NOT_FINITE = 1_000_000

FIRST_GRID = 0
HEADROOM = 10
"""A gradient may be 2**HEADROOM times as large as the last one before the step has to be computed again."""
LEGROOM = 12
"""And 2**LEGROOM times as small, before too few of its bits are left."""


def peak_of(magnitude: float) -> int:
    if not math.isfinite(magnitude):
        return NOT_FINITE
    return math.frexp(magnitude)[1] if magnitude else ALL_ZERO


def shift(grid: int, contributions: int) -> int:
    """Gradients are multiplied by 2**shift. Even the largest that fits leaves the whole sum within 2**62."""
    return 62 - (contributions - 1).bit_length() - HEADROOM - grid


def fits(grid: int, peak: int) -> bool:
    return peak <= ALL_ZERO or grid - LEGROOM <= peak <= grid + HEADROOM


def next_grid(grid: int, peak: int) -> int:
    return grid if peak <= ALL_ZERO else peak

"""The fixed-point format that one parameter's gradients are rounded to before they are summed.

The *amax exponent* is the binary exponent of the largest magnitude in any one micro-batch's gradient in a step. The
*scale* is an exponent too, not a multiplier as in AMP: the amax exponent that the format expects, usually the previous
step's. The multiplier is 2**`shift`. All depend only on the job and the step, never on which worker computed what.
"""

import math

# Amax exponents are combined with `max`, so these are ordered around every real exponent.
NO_GRADIENT = -1_000_001
ALL_ZERO = -1_000_000
NOT_FINITE = 1_000_000

FIRST_SCALE = 0
HEADROOM = 10
"""A gradient may be 2**HEADROOM times as large as its scale before the step has to be computed again."""
LEGROOM = 12
"""It may be 2**LEGROOM times as small before too few of its bits are left."""


def amax_exponent(magnitude: float) -> int:
    if not math.isfinite(magnitude):
        return NOT_FINITE
    return math.frexp(magnitude)[1] if magnitude else ALL_ZERO


def shift(scale: int, contributions: int) -> int:
    """Gradients are multiplied by 2**shift. The sum of `contributions` that fit the scale stays within 2**62."""
    return 62 - (contributions - 1).bit_length() - HEADROOM - scale


def fits(scale: int, amax: int) -> bool:
    """Whether the sum is usable. A gradient that is missing or all zeros fits any scale."""
    return amax <= ALL_ZERO or scale - LEGROOM <= amax <= scale + HEADROOM


def next_scale(scale: int, amax: int) -> int:
    return amax if ALL_ZERO < amax < NOT_FINITE else scale

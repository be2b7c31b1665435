"""Controls what newly allocated memory holds, for batches that leave some of it uninitialised."""

import ctypes
from collections.abc import Iterator
from contextlib import contextmanager

import numpy

_M_PERTURB = -6
_CACHED_SIZES = range(4, 1040, 4)
"""glibc and NumPy each keep up to 7 freed blocks of such a size in bytes, and hand them out again as they are."""


@contextmanager
def filled_with(byte: int) -> Iterator[None]:
    """Has glibc fill the memory that it hands out with `byte`, which must not be 0xFF."""
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_PERTURB, byte ^ 0xFF)
    taken = [numpy.empty(size, numpy.uint8) for size in _CACHED_SIZES for _ in range(9)]  # Empties those caches.
    try:
        yield
    finally:
        del taken
        libc.mallopt(_M_PERTURB, 0)

"""Gives freed memory back to the system after state has been moved.

Workers keep what they free, since the next step needs it again. But state arrives in small frames and ends up in large
tensors, which malloc does not put in the holes that the frames leave.
"""

import ctypes
from contextlib import suppress

_WORTHWHILE = 32 << 20
"""The planner allows for smaller holes, and a trim also gives up the pages that the next step's activations need."""


def trim_after(freed: int) -> None:
    if freed >= _WORTHWHILE:
        with suppress(AttributeError):  # Only glibc has it.
            ctypes.CDLL(None).malloc_trim(ctypes.c_size_t(0))

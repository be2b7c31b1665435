"""The hash of tensors in a run on GPUs, as the host computes it. cuda/kernels.py computes the same on a GPU.

xxHash is serial, which suits no GPU. So each word of 8 bytes is mixed with its place by SplitMix64, and the results
are added modulo 2**64, in any order. A last word that is short is padded with zeros.
"""

from collections.abc import Iterable
from typing import Any

import numpy

try:
    from unbroken.device import _word_hash as kernel
except ImportError:  # The package was installed without a C compiler.
    kernel = None  # type: ignore[assignment]

PREFIX = "w"
"""Tells these hashes from xxHash's, for a reader of checkpoints that does not know the run's device."""
_BLOCK_BYTES = 256 << 10
"""Keeps NumPy's temporaries in the cache."""


def as_text(total: int, size: int) -> str:
    """The hash of `size` bytes whose mixed words add up to `total`."""
    return f"{PREFIX}{size:015x}{total % 2**64:016x}"


def of_pieces(pieces: Iterable[Any]) -> str:
    """The hash of some buffers of bytes. Only the last one's length may not be a multiple of 8."""
    total = size = 0
    for piece in pieces:
        assert size % 8 == 0
        total += (kernel.sum_of_words if kernel else sum_of_words)(piece, size // 8)
        size += len(piece)
    return as_text(total, size)


def sum_of_words(data: Any, first: int) -> int:
    """The definition. `data` begins at word number `first` of its tensor."""
    total = 0
    for start in range(0, len(data), _BLOCK_BYTES):
        block = bytes(data[start : start + _BLOCK_BYTES])
        words = numpy.frombuffer(block + bytes(-len(block) % 8), "<u8")
        places = numpy.arange(len(words), dtype=numpy.uint64) + (first + start // 8 + 1)
        mixed = words + places * 0x9E3779B97F4A7C15
        mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB
        total += int((mixed ^ mixed >> 31).sum())
    return total % 2**64

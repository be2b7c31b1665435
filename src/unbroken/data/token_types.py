"""Tells by a sample of the shards' bytes that their ids have another width or byte order than the job says.

Nothing in a flat file names its type. But in any text the lowest byte of an id varies most, and each id is drawn like
its neighbour. So the entropy of a byte depends on its place within an id, and on nothing else.
"""

from collections.abc import Iterable
from typing import Any

import numpy

_WIDEST = 8
_FEWEST_BYTES, _PARTS = 4096, 8
"""With fewer, two places can differ by chance."""
_BITS = 0.3
"""Evenly spread ids below 50,257 have 0.38 bits less in their upper byte."""
_BITS_BETWEEN_IDS = 1.0
"""Records of a fixed length, with padding or a header, make every other id differ a little."""
_FEW_BITS, _RANDOM_BITS = 1.0, 7.5
"""Between these, two places are not alike by nature, as constant or evenly spread ones are."""
_ALIKE = 0.1
"""The share of their values in which two places differ at most, if they are drawn alike."""
_FEW_ZEROS = 1 / 32
"""Of ids that are spread evenly below a million, twice as many have an upper half of zero."""
_LEAST_EXPONENT = 0x30
"""The highest byte of a float above 1e-9."""


def misreading(pieces: Iterable[bytes], dtype: numpy.dtype[Any]) -> str:
    """Says how `dtype` misreads them, or "" if it does not. Each piece must begin at a multiple of 8 bytes."""
    sample = b"".join(piece[: len(piece) - len(piece) % _WIDEST] for piece in pieces)
    if len(sample) < _FEWEST_BYTES:
        return ""
    size, data = dtype.itemsize, numpy.frombuffer(sample, numpy.uint8)
    if size == 1 and _is_a_text(data):  # Its lines may all have one form.
        return ""
    widths = [width for width in (8, 4, 2) if width > size and _halves_differ(data, width)]
    if wider := [width for width in widths if not _has_separators(data, width)]:
        return f"their ids seem to have {wider[0]} bytes each, or are floats"
    if size == 1:
        return ""
    shares = _shares(data, size)[:: 1 if dtype.str.startswith("<") else -1]
    lowest, highest = _entropy(shares[0]), _entropy(shares[-1])
    if highest > lowest + _BITS:
        return "their bytes seem to be in the other order, or are floats"
    noise = (2**highest * size / len(data)) ** 0.5
    is_alike = numpy.abs(shares[0] - shares[-1]).sum() / 2 < _ALIKE + noise
    if _FEW_BITS < highest < _RANDOM_BITS and is_alike:
        return "their ids seem to have one byte each"
    return ""


def _halves_differ(data: numpy.ndarray, width: int) -> bool:
    """Whether the bytes of one half of such a word vary more than those of the other, and do so all over.

    In a table or a list, every other token is a comma. But such a stretch begins at an odd place as often as not.
    """

    def excess(part: numpy.ndarray) -> float:
        bits = [_entropy(shares) for shares in _shares(part, width)]
        return sum(bits[: width // 2]) - sum(bits[width // 2 :])

    whole, least = excess(data), _BITS if width == 2 else _BITS_BETWEEN_IDS
    if abs(whole) < least:
        return False
    parts = numpy.array_split(data.reshape(-1, width), _PARTS)
    return all(excess(part) / whole > 0.25 or len(numpy.unique(part, axis=0)) == 1 for part in parts)  # Or padding.


def _is_a_text(data: numpy.ndarray) -> bool:
    """Wider ids would have control characters among their bytes."""
    return bool(((data >= ord(" ")) | numpy.isin(data, list(b"\t\n\r"))).all())


def _has_separators(data: numpy.ndarray, width: int) -> bool:
    """Whether the more uniform half of each word is a token of its own, as the comma in a table of numbers is.

    Such a half of a wider id is often zero, and that of a float has its exponent.
    """
    if width == 2:  # The upper bytes of ids may be spread evenly.
        return False
    halves = data.view(f"<u{width // 2}").reshape(-1, 2).T
    uniform = min(halves, key=lambda half: len(numpy.unique(half)))
    is_small = uniform >> (4 * width - 8) < _LEAST_EXPONENT
    return bool(numpy.mean(uniform == 0) < _FEW_ZEROS and numpy.mean(is_small) > 1 - _FEW_ZEROS)


def _shares(data: numpy.ndarray, width: int) -> list[numpy.ndarray]:
    """For each place within a word of this width: how often it has each value."""
    return [numpy.bincount(place, minlength=256) / len(place) for place in data.reshape(-1, width).T]


def _entropy(shares: numpy.ndarray) -> float:
    seen = shares[shares > 0]
    return float(-(seen * numpy.log2(seen)).sum())

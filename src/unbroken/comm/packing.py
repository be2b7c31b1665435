"""Lossless bit-packing of tensors that travel between hosts. journal/packing.md compares the encodings tried.

An int64 partial sum has empty top bits and trailing zeros, and neighbouring floats have much the same exponent. So
each block of 64 elements is sent with only the bits in which its elements differ. A message has three sections:

- Three bytes for each block: the `width` of its codes in bits (plus 128 if it has a mask), a `shift` and a `base`.
  A block of zeros has width 0. The last block is padded with zeros.
- Four bit streams, interleaved by 64-bit words, with a spare word each. A block's codes go to the streams in
  turn, and padded to a multiple of four. An integer's code is `value >> shift` in two's complement. A float's code
  is its bits without the sign, less `base` in the eight highest of them, shifted likewise, and followed by the sign.
- A 64-bit mask for each block that has one, the last block's first. Only the elements in the mask have a code, and
  the others are 0.

Only the sender decides whether to pack. A host without the C kernel never does, and unpacks with NumPy.
"""

from typing import Any

import numpy
import torch
from numpy.typing import NDArray
from torch import Tensor

from unbroken.device.host import memory_of

try:
    from unbroken.comm import _packing as kernel
except ImportError:  # It was installed without a C compiler.
    kernel = None  # type: ignore[assignment]

TYPES = (torch.int64, torch.float32, torch.bfloat16, torch.float16)
_BLOCK, _STREAMS, _HEADER, _MASKED = 64, 4, 3, 0x80
_LEAST_BYTES = 16 << 10
"""A smaller tensor saves less time than the call takes."""
_LEAST_SAVING = 0.04
"""The fraction of its bytes that a tensor must lose to be worth unpacking."""
_BLOCKS_AT_A_TIME = 1024
"""Keeps NumPy's temporaries small."""


class Malformed(Exception):
    """The bytes are not what their description says."""


def pack(tensor: Tensor) -> Tensor | None:
    """A dense tensor's elements as bytes, in the order of its memory. None if it is better sent as it is."""
    if kernel is None or tensor.dtype not in TYPES or tensor.nbytes < _LEAST_BYTES:
        return None
    packed = pack_memory(memory_of(tensor), tensor.dtype.itemsize)
    return torch.from_numpy(packed) if len(packed) <= (1 - _LEAST_SAVING) * tensor.nbytes else None


def pack_memory(memory: Any, size: int) -> NDArray[numpy.uint8]:
    """Elements of 8 bytes are taken for integers, and those of 2 or 4 for floats. It needs the C kernel."""
    room = _blocks(len(memory) // size) * (_HEADER + _BLOCK * size + 8) + _stream_bytes(0)
    packed = numpy.empty(room, numpy.uint8)
    packed.resize(kernel.pack(memory, size, packed), refcheck=False)
    return packed


def least_bytes(count: int) -> int:
    """No packed form of so many elements is shorter. Check it before making room for what a peer announces."""
    return _HEADER * _blocks(count) + _stream_bytes(0)


def unpack(packed: Tensor, out: Tensor, addend: Tensor | None = None) -> None:
    """Fills a dense tensor with the packed elements, plus an int64 `addend`, which may be `out` itself."""
    if packed.dtype != torch.uint8 or out.dtype not in TYPES:
        raise Malformed(f"{packed.dtype} cannot be unpacked into {out.dtype}")
    if not out.is_cpu:
        unpack(packed, staged := torch.empty_like(out, device="cpu"))
        out.copy_(staged if addend is None else addend + staged.to(out.device))
        return
    unpack_memory = _unpack_with_numpy if kernel is None else kernel.unpack
    added = None if addend is None else memory_of(addend)
    if not unpack_memory(memory_of(packed), out.dtype.itemsize, memory_of(out), added):
        raise Malformed(f"{packed.numel()} bytes are not the packed form of {out.numel()} elements")


def _blocks(count: int) -> int:
    return -(-count // _BLOCK)


def _stream_bytes(bits: int) -> int:
    return (bits // 64 + 2) * 8 * _STREAMS


def _unpack_with_numpy(packed: Any, size: int, out: Any, addend: Any | None, /) -> bool:
    """As the kernel's `unpack`."""
    elements = out.view(f"u{size}")
    blocks = _blocks(len(elements))
    if len(packed) < _HEADER * blocks:
        return False
    first, shifts, bases = packed[: _HEADER * blocks].reshape(blocks, _HEADER).T.astype(numpy.uint64)
    widths, masked, rest = first % _MASKED, first >= _MASKED, packed[_HEADER * blocks :]
    end = len(rest) - 8 * int(masked.sum())
    if end < 0 or (widths + shifts > 8 * size).any() or not widths[masked].all():
        return False
    masks = numpy.where(widths > 0, ~numpy.uint64(0), numpy.uint64(0))
    masks[masked] = rest[end:].view(numpy.uint64)[::-1]
    bits = (numpy.bitwise_count(masks) + _STREAMS - 1) // _STREAMS * widths
    if end != _stream_bytes(int(bits.sum())):
        return False
    words, positions = rest[:end].copy().view(numpy.uint64), bits.cumsum() - bits
    for start in range(0, blocks, _BLOCKS_AT_A_TIME):
        some = slice(start, start + _BLOCKS_AT_A_TIME)
        values = _decode(words, size, *(own[some, None] for own in (positions, masks, widths, shifts, bases)))
        place = slice(start * _BLOCK, min(start * _BLOCK + len(values), len(elements)))
        values = values[: place.stop - place.start]
        elements[place] = values if addend is None else values + addend.view(numpy.uint64)[place]
    return True


def _decode(words: Any, size: int, positions: Any, masks: Any, widths: Any, shifts: Any, bases: Any) -> Any:
    """The elements of some blocks, as uint64. The last five arguments have a row for each block."""
    present = masks >> numpy.arange(_BLOCK, dtype=numpy.uint64) & 1
    rank = (present.cumsum(axis=1) - present) * present
    position = positions + rank // _STREAMS * widths
    word, used, sign = position // 64 * _STREAMS + rank % _STREAMS, position % 64, 1 << widths - 1
    codes = (words[word] >> used | words[word + _STREAMS] << 1 << 63 - used) & (sign << 1) - 1
    if size == 8:
        values = (codes ^ sign) - sign << shifts
    else:
        values = (codes >> 1 << shifts) + (bases << 8 * size - 9) | codes << 8 * size - 1
    return (values * present).reshape(-1)

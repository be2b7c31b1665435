"""The pinned memory into which a GPU copies checkpoints.

PyTorch's own allocator would first touch the pages while it holds the driver's lock, which stops every launch of a
kernel: for 4.9 s, with a billion parameters. So this memory is touched first, and then pinned in short pieces.
"""

import ctypes
import mmap
import os
import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy
import torch
from numpy.typing import NDArray
from torch import Tensor

_PIECE_BYTES = 32 << 20
_ALIGNMENT = 64


class PinnedMemory:
    """One range of addresses, which takes memory only as far as it has been pinned. It never shrinks."""

    def __init__(self, runtime: Any) -> None:
        """`runtime` is `torch.cuda`."""
        half_of_the_host = os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE // 2
        self._memory = mmap.mmap(-1, half_of_the_host // _PIECE_BYTES * _PIECE_BYTES, mmap.MAP_PRIVATE)
        self._memory.madvise(mmap.MADV_DONTFORK)
        with suppress(OSError):  # The kernel may have no huge pages.
            self._memory.madvise(mmap.MADV_HUGEPAGE)
        self._runtime, self._bytes = runtime, torch.frombuffer(self._memory, dtype=torch.uint8)
        self._pinned = 0
        self._taken: list[tuple[range, weakref.ref[NDArray[numpy.uint8]]]] = []

    def pin(self, size: int) -> None:
        """Pins the first `size` bytes. A piece that the driver refuses still serves, although its copies are slow."""
        while self._pinned < min(size, len(self._memory)):
            address = self._bytes.data_ptr() + self._pinned
            ctypes.memset(address, 0, _PIECE_BYTES)
            self._runtime.cudart().cudaHostRegister(address, _PIECE_BYTES, 0)
            self._pinned += _PIECE_BYTES

    def take(self, sizes: Sequence[int]) -> list[tuple[range, NDArray[numpy.uint8]]] | None:
        """Places of these sizes in rising order, or None. Each is free again once its array has been dropped."""
        self._taken = sorted((one for one in self._taken if one[1]() is not None), key=lambda one: one[0].start)
        in_use, places, start = deque(place for place, _ in self._taken), [], 0
        for size in sizes:
            while in_use and start + size > in_use[0].start:  # A slow upload of the last checkpoint still reads it.
                start = max(start, _aligned(in_use.popleft().stop))
            places.append(range(start, start + size))
            start = _aligned(start + size)
        if start > len(self._memory):
            return None
        found = [(place, numpy.frombuffer(self._memory, numpy.uint8, len(place), place.start)) for place in places]
        self._taken += [(place, weakref.ref(array)) for place, array in found]
        return found

    def pieces(self, start: int, source: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
        """The targets and sources of a copy of bytes to `start`. CUDA refuses one that spans two pinned pieces."""
        while len(source):
            size = min(len(source), _PIECE_BYTES - start % _PIECE_BYTES)
            yield self._bytes[start : start + size], source[:size]
            start, source = start + size, source[size:]


def _aligned(offset: int) -> int:
    return offset + -offset % _ALIGNMENT

"""Host memory that other processes can read where it lies, once they have been passed its file descriptor.

A reader copies with `pread` into a block that stays in its cache. That is nearly as fast as a mapping, and the
owner's pages do not count as the reader's memory too. journal/lent-sums.md has the figures.
"""

import ctypes
import mmap
import os
import weakref
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import torch
from torch import Tensor

from unbroken.memory_files import create_memory_file

_HUGE_PAGE, _CACHE_LINE = 2 << 20, 64
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.mmap.restype = ctypes.c_void_p
_LIBC.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_LIBC.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class Place(NamedTuple):
    """Where some bytes lie in a memory file."""

    descriptor: int
    offset: int


class SharedTensors:
    """One memory file that holds a vector of `count` elements, not 0, for each type. Raises OSError if it cannot."""

    def __init__(self, count: int, dtypes: Sequence[torch.dtype]) -> None:
        sizes = [count * dtype.itemsize + -count * dtype.itemsize % _CACHE_LINE for dtype in dtypes]
        *offsets, self._size = accumulate(sizes, initial=0)
        # Huge pages need an aligned address, so the file is mapped over a part of a larger range, which owns it.
        room = mmap.mmap(-1, self._size + _HUGE_PAGE, mmap.MAP_PRIVATE)
        self._descriptor = create_memory_file("unbroken-sums")
        weakref.finalize(room, _free, self._descriptor, os.getpid()).atexit = False
        os.ftruncate(self._descriptor, self._size)
        skipped = -(start := ctypes.addressof(ctypes.c_char.from_buffer(room))) % _HUGE_PAGE
        self._address, access = start + skipped, mmap.PROT_READ | mmap.PROT_WRITE
        mapped = _LIBC.mmap(self._address, self._size, access, mmap.MAP_SHARED | _MAP_FIXED, self._descriptor, 0)
        if mapped != self._address:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        # Most systems give shared memory huge pages only in this way. Without them, readers take three times as long.
        for page in range(0, self._size - _HUGE_PAGE + 1, _HUGE_PAGE):
            room[skipped + page] = 0  # An empty range is not collapsed.
            _LIBC.madvise(self._address + page, _HUGE_PAGE, _MADV_COLLAPSE)
        self.tensors = [
            torch.frombuffer(memoryview(room), dtype=dtype, count=count, offset=skipped + offset)
            for dtype, offset in zip(dtypes, offsets, strict=True)
        ]

    def place_of(self, tensor: Tensor) -> Place | None:
        """None unless the contiguous tensor lies in this file."""
        offset = tensor.data_ptr() - self._address
        return Place(self._descriptor, offset) if 0 <= offset < self._size else None


def _free(descriptor: int, owner: int) -> None:
    """A frozen reader may keep its descriptor for long, so the file is emptied."""
    if os.getpid() == owner:
        os.ftruncate(descriptor, 0)
    os.close(descriptor)


class Loan:
    """Bytes in another process's `SharedTensors`. It closes the descriptor when it is dropped.

    Nothing keeps an owner that has abandoned its step from changing or freeing them, so check what was read.
    """

    def __init__(self, place: Place) -> None:
        self._place = place
        weakref.finalize(self, os.close, place.descriptor).atexit = False

    def read(self, out: Any, skip: int = 0) -> None:
        """Fills a contiguous buffer with the bytes from `skip` on."""
        os.preadv(self._place.descriptor, [out], self._place.offset + skip)

"""Finds the pages of library code that a job's layers run, so that a worker can map all of them at its start.

Otherwise a worker would grow by about 10 MiB with each new kind of layer that a layout gives it, weeks into a run.
"""

import ctypes
import mmap
import os
from collections.abc import Iterator, Set
from contextlib import suppress
from pathlib import Path

import numpy

BLOCK = 64 << 10  # Linux maps at least this many bytes of a file at a time.
Block = tuple[str, int]  # The name of a library's executable mapping, and a block's index in it.


def resident_code() -> frozenset[Block]:
    """The blocks of library code that this process has in memory."""
    blocks: set[Block] = set()
    with suppress(OSError), open("/proc/self/pagemap", "rb", buffering=0) as pages:
        for name, start, end in _code_mappings():
            entries = os.pread(pages.fileno(), 8 * (end - start) // mmap.PAGESIZE, 8 * start // mmap.PAGESIZE)
            present = numpy.flatnonzero(numpy.frombuffer(entries, numpy.int64) < 0)  # Bit 63: present.
            blocks.update((name, number) for number in set((present * mmap.PAGESIZE // BLOCK).tolist()))
    return frozenset(blocks)


def map_code(blocks: Set[Block]) -> None:
    """Reads one byte of each block, which maps it."""
    for name, start, end in _code_mappings():
        for number, address in enumerate(range(start, end, BLOCK)):
            if (name, number) in blocks:
                ctypes.string_at(address, 1)


def _code_mappings() -> Iterator[tuple[str, int, int]]:
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        addresses, permissions, offset, _, inode, *path = line.split()
        if permissions == "r-xp" and inode != "0":
            start, end = (int(address, 16) for address in addresses.split("-"))
            yield f"{' '.join(path)}+{offset}", start, end

"""The machine code that a job's layers run. A worker maps all of it at its start.

Otherwise it would gain some 10 MiB with each new kind of layer that a layout gave it, weeks into a run.
"""

import ctypes
import mmap
import os
from collections.abc import Iterator, Set
from contextlib import suppress
from pathlib import Path

import numpy

BLOCK = 64 << 10
"""Linux maps at least this much of a file at a time."""
Block = tuple[str, int]
"""A library's stretch of code, and a block's number in it."""


def resident_code() -> frozenset[Block]:
    blocks: set[Block] = set()
    with suppress(OSError), open("/proc/self/pagemap", "rb", buffering=0) as pages:
        for name, start, end in _stretches():
            entries = os.pread(pages.fileno(), 8 * (end - start) // mmap.PAGESIZE, 8 * start // mmap.PAGESIZE)
            present = numpy.flatnonzero(numpy.frombuffer(entries, numpy.int64) < 0)  # The top bit.
            blocks.update((name, number) for number in set((present * mmap.PAGESIZE // BLOCK).tolist()))
    return frozenset(blocks)


def map_code(blocks: Set[Block]) -> None:
    for name, start, end in _stretches():
        for number, address in enumerate(range(start, end, BLOCK)):
            if (name, number) in blocks:
                ctypes.string_at(address, 1)


def _stretches() -> Iterator[tuple[str, int, int]]:
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        addresses, rights, offset, _, inode, *_ = line.split()
        if rights == "r-xp" and inode != "0":
            start, end = (int(address, 16) for address in addresses.split("-"))
            yield f"{inode}+{offset}", start, end

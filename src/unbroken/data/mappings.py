"""The files that this process has mapped into memory, and which of their pages it has touched.

The kernel's page table has the answer: a page is in it only once it was touched. Each page that is found is taken out
again, so the next look shows only later touches. The page stays in the page cache, and a new touch maps it back.
"""

import bisect
import ctypes
import fcntl
import mmap
import os
import re
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy

_LIBC = ctypes.CDLL(None)
_PAGEMAP = "/proc/self/pagemap"
_PAGEMAP_SCAN, _SCAN_ARGUMENTS = 0xC0606610, struct.Struct("12Q")
"""The ioctl of Linux 6.7 that lists pages, and its `pm_scan_arg`."""
_PRESENT_FILE_PAGE = 0b1100
_REGIONS_PER_SCAN = 1024
_PRESENT_FILE_ENTRY = 0b101 << 61
"""The same two flags in an entry of /proc/self/pagemap."""
_ENTRIES_PER_READ = 1 << 20
_TABLE_BYTES = 2 << 20
"""What one page table covers. The kernel frees a table only if all of that is dropped, and a scan reads every table."""
_LARGEST_GAP = 4 << 20
"""Mappings that are no further apart are scanned with one call."""
_SMAPS_ENTRY = rb"(?m)^([0-9a-f]+)-.*\n(?:[A-Z].*\n)*?%s: +[1-9]"


class Mapping(NamedTuple):
    start: int
    end: int
    mode: str
    """As in /proc/self/maps, such as "r--s"."""
    offset: int
    """In the file, in bytes."""
    inode: int
    path: str
    opened_as: str = ""
    """The path that the data set has used, if that is known. It may be a symbolic link, and lead elsewhere later."""

    @property
    def name(self) -> str:
        return self.opened_as or self.path


def read_maps() -> set[bytes]:
    """The lines of /proc/self/maps that name a file."""
    return {line for line in Path("/proc/self/maps").read_bytes().split(b"\n") if b"/" in line}


def parse_maps(lines: Iterable[bytes]) -> list[Mapping]:
    """In the order in which they were most likely made. Libraries and files without a name are left out."""
    found = []
    for line in lines:
        addresses, mode, offset, _, inode, path = os.fsdecode(line).split(maxsplit=5)
        start, end = (int(address, 16) for address in addresses.split("-"))
        found.append(Mapping(start, end, mode, int(offset, 16), int(inode), path))
    libraries = {mapping.path for mapping in found if "x" in mapping.mode}
    named = (one for one in found if one.path.startswith("/") and not one.path.endswith(" (deleted)"))
    return sorted((one for one in named if one.path not in libraries), reverse=True)


def starts_of_mappings_with(figure: bytes) -> set[int]:
    """Those for which this figure of /proc/self/smaps, such as b"Rss", is not 0."""
    return {int(start, 16) for start in re.findall(_SMAPS_ENTRY % figure, Path("/proc/self/smaps").read_bytes())}


class MappingTable:
    def __init__(self, mappings: Iterable[Mapping]) -> None:
        self.mappings = sorted(mappings)
        self._ends = [mapping.end for mapping in self.mappings]
        self._spans: list[tuple[int, int]] = []
        for mapping in self.mappings:
            is_near = self._spans and mapping.start - self._spans[-1][1] <= _LARGEST_GAP
            self._spans.append((self._spans.pop()[0] if is_near else mapping.start, mapping.end))

    def overlapping(self, start: int, end: int) -> Iterator[Mapping]:
        for position in range(bisect.bisect_right(self._ends, start), len(self.mappings)):
            if self.mappings[position].start >= end:
                return
            yield self.mappings[position]

    def take_touched(self) -> list[tuple[Mapping, int, int]]:
        """What has been touched since the last call: each mapping, with a first and a last byte of its file."""
        if not (self.mappings and os.access(_PAGEMAP, os.R_OK)):  # A sandbox may hide it, and then all pages count.
            return [(one, one.offset, one.offset + one.end - one.start - 1) for one in self.mappings]
        with open(_PAGEMAP, "rb", buffering=0) as pagemap:
            try:
                ranges = [found for span in self._spans for found in _scan(pagemap.fileno(), *span)]
            except OSError:  # Before Linux 6.7.
                resident = starts_of_mappings_with(b"Rss")
                used = (mapping for mapping in self.mappings if mapping.start in resident)
                ranges = [found for mapping in used for found in _read_entries(pagemap.fileno(), mapping)]
        touched = []
        for start, end in ranges:
            for mapping in self.overlapping(start, end):
                first, stop = max(start, mapping.start), min(end, mapping.end)
                _unmap_pages(mapping, first, stop)
                shift = mapping.offset - mapping.start
                touched.append((mapping, first + shift, stop - 1 + shift))
        return touched


def _scan(pagemap: int, start: int, end: int) -> Iterator[tuple[int, int]]:
    """The ranges of addresses in which pages of files are present."""
    regions = numpy.empty((_REGIONS_PER_SCAN, 3), numpy.uint64)
    while start < end:
        header = _SCAN_ARGUMENTS.size, 0, start, end, 0, regions.ctypes.data, len(regions), 0
        arguments = bytearray(_SCAN_ARGUMENTS.pack(*header, 0, _PRESENT_FILE_PAGE, 0, _PRESENT_FILE_PAGE))
        count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, arguments)
        yield from ((first, stop) for first, stop, _ in regions[:count].tolist())
        start = int(regions[count - 1, 1]) if count == len(regions) else end


def _read_entries(pagemap: int, mapping: Mapping) -> Iterator[tuple[int, int]]:
    """Like `_scan`, but it reads 8 bytes for every page of the mapping."""
    end = mapping.end // mmap.PAGESIZE
    for first in range(mapping.start // mmap.PAGESIZE, end, _ENTRIES_PER_READ):
        entries = numpy.frombuffer(os.pread(pagemap, 8 * min(_ENTRIES_PER_READ, end - first), 8 * first), numpy.uint64)
        present = entries & _PRESENT_FILE_ENTRY == _PRESENT_FILE_ENTRY
        edges = (numpy.flatnonzero(numpy.diff(present, prepend=False, append=False)) + first) * mmap.PAGESIZE
        yield from zip(edges[::2].tolist(), edges[1::2].tolist(), strict=True)


def _unmap_pages(mapping: Mapping, start: int, end: int) -> None:
    """The mapping may have ended unnoticed, and other memory at its addresses must not be dropped."""
    try:
        if not os.readlink(f"/proc/self/map_files/{mapping.start:x}-{mapping.end:x}").startswith(mapping.path):
            return
    except OSError:
        return
    if mapping.mode != "rw-p":  # Otherwise the neighbouring pages may hold this process's own changes.
        start, end = max(start - start % _TABLE_BYTES, mapping.start), min(end + -end % _TABLE_BYTES, mapping.end)
    _LIBC.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)

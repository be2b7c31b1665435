"""Tells by the files' times that `dcp.save` has died while it wrote over an earlier save. The folder has no checksum.

A save writes each rank's file in place, and the metadata last. So after such a crash some files are newer than the
metadata, and some are not. A copy can look like that too, but its files are new, and follow each other closely.
"""

import ctypes
import os
import struct
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from unbroken.agent.init_from.dcp.folder import METADATA

_PAUSE_SECONDS, _SLOWEST_BYTES_A_SECOND = 5.0, 5e6
"""Of a copy."""
_AT_FDCWD, _STATX_BTIME, _STATX_BYTES, _BTIME_OFFSET = -100, 0x800, 256, 80


def file_of_a_later_save(directory: str, files: Collection[str]) -> str:
    """One of the data `files`, or "" if all seem to be of one save."""
    statuses: dict[str, os.stat_result] = {}
    for name in {*files, METADATA}:
        with suppress(OSError):  # A read reports a file that is missing.
            statuses[name] = Path(directory, name).stat()
    if not (metadata := statuses.pop(METADATA, None)):
        return ""
    newer = [name for name in statuses if statuses[name].st_mtime_ns > metadata.st_mtime_ns]
    if len(newer) == len(statuses):
        return ""
    copying_seconds = _PAUSE_SECONDS + sum(statuses[name].st_size for name in newer) / _SLOWEST_BYTES_A_SECOND
    for name in sorted(newer):
        was_written_over = 0 < _birth_ns(Path(directory, name)) < metadata.st_mtime_ns
        if was_written_over or statuses[name].st_mtime > metadata.st_mtime + copying_seconds:
            return name
    return ""


def _birth_ns(path: Path) -> int:
    """0 on a file system that does not record it. `os.stat` lacks it on Linux."""
    status = ctypes.create_string_buffer(_STATX_BYTES)
    ctypes.CDLL(None).statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, status)
    (mask,), (seconds, nanoseconds) = struct.unpack_from("I", status), struct.unpack_from("qI", status, _BTIME_OFFSET)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0

"""Files that live only in memory, which processes share by their descriptors."""

import ctypes
import os

_LIBC = ctypes.CDLL(None, use_errno=True)
_MFD_CLOEXEC = 1


def create_memory_file(name: str) -> int:
    """Returns the descriptor of a new, empty file. Its `name` shows only in /proc.

    This is `os.memfd_create`, which a Python lacks if it was built against an old C library, as conda-forge's are.
    """
    descriptor: int = _LIBC.memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor

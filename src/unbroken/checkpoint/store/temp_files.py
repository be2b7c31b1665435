"""The directory store's unfinished writes. They share one hidden folder, so that leftovers are easy to find."""

import fcntl
import os
import re
import secrets
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from unbroken.checkpoint.store.base import Data, in_pieces

FOLDER = ".drafts"
_NAME = re.compile(r"[0-9a-f]{24}@")
# Some shared file systems keep locks local to a machine, so another host's file is removed only at this age.
_FOREIGN_SECONDS = 600


@contextmanager
def write(folder: int, data: Data) -> Iterator[str]:
    """Writes and syncs `data` in the open `folder`, and yields the file's name. The name is unlinked afterwards."""
    name = f"{secrets.token_hex(12)}@{socket.gethostname()}"
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=folder)
    try:
        with open(descriptor, "wb") as file:
            # The lock dies with its holder, which is how `sweep` tells a killed writer from a slow one.
            with suppress(OSError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            file.writelines(in_pieces(data))
            file.flush()
            os.fsync(file)
            yield name
    finally:
        with suppress(OSError):
            os.unlink(name, dir_fd=folder)


def sweep(folder: int) -> None:
    """Removes the files of dead writers. A live writer that loses its file writes it again."""
    for name in filter(_NAME.match, os.listdir(folder)):
        with suppress(OSError):
            _remove_if_abandoned(folder, name)


def _remove_if_abandoned(folder: int, name: str) -> None:
    descriptor = os.open(name, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=folder)
    try:
        status = os.fstat(descriptor)
        # An empty file may be one that its writer is about to lock.
        lock_is_reliable = name.endswith(f"@{socket.gethostname()}") and status.st_size > 0
        if lock_is_reliable or time.time() - status.st_mtime > _FOREIGN_SECONDS:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            os.unlink(name, dir_fd=folder)
    finally:
        os.close(descriptor)

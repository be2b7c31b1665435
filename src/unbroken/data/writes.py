"""Notes the files that the job writes during the preflight. Later processes would only read such a cache, like data."""

import fcntl
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from unbroken.data.names import printable

_WRITING = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
"""O_RDWR is not among them, since `numpy.memmap` opens a file that way by default."""


def path_in(event: str, arguments: tuple[Any, ...]) -> tuple[str, bool] | None:
    """The file of an audit event, and whether it is being written."""
    if event not in ("open", "os.rename") or isinstance(given := arguments[event == "os.rename"], int):
        return None
    return os.path.abspath(os.fsdecode(given)), event == "os.rename" or bool(arguments[2] & _WRITING)


@contextmanager
def noting_writes() -> Iterator[set[str]]:
    """On exit, the set gets the files that this process and its forks have written, and that are still there."""
    written = set[str]()
    with open(os.memfd_create("unbroken-writes"), "r+b", buffering=0) as log:
        fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if not log.closed and (found := path_in(event, arguments)) and found[1]:
                with suppress(OSError):
                    log.write(os.fsencode(found[0]) + b"\0")

        sys.addaudithook(hook)
        yield written
        log.seek(0)
        paths = filter(os.path.isfile, map(os.fsdecode, set(log.readall().split(b"\0"))))
        written.update(printable(form) for path in paths for form in (path, os.path.realpath(path)))

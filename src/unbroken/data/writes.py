"""Notes the files that the job writes during the preflight. Later processes would only read such a cache, like data."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from unbroken.data.audit import listening, path_in
from unbroken.data.names import printable
from unbroken.memory_files import create_memory_file


@contextmanager
def noting_writes() -> Iterator[set[str]]:
    """On exit, the set gets the files that this process and its forks have written, and that are still there."""
    written = set[str]()
    with open(create_memory_file("unbroken-writes"), "r+b", buffering=0) as log:
        fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)

        def hook(event: str, arguments: tuple[Any, ...]) -> None:
            if (found := path_in(event, arguments)) and found[1]:
                with suppress(OSError):
                    log.write(os.fsencode(found[0]) + b"\0")

        with listening(hook):
            yield written
        log.seek(0)
        paths = filter(os.path.isfile, map(os.fsdecode, set(log.readall().split(b"\0"))))
        written.update(printable(form) for path in paths for form in (path, os.path.realpath(path)))

"""Tells whether loads get bytes that no pin accounts for: from a server, another process, a cache or a hidden file.

Pins and unchanged code vouch for any other data set. For such a one, a start must load the recorded steps again.
"""

import os
import re
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from unbroken.data import helper_process
from unbroken.data.audit import PART_READ, TO_OTHER_PROCESSES, listening, path_in

_CODE_OR_KERNEL = re.compile(r"/(proc|sys|dev(?!/shm/))/|.*\.pyc?$|.*(/__pycache__|\.dist-info)/")


class UnpinnedReads:
    def __init__(self, own_connections: Collection[str]) -> None:
        """`own_connections` are the `connections` from before the job was loaded."""
        self._own_connections = own_connections
        self._opened: list[str] = []
        self._asks_others = self._reads_without_opening = False

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Goes around the calls of the data set and of `collate`."""
        files, before = len(self._opened), _bytes_read()
        with listening(self._on_audit_event):
            yield
        self._reads_without_opening |= _bytes_read()[0] > sum(before) and len(self._opened) == files

    def any_beside(self, whole: Collection[str], mapped: Collection[str]) -> bool:
        """The arguments are the paths of the pinned files. Reads may be from any that is pinned `whole`."""
        if self._asks_others or not connections() <= set(self._own_connections):
            return True
        others = {path for path in self._opened if not _CODE_OR_KERNEL.match(path)}.difference(whole, mapped)
        return any(map(os.path.isfile, others)) or (self._reads_without_opening and not whole)

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        self._asks_others |= event in TO_OTHER_PROCESSES
        if event == PART_READ:
            self._opened.append(arguments[0])
        elif (found := path_in(event, arguments)) and not found[1]:
            self._opened.append(found[0])


def connections() -> set[str]:
    """The sockets that this process has open, but for those of `TokenShards`, which pins what it reads on S3."""
    links = set[str]()
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            links.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return {link for link in links if link.startswith("socket:")} - helper_process.sockets


def _bytes_read() -> tuple[int, int]:
    """What this process has read from files and pipes, and what this very call adds to that."""
    with suppress(OSError):  # A kernel may be built without these counts.
        text = Path("/proc/self/io").read_bytes()
        return int(text.split()[1]), len(text)
    return 0, 0

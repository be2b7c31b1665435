"""Tells whether loads get bytes that no file's pin accounts for, and refuses those that come from outside the job.

A server, another program or a file that cannot be found may give anything in the next epoch. A second load cannot vouch
for them: `collate` may do the fetching, and an example may depend on the step or on a draw. So `Job.unpinned` must
declare them. A cache, or a pool of the job's own processes, only gets its examples pinned: see example_pins.py.
"""

import ctypes
import inspect
import math
import os
import re
import socket
import sys
import threading
import traceback
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

from unbroken.data import helper_process
from unbroken.data.audit import PART_READ, TO_OTHER_PROCESSES, listening, path_in
from unbroken.data.hashing import regular_status
from unbroken.errors import Refused
from unbroken.job import EXAMPLES, Job, way_on
from unbroken.own_modules import is_own_module

_CODE_OR_KERNEL = re.compile(r"/(proc|sys|dev(?!/shm/))/|.*\.pyc?$|.*(/__pycache__|\.dist-info)/")
_PROGRAMS = TO_OTHER_PROCESSES - {"socket.connect", "os.fork"}
_FETCH_NO_DATA = {"importlib", "logging", "tensorboard", "wandb"}
_SEEN_IN_LOADS = 2
"""A library may read something once, and another thread at any time. Data is read load after load."""
_REREADS, _BUFFER_BYTES = 4, 32 << 10
"""A reader that seeks may read this many times its file's size, and this much more."""
_TCP_INFO_BYTES, _BYTES_RECEIVED = 136, slice(128, 136)
_LOOK_SECONDS = 0.0002
_LIBC = ctypes.CDLL(None)
SERVER = "a server"


class Unpinnable(Refused):
    def __init__(self, job: Job, source: str) -> None:
        remedy = "Copy the data to files" if source == SERVER else "Name the files in `data_files`"
        super().__init__(
            f"The data cannot be pinned, since the data set or `collate` reads from {source}, so an edit could go "
            f"unnoticed. {remedy}. Or, if you make sure that the data never changes, "
            f"{way_on('unpinned', [*job.unpinned, EXAMPLES])}."
        )


def is_request_for_data(event: str, arguments: tuple[Any, ...]) -> bool:
    """Whether an audit event during a load is a connection or a program that the job's code has asked for."""
    if event not in _PROGRAMS and not (event == "socket.connect" and arguments[0].type == socket.SOCK_STREAM):
        return False
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        module = str(frame.f_globals.get("__name__"))
        is_plumbing = module in (helper_process.__name__, "multiprocessing.connection", "multiprocessing.forkserver")
        if is_plumbing or module.partition(".")[0] in _FETCH_NO_DATA:
            return False
        if is_own_module(module) and not module.startswith("unbroken."):
            break
    return True


class UnpinnedReads:
    """Watches the trial loads of a starting host."""

    def __init__(self, own_connections: Collection[str]) -> None:
        """`own_connections` are the `connections` from before the job was loaded."""
        self._own_connections = own_connections
        self._opened: list[str] = []
        self._asks_others = self._reads_without_opening = self._runs_programs = False
        self._served_loads = self._program_loads = self._loads_without_files = self._loads_beyond_their_files = 0

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Goes around the calls of the data set and of `collate`."""
        with self._watching_connections(), listening(self._on_audit_event), _counting() as counts:
            files = len(self._opened)  # The counting has opened its own.
            yield
        opened, read, written = self._opened[files:], counts.read, counts.written
        self._reads_without_opening |= counts.read_by_any_thread > 0 and not opened
        self._program_loads += self._runs_programs and read > 0
        self._runs_programs = False
        if not written:  # Otherwise it talks to a process of the job's, or fills a cache in C.
            self._loads_without_files += read > 0 and not opened
            self._loads_beyond_their_files += read > sum(map(_most_bytes_from, opened))

    def refuse_if_outside(self, job: Job, opens_files: bool, has_files_for_c: bool) -> None:
        """`has_files_for_c` says that some pinned files are held open, or are known to be read in C."""
        if EXAMPLES in job.unpinned:
            return
        if self._served_loads >= _SEEN_IN_LOADS:
            raise Unpinnable(job, SERVER)
        if self._program_loads >= _SEEN_IN_LOADS and not (has_files_for_c or job.unpinned_files):
            raise Unpinnable(job, "another program")
        hidden = self._loads_beyond_their_files - opens_files * self._loads_without_files
        if hidden >= _SEEN_IN_LOADS and not (has_files_for_c or job.unpinned_files or self._asks_others):
            raise Unpinnable(job, "files that cannot be found, as a library in C opens them")

    def any_beside(self, whole: Collection[str], mapped: Collection[str]) -> bool:
        """The arguments are the paths of the pinned files. Reads may be from any that is pinned `whole`."""
        if self._asks_others or not connections() <= set(self._own_connections):
            return True
        others = {path for path in self._opened if not _CODE_OR_KERNEL.match(path)}.difference(whole, mapped)
        return any(map(os.path.isfile, others)) or (self._reads_without_opening and not whole)

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        self._asks_others |= event in TO_OTHER_PROCESSES
        self._runs_programs |= event in _PROGRAMS and is_request_for_data(event, arguments)
        if event == PART_READ:
            self._opened.append(arguments[0])
        elif (found := path_in(event, arguments)) and not found[1]:
            self._opened.append(found[0])

    @contextmanager
    def _watching_connections(self) -> Iterator[None]:
        """A client in C tells Python nothing, and may close each connection at once. So a thread looks meanwhile."""
        before, has_ended = self._bytes_received(), threading.Event()

        def sees_a_new_one() -> bool:
            while not has_ended.wait(_LOOK_SECONDS):
                if self._bytes_received().keys() - before.keys():
                    return True
            return False

        with ThreadPoolExecutor(1) as thread:
            has_seen = thread.submit(sees_a_new_one)
            try:
                yield
            finally:
                has_ended.set()
        self._served_loads += has_seen.result() or not self._bytes_received().items() <= before.items()

    def _bytes_received(self) -> dict[str, int]:
        """For each of the job's TCP connections."""
        received = {}
        for link, descriptor in _sockets().items():
            info, size = ctypes.create_string_buffer(_TCP_INFO_BYTES), ctypes.c_int(_TCP_INFO_BYTES)
            is_tcp = not _LIBC.getsockopt(descriptor, socket.IPPROTO_TCP, socket.TCP_INFO, info, ctypes.byref(size))
            if is_tcp and link not in self._own_connections:
                received[link] = int.from_bytes(info.raw[_BYTES_RECEIVED], sys.byteorder)
        return received


def connections() -> set[str]:
    """The sockets that this process has open, but for those of `TokenShards`, which pins what it reads on S3."""
    return _sockets().keys() - helper_process.sockets


def _sockets() -> dict[str, int]:
    """By the name that `/proc` gives each, its descriptor."""
    links = {}
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            links[os.readlink(f"/proc/self/fd/{descriptor}")] = int(descriptor)
    return {link: descriptor for link, descriptor in links.items() if link.startswith("socket:")}


def _most_bytes_from(path: str) -> float:
    status = None if _CODE_OR_KERNEL.match(path) else regular_status(path)
    return _REREADS * status.st_size + _BUFFER_BYTES if status else math.inf


@dataclass
class _Counts:
    """Bytes from and to files and pipes. The first two are this thread's."""

    read: int = 0
    written: int = 0
    read_by_any_thread: int = 0


@contextmanager
def _counting() -> Iterator[_Counts]:
    """The result is whole on exit. A kernel may be built without these counts, which then stay 0.

    It opens no file meanwhile, since a preloaded library may read something of its own at each `open`.
    """
    counts = _Counts()
    if not os.path.exists("/proc/self/io"):
        yield counts
        return
    with open("/proc/self/io", "rb", 0) as process, open("/proc/thread-self/io", "rb", 0) as thread:
        before = [os.pread(file.fileno(), 4096, 0) for file in (process, thread)]
        yield counts
        after = [os.pread(file.fileno(), 4096, 0) for file in (thread, process)]
    counts.read = int(after[0].split()[1]) - int(before[1].split()[1]) - len(before[1])
    counts.written = int(after[0].split()[3]) - int(before[1].split()[3])
    own = sum(map(len, (*before, after[0])))
    counts.read_by_any_thread = int(after[1].split()[1]) - int(before[0].split()[1]) - own

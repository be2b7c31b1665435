"""Refuses data that comes from a server, or that `collate` gets from another program or from hidden files.

Those may give anything in the next epoch. The pins of the examples cannot vouch for it, since `collate` may do the
fetching, and a draw may choose what is fetched. So `Job.unpinned` must declare it.
"""

import ctypes
import inspect
import os
import re
import socket
import sys
import threading
import traceback
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

from unbroken.data import helper_process
from unbroken.data.audit import TO_OTHER_PROCESSES, listening, path_in
from unbroken.data.collate_reads import CollateReads
from unbroken.errors import Refused
from unbroken.job import EXAMPLES, Job, way_on
from unbroken.numerics.reading import current_reading
from unbroken.own_modules import is_own_module

_CODE_OR_KERNEL = re.compile(r"/(proc|sys|dev(?!/shm/))/|.*\.pyc?$|.*(/__pycache__|\.dist-info)/")
_PROGRAMS = TO_OTHER_PROCESSES - {"socket.connect", "os.fork"}
_FETCH_NO_DATA = {"importlib", "logging", "tensorboard", "wandb"}
_SEEN_IN_LOADS = 2
"""A library may read something once, and another thread at any time. Data is read load after load."""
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
        self._asks_others = self._collate_runs_a_program = False
        self._served_loads = self._program_loads = 0
        self.of_collate = CollateReads()

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Goes around the calls of the data set and of `collate`."""
        with self._watching_connections(), listening(self._on_audit_event), self.of_collate.loading():
            yield
        self._program_loads += self._collate_runs_a_program
        self._collate_runs_a_program = False

    def refuse_if_outside(self, job: Job, has_files_for_c: bool) -> None:
        """`has_files_for_c` says that some pinned files are held open, or are known to be read in C."""
        if EXAMPLES in job.unpinned:
            return
        if self._served_loads >= _SEEN_IN_LOADS:
            raise Unpinnable(job, SERVER)
        if self._program_loads >= _SEEN_IN_LOADS and not (has_files_for_c or job.unpinned_files):
            raise Unpinnable(job, "another program")
        is_hidden = self.of_collate.unexplained_loads >= _SEEN_IN_LOADS and not self._asks_others
        if is_hidden and job.collate and not (has_files_for_c or job.unpinned_files):
            raise Unpinnable(job, "files that cannot be found, as a library in C opens them")

    def any_beside(self, pinned: Collection[str]) -> bool:
        """Whether the loads were seen to read anything but these files. A resume then loads more of the past again."""
        if self._asks_others or not connections() <= set(self._own_connections):
            return True
        others = {path for path in self._opened if not _CODE_OR_KERNEL.match(path)}.difference(pinned)
        return any(map(os.path.isfile, others))

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        self._asks_others |= event in TO_OTHER_PROCESSES
        if event == "subprocess.Popen" and current_reading() is None:
            self._collate_runs_a_program |= is_request_for_data(event, arguments)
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

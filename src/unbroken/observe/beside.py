"""Runs the dashboard and the TensorBoard writer beside a host, at no cost to it.

Both work in processes of their own, at a low priority, and know the run only from its store. The host has a sleeping
thread for each.
"""

import importlib.util
import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from unbroken.errors import Refused, UnbrokenError
from unbroken.saves.record import read_status
from unbroken.saves.store import open_store

_NICE = 10
_FIRST_WAIT, _LONGEST_WAIT = 30.0, 600.0
"""Seconds between two TensorBoard files. The wait grows, so that weeks do not leave too many."""
_LAST_WRITE_SECONDS = 30.0


class _Helper:
    """One process at a time, started from a thread. It dies with that thread, and so with the host."""

    def __init__(self, tend: Callable[["_Helper"], None]) -> None:
        self.closed = threading.Event()
        self._starting = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        threading.Thread(target=tend, args=(self,), name="beside", daemon=True).start()

    def run(self, module: str, *words: str, nice: int = _NICE, keep: tuple[int, ...] = ()) -> None:
        with suppress(OSError):  # Out of memory or of processes. Training has more need of them.
            with self._starting:
                if self.closed.is_set():
                    return
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", module, str(os.getpid()), *words],
                    env={name: value for name, value in os.environ.items() if name != "UNBROKEN_TOKEN"},
                    pass_fds=keep,
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    process_group=0,  # Ctrl-C is for the host.
                )
                with suppress(OSError):
                    os.setpriority(os.PRIO_PROCESS, self._process.pid, os.nice(0) + nice)
            self._process.wait()

    def close(self) -> None:
        with self._starting:
            self.closed.set()
        if self._process:
            self._process.kill()
            with suppress(subprocess.TimeoutExpired):  # It may be stuck in a dead mount.
                self._process.wait(_LAST_WRITE_SECONDS)


@contextmanager
def serve_on_demand(listener: socket.socket, directory: str) -> Iterator[None]:
    """The server starts when someone connects, and ends when nobody has for a while."""
    descriptor = listener.fileno()

    def tend(helper: _Helper) -> None:
        visitors = select.poll()
        visitors.register(descriptor, select.POLLIN)
        while not helper.closed.wait(1) and visitors.poll():
            helper.run("unbroken.observe.dashboard.server", directory, str(descriptor), keep=(descriptor,))

    helper = _Helper(tend)
    try:
        yield
    finally:
        helper.close()


def require_tensorboard() -> None:
    if importlib.util.find_spec("tensorboard") is None:
        raise Refused(
            "TensorBoard files need an extra that is not installed: run `pip install 'unbroken[tensorboard]'`."
        )


@contextmanager
def keep_tensorboard(directory: str) -> Iterator[None]:
    """The host that has the coordinator writes. It does no harm if others do too."""
    require_tensorboard()
    began = time.monotonic()

    def write(helper: _Helper, nice: int = 0) -> None:
        with suppress(UnbrokenError):
            if (status := read_status(open_store(directory))) and status.host == socket.gethostname():
                helper.run("unbroken.observe.tensorboard", directory, nice=nice)

    def tend(helper: _Helper) -> None:
        while not helper.closed.wait(min(_FIRST_WAIT + (time.monotonic() - began) / 20, _LONGEST_WAIT)):
            write(helper, _NICE)

    def finish(helper: _Helper) -> None:
        write(helper)
        helper.closed.set()

    helper = _Helper(tend)
    try:
        yield
    except UnbrokenError as error:
        if not isinstance(error, Refused):  # The steps before a failure are the ones that people look at.
            _see_through(finish)
        raise
    else:
        _see_through(finish)
    finally:
        helper.close()


def _see_through(work: Callable[[_Helper], None]) -> None:
    helper = _Helper(work)
    try:
        helper.closed.wait(_LAST_WRITE_SECONDS)
    finally:
        helper.close()

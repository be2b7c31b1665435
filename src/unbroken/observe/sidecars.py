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
from contextlib import closing, contextmanager, suppress

from unbroken.errors import Refused, UnbrokenError
from unbroken.events import Event, LaidOut
from unbroken.saves.record import read_status
from unbroken.saves.store import open_store

Show = Callable[[Event], None]

_SERVER, _WRITER = "unbroken.observe.dashboard.server", "unbroken.observe.tensorboard"
_NICE = 10
_SECRETS = ("UNBROKEN_TOKEN", "ETCDCTL_")
_FIRST_WAIT, _LONGEST_WAIT = 30.0, 600.0
"""Seconds between two TensorBoard files. The wait grows, so that weeks do not leave too many."""
_LAST_WRITE_SECONDS = 30.0
_LAST_LOOK_SECONDS = 3.5
"""How long the server outlives the run, so that an open page learns how it ended."""


class _Sidecar:
    """One process at a time, started from a thread. It dies with that thread, and so with the host."""

    def __init__(self, tend: Callable[["_Sidecar"], None]) -> None:
        """`tend` is the thread's body. It calls `run` whenever the process is needed."""
        self.closed = threading.Event()
        self._starting = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        self.thread = threading.Thread(target=tend, args=(self,), name="sidecar", daemon=True)
        self.thread.start()

    @property
    def busy(self) -> bool:
        return self._process is not None and self._process.returncode is None

    def run(self, module: str, *words: str, nice: int = _NICE, keep: tuple[int, ...] = ()) -> None:
        with suppress(OSError):  # Out of memory or of processes. Training has more need of them.
            with self._starting:
                if self.closed.is_set():
                    return
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", module, str(os.getpid()), *words],
                    env={name: value for name, value in os.environ.items() if not name.startswith(_SECRETS)},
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

    def tend(sidecar: _Sidecar) -> None:
        visitors = select.poll()
        visitors.register(descriptor, select.POLLIN)
        while not sidecar.closed.wait(1) and visitors.poll():
            sidecar.run(_SERVER, directory, str(descriptor), keep=(descriptor,))

    with _running(tend, lambda sidecar: time.sleep(_LAST_LOOK_SECONDS if sidecar.busy else 0)):
        yield


def require_tensorboard() -> None:
    if importlib.util.find_spec("tensorboard") is None:
        raise Refused(
            "TensorBoard files need an extra that is not installed: run `pip install 'unbroken[tensorboard]'`."
        )


@contextmanager
def keep_tensorboard(directory: str, show: Show) -> Iterator[Show]:
    """Gives a `show` that notes where the coordinator is. Its host writes, and it does no harm if others do too."""
    require_tensorboard()
    began, here, ours = time.monotonic(), socket.gethostname(), False

    def note(event: Event) -> None:
        nonlocal ours
        ours = event.coordinator.host == here if isinstance(event, LaidOut) else ours
        show(event)

    def tend(sidecar: _Sidecar) -> None:
        while not sidecar.closed.wait(min(_FIRST_WAIT + (time.monotonic() - began) / 20, _LONGEST_WAIT)):
            if ours:
                sidecar.run(_WRITER, directory)

    def write_the_rest(sidecar: _Sidecar) -> None:
        with suppress(UnbrokenError):  # The last coordinator may have ended the run without a layout.
            if ours or ((status := read_status(open_store(directory))) and status.host == here):
                sidecar.run(_WRITER, directory, nice=0)

    def finish(_: _Sidecar) -> None:
        with closing(_Sidecar(write_the_rest)) as last:
            last.thread.join(_LAST_WRITE_SECONDS)

    with _running(tend, finish):
        yield note


@contextmanager
def _running(tend: Callable[[_Sidecar], None], finish: Callable[[_Sidecar], None]) -> Iterator[None]:
    """Runs `tend` in a thread. `finish` follows a run that ends or fails, but not a refusal or a forced stop."""
    with closing(_Sidecar(tend)) as sidecar:
        try:
            yield
        except UnbrokenError as error:
            if not isinstance(error, Refused):
                finish(sidecar)
            raise
        finish(sidecar)

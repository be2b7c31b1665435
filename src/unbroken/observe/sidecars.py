"""Runs the dashboard server and the writers for TensorBoard and Weights & Biases beside a host's agent.

All are separate low-priority processes that only read the run's store. The agent has one sleeping thread for each.
"""

import errno
import importlib.util
import os
import secrets
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from functools import partial

from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.system import REAL_SYSTEM
from unbroken.errors import Refused, UnbrokenError
from unbroken.events import Event, LaidOut

Show = Callable[[Event], None]

ROOT_VARIABLE = "UNBROKEN_DASHBOARD_ROOT"
"""Gives the dashboard's server its `root_path`. Any user could read that in a command line."""
_SERVER = "unbroken.observe.dashboard.server"
_TRACKERS = {"tensorboard": "TensorBoard", "wandb": "The client of Weights & Biases"}
"""By the name of the package, which is also that of our extra, of our command and of the module that writes to it."""
_NICE = 10
_SECRETS = ("UNBROKEN_TOKEN", "ETCDCTL_")  # Prefixes of environment variables that sidecars do not get.
_FIRST_WAIT, _LONGEST_WAIT = 30.0, 600.0  # Seconds between TensorBoard files. Grows, so long runs leave few files.
_LAST_WRITE_SECONDS = 30.0
_LINGER_SECONDS = 3.5  # How long the server outlives the run, so that an open page can show how the run ended.


@contextmanager
def sidecars(
    directory: str, dashboard: tuple[str, int] | None, tensorboard: bool, wandb_project: str | None, show: Show
) -> Iterator[tuple[Show, str | None]]:
    """Starts the requested sidecars. Yields the function to call with each event, and the dashboard's URL."""
    with ExitStack() as stack:
        url = None
        if dashboard:
            listener, root = stack.enter_context(listen(*dashboard)), root_path(dashboard[0])
            stack.enter_context(_serve_on_demand(listener, directory, root))
            url = url_of(listener, root)
        if tensorboard:
            show = stack.enter_context(_write_to("tensorboard", show, directory))
        if wandb_project:
            show = stack.enter_context(_write_to("wandb", show, directory, wandb_project))
        yield show, url


def root_path(host: str) -> str:
    """Unless the user has chosen an address, the dashboard's URL has a secret, which keeps other users out."""
    return "/" if host else f"/{secrets.token_hex(16)}/"


def listen(host: str, port: int) -> socket.socket:
    """Opens the dashboard's listening socket, by default on loopback."""
    host = host or "127.0.0.1"
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=socket.SOMAXCONN)
    except (OSError, UnicodeError) as error:
        if getattr(error, "errno", None) == errno.EADDRINUSE:
            raise Refused(f"Port {port} is in use: give --dashboard another port, or 0 for any free port.") from None
        raise Refused(f"Cannot listen on {host}:{port}: give --dashboard a local address and a port > 1023.") from None


def url_of(listener: socket.socket, root: str) -> str:
    host, port, *_ = listener.getsockname()
    host = socket.gethostname() if host in ("0.0.0.0", "::") else f"[{host}]" if ":" in host else host
    return f"http://{host}:{port}{root}"


class _Sidecar:
    """A thread that runs one child process at a time. The child dies with the thread, and so with the agent."""

    def __init__(self, loop: Callable[["_Sidecar"], None]) -> None:
        """`loop` is the thread's body. It calls `run` whenever the child process is needed."""
        self.closed = threading.Event()
        self._starting = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        self.thread = REAL_SYSTEM.start("sidecar", partial(loop, self))

    @property
    def busy(self) -> bool:
        return self._process is not None and self._process.returncode is None

    def run(self, module: str, *args: str, nice: int = _NICE, fds: tuple[int, ...] = (), root: str = "") -> None:
        environment = {name: value for name, value in os.environ.items() if not name.startswith(_SECRETS)}
        with suppress(OSError):  # The host is out of memory or processes. Training takes priority.
            with self._starting:
                if self.closed.is_set():
                    return
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", module, str(os.getpid()), *args],
                    env=environment | {ROOT_VARIABLE: root},
                    pass_fds=fds,
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    process_group=0,  # Ctrl-C should reach only the agent.
                )
                with suppress(OSError):
                    os.setpriority(os.PRIO_PROCESS, self._process.pid, os.nice(0) + nice)
            self._process.wait()

    def let_finish(self) -> bool:
        """Sends SIGTERM to a running child. Returns whether that made it complete its work."""
        with self._starting:
            self.closed.set()
        if self._process and self.busy:
            self._process.terminate()
            with suppress(subprocess.TimeoutExpired):
                return self._process.wait(_LAST_WRITE_SECONDS) == 0
        return False

    def close(self) -> None:
        with self._starting:
            self.closed.set()
        if self._process:
            self._process.kill()
            with suppress(subprocess.TimeoutExpired):  # The process may be stuck on an unresponsive mount.
                self._process.wait(_LAST_WRITE_SECONDS)


def _serve_on_demand(listener: socket.socket, directory: str, root: str) -> AbstractContextManager[None]:
    """Starts the server whenever a client connects. The server exits by itself when it has been idle for a while."""
    descriptor = listener.fileno()

    def loop(sidecar: _Sidecar) -> None:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        while not sidecar.closed.wait(1) and poller.poll():
            sidecar.run(_SERVER, directory, str(descriptor), fds=(descriptor,), root=root)

    return _running(loop, lambda sidecar: time.sleep(_LINGER_SECONDS if sidecar.busy else 0))


def require_tracker(tracker: str) -> None:
    found = importlib.util.find_spec(tracker)
    if found is None or found.origin is None:  # A folder of its logs is no package.
        raise Refused(f"{_TRACKERS[tracker]} is not installed: run `pip install 'unbroken[{tracker}]'`.")


@contextmanager
def _write_to(tracker: str, show: Show, directory: str, *arguments: str) -> Iterator[Show]:
    """Wraps `show` to track which host has the coordinator. That host runs the writer."""
    require_tracker(tracker)
    command = f"unbroken.observe.{tracker}", directory, *arguments
    began, hostname, is_writer = time.monotonic(), socket.gethostname(), False

    def track_and_show(event: Event) -> None:
        nonlocal is_writer
        is_writer = event.coordinator.host == hostname if isinstance(event, LaidOut) else is_writer
        show(event)

    def loop(sidecar: _Sidecar) -> None:
        while not sidecar.closed.wait(min(_FIRST_WAIT + (time.monotonic() - began) / 20, _LONGEST_WAIT)):
            if is_writer:
                sidecar.run(*command)

    def write_the_rest(sidecar: _Sidecar) -> None:
        with suppress(UnbrokenError):  # The last coordinator may have ended the run without a layout.
            if is_writer or ((status := read_status(open_store(directory))) and status.host == hostname):
                sidecar.run(*command, "last", nice=0)

    def finish(sidecar: _Sidecar) -> None:
        if sidecar.let_finish():
            return
        with closing(_Sidecar(write_the_rest)) as last:
            last.thread.join(_LAST_WRITE_SECONDS)
            if last.busy:
                print(f"unbroken: There was no time to write all steps. `unbroken {tracker}` does it.", file=sys.stderr)

    with _running(loop, finish):
        yield track_and_show


@contextmanager
def _running(loop: Callable[[_Sidecar], None], finish: Callable[[_Sidecar], None]) -> Iterator[None]:
    """Runs `loop` in a thread. Calls `finish` if the run ends or fails, but not after a refusal or a forced stop."""
    with closing(_Sidecar(loop)) as sidecar:
        try:
            yield
        except UnbrokenError as error:
            if not isinstance(error, Refused):
                finish(sidecar)
            raise
        finish(sidecar)

"""The operating system's threads: starting them, handing work to them, and raising their priority."""

import os
import queue
import signal
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from unbroken.errors import vital

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2)
"""Each asks a host to save and stop. Slurm scripts often announce the time limit with one of the last two."""
_URGENT = -13


class System:
    """Threads and clocks, as one object that the simulation can replace with its own."""

    Condition, Event = threading.Condition, threading.Event
    sleep, monotonic = staticmethod(time.sleep), staticmethod(time.monotonic)

    def start(self, name: str, work: Callable[[], object]) -> threading.Thread:
        """Starts a daemon thread. An exception in it ends the process, so that nothing waits for a dead thread.

        Work that the process can do without belongs in optional_work.py.
        """
        thread = threading.Thread(target=partial(vital, work), name=name, daemon=True)
        thread.start()
        return thread

    def show_bug(self, error: Exception) -> None:
        """For an error that the process survives."""
        with suppress(Exception):
            traceback.print_exception(error)


REAL_SYSTEM = System()


def do_nothing(*_: object) -> None:
    """A signal handler. Unlike SIG_IGN, it is not passed on to a program that this process starts."""


class Inbox:
    """Lets other threads hand work to a thread that waits in a poll."""

    def __init__(self) -> None:
        self.bell = os.eventfd(0)
        """A file descriptor to poll. It is readable while something has been posted."""
        self._posted: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()

    def post(self, action: Callable[[], None]) -> None:
        self._posted.put(action)
        os.eventfd_write(self.bell, 1)

    def run(self) -> None:
        """Runs what has been posted. Call it when `bell` is readable."""
        os.eventfd_read(self.bell)
        while not self._posted.empty():
            self._posted.get()()


def set_urgent(urgent: bool, thread: int = 0) -> None:
    """Sets a thread's priority, by default the caller's. Threads and processes that it starts inherit the priority.

    The threads that carry heartbeats and elections need little processor time, but on a host with more workers than
    cores they would wait long for it. Nothing changes without the permission, or if the user has chosen a priority.
    """
    old, new = (0, _URGENT) if urgent else (_URGENT, 0)
    with suppress(OSError):
        if os.getpriority(os.PRIO_PROCESS, thread) == old:
            os.setpriority(os.PRIO_PROCESS, thread, new)


def hurry_session() -> None:
    """For the first process of a new session. Linux may share the cores among sessions before it looks at threads."""
    set_urgent(True)
    with suppress(OSError):
        Path("/proc/self/autogroup").write_bytes(b"%d" % os.getpriority(os.PRIO_PROCESS, 0))


def hurry_sockets(links: threading.Thread) -> None:
    """Raises the priority of this thread, and of those that make the handshakes: `links` and ZeroMQ's."""
    set_urgent(True)
    set_urgent(True, links.native_id or 0)
    for task in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            if (task / "comm").read_text().startswith("ZMQbg/IO"):
                set_urgent(True, int(task.name))

"""Runs work that a process can do without, such as a copy to the disk or one request of several.

Whatever goes wrong with such work, it never ends the process, as an error in a thread of `System.start` does. A thread
cannot be killed, so to give up on work only sets a flag. The work must therefore keep its own files open.
"""

import errno
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar

from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.timings import Stopwatch
from unbroken.errors import UnbrokenError

T = TypeVar("T")

OUT_OF_FILES = (errno.EMFILE, errno.ENFILE)
_POLLS = 20
"""In each time limit. The `Stopwatch` takes a gap of more than two for a freeze."""
_WAKE_SECONDS = 60.0


class Late(TimeoutError):
    """The work has made no progress in time. It may still be running."""


class NoThread(OSError):
    def __init__(self) -> None:
        super().__init__(errno.EAGAIN, "It can't start new threads; check this host's limits on threads and memory.")


class Work(Future[T]):
    """The result or the error of work that `begin` has started."""

    def __init__(self, system: System) -> None:
        super().__init__()
        self._system, self._ended = system, system.Event()
        self.pieces, self._is_given_up = 0, False

    def progress(self) -> None:
        """The work calls this after each piece. It raises `Late` if nobody waits for the rest."""
        self.pieces += 1
        if self._is_given_up:
            raise Late("The work has been given up.")

    def give_up(self) -> None:
        self._is_given_up = True

    def outcome(self, patience: float | None = None) -> T:
        """Returns the work's result, or raises its error.

        After `patience` seconds without progress, it gives the work up and raises `Late`. Only time in which this
        process has run counts, so a freeze is not held against the work.
        """
        while not self.done():
            if patience is None:
                self._ended.wait(_WAKE_SECONDS)
            elif not wait_awake(partial(self._has_news, self.pieces), patience, self._system):
                self.give_up()
                raise Late(f"The work has made no progress for {patience:.1f} s.")
        return self.result()

    def run(self, unstarted: list[Callable[[Callable[[], None]], T]]) -> None:
        """The work comes in a list, so that its data is freed before the caller goes on."""
        outer = _running.set(self)
        try:
            self.set_result(unstarted.pop()(self.progress))
        except Exception as error:
            self.set_exception(error)
        finally:
            _running.reset(outer)
        self._ended.set()

    def _has_news(self, pieces: int, seconds: float) -> bool:
        return self._ended.wait(seconds) or self.pieces != pieces


_running: ContextVar[Work[Any] | None] = ContextVar("running", default=None)


def note_progress() -> None:
    """`Work.progress` of the work that this thread runs, if any. It is for code below an interface like `Store`."""
    if work := _running.get():
        work.progress()


def begin(
    name: str, work: Callable[[Callable[[], None]], T], system: System = REAL_SYSTEM, *, or_here: bool = False
) -> Work[T]:
    """Starts `work` on a thread, and passes it `Work.progress`. This never raises.

    If no thread can start, the work fails with `NoThread`. With `or_here`, it runs on the caller's thread instead.
    """
    begun, unstarted = Work[T](system), [work]
    try:
        system.start(name, partial(begun.run, unstarted))
    except (RuntimeError, MemoryError):
        if or_here:
            begun.run(unstarted)
        else:
            begun.set_exception(NoThread())
    return begun


def in_background(
    name: str, work: Callable[[], object], system: System = REAL_SYSTEM, *, or_here: bool = False
) -> bool:
    """Like `begin`, for work whose outcome nobody asks for. Returns False if it could not be started."""

    def run(_: object) -> None:
        with never_fatal(system):
            work()

    begun = begin(name, run, system, or_here=or_here)
    return not (begun.done() and isinstance(begun.exception(), NoThread))


def is_a_bug(error: Exception) -> bool:
    """Whether no fault of the host or the store explains it."""
    return not isinstance(error, OSError | MemoryError | UnbrokenError)


@contextmanager
def never_fatal(system: System = REAL_SYSTEM, on_error: Callable[[Exception], object] = repr) -> Iterator[None]:
    """For optional work on the caller's own thread. A bug is also shown."""
    try:
        yield
    except Exception as error:
        if is_a_bug(error):
            system.show_bug(error)
        on_error(error)


def wait_awake(wait: Callable[[float], object], seconds: float, system: System = REAL_SYSTEM) -> bool:
    """Calls `wait` with short timeouts until it is true. False once this process has run for `seconds`."""
    stopwatch = Stopwatch(seconds)
    while stopwatch.advance(system.monotonic()) < seconds:
        if wait(seconds / _POLLS):
            return True
    return False


class Pool:
    """Runs work on at most `threads` threads, which end when none is left. Without any, the caller does the work."""

    def __init__(self, name: str, threads: int) -> None:
        self._name, self._limit = name, threads
        self._lock, self._running = threading.Lock(), 0
        self._waiting: deque[tuple[Work[Any], list[Any]]] = deque()

    def submit(self, work: Callable[[], T]) -> Future[T]:
        """Work that is cancelled before its turn never runs."""
        begun = Work[T](REAL_SYSTEM)
        with self._lock:
            self._waiting.append((begun, [lambda _: work()]))
            needs_a_thread = self._running < self._limit
            self._running += needs_a_thread
        if needs_a_thread:
            in_background(self._name, self._run, or_here=True)
        return begun

    def _run(self) -> None:
        while True:
            with self._lock:
                if not self._waiting:
                    self._running -= 1
                    return
                begun, unstarted = self._waiting.popleft()
            if begun.set_running_or_notify_cancel():
                begun.run(unstarted)

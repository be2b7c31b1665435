"""Runs a command that calls the job's code in a child, since that code may end its process with any status."""

import math
import mmap
import os
import signal
import sys
import time
from collections.abc import Callable

from unbroken.comm.system import STOP_SIGNALS
from unbroken.errors import JobFailed

_ECHO_SECONDS = 1.0
"""Ctrl-C arrives twice, from the terminal and from the parent. Two interrupts within this time count as one."""


def watched(command: Callable[[], int]) -> int:
    """Returns the exit status, in both processes. It is 0 only if `command` has returned. Call it before any thread."""
    import psutil

    from unbroken.agent.processes.job_processes import kill_with_descendants
    from unbroken.agent.processes.linux import adopt_orphans, die_with_parent

    returned, parent = mmap.mmap(-1, 1), os.getpid()
    earlier = psutil.Process().children()  # A shell leaves its `>(tee log)` to the command.
    adopt_orphans()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If a launcher left it ignored, the child's status would be lost.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)  # Until each process has its handlers.
    if child := os.fork():
        for number in STOP_SIGNALS:
            signal.signal(number, lambda number, _: os.kill(child, number))
    else:
        die_with_parent(parent)
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, _Interrupts())
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    if not child:
        status = command()
        returned[0] = 1
        return status
    _reap_orphans_until(child)
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    kill_with_descendants(orphan for orphan in psutil.Process().children() if orphan not in earlier)
    if status == 0 and not returned[0]:
        raise JobFailed("The job's code ended the process with status 0 before the end. Remove its call of exit.")
    if status < 0 and -status not in STOP_SIGNALS:  # A shell says this only of its own children.
        print(f"unbroken: The job's process was ended by a signal: {signal.strsignal(-status)}.", file=sys.stderr)
    return status if status >= 0 else 128 - status


def _reap_orphans_until(child: int) -> None:
    """Returns when `child` has ended. It stays a zombie, so signals can still be passed on."""
    while (ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)) and ended.si_pid != child:
        os.waitpid(ended.si_pid, 0)


class _Interrupts:
    """The child's handler of SIGINT. A later Ctrl-C must count again, since the job's code may swallow the first."""

    def __init__(self) -> None:
        self._last = -math.inf

    def __call__(self, *_: object) -> None:
        if (now := time.monotonic()) - self._last > _ECHO_SECONDS:
            self._last = now
            raise KeyboardInterrupt

"""Runs a command that calls the job's code in a child, since that code may end its process with any status."""

import mmap
import os
import signal
from collections.abc import Callable

from unbroken.errors import JobFailed

_PASSED_ON = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def watched(command: Callable[[], int]) -> int:
    """Returns the exit status, in both processes. It is 0 only if `command` has returned. Call it before any thread."""
    import psutil

    from unbroken.agent.job_processes import kill_with_descendants
    from unbroken.agent.linux import adopt_orphans, die_with_parent

    returned, parent = mmap.mmap(-1, 1), os.getpid()
    earlier = psutil.Process().children()  # A shell leaves its `>(tee log)` to the command.
    adopt_orphans()
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, _PASSED_ON)  # Until each process has its handlers.
    if child := os.fork():
        for number in _PASSED_ON:
            signal.signal(number, lambda number, _: os.kill(child, number))
    else:
        die_with_parent(parent)
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, _interrupt_once)
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    if not child:
        status = command()
        returned[0] = 1
        return status
    os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)  # The child stays a zombie, so signals can still be passed on.
    signal.pthread_sigmask(signal.SIG_BLOCK, _PASSED_ON)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    kill_with_descendants(orphan for orphan in psutil.Process().children() if orphan not in earlier)
    if status == 0 and not returned[0]:
        raise JobFailed("The job's code ended the process with status 0 before the end. Remove its call of exit.")
    return status if status >= 0 else 128 - status


def _interrupt_once(*_: object) -> None:
    """Ctrl-C arrives twice: from the terminal, and from the parent."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    raise KeyboardInterrupt

"""What we ask of Linux so that no process is left behind, or short of descriptors."""

import ctypes
import os
import resource
import signal
import time

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


def die_with_parent(parent: int | None = None) -> None:
    """Have this process killed when the thread that started it ends. So start it from the main thread.

    Pass the parent's pid, read before the fork, to cover a parent that has died already.
    """
    expected = os.getppid() if parent is None else parent
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != expected:
        os.kill(os.getpid(), signal.SIGKILL)


def fork_for(adopter: int) -> bool:
    """Forks twice, so that the child becomes the `adopter`'s and outlives us. True in the child, and False here."""
    if middle := os.fork():
        if os.waitpid(middle, 0)[1] != 0:
            raise ChildProcessError("the second fork failed")
        return False
    middle = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == middle:
        time.sleep(0.0005)
    die_with_parent(adopter)
    return True


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent dies, so that we can wait for it."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def allow_many_descriptors() -> None:
    """For us and all that we start. Each connection takes one, a stranger's too, and the usual limit is 1,024."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def _prctl(option: int, value: int) -> None:
    arguments = [ctypes.c_ulong(argument) for argument in (value, 0, 0, 0)]
    if ctypes.CDLL(None, use_errno=True).prctl(option, *arguments) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

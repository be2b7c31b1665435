"""Linux-specific helpers, mainly to ensure that no process outlives its agent."""

import ctypes
import os
import resource
import signal
import time

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


def die_with_parent(parent: int) -> None:
    """Has this process killed when the thread that started it ends, so start it from the main thread.

    `parent` is the parent's pid, read before the fork, which covers a parent that has already died.
    """
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent:
        os.kill(os.getpid(), signal.SIGKILL)


def outlive_parent() -> None:
    """Undoes `die_with_parent`. The parent's end then only wakes this process, if it is stopped."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGCONT, 0, 0, 0)


def fork_for(adopter: int) -> bool:
    """Forks twice, so that `adopter` becomes the new process's parent. Returns True in the new process."""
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
    """Makes this process the parent of any orphaned descendant, so that it can wait for that descendant."""
    _call_libc("prctl", _PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def allow_many_descriptors() -> None:
    """Raises the limit on open files, usually 1,024. Every connection takes one, even an unauthenticated one."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def read_whole(descriptor: int) -> bytes:
    """Reads a whole file, whatever the offset that other processes share."""
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0)


def enter_namespaces(holder: int) -> None:
    """Moves this process into the network and host name namespaces of the process `holder`."""
    for kind in ("net", "uts"):
        with open(f"/proc/{holder}/ns/{kind}") as namespace:
            _call_libc("setns", namespace.fileno(), 0)


def _call_libc(function: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[function](*map(ctypes.c_ulong, arguments)) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

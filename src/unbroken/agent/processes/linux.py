"""Linux-specific helpers, mainly to ensure that no process outlives its agent."""

import ctypes
import errno
import mmap
import os
import resource
import signal
import struct
import time
from collections.abc import Iterable, Mapping

_PR_SET_PDEATHSIG = 1
_PR_SET_SECCOMP = 22
_PR_SET_CHILD_SUBREAPER = 36
_PR_SET_NO_NEW_PRIVS = 38
_SECCOMP_MODE_FILTER = 2
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_LOAD, _IF_EQUAL, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06  # BPF's instructions.
_ALLOW, _DENY = 0x7FFF_0000, 0x0005_0000 | errno.EROFS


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


def map_privately(address: int, size: int, descriptor: int, offset: int) -> None:
    """Replaces a mapping of a file with one whose writes do not reach the file."""
    flags, long = mmap.MAP_PRIVATE | _MAP_FIXED | _MAP_NORESERVE, ctypes.c_long
    call = ctypes.CDLL(None, use_errno=True).mmap
    call.restype = long
    if call(long(address), long(size), mmap.PROT_READ | mmap.PROT_WRITE, flags, descriptor, long(offset)) == -1:
        raise OSError(ctypes.get_errno(), "mmap failed")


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


def deny_system_calls(always: Iterable[int], flagged: Mapping[int, int], flags: int) -> None:
    """Makes calls fail for good, by number. Those in `flagged` fail only with any of `flags` in the given argument."""
    deny, allow = (_RETURN, 0, 0, _DENY), (_RETURN, 0, 0, _ALLOW)
    program = [(_LOAD, 0, 0, 0)]  # A condition has the numbers of instructions to skip if it holds, and if not.
    for number in always:
        program += [(_IF_EQUAL, 0, 1, number), deny]
    for number, argument in flagged.items():
        program += [
            (_IF_EQUAL, 0, 4, number),
            (_LOAD, 0, 0, 16 + 8 * argument),
            (_IF_ANY_BIT, 0, 1, flags),
            deny,
            allow,
        ]
    program.append(allow)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    header = ctypes.create_string_buffer(struct.pack("HP", len(program), ctypes.addressof(code)))
    _call_libc("prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    _call_libc("prctl", _PR_SET_SECCOMP, _SECCOMP_MODE_FILTER, ctypes.addressof(header), 0, 0)


def _call_libc(function: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[function](*map(ctypes.c_ulong, arguments)) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

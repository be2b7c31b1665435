"""Starts a host's processes by forking one that has imported PyTorch already: 25 ms each, instead of seconds.

The job is loaded after the fork, since open files, threads and accelerators cannot be shared.
"""

import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from functools import partial

import msgspec
import psutil

from unbroken.coordinator.election import Candidacy
from unbroken.errors import Refused, UnbrokenError
from unbroken.exact.arithmetic import Arithmetic, environment
from unbroken.exact.identity import Survey
from unbroken.host.linux import die_with_parent
from unbroken.wire.settings import Membership, Settings

_PATIENCE = 10.0
"""Seconds after which a warm process that has not forked is taken for frozen, and replaced."""
_ZYGOTE = "import gc; gc.disable(); from unbroken.host.zygote import main; main()"
"""Collecting garbage would take a fifth of the imports' time. `warm_up` turns it on again."""


class Surveyor(msgspec.Struct, frozen=True, tag=True):
    settings: Settings


class DataChecker(msgspec.Struct, frozen=True, tag=True):
    """See used_data.py."""

    settings: Settings


class Worker(msgspec.Struct, frozen=True, tag=True):
    settings: Settings
    membership: Membership
    survey: Survey
    name: str
    """Ends in the number of earlier starts in its slot."""

    @property
    def restarted(self) -> bool:
        return not self.name.endswith("-0")


class Checker(msgspec.Struct, frozen=True, tag=True):
    settings: Settings
    survey: Survey
    sources: dict[str, bytes]
    """See sources.py."""


class Candidate(msgspec.Struct, frozen=True, tag=True):
    """Becomes the coordinator if it wins the election."""

    candidacy: Candidacy


class Relayer(msgspec.Struct, frozen=True, tag=True):
    settings: Settings
    membership: Membership


Role = Surveyor | DataChecker | Worker | Checker | Candidate | Relayer


class Surveyed(msgspec.Struct, frozen=True):
    """A surveyor's answer: the survey, or else the error that stopped it."""

    survey: Survey | None
    message: str = ""
    status: int = 0


class OtherData(Refused):
    """A host's first workers found other examples than its survey did, a moment before. No restart would mend that."""

    worker_status = os.EX_DATAERR
    """A worker exits with this, and its host then raises the same error."""

    def __init__(self) -> None:
        super().__init__(
            "The data set cannot be made exact: when the job was loaded again, it had other examples. Give its random "
            "generator a seed, or use the global ones of torch, numpy or random. Then start in a new --dir."
        )


class Child:
    """A process of ours, and a private socket to it."""

    def __init__(self, pid: int, link: socket.socket) -> None:
        self.pid = pid
        self.status: int | None = None
        """Once it has ended: its exit status, or minus the signal."""
        self.link = link
        link.setblocking(False)

    @property
    def frozen(self) -> bool:
        with suppress(psutil.Error):
            return psutil.Process(self.pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
        return False

    @property
    def has_ended(self) -> bool:
        """Unlike `poll`, this leaves its socket open."""
        return (
            self.status is not None or os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None
        )

    @property
    def has_hung_up(self) -> bool:
        """Whether it has closed its socket, and all that it sent has been read."""
        with suppress(BlockingIOError, ConnectionResetError):  # A reset is reported once, ahead of unread messages.
            return self.status is not None or not self.link.recv(1, socket.MSG_PEEK)
        return False

    def tell(self, data: bytes) -> None:
        with suppress(OSError):
            self.link.send(data)

    def listen(self) -> bytes:
        with suppress(OSError):
            return self.link.recv(1 << 14)
        return b""

    def hang_up(self) -> None:
        """Asks it to finish what it is writing, and exit."""
        with suppress(OSError):
            self.link.shutdown(socket.SHUT_WR)

    def kill(self) -> None:
        if self.status is None:  # Until it is reaped, the pid is still its own.
            os.kill(self.pid, signal.SIGKILL)

    def poll(self) -> int | None:
        return self._reap(os.WNOHANG)

    def wait(self) -> None:
        self._reap(0)

    def _reap(self, options: int) -> int | None:
        if self.status is None and (ended := os.waitpid(self.pid, options))[0]:
            self.status = os.waitstatus_to_exitcode(ended[1])
            self.link.close()
        return self.status


class Forker:
    """Its children become ours, so call `adopt_orphans` first. Use it from the main thread only."""

    def __init__(self, arithmetic: Arithmetic) -> None:
        self._environment = warm_environment(arithmetic)
        self._process: subprocess.Popen[bytes] | psutil.Process
        self._children: list[Child] = []
        self._socket: socket.socket
        self._warm = False
        self._start()

    def start(self, role: Role, *descriptors: int) -> Child:
        """Waits for the imports, if they are not done."""
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, open(os.memfd_create("unbroken-role"), "wb", buffering=0) as request:
            request.write(msgspec.msgpack.encode(role))
            for _ in range(2):
                if pid := self._ask([request.fileno(), theirs.fileno(), *descriptors]):
                    self._children = [*(c for c in self._children if c.status is None), Child(pid, ours)]
                    return self._children[-1]
                self._stop()
                self._start()
        raise UnbrokenError("Could not start a process. Is PyTorch installed, and is there memory left?")

    def close(self) -> None:
        """Kills all that it started."""
        self._stop()
        for child in (child for child in self._children if child.status is None):
            child.kill()
            child.wait()

    def _stop(self) -> None:
        self._process.kill()
        self._process.wait()
        self._socket.close()

    def _ask(self, descriptors: list[int]) -> int:
        """The pid of the new process, or 0 if the warm one gave none."""
        try:
            socket.send_fds(self._socket, [b"?"], descriptors)
            self._socket.settimeout(_PATIENCE if self._warm else None)
            pid, self._warm = int(self._socket.recv(32) or 0), True
            return pid
        except OSError:
            return 0

    def _start(self) -> None:
        self._warm = False
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _ZYGOTE, str(theirs.fileno())],
                env=self._environment,
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=2,  # What a job prints must not get among the events.
                preexec_fn=partial(detach, os.getpid()),
            )


def warm_environment(arithmetic: Arithmetic) -> dict[str, str]:
    """What a process needs before it imports PyTorch."""
    # A step frees all its activations. If they went back to the system, the next would fault its pages in anew.
    tuning = {"MALLOC_TRIM_THRESHOLD_": str(2 << 30), "MALLOC_MMAP_THRESHOLD_": str(32 << 20)}
    tuning["MALLOC_ARENA_MAX"] = "1"  # An arena for each thread would reserve 64 MiB, and hoard what it frees.
    tuning["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"  # Huge pages: activations are far more than the TLB covers.
    inherited = {name: value for name, value in os.environ.items() if name != "UNBROKEN_TOKEN"}
    return tuning | inherited | environment(arithmetic)


def detach(parent: int) -> None:
    die_with_parent(parent)
    for stop in (signal.SIGINT, signal.SIGTERM):  # The host decides how the run stops.
        signal.signal(stop, signal.SIG_IGN)

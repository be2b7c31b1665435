"""The agent's side of the fork server, which has imported PyTorch and so starts a process in 25 ms, not seconds.

A role says what the new process is to do. Its tag becomes the process's name. The job is loaded after the fork, since
open files, threads and accelerators cannot be shared.
"""

import os
import secrets
import select
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial
from typing import Generic, Literal, TypeVar, cast

import msgspec
import psutil

from unbroken.agent.processes.idle_load import IdleLoad
from unbroken.agent.processes.job_processes import STARTED_BY, kill_with_descendants
from unbroken.agent.processes.linux import die_with_parent, read_whole
from unbroken.agent.processes.whereabouts import describe_hang, explain_wait
from unbroken.comm.messages import slot_number
from unbroken.comm.settings import Credentials, InitFrom, Settings
from unbroken.comm.system import STOP_SIGNALS
from unbroken.coordinator.election import Candidacy
from unbroken.data.pins import DataPlan
from unbroken.device.arithmetic import REVISION, Arithmetic, environment
from unbroken.errors import Refused, UnbrokenError, error_for
from unbroken.memory_files import create_memory_file
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.fingerprint import PreflightResult, Samples

T = TypeVar("T")

_FORK_TIMEOUT = 10.0  # Seconds. A warmed-up fork server that takes longer is assumed frozen, and replaced.
_EXPLAIN_SECONDS, _LONGEST_SILENCE = 30.0, 300.0  # When `run` first says what it waits for, and how often at least.
_POLL_SECONDS = 0.01
EARLY_IMPORTS = "UNBROKEN_EARLY_IMPORTS"
"""A variable with the `JobFile` for early_imports.py. Only a client's first server gets it."""
_NO_MALLOC_CACHES = "glibc.malloc.tcache_count=0:glibc.malloc.mxfast=0"
"""Aligning a tensor leaves a scrap on each side. These caches would give the scraps to the next small objects, which
may stay. The tensor's hole is then too small to align the next one of its size, so the heap grows with each layer."""
_SERVER_CODE = (
    "import gc; gc.disable(); from unbroken.agent.processes.first_imports import import_pytorch; import_pytorch(); "
    "from {} import main; main()"
)
"""Garbage collection would take a fifth of the import time. `warm_up` turns it on again."""


class PreflightRole(msgspec.Struct, frozen=True, tag="ub-preflight"):
    """Profiles and checks the job, and answers with an `Answer[PreflightResult]`."""

    settings: Settings
    only_plans: bool = False  # If not, the process tells the agent if the job was slow to load.
    saved_step: int = 0  # The rates are hashed at least as far as this.
    flops: float | None = None  # With `only_plans`, the layers' times are for a worker that sustains so many.
    revision: int = REVISION  # Of the run in --dir.


class DataCheckRole(msgspec.Struct, frozen=True, tag="ub-data-check"):
    """Compares the data and the rates with the run's, and answers with a line of JSON for each `DataFinding`."""

    settings: Settings
    rates: RateHashes
    samples: Samples
    is_edited: bool = False  # See `Changes.may_reach_the_data`.
    is_brief: bool = False  # Whether to load only what the preflight has loaded, since other loads hung or crashed.


class InitFromRole(msgspec.Struct, frozen=True, tag="ub-init-from"):
    """Copies the checkpoint that --init-from names, and answers with an `Answer[Origin]`."""

    settings: Settings
    preflight: PreflightResult
    flag: InitFrom


class DataFinding(msgspec.Struct, frozen=True):
    """Warnings come first, and then one of the other kinds, unless the job's code hung or crashed the process."""

    kind: Literal["warning", "passed", "differs", "refused", "store error", "damaged"]
    text: str = ""
    plan: DataPlan | None = None  # If it has passed.


class WorkerRole(msgspec.Struct, frozen=True, tag="ub-worker"):
    """Trains."""

    settings: Settings
    credentials: Credentials
    preflight: PreflightResult
    sources: dict[str, bytes]  # See spot_checks/source_snapshot.py.
    name: str  # Ends in the worker's slot, and the number of earlier starts in that.

    @property
    def slot(self) -> int:
        return slot_number(self.name)

    @property
    def restarted(self) -> bool:
        return not self.name.endswith("-0")


class CheckerRole(msgspec.Struct, frozen=True, tag="ub-checker"):
    """Recomputes the workers' spot-check samples."""

    settings: Settings
    preflight: PreflightResult
    sources: dict[str, bytes]  # See spot_checks/source_snapshot.py.
    gpu: int = 0


class CandidateRole(msgspec.Struct, frozen=True, tag="ub-candidate"):
    """Becomes the coordinator if it wins the election."""

    candidacy: Candidacy


class RelayRole(msgspec.Struct, frozen=True, tag="ub-relayer"):
    """Batches other hosts' messages to the coordinator."""

    settings: Settings
    credentials: Credentials


class EarlyRole(msgspec.Struct, frozen=True, tag="ub-early"):
    """Loads the job while the preflight checks it, says so, and then waits to be given a role that needs the job."""

    job: JobFile
    later: str  # That role's tag.


Role = PreflightRole | InitFromRole | DataCheckRole | WorkerRole | CheckerRole | CandidateRole | RelayRole | EarlyRole
JOB_ROLES = (PreflightRole, InitFromRole, DataCheckRole, WorkerRole, CheckerRole, EarlyRole)
"""The roles that run the job's code."""


class Answer(msgspec.Struct, Generic[T], frozen=True):
    """What a child process sends back: a value, or the exit status and message of the error that stopped it."""

    value: T | None = None
    error: tuple[int, str] | None = None

    def result(self) -> T:
        if self.error:
            raise error_for(*self.error)
        return cast(T, self.value)


class DataNotReproducible(Refused):
    """One of a host's first processes loaded other data than the one before it. A restart would not help."""

    worker_status = os.EX_DATAERR  # A worker exits with this status, and its agent then raises the same error.

    def __init__(self, detail: str) -> None:
        super().__init__(
            f"The data set cannot be made exact: when the job was loaded again, it had other examples. {detail} Give "
            "any random generator a seed, or use the global ones of torch, numpy or random. Then start in a new --dir."
        )


class Child:
    """A process that the agent has started, and a private socket to it."""

    def __init__(self, pid: int, link: socket.socket, last_words: int | None = None) -> None:
        self.pid, self._last_words = pid, last_words
        self.status: int | None = None  # Once it has ended: its exit status, or minus the signal's number.
        self.error: UnbrokenError | None = None  # The exception that ended it, if any.
        self.gave_up = False  # Whether that was an `UnbrokenError`, and so not a crash.
        self.link = link
        link.setblocking(False)

    @property
    def frozen(self) -> bool:
        with suppress(psutil.Error):
            return psutil.Process(self.pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
        return False

    @property
    def has_ended(self) -> bool:
        """Whether the process has exited. Unlike `poll`, this leaves its socket open."""
        peek = os.WEXITED | os.WNOHANG | os.WNOWAIT
        return self.status is not None or os.waitid(os.P_PID, self.pid, peek) is not None

    @property
    def has_hung_up(self) -> bool:
        """Whether the process has closed its socket, and everything that it sent has been read."""
        with suppress(BlockingIOError, ConnectionResetError):  # A reset is reported once, ahead of unread messages.
            return self.status is not None or not self.link.recv(1, socket.MSG_PEEK)
        return False

    def tell(self, data: bytes) -> None:
        with suppress(OSError):
            self.link.send(data)

    def listen(self, limit: int = 1 << 14) -> bytes:
        with suppress(OSError):
            return self.link.recv(limit)
        return b""

    def wait_for_a_message(self, seconds: float) -> None:
        """It also returns once the process has ended."""
        poller = select.poll()
        poller.register(self.link, select.POLLIN)
        poller.poll(1000 * max(seconds, 0))

    def hang_up(self) -> None:
        """Closes our end for writing, which asks the process to finish its work and exit."""
        with suppress(OSError):
            self.link.shutdown(socket.SHUT_WR)

    def kill(self) -> None:
        if self.status is None:  # Until the process is reaped, its pid cannot be reused.
            os.kill(self.pid, signal.SIGKILL)

    def poll(self) -> int | None:
        return self._reap(os.WNOHANG)

    def wait(self) -> None:
        self._reap(0)

    def _reap(self, options: int) -> int | None:
        if self.status is None and (ended := os.waitpid(self.pid, options))[0]:
            self.status = os.waitstatus_to_exitcode(ended[1])
            self.link.close()
            self._read_last_words()
        return self.status

    def _read_last_words(self) -> None:
        if self._last_words is None:
            return
        with suppress(msgspec.DecodeError):
            status, message = msgspec.msgpack.decode(read_whole(self._last_words), type=tuple[int, str])
            self.error, self.gave_up = error_for(status, message), status != os.EX_SOFTWARE
        os.close(self._last_words)


class ForkClient:
    """Starts processes through the fork server. Use it from the main thread only.

    The processes are re-parented to the caller, which must therefore call `adopt_orphans` first.
    """

    def __init__(
        self,
        arithmetic: Arithmetic,
        server: str = "unbroken.agent.processes.fork_server",
        log: int | None = None,
        job: JobFile | None = None,
    ) -> None:
        """`server` is the fork server's module. Its processes print to the descriptor `log`, if one is given."""
        self._environment, self._code, self._log = warm_environment(arithmetic), _SERVER_CODE.format(server), log
        self._environment[STARTED_BY] = self._mark = secrets.token_hex(8)
        self._process: subprocess.Popen[bytes] | psutil.Process
        self._children: list[Child] = []
        self._early: list[tuple[str, Child]] = []  # Each with `EarlyRole.later`.
        self._early_due = 0.0
        self._socket: socket.socket
        self._warm = self._has_started_workers = False
        if job:
            self._environment[EARLY_IMPORTS] = msgspec.json.encode(JobFile(job.path, (), arithmetic)).decode()
        self._start()
        self._environment.pop(EARLY_IMPORTS, None)

    def start(self, role: msgspec.Struct, *descriptors: int) -> Child:
        """Starts a process that inherits `descriptors`. The first call waits for the fork server's imports."""
        if isinstance(role, WorkerRole) and (role.restarted or not self._has_started_workers):
            self._has_started_workers = True
            self._kill_orphans(programs_too=False)
        with open(create_memory_file("unbroken-role"), "wb", buffering=0) as request:
            request.write(msgspec.msgpack.encode(role))
            early = self._hand_to_early(role, [request.fileno(), *descriptors])
            return early or self._fork(request.fileno(), descriptors)

    def _fork(self, request: int, descriptors: tuple[int, ...]) -> Child:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        last_words = create_memory_file("unbroken-error")
        with theirs:
            for _ in range(2):
                if pid := self._request_fork([request, last_words, theirs.fileno(), *descriptors]):
                    self._children = [c for c in self._children if c.status is None] + [Child(pid, ours, last_words)]
                    return self._children[-1]
                self._stop()
                self._start()
        raise UnbrokenError("Could not start a process. Is PyTorch installed, and is there memory left?")

    def run(self, role: PreflightRole | InitFromRole | DataCheckRole, *descriptors: int) -> bytes:
        """Runs a process to its end, and returns the answer that it wrote."""
        for _, early in self._early if isinstance(role, DataCheckRole) else ():
            early.wait_for_a_message(self._early_due - time.monotonic())
        with (
            open(create_memory_file("unbroken-answer"), "rb") as answer,
            open(create_memory_file("unbroken-place")) as place,
        ):
            child, began = self.start(role, answer.fileno(), place.fileno(), *descriptors), time.monotonic()
            due, limit = _EXPLAIN_SECONDS, role.settings.load_timeout
            load = IdleLoad(child.pid, limit)
            while child.poll() is None:
                time.sleep(_POLL_SECONDS)
                if seconds := child.listen():
                    self._load_early(role.settings, float(seconds))
                if (waited := time.monotonic() - began) > due:
                    explain_wait(place.fileno(), child.pid, waited)
                    due = waited + min(waited, _LONGEST_SILENCE)
                if load.has_hung(waited) and (hang := describe_hang(place.fileno(), limit)):
                    raise UnbrokenError(hang)  # Not a retry: the load may have left a lock, or half a cache.
            return read_whole(answer.fileno())

    def close(self) -> None:
        """Kills the fork server and every process that it started."""
        self._stop()
        for child in self._children:
            child.kill()
            child.wait()
        self._kill_orphans(programs_too=True)

    def _load_early(self, settings: Settings, seconds: float) -> None:
        """Call it once the job has been loaded in `seconds`, so that only one process has had to fill its caches."""
        if settings.workers and not self._early:
            tags = [str(role.__struct_config__.tag) for role in (DataCheckRole, *[WorkerRole] * settings.workers)]
            self._early += [(tag, self.start(EarlyRole(settings.job, tag))) for tag in tags]
            self._early_due = time.monotonic() + 2 * len(tags) * seconds  # They may all share one core.

    def _hand_to_early(self, role: msgspec.Struct, descriptors: list[int]) -> Child | None:
        """None unless a process has loaded the job for this role. If that has failed, a new process will say why."""
        found = next((one for one in self._early if one[0] == role.__struct_config__.tag), None)
        if found is None:
            return None
        self._early.remove(found)
        child = found[1]
        needs_own_load = isinstance(role, WorkerRole) and (role.restarted or role.preflight.older_run)
        if child.listen() and not needs_own_load:
            with suppress(OSError):
                socket.send_fds(child.link, [b"?"], descriptors)
                return child
        child.kill()
        child.wait()
        return None

    def _kill_orphans(self, programs_too: bool) -> None:
        """Kills what the job started in processes that have ended, such as the preflight's or a dead worker.

        A fork is of no use without its parent. Another program may be a server that all workers use, until the end.
        """

        def is_orphan(process: psutil.Process) -> bool:
            with suppress(psutil.Error):
                is_fork = process.name() in (role.__struct_config__.tag for role in JOB_ROLES)
                return is_fork or (programs_too and process.environ().get(STARTED_BY) == self._mark)
            return False

        known = {self._process.pid, *(child.pid for child in self._children if child.status is None)}
        kill_with_descendants([p for p in psutil.Process().children() if p.pid not in known and is_orphan(p)])

    def _stop(self) -> None:
        with suppress(psutil.NoSuchProcess):  # It may have been stopped before.
            self._process.kill()
        self._process.wait()
        self._socket.close()

    def _request_fork(self, descriptors: list[int]) -> int:
        """Returns the new process's pid, or 0 if the fork server failed."""
        try:
            socket.send_fds(self._socket, [b"?"], descriptors)
            self._socket.settimeout(_FORK_TIMEOUT if self._warm else None)
            pid, self._warm = int(self._socket.recv(32) or 0), True
            return pid
        except OSError:
            return 0

    def _start(self) -> None:
        self._warm = False
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", self._code, str(theirs.fileno())],
                env=self._environment,
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=self._log or 2,  # Standard output is reserved for events, so the job prints to standard error.
                stderr=self._log,
                preexec_fn=partial(detach, os.getpid()),
            )


def warm_environment(arithmetic: Arithmetic) -> dict[str, str]:
    """The environment variables that a process needs before it imports PyTorch."""
    # Keep freed activations in the heap. If they went back to the system, every step would page-fault them in again.
    tuning = {"MALLOC_TRIM_THRESHOLD_": str(2 << 30), "MALLOC_MMAP_THRESHOLD_": str(32 << 20)}
    tuning["MALLOC_ARENA_MAX"] = "1"  # An arena for each thread would reserve 64 MiB, and hoard what it frees.
    tuning["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"  # Huge pages, since activations far exceed the TLB's reach.
    inherited = {name: value for name, value in os.environ.items() if name != "UNBROKEN_TOKEN"}
    variables = tuning | inherited | environment(arithmetic)
    if _NO_MALLOC_CACHES not in (tunables := variables["GLIBC_TUNABLES"]):
        variables["GLIBC_TUNABLES"] = f"{_NO_MALLOC_CACHES}:{tunables}".rstrip(":")
    return variables


def detach(parent: int) -> None:
    """Makes this process die with `parent`, and ignore the signals to stop: the agent decides how the run stops."""
    die_with_parent(parent)
    for stop in STOP_SIGNALS:
        signal.signal(stop, signal.SIG_IGN)
    # If the process group is stopped and continued during a fork, Linux gives the child only the SIGSTOP, unless the
    # parent blocks or handles SIGCONT. A blocked SIGCONT still continues a process.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])

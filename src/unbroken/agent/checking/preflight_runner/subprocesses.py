"""Runs a piece of the preflight in a forked process, so that any state that the job's code leaves dies with it."""

import fcntl
import gc
import math
import os
import resource
import signal
import sys
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from dataclasses import dataclass
from multiprocessing.connection import Connection, Pipe
from typing import Any

import msgspec
import psutil
import torch

from unbroken.agent.processes.fork_client import Answer
from unbroken.agent.processes.job_processes import prepare_fork
from unbroken.agent.processes.linux import die_with_parent, read_whole
from unbroken.device.interface import default_device
from unbroken.errors import DeviceFailed, JobFailed, Refused, UnbrokenError
from unbroken.memory_files import create_memory_file
from unbroken.preflight.profile import CallTimes


class CallLog:
    """Times the calls into the user's code, in a file that all the preflight's processes append to."""

    def __init__(self) -> None:
        self._file = create_memory_file("unbroken-calls")
        fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_APPEND)
        self._name, self._began = "", 0.0

    def announce(self, name: str) -> None:
        """Notes that the previous call has ended, and that the call `name` begins. An empty name begins none."""
        now = time.monotonic()
        if self._name:
            os.write(self._file, msgspec.json.encode((self._name, now - self._began)) + b"\n")
        self._name, self._began = name, now

    def size(self) -> int:
        """It grows whenever a call finishes."""
        return os.fstat(self._file).st_size

    def close(self, earlier: Mapping[str, CallTimes] | None = None) -> dict[str, CallTimes]:
        """Closes the log, and returns the times by call name, together with any `earlier` ones."""
        times, lines = defaultdict(list), read_whole(self._file)
        os.close(self._file)
        for name, seconds in msgspec.json.Decoder(tuple[str, float]).decode_lines(lines):
            times[name].append(seconds)
        for name, known in (earlier or {}).items():
            times[name] += [known.shortest, known.longest] if known.shortest else [known.longest]
        return {name: CallTimes(min(own) if len(own) > 1 else 0.0, max(own)) for name, own in times.items()}


_ALLOCATION_FAILED = ("can't allocate memory", "std::bad_alloc")  # PyTorch raises these as RuntimeError.
_POLL_SECONDS = 0.1
RESERVED_BYTES = 96 << 20
"""What a worker's sockets, threads and kernels add to a process, with the stacks that are mapped but hardly touched."""


class NoAnswer(JobFailed):
    """The child hung or crashed."""


def skipped(check: str, error: JobFailed) -> str:
    """The warning for a check that has raised. Training may never meet the same error."""
    first, *rest = str(error).splitlines()
    return " ".join([f"Warning: {check} is skipped, because it raised an error.", first, *rest[-1:]])


def limit_growth(size: int) -> None:
    """Makes allocations fail once this process has grown by `size` bytes."""
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    limit = psutil.Process().memory_info().data + size
    if soft == resource.RLIM_INFINITY or limit < soft:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard))


@dataclass(eq=False)
class Subprocess:
    """A child process that runs `produce`, and sends its items back as type `kind`."""

    describe: Callable[[int], str]
    """Names the item with this number in errors."""
    produce: Callable[[], Iterable[object]]
    kind: Any
    threads: int
    timeout: float
    """In seconds. With a `log` it applies to each call into the user's code, and without one to each item."""
    log: CallLog | None = None

    def start(self) -> None:
        (self.pipe, theirs), parent = Pipe(duplex=False), os.getpid()
        sys.stdout.flush()  # Otherwise the child would print the buffer again.
        if (child := os.fork()) == 0:
            die_with_parent(parent)
            signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides how to stop.
            prepare_fork()
            torch.set_num_threads(self.threads)
            _produce(self.describe, self.produce, theirs)
        theirs.close()
        self.produce = tuple  # It may hold large inputs.
        self._pid, self._received, self._logged, self._progressed = child, 0, 0, time.monotonic()

    def receive(self) -> Any:
        """Call it once `pipe` is readable. Raises the child's error, or `StopIteration` after its last item."""
        try:
            answer = self.pipe.recv_bytes()
        except (EOFError, OSError):
            raise self._failure("crashed its process, or ran out of memory.") from None
        if not answer:
            raise StopIteration
        self._received, self._logged = self._received + 1, -1
        return msgspec.msgpack.decode(answer, type=Answer[self.kind]).result()  # type: ignore[name-defined]

    def check_progress(self) -> None:
        """Call it while `pipe` is not readable."""
        if self._logged != (logged := self.log.size() if self.log else 0):
            self._logged, self._progressed = logged, time.monotonic()
        elif time.monotonic() - self._progressed > self.timeout:
            raise self._failure(f"gave no result in {self.timeout:g} s. If it needs longer, raise --call-timeout.")

    def end(self) -> None:
        self.pipe.close()
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)

    def items(self, meanwhile: Callable[[], object] = tuple) -> Generator[Any, None, None]:
        """Runs it from its start to its end. It calls `meanwhile` once the process has been started."""
        self.start()
        try:
            meanwhile()
            while True:
                while not self.pipe.poll(_POLL_SECONDS):
                    self.check_progress()
                yield self.receive()
        except StopIteration:
            return
        finally:
            self.end()

    def activity(self) -> str:
        """Names the item that it works on."""
        return self.describe(self._received)

    def _failure(self, what: str) -> NoAnswer:
        return NoAnswer(f"The job failed at step 1: {self.activity()} {what}")


@dataclass(frozen=True)
class Limits:
    """Those of a child process that builds layers."""

    threads: int
    call_timeout: float
    """In seconds."""
    memory: int
    """One worker's limit, in bytes."""
    log: CallLog | None = None

    def subprocess(
        self, describe: Callable[[int], str], produce: Callable[[], Iterable[object]], kind: Any
    ) -> Subprocess:
        def limited() -> Iterable[object]:
            if not default_device().runs_ahead:  # A layer that is far too big must not take the host down.
                limit_growth(2 * self.memory + RESERVED_BYTES)
            gc.freeze()  # So that garbage collection scans only what the layers leave behind.
            return produce()

        return Subprocess(describe, limited, kind, self.threads, self.call_timeout, self.log)


def in_child(
    describe: Callable[[], str],
    produce: Callable[[], Iterable[object]],
    kind: Any,
    threads: int,
    timeout: float,
    log: CallLog | None = None,
) -> Iterator[Any]:
    """Runs `produce` in a child process, and yields its items. See `Subprocess`."""
    return Subprocess(lambda _: describe(), produce, kind, threads, timeout, log).items()


def supervisor(what: str, compute: Callable[[], object], kind: Any) -> Subprocess:
    """For work that runs and times child processes of its own."""
    return Subprocess(lambda _: what, lambda: [compute()], kind, 1, math.inf)


def _produce(describe: Callable[[int], str], produce: Callable[[], Iterable[object]], pipe: Connection) -> None:
    """Sends an `Answer` for each item, and then either one with an error or an empty message."""
    sent = 0
    try:
        try:
            for item in produce():
                pipe.send_bytes(msgspec.msgpack.encode(Answer(item)))
                sent += 1
            ending = b""
        except Exception as error:
            try:
                default_device().raise_if_at_fault(error)
            except (MemoryError, DeviceFailed) as cause:
                error = cause
            if isinstance(error, DeviceFailed):
                traceback.print_exception(error)
                error = JobFailed(f"The job failed at step 1, in {describe(sent)}. {error}")
            if isinstance(error, MemoryError) or any(text in str(error) for text in _ALLOCATION_FAILED):
                remedy = "Raise --memory, split the layer, or lower micro_batch."
                error = Refused(f"A worker has too little memory even for {describe(sent)} alone. {remedy}")
            if not isinstance(error, UnbrokenError):
                raise
            ending = msgspec.msgpack.encode(Answer(error=(error.status, str(error))))
        sys.stdout.flush()
        pipe.send_bytes(ending)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)

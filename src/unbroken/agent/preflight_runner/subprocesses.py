"""Runs a piece of the preflight in a forked process, so that any state that the job's code leaves dies with it."""

import fcntl
import os
import resource
import signal
import sys
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.connection import Connection, Pipe
from typing import Any

import msgspec
import psutil
import torch

from unbroken.agent.fork_client import Answer
from unbroken.agent.job_processes import unshare_file_offsets
from unbroken.agent.linux import die_with_parent, read_whole
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.preflight.profile import CallTimes


class CallLog:
    """Times the calls into the user's code, in a file that all the preflight's processes append to."""

    def __init__(self) -> None:
        self._file = os.memfd_create("unbroken-calls")
        fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_APPEND)
        self._name, self._began = "", 0.0

    def announce(self, name: str) -> None:
        """Notes that the previous call has ended, and that the call `name` begins. An empty name begins none."""
        now = time.monotonic()
        if self._name:
            os.write(self._file, msgspec.json.encode((self._name, now - self._began)) + b"\n")
        self._name, self._began = name, now

    def wait(self, pipe: Connection, timeout: float) -> bool:
        """Waits for a message while calls keep finishing. False if none has finished for `timeout` seconds."""
        size, since = os.fstat(self._file).st_size, time.monotonic()
        while not pipe.poll(timeout / 20):
            if size != (size := os.fstat(self._file).st_size):
                since = time.monotonic()
            elif time.monotonic() - since > timeout:
                return False
        return True

    def close(self) -> dict[str, CallTimes]:
        """Closes the log, and returns the times by call name."""
        times, lines = defaultdict(list), read_whole(self._file)
        os.close(self._file)
        for name, seconds in msgspec.json.Decoder(tuple[str, float]).decode_lines(lines):
            times[name].append(seconds)
        return {name: CallTimes(min(own) if len(own) > 1 else 0.0, max(own)) for name, own in times.items()}


_ALLOCATION_FAILED = ("can't allocate memory", "std::bad_alloc")  # PyTorch raises these as RuntimeError.
_LONGEST_POLL = 2**31 // 1000  # Seconds, about 25 days: the limit of poll(). A longer timeout means none.


class NoAnswer(JobFailed):
    """The child hung or crashed."""


def limit_growth(size: int) -> None:
    """Makes allocations fail once this process has grown by `size` bytes."""
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    limit = psutil.Process().memory_info().data + size
    if soft == resource.RLIM_INFINITY or limit < soft:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard))


def in_child(
    describe: Callable[[], str],
    produce: Callable[[], Iterable[object]],
    kind: Any,
    threads: int,
    timeout: float,
    log: CallLog | None = None,
) -> Iterator[Any]:
    """Runs `produce` in a child process, and yields its items as type `kind`. `describe` names the next item in errors.

    `timeout` is in seconds. With a `log` it applies to each call into the user's code, and without one to each item.
    """
    (ours, theirs), parent = Pipe(duplex=False), os.getpid()
    sys.stdout.flush()  # Otherwise the child would print the buffer again.
    if (child := os.fork()) == 0:
        die_with_parent(parent)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides how to stop.
        unshare_file_offsets()
        torch.set_num_threads(threads)
        _produce(describe, produce, theirs)
    theirs.close()
    try:
        while timeout > _LONGEST_POLL or (log.wait(ours, timeout) if log else ours.poll(timeout)):
            if not (answer := ours.recv_bytes()):
                return
            yield msgspec.msgpack.decode(answer, type=Answer[kind]).result()
        raise NoAnswer(
            f"The job failed at step 1: {describe()} gave no result in {timeout:g} s. "
            "If it needs longer, raise --call-timeout."
        )
    except EOFError:
        raise NoAnswer(f"The job failed at step 1: {describe()} crashed its process, or ran out of memory.") from None
    finally:
        ours.close()
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def _produce(describe: Callable[[], str], produce: Callable[[], Iterable[object]], pipe: Connection) -> None:
    """Sends an `Answer` for each item, and then either one with an error or an empty message."""
    try:
        try:
            for item in produce():
                pipe.send_bytes(msgspec.msgpack.encode(Answer(item)))
            ending = b""
        except Exception as error:
            if isinstance(error, MemoryError) or any(text in str(error) for text in _ALLOCATION_FAILED):
                remedy = "Raise --memory, split the layer, or lower micro_batch."
                error = Refused(f"A worker has too little memory even for {describe()} alone. {remedy}")
            if not isinstance(error, UnbrokenError):
                raise
            ending = msgspec.msgpack.encode(Answer(error=(error.status, str(error))))
        sys.stdout.flush()
        pipe.send_bytes(ending)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)

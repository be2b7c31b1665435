"""Runs a piece of the preflight in a forked process, which takes whatever the job's code leaves behind with it."""

import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection, Pipe

import msgspec
import psutil
import torch

from unbroken.errors import JobFailed, Refused, UnbrokenError, error_for
from unbroken.host.call_log import CallLog
from unbroken.host.linux import die_with_parent

_ALLOCATION_FAILED = ("can't allocate memory", "std::bad_alloc")
"""PyTorch raises these as RuntimeError."""
_ITEM, _FAILURE = b"=", b"!"
"""The first byte of each message from a child. An empty message is the end."""
_LONGEST_POLL = 2**31 // 1000
"""Seconds, about 25 days. The system call takes no longer timeout, so more patience than this is unlimited."""


class NoAnswer(JobFailed):
    """The child hung or crashed."""


class _Failure(msgspec.Struct, frozen=True):
    message: str
    status: int


def limit_growth(size: int) -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    limit = psutil.Process().memory_info().data + size
    if soft == resource.RLIM_INFINITY or limit < soft:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard))


def in_child(
    what: Callable[[], str],
    produce: Callable[[], Iterator[object]],
    threads: int,
    patience: float,
    log: CallLog | None = None,
) -> Iterator[bytes]:
    """What `produce` yields in a child process, encoded. `what` names the one that is due.

    With a `log`, `patience` is for one call into the user's code. Without, it is for one item.
    """
    (ours, theirs), parent = Pipe(duplex=False), os.getpid()
    sys.stdout.flush()  # Or the child would print it again.
    if (child := os.fork()) == 0:
        die_with_parent(parent)
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides how to stop.
        torch.set_num_threads(threads)
        _produce(what, produce, theirs)
    theirs.close()
    try:
        while patience > _LONGEST_POLL or (log.wait(ours, patience) if log else ours.poll(patience)):
            if not (answer := ours.recv_bytes()):
                return
            if answer[:1] == _FAILURE:
                failure = msgspec.msgpack.decode(answer[1:], type=_Failure)
                raise error_for(failure.status, failure.message)
            yield answer[1:]
        raise NoAnswer(
            f"The job failed at step 1: {what()} gave no result in {patience:g} s. "
            "If it needs longer, raise --call-timeout."
        )
    except EOFError:
        raise NoAnswer(f"The job failed at step 1: {what()} crashed its process, or ran out of memory.") from None
    finally:
        ours.close()
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def _produce(what: Callable[[], str], produce: Callable[[], Iterator[object]], pipe: Connection) -> None:
    try:
        try:
            for item in produce():
                pipe.send_bytes(_ITEM + msgspec.msgpack.encode(item))
            ending = b""
        except Exception as error:
            if isinstance(error, MemoryError) or any(text in str(error) for text in _ALLOCATION_FAILED):
                remedy = "Raise --memory, split the layer, or lower micro_batch."
                ending = _failure(Refused(f"A worker has too little memory even for {what()} alone. {remedy}"))
            elif isinstance(error, UnbrokenError):
                ending = _failure(error)
            else:
                raise
        sys.stdout.flush()
        pipe.send_bytes(ending)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _failure(error: UnbrokenError) -> bytes:
    return _FAILURE + msgspec.msgpack.encode(_Failure(str(error), error.status))

"""Lists and reads objects on S3 for a data set, through the process of checkpoint/store/s3_reader.py.

S3's client hangs in a fork of a process that has used it, and the checks before step 1 fork the loaded job.

A worker's peers wait for its reads, so it gives one up after a deadline, and the coordinator has others do its work.
The late request goes on. If it is answered, the store is only slow, and later reads get longer.
"""

import os
import select
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeVar

from unbroken.data.helper_process import Channel, start_helper
from unbroken.errors import DataAway, Refused
from unbroken.retrying import keep_trying

T = TypeVar("T")

_LIST_SECONDS = 90.0
"""For how long the job's load waits for a server that is away."""
_MARGIN, _REMEMBERED_SECONDS = 3, 600.0
"""A read may take so many times as long as the slowest one of so many seconds."""
_AFTER_A_FAILURE = 0.2
"""The share of the deadline for a read while earlier ones are unanswered. It is what each new try costs the others."""
_MOST_LATE = 4
_POLLS = 20
"""In each wait. Time is counted in these, so that a freeze is not held against the store."""

read_deadline: ContextVar[float | None] = ContextVar("read_deadline", default=None)
"""The seconds after which this thread gives a read up. Only a worker's training thread has any."""


class StoredFile(NamedTuple):
    path: str
    size: int
    version: str
    """On S3, the ETag."""


def outwait_outage(request: Callable[[], T]) -> T:
    """For the requests that are made while the job loads, when no coordinator can repeat them."""
    try:
        return keep_trying(request, lambda error: type(error) is DataAway, _LIST_SECONDS)
    except OSError as error:
        raise Refused(str(error)) from None


class S3Objects:
    def __init__(self) -> None:
        self._readers: dict[int, _Readers] = {}
        """By the process that has started them."""

    def matching(self, pattern: str) -> list[StoredFile]:
        return [StoredFile(*found) for found in outwait_outage(lambda: self._ask(None, "matching", pattern))]

    def read(self, file: StoredFile, start: int, stop: int) -> bytes:
        """Empty if the object is no longer that version."""
        return bytes(self._ask(read_deadline.get(), "read", file.path, file.version, start, stop))

    def __reduce__(self) -> tuple[Any, ...]:
        return S3Objects, ()

    def _ask(self, deadline: float | None, *request: object) -> Any:
        readers = self._readers.setdefault(os.getpid(), _Readers())
        reply = readers.ask(request) if deadline is None else readers.ask_within(deadline, request)
        if reply.error:
            raise DataAway(reply.error) if reply.may_pass else OSError(reply.error)
        return reply.answer


class _Reply(NamedTuple):
    answer: Any
    error: str
    may_pass: bool
    seconds: float


class _Readers:
    """The helpers of one process. One whose request was interrupted is dropped, and then ends."""

    def __init__(self) -> None:
        self._idle: list[Channel] = []
        self._late: list[Channel] = []
        """Those whose requests were given up, the oldest first."""
        self._slowest = self._slowest_at = 0.0

    def ask(self, request: object) -> _Reply:
        return self._receive(self._send(request), is_timed=False)

    def ask_within(self, deadline: float, request: object) -> _Reply:
        """Halfway, the request also goes to another helper, since one process or connection may hang by itself."""
        for reader in _answering(self._late, 0.0):
            self._late.remove(reader)
            if not self._receive(reader).error:
                self._forget_late()
                break
        if time.monotonic() - self._slowest_at > _REMEMBERED_SECONDS:
            self._slowest = 0.0
        seconds = max(deadline * (_AFTER_A_FAILURE if self._late else 1), _MARGIN * self._slowest)
        tries, asked = 1 if self._late else 2, list[Channel]()
        for _ in range(tries):
            asked.append(self._send(request))
            if answering := _answering(asked, seconds / tries):
                asked.remove(answering[0])
                self._late += asked
                reply = self._receive(answering[0])
                if not reply.error:
                    self._forget_late()
                return reply
        self._late += asked
        while len(self._late) > _MOST_LATE:  # The older ones may yet show how slow the store is.
            self._late.pop(_MOST_LATE - 1).end_helper()
        if not self._idle:  # The next try is too short for a helper to start.
            self._idle.append(_start_reader())
        return _Reply(None, f"The data's store has not answered this host for {seconds:.1f} s.", True, seconds)

    def _forget_late(self) -> None:
        while self._late:
            self._late.pop().end_helper()

    def _send(self, request: object) -> Channel:
        try:
            reader = self._idle.pop()
        except IndexError:
            reader = _start_reader()
        with suppress(ConnectionError):  # `_receive` reports that.
            reader.send(request)
        return reader

    def _receive(self, reader: Channel, is_timed: bool = True) -> _Reply:
        try:
            reply = _Reply(*reader.receive())
        except (EOFError, ConnectionError):
            return _Reply(None, "The process that reads from S3 has ended.", True, 0.0)
        self._idle.append(reader)
        if is_timed and reply.seconds > self._slowest:
            self._slowest, self._slowest_at = reply.seconds, time.monotonic()
        return reply


def _start_reader() -> Channel:
    return start_helper("unbroken.checkpoint.store.s3_reader")


def _answering(readers: Collection[Channel], seconds: float) -> list[Channel]:
    poller, by_descriptor = select.poll(), {reader.fileno(): reader for reader in readers}
    for descriptor in by_descriptor:
        poller.register(descriptor, select.POLLIN)
    for _ in range(_POLLS if readers else 0):
        if ready := poller.poll(1000 * seconds / _POLLS):
            return [by_descriptor[descriptor] for descriptor, _ in ready]
    return []

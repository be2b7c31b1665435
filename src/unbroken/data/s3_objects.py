"""Lists and reads objects on S3 for a data set, through the process of checkpoint/store/s3_reader.py.

S3's client hangs in a fork of a process that has used it, and the checks before step 1 fork the loaded job.
"""

import os
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from unbroken.data.helper_process import Channel, start_helper
from unbroken.errors import DataAway, Refused
from unbroken.retrying import keep_trying

T = TypeVar("T")

_LIST_SECONDS = 90.0
"""For how long the job's load waits for a server that is away."""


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
        self._idle: dict[int, list[Channel]] = {}
        """By the process that started them: the readers that no request is using."""

    def matching(self, pattern: str) -> list[StoredFile]:
        return [StoredFile(*found) for found in outwait_outage(lambda: self._ask("matching", pattern))]

    def read(self, file: StoredFile, start: int, stop: int) -> bytes:
        """Empty if the object is no longer that version."""
        return bytes(self._ask("read", file.path, file.version, start, stop))

    def __reduce__(self) -> tuple[Any, ...]:
        return S3Objects, ()

    def _ask(self, *request: object) -> Any:
        """A reader whose request was interrupted is dropped, and then ends."""
        idle = self._idle.setdefault(os.getpid(), [])
        try:
            reader = idle.pop()
        except IndexError:
            reader = start_helper("unbroken.checkpoint.store.s3_reader")
        reader.send(request)
        answer, error, may_pass = reader.receive()
        idle.append(reader)
        if error:
            raise DataAway(error) if may_pass else OSError(error)
        return answer

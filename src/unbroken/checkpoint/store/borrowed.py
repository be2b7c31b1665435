"""Lets a coordinator whose host lacks the store use it through a worker of another host.

That is for when the coordinator cannot step down, because etcd is away or the run is stopping. To the store, the worker
is a gateway that may delay or lose a request, which the `Store` interface allows for.
"""

import itertools
import os
import queue
from collections.abc import Callable
from typing import Any, cast

from unbroken.checkpoint.store.base import Data, NoRoom, Store, StoreError
from unbroken.comm.messages import StoreMethod, StoreReply, StoreRequest
from unbroken.errors import Damaged, UnbrokenError

_LARGEST = 32 << 20
"""Bytes. A message that is much larger would close the worker's connection."""
_TOO_LARGE = "{} is too large to pass through another host."


class BorrowedStore:
    """This host's `own` store, or the `lender`'s while there is one. A lender that fails a request is dropped."""

    def __init__(self, own: Store, send: Callable[[str, StoreRequest], None], seconds: float) -> None:
        """Any thread may call `send`. An answer may take `seconds`, and twice as long after each that was late."""
        self.lender = ""
        self._own, self._send, self._seconds = own, send, seconds
        self._numbers, self._patience = itertools.count(), 1
        self._awaited: dict[int, queue.SimpleQueue[StoreReply]] = {}

    def take(self, reply: StoreReply) -> None:
        if replies := self._awaited.get(reply.number):
            replies.put(reply)

    def turn_to(self, lender: str) -> None:
        """The requests that still wait for the last lender fail at once."""
        awaited, self.lender = list(self._awaited), lender
        for number in awaited:
            self.take(StoreReply(number, None, "failed", "It did not answer."))

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return cast(bytes | None, self._ask("get", path, limit))

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return cast(bytes | None, self._ask("get_part", path, size, start, stop))

    def put(self, path: str, data: Data) -> bool | None:
        return cast(bool | None, self._ask("put", path, bytes(data)))

    def create(self, path: str, data: bytes) -> bool:
        return cast(bool, self._ask("create", path, data))

    def delete(self, path: str, *more: str) -> None:
        self._ask("delete", path, *map(os.fsencode, more))  # A field of a message has bytes or text, and never both.

    def list(self, prefix: str) -> list[str]:
        return cast("list[str]", self._ask("list", prefix))

    def _ask(self, method: StoreMethod, path: str, *arguments: bytes | int | None) -> Any:
        if not (lender := self.lender):
            return _call(self._own, method, path, arguments)
        if any(map(_is_too_large, arguments)):
            raise StoreError(_TOO_LARGE.format(path))
        number, patience = next(self._numbers), self._patience
        self._awaited[number] = replies = queue.SimpleQueue[StoreReply]()
        self._send(lender, StoreRequest(number, method, path, arguments))
        try:
            reply = replies.get(timeout=patience * self._seconds)
        except queue.Empty:
            self._patience = min(2 * patience, 16)
            reply = StoreReply(number, None, "failed", "It did not answer.")
        del self._awaited[number]
        if not reply.error:
            return reply.result
        if reply.error == "failed" and self.lender == lender:
            self.lender = ""
        kind = {"no room": NoRoom, "damaged": Damaged, "failed": StoreError}[reply.error]
        raise kind(f"A request to the store went through worker {lender}. {reply.message}")


def serve(store: Store, request: StoreRequest) -> StoreReply:
    """The lender's side."""
    try:
        if _is_too_large(result := _call(store, request.method, request.path, request.arguments)):
            raise StoreError(_TOO_LARGE.format(request.path))
    except NoRoom as error:
        return StoreReply(request.number, None, "no room", str(error))
    except Damaged as error:
        return StoreReply(request.number, None, "damaged", str(error))
    except UnbrokenError as error:
        return StoreReply(request.number, None, "failed", str(error))
    return StoreReply(request.number, result)


def _call(store: Store, method: StoreMethod, path: str, arguments: tuple[Any, ...]) -> Any:
    return getattr(store, method)(path, *(map(os.fsdecode, arguments) if method == "delete" else arguments))


def _is_too_large(value: object) -> bool:
    return isinstance(value, bytes) and len(value) > _LARGEST

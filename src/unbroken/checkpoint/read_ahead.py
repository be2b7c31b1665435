"""Asks for the next parts of a checkpoint before they are needed. One request at a time would use little of a link."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from functools import partial
from itertools import chain, islice
from typing import Any

from unbroken.checkpoint.shards import is_read_in_pieces
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.checkpoint.store.timeouts import ReadThreads
from unbroken.comm.messages import Shard

AHEAD = 3
"""Requests. With the present one, their answers fit the memory that the planner sets aside for buffers."""
_WORTH_IT = 1 << 20
"""Bytes of a shard."""
_Request = tuple[str, int] | tuple[str, int, int, int]
"""The arguments of `get`, or those of `get_part`."""


class ReadAhead:
    """Wraps a store. An early answer serves only once, so the repeat of a late request goes to the store."""

    def __init__(self, store: Store, threads: ReadThreads) -> None:
        self._store, self._threads, self._lock = store, threads, threading.Lock()
        self._upcoming: list[Shard] = []
        self._begun: dict[_Request, Future[bytes | None]] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def expect(self, shards: Sequence[Shard]) -> None:
        """They will be read in this order."""
        with self._lock:
            self._upcoming, self._begun = [shard for shard in shards if shard.size >= _WORTH_IT], {}

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._answer((path, limit or 0), partial(self._store.get, path, limit), iter(()))

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        starts = range(stop, size, PIECE_BYTES) if stop - start == PIECE_BYTES else ()
        rest = ((path, size, first, min(first + PIECE_BYTES, size)) for first in starts)
        return self._answer((path, size, start, stop), partial(self._store.get_part, path, size, start, stop), rest)

    def _answer(self, request: _Request, ask: Callable[[], bytes | None], rest: Iterator[_Request]) -> bytes | None:
        """`rest` has the further pieces of the same file."""
        with self._lock:
            early = self._begun.pop(request, None)
            place = next((place for place, shard in enumerate(self._upcoming) if shard.path == request[0]), None)
            if place is not None:
                done, self._upcoming = {shard.path for shard in self._upcoming[:place]}, self._upcoming[place:]
                self._begun = {other: answer for other, answer in self._begun.items() if other[0] not in done}
                self._begin(chain(rest, self._whole_shards_after(request)))
        return early.result() if early else ask()

    def _whole_shards_after(self, request: _Request) -> Iterator[_Request]:
        """Where a large shard's pieces begin is known only from its header. So nothing beyond that is asked for."""
        is_header = len(request) == 4 and request[2] == 0
        for shard in () if is_header else islice(self._upcoming, 1, None):
            if is_read_in_pieces(shard):
                return
            yield shard.path, shard.size

    def _begin(self, requests: Iterator[_Request]) -> None:
        for request in islice(requests, AHEAD):
            ask = partial(self._store.get, *request) if len(request) == 2 else partial(self._store.get_part, *request)
            if request not in self._begun and len(self._begun) < AHEAD and (answer := self._threads.start(ask)):
                self._begun[request] = answer

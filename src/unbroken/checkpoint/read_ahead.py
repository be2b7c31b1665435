"""Reads a checkpoint's layer states on several threads, each into its place, while the worker builds the next layers.

One request at a time would use little of a link, and one thread takes several times as long as a copy.
"""

from collections.abc import Callable, Collection
from concurrent.futures import CancelledError, Future, wait
from contextlib import closing
from functools import partial
from typing import cast

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.shards import read_tensors, shards_by_layer_state
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.timeouts import CancellableStore
from unbroken.comm.messages import Shard
from unbroken.comm.optional_work import Pool
from unbroken.numerics.state import State

THREADS = 4
"""Their shards fit the memory that the planner sets aside for buffers."""
_WORTH_A_THREAD = 1 << 20
"""Bytes of a shard."""
_POLL_SECONDS = 0.02
Check = Callable[[], None]
"""It is called during a wait, and ends that by raising."""


class ReadAhead:
    def __init__(
        self, store: Store, manifest: Manifest, names: Collection[str], open_store: Callable[[Check], CancellableStore]
    ) -> None:
        """The calling thread reads small shards itself, from `store`. Each other read opens a store of its own."""
        self._store, self._open_store, self._shards = store, open_store, shards_by_layer_state(manifest, names)
        self._pool, self._is_closed = Pool("restore", THREADS), False
        self._reads: dict[str, Future[State]] = {}
        """By path. A shard may hold tensors of several layer states, and each takes out its own."""
        self._constants: State = {}
        self._variables: State = {}

    def begin(self, name: str, constants: State, variables: State) -> None:
        """The other arguments are as for `read_tensors`. They may be written to until `take` or `close` returns."""
        self._constants |= {key: tensor for key, tensor in constants.items() if tensor.is_cpu}
        self._variables |= variables
        for shard in self._shards[name]:
            if shard.path not in self._reads and shard.size >= _WORTH_A_THREAD:
                self._reads[shard.path] = self._pool.submit(partial(self._read, shard))

    def take(self, name: str, check: Check) -> State:
        """Waits for a layer state that was begun."""
        state: State = {}
        for shard in self._shards[name]:
            if shard.path not in self._reads:
                self._reads[shard.path] = Future()
                self._reads[shard.path].set_result(read_tensors(self._store, shard, self._constants, self._variables))
            while not wait([read := self._reads[shard.path]], _POLL_SECONDS).done:
                check()
            state |= {key: read.result().pop(key) for key in shard.tensors[name]}
        for key in state:  # The load may replace these tensors, which then must not stay in memory.
            self._constants.pop(key, None)
            self._variables.pop(key, None)
        return state

    def close(self) -> None:
        """A request that hangs is left behind, but it writes to no tensor."""
        self._is_closed = True
        wait([read for read in self._reads.values() if not read.cancel()])
        self._reads.clear()

    def _read(self, shard: Shard) -> State:
        with closing(self._open_store(self._raise_if_closed)) as store:
            return read_tensors(cast(Store, store), shard, self._constants, self._variables)

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            raise CancelledError

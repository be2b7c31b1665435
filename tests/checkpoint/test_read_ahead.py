"""A worker reads a checkpoint with several requests at a time, and asks for no byte twice."""

import threading
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
import torch

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.read_ahead import AHEAD, ReadAhead
from unbroken.checkpoint.shards import read_layer_states, reading_order, serialise, write_shard
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore

_MIB = 1 << 18
"""Elements."""


class _Watched:
    """Holds its first large requests until `together` of them are under way. The one numbered `hangs` never ends."""

    def __init__(self, store: Any, together: int, hangs: int = 0) -> None:
        self.requests, self.released = Counter[tuple[object, ...]](), threading.Event()
        self._store, self._barrier, self._hangs = store, threading.Barrier(together), hangs
        self._numbers = iter(range(1, 1000))

    def _ask(self, method: str, size: int, *arguments: object) -> Any:
        self.requests[arguments] += 1
        if size >= PIECE_BYTES:
            if (number := next(self._numbers)) <= self._barrier.parties:
                self._barrier.wait(60)
            if number == self._hangs:
                self.released.wait()
        return getattr(self._store, method)(*arguments)

    def get(self, path: str, size: int) -> Any:
        return self._ask("get", size, path, size)

    def get_part(self, path: str, size: int, start: int, stop: int) -> Any:
        return self._ask("get_part", stop - start, path, size, start, stop)


@pytest.mark.parametrize("hangs", [0, 2])
@pytest.mark.parametrize("sizes", [(9, 9, 9, 9, 9, 20), (41, 9, 9, 0)], ids=["whole shards", "pieces"])
def test_requests_overlap_and_one_that_hangs_is_repeated(
    sizes: tuple[int, ...], hangs: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts._BYTES_PER_SECOND", 1 << 40)
    store: Any = open_store(str(tmp_path))
    states = {str(n): {f"{n}.weight": torch.randn(size * _MIB + 3)} for n, size in enumerate(sizes)}
    files = [file for name in reversed(states) for file in serialise({name: states[name]})]
    manifest = Manifest(1, {}, tuple(write_shard(store, f"{n}.safetensors", *f) for n, f in enumerate(files)), {})
    watched: Any = _Watched(store, AHEAD + 1, hangs)
    ahead: Any = ReadAhead(watched, threads := ReadThreads())
    ahead.expect(reading_order(manifest, states))
    try:
        repeating: Any = RepeatingStore(ahead, 0.5 if hangs else 600, lambda *_: None, threads)
        torch.testing.assert_close(dict(read_layer_states(repeating, manifest, states)), states, rtol=0, atol=0)
    finally:
        watched.released.set()
    assert (max(watched.requests.values()) > 1) == bool(hangs)

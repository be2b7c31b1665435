"""A worker reads a checkpoint with several requests at a time, and asks for no byte twice."""

import threading
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import torch

from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.read_ahead import THREADS, ReadAhead
from unbroken.checkpoint.shards import serialise, write_shard
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.checkpoint.store.timeouts import CancellableStore, ReadThreads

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

    def get(self, path: str, size: int = 0) -> Any:
        return self._ask("get", size, path, size) if size else None

    def get_part(self, path: str, size: int, start: int, stop: int) -> Any:
        return self._ask("get_part", stop - start, path, size, start, stop)


def _saved(folder: Path, sizes: tuple[int, ...]) -> tuple[Any, Manifest, dict[str, dict[str, torch.Tensor]]]:
    store: Any = open_store(str(folder))
    states = {str(n): {f"{n}.weight": torch.randn(size * _MIB + 3)} for n, size in enumerate(sizes)}
    files = [file for name in reversed(states) for file in serialise({name: states[name]})]
    shards = tuple(write_shard(store, f"{n}.safetensors", *file) for n, file in enumerate(files))
    return store, Manifest(1, {}, shards, {}), states


@pytest.mark.parametrize("hangs", [0, 2])
@pytest.mark.parametrize("sizes", [(9, 9, 9, 9, 9, 20), (41, 20, 9, 9, 0)], ids=["whole shards", "pieces"])
def test_requests_overlap_and_one_that_hangs_is_repeated(
    sizes: tuple[int, ...], hangs: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts._BYTES_PER_SECOND", 1 << 40)
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts.StoreWatchdog._run", lambda _: None)
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts._OVERDUE", 1000)
    store, manifest, states = _saved(tmp_path, sizes)
    watched: Any = _Watched(store, THREADS, hangs)
    places = {name: {key: torch.zeros_like(one) for key, one in state.items()} for name, state in states.items()}
    open_store = partial(CancellableStore, watched, ReadThreads(), 0.5 if hangs else 600)
    try:
        with closing(ReadAhead(watched, manifest, states, open_store)) as ahead:
            for name in states:
                ahead.begin(name, {}, places[name])
            read = {name: ahead.take(name, lambda: None) for name in states}
    finally:
        watched.released.set()
    torch.testing.assert_close(read, states, rtol=0, atol=0)
    assert all(read[name][key] is place for name in states for key, place in places[name].items())
    assert (max(watched.requests.values()) > 1) == bool(hangs)


def test_a_read_that_was_given_up_writes_to_no_tensor_when_its_request_ends(tmp_path: Path) -> None:
    store, manifest, states = _saved(tmp_path, (9,))
    watched: Any = _Watched(store, 1, hangs=1)
    place = torch.zeros_like(states["0"]["0.weight"])

    def give_up() -> None:
        if watched.requests:
            raise TimeoutError

    before = set(threading.enumerate())
    ahead = ReadAhead(watched, manifest, states, partial(CancellableStore, watched, ReadThreads(), 600))
    with closing(ahead), pytest.raises(TimeoutError):
        ahead.begin("0", {}, {"0.weight": place})
        ahead.take("0", give_up)
    watched.released.set()
    for thread in set(threading.enumerate()) - before:
        thread.join()
    assert not place.any()

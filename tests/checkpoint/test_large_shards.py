"""A tensor that is larger than a shard is saved and loaded in pieces, in the same format as ever."""

import errno
import gc
import mmap
import os
import queue
import re
import tempfile
import threading
import time
import weakref
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
import safetensors.torch
import torch

from tests.checkpoint.test_store import s3 as s3
from tests.checkpoint.test_store import server as server
from tests.checkpoint.test_store import store as store
from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from tests.worker.test_memory import save, write_all
from unbroken.checkpoint import spill
from unbroken.checkpoint.catalog import check_shard
from unbroken.checkpoint.shards import SHARD_BYTES, read_tensors, serialise, write_shard
from unbroken.checkpoint.store import Store, open_store
from unbroken.checkpoint.store.timeouts import RepeatingStore
from unbroken.checkpoint.writer import Writer
from unbroken.comm.messages import Permit, SequenceNumber, Shard, Writing
from unbroken.device.host import tensor_digest
from unbroken.errors import Damaged

MIB, NAME = 1 << 20, "0.weight"


def table() -> torch.Tensor:
    return torch.arange(SHARD_BYTES // 4 + 1000, dtype=torch.float32).view(4, -1)


def saved(store: Store, tensor: torch.Tensor, room: int = 0) -> Shard:
    told = queue.SimpleQueue[Writing]()
    writer = Writer(store, "worker", told.put, PATIENCE)
    save(writer, {"0": {NAME: tensor}}, room)
    (shard,) = write_all(writer, told)
    writer.close(PATIENCE)
    return shard


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.complex64, torch.float4_e2m1fn_x2], ids=str)
def test_the_file_is_the_one_that_safetensors_writes(tmp_path: Path, dtype: torch.dtype) -> None:
    tensor, store = table().view(dtype), open_store(str(tmp_path))
    ((data, contents),) = serialise({"0": {NAME: tensor}})
    assert bytes(data) == safetensors.torch.save({NAME: tensor})
    read = read_tensors(store, write_shard(store, "shard", data, contents))[NAME]
    assert (read.dtype, read.shape, tensor_digest(read)) == (dtype, tensor.shape, tensor_digest(tensor))


@pytest.mark.parametrize("room", [0, 1 << 30])
def test_a_constant_is_read_in_place(store: Store, room: int) -> None:
    shard, constant = saved(store, table(), room), table()
    constant[-1, -1] = constant[0, 0] = -1
    assert read_tensors(store, shard, {NAME: constant})[NAME] is constant and constant.equal(table())
    assert read_tensors(store, shard, {NAME: table().t()})[NAME].equal(table())


@pytest.mark.filterwarnings("ignore:The given buffer is not writable")
def test_a_constant_may_be_read_only(tmp_path: Path) -> None:
    (tmp_path / "weights").write_bytes(table().numpy().tobytes())
    with (tmp_path / "weights").open("rb") as file:
        constant = torch.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), dtype=torch.float32)
    store = open_store(str(tmp_path))
    assert read_tensors(store, saved(store, table()), {NAME: constant.view(4, -1)})[NAME].equal(table())


_DAMAGE: dict[str, Callable[[bytes], bytes]] = {
    "a flipped bit": lambda data: data[:-1] + bytes([data[-1] ^ 1]),
    "another shape": lambda data: data.replace(b"[4,", b"[5,", 1),
    "no header": lambda data: b"\xff" * 16 + data[16:],
    "short": lambda data: data[:-1],
    "long": lambda data: data + b"x",
    "empty": lambda _: b"",
}


def test_damage_is_reported_and_reaches_no_constant(store: Store) -> None:
    shard, constant = saved(store, table()), torch.zeros_like(table())
    intact = store.get(shard.path) or b""
    for damage in (*_DAMAGE.values(), None):
        store.put(shard.path, damage(intact)) if damage else store.delete(shard.path)
        for read in (check_shard, read_tensors, lambda *given: read_tensors(*given, {NAME: constant})):
            with pytest.raises(Damaged, match=re.escape(shard.path)):
                read(store, shard)
    assert not constant.any()


def longest_silence(work: Callable[[], object]) -> float:
    """The longest time for which another thread did not run, as a share of the time that `work` took."""
    worker, times = threading.Thread(target=work), [time.monotonic()]
    worker.start()
    while worker.is_alive():
        time.sleep(0.001)
        times.append(time.monotonic())
    times.append(time.monotonic())
    return max(after - before for before, after in pairwise(times)) / (times[-1] - times[0])


def test_heartbeats_go_on_while_a_large_tensor_is_copied_and_read(tmp_path: Path) -> None:
    """A busy machine also silences a thread, so the quietest of a few measurements counts."""
    store, states = open_store(str(tmp_path)), {"0": {NAME: torch.ones(64 * MIB)}}
    shard = saved(store, states["0"][NAME])
    for work in (lambda: list(serialise(states)), lambda: read_tensors(store, shard)):
        assert any(longest_silence(work) < 0.25 for _ in range(20))


def test_permits_arrive_while_shards_are_moved_to_a_slow_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The thread that takes permits also sends the heartbeats."""

    def slowly(**how: Any) -> Any:
        opening.set()
        in_time.append(thawed.wait(PATIENCE / 2))
        return opened(**how)

    opening, thawed, opened, in_time = threading.Event(), threading.Event(), tempfile.TemporaryFile, list[bool]()
    store, told, seq = open_store(str(tmp_path)), queue.SimpleQueue[Writing](), SequenceNumber(1, 1)
    monkeypatch.setattr(tempfile, "TemporaryFile", slowly)
    writer = Writer(store, "worker", told.put, 4 * PATIENCE)
    save(writer, {"0": {NAME: table()}}, room=1 << 30)
    (spilling := threading.Thread(target=writer.make_room)).start()
    assert opening.wait(PATIENCE)
    writer.permit(Permit(seq, 0, ("0", 0)))
    thawed.set()
    spilling.join()
    (shard,) = write_all(writer, told)
    writer.close(PATIENCE)
    assert in_time == [True] and read_tensors(store, shard)[NAME].equal(table())


@pytest.mark.parametrize("large", [True, False])
def test_a_spilled_shard_that_cannot_be_read_costs_only_its_attempt(
    store: Store, large: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """To a mapping, a page beyond the file's end is the same as one that the disk cannot read. It means SIGBUS."""

    def read_from_a_failing_disk(extent: spill.Extent) -> Any:
        data = read(extent)
        with extent.file.descriptor(extent) as descriptor:
            os.ftruncate(descriptor, 0)
        return data

    read = spill.read
    monkeypatch.setattr(spill, "read", read_from_a_failing_disk)
    monkeypatch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    tensor, told = table() if large else torch.ones(MIB), queue.SimpleQueue[Writing]()
    writer = Writer(store, "worker", told.put, PATIENCE)
    save(writer, {"0": {NAME: tensor}}, room=0)
    assert not write_all(writer, told)
    save(writer, {"0": {NAME: tensor}}, room=0, number=2)
    (shard,) = write_all(writer, told, number=2)
    writer.close(PATIENCE)
    assert read_tensors(store, shard)[NAME].equal(tensor)


def test_an_answer_of_the_store_is_freed_without_the_garbage_collector(tmp_path: Path) -> None:
    """Otherwise the pieces of a large tensor pile up during a restore."""
    gc.disable()
    try:
        answer = weakref.ref(RepeatingStore(open_store(str(tmp_path)), PATIENCE).ask("read", "piece", table)[0])
        eventually(lambda: answer() is None, "the answer to be freed")
    finally:
        gc.enable()

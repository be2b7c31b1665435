"""Copies in TMPDIR take a fixed number of files, and neither a hung disk nor a shortage harms their worker."""

import os
import queue
import resource
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import IO, Any, NoReturn

import psutil
import pytest
import torch

from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from tests.worker.test_memory import save, write_all
from unbroken.checkpoint import spill
from unbroken.checkpoint.held_shards import Group, HeldShards
from unbroken.checkpoint.shards import decode, read_tensors, serialise, write_shard
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.base import Unreadable
from unbroken.checkpoint.writer import Writer
from unbroken.comm.messages import Writing

MIB = 1 << 20


@pytest.fixture
def files(monkeypatch: pytest.MonkeyPatch) -> list[IO[bytes]]:
    """All temporary files that have been opened."""
    opened, real = [], tempfile.TemporaryFile
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **how: opened.append(real(**how)) or opened[-1])
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)
    return opened


@pytest.fixture
def few_files() -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (psutil.Process().num_fds() + 1024, limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_a_write_that_was_given_up_keeps_its_file_until_it_returns(
    files: list[IO[bytes]], monkeypatch: pytest.MonkeyPatch
) -> None:
    def write_after_the_stall(*arguments: Any) -> int:
        stalled.set()
        assert thawed.wait(PATIENCE)
        written.append(write(*arguments))
        return written[-1]

    stalled, thawed, write, written = threading.Event(), threading.Event(), os.pwrite, []
    monkeypatch.setattr(os, "pwrite", write_after_the_stall)
    spiller, extent = spill.Spiller(0.2), spill.SpillFile().reserve(3 * MIB)
    assert spiller.try_to_write(extent, [bytes(MIB)] * 3) is None
    assert stalled.wait(PATIENCE)
    spill.free(extent)
    assert isinstance(spiller.spill([bytes(MIB)]), bytes), "no other thread goes to a disk that hangs"
    assert len(files) == 1 and not files[0].closed
    thawed.set()
    eventually(lambda: files[0].closed, "the file to be closed")
    assert written == [MIB]
    with pytest.raises(Unreadable):
        spill.read(extent)


def test_as_many_shards_as_75_gb_need_take_two_files(
    files: list[IO[bytes]], few_files: None, monkeypatch: pytest.MonkeyPatch
) -> None:
    count = 75 * 10**9 // (16 * MIB)
    monkeypatch.setattr("unbroken.checkpoint.shards.SHARD_BYTES", 1)
    monkeypatch.setattr(spill, "MIN_BYTES", 0)
    state = {f"0.{index}": torch.tensor([index]) for index in range(count)}
    held = HeldShards([Group({"0": state}, 0, 2)], 0, spill.Spiller(PATIENCE))
    held.copy_from_state()
    found = {}
    for index in range(count):
        found |= decode(spill.read(held.get(("0", index))[0]))
    assert found == state and len(files) == 2
    held.clear()
    eventually(lambda: all(file.closed for file in files), "the files to be closed")


def test_a_large_extent_is_read_from_its_own_place(files: list[IO[bytes]]) -> None:
    file, datas = spill.SpillFile(), [os.urandom(size) for size in (MIB + 1, 17 * MIB, MIB + 3)]
    extents = [spill.to_disk([data], len(data), file) for data in datas]
    spill.free(extents[0], extents[0])
    assert [bytes(spill.read(extent)) for extent in extents[1:]] == datas[1:]
    assert spill.read_part(extents[1], 17 * MIB - 5, MIB) == (datas[1][-5:], 17 * MIB)


def test_a_shard_that_fits_neither_the_disk_nor_the_host_s_memory_is_given_up(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "pwrite", lambda *_: 0)
    monkeypatch.setattr(spill, "get_device", lambda _: SimpleNamespace(available_memory=lambda: MIB))
    held = HeldShards([Group({"0": {"0.weight": torch.ones(MIB)}})], 0, spill.Spiller(PATIENCE))
    held.leave_the_state()
    assert not (held.reads_the_state or held.has_own_left or held.get(("0", 0)))


@pytest.mark.parametrize("fault", ["no threads", "a spill raises", "an upload raises"])
def test_a_checkpoint_is_written_whatever_becomes_of_its_optional_work(
    fault: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> NoReturn:
        raise RuntimeError("can't start new thread") if fault == "no threads" else MemoryError

    def fail_once(*_: object) -> NoReturn:
        monkeypatch.undo()
        raise MemoryError

    told = queue.SimpleQueue[Writing]()
    writer = Writer(store := open_store(str(tmp_path)), "worker", told.put, PATIENCE)
    if fault == "an upload raises":
        monkeypatch.setattr("unbroken.checkpoint.writer.write_shard", fail_once)
    else:
        monkeypatch.setattr(*((threading.Thread, "start") if fault == "no threads" else (os, "pwrite")), refuse)
    save(writer, {"0": {"0.weight": torch.ones(MIB)}}, room=0)
    assert read_tensors(store, write_all(writer, told)[0])["0.weight"].equal(torch.ones(MIB))
    writer.close(PATIENCE)


def test_a_shard_whose_header_has_changed_while_it_waited_is_not_reported_as_written(tmp_path: Path) -> None:
    ((data, contents),) = serialise({"0": {"0.weight": torch.ones(2, 3)}})
    with pytest.raises(Unreadable):
        write_shard(open_store(str(tmp_path)), "shard", bytes(data).replace(b"[2,3]", b"[3,3]"), contents)

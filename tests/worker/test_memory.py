"""A model that no process could hold trains, under limits that the operating system enforces."""

import os
import queue
import re
import signal
import tempfile
import threading
from collections import defaultdict
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest
import torch

from tests.support.harness import PATIENCE, ROOT, Command, Event, sets
from tests.support.inprocess import path
from unbroken.checkpoint.held_shards import Group
from unbroken.checkpoint.shards import read_tensors
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm.messages import Permit, SequenceNumber, Shard, StateHashes, Writing
from unbroken.numerics.state import State

MIB = 1 << 20
WIDTH = 1536
STATE = 4 * 4 * WIDTH * WIDTH
"""Bytes of one layer: float32 weights, and three tensors of AMSGrad."""


def large(folder: Path, limit: str, *flags: object, **arguments: int) -> Command:
    job = [path("large"), *sets(log=str(folder / "built"), width=WIDTH, **arguments)]
    return Command("run", *job, "--dir", folder / "run", "--json", "--deadline", 60, *flags, prefix=["prlimit", limit])


def peak(worker: Event) -> int:
    found = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{worker['pid']}/status").read_text())
    assert found
    return int(found[1]) << 10


def test_a_model_twice_the_limit_of_each_process(tmp_path: Path) -> None:
    """No flag names the limit or the stages."""
    limit, layers = 700 * MIB, 39
    assert layers * STATE >= 2 * limit
    (gate := tmp_path / "gate").touch()
    with large(tmp_path, f"--data={limit}", "--workers", 13, layers=layers) as run:
        workers = run.wait_for("layout")["workers"]
        for worker in workers:
            assert re.search(rf"Max data size +{limit} +{limit}", Path(f"/proc/{worker['pid']}/limits").read_text())
        gate.unlink()
        run.wait()
    assert list(run.bits()) == [1, 2] and len(run.all("layout")) == 1 and not run.all("evicted") and not run.errors
    assert sum(file.stat().st_size for file in tmp_path.rglob("*.safetensors")) >= 2 * limit

    built: dict[int, set[int]] = defaultdict(set)
    most_alive: dict[int, int] = defaultdict(int)
    for pid, index, alive in (map(int, line.split()) for line in (tmp_path / "built").read_text().splitlines()):
        built[pid].add(index)
        assert alive <= len(built[pid])
        most_alive[pid] = max(most_alive[pid], alive)
    assert [built.pop(worker["pid"]) for worker in workers] == [set(worker["layers"]) for worker in workers]
    survey = next(iter(built))
    assert most_alive[survey] == 1, "the survey holds one layer at a time"
    assert all({index} in built.values() for index in range(layers)), "one process measures one layer"
    # The others compare the layers with the plain loop, a few at a time.
    assert max(most_alive[pid] for pid in built) * STATE <= limit / 3


def test_memory_decides_the_stages_and_is_kept_to(tmp_path: Path) -> None:
    """Checkpoints included. The limit on address space is for etcd, which by default maps 10 GB."""
    flags = ("--workers", 3, "--memory", "700MiB", "--save-every", 1)
    with large(tmp_path, f"--as={1500 * MIB}", *flags, layers=9, steps=10**6) as run:
        workers = run.wait_for("layout")["workers"]
        run.wait_for("saved", lambda event: event["step"] >= 2)
        assert len({worker["stage"] for worker in workers}) == 3
        assert max(map(peak, workers)) <= 700 * MIB


def test_a_new_cut_is_made_within_the_memory(tmp_path: Path) -> None:
    """Nearly every layer changes hands, and the old and the new do not fit together."""
    flags = ("--workers", 4, "--memory", "1000MiB", "--schedule", "interleaved", "--max-restarts", 0)
    with large(tmp_path, "--core=0", *flags, layers=24, steps=10**6) as run:
        run.wait_for("step")
        os.kill(run.all("layout")[-1]["workers"][0]["pid"], signal.SIGTERM)
        layout = run.wait_for("layout", lambda event: len(event["workers"]) == 3)
        run.wait_for("step", since=run.events.index(layout))
        assert max(map(peak, layout["workers"])) <= 1000 * MIB and not run.all("restored")


def save(writer: Writer, states: dict[str, State], room: int, number: int = 1) -> None:
    """Starts a checkpoint of step 1, which this writer has to itself."""
    writer.save(SequenceNumber(1, number), StateHashes(1), [Group(states)], room, copy_first=True)


def permit_next(writer: Writer, writing: Writing) -> bool:
    """Answers a report as a coordinator would. False once the writer has no shard left."""
    written = {shard for shard, _ in writing.written}
    own = [(holding.group, index) for holding in writing.holdings for index in holding.own]
    if left := [shard for shard in own if shard not in written]:
        writer.permit(Permit(writing.seq, writing.asks, left[0]))
    return bool(left)


def write_all(writer: Writer, told: "queue.SimpleQueue[Writing]", number: int = 1) -> tuple[Shard, ...]:
    while (writing := told.get(timeout=PATIENCE)).seq.number != number or permit_next(writer, writing):
        pass
    return tuple(shard for _, shard in writing.written)


def test_the_copy_of_a_checkpoint_gives_way_to_learners(tmp_path: Path) -> None:
    store, told = open_store(str(tmp_path / "away")), queue.SimpleQueue[Writing]()
    weights = {str(i): {f"{i}.weight": torch.full((10 * MIB,), float(i))} for i in range(4)}
    writer = Writer(store, "worker", told.put, PATIENCE)
    save(writer, weights, room=1 << 30)
    while not told.get(timeout=PATIENCE).trouble:
        pass
    before = psutil.Process().memory_info().rss
    writer.make_room()
    assert before - psutil.Process().memory_info().rss > 100 * MIB
    (tmp_path / "away").mkdir()
    shards = write_all(writer, told)
    writer.close(PATIENCE)
    saved = {name: tensor for shard in shards for name, tensor in read_tensors(store, shard).items()}
    assert len(saved) == 4 and all(saved[name].equal(own) for state in weights.values() for name, own in state.items())


def test_training_does_not_wait_for_a_jammed_local_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    thawed, opened, told = threading.Event(), tempfile.TemporaryFile, queue.SimpleQueue[Writing]()
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **how: thawed.wait(PATIENCE) and opened(**how))
    writer = Writer(store := open_store(str(tmp_path)), "worker", told.put, deadline=1)
    save(writer, {"0": {"0.weight": torch.ones(MIB)}}, room=0)
    writer.make_room()
    shards = write_all(writer, told)
    assert "spill" in [thread.name for thread in threading.enumerate()]
    assert read_tensors(store, shards[0])["0.weight"].equal(torch.ones(MIB))
    thawed.set()
    writer.close(PATIENCE)


@pytest.mark.parametrize("call", ["pread", "close"])
def test_a_local_disk_that_jams_under_a_spilled_shard_holds_up_no_checkpoint(
    call: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Either the share is written, or the trouble is reported, so that peer replicas write it."""
    thawed, told = threading.Event(), queue.SimpleQueue[Writing]()
    file = Mock(wraps=(real := (tmp_path / "spilled").open("w+b", buffering=0)))
    owner, hung = (os, os.pread) if call == "pread" else (file, real.close)
    monkeypatch.setattr(owner, call, lambda *arguments: thawed.wait() and hung(*arguments))
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **_: file)
    writer = Writer(store := open_store(str(tmp_path)), "worker", told.put, deadline=1)
    monkeypatch.setattr(writer._spiller, "_patience", PATIENCE)
    save(writer, {"0": {"0.weight": torch.ones(MIB)}}, room=0)
    while call == "pread" and "TMPDIR" not in (writing := told.get(timeout=PATIENCE)).trouble:
        permit_next(writer, writing)
    if call == "pread":
        thawed.set()
    assert read_tensors(store, write_all(writer, told)[0])["0.weight"].equal(torch.ones(MIB))
    thawed.set()
    writer.close(PATIENCE)


def test_a_worker_holds_the_code_of_every_layer_from_its_start(tmp_path: Path) -> None:
    """The last layers run no convolution, whose code is tens of megabytes. A later layout may give them one."""
    job = [ROOT / "benchmarks/jobs/images.py", *sets(steps=10**6)]
    with Command("run", *job, "--dir", tmp_path, "--json", "--deadline", 60, "--workers", 5, "--stages", 5) as run:
        workers = run.wait_for("layout")["workers"]
        run.wait_for("step")
        held = [psutil.Process(worker["pid"]).memory_info().shared for worker in workers]
    assert max(held) - min(held) < 8 * MIB

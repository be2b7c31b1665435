"""The copies that let a checkpoint outlive its writers, with real files, threads and sockets.

tests/simulation/test_churn.py has the coordinator's side.
"""

import os
import queue
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest
import torch

from tests.support.checkpoint_runs import assert_exact, start
from tests.support.fault_trial import Trial, boss, pids, settled
from tests.support.harness import JOBS, PATIENCE
from tests.support.loopback import network_of
from tests.support.servers import eventually
from unbroken.checkpoint import spill
from unbroken.checkpoint.held_shards import Group, HeldShards
from unbroken.checkpoint.manifest import attempt_of
from unbroken.checkpoint.shards import SHARD_BYTES, encode, read_tensors
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.writer import Writer
from unbroken.comm.messages import CopyShards, Permit, SequenceNumber, StateHashes, Writing
from unbroken.comm.sockets import Keys
from unbroken.comm.transport import Transport
from unbroken.numerics.state import State
from unbroken.observe.verify import verify
from unbroken.worker.courier import Courier

MIB, SEQ = 1 << 20, SequenceNumber(1, 1)


@pytest.fixture(autouse=True)
def on_a_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)


def states() -> dict[str, State]:
    """Three replicas get one shard of 4 MiB each."""
    return {str(layer): {f"{layer}.weight": torch.full((MIB,), float(layer))} for layer in range(3)}


def count(held: HeldShards) -> int:
    return sum(sum(holding.held) for holding in held.holdings())


def next_report(told: "queue.SimpleQueue[Writing]", condition: Callable[[Writing], object]) -> Writing:
    while not condition(writing := told.get(timeout=PATIENCE)):
        pass
    return writing


def test_each_replica_has_the_same_bytes_for_a_shard_as_its_owner() -> None:
    replicas = [HeldShards([Group(states(), place, 3)], room=1 << 30) for place in range(3)]
    assert [count(held) for held in replicas] == [1, 1, 1], "a replica begins with its own share"
    for held in replicas:
        held.copy_from_state()
    for index in range(3):
        payloads = [held.get(("0", index))[0] for held in replicas]
        assert sum(isinstance(payload, bytes) for payload in payloads) == 1, "copies take no memory"
        assert len({payload if isinstance(payload, bytes) else spill.read(payload) for payload in payloads}) == 1


def test_an_update_does_not_wait_for_a_copy_and_that_copy_is_dropped(monkeypatch: pytest.MonkeyPatch) -> None:
    def open_slowly(**how: int) -> object:
        opening.set()
        assert thawed.wait(PATIENCE)
        return opened(**how)

    opening, thawed, opened = threading.Event(), threading.Event(), tempfile.TemporaryFile
    held = HeldShards([Group(states(), 0, 3)], room=1 << 30)
    monkeypatch.setattr(tempfile, "TemporaryFile", open_slowly)
    (copier := threading.Thread(target=held.copy_from_state)).start()
    assert opening.wait(PATIENCE)
    held.leave_the_state()
    thawed.set()
    copier.join()
    assert count(held) == 1


@pytest.mark.parametrize("room", [0, 1 << 30])
def test_an_update_waits_for_the_own_share_and_a_copy_that_it_overtakes_is_dropped(
    room: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    def encode_slowly(shard: dict[str, State]) -> object:
        if threading.current_thread() is copier:
            copying.set()
            assert updated.wait(PATIENCE)
        return encode(shard)

    copying, updated, live = threading.Event(), threading.Event(), states()
    held = HeldShards([Group(live, 0, 3)], room, spill.Spiller(PATIENCE))
    monkeypatch.setattr("unbroken.checkpoint.held_shards.encode", encode_slowly)
    (copier := threading.Thread(target=held.copy_from_state)).start()
    assert copying.wait(PATIENCE)
    held.leave_the_state()
    live["0"]["0.weight"] += 1
    updated.set()
    copier.join()
    payload = held.get(("0", 0))[0]
    assert (payload if room else spill.read(payload)).endswith(bytes(4 * MIB))


def test_a_job_that_changes_its_weights_for_a_moment_still_gets_its_checkpoints(tmp_path: Path) -> None:
    with start(tmp_path, "--save-every", 2, job=JOBS / "borrowed_weights.py") as run:
        run.wait_for("saved")
    assert sum("do not hold the agreed state" in warning["message"] for warning in run.all("warning")) <= 1
    assert verify(str(tmp_path)).ok


def test_copies_leave_room_on_the_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spill, "free_bytes", lambda: 100 * MIB)
    (held := HeldShards([Group(states(), 0, 3)], room=1 << 30)).copy_from_state()
    assert count(held) == 1 and not held.reads_the_state


def test_copies_count_as_memory_if_tmpdir_is_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spill, "disk_is_memory", lambda: True)
    (held := HeldShards([Group(states(), 0, 3)], room=14 * MIB)).copy_from_state()
    assert count(held) == 2
    held.make_room(spill.Spiller(PATIENCE))
    assert count(held) == 1


def test_a_newcomer_writes_the_shards_that_it_has_copied_from_a_holder(tmp_path: Path) -> None:
    def receive() -> None:
        while not done.wait(0.01):
            for transport in transports:
                transport.receive(time.monotonic())

    saved = states() | {"3": {"3.table": torch.rand(SHARD_BYTES // 4 + 1000)}, "4": {"4.scale": torch.ones(())}}
    store, done = open_store(str(tmp_path)), threading.Event()
    told = {name: queue.SimpleQueue[Writing]() for name in ("holder", "newcomer")}
    holder, newcomer = (Writer(store, name, told[name].put, PATIENCE) for name in told)
    holder.save(SEQ, StateHashes(1), [Group(saved, 0, 4)], room=1 << 30)
    (holding,) = next_report(told["holder"], lambda writing: not writing.is_copying).holdings
    shards = tuple(("0", index) for index in range(len(holding.held)))
    with network_of(Keys("token", "run")) as network:
        transports = [Transport(network, name, PATIENCE) for name in told]
        Courier(transports[0], PATIENCE, holder.lend)
        (receiver := threading.Thread(target=receive)).start()
        order = CopyShards(SEQ, "holder", transports[0].address, (("0", 99), *shards), (holding,), StateHashes(1), None)
        newcomer.copy_from_peer(order, Courier(transports[1], PATIENCE, newcomer.lend).fetch)
        writing = next_report(told["newcomer"], lambda writing: writing.asks and all(writing.holdings[0].held))
        done.set()
        receiver.join()
    holder.close(PATIENCE)
    for number, shard in enumerate(shards, 1):
        newcomer.permit(Permit(SEQ, writing.asks, shard))
        writing = next_report(told["newcomer"], lambda one, number=number: one.asks and len(one.written) == number)
    newcomer.close(PATIENCE)
    read = {name: tensor for _, shard in writing.written for name, tensor in read_tensors(store, shard).items()}
    assert len(read) == 5 and all(read[name].equal(own) for state in saved.values() for name, own in state.items())


def test_a_failed_upload_that_arrives_late_overwrites_no_other_shard(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Shard 0 fails twice. A peer has then written it, so the next permit is for shard 1."""

    def put(path: str, data: bytes) -> object:
        if path.endswith(".safetensors") and len(late) < 2:
            late.append((path, data))
            raise StoreError("The gateway has timed out.")
        return real(path, data)

    store, told, late = open_store(str(tmp_path)), queue.SimpleQueue[Writing](), list[tuple[str, bytes]]()
    real, writer, asked = store.put, Writer(store, "worker", told.put, PATIENCE), 0
    monkeypatch.setattr(store, "put", put)
    writer.save(SEQ, StateHashes(1), [Group(states(), 0, 3)], room=1 << 30)
    for index in (0, 0, 1):
        asked = next_report(told, lambda one, asked=asked: one.asks > asked and not one.is_copying).asks
        writer.permit(Permit(SEQ, asked, ("0", index)))
    ((_, shard),) = next_report(told, lambda writing: writing.written).written
    writer.close(PATIENCE)
    real(*late[0])
    assert late[0] == late[1] and read_tensors(store, shard)["1.weight"].equal(states()["1"]["1.weight"])


def test_a_real_checkpoint_outlives_a_writer_and_then_its_coordinator(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The writer is held between its upload and its report of that, so the attempt cannot end without its peers."""
    (trial := Trial(tmp_path)).hurry()
    with monkeypatch.context() as patch:
        patch.setenv("TRAPS", trial.environment["TRAPS"])
        command = start(tmp_path / "run", "--workers", 3, "--max-stages", 1, "--save-every", 2, ballast=80_000)
    with command:
        command.wait_for("saved")
        for kills_the_coordinator in (False, True):
            layout = settled(command, 3)
            trap = trial.arm("saving", "sleep", PATIENCE, only=min(pids(layout)))
            eventually(trap.firings, "a checkpoint that is under way")
            step = max(filter(None, map(attempt_of, open_store(str(tmp_path / "run")).list("saves"))))[0]
            command.wait_for("step", lambda event, step=step: event["step"] > step + 2)
            for pid in (*[boss(layout)] * kills_the_coordinator, min(pids(layout))):
                os.kill(pid, signal.SIGKILL)
            assert command.wait_for("saved", lambda event, step=step: event["step"] >= step)["step"] == step
        command.process.terminate()
        command.wait(128 + signal.SIGTERM)
    assert_exact(tmp_path / "run", tmp_path, command, ballast=80_000)

"""The copy that a worker makes before each update gives the very shards that its live state gave then."""

import os
import threading
from types import SimpleNamespace

import pytest
import torch
from torch import nn

from unbroken.checkpoint import spill
from unbroken.comm.messages import StateHashes
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.worker import background_copy
from unbroken.worker.earlier_state import EarlierState
from unbroken.worker.emergency_files import HeldShard, cut_copy, cut_state


def _files(shards: list[HeldShard]) -> list[tuple[object, ...]]:
    return [(*shard[:3], bytes(spill.read(shard.copy()[0]))) for shard in shards]


@pytest.mark.parametrize(("rows", "disk"), [(3, "has room"), (3_000_000, "has room"), (3_000_000, "is full")])
def test_frozen_weights_are_not_copied_in_every_step(rows: int, disk: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spill, "free_bytes", lambda: 0 if disk == "is full" else 1 << 40)
    weight, frozen = nn.Parameter(torch.randn(3, rows).t()), nn.Parameter(torch.randn(1 << 20), requires_grad=False)
    buffers = {"odd": torch.ones(3, dtype=torch.bfloat16), "empty": torch.ones(0, 2), "scalar": torch.tensor(True)}
    live = {"0": LayerState("0", {"w": weight, "frozen": frozen}, lambda: buffers, [Trainable("w", weight)], None)}
    replica = SimpleNamespace(
        state_hashes=StateHashes(7, {"0": live["0"].digests()}), model=SimpleNamespace(layer_states=live)
    )
    spiller, earlier = spill.Spiller(600), EarlierState(1200)
    before = _files(cut_state("0", live["0"].state(), spiller, {}))

    earlier.renew(replica, spare_memory=1 << 30)
    weight.data += 1
    assert earlier.copy and len(spill.read(earlier.copy.data)) < weight.nbytes + 1000
    assert _files(cut_copy(earlier.copy, live, spiller)["0"]) == before


def test_a_copy_gives_way_if_other_workers_fill_the_disk_meanwhile(monkeypatch: pytest.MonkeyPatch) -> None:
    answers = iter([1 << 40])
    monkeypatch.setattr(spill, "free_bytes", lambda: next(answers, 0))
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)
    assert EarlierState(1200)._store([torch.ones(1 << 20)], 4 << 20, spare_memory=0) is None


def test_the_last_copy_does_not_count_against_the_room_for_the_next(monkeypatch: pytest.MonkeyPatch) -> None:
    weight, files = nn.Parameter(torch.ones(1 << 20)), []
    monkeypatch.setattr(spill, "free_bytes", lambda: 1 << 40 if all(file.closed for file in files) else 0)
    monkeypatch.setattr(spill, "free", lambda *_: None)  # Its thread may run at any later time.
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)
    model = SimpleNamespace(layer_states={"0": LayerState("0", {"w": weight}, dict, [Trainable("w", weight)], None)})
    earlier, digests = EarlierState(1200), {"0": model.layer_states["0"].digests()}
    for step in (1, 2, 3):
        earlier.renew(SimpleNamespace(state_hashes=StateHashes(step, digests), model=model), spare_memory=0)
        assert earlier.copy
        files.append(earlier.copy.data)


class Stage:
    """A state of 8 MB that has had its first update, and so knows that its copies go to the disk."""

    def __init__(self, deadline: float = 1200) -> None:
        self.weight, frozen = nn.Parameter(torch.randn(2 << 20)), nn.Parameter(torch.ones(5), requires_grad=False)
        buffers = {"odd": torch.ones(3, dtype=torch.bfloat16), "empty": torch.ones(0, 2), "turned": torch.eye(3, 2).t()}
        weights, trained = {"w": self.weight, "frozen": frozen}, [Trainable("w", self.weight)]
        self.live = {"0": LayerState("0", weights, lambda: buffers, trained, None)}
        self.model, self.earlier = SimpleNamespace(layer_states=self.live), EarlierState(1200)
        self.state_hashes = StateHashes(1, {"0": self.live["0"].digests()})
        self.update()
        self.earlier._timeout = deadline / 2

    def update(self) -> None:
        """Asserts that the copy has the state from before it."""
        before = _files(cut_state("0", self.live["0"].state(), spill.Spiller(600), {}))
        self.earlier.renew(self, spare_memory=1 << 30)
        self.weight.data += 1
        assert self.earlier.copy and self.earlier.copy.state == self.state_hashes
        assert self.copied() == before
        self.state_hashes = StateHashes(self.state_hashes.step + 1, {"0": self.live["0"].digests()})

    def copied(self) -> list[tuple[object, ...]]:
        return _files(cut_copy(self.earlier.copy, self.live, spill.Spiller(600))["0"])

    def copy_in_the_background(self) -> bool:
        self.earlier.begin(self)
        return self.earlier._background.finish(600) is not None


@pytest.fixture
def roomy_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spill, "free_bytes", lambda: 1 << 40)
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)


@pytest.mark.usefixtures("roomy_disk")
def test_two_files_take_turns_and_the_last_copy_stays_whole_until_the_update(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(background_copy, "_REUSE_SECONDS", 1e9)
    stage, files = Stage(), []
    monkeypatch.setattr(stage.earlier, "_store", None)
    for _ in range(5):
        last = stage.copied()
        assert stage.copy_in_the_background() and stage.copied() == last
        stage.update()
        files.append(stage.earlier.copy.data)
    assert len(set(files)) == 2


@pytest.mark.usefixtures("roomy_disk")
def test_a_weight_that_a_pass_changes_for_a_while_does_not_spoil_the_copy() -> None:
    stage = Stage()
    stage.weight.data.neg_()
    assert not stage.copy_in_the_background()
    stage.weight.data.neg_()
    stage.update()


@pytest.mark.usefixtures("roomy_disk")
@pytest.mark.parametrize("lack", ["room", "a disk"])
def test_a_second_file_takes_neither_memory_nor_others_room(lack: str, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Stage()
    stage.earlier._workers = 100
    monkeypatch.setattr(spill, "free_bytes", lambda: 1 << (30 if lack == "room" else 40))
    monkeypatch.setattr(spill, "disk_is_memory", lambda: lack == "a disk")
    assert not stage.copy_in_the_background()
    stage.update()


@pytest.mark.usefixtures("roomy_disk")
def test_memory_takes_the_copy_if_the_disk_hangs_in_the_background(monkeypatch: pytest.MonkeyPatch) -> None:
    stage, is_back = Stage(deadline=0.02), threading.Event()
    monkeypatch.setattr(os, "pwrite", lambda *_: is_back.wait() and 0)
    try:
        stage.earlier.begin(stage)
        stage.update()
        assert stage.earlier.memory
    finally:
        is_back.set()

"""The copy that a worker makes before each update gives the very shards that its live state gave then."""

import tempfile
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job
from unbroken.checkpoint import spill
from unbroken.checkpoint.store.base import Data
from unbroken.comm.messages import StateHashes
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.model import empty_model
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import combine_step_stats
from unbroken.worker.earlier_state import EarlierState
from unbroken.worker.emergency_files import HeldShard, cut_copy, cut_state, hash_of
from unbroken.worker.replica import Numerics, Replica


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
    weight, files, opened = nn.Parameter(torch.ones(1 << 20)), [], tempfile.TemporaryFile
    monkeypatch.setattr("unbroken.worker.earlier_state._REUSE_SECONDS", 0.0)
    monkeypatch.setattr(spill, "free_bytes", lambda: 1 << 40 if all(file.closed for file in files[:-1]) else 0)
    monkeypatch.setattr(spill, "in_background", lambda *_, **__: None)  # Its thread may run at any later time.
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **how: files.append(opened(**how)) or files[-1])
    monkeypatch.setattr(spill, "disk_is_memory", lambda: False)
    model = SimpleNamespace(layer_states={"0": LayerState("0", {"w": weight}, dict, [Trainable("w", weight)], None)})
    earlier, digests = EarlierState(1200), {"0": model.layer_states["0"].digests()}
    for step in (1, 2, 3):
        earlier.renew(SimpleNamespace(state_hashes=StateHashes(step, digests), model=model), spare_memory=0)
        assert earlier.copy and len(files) == step


@pytest.mark.parametrize("idle_pieces", [0, 1, 100])
@pytest.mark.parametrize("disk", ["has room", "fills up"])
def test_the_state_is_copied_ahead_and_leaves_the_last_one_whole(
    idle_pieces: int, disk: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    free = [1 << 40]
    monkeypatch.setattr(spill, "free_bytes", lambda: free[0])
    weights = {name: nn.Parameter(torch.zeros(3 << 19)) for name in "01"}
    live = {name: LayerState(name, {"w": one}, dict, [Trainable("w", one)], None) for name, one in weights.items()}
    earlier, spiller = EarlierState(1200), spill.Spiller(600)

    def copied() -> dict[str, str]:
        return {name: hash_of(shards) for name, shards in cut_copy(earlier.copy, live, spiller).items()}

    last = None
    for step in range(1, 6):
        hashes = StateHashes(step, {name: one.digests() for name, one in live.items()})
        replica = SimpleNamespace(state_hashes=hashes, model=SimpleNamespace(layer_states=live))
        assert earlier.begin(replica, 1 << 30)
        pieces = [earlier.advance() for _ in range(idle_pieces)]
        assert not (idle_pieces == 100 and pieces[-1]) and (last is None or copied() == last)
        free[0] = 0 if disk == "fills up" and step > 1 else free[0]
        earlier.renew(replica, 1 << 30)
        weights["1"].data += 1
        assert copied() == (last := {name: one.state for name, one in hashes.digests.items()})
        assert earlier.precedes(StateHashes(step + 1, hashes.digests))


class _LateStarter(torch.optim.SGD):
    """Its third update changes an attribute that no earlier one has changed."""

    factor = 1.0

    def step(self) -> None:
        self.calls = getattr(self, "calls", 0) + 1
        if self.calls == 3:
            self.factor /= 2
        for parameter in (one for group in self.param_groups for one in group["params"]):
            parameter.data -= self.factor * parameter.grad


def _layer() -> nn.Module:
    layer = nn.Linear(400, 400)
    layer.frozen = nn.Parameter(torch.randn(3), requires_grad=False)
    return layer


@pytest.mark.parametrize("undone", [1, 3])
@pytest.mark.parametrize("optimizer", [torch.optim.AdamW, _LateStarter])
def test_an_update_that_is_undone_and_made_again_gives_the_same_bits(optimizer: Any, undone: int) -> None:
    job = Job(
        layers=[_layer] * 2,
        dataset=TensorDataset(torch.randn(8, 400), torch.randn(8, 400)),
        loss=lambda output, target: ((output - target).square().mean(), 1),
        optimizer=lambda named: optimizer([p for _, p in named], lr=0.01),
        lr_scheduler=lambda one: torch.optim.lr_scheduler.ExponentialLR(one, 0.5),
        tied=[[(0, "bias"), (1, "bias")]],
        global_batch=2,
        micro_batch=2,
        steps=4,
    )
    model, earlier = empty_model(job), EarlierState(1200)
    for index in range(2):
        model.build(index, at_start=True)
    replica = Replica(model, SimpleNamespace(layer_states=lambda layers: [str(*layers), "0.bias"]), Numerics())
    replica.state_hashes = StateHashes(0, model.digests())

    def train() -> StateHashes:
        step = Step(model, [Bucket(list(model.layer_states.values()), 1, model.device)], replica.state_hashes.step + 1)
        step.backward(range(2), 0, step.forward(range(2), 0))
        step.buckets[0].settle(step.buckets[0].local_amaxes())
        earlier.renew(replica, spare_memory=0)
        replica.apply(step, combine_step_stats(step.number, [step.stats()], None))
        return replica.state_hashes

    states = [replica.state_hashes, *(train() for _ in range(undone))]
    assert earlier.precedes(states[-1]) and not isinstance(earlier.copy.data, Data)
    earlier.load_into(replica)
    assert replica.state_hashes == states[-2] != states[-1] == train()

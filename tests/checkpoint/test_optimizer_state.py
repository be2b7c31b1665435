"""Whatever an optimizer or a layer keeps comes back from a checkpoint as it was, or else the job is refused."""

import dataclasses
import logging.config
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
import torch

from tests.support.harness import JOBS
from tests.support.inprocess import load, planned
from tests.support.preflight import outcomes
from unbroken.checkpoint.manifest import is_complete
from unbroken.checkpoint.shards import check_round_trip, read_tensors, serialise, share_of, write_shard
from unbroken.checkpoint.store import open_store
from unbroken.errors import Damaged, Refused
from unbroken.job import Job
from unbroken.numerics import reference
from unbroken.numerics.digests import Digests
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.state import DTYPES, State, flatten, read_json, write_json

STEPS = 130
SAVED = [
    *("a count", "a count in a helper", "a count in a hook", "a count beside what cannot be saved"),
    *("a scheduler in a hook", "containers", "late containers", "a basis", "unfreezing"),
]


def through_shards(states: dict[str, State], folder: Path) -> dict[str, State]:
    store = open_store(str(folder), make=True)
    shards = [write_shard(store, f"{n}.safetensors", *shard) for n, shard in enumerate(serialise(states))]
    tensors = {name: tensor for shard in shards for name, tensor in read_tensors(store, shard).items()}
    return {owner: {name: tensors[name] for name in state} for owner, state in states.items()}


def hashes(model: Model, start: int, end: int) -> list[dict[str, Digests]]:
    return [after for _, _, after, _ in islice(reference.train(model, start), end - start)]


def checkpoint(model: Model, folder: Path) -> dict[str, State]:
    return through_shards({name: state.state() for name, state in model.layer_states.items()}, folder)


def restored(model: Model, states: dict[str, State]) -> Model:
    reference.build_whole(model)
    for name, state in states.items():
        model.layer_states[name].load(state)
    return model


@pytest.mark.parametrize("optimizer", SAVED)
def test_a_new_or_a_used_optimizer_resumes_with_the_same_bits(optimizer: str, tmp_path: Path) -> None:
    model = empty_model(job := planned(load("recipes", optimizer=optimizer, steps=STEPS)))
    reference.build_whole(model)
    initial, first = checkpoint(model, tmp_path / "0"), hashes(model, 0, 120)
    saved, expected = checkpoint(model, tmp_path / "120"), hashes(model, 120, STEPS)
    assert hashes(restored(empty_model(job), saved), 120, STEPS) == expected
    assert hashes(restored(model, initial), 0, 3) == first[:3]


@pytest.mark.parametrize("optimizer", ["a default of its own", "a basis in a library's object"])
def test_state_that_would_not_come_back_is_refused(optimizer: str) -> None:
    with pytest.raises(Refused, match=r"of layer 0 .* a checkpoint would lose"):
        planned(load("recipes", optimizer=optimizer))


def test_the_run_stops_at_the_update_that_first_changes_what_cannot_be_saved() -> None:
    model = empty_model(planned(load("recipes", optimizer="a generator", steps=STEPS)))
    hashes(model, 0, 127)
    with pytest.raises(Refused, match=r"layer 0 .* changes the attribute Shrinking.generator"):
        hashes(model, 127, 128)


def test_a_late_parameter_gives_the_same_hashes_in_any_order_of_the_groups(tmp_path: Path) -> None:
    """Groups that are made from sets have another order in each process."""

    class Own(torch.optim.SGD):
        pass

    def job(order: Any) -> Job:
        late = load("edges", edge="an optimizer that goes through its state", steps=6)
        return dataclasses.replace(late, optimizer=lambda named: Own([p for _, p in order(named)], 1e-5, 0.5))

    expected = hashes(empty_model(job(list)), 0, 6)
    assert hashes(model := empty_model(job(reversed)), 0, 3) == expected[:3]
    assert hashes(restored(empty_model(job(list)), checkpoint(model, tmp_path)), 3, 6) == expected[3:]


@pytest.mark.parametrize("dtype", dict.fromkeys([*DTYPES.values(), torch.float8_e8m0fnu]), ids=str)
def test_every_type_that_is_accepted_comes_back_from_a_shard(dtype: torch.dtype, tmp_path: Path) -> None:
    data = torch.arange(48, dtype=torch.uint8).reshape(3, 16) % (2 if dtype == torch.bool else 255)
    state = {"0.full": data.view(dtype), "0.empty": torch.empty(0, 2, dtype=dtype)}
    check_round_trip({"0": state})
    back = through_shards({"0": state}, tmp_path)["0"]
    assert [(t.dtype, t.shape) for t in back.values()] == [(t.dtype, t.shape) for t in state.values()]
    assert back["0.full"].view(torch.uint8).equal(data)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("dtype", ["qint8", "complex32"])
def test_a_type_that_no_shard_can_hold_is_refused_by_name(dtype: str) -> None:
    with pytest.raises(Refused, match=f"Layer 1 keeps 1.scales as torch.{dtype}"):
        planned(load("recipes", buffer=dtype))


class Quantised(torch.Tensor):
    """Like the moments of torchao's AdamW8bit, it has no memory of its own."""

    def __new__(cls, like: torch.Tensor) -> "Quantised":
        return torch.Tensor._make_wrapper_subclass(cls, like.shape)

    @classmethod
    def __torch_dispatch__(cls, _: object, __: object, arguments: Any = (), ___: object = None) -> "Quantised":
        return cls(arguments[0])


def test_state_in_a_tensor_with_no_memory_of_its_own_is_refused() -> None:
    class Quantising(torch.optim.SGD):
        def step(self) -> None:
            super().step()
            for parameter in self.param_groups[0]["params"]:
                self.state[parameter]["moment"] = Quantised(parameter)

    job = dataclasses.replace(load("across"), optimizer=lambda named: Quantising([p for _, p in named]))
    with pytest.raises(Refused, match=r"Layer 0 keeps 0\.weight\.moment as Quantised"):
        planned(job)


def test_replicas_agree_and_share_a_checkpoint_although_a_timer_starts_late(tmp_path: Path) -> None:
    job = planned(load("recipes", optimizer="a late timer", steps=STEPS))
    replicas = [empty_model(job), empty_model(job)]
    assert hashes(replicas[0], 0, 112) == hashes(replicas[1], 0, 112)
    replicas[1].layer_states["1"].optimizer.padding = " " * 10_000
    store, shards = open_store(str(tmp_path), make=True), []
    for place, model in enumerate(replicas):
        share = share_of({name: state.state() for name, state in model.layer_states.items()}, place, 2)
        shards += [write_shard(store, f"{place}-{n}", *shard) for n, shard in enumerate(serialise(share))]
    assert is_complete(replicas[0].digests(), shards)
    resumed = restored(empty_model(job), checkpoint(replicas[0], tmp_path / "whole"))
    assert resumed.layer_states["0"].optimizer.times == replicas[0].layer_states["0"].optimizer.times


def test_a_count_of_updates_is_hashed_also_after_a_resume(tmp_path: Path) -> None:
    hashes(model := empty_model(job := planned(load("recipes", optimizer="a count"))), 0, 3)
    for one in (restored(empty_model(job), checkpoint(model, tmp_path)), model):
        before = one.digests()
        one.layer_states["0"].optimizer.count ^= 64
        assert one.digests() != before


def plain(kind: str, name: str, *content: object) -> object:
    return flatten({"@kind": kind, "name": name, "of": list(content)}, "", {})


@pytest.mark.parametrize(
    "forged",
    [
        {"dtype": "save"},
        {"dtype": "os"},
        plain("subclass", "logging.config.ConvertingDict()", {}),
        {"items": [["log", "/home/user/.profile"]]},
        "job.py",
    ],
    ids=str,
)
def test_a_forged_checkpoint_gives_an_optimizer_no_function_library_object_or_path(forged: object) -> None:
    assert logging.config.ConvertingDict  # Loaded, as any library's class may be.
    reference.build_whole(model := empty_model(planned(load("recipes", optimizer="a count"))))
    state = model.layer_states["0"].state()
    state["@0"] = write_json(read_json(state["@0"]) | {"attributes": [[0, "where", [forged]]]})
    with pytest.raises(Refused, match=r"Unbroken never|does not define"):
        model.layer_states["0"].load(state)


@pytest.mark.parametrize("kind", ["set", "text"])
def test_a_count_by_the_size_of_a_global_is_refused_at_the_start(kind: str) -> None:
    status, message = outcomes(JOBS / "late.py", {"": {"trap": kind}})[""]
    assert status == 2 and f"each update changes the length of a {kind}" in message


@pytest.mark.xfail(reason="It is a known issue: journal/bugs/optimizer-counts-out-of-reach.md.", strict=True)
def test_a_count_in_a_file_is_refused_at_the_start() -> None:
    assert outcomes(JOBS / "late.py", {"": {"trap": "optimizer"}})[""][0] == 2


@pytest.mark.parametrize(("was", "now"), [(b"[2,3]", b"[3,2]"), (b"F32", b"I32")])
def test_another_shape_or_type_of_an_optimizer_s_tensor_in_a_shard_is_damage(
    tmp_path: Path, was: bytes, now: bytes
) -> None:
    """A state hash covers only a tensor's bytes. The shard's checksum covers its header too."""
    ((data, contents),) = serialise({"0": {"@0.exp_avg": torch.ones(2, 3)}})
    shard = write_shard(store := open_store(str(tmp_path)), "shard", data, contents)
    store.put("shard", data.replace(was, now))
    with pytest.raises(Damaged, match="does not match its checksum"):
        read_tensors(store, shard)

"""Whatever an optimizer or a layer keeps comes back from a checkpoint as it was, or else the job is refused."""

import dataclasses
import logging.config
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
import torch

from tests.support.inprocess import load, planned
from unbroken.checkpoint.shards import check_round_trip, read_tensors, serialise, write_shard
from unbroken.checkpoint.store import open_store
from unbroken.errors import Damaged, Refused
from unbroken.job import Job
from unbroken.numerics import reference
from unbroken.numerics.digests import Digests
from unbroken.numerics.layer_state import LayerState, Trainable, ties_as_built
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.state import DTYPES, State, read_json, write_json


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
    with pytest.raises(Refused, match=r"of layer 0 .*Quantised into `optimizer.state\[0.bias\]\[moment\]`"):
        planned(job)


def test_a_count_of_updates_is_hashed_also_after_a_resume(tmp_path: Path) -> None:
    hashes(model := empty_model(job := planned(load("recipes", optimizer="a count"))), 0, 3)
    for one in (restored(empty_model(job), checkpoint(model, tmp_path)), model):
        before = one.digests()
        one.layer_states["0"].optimizer.count ^= 64
        assert one.digests() != before


@pytest.mark.parametrize(
    "forged",
    [
        ["dtype", "save"],
        ["known", "os.system"],
        ["object", "class logging.config.ConvertingDict", None, ["pairs"], {}],
        ["wrapper", "torch.Tensor", {}, None, [], []],
        ["array", "O", [1], "00" * 8],
        ["plain", "open", "/etc/passwd"],
    ],
    ids=str,
)
def test_a_forged_checkpoint_gives_an_optimizer_nothing_that_its_code_does_not_name(forged: object) -> None:
    assert logging.config.ConvertingDict  # Loaded, as any library's class may be.
    reference.build_whole(model := empty_model(planned(load("recipes", optimizer="a count"))))
    record = read_json((state := model.layer_states["0"].state())["@0"])
    record["update"]["objects"]["optimizer"] = {"fields": {"where": forged}}
    with pytest.raises(Refused, match=r"Unbroken never|does not define"):
        model.layer_states["0"].load(state | {"@0": write_json(record)})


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


def test_a_restore_lays_the_weights_out_as_they_were(tmp_path: Path) -> None:
    def strides(model: Model) -> list[tuple[int, ...]]:
        return [one.parameter.stride() for state in model.layer_states.values() for one in state.trainables]

    hashes(model := empty_model(job := planned(load("across", optimizer="transposes in memory", at=3))), 0, 2)
    built, early = strides(model), checkpoint(model, tmp_path / "early")
    hashes(model, 2, 4)
    resumed = restored(empty_model(job), checkpoint(model, tmp_path / "late"))
    assert strides(resumed) == strides(model) != built and hashes(resumed, 4, 6) == hashes(model, 4, 6)
    assert strides(restored(model, early)) == built


def test_so_it_does_if_they_differ_only_in_dimensions_of_one_element() -> None:
    def built() -> LayerState:
        weight = torch.nn.Parameter(torch.ones(4, 4, 1, 1))
        return LayerState("0", {"0.weight": weight}, dict, [Trainable("0.weight", weight)], None)

    with (state := built()).switching():
        state.trainables[0].parameter.data = torch.ones(4, 4, 1, 1).to(memory_format=torch.channels_last)
    (resumed := built()).load(state.state())
    assert resumed.trainables[0].parameter.stride() == (4, 1, 4, 4) and resumed.digests() == state.digests()


def test_a_layer_s_weights_say_which_are_frozen_even_if_it_is_built_around_a_tied_one() -> None:
    hashes(model := empty_model(job := planned(load("held", optimizer="Freezing", tied=True))), 0, 4)
    checker = empty_model(job)
    for index in range(4):
        with ties_as_built(checker.layer_states.values()):
            checker.build(index, at_start=False)
        for name, state in checker.layer_states.items():
            state.load_weights(model.layer_states[name].weights())
    assert all(p.requires_grad == (p.ndim == 1) for layer in checker.layers.values() for p in layer.parameters())

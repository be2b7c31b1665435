"""What an update changes in the objects that an optimizer, its hooks or its parameters hold comes back in place."""

import select
import socket
from contextlib import nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import Mock

import msgspec
import pytest

from tests.checkpoint.test_optimizer_state import checkpoint, hashes, restored
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, planned, probe
from tests.support.preflight import outcomes
from unbroken.agent.preflight_runner.late_trials import LateTrials
from unbroken.checkpoint import shards
from unbroken.checkpoint.manifest import Manifest, decode_manifest, manifest_path
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.numerics import optimizer_attributes, reference
from unbroken.numerics.digests import NOTES
from unbroken.numerics.layer_state import ties_as_built
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.optimizer_attributes import FAR
from unbroken.numerics.planned_optimizer import with_plan
from unbroken.numerics.state import State, flatten, read_json, write_json
from unbroken.preflight.checks import late_updates
from unbroken.preflight.checks.layers import state_hashes

SAVED = [
    *("DiLoCo", "Phases", "Averaged", "Views", "LateViews", "Rebinding", "OnParameters", "Freezing"),
    *("callable", "method", "partial", "default", "meter", "late method", "history", "late log"),
    *("one record twice", "late records"),
]


@pytest.mark.parametrize("optimizer", SAVED)
def test_held_state_resumes_with_the_same_bits(optimizer: str, tmp_path: Path) -> None:
    hashes(model := empty_model(job := planned(load("held", optimizer=optimizer))), 0, 115)
    saved, at_save, expected = checkpoint(model, tmp_path / "115"), model.digests(), hashes(model, 115, 122)
    assert (resumed := restored(empty_model(job), saved)).digests() == at_save
    assert hashes(resumed, 115, 117) == expected[:2]
    assert hashes(restored(empty_model(job), checkpoint(resumed, tmp_path / "117")), 117, 122) == expected[2:]


@pytest.mark.parametrize("optimizer", ["Shared", "LateHelper"])
def test_a_copy_of_the_weights_that_cannot_be_saved_is_refused(optimizer: str) -> None:
    with pytest.raises(Refused, match=r"of layer 0 .* a checkpoint would lose"):
        planned(load("held", optimizer=optimizer))


def test_a_copy_of_the_weights_in_a_global_is_refused_if_it_acts() -> None:
    acting = [("SharedAndActsOnce", 122), ("SharedSnapshot", 300)]
    sound = [("SharedAndActsOnce", 115), ("SharedLog", 300), ("SharedCache", 300)]
    cases = {f"{name} {steps}": {"optimizer": name, "steps": steps} for name, steps in acting + sound}
    found = list(outcomes(path("held"), cases).values())
    assert all(status == 2 and "it acts on state that a checkpoint would lose" in text for status, text in found[:2])
    assert found[2:] == [(0, "")] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/optimizer-state-in-a-global.md")
def test_a_copy_in_a_global_that_acts_on_rare_gradients_is_refused() -> None:
    assert outcomes(path("held"), {"": {"optimizer": "SharedAndActsByChance"}})[""][0] == 2


def test_a_trial_at_a_late_count_reaches_no_file_and_no_tracker(monkeypatch: pytest.MonkeyPatch) -> None:
    with TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as tracker:
        monkeypatch.setenv("REPORTS", folder)
        tracker.bind(f"{folder}/tracker")
        assert outcomes(path("held"), {"": {"optimizer": "reporter"}})[""] == (0, "")
        assert not Path(folder, "file").exists() and not select.select([tracker], [], [], 0)[0]


def test_a_layer_s_weights_say_which_are_frozen_even_if_it_is_built_around_a_tied_one() -> None:
    hashes(model := empty_model(job := planned(load("held", optimizer="Freezing", tied=True))), 0, 4)
    checker = empty_model(job)
    for index in range(4):
        with ties_as_built(checker.layer_states.values()):
            checker.build(index, at_start=False)
        for name, state in checker.layer_states.items():
            state.load_weights(model.layer_states[name].weights())
    assert all(p.requires_grad == (p.ndim == 1) for layer in checker.layers.values() for p in layer.parameters())


def as_the_earlier_version_saved(name: str, state: State) -> State:
    notes = read_json(state[NOTES + name])
    near = [one for one in notes["attributes"] if f"{one[0]}.{one[1]}" not in notes["far"]]
    return {key: tensor for key, tensor in state.items() if FAR not in key} | {NOTES + name: write_json(near)}


@pytest.mark.parametrize("optimizer", ["DiLoCo", "Views", "method", "meter", "ratio", "rewind"])
def test_an_earlier_checkpoint_goes_on_unless_it_lacks_a_copy_of_the_weights(optimizer: str, tmp_path: Path) -> None:
    hashes(model := empty_model(job := planned(load("held", optimizer=optimizer))), 0, 115)
    saved = {name: as_the_earlier_version_saved(name, state) for name, state in checkpoint(model, tmp_path).items()}
    if optimizer in ("meter", "ratio"):
        resumed = restored(empty_model(job), saved)
        assert hashes(resumed, 115, 122)[-1]["0"].weights == hashes(model, 115, 122)[-1]["0"].weights
    else:
        with pytest.raises(Refused, match="written by an earlier version of Unbroken"):
            hashes(restored(empty_model(job), saved), 115, 116)


@pytest.mark.parametrize("optimizer", ["Views", "meter"])
def test_what_the_earlier_version_did_not_save_is_not_in_the_fingerprint(optimizer: str) -> None:
    reference.build_whole(model := empty_model(planned(load("held", optimizer=optimizer))))
    hashes(model, 0, 1)
    assert not [name for name in state_hashes(model) if ".attributes" in name]


def whole(optimizer: str) -> Model:
    reference.build_whole(model := empty_model(planned(load("held", optimizer=optimizer))))
    return model


@pytest.mark.parametrize(
    ("optimizer", "step", "is_lost"),
    [
        *(("Freezing", 6, True), ("Freezing", 2, False), ("warming", 115, True), ("warming", 121, False)),
        ("late method", 115, True),
        *(("meter", 115, False), ("ratio", 115, False), ("logged average", 115, False), ("SharedLog", 1, False)),
        pytest.param(
            *("warming by chance", 115, True),
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="journal/bugs/earlier-checkpoint-lacks-state.md"
            ),
        ),
    ],
)
def test_an_earlier_checkpoint_is_refused_if_it_lacks_state_that_acts(optimizer: str, step: int, is_lost: bool) -> None:
    model = whole(optimizer)
    with pytest.raises(Refused, match="written by an earlier version") if is_lost else nullcontext():
        late_updates.check_earlier_checkpoint(model, step)


def test_a_resume_is_refused_only_from_an_earlier_checkpoint_of_a_job_that_freezes(tmp_path: Path) -> None:
    def run(steps: int, status: int) -> str:
        job = path("held"), *sets(optimizer="Freezing", steps=steps)
        return unbroken("run", *job, "--dir", tmp_path, "--workers", 1, status=status).errors

    run(5, 0)
    run(6, 0)
    file = tmp_path / manifest_path(6)
    file.write_bytes(msgspec.structs.replace(decode_manifest(file.read_bytes(), 6), run=msgspec.UNSET).encode())
    assert "which parameters it had frozen" in run(7, 2)


@pytest.mark.parametrize("is_earlier", [False, True])
def test_an_earlier_checkpoint_is_known_by_its_notes(is_earlier: bool, tmp_path: Path, monkeypatch: Any) -> None:
    hashes(model := empty_model(load("held", optimizer="meter")), 0, 1)
    state, store = model.layer_states["0"].state(), open_store(str(tmp_path), make=True)
    (data,) = shards.serialise({"0": as_the_earlier_version_saved("0", state) if is_earlier else state})
    manifest = Manifest(1, {}, (shards.write_shard(store, "0.safetensors", *data),), {}, run="a run")
    monkeypatch.setattr(shards, "read_manifest", lambda *_: manifest)
    assert shards.lacks_held_state(store, 1) == is_earlier


@pytest.mark.parametrize("optimizer", ["logged average", "average for spikes", "method", "rewind"])
def test_an_earlier_checkpoint_may_lack_a_copy_that_is_only_logged(optimizer: str, tmp_path: Path) -> None:
    job = planned(load("held", optimizer=optimizer))
    job = with_plan(job, LateTrials(job, probe(job), 1, 1 << 31, 0).check_optimizers(int))
    hashes(model := empty_model(job), 0, 115)
    saved = {name: as_the_earlier_version_saved(name, state) for name, state in checkpoint(model, tmp_path).items()}
    with nullcontext() if optimizer == "logged average" else pytest.raises(Refused, match="by an earlier version"):
        resumed = restored(empty_model(job), saved)
        assert hashes(resumed, 115, 122)[-1]["0"].weights == hashes(model, 115, 122)[-1]["0"].weights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/large-constant-in-a-hook-is-slow.md")
def test_an_update_does_not_read_a_large_constant(monkeypatch: pytest.MonkeyPatch) -> None:
    hashes(model := empty_model(load("held", optimizer="constant")), 0, 2)
    monkeypatch.setattr(optimizer_attributes, "tensor_digest", hashed := Mock(wraps=optimizer_attributes.tensor_digest))
    hashes(model, 2, 3)
    assert all(call.args[0].numel() < 1_000_000 for call in hashed.call_args_list)


def test_one_write_to_a_huge_tensor_through_data_is_saved(tmp_path: Path) -> None:
    hashes(model := empty_model(job := load("held", optimizer="table")), 0, 3)
    saved, expected = checkpoint(model, tmp_path), hashes(model, 3, 5)
    assert hashes(restored(empty_model(job), saved), 3, 5)[-1]["0"].weights == expected[-1]["0"].weights


def test_an_update_does_not_copy_a_long_log(monkeypatch: pytest.MonkeyPatch) -> None:
    hashes(model := empty_model(load("held", optimizer="history")), 0, 120)
    monkeypatch.setattr(optimizer_attributes, "_as_text", as_text := Mock(wraps=optimizer_attributes._as_text))
    hashes(model, 120, 121)
    assert as_text.call_count < 100


def resumed_with(forged: dict[str, Any], tmp_path: Path, alias: bool = False) -> Any:
    """The hook, after a writer of the store has added attributes, and perhaps made `path` an alias of a key."""
    hashes(model := empty_model(job := load("held", optimizer="history")), 0, 1)
    notes = read_json((saved := checkpoint(model, tmp_path))["0"][NOTES + "0"])
    place = notes["attributes"][0][0]
    notes["attributes"] += [[place, name, flatten([value], "", {})] for name, value in forged.items()]
    notes["aliases"] += [[[f"{place}.path"], "same", [f"{place}.carrier", 0], []]] * alias
    saved["0"][NOTES + "0"] = write_json(notes)
    return restored(empty_model(job), saved).layer_states["0"].optimizer_state.attributes.namespace((place, ""))


@pytest.mark.parametrize("forged", [{"path": "Makefile"}, {"files": {"@kind": "deque", "of": {"/a": 0}, "limit": 1}}])
def test_a_writer_of_the_store_cannot_give_a_hook_a_path(forged: dict[str, Any], tmp_path: Path) -> None:
    with pytest.raises(Refused, match="which Unbroken never saves"):
        resumed_with(forged, tmp_path)


def test_an_alias_cannot_make_a_key_into_a_path(tmp_path: Path) -> None:
    assert resumed_with({"carrier": {"/home/.bashrc": 0}, "path": 0}, tmp_path, alias=True)["path"] == 0

"""What an update changes in the objects that an optimizer, its hooks or its parameters hold comes back in place."""

from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from tests.checkpoint.test_optimizer_state import checkpoint, hashes, restored
from tests.support.inprocess import load, planned
from unbroken.errors import Refused
from unbroken.numerics import optimizer_attributes, reference
from unbroken.numerics.digests import NOTES
from unbroken.numerics.layer_state import ties_as_built
from unbroken.numerics.model import empty_model
from unbroken.numerics.optimizer_attributes import FAR
from unbroken.numerics.state import State, flatten, read_json, write_json
from unbroken.preflight.checks.layers import state_hashes

SAVED = [
    *("DiLoCo", "Phases", "Averaged", "Views", "LateViews", "Rebinding", "OnParameters", "Freezing"),
    *("callable", "method", "partial", "default", "meter", "late method", "history", "late log"),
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


@pytest.mark.xfail(reason="It is a known issue: journal/bugs/optimizer-state-in-a-global.md.", strict=True)
def test_a_copy_of_the_weights_in_a_global_is_refused() -> None:
    with pytest.raises(Refused):
        planned(load("held", optimizer="SharedAndActsOnce"))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/earlier-checkpoint-lacks-state.md")
def test_an_earlier_checkpoint_of_a_job_that_freezes_is_resumed_rightly_or_refused(tmp_path: Path) -> None:
    hashes(model := empty_model(job := planned(load("held", optimizer="Freezing"))), 0, 6)
    saved = {name: as_the_earlier_version_saved(name, state) for name, state in checkpoint(model, tmp_path).items()}
    saved = {name: {k: t for k, t in state.items() if ".@requires_grad" not in k} for name, state in saved.items()}
    with suppress(Refused):
        assert hashes(restored(empty_model(job), saved), 6, 7)[0]["0"].weights == hashes(model, 6, 7)[0]["0"].weights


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


def test_a_record_that_would_come_back_as_two_stops_the_run() -> None:
    with pytest.raises(Refused, match="which cannot be saved"):
        hashes(empty_model(load("held", optimizer="one record twice")), 0, 111)

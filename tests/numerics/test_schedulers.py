"""`lr_scheduler` gives the plain loop's rates, in any layout and after a resume. `learning_rate` has one rate only."""

import re
from itertools import islice
from pathlib import Path

import pytest

from tests.numerics.test_meaning import assert_plain
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path
from tests.support.preflight import outcomes
from unbroken.numerics import reference
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.state import State

SCHEDULED = path("scheduled")
SOUND = [
    *("lambda", "a lambda for each group", "NumPy", "sequential", "chained", "milestones", "one cycle", "restarts"),
    *("cyclic", "one's own"),
]
DIFFERENT_RATES = "they start with different ones: .* of layer 0 .* use `lr_scheduler`"
REFUSALS = {
    "cannot be ReduceLROnPlateau": {"scheduler": "plateau"},
    "lr_scheduler of .* a lambda that counts its calls": {"scheduler": "counting"},
    "must return one scheduler": {"scheduler": "a list"},
    "lr_scheduler of layer 0 .* with one optimizer": {"scheduler": "by position", "optimizer": "no empty groups"},
    "ValueError.* even empty ones": {"scheduler": "a lambda for each group", "optimizer": "no empty groups"},
    "would both set the rates": {"scheduler": "lambda", "learning_rate": True},
    DIFFERENT_RATES: {"learning_rate": True},
    f"(by layer)?{DIFFERENT_RATES}": {"learning_rate": True, "optimizer": "by layer"},
    f"(nested)?{DIFFERENT_RATES}": {"learning_rate": True, "optimizer": "nested"},
}


def copy_of_state(model: Model) -> dict[str, State]:
    return {
        name: {key: tensor.clone() for key, tensor in layer_state.state().items()}
        for name, layer_state in model.layer_states.items()
    }


@pytest.mark.parametrize("scheduler", SOUND)
def test_a_scheduler_for_each_layer_state_equals_one_for_the_model(scheduler: str) -> None:
    assert_plain(load("scheduled", scheduler=scheduler))


def test_layer_states_do_not_share_a_rate_that_is_a_tensor() -> None:
    assert_plain(load("scheduled", scheduler="chained", optimizer="one tensor as the rate"))


@pytest.mark.parametrize("scheduler", SOUND)
def test_a_scheduler_resumes_from_a_later_or_an_earlier_state(scheduler: str) -> None:
    model, other = (empty_model(load("scheduled", scheduler=scheduler)) for _ in range(2))
    reference.build_whole(model)
    states, hashes = [copy_of_state(model)], []
    for _, _, after, _ in reference.train(model):
        states.append(copy_of_state(model))
        hashes.append(after)
    reference.build_whole(other)
    for start in (7, 2, 0):
        for name, layer_state in other.layer_states.items():
            layer_state.load(states[start][name])
        assert [after for _, _, after, _ in islice(reference.train(other, start), 5)] == hashes[start : start + 5]


def test_what_is_refused_and_what_is_not() -> None:
    sound = {name: {"scheduler": name} for name in SOUND} | {"layers": {"scheduler": "lambda", "optimizer": "by layer"}}
    found = outcomes(SCHEDULED, REFUSALS | sound)
    assert {name: found[name] for name in sound} == dict.fromkeys(sound, (0, ""))
    for pattern in REFUSALS:
        assert found[pattern][0] == 2 and re.search(pattern, found[pattern][1], re.DOTALL), found[pattern]


def test_a_run_resumes_on_another_layout_but_not_with_another_schedule(tmp_path: Path) -> None:
    def run(scheduler: str, steps: int, *flags: object, status: int = 0) -> tuple[dict[int, object], str]:
        job = SCHEDULED, *sets(scheduler=scheduler, steps=steps)
        done = unbroken("run", *job, "--dir", tmp_path / "run", "--json", *flags, status=status)
        return done.bits(), done.errors

    first, _ = run("lambda", 6, "--workers", 2, "--stages", 2)
    assert "lr_scheduler's rates at step 4" in run("other lambda", 12, "--workers", 1, status=2)[1]
    second, _ = run("lambda", 12, "--workers", 2, "--max-stages", 1)
    whole = unbroken("reference", SCHEDULED, *sets(scheduler="lambda"), "--dir", tmp_path / "reference", "--json")
    assert first | second == whole.bits()

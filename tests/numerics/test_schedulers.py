"""`lr_scheduler` gives the plain loop's rates, in any layout and after a resume. `learning_rate` has one rate only."""

import re
from pathlib import Path

import pytest

from tests.numerics.test_meaning import assert_plain
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path
from tests.support.preflight import outcomes

SCHEDULED = path("scheduled")
SOUND = ["a lambda for each group", "NumPy", "sequential", "one cycle", "one's own", "a deque"]
DIFFERENT_RATES = "they start with different ones: .* of layer 0 .* use `lr_scheduler`"
REFUSALS = {
    "cannot be ReduceLROnPlateau": {"scheduler": "plateau"},
    "`COUNTERS` uses an instance of itertools.count": {"scheduler": "counting"},
    "by step [23].., `.*popped` has changed": {"scheduler": "a shared closure", "at": 270, "steps": 300},
    "must return one scheduler": {"scheduler": "a list"},
    "would both set the rates": {"scheduler": "lambda", "learning_rate": True},
    DIFFERENT_RATES: {"learning_rate": True},
    f"(by layer)?{DIFFERENT_RATES}": {"learning_rate": True, "optimizer": "by layer", "per_layer": True},
    "whose rate would never change": {"learning_rate": True, "optimizer": "nested"},
}


@pytest.mark.parametrize("scheduler", SOUND)
def test_a_scheduler_for_each_layer_state_equals_one_for_the_model(scheduler: str) -> None:
    assert_plain(load("scheduled", scheduler=scheduler))


def test_what_is_refused_and_what_is_not() -> None:
    sound = {name: {"scheduler": name} for name in SOUND} | {
        "layers": {"scheduler": "lambda", "optimizer": "by layer", "per_layer": True}
    }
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
    assert "lr_scheduler gives step 5 other rates" in run("other lambda", 12, "--workers", 1, status=2)[1]
    second, _ = run("lambda", 12, "--workers", 2, "--max-stages", 1)
    whole = unbroken("reference", SCHEDULED, *sets(scheduler="lambda"), "--dir", tmp_path / "reference", "--json")
    assert first | second == whole.bits()

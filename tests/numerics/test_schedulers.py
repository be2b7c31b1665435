"""`lr_scheduler` gives the plain loop's rates, in any layout and after a resume. `learning_rate` has one rate only."""

import re
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

import pytest

from tests.numerics.test_meaning import assert_plain
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, planned
from tests.support.preflight import outcomes
from unbroken.errors import Refused
from unbroken.numerics import planned_optimizer, reference
from unbroken.numerics.digests import SCHEDULER_NOTES
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.rate_hashes import WIDTH, RateHashes
from unbroken.numerics.scheduler_state import SchedulerState
from unbroken.numerics.state import State
from unbroken.numerics.step import Step
from unbroken.preflight.checks import whole_scheduler

SCHEDULED = path("scheduled")
SOUND = [
    *("lambda", "a lambda for each group", "NumPy", "sequential", "chained", "milestones", "one cycle", "restarts"),
    *("cyclic", "one's own", "counting by itself", "counting in a chain", "a shared list", "a deque", "phases"),
]
DIFFERENT_RATES = "they start with different ones: .* of layer 0 .* use `lr_scheduler`"
REFUSALS = {
    "cannot be ReduceLROnPlateau": {"scheduler": "plateau"},
    "lr_scheduler of .* a lambda that counts its calls": {"scheduler": "counting"},
    "a second one beside it gave other rates at step 270": {"scheduler": "a shared closure", "at": 270, "steps": 300},
    "must return one scheduler": {"scheduler": "a list"},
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


def trained(scheduler: str, steps: int) -> Model:
    model = empty_model(load("scheduled", scheduler=scheduler, steps=steps))
    list(reference.train(model))
    return model


def resumed_without_notes(scheduler: str, model: Model) -> Model:
    """As from a checkpoint of a version that wrote none."""
    reference.build_whole(other := empty_model(load("scheduled", scheduler=scheduler)))
    for name, state in copy_of_state(model).items():
        earlier = {key: tensor for key, tensor in state.items() if not key.startswith(SCHEDULER_NOTES)}
        other.layer_states[name].load(earlier, model.job.steps)
    return other


@pytest.mark.parametrize("scheduler", SOUND)
def test_a_checkpoint_without_notes_resumes(scheduler: str) -> None:
    list(reference.train(model := resumed_without_notes(scheduler, trained(scheduler, 3)), 3))
    assert model.digests() == trained(scheduler, 12).digests()


def test_a_run_whose_schedulers_took_each_other_s_milestones_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier_version:
        earlier_version.setattr(SchedulerState, "_give_back_items", lambda _: None)
        model = trained("a shared list", 3)
    with pytest.raises(Refused, match="that version trained with wrong rates"):
        resumed_without_notes("a shared list", model)


def test_a_scheduler_may_go_by_the_positions_of_the_whole_model_s_groups() -> None:
    assert_plain(load("scheduled", scheduler="by position", optimizer="no empty groups"))
    assert_plain(load("scheduled", scheduler="freezing", optimizer="a group each"))


@pytest.mark.parametrize(
    ("scheduler", "at", "needs_all"),
    [
        ("freezing", 270, True),
        ("freezing", 900, True),
        ("freezing", 1000, False),
        ("a deque", 270, False),
        ("spikes", 907, True),
    ],
)
def test_layers_get_all_groups_only_if_a_rate_depends_on_them(
    monkeypatch: pytest.MonkeyPatch, scheduler: str, at: int, needs_all: bool
) -> None:
    monkeypatch.setattr(whole_scheduler, "_BUDGET", 8000)  # From about step 500 on there are only samples.
    job = load("scheduled", scheduler=scheduler, optimizer="a group each", at=at, steps=1000)
    assert bool(plan_of(planned(job)).whole_model) == needs_all


def test_positions_among_too_many_groups_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(planned_optimizer, "_MAX_KEPT_GROUPS", 2)
    with pytest.raises(Refused, match=r"lr_scheduler of .* at step 5\d\d than with one optimizer"):
        planned(load("scheduled", scheduler="freezing", optimizer="a group each", at=270, steps=600))


def beyond_the_table(*schedulers: str) -> list[tuple[int, str]]:
    cases = {name: {"scheduler": name, "at": 270, "steps": 300, "table": 256} for name in schedulers}
    return list(outcomes(SCHEDULED, cases).values())


def test_a_closure_that_schedulers_change_beyond_the_table_is_refused() -> None:
    found = beyond_the_table("a shared closure", "a closure, once", "a shared phase", "a shared list")
    assert all(status == 2 and "a second one beside it gave other rates" in text for status, text in found[:2])
    assert found[2:] == [(0, "")] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/scheduler-beyond-its-trials.md")
def test_a_global_that_first_matters_beyond_the_table_is_refused() -> None:
    assert beyond_the_table("a flag in a global")[0][0] == 2


def voted_beyond_the_table(model: Model, steps: Iterable[int]) -> None:
    """Steps the real schedulers as a run does whose table ends at step 256."""
    reference.build_whole(model)
    model.rates = RateHashes(bytes(256 * WIDTH), owners=("2",))
    for number in steps:
        Step(model, [], number)._rate_share()
        for state in model.layer_states.values():
            model.step_scheduler(state, number)


@pytest.mark.filterwarnings("ignore:Detected call")
def test_a_closure_that_changes_at_a_step_that_no_number_tells_stops_the_run_before_that_step() -> None:
    model = empty_model(load("scheduled", scheduler="a closure, by the digits", at=270, steps=300))
    for steps in (range(1, 300), [275]):  # A second attempt must not pass, although the milestone is gone.
        with pytest.raises(Refused, match="a second one beside it gave other rates at step 275"):
            voted_beyond_the_table(model, steps)


@pytest.mark.parametrize("scheduler", [name for name in SOUND if name != "one cycle"])  # That ends at step 12.
@pytest.mark.filterwarnings("ignore:Detected call")
def test_sound_schedulers_go_on_beyond_the_table_even_if_steps_are_skipped_or_repeated(scheduler: str) -> None:
    model = empty_model(load("scheduled", scheduler=scheduler, at=270, steps=300))
    voted_beyond_the_table(model, [*range(250, 275), *range(260, 265), *range(280, 285)])


def test_a_global_that_a_resume_would_lose_is_refused() -> None:
    with pytest.raises(Refused, match="such as a global"):
        planned(load("scheduled", scheduler="a flag in a global", at=270, steps=900))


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

"""What a fork's job changes takes effect, and what cannot take effect is refused."""

from pathlib import Path

import pytest
from safetensors.torch import load_file

from tests.forks.forking import FORKED_AT, Forks, after_the_fork

Arguments = dict[str, object]
LOWER = {"rate": 0.0025}
FIRST_SEEN = {"optimizer": "subclass", "groups": -1, "schedule": "halving"}
PER_LAYER = {"fields": {"per_layer": True}}


@pytest.mark.parametrize(
    "job",
    [{}, {"schedule": "cycle"}, {"optimizer": "own"}, {"optimizer": "own", "schedule": "halving"}],
    ids=str,
)
def test_a_fork_that_changes_nothing_has_its_parent_s_bits(forks: Forks, tmp_path: Path, job: Arguments) -> None:
    parent = forks.parent(tmp_path / "parent", **job)
    fork = forks.reference(tmp_path / "fork", "--init-from", parent, **job)
    assert fork.bits() == after_the_fork(forks.control(**job))


@pytest.mark.parametrize("optimizer", ["AdamW", "own"])
@pytest.mark.parametrize(
    ("parent", "fork", "control"),
    [
        ({}, LOWER | {"decay": 0.5}, LOWER | {"decay": 0.5}),
        ({}, LOWER | {"schedule": "function"}, LOWER),
        ({"schedule": "function", "rate": 0.01}, LOWER, LOWER),
        ({"schedule": "lambda"}, LOWER | {"schedule": "lambda"}, LOWER),
        ({"schedule": "lambda"}, LOWER, LOWER),
        ({"schedule": "switch"}, LOWER | {"schedule": "lambda"}, LOWER),
        ({"schedule": "switch"}, LOWER | {"schedule": "switch"}, LOWER),
        ({}, LOWER | {"schedule": "switch"}, LOWER),
    ],
    ids=[
        "settings",
        "new learning_rate",
        "no more learning_rate",
        "only the lambda",
        "no more scheduler",
        "from an own scheduler",
        "an own scheduler's attribute",
        "to an own scheduler",
    ],
)
def test_a_fork_has_the_bits_of_a_run_that_made_the_change_itself(
    forks: Forks, tmp_path: Path, optimizer: str, parent: Arguments, fork: Arguments, control: Arguments
) -> None:
    directory = forks.parent(tmp_path / "parent", optimizer=optimizer, **parent)
    forked = forks.reference(tmp_path / "fork", "--init-from", directory, optimizer=optimizer, **fork).bits()
    assert forked == after_the_fork(forks.control(optimizer=optimizer, schedule="switch", **control))


@pytest.mark.parametrize(
    ("parent", "change"),
    [
        ({"optimizer": "own"}, PER_LAYER),
        ({"optimizer": "own", "schedule": "halving"}, PER_LAYER),
        ({"hook": True}, {"hook": False}),
        ({"hook": True, "schedule": "cycle", "groups": 2}, {"hook": False}),
    ],
    ids=str,
)
def test_a_fork_that_does_what_a_late_refusal_advises_keeps_the_optimizer_s_state(
    forks: Forks, tmp_path: Path, parent: Arguments, change: Arguments
) -> None:
    directory = forks.parent(tmp_path / "parent", **parent)
    fork = forks.reference(tmp_path / "fork", "--init-from", directory, **parent | change)
    assert fork.bits() == after_the_fork(forks.control(**parent))


def test_a_new_scheduler_goes_on_from_the_fork_s_step(forks: Forks, tmp_path: Path) -> None:
    """After four steps, StepLR has halved the rate twice."""
    parent = forks.parent(tmp_path / "parent")
    fork = forks.reference(tmp_path / "fork", "--init-from", parent, schedule="halving", groups=2).bits()
    control = forks.control(schedule="switch", rate=0.0025, decay=0.1, optimizer="AdamW")
    assert [fork[step][3] == control[step][3] for step in (5, 6, 7)] == [True, True, False]


def test_a_fork_may_freeze_and_thaw_weights(forks: Forks, tmp_path: Path) -> None:
    parent = forks.parent(tmp_path / "parent", frozen=("2.weight",))
    forks.reference(fork := tmp_path / "fork", "--init-from", parent, frozen=("0.weight",))
    before, after = (
        load_file(next(run.glob(f"saves/step-*{step}/*.safetensors"))) for run, step in ((parent, 4), (fork, 8))
    )
    assert after["1.0.weight"].equal(before["1.0.weight"]) and "@1.0.weight.step" not in after
    assert [after[f"@1.{name}.step"].item() for name in ("0.bias", "2.weight", "2.bias")] == [8, 4, 8]


def test_other_data_is_read_from_the_parent_s_position(forks: Forks, tmp_path: Path) -> None:
    parent = forks.parent(tmp_path / "parent")
    fork = forks.reference(
        tmp_path / "fork", "--init-from", parent, "--sources", "new", first_changed=0, size=48, eval_every=3
    )
    assert fork.bits() == after_the_fork(forks.control(first_changed=4 * FORKED_AT)) != after_the_fork(forks.control())
    assert [event["step"] for event in fork.events if event["event"] == "evaluated"] == [6, 8]
    forks.command("verify", tmp_path / "fork")


def test_a_layer_may_change_on_purpose(forks: Forks, tmp_path: Path) -> None:
    parent = forks.parent(tmp_path / "parent")
    fork = forks.reference(tmp_path / "fork", "--init-from", parent, "--changed-layers", dropout=0.25).bits()
    assert list(fork) == [5, 6, 7, 8] and fork[5] != forks.control()[5]


def test_a_new_clipping_norm_changes_the_first_update(forks: Forks, tmp_path: Path) -> None:
    parent = forks.parent(tmp_path / "parent")
    *figures, weights = forks.reference(tmp_path / "fork", "--init-from", parent, fields={"clip_norm": 0.01}).bits()[5]
    assert tuple(figures) == forks.control()[5][:3] and weights != forks.control()[5][3]


@pytest.mark.parametrize(
    ("parent", "fork", "message"),
    [
        ({}, {"width": 5}, "another model: the weight 1.0.weight is float32[4, 4] there and float32[5, 4] here"),
        ({}, {"fields": {"seed": 1}}, "cannot change seed"),
        ({}, {"optimizer": "SGD"}, "it is AdamW there and SGD here"),
        ({}, {"options": {"amsgrad": True}}, "amsgrad is False there and True here"),
        ({"order": 1}, {"order": -1}, "to another place in the list of optimizers"),
        ({"hook": True}, {"hook": True} | PER_LAYER, "cannot tell which part of `memory of optimizer.copies["),
        (FIRST_SEEN, FIRST_SEEN | PER_LAYER, "cannot tell which part of `optimizer.param_groups["),
        (FIRST_SEEN, FIRST_SEEN | {"groups": -2}, "other groups or another order"),
        ({}, {"steps": 3}, "beyond the job's 3 steps"),
        ({"optimizer": "own"}, {"optimizer": "own", "ramp": 2.0}, "which value to give `ramp`"),
        ({"optimizer": "own"}, {"optimizer": "own", "options": {"updates": 9}}, "gives `optimizer.updates` of layer 0"),
        ({}, {"dropout": 0.25}, "`1` in layer 1 has other code or settings"),
    ],
    ids=str,
)
def test_a_change_that_cannot_take_effect_is_refused_by_name(
    forks: Forks, tmp_path: Path, parent: Arguments, fork: Arguments, message: str
) -> None:
    directory = forks.parent(tmp_path / "parent", **parent)
    refused = forks.reference(tmp_path / "new" / "fork", "--init-from", directory, status=2, **fork)
    assert message in refused.errors and not (tmp_path / "new").exists()


def test_a_resume_notices_a_setting_that_acts_only_later(forks: Forks, tmp_path: Path) -> None:
    run = forks.parent(tmp_path / "run", late=0.5)
    assert "`optimizer.late` for layer 0 is 0.5 in the run" in forks.reference(run, status=2, late=0.8).errors
    assert "--set cap is" in forks.reference(run, status=2, late=0.5, cap=99.0).errors
    assert forks.reference(run, late=0.5, until=4).bits()  # That is the default.


def test_a_refused_resume_names_the_fork_only_if_that_would_be_accepted(forks: Forks, tmp_path: Path) -> None:
    run = forks.parent(tmp_path / "run")
    advice = forks.reference(run, status=2, **LOWER).errors
    assert f"`--init-from {run}`" in advice and "add @STEP to that path, in place of --from-save" in advice
    assert f"`--init-from {run} --weights-only`" in forks.reference(run, status=2, optimizer="SGD").errors
    assert f"`--init-from {run} --changed-layers`" in forks.reference(run, status=2, dropout=0.1).errors
    assert "--init-from" not in forks.reference(run, status=2, width=5).errors


@pytest.mark.parametrize("flag", [("--skip-examples", 3), ("--weights-only",)], ids=str)
def test_the_advice_to_fork_a_fork_names_the_flag_to_drop(
    flag: tuple[object, ...], forks: Forks, tmp_path: Path
) -> None:
    line = tmp_path / "fork", "--init-from", forks.parent(tmp_path / "parent"), *flag
    forks.reference(*line)
    assert f"`--init-from {line[0]}`, and without {flag[0]}." in forks.reference(*line, status=2, **LOWER).errors

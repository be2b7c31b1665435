"""A fork never chooses by itself between two values of a buffer. The judge is a plain forward pass."""

from pathlib import Path
from typing import Any

import pytest
import torch
from torch import nn

from tests.forks.forking import Forks
from tests.jobs.buffered import INPUTS, Front
from tests.support.harness import JOBS, sets
from tests.support.warm import Ended
from unbroken.exports import load_export

JOB, MEAN = JOBS / "buffered.py", (-1.0, 2.0, 3.0)


@pytest.fixture(scope="module")
def parent(forks: Forks, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("buffers")
    forks.command("reference", JOB, "--dir", folder / "run")
    forks.command("export", folder / "run", folder / "out")
    return folder / "run"


def fork(forks: Forks, parent: Path, directory: Path, *flags: object, status: int = 0, **arguments: Any) -> Ended:
    line = "--dir", directory, "--init-from", parent, "--changed-layers", "--json", *flags, *sets(steps=3, **arguments)
    return forks.command("reference", JOB, *line, status=status)


def plain_loss(parent: Path, mean: tuple[float, ...] | None, scale: float | None) -> float:
    """With the parent's weights and buffers, but for those that are given."""
    model = nn.Sequential(nn.Tanh(), front := Front(), nn.Linear(3, 1))
    load_export(model, parent.with_name("out"))
    front.mean, front.scale = torch.tensor(mean) if mean else front.mean, scale or front.scale
    return model(INPUTS).square().mean().item()


@pytest.mark.parametrize(
    ("flags", "arguments", "names"),
    [
        ((), {"mean": MEAN}, "1.mean"),
        ((), {"mean": (1.0, 2.0, 3.000001), "scale": 2.0}, "1.mean, 1._extra_state"),
        (("--weights-only",), {"mean": MEAN, "seed": 1}, "1.mean, 1.signs"),
        (("--buffers", "*.mean=built"), {"mean": MEAN, "scale": 2.0}, "1._extra_state"),
    ],
)
def test_any_difference_is_refused_before_a_write(
    forks: Forks, parent: Path, tmp_path: Path, flags: tuple[str, ...], arguments: dict[str, Any], names: str
) -> None:
    refused = fork(forks, parent, tmp_path / "fork", *flags, status=2, **arguments)
    assert f"the buffers {names}. Add `--buffers built`" in refused.errors and not (tmp_path / "fork").exists()


@pytest.mark.parametrize(
    ("choice", "seed", "mean", "scale"),
    [("saved", 0, None, None), ("built", 0, MEAN, 2.0), ("saved,*.mean=built", 1, MEAN, None)],
)
@pytest.mark.parametrize("is_of_weights", [False, True])
def test_the_fork_trains_with_what_was_chosen(
    forks: Forks, parent: Path, tmp_path: Path, is_of_weights: bool, choice: str, seed: int, mean: Any, scale: Any
) -> None:
    flags, arguments = ["--weights-only"] * is_of_weights, {"mean": MEAN, "scale": 2.0, "seed": seed * is_of_weights}
    for given in (("--buffers", choice), ()):  # A resume needs no choice.
        trained = fork(forks, parent, tmp_path, *flags, *given, **arguments)
        loss = next(event["loss"] for event in trained.events if event["event"] == "step")
        assert loss == pytest.approx(plain_loss(parent, mean, scale), rel=1e-5)
    forks.command("verify", tmp_path)
    other = fork(forks, parent, tmp_path, *flags, "--buffers", "1.mean=saved,built", status=2, **arguments)
    assert "already holds a fork that began with --buffers" in other.errors


@pytest.mark.parametrize(("choice", "message"), [("*.maen=built,saved", "are 1.mean, 1.signs"), ("new", "not saved")])
def test_a_mistyped_choice_is_refused(forks: Forks, parent: Path, tmp_path: Path, choice: str, message: str) -> None:
    assert message in fork(forks, parent, tmp_path, "--buffers", choice, status=2, mean=MEAN).errors

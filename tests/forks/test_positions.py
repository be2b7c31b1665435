"""A fork may skip examples, change the size of its batches, or take only the weights. A run may ramp its batches."""

import shutil
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file

from tests.forks.forking import JOB, Forks, after_the_fork
from tests.support.harness import sets, unbroken

RUN = "--json", "--workers", 2, "--stages", 2, "--deadline", 60


def examples_of(forks: Forks, directory: Path) -> list[int]:
    return [
        index
        for event in forks.command("history", directory, "--examples").events
        for index in event.get("examples", ())
    ]


def test_a_fork_with_other_batches_and_a_gap_equals_a_run_that_has_them(forks: Forks, tmp_path: Path) -> None:
    parent, fork = forks.parent(tmp_path / "parent"), tmp_path / "fork"
    flags = "--init-from", parent, "--skip-examples", 3
    forked = unbroken("run", JOB, "--dir", fork, *RUN, *flags, *sets(fields={"global_batch": 9}))
    assert forked.bits() == after_the_fork(forks.control(batches=(4, 4, 4, 4, 9), left_out=3))
    assert examples_of(forks, fork) == list(range(19, 55))
    assert "skipped the examples 16, 17, 18" in forks.command("verify", fork).output
    assert "positions 16 to 18" in forks.command("status", fork).output
    assert "as recorded" in unbroken("replay", fork, "--step", 6).output
    forks.reference(tmp_path / "next", "--init-from", fork, steps=10, batches=(50,) * 8 + (1, 3))
    assert examples_of(forks, tmp_path / "next") == [55, 56, 57, 58]
    refused = forks.reference(tmp_path / "next", "--init-from", fork, "--skip-examples", 1, status=2)
    assert "began with --skip-examples 0" in refused.errors


def test_a_ramp_is_the_same_on_any_layout_and_may_be_extended(forks: Forks, tmp_path: Path) -> None:
    batches, line = (1, 2, 5, 3, 8, 8, 17, 6), ("run", JOB, "--dir", tmp_path, *RUN)
    first = unbroken(*line, *sets(batches=batches, steps=4)).bits()
    assert first | unbroken(*line, "--workers", 3, *sets(batches=batches)).bits() == forks.control(batches=batches)
    assert examples_of(forks, tmp_path) == list(range(sum(batches)))
    forks.command("verify", tmp_path)
    assert "global_batch(2) is 5 in the run and 2 here" in unbroken(*line, *sets(batches=(1, 2)), status=2).errors


@pytest.mark.parametrize("job", [{"optimizer": "SGD"}, {"hook": True, "fields": {"seed": 5}}], ids=str)
def test_a_fork_of_the_weights_begins_at_step_0(forks: Forks, tmp_path: Path, job: dict[str, object]) -> None:
    parent, fork = forks.parent(tmp_path / "parent"), tmp_path / "fork"
    flags = "--init-from", parent, "--weights-only"
    still = forks.reference(tmp_path / "still", *flags, steps=1, rate=0.0, **job).bits()
    assert list(still) == [1] and still[1][3] == forks.control()[4][3]
    (shard,) = (tmp_path / "still").glob("saves/*/*.safetensors")
    assert all(torch.equal(count, torch.tensor(1.0)) for name, count in load_file(shard).items() if "step" in name)
    expected = forks.reference(tmp_path / "reference", *flags, steps=3, **job).bits()
    first = unbroken("run", JOB, "--dir", fork, *RUN, *flags, *sets(steps=3, **job)).bits()
    shutil.rmtree(parent)
    assert first == expected and examples_of(forks, fork) == list(range(12))
    assert "the weights of" in forks.command("verify", fork).output
    assert "as recorded" in unbroken("replay", fork, "--step", 2, "--from-save", 0).output


@pytest.mark.parametrize(
    ("flags", "job", "message"),
    [
        (("--skip-examples", 3), {}, "--skip-examples is for a fork"),
        (("--weights-only",), {}, "--weights-only is for a fork"),
        (("--init-from", "x", "--skip-examples", -1), {}, "--skip-examples"),
        (("--init-from", "x", "--skip-examples", 10**30), {}, "--skip-examples"),
        ((), {"batches": (4, 0)}, "global_batch(1) must be a positive integer"),
        ((), {"batches": (4.5,)}, "global_batch(0) must be a positive integer"),
        ((), {"batches": (4,), "steps": 10**9}, "Lower `steps`"),
    ],
    ids=str,
)
def test_a_bad_value_writes_nothing(
    forks: Forks, tmp_path: Path, flags: tuple[object, ...], job: dict[str, object], message: str
) -> None:
    assert message in forks.reference(tmp_path / "run", *flags, status=2, **job).errors
    assert not list(tmp_path.iterdir())

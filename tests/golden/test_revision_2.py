"""A run of 0.2 or 0.3.0 resumes if its bits are unchanged. Otherwise it is refused, and the message names the fork."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.harness import JOBS, sets, unbroken
from unbroken.checkpoint.catalog import RUN_RECORD
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import open_store


def make_older(directory: Path) -> None:
    """Those versions recorded no revision."""
    run = read_run(store := open_store(str(directory)))
    store.put(RUN_RECORD, checked_json.encode(replace(run, job=replace(run.job, first_revision=None)), indent=1))


def line(case: str, directory: Path, steps: int = 2) -> tuple[object, ...]:
    return JOBS / "since_revision_2.py", "--dir", directory, "--json", *sets(case=case, steps=steps)


@pytest.mark.parametrize(
    ("case", "reason"),
    [
        ("one hooked", "lose its hooks"),
        ("all hooked", ""),
        ("random float", "used to misread"),
        ("dropped layers", ""),
        ("shared group", "used to share"),
        ("copied group", ""),
    ],
)
def test_only_a_run_whose_bits_would_change_is_refused(case: str, reason: str, tmp_path: Path) -> None:
    unbroken("reference", *line(case, tmp_path))
    make_older(tmp_path)
    again = unbroken("reference", *line(case, tmp_path, 3), status=2 if reason else 0)
    assert len(again.all("step")) == (0 if reason else 3)
    assert reason in again.errors and (f"--init-from {tmp_path}" in again.errors) == bool(reason)


def test_replay_blames_no_worker_for_the_first_weights_of_an_older_fork(tmp_path: Path) -> None:
    """The records of a run that began with the builders' weights stand for those that such a fork wrote."""
    unbroken("reference", *line("copied group", parent := tmp_path / "parent"))
    unbroken("reference", *line("copied group", fork := tmp_path / "fork"), "--init-from", parent, "--weights-only")
    for folder in ("history", "evidence"):
        shutil.rmtree(fork / folder)
        shutil.copytree(parent / folder, fork / folder)
    make_older(fork)
    assert "an earlier version" in unbroken("replay", fork, "--step", 2, status=2).errors


def test_a_fork_of_weights_is_refused_once_its_hooks_may_have_had_other_weights(tmp_path: Path) -> None:
    unbroken("reference", *line("masks", parent := tmp_path / "parent"))
    fork, flags = tmp_path / "fork", ("--workers", 1, "--deadline", 60, "--init-from", parent, "--weights-only")
    unbroken("run", *line("masks", fork), *flags)
    unbroken("run", *line("masks", fork, 3), *flags)
    make_older(fork)
    assert "builders' weights" in unbroken("run", *line("masks", fork, 4), *flags, status=2).errors

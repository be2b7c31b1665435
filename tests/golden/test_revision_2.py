"""A run of 0.2 or 0.3.0 resumes if its bits are unchanged. Otherwise it is refused, and the message names the fork."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.harness import JOBS, sets, unbroken
from unbroken.checkpoint.catalog import RUN_RECORD
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.records.texts import _Pinned, count_texts, texts_path
from unbroken.checkpoint.store import open_store
from unbroken.device.arithmetic import OlderRun
from unbroken.device.older_bits import Change, OlderBits
from unbroken.errors import Refused


def make_older(directory: Path, revision: int = 2) -> None:
    """Those versions recorded no revision. Before revision 3 they pinned no inputs."""
    run = read_run(store := open_store(str(directory)))
    store.put(RUN_RECORD, checked_json.encode(replace(run, job=replace(run.job, first_revision=None)), indent=1))
    for number in range(count_texts(store) if revision == 2 else 0):
        pin = checked_json.read(store, texts_path(number), _Pinned)
        store.put(texts_path(number), checked_json.encode(replace(pin, job=replace(pin.job, inputs=None))))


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
        ("one shared group", ""),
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


def test_this_version_s_layouts_do_not_count_against_an_older_fork(tmp_path: Path) -> None:
    unbroken("reference", *line("masks", parent := tmp_path / "parent", 1))
    fork, flags = tmp_path / "fork", ("--workers", 1, "--deadline", 60, "--init-from", parent, "--weights-only")
    bits = unbroken("run", *line("masks", fork, 1), *flags).bits()
    make_older(fork)
    for steps in (2, 3):  # The job diverges after that.
        bits |= unbroken("run", *line("masks", fork, steps), *flags).bits()
    assert bits == unbroken("reference", *line("masks", tmp_path / "whole", 3), *flags[4:]).bits()


@pytest.mark.parametrize(("case", "reason"), [("one hooked", ""), ("shared group", ""), ("random float", "now eager")])
def test_revision_3_is_refused_only_for_what_has_changed_since(case: str, reason: str, tmp_path: Path) -> None:
    unbroken("reference", *line(case, tmp_path))
    make_older(tmp_path, revision=3)
    again = unbroken("reference", *line(case, tmp_path, 3), status=2 if reason else 0)
    assert len(again.all("step")) == (0 if reason else 3) and reason in again.errors


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/compiled-random-float-needs-a-fork.md")
def test_revision_3_may_go_on_with_a_compiled_random_float() -> None:
    (older_bits := OlderBits()).guard(OlderRun("run", 3))
    older_bits.changed(Change.EAGER_DRAW)

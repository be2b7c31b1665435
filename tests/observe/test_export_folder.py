"""An export follows the umask, replaces its run's earlier one, and clears up after one that was killed."""

import os
from pathlib import Path

import pytest

from tests.support.harness import JOBS, sets, unbroken
from unbroken.errors import Refused
from unbroken.observe.export import export
from unbroken.observe.export_folder import staging_folder

JOB = JOBS / "counted_mixture.py"


def test_a_fork_replaces_the_export_of_its_first_step_but_not_its_parent_s(tmp_path: Path) -> None:
    parent, fork, out, of_parent = (str(tmp_path / name) for name in ("parent", "fork", "out", "of parent"))
    unbroken("reference", JOB, "--dir", parent, *sets(steps=1))
    for steps in (1, 2):
        unbroken("reference", JOB, "--dir", fork, "--init-from", parent, *sets(steps=steps))
        assert export(fork, out) == steps
    export(parent, of_parent)
    with pytest.raises(Refused, match="from another run"):
        export(fork, of_parent)


def test_the_files_follow_the_umask_and_only_drafts_in_use_stay(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path / "run", *sets(steps=1))
    (killed := tmp_path / "out/.export-killed").mkdir(parents=True)
    (killed / "lock").touch()
    (out := killed.parent).chmod(0o1777)
    usual = os.umask(0o027)
    try:
        with staging_folder(out) as (in_use, _):
            export(str(tmp_path / "run"), str(out))
            assert set(out.iterdir()) == {in_use, out / "model.safetensors"}
    finally:
        os.umask(usual)
    assert (out / "model.safetensors").stat().st_mode & 0o777 == 0o640

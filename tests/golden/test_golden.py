"""Every example still computes the bits of commit 31758e7, and a run directory that it wrote still resumes."""

import json
import platform
import tarfile
from pathlib import Path

import pytest

from tests.device.test_arithmetic import needs_avx2
from tests.golden.examples import SETTINGS
from tests.golden.record import ARCHIVE, ARCHIVED, ARCHIVED_STEPS, GOLDEN, STEPS, results, train
from tests.support.harness import unbroken

pytestmark = needs_avx2
RECORDED = json.loads(GOLDEN.read_text())


@pytest.mark.parametrize("name", SETTINGS)
def test_the_reference_has_the_recorded_bits(name: str, tmp_path: Path) -> None:
    assert results(train("reference", name, tmp_path)) == RECORDED["examples"][name]


@pytest.mark.parametrize("name", SETTINGS)
def test_a_pipeline_has_the_recorded_bits(name: str, tmp_path: Path) -> None:
    run = train("run", name, tmp_path, "--workers", 3, "--stages", 2)
    assert all(len({worker["stage"] for worker in layout["workers"]}) >= 2 for layout in run.all("layout"))
    assert results(run) == RECORDED["examples"][name]


@pytest.fixture
def old_run(tmp_path: Path) -> Path:
    return extracted(ARCHIVE, "run", tmp_path)


def extracted(file: Path, name: str, tmp_path: Path) -> Path:
    with tarfile.open(file) as archive:
        archive.extractall(tmp_path, filter="data")
    if list(platform.libc_ver()) != RECORDED["libc"]:
        # The preflight would refuse a C library that rounds differently, though this job does not depend on that.
        path = tmp_path / name / "arithmetic.json"
        fingerprints = json.loads(path.read_text())
        del fingerprints["kernels"]["C maths library"]
        path.write_text(json.dumps(fingerprints))
    return tmp_path / name


@pytest.mark.parametrize(("flags", "start"), [((), ARCHIVED_STEPS), (("--from-save", 2), 2)], ids=["newest", "older"])
def test_a_checkpoint_of_that_commit_resumes(old_run: Path, flags: tuple[object, ...], start: int) -> None:
    unbroken("verify", old_run)
    resumed = train("run", ARCHIVED, old_run, "--workers", 3, "--stages", 3, *flags)
    assert [event["step"] for event in resumed.all("restored")] == [start]
    recorded = RECORDED["examples"][ARCHIVED]
    assert results(resumed) == {f"step {step}": recorded[f"step {step}"] for step in range(start + 1, STEPS + 1)}
    unbroken("verify", old_run)


@pytest.mark.parametrize("name", ["before-eed2d49", "before-39609cd"])
def test_a_run_from_before_extra_state_was_saved_goes_on_as_a_fork(name: str, tmp_path: Path) -> None:
    """The parents of those commits wrote the directories, and ended with this hash when they ran all 6 steps."""
    directory, job = extracted(ARCHIVE.with_name("early.tar.xz"), name, tmp_path), ARCHIVE.with_name("early_job.py")
    flags = "--set", "steps=6", "--arithmetic", "portable", "--json"
    assert f"--init-from {directory}" in unbroken("run", job, "--dir", directory, *flags, status=2).errors
    fork = unbroken("run", job, "--dir", tmp_path / "fork", "--init-from", directory, *flags)
    assert [event["hash"] for event in fork.all("finished")] == ["7e7dc7f8e20331693266ca7af6e29bd7"]
    unbroken("verify", directory)

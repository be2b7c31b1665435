"""A run of commit 11de66a with the job's own optimizer resumes with its bits, unless its checkpoint may lack state."""

import json
from pathlib import Path

import pytest

from tests.device.test_arithmetic import needs_avx2
from tests.golden.record_own_optimizers import ARCHIVE, CASES, LATER_STEPS, last_hashes, train
from tests.golden.test_golden import extracted
from tests.support.harness import JOBS, sets, unbroken

pytestmark = needs_avx2
INCOMPLETE, ACROSS = "hook-of-a-scheduler", "records"


@pytest.mark.parametrize("case", [case for case in CASES if case not in (INCOMPLETE, ACROSS)])
def test_it_resumes_twice(case: str, tmp_path: Path) -> None:
    directory = extracted(ARCHIVE, case, tmp_path)
    first, second = (train("run", case, directory, "--workers", 1, more=more) for more in (2, 7))
    assert last_hashes(first) + last_hashes(second) == json.loads((tmp_path / f"{case}.json").read_text())
    unbroken("verify", directory)


def test_a_late_effect_across_layers_is_refused_and_resumes_with_per_layer(tmp_path: Path) -> None:
    """From update 110 on, the job shrinks its first parameter. The old version did that to each layer's first."""
    directory, (_, arguments, saved) = extracted(ARCHIVE, ACROSS, tmp_path), CASES[ACROSS]
    refused = train("run", ACROSS, directory, "--workers", 1, status=2)
    assert "`per_layer=True` in the Job, and resume" in refused.errors and not refused.all("step")
    unbroken("verify", directory)
    line = JOBS / "exact" / "held.py", "--dir", directory, "--arithmetic", "portable", "--json", "--workers", 1
    first, second = (unbroken("run", *line, *sets(**arguments, steps=saved + more, per_layer=True)) for more in (2, 7))
    assert last_hashes(first) + last_hashes(second) == json.loads((tmp_path / f"{ACROSS}.json").read_text())
    unbroken("verify", directory)


def test_a_checkpoint_that_may_lack_state_is_refused_and_can_be_forked(tmp_path: Path) -> None:
    directory = extracted(ARCHIVE, INCOMPLETE, tmp_path)
    refused = train("run", INCOMPLETE, directory, "--workers", 1, status=2)
    assert "--init-from" in refused.errors and not refused.all("step")
    unbroken("export", directory, tmp_path / "weights")
    assert len(train("reference", INCOMPLETE, tmp_path / "fork", "--init-from", directory).all("step")) == LATER_STEPS


def test_its_steps_are_replayed_as_recorded(tmp_path: Path) -> None:
    file, arguments, saved = CASES["masters"]
    job = "--job", JOBS / "exact" / f"{file}.py", *sets(**arguments, steps=saved)
    unbroken("replay", extracted(ARCHIVE, "masters", tmp_path), "--step", 2, "--from-save", 0, *job)

"""A job that fails loses no good step, even if its failure destroys the state."""

from pathlib import Path

import pytest

from tests.support.harness import JOBS, sets, unbroken


@pytest.mark.parametrize("how", ["update", "crash"])
def test_the_step_before_is_saved(how: str, tmp_path: Path) -> None:
    flags = "--dir", tmp_path, "--json", "--workers", 2, "--save-every", 1000
    run = unbroken("run", JOBS / "fails_at_a_step.py", *sets(how=how), *flags, status=1)
    assert max(run.bits()) == 5 and [event["step"] for event in run.all("saved")] == [5], run.story()

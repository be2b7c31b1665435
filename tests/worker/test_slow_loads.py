"""A worker loads its own batches, however slow that is, so a load may rely on the process that it runs in."""

from pathlib import Path

import pytest

from tests.jobs.slow_loads import HABITS
from tests.support.harness import JOBS, sets, unbroken

JOB, STEPS = JOBS / "slow_loads.py", 200


@pytest.mark.parametrize("habit", HABITS)
def test_slow_loads_give_the_reference_s_bits(habit: str, tmp_path: Path) -> None:
    line = "--json", *sets(habit=habit, steps=STEPS)
    run = unbroken("run", JOB, "--dir", tmp_path / "run", "--workers", 1, *line, *sets(pause=0.02))
    assert len(run.bits()) == STEPS
    assert run.bits() == unbroken("reference", JOB, "--dir", tmp_path / "reference", *line).bits()

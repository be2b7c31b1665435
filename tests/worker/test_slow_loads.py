"""A worker loads its own batches, however slow that is, so a load may rely on the process that it runs in."""

from pathlib import Path

import pytest

from tests.jobs.slow_loads import HABITS
from tests.support.harness import JOBS, Bits, Command, sets

JOB, STEPS = JOBS / "slow_loads.py", 200


def bits(*words: object) -> Bits:
    """Only a step that does not come counts as a hang. A new pool for each load takes minutes on busy cores."""
    with Command(*words) as command:
        for step in range(10, STEPS + 1, 10):
            command.wait_for("step", lambda event, step=step: event["step"] >= step)
        return command.wait().bits()


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("habit", HABITS)
def test_slow_loads_give_the_reference_s_bits(habit: str, tmp_path: Path) -> None:
    line = "--json", *sets(habit=habit, steps=STEPS)
    run = bits("run", JOB, "--dir", tmp_path / "run", "--workers", 1, *line, *sets(pause=0.02))
    assert len(run) == STEPS
    assert run == bits("reference", JOB, "--dir", tmp_path / "reference", *line)

"""A job that fails loses no good step, even if its failure destroys the state."""

from pathlib import Path

import pytest

from tests.support.harness import JOBS, sets, unbroken
from unbroken.comm.messages import Incident
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.failure_counter import FailureCounter
from unbroken.coordinator.last_good_step import LastGoodStep


@pytest.mark.parametrize("how", ["update", "crash"])
def test_the_step_before_is_saved(how: str, tmp_path: Path) -> None:
    flags = "--dir", tmp_path, "--json", "--workers", 2, "--save-every", 1000
    run = unbroken("run", JOBS / "fails_at_a_step.py", *sets(how=how), *flags, status=1)
    assert max(run.bits()) == 5 and [event["step"] for event in run.all("saved")] == [5], run.story()


def test_a_crash_counts_for_its_own_step_although_the_one_before_was_never_reported() -> None:
    counter, last_good = FailureCounter(5, blame := Blame(5, lambda: 0.0), lambda _: False), LastGoodStep()
    for generation in (1, 2):
        counter.incident(Incident("host-0", "a forward pass", generation, 0, applied=5), step=4, current=4)
    last_good.restored_in = 3
    assert [step for step in (4, 5) if last_good.is_at_risk(step, blame.faults)] == [5]

"""Exceptions in the user's code: retried elsewhere, blamed on a host if they recur there, and fatal if they repeat."""

import os
import signal
from pathlib import Path
from typing import Any

import pytest

from tests.support.fault_trial import Trial, boss, evictions, pids, reference, settled
from tests.support.harness import JOBS, sets, unbroken

FLAKY = JOBS / "flaky.py"


def test_one_error_in_any_call_is_retried_on_other_workers(tmp_path: Path) -> None:
    with Trial(tmp_path, "--stages", 2, "--max-stages", 2) as trial:
        run = trial.run(5)
        everyone, raisers = pids(settled(run, 5)), list[int]()
        for phase in ("example", "forward", "backward", "applying"):
            since = len(run.events)
            raisers.append(trial.arm(phase, "raise", spare=[p for p in raisers if raisers.count(p) > 1]).fired().pid)
            warning = run.wait_for("warning", lambda event: "ZeroDivisionError" in event["message"], since)
            retry = run.wait_for("layout", since=run.events.index(warning))
            assert raisers[-1] not in pids(retry)
            assert pids(settled(run, 5, since=run.events.index(retry))) == everyone
        trial.finish(run)
        assert not run.all("evicted")


def test_a_single_worker_retries_its_own_work_even_an_update(tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", 2) as trial:
        run = trial.run(1)
        run.wait_for("saved")
        for phase in ("example", "applying"):
            since = len(run.events)
            trial.arm(phase, "raise").fired()
            settled(run, 1, since=run.events.index(run.wait_for("warning", since=since)))
        trial.finish(run)
        assert not run.all("restored") and not run.all("evicted")


def test_a_host_that_always_raises_is_evicted_and_returns_once_fixed(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(1)
        good = pids(settled(run, 1))
        joined = trial.join(run.wait_for("started")["etcd"], 2)
        bad = pids(settled(run, 3)) - good
        trial.arm("example", "raise", again=True, spare=good)
        eviction = run.wait_for("evicted")
        assert "errors keep recurring" in eviction["reason"] and "ZeroDivisionError" in eviction["reason"]
        layout = settled(run, 1, since=run.events.index(eviction))
        assert evictions(run).keys() == bad
        os.kill(boss(layout), signal.SIGKILL)  # The next one lets the host try again when its bar ends.
        run.wait_for("warning", lambda event: "ZeroDivisionError" in event["message"], len(run.events))
        trial.disarm("example")
        settled(run, 3, without=[boss(layout)], since=len(run.events))
        trial.finish(run, joined)


def test_an_update_that_always_raises_fails_the_job(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(3)
        settled(run, 3)
        trial.arm("applying", "raise", again=True)
        errors = run.wait(1).errors
        assert "in the update of" in errors and "ZeroDivisionError" in errors
        assert not run.all("evicted")


@pytest.mark.parametrize("command", [("run", "--workers", 2, "--stages", 2, "--deadline", 60), ("reference",)], ids=str)
def test_examples_that_fail_twice_in_the_preflight_a_step_and_an_evaluation(tmp_path: Path, command: Any) -> None:
    (marks := tmp_path / "marks").mkdir()
    done = unbroken(command[0], FLAKY, *command[1:], "--dir", tmp_path / "run", "--json", *sets(marks=str(marks)))
    assert len(list(marks.iterdir())) == 2 * 4
    assert done.bits() == reference(FLAKY)
    assert [event["step"] for event in done.all("evaluated")] == [0, 2, 4]

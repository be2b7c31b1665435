"""A layer that acts on a clock or on another layer's global is refused. One that only logs them trains."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch

from tests.jobs.outside import ACTING, SOUND, STATE, job
from tests.support.harness import JOBS, PATIENCE, Command, sets, unbroken
from tests.support.open_bugs import expect, open_bug
from tests.support.preflight import outcomes
from unbroken.numerics.model import empty_model
from unbroken.preflight import definitions
from unbroken.preflight.checks import counters
from unbroken.preflight.spot_checks.side_effects import later_results

JOB = JOBS / "outside.py"


def test_each_is_refused_with_its_way_on() -> None:
    for case, (status, message) in outcomes(JOB, {case: {"case": case} for case in ACTING}).items():
        assert status == 2 and f'`unchecked=["{case.partition(",")[0]}"]`' in message, case


def test_the_way_on_lets_it_train() -> None:
    cases = {case: {"case": case, "unchecked": case} for case in ("now", "read_text", "STATE")}
    assert outcomes(JOB, cases) == dict.fromkeys(cases, (0, ""))


def test_logs_caches_and_patient_loaders_are_not_refused() -> None:
    assert outcomes(JOB, {case: {"case": case} for case in SOUND}) == dict.fromkeys(SOUND, (0, ""))


@open_bug("global-that-guards-its-own-write")
def test_a_running_maximum_in_a_global_is_refused() -> None:
    status, _ = outcomes(JOB, {"": {"case": "a running maximum"}})[""]
    expect(status == 2, "it is accepted")


def test_a_hook_that_guards_is_still_tried_for_a_threshold() -> None:
    status, message = outcomes(JOB, {"": {"case": "a guard that clips"}})[""]
    assert status == 2 and "is not linear" in message


@pytest.mark.parametrize(
    ("command", "case", "was_there"),
    [
        ("run", "a flag file", False),
        ("reference", "a file by its name", True),
        ("reference", "an optional file", False),
        ("reference", "a pattern", False),
    ],
)
def test_no_step_counts_once_a_file_has_come_or_gone(tmp_path: Path, command: str, case: str, was_there: bool) -> None:
    if was_there:
        (tmp_path / "flag").touch()
    words = command, JOB, "--dir", tmp_path / "run", "--json", *["--workers", 1] * (command == "run")
    stopped = unbroken(*words, *sets(case=case, toggles=True), env={"TOP": str(tmp_path)}, status=2)
    assert f"acts on whether {tmp_path}/fla" in stopped.errors and max(stopped.bits()) == 2


@open_bug("debug-flag-with-an-early-return")
def test_a_flag_for_logs_may_come_although_the_layer_returns_early(tmp_path: Path) -> None:
    words = "reference", JOB, "--dir", tmp_path / "run", *sets(case="an early return", toggles=True)
    with Command(*words, env={"TOP": str(tmp_path)}) as command:
        expect(command.process.wait(PATIENCE) == 0, "the run is stopped")


def test_a_layer_may_keep_a_cache_on_a_disk(tmp_path: Path) -> None:
    words = "reference", JOB, "--dir", tmp_path / "run", "--json", *sets(case="a cache on disk")
    assert max(unbroken(*words, env={"TOP": str(tmp_path)}).bits()) == 4


def test_a_small_constant_is_no_reading_of_a_young_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(definitions, "BEFORE_THE_JOB", 110.0)
    monkeypatch.setattr(definitions, "time", SimpleNamespace(monotonic=lambda: 120.0, time=time.time))
    found = counters._numbers_within([{"eps": 1e-8, "began": 115.123456789}])
    assert [number.name for number in counters.start_times(found)] == ["began"]


def test_a_spot_check_sees_a_global_behind_weights_that_begin_at_zero(monkeypatch: pytest.MonkeyPatch) -> None:
    def results() -> dict[str, object]:
        return later_results(empty_model(job("STATE")), 0, 1, 0, (torch.ones(2, 2, requires_grad=True),))

    before = results()
    assert results() == before
    monkeypatch.setattr(STATE, "damping", 0.5)
    assert results() != before

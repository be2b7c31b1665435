"""A run of commit 31758e7 resumes if its bits are unchanged, and is otherwise refused before they differ."""

import json
from pathlib import Path

import pytest

from tests.device.test_arithmetic import needs_avx2
from tests.golden.record_older import ARCHIVE, SAVED, hashes, train
from tests.golden.test_golden import extracted
from tests.support.harness import unbroken

pytestmark = needs_avx2
LATE_STEP = 5


def older_run(case: str, tmp_path: Path) -> tuple[Path, list[str]]:
    """The run's directory, and the hashes that its commit gave for each step."""
    return extracted(ARCHIVE, case, tmp_path), json.loads((tmp_path / f"{case}.json").read_text())


@pytest.mark.parametrize("case", ["own-numpy-seed", "float64", "sparse"])
def test_a_run_whose_bits_are_unchanged_resumes(case: str, tmp_path: Path) -> None:
    directory, expected = older_run(case, tmp_path)
    assert hashes(train("run", case, directory)) == expected[SAVED:]


@pytest.mark.parametrize("case", ["numpy", "own-optimizer", "tied-name"])
def test_a_run_that_may_differ_from_the_start_is_refused(case: str, tmp_path: Path) -> None:
    directory, _ = older_run(case, tmp_path)
    assert not train("run", case, directory, status=2).events


@pytest.mark.parametrize(
    ("command", "case", "reason"),
    [
        ("run", "late-numpy", "NumPy's global generator"),
        ("reference", "late-numpy-state", "NumPy's global generator"),
        ("reference", "late-least-squares", "lstsq"),
        ("reference", "late-variants", "more than 8 variants"),
        ("reference", "late-batch-gradient", "requires a gradient"),
        ("run", "late-tiny-gradient", "float64 gradient"),
    ],
)
def test_a_run_stops_at_the_first_step_that_may_differ(command: str, case: str, reason: str, tmp_path: Path) -> None:
    directory, expected = older_run(case, tmp_path)
    stopped = train(command, case, directory, status=2)
    assert reason in stopped.errors and f"--init-from {directory}" in stopped.errors
    assert hashes(stopped) == expected[SAVED if command == "run" else 0 : LATE_STEP - 1]


def test_a_run_of_a_later_arithmetic_is_refused(tmp_path: Path) -> None:
    directory, _ = older_run("float64", tmp_path)
    record = json.loads((directory / "run.json").read_text())
    record["job"]["format"] = 99
    (directory / "run.json").write_text(json.dumps(record))
    assert "by a later version of Unbroken" in train("run", "float64", directory, status=2).errors
    unbroken("history", directory)

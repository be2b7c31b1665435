"""A run of commit 31758e7 resumes if its bits are unchanged. Otherwise it is refused before they differ, and forks."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.device.test_arithmetic import needs_avx2
from tests.golden.older_job import CASES
from tests.golden.record_older import ARCHIVE, JOB, SAVED, STEPS, hashes, train
from tests.golden.test_golden import extracted
from tests.support.harness import sets
from tests.support.warm import Ended, WarmCommands
from unbroken.device.arithmetic import Arithmetic

pytestmark = needs_avx2
LATE_STEP = 5


@pytest.fixture(scope="module")
def command() -> Iterator[WarmCommands]:
    with WarmCommands(Arithmetic("portable")) as commands:
        yield commands


def older_run(case: str, tmp_path: Path) -> tuple[Path, list[str]]:
    """The run's directory, and the hashes that its commit gave for each step."""
    return extracted(ARCHIVE, case, tmp_path), json.loads((tmp_path / f"{case}.json").read_text())


def reference(command: WarmCommands, case: str, directory: Path, *flags: object, status: int = 0) -> Ended:
    line = JOB, "--dir", directory, "--arithmetic", "portable", "--json", *flags, *sets(case=case, steps=STEPS)
    return command("reference", *line, status=status)


def hashes_of(ended: Ended) -> list[str]:
    return [results[-1] for results in ended.bits().values()]


@pytest.mark.parametrize("case", ["own-numpy-seed", "float64", "sparse"])
def test_a_run_whose_bits_are_unchanged_resumes(case: str, tmp_path: Path) -> None:
    directory, expected = older_run(case, tmp_path)
    assert hashes(train("run", case, directory)) == expected[SAVED:]


@pytest.mark.parametrize("case", ["numpy", "own-optimizer", "tied-name"])
def test_a_run_that_may_differ_from_the_start_is_refused(command: WarmCommands, case: str, tmp_path: Path) -> None:
    directory, _ = older_run(case, tmp_path)
    refused = reference(command, case, directory, status=2)
    assert f"--init-from {directory}" in refused.errors and not refused.events


@pytest.mark.parametrize(
    ("case", "reason"),
    [
        ("late-numpy", "NumPy's global generator"),
        ("late-numpy-state", "NumPy's global generator"),
        ("late-least-squares", "lstsq"),
        ("late-variants", "more than 8 variants"),
        ("late-batch-gradient", "requires a gradient"),
        ("late-tiny-gradient", "float64 gradient"),
    ],
)
def test_a_run_stops_at_the_first_step_that_may_differ(
    command: WarmCommands, case: str, reason: str, tmp_path: Path
) -> None:
    directory, expected = older_run(case, tmp_path)
    stopped = reference(command, case, directory, status=2)
    assert reason in stopped.errors and f"--init-from {directory}" in stopped.errors
    assert hashes_of(stopped) == expected[: LATE_STEP - 1]


@pytest.mark.parametrize("case", ["late-numpy", "late-tiny-gradient"])
def test_workers_stop_there_too(case: str, tmp_path: Path) -> None:
    """One case stops them in a pass, and the other in an update."""
    directory, expected = older_run(case, tmp_path)
    stopped = train("run", case, directory, "--workers", 2, status=2)
    assert f"--init-from {directory}" in stopped.errors and hashes(stopped) == expected[SAVED : LATE_STEP - 1]


@pytest.mark.parametrize("case", CASES)
def test_every_older_run_can_be_read_and_forked_whole(command: WarmCommands, case: str, tmp_path: Path) -> None:
    """The fork's first step has the old bits, which takes all of the saved state, unless the arithmetic differs."""
    directory, expected = older_run(case, tmp_path)
    assert hashes_of(command("history", directory)) == expected[:SAVED]
    command("verify", directory)
    command("export", directory, tmp_path / "export")
    fork = hashes_of(reference(command, case, tmp_path / "fork", "--init-from", directory))
    assert len(fork) == STEPS - SAVED and (fork[0] == expected[SAVED]) == (case not in ("numpy", "tied-name"))


def test_a_run_of_a_later_arithmetic_is_refused(command: WarmCommands, tmp_path: Path) -> None:
    directory, _ = older_run("float64", tmp_path)
    record = json.loads((directory / "run.json").read_text())
    record["job"]["format"] = 99
    (directory / "run.json").write_text(json.dumps(record))
    assert "by a later version of Unbroken" in reference(command, "float64", directory, status=2).errors


def test_a_resume_closes_the_run_to_older_versions_and_remembers_its_arithmetic(
    command: WarmCommands, tmp_path: Path
) -> None:
    """Each of them refuses a `format` other than its own. The second start must still stop where the first did."""
    directory, expected = older_run("late-numpy", tmp_path)
    for _ in range(2):
        assert hashes_of(reference(command, "late-numpy", directory, status=2)) == expected[: LATE_STEP - 1]
        assert json.loads((directory / "run.json").read_text())["job"]["format"] == 3
    assert "Upgrade this host" in (directory / "in-doubt.json").read_text()

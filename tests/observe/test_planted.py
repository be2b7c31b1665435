"""Bugs planted in real runs, to show that the checks can fail. The reference gets each bug too, as with real bugs."""

from pathlib import Path

from tests.support.harness import JOBS, Command, sets, unbroken
from unbroken.observe.promises import Promise, Verification
from unbroken.observe.verify import verify


def run_with(bug: str, folder: Path) -> tuple[Command, Verification]:
    words, env = (JOBS / "planted.py", "--json", *sets(steps=6)), {"PLANTED_BUG": bug}
    unbroken("reference", *words, "--dir", folder / "reference", env=env)
    flags = ("--workers", 2, "--max-stages", 1, "--save-every", 2)
    run = unbroken("run", *words, "--dir", folder / "run", *flags, env=env)
    return run, verify(str(folder / "run"), str(folder / "reference"))


def test_with_no_bug_nothing_is_found(tmp_path: Path) -> None:
    run, result = run_with("", tmp_path)
    assert result.ok and result.compared == 6
    assert run.all("saved")[0]["step"] == 2


def test_a_float_sum_fails_its_checksum_before_any_step_counts(tmp_path: Path) -> None:
    flags = "--dir", tmp_path, "--json", "--workers", 1
    run = unbroken("run", JOBS / "planted.py", *flags, env={"PLANTED_BUG": "a float sum"}, status=1)
    assert "added or rounded wrongly" in run.errors and not run.all("step")


def test_a_float_sum_differs_from_the_reference(tmp_path: Path) -> None:
    _, result = run_with("an unchecked float sum", tmp_path)
    assert "differs from" in result.findings[Promise.EXACT][0]


def test_a_skipped_example_is_found_although_the_reference_skips_it_too(tmp_path: Path) -> None:
    _, result = run_with("a skipped example", tmp_path)
    findings = result.findings[Promise.EXACT]
    assert findings and all("step 3" in finding and "examples" in finding for finding in findings), findings


def test_a_snapshot_without_a_copy_is_never_committed(tmp_path: Path) -> None:
    run, result = run_with("a snapshot without a copy", tmp_path)
    assert any("shards of step 2 do not hold the agreed state" in event["message"] for event in run.all("warning"))
    assert 2 not in [event["step"] for event in run.all("saved")]
    assert result.ok

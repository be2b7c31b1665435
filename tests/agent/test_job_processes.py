"""A job may use processes and open files as a plain script does."""

import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support import preflight
from tests.support.harness import JOBS, PATIENCE, Command, sets, unbroken
from tests.support.servers import eventually

JOB = JOBS / "helpers.py"


def test_a_job_may_terminate_its_processes(tmp_path: Path) -> None:
    run = unbroken("run", JOB, "--dir", tmp_path, "--json", "--workers", 1, *sets(habit="terminate"))
    assert run.all("finished") and not run.all("paused") and not run.all("evicted")


@pytest.mark.parametrize("command", [("run", "--workers", 1), ("reference",)], ids=["run", "reference"])
def test_no_process_of_the_job_is_left(tmp_path: Path, command: tuple[object, ...]) -> None:
    assert unbroken(command[0], JOB, *command[1:], "--dir", tmp_path, *sets(habit="leave")).survivors() == []


def test_no_process_of_the_job_outlives_a_host_that_is_killed(tmp_path: Path) -> None:
    with Command("run", JOB, "--dir", tmp_path, "--json", "--workers", 1, *sets(habit="leave", steps=10**6)) as run:
        run.wait_for("step")
        assert "sleep" in [process.name() for process in run.survivors()]
        run.process.kill()
        try:
            eventually(lambda: not run.survivors(), "the job's processes to end")
        finally:
            run.signal_all(signal.SIGKILL)


def test_a_job_may_spawn_a_pool_for_its_own_functions() -> None:
    code = f"import pathlib, unbroken.job; unbroken.job.load_job(pathlib.Path({str(JOB)!r}), ['habit=spawn'])"
    subprocess.run([sys.executable, "-c", code], check=True, timeout=PATIENCE)


def test_a_data_set_may_keep_a_file_open(tmp_path: Path) -> None:
    (path := tmp_path / "records").write_bytes(random.Random(0).randbytes(8 + 32 * 2048))
    assert preflight.outcomes(JOB, {"job": {"habit": "open file", "path": str(path)}}) == {"job": (0, "")}


def test_a_stop_saves_although_its_signal_ends_the_process_that_an_example_waits_for(tmp_path: Path) -> None:
    flags = "--json", "--workers", 1, "--save-every", 10**6
    with Command(
        "run",
        JOB,
        "--dir",
        tmp_path / "run",
        *flags,
        *sets(habit="pool", path=str(busy := tmp_path / "busy"), steps=10**6),
    ) as run:
        run.wait_for("step")
        busy.touch()
        eventually(busy.read_text, "the pool to take an example")
        run.signal_all(signal.SIGTERM)
        run.wait(128 + signal.SIGTERM)
    assert [event["step"] for event in run.all("saved")] == [max(run.bits())], run.story()

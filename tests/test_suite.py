"""The suite's own machinery: the quick run, the record, the scheduler, and the gate at which a trial's run waits."""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from tests.support.fault_trial import JOB, PassTimes, Trial, settled
from tests.support.harness import PATIENCE, ROOT, unbroken
from tests.support.suite.record import Entry, Record
from tests.support.suite.scheduler import batches
from tests.support.waiting import gate_in, wait_until

CASES = """
import socket, subprocess, time
import pytest

@pytest.fixture(scope="module")
def server():
    socket.socket().close()

def test_computes():
    pass

def test_opens_a_socket():
    try:
        socket.socket().close()
    except BaseException:
        pass

def test_starts_a_process():
    subprocess.run(["true"])

def test_sleeps():
    time.sleep(0.001)

def test_sets_up_a_server(server):
    pass

def test_shares_that_server(server):
    pass
"""
SLOW = ["opens_a_socket", "sets_up_a_server", "shares_that_server", "sleeps", "starts_a_process"]


def pytest_in(folder: Path, *flags: str) -> str:
    command = [sys.executable, "-m", "pytest", "-q", "-p", "tests.support.suite", "--rootdir", folder, *flags, folder]
    env = os.environ | {"PYTEST_ADDOPTS": "-c /dev/null -p no:cacheprovider"}
    return subprocess.run(command, cwd=ROOT, env=env, capture_output=True, text=True, timeout=PATIENCE).stdout


def test_the_quick_run_leaves_out_what_is_not_quick_and_fails_what_has_ceased_to_be(tmp_path: Path) -> None:
    (tmp_path / "tests").mkdir()
    (tmp_path / "test_cases.py").write_text(CASES)
    assert "1 passed, 5 skipped" in pytest_in(tmp_path, "--quick")

    assert "6 passed" in pytest_in(tmp_path, "--record", "-n", "2", "--background", "1")
    record = Record(tmp_path / "tests" / "record.tsv")
    slow = [name for name, entry in record.entries.items() if not entry.only_computes]
    assert slow == [f"test_cases.py::test_{name}" for name in SLOW]

    record.entries = dict.fromkeys(record.entries, Entry(True, 0, 0))
    record.entries["test_cases.py::test_sleeps"] = Entry(False, 0, 0)
    record.write()
    output = pytest_in(tmp_path, "--quick")
    assert "2 failed, 1 passed, 1 deselected, 2 errors" in output
    assert "This quick test opens a socket" in output and "This quick test starts a process" in output


def test_every_test_is_in_one_batch_and_the_longest_comes_first(tmp_path: Path) -> None:
    record = Record(tmp_path / "absent")
    record.entries = {"a::short": Entry(True, 15, 15), "a::long": Entry(False, 90, 90)}
    tests = ["a::short[0]", "a::short[1]", "a::short[2]", "a::long", "tests/simulation/b::new"]
    found = [(batch.tests, batch.is_simulated) for batch in batches(tests, record)]
    assert found == [([3], False), ([4], True), ([0, 1], False), ([2], False)]


def test_a_gate_admits_only_those_that_came_before_a_look_that_failed(tmp_path: Path) -> None:
    admitted = []

    def arrive_and_look() -> bool:
        admitted.append((tmp_path / "admitted").stat().st_size)
        with (tmp_path / "arrivals").open("a") as arrivals:
            arrivals.write(".")
        return len(admitted) == 4

    with gate_in(tmp_path):
        assert wait_until(arrive_and_look, PATIENCE)
    assert admitted == [0, 0, 1, 2] and (tmp_path / "admitted").stat().st_size == 2


def test_a_trial_stands_still_while_its_test_does_not_wait(tmp_path: Path) -> None:
    with Trial(tmp_path, deadline=10, steps=40) as trial:
        run = trial.run(1)
        settled(run, 1)
        arrivals, admitted = (Path(trial.environment["TRAPS"], name) for name in ("arrivals", "admitted"))
        count = admitted.stat().st_size  # The load of the job, and then one for each step.
        heartbeats = trial.arm("reporting", "sleep", again=True)  # Eight take far longer than a step.
        while arrivals.stat().st_size == count or len(heartbeats.firings()) < 8:
            time.sleep(0.02)  # Unlike `eventually`, this leaves the gate closed.
        assert max(entry.step for entry in trial.diary("forward")) == count - 1
        trial.disarm("reporting")
        trial.finish(run)


def test_the_profile_has_the_declared_times(tmp_path: Path) -> None:
    """Each of four workers has one micro-batch, which takes 4 x (1 + 2) s, and 0.5 s more at each end."""
    env = {"TRAPS": str(tmp_path), "DECLARED_TIMES": json.dumps(PassTimes(forward=1, backward=2, deferred=1, load=0.5))}
    assert "against an ideal of 13 s" in unbroken("plan", JOB, "--workers", 4, env=env).output


LEAKING = """
import os, random
import pytest
from tests.simulation import coordinator, scenario
from tests.simulation.arithmetic import Shape, reference
from unbroken.plan.layout import LayoutConfig

FOLDER, SHAPE = os.getcwd(), Shape(4, False, 6)

@pytest.mark.parametrize("number", range(8))
def test_finds_nothing_and_leaves_much(number, tmp_path):
    shared = coordinator._planner(SHAPE, LayoutConfig()), reference(SHAPE), scenario.costs_of(SHAPE)
    assert not any(hasattr(one, "is_used") for one in shared)
    assert "LEFT" not in os.environ and os.getcwd() == FOLDER and random.random() == random.Random(0).random()
    for one in shared:
        one.is_used = True
    os.environ["LEFT"] = "behind"
    os.chdir(tmp_path)
"""


def test_no_test_finds_what_another_has_left_and_a_seed_decides_their_order(tmp_path: Path) -> None:
    (tmp_path / "test_cases.py").write_text(LEAKING)
    outputs = [pytest_in(tmp_path, "-rp", "--shuffle", seed) for seed in ("1", "1", "2")]
    first, again, other = (re.findall(r"PASSED .*\[(\d)\]", output) for output in outputs)
    assert sorted(first) == sorted(other) == list("01234567") and first == again != other
    assert "--shuffle 2" in outputs[2]

"""`on_nonfinite="skip"`: a step that is not finite has no update, alike in a run and in its reference."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.harness import JOBS, Command, unbroken
from tests.support.servers import EtcdCluster
from tests.worker.test_faulty_machine import on_machine

JOB = JOBS / "skipping.py"


def test_a_step_that_is_not_finite_advances_only_the_data_and_the_schedule(tmp_path: Path) -> None:
    reference = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json")
    run = unbroken("run", JOB, "--dir", tmp_path / "run", "--json", "--workers", 3, "--stages", 2, "--save-every", 5)
    assert run.bits() == reference.bits()
    steps = {event["step"]: event for event in run.all("step")}
    skipped = [number for number, event in steps.items() if event.get("skipped")]
    assert skipped == [5, 9, 16] == [event["step"] for event in reference.all("step") if event.get("skipped")]
    assert skipped == [number for number in range(2, 21) if steps[number]["hash"] == steps[number - 1]["hash"]]
    for output in (run, reference, unbroken("history", tmp_path / "run")):
        for figure in ("loss", "grad_norm"):
            assert [event["step"] for event in output.all("step") if event[figure] is None] == skipped
    assert steps[10]["metrics"]["lr"] == pytest.approx(0.01 * 0.5**9)
    assert "ok    The run is exact" in unbroken("verify", tmp_path / "run", "--against", tmp_path / "reference").output


def test_without_checkers_two_machines_change_places_to_confirm_it(tmp_path: Path) -> None:
    if subprocess.call([*on_machine("trial"), "true"]):
        pytest.skip("Host names of their own need root.")
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = (
            "--dir",
            tmp_path / "run",
            "--etcd",
            etcd.endpoints,
            "--json",
            "--stages",
            2,
            "--set",
            "has_checkers=False",
        )
        env = {"UNBROKEN_TOKEN": "the secret of a test"}
        hosts = [stack.enter_context(Command("join", JOB, *flags, env=env, prefix=on_machine(name))) for name in "ab"]
        for host in hosts:
            host.wait()
    history = unbroken("history", tmp_path / "run")
    assert [event["step"] for event in history.all("step") if event.get("skipped")] == [5, 9, 16]
    assert len({event["workers"][0]["host"] for event in history.all("layout")}) == 2

"""A machine that computes wrongly is singled out by two others. The run bars it, and goes back by itself."""

import os
import re
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.harness import JOBS, Command, bits_of, unbroken
from tests.support.open_bugs import open_bug
from tests.support.servers import EtcdCluster

JOB = JOBS / "faulty_machine.py"
NO_ROOM_FOR_WITNESSES = "from unbroken.plan.costs import Costs; Costs.can_witness = lambda *_: False"


def on_machine(name: str) -> list[str]:
    return ["unshare", "--uts", "sh", "-c", f'echo {name} >/proc/sys/kernel/hostname && exec "$@"', "sh"]


@pytest.mark.parametrize(
    "fault",
    [
        "gradient",
        "rounding",
        "update",
        pytest.param("one update", marks=open_bug("updates-without-a-witness-were-sampled")),
    ],
)
def test_the_run_bars_a_faulty_machine_and_ends_with_the_right_bits(tmp_path: Path, fault: str) -> None:
    """Each machine holds a stage alone, so no replica could tell."""
    if subprocess.call([*on_machine("trial"), "true"]):
        pytest.skip("Host names of their own need root.")
    run = tmp_path / "run"
    (tmp_path / "sitecustomize.py").write_text(NO_ROOM_FOR_WITNESSES if "update" in fault else "")
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:

        def join(machine: str, fault: str = "") -> Command:
            flags = "--dir", run, "--etcd", etcd.endpoints, "--json", "--stages", 3, "--save-every", 10
            env = {"UNBROKEN_TOKEN": "the secret of a test", "FAULT": fault, "PYTHONPATH": str(tmp_path)}
            return stack.enter_context(Command("join", JOB, *flags, env=env, prefix=on_machine(machine)))

        faulty, sound = join("faulty", fault), [join("one"), join("two")]
        if faulty.wait(None).process.returncode == 0:
            pytest.fail("the faulty machine has finished the run")
        assert "This machine is barred" in faulty.wait(1).errors and "host faulty" in faulty.errors
        assert "This machine is barred" in join("faulty").wait(2).errors
        sound.append(join("three"))
        for host in sound:
            host.wait()
    events = unbroken("history", run).events
    assert any("without faulty" in event["message"] for event in events if event["event"] == "warning")
    assert fault != "gradient" or "at step 230" in faulty.errors  # The step of a checkpoint, on which no layer is due.
    assert not any(event["event"] == "failed" for event in events)
    assert 0 < sound[0].all("started")[-1]["from_step"] < 230
    reference = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json").bits()
    assert bits_of(events) == reference
    assert "ok    The run is exact" in unbroken("verify", run, "--against", tmp_path / "reference").output


@open_bug("wrong-host-leaves-before-its-check")
def test_no_step_counts_in_which_a_host_gets_every_pass_wrong(tmp_path: Path) -> None:
    """So it cannot escape by leaving early, although its own checker agrees with it.

    The step's number decides what another host checks, and no layer of this job is due at step 230.
    """
    flags, token = ("--dir", tmp_path, "--json", "--stages", 2), {"UNBROKEN_TOKEN": "the secret of a test"}
    with Command("run", JOB, *flags, "--workers", 1, env=token) as sound:
        etcd = sound.wait_for("started")["etcd"]
        with Command("join", JOB, *flags, "--etcd", etcd, env=token | {"FAULT": "gradient"}) as faulty:
            (failure,) = sound.wait(1).all("failed")
            faulty.wait(1)
    if max(sound.bits()) > 229:
        pytest.fail(f"steps 230 to {max(sound.bits())} have counted")
    assert max(sound.bits()) == 229 and "at step 230" in failure["message"]


def test_a_machine_that_gets_every_pass_wrong_does_not_escape_by_leaving(tmp_path: Path) -> None:
    """It dies in step 235, and no layer of this job is due on another host from step 225 to 253."""
    if subprocess.call([*on_machine("trial"), "true"]):
        pytest.skip("Host names of their own need root.")
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:

        def join(machine: str, fault: str = "") -> Command:
            flags = "--dir", tmp_path / "run", "--etcd", etcd.endpoints, "--json", "--stages", 2, "--save-every", 100
            env = {"UNBROKEN_TOKEN": "the secret of a test", "FAULT": fault, "DIES_IN": "235"}
            return stack.enter_context(Command("join", JOB, *flags, env=env, prefix=on_machine(machine)))

        faulty, sound = join("faulty", "gradient"), join("sound")
        faulty.wait(None)
        assert max(sound.bits()) == 234
        join("other")
        (failure,) = sound.wait(1).all("failed")
    assert "on host faulty" in failure["message"] and "at step 234" in failure["message"]
    assert failure["in_doubt"][0] < 230


def test_a_witness_notices_the_first_wrong_update_of_a_stage_on_one_machine(tmp_path: Path) -> None:
    if subprocess.call([*on_machine("trial"), "true"]):
        pytest.skip("Host names of their own need root.")
    run, steps = tmp_path / "run", ("--set", "steps=240")
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = "--dir", run, "--etcd", etcd.endpoints, "--json", "--stages", 3, "--save-every", 10, *steps

        def join(machine: str, fault: str = "") -> Command:
            env = {"UNBROKEN_TOKEN": "the secret of a test", "FAULT": fault}
            return stack.enter_context(Command("join", JOB, *flags, env=env, prefix=on_machine(machine)))

        _, one, _ = join("faulty", "update"), join("one"), join("two")
        # The pipeline cannot do without the faulty machine, so the run waits for another.
        one.wait_for("warning", lambda event: "faulty and one and two keep differing" in event["message"])
        assert max(one.bits()) == 229
        one.wait_for("evicted", lambda event: "faulty" in event["worker"] and "hashes differ" in event["reason"])
        join("three")
        one.wait()
    reference = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json", *steps).bits()
    assert one.bits().items() <= reference.items() and max(one.bits()) == 240


def test_checks_all_needs_two_machines_and_lets_no_single_wrong_pass_count(tmp_path: Path) -> None:
    if subprocess.call([*on_machine("trial"), "true"]):
        pytest.skip("Host names of their own need root.")
    run, trigger = tmp_path / "run", tmp_path / "trigger"
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:

        def join(machine: str, fault: str = "") -> Command:
            flags = "--dir", run, "--etcd", etcd.endpoints, "--json", "--workers", 2, "--stages", 2, "--checks", "all"
            env = {"UNBROKEN_TOKEN": "the secret of a test", "FAULT": fault, "TRIGGER": str(trigger)}
            return stack.enter_context(Command("join", JOB, *flags, env=env, prefix=on_machine(machine)))

        sound = join("sound")
        sound.wait_for("warning", lambda event: "--checks all" in event["message"])
        assert not sound.all("step")
        faulty = join("faulty", "once")
        sound.wait_for("step", lambda event: event["step"] >= 10)
        os.kill(sound.all("layout")[-1]["workers"][0]["pid"], signal.SIGKILL)
        sound.wait_for("evicted")
        sound.wait_for("step", lambda event: event["step"] >= 30)
        trigger.touch()
        (failure,) = sound.wait(1).all("failed")
        faulty.wait(1)
    wrong = re.search(r"the gradient of weight in layer .*? at step (\d+)", failure["message"])
    assert wrong and "faulty" in failure["message"]
    last = int(wrong[1]) - 1
    reference = unbroken("reference", JOB, "--dir", tmp_path / "reference", "--json", "--set", f"steps={last}").bits()
    assert sound.bits() == reference
    assert "every pass, sum and update of steps 1 to " in unbroken("verify", run, status=1).output

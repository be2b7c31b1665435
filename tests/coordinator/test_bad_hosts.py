"""One bad host among real processes. tests/simulation/test_bad_hosts.py has many more cases."""

import os
import signal
from pathlib import Path

import psutil
import pytest

from tests.support.fault_trial import Trial, dp_groups, pids, settled

TWO_STAGES = ("--stages", 2, "--max-stages", 2, "--save-every", 3)


@pytest.mark.parametrize(
    ("phase", "action"),
    [("forward", "sleep"), ("forward", "segfault"), ("decided", "corrupt weights"), ("applying", "corrupt weights")],
)
def test_a_host_whose_fault_lasts_is_left_out_and_returns_once_mended(tmp_path: Path, phase: str, action: str) -> None:
    """There is one stage, so that no layout can leave the faulty worker without a replica before it is found out."""
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 3) as trial:
        others = int(phase == "applying")  # It takes two hosts to outvote a wrong update.
        run = trial.run(3 - others)
        hosts = [trial.join(run.wait_for("started")["etcd"], 1) for _ in range(others)]
        good = pids(settled(run, 3))
        joined = trial.join(run.wait_for("started")["etcd"], 1)
        settled(run, 4)
        trial.arm(phase, action, 10**6, again=True, spare=good)
        warning = run.wait_for("warning", lambda event: "Faults keep recurring" in event["message"])
        run.wait_for("saved", since=run.events.index(warning))
        trial.disarm(phase)
        settled(run, 4, since=run.events.index(warning))
        trial.finish(run, joined, *hosts)


@pytest.mark.parametrize("restore", [False, True])
def test_the_only_worker_of_a_stage_loses_its_mount(tmp_path: Path, restore: bool) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run, hosts = trial.run(0), {}
        for mount in (tmp_path / name for name in "abc"):
            mount.symlink_to(tmp_path)
            hosts[mount] = trial.join(run.wait_for("started")["etcd"], 1, "--dir", mount / "run")
        (alone,), pair = sorted(dp_groups(settled(run, 3)), key=len)
        run.wait_for("saved", since=len(run.events))
        ancestors = {process.pid for process in psutil.Process(alone).parents()}
        lost = next(mount for mount, host in hosts.items() if host.process.pid in ancestors)
        lost.unlink()
        since, step = len(run.events), max(run.bits())
        for pid in pair if restore else ():
            os.kill(pid, signal.SIGKILL)
        run.wait_for("saved", lambda event: event["step"] > step + 6, since)
        lost.symlink_to(tmp_path)
        settled(run, 3)
        trial.finish(run, *hosts.values())


def test_a_third_host_breaks_a_tie_although_it_cannot_hold_the_pipeline_alone(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(0)
        hosts = [trial.join(run.wait_for("started")["etcd"], 1) for _ in range(3)]
        with trial.before_a_step(run, 3) as (_, layout):
            bad = max(dp_groups(layout), key=len)[0]
            trial.arm("applying", "corrupt weights", only=bad, again=True)
        run.wait_for("warning", lambda event: "Faults keep recurring" in event["message"])
        trial.disarm("applying")
        trial.finish(run, *hosts)


def test_two_workers_of_one_host_do_not_outvote_the_only_other_host(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", "1h") as trial:
        run = trial.run(1)
        sound = pids(settled(run, 1))
        joined = trial.join(run.wait_for("started")["etcd"], 2)
        with trial.gate(1):  # The restored run waits here until the fault is gone.
            with trial.before_a_step(run, 3):
                trial.arm("applying", "corrupt weights", again=True, spare=sound)
            run.wait_for("evicted")
            trial.disarm("applying")
        trial.finish(run, joined)

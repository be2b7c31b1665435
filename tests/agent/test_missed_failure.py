"""A host that misses the run's failure exits with it, the status keeps it, and a restart still resumes the run."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.checkpoint_runs import run, start
from tests.support.fault_trial import DEADLINE, Trial, settled
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.joining.last_failure import shared_failure
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.records.run import Status, read_status, standing_failure
from unbroken.checkpoint.records.status_writer import StatusWriter
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.messages import first_generation
from unbroken.events import Failed
from unbroken.observe.status import status

FAILURE = Failed(1000.0, "The job failed.", 1)
PAUSED = Status(1010.0, "paused", "", 20, 100, None, 10, None, {}, {}, "", "", "", generation=first_generation(2, 0))
FAILED = replace(PAUSED, time=1000.0, state="failed", generation=first_generation(1, 0), failure=FAILURE)


@pytest.fixture
def store(tmp_path: Path) -> Store:
    StatusWriter(Ledger(store := open_store(str(tmp_path), make=True))).write(FAILED)
    return store


@pytest.mark.parametrize("state", ["paused", "stopped"])
def test_a_coordinator_that_has_missed_the_failure_does_not_hide_it(state: str, store: Store) -> None:
    StatusWriter(Ledger(store)).write(replace(PAUSED, state=state, step=21, stepped_at=999.0))
    assert read_status(store) == standing_failure(store) == FAILED


@pytest.mark.parametrize("progress", [{"step": 21, "stepped_at": 1005.0}, {"saved": 30}, {"state": "finished"}])
def test_a_failure_of_one_partition_lapses_if_another_goes_on(progress: dict[str, object], store: Store) -> None:
    StatusWriter(Ledger(store)).write(later := replace(PAUSED, **progress))
    assert read_status(store) == later and standing_failure(store) is None


def test_only_a_host_that_was_launched_before_the_failure_shares_in_it(store: Store) -> None:
    assert shared_failure(store, began=999.0) == FAILURE and shared_failure(store, began=1001.0) is None
    Ledger(store).append(Launch("the restart", 1001.0, "etcd"))
    StatusWriter(Ledger(store)).write(PAUSED)
    assert read_status(store) == PAUSED and shared_failure(store, began=999.0) is None


def test_a_clock_that_is_behind_does_not_prevent_a_restart(store: Store) -> None:
    StatusWriter(Ledger(store)).write(replace(FAILED, failure=replace(FAILURE, time=time.time() + 3600)))
    assert shared_failure(store, began=time.time()) is None


@pytest.mark.parametrize("after_a_command", [False, True])
def test_a_launch_counts_from_the_start_of_the_process_unless_that_ran_other_commands(after_a_command: bool) -> None:
    script = f"""
import os, time
time.sleep(0.1)
{"os.system('true')" if after_a_command else ""}
now = time.time()
from unbroken.cli.train import _start_time
print(_start_time() > now)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == f"{after_a_command}\n"


HELD_UP = """
import os, sys, time

def hold(event, arguments):
    if event == "import" and arguments[0] == "unbroken.agent.main":
        open({folder!r} + "/launched", "w").close()
        while not os.path.exists({folder!r} + "/go on"):
            time.sleep(0.05)

sys.addaudithook(hold)
"""


def test_hosts_that_were_frozen_or_starting_exit_with_the_failure_and_a_restart_resumes(tmp_path: Path) -> None:
    (tmp_path / "sitecustomize.py").write_text(HELD_UP.format(folder=str(tmp_path)))
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--stages", 2, "--save-every", 5) as trial:
        first = trial.join(etcd.endpoints, 2)
        settled(first, 2)
        starting = trial.join(etcd.endpoints, 1, prefix=["env", f"PYTHONPATH={tmp_path}"])
        frozen = trial.join(etcd.endpoints, 1)
        settled(frozen, 3)
        eventually((tmp_path / "launched").exists, "the slow host to be launched")
        frozen.signal_all(signal.SIGSTOP)
        forgotten = first.wait_for("evicted")["time"] + 2 * DEADLINE  # The coordinator then sends it no more events.
        first.wait_for("step", lambda event: event["time"] > forgotten)
        trial.arm("example", "raise", again=True)
        message = first.wait(1).all("failed")[0]["message"]
        trial.disarm("example")
        for host, wake in ((frozen, lambda: frozen.signal_all(signal.SIGCONT)), (starting, (tmp_path / "go on").touch)):
            wake()
            assert host.wait(1).all("failed")[0]["message"] == message
            assert (report := status(str(trial.directory))).state == "failed" and report.detail == message

        restarted = trial.join(etcd.endpoints, 1)
        restarted.wait_for("paused")
        eventually(lambda: status(str(trial.directory)).state == "paused", "the status of the restart")
        trial.finish(restarted, trial.join(etcd.endpoints, 1))


def test_a_host_that_comes_after_the_others_have_found_a_damaged_checkpoint_names_it_too(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    manifest = directory / run(directory, steps=3).all("saved")[-1]["manifest"]
    shard = next(manifest.parent.rglob("*.safetensors"))
    shard.rename(tmp_path / "shard")
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        for workers, mended in ((2, False), (1, False), (2, True)):
            if mended:
                (tmp_path / "shard").rename(shard)
            flags = ("--etcd", etcd.endpoints, "--stages", 2, "--workers", workers)
            with start(directory, *flags, command="join", steps=6) as host:
                host.wait(0 if mended else 1)
            assert mended or (shard.name in host.errors and status(str(directory)).state == "failed")

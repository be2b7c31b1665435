"""A host uses a directory only if it holds that host's own run, and nobody else's live one."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, chdir
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.checkpoint_runs import JOB, last, run, start, step_on
from tests.support.fault_trial import Trial, settled
from tests.support.harness import PATIENCE, ROOT, Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.joining.last_entry import Memory
from unbroken.agent.joining.startup_checks import claim_directory
from unbroken.checkpoint import catalog
from unbroken.checkpoint.records.run import Status, read_run, read_status, stored_run, write_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd
from unbroken.errors import Refused
from unbroken.observe.verify import verify


@pytest.mark.parametrize("lost", ["etcd's data", "the host's notes"])
def test_the_first_host_after_a_loss_of_power_waits_for_its_mount(tmp_path: Path, lost: str) -> None:
    with EtcdCluster(tmp_path, size=1) as etcd, Trial(tmp_path, "--save-every", 2) as trial:
        first = trial.join(etcd.endpoints, 1)
        first.wait_for("saved")
        first.signal_all(signal.SIGKILL)
        first.wait(-signal.SIGKILL)
        client = Etcd(etcd.endpoints, PATIENCE)
        eventually(lambda: all("directories" in entry.key for entry in client.under("")), "the claim to expire")
        etcd.restart_empty() if lost == "etcd's data" else shutil.rmtree(os.environ["XDG_STATE_HOME"])
        disk = trial.directory.rename(tmp_path / "disk")
        again = trial.join(etcd.endpoints, 1)
        eventually(lambda: again.events, "the host's first event")
        assert "check that it is mounted" in again.events[0].get("message", "")
        disk.rename(trial.directory)  # This fails unless the host has left the mount point empty.
        settled(again, 1)
        assert last(again, "restored") >= last(first, "saved")


@pytest.mark.parametrize("same_mount", [True, False])
def test_a_run_that_has_ended_may_be_deleted_along_with_etcd_s_data(tmp_path: Path, same_mount: bool) -> None:
    """The same line then begins again, unless --dir now leads to another place."""
    (mount := tmp_path / "mount").symlink_to(disk := tmp_path / "disk")
    disk.mkdir()
    with EtcdCluster(tmp_path, size=1) as etcd:
        line = mount / "run", "--etcd", etcd.endpoints
        run(*line, command="join", steps=2)
        etcd.restart_empty()
        if same_mount:
            shutil.rmtree(mount / "run")
            assert sorted(run(*line, command="join", steps=2).bits()) == [1, 2]
        else:
            mount.unlink()
            assert "is mounted" in run(*line, "--deadline", 0.1, command="join", status=2, steps=2).errors


def test_a_late_mount_is_waited_for_with_a_new_etcd_too(tmp_path: Path) -> None:
    """As in each job of Slurm."""
    (mount := tmp_path / "mount").symlink_to(disk := tmp_path / "disk")
    disk.mkdir()
    with EtcdCluster(tmp_path / "first", size=1) as first, EtcdCluster(tmp_path / "second", size=1) as second:
        run(mount / "run", "--etcd", first.endpoints, command="join", steps=2)
        mount.unlink()
        refused = run(mount / "run", "--etcd", second.endpoints, "--deadline", 0.1, command="join", status=2, steps=2)
        assert "is mounted" in refused.errors


def test_so_is_one_that_hides_an_old_copy_and_one_flag_then_allows_that_and_a_new_token(tmp_path: Path) -> None:
    (mount := tmp_path / "mount").symlink_to(disk := tmp_path / "disk")
    disk.mkdir()
    with EtcdCluster(tmp_path, size=1) as etcd:
        flags = "--etcd", etcd.endpoints, "--workers", 1
        with start(mount / "run", *flags, "--save-every", 5, command="join") as first:
            first.wait_for("saved")
            eventually(lambda: read_status(open_store(str(disk / "run"))), "a status")
            first.signal_all(signal.SIGSTOP)
            shutil.copytree(disk, tmp_path / "beneath")
            copied = catalog.newest_step(open_store(str(disk / "run")))
            first.signal_all(signal.SIGCONT)
            first.wait_for("saved", lambda event: event["step"] > copied)
            first.process.terminate()
            first.wait(128 + signal.SIGTERM)
        mount.unlink()
        mount.symlink_to(tmp_path / "beneath")
        line, env = ("join", JOB, "--dir", mount / "run", "--json", *flags), {"UNBROKEN_TOKEN": "new"}
        refused = unbroken(*line, "--deadline", 0.1, env=env, status=2)
        assert "a copy from before" in refused.errors
        with Command(*line, "--forget-run", refused.errors.split()[-1].rstrip("."), env=env) as told:
            told.wait_for("step")


FINISHED = """echo '{"state":"finished"}'"""


def test_the_script_for_slurm_gives_each_job_the_same_secret_token(tmp_path: Path) -> None:
    for name, text in (("scontrol", "echo node"), ("srun", "echo $UNBROKEN_TOKEN"), ("unbroken", FINISHED)):
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "HOME": str(tmp_path), "ETCD": "unused"}
    (token,) = {subprocess.check_output(["bash", ROOT / "deploy/slurm.sh", "--dir", "run"], env=env) for _ in range(2)}
    assert len(token) > 64 and (tmp_path / ".local/state/unbroken/slurm-token").stat().st_mode & 0o077 == 0


def test_if_etcd_was_emptied_too_the_run_of_a_host_without_its_mount_gives_way(tmp_path: Path) -> None:
    """Both hosts have one path for --dir. It leads through /proc/self/cwd, and so to another place for each."""
    (tmp_path / "unmounted").mkdir()
    with EtcdCluster(tmp_path, size=1) as etcd, ExitStack() as stack:
        run(tmp_path / "mounted" / "run", "--etcd", etcd.endpoints, command="join", steps=2)
        etcd.restart_empty()

        def join(host: str) -> Command:
            with chdir(tmp_path / host):
                return stack.enter_context(start("/proc/self/cwd/run", "--etcd", etcd.endpoints, command="join"))

        (first := join("unmounted")).wait_for("step")
        second = join("mounted")
        assert second.wait_for("step")["step"] == 3
        assert "check that it is mounted" in first.wait(2).errors
        step_on(second)


def test_so_does_a_lone_host_with_an_old_copy(tmp_path: Path) -> None:
    run(real := tmp_path / "mounted" / "run", steps=2)
    shutil.copytree(real, tmp_path / "unmounted" / "run")
    run(real, steps=4)
    with EtcdCluster(tmp_path, size=1) as etcd, ExitStack() as stack:

        def join(host: str) -> Command:
            flags = "--etcd", etcd.endpoints, "--stages", 2  # So the first host cannot train past the real run.
            with chdir(tmp_path / host):
                return stack.enter_context(start("/proc/self/cwd/run", *flags, command="join"))

        (first := join("unmounted")).wait_for("paused")
        second = join("mounted")
        assert "check that it is mounted" in first.wait(2).errors
        join("mounted")
        second.wait_for("step", lambda event: event["step"] > 4)


def test_a_host_knows_an_old_copy_even_if_etcd_was_emptied(tmp_path: Path) -> None:
    run(directory := tmp_path / "run", steps=2)
    copy = shutil.copytree(directory, tmp_path / "copy")
    with EtcdCluster(tmp_path, size=1) as etcd:
        join = "--etcd", etcd.endpoints
        memory = Memory(Etcd(etcd.endpoints), "the secret of a test", str(directory))
        noted = partial(memory._noted, stored_run(open_store(str(directory))))
        with start(directory, *join, "--save-every", 5, command="join"):
            eventually(lambda: (entry := noted()) and entry.step > 2, "a checkpoint to be noted")
        etcd.restart_empty()
        directory.rename(tmp_path / "disk")
        copy.rename(directory)
        refused = run(directory, *join, "--deadline", 0.1, command="join", status=2, steps=4)
        assert "a copy from before the checkpoint" in refused.errors
        forget = refused.errors.split()[-1].rstrip(".")
        assert sorted(run(directory, *join, "--forget-run", forget, command="join", steps=4).bits()) == [3, 4]
        assert (entry := noted()) and entry.step <= 4


def test_a_host_with_an_old_copy_trains_on_it_only_if_told_to(tmp_path: Path) -> None:
    run(tmp_path / "run", steps=2)
    with EtcdCluster(tmp_path, size=1) as etcd:
        directory, join = str(tmp_path / "run"), ("--etcd", etcd.endpoints)
        copy = shutil.copytree(directory, tmp_path / "copy")
        memory = Memory(Etcd(etcd.endpoints, PATIENCE), "the secret of a test", directory)
        remembered = partial(memory.of_run, stored_run(open_store(directory)))
        with start(directory, *join, "--save-every", 5, command="join") as first:
            eventually(lambda: (found := remembered()) and found.step > 2, "a new checkpoint to be remembered")
            first.signal_all(signal.SIGKILL)
            first.wait(-signal.SIGKILL)
        Path(directory).rename(tmp_path / "disk")
        copy.rename(directory)
        refused = run(directory, *join, "--deadline", 0.1, command="join", status=2, steps=4)
        assert "a copy from before the checkpoint" in refused.errors and refused.all("step") == []
        forget = refused.errors.split()[-1].rstrip(".")
        assert sorted(run(directory, *join, "--forget-run", forget, command="join", steps=4).bits()) == [3, 4]


def test_a_live_run_is_found_however_old_its_clock_makes_it_look(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = open_store(str(tmp_path))
    status = Status(time.time() - 3600, "training", "", 1, 9, None, 0, None, {}, {}, "elsewhere", "", "")
    write_status(store, status)
    monkeypatch.setattr("time.sleep", lambda _: write_status(store, replace(status, time=status.time + 1)))
    with ExitStack() as stack, pytest.raises(Refused, match="A run is using"):
        claim_directory(store, str(tmp_path), stack, alone=True)


def test_a_run_confirms_its_last_checkpoint_and_reference_leaves_that_run_alone(tmp_path: Path) -> None:
    run(tmp_path, "--save-every", 2, "--keep-saves", 9, steps=10)
    store = open_store(str(tmp_path))
    assert (record := read_run(store)) and catalog.read_manifest(store, 10).run == record.id
    (snapshot := tmp_path / "ledger/snapshot.json").unlink()  # As if the last entry had not been synced.
    assert run(tmp_path, steps=10).all("finished") and snapshot.exists()
    before = store.list("")
    assert "another --dir" in unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=10), status=2).errors
    assert store.list("") == before


def test_reference_makes_its_damaged_checkpoint_anew(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=2))
    next(tmp_path.glob("saves/*/*.safetensors")).write_bytes(b"")
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=2))
    assert verify(str(tmp_path)).ok


def test_a_host_that_slept_while_steps_was_raised_exits_2_and_reports_no_finish(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, size=1) as etcd, Trial(tmp_path / "old", "--stages", 2, job=JOB, steps=4) as trial:
        old = trial.run(1)
        old.wait_for("paused")
        old.signal_all(signal.SIGSTOP)
        run(trial.directory, "--etcd", etcd.endpoints, "--save-every", 99, command="join", steps=8)
        old.signal_all(signal.SIGCONT)
        assert "steps can only rise" in old.wait(2).errors
        assert old.all("finished") == old.all("failed") == []


def test_checkpoints_go_on_if_the_coordinator_s_host_loses_its_mount_and_another_has_its_name(tmp_path: Path) -> None:
    (tmp_path / "disk").mkdir()
    with EtcdCluster(tmp_path, size=1) as etcd, ExitStack() as stack:

        def join(host: str) -> Command:
            (tmp_path / host).mkdir()
            (tmp_path / host / "mount").symlink_to(tmp_path / "disk")
            flags = "--etcd", etcd.endpoints, "--save-every", 5, "--workers", 1, "--max-stages", 1
            with chdir(tmp_path / host):
                return stack.enter_context(start("/proc/self/cwd/mount/run", *flags, command="join"))

        join("first").wait_for("saved")
        settled(second := join("second"), 2)
        (tmp_path / "first" / "mount").unlink()
        lost_at = second.wait_for("warning", lambda event: "delayed" in event["message"])["time"]
        second.wait_for("saved", lambda event: event["time"] > lost_at)


def test_no_run_begins_under_an_s3_prefix_that_may_not_be_listed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.agent.joining.startup_checks.open_store", lambda *_, **__: None)
    monkeypatch.setattr("unbroken.agent.joining.startup_checks.read_run", lambda _: None)
    with pytest.raises(Refused, match="backslash"):
        claim_directory(open_store("/"), "s3://bucket/a\\b", ExitStack(), alone=False)

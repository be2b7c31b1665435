"""Failures of a host's environment: its mount, its name server, its standard error, or its memory."""

import os
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from tests.support.fault_trial import Trial, boss, evicted_in_time, pids, settled
from tests.support.harness import PATIENCE
from tests.support.servers import EtcdCluster, eventually
from tests.support.waiting import let_run
from unbroken.chaos.network import why_no_cuts
from unbroken.checkpoint.catalog import newest_checkpoint
from unbroken.checkpoint.records.run import read_run, read_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd, EtcdAway


@contextmanager
def unmounted(mount: Path) -> Iterator[None]:
    """Simulates an unmount, which leaves an empty directory."""
    target, empty = mount.readlink(), mount.with_name("empty")
    empty.mkdir()
    relink(mount, empty)
    yield
    relink(mount, target)
    assert not list(empty.iterdir())


def relink(link: Path, target: Path) -> None:
    link.with_name("draft").symlink_to(target)
    link.with_name("draft").rename(link)


def test_a_worker_that_starts_after_an_unmount_checkpoints_nothing_on_its_own_disk(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 5) as trial:
        other = trial.run(1)
        etcd = other.wait_for("started")["etcd"]
        before = pids(settled(other, 1))
        (mount := tmp_path / "mount").symlink_to(trial.directory)
        host = trial.join(etcd, 1, "--dir", mount)
        (victim,) = pids(settled(other, 2)) - before
        with unmounted(mount):
            os.kill(victim, signal.SIGKILL)
            settled(other, 2, without=[victim])
            reached = other.all("step")[-1]["step"] + 1
            other.wait_for("saved", lambda event: event["step"] > reached)
            assert newest_checkpoint(open_store(str(trial.directory)))
        trial.finish(other, host)


def test_a_host_that_starts_without_its_mount_waits_for_it_and_begins_no_run_of_its_own(tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("a host with mounts of its own needs root")
    with Trial(tmp_path, "--max-stages", 1) as trial:
        other = trial.run(1)
        settled(other, 1)
        (empty := tmp_path / "empty").mkdir()
        hidden = ["unshare", "--mount", "sh", "-c", f'mount --bind {empty} {trial.directory} && exec "$@"', "sh"]
        host = trial.join(other.wait_for("started")["etcd"], 1, prefix=hidden)
        host.wait_for("warning", lambda event: "check that it is mounted" in event["message"])
        subprocess.run(["nsenter", "--mount", f"--target={host.process.pid}", "umount", trial.directory], check=True)
        settled(other, 2)
        trial.finish(other, host)
        assert not list(empty.iterdir())


def test_a_new_run_begins_beside_another_and_in_a_directory_that_was_deleted(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, size=1) as etcd, Trial(tmp_path) as trial:
        first = trial.join(etcd.endpoints, 1)
        settled(first, 1)
        settled(trial.join(etcd.endpoints, 1, "--dir", tmp_path / "beside"), 1)
        deleted = read_run(open_store(str(trial.directory)))
        first.kill()  # Its claim stays in etcd for a while.
        shutil.rmtree(trial.directory)
        refused = trial.join(etcd.endpoints, 1, "--deadline", 0.2).wait(2)  # A late mount looks just the same.
        assert deleted and f"--forget-run {deleted.id}" in refused.errors and not list(trial.directory.iterdir())
        again = trial.join(etcd.endpoints, 1, "--forget-run", deleted.id)
        settled(again, 1)
        assert read_run(open_store(str(trial.directory))) != deleted


def test_a_stage_that_cannot_read_the_checkpoint_says_so_and_waits(tmp_path: Path) -> None:
    with Trial(tmp_path, "--stages", 2, "--save-every", 5) as trial:
        other = trial.run(1)
        (mount := tmp_path / "mount").symlink_to(trial.directory)
        etcd = other.wait_for("started")["etcd"]
        other.wait_for("paused")
        host = trial.join(etcd, 1, "--dir", mount)
        victims = pids(settled(other, 2))
        other.wait_for("saved")
        with unmounted(mount):
            for victim in victims:
                os.kill(victim, signal.SIGKILL)
            warning = other.wait_for("warning", lambda event: "has read the checkpoint of step" in event["message"])
            assert "is mounted" in warning["message"]
            store = open_store(str(trial.directory))
            eventually(lambda: (s := read_status(store)) and "has read the checkpoint" in s.detail, "such a status")
        other.wait_for("restored")
        trial.finish(other, host)


def test_a_host_with_its_own_copy_of_the_directory_spoils_no_checkpoint(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 5) as trial:
        run = trial.run(1)
        run.wait_for("saved")
        (copy := tmp_path / "copy").mkdir()
        shutil.copy(trial.directory / "run.json", copy)
        etcd = run.wait_for("started")["etcd"]
        assert "a copy" in trial.join(etcd, 1, "--dir", copy, "--deadline", 0.2).wait(2).errors
        # A copy gets in only if it takes the store's place after the host's proof.
        (mount := tmp_path / "mount").symlink_to(trial.directory)
        settled(trial.join(etcd, 1, "--dir", mount), 2)
        run.signal_all(signal.SIGSTOP)
        fresh = shutil.copytree(trial.directory, tmp_path / "fresh", ignore=shutil.ignore_patterns(".*"))
        (tmp_path / "link").symlink_to(fresh)
        (tmp_path / "link").rename(mount)
        run.signal_all(signal.SIGCONT)
        assert "not a copy on each" in run.wait(1).errors
        assert any("A checkpoint attempt was abandoned" in warning["message"] for warning in run.all("warning"))
        checkpoint = newest_checkpoint(open_store(str(trial.directory)))
        assert checkpoint and checkpoint.step == run.all("saved")[-1]["step"]


def test_a_coordinator_does_not_outlive_its_storage_thread(tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", 5) as trial:
        run = trial.run(1)
        coordinator = boss(settled(run, 1))
        nest = trial.directory / "saves" / "nest"  # Too deep to list, which is an error that nothing expects.
        subprocess.run(["mkdir", "-p", nest.joinpath(*"a" * sys.getrecursionlimit())], check=True)
        try:
            eventually(lambda: not psutil.pid_exists(coordinator), "the coordinator to end")
        finally:
            subprocess.run(["rm", "-r", nest], check=True)
        run.wait_for("saved", since=len(run.events))


def test_a_coordinator_that_wakes_to_a_silent_etcd_still_evicts_in_time(tmp_path: Path) -> None:
    """Regression: its check of etcd for a successor took so long that it seemed frozen again, on every iteration."""
    deadline = 2  # So that the check of etcd takes half of it.
    with Trial(tmp_path, "--max-stages", 1, deadline=deadline) as trial:
        run = trial.run(2)
        layout = settled(run, 2)
        (etcd,) = (child for child in psutil.Process(run.process.pid).children() if child.name() == "etcd")
        etcd.suspend()
        os.kill(boss(layout), signal.SIGSTOP)
        let_run(0.6 * deadline)  # The length of the fault.
        os.kill(boss(layout), signal.SIGCONT)
        reached = run.all("step")[-1]["step"] + 2
        run.wait_for("step", lambda step: step["step"] > reached)
        frozen = trial.arm("forward", "freeze").fired()
        evicted_in_time(run, frozen.pid, frozen.time, len(run.events))
        os.kill(frozen.pid, signal.SIGCONT)
        etcd.resume()
        trial.finish(run)


_ASKS_BY_NAME = """
import socket
from pathlib import Path
from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.host import retry_until_available
from unbroken.comm.etcd import Etcd, EtcdAway

etcd = Etcd(EtcdServer().endpoint.replace("127.0.0.1", "etcd.test"))
retry_until_available(etcd.version, 10, lambda _: None)
silent = socket.socket(type=socket.SOCK_DGRAM)
silent.bind(("127.0.0.1", 53))
Path("/etc/hosts").write_text("")
try:
    Etcd(etcd.endpoints).version()  # The first client has kept its connection, and so looks no name up.
except EtcdAway as error:
    print(error)
"""


def test_a_silent_name_server_holds_up_no_call_to_etcd(tmp_path: Path) -> None:
    if reason := why_no_cuts():
        pytest.skip(reason)
    (tmp_path / "hosts").write_text("127.0.0.1 etcd.test\n")
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n" * 3 + "options timeout:30 attempts:5\n")
    private = 'for f in hosts resolv.conf; do mount --bind $f /etc/$f || exit; done; ip link set lo up; exec "$@"'
    command = ["unshare", "--mount", "--net", "sh", "-c", private, "sh", sys.executable, "-c", _ASKS_BY_NAME]
    said = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE)
    assert "the name server does not answer" in said.stdout, said.stderr


@pytest.mark.parametrize("endpoints", ["localhost:1", "127.0.0.1:1,127.0.0.1:2"])
def test_running_out_of_threads_does_not_end_the_search_for_a_coordinator(endpoints: str) -> None:
    usual = threading.stack_size(1 << 60)
    try:
        with pytest.raises(EtcdAway, match="start new thread"):
            Etcd(endpoints).version()
    finally:
        threading.stack_size(usual)


_FAILS_IN_A_THREAD = """
import sys, threading
from unbroken.errors import vital

def fail():
    raise ValueError("x" * 1_000_000)

threading.Thread(target=vital, args=(fail,)).start()
"""


def test_a_vital_thread_ends_its_process_even_if_its_traceback_cannot_be_written() -> None:
    command = [sys.executable, "-c", _FAILS_IN_A_THREAD]
    with open("/dev/full", "w") as full:
        assert subprocess.run(command, stderr=full).returncode == os.EX_SOFTWARE
    with subprocess.Popen(command, stderr=subprocess.PIPE) as unread:
        try:
            assert unread.wait(PATIENCE)
        finally:
            unread.kill()

"""A host that is told to stop hands its work over, and a run that is told to stop writes a checkpoint first."""

import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from tests.support.checkpoint_runs import assert_exact, last, run, start, step_on
from tests.support.harness import Command, Event
from tests.support.servers import EtcdCluster
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import open_store
from unbroken.observe.status import status

TERMINATED = 128 + signal.SIGTERM
Join = Callable[..., Command]


@pytest.fixture
def join(tmp_path: Path) -> Iterator[Join]:
    """Adds a host to a run that saves only when it has to."""
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as hosts:

        def add(*flags: object) -> Command:
            flags = ("--etcd", etcd.endpoints, "--save-every", 10**9, *flags)
            return hosts.enter_context(start(tmp_path / "run", *flags, command="join"))

        yield add


def laid_out(host: Command, workers: int, since: int = 0) -> Event:
    layout = host.wait_for("layout", lambda event: len(event["workers"]) == workers, since)
    step_on(host)
    return layout


def terminate_every_process(host: Command) -> None:
    for process in host.survivors():
        with suppress(psutil.Error):
            process.terminate()


def assert_saved_first(tmp_path: Path, *hosts: Command) -> None:
    """No step was lost on the way, or at the end."""
    reached = max(last(host, "step") for host in hosts)
    assert saved_steps(open_store(str(tmp_path / "run")))[-1] == reached == max(last(host, "saved") for host in hosts)
    assert [event for host in hosts for event in host.all("restored") + host.all("evicted")] == []
    assert status(str(tmp_path / "run")).state == "stopped"


def test_run_checkpoints_first_however_it_is_stopped(tmp_path: Path) -> None:
    ways: list[tuple[Callable[[Command], None], int]] = [
        (lambda host: host.signal_all(signal.SIGINT), signal.SIGINT),
        (lambda host: host.process.terminate(), signal.SIGTERM),
        (terminate_every_process, signal.SIGTERM),
    ]
    hosts: list[Command] = []
    for stop, number in ways:
        with start(tmp_path / "run", "--workers", 3, "--stages", 2, "--save-every", "1h") as host:
            step_on(host)
            stop(host)
            host.wait(128 + number)
        assert last(host, "saved") == last(host, "step") and host.all("evicted") == [] and host.errors == ""
        assert last(host, "restored") == (last(hosts[-1], "step") if hosts else 0)
        assert status(str(tmp_path / "run")).state == "stopped"
        hosts.append(host)
    assert_exact(tmp_path / "run", tmp_path, *hosts)


@pytest.mark.parametrize("way", ["hosts", "every process", "staggered", "coordinator last"])
def test_a_cluster_checkpoints_first_when_every_host_is_stopped(way: str, join: Join, tmp_path: Path) -> None:
    hosts = [join("--workers", 0, "--stages", 2)]
    hosts[0].wait_for("paused")  # So it coordinates.
    hosts += [join("--stages", 2) for _ in range(3)]
    for host in hosts:
        laid_out(host, 3)
    for host in reversed(hosts) if way == "coordinator last" else hosts:
        terminate_every_process(host) if way == "every process" else host.process.terminate()
        if way in ("staggered", "coordinator last"):
            host.wait(TERMINATED)
    for host in hosts:
        host.wait(TERMINATED)
    assert_saved_first(tmp_path, *hosts)
    resumed = run(tmp_path / "run", steps=saved_steps(open_store(str(tmp_path / "run")))[-1] + 2)
    assert_exact(tmp_path / "run", tmp_path, *hosts, resumed)


def test_the_only_holder_of_a_stage_and_the_coordinators_host_hand_over(join: Join, tmp_path: Path) -> None:
    hosts = [join("--stages", 2)]
    hosts[0].wait_for("paused")
    hosts += [join("--stages", 2), join("--stages", 2), join("--stages", 2)]
    layout = laid_out(hosts[0], 4)
    assert psutil.Process(layout["coordinator"]["pid"]).ppid() == hosts[0].process.pid
    laid_out(hosts[1], 4)
    assert "A run is using" in run(tmp_path / "run", status=2).errors
    hosts[0].process.terminate()
    hosts[0].wait(TERMINATED)
    step_on(hosts[1])
    layout = hosts[1].wait_for("layout", lambda event: event["coordinator"] != layout["coordinator"])

    stages = [worker["stage"] for worker in layout["workers"]]
    alone = next(worker for worker in layout["workers"] if stages.count(worker["stage"]) == 1)
    holder = next(host for host in hosts if host.process.pid == psutil.Process(alone["pid"]).ppid())
    rest = [host for host in hosts[1:] if host is not holder]
    since = len(rest[0].events)
    os.kill(holder.process.pid, signal.SIGTERM)
    holder.wait(TERMINATED)
    laid_out(rest[0], 2, since)
    assert [event for host in hosts for event in host.all("saved")] == [], "the state went from peer to peer"

    rest[1].process.terminate()  # One worker is too few, so the run now saves and pauses.
    rest[1].wait(TERMINATED)
    rest[0].wait_for("paused", since=since)
    report = status(str(tmp_path / "run"))
    assert report.live and report.saved == report.step == last(rest[0], "step")
    rest[0].process.terminate()
    rest[0].wait(TERMINATED)
    assert_saved_first(tmp_path, *hosts)
    assert_exact(tmp_path / "run", tmp_path, *hosts)


def test_run_checkpoints_first_although_a_host_that_joined_it_could_take_over(tmp_path: Path) -> None:
    """The `run` host's etcd stops with it, so the other host could neither elect a coordinator nor save."""
    with start(tmp_path / "run", "--save-every", "1h") as host:
        etcd = host.wait_for("started")["etcd"]
        with start(tmp_path / "run", "--etcd", etcd, command="join") as guest:
            laid_out(guest, 2)
            host.signal_all(signal.SIGINT)
            host.wait(128 + signal.SIGINT)
            assert last(host, "saved") == last(host, "step") and host.all("paused") == []
            guest.process.terminate()
            guest.wait(TERMINATED)
    assert_saved_first(tmp_path, host, guest)
    assert_exact(tmp_path / "run", tmp_path, host, guest)


def test_a_signal_that_arrives_in_a_finaliser_is_remembered_and_prints_nothing() -> None:
    script = (
        "import signal, weakref; from unbroken.agent.supervisor import StopSignals; signals = StopSignals(); "
        "weakref.finalize(set(), signal.raise_signal, signal.SIGTERM); print(signals.received)"
    )
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (done.stdout, done.stderr) == (f"{signal.SIGTERM:d}\n", "")

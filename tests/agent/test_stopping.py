"""A host that is told to stop hands its work over, and a run that is told to stop writes a checkpoint first."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from tests.support.checkpoint_runs import JOB, UNHURRIED, assert_exact, last, run, start, step_on
from tests.support.harness import PATIENCE, Command, Event
from tests.support.servers import EtcdCluster, eventually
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


@pytest.mark.parametrize("nohup", [False, True])
def test_a_hang_up_is_a_stop_except_under_nohup(nohup: bool, tmp_path: Path) -> None:
    prefix = ["env", f"--{'ignore' if nohup else 'default'}-signal=HUP"]
    words = ("run", JOB, "--dir", tmp_path / "run", "--json", "--save-every", "1h")
    with Command(*words, env=UNHURRIED, prefix=prefix) as host:
        step_on(host)
        host.signal_all(signal.SIGHUP)
        if nohup:
            step_on(host, 20)
            host.process.terminate()
        host.wait(TERMINATED if nohup else 128 + signal.SIGHUP)
    assert_saved_first(tmp_path, host)


def warnings(host: Command) -> str:
    return "\n".join(event["message"] for event in host.all("warning"))


def test_a_paused_run_checkpoints_if_its_workers_hold_every_layer(tmp_path: Path) -> None:
    flags = ("--workers", 2, "--stages", 2, "--schedule", "two-way", "--max-restarts", 0, "--save-every", "1h")
    with start(tmp_path / "run", *flags) as host:
        os.kill(laid_out(host, 2)["workers"][0]["pid"], signal.SIGKILL)
        host.wait_for("paused", since=host.events.index(host.all("step")[0]))
        host.process.terminate()
        host.wait(TERMINATED)
    assert last(host, "saved") == last(host, "step") and "no checkpoint" not in warnings(host)
    assert_exact(tmp_path / "run", tmp_path, host)


def test_a_stop_that_has_no_whole_state_to_save_says_so(tmp_path: Path) -> None:
    flags = ("--workers", 2, "--stages", 2, "--schedule", "1f1b", "--max-restarts", 0, "--save-every", "1h")
    with start(tmp_path / "run", *flags) as host:
        os.kill(laid_out(host, 2)["workers"][0]["pid"], signal.SIGKILL)
        host.wait_for("paused", since=host.events.index(host.all("step")[0]))
        host.process.terminate()
        host.wait(TERMINATED)
    assert host.all("saved") == [] and "knows of no checkpoint after step 0" in warnings(host)


def test_a_coordinator_that_cannot_be_replaced_checkpoints_before_it_leaves(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--deadline", 10)
        with start(tmp_path / "run", *flags, "--workers", 0, command="join") as first:
            first.wait_for("paused")  # So it coordinates.
            with start(tmp_path / "run", *flags, command="join"):
                laid_out(first, 1)
                etcd.kill(0)
                step_on(first, 100)  # Several renewals of the lease.
                first.process.terminate()
                first.wait(TERMINATED)
    assert saved_steps(open_store(str(tmp_path / "run"))) == [last(first, "step")]


def test_a_store_that_comes_back_within_the_stop_timeout_gets_its_checkpoint(tmp_path: Path) -> None:
    with start(tmp_path / "run", "--save-every", "1h") as host:
        step_on(host)
        (tmp_path / "run").rename(tmp_path / "away")
        host.process.terminate()
        host.wait_for("warning", lambda event: "are delayed" in event["message"])
        (tmp_path / "away").rename(tmp_path / "run")
        host.wait(TERMINATED)
    assert_saved_first(tmp_path, host)


def test_the_whole_stop_has_one_stop_timeout(tmp_path: Path) -> None:
    timeout = 10
    with start(tmp_path / "run", "--save-every", "1h", "--stop-timeout", timeout, "--deadline", 30) as host:
        step_on(host)
        (tmp_path / "run").rename(tmp_path / "away")
        began = time.monotonic()
        host.process.terminate()
        host.process.wait(PATIENCE)
        assert timeout - 1 <= time.monotonic() - began < timeout + 3
        host.wait(TERMINATED)
    assert "longer than --stop-timeout" in warnings(host) and "knows of no checkpoint" in warnings(host)


@pytest.mark.parametrize(
    ("wait", "status"),
    [("feed.close(lambda: signals.has_waited(0.1))", 0), ("feed.close()", TERMINATED)],
    ids=["the feed gives up", "any other wait is cut short"],
)
def test_a_stalled_reader_does_not_keep_a_stopped_host(wait: str, status: int) -> None:
    script = f"""
import signal
from unbroken.agent import supervisor
from unbroken.agent.event_feed import EventFeed
from unbroken.cli.display import display

supervisor._OVERTIME_SECONDS = {0.5 if status else 3600}
signals = supervisor.StopSignals(0.1)
signals.graceful = True
with display(as_json=True) as show:
    feed = EventFeed(None, show)
    feed.warn("x" * (1 << 20))
    signal.raise_signal(signal.SIGTERM)
    {wait}
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as process:
        assert process.wait(PATIENCE) == status


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stop-with-no-coordinator-saves-nothing.md")
def test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--stop-timeout", 5)
        with start(tmp_path / "run", *flags, command="join") as host:
            coordinator = laid_out(host, 1)["coordinator"]["pid"]
            etcd.kill(0)
            os.kill(coordinator, signal.SIGKILL)
            host.process.terminate()
            host.wait(None)
    assert saved_steps(open_store(str(tmp_path / "run")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/stop-in-a-long-pass-saves-nothing.md")
def test_a_stop_checkpoints_although_one_pass_outlasts_the_stop_timeout(tmp_path: Path) -> None:
    words = ("run", JOB, "--dir", tmp_path / "run", "--json", "--save-every", "1h", "--call-timeout", "1h")
    trap = {"only": None, "spare": [], "name": "fired", "again": False, "action": "sleep", "argument": 3600}
    with Command(*words, "--stop-timeout", 3, env={"TRAPS": str(tmp_path)}) as host:
        step_on(host)
        (tmp_path / "unarmed").write_text(json.dumps(trap))
        (tmp_path / "unarmed").rename(tmp_path / "forward")
        eventually(lambda: any(tmp_path.glob("fired *")), "the pass to begin")
        host.process.terminate()
        host.wait(None)
    assert saved_steps(open_store(str(tmp_path / "run")))

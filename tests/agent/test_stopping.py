"""A host that is told to stop hands its work over, and a run that is told to stop writes a checkpoint first."""

import fcntl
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
from tests.support.fault_trial import DEADLINE, Trial, boss, dp_groups, pids, settled
from tests.support.harness import JOBS, PATIENCE, Command, Event, sets
from tests.support.servers import EtcdCluster, eventually
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import open_store
from unbroken.events import Finished, Saved
from unbroken.observe.history import history
from unbroken.observe.status import status
from unbroken.observe.verify import verify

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


@pytest.mark.parametrize("notice", [signal.SIGUSR1, signal.SIGUSR2])
def test_a_scheduler_s_notice_to_every_process_is_a_stop(notice: signal.Signals, tmp_path: Path) -> None:
    with start(tmp_path / "run", "--workers", 2, "--save-every", "1h") as host:
        step_on(host)
        host.signal_all(notice)
        host.wait(128 + notice)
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


@pytest.mark.parametrize("etcd_is", ["dead", "full"])
def test_a_coordinator_that_cannot_be_replaced_checkpoints_before_it_leaves(tmp_path: Path, etcd_is: str) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--deadline", 10)
        with start(tmp_path / "run", *flags, "--workers", 0, command="join") as first:
            first.wait_for("paused")  # So it coordinates.
            with start(tmp_path / "run", *flags, command="join"):
                laid_out(first, 1)
                etcd.kill(0) if etcd_is == "dead" else etcd.fill()
                step_on(first, 100)  # Several renewals of the lease.
                if etcd_is == "full":  # Writes are tried less often.
                    tried = time.time() + 5
                    first.wait_for("step", lambda event: event["time"] > tried)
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
from unbroken.agent.following.event_feed import EventFeed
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


def test_a_host_whose_reader_has_stalled_saves_and_exits(tmp_path: Path) -> None:
    timeout, directory = 5, tmp_path / "run"
    words = ("run", JOB, "--dir", directory, "--json", "--save-every", "1h", "--stop-timeout", timeout, "--deadline", 4)
    reader, writer = os.pipe()
    size = fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    host = subprocess.Popen([sys.executable, "-m", "unbroken", *map(str, words)], stdout=writer, start_new_session=True)
    with host, open(reader), open(writer, "w"):
        try:
            eventually((directory / "status.json").exists, "a status")
            # Each step's event has a hash of 32 bytes or more.
            eventually(lambda: read_status(open_store(str(directory))).step > size / 32, "the pipe to be full")
            processes = psutil.Process(host.pid).children(recursive=True)
            host.terminate()
            assert host.wait(timeout + 7) == TERMINATED
        finally:
            host.kill()
    eventually(lambda: not any(map(is_running, processes)), "its etcd and its fork server to end")
    assert saved_steps(open_store(str(directory)))[-1] > size / 32


def is_running(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


HANGING_WRITE = """
import os, sys, time

def hang(event, arguments):
    if event in ("os.link", "os.rename") and str(arguments[1]).endswith({name!r}):
        open({proof!r}, "w").close()
        time.sleep(3600)

sys.addaudithook(hang)
"""


@pytest.mark.parametrize("name", ["manifest.json", ".safetensors"])
def test_a_stop_ends_in_time_although_a_write_hangs(name: str, tmp_path: Path) -> None:
    timeout = 10
    (tmp_path / "sitecustomize.py").write_text(HANGING_WRITE.format(name=name, proof=str(tmp_path / "hangs")))
    words = ("run", JOB, "--dir", tmp_path / "run", "--json", "--save-every", "1h", "--stop-timeout", timeout)
    with Command(*words, "--workers", 2, "--max-stages", 1, env=UNHURRIED | {"PYTHONPATH": str(tmp_path)}) as host:
        laid_out(host, 2)
        host.process.terminate()
        host.process.wait(timeout + 3)
        host.wait(TERMINATED)
    assert (tmp_path / "hangs").exists() and host.all("saved") == [] and "knows of no checkpoint" in warnings(host)


def test_the_status_says_stopped_although_the_stop_has_ended_etcd_just_after_an_election(tmp_path: Path) -> None:
    """The signal reaches the run's own etcd too, which comes back empty. That was a race, hence the twelve tries."""
    for attempt in range(12):
        with start(tmp_path / f"run-{attempt}", "--workers", 3, "--save-every", "1h") as host:
            host.wait_for("step", lambda event, step=attempt % 4 + 1: event["step"] >= step)
            terminate_every_process(host)
            host.wait(TERMINATED)
        assert status(str(tmp_path / f"run-{attempt}")).state == "stopped"


@pytest.mark.parametrize("stopped", ["one of one", "both", "one of two", "long after", "long after etcd filled up"])
def test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone(stopped: str, tmp_path: Path) -> None:
    size = 1 if stopped == "one of one" else 2
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--stages", size, "--schedule", "1f1b")
        flags += ("--stop-timeout", 5) if size == 1 else ()
        hosts = [stack.enter_context(start(tmp_path / "run", *flags, command="join")) for _ in range(size)]
        coordinator = [laid_out(host, size) for host in hosts][-1]["coordinator"]["pid"]
        etcd.fill() if stopped.endswith("filled up") else etcd.kill(0)
        os.kill(coordinator, signal.SIGKILL)
        if stopped.startswith("long after"):
            hosts[0].wait_for("warning", lambda event: "cannot elect" in event["message"])
        for host in hosts:
            host.process.terminate()
            if stopped == "one of two":
                host.wait(TERMINATED)
        for host in hosts:
            host.wait(TERMINATED)
    reached = max(last(host, "step") for host in hosts)
    assert saved_steps(open_store(str(tmp_path / "run"))) == [reached] == [max(last(host, "saved") for host in hosts)]
    assert_exact(tmp_path / "run", tmp_path, *hosts)


@pytest.mark.parametrize("successor", ["dead", "alive"])
def test_a_stop_without_etcd_checkpoints_although_a_host_has_missed_an_election(successor: str, tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--stages", 2, "--schedule", "1f1b")
        hosts = [stack.enter_context(start(tmp_path / "run", *flags, command="join")) for _ in range(2)]
        first = [laid_out(host, 2) for host in hosts][-1]["coordinator"]["pid"]
        awake, sleeper = hosts
        seen = len(awake.events)
        sleeper.signal_all(signal.SIGSTOP)
        os.kill(first, signal.SIGKILL)
        awake.wait_for("paused", since=seen)
        store = open_store(str(tmp_path / "run"))
        eventually(lambda: read_status(store).state == "paused" and read_status(store).step, "the successor's status")
        etcd.kill(0)
        if successor == "dead":
            (second,) = (p for p in psutil.Process(awake.process.pid).children() if p.name() == "ub-candidate")
            second.kill()
        sleeper.signal_all(signal.SIGCONT)
        if successor == "alive":
            awake.wait_for("layout", since=seen)
        for host in hosts:
            host.process.terminate()
        for host in hosts:
            host.wait(TERMINATED)
    assert saved_steps(store)[-1:] == [max(last(host, "step") for host in hosts)]
    assert_exact(tmp_path / "run", tmp_path, *hosts)


LOSES_THE_STORE = """
import errno, os, socket, sys

def fail(event, arguments):
    if event == "open" and arguments[0] == {root!r} and os.path.exists({switch!r}):
        raise OSError(errno.EIO, "Input/output error")

sys.addaudithook(fail)
socket.gethostname = lambda: "without-store"
"""


def test_a_stop_checkpoints_although_etcd_is_gone_and_the_coordinator_lacks_the_store(tmp_path: Path) -> None:
    root, switch = tmp_path / "run", tmp_path / "lost"
    (tmp_path / "sitecustomize.py").write_text(LOSES_THE_STORE.format(root=str(root), switch=str(switch)))
    env = UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test", "PYTHONPATH": str(tmp_path)}
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--save-every", "1h", "--stages", 1, "--deadline", 5)
        first = stack.enter_context(Command("join", JOB, "--dir", root, "--json", *flags, env=env))
        laid_out(first, 1)
        second = stack.enter_context(start(root, *flags, command="join"))
        laid_out(second, 2)
        etcd.kill(0)
        switch.touch()
        for host in (first, second):
            host.process.terminate()
        for host in (first, second):
            host.wait(TERMINATED)
    assert saved_steps(open_store(str(root))) == [last(second, "step")] == [last(second, "saved")]
    assert last(first, "step") <= last(second, "saved")
    assert_exact(root, tmp_path, first, second)


def test_checkpoints_go_on_although_etcd_is_gone_and_the_coordinator_lacks_the_store(tmp_path: Path) -> None:
    """The worker through which it first uses the store dies too."""
    root, switch = tmp_path / "run", tmp_path / "lost"
    (tmp_path / "sitecustomize.py").write_text(LOSES_THE_STORE.format(root=str(root), switch=str(switch)))
    env = UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test", "PYTHONPATH": str(tmp_path)}
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--save-every", 5, "--stages", 1, "--deadline", 4, "--workers", 1)
        first = stack.enter_context(Command("join", JOB, "--dir", root, "--json", *flags, env=env))
        laid_out(first, 1)
        second = stack.enter_context(start(root, *flags, command="join"))
        layout = laid_out(second, 2)
        etcd.kill(0)
        switch.touch()
        for kills in (False, True):
            for worker in layout["workers"]:
                if kills and worker["host"] != "without-store":
                    os.kill(worker["pid"], signal.SIGKILL)
            reached = second.wait_for("step", since=len(second.events))["step"]
            second.wait_for("saved", lambda event, reached=reached: event["step"] > reached)
        assert boss(second.all("layout")[-1]) == boss(layout)
        for host in (first, second):
            host.process.terminate()
        for host in (first, second):
            host.wait(TERMINATED)
    assert saved_steps(open_store(str(root)))[-1] == last(second, "saved")
    assert_exact(root, tmp_path, first, second)


@pytest.mark.parametrize("end", ["finished", "stopped"])
def test_a_run_that_ends_on_a_borrowed_store_records_its_end(tmp_path: Path, end: str) -> None:
    """The coordinator's host has no workers. The other host's worker is its only way to the store."""
    root, switch = tmp_path / "run", tmp_path / "lost"
    (tmp_path / "sitecustomize.py").write_text(LOSES_THE_STORE.format(root=str(root), switch=str(switch)))
    env = UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test", "PYTHONPATH": str(tmp_path)}
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        steps = 100 if end == "finished" else 10**5
        flags = ("--etcd", etcd.endpoints, "--save-every", 5, "--deadline", 4, *sets(steps=steps))
        first = stack.enter_context(Command("join", JOB, "--dir", root, "--json", *flags, "--workers", 0, env=env))
        first.wait_for("paused")
        second = stack.enter_context(start(root, *flags, "--workers", 1, command="join"))
        second.wait_for("saved")
        etcd.kill(0)
        switch.touch()
        if end == "stopped":
            reached = second.wait_for("step", since=len(second.events))["step"]
            second.wait_for("saved", lambda event: event["step"] > reached)
            for host in (first, second):
                host.process.terminate()
        for host in (first, second):
            host.wait(TERMINATED if end == "stopped" else 0)
    recorded = [*history(str(root), examples=False)]
    assert [event.step for event in recorded if isinstance(event, Saved)][-1] == last(second, "step")
    assert isinstance(recorded[-1], Finished) == (end == "finished") and status(str(root)).state == end


FAILS_AT_THE_END = """
import os
from unbroken.checkpoint.store import borrowed

def serve(store, request, serve=borrowed.serve):
    if request.path == "status.json" and b'"finished"' in repr(request.arguments).encode():
        if not os.path.exists({switch!r}):
            open({switch!r}, "w").close()
            return {failure}
    return serve(store, request)

borrowed.serve = serve
"""


@pytest.mark.parametrize("failure", ["os._exit(1)", "borrowed.StoreReply(request.number, None, 'failed')"])
def test_the_end_is_recorded_through_another_host_if_the_lender_fails_just_then(tmp_path: Path, failure: str) -> None:
    root, switch, failed = tmp_path / "run", tmp_path / "lost", tmp_path / "failed"
    hooks = LOSES_THE_STORE.format(root=str(root), switch=str(switch))
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:

        def join(name: str, hook: str, workers: int) -> Command:
            (tmp_path / name).mkdir()
            (tmp_path / name / "sitecustomize.py").write_text(hook)
            env = UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test", "PYTHONPATH": str(tmp_path / name)}
            flags = ("--etcd", etcd.endpoints, "--save-every", 5, "--deadline", 4, "--workers", workers, "--stages", 2)
            return stack.enter_context(Command("join", JOB, "--dir", root, "--json", *flags, *sets(steps=100), env=env))

        (first := join("first", hooks, 0)).wait_for("paused")
        for name in ("second", "third"):
            join(name, FAILS_AT_THE_END.format(switch=str(failed), failure=failure), 1)
        first.wait_for("saved")
        etcd.kill(0)
        switch.touch()
        first.wait(0)
    assert failed.exists() and status(str(root)).state == "finished"


def sleep_in(folder: Path, phase: str, seconds: float, again: bool) -> None:
    trap = {"only": None, "spare": [], "name": "fired", "again": again, "action": "sleep", "argument": seconds}
    (folder / "unarmed").write_text(json.dumps(trap))
    (folder / "unarmed").rename(folder / phase)
    eventually(lambda: any(folder.glob("fired *")), "the pass to begin")


@pytest.mark.parametrize(
    ("phase", "seconds", "workers", "timeout"),
    [("forward", 3600, 1, 3), ("backward", 3600, 3, 10), ("forward", 1, 1, 10)],
    ids=["a forward pass", "a backward pass among three workers", "a step of short passes"],
)
def test_a_stop_checkpoints_although_the_step_outlasts_the_stop_timeout(
    phase: str, seconds: float, workers: int, timeout: float, tmp_path: Path
) -> None:
    words = ("run", JOB, "--dir", tmp_path / "run", "--json", "--save-every", "1h", "--call-timeout", "1h")
    flags = ("--stop-timeout", timeout, "--workers", workers, "--stages", min(workers, 2))
    with Command(*words, *flags, env={"TRAPS": str(tmp_path)}) as host:
        laid_out(host, workers)
        sleep_in(tmp_path, phase, seconds, again=seconds < timeout)
        host.signal_all(signal.SIGINT)
        host.process.wait(timeout + 3)
        host.wait(128 + signal.SIGINT)
    assert saved_steps(open_store(str(tmp_path / "run"))) == [last(host, "step")] and host.all("evicted") == []
    assert_exact(tmp_path / "run", tmp_path, host)


def test_a_host_that_leaves_saves_although_another_hosts_pass_lasts_and_that_one_goes_on(tmp_path: Path) -> None:
    flags = ("--stages", 2, "--schedule", "1f1b", "--save-every", "1h", "--call-timeout", "1h", "--stop-timeout", 15)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, *flags) as trial:
        stays = trial.join(etcd.endpoints, 1)
        stays.wait_for("paused")  # So it coordinates.
        leaves = trial.join(etcd.endpoints, 1)
        (own,) = (pid for pid in pids(settled(stays, 2)) if psutil.Process(pid).ppid() == stays.process.pid)
        trial.arm("forward", "await a file", str(tmp_path / "go on"), only=own).fired()
        leaves.process.terminate()
        leaves.wait(TERMINATED)
        assert stays.wait_for("saved")["step"] == last(stays, "step")
        (tmp_path / "go on").touch()
        trial.finish(stays, trial.join(etcd.endpoints, 1))


def test_a_checkpoint_beside_a_pass_does_not_change_that_pass_s_random_numbers(tmp_path: Path) -> None:
    """`get_extra_state` is seeded as any call is, and the next coordinator's repair keeps the passes that are done."""
    flags = ("--max-stages", 1, "--save-every", "1h", "--call-timeout", "1h", "--stop-timeout", 5)
    with Trial(tmp_path, *flags, extra_state=True) as trial:
        layout = settled(host := trial.run(4), 4)
        slow, leaves, *_ = pids(layout)
        trial.arm("forward", "await a file", str(tmp_path / "go on"), only=slow).fired()
        os.kill(leaves, signal.SIGTERM)
        host.wait_for("saved")
        os.kill(boss(layout), signal.SIGKILL)
        (tmp_path / "go on").touch()
        trial.finish(host)


def test_a_stop_checkpoints_although_a_recovery_is_already_waiting_for_a_long_pass(tmp_path: Path) -> None:
    flags = ("--max-stages", 1, "--save-every", "1h", "--call-timeout", "1h", "--stop-timeout", 10)
    with Trial(tmp_path, *flags, "--max-restarts", 0) as trial:
        slow, dies = pids(settled(host := trial.run(2), 2))
        trial.arm("forward", "sleep", 3600, only=slow).fired()
        os.kill(dies, signal.SIGKILL)
        host.wait_for("evicted")
        host.process.terminate()
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(trial.directory))) == [last(host, "step")]


def test_a_stop_checkpoints_although_a_hand_over_is_waiting_for_a_builder(tmp_path: Path) -> None:
    flags = ("--stages", 2, "--max-stages", 2, "--save-every", "1h", "--stop-timeout", 15, "--max-restarts", 0)
    with Trial(tmp_path, *flags) as trial:
        (lone,), pair = sorted(dp_groups(settled(host := trial.run(3), 3)), key=len)
        traps = [trial.arm("in-a-builder", "sleep", 3600, only=pid) for pid in pair]
        os.kill(lone, signal.SIGTERM)
        eventually(lambda: any(trap.firings() for trap in traps), "a builder")
        host.process.terminate()
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(trial.directory))) == [last(host, "step")]


@pytest.mark.parametrize("wakes", [True, False])
def test_a_stop_waits_for_a_frozen_worker_that_alone_holds_the_state(wakes: bool, tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", "1h", "--stop-timeout", PATIENCE if wakes else 2 * DEADLINE) as trial:
        (worker,) = pids(settled(host := trial.run(1), 1))
        os.kill(worker, signal.SIGSTOP)
        host.process.terminate()
        if wakes:
            with pytest.raises(subprocess.TimeoutExpired):
                host.process.wait(2 * DEADLINE)
            os.kill(worker, signal.SIGCONT)
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(trial.directory))) == [last(host, "step")] * wakes
    assert any("is frozen" in warning["message"] for warning in host.all("warning")) != wakes


def test_a_stop_checkpoints_once_a_long_pass_has_put_a_changed_weight_back(tmp_path: Path) -> None:
    """The emergency checkpoint begins after 6 s."""
    flags = ("--workers", 1, "--save-every", "1h", "--call-timeout", "1h")
    with start(tmp_path, *flags, job=JOBS / "borrowed_weights.py", seconds_from_step_3=14.0) as host:
        host.wait_for("step", lambda event: event["step"] == 2)
        host.process.terminate()
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(tmp_path))) == [2]


def test_a_run_whose_updates_outlast_the_stop_timeout_does_not_wait_for_a_stop_to_save(tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", "1h", "--call-timeout", "1h", "--stop-timeout", 3) as trial:
        settled(host := trial.run(1), 1)
        trial.arm("applying", "sleep", DEADLINE + 1).fired()
        saved = host.wait_for("saved")["step"]
        trial.arm("applying", "sleep", 3600).fired()
        host.process.terminate()
        host.wait(None)
    newest = host.all("step")[-1]["step"]  # A step may have ended while that checkpoint was written.
    assert saved_steps(open_store(str(trial.directory))) == sorted({saved, newest}) and saved < 200


def test_a_stop_checkpoints_although_an_update_outlasts_the_stop_timeout(tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", "1h", "--call-timeout", "1h", "--stop-timeout", 3) as trial:
        settled(host := trial.run(1), 1)
        trial.arm("applying", "sleep", 3600).fired()
        host.process.terminate()
        host.wait(None)
    assert saved_steps(open_store(str(trial.directory)))


def test_three_replicas_save_the_step_before_the_first_stall_of_pytorch_s_own_optimizer(tmp_path: Path) -> None:
    job = {"job": JOBS / "long_update.py", "hangs_in": "kernel", "width": 30_000}  # One share goes to a file.
    flags = ("--workers", 3, "--max-stages", 1, "--call-timeout", "1h", "--stop-timeout", 15)
    with start(tmp_path / "run", *flags, **job) as host:
        host.wait_for("step", lambda event: event["step"] == 4)
        host.process.terminate()
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(tmp_path / "run"))) == [last(host, "saved")] == [4]
    run(tmp_path / "reference", command="reference", steps=4, **job)
    assert verify(str(tmp_path / "run"), str(tmp_path / "reference")).ok


@pytest.mark.parametrize(("hangs_in", "frozen"), [("optimizer", 0), ("report", 0), ("optimizer", 5_000_000)])
def test_a_stop_saves_the_step_before_an_update_that_hangs_in_one_stage(
    hangs_in: str, frozen: int, tmp_path: Path
) -> None:
    job = {"job": JOBS / "long_update.py", "hangs_in": hangs_in, "frozen": frozen}
    flags = ("--workers", 2, "--stages", 2, "--schedule", "1f1b", "--call-timeout", "1h", "--stop-timeout", 15)
    with start(tmp_path / "run", *flags, **job) as host:
        host.wait_for("step", lambda event: event["step"] == 4)
        host.process.terminate()
        host.wait(TERMINATED)
    assert saved_steps(open_store(str(tmp_path / "run"))) == [last(host, "saved")] == [4]
    assert not [event for event in host.all("warning") if "checkpoint" in event["message"]]
    run(tmp_path / "reference", command="reference", steps=4, **job)
    assert verify(str(tmp_path / "run"), str(tmp_path / "reference")).ok
    assert status(str(tmp_path / "run")).state == "stopped"

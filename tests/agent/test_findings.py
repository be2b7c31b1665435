"""A failed spot check outlives the worker, the host and the coordinator that found it."""

import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, nullcontext
from pathlib import Path
from unittest.mock import Mock

import msgspec
import psutil
import pytest
import zmq

from tests.agent.test_going_back import obeys
from tests.checkpoint.test_timelines import save
from tests.simulation.store import Files
from tests.support.harness import JOBS, PATIENCE, Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.checking import finding_notes
from unbroken.agent.checking.finding_notes import ClusterNotes
from unbroken.agent.checking.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.checking.spot_checks.marking import Marker
from unbroken.agent.processes.fork_client import Child
from unbroken.agent.supervisor import Supervisor
from unbroken.checkpoint import catalog
from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records import in_doubt, unmarked
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.timeouts import ReadThreads
from unbroken.comm.etcd import Etcd
from unbroken.comm.messages import Finding
from unbroken.comm.sample_files import new_file
from unbroken.comm.settings import CHECK_LAG, CHECK_SECONDS, Cadence, Credentials, Settings
from unbroken.comm.sockets import Keys, encode
from unbroken.comm.spot_checks import SpotCheck, SpotCheckResult, receive_with_file, send_with_file
from unbroken.device.arithmetic import Arithmetic
from unbroken.errors import JobFailed, Refused
from unbroken.events import Failed, Stepped
from unbroken.numerics.job_file import JobFile
from unbroken.observe.export import export
from unbroken.plan.layout import LayoutConfig

OWED = unmarked.Unmarked(Finding("wrong", 290, 306), 300, 1000, 0)


class Host:
    """A real dispatcher. The test speaks for its worker and its checker, whose processes only sleep."""

    def __init__(self, stack: ExitStack) -> None:
        (self.worker, self.as_worker), (checker, self.as_checker) = self._child(stack), self._child(stack)
        settings = Settings(JobFile("", (), Arithmetic()), "", 1, LayoutConfig(), 1 << 30, 5.0, Cadence(), "zeromq")
        self.warnings: list[str] = []
        self.checkers = CheckDispatcher(lambda _: checker, zmq.Poller(), settings, self.warnings.append)

    def _child(self, stack: ExitStack) -> tuple[Child, socket.socket]:
        ours, theirs = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        stack.callback((process := stack.enter_context(subprocess.Popen(["sleep", "600"]))).kill)
        return Child(process.pid, ours), theirs

    def tend(self, now: float = 0.0) -> None:
        self.checkers.tend(now, [self.worker] * (self.worker.status is None), [self.worker.link.fileno()])

    def submit(self, check: SpotCheck) -> None:
        file = new_file()
        assert send_with_file(self.as_worker, check, file)
        os.close(file)
        self.tend()

    def kill_worker(self) -> None:
        self.worker.kill()
        self.worker.wait()

    def answer(self, **fields: object) -> None:
        data, file = receive_with_file(self.as_checker)
        os.close(file or -1)
        self.as_checker.send(encode(SpotCheckResult(msgspec.msgpack.decode(data, type=SpotCheck).id, **fields)))
        self.tend()


@pytest.fixture
def host() -> Iterator[Host]:
    with ExitStack() as stack:
        yield Host(stack)


def test_the_host_keeps_the_finding_of_a_worker_that_has_died(host: Host) -> None:
    host.submit(SpotCheck(0, 40, worker="a-1-0-0"))
    assert (host.checkers.state.due, host.checkers.state.late) == (40 + CHECK_LAG, False)
    host.kill_worker()
    assert host.checkers.state.late and not host.checkers.hurry()
    host.answer(difference="output 0")
    finding = host.checkers.state.finding
    assert finding and finding.step == 40 and "worker a-1-0-0" in finding.message and host.checkers.hurry()


def test_a_difference_from_another_host_s_sample_counts_even_if_that_host_is_never_heard_again(host: Host) -> None:
    host.submit(SpotCheck(0, 40, worker="b-1-0-0", checked_by="a-1-0-0"))
    host.answer(difference="output 0")
    assert host.checkers.state.late and not host.checkers.finding  # A third host may yet say which is wrong.
    host.tend(CHECK_SECONDS)
    assert host.checkers.finding and "one of the two computes wrongly" in host.checkers.finding.message


def test_a_layer_that_always_raises_is_reported_although_another_passes(host: Host) -> None:
    for step in range(3):
        for layer, error in enumerate(["AttributeError", ""]):
            host.submit(SpotCheck(layer, step))
            host.answer(checked=not error, error=error, raised={f"layer {layer}": bool(error)})
    (warning,) = host.warnings
    assert "layer 0" in warning and "AttributeError" in warning


def exiting(host: Host, record: Callable[[Finding, int], Failed], tick: Callable[[], None]) -> Supervisor:
    """A real supervisor, whose run has ended with the steps from 401 in doubt. `tick` stands for its main loop."""
    signals = Mock(received=0, has_waited=lambda _: bool(signals.received))
    candidacy = Mock(settings=Mock(deadline=0.01, stop_timeout=0.0))
    marker = Marker(record, host.warnings.append, Mock())
    workers, client = Mock(children=[]), Mock(candidates=[], connections=Mock(in_use=False))
    parts = workers, host.checkers, client, Mock(), signals, None, Mock(), marker, Mock()
    supervisor = Supervisor(candidacy, *parts)
    supervisor._tick, supervisor._step = tick, 500
    supervisor._handle_event(Failed(0.0, "Then resume with --from-save 400.", 1, (401, 501)))
    return supervisor


def test_a_host_answers_a_check_from_before_the_steps_in_doubt_before_it_exits(host: Host) -> None:
    host.submit(SpotCheck(0, 290, worker="a-1-0-0"))
    wider = Failed(0.0, "Then resume with --from-save 200.", 1, (207, 501))
    with pytest.raises(JobFailed, match="--from-save 200"):
        exiting(host, lambda *_: wider, lambda: host.answer(difference="output 0")).run()


def test_a_stopped_host_waits_for_a_checker_that_answers_after_all_else_has_ended(host: Host) -> None:
    def tick() -> None:
        if host.checkers.state.due:
            host.answer(difference="output 0")
        supervisor._tend_checks(supervisor._clock.advance(time.monotonic()))

    host.submit(SpotCheck(0, 290, worker="a-1-0-0"))
    supervisor = exiting(host, lambda *_: Failed(0.0, "It is marked.", 1, (207, 501)), tick)
    supervisor._ended, supervisor.signals = None, Mock(received=signal.SIGTERM, has_waited=lambda _: False)
    supervisor._hand_over = lambda: None
    with pytest.raises(JobFailed, match="It is marked"):
        supervisor.run()


@pytest.mark.parametrize(("step", "message"), [(290, "--from-save of at most 206"), (490, "--from-save 400")])
def test_a_host_does_not_drop_a_finding_that_would_widen_the_mark(host: Host, step: int, message: str) -> None:
    def record(*_: object) -> Failed:
        supervisor.signals.received = signal.SIGTERM
        threading.Event().wait(PATIENCE)  # The store hangs.
        return Failed(0.0, "", 1)

    host.submit(SpotCheck(0, step, worker="a-1-0-0"))
    host.answer(difference="output 0")
    with pytest.raises(JobFailed, match=message):
        (supervisor := exiting(host, record, lambda: None)).run()


def train(folder: Path, *flags: object) -> Command:
    job = JOBS / "failing_machine.py", *sets(folder=str(folder))
    return Command("run", *job, "--dir", folder / "run", "--json", "--workers", 1, "--save-every", 5, *flags)


_LATE_ANSWERS = """
import time
from unbroken.agent.checking.spot_checks import checker
from unbroken.worker import spot_checks

spot_checks._SHORTEST_WAIT = spot_checks.CHECK_SECONDS = 1000  # For a loaded machine.
checker._check = lambda *arguments, check=checker._check: time.sleep(0.5) or check(*arguments)
"""


def test_a_step_whose_check_fails_never_counts(tmp_path: Path) -> None:
    """So its host may die at any moment, with its checker."""
    (tmp_path / "wrong").write_text("3")
    (job := tmp_path / "job.py").write_text((JOBS / "failing_machine.py").read_text() + _LATE_ANSWERS)
    flags = "--dir", tmp_path / "run", "--json", "--workers", 1, *sets(folder=str(tmp_path))
    run = unbroken("run", job, *flags, status=1)
    assert "at step 3," in run.errors and max(run.bits()) == 2


def test_a_stop_waits_for_the_last_checks(tmp_path: Path) -> None:
    first = 5
    for switch in ("slow", "wrong"):
        (tmp_path / switch).write_text(str(first))
    with train(tmp_path) as run:
        (worker,) = run.wait_for("layout")["workers"]
        run.wait_for("step", lambda event: event["step"] >= first)
        run.process.send_signal(signal.SIGTERM)
        eventually(lambda: not psutil.pid_exists(worker["pid"]), "the worker to be dismissed")
        (tmp_path / "slow").unlink()
        (failure,) = run.wait(1).all("failed")
    assert failure["in_doubt"][1] >= first and in_doubt.marked(open_store(str(tmp_path / "run")))


@pytest.mark.parametrize("stopped", [False, True])
def test_a_run_with_a_finding_waits_for_the_store_unless_it_is_stopped(tmp_path: Path, stopped: bool) -> None:
    with train(tmp_path, "--stop-timeout", 2) as run:
        run.wait_for("saved")
        (tmp_path / "run").rename(tmp_path / "away")
        (tmp_path / "wrong").write_text("0")
        run.wait_for("warning", lambda event: "cannot exit until the store" in event["message"])
        assert not run.all("failed")
        if stopped:
            run.process.send_signal(signal.SIGTERM)
            assert "the store could not be told" in run.wait(1).errors
        else:
            (tmp_path / "away").rename(tmp_path / "run")
            assert "--from-save" in run.wait(1).errors and in_doubt.marked(open_store(str(tmp_path / "run")))


def lose_finding(folder: Path, run: Command, number: int) -> None:
    """Ends the host with a signal while it has a finding and no store. Then the store is back, and the fault gone."""
    run.wait_for("saved")
    (folder / "run").rename(folder / "away")
    (folder / "wrong").write_text("0")
    run.wait_for("warning", lambda event: "cannot exit until the store" in event["message"])
    eventually(notes_on_disk, "a note")
    run.signal_all(number) if number == signal.SIGKILL else run.process.send_signal(number)
    run.wait(-number if number == signal.SIGKILL else 1)
    (folder / "away").rename(folder / "run")
    (folder / "wrong").unlink()
    assert not in_doubt.marked(open_store(str(folder / "run")))


def notes_on_disk() -> list[Path]:
    return list(Path(os.environ["XDG_STATE_HOME"]).glob("unbroken/findings/*/[!.]*"))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_finding_outlives_a_stop_while_the_store_is_away(tmp_path: Path, number: int) -> None:
    with train(tmp_path, "--stop-timeout", 2) as run:
        lose_finding(tmp_path, run, number)
    with pytest.raises(Refused, match="in doubt"):
        export(str(tmp_path / "run"), str(tmp_path / "out"))
    with train(tmp_path) as again:
        assert "Then resume with --from-save" in again.wait(2).errors and not notes_on_disk()


def test_it_reaches_another_host_through_etcd_even_one_that_can_keep_no_notes(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, size=1) as cluster:
        job = JOBS / "failing_machine.py", *sets(folder=str(tmp_path)), "--dir", tmp_path / "run", "--json"
        line = "join", *job, "--workers", 1, "--save-every", 5, "--stop-timeout", 2, "--etcd", cluster.endpoints
        with Command(*line, env={"UNBROKEN_TOKEN": "token"}) as run:
            lose_finding(tmp_path, run, signal.SIGTERM)
        homeless = {"UNBROKEN_TOKEN": "token", "XDG_STATE_HOME": "/proc/nowhere"}
        assert "Then resume with --from-save 0" in unbroken(*line, status=2, env=homeless).errors
        with Command(*line, "--from-save", 0, env=homeless) as mended:
            mended.wait_for("saved")


def test_a_note_goes_once_the_store_has_its_finding_and_none_can_be_forged(tmp_path: Path) -> None:
    owed, files, may_mark = OWED, Files(), threading.Event()
    with EtcdCluster(tmp_path, size=1) as cluster:
        etcd = Etcd(cluster.endpoints, PATIENCE)
        places = finding_notes.places(etcd, Credentials("run", "token"), "/run")
        marker = Marker(lambda *_: may_mark.wait() and owed.mark(files), print, lambda *_: unmarked.note(places, owed))
        marker.take(owed.finding, owed.reached)
        eventually(lambda: all(notes.read() for notes in places), "the notes")
        assert not any(notes.read() for notes in finding_notes.places(etcd, Credentials("run", "other"), "/copy"))
        may_mark.set()
        eventually(lambda: marker.marked and not any(notes.read() for notes in places), "the notes to go")


@pytest.mark.parametrize("variable", ["HOME", "XDG_STATE_HOME"])
@pytest.mark.parametrize("place", ["/proc", "/proc/nowhere", "/dev/null", "relative"])
def test_a_host_does_without_notes(variable: str, place: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("XDG_STATE_HOME")
    monkeypatch.setenv("HOME", "/proc/nowhere")
    monkeypatch.setenv(variable, place)
    (notes := HostNotes("topic")).write("name", b"data")
    assert notes.read() == {}
    notes.delete("name")


@pytest.fixture
def home_answers(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """Requests for this host's notes hang until the event is set."""
    answers = threading.Event()
    monkeypatch.setattr("unbroken.checkpoint.notes._root", lambda: answers.wait() and str(tmp_path))
    monkeypatch.setattr("unbroken.checkpoint.notes._REQUEST_SECONDS", 0.01)
    monkeypatch.setattr("unbroken.checkpoint.notes._PAUSE_SECONDS", PATIENCE)
    monkeypatch.setattr(HostNotes, "hung_until", 0.0)
    monkeypatch.setattr(HostNotes, "threads", ReadThreads())
    yield answers
    answers.set()


@pytest.mark.usefixtures("home_answers")
def test_a_home_that_hangs_delays_a_host_only_once(monkeypatch: pytest.MonkeyPatch) -> None:
    assert HostNotes("topic").read() == {}
    monkeypatch.setattr("unbroken.checkpoint.notes._root", root := Mock())
    HostNotes("other").write("name", b"data")
    root.assert_not_called()


def test_a_finding_is_noted_although_the_home_has_just_hung(home_answers: threading.Event, tmp_path: Path) -> None:
    assert HostNotes("topic").read() == {}
    delete = unmarked.note(finding_notes.places(None, Credentials("run", "token"), "/run", is_patient=True), OWED)
    home_answers.set()
    eventually(lambda: list(tmp_path.glob("findings/*/[!.]*")), "the note")
    delete()


@pytest.mark.usefixtures("home_answers")
def test_an_export_does_not_take_a_silent_home_for_one_without_notes() -> None:
    with pytest.raises(Refused, match="home does not answer"):
        unmarked.refuse_if_noted(HostNotes("topic"), Files())


SLOW_HOME = """
import os, sys, time

def hang(event, arguments):
    while event == "open" and str(arguments[0]).endswith({note!r}) and not os.path.exists({release!r}):
        time.sleep(0.1)

sys.addaudithook(hang)
"""


def test_a_finding_in_a_slow_home_stops_the_run_when_it_has_been_read(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with train(tmp_path, "--stop-timeout", 2) as run:
        lose_finding(tmp_path, run, signal.SIGTERM)
    (hook := tmp_path / "hook").mkdir()
    source = SLOW_HOME.format(note=notes_on_disk()[0].name, release=str(hook / "release"))
    (hook / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(hook), prepend=os.pathsep)
    with train(tmp_path) as again:
        again.wait_for("step")
        (hook / "release").touch()
        assert "Then resume with --from-save" in again.wait(1).errors
        assert any("home does not answer" in warning["message"] for warning in again.all("warning"))


@pytest.mark.parametrize("marked", [True, False])
def test_a_note_that_was_left_over_does_not_condemn_the_mended_run(marked: bool) -> None:
    """The run has gone back on other hosts, whether or not they knew of the finding."""
    save(files := Files(), 0, 100, 200, 300)
    (notes := HostNotes("topic")).write("left", msgspec.json.encode(OWED))
    with pytest.raises(Refused, match="in doubt"):
        unmarked.refuse_if_noted(notes, files)
    assert (not marked or OWED.mark(files)) and obeys(files, 100)
    save(files, 1, 200, 300, 400)
    if marked:
        unmarked.refuse_if_noted(notes, files)
    unmarked.deliver(notes, files)
    assert not in_doubt.marked(files) and catalog.saved_steps(files)[-1] == 400


def test_a_finding_outlives_a_move_of_the_directory(tmp_path: Path) -> None:
    """A copy is marked too, and does not use the note up."""
    with train(tmp_path, "--stop-timeout", 2) as run:
        lose_finding(tmp_path, run, signal.SIGTERM)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    (tmp_path / "run").rename(tmp_path / "moved")
    with pytest.raises(Refused, match="in doubt"):
        export(str(tmp_path / "moved"), str(tmp_path / "out"))
    for name in ("copy", "moved"):
        with train(tmp_path, "--dir", tmp_path / name) as again:
            eventually(lambda: again.process.poll() or again.all("started"), "a start or a refusal")
            assert not again.all("started") and "Then resume with --from-save" in again.wait(2).errors


@pytest.mark.parametrize(
    ("run", "copied_at", "is_doubted"), [("run", 200, False), ("run", 201, True), ("b", 300, False)]
)
def test_a_copy_that_has_trained_by_itself_is_marked_once_if_it_began_with_steps_in_doubt(
    run: str, copied_at: int, is_doubted: bool
) -> None:
    files = Files()
    for generation, step in ((7, copied_at), (8, 900)):
        (log := history_log(files, generation)).append(Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0))
        log.flush()
    owed = msgspec.structs.replace(OWED, run="run", coordinators=(7, 9))
    unmarked.on_this_host("run", "/run").write("name", msgspec.json.encode(owed))
    unmarked.deliver(notes := unmarked.NotesOfOtherPaths(run, "/copy", files), files)
    assert bool(in_doubt.marked(files)) == is_doubted
    assert not notes.read() and unmarked.on_this_host("run", "/run").read()


@pytest.mark.parametrize("from_save", [None, 300, 200])
def test_a_finding_in_etcd_outlives_a_change_of_the_token(tmp_path: Path, from_save: int | None) -> None:
    """The note could be a forgery, so it is marked only if the user goes back anyway."""
    save(files := Files(), 0, 100, 200, 300)
    settings = Mock(etcd="etcd", directory="/run", forget_run=None, from_save=from_save)
    with EtcdCluster(tmp_path, size=1) as cluster:
        etcd = Etcd(cluster.endpoints, PATIENCE)
        ClusterNotes(etcd, "run", Keys("old", "run")).write("name", msgspec.json.encode(OWED))
        with nullcontext() if from_save == 200 else pytest.raises(Refused, match="steps from 201 on are in doubt"):
            finding_notes.deliver_those_of_another_token(
                Mock(store=files, etcd=etcd, token="new", settings=settings), "run"
            )
        assert bool(in_doubt.marked(files)) == (from_save == 200)


@pytest.mark.timeout(PATIENCE)
def test_a_noted_finding_is_delivered_past_a_request_that_hangs(monkeypatch: pytest.MonkeyPatch) -> None:
    files, thawed, first = Files(), threading.Event(), threading.Lock()
    hanging = Mock(wraps=files)
    hanging.create.side_effect = lambda *write: thawed.wait() if first.acquire(blocking=False) else files.create(*write)
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts.request_seconds", lambda _: 1.0)
    monkeypatch.setattr(finding_notes, "stored_run", lambda _: "run")
    monkeypatch.setattr(finding_notes, "open_registered", lambda *_: hanging)
    unmarked.on_this_host("run", "directory").write("note", msgspec.json.encode(OWED))
    finding_notes.deliver(files, None, "token", "directory")
    thawed.set()
    assert in_doubt.marked(files)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/finding-lost-in-a-stop-without-the-store.md"
)
def test_a_finding_outlives_the_loss_of_the_host_s_disk_too(tmp_path: Path) -> None:
    unmarked.note([notes := unmarked.on_this_host("run", "/run")], OWED)
    eventually(notes.read, "the note")
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    unmarked.deliver(notes, files := Files())
    assert in_doubt.marked(files)


def test_a_wrong_evaluation_stops_the_run(tmp_path: Path) -> None:
    (tmp_path / "misjudges").write_text("0")
    with train(tmp_path, *sets(steps=60)) as run:
        assert "in the evaluation of step 0" in run.wait(1).errors and not run.all("finished")


def test_a_wrong_last_evaluation_stops_the_run(tmp_path: Path) -> None:
    with train(tmp_path, *sets(steps=2)) as run:
        run.wait(0)
    (tmp_path / "misjudges").write_text("0")
    with train(tmp_path, *sets(steps=4)) as run:
        assert "in the evaluation of step 4" in run.wait(1).errors and not run.all("finished")

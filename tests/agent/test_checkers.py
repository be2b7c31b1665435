"""Spot checks neither stop a correct run nor lose a failure, and a failure names a checkpoint that is safe to use."""

import os
import shutil
import signal
import socket
from contextlib import ExitStack
from pathlib import Path

import psutil
import zmq

from tests.checkpoint.test_timelines import go_back, mark, save
from tests.support.checkpoint_runs import last, start, step_on
from tests.support.fault_trial import boss
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.checking.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.processes.fork_client import Child
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import Finding
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import encode
from unbroken.comm.spot_checks import Unchecked
from unbroken.device.arithmetic import Arithmetic
from unbroken.events import Failed, Started, describe_doubt
from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig


def finding(first: int, last: int) -> Failed:
    return Failed(0.0, f"{describe_doubt(first, last)}a host is wrong.", 1, (first, last))


def test_new_checkers_ignore_an_edit_of_the_job_and_leave_nothing_behind(tmp_path: Path) -> None:
    job, decoders = Path(shutil.copy(JOBS / "busy_data.py", tmp_path)), tmp_path / "decoders"
    decoders.touch()
    with Command("run", job, "--dir", tmp_path / "run", "--json", env={"DECODERS": str(decoders)}) as run:
        run.wait_for("step", lambda event: event["step"] > 20)
        job.write_text(job.read_text().replace("SCALE = 1.0", "SCALE = 0.5"))
        before = list(map(int, decoders.read_text().split()))
        eventually(lambda: len(decoders.read_text().split()) > len(before) + 1, "two more checkers")
        step_on(run, 20)
        eventually(lambda: not any(map(psutil.pid_exists, before)), "the earlier checkers' processes to end")
        assert not run.all("warning") and not run.all("failed")
        assert "loaded by ub-worker" in run.errors and "ub-checker" not in run.errors


def test_a_host_does_not_spin_on_a_process_that_has_closed_its_link_and_not_yet_exited() -> None:
    """On one-core hosts, the spinning starved the exiting checker and stalled steps for 20 s."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    poller, warnings = zmq.Poller(), list[str]()
    settings = Settings(JobFile("", (), Arithmetic()), "", 1, LayoutConfig(), 1 << 30, 5.0, Cadence(), "zeromq")
    with ours, theirs:
        child = Child(os.getpid(), ours)
        checkers = CheckDispatcher(lambda _: child, poller, settings, warnings.append)
        checkers.tend(0.0, [child], ())
        theirs.send(encode(Unchecked("its last message")))
        theirs.close()
        checkers.tend(0.0, [child], ())
        checkers.tend(0.0, [child], dict(poller.poll(0)))
        assert "its last message" in warnings[0] and not poller.poll(0)


def test_a_lost_checker_s_samples_go_to_the_next(tmp_path: Path) -> None:
    with Command(
        "run", JOBS / "lost_checker.py", "--dir", tmp_path / "run", "--json", *sets(folder=str(tmp_path))
    ) as run:
        run.wait_for("step")
        (tmp_path / "die").touch()
        assert "at step 1," in run.wait(1).errors


def test_a_user_who_may_not_raise_a_priority_loses_no_sample(tmp_path: Path) -> None:
    """The first checker never answers. At the last step its priority must rise, which takes a new process."""
    prefix = ["prlimit", "--nice=0", *(["setpriv", "--bounding-set=-sys_nice"] if os.geteuid() == 0 else [])]
    job = JOBS / "lost_checker.py", *sets(folder=str(tmp_path), starving=True)
    with Command("run", *job, "--dir", tmp_path / "run", "--json", prefix=prefix) as run:
        assert "at step 1," in run.wait(1).errors


def test_a_second_finding_soon_after_going_back_names_the_same_checkpoint(tmp_path: Path) -> None:
    def record(step: int, timeline: int) -> Failed:
        return in_doubt.record(store, Finding("a host is wrong.", step, step), step, 9000, timeline)

    save(store := open_store(str(tmp_path)), 0, 5000, 5100, 5140)
    assert record(5149, timeline=0).message.endswith("--from-save 5000.")
    go_back(store, Started(0, "", 5000, None, 9000, True, timeline=1, retracts_from=5050))
    save(store, 1, 5020, 5030)
    again = record(5032, timeline=1)
    assert again.in_doubt == (5001, 5033) and "steps 5001 to 5033" in again.message
    assert again.message.endswith("a host is wrong. Then resume with --timeline 2 --from-save 5000.")
    go_back(store, Started(0, "", 0, None, 9000, True, timeline=2, retracts_from=5001))
    save(store, 2, 20, 30)
    assert record(32, timeline=2).message.endswith("--from-save 0.")


def test_a_coordinator_that_missed_a_finding_does_not_carry_the_run_on(tmp_path: Path) -> None:
    """Simulates a coordinator that died between marking the store and telling anyone. Then `join` goes back."""
    directory = tmp_path / "run"
    with start(directory, "--save-every", 2, "--keep-saves", 1000) as run:
        safe = run.wait_for("saved")["step"]
        step_on(run)
        failure = mark(open_store(str(directory)), safe + 1, last(run, "step"))
        os.kill(boss(run.wait_for("layout")), signal.SIGKILL)
        (failed,) = run.wait(1).all("failed")
        assert (failed["message"], tuple(failed["in_doubt"])) == (failure.message, failure.in_doubt)
    with ExitStack() as stack:
        etcd = stack.enter_context(EtcdCluster(tmp_path / "etcd", 1))
        flags = ("--etcd", etcd.endpoints, "--stages", 2, "--from-save", safe)
        for host in [stack.enter_context(start(directory, *flags, command="join", steps=safe + 20)) for _ in range(2)]:
            assert host.wait().wait_for("finished")["step"] == safe + 20
    unbroken("verify", directory)

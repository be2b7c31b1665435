"""Stalls outside the calls into the user's code: between two calls, while a worker starts, and in a host's agent."""

import gc
import hashlib
import linecache
import os
import queue
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from tests.support.fault_trial import DEADLINE, JOB, Trial, boss, evicted_in_time, evictions, pids, settled
from tests.support.harness import PATIENCE, unbroken
from tests.support.servers import eventually
from unbroken.agent.processes.idle_load import IdleLoad
from unbroken.comm.timings import FIRST_CALL
from unbroken.numerics.names import BETWEEN_CALLS
from unbroken.worker.spot_checks import _Copy
from unbroken.worker.stall_timer import StallTimer

FOREVER = 3600
SPIN = "def work(timers, timer, over):\n timers.put(timer())\n while not over.is_set(): sha256(bytes(1 << 20))"


@contextmanager
def watched(work: Callable[..., None]) -> Iterator[StallTimer]:
    """A timer with a timeout of 10 s, of a thread that does this work."""
    timers, over = queue.SimpleQueue[StallTimer](), threading.Event()
    thread = threading.Thread(target=work, args=(timers, lambda: StallTimer(10), over))
    thread.start()
    try:
        yield timers.get(timeout=PATIENCE)
    finally:
        over.set()
        thread.join()


def first_overrun(timer: StallTimer, ticks: int, progress: Callable[[int], object] = lambda _: 0) -> int | None:
    """Each tick is a second on the timer's clock."""
    for now in range(ticks):
        time.sleep(0.002)
        if timer.overrun(now, progress(now)):
            return now
    return None


def spinning_in(module: str) -> Callable[..., None]:
    exec(SPIN, scope := {"__name__": module, "sha256": hashlib.sha256})
    return scope["work"]


def test_a_thread_that_is_blocked_has_stalled_unless_it_shows_progress() -> None:
    with watched(lambda timers, timer, over: (timers.put(timer()), over.wait())) as timer:
        assert first_overrun(timer, 30, progress=lambda now: now // 5) is None
        assert first_overrun(timer, 5000) is not None


def test_our_own_work_may_take_any_time_and_the_jobs_as_long_as_a_first_call() -> None:
    with watched(spinning_in("unbroken.numerics")) as timer:
        assert first_overrun(timer, 2 * 10 * FIRST_CALL) is None
    with watched(spinning_in("the_job")) as timer:
        assert (first_overrun(timer, 5000) or 0) > 0.9 * 10 * FIRST_CALL


def test_the_wait_for_a_copy_of_a_large_sample_is_no_stall() -> None:
    copy = _Copy(Future[Any](), (), 0)
    with watched(lambda timers, timer, _: (timers.put(timer()), copy.finished_file())) as timer:
        overrun = first_overrun(timer, 50)
        copy.file.set_result(None)
    assert overrun is None


@pytest.mark.parametrize("phase", ["waiting", "copying"])
def test_a_worker_that_stalls_between_calls_is_evicted_and_replaced(tmp_path: Path, phase: str) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 2) as trial:
        run = trial.run(2)
        settled(run, 2)
        hung = trial.arm(phase, "sleep", FOREVER).fired()
        assert BETWEEN_CALLS in evicted_in_time(run, hung.pid, hung.time)["reason"]
        settled(run, 2, without=[hung.pid])
        trial.finish(run)
        assert evictions(run).keys() == {hung.pid}


def test_a_stall_between_calls_on_every_worker_fails_the_job(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(1)
        settled(run, 1)
        trial.arm("collecting-stats", "sleep", FOREVER, again=True)
        assert BETWEEN_CALLS in run.wait(1).errors


def test_a_worker_that_trains_never_asks_for_the_length_of_the_data_set(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(1)
        settled(run, 1)
        trap, step = trial.arm("length", "sleep", FOREVER), run.all("step")[-1]["step"]
        run.wait_for("step", lambda event: event["step"] > step + 3)
        assert not trap.firings()


HANGING_JOB = """
import os, runpy, sys, time
from pathlib import Path

sys.path.insert(0, {folder!r})

def job(seed=0):
    if Path("/proc/self/comm").read_text().strip() == "ub-worker" and os.path.isdir({armed!r}):
        os.rmdir({armed!r})
        time.sleep(3600)
    return runpy.run_path({job!r})["job"](seed=seed)
"""


def test_a_worker_that_hangs_as_it_loads_the_job_is_replaced(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(
        HANGING_JOB.format(folder=str(JOB.parent), job=str(JOB), armed=str(armed := tmp_path / "armed"))
    )
    with Trial(tmp_path, deadline=1, job=job) as trial:
        run = trial.run(1)
        (victim,) = pids(settled(run, 1))
        armed.mkdir()
        os.kill(victim, signal.SIGKILL)
        run.wait_for("warning", lambda event: "has not loaded the job" in event["message"])
        settled(run, 1, without=[victim])
        assert not armed.exists()


@pytest.mark.parametrize("hang", ["time.sleep(3600)", "ctypes.PyDLL(None).sleep(3600)"], ids=["waits", "holds the GIL"])
def test_a_host_says_where_its_first_load_of_the_job_hangs_until_a_signal_ends_it(tmp_path: Path, hang: str) -> None:
    (job := tmp_path / "job.py").write_text(f"import ctypes, time\n{hang}\n")
    play = "from unbroken.agent.processes import fork_client as c; c._EXPLAIN_SECONDS = c._LONGEST_SILENCE = 0.1\n"
    play += "from unbroken.cli.main import main; main()"
    words = [sys.executable, "-c", play, "run", job, "--dir", tmp_path / "run", "--json"]
    with (errors := tmp_path / "errors").open("w") as file, subprocess.Popen(words, stderr=file) as host:
        try:
            said = f"is still loading {job}" if "ctypes" in hang else f"last seen in:\n  {job}:2 (<module>)"
            eventually(lambda: errors.read_text().count(said) > 1, "two explanations")
        finally:
            host.terminate()
        assert host.wait(PATIENCE) == 128 + signal.SIGTERM
    loader = int(errors.read_text().partition("process ")[2].split()[0])
    eventually(lambda: not Path(f"/proc/{loader}").exists(), "the end of the process that hangs")


def test_a_host_whose_first_load_of_the_job_stays_idle_exits(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text("import time\ntime.sleep(10**6)\n")
    errors = unbroken("run", job, "--dir", tmp_path / "run", "--json", "--load-timeout", 4, status=1).errors
    assert "longer --load-timeout" in errors and "Traceback" not in errors


def test_a_first_load_that_computes_has_no_limit() -> None:
    load, end = IdleLoad(os.getpid(), 1.0), time.process_time()
    for tick in range(40):
        end += 0.01
        while time.process_time() < end:
            pass
        assert not load.has_hung(tick / 10)


def test_nobody_waits_for_a_host_whose_main_process_is_frozen(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(1)
        before = settled(run, 1)
        host = trial.join(run.all("started")[0]["etcd"], 1)
        layout = settled(run, 2)
        assert boss(layout) == boss(before)
        (victim,) = pids(layout) - pids(before)
        since = len(run.events)
        host.process.send_signal(signal.SIGSTOP)
        try:
            assert "main process" in eventually(lambda: evictions(run).get(victim), "the eviction")["reason"]
            settled(run, 1)
        finally:
            host.process.send_signal(signal.SIGCONT)
        times = [event["time"] for event in run.events[since:] if event["event"] == "step"]
        assert max(later - earlier for earlier, later in pairwise(times)) < 2 * DEADLINE
        assert victim in pids(settled(run, 2))
        trial.finish(run, host)


def test_no_garbage_is_collected_while_the_timer_walks_another_thread_s_frames() -> None:
    timers, done, walkers = queue.SimpleQueue[StallTimer](), threading.Event(), list[str]()

    def train(depth: int) -> None:
        if depth:
            return train(depth - 1)
        timers.put(StallTimer(1.0))
        done.wait(PATIENCE)
        return None

    def collecting(*_: object) -> None:
        frame = sys._getframe(1)
        if re.search("_current_frames|f_back", linecache.getline(frame.f_code.co_filename, frame.f_lineno)):
            walkers.append(frame.f_code.co_name)

    threading.Thread(target=train, args=(50,), daemon=True).start()
    timer, thresholds = timers.get(timeout=PATIENCE), gc.get_threshold()
    gc.callbacks.append(collecting)
    gc.set_threshold(1)
    try:
        assert timer._is_in_job() and gc.get_threshold()[0] == 1
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(collecting)
        done.set()
    assert not walkers

"""What meets all replicas at once costs only time: a freeze, or a lack of threads or files.

CI runs a sample. `pytest tests/worker/every_freeze.py` tries every phase and length.
"""

import resource
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from tests.support.fault_trial import DEADLINE, Trial, pids, settled
from tests.support.harness import JOBS, Command
from tests.support.waiting import let_run

JOB = JOBS / "short_of_everything.py"
_FEW_FILES = 16
"""Far fewer than a worker has open. With none, `poll` would refuse its arguments."""


@contextmanager
def losing_nothing(folder: Path, workers: int = 2, steps: int = 200) -> Iterator[tuple[Trial, Command]]:
    with Trial(folder, "--max-stages", 1, "--save-every", 3, job=JOB, steps=steps) as trial:
        host = trial.run(workers)
        first = pids(settled(host, workers))
        yield trial, host
        assert pids(settled(host, workers)) == first and not host.all("restored"), host.story()
        trial.finish(host)


def _trains_and_saves(host: Command) -> None:
    host.wait_for("saved", since=len(host.events))
    host.wait_for("step", since=len(host.events))


def freeze_in(trial: Trial, host: Command, phase: str, deadlines: float, only_workers: bool = False) -> None:
    """The phase holds whoever reaches it, until all are frozen."""
    release = trial.directory.with_name(f"release {phase} {deadlines}")
    trial.arm(phase, "await a file", str(release), again=True).fired()
    workers = [psutil.Process(pid) for pid in pids(host.all("layout")[-1])]
    send: Callable[[int], object] = host.signal_all
    if only_workers:
        send = lambda number: [worker.send_signal(number) for worker in workers]  # noqa: E731
    send(signal.SIGSTOP)
    trial.disarm(phase)
    release.touch()
    time.sleep(deadlines * DEADLINE)
    send(signal.SIGCONT)
    _trains_and_saves(host)


def go_without(trial: Trial, host: Command, shortage: str, seconds: float) -> None:
    flag = Path(trial.environment["TRAPS"], shortage)
    workers = [psutil.Process(pid) for pid in pids(host.all("layout")[-1])]
    limits = workers[0].rlimit(resource.RLIMIT_NOFILE)
    flag.touch()
    if shortage == "no files":
        for worker in workers:
            worker.rlimit(resource.RLIMIT_NOFILE, (_FEW_FILES, limits[1]))
    if shortage == "no threads":
        _trains_and_saves(host)
    let_run(seconds)
    flag.unlink()
    for worker in workers:
        worker.rlimit(resource.RLIMIT_NOFILE, limits)
    _trains_and_saves(host)


def test_a_freeze_in_a_copy_and_each_shortage_cost_no_worker_and_no_step(tmp_path: Path) -> None:
    with losing_nothing(tmp_path) as (trial, host):
        freeze_in(trial, host, "writing-a-copy", 0.6)
        for shortage in ("no threads", "threads raise", "no files"):
            go_without(trial, host, shortage, 2.0)

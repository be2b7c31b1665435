"""Starts and measures processes on this machine, and names the processor and the commit for the results."""

import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import psutil

from harness.settings import ROOT

UNBROKEN = (sys.executable, "-m", "unbroken")
BUSY_LOOP = (sys.executable, "-c", "while True: pass")

# The ideal and the peers get the thread and allocator settings of Unbroken's workers, as its fork server sets them.
# With its defaults, malloc returns memory after each backward pass, and the next forward pass faults it in again.
# Only the threshold for mappings is higher: a baseline has no memory limit, so it may keep its largest blocks too.
TUNING = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": str(2 << 30),
    "MALLOC_MMAP_THRESHOLD_": str(1 << 30),
    "MALLOC_ARENA_MAX": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}


def choose_gemm(choice: str | None) -> None:
    """Selects the GEMM kernel of every process started from now on: Unbroken, the ideal and the peers."""
    if choice:
        os.environ["UNBROKEN_PRODUCTS"] = choice


def chosen_gemm() -> str:
    """Returns `own` or `stock`: the GEMM that a baseline process really gets on this machine."""
    code = "from harness import plain; plain.own_gemm.install(); print(plain.gemm())"
    argv = [sys.executable, "-c", code]
    return subprocess.check_output(argv, env=environment(TUNING), cwd=ROOT / "benchmarks", text=True).strip()


def environment(variables: Mapping[str, str]) -> dict[str, str]:
    path = os.pathsep.join(filter(None, [str(ROOT / "src"), os.environ.get("PYTHONPATH")]))
    return {**os.environ, "PYTHONPATH": path, **variables}


@contextmanager
def started(
    argv: Sequence[str],
    cores: Sequence[int],
    variables: Mapping[str, str],
    errors: IO[str] | None = None,
) -> Iterator[subprocess.Popen[str]]:
    """Starts a process on `cores`, with pipes for stdin and stdout. Leaving the block kills it and its descendants."""
    process = subprocess.Popen(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *argv],
        env=environment(variables),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=errors,
        text=True,
    )
    with process:
        try:
            yield process
        finally:
            if process.poll() is None:
                signal_tree(process.pid, signal.SIGKILL)


def free_ports(count: int) -> list[int]:
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports


def log_file(name: str) -> IO[str]:
    """Creates an empty file in build/logs, opened for appending so that many processes can share it."""
    path = ROOT / "build" / "logs" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("")
    return path.open("a")


def process_tree(pid: int) -> list[psutil.Process]:
    """A process and all its descendants. A process group would miss torchrun's workers, which start their own."""
    with suppress(psutil.NoSuchProcess):
        head = psutil.Process(pid)
        return [head, *head.children(recursive=True)]
    return []


def signal_tree(pid: int, number: int) -> None:
    for member in process_tree(pid):
        with suppress(psutil.NoSuchProcess):
            member.send_signal(number)


def pin(pid: int, core: int) -> None:
    """Pins every thread of a process to one core. Threads that start later inherit the affinity."""
    with suppress(psutil.NoSuchProcess, ProcessLookupError):
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, {core})


def peak_memory(pid: int) -> int:
    """A process's peak resident memory in bytes, shared libraries included. 0 if the process has exited."""
    with suppress(OSError):
        return int(_field(Path(f"/proc/{pid}/status"), "VmHWM", "0").split()[0]) << 10
    return 0


class NamedProcess(NamedTuple):
    pid: int
    name: str


def processor_seconds(pid: int) -> dict[NamedProcess, float]:
    """The processor time so far of a process and of each of its descendants."""
    seconds = {}
    for process in process_tree(pid):
        with suppress(psutil.NoSuchProcess):
            seconds[NamedProcess(process.pid, process.name())] = sum(process.cpu_times()[:2])
    return seconds


def open_sockets(pid: int) -> int:
    """Counts a process's sockets. A worker opens two for each worker that it talks to, one in each direction."""
    return sum(os.readlink(path).startswith("socket") for path in Path(f"/proc/{pid}/fd").iterdir())


def processor() -> str:
    return _field(Path("/proc/cpuinfo"), "model name", "unknown")


def commit(tree: Path = ROOT) -> str:
    """A source tree's commit hash: from git, or else from benchmarks/COMMIT, which `git archive` fills in."""
    if (tree / ".git").exists():
        argv = ["git", "-C", str(tree), "describe", "--always", "--dirty", "--exclude", "*"]
        return subprocess.run(argv, capture_output=True, text=True, check=False).stdout.strip() or "unknown"
    stamp = tree / "benchmarks" / "COMMIT"
    text = stamp.read_text().strip() if stamp.exists() else ""
    return text if text.isalnum() else "unknown"


def _field(path: Path, name: str, default: str) -> str:
    lines = path.read_text().splitlines()
    return next((line.partition(":")[2].strip() for line in lines if line.startswith(name)), default)

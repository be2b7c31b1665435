"""How a benchmark starts processes on this machine, and how it names the machine and the code in its results."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import psutil
from settings import ROOT

UNBROKEN = (sys.executable, "-m", "unbroken")

# The ideal and the peers get the thread and allocator settings of Unbroken's workers (unbroken/host/forker.py).
# With its defaults, malloc returns memory after each backward pass, and the next forward pass faults it in again.
TUNING = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": str(2 << 30),
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_ARENA_MAX": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}


def choose_gemm(choice: str | None) -> None:
    """For every process that we start from now on: Unbroken, the ideal and the peers all read this variable."""
    if choice:
        os.environ["UNBROKEN_PRODUCTS"] = choice


def chosen_gemm() -> str:
    """`own` or `stock`: what a baseline really gets on this machine, found by asking one."""
    code = "import plain; plain.products.install(); print(plain.gemm())"
    words = [sys.executable, "-c", code]
    return subprocess.check_output(words, env=environment(TUNING), cwd=ROOT / "benchmarks", text=True).strip()


def environment(variables: Mapping[str, str]) -> dict[str, str]:
    path = os.pathsep.join(filter(None, [str(ROOT / "src"), os.environ.get("PYTHONPATH")]))
    return {**os.environ, "PYTHONPATH": path, **variables}


@contextmanager
def started(
    words: Sequence[str],
    cores: Sequence[int],
    variables: Mapping[str, str],
    errors: IO[str] | None = None,
) -> Iterator[subprocess.Popen[str]]:
    """A process on those cores, with pipes to and from it. Leaving the block kills it and all that it started."""
    process = subprocess.Popen(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *words],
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
                signal_family(process.pid, signal.SIGKILL)


def log_file(name: str) -> IO[str]:
    """Empty, and open for appending, so that many processes can share it."""
    path = ROOT / "build" / "logs" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("")
    return path.open("a")


def family(pid: int) -> list[psutil.Process]:
    """A process and all its descendants. A process group will not do, since torchrun's workers leave theirs."""
    with suppress(psutil.NoSuchProcess):
        head = psutil.Process(pid)
        return [head, *head.children(recursive=True)]
    return []


def signal_family(pid: int, number: int) -> None:
    for member in family(pid):
        with suppress(psutil.NoSuchProcess):
            member.send_signal(number)


def pin(pid: int, core: int) -> None:
    """Every thread of the process. Threads that it starts later inherit the core."""
    with suppress(psutil.NoSuchProcess, ProcessLookupError):
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, {core})


def peak_memory(pid: int) -> int:
    """The most bytes that it ever had resident, shared libraries included. 0 if it is gone."""
    with suppress(OSError):
        return int(_field(Path(f"/proc/{pid}/status"), "VmHWM", "0").split()[0]) << 10
    return 0


def open_sockets(pid: int) -> int:
    """A peer takes two, one each way."""
    return sum(os.readlink(path).startswith("socket") for path in Path(f"/proc/{pid}/fd").iterdir())


def processor() -> str:
    return _field(Path("/proc/cpuinfo"), "model name", "unknown")


def commit(tree: Path = ROOT) -> str:
    """From git, or else from the file in which `git archive` writes it."""
    if (tree / ".git").exists():
        words = ["git", "-C", str(tree), "describe", "--always", "--dirty", "--exclude", "*"]
        return subprocess.run(words, capture_output=True, text=True, check=False).stdout.strip() or "unknown"
    stamp = tree / "benchmarks" / "COMMIT"
    text = stamp.read_text().strip() if stamp.exists() else ""
    return text if text.isalnum() else "unknown"


def _field(path: Path, name: str, default: str) -> str:
    lines = path.read_text().splitlines()
    return next((line.partition(":")[2].strip() for line in lines if line.startswith(name)), default)

"""Logs this host's processor time by process, and its traffic, as running totals. harness/breakdown reads them."""

import json
import os
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

_PERIOD = 2.0
_KERNEL_THREAD = 0x200000
_PYTHON_PROGRAMS = {"fork_server": "fork-server", "\0join\0": "agent", "torchrun_worker": "peer", "plain.py": "plain"}
"""Words of the command line, and what to call the process. Unbroken's other processes name themselves."""


@contextmanager
def sampling(path: Path, address: str) -> Iterator[None]:
    """Samples on a thread. The traffic is that of the interface that has `address`."""
    interfaces = psutil.net_if_addrs().items()
    interface = next((name for name, own in interfaces if address in (one.address for one in own)), "lo")
    stop = threading.Event()
    thread = threading.Thread(target=_sample, args=(path, interface, stop))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def _sample(path: Path, interface: str, stop: threading.Event) -> None:
    totals, before = Counter[str](), _threads()
    with path.open("a", buffering=1) as file:
        while not stop.wait(_PERIOD):
            threads = _threads()
            for thread, (name, nanoseconds) in threads.items():
                totals[name] += max(nanoseconds - before.get(thread, ("", 0))[1], 0)
            before = threads
            link = psutil.net_io_counters(pernic=True)[interface]
            line = {
                "t": round(time.time(), 2),
                "cpu": [round(1000 * seconds) for seconds in psutil.cpu_times()[:8]],
                "by": {name: nanoseconds // 10**6 for name, nanoseconds in totals.items()},
                "net": [link.bytes_recv // 1000, link.packets_recv, link.bytes_sent // 1000, link.packets_sent],
            }
            print(json.dumps(line, separators=(",", ":")), file=file)


def _threads() -> dict[str, tuple[str, int]]:
    """For every thread of this host, what it counts as, and the nanoseconds for which it has run."""
    threads = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError):  # The process has just exited.
            name = _name(pid)
            for thread in [pid] if name == "kernel" else os.listdir(f"/proc/{pid}/task"):
                label = f"{name}/rest" if name == "ub-worker" and thread != pid else name
                threads[thread] = label, int(_read(f"/proc/{pid}/task/{thread}/schedstat").split()[0])
    return threads


def _name(pid: str) -> str:
    name, _, rest = _read(f"/proc/{pid}/stat").partition("(")[2].rpartition(")")
    if int(rest.split()[6]) & _KERNEL_THREAD:
        return "kernel"
    if int(pid) == os.getpid():
        return "harness"
    words = _read(f"/proc/{pid}/cmdline") if name.startswith("python") else ""
    return next((label for mark, label in _PYTHON_PROGRAMS.items() if mark in words), name)


def _read(path: str) -> str:
    """Several times cheaper than `open`, which matters on a host with one core."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1 << 14).decode(errors="replace")
    finally:
        os.close(descriptor)

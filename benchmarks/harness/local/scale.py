"""`storm.py scale`: 1,000 real workers with a tiny model on one machine, under faults. It needs root and 40 GiB.

This is one `unbroken chaos`, which ends with `verify` against the reference. From outside, this module measures what
must not grow with the world size: the coordinator's processor time and traffic, and a worker's connections.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from argparse import ArgumentParser, Namespace
from bisect import bisect
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import NamedTuple

import psutil

from harness.local.capping import Cap
from harness.machine import UNBROKEN, commit, environment, open_sockets, pin, process_tree, processor
from harness.settings import ROOT
from harness.timing import Event
from unbroken.comm.messages import term_of

_JOB = ROOT / "benchmarks" / "jobs" / "tiny.py"
_KINDS = "crash,freeze,cut,coordinator,slow,eighth"
"""Injected in turn, since a short random storm seldom draws `coordinator` and `eighth`, which matter most here."""
_RECORDED_FLAGS = ("workers", "per_host", "deadline", "steps", "faults", "kinds", "calm", "gap", "cap")


class Cost(NamedTuple):
    """The coordinator's processor time, and the network traffic of its host."""

    seconds: float
    megabytes: float
    packets: float
    waiting: float
    """Seconds for which the coordinator's main thread was runnable but had no core."""


class Monitor:
    """Samples the coordinator's costs, the workers' sockets and the machine's memory, in background threads."""

    def __init__(self, chaos: int) -> None:
        self.coordinator = 0
        self.samples: list[tuple[float, int, Cost]] = []
        self.connections = self.memory = 0
        self._chaos = chaos
        threading.Thread(target=self._watch_coordinator, daemon=True).start()
        threading.Thread(target=self._watch_workers, daemon=True).start()

    def spent(self, start: float, end: float) -> Cost | None:
        """The coordinator's cost between two Unix times, or None if the coordinator changed in between."""
        first, last = (self.samples[max(bisect(self.samples, (t,)) - 1, 0)] for t in (start, end))
        same = first[1] == last[1] and first[0] <= start
        return Cost(*(b - a for a, b in zip(first[2], last[2], strict=True))) if same else None

    def _watch_coordinator(self) -> None:
        while True:
            with suppress(psutil.Error, OSError):
                pid = self.coordinator
                seconds, interfaces = sum(psutil.Process(pid).cpu_times()[:2]), Path(f"/proc/{pid}/net/dev").read_text()
                counts = [int(word) for word in interfaces.splitlines()[-1].partition(":")[2].split()]
                waiting = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
                cost = Cost(seconds, (counts[0] + counts[8]) / 1e6, counts[1] + counts[9], waiting)
                self.samples.append((time.time(), pid, cost))
            time.sleep(0.05)

    def _watch_workers(self) -> None:
        free = psutil.virtual_memory().available
        while True:
            time.sleep(10)
            self.memory = max(self.memory, free - psutil.virtual_memory().available)
            for process in process_tree(self._chaos)[::7]:
                with suppress(psutil.Error, OSError):
                    if process.name() == "ub-worker":
                        self.connections = max(self.connections, open_sockets(process.pid))


def train(flags: Namespace, scratch: Path) -> Event:
    argv = [*UNBROKEN, "chaos", str(_JOB), f"--set=steps={flags.steps}", "--json", "--stages=8"]
    argv += [f"--workers={flags.workers}", f"--per-host={flags.per_host}", f"--deadline={flags.deadline}"]
    argv += [f"--dir={scratch / 'run'}", f"--faults={_write_faults(flags, scratch)}", "--memory=1GiB", *flags.flag]
    events, (*shared, spare) = [], sorted(os.sched_getaffinity(0))
    variables = {"GLIBC_TUNABLES": "", "TMPDIR": str(scratch)}  # So many workers do not fit with huge pages.
    argv = ["taskset", "--cpu-list", ",".join(map(str, shared)), *argv]
    with subprocess.Popen(argv, env=environment(variables), stdout=subprocess.PIPE) as chaos:
        monitor, began = Monitor(chaos.pid), time.time()
        cap = Cap(chaos.pid, flags.cap) if flags.cap else None
        for line in chaos.stdout:
            events.append(event := json.loads(line))
            if event["event"] == "layout":
                monitor.coordinator = event["coordinator"]["pid"]
                pin(monitor.coordinator, spare)  # Its own core stands in for a coordinator-only host.
            if event["event"] == "started":
                pin(next(p.pid for p in psutil.Process(chaos.pid).children() if p.name() == "etcd"), spare)
            print(f"{event['time'] - began:7.1f}  {_describe(event)}", file=sys.stderr, flush=True)
    if not events or events[-1]["event"] != "verdict":
        sys.exit("`unbroken chaos` ended without its report.")
    sockets = {"coordinator_sockets": cap.most_sockets} if cap else {}
    return _figures(events, monitor, began, 6 * flags.deadline) | sockets


def _write_faults(flags: Namespace, scratch: Path) -> Path:
    kinds = (flags.kinds.split(",") * flags.faults)[: flags.faults]
    times = (flags.calm + number * flags.gap for number in range(flags.faults))
    faults = [{"at": at, "kind": kind} for at, kind in zip(times, kinds, strict=True)]
    (path := scratch / "faults.jsonl").write_text("".join(f"{json.dumps(fault)}\n" for fault in faults))
    return path


def _describe(event: Event) -> str:
    shown = {key: len(value) if isinstance(value, list) else value for key, value in event.items() if key != "time"}
    return " ".join(f"{key}={value}" for key, value in shown.items())[:200]


def _figures(events: Sequence[Event], monitor: Monitor, began: float, patience: float) -> Event:
    """An evicted worker counts as healthy unless a fault hit its host in the `patience` seconds before."""

    def of(kind: str) -> list[Event]:
        return [event for event in events if event["event"] == kind]

    report, steps, changes = events[-1], of("step"), [event["time"] for event in (*of("layout"), *of("fault"))]
    calm, changed = [], []
    for a, b in pairwise(event["time"] for event in steps):
        if cost := monitor.spent(a, b):
            (changed if any(a < then <= b for then in changes) else calm).append((b - a, *cost))
    hits = [(f"host{host}-", fault["time"]) for fault in of("fault") for host in fault["hosts"]]

    def healthy(eviction: Event) -> bool:
        return not any(eviction["worker"].startswith(h) and 0 < eviction["time"] - t < patience for h, t in hits)

    return {
        "passed": report["passed"],
        "violations": [text for finding in report["findings"] for text in finding["violations"]][:5],
        "evidence": [finding["evidence"] for finding in report["findings"]],
        "struck": report["faults"],
        "first_step": round(steps[0]["time"] - began, 1),
        "first_term": term_of(of("layout")[0]["generation"]),
        "layouts": [len(event["workers"]) for event in of("layout")],
        "evicted": Counter(event["reason"].split()[0] for event in of("evicted")),
        "healthy_evicted": sum(map(healthy, of("evicted"))),
        "calm_step": _medians(calm),
        "step_with_a_change": _medians(changed),
        "lost": [[loss["kind"], round(loss["seconds"], 1)] for loss in report["losses"]],
        "most_sockets": monitor.connections,
        "memory_gib": round(monitor.memory / 2**30, 1),
    }


def _medians(steps: Sequence[tuple[float, ...]]) -> Event:
    names = ("wall", *(f"coordinator_{name}" for name in Cost._fields))
    return {"steps": len(steps)} | {
        n: round(median(v), 2) for n, v in zip(names, zip(*steps, strict=True), strict=False)
    }


def add_flags(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--workers", type=int, default=1000)
    add("--per-host", type=int, default=8)
    add("--deadline", type=float, default=5.0)
    add("--steps", type=int, default=50)
    add("--faults", type=int, default=12, help="how many faults to inject")
    add("--kinds", default=_KINDS, help="the kinds of fault, which are injected in turn")
    add("--calm", type=float, default=30.0, help="seconds from step 1 to the first fault")
    add("--gap", type=float, default=15.0, help="seconds between faults")
    add("--cap", type=float, help="the share of a core that each coordinator gets, such as 0.07")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="an extra flag for `unbroken chaos`")
    add("--out", type=Path, help="also append the result to this file")


def main(flags: Namespace) -> int:
    given = {name: getattr(flags, name) for name in _RECORDED_FLAGS}
    head = given | {"commit": commit(), "processor": processor(), "cores": len(os.sched_getaffinity(0))}
    with tempfile.TemporaryDirectory(prefix="unbroken-scale-") as scratch:
        result = head | train(flags, Path(scratch))
    print(line := json.dumps(result))
    if flags.out:
        with flags.out.open("a") as file:
            print(line, file=file)
    return int(not result["passed"] or result["healthy_evicted"] > 0)

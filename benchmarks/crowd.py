"""`make crowd`: a thousand real workers on one machine, with a tiny model, through a storm. Needs root.

python benchmarks/crowd.py --workers 1000 --per-host 8 --out benchmarks/results/crowd.jsonl

It is one `unbroken chaos`, which ends with `verify` against the reference. From outside, this measures what must not
grow with the pool: the coordinator's processor time and traffic, and a worker's connections.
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
from typing import Any, NamedTuple

import psutil
from machine import UNBROKEN, commit, environment, family, open_sockets, pin, processor
from settings import ROOT

Line = dict[str, Any]

_JOB = ROOT / "benchmarks" / "jobs" / "tiny.py"
_KINDS = "crash,freeze,cut,coordinator,slow,eighth"
"""In turn, since a short random storm seldom draws the two that matter most here."""


class Cost(NamedTuple):
    """Of the coordinator. The traffic is its host's."""

    seconds: float
    megabytes: float
    packets: float
    waiting: float
    """Seconds for which its main thread was ready, and had no core."""


class Onlooker:
    def __init__(self, chaos: int) -> None:
        self.coordinator = 0
        self.samples: list[tuple[float, int, Cost]] = []
        self.connections = self.memory = 0
        self._chaos = chaos
        threading.Thread(target=self._watch_coordinator, daemon=True).start()
        threading.Thread(target=self._watch_workers, daemon=True).start()

    def spent(self, start: float, end: float) -> Cost | None:
        """None unless one coordinator was in office throughout."""
        first, last = (self.samples[max(bisect(self.samples, (t,)) - 1, 0)] for t in (start, end))
        same = first[1] == last[1] and first[0] <= start
        return Cost(*(b - a for a, b in zip(first[2], last[2], strict=True))) if same else None

    def _watch_coordinator(self) -> None:
        while True:
            with suppress(psutil.Error, OSError):
                pid = self.coordinator
                seconds, card = sum(psutil.Process(pid).cpu_times()[:2]), Path(f"/proc/{pid}/net/dev").read_text()
                counts = [int(word) for word in card.splitlines()[-1].partition(":")[2].split()]
                waiting = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
                cost = Cost(seconds, (counts[0] + counts[8]) / 1e6, counts[1] + counts[9], waiting)
                self.samples.append((time.time(), pid, cost))
            time.sleep(0.05)

    def _watch_workers(self) -> None:
        free = psutil.virtual_memory().available
        while True:
            time.sleep(10)
            self.memory = max(self.memory, free - psutil.virtual_memory().available)
            for process in family(self._chaos)[::7]:
                with suppress(psutil.Error, OSError):
                    if process.name() == "ub-worker":
                        self.connections = max(self.connections, open_sockets(process.pid))


def train(flags: Namespace, scratch: Path) -> Line:
    words = [*UNBROKEN, "chaos", str(_JOB), f"--set=steps={flags.steps}", "--json", "--stages=8"]
    words += [f"--workers={flags.workers}", f"--per-host={flags.per_host}", f"--deadline={flags.deadline}"]
    words += [f"--dir={scratch / 'run'}", f"--faults={_write_faults(flags, scratch)}", "--memory=1GiB", *flags.flag]
    heard, (*shared, spare) = [], sorted(os.sched_getaffinity(0))
    variables = {"GLIBC_TUNABLES": "", "TMPDIR": str(scratch)}  # Huge pages would not fit so many.
    words = ["taskset", "--cpu-list", ",".join(map(str, shared)), *words]
    with subprocess.Popen(words, env=environment(variables), stdout=subprocess.PIPE) as chaos:
        onlooker, began = Onlooker(chaos.pid), time.time()
        for line in chaos.stdout:
            heard.append(event := json.loads(line))
            if event["event"] == "layout":
                onlooker.coordinator = event["coordinator"]["pid"]
                pin(onlooker.coordinator, spare)  # As on a host of its own, and not behind a hundred workers.
            if event["event"] == "started":
                pin(next(p.pid for p in psutil.Process(chaos.pid).children() if p.name() == "etcd"), spare)
            print(f"{event['time'] - began:7.1f}  {_describe(event)}", file=sys.stderr, flush=True)
    if not heard or heard[-1]["event"] != "verdict":
        sys.exit("The run ended without a verdict.")
    return _figures(heard, onlooker, began, 6 * flags.deadline)


def _write_faults(flags: Namespace, scratch: Path) -> Path:
    kinds = (flags.kinds.split(",") * flags.faults)[: flags.faults]
    times = (flags.calm + number * flags.gap for number in range(flags.faults))
    faults = [{"at": at, "kind": kind} for at, kind in zip(times, kinds, strict=True)]
    (path := scratch / "faults.jsonl").write_text("".join(f"{json.dumps(fault)}\n" for fault in faults))
    return path


def _describe(event: Line) -> str:
    shown = {key: len(value) if isinstance(value, list) else value for key, value in event.items() if key != "time"}
    return " ".join(f"{key}={value}" for key, value in shown.items())[:200]


def _figures(heard: Sequence[Line], onlooker: Onlooker, began: float, patience: float) -> Line:
    """An eviction more than `patience` after a fault is not put down to it."""

    def of(kind: str) -> list[Line]:
        return [event for event in heard if event["event"] == kind]

    verdict, steps, changes = heard[-1], of("step"), [event["time"] for event in (*of("layout"), *of("fault"))]
    calm, changed = [], []
    for a, b in pairwise(event["time"] for event in steps):
        if cost := onlooker.spent(a, b):
            (changed if any(a < then <= b for then in changes) else calm).append((b - a, *cost))
    struck = [(f"host{host}-", fault["time"]) for fault in of("fault") for host in fault["hosts"]]

    def healthy(eviction: Line) -> bool:
        return not any(eviction["worker"].startswith(h) and 0 < eviction["time"] - t < patience for h, t in struck)

    return {
        "passed": verdict["passed"],
        "violations": [text for finding in verdict["findings"] for text in finding["violations"]][:5],
        "evidence": [finding["evidence"] for finding in verdict["findings"]],
        "struck": verdict["faults"],
        "first_step": round(steps[0]["time"] - began, 1),
        "layouts": [len(event["workers"]) for event in of("layout")],
        "evicted": Counter(event["reason"].split()[0] for event in of("evicted")),
        "healthy_evicted": sum(map(healthy, of("evicted"))),
        "calm_step": _medians(calm),
        "step_with_a_change": _medians(changed),
        "lost": [[loss["kind"], round(loss["seconds"], 1)] for loss in verdict["losses"]],
        "most_sockets": onlooker.connections,
        "memory_gib": round(onlooker.memory / 2**30, 1),
    }


def _medians(steps: Sequence[tuple[float, ...]]) -> Line:
    names = ("wall", *(f"coordinator_{name}" for name in Cost._fields))
    return {"steps": len(steps)} | {
        n: round(median(v), 2) for n, v in zip(names, zip(*steps, strict=True), strict=False)
    }


def main() -> int:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--workers", type=int, default=1000)
    add("--per-host", type=int, default=8)
    add("--deadline", type=float, default=5.0)
    add("--steps", type=int, default=50)
    add("--faults", type=int, default=12, help="how many")
    add("--kinds", default=_KINDS, help="of the faults, in turn")
    add("--calm", type=float, default=30.0, help="seconds from step 1 to the first fault")
    add("--gap", type=float, default=15.0, help="seconds between faults")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="of `unbroken chaos`")
    add("--out", type=Path, help="also append the result to this file")
    flags = parser.parse_args()
    given = {name: value for name, value in vars(flags).items() if name not in ("out", "flag")}
    head = given | {"commit": commit(), "processor": processor(), "cores": len(os.sched_getaffinity(0))}
    with tempfile.TemporaryDirectory(prefix="unbroken-crowd-") as scratch:
        result = head | train(flags, Path(scratch))
    print(line := json.dumps(result))
    if flags.out:
        with flags.out.open("a") as file:
            print(line, file=file)
    return int(not result["passed"])


if __name__ == "__main__":
    sys.exit(main())

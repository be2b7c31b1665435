"""Measures what a repair, a join and a restore cost a real run with a large state, beside a plain copy of that state.

python benchmarks/large_state.py 2GiB        # two replicas of 2 GiB each; needs 20 GB of memory
python benchmarks/large_state.py 2GiB-tight  # with no memory to spare for a learner's snapshot
python benchmarks/large_state.py llama-12

It measures the version of Unbroken that is installed for this Python, so it can time an older one too.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy

from checkpoints import UNBROKEN, seconds_of, start

_WIDE = "blocks=8 width=1152 batch=4 micro_batch=1 longest=32"
SETTINGS = {
    "2GiB": (_WIDE, 2, "--max-stages 1 --memory 20GiB"),
    "2GiB-tight": (_WIDE, 2, "--max-stages 1 --memory 7GiB"),
    "llama-12": ("blocks=8 width=512", 12, "--stages 4"),
}
Event = dict[str, Any]


def measure(name: str, run: Path) -> None:
    settings, workers, flags = SETTINGS[name]
    events: list[Event] = []

    def until(kind: str, count: int = 1) -> Event:
        assert host.stdout
        while count:
            events.append(json.loads(host.stdout.readline()))
            count -= events[-1]["event"] == kind
        return events[-1]

    def last(kind: str) -> Event:
        return next(event for event in reversed(events) if event["event"] == kind)

    def steps_since(moment: float) -> str:
        times = [event["time"] for event in events if event["event"] == "step"]
        return " ".join(f"{end - begin:.1f}" for begin, end in pairwise(times) if end > moment)

    def kill(pids: list[int]) -> float:
        time.sleep(usual / 2)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, number)
        return time.time()

    with start(run, settings, f"--workers {workers} --save-every 1h {flags}") as host:
        try:
            until("step", 5)
            usual = statistics.median(map(float, steps_since(0).split()[-3:]))
            print(f"a step: {usual:.2f} s")

            killed_at = kill([last("layout")["workers"][0]["pid"]])
            laid_out = until("layout")["time"] - killed_at
            until("step")
            print(f"repair: a layout after {laid_out:.2f} s, and the step took {steps_since(killed_at)} s", flush=True)
            repaired_at = last("step")["time"]
            while len(last("layout")["workers"]) < workers:
                until("layout")
            back, stall = last("layout")["time"] - killed_at, last("layout")["time"] - last("step")["time"]
            until("step", 2)
            steps = steps_since(repaired_at)
            print(f"join: back after {back:.1f} s, with a stall of {stall:.2f} s, in steps of {steps} s", flush=True)

            subprocess.run([*UNBROKEN, "save", str(run)], stdout=subprocess.DEVNULL, check=True)
            until("saved")
            until("step")
            killed_at = kill([worker["pid"] for worker in last("layout")["workers"] if 1 in worker["layers"]])
            restored, stepped = until("restored")["time"] - killed_at, until("step")["time"] - killed_at
            print(f"restore: loaded after {restored:.1f} s, and the first step ended after {stepped:.1f} s")
        finally:
            host.kill()
    size = sum(path.stat().st_size for path in min(run.glob("saves/step-*")).rglob("*.safetensors"))
    source = numpy.ones(size, numpy.uint8)
    print(f"copying all {size / 2**30:.2f} GiB into new memory: {seconds_of(source.copy):.2f} s")


if __name__ == "__main__":
    os.environ["UNBROKEN_TOKEN"] = os.urandom(16).hex()
    with tempfile.TemporaryDirectory() as temporary:
        measure(sys.argv[1], Path(temporary, "run"))

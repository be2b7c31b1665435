"""Times jobs/large_llama.py on this host's GPU, and checks that every eager run has the bits of `reference`.

| run | what it is |
|---|---|
| reference, plain | `unbroken reference`, and a plain loop whose losses it must follow |
| one | one worker, with a checkpoint |
| four | four workers in two stages, through a kill, its successor's join, a freeze that ends, a stop and a resume |
| compiled, fastest | one compiled worker with 32 micro-batches a step, and the fastest plain loop |

Each run is ended after its last step, since the time of a final checkpoint would say more of the disk than of the GPU.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
JOB = HERE / "jobs" / "large_llama.py"
RUNS = "reference", "plain", "one", "four", "compiled", "fastest"
UNTIMED = "reference", "plain"
"""They may run beside other work."""
COMPILED = "compiled", "fastest"
SAVE_EVERY, LARGER_BATCH = 9, 4
FROZEN_SECONDS = 7.0
LOSS_TOLERANCE = 2**-7
"""The relative distance between two bfloat16 numbers."""
Event = dict[str, Any]


class Ended(Exception):
    """A process ended, or used up its time, before the event that was awaited."""


class Run:
    """The processes of one run, one after another. Their events and errors go to files named after the run."""

    def __init__(self, log: Path, directory: str, settings: list[str], seconds: float) -> None:
        self.workers: list[int] = []
        self._log, self._directory, self._settings = log, directory, settings
        self._deadline = time.time() + seconds
        log.write_text("")

    def unbroken(self, *words: str) -> AbstractContextManager[None]:
        return self._process("-m", "unbroken", *words, "--device=cuda", f"--dir={self._directory}", "--json")

    def plain_loop(self, *words: str) -> AbstractContextManager[None]:
        return self._process(str(HERE / "gpu_plain_loop.py"), *words)

    @contextmanager
    def _process(self, *words: str) -> Iterator[None]:
        command = [sys.executable, *words, str(JOB), *self._settings]
        self._began = time.time()
        with self._log.with_suffix(".err").open("a") as errors:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, start_new_session=True)
        limit = threading.Timer(self._deadline - time.time(), send, (-self.process.pid, signal.SIGKILL))
        with self.process:
            limit.start()
            try:
                yield
            finally:
                limit.cancel()
                send(-self.process.pid, signal.SIGKILL)

    def until(self, kind: str, where: Callable[[Event], bool] = lambda _: True) -> Event:
        for event in map(json.loads, self.process.stdout):
            event["after"] = event["time"] - self._began
            with self._log.open("a") as log:
                print(json.dumps(event), file=log)
            if event["event"] == "layout":
                self.workers = [worker["pid"] for worker in event["workers"]]
            if event["event"] != "step":
                details = event.get("message") or event.get("reason") or event.get("step") or len(self.workers)
                print(f"  {event['after']:.1f} s: {event['event']} {details}", flush=True)
            if event["event"] == kind and where(event):
                return event
        raise Ended(f"it ended without a `{kind}` event")

    def steps(self, count: int) -> None:
        for _ in range(count):
            self.until("step")

    def until_workers(self, count: int) -> None:
        self.until("layout", lambda layout: len(layout["workers"]) == count)


def send(pid: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def through_faults(run: Run) -> None:
    words = "run", "--workers=4", "--stages=2", "--max-stages=2", "--save-every=1000"
    with run.unbroken(*words):
        run.steps(6)
        send(run.workers[-1], signal.SIGKILL)
        run.until_workers(3)
        run.until_workers(4)
        run.steps(1)
        send(frozen := run.workers[0], signal.SIGSTOP)
        threading.Timer(FROZEN_SECONDS, send, (frozen, signal.SIGCONT)).start()
        run.until_workers(3)
        run.until_workers(4)
        run.steps(1)
        run.process.terminate()
        saved = run.until("saved")["step"]
        run.process.wait()
    with run.unbroken(*words):
        run.until("restored", lambda restored: restored["step"] == saved)
        run.steps(2)


def perform(name: str, run: Run, steps: int, batch: int) -> None:
    large = "--set=compile=True", f"--set=batch={LARGER_BATCH * batch}"
    if name == "four":
        through_faults(run)
        return
    process, count = {
        "reference": lambda: (run.unbroken("reference"), steps),
        "plain": lambda: (run.plain_loop(), 14),
        "one": lambda: (run.unbroken("run", "--workers=1", f"--save-every={SAVE_EVERY}"), 14),
        "compiled": lambda: (run.unbroken("run", "--workers=1", "--save-every=1000", *large), 8),
        "fastest": lambda: (run.plain_loop(*large, "--set=micro_batch=8"), 6),
    }[name]()
    with process:
        run.steps(count)


def report(logs: Path) -> bool:
    """Prints what all the runs in `logs` have shown, and returns whether their results agree."""
    events = {name: list(map(json.loads, log.open())) for name in RUNS if (log := logs / f"{name}.jsonl").exists()}
    steps = {name: [event for event in own if event["event"] == "step"] for name, own in events.items()}
    expected, medians, has_passed = {step["step"]: step for step in steps.get("reference", [])}, {}, True
    for name, own in steps.items():
        print(name)
        if name not in UNTIMED and (times := [later["time"] - earlier["time"] for earlier, later in pairwise(own)]):
            medians[name] = statistics.median(times[:5] if name == "four" else times)  # Before its first fault.
            print(f"  step 1 ended after {own[0]['after']:.1f} s. Later ones took, in seconds:")
            print(f"  {' '.join(f'{one:.2f}' for one in times)} (median {medians[name]:.3f})")
            if name == "one" and len(times) > SAVE_EVERY + 1:
                stall = sum(times[SAVE_EVERY - 1 : SAVE_EVERY + 1]) - 2 * medians[name]
                print(f"  the two steps after the first checkpoint took {stall:.2f} s longer than two others")
        pairs = [(step, expected[step["step"]]) for step in own if step["step"] in expected]
        if name in ("one", "four"):
            same = sum(all(one[key] == other[key] for key in ("hash", "loss", "grad_norm")) for one, other in pairs)
            print(f"  {same} of {len(own)} steps have the reference's bits, and {len(pairs) - same} have others")
            has_passed &= same == len(own)
        if name == "plain" and pairs:
            distance = max(abs(one["loss"] / other["loss"] - 1) for one, other in pairs)
            print(f"  over {len(pairs)} steps, the reference's losses differ from these by {distance:.2%} at most")
            has_passed &= distance < LOSS_TOLERANCE
    speeds = {name: (LARGER_BATCH if name in COMPILED else 1) / seconds for name, seconds in medians.items()}
    for slower, faster in ("one", "fastest"), ("four", "one"), ("compiled", "fastest"):
        if slower in speeds and faster in speeds:
            print(f"`{slower}` has {speeds[slower] / speeds[faster]:.0%} of the tokens a second of `{faster}`")
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", nargs="*", default=RUNS, help="default: all")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job()")
    parser.add_argument("--batch", type=int, default=32, help="of the eager runs")
    parser.add_argument("--steps", type=int, default=36, help="of `reference`, which no other run may exceed")
    parser.add_argument("--seconds", type=float, default=180, help="the limit of each run")
    parser.add_argument("--logs", type=Path, default=Path("build/gpu"), help="earlier runs there are reported too")
    args = parser.parse_args()
    args.logs.mkdir(parents=True, exist_ok=True)
    has_ended_well = True
    for name in args.runs:
        print(name, flush=True)
        settings = [f"--set={one}" for one in args.set]
        settings += [] if name in COMPILED else [f"--set=batch={args.batch}"]
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            try:
                perform(
                    name, Run(args.logs / f"{name}.jsonl", directory, settings, args.seconds), args.steps, args.batch
                )
            except Ended as error:
                print(f"  FAILED: {error}. See {args.logs / name}.err")
                has_ended_well = False
    return 0 if report(args.logs) and has_ended_well else 1


if __name__ == "__main__":
    sys.exit(main())

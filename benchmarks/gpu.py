"""Times jobs/large_llama.py on this host's GPU, and checks that every run has the bits of `reference`.

It runs `reference`, one worker, and four workers in two stages, of which one is killed and one frozen for a while.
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
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

JOB = Path(__file__).parent / "jobs" / "large_llama.py"
FOUR = "--workers=4", "--stages=2", "--max-stages=2"
FROZEN_SECONDS = 7.0
Steps = dict[int, dict[str, Any]]


def train(words: list[str], last: int, seconds: float, faults: dict[int, signal.Signals]) -> Steps:
    """Runs up to step `last`, for `seconds` at most. After each step in `faults`, a worker gets that signal."""
    steps, workers, began = Steps(), [], time.time()
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "unbroken", *words, str(JOB), "--device=cuda", f"--dir={directory}", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True) as process:
            limit = threading.Timer(seconds, send, (-process.pid, signal.SIGKILL))
            limit.start()
            for event in map(json.loads, process.stdout):
                event["time"] -= began
                if event["event"] == "layout":
                    workers = [worker["pid"] for worker in event["workers"]]
                    print(f"  {event['time']:.1f} s: a layout of {len(workers)}")
                elif event["event"] != "step":
                    print(
                        f"  {event['time']:.1f} s: {event['event']} {event.get('message') or event.get('reason', '')}"
                    )
                elif steps.setdefault(event["step"], event)["step"] == last:
                    break
                elif fault := faults.pop(event["step"], None):
                    send(pid := workers[-1 if fault == signal.SIGKILL else 0], fault)
                    threading.Timer(FROZEN_SECONDS, send, (pid, signal.SIGCONT)).start()
            limit.cancel()
            send(-process.pid, signal.SIGKILL)
    return steps


def send(pid: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, number)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="an argument of job()")
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=100, help="the limit of each run")
    args = parser.parse_args()
    runs = {
        "reference": (["reference"], {}),
        "one worker": (["run", "--workers=1", "--save-every=6"], {}),
        "four workers": (["run", *FOUR, "--save-every=1000"], {3: signal.SIGKILL, 6: signal.SIGSTOP}),
    }
    expected, has_passed = Steps(), True
    for name, (words, faults) in runs.items():
        print(name, flush=True)
        steps = train([*words, *(f"--set={one}" for one in args.set)], args.steps, args.seconds, faults)
        expected = expected or steps
        fields = "hash", "loss", "grad_norm"
        same = sum(all(step[key] == expected.get(n, {}).get(key) for key in fields) for n, step in steps.items())
        has_passed &= same == args.steps
        print(f"  {same} of {args.steps} steps have the reference's bits, and {len(steps) - same} have others")
        if times := [later["time"] - earlier["time"] for earlier, later in pairwise(steps.values())]:
            print(f"  step 1 ended after {steps[1]['time']:.1f} s. Later ones took, in seconds:")
            print(f"  {' '.join(f'{one:.2f}' for one in times)} (median {statistics.median(times):.2f})", flush=True)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())

"""Measures how often a run can save a checkpoint of 36,000 shards to S3, once each prunes an old one.

python benchmarks/many_shards.py                                # needs 32 cores
python benchmarks/many_shards.py --workers 8 --shards 4000

It measures the version of Unbroken that is installed for this Python, so it can time an older one too.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.memory_s3 import memory_s3

JOB = Path(__file__).with_name("jobs") / "many_shards.py"
UNBROKEN = [sys.executable, "-m", "unbroken"]
RUN, KEPT, LAYERS = "s3://runs/run", 3, 16


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=36_000)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--stages", type=int, default=8)
    parser.add_argument("--latency", type=float, default=0.02, help="seconds for each request")
    parser.add_argument("--checkpoints", type=int, default=3, help="how many to time")
    options = parser.parse_args()
    settings = [f"--set=tensors={options.shards // LAYERS}", f"--set=batch={options.workers // options.stages}"]
    flags = f"--workers {options.workers} --stages {options.stages} --max-stages {options.stages}"
    flags += f" --save-every 1 --keep-saves {KEPT} --dashboard off --json"
    command = [*UNBROKEN, "run", str(JOB), "--dir", RUN, *settings, *flags.split()]
    began, saved_at, steps = time.monotonic(), list[float](), list[float]()
    with memory_s3() as (variables, delay), tempfile.TemporaryDirectory() as reference:
        os.environ.update(variables)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as host:
            assert host.stdout
            for event in map(json.loads, host.stdout):
                if event["event"] == "step":
                    steps.append(event["seconds"])
                elif event["event"] not in ("layout", "warning"):
                    print(f"{time.monotonic() - began:.1f} s: {event['event']}", flush=True)
                if event["event"] == "saved":
                    saved_at.append(time.monotonic())
                    # The store answers at once until it is full, and again for the checks at the end.
                    is_timed = KEPT < len(saved_at) <= KEPT + options.checkpoints
                    delay.value = options.latency if is_timed else 0.0
                    if len(saved_at) == KEPT + options.checkpoints + 1:
                        host.terminate()
        settings += [f"--set=steps={len(steps)}", "--set=pace=0.0"]
        subprocess.run([*UNBROKEN, "reference", str(JOB), "--dir", reference, *settings], capture_output=True)
        verdict = subprocess.run([*UNBROKEN, "verify", RUN, "--against", reference], stdout=subprocess.DEVNULL)
    timed = saved_at[KEPT : KEPT + options.checkpoints + 1]
    gaps = [round(timed[index + 1] - timed[index], 1) for index in range(options.checkpoints)]
    print(f"Steps: {sorted(steps)[len(steps) // 2]:.2f} s, at most {max(steps[2:]):.2f} s. Checkpoints: {gaps}.")
    print(f"The longest checkpoint took {max(gaps)} s. verify exited with {verdict.returncode}.")
    sys.exit(verdict.returncode)


if __name__ == "__main__":
    main()

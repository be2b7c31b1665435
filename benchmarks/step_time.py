"""Prints the mean time of a step of `unbroken run`, after a warm-up. It takes that command's job and flags.

python benchmarks/step_time.py benchmarks/jobs/slow_data.py --workers 4 --set seconds=0.002
"""

import json
import subprocess
import sys
import tempfile

WARM_UP_SECONDS, TIMED_SECONDS = 15, 15


def step_seconds(arguments: list[str]) -> float:
    times: list[float] = []
    with tempfile.TemporaryDirectory() as folder:
        flags = "--json", f"--dir={folder}/run", "--set=steps=20000"
        with subprocess.Popen(
            [sys.executable, "-m", "unbroken", "run", *arguments, *flags], stdout=subprocess.PIPE
        ) as run:
            for event in map(json.loads, run.stdout or ()):
                if event["event"] == "step":
                    times.append(event["time"])
                    if times[-1] > times[0] + WARM_UP_SECONDS + TIMED_SECONDS:
                        break
            run.terminate()
            run.communicate()
    timed = [time for time in times if time > times[0] + WARM_UP_SECONDS]
    return (timed[-1] - timed[0]) / (len(timed) - 1)


if __name__ == "__main__":
    print(f"{1000 * step_seconds(sys.argv[1:]):.1f} ms a step: {' '.join(sys.argv[1:])}")

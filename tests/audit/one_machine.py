"""Hangs, hiccups and slows one of three workers of `unbroken run`, and prints the events, to be read by eye.

python one_machine.py FOLDER. It ends with `verify --against` the reference, and then hangs every worker.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

UNBROKEN, JOB = [sys.executable, "-m", "unbroken"], str(Path(__file__).with_name("odd_job.py"))


class Run:
    def __init__(self, folder: Path, burn: float, steps: int) -> None:
        self.flag, self.began = folder.with_suffix(".hang"), time.time()
        self.events: list[dict[str, Any]] = []
        command = [*UNBROKEN, "run", JOB, "--dir", str(folder), "--json", "--workers=3", "--max-stages=1"]
        env = os.environ | {"AUDIT_HANG": str(self.flag), "AUDIT_BURN": str(burn)}
        self.process = subprocess.Popen([*command, f"--set=steps={steps}"], stdout=subprocess.PIPE, env=env)
        threading.Thread(target=self.listen, daemon=True).start()

    def say(self, *words: object) -> None:
        print(f"{time.time() - self.began:6.2f}", *words, flush=True)

    def listen(self) -> None:
        for event in map(json.loads, self.process.stdout or []):
            self.events.append(event)
            if event["event"] == "layout":
                self.say("layout", [w["pid"] for w in event["workers"]], "repaired" * event["repaired"])
            elif event["event"] != "step":
                self.say(event)

    def of(self, name: str, since: float = 0) -> list[dict[str, Any]]:
        return [e for e in self.events if e["event"] == name and e["time"] > since]

    def victim(self) -> int:
        """Waits until all three train, says how they have done, and picks one."""
        since = time.time()
        while len(self.of("step", since)) < 8 or len(self.of("layout")[-1]["workers"]) < 3:
            if self.process.poll() is not None:
                sys.exit("the run ended too soon")
            time.sleep(0.1)
        return int(self.of("layout")[-1]["workers"][1]["pid"])

    def freeze(self, frozen: float, awake: float, times: int) -> None:
        pid, since = self.victim(), time.time()
        self.say(f"{pid} is frozen for {frozen} s, {times} times")
        for _ in range(times):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(frozen)
            os.kill(pid, signal.SIGCONT)
            time.sleep(awake)
        steps = [since, *(e["time"] for e in self.of("step", since))]
        self.say("gaps between steps:", [round(b - a, 2) for a, b in pairwise(steps)])


def main(folder: Path) -> None:
    run = Run(folder / "run", 0.02, 900)
    for pattern in (0.2, 1, 1), (1, 1, 1), (3, 1, 1), (0.2, 0.02, 60):
        run.freeze(*pattern)
    run.flag.write_text(str(run.victim()))
    run.say(run.flag.read_text(), "hangs")
    run.say("exit", run.process.wait())
    subprocess.run([*UNBROKEN, "reference", JOB, f"--dir={folder}/ref", "--set=steps=900"], capture_output=True)
    subprocess.run([*UNBROKEN, "verify", f"{folder}/run", f"--against={folder}/ref"])
    run = Run(folder / "long", 2, 2)
    run.say("exit", run.process.wait(), "after steps of", [e["seconds"] for e in run.of("step")])
    run = Run(folder / "hung", 0.02, 900)
    run.victim()
    run.flag.write_text("all")
    run.say("all hang")
    run.say("exit", run.process.wait())


if __name__ == "__main__":
    main(Path(sys.argv[1]))

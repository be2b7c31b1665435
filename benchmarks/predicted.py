"""Holds `unbroken plan` against a run: the predicted step beside the measured one. Prints JSON.

python benchmarks/predicted.py DIR examples/gpt.py --workers 64 --hosts 64 --stages 8 --set blocks=32
python benchmarks/predicted.py recorded

DIR holds the run. The rest is given to `unbroken plan`, so start this on one of the run's hosts, or on one like them.
`recorded` takes the runs in results/ instead, and describes their hosts by how fast plain PyTorch is there and here.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
from dataclasses import replace
from typing import Any, NamedTuple

from ideal import measure_ideal
from machine import UNBROKEN
from settings import SETTINGS

_WARM_UP, _ROUNDS = 2, 3
_OUR_PRODUCT = 1.98
"""By how much it raised the ideal on rack. Nobody measured that on larkspur's hosts."""


class Recorded(NamedTuple):
    name: str
    setting: str
    workers: int
    hosts: int
    schedule: str
    ideal: float
    """Of all workers together, with the run's matrix product."""
    ideal_micro_batch: int
    step: float
    """The median, with no faults."""
    arguments: tuple[str, ...] = ()


_RECORDED = (
    Recorded("desk, Intel", "desk", 12, 1, "zb-v", 50_256, 8, 0.70),
    Recorded("desk, AMD", "desk", 12, 1, "zb-v", 31_378, 16, 1.20),
    Recorded("convnet", "convnet", 12, 1, "auto", 679, 16, 1.37),
    Recorded("gru", "gru", 12, 1, "auto", 57_969, 128, 1.29),
    Recorded("rack", "rack", 64, 64, "zb-h1", 97_614, 1, 5.52),
    Recorded("rack, 1f1b", "rack", 64, 64, "1f1b", 97_614, 1, 5.76),
    Recorded("rack, zb-v", "rack", 64, 64, "zb-v", 97_614, 1, 5.55),
    Recorded("rack, stock products", "rack", 64, 64, "zb-v", 48_064, 1, 9.09),
    Recorded("larkspur, 8", "larkspur", 8, 8, "zb-v", 4_428 * _OUR_PRODUCT, 1, 7.89, ("batch=32",)),
    Recorded("larkspur, 16", "larkspur", 16, 16, "zb-h1", 9_343 * _OUR_PRODUCT, 1, 6.96, ("batch=64",)),
    Recorded("larkspur, 32", "larkspur", 32, 32, "zb-v", 17_256 * _OUR_PRODUCT, 1, 8.28, ("batch=128",)),
    Recorded("larkspur, 512", "larkspur", 512, 512, "zb-v", 297_817 * _OUR_PRODUCT, 1, 9.59),
    Recorded("larkspur, 997", "larkspur", 997, 997, "zb-v", 582_111 * _OUR_PRODUCT, 1, 6.06),
)


def ask(*words: str) -> list[dict[str, Any]]:
    output = subprocess.run([*UNBROKEN, *words], stdout=subprocess.PIPE, check=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def calm_steps(events: list[dict[str, Any]], workers: int) -> list[float]:
    """The seconds of the steps that all workers took part in, once they had warmed up."""
    steps, whole = [], False
    for event in events:
        whole = len(event["workers"]) == workers if event["event"] == "layout" else whole
        steps += [event["seconds"]] if whole and event["event"] == "step" else []
    return steps[_WARM_UP:]


def predict(run: Recorded) -> float:
    setting = replace(SETTINGS[run.setting], workers=run.workers).having(*run.arguments)
    here = measure_ideal(setting, [max(os.sched_getaffinity(0))], 3, run.ideal_micro_batch).total
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as hardware:
        print(f"[hardware]\nmemory = 3.6e9\nspeed = {run.ideal / run.workers / here}", file=hardware, flush=True)
        pool = f"--workers={run.workers}", f"--hosts={run.hosts}", f"--hardware={hardware.name}"
        (plan,) = ask("plan", *setting.job_words(), *setting.flags(), *pool, f"--schedule={run.schedule}", "--json")
    return float(plan["step"])


def check_recorded() -> None:
    for run in _RECORDED:
        rounds = sorted(round(predict(run), 2) for _ in range(_ROUNDS))
        error = round(statistics.median(rounds) / run.step - 1, 2)
        print(json.dumps({"run": run.name, "measured": run.step, "predicted": rounds, "error": error}), flush=True)


def check_run() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    (plan,) = ask("plan", *sys.argv[2:], "--json")
    if not (steps := calm_steps(ask("history", sys.argv[1]), sum(stage["workers"] for stage in plan["stages"]))):
        sys.exit("The run has too few steps with that many workers.")
    measured = statistics.median(steps)
    figures = {"predicted": plan["step"], "measured": measured, "least": min(steps), "most": max(steps)}
    figures["error"] = plan["step"] / measured - 1
    print(json.dumps({"steps": len(steps)} | {name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    (check_recorded if sys.argv[1:] == ["recorded"] else check_run)()

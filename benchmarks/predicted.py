"""Holds `unbroken plan` against a run: the predicted step beside the measured one. Prints JSON.

python benchmarks/predicted.py DIR examples/gpt.py --workers 64 --hosts 64 --stages 8 --set blocks=32

DIR holds the run. The rest is given to `unbroken plan`, so start this on one of the run's hosts, or on one like them.
"""

import json
import statistics
import subprocess
import sys
from typing import Any

_WARM_UP = 2


def ask(*words: str) -> list[dict[str, Any]]:
    output = subprocess.run([sys.executable, "-m", "unbroken", *words], stdout=subprocess.PIPE, check=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def calm_steps(events: list[dict[str, Any]], workers: int) -> list[float]:
    """The seconds of the steps that all workers took part in, once they had warmed up."""
    steps, whole = [], False
    for event in events:
        whole = len(event["workers"]) == workers if event["event"] == "layout" else whole
        steps += [event["seconds"]] if whole and event["event"] == "step" else []
    return steps[_WARM_UP:]


def main() -> None:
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
    main()

"""The time lost to each kind of fault, from lines of rack_report.py. Upsets that overlap are listed apart.

grep '"series":"p' benchmarks/results/rack.jsonl | python benchmarks/rack_losses.py
"""

import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from statistics import fmean, median, stdev

from rack_report import Line


def losses(run: Line) -> Iterator[tuple[str, float, bool]]:
    """The kind that came first, the seconds, and whether other upsets share in them."""
    kinds = {time: kind for kind, time, *_ in run["faults"]}
    for kind, time, seconds in run["lost"]:
        yield kinds.get(time, "return"), seconds, kind == "overlap"
    for kind, seconds in run["resumed"]:
        if seconds is not None:
            yield f"{kind}, from the hosts' return to a step", seconds, False


def save_costs(run: Line) -> Iterator[float]:
    """How much longer a step with a save in it took than the steps near it. Those with a new layout are left out."""
    seconds, saving = run["step_seconds"], {step - 1 for step in run["saves"]}
    spans = enumerate(pairwise(accumulate(seconds, initial=run["first_step"])))
    calm = {i for i, (a, b) in spans if i > 4 and not any(a - 0.3 < time < b - 0.2 for time, *_ in run["layouts"])}
    for index in calm & saving:
        if len(near := [seconds[i] for i in calm - saving if abs(i - index) <= 4]) >= 2:
            yield seconds[index] - fmean(near)


def main() -> None:
    lost = defaultdict(list)
    runs = [run for run in map(json.loads, sys.stdin) if "lost" in run]
    for run in runs:
        for kind, seconds, overlap in losses(run):
            lost[kind, overlap].append(seconds)
    print("| fault | count | median, s | worst, s |\n|---|---|---|---|")
    for (kind, overlap), seconds in sorted(lost.items()):
        name = kind + ", and what it ran into" * overlap
        print(f"| {name} | {len(seconds)} | {median(seconds):.1f} | {max(seconds):.1f} |")
    if len(saves := [cost for run in runs for cost in save_costs(run)]) > 1:
        error = stdev(saves) / len(saves) ** 0.5
        print(f"\n{len(saves)} saves cost a mean of {fmean(saves):.2f} s, with a standard error of {error:.2f}.")


if __name__ == "__main__":
    main()

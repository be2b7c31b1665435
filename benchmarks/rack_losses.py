"""The time lost to each kind of fault, from lines of rack_report.py. Where upsets overlap, the first bears it all.

grep '"series":"m' benchmarks/results/rack.jsonl | python benchmarks/rack_losses.py
"""

import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from statistics import median

from rack_report import Line


def losses(run: Line) -> Iterator[tuple[str, float, bool]]:
    """The kind that came first, the seconds, and whether other upsets share in them."""
    kinds = {time: kind for kind, time, *_ in run["faults"]}
    for kind, time, seconds in run["lost"]:
        yield kinds.get(time, "return"), seconds, kind == "overlap"
    for kind, seconds in run["resumed"]:
        if seconds is not None:
            yield f"{kind}, from the hosts' return to a step", seconds, False


def main() -> None:
    lost, shared = defaultdict(list), defaultdict(int)
    for run in (run for run in map(json.loads, sys.stdin) if "lost" in run):
        for kind, seconds, overlap in losses(run):
            lost[kind].append(seconds)
            shared[kind] += overlap
    print("| fault | count | of which overlap | median, s | worst, s |\n|---|---|---|---|---|")
    for kind, seconds in sorted(lost.items()):
        print(f"| {kind} | {len(seconds)} | {shared[kind]} | {median(seconds):.1f} | {max(seconds):.1f} |")


if __name__ == "__main__":
    main()

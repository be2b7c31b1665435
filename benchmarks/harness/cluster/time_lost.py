"""The time lost to each kind of fault and to checkpoints, from the records that figures.py makes."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from statistics import fmean, median, stdev

from harness.cluster.figures import Record


def losses(run: Record) -> Iterator[tuple[str, float, bool]]:
    """Yields the kind of fault that began each loss, the seconds lost, and whether other faults or returns overlap."""
    kinds = {time: kind for kind, time, *_ in run["faults"]}
    for kind, time, seconds in run["lost"]:
        yield kinds.get(time, "return"), seconds, kind == "overlap"
    for kind, seconds in run["resumed"]:
        if seconds is not None:
            yield f"{kind}, from the hosts' return to a step", seconds, False


def checkpoint_costs(run: Record) -> Iterator[float]:
    """The extra seconds of each step with a checkpoint, over nearby steps. Steps with a new layout are left out."""
    seconds, checkpointing = run["step_seconds"], {step - 1 for step in run["saves"]}
    intervals = enumerate(pairwise(accumulate(seconds, initial=run["first_step"])))
    calm = {i for i, (a, b) in intervals if i > 4 and not any(a - 0.3 < time < b - 0.2 for time, *_ in run["layouts"])}
    for index in calm & checkpointing:
        if len(near := [seconds[i] for i in calm - checkpointing if abs(i - index) <= 4]) >= 2:
            yield seconds[index] - fmean(near)


def print_table(records: Sequence[Record]) -> None:
    lost = defaultdict(list)
    runs = [run for run in records if "lost" in run]
    for run in runs:
        for kind, seconds, overlap in losses(run):
            lost[kind, overlap].append(seconds)
    print("| fault | count | median, s | worst, s |\n|---|---|---|---|")
    for (kind, overlap), seconds in sorted(lost.items()):
        name = kind + ", with overlapping faults" * overlap
        print(f"| {name} | {len(seconds)} | {median(seconds):.1f} | {max(seconds):.1f} |")
    if len(costs := [cost for run in runs for cost in checkpoint_costs(run)]) > 1:
        error = stdev(costs) / len(costs) ** 0.5
        print(f"\n{len(costs)} checkpoints cost a mean of {fmean(costs):.2f} s, with a standard error of {error:.2f}.")

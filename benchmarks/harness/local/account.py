"""Where the time of a step goes: by the workers' traces, and by the processor time of each kind of process."""

import json
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import pairwise
from pathlib import Path

from harness.timing import Event, RunLog

_NUMBERED = ("compute", "load")
"""Activities whose intervals each have a name of their own, such as a pass's number."""


def by_activity(directory: Path, run_log: RunLog, steps: range) -> dict[str, float]:
    """Seconds of the average worker and step. It reads the files itself, since they may be another revision's."""
    traces = [json.loads(path.read_text()) for path in directory.glob("traces/*/*.json")]
    seconds = Counter[str]()
    for trace in traces:
        for name, spent in _innermost(trace["stretches"]).items():
            seconds[name] += spent / len(traces)
    ends = {event["step"]: event["time"] for event in run_log.events if event["event"] == "step"}
    seconds["untraced"] = (ends[steps[-1]] - ends[steps[0] - 1]) / len(steps) - seconds.total()
    return dict(seconds)


def _innermost(intervals: Sequence[tuple[str, str, float, float]]) -> Counter[str]:
    """Gives each moment to the interval that began last, so that nested intervals do not count twice."""
    spans = []
    for activity, name, start, length in intervals:
        label = activity if activity in _NUMBERED or name == activity else f"{activity}: {name}"
        spans.append((start, start + length, label))
    seconds = Counter[str]()
    for left, right in pairwise(sorted({moment for start, end, _ in spans for moment in (start, end)})):
        covering = [(start, -end, label) for start, end, label in spans if start <= left and right <= end]
        if covering:
            seconds[max(covering)[2]] += right - left
    return seconds


def by_process(run_log: RunLog, steps: range, cores: int) -> dict[str, float]:
    """Processor seconds of the average core and step."""
    before, after = run_log.processor_seconds[steps[0] - 1], run_log.processor_seconds[steps[-1]]
    seconds = Counter[str]()
    for process, spent in after.items():
        seconds[process.name] += (spent - before.get(process, 0)) / cores / len(steps)
    return dict(seconds)


def layout_shape(events: Sequence[Event]) -> str:
    """The last layout's schedule, and the workers and layers of each group, such as "1f1b 6x3/6x7"."""
    layout = [event for event in events if event["event"] == "layout"][-1]
    groups = Counter(tuple(worker["layers"]) for worker in layout["workers"])
    return f"{layout['schedule']} " + "/".join(f"{count}x{len(layers)}" for layers, count in sorted(groups.items()))


def table(title: str, columns: Mapping[str, Sequence[Mapping[str, float]]]) -> str:
    """Milliseconds, as the mean over each column's runs. Rows below 1 ms are left out."""
    means = {name: Counter[str]() for name in columns}
    for name, runs in columns.items():
        for run in runs:
            means[name].update({row: 1000 * seconds / len(runs) for row, seconds in run.items()})
    rows = sorted({row for own in means.values() for row, milliseconds in own.items() if abs(milliseconds) >= 1})
    lines = [f"{title:26}" + "".join(f"{name:>7}" for name in means)]
    lines += [f"  {row:24}" + "".join(f"{own[row]:7.0f}" for own in means.values()) for row in rows]
    return "\n".join(lines)

"""Copies of a run's traces, small enough to be gathered from a cluster: one file for each step."""

import json
import lzma
from collections.abc import Sequence
from itertools import accumulate, pairwise
from pathlib import Path

from unbroken.checkpoint.records.traces import Interval, StepTrace, read_traces
from unbroken.checkpoint.store import open_store

_TICKS = 10_000
"""Per second. An interval is stored as its activity, its name, the ticks since the last one began, and its length."""


def traced_steps(flags: Sequence[str]) -> list[int]:
    """The steps that `--trace` names among the flags of `unbroken join`."""
    words = [word for flag in flags for word in flag.split("=", 1)]
    return [int(step) for flag, value in pairwise(words) if flag == "--trace" for step in value.split(",")]


def copy_step(directory: str, folder: Path, step: int) -> None:
    workers = []
    for trace in read_traces(open_store(directory), step):
        starts = [round(interval.start * _TICKS) for interval in trace.intervals]
        gaps = [0, *(later - earlier for earlier, later in pairwise(starts))]
        pairs = zip(trace.intervals, gaps, strict=True)
        rows = [[one.activity, one.name, gap, round(one.seconds * _TICKS)] for one, gap in pairs]
        workers.append([trace.worker, trace.stage, starts[0], rows])
    if workers:
        folder.mkdir(exist_ok=True)
        text = json.dumps(workers, separators=(",", ":"))
        (folder / f"{step:03}.xz").write_bytes(lzma.compress(text.encode(), preset=2))


def read_copy(folder: Path, step: int) -> list[StepTrace]:
    """Empty if the step was not traced."""
    path = folder / f"{step:03}.xz"
    traces = []
    for worker, stage, first, rows in json.loads(lzma.decompress(path.read_bytes())) if path.exists() else ():
        offsets = accumulate(row[2] for row in rows)
        intervals = tuple(
            Interval(activity, name, (first + offset) / _TICKS, ticks / _TICKS)
            for (activity, name, _, ticks), offset in zip(rows, offsets, strict=True)
        )
        traces.append(StepTrace(step, worker, stage, intervals))
    return traces

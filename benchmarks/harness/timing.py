"""Times a trainer by its events. Unbroken and the peers print the same events, so they share this code."""

import hashlib
import json
import math
import statistics
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import pairwise
from typing import IO, Any

from harness.machine import BUSY_LOOP, NamedProcess, peak_memory, pin, processor_seconds, started

Event = dict[str, Any]
_REPORT_SPREAD = 2.0
"""Seconds within which all workers of a peer report the same update. A restart takes longer."""


@dataclass(frozen=True)
class Slowdown:
    """A busy loop that shares one worker's core, which the kernel then splits evenly between the two.

    Each worker is pinned to its own core from the start, so that the slowed worker cannot move away from the loop.
    """

    after: int
    """The step after which the busy loop starts."""
    until: int | None = None
    worker: int = 0
    """The slowed worker's index in the first layout."""

    def covers(self, step: int) -> bool:
        return self.after < step <= (self.until or step)


@dataclass(frozen=True)
class RunLog:
    """What one run of a trainer printed, its workers' peak memory in bytes, and its exit status."""

    start: float
    events: list[Event]
    peak_memory: list[int]
    status: int
    processor_seconds: dict[int, dict[NamedProcess, float]] = field(default_factory=dict)
    """What each of its processes had used by the end of each step."""


@dataclass(frozen=True)
class Timing:
    """The figures of one run without faults. Times are in seconds."""

    goodput: float
    """Tokens per second, from the end of the warm-up to the last timed step."""
    share: float | None
    """Goodput as a share of the ideal, in which a slowed worker counts half."""
    median_step: float
    p99_step: float
    first_step: float
    """Seconds from the command's start until step 1 is complete."""
    peak_mib: int
    """Peak memory of the largest worker."""
    last_loss: float
    bits: str | None
    """A digest of every step's loss, gradient norm and hash of the parameters. The peers report no hashes."""
    trained: float
    """How many workers took part in a timed step, on average."""
    layouts: int | None
    """How many layouts the whole run went through, counting the first. The peers report none."""
    slowed_share: float | None
    """The share of the ideal over the slowed steps, leaving out the first five."""
    step_seconds: list[float]
    """The duration of each step after the warm-up."""
    slowed_shares: list[float]
    """The share of the ideal in each step from the slowdown on."""


def run_trainer(
    argv: Sequence[str],
    cores: Sequence[int],
    environment: Mapping[str, str],
    slowdown: Slowdown | None = None,
    pinned: bool = False,
    errors: IO[str] | None = None,
) -> RunLog:
    """Runs a trainer to its end on `cores`, collects its events, and applies the slowdown if there is one."""
    events, peaks, used, newest, start = [], {}, {}, 0, time.time()
    with started(argv, cores, environment, errors) as process, ExitStack() as busy:
        for event in (json.loads(line) for line in process.stdout if line.startswith('{"event"')):
            events.append(event)
            if event["event"] == "layout":
                _track_workers(event["workers"], peaks, cores if slowdown or pinned else ())
            if event["event"] != "step" or event["step"] <= newest:
                continue
            newest = event["step"]
            peaks = {pid: max(peak, peak_memory(pid)) for pid, peak in peaks.items()}
            used[newest] = processor_seconds(process.pid)
            if slowdown and event["step"] == slowdown.after:
                busy.enter_context(started(BUSY_LOOP, [cores[slowdown.worker]], {}))
            if slowdown and event["step"] == slowdown.until:
                busy.close()
        return RunLog(start, events, list(peaks.values()), process.wait(), used)


def _track_workers(workers: Sequence[Event], peaks: dict[int, int], cores: Sequence[int]) -> None:
    """Starts tracking the memory of new workers, and pins each to one of `cores` if any are given."""
    for worker in (worker for worker in workers if worker["pid"] not in peaks):
        if cores:
            pin(worker["pid"], cores[worker.get("place", len(peaks)) % len(cores)])
        peaks[worker["pid"]] = 0


def first_reports(events: Sequence[Event]) -> list[Event]:
    """The first `step` event of each step, in order of time. A step that is repeated counts once."""
    steps: dict[int, Event] = {}
    for event in sorted((event for event in events if event["event"] == "step"), key=lambda event: event["time"]):
        steps.setdefault(event["step"], event)
    return list(steps.values())


def mean_trained(events: Sequence[Event], warm_up: int) -> float:
    """How many workers took part in a step after the warm-up, on average over time.

    Each worker of a peer reports every update for which it computed gradients. For Unbroken, the layout's size counts.
    """
    reports: dict[int, list[Event]] = {}
    for event in (event for event in events if event["event"] == "trained"):
        reports.setdefault(event["step"], []).append(event)
    layouts, steps = [event for event in events if event["event"] == "layout"], first_reports(events)

    def workers(step: Event) -> int:
        if reports:  # A step that is repeated after a restart counts only the first time.
            return sum(abs(report["time"] - step["time"]) < _REPORT_SPREAD for report in reports[step["step"]])
        return next(len(layout["workers"]) for layout in reversed(layouts) if layout["time"] <= step["time"])

    # The last step is left out, since the run may be ended before all workers have reported it.
    pairs = list(pairwise(steps[warm_up - 1 : -1])) or [(steps[0] | {"time": 0}, steps[-1])]
    durations = [later["time"] - earlier["time"] for earlier, later in pairs]
    return round(statistics.fmean([workers(later) for _, later in pairs], durations), 2)


def _digest(steps: Sequence[Event]) -> str:
    values = [[step[name] for name in ("step", "loss", "grad_norm", "count", "hash")] for step in steps]
    return hashlib.sha256(json.dumps(values).encode()).hexdigest()[:12]


def timing(run_log: RunLog, window: range, ideal: float | None, workers: int, slowdown: Slowdown | None) -> Timing:
    """Computes a run's figures. `window` holds the numbers of the timed steps, and `ideal` is in tokens per second."""
    steps, warm_up = first_reports(run_log.events)[: window[-1]], window.start - 1
    timed = steps[warm_up:]
    seconds = [later["time"] - earlier["time"] for earlier, later in pairwise(steps[warm_up - 1 :])]
    capacity = [1 - 0.5 / workers if slowdown and slowdown.covers(step["step"]) else 1 for step in timed]
    possible = [(ideal or 0) * fraction * duration for fraction, duration in zip(capacity, seconds, strict=True)]
    tokens = sum(step["count"] for step in timed)
    settled = [i for i, step in enumerate(timed) if capacity[i] < 1 and ideal and step["step"] > slowdown.after + 5]
    slowed = sum(timed[i]["count"] for i in settled) / sum(possible[i] for i in settled) if settled else None
    return Timing(
        goodput=round(tokens / sum(seconds), 1),
        share=round(tokens / sum(possible), 4) if ideal else None,
        median_step=round(statistics.median(seconds), 4),
        p99_step=round(sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1], 4),
        first_step=round(steps[0]["time"] - run_log.start, 2),
        peak_mib=max(run_log.peak_memory, default=0) >> 20,
        last_loss=round(steps[-1]["loss"], 3),
        bits=_digest(steps) if "hash" in steps[-1] else None,
        trained=mean_trained(run_log.events, warm_up),
        layouts=sum(event["event"] == "layout" for event in run_log.events) or None,
        slowed_share=slowed and round(slowed, 4),
        step_seconds=[round(duration, 3) for duration in seconds],
        slowed_shares=[
            round(step["count"] / most, 2)
            for step, most in zip(timed, possible, strict=True)
            if ideal and slowdown and step["step"] > slowdown.after
        ],
    )

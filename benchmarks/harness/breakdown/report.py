"""Puts the tables of one run together, from its directory or from the logs of cluster.py."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

import msgspec
import numpy

from harness.breakdown import steps as traced
from harness.breakdown.hosts import Samples, usage
from harness.breakdown.text import QUANTILES, quantiles, table
from harness.breakdown.traces import read_copy
from unbroken import events
from unbroken.checkpoint.records.traces import StepTrace, read_traces
from unbroken.observe.history import history, open_run


@dataclass
class Source:
    """What is known of one run. Only a cluster's logs have the fields after `ideal`."""

    history: Sequence[events.Event]
    traces: Callable[[int], list[StepTrace]]
    ideal: float | None = None
    """Tokens per second of all workers' hosts in a plain loop."""
    first_fault: float = numpy.inf
    started: dict[int, float] = field(default_factory=dict)
    joined: dict[int, float] = field(default_factory=dict)
    """By worker's host, the Unix time of its command, and of its `started` event."""
    rates: dict[int, float] = field(default_factory=dict)
    samples: dict[int, Samples] = field(default_factory=dict)


def from_directory(directory: str) -> Source:
    store = open_run(directory)[0]
    return Source(list(history(directory, examples=False)), partial(read_traces, store))


def from_logs(logs: Path, series: str, run: str) -> Source:
    lines = [json.loads(line) for path in logs.glob(f"**/{series}/host-*.jsonl") for line in path.open()]
    workers = {line["host"] for line in lines if line["what"] == "host" and line["works"]}
    rates = defaultdict(list)
    for line in (line for line in lines if line["what"] == "ideal"):
        rates[line["host"]].append(line["rate"])
    own = [line for line in lines if line["run"] == run]
    path = next(logs.glob(f"**/{series}/{run}.history"))
    means = {host: fmean(values) for host, values in rates.items()}
    return Source(
        history=msgspec.json.Decoder(events.Event).decode_lines(path.read_bytes()),
        traces=partial(read_copy, path.with_suffix(".traces")),
        ideal=fmean(means.values()) * len(workers) if means else None,
        first_fault=min((line["time"] for line in own if line["what"] == "fault"), default=numpy.inf),
        started={line["host"]: line["time"] for line in own if line["what"] == "start" and line["host"] in workers},
        joined={line["host"]: line["joined"] for line in own if line.get("joined") and line["host"] in workers},
        rates=means,
        samples={int(path.stem.split("-")[1]): Samples(path) for path in logs.glob(f"**/{series}/samples-*.jsonl")},
    )


def report(source: Source, warm_up: int) -> Iterator[str]:
    """The calm steps are those after the warm-up and before the first fault."""
    stepped = {e.step: e for e in reversed(source.history) if isinstance(e, events.Stepped)}
    calm = [stepped[step] for step in sorted(stepped) if step >= warm_up and stepped[step].time < source.first_fault]
    if len(calm) < 2:
        raise SystemExit(f"The run has no step without a fault after its warm-up of {warm_up}.")
    yield _summary(source, calm, stepped[min(stepped)])
    periods = {"calm steps": (calm[0].time, calm[-1].time)}
    if source.joined:
        zero, first_layout = median(source.started.values()), _first_layout(source)
        most_have_joined = numpy.percentile(list(source.joined.values()), 90)
        starting = {
            "until 90% have joined": (zero, most_have_joined),
            "until the first layout": (most_have_joined, first_layout),
            "until the first step": (first_layout, stepped[min(stepped)].time),
        }
        periods = {name: (start, end) for name, (start, end) in starting.items() if start < end} | periods
        yield _start(source, zero, stepped[min(stepped)])
    if source.samples:
        yield usage(source.samples, source.started.keys(), periods)
    steps = [traced.Step(traces) for event in calm[1:] if (traces := source.traces(event.step))]
    if steps:
        yield f"Traced steps: {len(steps)}, with {fmean(len(step.workers) for step in steps):.0f} workers.\n"
        yield from traced.tables(steps)
    else:
        yield "No calm step was traced. Give the run --trace.\n"


def _first_layout(source: Source) -> float:
    return min(event.time for event in source.history if isinstance(event, events.LaidOut))


def _summary(source: Source, calm: Sequence[events.Stepped], first: events.Stepped) -> str:
    seconds = [later.time - earlier.time for earlier, later in pairwise(calm)]
    limit = fmean(event.count for event in calm[1:]) / source.ideal if source.ideal else None
    rows = [[f"a step: the mean of {len(seconds)}", fmean(seconds), limit]]
    rows += [["the median step", median(seconds), limit], ["the slowest 1%", numpy.percentile(seconds, 99), limit]]
    if source.started:
        rows.append(["from the command to the first step", first.time - median(source.started.values()), limit])
    cells = [
        [name, f"{took:.3f}", *((f"{least:.3f}", f"{least / took:.1%}") if least else "--")]
        for name, took, least in rows
    ]
    return table(["seconds", "measured", "the ideal", "share of the ideal"], cells)


def _start(source: Source, zero: float, first: events.Stepped) -> str:
    phases = {"has checked the job and joined": list(source.joined.values()), "has a layout": [_first_layout(source)]}
    attempts = defaultdict(list)
    for trace in source.traces(first.step):
        beginnings = [one.start for one in trace.intervals if one.name == "clear"]
        votes = [one.start for one in trace.intervals if (one.activity, one.name) == ("commit", "wait")]
        attempts["has built its layers and begun"] += beginnings[:1]
        for number, vote in enumerate(votes, start=1):
            attempts[f"has voted in attempt {number} at the first step"].append(vote)
    phases |= {name: times for name, times in attempts.items() if times} | {"has the first step": [first.time]}
    rows = [[name, *(f"{t:.1f}" for t in quantiles([time - zero for time in times]))] for name, times in phases.items()]
    text = table(["seconds into the start at which a host", *QUANTILES], rows)
    if not source.rates:
        return text
    hosts = sorted(source.joined.keys() & source.rates.keys(), key=source.joined.__getitem__)
    last = hosts[len(hosts) * 9 // 10 :]
    speed = fmean(source.rates[host] for host in last) / fmean(source.rates.values())
    return f"{text}\nThe last tenth to join ran the plain loop at {speed:.0%} of the mean host's speed.\n"

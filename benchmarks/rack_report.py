"""Turns the logs of rack.py into one JSON line for each run.

python benchmarks/rack_report.py LOGS SERIES >> benchmarks/results/rack.jsonl     # SERIES is the end of its --dir
"""

import json
from argparse import ArgumentParser
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import Any

import msgspec
from rack_plan import Run

from unbroken import events
from unbroken.chaos.analysis import Timeline, returns_in, steps_in
from unbroken.chaos.log import Strike

Line = dict[str, Any]


def report(logs: Path, series: str) -> Iterator[Line]:
    texts = dict.fromkeys(line for path in logs.glob(f"**/{series}/host-*.jsonl") for line in path.open())
    lines = list(map(json.loads, texts))  # A host's log may have been gathered twice.
    workers = {line["host"]: line for line in lines if line["what"] == "host" and line["works"]}
    for label in sorted({line["run"] for line in lines} - {""}):
        own: dict[str, list[Line]] = defaultdict(list)
        for line in sorted((line for line in lines if line["run"] == label), key=lambda line: line["host"]):
            own[line["what"]].append(line)
        head = {"series": series, "run": label}
        if rates := [round(line["rate"]) for line in own["ideal"]]:
            processors = Counter(line["processor"] for line in workers.values())
            yield head | {
                "time": round(own["ideal"][0]["time"]),
                "variables": own["ideal"][0].get("variables", {}),
                "ideal": sum(rates),
                "rates": rates,
                "processors": processors,
            }
        elif own["record"]:
            history = next(logs.glob(f"**/{series}/{label}.history")).read_bytes()
            yield head | _figures(own, msgspec.json.Decoder(events.Event).decode_lines(history), workers)


def _figures(own: dict[str, list[Line]], heard: Sequence[events.Event], workers: dict[int, Line]) -> Line:
    (record,) = own["record"]
    run, strikes = msgspec.convert(record["plan"], Run), _strikes(own, len(workers))
    figures = {key: record[key] for key in ("plan", "commit", "verified")}
    if run.seconds:  # Then all were killed, which is no fault of the plan's.
        origin = min((e.time for e in heard if isinstance(e, events.Stepped) and e.step == run.warm_up), default=0)
        heard = [event for event in heard if event.time < origin + run.seconds - 1]
    steps = {e.step: e for e in sorted(heard, key=lambda e: -e.time) if isinstance(e, events.Stepped)}
    if len(steps) <= run.warm_up:
        return figures
    start, times = median(line["time"] for line in own["start"]), [steps[n].time for n in sorted(steps)]
    timeline = Timeline([step for step in steps_in(heard) if step.number >= run.warm_up], strikes, len(workers))
    layouts = [event for event in heard if isinstance(event, events.LaidOut)]
    names = {line["name"]: host for host, line in workers.items()}
    evictions = [event for event in heard if isinstance(event, events.Evicted)]
    homes = {worker.id: names.get(worker.host) for event in layouts for worker in event.workers}

    def since(time: float | None) -> float | None:
        return time and round(time - start, 2)

    return figures | {
        "time": round(start),
        "goodput": round(timeline.goodput()),
        "capacity": round(timeline.mean_capacity(), 2),
        "first_step": since(times[0]),
        "last_start": since(max(line["time"] for line in own["start"])),
        "step_seconds": [round(b - a, 2) for a, b in pairwise(times)],
        "hashes": " ".join(steps[n].hash[:6] for n in sorted(steps)),
        "saves": [event.step for event in heard if isinstance(event, events.Saved)],
        "layouts": [[since(e.time), len(e.workers), e.schedule, 1 + max(w.stage for w in e.workers)] for e in layouts],
        "worker_coordinated": any(event.coordinator.host in names for event in layouts),
        "evicted": [[since(e.time), e.reason] for e in evictions],
        "healthy_evicted": sum(_healthy(homes.get(e.worker), e.time, strikes) for e in evictions if e.worker in homes),
        "healthy_left_out": [[since(time), count] for time, count in _left_out(layouts, homes, strikes) if count],
        "most_sockets": max(line.get("sockets", 0) for line in own["end"]),
        "peak_mib": sorted(line["peak"] >> 20 for line in own["end"] if line.get("peak")),
        "coordinator_load": sorted([since(t), *load] for x in own["end"] for t, *load in x.get("coordinator", ())),
        "faults": [[s.kind, since(s.time), since(s.until), s.hosts] for s in strikes],
        "lost": [[x.kind, since(x.time), round(x.seconds, 2)] for x in timeline.losses(returns_in(heard))],
        "resumed": [[s.kind, _resumed(s.until, heard)] for s in strikes if s.kind in ("stage", "power") and s.until],
        "breakdown_ms": _breakdown(record["traces"]),
    }


def _resumed(returned: float, heard: Sequence[events.Event]) -> float | None:
    """Seconds from the hosts' return to the end of a step, even one that is done again."""
    later = [event.time for event in heard if isinstance(event, events.Stepped) and event.time > returned]
    return round(min(later) - returned, 2) if later else None


def _left_out(
    layouts: Sequence[events.LaidOut], homes: dict[str, int | None], strikes: Sequence[Strike]
) -> Iterator[tuple[float, int]]:
    """How many healthy workers each layout lacks that the one before had, be they evicted or only set aside."""
    for before, after in pairwise(sorted(layouts, key=lambda event: event.time)):
        gone = {worker.id for worker in before.workers} - {worker.id for worker in after.workers}
        struck = {host for s in strikes if s.disables and before.time < s.time < after.time for host in s.hosts}
        yield after.time, sum(homes[w] not in struck and _healthy(homes[w], after.time, strikes) for w in gone)


def _healthy(host: int | None, time: float, strikes: Sequence[Strike]) -> bool:
    return not any(host in s.hosts and s.disables and s.time - 1 < time < (s.until or time) + 10 for s in strikes)


def _strikes(own: dict[str, list[Line]], workers: int) -> list[Strike]:
    """A host that only coordinates is no part of the ideal, so it is left out of `hosts`."""
    strikes = []
    for number in sorted({line["number"] for line in own["fault"]}):
        began, ended = ([line for line in own[what] if line["number"] == number] for what in ("fault", "mended"))
        hosts = tuple(line["host"] for line in began if line["host"] < workers)
        until = max((line["time"] for line in ended), default=None)
        strikes.append(Strike(min(line["time"] for line in began), began[0]["kind"], hosts, until))
    return strikes


def _breakdown(traces: dict[str, str]) -> dict[str, int]:
    parts = defaultdict(list)
    for activity, milliseconds, *_ in (line.split() for text in traces.values() for line in text.splitlines()):
        parts[activity].append(float(milliseconds))
    return {activity: round(fmean(values)) for activity, values in parts.items()}


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("logs", type=Path, help="a folder that holds every host's --out, at any depth")
    parser.add_argument("series", nargs="+")
    flags = parser.parse_args()
    for line in (line for series in flags.series for line in report(flags.logs, series)):
        print(json.dumps(line, separators=(",", ":")))


if __name__ == "__main__":
    main()

"""Computes each run's figures from the logs that the hosts of a cluster wrote."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

import msgspec

from harness.cluster.plan import Run
from unbroken import events
from unbroken.chaos.analysis import Timeline, completed_steps, join_times
from unbroken.chaos.faults import InjectedFault

Record = dict[str, Any]


def run_records(logs: Path, series: str) -> Iterator[Record]:
    """Yields one record for each ideal and each run of Unbroken. `logs` holds every host's --out, at any depth."""
    texts = dict.fromkeys(line for path in logs.glob(f"**/{series}/host-*.jsonl") for line in path.open())
    lines = list(map(json.loads, texts))  # A host's log may have been gathered twice.
    workers = {line["host"]: line for line in lines if line["what"] == "host" and line["works"]}
    for label in sorted({line["run"] for line in lines} - {""}):
        own: dict[str, list[Record]] = defaultdict(list)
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
            text = next(logs.glob(f"**/{series}/{label}.history")).read_bytes()
            yield head | _figures(own, msgspec.json.Decoder(events.Event).decode_lines(text), workers)


def _figures(own: dict[str, list[Record]], history: Sequence[events.Event], workers: dict[int, Record]) -> Record:
    (record,) = own["record"]
    run, faults = msgspec.convert(record["plan"], Run), _injected_faults(own, len(workers))
    figures = {key: record[key] for key in ("plan", "commit", "verified")}
    if run.seconds:  # Leave out the final kill of all hosts, which is not one of the plan's faults.
        origin = min((e.time for e in history if isinstance(e, events.Stepped) and e.step == run.warm_up), default=0)
        origin = median(line["time"] for line in own["start"]) if run.from_the_start else origin
        history = [event for event in history if event.time < origin + run.seconds - 1]
    steps = {e.step: e for e in sorted(history, key=lambda e: -e.time) if isinstance(e, events.Stepped)}
    if len(steps) <= run.warm_up:
        return figures
    start, times = median(line["time"] for line in own["start"]), [steps[n].time for n in sorted(steps)]
    timeline = Timeline([step for step in completed_steps(history) if step.number >= run.warm_up], faults, len(workers))
    layouts = [event for event in history if isinstance(event, events.LaidOut)]
    names = {line["name"]: host for host, line in workers.items()}
    evictions = [event for event in history if isinstance(event, events.Evicted)]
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
        "saves": [event.step for event in history if isinstance(event, events.Saved)],
        "layouts": [[since(e.time), len(e.workers), e.schedule, 1 + max(w.stage for w in e.workers)] for e in layouts],
        "worker_coordinated": any(event.coordinator.host in names for event in layouts),
        "evicted": [[since(e.time), e.reason] for e in evictions],
        "healthy_evicted": sum(_healthy(homes.get(e.worker), e.time, faults) for e in evictions if e.worker in homes),
        "eviction_seconds": [[s.kind, _last_eviction(s, layouts, evictions, homes)] for s in faults if s.disables],
        "healthy_left_out": [[since(time), count] for time, count in _left_out(layouts, homes, faults) if count],
        "most_sockets": max(line.get("sockets", 0) for line in own["end"]),
        "peak_mib": sorted(line["peak"] >> 20 for line in own["end"] if line.get("peak")),
        "coordinator_load": sorted([since(t), *load] for x in own["end"] for t, *load in x.get("coordinator", ())),
        "faults": [[s.kind, since(s.time), since(s.until), s.hosts] for s in faults],
        "lost": [[x.kind, since(x.time), round(x.seconds, 2)] for x in timeline.time_lost(join_times(history))],
        "resumed": [[s.kind, _resumed(s.until, history)] for s in faults if s.kind in ("stage", "power") and s.until],
    }


def _resumed(returned: float, history: Sequence[events.Event]) -> float | None:
    """Seconds from the hosts' return to the end of a step, even a repeated one."""
    later = [event.time for event in history if isinstance(event, events.Stepped) and event.time > returned]
    return round(min(later) - returned, 2) if later else None


def _last_eviction(
    fault: InjectedFault,
    layouts: Sequence[events.LaidOut],
    evictions: Sequence[events.Evicted],
    homes: dict[str, int | None],
) -> float | None:
    """Seconds from a fault until every worker that it disabled had been evicted, or None if one never was."""
    in_force = [layout for layout in layouts if layout.time <= fault.time][-1:]
    disabled = {worker.id for layout in in_force for worker in layout.workers if homes[worker.id] in fault.hosts}
    later = sorted((e for e in evictions if e.worker in disabled and e.time > fault.time - 1), key=lambda e: -e.time)
    seconds = {event.worker: event.time - fault.time for event in later}  # Keeps each worker's first eviction.
    return round(max(seconds.values(), default=0), 2) if len(seconds) == len(disabled) else None


def _left_out(
    layouts: Sequence[events.LaidOut], homes: dict[str, int | None], faults: Sequence[InjectedFault]
) -> Iterator[tuple[float, int]]:
    """For each layout, how many healthy workers it dropped, whether they were evicted or only suspected."""
    for before, after in pairwise(sorted(layouts, key=lambda event: event.time)):
        gone = {worker.id for worker in before.workers} - {worker.id for worker in after.workers}
        hit = {host for s in faults if s.disables and before.time < s.time < after.time for host in s.hosts}
        yield after.time, sum(homes[w] not in hit and _healthy(homes[w], after.time, faults) for w in gone)


def _healthy(host: int | None, time: float, faults: Sequence[InjectedFault]) -> bool:
    return not any(host in s.hosts and s.disables and s.time - 1 < time < (s.until or time) + 10 for s in faults)


def _injected_faults(own: dict[str, list[Record]], workers: int) -> list[InjectedFault]:
    """The faults that the hosts logged. Coordinator-only hosts are not in the ideal, so `hosts` leaves them out."""
    faults = []
    for number in sorted({line["number"] for line in own["fault"]}):
        began, ended = ([line for line in own[what] if line["number"] == number] for what in ("fault", "mended"))
        hosts = tuple(line["host"] for line in began if line["host"] < workers)
        until = max((line["time"] for line in ended), default=None)
        faults.append(InjectedFault(min(line["time"] for line in began), began[0]["kind"], hosts, until))
    return faults

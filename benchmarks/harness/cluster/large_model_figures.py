"""The figures of a large-model run, from its history, its traces and what its hosts measured."""

import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from unbroken import events
from unbroken.checkpoint.catalog import newest_checkpoint
from unbroken.checkpoint.records.traces import Interval, read_traces
from unbroken.checkpoint.store import open_store
from unbroken.observe.history import history

OVERLAP = 2
"""Steps after the checkpoint that both layouts compute, and that `verify` then compares."""


def figures(
    directory: str, plan: Mapping[str, Any], hosts: Sequence[Mapping[str, Any]], moments: Mapping[str, float]
) -> dict[str, Any]:
    store, run_events = open_store(directory), list(history(directory, examples=False))
    steps = [event for event in run_events if isinstance(event, events.Stepped)]
    numbers = sorted({step.step for step in steps})
    intervals = [one for number in numbers for trace in read_traces(store, number) for one in trace.intervals]
    size = sum(shard.size for shard in newest_checkpoint(store).shards)
    origin = min(event.time for event in run_events)
    return {
        "state_gib": round(size / 2**30, 2),
        "finished": isinstance(run_events[-1], events.Finished),
        "processors": Counter(host["processor"] for host in hosts),
        "moments": {name: round(then - origin, 1) for name, then in moments.items()},
        "layouts": [
            [round(e.time - origin, 1), _dp_group_sizes(e)] for e in run_events if isinstance(e, events.LaidOut)
        ],
        "evicted": [[round(e.time - origin, 1), e.reason] for e in run_events if isinstance(e, events.Evicted)],
        "restored": [e.step for e in run_events if isinstance(e, events.Restored)],
        "steps": [[e.step, round(e.time - origin, 1), round(e.seconds, 1), e.hash[:6]] for e in steps],
        "predicted_step": round(plan["step"], 1),
        "save_stall_seconds": _spread([one.seconds for one in intervals if one.activity == "save"]),
        "saves": list(_checkpoints(run_events, size)),
        "load_from_peers": _loads(intervals, "peers"),
        "load_from_save": _loads(intervals, "checkpoint"),
        "predicted_mib": sorted({(stage["memory"] + stage["repairs"]) >> 20 for stage in plan["stages"]}),
        **{f"{name}_mib": _spread([h[name] for h in hosts if name in h]) for name in ("calm_worker", "worker", "host")},
    }


def _dp_group_sizes(layout: events.LaidOut) -> str:
    return "+".join(str(size) for _, size in sorted(Counter(worker.stage for worker in layout.workers).items()))


def _checkpoints(run_events: Sequence[events.Event], size: int) -> Iterator[dict[str, float]]:
    """The time from each checkpointed step's `step` event to its `saved` event, and the rate of writing."""
    reported = {}
    for event in run_events:
        if isinstance(event, events.Stepped):
            reported[event.step] = event.time
        elif isinstance(event, events.Saved):
            seconds = event.time - reported[event.step]
            yield {"step": event.step, "seconds": round(seconds, 1), "mb_per_second": round(size / seconds / 1e6)}


def _loads(intervals: Sequence[Interval], source: str) -> dict[str, list[float]]:
    """The size and rate of each worker's loads from `source`. The time includes building and hashing the layers."""
    loads = [
        (int(one.name.split()[0]), one.seconds)
        for one in intervals
        if one.name.endswith(source) and one.activity == "load"
    ]
    return {
        "mib": _spread([size >> 20 for size, _ in loads]),
        "mb_per_second": _spread([size / seconds / 1e6 for size, seconds in loads]),
    }


def _spread(values: Sequence[float]) -> list[float]:
    """The minimum, median and maximum."""
    return [round(pick(values), 1) for pick in (min, statistics.median, max)] if values else []

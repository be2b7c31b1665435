"""The figures of a run of oversize.py, from its history, its traces and what its hosts measured."""

import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from unbroken import events
from unbroken.observe.history import history
from unbroken.saves.catalogue import newest_save
from unbroken.saves.store import open_store
from unbroken.saves.traces import Stretch, read_traces

OVERLAP = 2
"""Steps after the save that both layouts compute, and that `verify` then compares."""


def figures(
    directory: str, plan: Mapping[str, Any], hosts: Sequence[Mapping[str, Any]], moments: Mapping[str, float]
) -> dict[str, Any]:
    store, told = open_store(directory), list(history(directory, examples=False))
    steps = [event for event in told if isinstance(event, events.Stepped)]
    numbers = sorted({step.step for step in steps})
    stretches = [one for number in numbers for trace in read_traces(store, number) for one in trace.stretches]
    size = sum(shard.size for shard in newest_save(store).shards)
    origin = min(event.time for event in told)
    return {
        "state_gib": round(size / 2**30, 2),
        "finished": isinstance(told[-1], events.Finished),
        "processors": Counter(host["processor"] for host in hosts),
        "moments": {name: round(then - origin, 1) for name, then in moments.items()},
        "layouts": [[round(e.time - origin, 1), _pools(e)] for e in told if isinstance(e, events.LaidOut)],
        "evicted": [[round(e.time - origin, 1), e.reason] for e in told if isinstance(e, events.Evicted)],
        "restored": [e.step for e in told if isinstance(e, events.Restored)],
        "steps": [[e.step, round(e.time - origin, 1), round(e.seconds, 1), e.hash[:6]] for e in steps],
        "predicted_step": round(plan["step"], 1),
        "save_stall_seconds": _spread([one.seconds for one in stretches if one.activity == "save"]),
        "saves": list(_saves(told, size)),
        **{f"load_from_{source}": _loads(stretches, source) for source in ("peers", "save")},
        "predicted_mib": sorted({(stage["memory"] + stage["repairs"]) >> 20 for stage in plan["stages"]}),
        **{f"{name}_mib": _spread([h[name] for h in hosts if name in h]) for name in ("calm_worker", "worker", "host")},
    }


def _pools(layout: events.LaidOut) -> str:
    return "+".join(str(size) for _, size in sorted(Counter(worker.stage for worker in layout.workers).items()))


def _saves(told: Sequence[events.Event], size: int) -> Iterator[dict[str, float]]:
    """From a step's report until it was saved."""
    reported = {}
    for event in told:
        if isinstance(event, events.Stepped):
            reported[event.step] = event.time
        elif isinstance(event, events.Saved):
            seconds = event.time - reported[event.step]
            yield {"step": event.step, "seconds": round(seconds, 1), "mb_per_second": round(size / seconds / 1e6)}


def _loads(stretches: Sequence[Stretch], source: str) -> dict[str, list[float]]:
    """Of each worker by itself. The time includes building the layers and hashing them."""
    loads = [
        (int(one.name.split()[0]), one.seconds)
        for one in stretches
        if one.name.endswith(source) and one.activity == "load"
    ]
    return {
        "mib": _spread([size >> 20 for size, _ in loads]),
        "mb_per_second": _spread([size / seconds / 1e6 for size, seconds in loads]),
    }


def _spread(values: Sequence[float]) -> list[float]:
    """The least, the median and the most."""
    return [round(pick(values), 1) for pick in (min, statistics.median, max)] if values else []

"""`unbroken trace`: one step as a file for Perfetto, and where its time went."""

from collections.abc import Sequence
from typing import Any, get_args

from unbroken.errors import Refused
from unbroken.observe.history import open_run
from unbroken.saves.traces import Activity, StepTrace, read_traces


def load_step(directory: str, step: int) -> list[StepTrace]:
    traces = read_traces(open_run(directory)[0], step)
    if not traces:
        raise Refused(f"Step {step} was not traced. Give --trace {step} to `run` or `join`.")
    return sorted(traces, key=lambda trace: (trace.stage, trace.worker))


def perfetto(traces: Sequence[StepTrace]) -> dict[str, Any]:
    """In the Trace Event format: a process for each stage, and a thread for each worker."""
    origin = min(stretch.start for trace in traces for stretch in trace.stretches)
    events: list[dict[str, Any]] = []
    for thread, trace in enumerate(traces, start=1):
        place = {"pid": trace.stage + 1, "tid": thread}
        events.append({"ph": "M", "name": "process_name", "args": {"name": f"stage {trace.stage}"}, **place})
        events.append({"ph": "M", "name": "thread_name", "args": {"name": trace.worker}, **place})
        events += [
            {
                "ph": "X",
                "name": s.name,
                "cat": s.activity,
                "ts": 1e6 * (s.start - origin),
                "dur": 1e6 * s.seconds,
                **place,
            }
            for s in sorted(trace.stretches, key=lambda s: (s.start, -s.seconds))
        ]
    return {"traceEvents": events, "displayTimeUnit": "ms"}


def breakdown(traces: Sequence[StepTrace]) -> dict[Activity, float]:
    """Seconds by activity, as the mean over the workers."""
    seconds: dict[Activity, float] = dict.fromkeys(get_args(Activity), 0.0)
    for trace in traces:
        for stretch in trace.stretches:
            seconds[stretch.activity] += stretch.seconds / len(traces)
    seconds["compute"] -= seconds["sum"]  # Which is part of the backward passes.
    return seconds

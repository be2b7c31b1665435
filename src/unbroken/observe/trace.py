"""`unbroken trace`: converts the traces of one step to a Perfetto timeline, and sums its time by activity."""

from collections.abc import Sequence
from typing import Any, get_args

from unbroken.checkpoint.records.traces import Activity, StepTrace, read_traces
from unbroken.errors import Refused
from unbroken.observe.history import open_run


def load_step(directory: str, step: int) -> list[StepTrace]:
    traces = read_traces(open_run(directory)[0], step)
    if not traces:
        raise Refused(f"Step {step} was not traced. Give --trace {step} to `run` or `join`.")
    return sorted(traces, key=lambda trace: (trace.stage, trace.worker))


def perfetto(traces: Sequence[StepTrace]) -> dict[str, Any]:
    """The timeline in Chrome's Trace Event format, with a process for each stage and a thread for each worker."""
    origin = min(interval.start for trace in traces for interval in trace.intervals)
    events: list[dict[str, Any]] = []
    for thread, trace in enumerate(traces, start=1):
        ids = {"pid": trace.stage + 1, "tid": thread}
        events.append({"ph": "M", "name": "process_name", "args": {"name": f"stage {trace.stage}"}, **ids})
        events.append({"ph": "M", "name": "thread_name", "args": {"name": trace.worker}, **ids})
        for interval in sorted(trace.intervals, key=lambda interval: (interval.start, -interval.seconds)):
            microseconds = {"ts": 1e6 * (interval.start - origin), "dur": 1e6 * interval.seconds}
            events.append({"ph": "X", "name": interval.name, "cat": interval.activity, **microseconds, **ids})
    return {"traceEvents": events, "displayTimeUnit": "ms"}


def breakdown(traces: Sequence[StepTrace]) -> dict[Activity, float]:
    """Seconds by activity, as the mean over the workers."""
    seconds: dict[Activity, float] = dict.fromkeys(get_args(Activity), 0.0)
    for trace in traces:
        for interval in trace.intervals:
            seconds[interval.activity] += interval.seconds / len(traces)
    seconds["compute"] -= seconds["sum"]  # Gradient accumulation happens within the backward passes.
    return seconds

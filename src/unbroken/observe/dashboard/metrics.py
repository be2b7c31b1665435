"""Renders a `View` in Prometheus' text format. No label holds a host or worker name, so cardinality is fixed."""

import json
import math
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from unbroken.events import Metrics
from unbroken.observe.dashboard.view import Health, View, WorkerState
from unbroken.observe.totals import Use


def metrics(view: View) -> bytes:
    return "".join(_lines(view)).encode()


def _lines(view: View) -> Iterator[str]:
    counts, totals, pace = Counter(worker.state for worker in view.workers), view.totals, view.pace
    states = {f'state="{state}"': int(state == view.health) for state in get_args(Health)}
    yield from _metric("state", "1 for the run's current state, 0 for the others.", states)
    workers = {f'state="{state}"': counts[state] for state in get_args(WorkerState)}
    yield from _metric("workers", "Number of workers in each state.", workers)
    yield from _metric("stages", "Number of pipeline stages.", len(view.layers))
    yield from _metric("step", "The current step.", view.step)
    yield from _metric("last_step", "The step at which the run will finish.", view.steps)
    # The status can be ahead of the history, which has the checkpoint's age.
    saved = view.saved if view.unread else min(view.saved, totals.saved)
    yield from _metric("saved_step", "The step of the newest checkpoint.", saved)
    yield from _metric("loss", "Loss of the current step.", view.loss)
    yield from _metric("eval_loss", "Loss of the latest evaluation.", view.eval_loss)
    yield from _metric("grad_norm", "Gradient norm of the current step, before clipping.", view.grad_norm)
    own = {name: value for name, value in view.metrics.items() if name != "lr"}
    yield from _metric("learning_rate", "Learning rate of the current step.", view.metrics.get("lr"))
    yield from _metric("metric", "The job's own metrics in the current step.", _by_name(own))
    yield from _metric("eval_metric", "The job's own metrics in the latest evaluation.", _by_name(view.eval_metrics))
    yield from _metric("status_age_seconds", "Time since the coordinator last wrote its status.", view.status_age)
    yield from _metric("step_age_seconds", "Time since the latest step.", view.since_step)
    if view.unread:  # While the history is still being read, rising counters would look like a burst of failures.
        return
    if since := totals.saved_at if totals.saved else totals.booked - totals.elapsed:
        about = "Time since the newest checkpoint, or since the run's start if it has none."
        yield from _metric("save_age_seconds", about, view.time - since)
    if pace.seconds:
        yield from _metric("step_seconds", "Mean duration of recent steps.", pace.seconds / pace.steps)
        yield from _metric("tokens_per_second", "Throughput of recent steps.", pace.tokens / pace.seconds)
    goodput = view.seconds.get("training", 0.0) / (sum(view.seconds.values()) or 1.0)
    yield from _metric("goodput_ratio", "Share of the run's time spent computing new steps.", goodput)
    seconds = {f'use="{use}"': totals.seconds.get(use, 0.0) for use in get_args(Use)}
    yield from _metric("time_seconds_total", "Wall-clock time by use.", seconds)
    yield from _metric("tokens_total", "Items trained on. A recomputed step counts once.", totals.tokens)
    yield from _metric("skipped_steps_total", "Steps that had no update, since they were not finite.", view.skipped)
    yield from _metric("evictions_total", "Workers that were evicted or crashed.", totals.evictions)
    yield from _metric("failovers_total", "Times that a new coordinator took over.", totals.failovers)
    yield from _metric("restores_total", "Times that a failure sent the run back to a checkpoint.", totals.restores)
    yield from _metric("pauses_total", "Times that the run paused for lack of workers.", totals.pauses)


def _by_name(values: Metrics) -> dict[str, float] | None:
    """A metric's name is printable, so JSON quotes it as Prometheus does."""
    labels = {f"name={json.dumps(name, ensure_ascii=False)}": value for name, value in values.items()}
    return {label: math.nan if value is None else value for label, value in labels.items()} or None


def _metric(name: str, about: str, value: Mapping[str, float] | float | None) -> Iterator[str]:
    if value is not None:
        yield f"# HELP unbroken_{name} {about}\n"
        yield f"# TYPE unbroken_{name} {'counter' if name.endswith('_total') else 'gauge'}\n"
        values = {f"{{{label}}}": n for label, n in value.items()} if isinstance(value, Mapping) else {"": value}
        yield from (f"unbroken_{name}{labels} {n}\n" for labels, n in values.items())

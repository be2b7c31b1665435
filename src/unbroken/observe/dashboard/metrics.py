"""A view in Prometheus' text format. No label is named by a host or a job, so their number is fixed."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from unbroken.observe.dashboard.view import Health, Standing, View
from unbroken.observe.totals import Use


def metrics(view: View) -> bytes:
    return "".join(_lines(view)).encode()


def _lines(view: View) -> Iterator[str]:
    standings, totals, pace = Counter(cell.standing for cell in view.workers), view.totals, view.pace
    states = {f'state="{state}"': int(state == view.health) for state in get_args(Health)}
    yield from _metric("state", "1 for the state that the run is in.", states)
    workers = {f'state="{state}"': standings[state] for state in get_args(Standing)}
    yield from _metric("workers", "Workers, by state.", workers)
    yield from _metric("stages", "Stages of the pipeline.", len(view.layers))
    yield from _metric("step", "The step that the run is at.", view.step)
    yield from _metric("last_step", "The step at which it will finish.", view.steps)
    yield from _metric("saved_step", "The step of the newest save.", view.saved)
    yield from _metric("loss", "Of the step that the run is at.", view.loss)
    yield from _metric("eval_loss", "Of the latest evaluation.", view.held_out)
    yield from _metric("grad_norm", "Of the latest step, before clipping.", view.grad_norm)
    yield from _metric("status_age_seconds", "Since the coordinator last wrote its status.", view.silence)
    yield from _metric("step_age_seconds", "Since the latest step.", view.since_step)
    if view.unread:  # Totals that still grow with our reading would look like a burst of faults.
        return
    yield from _metric(
        "save_age_seconds", "Since the newest save.", view.time - totals.saved_at if totals.saved else None
    )
    if pace.seconds:
        yield from _metric("step_seconds", "The mean of the last few steps.", pace.seconds / pace.steps)
        yield from _metric("tokens_per_second", "Over the last few steps.", pace.tokens / pace.seconds)
    goodput = view.seconds.get("training", 0.0) / (sum(view.seconds.values()) or 1.0)
    yield from _metric("goodput_ratio", "The share of the run's time that went to steps which count.", goodput)
    seconds = {f'use="{use}"': totals.seconds.get(use, 0.0) for use in get_args(Use)}
    yield from _metric("time_seconds_total", "Where the time went.", seconds)
    yield from _metric("tokens_total", "Items in the steps that count.", totals.tokens)
    yield from _metric("evictions_total", "Workers that were evicted or crashed.", totals.evictions)
    yield from _metric("failovers_total", "Coordinators that took over from another.", totals.failovers)
    yield from _metric("restores_total", "Times that a fault sent the run back to a save.", totals.restores)
    yield from _metric("pauses_total", "Times that the run waited for workers.", totals.pauses)


def _metric(name: str, about: str, value: Mapping[str, float] | float | None) -> Iterator[str]:
    if value is not None:
        yield f"# HELP unbroken_{name} {about}\n"
        yield f"# TYPE unbroken_{name} {'counter' if name.endswith('_total') else 'gauge'}\n"
        values = {f"{{{label}}}": own for label, own in value.items()} if isinstance(value, Mapping) else {"": value}
        yield from (f"unbroken_{name}{labels} {own}\n" for labels, own in values.items())

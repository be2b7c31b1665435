"""The points that an event adds to the curves of TensorBoard and of Weights & Biases."""

import math

from unbroken import events
from unbroken.observe.totals import Totals


def scalars_of(event: events.Event, totals: Totals) -> dict[str, float]:
    """By tag, at the event's step. Adds the event to `totals`, and is empty if it repeats an earlier one."""
    saved_at = totals.saved_at
    new_sets = totals.new_sets(event) if isinstance(event, events.Evaluated) else []
    if not totals.add(event):
        return {}
    match event:
        case events.Stepped():
            figures = {"skipped": 1.0} if event.skipped else {"loss": event.loss, "grad_norm": event.grad_norm}
            return _tagged("train", figures | event.metrics) | {
                "throughput/tokens_per_second": event.count / max(event.seconds, 1e-9),
                "throughput/step_seconds": event.seconds,
                "throughput/goodput": totals.goodput,
                "membership/workers": totals.workers,
                "membership/stages": totals.stages,
                "membership/evictions": totals.evictions,
                "membership/failovers": totals.failovers,
                "checkpoint/restores": totals.restores,
            }
        case events.Evaluated():
            tagged: dict[str, float] = {}
            for one in new_sets:
                tagged |= _tagged(f"eval/{one.name}" if one.name else "eval", {"loss": one.loss} | one.metrics)
            return tagged
        case events.Saved():
            between = event.time - saved_at if saved_at else totals.elapsed
            return {"checkpoint/step": event.step, "checkpoint/seconds_between": between}
    return {}


def _tagged(prefix: str, values: events.Metrics) -> dict[str, float]:
    return {f"{prefix}/{name}": math.nan if value is None else value for name, value in values.items()}

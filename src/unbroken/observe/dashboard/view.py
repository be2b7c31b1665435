"""The data that the page and the metrics show: the run's health and workers, and the summary of its history."""

import math
import time
from collections.abc import Iterator
from typing import Literal

import msgspec

from unbroken.checkpoint.records.run import RunState, Status
from unbroken.events import Failed, Metrics
from unbroken.observe.dashboard.summary import ChartPoint, Note, Summary
from unbroken.observe.totals import Totals, Use

Health = Literal[RunState, "stalled", "stale", "unknown"]
"""Stalled: no step completes. Stale: the status is not being written. Unknown: the store cannot be read."""
WorkerState = Literal["working", "slow", "joining", "evicted", "left", "stopped"]

_STALE_SECONDS = 15.0  # A live coordinator writes every second, and a dead one is replaced within two deadlines.
_STALL_STEPS, _STALL_SECONDS, _RECOVERY_SECONDS = 5, 60.0, 600.0
"""A run is stalled after 5 step times without a step, and at least 60 s, or 600 s while it may load a checkpoint."""


class WorkerView(msgspec.Struct, frozen=True):
    id: str
    stage: int | None
    state: WorkerState
    detail: str = ""


class View(msgspec.Struct, frozen=True):
    """The contents of view.json. Durations are in seconds."""

    name: str
    time: float
    health: Health
    detail: str
    status_age: float | None
    since_step: float | None
    step: int
    steps: int
    saved: int
    loss: float | None
    grad_norm: float | None
    eval_loss: float | None
    metrics: Metrics
    eval_metrics: Metrics
    pace: ChartPoint  # The last few steps.
    totals: Totals  # Its seconds never fall.
    seconds: dict[Use, float]  # `totals.seconds`, plus what seems lost since. The next step may show otherwise.
    workers: list[WorkerView]
    layers: dict[int, tuple[int, ...]]  # By stage.
    coordinator: str
    overall: list[ChartPoint]
    recent: list[ChartPoint]
    notes: list[Note]
    unread: int  # Segments of the history that are still to be read.
    error: str  # Why the store cannot be read. Empty if it can.
    skipped: int  # How many steps had no update, since they were not finite.
    ranges: dict[str, tuple[float, float]]  # Of the metrics, over the entire run.


def view(name: str, summary: Summary, status: Status | None, status_age: float, unread: int, error: str) -> View:
    """Combines the run's status file, written `status_age` seconds ago, with the summary of its history."""
    totals, last, layout = summary.totals, summary.last, status.layout if status else None
    now = status.time + status_age if status else time.time()  # By the coordinator's clock, which stamps the events.
    since_step = max(now - max(last.time, status.stepped_at if status else 0), 0.0) if last and not unread else None
    idle = 0.0 if unread or error else now - (totals.booked or now)
    health, detail = _health(summary, status, status_age, idle, error)
    pace = ChartPoint()
    for point in summary.pace:
        pace.merge(point)
    known = _known_totals(totals, status) if status and idle > 0 else totals
    so_far = known.copy()
    if status and health == "stale" and idle > 0:
        so_far.stop(last_alive=status.time, down_until=now)
    elif health in ("starting", "recovering", "paused", "stalled") and idle > 0:
        so_far.wait_until(now)
    evaluated = None if unread else summary.evaluated
    recorded = last.step if last else totals.saved
    step = (status.step or totals.saved) if status and (unread or health != "stale") else recorded
    result = summary.result_of(step)  # The history may be ahead of the status, or behind it.
    loss, grad_norm = status.loss if status and status.step == step else None, None
    if result and not result.skipped:
        loss, grad_norm = result.loss if loss is None else loss, result.grad_norm
    return View(
        name=name,
        time=now,
        health=health,
        detail=detail,
        status_age=status_age if status else None,
        since_step=since_step,
        step=step,
        steps=status.steps if status else totals.steps,
        saved=status.saved if status and (status.saved or unread) else totals.saved,
        loss=loss,
        grad_norm=grad_norm,
        eval_loss=evaluated.loss if evaluated else None,
        metrics=result.metrics if result else {},
        eval_metrics=evaluated.metrics if evaluated else {},
        pace=pace,
        totals=known,
        seconds=so_far.seconds,
        workers=list(_workers(status, summary)) if status else [],
        layers={worker.stage: worker.layers for worker in layout.workers} if layout else {},
        coordinator=status.host if status else "",
        overall=summary.overall,
        recent=list(summary.recent),
        notes=list(reversed(summary.notes)),
        unread=unread,
        error=error,
        skipped=summary.skipped,
        ranges=summary.ranges,
    )


def _known_totals(totals: Totals, status: Status) -> Totals:
    """Adds what the status proves and the history does not have yet: how long a pause or a last recovery has lasted."""
    known = totals.copy()
    if status.state in ("stopped", "failed"):
        known.stop(last_alive=status.time)
    elif totals.use == "paused" and status.state == "paused":
        known.wait_until(status.time)
    elif totals.use == "paused" and status.layout:
        known.wait_until(status.layout.time)
    return known


def _health(summary: Summary, status: Status | None, status_age: float, idle: float, error: str) -> tuple[Health, str]:
    """The run's health and an explanation. `idle` is the number of seconds since the run last made progress."""
    state: Health
    if status:
        state, detail = status.state, status.detail
    elif summary.ended:  # A reference run writes no status.
        return ("failed", summary.ended.message) if isinstance(summary.ended, Failed) else ("finished", "")
    else:
        state, detail = "training" if summary.last else "starting", ""
    if status and not status.live:
        return state, detail
    if error and (not status or status_age > _STALE_SECONDS):
        return "unknown", error
    if status and status_age > _STALE_SECONDS:
        return "stale", "The store is slow or unreachable, or the run was killed. The same command resumes it."
    least = _STALL_SECONDS if state == summary.totals.use == "training" else _RECOVERY_SECONDS
    limit = max(least, _STALL_STEPS * summary.last.seconds, 2 * summary.eval_seconds) if summary.last else math.inf
    if state != "paused" and idle > limit:
        return "stalled", "No step is completing. Check the events below and the hosts' output."
    return state, detail


def _workers(status: Status, summary: Summary) -> Iterator[WorkerView]:
    placed = {worker.id: worker.stage for worker in status.layout.workers} if status.layout else {}
    joining = set(status.joining)
    for worker in sorted(placed.keys() | joining | status.missing.keys()):
        stage = placed.get(worker, summary.stages.get(worker))
        if not status.live and (worker in joining or worker not in status.missing):
            yield WorkerView(worker, placed.get(worker), "stopped")
        elif worker in status.left:
            yield WorkerView(worker, stage, "left", "its host was stopped")
        elif worker in status.slow and (worker in joining or worker not in status.missing):
            yield WorkerView(worker, stage, "slow", f"at {status.slow[worker]:.0%} of the usual speed")
        elif worker in joining:
            yield WorkerView(worker, None, "joining", "catching up, or spare")
        elif worker in status.missing:
            yield WorkerView(worker, stage, "evicted", status.missing[worker][:500])
        else:
            yield WorkerView(worker, stage, "working")

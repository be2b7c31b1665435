"""What the page and the metrics show: the run's health, from its status, and the summary of its history."""

from collections.abc import Iterator
from typing import Literal

import msgspec

from unbroken.events import Failed, Finished
from unbroken.observe.dashboard.summary import Note, Slice, Summary
from unbroken.observe.totals import Totals, Use
from unbroken.saves.record import RunState, Status

Health = Literal[RunState, "stalled", "stale", "unknown"]
Standing = Literal["working", "slow", "joining", "evicted"]

_STALE_SECONDS = 15.0
"""A live coordinator writes its status every second, and a dead one is replaced within a deadline or two."""
_STALL_STEPS, _STALL_SECONDS, _RECOVERY_SECONDS = 5, 60.0, 600.0
"""A run is stalled after so many steps' time with no step, but no sooner than this. A large save loads slowly."""
_PACE_STEPS = 20


class Cell(msgspec.Struct, frozen=True):
    id: str
    stage: int | None
    standing: Standing
    why: str = ""


class View(msgspec.Struct, frozen=True):
    name: str
    time: float
    health: Health
    detail: str
    silence: float | None
    """Seconds since the run wrote its status."""
    since_step: float | None
    step: int
    steps: int
    saved: int
    loss: float | None
    grad_norm: float | None
    held_out: float | None
    pace: Slice
    """The last few steps."""
    totals: Totals
    seconds: dict[Use, float]
    """`totals.seconds`, and the time that has been lost since the last event."""
    workers: list[Cell]
    layers: dict[int, tuple[int, ...]]
    coordinator: str
    whole: list[Slice]
    recent: list[Slice]
    notes: list[Note]
    unread: int
    """How many segments of the history are still to be read."""
    trouble: str
    """Why the store cannot be read."""


def view(
    name: str, summary: Summary, status: Status | None, silence: float, now: float, unread: int, trouble: str
) -> View:
    totals, last, layout = summary.totals, summary.last, status.layout if status else None
    # By the coordinator's clock, since ours may differ.
    present = status.time + silence if status else now
    since_step = max(present - last.time, 0.0) if last and not unread else None
    idle = 0.0 if unread or trouble else present - (totals.booked or present)
    health, detail = _health(summary, status, silence, idle, trouble)
    pace, seconds = Slice(), dict(totals.seconds)
    for one in list(summary.recent)[-_PACE_STEPS:]:
        pace.absorb(one)
    if health in ("starting", "recovering", "paused", "stalled", "stale") and idle > 0:
        use: Use = "down" if health == "stale" else "faults" if totals.use == "training" else totals.use
        seconds[use] = seconds.get(use, 0.0) + idle
    step = status.step if status and (unread or health != "stale") else totals.step
    return View(
        name=name,
        time=present,
        health=health,
        detail=detail,
        silence=silence if status else None,
        since_step=since_step,
        step=step,
        steps=status.steps if status else totals.steps,
        saved=status.saved if status and (status.saved or unread) else totals.saved,
        loss=_loss(step, summary, status),
        grad_norm=last.grad_norm if last and not unread else None,
        held_out=None if unread else summary.held_out,
        pace=pace,
        totals=totals,
        seconds=seconds,
        workers=list(_cells(status, summary)) if status else [],
        layers={worker.stage: worker.layers for worker in layout.workers} if layout else {},
        coordinator=status.host if status else "",
        whole=summary.whole,
        recent=list(summary.recent),
        notes=list(reversed(summary.notes)),
        unread=unread,
        trouble=trouble,
    )


def _loss(step: int, summary: Summary, status: Status | None) -> float | None:
    """Of that very step. The history may be ahead of the status, or behind it."""
    if status and status.step == step and status.loss is not None:
        return status.loss
    if summary.last and summary.last.step == step:
        return summary.last.loss
    return next((one.loss for one in reversed(summary.recent) if one.step == step), None)


def _health(summary: Summary, status: Status | None, silence: float, idle: float, trouble: str) -> tuple[Health, str]:
    state: Health
    if status:
        state, detail = status.state, status.detail
    elif isinstance(summary.ended, Finished | Failed):  # A reference writes no status.
        return ("failed", summary.ended.message) if isinstance(summary.ended, Failed) else ("finished", "")
    else:
        state, detail = "training" if summary.last else "starting", ""
    if status and not status.live:
        return state, detail
    if trouble and (not status or silence > _STALE_SECONDS):
        return "unknown", trouble
    if status and silence > _STALE_SECONDS:
        return "stale", "Its store is slow or away, or it was killed and the same command resumes it."
    least = _STALL_SECONDS if state == summary.totals.use == "training" else _RECOVERY_SECONDS
    if (
        summary.last
        and state != "paused"
        and idle > max(least, _STALL_STEPS * summary.last.seconds, 2 * summary.evaluating)
    ):
        return "stalled", "It finishes no step. Look at the events below, and at what the hosts print."
    return state, detail


def _cells(status: Status, summary: Summary) -> Iterator[Cell]:
    placed = {worker.id: worker.stage for worker in status.layout.workers} if status.layout else {}
    joining = set(status.joining)
    for worker in sorted(placed.keys() | joining | status.missing.keys()):
        stage = placed.get(worker, summary.stages.get(worker))
        if worker in status.slow and (worker in joining or worker not in status.missing):
            yield Cell(worker, stage, "slow", f"at {status.slow[worker]:.0%} of the usual speed")
        elif worker in joining:
            yield Cell(worker, None, "joining", "catching up, or spare")
        elif worker in status.missing:
            yield Cell(worker, stage, "evicted", status.missing[worker][:500])
        else:
            yield Cell(worker, stage, "working")

"""`unbroken status`: how a run is doing. A run counts as live only if it is seen to write."""

import time
from collections.abc import Iterator
from datetime import timedelta
from itertools import groupby
from typing import Literal

import msgspec

from unbroken.events import Evaluated, Failed, Finished, LaidOut, Started, Stepped
from unbroken.observe.history import open_run
from unbroken.saves.catalogue import saved_steps
from unbroken.saves.logs import read_backwards
from unbroken.saves.record import RunState, Status, read_status
from unbroken.saves.store import Store

State = RunState | Literal["dead"]

_WAIT_SECONDS = 4.0
"""A live coordinator rewrites its status every second."""


class Report(msgspec.Struct, frozen=True):
    state: State
    live: bool
    detail: str
    step: int
    steps: int
    loss: float | None
    saved: int
    layout: LaidOut | None
    """The last one, if the run is not live."""
    slow: dict[str, float]
    missing: dict[str, str]
    etcd: str
    evaluated: Evaluated | None = None
    """The latest."""
    relays: tuple[str, ...] = ()


def status(directory: str) -> Report:
    store, run = open_run(directory)
    first = now = _latest_status(store)
    end = time.monotonic() + _WAIT_SECONDS
    while now.live and now.time == first.time and time.monotonic() < end:
        time.sleep(0.1)
        now = _latest_status(store)
    dead = now.live and now.time == first.time
    silence = f" for {timedelta(seconds=round(max(time.time() - now.time, _WAIT_SECONDS)))}" if now.time else ""
    why = f"It has written nothing{silence}: it was killed, or cannot reach its store. The same command resumes it."
    step, loss = _progress(store, now, dead)
    evaluations = (event for event in read_backwards(store) if isinstance(event, Evaluated))
    return Report(
        state="dead" if dead else now.state,
        live=now.live and not dead,
        detail=why if dead else now.detail,
        step=step,
        steps=now.steps,
        loss=loss,
        saved=max(saved_steps(store), default=0),
        layout=now.layout,
        slow=now.slow,
        missing=now.missing,
        etcd=now.etcd,
        evaluated=next(evaluations, None) if run.job.held_out else None,
        relays=now.relays,
    )


def describe(report: Report) -> str:
    return "\n".join(f"{name:10} {text}" for name, text in _rows(report))


def _progress(store: Store, now: Status, dead: bool) -> tuple[int, float | None]:
    """A step and its loss. A coordinator that is new, or has gone back to a save, knows only its workers' step.

    The history may end long before that, if the store was away. And a dead run's may be newer than its status.
    """
    if not dead and (now.loss is not None or not now.step):
        return now.step, now.loss
    reported = (event for event in read_backwards(store) if isinstance(event, Stepped))
    last = next((event for event in reported if dead or min(now.saved, now.step) <= event.step <= now.step), None)
    return (last.step, last.loss) if last else (0 if now.loss is None else now.step, now.loss)


def _rows(report: Report) -> Iterator[tuple[str, str]]:
    yield "state", f"{report.state}. {report.detail}" if report.detail else report.state
    yield "step", f"{report.step} of {report.steps}"
    yield "loss", "none yet" if report.loss is None else f"{report.loss:.4f}"
    if evaluated := report.evaluated:
        loss = "not finite" if evaluated.loss is None else f"{evaluated.loss:.4f}"
        yield "held-out", f"{loss} at step {evaluated.step}"
    yield "last save", f"step {report.saved}" if report.saved else "none yet"
    if report.live and report.etcd:
        yield "etcd", report.etcd
    if report.live and report.relays:
        yield "relays", ", ".join(report.relays)
    if layout := report.layout:
        coordinator = f"coordinated by process {layout.coordinator.pid} on {layout.coordinator.host}"
        yield "layout", f"{layout.schedule}, {coordinator}" + ("" if report.live else " (the last that it had)")
        for stage, group in groupby(layout.workers, key=lambda worker: worker.stage):
            pool = list(group)
            names = ", ".join(worker.id for worker in pool[:8]) + (f" and {len(pool) - 8} more" if pool[8:] else "")
            yield f"  stage {stage}", f"layers {_spans(pool[0].layers)} on {names}"
    for worker, speed in report.slow.items():
        yield "slow", f"{worker}, at {speed:.0%} of the usual speed"
    for worker, reason in report.missing.items():
        yield "missing", f"{worker}: {reason}"


def _spans(layers: tuple[int, ...]) -> str:
    runs = [[layer for _, layer in run] for _, run in groupby(enumerate(layers), key=lambda pair: pair[1] - pair[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in runs)


def _latest_status(store: Store) -> Status:
    """A reference writes no status, so one is made from its history."""
    if (written := read_status(store)) is not None:
        return written
    status = Status(0.0, "training", "", 0, 0, None, 0, None, {}, {}, "", "", "")
    for event in read_backwards(store):
        status = msgspec.structs.replace(status, time=status.time or event.time)
        match event:
            case Finished():
                return msgspec.structs.replace(status, state="finished", step=event.step, steps=event.step)
            case Failed():
                status = msgspec.structs.replace(status, state="failed", detail=event.message)
            case Stepped() if not status.step:
                status = msgspec.structs.replace(status, step=event.step)
            case Started():
                return msgspec.structs.replace(status, steps=event.steps)
    return status

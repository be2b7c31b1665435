"""Another job with more micro-batches, whose workers take turns at being slow, so that errands are frequent."""

import dataclasses
import os
import runpy
import sys
import time
from pathlib import Path
from typing import Any

import traps

from unbroken import Job
from unbroken.worker.attempt import Attempt
from unbroken.worker.seat import Seat

_MICRO_BATCHES = 16
_PAUSE = 0.03


def _take_turns() -> None:
    """In each step one worker pauses before every pass."""
    compute, run, slow = Seat.compute, Attempt.run, False

    def begin(seat: Seat, turn: Any, step: int, *others: Any) -> float:
        nonlocal slow
        workers = seat.layout.workers
        slow = workers[step % len(workers)] == seat._mail.me and not Path(os.environ["TRAPS"], "hurry").exists()
        return compute(seat, turn, step, *others)

    def pause(*arguments: Any) -> Any:
        time.sleep(slow * _PAUSE)
        return run(*arguments)

    Seat.compute, Attempt.run = begin, pause


def job(name: str, steps: int = 24, seed: int = 0, **arguments: object) -> Job:
    """`name` is a job file's path from here."""
    path = Path(__file__).parent / name
    sys.path.append(str(path.parent))
    inner: Job = runpy.run_path(str(path))["job"](steps=steps, **arguments)
    if path.parent.name == "exact":  # The others obey traps already.
        traps.install(steps)
    _take_turns()
    # The last micro-batch is a short one.
    return dataclasses.replace(inner, global_batch=_MICRO_BATCHES * inner.micro_batch - 1, seed=seed)

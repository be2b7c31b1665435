"""Another job with more micro-batches, whose workers take turns at being slow, so that offloading is frequent."""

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
from unbroken.worker.pipeline import StageRuntime

_MICRO_BATCHES = 16
_PAUSE, _LONG_PAUSE = 0.008, 0.02
"""Before each pass. A worker that is much slower than this would be left out of the layout."""


def _take_turns() -> None:
    """In each step another worker is slow."""
    begin_step, run, seconds = StageRuntime.begin_step, Attempt.run, 0.0

    def begin(runtime: StageRuntime, seq: Any, step: int, *others: Any) -> Attempt:
        nonlocal seconds
        workers = runtime.layout.workers
        slow = workers[step % len(workers)] == runtime._transport.me
        seconds = 0 if Path(os.environ["TRAPS"], "hurry").exists() else _LONG_PAUSE if slow else _PAUSE
        return begin_step(runtime, seq, step, *others)

    def pause(*arguments: Any) -> Any:
        time.sleep(seconds)
        return run(*arguments)

    StageRuntime.begin_step, Attempt.run = begin, pause


def job(name: str, steps: int = 40, seed: int = 0, **arguments: object) -> Job:
    """`name` is the path of the job file to wrap, relative to this folder."""
    path = Path(__file__).parent / name
    sys.path.append(str(path.parent))
    inner: Job = runpy.run_path(str(path))["job"](steps=steps, **arguments)
    if path.parent.name == "exact":  # The others obey traps already.
        traps.install(steps)
    _take_turns()
    # The last micro-batch is a short one.
    return dataclasses.replace(inner, global_batch=_MICRO_BATCHES * inner.micro_batch - 1, seed=seed)

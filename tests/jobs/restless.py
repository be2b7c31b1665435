"""Another job with more micro-batches, whose workers take turns at being slow, so that errands are frequent."""

import dataclasses
import os
import random
import runpy
import sys
import time
from pathlib import Path
from typing import Any

import traps

from unbroken import Job
from unbroken.worker.attempt import Attempt

_MICRO_BATCHES = 16
_PAUSE = 0.02


def job(name: str, steps: int = 24, seed: int = 0, **arguments: object) -> Job:
    """`name` is a job file's path from here."""
    path = Path(__file__).parent / name
    sys.path.append(str(path.parent))
    inner: Job = runpy.run_path(str(path))["job"](steps=steps, **arguments)
    if path.parent.name == "exact":  # The others obey traps already.
        traps.install(steps)
    run = Attempt.run

    def run_slowly(attempt: Attempt, *given: Any) -> Any:
        slow = random.Random(f"{os.getpid()} {attempt.step.number}").random() < 0.4
        if slow and not Path(os.environ["TRAPS"], "hurry").exists():
            time.sleep(_PAUSE)
        return run(attempt, *given)

    Attempt.run = run_slowly
    # The last micro-batch is a short one.
    return dataclasses.replace(inner, global_batch=_MICRO_BATCHES * inner.micro_batch - 1, seed=seed)

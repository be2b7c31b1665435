"""The jobs of modules.py, whose workers obey the traps in traps.py."""

import os

import modules
import traps

from unbroken import Job


def job(name: str, steps: int = 12, seed: int = 0) -> Job:
    traps.install(steps)
    return modules.job(name, steps, evaluate=True, seed=seed, unpinned_files=os.environ.get("TRAPS"))

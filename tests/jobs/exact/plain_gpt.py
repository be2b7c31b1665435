"""The example GPT with no dependence on Unbroken's seeds, so that a plain loop can reproduce it."""

import dataclasses
import runpy
from pathlib import Path

from seeding import seeded

from unbroken import Job


def job(**arguments: object) -> Job:
    gpt = runpy.run_path(str(Path(__file__).parents[3] / "examples" / "gpt.py"))["job"](**arguments)
    return dataclasses.replace(gpt, layers=seeded(gpt.layers), shuffle=False)

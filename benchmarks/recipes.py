"""Times `precision`, `activation_checkpointing` and `compile` on examples/gpt.py, in one process on one core.

The variants take their steps in turn, so that a disturbance meets all of them.
"""

import statistics
import time
from dataclasses import replace
from pathlib import Path

from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.calls import open_job
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import train

GPT = Path(__file__).parents[1] / "examples" / "gpt.py"
STEPS = 7
VARIANTS = (
    {},
    {"precision": "bf16-mixed"},
    {"activation_checkpointing": True},
    {"compile": True},
    {"precision": "bf16-mixed", "compile": True},
)


def compare(width: int) -> None:
    job = open_job(JobFile(str(GPT), (f"width={width}", "blocks=4", "batch=32"), Arithmetic()))
    runs = [train(empty_model(replace(job, **fields))) for fields in VARIANTS]
    seconds: list[list[float]] = [[] for _ in runs]
    for _ in range(1 + STEPS):
        for run, own in zip(runs, seconds, strict=True):
            start = time.perf_counter()
            next(run)
            own.append(time.perf_counter() - start)
    for fields, (first, *later) in zip(VARIANTS, seconds, strict=True):
        spread = f"{statistics.median(later):.3f} s ({min(later):.3f} to {max(later):.3f})"
        print(f"width {width}, {' and '.join(fields) or 'plain'}: {spread}, first step {first:.1f} s", flush=True)


if __name__ == "__main__":
    for width in (32, 128, 768):
        compare(width)

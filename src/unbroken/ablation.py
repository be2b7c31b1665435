"""A throw-away switch: which parts are left out in the current step. benchmarks/ablation.py sets ABLATE."""

import os

PATTERNS = {"spot": 1, "hashes": 2, "lend": 4, "late": 7}
OFF: set[str] = set()


def is_off(name: str, step: int, side: int) -> bool:
    return ((step & PATTERNS[name]).bit_count() + side) % 2 == 1


def begin(step: int) -> None:
    OFF.clear()
    if step > 3 and "ABLATE" in os.environ:
        OFF.update(name for name in PATTERNS if is_off(name, step, int(os.environ["ABLATE"])))

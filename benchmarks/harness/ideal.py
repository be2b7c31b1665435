"""Measures the ideal: a plain PyTorch loop on each core, all busy at once, at the best micro-batch size."""

import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from subprocess import Popen

import psutil

from harness.machine import TUNING, peak_memory, started
from harness.settings import ROOT, Setting


@dataclass(frozen=True)
class Ideal:
    """One measurement of the ideal."""

    total: float
    """Tokens per second of all cores together. A token is whatever the job's loss counts."""
    per_core: list[float]
    micro_batch: int
    tried: dict[int, float]
    """The total at each micro-batch size that the search tried briefly."""


def measure_ideal(
    setting: Setting,
    cores: Sequence[int],
    seconds: float,
    micro_batch: int | None = None,
    variables: Mapping[str, str] | None = None,
) -> Ideal:
    """Runs one plain loop on each core for `seconds`. Without `micro_batch`, it first searches for the best size."""
    memory = psutil.virtual_memory().available // len(cores)
    variables = {**TUNING, "PLAIN_MEMORY": str(memory), **(variables or {})}
    argv = [sys.executable, str(ROOT / "benchmarks" / "harness" / "plain.py"), *setting.job_args()]
    with ExitStack() as stack:
        loops = [stack.enter_context(started(argv, [core], variables)) for core in cores]
        batch = int(_answers(loops)[0])
        tried = {} if micro_batch else _search(loops, batch, seconds / 4)
        best = micro_batch or max(tried, key=tried.__getitem__)
        # Measure again, since the best of several noisy trials is too high.
        rates = _rates(loops, best, seconds)
    return Ideal(round(sum(rates), 1), rates, best, tried)


def _search(loops: Sequence[Popen[str]], batch: int, seconds: float) -> dict[int, float]:
    """Doubles the micro-batch size until two doublings gain nothing, or the next size might not fit in memory."""
    tried, size = {}, 1
    while size <= batch:
        tried[size] = round(sum(_rates(loops, size, seconds)), 1)
        too_large = sum(peak_memory(loop.pid) for loop in loops) > psutil.virtual_memory().available
        if too_large or size >= 4 * max(tried, key=tried.__getitem__):
            break
        size *= 2
    return tried


def _rates(loops: Sequence[Popen[str]], size: int, seconds: float) -> list[float]:
    for loop in loops:
        print(size, seconds, file=loop.stdin, flush=True)
    return [round(rate, 1) for rate in _answers(loops)]


def _answers(loops: Sequence[Popen[str]]) -> list[float]:
    lines = [loop.stdout.readline() for loop in loops]
    if not all(lines):
        sys.exit("A plain PyTorch loop ended early. Its error is above; if there is none, memory ran out.")
    return [float(line) for line in lines]

"""Measures the ideal: plain PyTorch on each core, all busy at once, at its best micro-batch size. Prints JSON.

python benchmarks/ideal.py desk --cores 0-11
python benchmarks/ideal.py rack --micro-batch 1 --seconds 30     # on all hosts at once; then add up the totals
"""

import json
import socket
import sys
from argparse import ArgumentParser
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from subprocess import Popen

import psutil
from machine import TUNING, choose_gemm, peak_memory, processor, started
from settings import ROOT, Setting, add_setting_flags, chosen_cores, chosen_setting


@dataclass(frozen=True)
class Ideal:
    total: float
    """Tokens a second. A token is whatever the job's loss counts."""
    per_core: list[float]
    micro_batch: int
    tried: dict[int, float]
    """The total at each micro-batch size, from short trials."""


def measure_ideal(
    setting: Setting,
    cores: Sequence[int],
    seconds: float,
    micro_batch: int | None = None,
    variables: Mapping[str, str] | None = None,
) -> Ideal:
    memory = psutil.virtual_memory().available // len(cores)
    variables = {**TUNING, "PLAIN_MEMORY": str(memory), **(variables or {})}
    words = [sys.executable, str(ROOT / "benchmarks" / "plain.py"), *setting.job_words()]
    with ExitStack() as stack:
        loops = [stack.enter_context(started(words, [core], variables)) for core in cores]
        batch = int(_answers(loops)[0])
        tried = {} if micro_batch else _search(loops, batch, seconds / 4)
        best = micro_batch or max(tried, key=tried.__getitem__)
        # Measured anew, since the best of several noisy trials is too high.
        rates = _rates(loops, best, seconds)
    return Ideal(round(sum(rates), 1), rates, best, tried)


def _search(loops: Sequence[Popen[str]], batch: int, seconds: float) -> dict[int, float]:
    """Doubles the size until two doublings gain nothing, or the next might not fit."""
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


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    parser.add_argument("--seconds", type=float, default=10.0, help="to measure the best size (default: 10)")
    parser.add_argument("--micro-batch", type=int, help="skip the search, and take this size")
    flags = parser.parse_args()
    choose_gemm(flags.gemm)
    ideal = measure_ideal(chosen_setting(flags), chosen_cores(flags), flags.seconds, flags.micro_batch)
    print(json.dumps({"host": socket.gethostname(), "processor": processor()} | asdict(ideal)))


if __name__ == "__main__":
    main()

"""`local.py compare`: two variants of Unbroken at the same time on separate cores, and then with the cores swapped.

A machine's speed drifts by more than most changes gain, and the drift hits both runs of a pair alike.
It exits 1 unless all runs pass `unbroken verify` and have the same bits.
"""

import os
import sys
from argparse import Namespace
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import geometric_mean
from tempfile import TemporaryDirectory

from harness.local import account
from harness.local.contenders import Trial, Variant, run_unbroken
from harness.settings import chosen_setting
from harness.timing import Timing, timing


@dataclass(frozen=True)
class Run:
    timed: Timing
    layout: str
    activities: dict[str, float]
    processes: dict[str, float]


def measure(variant: Variant, trial: Trial) -> Run:
    with TemporaryDirectory(prefix="unbroken-bench-") as directory:
        run_log, valid = run_unbroken(variant, trial, directory, "--trace", ",".join(map(str, trial.timed)))
        if run_log.status or not valid:
            sys.exit(f"The run of {variant.name} failed.")
        activities = account.by_activity(Path(directory), run_log, trial.timed)
    timed = timing(run_log, trial.timed, None, trial.setting.workers, None)
    processes = account.by_process(run_log, trial.timed, len(trial.cores))
    return Run(timed, account.layout_shape(run_log.events), activities, processes)


def describe(name: str, run: Run) -> str:
    timed = run.timed
    return (
        f"{name}: {timed.goodput:.0f} tokens/s, median step {timed.median_step:.3f} s, slowest {timed.p99_step:.3f} s, "
        f"step 1 after {timed.first_step:.1f} s, {timed.peak_mib} MiB, {timed.layouts} layouts, {run.layout}, "
        f"hash {timed.bits}"
    )


def _halves(cores: Sequence[int], workers: int) -> list[Sequence[int]]:
    """A core for each worker if there are enough, at the two ends of the list so that the runs share little cache."""
    each = min(workers, len(cores) // 2)
    if not each:
        sys.exit("Two runs side by side need at least two cores.")
    return [cores[:each], cores[-each:]]


def main(flags: Namespace) -> int:
    if flags.old.name == flags.new.name:
        sys.exit("Give the two variants different names.")
    setting, variants = chosen_setting(flags), (flags.old, flags.new)
    halves = _halves(flags.cores or sorted(os.sched_getaffinity(0)), setting.workers)
    runs, ratios = {variant.name: list[Run]() for variant in variants}, []
    for number in range(flags.first_pair, flags.first_pair + flags.pairs):
        places = halves if number % 2 else halves[::-1]
        trials = [Trial(setting, cores, flags.warm_up, flags.steps, slowdown=None, pinned=False) for cores in places]
        with ThreadPoolExecutor() as threads:
            old, new = threads.map(measure, variants, trials)
        for name, run in zip(runs, (old, new), strict=True):
            runs[name].append(run)
            print(describe(name, run), flush=True)
        ratios.append(new.timed.goodput / old.timed.goodput)
    print(account.table("ms of a worker's step", {name: [run.activities for run in own] for name, own in runs.items()}))
    print(account.table("ms of a core's step", {name: [run.processes for run in own] for name, own in runs.items()}))
    same_bits = len({run.timed.bits for own in runs.values() for run in own}) == 1
    each = ", ".join(f"{ratio:.3f}" for ratio in ratios)
    bits = "with the same bits" if same_bits else "but THE BITS DIFFER"
    print(f"{flags.new.name} is {geometric_mean(ratios):.3f} times as fast as {flags.old.name} ({each}), {bits}")
    return 0 if same_bits else 1

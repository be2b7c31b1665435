"""`python -m tests.simulation`: runs many seeds and prints a summary, or prints one seed's transcript."""

import argparse
import bisect
import gc
import multiprocessing
import os
import sys
import time
from collections import Counter
from collections.abc import Iterable

from tests.simulation.run import Result, simulate
from tests.simulation.scenario import RELAYED, TARGETED, workers_for

_SIZES = (8, 64, 400, 1000)
_SHOWN = 8
_GC_THRESHOLDS = 200_000, 2, 10
"""A run's objects mostly live until its end, so frequent collections find nothing."""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, help="print the transcript of this one run")
    parser.add_argument("--runs", type=int, default=100_000)
    parser.add_argument(
        "--first", type=int, default=0, help=f"the first seed. Targeted ranges start at {[*TARGETED, RELAYED.start]}"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    flags = parser.parse_args()
    if flags.seed is not None:
        result = simulate(flags.seed, verbose=True)
        print(*result.transcript, result.detail or "No violation.", sep="\n")
        return bool(result.check)
    seeds, start = range(flags.first, flags.first + flags.runs), time.monotonic()
    gc.freeze()  # Or each full collection would walk through all of PyTorch.
    gc.set_threshold(*_GC_THRESHOLDS)
    with multiprocessing.Pool(flags.jobs) as pool:
        large = [pool.apply_async(simulate, [seed]) for seed in seeds if workers_for(seed) >= 100]
        small = pool.imap_unordered(simulate, [seed for seed in seeds if workers_for(seed) < 100], chunksize=10)
        violations = _summarise(result for group in ((run.get() for run in large), small) for result in group)
    print(f"\nSeeds {seeds[0]} to {seeds[-1]} took {time.monotonic() - start:.0f} s on {flags.jobs} cores.")
    return bool(violations)


def _summarise(results: Iterable[Result]) -> int:
    times, runs, sizes, failed = Counter[str](), Counter[str](), Counter[int](), Counter[str]()
    events = seconds = 0.0
    for result in results:
        times.update(result.paths)
        runs.update(result.paths.keys())
        sizes[_SIZES[bisect.bisect_left(_SIZES, result.workers)]] += 1
        events, seconds = events + result.events, seconds + result.seconds
        if result.check:
            failed[result.check] += 1
            if failed[result.check] <= _SHOWN:
                print(f"seed {result.seed}: {result.detail}", flush=True)
    print(f"{sizes.total():,} runs, {events:,.0f} events, {seconds / 3600:,.0f} simulated hours")
    print("Runs by workers:", ", ".join(f"{count:,} with up to {size}" for size, count in sorted(sizes.items())))
    print(f"Violations: {failed.total()}", *(f"({check}: {count})" for check, count in failed.items()))
    print(f"\n{'what happened':<44}{'in runs':>10}{'times':>12}")
    for path in sorted(times):
        print(f"{path:<44}{runs[path]:>10,}{times[path]:>12,}")
    return failed.total()


if __name__ == "__main__":
    sys.exit(main())

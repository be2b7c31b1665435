"""`python -m tests.job_fuzzer`: judges the jobs of many seeds, and says how to repeat each failure."""

import multiprocessing
import os
import sys
import time
from argparse import ArgumentParser, Namespace
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.job_fuzzer import whole_modules
from tests.job_fuzzer.generator import Case, generate
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic

_KINDS = "without a trap", "with a trap"


def main() -> int:
    flags = _parse_flags()
    write = whole_modules.generate if flags.modules else generate
    cases = [write(seed) for seed in flags.seeds or range(flags.first, flags.first + flags.jobs)]
    cases = [case for case in cases if flags.only is None or flags.only in (*case.features, case.trap)]
    if flags.write:
        flags.write.mkdir(parents=True, exist_ok=True)
        for case in cases:
            (flags.write / f"job_{case.seed}.py").write_text(case.source)
    if not (wanted := warm_environment(Arithmetic())).items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, wanted)  # The libraries read these variables as they load.
    return (_judge_modules if flags.modules else _judge_all)(cases, flags.parallel, flags.verbose)


def _parse_flags() -> Namespace:
    parser = ArgumentParser(prog="python -m tests.job_fuzzer", description=__doc__)
    add = parser.add_argument
    add("--jobs", type=int, default=100, help="how many seeds to try")
    add("--modules", action="store_true", help="write whole modules for `Job(model=...)`: see whole_modules.py")
    add("--first", type=int, default=0, metavar="SEED")
    add("--seeds", type=int, nargs="+", metavar="SEED", help="try these, in place of --first and --jobs")
    add("--only", metavar="FEATURE", help="skip the jobs that lack this feature or trap (see features.py)")
    add("--parallel", type=int, default=len(os.sched_getaffinity(0)), help="jobs at a time (default: one a core)")
    add("--write", type=Path, metavar="FOLDER", help="also write each job there, as a stand-alone file")
    add("--verbose", action="store_true", help="also list the jobs that pass")
    return parser.parse_args()


def _judge_all(cases: list[Case], parallel: int, verbose: bool) -> int:
    from tests.job_fuzzer.oracle import judge

    start, counts, failures, error = time.monotonic(), Counter[tuple[str, str]](), 0, 0.0
    with _pool(parallel) as pool:
        for case, judgement in zip(cases, pool.map(judge, cases), strict=True):
            counts[_KINDS[bool(case.trap)], judgement.outcome] += 1
            failures, error = failures + (not judgement.passed), max(error, judgement.error)
            if verbose or not judgement.passed:
                print(f"seed {case.seed}: {judgement.outcome}; trap: {case.trap}; {', '.join(case.features)}")
                print(*(f"    {line}\n" for line in judgement.detail.splitlines()[-12:]), sep="", end="", flush=True)
            if not judgement.passed:
                print(f"    repeat: python -m tests.job_fuzzer --seeds {case.seed} --write build/fuzz", flush=True)
            if counts.total() % 100 == 0:
                print(f"{counts.total()} of {len(cases)} jobs judged, {failures} failed so far.", flush=True)
    for (kind, outcome), count in sorted(counts.items()):
        print(f"{count:6} {kind}: {outcome}")
    print(f"The jobs that trained used at most {error:.0%} of the tolerance against the plain loop.")
    print(f"{len(cases)} jobs in {time.monotonic() - start:.0f} s, {failures} failed.")
    return 1 if failures else 0


def _judge_modules(modules: list[whole_modules.Module], parallel: int, verbose: bool) -> int:
    """None may be wrong, and nine in ten of those without a trap must train."""
    from tests.job_fuzzer.module_oracle import cause_of, judge
    from tests.job_fuzzer.oracle import Outcome

    start, counts, failures = time.monotonic(), Counter[tuple[str, str, str]](), 0
    with _pool(parallel) as pool:
        for module, judgement in zip(modules, pool.map(judge, modules), strict=True):
            counts[_KINDS[bool(module.trap)], judgement.outcome, cause_of(judgement) * judgement.passed] += 1
            failures += not judgement.passed
            if verbose or not judgement.passed or (judgement.outcome != Outcome.TRAINED and not module.trap):
                print(f"seed {module.seed}: {judgement.outcome}; trap: {module.trap}; {', '.join(module.features)}")
                print(*(f"    {line}\n" for line in judgement.detail.splitlines()[-12:]), sep="", end="", flush=True)
            if counts.total() % 100 == 0:
                print(f"{counts.total()} of {len(modules)} modules judged, {failures} failed so far.", flush=True)
    for (kind, outcome, cause), count in sorted(counts.items()):
        print(f"{count:6} {kind}: {outcome}{f': {cause}' if cause else ''}")
    print(f"{len(modules)} modules in {time.monotonic() - start:.0f} s, {failures} failed.")
    must_train = 0.9 * sum(not module.trap for module in modules)
    return 1 if failures or counts[_KINDS[False], Outcome.TRAINED, ""] < must_train else 0


def _pool(parallel: int) -> ProcessPoolExecutor:
    from unbroken.agent.processes.fork_server import warm_up
    from unbroken.agent.processes.linux import die_with_parent

    warm_up()
    return ProcessPoolExecutor(parallel, multiprocessing.get_context("fork"), die_with_parent, (os.getpid(),))


if __name__ == "__main__":
    sys.exit(main())

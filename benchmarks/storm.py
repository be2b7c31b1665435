"""The long fault tests, on real processes. They need root, for the network cuts.

python benchmarks/storm.py          # `make storm`: 1,000 faults, in about ten minutes on 12 cores
python benchmarks/storm.py scale    # `make storm-scale`: 1,000 workers on one machine

`make storm` runs `unbroken chaos` once for each seed, on three different jobs and both communication backends. From
outside, it also checks every long-lived process for growth in memory, threads and file descriptors.
"""

import argparse
import itertools
import os
import shlex
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import msgspec
import psutil

from harness.local import scale
from harness.machine import UNBROKEN
from harness.settings import ROOT
from unbroken.chaos.analysis import costs
from unbroken.chaos.faults import HOSTS_LOG
from unbroken.chaos.report import ChaosReport

TINY_GPT = ["blocks=3", "width=16", "sequence=16", "batch=12", "micro_batch=2", "dropout=0.1", "tied=True"]
JOBS = {
    "gpt": ["examples/gpt.py", *(f"--set={argument}" for argument in TINY_GPT), "--set=steps=1500"],
    "images": ["benchmarks/jobs/images.py", "--set=steps=2000"],
    "experts": ["benchmarks/jobs/experts.py", "--set=steps=2000"],
}
CHAOS = ["--workers=6", "--spare=2", "--deadline=1", "--gap=1.8", "--save-every=25", "--json"]

RELAYED = 1000
"""From this seed on, a run has enough hosts to use relays. These runs do not count towards --faults."""
TWO_WAY = 2000
"""From this seed on, a run has a two-way pipeline instead of relays. These runs do not count towards it either."""

LONG_LIFE, WARM_UP = 30, 5
"""In samples, one per second: the shortest life in which growth is checked, and the shortest early period."""
ALLOWED = {"memory (MiB)": 16, "threads": 2, "descriptors": 8}
"""How far a process may end above its early peak. The limits are not 0, since a worker's layers and peers change."""


@dataclass(frozen=True)
class Growth:
    """How much one long-lived process grew in each resource of ALLOWED."""

    role: str
    seconds: int
    amounts: dict[str, float]


@dataclass(frozen=True)
class Outcome:
    """The result of one seed. The run passed if `problems` is empty, and `command` repeats it."""

    name: str
    report: ChaosReport | None
    growths: list[Growth]
    problems: list[str]
    command: str


def flags_of(seed: int) -> tuple[str, list[str]]:
    """A seed's job and flags. Twelve consecutive seeds cover every combination of job, backend and fault mix."""
    job, exchange = list(JOBS)[seed % 3], ("zeromq", "torch-insecure")[seed % 2]
    flags = [f"--seed={seed}", f"--exchange={exchange}", f"--stages={(2, 2, 3, 1, 2)[seed % 5]}"]
    if seed >= TWO_WAY:
        flags += ["--schedule=two-way", "--workers=8", f"--stages={(4, 2)[seed // 3 % 2]}"]
    elif seed >= RELAYED:
        flags += [f"--workers={(9, 12)[seed // 3 % 2]}", f"--fan-in={(2, 3)[seed // 6 % 2]}"]
    # Overlapping faults find wrong states. Faults that wait for the run to recover find hangs.
    return job, flags + ["--harsh"] * (seed // 2 % 2) + ["--hold-after=0.3"] * (seed // 4 % 2)


def run(seed: int, scratch: Path) -> Outcome:
    job, flags = flags_of(seed)
    directory, arguments = scratch / f"seed-{seed}", ["chaos", *JOBS[job], *CHAOS, *flags]
    with open(scratch / f"seed-{seed}.out", "w+b") as output:
        command = [*UNBROKEN, *arguments, f"--dir={directory}", f"--against={scratch / job}"]
        growths = watch(subprocess.Popen(command, cwd=ROOT, stdout=output, stderr=output))
        output.seek(0)
        last = output.read().strip().rpartition(b"\n")[2]
    report = msgspec.json.decode(last, type=ChaosReport) if last.startswith(b'{"event":"verdict"') else None
    problems = list(problems_in(report, growths, directory)) if report else [f"no verdict: {last.decode()}"]
    for folder in () if problems else ("evidence", "history", "saves"):
        shutil.rmtree(directory / folder)
    repeat = shlex.join(["unbroken", *arguments, "--dir=DIR"])
    return Outcome(" ".join([job, *flags]), report, growths, problems, repeat)


def problems_in(report: ChaosReport, growths: list[Growth], directory: Path) -> Iterator[str]:
    for finding in report.findings:
        yield from (f"{finding.claim}: {violation}" for violation in finding.violations)
    for growth, (what, allowed) in itertools.product(growths, ALLOWED.items()):
        if growth.amounts[what] > allowed:
            yield f"a {growth.role}'s {what} grew by {growth.amounts[what]:.0f} in {growth.seconds} s"
    if "Traceback" in (directory / HOSTS_LOG).read_text(errors="replace"):
        yield f"a process printed a traceback; see {directory / HOSTS_LOG}"


def watch(chaos: "subprocess.Popen[bytes]") -> list[Growth]:
    """Samples every process that `unbroken chaos` starts, until it exits."""
    samples: dict[tuple[psutil.Process, str], list[tuple[float, int, int]]] = defaultdict(list)
    while chaos.poll() is None:
        with suppress(psutil.Error):
            for process in psutil.Process(chaos.pid).children(recursive=True):
                with suppress(psutil.Error, OSError):
                    if role := role_of(process):
                        held = process.memory_info().rss / 2**20, process.num_threads(), process.num_fds()
                        samples[process, role].append(held)
        time.sleep(1)
    return [growth_of(role, held) for (_, role), held in samples.items() if len(held) >= LONG_LIFE]


def role_of(process: psutil.Process) -> str:
    name = process.name()
    if name.startswith("python") and os.getsid(process.pid) == process.pid:
        return "host"
    return {"ub-worker": "worker", "ub-candidate": "coordinator", "ub-relayer": "relay"}.get(name, "")


def growth_of(role: str, samples: list[tuple[float, int, int]]) -> Growth:
    """The median of the last quarter of a process's life, minus the peak of its first half."""
    early, late = samples[: max(len(samples) // 2, WARM_UP)], samples[-len(samples) // 4 :]
    amounts = {what: median(s[i] for s in late) - max(s[i] for s in early) for i, what in enumerate(ALLOWED)}
    return Growth(role, len(samples), amounts)


def faults_in(outcomes: list[Outcome]) -> Counter[str]:
    return sum((Counter(outcome.report.faults) for outcome in outcomes if outcome.report), Counter())


def line_for(outcome: Outcome) -> str:
    line = f"{'FAIL' if outcome.problems else 'ok':5}{faults_in([outcome]).total():4} faults  {outcome.name}"
    details = [*outcome.problems[:5], outcome.command] if outcome.problems else []
    return "\n       ".join([line, *details])


def summary(outcomes: list[Outcome], seconds: float) -> Iterator[str]:
    reports, faults = [outcome.report for outcome in outcomes if outcome.report], faults_in(outcomes)
    cores = len(os.sched_getaffinity(0))
    yield f"{faults.total()} faults in {len(outcomes)} runs, in {seconds / 60:.1f} minutes on {cores} cores"
    yield ", ".join(f"{count} {kind}" for kind, count in faults.most_common())
    yield from {report.left_out for report in reports if report.left_out}
    yield f"runs with a violation, a hang or growth: {sum(bool(outcome.problems) for outcome in outcomes)}"
    waits = [max((getattr(r, name) for r in reports), default=0) for name in ("longest_wait", "longest_failover")]
    yield f"longest wait for the dead: {waits[0]:.2f} s, or {waits[1]:.2f} s with a new coordinator"
    yield f"\n{'time lost to':14}{'times':>6}{'median':>10}{'worst':>10}"
    for cost in costs(loss for report in reports for loss in report.losses):
        yield f"{cost.kind:14}{cost.count:6}{cost.median:8.2f} s{cost.worst:8.2f} s"
    yield f"\n{'most growth':14}{'watched':>8}{'longest':>9}" + "".join(f"{what:>14}" for what in ALLOWED)
    for role in ("host", "relay", "worker", "coordinator"):
        if growths := [growth for outcome in outcomes for growth in outcome.growths if growth.role == role]:
            most = "".join(f"{max(growth.amounts[what] for growth in growths):14.1f}" for what in ALLOWED)
            yield f"{role:14}{len(growths):8}{max(growth.seconds for growth in growths):7} s{most}"


def train_references(scratch: Path) -> None:
    commands = [[*UNBROKEN, "reference", *arguments, f"--dir={scratch / job}"] for job, arguments in JOBS.items()]
    processes = [subprocess.Popen(command, cwd=ROOT, stdout=subprocess.DEVNULL) for command in commands]
    if any([process.wait() for process in processes]):  # noqa: C419
        sys.exit("A reference failed.")


def storm(flags: argparse.Namespace, scratch: Path) -> Iterator[Outcome]:
    """Runs consecutive seeds in parallel, until both --faults and --seeds are reached."""
    seeds, faults, started = itertools.count(flags.first_seed), 0, 0
    running: set[Future[Outcome]] = set()
    with ThreadPoolExecutor(flags.parallel) as threads:
        while True:
            usual = faults / max(started - len(running), 1)
            while len(running) < flags.parallel and (
                faults + usual * len(running) < flags.faults or started < flags.seeds
            ):
                running.add(threads.submit(run, next(seeds), scratch))
                started += 1
            if not running:
                return
            done, running = wait(running, return_when=FIRST_COMPLETED)
            for future in done:
                faults += faults_in([future.result()]).total() or flags.faults // 20  # Failed runs must count too.
                yield future.result()


def larger_runs(flags: argparse.Namespace, scratch: Path) -> Iterator[Outcome]:
    """Runs the seeds that have relays or a two-way pipeline."""
    seeds = [*range(RELAYED, RELAYED + flags.relayed), *range(TWO_WAY, TWO_WAY + flags.two_way)]
    with ThreadPoolExecutor(max(1, flags.parallel // 2)) as threads:  # They have up to twice the hosts.
        yield from threads.map(lambda seed: run(seed, scratch), seeds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", type=int, default=1000, help="inject at least this many (default: 1000)")
    parser.add_argument("--seeds", type=int, default=12, help="run at least this many (default: 12)")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--relayed", type=int, default=8, help="further runs, with relays (default: 8)")
    parser.add_argument("--two-way", type=int, default=6, help="further runs, with that schedule (default: 6)")
    parser.add_argument("--parallel", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="runs at once")
    parser.add_argument(
        "--scratch", type=Path, default=ROOT / "build", help="logs, and all of a failed run, are kept under it"
    )
    parser.add_argument("--out", type=Path, help="also write the results to this file")
    commands = parser.add_subparsers(dest="command", metavar="[scale]")
    scale.add_flags(commands.add_parser("scale", help="1,000 workers on one machine", description=scale.__doc__))
    flags = parser.parse_args()
    if flags.command:
        return scale.main(flags)
    scratch, began = flags.scratch.absolute() / time.strftime("storm-%Y%m%d-%H%M%S"), time.monotonic()
    scratch.mkdir(parents=True)
    train_references(scratch)
    outcomes = []
    for outcome in itertools.chain(storm(flags, scratch), larger_runs(flags, scratch)):
        outcomes.append(outcome)
        print(line_for(outcome), flush=True)
    ending = "\n".join(["", *summary(outcomes, time.monotonic() - began), ""])
    print(ending)
    if flags.out:
        flags.out.write_text("\n".join([f"every run: {shlex.join(CHAOS)}", *map(line_for, outcomes), ending]))
    return int(any(outcome.problems for outcome in outcomes))


if __name__ == "__main__":
    sys.exit(main())

"""The plan of a series on a cluster: a list of runs, each with its faults drawn in advance."""

import math
import random
import shlex
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

import msgspec

from harness.settings import DEADLINE
from peers.config import SCHEDULES
from unbroken.chaos.faults import Fault, storm


class Run(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One line of a plan."""

    name: str
    """A run named `ideal` measures plain PyTorch, for `steps` seconds."""
    steps: int
    warm_up: int = 4
    """Steps that are not timed. The times of faults count from the end of the last one."""
    seconds: float | None = None
    """Seconds after the warm-up at which the run is killed, so that `steps` can be more than its faults need."""
    flags: tuple[str, ...] = ()
    variables: dict[str, str] = {}
    """Added to the environment."""
    tree: str = ""
    """Another source tree to run: a folder inside this checkout (see trees.py), or the name of one beside it."""
    pipelining: str = ""
    """SCHEDULE or SCHEDULE:STAGES, to run PyTorch's own pipelining instead of Unbroken, without faults."""
    micro_batch: int | None = None
    """The ideal's micro-batch size. By default each host searches for its fastest."""
    faults: tuple[Fault, ...] = ()
    """Without `hosts`, a `slow` hits a whole stage, an `eighth` hits random hosts, and most others one random host."""
    from_the_start: bool = False
    """Whether the times of faults, and `seconds`, count from the workers' commands instead."""
    seeds: tuple[int, ...] = ()
    """The seeds of storms, which run one after another with a mean of `gap` seconds between faults."""
    gap: float = 15.0
    count: int = 10
    """Faults per storm."""


def read_plan(path: Path) -> list[Run]:
    return msgspec.json.Decoder(Run).decode_lines(path.read_bytes())


def comparison(contenders: Sequence[str], rounds: int, like: Run, ideal: Run) -> list[Run]:
    """The contenders in rotating order, with the ideal before and after each round. `like` sets their length."""
    runs, plan = [_contender(text, like) for text in contenders], [ideal]
    for number in range(rounds):
        first = number % len(runs)
        plan += [*runs[first:], *runs[:first], ideal]
    return plan


def _contender(text: str, like: Run) -> Run:
    """Parses SCHEDULE[:STAGES] for the peer, or "NAME=[TREE] FLAGS" for Unbroken. Any KEY=VALUE is exported."""
    if text.partition(":")[0] in SCHEDULES:
        return msgspec.structs.replace(like, name=f"pipelining-{text.replace(':', '-')}", pipelining=text)
    name, equals, rest = text.partition("=")
    if not equals:
        raise SystemExit(f'{text!r} is neither "NAME=[TREE] FLAGS" nor one of the schedules {", ".join(SCHEDULES)}.')
    variables = dict(word.split("=", 1) for word in shlex.split(rest) if "=" in word and word[0].isupper())
    argv = [word for word in shlex.split(rest) if word.partition("=")[0] not in variables]
    tree = argv.pop(0) if argv and not argv[0].startswith("-") else ""
    return msgspec.structs.replace(like, name=name, tree=tree, flags=tuple(argv), variables=variables)


def faults_of(run: Run, workers: int) -> list[Fault]:
    """A run's faults, identical on every host. As in `unbroken chaos`, a healthy host replaces a faulty target."""
    drawn: list[Fault] = []
    for seed in run.seeds:
        start, own = drawn[-1].at if drawn else 0.0, islice(storm(seed, workers, run.gap, DEADLINE), run.count)
        drawn += [msgspec.structs.replace(fault, at=start + fault.at) for fault in own]
    dice, chooser = random.Random(0), random.Random(1)
    counts = {"eighth": math.ceil(workers / 8)} | dict.fromkeys(("crash", "freeze", "cut", "leave"), 1)
    faults = [
        msgspec.structs.replace(f, hosts=f.hosts or tuple(chooser.sample(range(workers), counts.get(f.kind, 0))))
        for f in run.faults
    ]
    for fault in drawn:
        faulty = {host for earlier in faults if end_of(earlier) >= fault.at for host in earlier.hosts}
        others = sorted(set(range(workers)) - faulty - set(fault.hosts))
        named = [host for host in fault.hosts if host not in faulty]
        hosts = named + dice.sample(others, min(len(fault.hosts) - len(named), len(others)))
        faults.append(msgspec.structs.replace(fault, hosts=tuple(sorted(hosts))))
    return sorted(faults, key=lambda fault: fault.at)


def end_of(fault: Fault) -> float:
    return float("inf") if fault.forever else fault.at + (4 * DEADLINE if fault.seconds is None else fault.seconds)

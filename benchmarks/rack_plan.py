"""What the hosts of a cluster are to measure: a list of runs, each with its faults worked out in advance."""

import math
import random
import shlex
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

import msgspec
from peers.brief import SCHEDULES
from settings import DEADLINE

from unbroken.chaos.faults import Fault, storm


class Run(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One line of a plan."""

    name: str
    """A run named `ideal` measures plain PyTorch, for `steps` seconds."""
    steps: int
    warm_up: int = 4
    """Steps that are not timed. The faults' clock starts at the last of them."""
    seconds: float | None = None
    """On that clock, when the run is broken off. So it can have steps to spare for its last faults."""
    flags: tuple[str, ...] = ()
    variables: dict[str, str] = {}
    """Added to the environment."""
    tree: str = ""
    """A checkout to run in place of this one: a folder inside ours (see trees.py), or the name of one beside ours."""
    pipelining: str = ""
    """SCHEDULE or SCHEDULE:STAGES, to run PyTorch's own pipelining in place of Unbroken. It takes no faults."""
    micro_batch: int | None = None
    """Of the ideal. By default each host searches for its best."""
    faults: tuple[Fault, ...] = ()
    """With no hosts, a `slow` strikes a whole stage, an `eighth` random hosts, and the like one random host."""
    seeds: tuple[int, ...] = ()
    """Of storms, which follow one another."""
    gap: float = 15.0
    count: int = 10
    """Of each storm's faults."""


def read_plan(path: Path) -> list[Run]:
    return msgspec.json.Decoder(Run).decode_lines(path.read_bytes())


def comparison(contenders: Sequence[str], rounds: int, like: Run, ideal: Run) -> list[Run]:
    """The contenders in rotating order, with the ideal before and after each round. `like` gives the steps."""
    runs, plan = [_contender(text, like) for text in contenders], [ideal]
    for turn in range(rounds):
        first = turn % len(runs)
        plan += [*runs[first:], *runs[:first], ideal]
    return plan


def _contender(text: str, like: Run) -> Run:
    """From a schedule of the peer, or from "NAME=[TREE] FLAGS" for Unbroken. Any KEY=VALUE is exported."""
    if text.partition(":")[0] in SCHEDULES:
        return msgspec.structs.replace(like, name=f"pipelining-{text.replace(':', '-')}", pipelining=text)
    name, equals, rest = text.partition("=")
    if not equals:
        raise SystemExit(f'{text!r} is neither "NAME=[TREE] FLAGS" nor one of the schedules {", ".join(SCHEDULES)}.')
    variables = dict(word.split("=", 1) for word in shlex.split(rest) if "=" in word and word[0].isupper())
    words = [word for word in shlex.split(rest) if word.partition("=")[0] not in variables]
    tree = words.pop(0) if words and not words[0].startswith("-") else ""
    return msgspec.structs.replace(like, name=name, tree=tree, flags=tuple(words), variables=variables)


def faults_of(run: Run, workers: int) -> list[Fault]:
    """The same on every host. As in `unbroken chaos`, a healthy host stands in for one that is struck already."""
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
        ailing = {host for earlier in faults if end_of(earlier) >= fault.at for host in earlier.hosts}
        others = sorted(set(range(workers)) - ailing - set(fault.hosts))
        named = [host for host in fault.hosts if host not in ailing]
        hosts = named + dice.sample(others, min(len(fault.hosts) - len(named), len(others)))
        faults.append(msgspec.structs.replace(fault, hosts=tuple(sorted(hosts))))
    return sorted(faults, key=lambda fault: fault.at)


def end_of(fault: Fault) -> float:
    return float("inf") if fault.forever else fault.at + (4 * DEADLINE if fault.seconds is None else fault.seconds)

"""Which faults strike, and when: the seeded storm, or a written list."""

import math
import random
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import MappingProxyType
from typing import Annotated, Literal

import msgspec

from unbroken.errors import Refused

Kind = Literal["crash", "freeze", "cut", "slow", "coordinator", "eighth", "join", "leave", "stage", "power"]
Direction = Literal["both", "out", "in"]
Mix = Mapping[Kind, float]
_Index = Annotated[int, msgspec.Meta(ge=0)]
_Seconds = Annotated[float, msgspec.Meta(ge=0)]

STORM: Mix = MappingProxyType({"crash": 40, "freeze": 20, "cut": 15, "slow": 15, "coordinator": 5, "eighth": 5})
HARSH: Mix = MappingProxyType({**STORM, "leave": 10, "stage": 6, "power": 3})
"""In this mix, some cuts are also between two hosts only."""


class Fault(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One line of a written list."""

    at: _Seconds
    """Seconds after the first step."""
    kind: Kind
    hosts: tuple[_Index, ...] = ()
    """Numbered from 0. Left out, any healthy host is struck, or those that the kind implies."""
    seconds: _Seconds | None = None
    """How long it lasts, or until the hosts start again. The default is four deadlines."""
    forever: bool = False
    direction: Direction = "both"
    """Of a cut: which of the hosts' packets are dropped."""
    peers: tuple[_Index, ...] = ()
    """Whom a cut separates the hosts from. Left out, everyone, and etcd too."""
    stage: _Index = 0
    coordinator: bool = False
    """Strike whichever host coordinates at that moment."""


def storm(seed: int, hosts: int, gap: float, deadline: float, mix: Mix = STORM) -> Iterator[Fault]:
    """Endless. Its times are those of benchmarks/README.md at a deadline of 5 s, and scale with the deadline."""
    dice = random.Random(seed)
    weights = _weights(dice, hosts)
    at = 0.0
    while True:
        at += dice.expovariate(1 / gap)
        (kind,) = dice.choices(list(mix), list(mix.values()))
        struck = _draw(dice, weights, math.ceil(hosts / 8) if kind == "eighth" else 1)
        deadlines = {"freeze": dice.uniform(2, 4), "slow": 6}.get(kind, dice.uniform(2, 6))
        fault = Fault(at, kind, () if kind in ("coordinator", "stage", "power") else struck, deadlines * deadline)
        if kind == "cut":
            others = [host for host in range(hosts) if host not in struck]
            pair = mix is not STORM and others and dice.random() < 0.4
            direction = dice.choice(("both", "both", "out", "in"))
            fault = msgspec.structs.replace(fault, direction=direction, peers=(dice.choice(others),) if pair else ())
        yield msgspec.structs.replace(fault, stage=dice.randrange(hosts)) if kind == "stage" else fault


def read_faults(path: str, hosts: int) -> list[Fault]:
    """One JSON object a line. Each `join` adds a host, with the next number."""
    try:
        lines = Path(path).read_text().splitlines()
    except (OSError, ValueError) as error:
        raise Refused(f"The list of faults cannot be read: {error}") from None
    numbered = [(n, line) for n, line in enumerate(lines, 1) if line.strip() and not line.lstrip().startswith("#")]
    faults = sorted(((n, _parse(line, f"{path}, line {n}")) for n, line in numbered), key=lambda pair: pair[1].at)
    for number, fault in faults:
        hosts += fault.kind == "join"
        if (highest := max((*fault.hosts, *fault.peers), default=0)) >= hosts:
            raise Refused(f"{path}, line {number}: there is no host {highest}. They go from 0 to {hosts - 1}.")
    return [fault for _, fault in faults]


def _parse(line: str, where: str) -> Fault:
    try:
        return msgspec.json.decode(line, type=Fault)
    except msgspec.DecodeError as error:
        raise Refused(f'{where}: {error}. A line reads like {{"at": 3, "kind": "freeze", "hosts": [1]}}.') from None


def _weights(dice: random.Random, hosts: int) -> list[float]:
    """A tenth of the hosts draw half of the faults."""
    unlucky = dice.sample(range(hosts), max(1, round(hosts / 10)))
    return [1 / len(unlucky) if host in unlucky else 1 / (hosts - len(unlucky)) for host in range(hosts)]


def _draw(dice: random.Random, weights: list[float], count: int) -> tuple[int, ...]:
    drawn: set[int] = set()
    while len(drawn) < count:
        drawn.update(dice.choices(range(len(weights)), weights))
    return tuple(sorted(drawn))

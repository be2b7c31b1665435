"""Faults as scheduled and as injected. A schedule is random (the "storm") or read from a file.

crash, eighth, coordinator, stage  SIGKILL to a host, an eighth of the hosts, the coordinator's host, or a stage's hosts
power        SIGKILL to all hosts and to etcd, which comes back empty. The disk keeps unsynced writes
freeze       SIGSTOP to every process of a host
slow         the host is stopped for 5 ms out of every 10
cut          the host's packets are dropped in silence
leave, join  SIGTERM to a host, and the start of a new one
"""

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
Mix = Mapping[Kind, float]  # The relative frequency of each kind.
_Index = Annotated[int, msgspec.Meta(ge=0)]
_Seconds = Annotated[float, msgspec.Meta(ge=0)]

FAULT_LOG, EVENT_LOG, HOSTS_LOG = "chaos/faults.jsonl", "chaos/events.jsonl", "chaos/hosts.log"
"""Paths within the run's directory. HOSTS_LOG has what the hosts printed, other than events."""
FATAL = ("crash", "coordinator", "eighth", "stage", "power", "leave")  # The kinds that end a host's processes.
STORM: Mix = MappingProxyType({"crash": 40, "freeze": 20, "cut": 15, "slow": 15, "coordinator": 5, "eighth": 5})
HARSH: Mix = MappingProxyType({**STORM, "leave": 10, "stage": 6, "power": 3})
"""In this mix, some network cuts also separate just two hosts."""


class Fault(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A fault to inject. It is also the format of a line of the --faults file."""

    at: _Seconds  # Seconds after the first step.
    kind: Kind
    hosts: tuple[_Index, ...] = ()  # Numbered from 0. If empty: a healthy host, or the hosts that `kind` implies.
    seconds: _Seconds | None = None  # Duration, or time until killed hosts restart. Default: four deadlines.
    forever: bool = False
    direction: Direction = "both"  # For a cut: which of the hosts' packets are dropped.
    peers: tuple[_Index, ...] = ()  # For a cut: the hosts on the other side. If empty: all other hosts and etcd.
    stage: _Index = 0
    coordinator: bool = False  # Target the host that has the coordinator at that moment.


class InjectedFault(msgspec.Struct, frozen=True, tag_field="event", tag="fault", omit_defaults=True):
    """A line of the fault log, and the `fault` event of `unbroken chaos --json`."""

    time: float  # When the fault took effect, in Unix seconds.
    kind: Kind
    hosts: tuple[int, ...]
    until: float | None = None  # When the fault ended or the hosts were restarted. None while it is active.
    workers: tuple[str, ...] = ()  # The hosts' workers that were in the layout.
    coordinator: bool = False  # Whether the coordinator was on one of the hosts.
    direction: Direction = "both"
    peers: tuple[int, ...] = ()

    @property
    def disables(self) -> bool:
        """Whether the fault makes its hosts useless to the run while it is active."""
        return self.kind not in ("slow", "join") and not self.peers

    def covers(self, time: float) -> bool:
        return self.time <= time and (self.until is None or time < self.until)


def storm(seed: int, hosts: int, gap: float, deadline: float, mix: Mix = STORM) -> Iterator[Fault]:
    """Endless random faults, `gap` seconds apart on average. Durations scale with `deadline` (benchmarks/README.md)."""
    rng = random.Random(seed)
    weights = _weights(rng, hosts)
    at = 0.0
    while True:
        at += rng.expovariate(1 / gap)
        (kind,) = rng.choices(list(mix), list(mix.values()))
        targets = _draw(rng, weights, math.ceil(hosts / 8) if kind == "eighth" else 1)
        deadlines = {"freeze": rng.uniform(2, 4), "slow": 6}.get(kind, rng.uniform(2, 6))
        fault = Fault(at, kind, () if kind in ("coordinator", "stage", "power") else targets, deadlines * deadline)
        if kind == "cut":
            others = [host for host in range(hosts) if host not in targets]
            pair = mix is not STORM and others and rng.random() < 0.4
            direction = rng.choice(("both", "both", "out", "in"))
            fault = msgspec.structs.replace(fault, direction=direction, peers=(rng.choice(others),) if pair else ())
        yield msgspec.structs.replace(fault, stage=rng.randrange(hosts)) if kind == "stage" else fault


def read_faults(path: str, hosts: int) -> list[Fault]:
    """Reads one JSON object per line. Each `join` adds a host, with the next number."""
    try:
        lines = Path(path).read_text("utf-8-sig").splitlines()
    except UnicodeDecodeError:
        raise Refused(f"Cannot read the --faults file: {path} is not in UTF-8. Save it with that encoding.") from None
    except (OSError, ValueError) as error:
        raise Refused(f"Cannot read the --faults file: {error}") from None
    numbered = [(n, line) for n, line in enumerate(lines, 1) if line.strip() and not line.lstrip().startswith("#")]
    faults = sorted(((n, _parse(line, f"{path}, line {n}")) for n, line in numbered), key=lambda pair: pair[1].at)
    for number, fault in faults:
        hosts += fault.kind == "join"
        if (highest := max((*fault.hosts, *fault.peers), default=0)) >= hosts:
            raise Refused(f"{path}, line {number}: there is no host {highest}. The hosts are 0 to {hosts - 1}.")
    return [fault for _, fault in faults]


def _parse(line: str, where: str) -> Fault:
    try:
        return msgspec.json.decode(line, type=Fault)
    except msgspec.DecodeError as error:
        raise Refused(f'{where}: {error}. Example of a line: {{"at": 3, "kind": "freeze", "hosts": [1]}}.') from None


def _weights(rng: random.Random, hosts: int) -> list[float]:
    """Each host's relative chance of being hit. A tenth of the hosts get half of the faults."""
    unlucky = rng.sample(range(hosts), max(1, round(hosts / 10)))
    return [1 / len(unlucky) if host in unlucky else 1 / (hosts - len(unlucky)) for host in range(hosts)]


def _draw(rng: random.Random, weights: list[float], count: int) -> tuple[int, ...]:
    drawn: set[int] = set()
    while len(drawn) < count:
        drawn.update(rng.choices(range(len(weights)), weights))
    return tuple(sorted(drawn))

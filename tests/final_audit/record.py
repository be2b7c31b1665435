"""One run of a packed record, as the checks see it. Times are seconds from the common start, by the recorders."""

import json
import lzma
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from math import inf
from pathlib import Path

OUT = ("kill", "term", "power", "freeze", "cut")  # The faults that take something out of the run.


@dataclass(frozen=True)
class Blow:
    """A fault as one machine noted it."""

    machine: str
    what: str
    t: float
    end: float
    pid: int | None = None
    process: str = ""
    only: str = ""
    how: str = ""
    peers: tuple[str, ...] = ()


@dataclass(frozen=True)
class Sight:
    t: float
    machine: str
    event: dict


@dataclass
class Run:
    events: list[dict]
    machines: dict[str, dict]
    truth: dict[str, list[list[int]]]
    made: dict[str, list[list[int]]]
    met: list[list[int]]
    strays: int

    def named(self, *roles: str) -> list[str]:
        return [name for name, machine in self.machines.items() if machine["log"][0]["role"] in roles]

    def rows(self, kind: str, *labels: str) -> list[dict]:
        rows = [row | {"machine": name} for name, machine in self.machines.items() for row in machine["log"]]
        rows = [row for row in rows if row["kind"] == kind and (not labels or row["label"] in labels)]
        return sorted(rows, key=lambda row: row["t"])

    @cached_property
    def hosts(self) -> list[str]:
        return self.named("host", "alone")

    @cached_property
    def steps(self) -> int:
        return self.rows("boot")[0]["steps"]

    @cached_property
    def blows(self) -> list[Blow]:
        faults = [{key: value for key, value in row.items() if key != "kind"} for row in self.rows("fault")]
        return [Blow(**fault) for fault in faults]

    @cached_property
    def sights(self) -> dict[str, list[Sight]]:
        """What each host printed, in order."""
        streams = {}
        for name in self.hosts:
            pairs = zip(accumulate(self.machines[name]["when"]), accumulate(self.machines[name]["which"]), strict=True)
            streams[name] = [Sight(when / 100, name, self.events[which]) for when, which in pairs]
        return streams

    @cached_property
    def lives(self) -> list[tuple[str, float, float, int | None]]:
        """Each start of the command on a host: when it began and ended, and its status unless the power went."""
        lives = []
        for name in self.hosts:
            log = self.machines[name]["log"]
            marks = [row for row in log if row["kind"] in ("start", "exit") or row.get("what") == "power"]
            for begun, ended in zip(marks, [*marks[1:], {"t": inf}], strict=True):
                if begun["kind"] == "start":
                    lives.append((name, begun["t"], ended["t"], ended.get("status")))
        return lives

    @cached_property
    def news(self) -> dict[str, list[Sight]]:
        """By kind, the first sight of each event."""
        first: dict[int, Sight] = {}
        for sight in sorted((sight for stream in self.sights.values() for sight in stream), key=lambda sight: sight.t):
            first.setdefault(id(sight.event), sight)
        return {kind: [sight for sight in first.values() if sight.event["event"] == kind] for kind in KINDS}

    def between(self, kind: str, since: float, until: float) -> list[Sight]:
        return [sight for sight in self.news[kind] if since <= sight.t <= until]

    def layout(self, t: float) -> Sight | None:
        return next(reversed(self.between("layout", -inf, t)), None)

    def saved(self, t: float) -> int:
        return max((sight.event["step"] for sight in self.between("saved", -inf, t)), default=0)

    def during(self, since: float, until: float, *whats: str, among: list[str] | None = None) -> list[Blow]:
        blows = [blow for blow in self.blows if blow.t <= until and blow.end >= since and blow.what in whats]
        return [blow for blow in blows if among is None or blow.machine in among]

    def reach(self, blow: Blow) -> int:
        """How many other hosts a blow parts its machine from."""
        others = set(self.hosts) - {blow.machine}
        return len(others & set(blow.peers) if blow.what in ("cut", "lossy") else others)

    def is_split(self, blow: Blow) -> bool:
        """Whether it cuts a host from some hosts only."""
        return blow.what == "cut" and 0 < self.reach(blow) < len(self.hosts) - 1

    def takes_out(self, blow: Blow) -> bool:
        return blow.what in OUT and blow.machine in self.hosts and self.reach(blow) == len(self.hosts) - 1

    def store_troubled(self, since: float, until: float) -> bool:
        return bool(self.during(since, until, "full", "slow", among=self.named("store", "alone")))


KINDS = ("started", "layout", "step", "evaluated", "saved", "evicted", "paused", "restored", "warning", "failed")


def load(path: Path) -> dict[str, dict]:
    return json.loads(lzma.decompress(path.read_bytes()))

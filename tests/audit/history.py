"""The history of an audited run: its format, and the queries that the checks share.

A history is a folder of `.jsonl` files. Every row has `kind`, `machine` and `t`, the seconds since the audit's common
start. `t` comes from the recorder's monotonic clock and never from Unbroken. README.md lists the kinds of row.
The rows of `unbroken reference` have the machine name "reference".
"""

import json
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import StrEnum, auto
from functools import cached_property
from math import inf
from pathlib import Path
from typing import Any, Self

Row = dict[str, Any]
REFERENCE = "reference"


class Kind(StrEnum):
    """A kind of fault. recorder/faults.py says what each does."""

    KILL = auto()
    TERM = auto()
    INTERRUPT = auto()
    POWER = auto()
    FREEZE = auto()
    HICCUP = auto()
    THROTTLE = auto()
    BUSY = auto()
    HANG = auto()
    BIT_FLIP = auto()
    WRONG_UPDATE = auto()
    CUT = auto()
    STORE_CUT = auto()
    LOSSY = auto()
    SLOW_LINK = auto()
    CLOCK = auto()
    FULL_DISK = auto()
    QUOTA = auto()
    JUNK = auto()
    FORGE = auto()
    INTRUDE = auto()
    SNIFF = auto()
    BROWSE = auto()


SILENCING = (Kind.KILL, Kind.POWER, Kind.FREEZE, Kind.CUT, Kind.HANG)
"""The faults after which a worker must be evicted."""
DOWN = (*SILENCING, Kind.TERM, Kind.INTERRUPT)
CORRUPTING = (Kind.BIT_FLIP, Kind.WRONG_UPDATE)


@dataclass(frozen=True)
class Fault:
    """A fault on one machine, from `t` to `end`. Faults that hit several machines together share an `id`."""

    kind: Kind
    machine: str
    t: float
    end: float
    id: str
    pid: int | None = None  # The one process that was hit, or None for all of the machine's.
    peers: Collection[str] = ()  # The machines that a cut separates this one from.
    layer: int | None = None  # The layer that was corrupted, and its latest update at that time.
    step: int | None = None

    def hits(self, process: Row) -> bool:
        """Whether the fault hit this worker or coordinator of a `layout` event."""
        return process["host"] == self.machine and self.pid in (None, process["pid"])

    def __str__(self) -> str:
        return f"the {self.kind} of {self.machine} at {self.t:.2f}"


@dataclass(eq=False)
class Launch:
    """One start of `unbroken join` or `unbroken run` on a host. `status` is None if no exit was recorded."""

    machine: str
    t: float
    steps: int
    workers: int
    command: list[str]
    end: float = inf
    status: int | None = None
    printed: list[Row] = field(default_factory=list, repr=False)

    def events(self, *names: str) -> list[Row]:
        return [event for event in self.printed if event.get("event") in names]


def parse(line: str) -> Row:
    """A line of JSON as a dict. Anything else becomes {"junk": line}, for a check to report."""
    try:
        return dict(json.loads(line))
    except (ValueError, TypeError):
        return {"junk": line}


def read_rows(path: Path) -> list[Row]:
    """The complete rows of a file. A loss of power may have cut the last one short."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def within(rows: Iterable[Row], since: float, until: float) -> list[Row]:
    return [row for row in rows if since <= row["t"] <= until]


def hosts_of(layout: Row) -> set[str]:
    return {worker["host"] for worker in layout["workers"]}


class History:
    """The rows of one run, ordered by time."""

    def __init__(self, rows: Iterable[Row], reference: Self | None = None) -> None:
        self.reference, self._rows = reference, defaultdict[str, list[Row]](list)
        for row in sorted(rows, key=lambda row: row["t"]):
            self._rows[row["kind"]].append(row)
        self.config = self._rows["config"][0]
        self.hosts: set[str] = set(self.config["hosts"])
        self.deadline: float = self.config["deadline"]
        self.steps: int = self.config["steps"]
        self.single_host = len(self.hosts) == 1
        self.min_stages: int = 1 if self.single_host else self.config["stages"]
        self.has_relays = any(flag.startswith("--fan-in") for flag in self.config["flags"])

    @classmethod
    def of(cls, rows: list[Row]) -> Self:
        reference = cls(row for row in rows if row["machine"] == REFERENCE or row["kind"] == "config")
        return cls((row for row in rows if row["machine"] != REFERENCE), reference)

    def rows(self, kind: str, since: float = -inf, until: float = inf) -> list[Row]:
        return within(self._rows[kind], since, until)

    def answers(self, *labels: str) -> list[Row]:
        return [answer for answer in self._rows["answer"] if answer["label"] in labels]

    @cached_property
    def job(self) -> Row:
        """What the job said about itself in the reference run: see witness.describe."""
        return self.reference.rows("job")[-1]

    # What the hosts printed

    @cached_property
    def launches(self) -> list[Launch]:
        launches, current = [], dict[str, Launch]()
        power = [row for row in self._rows["fault"] if row["fault"] == Kind.POWER]
        for row in sorted(
            self._rows["start"] + self._rows["stdout"] + self._rows["exit"] + power, key=lambda r: r["t"]
        ):
            machine, t = row["machine"], row["t"]
            if row["kind"] == "start":
                current[machine] = Launch(machine, t, row["steps"], row["workers"], row["command"])
                launches.append(current[machine])
            elif launch := current.get(machine):
                if row["kind"] == "stdout":
                    launch.printed.append(parse(row["line"]) | {"t": t, "machine": machine, "line": row["line"]})
                elif launch.end == inf:
                    launch.end, launch.status = t, row.get("status")
        return launches

    def launch_at(self, machine: str, t: float) -> Launch | None:
        return next((x for x in reversed(self.launches) if x.machine == machine and x.t <= t), None)

    @cached_property
    def _printed(self) -> dict[str, list[Row]]:
        by_name = defaultdict(list)
        for event in sorted((event for launch in self.launches for event in launch.printed), key=lambda e: e["t"]):
            by_name[event.get("event")].append(event)
        return by_name

    @cached_property
    def _distinct(self) -> dict[str, list[Row]]:
        by_name = defaultdict(list)
        for name, printed in self._printed.items():
            first: dict[str, Row] = {}
            for event in printed:
                first.setdefault(event["line"], event | {"seen": {}})["seen"].setdefault(event["machine"], event["t"])
            by_name[name] = list(first.values())
        return by_name

    def printed(self, name: str, since: float = -inf, until: float = inf) -> list[Row]:
        """Each printing of the events of this name, by any host."""
        return within(self._printed[name], since, until)

    def events(self, name: str, since: float = -inf, until: float = inf) -> list[Row]:
        """Each event once, at its first printing. `seen` maps every host that printed it to the time."""
        return within(self._distinct[name], since, until)

    def layout_at(self, t: float) -> Row:
        empty = {"t": -inf, "workers": [], "coordinator": {"host": "", "pid": 0}}
        return [empty, *self.events("layout", until=t)][-1]

    def saved_at(self, t: float) -> int:
        """The newest step that had been reported as saved by this time."""
        return max((event["step"] for event in self.events("saved", until=t)), default=0)

    @cached_property
    def stored_events(self) -> list[Row]:
        """What `unbroken history --examples` printed at the end."""
        return [parse(line) for answer in self.answers("final history") for line in answer["out"].splitlines()]

    # What the reference computed

    @cached_property
    def true_events(self) -> dict[tuple[str, int], Row]:
        return {(name, e["step"]): e for name in ("step", "evaluated") for e in self.reference.events(name)}

    def true_loss(self, step: int) -> float | None:
        return self.true_events.get(("step", step), {}).get("loss")

    @cached_property
    def true_checksums(self) -> dict[int, dict[str, list[int]]]:
        """By step and parameter name, as witness.checksums gives them. Real updates overwrite the preflight's."""
        checksums = defaultdict(dict)
        for update in self.reference.rows("update"):
            if 0 < update["step"] <= self.steps:
                checksums[update["step"]] |= update["checksums"]
        return dict(checksums)

    def is_true(self, update: Row) -> bool:
        return update["checksums"].items() <= self.true_checksums.get(update["step"], {}).items()

    @cached_property
    def true_hashes(self) -> dict[int, dict[str, list[str]]]:
        return {row["step"]: row["hashes"] for row in self.reference.rows("hashes")}

    # Faults

    @cached_property
    def _faults(self) -> list[Fault]:
        faults = []
        for row in self._rows["fault"]:
            t = row["t"]
            if row.get("external"):  # Its logged time is rough. The machines' pings show when it really began.
                victims = {other["machine"] for other in self._rows["fault"] if other["id"] == row["id"]}
                near = [gap for gap in self._rows["silence"] if abs(gap["since"] - t) < 3]
                t = max((gap["since"] for gap in near if victims & {gap["machine"], gap["peer"]}), default=t)
            details = {key: row[key] for key in ("pid", "peers", "layer", "step") if key in row}
            faults.append(Fault(Kind(row["fault"]), row["machine"], t, row["end"], row["id"], **details))
        return faults

    def faults(
        self, *kinds: Kind, since: float = -inf, until: float = inf, on: Collection[str] | None = None
    ) -> list[Fault]:
        """The faults of these kinds that overlap the interval, on these machines (by default, the hosts)."""
        machines = self.hosts if on is None else on
        return [
            f for f in self._faults if f.kind in kinds and f.machine in machines and f.t <= until and since <= f.end
        ]

    def store_faults(self, *kinds: Kind, since: float = -inf, until: float = inf) -> list[Fault]:
        store = self.hosts if self.single_host else [self.config["store"]]
        return self.faults(*kinds, since=since, until=until, on=store)

    def store_outages(self, since: float, until: float) -> list[Fault]:
        return [] if self.single_host else self.store_faults(*SILENCING, since=since, until=until)

    def groups(self, *kinds: Kind) -> list[list[Fault]]:
        """The hosts' faults of these kinds, grouped by `id`."""
        groups = defaultdict(list)
        for fault in self.faults(*kinds):
            groups[fault.id].append(fault)
        return list(groups.values())

    def is_partial(self, fault: Fault) -> bool:
        """Whether the fault is a cut that leaves the host connected to some other hosts."""
        return fault.kind == Kind.CUT and bool(self.hosts - {fault.machine, *fault.peers})

    def splits(self, since: float = -inf, until: float = inf) -> list[list[Fault]]:
        """The partitions into two sides of several hosts, each as the cuts on one side."""
        cuts = [group for group in self.groups(Kind.CUT) if len(group) > 1 and self.is_partial(group[0])]
        return [group for group in cuts if any(f.t <= until and since <= f.end for f in group)]

    def hosts_down(self, since: float, until: float) -> set[str]:
        """The hosts that a fault took out of the run as a whole at some time in the interval."""
        faults = self.faults(*DOWN, since=since, until=until)
        return {fault.machine for fault in faults if fault.pid is None and not self.is_partial(fault)}

    def hits_coordinator(self, fault: Fault) -> bool:
        return fault.hits(self.layout_at(fault.t)["coordinator"])

    def victims(self, fault: Fault) -> list[Row]:
        return [worker for worker in self.layout_at(fault.t)["workers"] if fault.hits(worker)]

    def loses_a_layer(self, layout: Row, faults: list[Fault]) -> bool:
        """Whether the faults hit every holder of some layer."""
        spared = [worker for worker in layout["workers"] if not any(fault.hits(worker) for fault in faults)]
        return len({layer for worker in spared for layer in worker["layers"]}) < self.job["layers"]


def load(folder: Path) -> list[Row]:
    return [row for path in sorted(folder.rglob("*.audit.jsonl")) for row in read_rows(path)]

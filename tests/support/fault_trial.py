"""A fault test's run: starts hosts, injects faults at chosen points ("traps"), and compares with `reference`."""

import functools
import itertools
import json
import tempfile
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self

import psutil

from tests.support.harness import JOBS, Bits, Command, Event, bits_of, sets, unbroken
from tests.support.servers import eventually
from tests.support.waiting import gate_in
from unbroken.observe.verify import verify

JOB = JOBS / "trapped.py"
VARIED = JOBS / "varied.py"
DEADLINE = 4.0
"""Seconds. Long enough that no worker is starved for a full deadline, even on two busy cores."""
LATENESS = 0.25
"""Seconds that a busy machine may add to an eviction, by scheduling the coordinator late."""


class PassTimes(NamedTuple):
    """Seconds for one micro-batch in any one layer. A run plans and balances by these, whatever its passes take."""

    forward: float
    backward: float
    deferred: float
    """The part of `backward` that a split pass leaves for later."""
    load: float
    """What the first and the last layer add to `forward`."""


DECLARED = {
    JOB: PassTimes(0.00025, 0.00035, 0.00009, 0.00055),
    VARIED: PassTimes(0.0047, 0.0005, 0.000001, 0.0008),
    JOBS / "roomy.py": PassTimes(0.0002, 0.0004, 0.00014, 0.00045),
}
"""About what an idle machine measures. The passes of other jobs are measured."""


@functools.cache
def reference(job: Path, *arguments: str) -> Bits:
    with tempfile.TemporaryDirectory() as folder:
        return unbroken("reference", job, "--dir", folder, "--json", *arguments).bits()


def pids(layout: Event) -> set[int]:
    return {worker["pid"] for worker in layout["workers"]}


def oldest(layout: Event) -> int:
    """The pid of the worker that started first. It is not always the lowest, since pids wrap around."""
    return min(pids(layout), key=lambda pid: (psutil.Process(pid).create_time(), pid))


def dp_groups(layout: Event) -> list[list[int]]:
    """The pids of each stage."""
    stages = sorted({worker["stage"] for worker in layout["workers"]})
    return [[worker["pid"] for worker in layout["workers"] if worker["stage"] == stage] for stage in stages]


def boss(layout: Event) -> int:
    """The coordinator's pid."""
    return int(layout["coordinator"]["pid"])


def settled(host: Command, workers: int, without: Collection[int] = (), since: int = 0) -> Event:
    """Waits for a layout that has `workers` workers and none of the pids `without`, and that has completed a step."""

    def find() -> Event | None:
        assert host.process.poll() is None, f"the host has ended\n{host.story()}"
        layout = None
        for event in host.events[since:]:
            if event["event"] in ("layout", "evicted", "paused"):
                layout = event if event["event"] == "layout" else None
                stepped = False
            stepped = layout is not None and (stepped or event["event"] == "step")
        fits = layout and len(pids(layout)) == workers and not {*pids(layout), boss(layout)} & set(without)
        return layout if fits and stepped else None

    return eventually(find, f"a step on {workers} workers")


def evictions(host: Command, since: int = 0) -> dict[int, Event]:
    """By pid: the first eviction of each worker that was ever in a layout."""
    known = {worker["id"]: worker["pid"] for layout in host.all("layout") for worker in layout["workers"]}
    found = [e for e in host.events[since:] if e["event"] == "evicted" and e["worker"] in known]
    return {known[event["worker"]]: event for event in reversed(found)}


def undone(host: Command) -> list[Event]:
    return [event for event in host.all("warning") if "before it had confirmed the update" in event["message"]]


def evicted_in_time(host: Command, pid: int, injected_at: float, since: int = 0) -> Event:
    event = eventually(lambda: evictions(host, since).get(pid), f"the eviction of {pid}")
    print(f"evicted after {event['time'] - injected_at:.3f} s: {event['reason']}")
    assert event["time"] - injected_at < DEADLINE + LATENESS
    return event


@dataclass(frozen=True)
class Firing:
    """Where and when a trap injected its fault."""

    pid: int
    time: float


@dataclass(frozen=True)
class Trap:
    """A fault that a worker injects into itself when it reaches a chosen phase."""

    folder: Path
    name: str

    def firings(self) -> list[Firing]:
        names = [path.name.split() for path in self.folder.glob(f"{self.name} *")]
        return [Firing(int(pid), float(time)) for _, pid, time in names]

    def fired(self) -> Firing:
        return eventually(self.firings, f"trap {self.name} to fire")[0]


class Entry(NamedTuple):
    """A line of the log (`diary`) in which the workers record what they do."""

    pid: int
    what: str
    step: int
    details: tuple[int, ...]
    """A pass's first layer and micro-batch, or the generation in which a step was begun."""


class Trial:
    """One run with its hosts and traps. Leaving the `with` block kills all its processes.

    Until `hurry`, the run goes on only while its test waits for something: see waiting.py.
    """

    def __init__(
        self,
        folder: Path,
        *flags: object,
        deadline: float = DEADLINE,
        job: Path = JOB,
        seed: int = 0,
        measured: bool = False,
        **given: object,
    ) -> None:
        """`flags` go to every host, and the keyword arguments in `given` go to the job.

        A test of measuring passes `measured`, so that the run times its passes in place of using `DECLARED`.
        """
        self._times = None if measured else DECLARED.get(job)
        self.directory, self._traps = folder / "run", folder / "traps"
        self._traps.mkdir(parents=True)
        self._job, self._numbers, self._held = (job, *sets(seed=seed, **given)), itertools.count(), ExitStack()
        self._armed: list[Trap] = []
        self._flags = [*self._job, "--dir", self.directory, "--json", "--deadline", deadline, *flags]

    def __enter__(self) -> Self:
        self._held.enter_context(gate_in(self._traps))
        return self

    def __exit__(self, *error: object) -> None:
        self._held.__exit__(*error)

    @property
    def environment(self) -> dict[str, str]:
        """Environment variables that make any command obey the traps."""
        return {"TRAPS": str(self._traps)} | ({"DECLARED_TIMES": json.dumps(self._times)} if self._times else {})

    def hurry(self) -> None:
        """Opens the gate and stops slowing down the steps, so that the run finishes soon."""
        (self._traps / "hurry").touch()

    def run(self, workers: int, *flags: object) -> Command:
        return self._start("run", *self._flags, "--workers", workers, *flags)

    def join(self, etcd: str, workers: int, *flags: object, prefix: Sequence[str] = ()) -> Command:
        return self._start("join", *self._flags, "--etcd", etcd, "--workers", workers, *flags, prefix=prefix)

    def arm(
        self,
        phase: str,
        action: str,
        argument: float | str = 0,
        only: int | None = None,
        again: bool = False,
        spare: Collection[int] = (),
    ) -> Trap:
        """See traps.py for phases and actions. The trap fires once, in the worker `only` or else the first."""
        trap = Trap(self._traps, f"{phase}.{next(self._numbers)}")
        draft = self._traps / "draft"
        draft.write_text(
            json.dumps(
                {
                    "name": trap.name,
                    "action": action,
                    "argument": argument,
                    "only": only,
                    "again": again,
                    "spare": list(spare),
                }
            )
        )
        draft.rename(self._traps / phase)
        self._armed.append(trap)
        return trap

    def disarm(self, phase: str) -> None:
        (self._traps / phase).unlink()

    def diary(self, *kinds: str) -> list[Entry]:
        path = self._traps / "diary"
        lines = (line.split() for line in (path.read_text() if path.exists() else "").split("\n")[:-1])
        return [Entry(int(p), what, int(n), tuple(map(int, rest))) for p, what, n, *rest in lines if what in kinds]

    @contextmanager
    def before_a_step(self, host: Command, workers: int) -> Iterator[tuple[int, Event]]:
        """Blocks all `workers` workers at the start of a step, so that several traps can be armed for that step."""

        def layout_at(step: int) -> Event | None:
            begun = {entry.pid: entry.details[0] for entry in self.diary("begin") if entry.step == step}
            layout = host.all("layout")[-1]
            return layout if all(begun.get(pid) == layout["generation"] for pid in pids(layout)) else None

        while True:
            settled(host, workers)
            step = self.diary("begin")[-1].step + 1
            (gate := self._traps / f"gate {step}").touch()
            in_time = self.diary("begin")[-1].step < step
            layout = eventually(lambda: layout_at(step), f"step {step} to begin") if in_time else None  # noqa: B023
            if layout and len(pids(layout)) == workers:
                break
            gate.unlink()
        yield step, layout
        gate.unlink()

    @contextmanager
    def gate(self, step: int) -> Iterator[None]:
        """No worker begins this step inside the `with` block."""
        (gate := self._traps / f"gate {step}").touch()
        yield
        gate.unlink()

    def finish(self, *hosts: Command) -> None:
        """Lets the run end, and checks that every trap fired and that the results equal the reference."""
        self.hurry()
        expected = reference(*self._job)
        for host in hosts:
            host.wait()
            assert host.bits().items() <= expected.items()
            assert host.all("finished")[-1]["hash"] == expected[max(expected)][-1]
            assert "Traceback" not in host.errors
        assert all(trap.firings() for trap in self._armed)
        assert bits_of(unbroken("history", self.directory).events) == expected
        result = verify(str(self.directory))  # The command would spend seconds on importing PyTorch.
        assert result.ok, str(result)

    def _start(self, *words: object, prefix: Sequence[str] = ()) -> Command:
        env = self.environment | {"UNBROKEN_TOKEN": "a token that is only for the tests"}
        return self._held.enter_context(Command(*words, env=env, prefix=prefix))

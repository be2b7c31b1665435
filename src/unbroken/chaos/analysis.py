"""Computes goodput and the time lost to faults, as benchmarks/README.md defines them.

The only inputs are step completion times and a fault log, so this works for other trainers too.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median

from unbroken import events
from unbroken.chaos.faults import InjectedFault

_MIN_STEPS = 3  # Minimum steps after a fault that count towards its cost. The first may have been nearly done.
_RECOVERED = 1.5  # Throughput has recovered when a step takes at most this multiple of the steady step time.
_MAX_SAMPLE = 20  # Maximum number of steps used to estimate the steady step time.


@dataclass(frozen=True)
class CompletedStep:
    time: float  # When the step completed, on the fault log's clock.
    number: int
    tokens: float


@dataclass(frozen=True)
class TimeLost:
    """The time lost to one incident, beyond what the remaining hosts would have needed anyway."""

    kind: str  # A fault's kind, "return" for a host that joined or rejoined, or "overlap" for inseparable faults.
    time: float
    seconds: float  # Noise can make this slightly negative.


@dataclass(frozen=True)
class FaultCost:
    """Statistics of the seconds lost to the faults of one kind."""

    kind: str
    count: int
    median: float
    worst: float


class Timeline:
    """A run's steps and faults over time. `hosts` is the initial number of hosts. A repeated step counts once."""

    def __init__(self, steps: Iterable[CompletedStep], faults: Sequence[InjectedFault], hosts: int) -> None:
        self._steps: list[CompletedStep] = []
        for step in sorted(steps, key=lambda step: (step.time, step.number)):
            if not self._steps or step.number > self._steps[-1].number:
                self._steps.append(step)
        self._times = [step.time for step in self._steps]
        self._faults, self._hosts = faults, hosts
        self._changes = sorted({time for f in faults for time in (f.time, f.until) if time is not None})

    def capacity(self, time: float) -> float:
        """The number of hosts that are up at `time`, according to the fault log. A slowed host counts as half."""
        active = [fault for fault in self._faults if fault.covers(time)]
        down = {host for fault in active if fault.disables for host in fault.hosts}
        slowed = {host for fault in active if fault.kind == "slow" for host in fault.hosts} - down
        joined = sum(len(f.hosts) for f in self._faults if f.kind == "join" and f.time <= time)
        return self._hosts + joined - len(down) - len(slowed) / 2

    def goodput(self) -> float:
        """Tokens per second, from the end of the first step to the end of the last."""
        if len(self._steps) < 2:
            return 0.0
        tokens = sum(b.tokens * (b.number - a.number) for a, b in pairwise(self._steps))
        return tokens / (self._times[-1] - self._times[0])

    def mean_capacity(self) -> float:
        if len(self._steps) < 2:
            return self._hosts
        intervals = self._intervals(self._times[0], self._times[-1])
        return fmean([capacity for _, capacity in intervals], [seconds for seconds, _ in intervals])

    def share_of_ideal(self, host_rate: float) -> float:
        """Goodput relative to the hosts that were up, if each gave `host_rate` tokens per second."""
        return self.goodput() / (host_rate * self.mean_capacity())

    def time_lost(self, returns: Iterable[float] = ()) -> list[TimeLost]:
        """One entry per incident. `returns` are the times at which the trainer admitted hosts, if it reports them."""
        injected = [(fault.time, str(fault.kind)) for fault in self._faults if fault.kind != "join"]
        incidents = sorted(injected + [(time, "return") for time in returns])
        incidents = [(t, kind) for t, kind in incidents if self._times and self._times[0] < t < self._times[-1]]
        host_time, found = self._single_host_step_time(), []
        while incidents:
            # Group the incidents that begin before throughput has recovered from the previous one.
            group, first = [incidents.pop(0)], None
            while True:
                next_at = incidents[0][0] if incidents else self._times[-1]
                start, end, step_time = self._recovery(*group[-1], next_at, host_time)
                first = start if first is None else first
                if not incidents or self._times[end] <= next_at:
                    break
                group.append(incidents.pop(0))
            wall = sum(seconds for seconds, hosts in self._intervals(self._times[first], self._times[end]) if hosts)
            done = self._steps[end].number - self._steps[first].number
            found.append(TimeLost(_group_kind([kind for _, kind in group]), group[0][0], wall - done * step_time))
        return found

    def _recovery(self, time: float, kind: str, next_at: float, host_time: float) -> tuple[int, int, float]:
        """The indices of the last step before an incident and of the step at recovery, and the steady step time."""
        before, last = bisect_right(self._times, time) - 1, len(self._times) - 1
        end = min(before + _MIN_STEPS, last)
        steady = range(end, min(bisect_right(self._times, next_at) - 1, end + _MAX_SAMPLE))
        # A trainer should rebalance around a slowed host, so the steps that this host delays are no baseline.
        measured = len(steady) >= _MIN_STEPS and kind != "slow"
        estimate = host_time / max(self.capacity(self._times[end]), 0.5)
        step_time = median(map(self._step_time, steady)) if measured else estimate
        while end < last and self._times[end + 1] <= next_at and self._step_time(end) > _RECOVERED * step_time:
            end += 1
        # A join is reported only after the work of admitting the host, so its window starts one step earlier.
        return max(before - (kind == "return"), 0), end, step_time

    def _step_time(self, index: int) -> float:
        """The duration of the step that follows `index`."""
        this, following = self._steps[index : index + 2]
        return (following.time - this.time) / (following.number - this.number)

    def _single_host_step_time(self) -> float:
        """The time that a typical step would take on a single host."""
        indices = range(0, len(self._steps) - 1, 1 + len(self._steps) // 1000)
        return median([self._step_time(i) * self.capacity(self._times[i]) for i in indices] or [0.0])

    def _intervals(self, start: float, end: float) -> list[tuple[float, float]]:
        """Splits a period into (seconds, capacity) intervals of constant capacity."""
        edges = [start, *(time for time in self._changes if start < time < end), end]
        return [(b - a, self.capacity(a)) for a, b in pairwise(edges)]


def costs(losses: Iterable[TimeLost]) -> list[FaultCost]:
    by_kind: dict[str, list[float]] = defaultdict(list)
    for loss in losses:
        by_kind[loss.kind].append(loss.seconds)
    return [FaultCost(kind, len(lost), median(lost), max(lost)) for kind, lost in sorted(by_kind.items())]


def completed_steps(run_events: Iterable[events.Event]) -> list[CompletedStep]:
    return [CompletedStep(e.time, e.step, e.count) for e in run_events if isinstance(e, events.Stepped)]


def join_times(run_events: Iterable[events.Event]) -> list[float]:
    """The times of the layouts that added a worker."""
    layouts = sorted((e for e in run_events if isinstance(e, events.LaidOut)), key=lambda event: event.time)
    return [b.time for a, b in pairwise(layouts) if {w.id for w in b.workers} - {w.id for w in a.workers}]


def _group_kind(kinds: list[str]) -> str:
    """Names a group of overlapping incidents. The joins that end a power or stage loss belong to that loss."""
    alone = len(kinds) == 1 or (kinds[0] in ("power", "stage") and set(kinds[1:]) == {"return"})
    return kinds[0] if alone else "overlap"

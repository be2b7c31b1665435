"""Where the time of a step goes, by the workers' traces. An error in a host's clock shifts its times."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from statistics import fmean, median

import numpy

from harness.breakdown.text import QUANTILES, quantiles, table
from unbroken.checkpoint.records.traces import Interval, StepTrace

_WAITED = 0.005
"""Seconds. A shorter gap between two passes is the event loop's, or the network's use of the core."""


@dataclass(frozen=True)
class Pass:
    worker: str
    kind: str
    chunk: int
    micro_batch: int
    start: float
    end: float


class WorkerStep:
    """One worker's last attempt at a step."""

    def __init__(self, trace: StepTrace) -> None:
        self.worker, self.stage = trace.worker, trace.stage
        self.began = max(one.start for one in trace.intervals if one.name == "clear")
        self.intervals = [one for one in trace.intervals if one.start >= self.began and one.activity != "sum"]
        passes = (one for one in self.intervals if one.activity == "compute" and one.name != "evaluation")
        self.passes = sorted((_pass(trace.worker, one) for one in passes), key=lambda one: one.start)
        self.busy = sum(one.end - one.start for one in self.passes)

    def phases(self) -> dict[str, float]:
        """The Unix time at which it had finished each phase."""
        commit = {one.name: one for one in self.intervals if one.activity == "commit"}
        return {
            "has begun the step": self.began,
            "has its first input": self.passes[0].start,
            "has run its last pass": self.passes[-1].end,
            "has finished the all-reduce": commit["check"].start,
            "has voted": commit["wait"].start,
            "has the decision": _end(commit["wait"]),
            "has applied the update": max(map(_end, self.intervals)),
        }

    def spent(self, until: float) -> Counter[str]:
        """Seconds by what the worker did, up to a Unix time."""
        spent = Counter[str]()
        for one in self.intervals:
            spent[self._label(one)] += max(min(_end(one), until) - one.start, 0)
        spent["between these: the event loop"] = min(max(map(_end, self.intervals)), until) - self.began - spent.total()
        return spent

    def _label(self, one: Interval) -> str:
        if one.activity == "compute":
            return "computing: passes, and all that preempts them"
        if one.activity in ("save", "load"):
            return "disk: checkpoints"
        if one.name != "wait":
            is_exchange = one.activity == "exchange"
            return "sending: the all-reduce's own work" if is_exchange else "computing: checks and the update"
        if one.activity == "commit":
            return "waiting for the decision"
        if one.start < self.passes[0].start:
            return "waiting for the first input"
        return "waiting for a later input" if one.start < self.passes[-1].start else "waiting for the all-reduce"


class Step:
    """All workers' traces of one step."""

    def __init__(self, traces: Sequence[StepTrace]) -> None:
        every = (WorkerStep(trace) for trace in traces if any(one.name == "clear" for one in trace.intervals))
        self.workers = {worker.worker: worker for worker in every if worker.passes}
        self.zero = median(worker.began for worker in self.workers.values())
        self.phases: dict[str, list[float]] = defaultdict(list)
        """When each worker had finished a phase, in seconds from the median worker's beginning."""
        lengths: dict[tuple[str, int], list[float]] = defaultdict(list)
        for worker in self.workers.values():
            for name, time in worker.phases().items():
                self.phases[name].append(time - self.zero)
            for one in worker.passes:
                lengths[one.kind, one.chunk].append(one.end - one.start)
        self._usual = {key: fmean(seconds) for key, seconds in lengths.items()}

    def usual_seconds(self, passes: Sequence[Pass]) -> float:
        """How long these passes took the average worker of their stage."""
        return sum(self._usual[one.kind, one.chunk] for one in passes)

    def critical_path(self) -> list[tuple[Pass, float]]:
        """From the last pass back to the first: each pass that the next had to wait for, and the gap between them."""
        passes = {(p.kind, p.chunk, p.micro_batch): p for worker in self.workers.values() for p in worker.passes}
        current, path = max(passes.values(), key=lambda one: one.end), []
        needed_at, seen = current.end, set()
        while current and current not in seen:
            seen.add(current)
            # A pass may go on after it has sent its output. The rest of it holds nobody up.
            path.append((replace(current, end=min(current.end, needed_at)), max(needed_at - current.end, 0)))
            own = self.workers[current.worker].passes
            before = own[place - 1] if (place := own.index(current)) else None
            source = {"forward": current.chunk - 1, "backward": current.chunk + 1}.get(current.kind)
            sender = passes.get((current.kind, source, current.micro_batch))
            has_waited = not before or (sender and min(sender.end, current.start) > before.end + _WAITED)
            needed_at, current = current.start, sender if has_waited else before
        return path


def _pass(worker: str, interval: Interval) -> Pass:
    kind, place = interval.name.split()[:2]
    chunk, micro_batch = map(int, place.split("."))
    return Pass(worker, kind, chunk, micro_batch, interval.start, _end(interval))


def _end(interval: Interval) -> float:
    return interval.start + interval.seconds


def tables(steps: Sequence[Step]) -> Iterator[str]:
    """Every figure is a mean over the steps."""
    yield from (_phases(steps), _activities(steps), _critical_path(steps), _last_workers(steps))


def _phases(steps: Sequence[Step]) -> str:
    rows = []
    for name in steps[0].phases:
        times = numpy.mean([quantiles(step.phases[name]) for step in steps], axis=0)
        rows.append([name, *(f"{1000 * time:,.0f}" for time in times)])
    return table(["ms into a step at which a worker", *QUANTILES], rows)


def _activities(steps: Sequence[Step]) -> str:
    early, whole = Counter[str](), Counter[str]()
    for step in steps:
        most_have_voted = step.zero + numpy.percentile(step.phases["has voted"], 90)
        for worker in step.workers.values():
            for totals, until in ((early, most_have_voted), (whole, numpy.inf)):
                totals.update({k: v / len(step.workers) / len(steps) for k, v in worker.spent(until).items()})
    rows = [
        [name, *(f"{1000 * totals[name]:,.0f} ({totals[name] / totals.total():.1%})" for totals in (early, whole))]
        for name in sorted(whole)
    ]
    return table(["ms of the mean worker's wall time", "until 90% have voted", "the whole step"], rows)


def _critical_path(steps: Sequence[Step]) -> str:
    spent, hops = Counter[str](), 0
    for step in steps:
        path = step.critical_path()
        passes = [one for one, _ in path]
        usual = step.usual_seconds(passes)
        spent["before its first pass"] += passes[-1].start - step.zero
        spent["its passes, at their stage's mean speed"] += usual
        spent["more, since its hosts were slower than that"] += sum(one.end - one.start for one in passes) - usual
        for later, (one, gap) in zip(passes, path[1:], strict=False):
            is_hop = later.worker != one.worker
            spent["tensors on their way to another worker" if is_hop else "between a worker's own passes"] += gap
            hops += is_hop
        last_vote = step.zero + max(step.phases["has voted"])
        spent["from the last pass to the last vote"] += last_vote - passes[0].end
        decided = step.zero + median(step.phases["has the decision"])
        spent["from there to the decision"] += decided - last_vote
        spent["the update"] += step.zero + median(step.phases["has applied the update"]) - decided
    rows = [[name, f"{1000 * seconds / len(steps):,.0f}"] for name, seconds in spent.items()]
    return table([f"the critical path, with {hops / len(steps):.0f} hops", "ms"], rows)


def _last_workers(steps: Sequence[Step]) -> str:
    """Compares the workers that end their passes last with the mean of their own stage."""
    rows = []
    for title, share in (("the last tenth of each stage", 0.1), ("the last one of each stage", 0.0)):
        excess, names = [], Counter[str]()
        for step in steps:
            for stage in {worker.stage for worker in step.workers.values()}:
                group = sorted((w for w in step.workers.values() if w.stage == stage), key=lambda w: -w.passes[-1].end)
                parts = numpy.array([_parts(step, worker) for worker in group])
                count = max(round(share * len(group)), 1)
                excess.append(parts[:count].mean(axis=0) - parts.mean(axis=0))
                names.update(worker.worker for worker in group[:count])
        again = sum(times for times in names.values() if 2 * times > len(steps)) / names.total()
        rows.append([title, *(f"{1000 * part:+,.0f}" for part in numpy.mean(excess, axis=0)), f"{again:.0%}"])
    reasons = ["more work", "a slower host", "a later first input", "more waiting", "the same in most steps"]
    return table(["why they were last: ms", "later than their stage", *reasons], rows)


def _parts(step: Step, worker: WorkerStep) -> list[float]:
    """When its last pass ended, and then four terms that add up to that."""
    first, last = worker.passes[0].start - step.zero, worker.passes[-1].end - step.zero
    work = step.usual_seconds(worker.passes)
    return [last, work, worker.busy - work, first, last - first - worker.busy]

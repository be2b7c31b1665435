"""Compares what the workers recorded themselves with each other, and with what the coordinators reported."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, pairwise

from unbroken.events import Event, Evicted, Failed, LaidOut, Stepped
from unbroken.exact.digests import Digests, model_hash
from unbroken.observe.promises import Finding, Promise
from unbroken.saves.logs import Evidence
from unbroken.saves.record import RunRecord
from unbroken.wire.messages import reign_of


def _rejected_updates(events: Sequence[Event]) -> Iterator[tuple[int, int]]:
    """The coordinator and step of each update that ended its run, and that no checkpoint or later step includes."""
    generation = 0
    for event in events:
        if isinstance(event, LaidOut):
            generation = event.generation
        elif isinstance(event, Failed) and event.rejected is not None:
            yield reign_of(generation), event.rejected


class EvidenceCheck:
    """Takes the evidence one record at a time, and keeps only what replicas have in common."""

    def __init__(self, run: RunRecord, events: Sequence[Event], steps: Mapping[int, Stepped]) -> None:
        self.after: dict[int, dict[str, Digests]] = defaultdict(dict)
        self.updates = 0
        self.comparisons = 0
        """How often a part's hashes were compared with those of another replica."""
        self._run, self._steps = run, steps
        self._before: dict[tuple[int, str, Digests], str] = {}
        self._losses: dict[int, dict[int, tuple[float, float]]] = defaultdict(dict)
        self._loaded: dict[int, set[int]] = defaultdict(set)
        layouts = [event for event in events if isinstance(event, LaidOut)]
        self._layouts = {e.generation: {worker.id: worker.layers for worker in e.workers} for e in layouts}
        self._corrupt = {e.worker for e in events if isinstance(e, Evicted) and e.reason.startswith("corrupt")}
        self._rejected = set(_rejected_updates(events))

    def check(self, evidence: Iterable[Evidence]) -> Iterator[Finding]:
        for record, following in pairwise(chain(evidence, [None])):
            if record is None or record.step not in self._steps:
                continue  # Applied, and not reported yet.
            if (reign_of(record.generation), record.step) in self._rejected:
                continue
            goes_on = following and (following.worker, following.generation) == (record.worker, record.generation)
            # A corrupt worker's last update may be the very one that it was evicted for.
            if goes_on or record.worker not in self._corrupt:
                yield from self._take_hashes(record)
            yield from self._take_update(record)
        yield from self._check_chain()
        for step in sorted(self._steps):
            yield from self._check_report(self._steps[step])

    def witnessed(self) -> int:
        """The number of steps for which the workers recorded every part and every micro-batch."""
        parts, batches = set(self._run.parts), self._run.job.order.micro_batches
        return sum(
            self.after[step].keys() == parts and len(self._losses[step]) == len(self._loaded[step]) == batches
            for step in self._steps
        )

    def _take_hashes(self, record: Evidence) -> Iterator[Finding]:
        agreed = self.after[record.step]
        for part, digests in record.after.items():
            self.comparisons += part in agreed
            if agreed.setdefault(part, digests) != digests:
                what = f"{record.worker} differs from another replica of part {part}"
                yield Promise.REPLICAS, f"after step {record.step}, {what}"

    def _take_update(self, record: Evidence) -> Iterator[Finding]:
        self.updates += 1
        who, size = f"at step {record.step}, {record.worker}", self._run.job.order.micro_batch
        for part, digests in record.before.items():
            self._before.setdefault((record.step, part, digests), record.worker)
        if (layout := self._layouts.get(record.generation)) is not None:
            if record.worker not in layout:
                yield Promise.MEMBERS, f"{who} took part without being in the layout"
            elif not {*map(str, layout[record.worker])} <= record.after.keys():
                yield Promise.MEMBERS, f"{who} did not update all the layers that the layout gave it"
        reported = self._steps[record.step].examples or ()
        for batch, examples in record.examples.items():
            self._loaded[record.step].add(batch)
            if examples != reported[batch * size : (batch + 1) * size]:
                yield Promise.EXACT, f"{who} loaded other examples for micro-batch {batch} than were reported"
        for batch, loss in record.losses.items():
            if self._losses[record.step].setdefault(batch, loss) != loss:
                yield Promise.EXACT, f"{who} got another loss for micro-batch {batch} than an earlier attempt"

    def _check_chain(self) -> Iterator[Finding]:
        """Each update began from the state that the last one left: nobody was stale, or had half of a step."""
        for (step, part, digests), worker in self._before.items():
            if self.after[step - 1].setdefault(part, digests) != digests:
                yield Promise.MEMBERS, f"at step {step}, {worker} worked on a copy of part {part} that was not current"

    def _check_report(self, report: Stepped) -> Iterator[Finding]:
        after, losses = self.after[report.step], self._losses[report.step].values()
        if after.keys() >= set(self._run.parts) and model_hash(after) != report.hash:
            yield Promise.REPLICAS, f"the hash reported for step {report.step} is not that of the workers' weights"
        if len(losses) >= self._run.job.order.micro_batches:
            count = math.fsum(count for _, count in losses)
            if (math.fsum(loss for loss, _ in losses) / (count or 1.0), count) != (report.loss, report.count):
                yield Promise.EXACT, f"the loss reported for step {report.step} is not what the workers computed"

"""Checks the evidence (each worker's log of its updates) against other workers and the coordinators' reports."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, pairwise

from unbroken.checkpoint.records.logs import Evidence
from unbroken.checkpoint.records.run import RunRecord
from unbroken.comm.messages import coordinator_of
from unbroken.events import Event, Evicted, Failed, LaidOut, Restored, Stepped, Warned
from unbroken.numerics.digests import Digests, model_hash
from unbroken.numerics.metrics import totals
from unbroken.observe.promises import Finding, Promise


def _rejected_updates(events: Sequence[Event]) -> Iterator[tuple[int, int]]:
    """The (coordinator, step) of each update that was applied but rejected. Nothing later builds on such an update."""
    generation = 0
    for event in events:
        if isinstance(event, LaidOut):
            generation = event.generation
        elif isinstance(event, Failed) and event.rejected is not None:
            yield coordinator_of(generation), event.rejected


def _repeated_updates(events: Sequence[Event]) -> Iterator[tuple[int, int]]:
    """The (generation, step) of each update that was rejected, and then computed again from a checkpoint.

    Either it contradicted the history, or the replicas' hashes were tied before its step was reported.
    """
    generations, step, is_disputed = [0], 0, False
    for event in events:
        if isinstance(event, LaidOut):
            generations.append(event.generation)
        elif isinstance(event, Warned) and event.rejected is not None:
            yield generations[-1], event.rejected
        elif isinstance(event, Evicted):
            is_disputed |= event.for_corruption
        elif isinstance(event, Stepped | Restored):
            if is_disputed and isinstance(event, Restored):
                yield from ((generation, step + 1) for generation in generations)
            generations = generations[-1:] if isinstance(event, Stepped) else [0]
            step, is_disputed = event.step, False


def _reported_updates(events: Sequence[Event]) -> Iterator[tuple[int, int]]:
    """The (coordinator, step) of each update whose hashes were agreed before another coordinator made a layout."""
    generation = 0
    for event in events:
        if isinstance(event, LaidOut):
            generation = event.generation
        elif isinstance(event, Stepped):
            yield coordinator_of(generation), event.step


def _readmissions(events: Sequence[Event]) -> Iterator[tuple[str, int]]:
    """The (worker, generation) of each place that a worker got after its last eviction for corruption."""
    evicted_later: set[str] = set()
    for event in reversed(events):
        if isinstance(event, Evicted) and event.for_corruption:
            evicted_later.add(event.worker)
        elif isinstance(event, LaidOut):
            yield from ((worker.id, event.generation) for worker in event.workers if worker.id not in evicted_later)


def _outvoted_for_good(events: Sequence[Event]) -> Iterator[tuple[str, int]]:
    """The (worker, generation) of each state that the replicas' hashes rejected, unless a restore followed.

    After a restore the step is computed again, and may well give the state that one side of a tie had.
    """
    generation, outvoted = 0, []
    for event in events:
        if isinstance(event, Evicted) and event.outvoted:
            outvoted.append((event.worker, generation))
        elif isinstance(event, Restored):
            outvoted = []
        elif isinstance(event, LaidOut):
            yield from outvoted
            generation, outvoted = event.generation, []


class EvidenceCheck:
    """Streams the evidence records. It keeps one copy of what replicas agree on, so memory stays small."""

    def __init__(
        self,
        run: RunRecord,
        events: Sequence[Event],
        steps: Mapping[int, Stepped],
        first: int = 0,
        earlier: Sequence["EvidenceCheck"] = (),
    ) -> None:
        """Of the steps before `first`, some or all of the evidence has been deleted.

        If this checks the workers of one `lr_scheduler`, the `earlier` ones have checked those of the run's others.
        """
        self._earlier = earlier
        self.after: dict[int, dict[str, Digests]] = defaultdict(dict)  # By step and layer state name.
        self.updates = 0
        self.comparisons = 0  # How often a layer state's hashes were compared with a peer replica's.
        self._run, self._steps, self._first = run, steps, first
        self._before: dict[tuple[int, str, Digests], str] = {}
        self._in_graphs: dict[int, dict[str, Digests]] = defaultdict(dict)  # Like `after`: see `Evidence.in_graphs`.
        self._of_format_2: set[tuple[int, str, Digests]] = set()  # Hashes of the same states, which those replaced.
        self._losses: dict[int, dict[int, tuple[float, float]]] = defaultdict(dict)
        self._loaded: dict[int, set[int]] = defaultdict(set)
        self._fully_checked: dict[int, bool] = {}
        layouts = [event for event in events if isinstance(event, LaidOut)]
        self._layouts = {e.generation: {worker.id: worker.layers for worker in e.workers} for e in layouts}
        self._corrupt = {e.worker for e in events if isinstance(e, Evicted) and e.for_corruption}
        self._readmitted = {place for place in _readmissions(events) if place[0] in self._corrupt}
        self._rejected = set(_rejected_updates(events))
        self._repeated = set(_repeated_updates(events))
        self._reported = set(_reported_updates(events))
        self._outvoted = set(_outvoted_for_good(events))

    def check(self, evidence: Iterable[Evidence]) -> Iterator[Finding]:
        rejected, unconfirmed = [], []
        for record, following in pairwise(chain(evidence, [None])):
            if record is None or record.step not in self._steps:
                continue  # The update was applied, but no coordinator has reported it yet.
            if (coordinator_of(record.generation), record.step) in self._rejected:
                continue
            if (record.generation, record.step) in self._repeated:
                continue
            continues = following and (following.worker, following.generation) == (record.worker, record.generation)
            # A corrupt worker's last update may be the one for which it was evicted.
            if (
                continues
                or record.worker not in self._corrupt
                or (record.worker, record.generation) in self._readmitted
            ):
                if continues or self._was_reported(record):
                    yield from self._take_hashes(record)
                else:
                    unconfirmed.append(record)
            elif (record.worker, record.generation) in self._outvoted and record.step >= self._first:
                rejected.append(record)
            yield from self._take_update(record)
        for record in [record for record in unconfirmed if not self._was_replaced(record)]:
            yield from self._take_hashes(record)
        yield from self._merge_formats()
        yield from self._check_unused(rejected)
        yield from self._check_chain()
        for step in sorted(self._steps):
            yield from self._check_report(self._steps[step])

    def contradicts(self, step: int, name: str, digests: Digests) -> bool:
        """Whether the workers had another state after that step. They may have loaded an earlier schedule's."""
        had = [check.after[step].get(name) for check in (self, *self._earlier)]
        return had[0] is not None and digests not in had

    def witnessed(self) -> int:
        """The number of steps for which the workers logged every layer state and every micro-batch."""
        names, batches = set(self._run.layer_states), self._run.job.order.micro_batches_of
        return sum(
            self.after[step].keys() == names and len(self._losses[step]) == len(self._loaded[step]) == batches(step)
            for step in self._steps
        )

    def fully_checked(self) -> list[range]:
        """The stretches of steps that ran with `--checks all`."""
        stretches: list[range] = []
        for step in sorted(step for step, is_checked in self._fully_checked.items() if is_checked):
            start = stretches.pop().start if stretches and stretches[-1].stop == step else step
            stretches.append(range(start, step + 1))
        return stretches

    def _was_reported(self, record: Evidence) -> bool:
        """False if its coordinator was lost first. `reference` has no layouts, and needs no confirmation."""
        return (
            record.generation not in self._layouts or (coordinator_of(record.generation), record.step) in self._reported
        )

    def _was_replaced(self, unconfirmed: Evidence) -> bool:
        """Whether the run has another result for an update that never counted. `_check_chain` finds any use of it."""
        agreed = self.after[unconfirmed.step] | self._in_graphs[unconfirmed.step]
        return any(agreed.get(name, digests) != digests for name, digests in unconfirmed.after.items())

    def _take_hashes(self, record: Evidence) -> Iterator[Finding]:
        for name, digests in record.after.items():
            agreed = (self._in_graphs if name in record.in_graphs else self.after)[record.step]
            self.comparisons += name in agreed
            if agreed.setdefault(name, digests) != digests:
                problem = f"{record.worker} differs from another replica of layer state {name}"
                yield Promise.REPLICAS, f"after step {record.step}, {problem}"

    def _merge_formats(self) -> Iterator[Finding]:
        """After an upgrade, a run repeats the steps since its last checkpoint. Only the weights' hashes stay alike."""
        for step, states in self._in_graphs.items():
            for name, digests in states.items():
                if (earlier := self.after[step].get(name, digests)).weights != digests.weights:
                    yield Promise.REPLICAS, f"step {step} was computed twice, with other weights in layer state {name}"
                self._of_format_2.update([(step, name, earlier)] if earlier != digests else [])
                self.after[step][name] = digests

    def _take_update(self, record: Evidence) -> Iterator[Finding]:
        self.updates += 1
        self._fully_checked[record.step] = record.is_fully_checked and self._fully_checked.get(record.step, True)
        prefix, size = f"at step {record.step}, {record.worker}", self._run.job.order.micro_batch
        for name, digests in record.before.items():
            self._before.setdefault((record.step, name, digests), record.worker)
        if (layout := self._layouts.get(record.generation)) is not None:
            if record.worker not in layout:
                yield Promise.MEMBERSHIP, f"{prefix} took part without being in the layout"
            elif not {*map(str, layout[record.worker])} <= record.after.keys():
                yield Promise.MEMBERSHIP, f"{prefix} did not update all the layers that the layout gave it"
        reported = self._steps[record.step].examples or ()
        for batch, examples in record.examples.items():
            self._loaded[record.step].add(batch)
            if examples != reported[batch * size : (batch + 1) * size]:
                yield Promise.EXACT, f"{prefix} loaded other examples for micro-batch {batch} than were reported"
        for batch, loss in record.losses.items():
            if self._losses[record.step].setdefault(batch, loss) != loss:
                yield Promise.EXACT, f"{prefix} and an earlier attempt got different losses for micro-batch {batch}"

    def _check_unused(self, rejected: Iterable[Evidence]) -> Iterator[Finding]:
        """The run must not go on from the result of a rejected update, unless another worker had that result too."""
        for record in rejected:
            step, states = record.step, record.after.items()
            continued = all((step + 1, name, digests) in self._before for name, digests in states)
            reported = model_hash(self.after[step] | record.after) == self._steps[step].hash
            if (continued or reported) and not record.after.keys() <= self.after[step].keys():
                problem = f"only an update of {record.worker} that the replicas' hashes rejected vouches for the state"
                yield Promise.REPLICAS, f"after step {step}, {problem}"

    def _check_chain(self) -> Iterator[Finding]:
        """Each update must start from the state that the previous step left, not a stale or half-updated one."""
        for (step, name, digests), worker in self._before.items():
            self.after[step - 1].setdefault(name, digests)
            if self.contradicts(step - 1, name, digests) and (step - 1, name, digests) not in self._of_format_2:
                yield Promise.MEMBERSHIP, f"at step {step}, {worker} updated a stale copy of layer state {name}"

    def _check_report(self, report: Stepped) -> Iterator[Finding]:
        after, losses = self.after[report.step], self._losses[report.step].values()
        if after.keys() >= set(self._run.layer_states) and model_hash(after) != report.hash:
            yield Promise.REPLICAS, f"the hash reported for step {report.step} does not match the workers' weights"
        if len(losses) >= self._run.job.order.micro_batches_of(report.step):
            loss, count = totals(losses)
            if (loss / (count or 1.0), count) != (report.loss, report.count):
                yield Promise.EXACT, f"the loss reported for step {report.step} is not what the workers computed"

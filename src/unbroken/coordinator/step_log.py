"""The log of decided and reported steps, kept so that no failover leaves a gap in the run's history.

Workers keep a copy of the steps that are not in the store yet, and give it to the next coordinator. The copy omits each
step's examples, which would be most of the coordinator's traffic. A successor takes them from the data order instead,
or leaves that to the history's readers if they are many. `verify` compares them with what the workers loaded.
"""

from collections.abc import Iterable, Sequence
from itertools import takewhile

from msgspec.structs import replace

from unbroken.checkpoint.records.results import RecordedResults
from unbroken.comm.messages import Decision, Inventory, KeepEvery, RecentHistory, SequenceNumber, StateHashes
from unbroken.comm.unrecorded_steps import PIECE_BYTES, UnrecordedSteps, first_within
from unbroken.data.pins import add_pins, pack_pins, unpack_pins
from unbroken.errors import Refused
from unbroken.events import LoneSteps, Pins, Stepped
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import whole_hash

_MOST_EXAMPLES = 2000
"""How many examples a successor looks up in the data order at once. Each takes 22 µs, in which it answers nobody."""
_BACKLOG_AT_ONCE = 5000
"""How many old steps it hands to the store's thread in one turn of its loop."""


class StepLog:
    """A step is decided, then reported as an event once the replicas' hashes agree, then recorded in the store."""

    def __init__(self, order: DataOrder) -> None:
        self.decisions: dict[SequenceNumber, Decision] = {}
        """The latest decisions, by the command that was voted on. A worker that voted on one can still apply it."""
        self.earlier = RecordedResults()
        """What earlier coordinators recorded. A step that is computed again must match it."""
        self.reported = RecordedResults()
        """So it must match what has been reported since, by this coordinator or by one that could not record it."""
        self.last: Stepped | None = None
        self.saved = 0
        """The step of the newest checkpoint."""
        self.shown = 0
        """The highest step that the launch has reported, by the word of its hosts and of its last status."""
        self.keep_every = KeepEvery()
        self.pins: Pins = {}
        """Of the run's data files. It lacks those that only the store has until `found_pins`."""
        self.held_up = True
        """For the next `Stepped.held_up`. A step that precedes the first layout has waited for a failover."""
        self._added_pins: Pins = {}
        self._order, self._held_out = order, 0
        self._examples: dict[int, tuple[int, ...]] = {}
        self._agreed = 0
        self._unagreed: dict[int, Decision] = {}
        self._unrecorded = UnrecordedSteps()
        self._unsent: list[Stepped] = []

    @property
    def progress(self) -> int:
        """The highest step that this coordinator has reported, or that has a checkpoint."""
        return max(self._agreed, self.saved)

    @property
    def reached(self) -> int:
        """Like `progress`, but also counts what earlier coordinators have reported, as far as anyone knows."""
        return max(self.progress, self._unrecorded.recorded, self._unrecorded.last, self.shown)

    @property
    def held_out(self) -> int:
        """The hash of the held-out set, as the run's evaluations have found it. 0 if none has."""
        return self._held_out or self.earlier.held_out

    def found_pins(self, stored: Pins) -> None:
        add_pins(stored, self._added_pins)
        self.pins = stored

    def carried_rates(self, step: int) -> int:
        """The `carried_rates` of a step that an earlier coordinator reported. 0 if they are not known."""
        event = self._unrecorded.get(step) or self.earlier.steps.get(step)
        return event.rates if event and event.rates_from == "votes" else 0

    def recorded_step(self, step: int) -> Stepped | None:
        """The first report of a step that is computed again."""
        return self.reported.steps.get(step) or self.earlier.steps.get(step)

    def lone_steps(self, step: int) -> tuple[LoneSteps, ...]:
        event = self.recorded_step(step)
        return event.alone if event else ()

    def confirms(self, state: StateHashes) -> bool:
        """Whether the run has had this very state before."""
        event = self.recorded_step(state.step)
        return event is not None and event.state == whole_hash(state.digests)

    def check_rates(self, step: int, hashes: Iterable[int]) -> None:
        """Refuses to go on from `step` with other running `hashes` of the rates than it was reported with.

        A host compares them as it starts. But hosts with other rates may have trained since, as while it was frozen.
        """
        event = self.recorded_step(step)
        if event and event.rates and event.rates_from and {*hashes} - {0, event.rates}:
            raise Refused(
                f"The learning rates up to step {step} are not those that the run trained with, so hosts with "
                "different schedules have taken turns. Stop all hosts, and resume with the schedule of those steps."
            )

    def decide(self, decision: Decision) -> Decision:
        """Logs a decision, and returns it without its examples, for the workers."""
        self._examples, self._held_out = {decision.result.step: decision.result.examples}, decision.held_out
        decision = replace(decision, result=replace(decision.result, examples=()))
        self.decisions, self._unagreed = {decision.voted_seq: decision}, {decision.result.step: decision}
        return decision

    def learn(self, inventory: Inventory) -> None:
        """Merges in what a worker remembers from earlier coordinators."""
        self.learn_history(inventory.history)
        if decision := inventory.decision:
            self.decisions[decision.voted_seq] = decision
            self._held_out = self._held_out or decision.held_out
            if decision.result.step > self._agreed:
                self._unagreed[decision.result.step] = decision

    def learn_history(self, history: RecentHistory) -> None:
        self.saved = max(self.saved, history.saved)
        self.recorded(history.recorded)  # An idle worker remembers steps that have long been in the store.
        self._unrecorded.add(event for event in history.steps if event.step > self._agreed)
        self._bind(history.steps)

    @property
    def highest_missing(self) -> int:
        """The highest step that an earlier coordinator has left unrecorded, and that this one has yet to learn."""
        return self._unrecorded.highest_missing(max(self.saved, self._agreed))

    def has_unrecorded(self, step: int) -> bool:
        return step > self.saved and self._unrecorded.get(step) is not None

    def take_backlog(self, step: int) -> list[Stepped]:
        """The next of the old steps that an earlier coordinator has left unrecorded, if they are too many to `publish`.

        The run is about to go on from `step`. The hosts have long seen these, so only the history needs them.
        """
        first = max(self._agreed, self._unrecorded.recorded, self._unrecorded.highest_missing(0))
        last = min((event.step for event in self._unrecorded.piece_up_to(step)), default=step) - 1
        oldest = self._unrecorded.between(self._agreed, min(first + _BACKLOG_AT_ONCE, last))
        backlog = first_within(oldest, PIECE_BYTES)
        self._take_as_agreed(backlog)
        return list(backlog)

    def publish(self, state: StateHashes, time: float) -> list[Stepped]:
        """The step events that are due, now that the replicas agree on `state`."""
        events = {event.step: event for event in self._unrecorded.between(self._agreed, state.step)}
        if decision := self._unagreed.pop(state.step, None):
            # A step that is computed again adds no pins, and its first report may never reach the store.
            pins = decision.packed_pins
            if first := self._unrecorded.get(state.step):
                pins = pack_pins(unpack_pins(first.packed_pins) | unpack_pins(pins))
            events[state.step] = replace(decision.event(state.digests, time), packed_pins=pins, held_up=self.held_up)
            self.held_up = False
        due = [events[step] for step in sorted(events)]
        self._unrecorded.add(due)
        self._unsent += due
        self._take_as_agreed(due)
        if len(due) * self._order.global_batch > _MOST_EXAMPLES:
            return [replace(e, examples=self._examples.get(e.step)) for e in due]
        return [replace(e, examples=self._examples.get(e.step) or self._order.examples(e.step)) for e in due]

    def _take_as_agreed(self, events: Sequence[Stepped]) -> None:
        for event in events:
            pins = unpack_pins(event.packed_pins)
            add_pins(self.pins, pins)
            add_pins(self._added_pins, pins)
        self._bind(events)
        if events:
            self.last, self._agreed = events[-1], max(self._agreed, events[-1].step)

    def _bind(self, events: Iterable[Stepped]) -> None:
        steps, evaluations = self.reported.steps, self.reported.evaluations
        for event in events:
            steps.setdefault(event.step, event)
            if event.evaluated:
                evaluations.setdefault(event.evaluated.step, event.evaluated)
        for results in (steps, evaluations):  # No step before the newest checkpoint is computed again.
            for step in list(takewhile(lambda step: step < self.saved, results)):
                del results[step]

    def recorded(self, step: int) -> None:
        self._unrecorded.forget_up_to(step)

    def unrecorded(self) -> RecentHistory:
        """The newest reported steps that are not in the store yet."""
        return self._with(self._unrecorded.recent())

    def piece_up_to(self, step: int) -> RecentHistory:
        return self._with(self._unrecorded.piece_up_to(step))

    def history(self, full: bool = False) -> RecentHistory:
        """For the members' next command: the steps reported since their last one, or if `full`, the `unrecorded`."""
        unsent, self._unsent = tuple(self._unsent), []
        return self.unrecorded() if full else self._with(unsent)

    def _with(self, steps: tuple[Stepped, ...]) -> RecentHistory:
        return RecentHistory(steps, self._unrecorded.recorded, self.saved, self.keep_every)

"""The steps that were decided and reported, kept so that no failover leaves a gap in the history.

Workers remember them without their examples, which would be most of what the coordinator sends. A successor that
reports such a step gives the examples of the data order, and `verify` compares those with what the workers loaded.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from unbroken.events import Stepped
from unbroken.exact.digests import model_hash
from unbroken.exact.order import DataOrder
from unbroken.wire.messages import Decision, Holding, Inventory, News, Turn


class Ledger:
    def __init__(self, order: DataOrder) -> None:
        self.decisions: dict[Turn, Decision] = {}
        """The latest few. A worker that is prepared for one of them can still apply it."""
        self.last: Stepped | None = None
        self.furthest = 0
        """The highest step that this coordinator has reported."""
        self.saved = 0
        self._order = order
        self._loaded: dict[int, tuple[int, ...]] = {}
        self._recorded = 0
        self._unrecorded: dict[int, Stepped] = {}
        self._unsent: list[Stepped] = []
        self._unreported: dict[int, Decision] = {}

    @property
    def progress(self) -> int:
        return max(self.furthest, self.saved)

    def decide(self, decision: Decision) -> Decision:
        """Returns it as the workers are to hear it."""
        self._loaded = {decision.verdict.step: decision.verdict.examples}
        decision = replace(decision, verdict=replace(decision.verdict, examples=()))
        self.decisions = {decision.attempt: decision}
        self._unreported = {decision.verdict.step: decision}
        return decision

    def learn(self, inventory: Inventory) -> None:
        """Takes in what a worker remembers of earlier coordinators."""
        self.saved = max(self.saved, inventory.news.saved)
        self._unrecorded |= {event.step: event for event in inventory.news.steps if event.step > self.furthest}
        self.recorded(inventory.news.recorded)  # A worker that was idle remembers steps that are long in the store.
        if decision := inventory.decision:
            self.decisions[decision.attempt] = decision
            if decision.verdict.step > self.furthest:
                self._unreported[decision.verdict.step] = decision

    def report(self, state: Holding, time: float) -> list[Stepped]:
        """The step events that are due, now that the replicas agree on `state`."""
        events = {step: event for step, event in self._unrecorded.items() if self.furthest < step <= state.step}
        if decision := self._unreported.pop(state.step, None):
            v, hashed = decision.verdict, model_hash(state.digests)
            seconds, evaluated = decision.seconds, decision.evaluated
            figures = v.loss, v.grad_norm, v.count, hashed, seconds
            events[v.step] = Stepped(time, v.step, *figures, evaluated=evaluated, data=v.data)
        due = [events[step] for step in sorted(events)]
        self._unrecorded |= {event.step: event for event in due if event.step > self._recorded}
        self._unsent += due
        if due:
            self.last, self.furthest = due[-1], max(self.furthest, due[-1].step)
        return list(self._with_examples(due))

    def _with_examples(self, events: Iterable[Stepped]) -> Iterable[Stepped]:
        return (replace(e, examples=self._loaded.get(e.step) or self._order.examples(e.step)) for e in events)

    def recorded(self, step: int) -> None:
        self._recorded = max(self._recorded, step)
        self._unrecorded = {s: event for s, event in self._unrecorded.items() if s > self._recorded}

    def all_news(self) -> News:
        """For a worker outside the team, so it does not count as passed on."""
        return News(tuple(self._unrecorded.values()), self._recorded, self.saved)

    def news(self, whole: bool) -> News:
        """All that is not in the store yet, or only what has not been passed on."""
        steps, self._unsent = self._unrecorded.values() if whole else self._unsent, []
        return News(tuple(steps), self._recorded, self.saved)

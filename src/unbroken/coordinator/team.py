"""The current order, the workers that it is for, and which of them have yet to answer."""

from collections.abc import Collection, Iterable

from unbroken.coordinator.effects import Outbox
from unbroken.coordinator.roster import Roster
from unbroken.wire import messages as m


class Team:
    def __init__(self, roster: Roster, out: Outbox, generation: int) -> None:
        self.order: m.Halt | m.Assign | m.Work = m.Halt(m.Turn(generation + 1, 0), m.News(), (), ())
        self.members: set[str] = set()
        self.unanswered: set[str] = set()
        self.unapplied: set[str] = set()
        """Those that have not reported their hashes after the order's decision."""
        self.called_back: set[str] = set()
        """Those whose answer to this order counts only once they show that they still hear us."""
        self.open = True
        """Whether this halt takes in every worker. Otherwise newcomers catch up later, in the background."""
        self._roster, self._out = roster, out

    @property
    def halted(self) -> bool:
        return isinstance(self.order, m.Halt)

    def next_turn(self) -> m.Turn:
        return m.Turn(self.order.turn.generation, self.order.turn.number + 1)

    def issue(self, order: m.Halt | m.Assign | m.Work) -> None:
        self.open &= isinstance(order, m.Halt)
        self.order, self.unanswered, self.called_back = order, set(self.members), set()
        self.unapplied = set(self.members) if isinstance(order, m.Work) and order.decision else set()
        self._out.send(self.members, order)

    def add(self, workers: Collection[str]) -> None:
        self.members.update(workers)
        self.unanswered.update(workers)

    def remove(self, worker: str) -> None:
        self.members.discard(worker)
        self.unanswered.discard(worker)

    def call_back(self, workers: Iterable[str]) -> bool:
        """Asks those that have not heard us just now to answer again. True if there are any."""
        if doubtful := {worker for worker in workers if not self._roster.is_listening(worker)}:
            self.called_back |= doubtful
            self.unanswered |= doubtful
            self._out.send(doubtful, m.Resend())
        return bool(doubtful)

    def has_reached(self, worker: str, number: int) -> bool:
        """Whether it has taken this turn of the present generation."""
        return self._roster.live[worker].turn >= m.Turn(self.order.turn.generation, number)

    def reports(self) -> dict[str, m.Report]:
        return {worker: self._roster.live[worker] for worker in sorted(self.members)}

    def holdings(self) -> dict[str, m.Holding]:
        return {worker: self._roster.live[worker].holding for worker in self.members}

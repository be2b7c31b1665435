"""One round of the commit protocol: a command, the workers that it is for, and which of them have yet to answer."""

from collections.abc import Collection, Iterable

from unbroken.comm import messages as m
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.phases import Phase, may_follow
from unbroken.plan.layout import Layout


class Round:
    def __init__(self, membership: Membership, out: EffectQueue, generation: int) -> None:
        self.assigned: Layout | None = None
        """The layout of the latest `Assign`."""
        self.command: m.Quiesce | m.Assign | m.Work = m.Quiesce(
            m.SequenceNumber(generation + 1, 0), m.RecentHistory(), (), ()
        )
        self.phase = Phase.QUIESCING
        self.members: set[str] = set()
        self.unanswered: set[str] = set()
        self.unapplied: set[str] = set()
        """The members that have not yet reported their state hashes after applying the command's decision."""
        self.applied: dict[str, m.StateHashes] = {}
        """The hashes reported after that update, or in a quiesce. They count until compared, whoever is lost."""
        self.confirming: set[str] = set()
        """The members whose answer counts only once they show that they still hear the coordinator."""
        self.accepts_newcomers = True
        """Whether every worker that reports joins this quiesce. Otherwise newcomers catch up later, as learners."""
        self._membership, self._out = membership, out

    @property
    def is_quiesce(self) -> bool:
        return isinstance(self.command, m.Quiesce)

    @property
    def generation(self) -> int:
        return self.command.seq.generation

    @property
    def work(self) -> m.Work:
        assert isinstance(self.command, m.Work)
        return self.command

    @property
    def decision(self) -> m.Decision | None:
        """The decision that the members apply before they compute this round's step."""
        return self.command.decision if isinstance(self.command, m.Work) else None

    @property
    def forecast(self) -> m.Assign | None:
        """The only `Assign` that may follow this round's quiesce, if that has promised one."""
        return self.command.forecast if isinstance(self.command, m.Quiesce) else None

    @property
    def has_news(self) -> bool:
        """Whether all answers are in, or all hashes of an update that has yet to be agreed."""
        return not self.unanswered or (bool(self.applied) and not self.unapplied)

    def next_seq(self) -> m.SequenceNumber:
        return m.SequenceNumber(self.command.seq.generation, self.command.seq.number + 1)

    def next_generation(self) -> m.SequenceNumber:
        return m.SequenceNumber(self.command.seq.generation + 1, 0)

    def start(self, command: m.Quiesce | m.Assign | m.Work, phase: Phase) -> None:
        """Starts the next round, by sending `command` to all members."""
        if phase is Phase.QUIESCING:
            assert isinstance(command, m.Quiesce) and command.seq == self.next_generation()
        else:
            assert command.seq == self.next_seq(), "a worker obeys only the next command of its generation"
            assert not (self.unanswered or self.unapplied), "only a quiesce may interrupt a round"
        self.enter(phase)
        self.accepts_newcomers &= isinstance(command, m.Quiesce)
        self.command, self.unanswered, self.confirming = command, set(self.members), set()
        self.assigned = command.layout if isinstance(command, m.Assign) else self.assigned
        self.unapplied = set(self.members) if isinstance(command, m.Work) and command.decision else set()
        self.applied = self.applied if isinstance(command, m.Quiesce) else {}
        self._out.send(self.members, command)

    def enter(self, phase: Phase) -> None:
        assert may_follow(self.phase, phase), f"{phase} cannot follow {self.phase}"
        self.phase = phase

    def add(self, workers: Collection[str]) -> None:
        self.members.update(workers)
        self.unanswered.update(workers)

    def remove(self, worker: str) -> None:
        self.members.discard(worker)
        self.unanswered.discard(worker)

    def take_answer(self, report: m.Report, agreed_step: int) -> bool:
        """Takes a member's report. Returns whether it has that member's awaited answer to this round's command."""
        worker = report.peer.id
        if isinstance(self.command, m.Quiesce):
            self.applied.pop(worker, None)
            if report.state_hashes.step > agreed_step and worker not in self.command.discard:
                self.applied[worker] = report.state_hashes
        if report.seq != self.command.seq:
            return False
        if report.state_hashes.step > agreed_step and worker in self.unapplied:
            self.unapplied.remove(worker)
            self.applied[worker] = report.state_hashes
        if answered := report.answer is not None and worker in self.unanswered:
            self.unanswered.remove(worker)
            if worker in self.confirming:
                self.request_confirmation([worker])
        return answered

    def request_confirmation(self, workers: Iterable[str]) -> None:
        """Asks the `workers` that have not heard the coordinator just now to answer again, and waits for them."""
        if doubtful := {worker for worker in workers if not self._membership.is_listening(worker)}:
            self.confirming |= doubtful
            self.unanswered |= doubtful
            self._out.send(doubtful, m.Resend())

    def has_reached(self, worker: str, number: int) -> bool:
        """Whether the worker has taken command `number` of this generation."""
        return self._membership.live[worker].seq >= m.SequenceNumber(self.command.seq.generation, number)

    def reports(self) -> dict[str, m.Report]:
        return {worker: self._membership.live[worker] for worker in sorted(self.members)}

    def votes(self) -> dict[str, m.Vote]:
        return {worker: r.answer for worker, r in self.reports().items() if isinstance(r.answer, m.Vote)}

    def inventories(self) -> dict[str, m.Inventory]:
        return {worker: r.answer for worker, r in self.reports().items() if isinstance(r.answer, m.Inventory)}

    def state_hashes(self) -> dict[str, m.StateHashes]:
        return {worker: self._membership.live[worker].state_hashes for worker in self.members}

    def hashes_to_compare(self) -> dict[str, m.StateHashes]:
        """Those of the members, and of the workers that were lost after an update that has yet to be checked."""
        return self.applied | self.state_hashes()

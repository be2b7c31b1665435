"""A step whose loss or gradient is not finite: the job's own result, or a machine's fault?

Nothing that the first attempt says can tell, so the step is always computed again.

- To skip it, the run needs evidence. In the second attempt, other machines' checkers repeat every pass of a micro-batch
  that is not finite, before the workers vote. A checker that disagrees ends the attempt with a finding.
  What no checker could repeat is left to other machines' workers: see second_opinions.py.
- If the job would end there, or if the second attempt is finite, the step is tried without the host that seems to be
  the cause. That is only a guess, and it never decides about a step's bits.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.round import Round

Votes = Mapping[str, m.Vote]

_IF_FAULTY = "If a resume without its host gets past this step, that host is faulty, and earlier steps may be wrong."
_ALONE = "alone"


@dataclass(frozen=True)
class Confirm:
    """The step is computed once more in the same layout, and other machines repeat these micro-batches' passes."""

    micro_batches: tuple[int, ...]


def lone_machine(blame: Blame, step: int) -> str | None:
    """The machine that has found `step` not finite all by itself, if that is to be skipped."""
    faults = (f for f in blame.faults if (f.kind, f.call, f.step, f.status) == ("nan", _ALONE, step, m.OPEN))
    return next((m.machine_of(fault.worker) for fault in faults), None)


def awaits_another_machine(machines: set[str], membership: Membership) -> bool:
    """Whether a worker of another machine than these is away, and may soon be back."""
    absent = membership.suspected | membership.expected_back()
    return not machines.issuperset(map(m.machine_of, absent))


class NonFiniteSteps:
    def __init__(self, blame: Blame, membership: Membership, current: Round, out: EffectQueue) -> None:
        self._blame, self._membership, self._round, self._out = blame, membership, current, out
        self._unconfirmed: m.Fault | None = None
        """The guess from the last attempt that was to be confirmed. It counts if that step turns out finite."""

    def finding(self, step: int, votes: Votes) -> m.Finding | None:
        """For a NaN that another attempt did not get. Its machine is singled out if that had no part in this one."""
        first = self._blame.first_nan(step)
        if not (first and _are_finite(votes)):
            return None
        machine = m.machine_of(first.worker)
        found = f"worker {first.worker} got a number that is not finite at step {step}, in {first.summary}"
        if machine not in map(m.machine_of, votes):
            verdict = f"So {machine} computes wrongly, or the job is not deterministic."
            return m.Finding(f"{found}, but other machines did not. {verdict}", step, step, culprit=machine)
        advice = "Its host is faulty, or the job is not deterministic. Remove the host, or fix the job."
        message = f"{found}, but a second attempt at that step did not. {advice}"
        return m.Finding(message, step, step, machines=(machine,))

    def suspects_a_host(self, step: int, votes: Votes, may_skip: bool) -> bool:
        """Whether the step is to be tried without some host. If so, the blame record now says which."""
        guess, first = self._guess(step, votes), self._blame.first_nan(step)
        if may_skip:
            was_not_repeated = _are_finite(votes) and self._unconfirmed and self._unconfirmed.step == step
            guess = self._unconfirmed if was_not_repeated else None
        elif len(set(map(m.host_of, self._membership.live))) == 1:
            return False
        if guess and not first:
            self._suspect(guess)
            return True
        if guess and first and m.host_of(guess.worker) == m.host_of(first.worker):
            self._out.emit(events.Warned(self._out.wall, f"It came from worker {guess.worker} this time. {_IF_FAULTY}"))
        return False

    def wants_another_machine(self, step: int, votes: Votes) -> bool:
        """For a step that is to be skipped: whether one machine has computed it, although the run has others.

        If so, the next layout is made to have a second one. If even that has none, the run can have no second opinion.
        """
        machines = set(map(m.machine_of, votes))
        if len(machines) > 1 or lone_machine(self._blame, step):
            return False
        is_alone = machines.issuperset(map(m.machine_of, self._membership.live))
        if is_alone and not awaits_another_machine(machines, self._membership):
            return False
        guess = self._guess(step, votes) or m.Fault(min(votes), "nan", step, self._round.generation, summary="a total")
        self._suspect(replace(guess, call=_ALONE))
        return True

    def confirmation(self, step: int, votes: Votes, micro_batches: int) -> Confirm | None:
        """For a step that is to be skipped. None if other machines have repeated what makes it so."""
        causes = [vote.stats.non_finite for vote in votes.values() if vote.stats.non_finite]
        culprits = {cause.micro_batch for cause in causes if cause.micro_batch >= 0}
        confirmed = set(self._round.work.confirm)
        # Without a culprit, only a total has overflowed, and every micro-batch has a part in that.
        if culprits & confirmed or len(confirmed) == micro_batches:
            return None
        self._unconfirmed = self._guess(step, votes)
        return Confirm((min(culprits),) if culprits else tuple(range(micro_batches)))

    def _guess(self, step: int, votes: Votes) -> m.Fault | None:
        """Names the worker that first got a number that is not finite."""
        causes = [(vote.stats.non_finite, worker) for worker, vote in votes.items() if vote.stats.non_finite]
        if _are_finite(votes) or not causes:
            return None
        cause, worker = min(causes)
        return m.Fault(worker, "nan", step, self._round.generation, summary=cause.text)

    def _suspect(self, fault: m.Fault) -> None:
        self._blame.note(fault)
        self._unconfirmed = None
        warning = f"The first number that is not finite came from worker {fault.worker}. The step is tried once more."
        self._out.emit(events.Warned(self._out.wall, warning))


def _are_finite(votes: Votes) -> bool:
    return all(vote.stats.finite for vote in votes.values())

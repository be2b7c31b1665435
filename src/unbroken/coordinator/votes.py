"""Checks the members' votes on a step against each other, and combines them into the step's result.

The checks follow the step: the same inputs, tensors that arrived as they were sent, finite numbers, the same sums, and
the result that the history has. If one fails, the step is computed again. No parameter has changed by then.
"""

from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from unbroken import events
from unbroken.checkpoint.records.results import Diverged
from unbroken.comm import messages as m
from unbroken.coordinator import inputs
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.disputes import Referee
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.evaluations import checked_evaluation
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.numerics.rate_hashes import CarriedRates, RateHashes, earlier_hashes
from unbroken.numerics.step_result import NonFinite, StepResult, combine_step_stats
from unbroken.numerics.tally import Tally, tally
from unbroken.preflight.profile import JobProfile

Votes = Mapping[str, m.Vote]

_CHANGED_ON_THE_WAY = (
    "tensors between stages were not what their sender computed, or gradients were added or rounded wrongly"
)
_IF_FAULTY = "If a resume without its host gets past this step, that host is faulty, and earlier steps may be wrong."


@dataclass(frozen=True)
class Retry:
    """The votes do not count, so the next generation begins."""

    outvoted: Set[str] = frozenset()
    """Workers that must leave the run first, since their hosts have other data than most."""
    finding: m.Finding | None = None
    """Set if the votes show that a host computes wrongly."""
    failure: UnbrokenError | None = None
    """Set if no further attempt could succeed. The run then saves the step before this one, and ends."""


@dataclass(frozen=True)
class Rescale:
    """A gradient did not fit the accumulator's scale. The step is computed once more, with scales made for it."""


@dataclass(slots=True)
class VoteCounter:
    profile: JobProfile
    out: EffectQueue
    round: Round
    log: StepLog
    membership: Membership
    balancer: Balancer
    recovery: Recovery
    referee: Referee

    input_disputes: inputs.Disputes = field(default_factory=inputs.Disputes)
    _rates: CarriedRates = field(default_factory=CarriedRates)
    _warned_of_range: bool = False
    _warned_of_rates: bool = False

    def check_inputs(self, step: int, votes: Votes, trains: bool) -> Retry | None:
        """Whether all members computed from the same data, rates and tensors. Unless it `trains`, a round evaluates."""
        if difference := self._input_difference(step, votes):
            return self._inputs_differ(step, difference)
        if trains:
            self.input_disputes.settle(step)
        if ends := _ends_of_bad_links(votes):
            if not self.recovery.garbled(ends, self.round.generation, _CHANGED_ON_THE_WAY):
                self.referee.note_corruption(f"{_CHANGED_ON_THE_WAY} (among {', '.join(sorted(ends)[:4])})")
            return Retry()
        return None if trains else self._check_history(step, votes, None)

    def count(self, step: int, votes: Votes) -> StepResult | Retry | Rescale:
        """Raises if the run has reported another result for this step, or other learning rates for earlier ones."""
        if retry := self._check_finite(step, votes):
            return retry
        all_stats = [vote.stats for vote in votes.values()]
        rates_before, may_skip = self._rates_before(step, votes), self._may_skip(step, votes)
        try:
            result = combine_step_stats(step, all_stats, self.profile.clip_norm, rates_before, may_skip)
        except JobFailed as not_finite:
            return Retry(failure=not_finite)
        if result is None:
            return Rescale()
        if not (result.skipped or self.referee.accepts_sums(step)):
            return Retry()
        self._warn(result, votes)
        if retry := self._check_history(step, votes, result):
            return retry
        self._rates.applied(RateHashes(), step, result.carried_rates)
        return result

    def tally(self, votes: Votes) -> Tally:
        """For `Decision.tally`."""
        checksums = [vote.stats_checksum for vote in votes.values()]
        return tally([vote.stats for vote in votes.values()], checksums, self.profile.clip_norm)

    def held_out_hash(self, votes: Votes) -> int:
        """For `Decision.held_out`."""
        return self.log.held_out or self.profile.hashing_is_agreed * inputs.held_out_hash(votes)

    def _check_history(self, step: int, votes: Votes, result: StepResult | None) -> Retry | None:
        """Compares a recomputed step and the evaluation before it. Raises `Diverged` if no further attempt can help."""
        try:
            if result:
                self.log.earlier.check_result(result)
                self.log.reported.check_result(result)
            if self.round.work.evaluate:
                checked_evaluation(self.log, self.profile.held_out, step - 1, votes.values(), self.out.wall)
        except Diverged as error:
            if (result and self.referee.explains_divergence(step)) or self.recovery.diverged(error, step, self.round):
                return Retry()
            raise
        return None

    def _input_difference(self, step: int, votes: Votes) -> inputs.Difference | None:
        among_workers = inputs.file_difference(step, votes, self.log.pins)
        among_workers = among_workers or inputs.input_difference(step, votes, self.profile.order)
        is_new = step - 1 not in self.log.earlier.evaluations  # A recorded evaluation must give its loss again.
        expected = self.log.held_out if is_new and self.profile.hashing_is_agreed else 0
        unsettled = among_workers or self.input_disputes.unsettled(step, votes)
        return unsettled or inputs.held_out_difference(step, votes, expected)

    def _inputs_differ(self, step: int, difference: inputs.Difference) -> Retry:
        """One bad read gets a second attempt. Then hosts that are outvoted must leave, or else the run stops."""
        if self.input_disputes.open(step, difference):
            self.out.emit(events.Warned(self.out.wall, f"{difference.message} The step is tried once more."))
            self.referee.note_corruption("workers used different data or rates")
            return Retry()
        hosts, live = self.input_disputes.outvoted(difference), self.membership.live
        workers = {worker for worker in live if m.host_of(worker) in hosts}
        if not hosts or not self.balancer.usable(live.keys() - workers):
            return Retry(failure=Refused(f"{difference.message} The step was not applied."))
        refusal = f"This host differs from most of the run's hosts, which go on without it. {difference.message}"
        self.membership.turned_away |= dict.fromkeys(hosts, refusal)
        self.recovery.forbid_repair()  # The others' sums have the gradients of the wrong data in them.
        return Retry(outvoted=workers)

    def _check_finite(self, step: int, votes: Votes) -> Retry | None:
        """A step is tried once more, without the host that had a NaN. If that helps, the host computes wrongly."""
        blame, origin = self.recovery.blame, self._origin_of_non_finite(votes)
        first = blame.first_nan(step)
        if first and all(vote.stats.finite for vote in votes.values()):
            return Retry(finding=_own_nan(first, votes))
        if origin and not first and (cause := votes[origin].stats.non_finite):
            layer = str(self._layer_of(origin, cause))
            blame.note(m.Fault(origin, "nan", step, self.round.generation, layer, cause.text))
            warning = f"The first number that is not finite came from worker {origin}. The step is tried once more."
            self.out.emit(events.Warned(self.out.wall, warning))
            self.recovery.forbid_repair()
            return Retry()
        if origin and first and m.host_of(origin) == m.host_of(first.worker):
            self.out.emit(events.Warned(self.out.wall, f"It came from worker {origin} this time. {_IF_FAULTY}"))
        return None

    def _origin_of_non_finite(self, votes: Votes) -> str | None:
        """The worker that first got a number that is not finite. None in a run of one host, where no retry helps."""
        if all(vote.stats.finite for vote in votes.values()) or len(set(map(m.host_of, self.membership.live))) == 1:
            return None
        causes = [(vote.stats.non_finite, worker) for worker, vote in votes.items() if vote.stats.non_finite]
        return min(causes)[1] if causes else None

    def _layer_of(self, origin: str, cause: NonFinite) -> int:
        """The one of this worker's layers that is nearest to the cause. The order runs up the layers and back down."""
        layout, layers = self.balancer.layout, len(self.profile.layers)
        assert layout is not None
        depth = layers - abs(layers - cause.compute_order)
        return min(layout.layers_of(layout.stage_of(origin)), key=lambda layer: abs(layer - depth))

    def _may_skip(self, step: int, votes: Votes) -> bool:
        """With several machines, a NaN that only one of them has computed may be its fault, and is never skipped."""
        if not self.profile.skips_nonfinite:
            return False
        first, origin = self.recovery.blame.first_nan(step), self._origin_of_non_finite(votes)
        if not (first and origin) or len(set(map(m.machine_of, self.membership.live))) == 1:
            return True
        return m.machine_of(origin) != m.machine_of(first.worker)

    def _rates_before(self, step: int, votes: Votes) -> int:
        """The running hash of the learning rates before `step`. Raises if the run has trained with other rates."""
        all_stats = [vote.stats for vote in votes.values()]
        beyond_the_table = earlier_hashes(stats.rate_share for stats in all_stats if stats.rate_share)
        self.log.check_rates(step - 1, {stats.earlier_rates for stats in all_stats} | beyond_the_table)
        known = self._rates.before(RateHashes(), step) or self.log.carried_rates(step - 1)
        if not known and len(beyond_the_table) == 1:
            return min(beyond_the_table)  # The hash goes on, so that a host that takes over can check its schedule.
        return known

    def _warn(self, result: StepResult, votes: Votes) -> None:
        all_stats = [vote.stats for vote in votes.values()]
        if not self._warned_of_range and (warning := max(stats.beyond_range for stats in all_stats)):
            self._warned_of_range = True
            self.out.warn("range", warning)
        if not (result.rates or self._warned_of_rates) and any(stats.batches for stats in all_stats):
            self._warned_of_rates = True
            self.out.emit(events.Warned(self.out.wall, inputs.describe_unhashed_rates(result.step)))


def _ends_of_bad_links(votes: Votes) -> set[str]:
    """The senders and receivers of the tensors that, in a step or an evaluation, did not arrive as they were sent.

    If an all-reduce does not balance, those are all its members.
    """
    if sum(vote.checksums.total for vote in votes.values()) % 2**64 == 0:
        return set()
    checksums, totals = {worker: vote.checksums.by_link() for worker, vote in votes.items()}, Counter[m.Link]()
    for own in checksums.values():
        totals.update(own)
    ends = {worker for worker, own in checksums.items() if any(totals[link] % 2**64 for link in own)}
    return ends or {worker for worker, own in checksums.items() if votes[worker].checksums != m.LinkChecksums.of(own)}


def _own_nan(fault: m.Fault, votes: Votes) -> m.Finding:
    """The finding for a NaN that a second attempt did not get. Its machine is singled out if that had no part in it."""
    machine = m.machine_of(fault.worker)
    found = f"worker {fault.worker} got a number that is not finite at step {fault.step}, in {fault.summary}"
    if machine not in map(m.machine_of, votes):
        message = (
            f"{found}, but other machines did not. So {machine} computes wrongly, or the job is not deterministic."
        )
        return m.Finding(message, fault.step, fault.step, culprit=machine)
    advice = "Its host is faulty, or the job is not deterministic. Remove the host, or fix the job."
    message = f"{found}, but a second attempt at that step did not. {advice}"
    return m.Finding(message, fault.step, fault.step, machines=(machine,))

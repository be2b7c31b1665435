"""Checks the members' votes on a step against each other, and combines them into the step's result.

The checks follow the step: the same inputs, tensors that arrived as they were sent, finite numbers, the same sums, and
the result that the history has. If one fails, the step is computed again. No parameter has changed by then.
"""

from collections import Counter
from collections.abc import Set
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
from unbroken.coordinator.non_finite import Confirm, NonFiniteSteps, Votes
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.round import Round
from unbroken.coordinator.second_opinions import SecondOpinions
from unbroken.coordinator.step_log import StepLog
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.numerics.rate_hashes import CarriedRates, RateHashes, earlier_hashes
from unbroken.numerics.step_result import StepResult, combine_step_stats
from unbroken.numerics.tally import Tally, tally
from unbroken.preflight.profile import JobProfile

_CHANGED_ON_THE_WAY = (
    "tensors between stages were not what their sender computed, or gradients were added or rounded wrongly"
)
_NO_SECOND_OPINION = (
    "Step {step} is not finite, but only one machine's word says so: no other could check or hold layer {layer}. "
    "Mend what the hosts' warnings about spot checks name, or add a host that can hold that layer, and resume."
)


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
    _non_finite: NonFiniteSteps = field(init=False)

    def __post_init__(self) -> None:
        self._non_finite = NonFiniteSteps(self.recovery.blame, self.membership, self.round, self.out)

    def check_inputs(self, step: int, votes: Votes, trains: bool) -> Retry | None:
        """Whether all members computed from the same data, rates and tensors. Unless it `trains`, a round evaluates."""
        assert self.balancer.layout is not None
        if not self.referee.accepts_constants(self.balancer.layout):
            return Retry()
        if difference := self._input_difference(step, votes):
            return self._inputs_differ(step, difference)
        if trains:
            self.input_disputes.settle(step)
        if ends := _ends_of_bad_links(votes):
            if not self.recovery.garbled(ends, self.round.generation, _CHANGED_ON_THE_WAY):
                self.referee.note_corruption(f"{_CHANGED_ON_THE_WAY} (among {', '.join(sorted(ends)[:4])})")
            return Retry()
        return None if trains else self._check_history(step, votes, None)

    def count(self, step: int, votes: Votes) -> StepResult | Retry | Rescale | Confirm:
        """Raises if the run has reported another result for this step, or other learning rates for earlier ones."""
        non_finite, may_skip = self._non_finite, self.profile.skips_nonfinite
        if again := self._hear_second_opinion(step, votes):
            return again
        if finding := non_finite.finding(step, votes):
            return Retry(finding=finding)
        if non_finite.suspects_a_host(step, votes, may_skip):
            return self._retry_anew()
        all_stats = [vote.stats for vote in votes.values()]
        rates_before = self._rates_before(step, votes)
        try:
            result = combine_step_stats(step, all_stats, self.profile.clip_norm, rates_before, may_skip)
        except JobFailed as not_finite:
            return Retry(failure=not_finite)
        if result is None:
            return Rescale()
        if result.skipped and non_finite.wants_another_machine(step, votes):
            return self._retry_anew()
        if result.skipped and (
            again := non_finite.confirmation(step, votes, self.profile.order.micro_batches_of(step))
        ):
            return again
        if result.skipped and (retry := self._ask_for_second_opinion(step, votes)):
            return retry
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

    def _hear_second_opinion(self, step: int, votes: Votes) -> Retry | Confirm | None:
        """Compares this attempt's passes with those of earlier ones that no checker could repeat."""
        opinions = self.recovery.opinions
        if opinions is None or opinions.step != step:
            return None
        if not self.round.work.confirm:
            return Confirm(opinions.micro_batches)
        if self.round.work.confirm != opinions.micro_batches:
            return None
        opinions.add(votes)
        if finding := opinions.finding(self.membership.live):
            return Retry(finding=finding)
        return self._retry_for(opinions)

    def _ask_for_second_opinion(self, step: int, votes: Votes) -> Retry | None:
        """For a step that is to be skipped. If all votes are still one machine's, the run can have no other."""
        known, confirm = self.recovery.opinions, self.round.work.confirm
        if (known and (known.step, known.micro_batches) == (step, confirm)) or len(m.machines_of(votes)) == 1:
            return None
        opinions = SecondOpinions(step, confirm, known)
        opinions.add(votes)
        return self._retry_for(opinions)

    def _retry_for(self, opinions: SecondOpinions) -> Retry | None:
        if not (wanted := opinions.wanted()):
            return None
        if opinions.is_stuck:
            return Retry(failure=JobFailed(_NO_SECOND_OPINION.format(step=opinions.step, layer=min(wanted)[1])))
        self.recovery.opinions = opinions
        return self._retry_anew()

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

    def _retry_anew(self) -> Retry:
        self.recovery.forbid_repair()
        return Retry()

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

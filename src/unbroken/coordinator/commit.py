"""The commit protocol. Each generation goes through three phases, and any fault starts the next generation.

    Quiesce   Workers stop, apply the step if it was decided, and report their state hashes. A pause is a long quiesce.
    Assign    Workers take their places in a layout, and load the layer states that they lack.
    Work      Repeats for each step. Every worker computes the step and votes. When all votes are in, the coordinator
              decides the step, which is the commit point. The next `Work` carries the decision, and all apply it.
              The step is agreed once the replicas' hashes after the update match.

A commit is not a durable write. The workers' state is the record, and a step has four levels of safety:

    decided     Any worker that heard the decision passes it on to the next coordinator.
    agreed      The replicas' hashes match, and the `step` event is emitted. If they differ, the minority
                drops its state. Without a majority, the run restores a checkpoint.
    recorded    The event is in the store's history, and a later recomputation must reproduce it.
    saved       A checkpoint has the state, which now survives the loss of every worker.

The state after step N depends on nothing but N. So it is always safe to continue from any step of which every layer
state is held, whoever decided it, and two rival coordinators can waste time but cannot disagree.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import chain

from msgspec.structs import replace

from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.results import Diverged
from unbroken.comm import messages as m
from unbroken.comm.settings import CHECK_SECONDS
from unbroken.coordinator.admission import Admission
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.catch_up import CatchUpTracker, up_to_date
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.effects import EffectQueue, FindDead, MarkInDoubt
from unbroken.coordinator.inputs import (
    Difference,
    Disputes,
    describe_unhashed_rates,
    held_out_difference,
    held_out_hash,
    input_difference,
)
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.open_checks import OpenCheckTracker
from unbroken.coordinator.parties import count_parties
from unbroken.coordinator.recovery import Recovery, agree, disputed
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.ties import Results
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.numerics.rate_hashes import CarriedRates, RateHashes, earlier_hashes
from unbroken.numerics.step_result import StepResult, combine_step_stats, evaluation_loss, nondeterminism_error

_CHANGED_ON_THE_WAY = "tensors between stages were not what their sender computed"
_SUMS_DIFFER = "replicas got different sums of the gradient"
_UNLIKE_THE_HISTORY = "a worker whose results are in dispute did not reproduce the history"
_UNCONFIRMED = "it may be, since no replica is left to confirm its last update, and the store was away"
_UNSETTLED = f"{events.HASHES_DIFFER}, and no other worker confirms this side of the tie"
_IF_FAULTY = "If a resume without its host gets past this step, that host is faulty, and earlier steps may be wrong."
_SMALL_GROUP = 3
"""With up to so many parties, a data-parallel group may well lose all but one along with the coordinator."""
_STOP_PATIENCE, _HAND_OVER_PATIENCE = 0.02, 0.25
"""The fractions of --stop-timeout for which a step may go on, if the run is stopping and if a member is leaving."""


def _norms(votes: Mapping[str, m.Vote]) -> Results:
    return {worker: {name: repr(norm) for name, norm in vote.stats.norms.items()} for worker, vote in votes.items()}


def _origin_of_non_finite(votes: Mapping[str, m.Vote]) -> str | None:
    """In a run of several hosts."""
    if all(vote.stats.finite for vote in votes.values()) or len(set(map(m.host_of, votes))) == 1:
        return None
    causes = [(vote.stats.non_finite, worker) for worker, vote in votes.items() if vote.stats.non_finite]
    return min(causes)[1] if causes else None


def _describe_own_nan(fault: m.Fault) -> str:
    return (
        f"worker {fault.worker} got a number that is not finite at step {fault.step}, in {fault.summary}, but a second "
        "attempt at that step did not. Its host is faulty, or the job is not deterministic. Remove the host, or fix "
        "the job."
    )


def _ends_of_bad_links(votes: Mapping[str, m.Vote]) -> set[str]:
    """The senders and receivers of the tensors that, in a step or an evaluation, did not arrive as they were sent."""
    if sum(sum(vote.checksums.values()) for vote in votes.values()) % 2**64 == 0:
        return set()
    totals = Counter[m.Link]()
    for vote in votes.values():
        totals.update(vote.checksums)
    return {worker for worker, vote in votes.items() if any(totals[link] % 2**64 for link in vote.checksums)}


@dataclass
class CommitProtocol:
    """Issues every `Quiesce`, `Assign` and `Work` command. It asks the other state machines what to put in them."""

    config: CoordinatorConfig
    out: EffectQueue
    round: Round
    log: StepLog
    membership: Membership
    rendezvous: Rendezvous
    admission: Admission
    catch_up: CatchUpTracker
    balancer: Balancer
    recovery: Recovery
    checkpointing: Checkpointing
    open_checks: OpenCheckTracker

    state: m.StateHashes = field(default_factory=m.StateHashes)
    """The latest step whose hashes the replicas agree on."""
    paused: events.Paused | None = None
    laid_out: events.LaidOut | None = None
    closing: bool = False
    """Set if no coordinator can follow this one. The run then writes a checkpoint, and computes no more steps."""
    finding: m.Finding | None = None
    """A failed spot check. The run then stands still until the store has its mark, and only then ends."""
    step_started_at: float = 0.0
    owes_evaluation: bool = False
    """Set while the last step is saved and not evaluated, as after `steps` was lowered to a checkpoint's step."""
    _final_checkpoint: Manifest | None = None
    _finished_at: float = 0.0
    _evaluated_at_end: bool = False
    _warned_of_range: bool = False
    _warned_of_rates: bool = False
    _rates: CarriedRates = field(default_factory=CarriedRates)
    _disputes: Disputes = field(default_factory=Disputes)
    _stop_asked_at: float = math.inf
    _assigned_at: float = 0.0
    _gave_up_load: bool = False
    """Whether this stop has abandoned an `Assign`. It then saves the state from where that is."""
    _is_waiting: bool = False
    """Whether this generation has waited, as for `_must_wait`. It then computes nothing."""

    def advance(self) -> None:
        """Starts the next round, if every member has answered this one."""
        if self.finding:
            return
        if final := self._final_checkpoint:
            if self.open_checks.answer_is_coming() and self.membership.now < self._finished_at + CHECK_SECONDS:
                return
            # Suspects first get the rest of their deadline, so that a stalled one is reported and a healthy one is not.
            if self.closing or not self.membership.has_suspects_from(self._finished_at):
                self.end(events.Finished(self.out.wall, final.step, final.hash))
            return
        if isinstance(command := self.round.command, m.Work) and command.decision and not self.out.ended:
            if self.round.unapplied:
                return
            if command.decision.result.step > self.state.step:
                self.checkpointing.updated_in(self.membership.now - self.step_started_at)
                self._check_replicas()
        self.checkpointing.commit_if_complete()
        if self.round.unanswered or self.out.ended:
            return
        try:
            match command := self.round.command:
                case m.Quiesce():
                    self._after_quiesce(command)
                case m.Assign():
                    self._after_assign(command)
                case m.Work(compute=True):
                    if not self.round.confirming:
                        self.round.request_confirmation(self._workers_in_pairs())
                    if not self.round.unanswered:
                        self._after_votes(command)
                case m.Work(evaluate=True) if difference := self._input_difference():
                    self._inputs_differ(difference)
                case m.Work(evaluate=True) if ends := _ends_of_bad_links(self._votes()):
                    self._garbled(ends)
                case m.Work(evaluate=True):
                    self.out.emit(self._evaluation())
                    self._evaluated_at_end, self.owes_evaluation = True, False
                    self._work(None)
                case m.Work():
                    self._after_idle_round()
        except UnbrokenError as error:
            self.fail(error)

    # Work: compute, vote, decide, apply.

    def _work(self, decision: m.Decision | None) -> None:
        """Tells the members to apply `decision`, and then to compute the next step."""
        step, seq = decision.result.step if decision else self.state.step, self.round.next_seq()
        held_out, steps, unsaved = self.config.profile.held_out, self.config.profile.steps, step > self.log.saved
        last = step >= steps or self.stopping()
        # An evaluation is part of the next step's round. The final one has its own round, before the last checkpoint.
        unevaluated = self.owes_evaluation or (unsaved and not self._evaluated_at_end)
        final_evaluation = held_out is not None and step >= steps and unevaluated
        if final_evaluation and self.stopping() and self._stop_is_overdue():
            final_evaluation, self.owes_evaluation = False, True  # The checkpoint comes first, and a resume evaluates.
        cannot_write = self.checkpointing.cannot_write(self.balancer.layout)
        writers = self.round.members - cannot_write
        checkpoint = unsaved and not final_evaluation and self.checkpointing.start_if_due(step, last, seq, writers)
        if decision is None:
            self.checkpointing.agreed(self.state)
        compute = not (last or self.admission.learners_joining)
        command = m.Work(
            seq,
            self.log.history(),
            decision,
            checkpoint=checkpoint,
            cannot_write=tuple(sorted(cannot_write)) if checkpoint else (),
            learners=self.admission.learners_to_feed(step) if decision else (),
            compute=compute,
            quotas=self.balancer.rebalance_quotas() if decision and compute else (),
            evaluate=final_evaluation or (compute and held_out is not None and held_out.is_due(step, steps)),
            disputed=self._disputes.of(step + 1),
            blame=self.recovery.blame.news(self.out.wall),
        )
        self.round.start(command)

    def _workers_in_pairs(self) -> list[str]:
        """The workers in groups of two parties, which must show that they still respond before a decision.

        After a decision, both hashes of a pair are needed to check the update, so the run would have to wait for a
        stalled worker until its eviction. Before the decision, the run can continue without that worker at once.
        """
        assert self.balancer.layout is not None
        return [worker for group in self.balancer.layout.dp_groups if count_parties(group) == 2 for worker in group]

    def _after_votes(self, command: m.Work) -> None:
        """Checks that the votes are consistent, and decides the step."""
        votes = self._votes()
        assert votes.keys() == self.round.members
        if difference := self._input_difference():
            return self._inputs_differ(difference)
        self._disputes.settle(self.state.step + 1)
        if ends := _ends_of_bad_links(votes):
            return self._garbled(ends)
        if self.balancer.observe(votes):
            self.admission.plan_ahead(self.round.members, self.state.step, command.seq.generation)
        step, all_stats = self.state.step + 1, [vote.stats for vote in votes.values()]
        if self._stops_for_non_finite(votes, step):
            return None
        beyond_the_table = earlier_hashes(stats.rate_share for stats in all_stats if stats.rate_share)
        self.log.check_rates(step - 1, {stats.earlier_rates for stats in all_stats} | beyond_the_table)
        rates_before = self._rates.before(RateHashes(), step) or self.log.carried_rates(step - 1)
        if not rates_before and len(beyond_the_table) == 1:  # Or a host that takes over would have nothing to compare.
            rates_before = min(beyond_the_table)
        if (result := combine_step_stats(step, all_stats, self.config.profile.clip_norm, rates_before)) is None:
            return self._rescale(command, step)
        if len({norm for stats in all_stats for norm in stats.norms.items()}) != len(self.state.digests):
            return self._recompute(_SUMS_DIFFER, disputed(step, "sum", _norms(votes)))
        if sides := self.recovery.unsettled(step, "sum", lambda: _norms(votes)):
            return self._recompute(_SUMS_DIFFER, sides)
        if not self._warned_of_range and (warning := max(stats.beyond_range for stats in all_stats)):
            self._warned_of_range = True
            self.out.warn("range", warning)
        if not (result.rates or self._warned_of_rates) and any(stats.batches for stats in all_stats):
            self._warned_of_rates = True
            self.out.emit(events.Warned(self.out.wall, describe_unhashed_rates(step)))
        return self._decide(command, result)

    def _garbled(self, ends: Set[str]) -> None:
        if self.recovery.garbled(ends, self.round.command.seq.generation, _CHANGED_ON_THE_WAY):
            return self.quiesce()
        return self._recompute(f"{_CHANGED_ON_THE_WAY} (among {', '.join(sorted(ends)[:4])})")

    def _stops_for_non_finite(self, votes: Mapping[str, m.Vote], step: int) -> bool:
        """A step is tried once more, without the host that had a NaN. If that helps, the host computes wrongly."""
        blame, origin = self.recovery.blame, _origin_of_non_finite(votes)
        first = next((f for f in blame.faults if (f.kind, f.step, f.status) == ("nan", step, m.OPEN)), None)
        if first and all(vote.stats.finite for vote in votes.values()):
            self.halt_for(m.Finding(_describe_own_nan(first), step, step))
            return True
        if origin and not first and (cause := votes[origin].stats.non_finite):
            blame.note(m.Fault(origin, "nan", step, self.round.command.seq.generation, summary=cause.text))
            warning = f"The first number that is not finite came from worker {origin}. The step is tried once more."
            self.out.emit(events.Warned(self.out.wall, warning))
            self.recovery.may_repair = False
            self.quiesce()
            return True
        if origin and first and m.host_of(origin) == m.host_of(first.worker):
            self.out.emit(events.Warned(self.out.wall, f"It came from worker {origin} this time. {_IF_FAULTY}"))
        return False

    def _votes(self) -> dict[str, m.Vote]:
        return {w: report.answer for w, report in self.round.reports().items() if isinstance(report.answer, m.Vote)}

    def _input_difference(self) -> Difference | None:
        step, votes = self.state.step + 1, self._votes()
        among_workers = input_difference(step, votes, self.config.profile.order)
        is_new = self.state.step not in self.log.earlier.evaluations  # A recorded one must give its loss again.
        expected = self.log.held_out if is_new and self.config.profile.hashing_is_agreed else 0
        return among_workers or self._disputes.unsettled(step, votes) or held_out_difference(step, votes, expected)

    def _inputs_differ(self, difference: Difference) -> None:
        """One bad read gets a second attempt. Then hosts that are outvoted must leave, or else the run stops."""
        if self._disputes.open(self.state.step + 1, difference):
            self.out.emit(events.Warned(self.out.wall, f"{difference.message} The step is tried once more."))
            return self._recompute("workers used different data or rates")
        hosts, live = self._disputes.outvoted(difference), self.membership.live
        workers = {worker for worker in live if m.host_of(worker) in hosts}
        if not hosts or not self.balancer.usable(live.keys() - workers):
            raise Refused(f"{difference.message} The step was not applied.")
        refusal = f"This host differs from most of the run's hosts, which go on without it. {difference.message}"
        self.membership.turned_away |= dict.fromkeys(hosts, refusal)
        self.recovery.may_repair = False  # The others' sums have the gradients of the wrong data in them.
        return self.evict(dict.fromkeys(sorted(workers), Eviction(Reason.OUTVOTED)))

    def _decide(self, command: m.Work, result: StepResult) -> None:
        """Commits the step, in memory only. The decision travels in the next command, which saves a round trip."""
        step, members = result.step, self.round.members
        try:
            self.log.earlier.check_result(result)
            self.log.reported.check_result(result)
        except Diverged:
            if not (suspects := self.recovery.ties.unchecked(step, lambda: _norms(self._votes()), members)):
                raise
            return self._recompute(_UNLIKE_THE_HISTORY, dict.fromkeys(suspects))
        self._rates.applied(RateHashes(), step, result.carried_rates)
        self.recovery.completed(step, members, command.seq.generation)
        self.membership.recalls.clear()
        keep = self.catch_up.updates_to_keep(self.membership.may_rejoin({*members, *self.catch_up.learners}), step)
        seconds, self.step_started_at = self.membership.now - self.step_started_at, self.membership.now
        evaluated = self._evaluation() if command.evaluate else None
        held_out = self.log.held_out or self.config.profile.hashing_is_agreed * held_out_hash(self._votes())
        decision = self.log.decide(m.Decision(command.seq, result, seconds, keep, evaluated, held_out))
        self.catch_up.decided(decision)
        continues = step < self.config.profile.steps and not self.stopping()
        if continues and not self.admission.hold_for_learners(self.state.step) and self._layout_should_change():
            return self.quiesce()  # A `Quiesce` carries the decision too.
        return self._work(decision)

    def _check_replicas(self) -> None:
        """Every member has applied the decision. Compares their hashes."""
        agreement = agree(self.config.profile.layer_states(), self.round.state_hashes())
        if agreement.dissenters or agreement.state is None:
            return self._discard_state(agreement.dissenters)
        if sides := self._unsettled(agreement.state):
            return self._discard_state(tuple(sides), _UNSETTLED, sides)
        groups = self.balancer.layout.dp_groups if self.balancer.layout else ()
        if workers := [worker for group in groups if 1 < count_parties(group) <= _SMALL_GROUP for worker in group]:
            self.out.send(workers, m.Agreed(self.round.command.seq))  # See `Recovery.unconfirmed`.
        self._publish(agreement.state)
        for learner, command in self.catch_up.agreed(self.state, self.log.unrecorded()).items():
            self.out.send([learner], command)
        return None

    def _publish(self, state: m.StateHashes) -> None:
        """The replicas agree on `state`. Emits the events of the steps up to it."""
        try:
            self.log.earlier.check_hash(state.step, state.digests)
            self.log.reported.check_hash(state.step, state.digests)
        except Diverged as error:
            self.end(events.Failed(self.out.wall, str(error), error.status, rejected=state.step))
            return
        self.state, self.round.applied = state, {}
        self.recovery.loops.agreed(state.step)
        self.checkpointing.agreed(state)
        for event in self.log.publish(state, self.out.wall):
            if event.evaluated:
                self.out.emit(event.evaluated)
            self.out.emit(event)

    def _unsettled(self, state: m.StateHashes) -> dict[str, m.DisputedResult | None]:
        """The workers whose update to `state` does not count although no replica differs, each with its claim."""
        hashes = cache(partial(self._hashes_at, state.step))
        sides = self.recovery.unsettled(state.step, "update", hashes)
        unchecked = self.recovery.ties.unchecked(state.step, hashes, self.round.members)
        return sides if self.log.confirms(state) else dict.fromkeys(unchecked) | sides

    def _results(self, step: int, of: m.ResultKind) -> Results:
        return self._hashes_at(step) if of == "update" else _norms(self._votes())

    def _hashes_at(self, step: int) -> Results:
        held = {worker: own.digests for worker, own in self.round.hashes_to_compare().items() if own.step == step}
        return {worker: {name: one.state for name, one in own.items()} for worker, own in held.items()}

    def _rescale(self, command: m.Work, step: int) -> None:
        """A gradient did not fit the accumulator's scale. Computes the step once more, with scales made for it."""
        if command.rescale:
            raise nondeterminism_error(step)
        same = m.Work(self.round.next_seq(), self.log.history(), evaluate=command.evaluate)
        self.round.start(replace(same, compute=True, rescale=True))

    def _evaluation(self) -> events.Evaluated:
        answers, held_out = (report.answer for report in self.round.reports().values()), self.config.profile.held_out
        shares = [answer.held_out for answer in answers if isinstance(answer, m.Vote)]
        assert held_out and sorted(chain(*shares)) == list(range(held_out.micro_batches))
        evaluated = events.Evaluated(self.out.wall, self.state.step, *evaluation_loss(shares))
        self.log.earlier.check_evaluation(evaluated)
        self.log.reported.check_evaluation(evaluated)
        return evaluated

    def _after_idle_round(self) -> None:
        """No step is computed: learners are about to join, or the run waits: for kills, or for its last checkpoint."""
        if self._is_waiting:
            if not self._must_wait():
                self.quiesce()
        elif self.admission.learners_joining:
            if not self.catch_up.any_behind(self.state.step):
                self.quiesce()
        elif self.checkpointing.checkpoint:
            return
        elif self.state.step > self.log.saved:
            self._work(None)
        elif self.log.saved >= self.config.profile.steps and not self.owes_evaluation:
            self.recovery.restore.request(needed=True)
        elif not self.closing or self.membership.leaving:
            self.quiesce()

    def _layout_should_change(self) -> bool:
        members, rival_is_ahead = self.round.members, self.log.saved > self.state.step + 1
        if rival_is_ahead or self.membership.leaving & members or self.recovery.wants_other_pairs(self.state.step + 2):
            return True
        return self.admission.wants_quiesce(members)

    def stopping(self) -> bool:
        """Whether no sound pipeline will be left. Hosts that are left out for their faults may never save the state."""
        live, leaving, usable = self.membership.live.keys(), self.membership.leaving, self.balancer.usable
        if self.closing or not leaving:
            return self.closing
        return not usable(live - leaving - self.recovery.blame.avoided(live, usable))

    def hurry_stop(self) -> None:
        """Abandons a step, an evaluation or a load that keeps a stop waiting. The last step is whole, and is saved."""
        asked, command = self._stop_is_asked(), self.round.command
        self._stop_asked_at = min(self._stop_asked_at, self.membership.now) if asked else math.inf
        self._gave_up_load = self._gave_up_load and asked and self.stopping()
        if not asked or self.out.ended or self._final_checkpoint:
            return
        if self._gave_up_load and self.checkpointing.blocking(self.config.stop_timeout / 5):
            self._gave_up_load = False  # The load may get the state to those who can write.
            self.checkpointing.abandon()
        if isinstance(command, m.Assign) and self._load_delays_saving(command):
            self._gave_up_load = True
            self.quiesce()
        computes = isinstance(command, m.Work) and (command.compute or command.evaluate)
        waits_for_passes = isinstance(command, m.Quiesce) and not command.for_a_stop and self.round.unanswered
        if (computes or waits_for_passes) and self._stop_is_overdue():
            self.recovery.may_repair &= self.stopping()  # A repair would keep the leaving workers in their places.
            self.quiesce()

    def _load_delays_saving(self, command: m.Assign) -> bool:
        seconds = self.membership.now - max(self._stop_asked_at, self._assigned_at)
        is_overdue = seconds > _STOP_PATIENCE * self.config.stop_timeout and command.step > self.log.saved
        return is_overdue and self.stopping() and not self.checkpointing.unable

    def _stop_is_asked(self) -> bool:
        return self.closing or not self.membership.leaving.isdisjoint(self.round.members)

    @property
    def stops_without_layout(self) -> bool:
        """Whether a stop gets no layout in time: it gave up a load, or a member has answered from within a pass."""
        answers = (report.answer for report in self.round.reports().values())
        return self._gave_up_load or any(isinstance(answer, m.Inventory) and answer.in_pass for answer in answers)

    def _stop_is_overdue(self) -> bool:
        patience = _STOP_PATIENCE if self.stopping() else _HAND_OVER_PATIENCE
        return self.membership.now - self._stop_asked_at > patience * self.config.stop_timeout

    # Quiesce: stop, and find the state to continue from.

    def quiesce(self, writers: dict[str, tuple[str, ...]] | None = None) -> None:
        """Starts the next generation. `Quiesce` describes `writers`."""
        self.round.members |= self.admission.admit(self.round.members, self.state.step)
        self._is_waiting = False
        seq, decisions = self.round.next_generation(), tuple(self.log.decisions.values())
        discard, departed = sorted(self.recovery.corrupt), sorted(self.membership.departed | self.membership.leaving)
        command = m.Quiesce(seq, self.log.history(full=True), decisions, tuple(discard), tuple(departed))
        command = replace(command, condemned=self.recovery.condemned, finding=self.finding, writers=writers or {})
        command = replace(command, for_a_stop=self._stop_is_asked())
        self.round.start(replace(command, blame=self.recovery.blame.record(self.out.wall)))

    def _after_quiesce(self, command: m.Quiesce) -> None:
        membership, rendezvous = self.membership, self.rendezvous
        membership.recalled = set()
        undelivered = self.log.decisions.keys() - {decision.voted_seq for decision in command.decisions}
        answers = (report.answer for report in self.round.reports().values())
        if any(isinstance(answer, m.Inventory) and answer.prepared in undelivered for answer in answers):
            return self.quiesce()  # An earlier coordinator's decision reached only some workers. Roll the rest forward.
        if self.recovery.find_condemned(self.round.reports()):
            return self.quiesce()  # They missed an earlier coordinator's command to drop their state.
        agreement = agree(self.config.profile.layer_states(), self.round.state_hashes(), known=self.state)
        state = agreement.state if agreement.state and agreement.state.step >= self.log.saved else None
        if not self.round.accepts_newcomers and self._call_in_outsiders(state):
            return None
        if rendezvous.should_wait(self.round.members, self.balancer.layout, state_is_held=state is not None):
            return None
        self.evict_awaited()
        if rendezvous.awaits_evictions(self.balancer.layout, state_is_held=state is not None):
            return None
        if self.round.applied.keys() - self.round.members:
            agreement = agree(self.config.profile.layer_states(), self.round.hashes_to_compare(), known=self.state)
        if agreement.dissenters:
            return self._discard_state(agreement.dissenters)
        is_new = state and state.step > max(self.state.step, self.log.saved)
        if state and is_new and (sides := self._unsettled(state)):
            return self._discard_state(tuple(sides), _UNSETTLED, sides)
        if state and state != self.state and (alone := self.recovery.unconfirmed(self.round.reports(), state.step)):
            if self.recovery.awaits_history():
                return None
            if self.recovery.history_may_lack_a_tie():
                return self._discard_state(tuple(alone), _UNCONFIRMED)
        if state:
            self._publish(state)
        if self.out.ended:
            return None
        if failure := self.recovery.failure:
            return self.end(events.Failed(self.out.wall, failure.message, failure.status))
        self.checkpointing.abandon_if_unagreed()
        if state is None and self._recall_holders():
            return None
        if state and state.step > self.log.saved and membership.leaving and membership.unlinked & self.round.members:
            return None if self.checkpointing.checkpoint else self._save_without_layout(state)
        if self.stops_without_layout:
            return self._stop_without_layout(state)
        if holders := self.recovery.out_of_reach(self.round.state_hashes()):
            return self._hand_over_through_the_store(holders, state)
        if self.recovery.loops.suspects_loading and self.balancer.usable(self.round.members) and self._must_wait():
            return None
        if self.recovery.awaits_sound_links() and not self._stop_is_asked():
            self._is_waiting = True
            return None
        if self._is_waiting:
            return self.quiesce()
        return self._assign(state) if membership.now >= self.recovery.not_before else None

    def _call_in_outsiders(self, state: m.StateHashes | None) -> bool:
        """Adds outsiders to the quiesce if the members cannot continue alone, or are fewer. True if any is added."""
        members, outsiders = self.round.members, self.membership.outsiders(self.round.members)
        staying = members - self.membership.leaving - self.recovery.avoided(members | outsiders)
        staying -= self.recovery.blame.doubted(staying) | self.recovery.blame.in_dispute(staying)
        is_enough = len(outsiders) <= len(members) and self.balancer.usable(staying)
        if state and is_enough and not self.recovery.wants_other_pairs(state.step + 1):
            return False
        outsiders = outsiders if state else self.membership.live.keys() - members
        self.round.accepts_newcomers = True
        self.round.add(outsiders)
        self.out.send(outsiders, self.round.command)
        return bool(outsiders)

    def _recall_holders(self) -> bool:
        """Whether to wait for evicted workers, since a restore or a dismissal would give up steps that they hold."""
        if not (evicted := self.membership.recallable()):
            return False
        hashes = self.round.state_hashes() | {worker: report.state_hashes for worker, report in evicted.items()}
        step = max(own.step for own in hashes.values())
        # A worker may have applied one more step than it has reported, or be about to.
        held = {worker: own.digests for worker, own in hashes.items() if own.digests and own.step >= step - 1}
        if step > self.log.saved and set(chain(*held.values())).issuperset(self.config.profile.layer_states()):
            self.membership.recalled = evicted.keys() & held.keys()
        for worker, address in self.membership.closed_unexplained().items():
            self.out.request(FindDead(worker, address))
        return bool(self.membership.recalled)

    def _save_without_layout(self, state: m.StateHashes) -> None:
        """Has the members write a checkpoint from where they are. That takes a holder of each layer, not a pipeline."""
        # A frozen layer has the same hashes at every step, but a worker writes to the folder of the step that it is at.
        hashes = sorted(self.round.state_hashes().items())
        held = {worker: up_to_date(own, state) for worker, own in hashes if own.step == state.step}
        holders = {name: tuple(worker for worker in held if name in held[worker]) for name in state.digests}
        writers = self.checkpointing.start_among(holders, state, self.round.next_generation())
        if (profile := self.config.profile).held_out and state.step >= profile.steps and not self._evaluated_at_end:
            self.owes_evaluation = True
        self.quiesce(writers)

    def _hand_over_through_the_store(self, holders: Set[str], state: m.StateHashes | None) -> None:
        """Once the state is saved, the `holders` drop theirs, so that others restore what only they had."""
        if not state or state.step <= self.log.saved:
            self.recovery.corrupt |= holders
            self.quiesce()
        elif not self.checkpointing.checkpoint:
            self._save_without_layout(state)
        elif (stuck := self.checkpointing.blocking()) and self._has_other_writers():
            self.checkpointing.abandon()  # The state can be neither sent nor saved, so an older one is restored.
            self.recovery.corrupt |= stuck
            self.quiesce()

    def _has_other_writers(self) -> bool:
        return self.recovery.can_do_without_writers(self.checkpointing.unable)

    def _stop_without_layout(self, state: m.StateHashes | None) -> None:
        """No layout can be made in time. So those that are leaving save the state, and not hand it over."""
        if self.checkpointing.checkpoint or not self._stop_is_asked():
            return
        if state and state.step > self.log.saved:
            self._save_without_layout(state)
        elif self.membership.leaving:
            self.dismiss(self.membership.leaving)
            self.quiesce()

    def _pause(self, state: m.StateHashes | None) -> None:
        """There are too few workers for one pipeline."""
        stopping = self.closing or self.membership.leaving
        if stopping and state and state.step > self.log.saved and not self.checkpointing.checkpoint:
            self._save_without_layout(state)
            return
        if self.membership.leaving and not self.checkpointing.checkpoint:
            self.dismiss(self.membership.leaving)
            self.quiesce()  # Tells the others who has left, in case this coordinator leaves too.
        self.rendezvous.paused(state_is_held=state is not None)
        have = len(self.round.members - self.membership.leaving)
        need = max(self.balancer.min_workers(), have + 1)
        if self.paused is None or (self.paused.have, self.paused.need) != (have, need):
            self.paused = events.Paused(self.out.wall, have, need)
            self.out.emit(self.paused)

    # Assign: lay the workers out, and load their state.

    def _assign(self, state: m.StateHashes | None) -> None:
        """Lays out the members to continue from `state`, or from a checkpoint if it is None."""
        members, reports, avoided = self.round.members, self.round.reports(), self.recovery.avoided(self.round.members)
        workers = self.balancer.usable(members - self.membership.leaving - avoided)
        if not workers and state and state.step > self.log.saved:
            workers = self.balancer.usable(members)  # Workers that are leaving stay for one more checkpoint.
        held, previous = state, self.balancer.layout
        if not workers:
            return self._pause(held)
        if (state := held or self.recovery.restore.state()) is None:
            return None
        if not (plan := self.recovery.lay_out(workers, reports, state, avoided)):
            return self._pause(held)
        layout, repair = plan
        transfers, results = self.catch_up.transfers(layout, state, reports, self.recovery.restore.readers)
        self.round.members = {*layout.workers, *(transfer.sender for transfer in transfers)}
        left_out = set(previous.workers if previous else ()) - set(layout.workers)
        self.rendezvous.assigned()
        self._assigned_at = self.membership.now
        self.recovery.loops.began_loading(self.round.command.seq.generation)
        self.open_checks.left(left_out, state.step)
        if previous is None:
            self.open_checks.restarted(state.step)
        command = m.Assign(
            self.round.next_seq(),
            self.log.history(full=True),
            layout,
            addresses={worker: report.peer.address for worker, report in self.round.reports().items()},
            step=state.step,
            digests=state.digests,
            transfers=transfers,
            repair=repair,
            results=results,
            force_zeromq=self.recovery.failures.groups_given_up,
            open_checks=self.open_checks.current(),
            blame=self.recovery.blame.record(self.out.wall),
        )
        return self.round.start(command)

    def _after_assign(self, command: m.Assign) -> None:
        """Every worker has loaded its state. Checks the hashes, and puts the layout in force."""
        if command.step < self.log.saved:
            return self.quiesce()  # A later checkpoint was committed while they loaded.
        if self.recovery.restore.is_asking_again:
            return None
        layout, previous, out = command.layout, self.balancer.layout, self.out
        loaded = {worker: self.membership.live[worker].state_hashes for worker in layout.workers}
        agreement = agree(self.config.profile.layer_states(), loaded, m.StateHashes(command.step, command.digests))
        if agreement.dissenters or agreement.state is None:
            return self._discard_state(agreement.dissenters)
        if self.recovery.restore.must_ask_again(command.step):
            return None
        if (restored := self.recovery.restore.finish(command.step)) and (command.step or previous):
            out.emit(restored)
        self.state, self.balancer.layout, self.round.members = agreement.state, layout, set(layout.workers)
        self.dismiss(self.membership.leaving - self.round.members)
        self._disputes.laid_out(layout.workers, command.step)
        self.membership.laid_out(layout.workers, previous.workers if previous else ())
        if self.laid_out is None and command.step > self.log.saved:
            self.checkpointing.inherit(self.log.saved, command.step)
        generation, places = command.seq.generation, self.balancer.placements(layout)
        repaired = command.repair is not None
        self.laid_out = events.LaidOut(out.wall, generation, self.config.process, places, layout.schedule, repaired)
        out.emit(self.laid_out)
        self.paused, self.step_started_at = None, self.membership.now
        if self._must_wait():
            return self.round.start(m.Work(self.round.next_seq(), self.log.history()))
        return self._work(None)

    def _must_wait(self) -> bool:
        """Whether the workers must stay idle, to show whether the job is what gets them killed."""
        generation, now = self.round.command.seq.generation, self.membership.now
        if self._stop_is_asked() or not self.recovery.loops.waits(generation, now):
            return False
        self._is_waiting, self.recovery.may_repair = True, False
        return True

    # Faults.

    def evict(self, evictions: dict[str, Eviction]) -> None:
        """Evicts workers, and abandons the round if it loses a member. A leaving non-member gets no event."""
        disturbed = not self.round.members.isdisjoint(evictions)
        for worker, eviction in evictions.items():
            if worker in self.round.members or worker not in self.membership.leaving:
                self.membership.evictions.announce(worker, eviction)
                self.balancer.follow_eviction()
            self.membership.evict(worker, eviction)
            self._remove(worker)
        if disturbed and not self.round.is_quiesce:
            self.quiesce()

    def evict_awaited(self) -> None:
        """Evicts the previous coordinator's workers that are dead or out of time, and reports withheld evictions."""
        membership, known = self.membership, len(self.membership.evictions.announced)
        membership.give_up(self.rendezvous.replaced(), Eviction(Reason.RESTARTED))
        membership.give_up(self.rendezvous.overdue(), Eviction(Reason.NEVER_REPORTED))
        membership.evictions.release(membership.is_returning)
        if len(membership.evictions.announced) > known and isinstance(self.round.command, m.Work):
            self.balancer.follow_eviction()

    def suspect(self, workers: Iterable[str]) -> None:
        """Continues without these members, instead of waiting for their eviction."""
        for worker in workers:
            self.membership.suspect(worker)
            self._remove(worker, still_writes=self.checkpointing.worth_waiting_for(worker))
        if not self.round.is_quiesce:
            self.quiesce()

    def dismiss(self, leaving: Iterable[str]) -> None:
        for worker in sorted(leaving):
            self.out.send([worker], m.Shutdown())
            self.membership.have_left([worker])
            self.membership.evict(worker, Eviction(Reason.LEFT))
            self._remove(worker)

    def _remove(self, worker: str, still_writes: bool = False) -> None:
        if not still_writes:
            self.checkpointing.lose(worker)
        self.catch_up.drop(worker)
        self.round.remove(worker)

    def found_corrupt(self, worker: str, problem: m.Problem) -> None:
        """The worker has found its own state changed, and has dropped it."""
        self.membership.evictions.announce(worker, Eviction(Reason.CORRUPT, problem.message))
        self._note_corruption(problem.message, problem.generation, {worker: None})

    def _note_corruption(self, what: str, generation: int, culprits: Mapping[str, m.DisputedResult | None]) -> None:
        self.checkpointing.abandon_if_unagreed()
        if message := self.recovery.corruption(what, generation, culprits, self._results):
            self.fail(JobFailed(message))

    def _recompute(self, what: str, culprits: Mapping[str, m.DisputedResult | None] | None = None) -> None:
        """Something was miscomputed, so the step is computed again from its start."""
        self._note_corruption(what, self.round.command.seq.generation, culprits or {})
        self.quiesce()

    def _discard_state(
        self,
        dissenters: tuple[str, ...],
        why: str = events.HASHES_DIFFER,
        sides: Mapping[str, m.DisputedResult | None] | None = None,
    ) -> None:
        """Tells the workers whose hashes are wrong to drop their state."""
        reported, claims = self.round.hashes_to_compare(), dict(sides or {})
        self.recovery.discard_state(dissenters, reported, self.state)
        self.recovery.condemn(dict.fromkeys(sorted(self.recovery.corrupt), self.round.command.seq.generation))
        for step in sorted({reported[worker].step for worker in dissenters}):
            claims |= disputed(step, "update", self._hashes_at(step))
        for worker in dissenters:
            self.membership.evictions.announce(worker, Eviction(Reason.CORRUPT, why))
        self._recompute(why, {worker: claims.get(worker) for worker in dissenters})
        self.round.applied = {}

    # The end of the run.

    def halt_for(self, finding: m.Finding | None) -> None:
        """Stops training for a failed spot check. The quiesce gives it to every worker, in case this process dies."""
        if finding and not self.out.ended and m.most_serious(self.finding, finding) is not self.finding:
            self.finding = finding
            self.out.request(MarkInDoubt(finding, max(self.state.step, self.log.progress)))
            self.quiesce()

    def finish(self, final_checkpoint: Manifest) -> None:
        if not self._final_checkpoint:
            self._final_checkpoint, self._finished_at = final_checkpoint, self.membership.now
            if self.laid_out is None:
                self.rendezvous.found_finished()

    def fail(self, error: UnbrokenError) -> None:
        if not (self._final_checkpoint or self.finding):
            self.end(events.Failed(self.out.wall, str(error), error.status))

    def end(self, event: events.Finished | events.Failed) -> None:
        if not self.out.ended:
            self.out.emit(event)
            self.out.send(self.membership.live, m.Shutdown())

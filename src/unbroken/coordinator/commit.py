"""The commit protocol. Each generation begins with three commands, and any fault starts the next generation.

    Quiesce   Workers stop, apply the step if it was decided, and report their state hashes. A pause is a long quiesce.
              If it forecasts the `Assign`, they go on at once, and the coordinator must keep to that or quiesce again.
    Assign    Workers take their places in a layout, and load the layer states that they lack. If no survivor
              moves, each begins the step as soon as it has loaded, and waits for no other.
    Work      Repeats for each step. Every worker computes the step and votes. When all votes are in, the coordinator
              decides the step, which is the commit point. The next `Work` carries the decision, and all apply it.
              The step is agreed once the replicas' hashes after the update match.

One command with its answers is a round (round.py), and each round has a phase (phases.py). `advance` waits until a
round is complete, and then calls the handler of its phase, which starts the next round.

A commit is not a durable write. The workers' state is the record, and a step has four levels of safety:

    decided     Any worker that heard the decision passes it on to the next coordinator.
    agreed      The replicas' hashes match, and the `step` event is emitted. If they differ, the minority drops
                its state. Without a majority, the run restores a checkpoint. If only one of a stage's machines reports,
                all workers undo the update, from their copies of the state before.
    recorded    The event is in the store's history, and a later recomputation must reproduce it.
    saved       A checkpoint has the state, which now survives the loss of every worker.

The state after step N depends on nothing but N. So it is always safe to continue from any step of which every layer
state is held, whoever decided it, and two rival coordinators can waste time but cannot disagree.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import chain

from msgspec.structs import replace

from unbroken import events
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.results import Diverged
from unbroken.comm import messages as m
from unbroken.comm.parties import count_parties
from unbroken.coordinator import inputs, lone_steps
from unbroken.coordinator.admission import Admission
from unbroken.coordinator.backfill import Backfill
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.balancer.planning import StillPlanning
from unbroken.coordinator.catch_up import CatchUpTracker, up_to_date
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.disputes import Referee
from unbroken.coordinator.effects import EffectQueue, Record
from unbroken.coordinator.ending import Ending
from unbroken.coordinator.evaluations import Evaluations
from unbroken.coordinator.last_good_step import LastGoodStep
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.next_action import Action, Situation, next_action
from unbroken.coordinator.non_finite import Confirm
from unbroken.coordinator.open_checks import OpenCheckTracker
from unbroken.coordinator.patience import StepTimer
from unbroken.coordinator.phases import Phase
from unbroken.coordinator.recovery import Agreement, Recovery, agree
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.coordinator.repair import moves_nobody
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.stopping import Stop
from unbroken.coordinator.votes import Rescale, Retry, VoteCounter
from unbroken.coordinator.witnesses import NEEDS_TWO_MACHINES, has_stage_on_one_machine
from unbroken.errors import UnbrokenError, error_for
from unbroken.numerics.step_result import StepResult, nondeterminism_error
from unbroken.plan.layout import Layout


@dataclass(kw_only=True)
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
    backfill: Backfill
    balancer: Balancer
    recovery: Recovery
    checkpointing: Checkpointing
    open_checks: OpenCheckTracker
    evaluations: Evaluations
    counter: VoteCounter
    referee: Referee
    stop: Stop
    ending: Ending

    state: m.StateHashes = field(default_factory=m.StateHashes)
    """The latest step whose hashes the replicas agree on."""
    paused: events.Paused | None = None
    laid_out: events.LaidOut | None = None
    """The last such events, for hosts that connect later. A layout ends a pause."""
    held_in_pause: int = 0
    """The step of which the workers of a paused run hold the whole state, or 0."""
    step_started_at: float = 0.0
    """When the current attempt at a step began."""
    _last_good_step: LastGoodStep = field(default_factory=LastGoodStep)

    @property
    def _step_timer(self) -> StepTimer:
        return self.membership.patience.steps

    def advance(self) -> None:
        """Starts the next round, if every member has answered this one."""
        if self.ending.has_begun:
            self.ending.finish_if_due(in_a_hurry=self.stop.closing)
            return
        # A member reports its hashes as soon as it has applied a decision, long before its vote on the next step.
        if self.round.unapplied:
            return
        if (decision := self.round.decision) and decision.result.step > self.state.step:
            self._after_update()
        if finding := self.recovery.evidence.late_finding():
            self.halt_for(finding)
            return
        self.checkpointing.commit_if_complete()
        if self.round.unanswered or self.out.ended:
            return
        try:
            self._complete_round()
        except UnbrokenError as error:
            self.ending.fail(error)

    def _complete_round(self) -> None:
        match self.round.phase:
            case Phase.QUIESCING | Phase.STANDING_BY:
                self._after_quiesce()
            case Phase.LOADING:
                self._after_load()
            case Phase.COMPUTING:
                self._after_votes()
            case Phase.EVALUATING:
                self._after_final_evaluation()
            case Phase.SAVING:
                self._while_saving()
            case Phase.ADMITTING:
                if not self.catch_up.any_behind(self.state.step):
                    self.quiesce()
            case Phase.AWAITING_KILLS:
                if not self._awaits_kills():
                    self.quiesce()

    # Work: compute, vote, decide, apply.

    def _work(self, decision: m.Decision | None, has_begun: bool = False) -> None:
        """Tells the members to apply `decision`, and then to compute the next step.

        `has_begun` says that they began that step with a head start, so it is too late to checkpoint the one before.
        """
        assert decision is None or decision.result.step == self.state.step + 1, "steps are decided one at a time"
        step, seq = decision.result.step if decision else self.state.step, self.round.next_seq()
        is_last = step >= self.config.profile.steps or self.stop.ends_training()
        must_save = is_last or self._waits_for_checkpoint(step)
        phase = self._phase_after(step, must_save)
        cannot_write = self.checkpointing.cannot_write(self.balancer.layout)
        writers = self.round.members - cannot_write
        # The last checkpoint waits for the last evaluation, so that a run whose last step is saved has nothing to do.
        may_save = step > self.log.saved and phase is not Phase.EVALUATING and not self.stop.is_emergency
        checkpoint = may_save and not has_begun and self.checkpointing.start_if_due(step, must_save, seq, writers)
        if decision is None:
            self.checkpointing.agreed(self.state)
        if compute := phase is Phase.COMPUTING:
            self._step_timer.begin(step + 1, self.membership.now)
        command = m.Work(
            seq,
            self.log.history(),
            decision,
            checkpoint=checkpoint,
            copy_first=checkpoint and self.checkpointing.had_wrong_shards,
            cannot_write=tuple(sorted(cannot_write)) if checkpoint else (),
            learners=self.catch_up.to_update() if decision else (),
            compute=compute,
            quotas=self.balancer.rebalance_quotas() if decision and compute else (),
            speeds=self.balancer.percent_speeds() if decision else (),
            evaluate=phase is Phase.EVALUATING or (compute and self.evaluations.is_due(step)),
            disputed=self.counter.input_disputes.of(step + 1),
            blame=self.recovery.blame.news(self.out.wall),
        )
        self.round.start(command, phase)

    def _waits_for_checkpoint(self, step: int) -> bool:
        """Whether training goes on after `step` only once that is saved."""
        return step > self.log.saved and (self.checkpointing.is_permanent(step) or self._seconds_to_rescue(step) > 0)

    def _seconds_to_rescue(self, step: int) -> float:
        """The time left to save a step that is at risk. It is 0 for any other step, and negative once it is over."""
        if not self._last_good_step.is_at_risk(step, self.recovery.blame.faults):
            return 0
        return self.config.stop_timeout - self._last_good_step.waited_seconds(step, self.membership.now)

    def _phase_after(self, step: int, must_save: bool) -> Phase:
        """What the members do once they have the state of `step`."""
        if self.evaluations.final_is_due(step):
            if not (self.stop.ends_training() and self.stop.is_overdue()):
                return Phase.EVALUATING
            self.evaluations.save_first(step)
        if self.admission.learners_joining:
            return Phase.ADMITTING
        return Phase.SAVING if must_save else Phase.COMPUTING

    def _after_votes(self) -> None:
        """Checks that the votes are consistent, and decides the step."""
        if not self.round.confirming:
            self.round.request_confirmation(self._workers_in_pairs())
        if self.round.unanswered or self.recovery.evidence.holds_up_training:
            return
        step, votes = self.state.step + 1, self.round.votes()
        assert votes.keys() == self.round.members, "a step is decided only with every member's vote"
        if retry := self.counter.check_inputs(step, votes, trains=True):
            self._retry(retry)
            return
        if not (self.round.work.keeps_passes or self.round.work.confirm):
            self.balancer.observe(votes)
        match outcome := self.counter.count(step, votes):
            case StepResult():
                self._decide(outcome)
            case Rescale():
                self._rescale(step, keeps_passes=all(vote.stats.has_spare_sums for vote in votes.values()))
            case Confirm():
                self.round.start(self._once_more(confirm=outcome.micro_batches), Phase.COMPUTING)
            case Retry():
                self._retry(outcome)

    def _workers_in_pairs(self) -> list[str]:
        """The workers in groups of two parties (parties.py). They must show that they still respond before a decision.

        After a decision, both hashes of a pair are needed to check the update, so the run would have to wait for a
        stalled worker until its eviction. Before the decision, the run can continue without that worker at once.
        """
        assert self.balancer.layout is not None
        groups = self.balancer.layout.replica_groups
        return [worker for group in groups if count_parties(group) == 2 for worker in group]

    def _retry(self, retry: Retry) -> None:
        if retry.finding:
            self.halt_for(retry.finding)
        elif retry.failure:
            self.fail_after_saving(retry.failure)
        elif retry.outvoted:
            self.evict(dict.fromkeys(sorted(retry.outvoted), Eviction(Reason.OUTVOTED)))
        else:
            self.quiesce()

    def _rescale(self, step: int, keeps_passes: bool) -> None:
        command = self.round.work
        if command.rescale:  # The new scales were made for exactly these gradients.
            raise nondeterminism_error(step)
        again = self._once_more(command.confirm)
        self.round.start(replace(again, rescale=True, keeps_passes=keeps_passes), Phase.COMPUTING)

    def _once_more(self, confirm: tuple[int, ...]) -> m.Work:
        """The command for another attempt at the present step, in the same layout."""
        evaluate = self.round.work.evaluate
        return m.Work(self.round.next_seq(), self.log.history(), compute=True, evaluate=evaluate, confirm=confirm)

    def _decide(self, result: StepResult) -> None:
        """Commits the step, in memory only. The decision travels in the next command, which saves a round trip."""
        step, members = result.step, self.round.members
        assert self.balancer.layout and members == set(self.balancer.layout.workers), "the whole layout has voted"
        self.recovery.completed(step, members)
        alone = lone_steps.extend(self.log.lone_steps(step - 1), step, members, self.recovery.blame)
        if finding := lone_steps.finding(alone, self.recovery.blame.offenders(), self.membership.live):
            self.halt_for(finding)
            return
        self.membership.recalls.clear()
        continues = step < self.config.profile.steps and not self.stop.ends_training()
        quiesces = continues and self._layout_should_change()
        if continues and self.admission.hold_for_learners(self.state.step, layout_changes=quiesces):
            quiesces = False
        updated = members if quiesces else {*members, *self.catch_up.learners}
        log_updates = self.catch_up.updates_to_keep(self.membership.may_rejoin(updated), step)
        decision = self.log.decide(self._new_decision(result, log_updates, alone))
        self.catch_up.decided(decision)
        if quiesces:
            self.quiesce(forecast=self._forecast(decision.result))  # A `Quiesce` carries the decision too.
        else:
            self._work(decision)

    def _forecast(self, result: StepResult) -> m.Assign | None:
        """The `Assign` that should follow the quiesce at the end of this step, if it would allow a head start."""
        is_plain = self._only_computing_follows(result.step) and not self.checkpointing.is_due(result.step)
        if not is_plain or not (plan := self.admission.forecast(self.round.members, self.state.step)):
            return None
        layout, transfers = plan
        seq = m.SequenceNumber(self.round.next_generation().generation, 1)
        forecast = self._new_assign(seq, layout, result.step, transfers)
        return replace(forecast, results=(result,), head_start=True)

    def _new_decision(
        self, result: StepResult, log_updates: tuple[str, ...], alone: tuple[events.LoneSteps, ...]
    ) -> m.Decision:
        """Stops the step's timer, and adds what the votes say beside the result. `Decision` describes the fields."""
        command, votes, now = self.round.work, self.round.votes(), self.membership.now
        seconds, self.step_started_at = self._step_timer.end(now), now
        evaluated = None
        if command.evaluate:
            evaluated = self.evaluations.combine(result.step - 1, votes.values(), self.out.wall)
        return m.Decision(
            voted_seq=command.seq,
            result=result,
            seconds=seconds,
            log_updates=log_updates,
            evaluated=evaluated,
            held_out=self.counter.held_out_hash(votes),
            packed_pins=inputs.added_pins(votes, self.log.pins),
            alone=alone,
            tally=self.counter.tally(votes),
            on_trial=self.balancer.on_trial,
            costs=self.balancer.measured_costs,
        )

    def _layout_should_change(self) -> bool:
        members, rival_is_ahead = self.round.members, self.log.saved > self.state.step + 1
        if rival_is_ahead or self.stop.hand_over_is_due or self.recovery.wants_other_pairs(self.state.step + 2):
            return True
        return self.admission.wants_quiesce(members, self.state.step)

    def feed_learners(self) -> None:
        """Starts the learners' snapshots, if all members hold the agreed state and compute the next step from it."""
        decision = self.round.decision
        is_agreed = decision is None or decision.result.step == self.state.step
        if self.catch_up.learners and self.round.phase is Phase.COMPUTING and is_agreed:
            self.admission.start_snapshots(self.state, self.log.unrecorded(), self.round.generation)

    def _after_update(self) -> None:
        """Every member has applied the decision. The step is agreed if their hashes match."""
        self.checkpointing.updated_in(self.membership.now - self.step_started_at)
        agreement = agree(self.config.profile.layer_states(), self.round.state_hashes())
        if not self.referee.accepts_update(agreement, self.state):
            # A tie goes back to a checkpoint, so that the history may show the wrong side. A stop has no time for that.
            is_stopping = self.stop.is_asked and self.stop.ends_training()
            undoes = agreement.state is None and is_stopping and self.state.step > self.log.saved
            if undoes:
                self.recovery.corrupt -= self.round.members
            self.quiesce(undo=self.state.step + 1 if undoes else 0)
            return
        assert agreement.state and agreement.state.step == self.state.step + 1, "an update advances by one step"
        groups = self.balancer.layout.replica_groups if self.balancer.layout else ()
        if workers := {worker for group in groups if len(group) > 1 for worker in group}:
            self.out.send(workers, m.Agreed(self.round.command.seq))  # See `Referee.unconfirmed`.
        self._publish(agreement.state)
        for learner, command in self.catch_up.agreed(self.state, self.log.unrecorded()).items():
            self.out.send([learner], command)
        self.feed_learners()

    def _publish(self, state: m.StateHashes) -> None:
        """The replicas agree on `state`. Emits the events of the steps up to it."""
        assert state.digests.keys() == set(self.config.profile.layer_states()), "an agreed state is whole"
        try:
            self.log.earlier.check_hash(state.step, state.digests)
            self.log.reported.check_hash(state.step, state.digests)
        except Diverged as error:
            self.ending.end(events.Failed(self.out.wall, str(error), error.status, rejected=state.step))
            return
        self.state, self.round.applied = state, {}
        self.recovery.loops.agreed(state.step)
        self.recovery.evidence.record()  # Which side of a tie was right, before any checkpoint of this step.
        self.checkpointing.agreed(state)
        for event in self.log.publish(state, self.out.wall):
            if event.evaluated:
                self.out.emit(event.evaluated)
            self.out.emit(event)

    def _after_final_evaluation(self) -> None:
        votes = self.round.votes()
        if retry := self.counter.check_inputs(self.state.step + 1, votes, trains=False):
            self._retry(retry)
            return
        self.out.emit(self.evaluations.combine(self.state.step, votes.values(), self.out.wall))
        self.evaluations.final_done()
        self._work(None)

    def _while_saving(self) -> None:
        is_needed = self.stop.ends_training() or self._waits_for_checkpoint(self.state.step)
        gives_up = not is_needed and self._seconds_to_rescue(self.state.step) < 0
        if (self.checkpointing.checkpoint and not gives_up) or self.stop.is_emergency:
            return
        if self.state.step > self.log.saved:
            self._work(None)  # The attempt was abandoned, or was one of an earlier step. This starts the next.
        elif self.log.saved >= self.config.profile.steps and not self.evaluations.final_is_owed:
            self.recovery.restore.request(needed=True)  # Another coordinator saved the last step. Ask for its manifest.
        elif self.checkpointing.is_permanent(self.state.step) and not self.stop.is_asked:
            self._work(None)
        elif not self.stop.is_final or self.membership.leaving:
            self.quiesce()  # The stop's checkpoint is committed, so the workers that are leaving may go.

    def _awaits_kills(self) -> bool:
        """Whether the workers must stay idle, to show whether the job is what gets them killed."""
        if self.stop.is_asked or not self.recovery.loops.waits(self.round.generation, self.membership.now):
            return False
        self.recovery.forbid_repair()
        return True

    # Quiesce: stop, and find the state to continue from.

    def quiesce(
        self,
        writers: dict[str, tuple[str, ...]] | None = None,
        undo: int = 0,
        forecast: m.Assign | None = None,
        regains: bool = False,
    ) -> None:
        """Starts the next generation. `Quiesce` describes the arguments."""
        self.round.members |= self.admission.admit(self.round.members, self.state.step)
        command = m.Quiesce(
            self.round.next_generation(),
            self.log.history(full=True),
            decisions=tuple(self.log.decisions.values()),
            discard=tuple(sorted(self.recovery.corrupt)),
            departed=tuple(sorted(self.membership.departed)),
            finding=self.ending.finding,
            writers=writers or {},
            blame=self.recovery.blame.record(self.out.wall),
            undo=undo,
            regains=regains,
            forecast=forecast,
        )
        self.round.start(command, Phase.QUIESCING)

    def hurry_stop(self) -> None:
        """Abandons a round that keeps a stop waiting, and lets the leavers go after an emergency checkpoint."""
        if self.ending.has_begun:
            return
        self.stop.tend(self.state.step)
        if self.membership.leaving and self.stop.is_over():
            if not self.paused:  # The hosts of a paused run warn by themselves.
                self.stop.warn_if_unsaved()
            self.dismiss(self.membership.leaving)
            self.quiesce()  # Tells the others who has left, in case this coordinator leaves too.
        elif self.stop.interrupts_round():
            self.quiesce()

    def _after_quiesce(self) -> None:
        """Completes the set of members, judges the state that they hold, and then takes the next action."""
        self.membership.recalled = set()
        if self._member_missed_a_decision():
            self.quiesce()
            return
        if self.backfill.is_fetching():
            return
        agreement = agree(self.config.profile.layer_states(), self.round.state_hashes(), known=self.state)
        # A state from before the newest checkpoint is of no use, since the run never goes behind a reported save.
        held = agreement.state if agreement.state and agreement.state.step >= self.log.saved else None
        # An unconfirmed state is as good as missing, so the run waits for its witness as it would for a last holder.
        unconfirmed = self.referee.unconfirmed(held, self.state)
        if self._awaits_more_members(None if unconfirmed else held):
            return
        # An earlier coordinator may have blamed workers for that very update, which must not count against them twice.
        to_judge = None if unconfirmed and self.laid_out is None else held
        if not self.referee.accepts_quiesce(self._dissenters(agreement), to_judge, self.state):
            self.quiesce()
        elif self.stop.is_asked and self.stop.ends_training() and (step := self.referee.step_to_regain(held)):
            self.quiesce(undo=step + 1, regains=True)
        elif held and unconfirmed:
            self._give_up(held, unconfirmed)
        elif held is None and (step := self.referee.half_undone(self.state)):
            self.referee.undo(step)
            self.quiesce(undo=step)
        elif not (held and self._records_a_backlog(held.step)):
            if held:
                self._publish(held)
            if not self.out.ended:
                self._take(next_action(self._situation(held)), held)

    def _records_a_backlog(self, step: int) -> bool:
        """False once no more steps before `step` are unrecorded than one turn of the loop can publish."""
        backlog = self.log.take_backlog(step)
        for event in backlog:
            if event.evaluated:
                self.out.request(Record(event.evaluated))
            self.out.request(Record(event))
        return bool(backlog)

    def _give_up(self, state: m.StateHashes, unconfirmed: tuple[str, ...]) -> None:
        """Gives up an update that lacks its witness, unless that may yet return or the history may confirm it."""
        if self._recall_holders():
            return
        if not self.recovery.restore.has_answered:  # The restore would have to wait for the store anyway.
            self.recovery.restore.request(needed=True)
            return
        if self.referee.can_undo(state.step):
            self.referee.undo(state.step, unconfirmed)
            self.quiesce(undo=state.step)
        else:
            self.referee.drop_unconfirmed(unconfirmed, state.step)
            self.quiesce()

    def _member_missed_a_decision(self) -> bool:
        """An earlier coordinator's decision may have reached only some workers.

        This coordinator has learned of it from their inventories, so its next `Quiesce` passes it on to the rest.
        """
        command = self.round.command
        assert isinstance(command, m.Quiesce)
        undelivered = self.log.decisions.keys() - {decision.voted_seq for decision in command.decisions}
        return any(inventory.prepared in undelivered for inventory in self.round.inventories().values())

    def _awaits_more_members(self, held: m.StateHashes | None) -> bool:
        if not self.round.accepts_newcomers and self._call_in_outsiders(held):
            return True
        if self.rendezvous.should_wait(self.round.members, self.balancer.layout, state_is_held=held is not None):
            return True
        self.evict_awaited()
        return self.rendezvous.awaits_evictions(self.balancer.layout, state_is_held=held is not None)

    def _call_in_outsiders(self, state: m.StateHashes | None) -> bool:
        """Adds outsiders to the quiesce if the members cannot continue alone, or are fewer. True if any is added."""
        members, outsiders = self.round.members, self.membership.outsiders(self.round.members)
        staying = members - self.membership.leaving - self.recovery.avoided(members | outsiders)
        staying -= self.recovery.blame.doubted(staying) | self.recovery.blame.in_dispute(staying)
        is_enough = len(outsiders) <= len(members) and self.balancer.usable(staying)
        if state and is_enough and not self.recovery.wants_other_pairs(state.step + 1):
            return False
        others = self.membership.live.keys() - members
        return self._accept_newcomers(outsiders if state else others - self.membership.lost_with_relays(others))

    def _accept_newcomers(self, outsiders: set[str]) -> bool:
        """Adds the `outsiders` to the quiesce, and every worker that reports later. True if any is added now."""
        self.round.accepts_newcomers = True
        self.round.add(outsiders)
        self.out.send(outsiders, self.round.command)
        return bool(outsiders)

    def _dissenters(self, among_members: Agreement) -> tuple[str, ...]:
        """A worker that was lost after its update still counts, with the hashes that it had reported."""
        if self.round.applied.keys() <= self.round.members:
            return among_members.dissenters
        return agree(self.config.profile.layer_states(), self.round.hashes_to_compare(), known=self.state).dissenters

    def _situation(self, held: m.StateHashes | None) -> Situation:
        membership, members = self.membership, self.round.members
        recovery, checkpointing = self.recovery, self.checkpointing
        checkpointing.abandon_if_unagreed()
        if problem := recovery.failure:  # The quiesce has shown that no corrupt state was its cause.
            self.ending.fail_after_saving(error_for(problem.status, problem.message))
        recovery.evidence.record()  # The last coordinator may have died before the ledger had its findings.
        has_failed = self.ending.failure is not None
        return Situation(
            held_step=held.step if held else None,
            saved_step=self.log.saved,
            is_saving=checkpointing.checkpoint is not None or (self.stop.is_emergency and not self.stop.is_over()),
            has_failed=has_failed,
            awaits_holders=held is None and not has_failed and self._recall_holders(),
            stop_is_asked=self.stop.is_asked,
            has_unreachable_holders=bool(recovery.out_of_reach(self.round.state_hashes())),
            writers_are_stuck=bool(checkpointing.blocking()) and recovery.can_do_without_writers(checkpointing.unable),
            suspects_loading=recovery.loops.suspects_loading and bool(self.balancer.usable(members)),
            awaits_sound_links=recovery.awaits_sound_links(),
            awaits_ledger=recovery.evidence.holds_up_training,
            has_stood_by=self.round.phase is Phase.STANDING_BY,
            must_back_off=membership.now < recovery.not_before,
        )

    def _recall_holders(self) -> bool:
        """Whether to wait for evicted workers, since a restore or a dismissal would give up steps that they hold."""
        if self.stop.saves_with_evicted_holders():
            return True
        if not (evicted := self.membership.recallable()):
            return False
        hashes = self.round.state_hashes() | {worker: report.state_hashes for worker, report in evicted.items()}
        step = max(own.step for own in hashes.values())
        # A worker may have applied one more step than it has reported, or be about to.
        held = {worker: own.digests for worker, own in hashes.items() if own.digests and own.step >= step - 1}
        if step > self.log.saved and set(chain(*held.values())).issuperset(self.config.profile.layer_states()):
            self.membership.recalled = evicted.keys() & held.keys()
        return bool(self.membership.recalled)

    def _take(self, action: Action, held: m.StateHashes | None) -> None:
        match action:
            case Action.FAIL:
                assert self.ending.failure is not None
                self.ending.fail(self.ending.failure)
            case Action.SAVE_IN_PLACE:
                assert held is not None
                self._save_in_place(held)
            case Action.DROP_UNREACHABLE:
                self.recovery.corrupt |= self.recovery.out_of_reach(self.round.state_hashes())
                self.quiesce()
            case Action.DROP_UNSAVEABLE:
                self.recovery.corrupt |= self.checkpointing.blocking()
                self.checkpointing.abandon()
                self.quiesce()
            case Action.AWAIT_KILLS:
                self._awaits_kills()
                self.round.enter(Phase.STANDING_BY)
            case Action.AWAIT_LINKS:
                self.round.enter(Phase.STANDING_BY)
            case Action.QUIESCE_AGAIN:
                self.quiesce()
            case Action.ASSIGN:
                self._assign(held)

    def _save_in_place(self, state: m.StateHashes) -> None:
        assert state.step > self.log.saved and self.checkpointing.checkpoint is None, "one checkpoint runs at a time"
        # A frozen layer has the same hashes at every step, but a worker writes to the folder of the step that it is at.
        hashes = sorted(self.round.state_hashes().items())
        held = {worker: up_to_date(own, state) for worker, own in hashes if own.step == state.step}
        holders = {name: tuple(worker for worker in held if name in held[worker]) for name in state.digests}
        writers = self.checkpointing.start_among(holders, state, self.round.next_generation())
        self.evaluations.save_first(state.step)
        self.ending.began_saving()
        self.quiesce(writers)

    def _pause(self, state: m.StateHashes | None) -> None:
        """There are too few workers for one pipeline, or too few machines to check each other."""
        outsiders = self.membership.outsiders(self.round.members)
        if not self.round.accepts_newcomers and self._accept_newcomers(outsiders):
            return
        self.stop.lacks_a_layout()
        self._step_timer.reset()
        self.rendezvous.paused(state_is_held=state is not None)
        present = self.round.members - self.membership.leaving
        missing, memory = self.balancer.shortfall(present)
        lack = len(present), len(present) + missing, memory
        if self.paused is None or (self.paused.have, self.paused.need, self.paused.memory) != lack:
            self.paused = events.Paused(self.out.wall, *lack)
            self.out.emit(self.paused)
        self.held_in_pause = state.step if state else 0
        is_saving = self.checkpointing.checkpoint is not None or self.stop.is_emergency
        if self.checkpointing.is_ordered and state and state.step > self.log.saved and not is_saving:
            self._save_in_place(state)

    # Assign: lay the workers out, and load their state.

    def _assign(self, state: m.StateHashes | None) -> None:
        """Lays out the members to continue from `state`, or from a checkpoint if it is None."""
        members, reports, avoided = self.round.members, self.round.reports(), self.recovery.avoided(self.round.members)
        workers = self.balancer.usable(members - self.membership.leaving - avoided)
        if not workers and state and state.step > self.log.saved:
            # Workers that are leaving stay for one more checkpoint.
            workers = self.balancer.usable(members - self.checkpointing.unable) or self.balancer.usable(members)
        held, previous = state, self.balancer.layout
        if not workers:
            return self._pause(held)
        if (state := held or self.recovery.restore.state()) is None:
            return None
        try:
            with self.recovery.attempt_at_a_layout():
                plan = self.recovery.lay_out(workers, reports, state, avoided)
        except StillPlanning:
            return None
        if not plan:
            return self._pause(held)
        layout, repair = plan
        if self.recovery.checks_all() and has_stage_on_one_machine(layout):
            self.out.warn("left out", NEEDS_TWO_MACHINES)
            return self._pause(held)
        if not self.recovery.evidence.allows(layout, self.round.inventories()):
            return None
        assert state.step >= self.log.saved, "the run never goes behind a checkpoint that it has reported"
        assert members.issuperset(layout.workers), "only a worker that has stopped gets a place"
        transfers, results = self.catch_up.transfers(layout, state, reports, self.recovery.restore.readers)
        if forecast := self.round.forecast:
            if repair or not held or not self._has_come_true(forecast, layout, state.step, transfers):
                self.recovery.forbid_repair()  # The passes since the quiesce may rest on a state that was dropped.
                return self.quiesce()
            transfers = forecast.transfers
        self.round.members = {*layout.workers, *(transfer.sender for transfer in transfers)}
        earlier_workers = previous.workers if previous else ()
        left_out = set(earlier_workers) - set(layout.workers)
        self.recovery.loops.began_loading(self.round.generation)
        self.open_checks.left(left_out, state.step)
        if previous is None:
            self.open_checks.restarted(state.step)
        newcomers = Counter(r.peer.machine or r.peer.host for r in reports.values() if not r.state_hashes.digests)
        command = replace(
            self._new_assign(self.round.next_seq(), layout, state.step, transfers),
            history=self.log.history(full=True),
            digests=state.digests,
            repair=repair,
            results=results,
            crowding=max(newcomers.values(), default=0),
            head_start=held is not None and (forecast is not None or self._allows_head_start(layout)),
            absent=self.membership.absent(),
            emptied=tuple(w for w in earlier_workers if w in reports and not reports[w].state_hashes.digests),
            open_checks=self.open_checks.current(),
            third_parties=self.recovery.third_parties(layout),
            blame=self.recovery.blame.record(self.out.wall),
        )
        return self.round.start(command, Phase.LOADING)

    def _new_assign(
        self, seq: m.SequenceNumber, layout: Layout, step: int, transfers: tuple[m.Transfer, ...]
    ) -> m.Assign:
        """With all that a worker which holds its state needs to take its place."""
        workers = sorted({*layout.workers, *(transfer.sender for transfer in transfers)})
        peers = [self.membership.live[worker].peer for worker in workers]
        return m.Assign(
            seq,
            m.RecentHistory(),
            layout,
            addresses={peer.id: peer.address for peer in peers},
            step=step,
            digests={},
            transfers=transfers,
            checks_all=self.recovery.checks_all(),
            force_zeromq=self.recovery.failures.groups_given_up,
            sites={peer.id: peer.site for peer in peers if peer.site},
        )

    def _has_come_true(self, forecast: m.Assign, layout: Layout, step: int, transfers: Iterable[m.Transfer]) -> bool:
        """Any holder of an update will do as its sender."""
        if layout != forecast.layout:
            return False
        now = self._new_assign(forecast.seq, layout, step, forecast.transfers)
        if now != replace(forecast, results=(), head_start=False):
            return False
        needed, sent = (
            {(t.layer_state, t.receiver, t.updates) for t in own} for own in (transfers, forecast.transfers)
        )
        inventories = self.round.inventories()
        were_kept = ((step, t.layer_state) in inventories[t.sender].logged_updates for t in forecast.transfers)
        return needed == sent and all(were_kept)

    def _allows_head_start(self, layout: Layout) -> bool:
        """A worker that computes frees the state which it has handed over. That must wait until all have loaded."""
        previous = self.balancer.layout
        if not (self.laid_out and previous and self.round.members == set(layout.workers)):
            return False
        is_plain = self._only_computing_follows(self.state.step) and not self.checkpointing.is_due(self.state.step)
        return is_plain and moves_nobody(previous, layout)

    def _only_computing_follows(self, step: int) -> bool:
        is_last = step >= self.config.profile.steps or self.stop.is_asked or self.stop.ends_training()
        must_save = self._waits_for_checkpoint(step)
        is_unusual = self.evaluations.is_due(step) or self.counter.input_disputes.of(step + 1) is not None
        return not (is_last or must_save or is_unusual or self.recovery.loops.is_experimenting)

    def _after_load(self) -> None:
        """Every worker has loaded its state. Checks the hashes, and puts the layout in force."""
        command = self.round.command
        assert isinstance(command, m.Assign)
        if command.step < self.log.saved:
            return self.quiesce()  # A later checkpoint was committed while they loaded.
        if self.recovery.restore.is_asking_again or self.backfill.is_giving(self.round.members):
            return None
        loaded = {worker: self.membership.live[worker].state_hashes for worker in command.layout.workers}
        agreement = agree(self.config.profile.layer_states(), loaded, m.StateHashes(command.step, command.digests))
        if not self.referee.accepts_load(agreement, self.state):
            return self.quiesce()
        if self.recovery.restore.must_ask_again(command.step):
            return None
        assert agreement.state and agreement.state.step == command.step
        self._put_in_force(command, agreement.state)
        if command.head_start:
            return self._work(None, has_begun=True) if self._only_computing_follows(command.step) else self.quiesce()
        if self._awaits_kills():
            return self.round.start(m.Work(self.round.next_seq(), self.log.history()), Phase.AWAITING_KILLS)
        return self._work(None)

    def _put_in_force(self, command: m.Assign, state: m.StateHashes) -> None:
        layout, previous, out = command.layout, self.balancer.layout, self.out
        has_begun = command.step or self.laid_out or self.log.reached  # `previous` may never have been in force.
        if (restored := self.recovery.restore.finish(command.step)) and has_begun:
            out.emit(restored)
            self._last_good_step.restored_in = command.seq.generation
        self.state, self.balancer.layout, self.round.members = state, layout, set(layout.workers)
        self.dismiss(self.membership.leaving - self.round.members - self.membership.suspected)
        self.counter.input_disputes.laid_out(layout.workers, command.step)
        self.membership.laid_out(layout.workers, previous.workers if previous else ())
        if self.laid_out is None and command.step > self.log.saved:
            self.checkpointing.inherit(self.log.saved, command.step)
        generation, places = command.seq.generation, self.balancer.placements(layout)
        repaired = command.repair is not None
        if restored:
            self._step_timer.reset()
        elif repaired and self.laid_out is None and (last := self.log.recorded_step(command.step)):
            # An earlier coordinator began this step, at about the time at which it reported the one before.
            self._step_timer.begin(command.step + 1, self.membership.now - max(out.wall - last.time, 0.0))
        if self.laid_out is None:
            self.log.held_up = False  # This event shows the start or the failover.
        self.laid_out = events.LaidOut(out.wall, generation, self.config.process, places, layout.schedule, repaired)
        out.emit(self.laid_out)
        self.paused, self.step_started_at = None, self.membership.now

    # Faults.

    def evict(self, evictions: dict[str, Eviction]) -> None:
        """Evicts workers, and abandons the round if it loses a member. An idle leaver gets no event."""
        disturbed = not self.round.members.isdisjoint(evictions)
        for worker, eviction in evictions.items():
            is_idle = worker not in self.round.members and worker not in self.membership.suspected
            if not (is_idle and worker in self.membership.leaving):
                self.membership.evictions.announce(worker, eviction)
                self.balancer.follow_eviction()
            self.membership.evict(worker, eviction)
            self._remove(worker)
        if disturbed and not self.round.is_quiesce:
            self.quiesce()

    def evict_awaited(self) -> None:
        """Evicts the previous coordinator's workers that are dead or out of time, and reports withheld evictions."""
        membership, known = self.membership, len(self.membership.evictions.announced)
        if self.recovery.restore.has_answered:  # The run may have finished, and dismissed them.
            membership.give_up(filter(membership.is_dead, membership.awaited), Eviction(Reason.RESTARTED))
        membership.give_up(self.rendezvous.overdue(), Eviction(Reason.NEVER_REPORTED))
        membership.evictions.release(self.rendezvous.may_be_arriving)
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

    # The end of the run.

    def halt_for(self, finding: m.Finding | None) -> None:
        """Stops training for a failed spot check. The quiesce gives it to every worker, in case this process dies."""
        if self.ending.halt_for(finding, reached=max(self.state.step, self.log.progress)):
            self.quiesce()

    def fail_after_saving(self, error: UnbrokenError) -> None:
        if not any(report.state_hashes.digests for report in self.membership.live.values()):
            self.ending.fail(error)  # No worker holds anything to save.
        elif self.ending.fail_after_saving(error) and not self.round.is_quiesce:
            self.quiesce()

    def finish(self, final_checkpoint: Manifest) -> None:
        if not self.ending.final_checkpoint:
            self.ending.finish(final_checkpoint)
            if self.laid_out is None:
                self.rendezvous.found_finished()

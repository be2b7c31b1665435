"""The commit protocol. Every generation goes through three phases, and any trouble starts the next generation.

    halting   workers stop, apply the step if it was decided, and say what they hold; a pause is a long halt
    loading   they take their places in a layout, and fetch what they lack
    working   each turn, all of them vote on a step; only then is it decided, and applied by all

The state after step N depends on nothing but N. So it is always safe to go on from any step that is held whole,
whoever decided it, and two rival coordinators can waste time but cannot disagree.
"""

from collections.abc import Iterable
from itertools import chain

from unbroken import events
from unbroken.coordinator.absentees import ABSENT
from unbroken.coordinator.charter import Charter
from unbroken.coordinator.effects import Outbox, Seal
from unbroken.coordinator.ledger import Ledger
from unbroken.coordinator.muster import Muster
from unbroken.coordinator.placement import Placement
from unbroken.coordinator.recovery import agree, passing_on, transfers
from unbroken.coordinator.restore import Restore
from unbroken.coordinator.retries import Retries
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.saving import Saving, spare
from unbroken.coordinator.strikes import Strikes
from unbroken.coordinator.team import Team
from unbroken.errors import JobFailed, UnbrokenError
from unbroken.exact.verdict import Verdict, judge, score, unrepeatable
from unbroken.saves.manifest import Manifest, is_whole
from unbroken.saves.recorded import Diverged, Recorded
from unbroken.wire import messages as m
from unbroken.wire.settings import DOUBT_STEPS


class Phases:
    def __init__(self, charter: Charter) -> None:
        self.charter = charter
        self.out = Outbox(charter.deadline)
        self.roster = Roster(charter.deadline)
        self.ledger = Ledger(charter.facts.order)
        self.team = Team(self.roster, self.out, charter.generation)
        self.muster = Muster(charter, self.roster)
        self.absentees = self.muster.absentees
        self.placement = Placement(charter, self.roster)
        self.restore = Restore(self.ledger, self.out, charter.from_save)
        self.saving = Saving(charter.cadence, charter.generation, charter.deadline)
        self.strikes = Strikes(charter.deadline)
        self.retries = Retries(charter.deadline)
        self.earlier = Recorded()
        """What earlier coordinators recorded. A step that is computed again must match it."""
        self.state = m.Holding()
        """The latest step whose hashes the replicas agree on."""
        self.paused: events.Paused | None = None
        self.laid_out: events.LaidOut | None = None
        self.closing = False
        """Set by the shell if no coordinator can follow this one. The run then saves, and computes no more."""
        self.condemned: set[str] = set()
        """Workers that have yet to drop a state which we know to be wrong."""
        self.failure: m.Problem | None = None
        """Held back until a halt has shown that no corrupt state was the cause."""
        self._last_save: Manifest | None = None
        self._in_doubt: set[str] = set()
        """Workers that were neither present nor evicted when the last save became whole."""
        self._step_began = 0.0
        self._may_repair = True
        self._repairing = self._graduating = self._end_evaluated = self._warned_of_range = False

    def advance(self) -> None:
        """Takes the next turn, if the team has finished this one."""
        team = self.team
        if self._last_save:
            self._end_if_none_in_doubt(self._last_save)
            return
        if isinstance(team.order, m.Work) and (decision := team.order.decision) and not self.out.ended:
            if team.unapplied:
                return
            if decision.verdict.step > self.state.step:
                self._check_replicas(decision)
        self._seal_if_whole()
        if team.unanswered or self.out.ended:
            return
        try:
            match team.order:
                case m.Halt():
                    self._after_halt(team.order)
                case m.Assign():
                    self._after_loading(team.order)
                case m.Work(compute=True):
                    if team.called_back or not team.call_back(self.placement.sole_witnesses()):
                        self._after_votes(team.order)
                case m.Work(evaluate=True):
                    self.out.emit(self._evaluation())
                    self._end_evaluated = True
                    self._work(None)
                case m.Work():
                    self._rest()
        except UnbrokenError as error:
            self.fail(error)

    # Halting.

    def halt(self) -> None:
        self.team.members |= self.placement.admit(self.team.members, self.state.step)
        self._graduating = False
        turn, decisions = m.Turn(self.team.order.turn.generation + 1, 0), tuple(self.ledger.decisions.values())
        discard, departed = tuple(sorted(self.condemned)), tuple(sorted(self.absentees.departed | self.roster.leaving))
        self.team.issue(m.Halt(turn, self.ledger.news(whole=True), decisions, discard, departed))

    def _after_halt(self, order: m.Halt) -> None:
        undelivered = self.ledger.decisions.keys() - {decision.attempt for decision in order.decisions}
        answers = (report.answer for report in self.team.reports().values())
        if any(isinstance(answer, m.Inventory) and answer.prepared in undelivered for answer in answers):
            return self.halt()  # An earlier coordinator told only some of its decision.
        agreement = agree(self.charter.facts.parts(), self.team.holdings(), known=self.state)
        state = agreement.state if agreement.state and agreement.state.step >= self.ledger.saved else None
        if not self.team.open and self._open_if_short(whole=state is not None):
            return None
        if self.muster.should_wait(self.team.members, self.placement.layout, whole=state is not None):
            return None
        self.absentees.note(self.placement.layout, self.out.lost)
        # A crowd's layout takes so long to make that an eviction must not have to wait for it.
        self.evict_absent(self.absentees.workers if state is None or self.roster.crowded else self.absentees.overdue())
        if agreement.dissenters:
            return self._expel(agreement.dissenters)
        if state:
            self._agreed(state)
        if self.out.ended:
            return None
        if self.failure:
            return self._end(events.Failed(self.out.wall, self.failure.message, self.failure.status))
        self.saving.abandon_if_unagreed()
        return self._lay_out(state) if self.roster.now >= self.retries.not_before else None

    def evict_absent(self, workers: Iterable[str]) -> None:
        for worker in sorted(workers):
            self.out.announce_loss(worker, ABSENT)
            self.absentees.give_up(worker)

    def _open_if_short(self, whole: bool) -> bool:
        """Calls in the outsiders if the team cannot go on alone, or should not. True if there are any to wait for."""
        members, outsiders = self.team.members, self.placement.outsiders(self.team.members)
        staying = members - self.roster.leaving - self._avoided(members | outsiders)
        if whole and len(outsiders) <= len(members) and self.placement.usable(staying):
            return False
        outsiders = outsiders if whole else self.roster.live.keys() - members
        self.team.open = True
        self.team.add(outsiders)
        self.out.send(outsiders, self.team.order)
        return bool(outsiders)

    def _avoided(self, workers: set[str]) -> set[str]:
        """Those of `workers` that get no place while a step is retried after an error. They still give their state."""
        reports = {worker: self.roster.live[worker] for worker in workers - self.roster.leaving}
        return self.retries.avoided(reports, self.placement.usable)

    def _lay_out(self, state: m.Holding | None) -> None:
        team, avoided = self.team, self._avoided(self.team.members)
        workers = self.placement.usable(team.members - self.roster.leaving - avoided)
        if not workers and state and state.step > self.ledger.saved:
            workers = self.placement.usable(team.members)  # Those that are leaving stay for one more save.
        if not workers:
            return self._pause(whole=state is not None)
        if (state := state or self.restore.state()) is None:
            return None
        reports = {worker: report for worker, report in team.reports().items() if worker not in avoided}
        layout, repair = self.placement.choose(workers, reports, state, self._may_repair)
        self.restore.needed, self._may_repair, self._repairing = False, True, repair is not None
        whole = transfers(self.charter.facts, layout, state, team.holdings())
        moves, verdicts = self.placement.returners.cheapen(whole, team.reports(), state.step)
        moves += tuple(passing_on(self.charter.facts, layout, state, team.holdings(), self.restore.readers))
        team.members = {*layout.workers, *(move.giver for move in moves)}
        order = m.Assign(
            team.next_turn(),
            self.ledger.news(whole=True),
            layout,
            addresses={worker: report.peer.address for worker, report in team.reports().items()},
            step=state.step,
            digests=state.digests,
            transfers=moves,
            repair=repair,
            verdicts=verdicts,
            without_groups=self.strikes.groups_given_up,
            suspects=self.absentees.suspects(),
        )
        return team.issue(order)

    def _pause(self, whole: bool) -> None:
        if self.roster.leaving and not self.saving.save:
            self.dismiss(self.roster.leaving)
            self.halt()  # So that the rest know who has left, if we leave too.
        # The missing holders may be back with the rest. And at the start, the first few are seldom all.
        self.muster.gathering = not whole
        have = len(self.team.members - self.roster.leaving)
        need = max(self.placement.least_workers(), have + 1)
        if self.paused is None or (self.paused.have, self.paused.need) != (have, need):
            self.paused = events.Paused(self.out.wall, have, need)
            self.out.emit(self.paused)

    # Loading.

    def _after_loading(self, order: m.Assign) -> None:
        if order.step < self.ledger.saved:
            return self.halt()  # A later save was sealed while they loaded.
        layout, previous, out = order.layout, self.placement.layout, self.out
        holdings = {worker: self.roster.live[worker].holding for worker in layout.workers}
        agreement = agree(self.charter.facts.parts(), holdings, known=m.Holding(order.step, order.digests))
        if agreement.dissenters or agreement.state is None:
            return self._expel(agreement.dissenters)
        if self.restore.step == order.step and (order.step or previous):
            out.emit(events.Restored(out.wall, order.step))
        self.absentees.note(previous, out.lost)
        out.note_present(layout.workers, before=previous.workers if previous else ())
        self.state, self.placement.layout, self.team.members = agreement.state, layout, set(layout.workers)
        self.restore.finish()
        self.dismiss(self.roster.leaving - self.team.members)
        out.lost.clear()
        self.absentees.laid_out()
        if self.laid_out is None and order.step > self.ledger.saved:
            self.saving.inherit(self.ledger.saved, order.step)
        places, repaired = self.placement.describe(layout), order.repair is not None
        self.laid_out = events.LaidOut(
            out.wall, order.turn.generation, self.charter.process, places, layout.schedule, repaired
        )
        out.emit(self.laid_out)
        self.paused, self._step_began = None, self.roster.now
        return self._work(None)

    # Working.

    def _work(self, decision: m.Decision | None) -> None:
        team = self.team
        step, turn = decision.verdict.step if decision else self.state.step, team.next_turn()
        last = step >= self.charter.facts.steps or self._stopping()
        spared = spare(self.placement.layout, self.roster.live)
        writers = team.members - spared
        held_out, steps, unsaved = self.charter.facts.held_out, self.charter.facts.steps, step > self.ledger.saved
        # An evaluation rides on the next step. The last has a turn of its own, before the save that ends the run.
        final = held_out is not None and step >= steps and unsaved and not self._end_evaluated
        save = unsaved and not final and self.saving.start_if_due(step, last, turn, writers, self.roster.now)
        if decision is None:
            self.saving.agreed(self.state)
        fresh_too = self.placement.welcoming and not self._graduating
        compute = not (last or self._graduating)
        order = m.Work(
            turn,
            self.ledger.news(whole=False),
            decision,
            save=save,
            spared=tuple(sorted(spared)) if save else (),
            pupils=self.placement.school.feed(step, fresh_too) if decision else (),
            compute=compute,
            quotas=self.placement.deal_again() if decision and compute else (),
            evaluate=final or (compute and held_out is not None and held_out.is_due(step, steps)),
            timed=not self.placement.calibration.over,
            suspects=self.absentees.suspects(),
        )
        team.issue(order)

    def _after_votes(self, order: m.Work) -> None:
        votes = {w: report.answer for w, report in self.team.reports().items() if isinstance(report.answer, m.Vote)}
        assert votes.keys() == self.team.members
        if sum(vote.balance for vote in votes.values()) % 2**64:
            return self._distrust("tensors between stages were not what their sender computed")
        if not self._repairing and self.placement.observe(votes):
            self.look_ahead()
        step, tallies, self._repairing = self.state.step + 1, [vote.tally for vote in votes.values()], False
        if (verdict := judge(step, tallies, self.charter.facts.clip_norm)) is None:
            return self._regrid(order, step)
        if len({norm for tally in tallies for norm in tally.norms.items()}) != len(self.state.digests):
            return self._distrust("replicas got different sums of the gradient")
        if not self._warned_of_range and (warning := max(tally.beyond_range for tally in tallies)):
            self._warned_of_range = True
            self.warn("range", warning)
        return self._decide(order, verdict)

    def _regrid(self, order: m.Work, step: int) -> None:
        """A gradient did not fit its grid. The step is computed once more, on grids that are made for it."""
        if order.regrid:
            raise unrepeatable(step)
        again = m.Work(
            self.team.next_turn(),
            self.ledger.news(whole=False),
            compute=True,
            regrid=True,
            evaluate=order.evaluate,
            timed=order.timed,
            suspects=self.absentees.suspects(),
        )
        self.team.issue(again)

    def _decide(self, order: m.Work, verdict: Verdict) -> None:
        """The commit."""
        step = verdict.step
        self.earlier.check_verdict(verdict)
        self._evict_for_errors(step)
        keep = self.placement.parts_to_keep(self.team.members, step)
        seconds, evaluated = self.roster.now - self._step_began, self._evaluation() if order.evaluate else None
        decision = self.ledger.decide(m.Decision(order.turn, verdict, seconds, keep, evaluated))
        self.placement.returners.decided(decision)
        self._step_began = self.roster.now
        if step < self.charter.facts.steps and not self._stopping():
            self._graduating = self.placement.school.worth_waiting_for(self.state.step)
            if not self._graduating and self._layout_should_change():
                return self.halt()  # Which carries the decision.
        return self._work(decision)

    def _evaluation(self) -> events.Evaluated:
        answers, held_out = (report.answer for report in self.team.reports().values()), self.charter.facts.held_out
        shares = [answer.held_out for answer in answers if isinstance(answer, m.Vote)]
        assert held_out and sorted(chain(*shares)) == list(range(held_out.micro_batches))
        evaluated = events.Evaluated(self.out.wall, self.state.step, *score(shares))
        self.earlier.check_evaluation(evaluated)
        return evaluated

    def _check_replicas(self, decision: m.Decision) -> None:
        agreement = agree(self.charter.facts.parts(), self.team.holdings())
        if agreement.dissenters or agreement.state is None:
            self._expel(agreement.dissenters)
            return
        self._agreed(agreement.state)
        if (school := self.placement.school).courses:
            for pupil, lesson in school.agreed(self.state, decision.verdict, self.ledger.all_news()).items():
                self.out.send([pupil], lesson)

    def _agreed(self, state: m.Holding) -> None:
        try:
            self.earlier.check_hash(state.step, state.digests)
        except Diverged as error:
            self._end(events.Failed(self.out.wall, str(error), error.status, rejected=state.step))
            return
        self.state = state
        self.saving.agreed(state)
        for event in self.ledger.report(state, self.out.wall):
            if event.evaluated:
                self.out.emit(event.evaluated)
            self.out.emit(event)

    def _rest(self) -> None:
        """Pupils are about to join. Or the run has reached its last step, or is stopping, and waits for a save."""
        if self._graduating:
            if not self.placement.school.behind(self.state.step):
                self.halt()
        elif self.saving.save:
            return
        elif self.state.step > self.ledger.saved:
            self._work(None)
        elif self.ledger.saved >= self.charter.facts.steps:
            self.restore.needed = True
            self.restore.ask()
        elif not self.closing or self.roster.leaving:
            self.halt()

    def look_ahead(self) -> None:
        lessons = self.placement.look_ahead(self.team.members, self.state.step, self.team.order.turn.generation)
        for pupil, lesson in lessons.items():
            self.out.send([pupil], lesson)

    def restart_for_a_crowd(self) -> None:
        if self.placement.abandons_step(self.state.step, self.roster.now - self._step_began):
            self._may_repair = False
            self.halt()

    def _layout_should_change(self) -> bool:
        behind = self.ledger.saved > self.state.step + 1  # A rival got further.
        return behind or bool(self.roster.leaving & self.team.members) or self.placement.wants_halt(self.team.members)

    def _stopping(self) -> bool:
        leaving = self.roster.leaving
        return self.closing or (bool(leaving) and not self.placement.usable(self.roster.live.keys() - leaving))

    def _seal_if_whole(self) -> None:
        save = self.saving.save
        if save is None or save.writers or save.digests is None or save.sealing or self.out.ended:
            return
        if is_whole(save.digests, save.shards):
            save.sealing = True
            shards = tuple(sorted(save.shards, key=lambda shard: shard.path))
            self.out.ask(Seal(Manifest(save.step, save.digests, shards, self.charter.facts.aliases), save.turn))
        else:
            self.warn("shards", f"The shards of step {save.step} do not hold the agreed state, and were dropped.")
            self.saving.abandon()

    # Finishing.

    def finish(self, last_save: Manifest) -> None:
        """Quiet workers get the rest of their deadline first. Then a stalled one is reported, and no healthy one."""
        if not self._last_save:
            self._last_save, self._in_doubt = last_save, self.roster.aside | self.absentees.workers

    def _end_if_none_in_doubt(self, last_save: Manifest) -> None:
        self._in_doubt &= self.roster.aside | self.absentees.workers
        if self.closing or not self._in_doubt:
            self._end(events.Finished(self.out.wall, last_save.step, last_save.hash))

    def _end(self, event: events.Finished | events.Failed) -> None:
        if not self.out.ended:
            self.out.emit(event)
            self.out.send(self.roster.live, m.Dismiss())

    # When things go wrong.

    def note_corruption(self, workers: Iterable[str], what: str, generation: int) -> None:
        # The others may have taken tensors that came from a corrupt state, so their passes are not worth keeping.
        self.failure, self._may_repair = None, False
        for worker in workers:
            self.out.announce_loss(worker, f"corrupt: {what}")
        self.saving.abandon_if_unagreed()
        if why := self.strikes.corruption(what, self.ledger.progress, generation):
            self.fail(JobFailed(why))

    def _evict_for_errors(self, step: int) -> None:
        """Only once `step` has completed without them is it known that the errors were theirs, and not the job's."""
        for eviction in self.retries.completed(step, self.roster.live, self.team.members):
            self.out.announce_loss(eviction.worker, eviction.reason)
            self.roster.evict(eviction.worker, eviction.reason, eviction.backoff)
            self.leave_out(eviction.worker)
            self.placement.halt_wanted |= not self.roster.crowded  # So that a `layout` event follows.

    def _expel(self, dissenters: tuple[str, ...]) -> None:
        self.note_corruption(dissenters, "the replicas' hashes differ", self.team.order.turn.generation)
        self.condemned.update(dissenters)
        built = {worker for worker, holding in self.team.holdings().items() if holding.step == 0 and holding.digests}
        if not self.state.digests and not built.isdisjoint(dissenters):
            self.condemned |= built  # A tied weight is copied from its builders, so a majority proves nothing yet.
        self.halt()

    def _distrust(self, what: str) -> None:
        """Computes the step again from its start."""
        self.note_corruption([], what, self.team.order.turn.generation)
        self.halt()

    def stop_in_doubt(self, finding: str, step: int) -> None:
        """A spot check has failed, on a worker that has computed `step`. Sampling may have missed earlier faults."""
        last = min(max(step, self.state.step, self.ledger.progress) + 1, self.charter.facts.steps)
        first = max(min(step, last) - DOUBT_STEPS + 1, 1)
        message = f"{events.describe_doubt(first, last)}{finding}"
        self._end(events.Failed(self.out.wall, message, JobFailed.status, (first, last)))

    def repeat_finding(self, failure: events.Failed) -> None:
        """An earlier coordinator marked the store, and may have died before the history had the event."""
        self._end(events.Failed(self.out.wall, failure.message, failure.status, failure.in_doubt))

    def leave_out(self, worker: str, writes_on: bool = False) -> None:
        if not writes_on:
            self.saving.lose(worker)
        self.placement.school.drop(worker)
        self.team.remove(worker)

    def dismiss(self, workers: Iterable[str]) -> None:
        for worker in sorted(workers):
            self.out.send([worker], m.Dismiss())
            self.absentees.have_left([worker])
            self.roster.evict(worker, "it left")
            self.leave_out(worker)

    def warn(self, kind: str, message: str) -> None:
        self.out.warn(kind, message, self.roster.now)

    def fail(self, error: UnbrokenError) -> None:
        if not self._last_save:
            self._end(events.Failed(self.out.wall, str(error), error.status))

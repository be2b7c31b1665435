"""The coordinator's rules: membership, the commit of each step, and saves. No sockets, clocks or threads.

Every generation goes through three phases, and any trouble starts the next generation:

    halting   workers drop the step under way and say what they hold; a pause is a long halt
    loading   they take their places in a layout, and fetch what they lack
    working   each turn, all of them vote on a step; only then is it decided, and applied by all

The state after step N depends on nothing but N. So it is always safe to go on from any step that is held
whole, whoever decided it, and two rival coordinators can waste time but cannot disagree.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from unbroken import events
from unbroken.coordinator.effects import Effect, Emit, FindSave, Resign, Seal, Send
from unbroken.coordinator.ledger import Ledger
from unbroken.coordinator.recovery import agree, current_parts, transfers
from unbroken.coordinator.repair import Mended, mend
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.saving import Saving
from unbroken.coordinator.school import School
from unbroken.coordinator.speeds import Speeds
from unbroken.coordinator.strikes import Strikes
from unbroken.errors import JobFailed, UnbrokenError
from unbroken.exact.facts import Facts
from unbroken.exact.verdict import judge, unrepeatable
from unbroken.plan.layout import Layout
from unbroken.plan.planner import Candidate, Planner
from unbroken.plan.wishes import Wishes
from unbroken.saves.manifest import Manifest, damaged, is_whole, manifest_path
from unbroken.wire import messages as m
from unbroken.wire.clock import Stopwatch
from unbroken.wire.settings import Cadence

# As shares of the deadline.
_CHECKS = 0.01
_LATE_TICK = 0.06
_STRAGGLERS = 0.25
"""How long a new coordinator waits for the last few workers, when the rest hold the whole state."""
_WARNINGS = 6
"""Between two warnings of one kind, and before a save counts as slow."""

_GAIN, _GAIN_SECONDS = 0.03, 0.01
"""What a new layout must take off a step, as predicted, to be worth a halt."""
_URGENT_CHANGE = 0.3
"""Of a speed. Then a new layout is planned at once, and not while the next step runs."""
_FINDING_SECONDS = 0.7
"""A live host finds a new coordinator within this time of the others, whatever the deadline."""
_CLOSED = "its connection closed"


@dataclass(frozen=True)
class Charter:
    """What a coordinator is given when it is elected."""

    facts: Facts
    wishes: Wishes
    cadence: Cadence
    deadline: float
    memory: int
    """Of a worker, for as long as none has come."""
    generation: int
    process: events.Process
    from_save: int | None = None
    settle: float = 0.0
    """Seconds to wait for more hosts at a cold start."""


class Coordinator:
    def __init__(self, charter: Charter) -> None:
        self.charter = charter
        self.roster = Roster(charter.deadline)
        self.ledger = Ledger()
        self.saving = Saving(charter.cadence)
        self.speeds = Speeds(charter.facts, charter.deadline)
        self.paused: events.Paused | None = None
        self.laid_out: events.LaidOut | None = None
        self.ended: events.Finished | events.Failed | None = None
        self.closing = False
        """Set by the shell if no coordinator can follow this one. The run then saves, and computes no more."""
        self.state = m.Holding()
        """The latest step whose hashes the replicas agree on."""
        self.order: m.Order = m.Halt(m.Turn(charter.generation + 1, 0), m.News(), (), ())
        self._effects: list[Effect] = []
        self._planner = Planner(charter.facts, charter.wishes)
        self._strikes = Strikes(charter.deadline)
        self._clock = Stopwatch(charter.deadline)
        self._wall = self._checked = self._step_began = self._arrival = 0.0
        self._team: set[str] = set()
        """The workers that the order is for."""
        self._unanswered: set[str] = set()
        self._unapplied: set[str] = set()
        self._layout: Layout | None = None
        self._lost: set[str] = set()
        """Workers whose loss has been announced since the last layout."""
        self._school = School(charter.facts)
        self._open = True
        """Whether this halt takes in every worker. Otherwise newcomers catch up later, in the background."""
        self._awaited: set[str] = set()
        """Newcomers that cannot do so. The next halt takes them in."""
        self._proposal: Layout | None = None
        self._considered: set[str] | None = None
        """The workers that the proposal was made for. None if it is out of date anyway."""
        self._halt_wanted = self._graduating = self._repairing = self._distrusted = False
        self._condemned: set[str] = set()
        """Workers that have yet to drop a state which we know to be wrong."""
        self._saved_when_asked = 0
        self._expected = 0
        self._gathering = True
        self._needs_save = False
        self._restored: int | None = None
        self._go_back_to = charter.from_save
        self._lookup: Literal["asked"] | m.Holding | None = None
        self._failure: m.Problem | None = None
        self._warned: dict[str, float] = {}
        if charter.from_save is None:
            self._look_up_save()

    # What the shell calls. Each may leave effects.

    def effects(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects

    def tick(self, reading: float, wall: float) -> None:
        """Call it before other inputs, and at least twenty times a deadline."""
        before, now = self.roster.now, self._clock.advance(reading)
        if now - before > _LATE_TICK * self.charter.deadline:
            self._arrival += now - before  # Nobody could arrive while we were frozen.
        self.roster.now = now
        self._wall = wall
        if self.ended or now - self._checked < _CHECKS * self.charter.deadline:
            return
        self._checked = now
        self._evict(self.roster.stalled())
        if not isinstance(self.order, m.Halt):
            placed = [w for w in (*self._team, *self._school.courses) if self._follows(self.roster.live[w], since=1)]
            self._evict(self.roster.cut_off(placed, self._pool_size))
        self._go_round_the_quiet()
        if isinstance(self.order, m.Work) and self.order.compute:
            self._look_ahead()
        if (save := self.saving.save) and now - save.started > _WARNINGS * self.charter.deadline:
            self.warn("store", f"The save of step {save.step} has taken {now - save.started:.0f} s so far.")
        self._advance()

    def hear(self, report: m.Report) -> None:
        worker = report.peer.id
        if m.reign_of(report.turn.generation) > m.reign_of(self.charter.generation):
            self._effects.append(Resign(m.term_of(report.turn.generation)))
            return
        known = worker in self.roster.live
        if self.ended:
            self._send([worker], m.Dismiss())
        elif self.roster.hear(report, needed=self.paused is not None):
            if not known:
                self._arrival = self._clock.now
            # A halt that all have answered waits for time or the store. A look at every worker on every
            # heartbeat would be more than a core can do for a thousand, so that is left to `tick`.
            idle = known and isinstance(self.order, m.Halt) and not self._unanswered
            self._follow_up(worker, report)
            if not idle:
                self._advance()
        elif not known:
            self._send([worker], m.Dismiss() if report.leaving else m.Probe(self.roster.to_probe(worker)))

    def closed(self, workers: Iterable[str]) -> None:
        """These workers' connections have closed."""
        self._evict({worker: _CLOSED for worker in workers if worker in self.roster.live})
        self._advance()

    def expect(self, workers: int) -> None:
        """The hosts say that they have started this many workers."""
        if workers > self._expected:
            self._arrival = self._clock.now
        self._expected = workers

    def incident(self, incident: m.Incident) -> None:
        others = [w for w in self.roster.live if not w.startswith(f"{incident.slot}-")]
        if why := self._strikes.incident(incident, self._progress(), alone=not self._usable(others)):
            self.fail(JobFailed(why))

    def recorded(self, step: int) -> None:
        self.ledger.recorded(step)

    def found(self, save: Manifest | UnbrokenError | None) -> None:
        """A damaged save ends the run only if it is needed."""
        if isinstance(save, UnbrokenError):
            self._lookup = None
            if self._needs_save:
                self.fail(save)
            return
        self._lookup = m.Holding(save.step, save.parts) if save else m.Holding()
        self._go_back_to = None
        self.ledger.saved = max(self.ledger.saved, self._lookup.step)
        if save and save.step >= self.charter.facts.steps:
            self._end(events.Finished(self._wall, save.step, save.hash))
        self._advance()
        self._lookup = None  # It may be out of date by the time that it is next needed.

    def sealed(self, manifest: Manifest, newest: int) -> None:
        self.saving.save = None
        if newest == manifest.step >= self.ledger.saved:
            self._emit(events.Saved(self._wall, newest, manifest_path(newest)))
            if newest == self.charter.facts.steps:
                self._end(events.Finished(self._wall, newest, manifest.hash))
        self.ledger.saved = max(self.ledger.saved, newest)
        self._advance()

    def owes_save(self) -> bool:
        resting = isinstance(self.order, m.Work) and not self.order.compute and self._progress() <= self.ledger.saved
        return self.closing and bool(self.saving.save or (self._team and not self.paused and not resting))

    def warn(self, kind: str, message: str) -> None:
        if self._clock.now >= self._warned.get(kind, 0):
            self._warned[kind] = self._clock.now + _WARNINGS * self.charter.deadline
            self._emit(events.Warned(self._wall, message))

    def fail(self, error: UnbrokenError) -> None:
        self._end(events.Failed(self._wall, str(error), error.status))

    # Reports and evictions.

    def _follow_up(self, worker: str, report: m.Report) -> None:
        self.saving.hear(worker, report.writing)
        if report.writing and report.writing.trouble:
            self.warn("store", f"Saves are delayed. Worker {worker} says: {report.writing.trouble}")
        if worker not in self._team and isinstance(self.order, m.Halt) and self._open:
            self._team.add(worker)
            self._unanswered.add(worker)
        if worker not in self._team:
            if report.leaving and isinstance(self.order, m.Work):
                self._dismiss([worker])
            elif worker in self._school.courses and (lesson := self._school.hear(report)):
                self._send([worker], lesson)
            return
        if report.turn != self.order.turn:
            self.roster.lags(worker)
            self._send([worker], self.order)
        repeated = isinstance(self.order, m.Halt) and worker not in self._unanswered
        if report.problem and self._follows(report, since=0) and not repeated:
            self._take_problem(worker, report.problem)
        if report.turn == self.order.turn:
            if report.holding.step > self.state.step:
                self._unapplied.discard(worker)
            if report.answer is not None and worker in self._unanswered:
                self._unanswered.remove(worker)
                if isinstance(report.answer, m.Inventory):
                    self._take_inventory(worker, report.answer)

    def _take_problem(self, worker: str, problem: m.Problem) -> None:
        if problem.kind == "corrupt":
            self._note_corruption([worker], problem.message, problem.generation)
        elif problem.kind == "failed":
            # Held back until the halt has shown that no corrupt state was the cause.
            self._failure = self._failure or problem
        else:
            self.warn("broken", f"A step is computed again. Worker {worker} says: {problem.message}")
        if not isinstance(self.order, m.Halt):
            self._halt()

    def _take_inventory(self, worker: str, inventory: m.Inventory) -> None:
        self.ledger.learn(inventory)
        self._condemned.discard(worker)
        if self._layout is None and inventory.layout is not None:
            # Until now we knew only newcomers, and may have stopped waiting for those that hold the state.
            self._layout = inventory.layout
            self._gathering |= self.order.turn.generation == self.charter.generation + 1
        save, writing = self.saving.save, self.roster.live[worker].writing
        if save and not (writing and writing.turn == save.turn):
            self.saving.lose(worker)

    def _note_corruption(self, workers: Iterable[str], what: str, generation: int = 0) -> None:
        self._failure = None
        for worker in workers:
            self._announce_loss(worker, f"corrupt: {what}")
        if self.saving.save and self.saving.save.digests is None:
            self.saving.abandon()
        if why := self._strikes.corruption(what, self._progress(), generation or self.order.turn.generation):
            self.fail(JobFailed(why))

    def _evict(self, reasons: dict[str, str]) -> None:
        if self.ended:
            return
        disturbed = not self._team.isdisjoint(reasons)
        for worker, reason in reasons.items():
            if not self.roster.live[worker].leaving or worker in self._team:
                self._announce_loss(worker, reason)
                self._halt_wanted = True  # So that a layout event follows each eviction.
            self._drop(worker, reason)
        if disturbed and not isinstance(self.order, m.Halt):
            self._halt()

    def _announce_loss(self, worker: str, reason: str) -> None:
        if worker not in self._lost:
            self._lost.add(worker)
            self._emit(events.Evicted(self._wall, worker, reason))

    def _drop(self, worker: str, reason: str) -> None:
        self.roster.evict(worker, reason)
        self._leave_out(worker)

    def _go_round_the_quiet(self) -> None:
        """Does not wait out the deadline for workers that the rest can do without."""
        beat = m.heartbeat(self.charter.deadline, self._layout)
        for pupil in self.roster.quiet(self._school.courses, beat):
            self._school.drop(pupil)
        quiet = self.roster.quiet(self._team, beat)
        if not quiet or 2 * len(quiet) > len(self._team):  # Then we are more likely to be the trouble.
            return
        held = {part for worker in self._team - quiet for part in self.roster.live[worker].holding.digests}
        if held.issuperset(self.charter.facts.parts()) and self._usable(self._team - quiet):
            self.roster.aside |= quiet
            for worker in quiet:
                self._leave_out(worker)
            if not isinstance(self.order, m.Halt):
                self._halt()

    def _leave_out(self, worker: str) -> None:
        self.saving.lose(worker)
        self._school.drop(worker)
        self._team.discard(worker)
        self._unanswered.discard(worker)

    def _dismiss(self, workers: Iterable[str]) -> None:
        for worker in sorted(workers):
            self._send([worker], m.Dismiss())
            self._lost.add(worker)
            self._drop(worker, "it left")

    # The three phases.

    def _advance(self) -> None:
        if self.ended:
            return
        if (
            isinstance(self.order, m.Work)
            and self.order.decision
            and self.order.decision.verdict.step > self.state.step
        ):
            if self._unapplied:
                return
            self._check_replicas(self.order.decision)
        self._seal_if_whole()
        if self._unanswered or self.ended:
            return
        match self.order:
            case m.Halt():
                self._after_halt()
            case m.Assign():
                self._after_loading(self.order)
            case m.Work(compute=True):
                self._after_votes(self.order)
            case m.Work():
                self._rest()

    def _halt(self) -> None:
        self._team |= (self._school.close(self.state.step) | self._awaited) & self._present()
        self._open = self._open and isinstance(self.order, m.Halt)
        self._awaited, self._considered, self._graduating = set(), None, False
        turn = m.Turn(self.order.turn.generation + 1, 0)
        decisions, discard = tuple(self.ledger.decisions.values()), tuple(sorted(self._condemned))
        self._issue(m.Halt(turn, self.ledger.news(whole=True), decisions, discard))

    def _after_halt(self) -> None:
        assert isinstance(self.order, m.Halt)
        answers = [self.roster.live[worker].answer for worker in self._team]
        undelivered = self.ledger.decisions.keys() - {decision.attempt for decision in self.order.decisions}
        if any(isinstance(answer, m.Inventory) and answer.prepared in undelivered for answer in answers):
            return self._halt()  # An earlier coordinator told only some of its decision.
        agreement = agree(self.charter.facts.parts(), self._holdings(), known=self.state)
        state = agreement.state if agreement.state and agreement.state.step >= self.ledger.saved else None
        if not self._open and self._needs_outsiders(state):
            return self._open_halt(everyone=state is None)
        if self._gathering and self._more_may_come(whole=state is not None):
            return None
        self._gathering = False
        if agreement.dissenters:
            return self._expel(agreement.dissenters)
        if state:
            self._agreed(state)
        if self._failure:
            return self._end(events.Failed(self._wall, self._failure.message, self._failure.status))
        if self.saving.save and self.saving.save.digests is None:
            self.saving.abandon()
        return self._lay_out(state)

    def _needs_outsiders(self, state: m.Holding | None) -> bool:
        outnumbered = len(self._present() - self._team) > len(self._team)
        return state is None or outnumbered or not self._usable(self._team - self.roster.leaving)

    def _open_halt(self, everyone: bool) -> None:
        outsiders = (self.roster.live.keys() if everyone else self._present()) - self._team
        self._open = True
        self._team |= outsiders
        self._unanswered |= outsiders
        self._send(outsiders, self.order)
        self._advance()

    def _more_may_come(self, whole: bool) -> bool:
        """Whether to wait before the first layout, or the first after a pause."""
        quiet = (self._clock.now - self._arrival) / self.charter.deadline
        if self._layout is not None:
            absent, reasons = set(self._layout.workers) - self._team, self.roster.missing()
            dead = all(reasons.get(worker) == _CLOSED for worker in absent)
            if (whole or dead) and len(self._team) >= self._expected:
                return bool(absent) and quiet < min(_STRAGGLERS, _FINDING_SECONDS / self.charter.deadline)
            return bool(absent) and quiet < (_STRAGGLERS if whole else 0.5)
        if len(self._team) < self._expected and not self.roster.leaving:
            return quiet < (1 if self._team else 6)
        return quiet * self.charter.deadline < (self.charter.settle if self._team else self.charter.deadline / 2)

    def _lay_out(self, state: m.Holding | None) -> None:
        workers = self._usable(self._team - self.roster.leaving)
        if not workers and state and state.step > self.ledger.saved:
            workers = self._usable(self._team)  # Those that are leaving stay for one more save.
        if not workers:
            return self._pause(whole=state is not None)
        if state is None and (state := self._state_from_save()) is None:
            return None
        self._needs_save, holdings = False, self._holdings()
        if mended := self._mend(state):
            layout, repair = mended.layout, mended.repair
        else:
            candidates = [self._candidate(w.id, current_parts(holdings[w.id], state)) for w in workers]
            layout, repair = self._planner.plan(candidates, self._proposal or self._layout, hurry=True).layout, None
        self._proposal, self._repairing, self._distrusted, self._halt_wanted = None, repair is not None, False, False
        moves = transfers(self.charter.facts, layout, state, holdings)
        self._team = {*layout.workers, *(move.giver for move in moves)}
        addresses = {worker: self.roster.live[worker].peer.address for worker in sorted(self._team)}
        turn, news = self._next_turn(), self.ledger.news(whole=True)
        return self._issue(m.Assign(turn, news, layout, addresses, state.step, state.digests, tuple(moves), repair))

    def _mend(self, state: m.Holding) -> Mended | None:
        if self._layout is None or self._distrusted:
            return None
        offers, facts = {}, self.charter.facts
        for stage, pool in enumerate(self._layout.pools):
            parts = facts.parts(self._layout.layers_of(stage))
            for report in (self.roster.live[worker] for worker in pool if worker in self._team):
                if isinstance(report.answer, m.Inventory) and current_parts(report.holding, state).issuperset(parts):
                    offers[report.peer.id] = report.answer.progress
        return mend(facts, self._layout, state.step + 1, offers, {worker: self.speeds.of(worker) for worker in offers})

    def _look_ahead(self) -> None:
        """While the workers compute: is there a better layout, and should a newcomer start to catch up?"""
        assert self._layout is not None
        workers, courses = self._team | (self._present() - self.roster.leaving), self._school.courses
        if workers == self._considered:
            return
        self._considered, facts = workers, self.charter.facts
        self._school.forget_all_but(self.roster.live.keys() - self._team)
        held = {w: frozenset(self.roster.live[w].holding.digests) for w in self._team}
        held |= {w: frozenset(facts.parts(course.order.layers)) for w, course in courses.items()}
        everyone = [self._candidate(worker, held.get(worker, frozenset())) for worker in sorted(workers)]
        plan = self._planner.plan(self._planner.usable(everyone), self._layout)
        seconds = self._planner.predict(self._layout, everyone)
        newcomers = set(plan.layout.workers) - held.keys()
        better = seconds - plan.seconds > max(_GAIN * seconds, _GAIN_SECONDS)
        self._proposal = plan.layout if better or newcomers or courses else None
        peers = {worker: report.peer for worker, report in self.roster.live.items()}
        for worker in sorted(newcomers - self._awaited):
            layers = plan.layout.layers_of(plan.layout.stage_of(worker))
            # One that is ahead of us followed a rival, and its state is worth more than ours.
            ahead = self.roster.live[worker].holding.step > self.state.step + 1
            teachable = not ahead and len(workers) <= 2 * len(self._team)
            if teachable and (
                order := self._school.enrol(peers[worker], layers, self._layout, peers, self.order.turn.generation)
            ):
                self._send([worker], order)
            else:
                self._awaited.add(worker)

    def _pause(self, whole: bool) -> None:
        if not self.saving.save:
            self._dismiss(self.roster.leaving)
        self._gathering = not whole and self._layout is not None  # The missing holders may be back with the rest.
        memory = max((report.peer.memory for report in self.roster.live.values()), default=self.charter.memory)
        have = len(self._team - self.roster.leaving)
        need = max(self._planner.least_stages(memory) or 0, have + 1)
        if self.paused is None or (self.paused.have, self.paused.need) != (have, need):
            self.paused = events.Paused(self._wall, have, need)
            self._emit(self.paused)

    def _state_from_save(self) -> m.Holding | None:
        """None until the store has answered."""
        self._needs_save = True
        if not isinstance(self._lookup, m.Holding):
            if self.ledger.saved or self.ledger.decisions:
                self._go_back_to = None  # The run is under way, so --from-save has been obeyed already.
            self._look_up_save()
            return None
        if self._lookup.step < self._saved_when_asked:
            self.fail(damaged(manifest_path(self._saved_when_asked), "is missing"))
        if self._lookup.step < self.ledger.saved:
            return None
        self._restored = self._lookup.step
        return self._lookup

    def _after_loading(self, order: m.Assign) -> None:
        if order.step < self.ledger.saved:
            return self._halt()  # A later save was sealed while they loaded.
        holdings = {worker: self.roster.live[worker].holding for worker in order.layout.workers}
        agreement = agree(self.charter.facts.parts(), holdings, known=m.Holding(order.step, order.digests))
        if agreement.dissenters or agreement.state is None:
            return self._expel(agreement.dissenters)
        if self._restored == order.step and (order.step or self._layout):
            self._emit(events.Restored(self._wall, order.step))
        for worker in self._layout.workers if self._layout else ():
            if worker not in self.roster.live:
                self._announce_loss(worker, "it did not report to the new coordinator")
        self.state, self._layout, self._team = agreement.state, order.layout, set(order.layout.workers)
        self.paused, self._restored, self._go_back_to = None, None, None
        self._dismiss(self.roster.leaving - self._team)
        self._lost.clear()
        self.laid_out = self._describe(order.layout)
        self._emit(self.laid_out)
        self._step_began = self._clock.now
        return self._work(None)

    def _after_votes(self, order: m.Work) -> None:
        answers = {worker: self.roster.live[worker].answer for worker in sorted(self._team)}
        votes = {worker: vote for worker, vote in answers.items() if isinstance(vote, m.Vote)}
        assert self._layout is not None and votes.keys() == self._team
        if sum(vote.balance for vote in votes.values()) % 2**64:
            return self._distrust("tensors between stages were not what their sender computed")
        if not self._repairing:
            self._watch_speeds(self._layout, votes)
        self._repairing = False
        tallies = [vote.tally for vote in votes.values()]
        step, norms = self.state.step + 1, {item for tally in tallies for item in tally.norms.items()}
        try:
            verdict = judge(step, tallies, self.charter.facts.clip_norm)
        except JobFailed as error:
            return self.fail(error)
        if verdict is None and order.regrid:
            return self.fail(unrepeatable(step))
        if verdict is None:
            return self._issue(m.Work(self._next_turn(), self.ledger.news(whole=False), None, False, True, True))
        if len(norms) != len(self.state.digests):
            return self._distrust("replicas got different sums of the gradient")
        decision = m.Decision(order.turn, verdict, self._clock.now - self._step_began)
        self._step_began = self._clock.now
        self.ledger.decide(decision)
        if step < self.charter.facts.steps and not self._stopping():
            self._graduating = self._school.worth_waiting_for(self.state.step)
            if not self._graduating and self._layout_should_change():
                return self._halt()
        return self._work(decision)

    def _distrust(self, what: str) -> None:
        """Computes the step again from its start."""
        self._distrusted = True
        self._note_corruption([], what)
        self._halt()

    def _watch_speeds(self, layout: Layout, votes: dict[str, m.Vote]) -> None:
        change = self.speeds.observe(layout, {worker: vote.busy for worker, vote in votes.items()}, self._clock.now)
        if change:
            self._considered = None
        if change > _URGENT_CHANGE:
            self._look_ahead()

    def _work(self, decision: m.Decision | None) -> None:
        step, turn = decision.verdict.step if decision else self.state.step, self._next_turn()
        last = step >= self.charter.facts.steps or self._stopping()
        save = step > self.ledger.saved and self.saving.start_if_due(step, last, turn, self._team, self._clock.now)
        if save and self.saving.save and decision is None:
            self.saving.save.digests = self.state.digests
        self._unapplied = set(self._team) if decision else set()
        pupils = self._school.feed(step, fresh_too=not self._graduating) if decision else ()
        compute = not (last or self._graduating)
        self._issue(m.Work(turn, self.ledger.news(whole=False), decision, save, compute, False, pupils))

    def _rest(self) -> None:
        """The run has reached its last step, or is stopping, and waits for a save. Or pupils are about to join."""
        if self._graduating:
            if not self._school.behind(self.state.step):
                self._halt()
        elif self.saving.save:
            return
        elif self.state.step > self.ledger.saved:
            self._work(None)
        elif self.ledger.saved >= self.charter.facts.steps:
            self._needs_save = True
            self._look_up_save()
        elif not self.closing or self.roster.leaving:
            self._halt()

    def _check_replicas(self, decision: m.Decision) -> None:
        agreement = agree(self.charter.facts.parts(), self._holdings())
        if agreement.dissenters or agreement.state is None:
            self._expel(agreement.dissenters)
        else:
            self._agreed(agreement.state)
            for pupil, lesson in self._school.agreed(self.state, decision.verdict).items():
                self._send([pupil], lesson)

    def _agreed(self, state: m.Holding) -> None:
        self.state = state
        for event in self.ledger.report(state, self._wall):
            self._emit(event)
        if self.saving.save and self.saving.save.step == state.step:
            self.saving.save.digests = state.digests

    def _expel(self, dissenters: tuple[str, ...]) -> None:
        self._note_corruption(dissenters, "the replicas' hashes differ")
        self._condemned.update(dissenters)
        self._halt()

    def _seal_if_whole(self) -> None:
        save = self.saving.save
        if save is None or save.writers or save.digests is None or save.sealing:
            return
        if is_whole(save.digests, save.shards):
            save.sealing = True
            shards = tuple(sorted(save.shards, key=lambda shard: shard.path))
            self._effects.append(Seal(Manifest(save.step, save.digests, shards, self.charter.facts.aliases)))
        else:
            self.warn("shards", f"The shards of step {save.step} do not hold the agreed state, and were dropped.")
            self.saving.abandon()

    # Small questions and actions.

    def _layout_should_change(self) -> bool:
        behind = self.ledger.saved > self.state.step + 1  # A rival got further.
        if behind or self.roster.leaving & self._team or self._awaited & self._present():
            return True
        # A halt would set the pupils back, and their joining brings one anyway.
        return (self._halt_wanted or self._proposal is not None) and not self._school.courses

    def _present(self) -> set[str]:
        beat = m.heartbeat(self.charter.deadline, self._layout)
        return (
            self.roster.live.keys() - self.roster.aside - self.roster.quiet(self.roster.live.keys() - self._team, beat)
        )

    def _candidate(self, worker: str, parts: frozenset[str] = frozenset()) -> Candidate:
        peer = self.roster.live[worker].peer
        return Candidate(worker, peer.memory, parts, self.speeds.of(worker), peer.host)

    def _stopping(self) -> bool:
        leaving = self.roster.leaving
        return self.closing or (bool(leaving) and not self._usable(self.roster.live.keys() - leaving))

    def _usable(self, workers: Iterable[str]) -> list[Candidate]:
        return self._planner.usable([self._candidate(worker) for worker in sorted(workers)])

    def _holdings(self) -> dict[str, m.Holding]:
        return {worker: self.roster.live[worker].holding for worker in self._team}

    def _follows(self, report: m.Report, since: int) -> bool:
        return report.turn >= m.Turn(self.order.turn.generation, since)

    def _progress(self) -> int:
        return max(self.ledger.furthest, self.ledger.saved)

    def _pool_size(self, worker: str) -> int:
        layout = self.order.layout if isinstance(self.order, m.Assign) else self._layout
        return next((len(pool) for pool in (layout.pools if layout else ()) if worker in pool), len(self.roster.live))

    def _describe(self, layout: Layout) -> events.LaidOut:
        placements = [
            events.Placement(peer.id, peer.host, peer.pid, layout.layers_of(stage), stage)
            for stage, pool in enumerate(layout.pools)
            for peer in (self.roster.live[worker].peer for worker in pool)
        ]
        generation = self.order.turn.generation
        return events.LaidOut(self._wall, generation, self.charter.process, tuple(placements), layout.schedule)

    def _look_up_save(self) -> None:
        if self._lookup != "asked":
            self._lookup, self._saved_when_asked = "asked", self.ledger.saved
            self._effects.append(FindSave(self._go_back_to))

    def _next_turn(self) -> m.Turn:
        return m.Turn(self.order.turn.generation, self.order.turn.number + 1)

    def _issue(self, order: m.Order) -> None:
        self.order, self._unanswered = order, set(self._team)
        self._send(self._team, order)

    def _end(self, event: events.Finished | events.Failed) -> None:
        if not self.ended:
            for worker in sorted(self.roster.aside):
                self._announce_loss(worker, "silent when the run ended")
            self._emit(event)
            self.ended = event
            self._send(self.roster.live, m.Dismiss())

    def _send(self, workers: Iterable[str], message: m.ToWorker) -> None:
        self._effects.append(Send(tuple(sorted(workers)), message))

    def _emit(self, event: events.Event) -> None:
        if not self.ended:
            self._effects.append(Emit(event))

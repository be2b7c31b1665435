"""The coordinator as its shell sees it: time, reports and the store's answers go in, and effects come out.

There are no sockets, clocks or threads here or below, so a simulation can drive it. This file notices what has
happened. phases.py decides what comes next.
"""

from collections import Counter
from collections.abc import Iterable

from unbroken import events
from unbroken.coordinator.charter import Charter
from unbroken.coordinator.effects import Effect, Resign, Tidy
from unbroken.coordinator.phases import Phases
from unbroken.coordinator.roster import CLOSED, least_patience
from unbroken.coordinator.saving import may_fare_better, spare, unable, unanswered
from unbroken.errors import JobFailed, UnbrokenError
from unbroken.plan.layout import Layout
from unbroken.saves.manifest import Manifest, manifest_path
from unbroken.saves.recorded import Recorded
from unbroken.wire import messages as m
from unbroken.wire import timings
from unbroken.wire.clock import Stopwatch

__all__ = ["Charter", "Coordinator"]

_CHECK_SECONDS = 0.05
"""The most between two checks. A call timeout can be far shorter than the deadline."""

# As shares of the deadline.
_CHECKS = 0.01
_PLANS = 0.15
"""Between two plans, for each unit of slack. Each of a rack of newcomers would call for one of its own."""
_LATE_TICK = 0.06
_LONGEST_TASK = 0.3
"""Of our own work at a stretch, so much counts as time. With more, reports that we have yet to read would be late."""
_SLOW_SAVE = 6
_SILENT_BEFORE, _SILENT_AFTER = 0.1, 0.4
"""Around another host's write, for a silence to be one host's. With less, an outage may just have begun, or ended."""
_RIVAL_FINISHED = 4
"""How often a paused coordinator asks the store whether a rival has finished the run, and gone."""
_STORE_FAILS, _STORE_SILENT, _STORE_SLOW = _DELAYS = "store fails", "store is silent", "store is slow"
"""Kinds of warning that saves are delayed. Each has its own rate limit, so that one cause does not hide another."""

_LONGER_TIMEOUT = 1.5
"""The factor by which a call timeout must grow to be worth another warning."""


def _describe_slow_call(worker: str, slow: m.SlowCall) -> str:
    return (
        f"On worker {worker}, {slow.name} takes {slow.seconds:.1f} s, so its call timeout is raised above --deadline, "
        f"to {slow.timeout:.1f} s. A hang in a slow call is noticed that late. Set --call-timeout to choose the limit."
    )


class Coordinator(Phases):
    def __init__(self, charter: Charter) -> None:
        super().__init__(charter)
        self._clock = Stopwatch(charter.deadline)
        self._checked = self._plan_at = 0.0
        self._timeout_told = 0.0
        """The longest call timeout that a warning has named, in seconds."""
        self._spent: tuple[str, ...] = ()
        """Slots that will not be restarted. Their host may say so before we see their connections close."""
        self._inherited = m.Turn(0, 0)
        """The latest order of an earlier coordinator that a worker has told us of. We go by its layout."""

    @property
    def order(self) -> m.Order:
        return self.team.order

    @property
    def ended(self) -> events.Finished | events.Failed | None:
        return self.out.ended

    @property
    def weak(self) -> bool:
        """Whether a host that cannot reach us might coordinate more workers than we do."""
        never_came = self.absentees.given_up & self.out.missing.keys()
        return self.paused is not None or self.roster.outnumbered(len(never_came))

    @property
    def _resting(self) -> bool:
        return isinstance(self.order, m.Work) and not self.order.compute

    def effects(self) -> list[Effect]:
        if not self.ended and (turn := self.saving.tidy_if_due(self.roster.now)):
            self.out.ask(Tidy(turn))
        return self.out.collect()

    def tick(self, reading: float, wall: float, busy: float = 0.0) -> None:
        """Call it before other inputs, and twenty times a deadline. So much of the time since was `busy`, no pause."""
        before, deadline = self.roster.now, self.charter.deadline
        busy = min(busy, _LONGEST_TASK * deadline)
        now = self._clock.advance(reading, busy)
        if now - before > _LATE_TICK * deadline:
            self.muster.overslept(max(now - before - busy, 0))
        # Reports wait unread while we plan, and that comes on top of the usual time between two.
        if now - before > min(_LATE_TICK * deadline, least_patience(self.placement.heartbeat()) / 3):
            self.roster.woke = now
        self.roster.now, self.out.wall = now, wall
        between_checks = min(_CHECKS * deadline, _CHECK_SECONDS)
        if self.ended or now - self._checked < between_checks * min(timings.slack(self.roster.crowd), 2):
            return
        self._checked = now
        self._evict(self.roster.stalled())
        self._evict(self._cut_off())
        if overdue := self.absentees.overdue():
            self.evict_absent(overdue)
            if isinstance(self.order, m.Work):
                self._follow_with_a_layout()
        self._go_round_the_quiet()
        if isinstance(self.order, m.Work) and self.order.compute and now >= self._plan_at and self._may_plan():
            self._plan_at = now + _PLANS * deadline * (timings.slack(self.roster.crowd) - 1)
            self.look_ahead()
            self.restart_for_a_crowd()
        if self.paused:
            self.restore.ask_now_and_then(now, _RIVAL_FINISHED * deadline)
        self._tend_save()
        self.advance()

    def hear(self, report: m.Report) -> None:
        worker = report.peer.id
        known, was_aside = worker in self.roster.live, worker in self.roster.aside
        if m.reign_of(report.turn.generation) > m.reign_of(self.charter.generation):
            self.out.ask(Resign(m.term_of(report.turn.generation)))
        elif self.ended:
            self.out.send([worker], m.Dismiss())
        elif report.problem and report.problem.kind == "mismatch":
            self.stop_in_doubt(report.problem.message, report.problem.step)
        elif self.roster.hear(report, needed=self.paused is not None):
            if not known:
                self.muster.arrived(report)
            if was_aside:
                self._take_back_at_once(worker)
            # A halt that all have answered waits for time or the store. A look at every worker on every
            # heartbeat would be more than a core can do for a thousand, so that is left to `tick`.
            idle = known and self.team.halted and not self.team.unanswered
            self._follow_up(worker, report)
            if not idle:
                self.advance()
        elif not known:
            self.out.send([worker], m.Dismiss() if report.leaving else m.Probe(self.roster.to_probe(worker)))

    def closed(self, workers: Iterable[str]) -> None:
        """These workers' connections have closed."""
        self._evict({worker: CLOSED for worker in workers if worker in self.roster.live})
        self.advance()

    def farewell(self, farewell: m.Farewell) -> None:
        """This tells us of a rival even while etcd is away."""
        if m.reign_of(farewell.generation) > m.reign_of(self.charter.generation):
            self.out.ask(Resign(m.term_of(farewell.generation)))

    def expect(self, workers: int) -> None:
        """The hosts say that they have started this many workers."""
        self.muster.expect(workers)

    def incident(self, incident: m.Incident) -> None:
        self._spent += (f"{incident.slot}-",) * incident.final
        others = [worker for worker in self.roster.live if not worker.startswith((f"{incident.slot}-", *self._spent))]
        if why := self.strikes.incident(incident, self.ledger.progress, alone=not self.placement.usable(others)):
            self.fail(JobFailed(why))

    def recorded(self, step: int) -> None:
        self.ledger.recorded(step)

    def must_reproduce(self, recorded: Recorded) -> None:
        self.earlier = recorded

    def found(self, save: Manifest | UnbrokenError | None) -> None:
        if not isinstance(save, UnbrokenError):
            self.restore.take_answer(save)
            if save and save.step >= self.charter.facts.steps:
                self.finish(save)
            self.advance()
        elif self.restore.needed:
            self.fail(save)
        self.restore.drop_answer()

    def tidied(self, turn: m.Turn, error: UnbrokenError | None) -> None:
        if self.saving.tidied(turn, error is not None, self.roster.now):
            if error:
                self.warn("untidy", f"Old saves cannot be removed, so the store fills up. {error}")
            for worker in sorted(self.roster.live):
                self._answer_writer(worker)

    def sealed(self, manifest: Manifest, newest: int) -> None:
        self.saving.save, self.saving.finished = None, {}
        if newest == manifest.step >= self.ledger.saved:
            self.out.emit(events.Saved(self.out.wall, newest, manifest_path(newest)))
            self.out.rearm(_DELAYS)
            if newest == self.charter.facts.steps:
                self.finish(manifest)
        self.ledger.saved = max(self.ledger.saved, newest)
        self.advance()

    def store_failed(self, error: UnbrokenError, kind: str = _STORE_FAILS) -> None:
        """Our own request. If only that holds up a save, and other hosts can write, one of them should lead."""
        self.warn(kind, f"Saves and restores are delayed. {error}")
        self.saving.store_failed()
        save, now, deadline = self.saving.save, self.roster.now, self.charter.deadline
        others = {w: report for w, report in self.roster.live.items() if report.peer.host != self.charter.process.host}
        save_held_up = save and save.waits_for_us and now - save.moved > deadline and may_fare_better(others, save)
        # Nobody writes before a restore, so only a successor can find out whether other hosts fare better.
        restore_held_up = self.restore.held_up(now) > deadline and others
        if (save_held_up or restore_held_up) and not self.closing:
            self.out.ask(Resign(m.term_of(self.charter.generation), unfit=True))

    def store_silent(self, error: UnbrokenError, silence: float) -> None:
        """Our requests hang. If another host has written meanwhile, we need not wait until a save is held up."""
        self.store_failed(error, _STORE_SILENT)
        now, deadline, live = self.roster.now, self.charter.deadline, self.roster.live
        first, last = now - silence + _SILENT_BEFORE * deadline, now - _SILENT_AFTER * deadline
        finished = {} if self.closing else self.saving.finished
        hosts = {live[worker].peer.host for worker, at in finished.items() if worker in live and first < at < last}
        if hosts - {self.charter.process.host}:
            self.out.ask(Resign(m.term_of(self.charter.generation), unfit=True))

    def owes_save(self) -> bool:
        resting = self._resting and self.ledger.progress <= self.ledger.saved
        return self.closing and bool(self.saving.save or (self.team.members and not self.paused and not resting))

    def _may_plan(self) -> bool:
        """A crowd's plan takes so long that an eviction must not have to wait for it."""
        return not (self.roster.crowded and (self.absentees.workers or self.roster.eviction_is_near()))

    def _tend_save(self) -> None:
        save, now, deadline = self.saving.save, self.roster.now, self.charter.deadline
        if save is None:
            return
        if now - save.started > _SLOW_SAVE * deadline:
            self.warn(_STORE_SLOW, f"The save of step {save.step} has taken {now - save.started:.0f} s so far.")
        if not save.writers or now - save.moved < _SILENT_AFTER * deadline:
            return
        if now - save.moved < deadline and not save.writers <= unanswered(self.roster.live):
            return
        if save.writers <= spare(self.placement.layout, self.roster.live):
            names = ", ".join(sorted(save.writers)[:3])
            self.warn("spared", f"{names} cannot write to the store. Replicas write those shards until that is mended.")
            self.saving.abandon()
        elif self._resting and save.writers <= (troubled := unable(self.roster.live)):
            # No step will come that newcomers could join, and they may be able to write.
            save.moved = now
            if newcomers := self.placement.outsiders(self.team.members) - troubled:
                self.team.members |= newcomers
                self.halt()

    # Reports.

    def _follow_up(self, worker: str, report: m.Report) -> None:
        team, school = self.team, self.placement.school
        self.saving.hear(worker, report.writing, self.roster.now)
        self._answer_writer(worker)
        if report.writing and report.writing.trouble:
            self._warn_of_trouble(worker, report.writing)
        if (slow := report.slow_call) and slow.timeout > _LONGER_TIMEOUT * self._timeout_told:
            self._timeout_told = slow.timeout
            self.out.emit(events.Warned(self.out.wall, _describe_slow_call(worker, slow)))
        if worker not in team.members and team.open:
            team.add([worker])
        if worker in team.members:
            self._hear_member(worker, report)
        elif report.leaving and isinstance(team.order, m.Work):
            self.dismiss([worker])
        elif worker in school.courses and (lesson := school.hear(report)):
            self.out.send([worker], lesson)

    def _warn_of_trouble(self, worker: str, writing: m.Writing) -> None:
        """Only if a save suffers. A worker that was frozen or cut off comes back with trouble that is soon over."""
        said, order = f"Worker {worker} says: {writing.trouble}", self.order
        if self.saving.waits_for(worker):
            self.warn(_STORE_SILENT if writing.silent else _STORE_FAILS, f"Saves are delayed. {said}")
        elif isinstance(order, m.Work) and worker in order.spared and worker in self.team.members and not writing.asks:
            self.warn("lacks a writer", f"Saves lack a writer, as it cannot write to the store. {said}")

    def _answer_writer(self, worker: str) -> None:
        if permit := self.saving.answer(self.roster.live[worker].writing):
            self.out.send([worker], permit)

    def _hear_member(self, worker: str, report: m.Report) -> None:
        team = self.team
        if report.turn != team.order.turn:
            self.roster.lags(worker)
            self.out.send([worker], team.order)
        repeated = team.halted and worker not in team.unanswered
        if report.problem and team.has_reached(worker, 0) and not repeated:
            self._take_problem(worker, report.problem)
        if report.turn != team.order.turn:
            return
        if report.holding.step > self.state.step:
            team.unapplied.discard(worker)
        if report.answer is not None and worker in team.unanswered:
            team.unanswered.remove(worker)
            team.call_back(team.called_back & {worker})
            if isinstance(report.answer, m.Inventory):
                self._take_inventory(report, report.answer)

    def _take_problem(self, worker: str, problem: m.Problem) -> None:
        if problem.kind == "corrupt":
            self.note_corruption([worker], problem.message, problem.generation)
        elif problem.kind == "failed":
            self.failure = self.failure or problem
        elif problem.kind == "raised":
            self._take_error(worker, problem)
        elif problem.kind == "group" and self.strikes.group_failure(
            self.state.step, self.team.members, problem.generation
        ):
            advice = "so the run goes on with --exchange zeromq, which gives the same bits"
            self.warn("groups", f"torch.distributed keeps failing, {advice}. Worker {worker} says: {problem.message}")
        else:
            what = self.restore.awaited or "A step was interrupted."
            self.warn("broken", f"{what} Worker {worker} says: {problem.message}")
            if not self.team.halted:
                self.restore.interrupted(len(self.team.members))
        if not self.team.halted:
            self.halt()

    def _take_error(self, worker: str, problem: m.Problem) -> None:
        step = max(problem.step, self.state.step + 1)  # A worker that is still loading knows no step.
        warning = self.retries.record(self.roster.live[worker].peer, problem, step, self.roster.now)
        if self.retries.exhausted(problem.call, step):
            self.failure = self.failure or problem
        elif warning:
            self.out.emit(events.Warned(self.out.wall, warning))

    def _take_inventory(self, report: m.Report, inventory: m.Inventory) -> None:
        self.ledger.learn(inventory)
        self.absentees.have_left(inventory.departed)
        self.condemned.discard(report.peer.id)
        # A worker that was away knows only an old layout, and may well be the first to find us.
        later = not self.laid_out and self._inherited < inventory.as_of < m.Turn(self.charter.generation, 0)
        if inventory.layout and (later or self.placement.layout is None):
            self._inherit(inventory.layout, inventory.suspects, inventory.as_of)
        if (save := self.saving.save) and not (report.writing and report.writing.turn == save.turn):
            self.saving.lose(report.peer.id)

    def _inherit(self, layout: Layout, suspects: m.Suspects, as_of: m.Turn) -> None:
        self.placement.layout, self._inherited = layout, as_of
        self.absentees.inherit(suspects)
        self.roster.crowd = max(self.roster.crowd, m.size_of(layout))
        # If we knew only newcomers until now, we may have stopped waiting for those that hold the state.
        self.muster.gathering |= self.order.turn.generation == self.charter.generation + 1
        if self.roster.crowded:  # Its halt may outlast the deadline, so evictions cannot wait for the end of that.
            self.absentees.note(layout, self.out.lost)

    # Silence.

    def _evict(self, reasons: dict[str, str]) -> None:
        if self.ended:
            return
        disturbed = not self.team.members.isdisjoint(reasons)
        for worker, reason in reasons.items():
            if worker in self.team.members or worker not in self.roster.leaving:
                self.out.announce_loss(worker, reason)
                self._follow_with_a_layout()
            self.roster.evict(worker, reason)
            self.leave_out(worker)
        if disturbed and not self.team.halted:
            self.halt()

    def _follow_with_a_layout(self) -> None:
        """After an eviction, even if the run has gone round that worker already. In a crowd a halt is too dear."""
        self.placement.halt_wanted |= not self.roster.crowded

    def _cut_off(self) -> dict[str, str]:
        if self.team.halted:
            return {}
        layout = self.order.layout if isinstance(self.order, m.Assign) else self.placement.layout
        pools = layout.pools if layout else ()
        placed = [w for w in (*self.team.members, *self.placement.school.courses) if self.team.has_reached(w, 1)]
        return self.roster.cut_off(placed, lambda w: next((len(p) for p in pools if w in p), len(placed)))

    def _take_back_at_once(self, worker: str) -> None:
        """If the others have not gone on yet, it keeps its place and its passes."""
        layout = self.placement.layout
        if self.team.halted and worker not in self.roster.aside and layout and worker in layout.workers:
            self.team.add([worker])

    def _go_round_the_quiet(self) -> None:
        """Does not wait out the deadline for workers that the rest can do without."""
        members, school, beat = self.team.members, self.placement.school, self.placement.heartbeat()
        for pupil in self.roster.quiet(school.fed(), beat):
            school.drop(pupil)
        quiet = self.roster.quiet(members, beat)
        if not quiet or 2 * len(quiet) > len(members):  # Then we are more likely to be the trouble.
            return
        holders = Counter(part for worker in members - quiet for part in self.roster.live[worker].holding.digests)
        needed = Counter(self.charter.facts.parts())
        if any(decision.verdict.step > self.state.step for decision in self.ledger.decisions.values()):
            # An update has yet to be checked, and only a second holder could show that it went wrong.
            needed.update({part for worker in quiet for part in self.roster.live[worker].holding.digests})
        if holders >= needed and self.placement.usable(members - quiet):
            self.roster.set_aside(quiet)
            long_ago = self.roster.now - self.charter.deadline
            for worker in quiet:
                self.leave_out(worker, self.saving.worth_waiting_for(self.roster.live[worker].writing, long_ago))
            if not self.team.halted:
                self.halt()

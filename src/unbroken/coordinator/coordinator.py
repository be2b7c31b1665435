"""`Coordinator` routes the inputs (time, workers' reports, the store's answers) to the state machines.

It returns their effects for the server to carry out. It does no I/O itself, so the simulation runs this very code.
"""

import math
from collections import deque
from collections.abc import Iterable
from functools import cache
from itertools import chain

from msgspec.structs import replace

from unbroken import events
from unbroken.checkpoint.ledger.state import LedgerState
from unbroken.checkpoint.manifest import Manifest, describe_beyond_the_end
from unbroken.checkpoint.records.results import RecordedResults
from unbroken.checkpoint.store.base import NoRoom
from unbroken.comm import messages as m
from unbroken.comm.timings import Stopwatch, silence_limit, timeout_scale
from unbroken.coordinator.admission import Admission
from unbroken.coordinator.backfill import Backfill
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.commit import CommitProtocol
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.disputes import Referee
from unbroken.coordinator.effects import (
    BorrowStore,
    CleanUp,
    Effect,
    EffectQueue,
    FindRival,
    RecordEvidence,
    Resign,
    Topic,
)
from unbroken.coordinator.ending import Ending
from unbroken.coordinator.evaluations import Evaluations
from unbroken.coordinator.liveness import Eviction, Liveness, Reason
from unbroken.coordinator.mandate import Mandate
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.open_checks import OpenCheckTracker
from unbroken.coordinator.phases import Phase
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.coordinator.round import Round
from unbroken.coordinator.side import Side
from unbroken.coordinator.sightings import INCARNATIONS_PER_TERM
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.stopping import Stop
from unbroken.coordinator.votes import VoteCounter
from unbroken.coordinator.watchers import Watchers
from unbroken.errors import JobFailed, UnbrokenError

_MAX_CHECK_SECONDS = 0.05
"""A cap on `_CHECK_INTERVAL`, because a call timeout can be far shorter than the deadline."""
# The durations below are multiples of --deadline.
_CHECK_INTERVAL = 0.01
"""Between two checks of the timeouts."""
_PLAN_INTERVAL = 0.15
"""Between two plans, per unit of timeout scale above 1. Otherwise each newcomer of a rack would cause its own plan."""
_LATE_TICK = 0.06
"""A longer gap between two ticks means that the coordinator itself was delayed."""
_MAX_BUSY = 0.3
"""At most this much of one computation counts as elapsed time. With more, unread reports would appear late."""
_WITHHELD_POLL_INTERVAL = 0.2
_PAUSED_POLL_INTERVAL = 4
"""How often a paused coordinator asks the store whether a rival has finished the run and exited."""

_TRIERS = 3
"""Workers that are asked at a time whether they can write."""
_TIMEOUT_GROWTH = 1.5
"""The factor by which a call timeout must grow to be worth another warning."""
_MINORITY = (
    "The coordinator reaches neither etcd nor these workers: {}. It goes on without them. "
    "It may be cut off itself, so it reports their evictions once etcd is back."
)


class Coordinator:
    """Call `tick`, then any input methods, then `effects`."""

    def __init__(self, config: CoordinatorConfig) -> None:
        self.config = config
        self.out = out = EffectQueue(config.deadline, lambda: self.membership.now)
        self.membership: Membership = Membership(config.deadline, self._emit_eviction)
        self.membership.sightings.first_incarnation = m.term_of(config.generation) * INCARNATIONS_PER_TERM
        self.mandate = Mandate(config.deadline, config.vacancy, self.membership)
        self.membership.evictions.may_report = self.mandate.may_report
        self.watchers = Watchers(config.agent or config.process.host, config.deadline, self.membership, self.mandate)
        self.round = Round(self.membership, out, config.generation)
        self.log = StepLog(config.profile.order)
        self.rendezvous = Rendezvous(config, self.membership)
        self.side = Side(config, self.membership, self.rendezvous)
        self.rank = self.side.rank(is_paused=False, waits_for_store=False)
        self.catch_up = CatchUpTracker(config.profile)
        self.balancer = Balancer(config, self.membership)
        self.recovery = Recovery(config, self.membership, self.balancer, self.log, out)
        self.admission = Admission(config.profile, self.membership, self.balancer, self.catch_up, out, self.recovery)
        self.checkpointing = Checkpointing(config, self.membership, out)
        self.open_checks = OpenCheckTracker(config.deadline, self.membership, out)
        self.ending = Ending(config.stop_timeout, out, self.membership, self.checkpointing, self.open_checks)
        self.evaluations = Evaluations(config.profile, self.log)
        parts = self.round, self.log, self.membership
        self.stop = Stop(
            config.stop_timeout, config, out, *parts, self.balancer, self.recovery, self.checkpointing, self.evaluations
        )
        self.referee = Referee(config.profile, out, *parts, self.recovery, self.checkpointing, self.ending)
        self.backfill = Backfill(config.deadline, out, *parts)
        self.commit = CommitProtocol(
            config=config,
            out=out,
            round=self.round,
            log=self.log,
            membership=self.membership,
            rendezvous=self.rendezvous,
            admission=self.admission,
            catch_up=self.catch_up,
            backfill=self.backfill,
            balancer=self.balancer,
            recovery=self.recovery,
            checkpointing=self.checkpointing,
            open_checks=self.open_checks,
            evaluations=self.evaluations,
            counter=VoteCounter(config.profile, out, *parts, self.balancer, self.recovery, self.referee),
            referee=self.referee,
            stop=self.stop,
            ending=self.ending,
        )
        self._turns = self._evictions_written = 0
        self._evictions_logged: deque[events.Evicted] = deque()
        """Those that the history is yet to get."""
        self._marked: events.Failed | None = None
        """A failed spot check that a host has marked in the store."""
        self._clock, self._reading = Stopwatch(config.deadline), math.inf
        self._checked_at = self._plan_at = self._warned_timeout = 0.0
        self._left_computing: set[str] = set()
        self._inherited_from = m.SequenceNumber(0, 0)
        """The latest command of an earlier coordinator that a worker has reported. Its layout is the one inherited."""

    @property
    def command(self) -> m.Command:
        return self.round.command

    @property
    def ended(self) -> events.Finished | events.Failed | None:
        return self.out.ended

    @property
    def _idle(self) -> bool:
        return isinstance(self.command, m.Work) and not self.command.compute

    @property
    def may_hand_over(self) -> bool:
        """Whether a failover would now cost least: all workers compute, and nothing else is under way."""
        membership, round_ = self.membership, self.round
        is_computing = round_.phase is Phase.COMPUTING and round_.unanswered == round_.members and not round_.unapplied
        has_faults = membership.suspected or membership.awaited or membership.evictions.withheld
        is_busy = self.checkpointing.checkpoint or self.catch_up.learners or self.stop.is_asked or self.stop.closing
        return is_computing and not (has_faults or is_busy or self.ended)

    def owes_checkpoint(self) -> bool:
        """Whether the coordinator of a run that stops must stay until a checkpoint is committed."""
        if self.ending.finding:
            return False
        done = self.stop.is_over() or (self.log.progress <= self.log.saved and (self._idle or not self.round.members))
        return self.stop.is_final and bool(self.checkpointing.checkpoint or self.stop.awaits_store or not done)

    def effects(self) -> list[Effect]:
        if not (self.ended or self.ending.finding) and (seq := self.checkpointing.clean_up_if_due()):
            horizon = self.open_checks.horizon(max(self.log.progress, self.commit.state.step) + 1)
            self.out.request(CleanUp(seq, horizon, self.open_checks.current(), frozenset(self.open_checks.given_up)))
        return self.out.collect()

    # Time.

    def tick(self, reading: float, wall: float, busy: float = 0.0) -> None:
        """Call this at least twenty times per --deadline, with a monotonic clock's `reading` and the Unix time.

        `busy` is the seconds since the last tick that the coordinator spent computing, as opposed to frozen.
        """
        self.check_timeouts(unread=self.advance_clock(reading, wall, busy))

    def advance_clock(self, reading: float, wall: float, busy: float) -> float:
        """The first half of `tick`. Returns the seconds of the advance in which the coordinator was frozen."""
        membership, before, deadline = self.membership, self.membership.now, self.config.deadline
        passed, self._reading = reading - self._reading, reading
        paused, busy = passed - busy, min(busy, _MAX_BUSY * deadline)
        now = membership.now = self._clock.advance(reading, busy)
        membership.skipped += max(passed - (now - before), 0.0)
        membership.attention.note_presence(membership.elapsed)
        membership.was_paused(paused)
        self.mandate.was_paused(paused)
        self.out.wall = wall
        frozen = max(now - before - busy, 0) if now - before > _LATE_TICK * deadline else 0.0
        self.rendezvous.was_frozen(frozen)
        # Reports wait unread while the coordinator plans, which adds to the usual gap between two of them.
        if now - before > min(_LATE_TICK * deadline, membership.min_patience() / 3):
            membership.resumed_at = now
        return frozen

    def check_timeouts(self, unread: float) -> None:
        """The second half of `tick`. `unread` seconds of any worker's silence are the coordinator's own fault."""
        membership, now, deadline = self.membership, self.membership.now, self.config.deadline
        interval = min(_CHECK_INTERVAL * deadline, _MAX_CHECK_SECONDS) * min(timeout_scale(membership.world_size), 2)
        if self.ended or now - self._checked_at < interval:
            return
        self._checked_at = now
        self._lets_workers_compute()
        self._detect_failures(unread)
        self.check_stop()
        if isinstance(self.command, m.Work) and self.command.compute and now >= self._plan_at:
            self._plan_ahead()
        self.commit.feed_learners()
        if membership.evictions.withheld:  # Those workers may have finished the run under a rival, and exited.
            self.recovery.restore.poll(now, _WITHHELD_POLL_INTERVAL * deadline)
        elif self.commit.paused:
            self.recovery.restore.poll(now, _PAUSED_POLL_INTERVAL * deadline)
        self._find_writers()
        self._leave_out_the_stalling()
        self._test_links()
        if seq := self.checkpointing.try_if_due():
            self.out.send({worker for _ in range(_TRIERS) if (worker := self._next_on_another_host())}, m.TryStore(seq))
        self.commit.advance()
        waits_for_store = self.recovery.restore.lacks_store or self.recovery.evidence.lacks_store
        self.rank = self.side.rank(self.commit.paused is not None, waits_for_store)

    def check_stop(self) -> None:
        """The part of `check_timeouts` that judges no worker, and that --stop-timeout leaves no time to put off."""
        if not self.ended:
            self.commit.hurry_stop()
            self.ending.fail_if_overdue()

    def _find_writers(self) -> None:
        """Changes the layout if a checkpoint waits for a stage in which no worker can write."""
        checkpointing, command = self.checkpointing, self.command
        if isinstance(command, m.Work) and not self.stop.ends_training():
            checkpointing.reinforce(chain(self.round.members, self.catch_up.learners))
        unable = checkpointing.check_progress(self.balancer.layout, self._idle)
        if self.recovery.blame.has_unwritten and not self.recovery.can_do_without_writers(checkpointing.unable):
            self.recovery.blame.readmit_writers()  # The store is away for the others too.
        blocking = checkpointing.blocking() if isinstance(command, m.Work) else set()
        if blocking and self.recovery.lay_out_without(blocking, checkpointing.unable, command.seq.generation):
            checkpointing.replace_writers()
            self.commit.quiesce()
        elif unable and (newcomers := self.membership.outsiders(self.round.members) - unable):
            # The last checkpoint lacks a writer, and no step will come at which these newcomers could join.
            self.round.members |= newcomers
            self.commit.quiesce()

    def _leave_out_the_stalling(self) -> None:
        if not (stalling := self.recovery.stalls.review()):
            return
        left_out = stalling & self.recovery.avoided(self.round.members | stalling)
        remedy = "It gets no work until that ends" if left_out else "The run cannot do without it, and is slower"
        self.out.warn("stalls", f"Worker {min(stalling)} keeps stalling. {remedy}. Check its host's load and network.")
        if left_out & self.round.members and isinstance(self.command, m.Work) and self.command.compute:
            self.commit.quiesce()

    def _test_links(self) -> None:
        links, known = self.balancer.thin_links, set(self.balancer.thin_links.thin)
        has_news, thin = self.balancer.judge_links(), links.workers()
        self.catch_up.last_resorts = thin.keys()
        found = {worker: link for worker, link in thin.items() if link.name not in known} if has_news else {}
        for link, worker in {link: worker for worker, link in found.items()}.items():
            self.out.emit(events.Warned(self.out.wall, _describe_thin_link(self.membership.live[worker].peer, link)))
        if self.round.phase is Phase.LOADING and not self.round.members.isdisjoint(found):
            self.commit.quiesce()  # All are waiting for a transfer over that link.
        elif not self.round.is_quiesce:
            for worker, test in links.start_tests().items():
                self.out.send([worker], test)

    def _detect_failures(self, unread: float) -> None:
        membership = self.membership
        self.mandate.review(self.rendezvous.last_return)
        self.commit.evict(membership.stalled(unread))
        if membership.has_complaints:
            self._evict_cut_off()
        self.commit.evict(membership.keeping_others_out(is_paused=self.commit.paused is not None))
        self.commit.evict_awaited()
        membership.review_charges(unread)
        self.watchers.review()
        if self.mandate.should_ask_the_store():
            self.out.request(FindRival(membership.now))
        if overdue := self.mandate.take_overdue():
            self.out.emit(events.Warned(self.out.wall, _MINORITY.format(", ".join(overdue))))
        for learner in membership.unresponsive(self.catch_up.being_fed()):
            self.catch_up.drop(learner)
        unresponsive = membership.unresponsive(self.round.members)
        self.log.held_up |= bool(unresponsive or unread)
        if unresponsive and self.recovery.can_do_without(unresponsive, self.round, self.commit.state.step):
            self.commit.suspect(unresponsive)
        elif lost := membership.lost_with_relays(unresponsive):
            self.commit.suspect(lost)

    def _evict_cut_off(self) -> None:
        membership, linked = self.membership, not self.round.is_quiesce
        layout = self.round.assigned or self.balancer.layout
        groups = layout.dp_groups if layout else ()
        if linked:
            placed = [w for w in (*self.round.members, *self.catch_up.learners) if self.round.has_reached(w, 1)]
        else:  # The workers still watch their peers of the last layout, even if that never stood.
            placed = [worker for group in groups for worker in group if worker in self.round.members]
        cuts = cache(lambda: self.recovery.blame.cuts(membership.cuts))

        @cache
        def rank(worker: str) -> list[int]:
            """Either end of a cut may be at fault. It is likelier one with a thin link, other cuts or a silence."""
            replicas = next((len(group) for group in groups if worker in group), len(placed))
            is_thin = self.balancer.thin_links.has_failed_a_test(worker)
            return [is_thin, *cuts()(worker), membership.was_lately_silent(worker), replicas]

        if cut_off := membership.cut_off(placed, rank, linked, groups):
            self.recovery.note_cuts(membership.cuts, self.command.seq.generation)
        self.commit.evict(cut_off)

    def _plan_ahead(self) -> None:
        membership, step = self.membership, self.commit.state.step
        if membership.is_large_run and (membership.awaited or membership.eviction_is_near()):
            return  # Even a short plan would delay the eviction, which outdates that plan.
        interval = _PLAN_INTERVAL * self.config.deadline * (timeout_scale(membership.world_size) - 1)
        self.admission.plan_ahead(self.round.members, step, self.command.seq.generation)
        if self.balancer.planning.pending:
            return
        self._plan_at = membership.now + interval
        if self.balancer.should_restart_step(step, membership.now - self.commit.step_started_at):
            self.recovery.forbid_repair()
            self.commit.quiesce()

    # Workers and hosts.

    def hear(self, report: m.Report) -> None:
        self.backfill.hear(report)
        if not (self._is_routine(report) and self.membership.hear_calm(report)):
            self._hear_in_full(report)
            return
        if report.writing and (report.writing.asks or report.writing.trouble or self.checkpointing.checkpoint):
            self._hear_writing(report.peer.id, report.writing)
        self.round.take_answer(report, self.commit.state.step)
        if (self.round.has_news or self.checkpointing.checkpoint) and not self._is_waiting:
            self.commit.advance()

    @property
    def _is_waiting(self) -> bool:
        """A quiesce that all have answered waits for time or for the store, which is left to `tick`.

        Advancing scans all workers, and one core cannot do that for each heartbeat of a thousand.
        """
        return self.round.is_quiesce and not self.round.unanswered

    def _is_routine(self, report: m.Report) -> bool:
        """Whether a member reports only its progress with the command, as nearly all do. They take a short cut."""
        command, slow = self.round.command, report.slow_call
        return (
            report.seq == command.seq
            and report.peer.id in self.round.members
            and not (isinstance(report.answer, m.Inventory) and report.peer.id in self.round.unanswered)
            and not (report.problem or report.finding or report.emergency or self.out.ended)
            and not (slow and slow.timeout > _TIMEOUT_GROWTH * self._warned_timeout)
        )

    def _hear_in_full(self, report: m.Report) -> None:
        worker, membership = report.peer.id, self.membership
        was_live, was_suspected = worker in membership.live, worker in membership.suspected
        heard_before = membership.last_heard(worker)
        was_lost_earlier = worker in membership.sightings.gone and membership.liveness.of(worker) is Liveness.UNKNOWN
        if self._resign_for_rival(report.seq.generation):
            return
        self.side.hear_of(report.seq.generation)
        if self.mandate.is_starved(report) and not (self.ended or self.stop.closing or self.ending.finding):
            self.out.request(Resign(m.term_of(self.config.generation)))
        if not (left_behind := self._is_left_behind(report.seq.generation)):
            self.commit.halt_for(report.finding)
        if self.ended or left_behind:
            self.out.send([worker], m.Shutdown())
        elif membership.hear(report, needed=self.commit.paused is not None):
            self.stop.hear(report)
            if was_live:
                self.recovery.stalls.hear(worker, heard_before)
            else:
                self.rendezvous.arrived(report, was_lost_earlier)
            if was_suspected and worker not in membership.suspected and self.round.is_quiesce:
                # The others have not moved on yet, so the worker keeps its place and its finished passes.
                self.round.add({worker}.intersection(self.balancer.layout.workers if self.balancer.layout else ()))
            waiting = was_live and self._is_waiting
            self._route(worker, report)
            if not waiting:
                self.commit.advance()
        elif not was_live:
            self.stop.hear(report)
            may_go = report.leaving and not self.stop.needs(worker)
            self.out.send([worker], m.Shutdown() if may_go else m.Probe(membership.to_probe(worker)))

    def closed(self, workers: Iterable[str]) -> None:
        """These workers' connections have closed."""
        if not self.ended:
            self.commit.evict({worker: Eviction(Reason.CLOSED) for worker in workers if worker in self.membership.live})
        self.commit.advance()

    def disconnect(self, disconnect: m.Disconnect) -> None:
        """A worker is switching connections. This reveals a rival coordinator even while etcd is unreachable."""
        self._resign_for_rival(disconnect.generation)

    def expect(self, workers: int) -> None:
        """The hosts have started this many workers."""
        self.rendezvous.expect(workers)

    def hear_host(self, heartbeat: m.HostHeartbeat) -> None:
        """Takes what a host's heartbeat says about the workers."""
        self.mandate.hear_host(heartbeat.host, heartbeat.pulse)
        self.watchers.hear(heartbeat)
        self.recovery.stalls.hear_host(heartbeat)
        self.membership.hear_host(heartbeat.pulse)
        if heartbeat.has_finished:  # A host that missed the end has elected this coordinator.
            self.rendezvous.found_finished()
        if heartbeat.sightings and not self.ended:
            # A host that has not heard this coordinator yet made its copy at some time after the election.
            stamp = heartbeat.stamp
            is_new_here = not stamp or stamp.generation != self.config.generation
            self._merge(heartbeat.sightings, stamp.time if stamp and not is_new_here else 0)
            is_whole = bool(heartbeat.watcher_address) and not heartbeat.has_excerpt
            self.rendezvous.heard_sightings(heartbeat, is_inherited=is_new_here and is_whole)
        if self.membership.recalled:
            self.commit.advance()

    def _merge(self, sightings: m.Sightings, made_at: float) -> None:
        membership = self.membership
        news = membership.merge(sightings, min(made_at, membership.elapsed))
        for event in news:
            self._evictions_logged.append(event)
            self.out.emit(replace(event, is_copy=True))
        # A worker that this coordinator hears has been back since, and begins a new incarnation with its next report.
        condemned = (membership.live.keys() & membership.sightings.gone.keys()) - membership.leaving
        silent = set(filter(membership.is_long_unseen, condemned))
        membership.evictions.announced |= silent
        self.commit.evict({worker: Eviction(Reason.SILENT) for worker in sorted(silent)})
        if news and isinstance(self.command, m.Work):
            self.balancer.follow_eviction()

    def hear_checks(self, host: str, checks: m.HostChecks, workers: int) -> None:
        """Takes the state of a host's spot checks, from its heartbeat."""
        self.open_checks.hear(host, checks, workers)
        self.commit.halt_for(checks.finding)
        if checks.finding == self.ending.finding:
            self._marked = checks.marked or self._marked

    def incident(self, incident: m.Incident) -> None:
        current = self.commit.state.step if self.commit.laid_out else self.log.progress
        if message := self.recovery.incident(incident, current):
            self.commit.fail_after_saving(JobFailed(message))

    def hear_setbacks(self, host: str, setbacks: tuple[m.Setback, ...]) -> None:
        if not (message := self.recovery.loops.hear(host, setbacks)):
            return
        if any(setback.kind == "coordinator" for setback in setbacks):
            self.fail(JobFailed(message))  # This coordinator would probably crash too, before it had saved anything.
        else:
            self.commit.fail_after_saving(JobFailed(message))

    def _emit_eviction(self, worker: str, reason: str) -> None:
        table, now = self.membership.sightings, self.membership.elapsed
        if worker not in table.present:  # It was leaving, or is evicted again before its next report.
            table.admit(worker, now)
        event = table.evict(worker, reason, now, self.out.wall, self.command.seq.generation)
        self._evictions_logged.append(event)
        self.out.emit(event)

    def _resign_for_rival(self, generation: int) -> bool:
        if superseded := m.coordinator_of(generation) > m.coordinator_of(self.config.generation):
            self.out.request(Resign(m.term_of(generation)))
        return superseded

    def _is_left_behind(self, generation: int) -> bool:
        """Whether state and news of `generation` are from before the run went back. A host ends such workers."""
        return generation != 0 and m.timeline_of(generation) < m.timeline_of(self.config.generation)

    def _route(self, worker: str, report: m.Report) -> None:
        """Passes each part of a live worker's report to the state machine that it concerns."""
        command, members = self.command, self.round.members
        if report.writing:
            self._hear_writing(worker, report.writing)
        if (slow := report.slow_call) and slow.timeout > _TIMEOUT_GROWTH * self._warned_timeout:
            self._warned_timeout = slow.timeout
            self.out.emit(events.Warned(self.out.wall, _describe_slow_call(worker, slow)))
        if worker not in members and self.round.accepts_newcomers:
            self.round.add([worker])
        if worker in members:
            self._hear_member(worker, report)
        elif report.leaving and isinstance(command, m.Work):
            self.commit.dismiss({worker} - self.membership.suspected)  # A suspect would not hear that, and is evicted.
        elif worker in self.catch_up.learners and (learn := self.catch_up.hear(report)):
            self.out.send([worker], learn)

    def _hear_writing(self, worker: str, writing: m.Writing) -> None:
        command = self.round.command
        cannot_write = isinstance(command, m.Work) and worker in command.cannot_write and worker in self.round.members
        self.checkpointing.hear(worker, writing, cannot_write)

    def _hear_member(self, worker: str, report: m.Report) -> None:
        is_computing = report.answer is None and 0 < report.seq.generation < self.config.generation
        if is_computing and self.round.generation == self.config.generation + 1 and self._lets_workers_compute():
            self._left_computing.add(worker)
        elif report.seq != self.round.command.seq:
            self.membership.lags(worker)
            self.out.send([worker], self.command)
        repeated = self.round.is_quiesce and worker not in self.round.unanswered
        if (problem := report.problem) and self.round.has_reached(worker, 0) and not repeated:
            if problem.kind == "corrupt":
                self.referee.found_corrupt(worker, problem)
            else:
                self.recovery.problem(report.peer, problem, self.commit.state.step, self.round)
            if not self.round.is_quiesce:
                self.commit.quiesce()
        if self.round.take_answer(report, self.commit.state.step) and isinstance(report.answer, m.Inventory):
            self._take_inventory(report, report.answer)

    def _lets_workers_compute(self) -> bool:
        """Once it no longer does, it sends the first quiesce to those that it has left computing."""
        lets = self.round.is_quiesce and self.rendezvous.lets_workers_compute()
        if self._left_computing and not lets:
            self.out.send(self._left_computing & self.round.unanswered, self.command)
            self._left_computing = set()
        return lets

    def _take_inventory(self, report: m.Report, inventory: m.Inventory) -> None:
        """A new coordinator has no log of its own to read. It learns the run's past from the answers to `Quiesce`."""
        membership, generation = self.membership, self.config.generation
        self.log.learn(inventory)
        self.learn_keep_every(inventory.history.keep_every)
        membership.have_left(inventory.departed)
        self.recovery.corrupt.discard(report.peer.id)
        self.open_checks.add(inventory.open_checks)
        if inventory.speed:
            self.balancer.first_speeds.inherited[report.peer.id] = inventory.speed / 100
        for record in inventory.blame if not self.commit.laid_out else ():
            self.recovery.blame.inherit(record, self.out.wall)
        # A worker that was away knows only an old layout, and may well be the first to report.
        newer = not self.commit.laid_out and self._inherited_from < inventory.as_of < m.SequenceNumber(generation, 0)
        if (layout := inventory.layout) and (newer or self.balancer.layout is None):
            self._inherited_from = inventory.as_of
            self.balancer.inherit(layout, inventory.decision)
            membership.world_size = max(membership.world_size, m.size_of(layout))
            self.rendezvous.inherit_layout(layout, inventory.absent, self.command.seq.generation == generation + 1)
            for worker in (*layout.workers, *inventory.absent):
                if membership.liveness.of(worker) in (Liveness.AWAITED, Liveness.GIVEN_UP):
                    membership.sightings.date(worker, inventory.absent.get(worker) or inventory.as_of.generation)
        if not self.checkpointing.is_current(report.writing):
            self.checkpointing.lose(report.peer.id)

    # The store.

    def recorded(self, step: int, evictions: int = 0) -> None:
        """The history has this coordinator's events up to that step, and so many of its evictions."""
        self.log.recorded(step)
        self.side.note_store(works=True)
        written = {self._evictions_logged.popleft() for _ in range(evictions - self._evictions_written)}
        table, self._evictions_written = self.membership.sightings, max(evictions, self._evictions_written)
        table.unwritten = [event for event in table.unwritten if event not in written]

    def must_reproduce(self, recorded: RecordedResults, saved: int) -> None:
        """`recorded` was read after the checkpoint of step `saved` was found."""
        self.log.earlier, profile = recorded, self.config.profile
        if saved == profile.steps:
            self.evaluations.final_is_owed = bool(profile.held_out) and saved not in recorded.evaluations
        self.recovery.evidence.recall(recorded.claims, saved)

    def read_ledger(self, state: LedgerState) -> None:
        """Comes before any other answer of the store."""
        self.recovery.evidence.read(state)
        self.learn_keep_every(m.KeepEvery(state.keep_every_version, state.keep_every))
        for timeline in state.timelines[-1:]:
            if timeline.barred and timeline.start.from_step == state.newest_step:
                self.out.emit(events.Warned(self.out.wall, timeline.describe()))

    def learn_keep_every(self, keep_every: m.KeepEvery) -> None:
        if keep_every > self.log.keep_every:
            self.log.keep_every, self.checkpointing.keep_every = keep_every, keep_every.steps

    def evidence_recorded(self, request: RecordEvidence) -> None:
        self.recovery.evidence.recorded(request)
        self.commit.advance()

    def found(self, checkpoint: Manifest | UnbrokenError | None) -> None:
        restore, steps = self.recovery.restore, self.config.profile.steps
        restore.has_answered = True
        if isinstance(checkpoint, Manifest) and checkpoint.step > steps:  # This host slept while `steps` was raised.
            refusal = describe_beyond_the_end(checkpoint.step, steps)
            self.out.request(Resign(m.term_of(self.config.generation), refusal=refusal))
        elif not isinstance(checkpoint, UnbrokenError):
            if checkpoint:
                self.stop.found(checkpoint)
            restore.take_answer(checkpoint)
            if checkpoint and checkpoint.step == steps and not self.evaluations.final_is_owed:
                self.commit.finish(checkpoint)
            self.commit.advance()
        elif restore.needed:
            self.fail(checkpoint)
        restore.drop_answer()

    def found_rival(self, request: FindRival, generation: int) -> None:
        if m.coordinator_of(generation) <= m.coordinator_of(self.config.generation):
            self.mandate.hear_of_no_rival(request.asked_at)
        else:
            self.mandate.hear_of_a_rival(request.asked_at)

    def found_doubt(self, failure: events.Failed) -> None:
        """The store has the mark of a failed spot check, which this coordinator, another, or a host has put there."""
        self.ending.end(events.Failed(self.out.wall, failure.message, failure.status, failure.in_doubt))

    def cleaned_up(self, seq: m.SequenceNumber, error: UnbrokenError | None) -> None:
        self.checkpointing.cleaned_up(seq, error)

    def checkpoint_committed(self, manifest: Manifest, newest: int) -> None:
        """`newest` is the step of the store's newest checkpoint, which a rival may have written."""
        self.checkpointing.committed(counts=newest >= manifest.step)
        self.recovery.blame.readmit_writers(but=self.checkpointing.unable)
        if newest == manifest.step >= self.log.saved:
            self.out.emit(events.Saved(self.out.wall, newest, manifest.path))
            self.out.resolved("store fails", "store silent", "store slow")
            if newest == self.config.profile.steps and not self.evaluations.final_is_owed:
                self.commit.finish(manifest)
        self.log.saved = max(self.log.saved, newest)
        self.commit.advance()

    def store_failed(self, error: UnbrokenError, topic: Topic = "store fails") -> None:
        """The coordinator's own request failed. If that alone holds the run up, another host should take over."""
        self.side.note_store(works=isinstance(error, NoRoom))  # A store is full for every side.
        if self.ending.finding and self._marked:
            self.found_doubt(self._marked)
        elif finding := self.ending.finding:
            self.out.warn("finding", events.describe_unmarked(finding.message, str(error)))
        if self.ending.finding:
            return
        self.out.warn(topic, f"Checkpoints and restores are delayed. {error}")
        others = self._on_other_hosts()
        delays_checkpoint = self.checkpointing.store_failed(others)
        # No worker writes before a restore, so only a successor can find out whether other hosts reach the store.
        now, recovery = self.membership.now, self.recovery
        held_up_for = max(recovery.restore.store_failed(now), recovery.evidence.store_failed(now))
        if recovery.evidence.holds_up_training:
            self.out.warn("evidence", "Training waits for the store, which records the hosts that got wrong results.")
        if delays_checkpoint or (held_up_for > self.config.deadline and others):
            self._resign_as_unfit()

    def store_silent(self, error: UnbrokenError, silence: float) -> None:
        """The coordinator's requests have hung for `silence` seconds. It resigns if another host wrote meanwhile."""
        writings = [report.writing for report in self._on_other_hosts().values() if report.writing]
        if silence < silence_limit(min((one.latency for one in writings if one.latency), default=0.0)):
            return  # The store is as slow for them.
        self.store_failed(error, "store silent")
        if self.checkpointing.workers_that_wrote(silence) & self._on_other_hosts().keys():
            self._resign_as_unfit()

    def went_back(self) -> None:
        """The store shows that a later timeline has begun."""
        self.out.request(Resign(m.first_term(m.timeline_of(self.config.generation) + 1)))

    def fail(self, error: UnbrokenError) -> None:
        self.ending.fail(error)

    def _resign_as_unfit(self) -> None:
        if not self.stop.closing:
            self.out.request(Resign(m.term_of(self.config.generation), unfit=True))
        if lender := self._next_on_another_host():
            self.out.request(BorrowStore(lender))

    def _on_other_hosts(self) -> dict[str, m.Report]:
        """The live workers of other agents. Two containers can have one host name, and not the same mounts."""
        name, agent, live = self.config.process.host, self.config.agent, self.membership.live
        return {w: r for w, r in live.items() if r.peer.host != name or (agent and m.host_of(w) != agent)}

    def lenders(self) -> list[str]:
        """The workers of other hosts that report no trouble with the store."""
        return sorted(self._on_other_hosts().keys() - self.checkpointing.unable - self.membership.suspected)

    def _next_on_another_host(self) -> str | None:
        """The `lenders` take turns."""
        workers = self.lenders()
        self._turns += 1
        return workers[self._turns % len(workers)] if workers else None


def _describe_thin_link(peer: m.Peer, link: m.ThinLink) -> str:
    return (
        f"The link of host {peer.host} is far slower than the others'. "
        f"Beside the run's own traffic, a test got {8e-6 * link.rate:,.2f} Mbit/s. "
        "If the run is faster without that host, it gets no work until its link is well again. Check its network."
    )


def _describe_slow_call(worker: str, slow: m.SlowCall) -> str:
    return (
        f"On worker {worker}, {slow.name} takes {slow.seconds:.1f} s, so its call timeout is raised above --deadline, "
        f"to {slow.timeout:.1f} s. A hang in a slow call is noticed that late. Set --call-timeout to choose the limit."
    )

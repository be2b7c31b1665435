"""How the run continues after a fault: from which state, on which workers, and whether it can continue at all.

In order of cost, a fault is handled by repairing the interrupted step (repair.py), by computing it again in a new
layout, or by restoring a checkpoint (restore.py).
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from functools import cache, cached_property, partial
from itertools import chain, islice, product
from typing import NamedTuple

from msgspec.structs import replace

from unbroken import events
from unbroken.checkpoint.records.results import Diverged
from unbroken.comm import messages as m
from unbroken.comm.parties import count_parties, majority, party_among
from unbroken.coordinator import non_finite
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.balancer.planning import StillPlanning
from unbroken.coordinator.blame import Blame, attempts, by_scope, within
from unbroken.coordinator.catch_up import up_to_date
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.divergence import DivergenceSearch
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.evidence import Evidence, beside
from unbroken.coordinator.failure_counter import FailureCounter
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.loops import LoopDetector
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.repair import RepairPlan, plan_repair
from unbroken.coordinator.restore import Restore
from unbroken.coordinator.round import Round
from unbroken.coordinator.second_opinions import SecondOpinions, Wanted, first_owners, new_opinions, rerouted, swapped
from unbroken.coordinator.stalls import Stalls
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.ties import Culprits, Results, Risk, Ties, summarise
from unbroken.coordinator.witnesses import add_witnesses, checks_all, has_stage_on_one_machine
from unbroken.errors import JobFailed
from unbroken.numerics.digests import Digests
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout

_PAUSE_SECONDS = 1.0
"""The wait before the third and later attempts at a step that raises, so that a short outage of all hosts can end."""
_NOTED_CUTS = 16
"""A partition cuts thousands of links, which would crowd all other faults out of the record."""
_LOST_ATTEMPTS = 10
"""After so many attempts at a step have lost messages of a worker that is left out, its state is no longer fetched."""
_GARBLED_ATTEMPTS = 8
"""So many attempts at a step may go into finding out which end of a link garbles tensors."""
_HASTY_ATTEMPTS = 3
"""After so many of them, each waits up to a deadline for absent workers, which the only sound pipeline may need."""
_SWAPS = 8
"""At most so many workers change places to get a witness. If there are more, the job is more likely at fault."""
_TRUST_ONE_HOST = " To trust one host alone, resume with --from-save."
_ADD_A_MACHINE = "Add a host on another machine, or mend the faulty one and restart its host."
_DIVERGED = "a recomputed step that matched the history only without it"
_SYMPTOMS = {"hung": "a timeout in ", "crashed": "a crash in "}


class Agreement(NamedTuple):
    state: m.StateHashes | None
    """The latest step of which every layer state is held by some worker."""
    dissenters: tuple[str, ...]
    """Workers whose copy of some layer state is not the majority's. Without a majority, that is all of its holders."""


def agree(names: Sequence[str], reported: Mapping[str, m.StateHashes], known: m.StateHashes | None = None) -> Agreement:
    """Compares the workers' hashes of the layer states in `names`. `known` hashes outvote any number of workers."""
    claims: dict[tuple[int, str], dict[str, Digests]] = defaultdict(dict)
    for worker, hashes in reported.items():
        for name, digests in hashes.digests.items():
            claims[hashes.step, name][worker] = digests
    agreed: dict[int, dict[str, Digests]] = defaultdict(dict)
    dissenters: set[str] = set()
    for (step, name), votes in claims.items():
        right = majority(votes)
        if known is not None and known.step == step:
            right = known.digests.get(name, right)
        dissenters.update(worker for worker, digests in votes.items() if digests != right)
        if right is not None and right in votes.values():
            agreed[step][name] = right
    latest = max((step for step, found in agreed.items() if found.keys() == set(names)), default=None)
    return Agreement(None if latest is None else m.StateHashes(latest, agreed[latest]), tuple(sorted(dissenters)))


def disputed(step: int, of: m.ResultKind, results: Results) -> dict[str, m.DisputedResult]:
    """The workers whose result for some layer state is not that of most of its holders, each with one such result.

    That is a tied result if there is one, so that both sides of a tie make their claims about the same layer state.
    """
    votes: dict[str, dict[str, str]] = defaultdict(dict)
    for worker, own in results.items():
        for name, value in own.items():
            votes[name][worker] = value
    right = {name: majority(own) for name, own in votes.items()}
    return {
        worker: m.DisputedResult(step, of, name, value)
        for worker, own in results.items()
        for name, value in sorted(own.items(), key=lambda item: (right[item[0]] is None, item[0]))
        if value != right[name]
    }


def _newcomers_by_stage(layout: Layout, proposal: Layout | None, present: Set[str]) -> list[list[str]]:
    """The workers that were about to join a stage of `layout` when the fault came. They can help to repair the step."""
    if proposal is None or (proposal.cuts, len(proposal.dp_groups)) != (layout.cuts, len(layout.dp_groups)):
        return []
    new = present - set(layout.workers)
    return [[worker for worker in dp_group if worker in new] for dp_group in proposal.dp_groups]


def _holders(reports: Mapping[str, m.Report], workers: Iterable[str]) -> dict[str, set[str]]:
    """By layer state, those of the `workers` that hold it."""
    found: dict[str, set[str]] = defaultdict(set)
    for worker in workers:
        for name in reports[worker].state_hashes.digests:
            found[name].add(worker)
    return found


class Recovery:
    """Remembers the faults since the last layout, and chooses the next layout in view of them."""

    def __init__(
        self, config: CoordinatorConfig, membership: Membership, balancer: Balancer, log: StepLog, out: EffectQueue
    ) -> None:
        self.restore = Restore(log, out)
        self.blame = Blame(config.deadline, lambda: membership.now)
        self.stalls = Stalls(config.deadline, membership)
        self.evidence = Evidence(self.blame, log, out)
        self.failures = FailureCounter(config.deadline, self.blame, self._is_replaceable)
        warn = partial(out.warn, "kills")
        self.loops = LoopDetector(self.failures.blames_job, config.deadline, config.generation, warn)
        self.not_before = 0.0
        """The earliest time for the next attempt."""
        self.corrupt: set[str] = set()
        """Workers that have yet to drop a state that is known to be wrong."""
        self.failure: m.Problem | None = None
        """Ends the run, but only once a quiesce has shown that no corrupt state was its cause."""
        self.opinions: SecondOpinions | None = None
        """About a step that is to be skipped, if no checker could confirm that."""
        self._may_repair = True
        self._position = config.profile.steps
        """The step that was last decided or laid out from, once there is one."""
        self._search, self._diverged_in = DivergenceSearch(self._suffice), 0
        self._profile, self._membership, self._balancer = config.profile, membership, balancer
        self._log, self._out, self._deadline, self._coordinator = log, out, config.deadline, config.process.host
        self._dead_slots: set[str] = set()
        """Those whose workers will not be back. Their host may say so before their connections close."""

    @property
    def _next_step(self) -> int:
        """The step that is being computed. After a restore, it is before the furthest one that the run has reached."""
        return min(self._log.progress, self._position) + 1

    def forbid_repair(self) -> None:
        """The interrupted step starts over in the next layout, and keeps none of its finished passes."""
        self._may_repair = False

    @contextmanager
    def attempt_at_a_layout(self) -> Iterator[None]:
        """`lay_out` lifts a ban on repairs. If it then has to wait for a plan, the ban must hold for its next call."""
        may_repair = self._may_repair
        try:
            yield
        except StillPlanning:
            self._may_repair = may_repair
            raise

    def can_do_without(self, unresponsive: Set[str], current: Round, agreed_step: int) -> bool:
        """Whether the other members hold every layer state, and are enough for a pipeline."""
        if 2 * len(unresponsive) > len(members := current.members):
            return False  # The trouble is more likely the coordinator's own.
        live, needed = self._membership.live, Counter(self._profile.layer_states())
        holders = Counter(name for worker in members - unresponsive for name in live[worker].state_hashes.digests)
        if isinstance(current.command, m.Assign):
            holders -= self._perhaps_freed(current.command, members - unresponsive)
        if any(decision.result.step > agreed_step for decision in self._log.decisions.values()):
            # An update has yet to be checked, and only a second party could show that it went wrong.
            shared = (own for own in _holders(live, members).values() if not own.isdisjoint(unresponsive))
            if any(count_parties(own - unresponsive, among=own) < 2 for own in shared):
                return False
        return holders >= needed and bool(self._balancer.usable(members - unresponsive))

    @cached_property
    def _costs(self) -> Costs:
        return Costs(self._profile)

    def _perhaps_freed(self, command: m.Assign, workers: Set[str]) -> Counter[str]:
        """The copies that these workers may have handed over and freed. They report that only once they have loaded."""
        sent: dict[str, set[str]] = defaultdict(set)
        for transfer in command.transfers:
            if transfer.sender in workers:
                sent[transfer.sender].add(transfer.layer_state)
        layout, freed = command.layout, Counter[str]()
        for worker, names in sent.items():
            report = self._membership.live[worker]
            if self._costs.must_free(layout, worker, names, report.peer.memory):
                needed = self._profile.layer_states(layout.layers_held_by(worker))
                freed.update(names.intersection(report.state_hashes.digests).difference(needed))
        return freed

    def problem(self, peer: m.Peer, problem: m.Problem, agreed_step: int, current: Round) -> None:
        """Takes a problem, other than corruption, that a member has reported."""
        says = f"Worker {peer.id} says: {problem.message}"
        if problem.kind == "failed" or (problem.kind == "damaged" and self._is_damaged(peer.id, problem)):
            self.failure = self.failure or problem
        elif problem.kind == "refused":
            self._refused(says, agreed_step + 1, problem.generation)
        elif problem.kind == "raised":
            step = max(problem.step, agreed_step + 1)  # A worker that is still loading knows no step.
            self._raised(m.Fault(peer.id, "raised", step, problem.generation, problem.call, problem.summary), problem)
        elif problem.kind == "group" and self.failures.group_failure(agreed_step, current.members, problem.generation):
            remedy = "so the run goes on with --exchange zeromq, which gives the same bits"
            self._out.warn("groups", f"torch.distributed keeps failing, {remedy}. {says}")
        else:
            self._out.warn("step", f"{self.restore.description or 'A step was interrupted.'} {says}")
            if not current.is_quiesce:
                self.restore.interrupted(len(current.members))
            if problem.kind == "store" and isinstance(current.command, m.Assign):
                self.blame.note(m.Fault(peer.id, "unread", current.command.step + 1, problem.generation))
            if problem.kind == "broken":  # Either end may be at fault, but a bad host is one of them every time.
                for worker in filter(None, (peer.id, problem.sender)):
                    step = max(agreed_step, self._log.saved) + 1
                    self.blame.note(m.Fault(worker, "lost", step, problem.generation, summary=problem.message))

    def _refused(self, says: str, step: int, generation: int) -> None:
        """A worker has refused a decision. It gets no blame, or a faulty coordinator could drive out its witnesses."""
        self.forbid_repair()
        if not self.blame.note(fault := m.Fault("", "refused", step + 1, generation)):
            return
        faulty = f"The machine of the coordinator, {self._coordinator}, or of a worker has computed wrongly."
        if self.failures.keeps_being_refused(fault):
            message = f"The run stops, since that happened again and again. {faulty} Resume without that machine."
            self.failure = self.failure or m.Problem("failed", f"{says}. {message}", generation)
        else:
            self._out.emit(events.Warned(self._out.wall, f"{says}. It has not applied that result. {faulty}"))

    def _is_damaged(self, reader: str, problem: m.Problem) -> bool:
        """Whether to believe the reader. Its own mount or memory may be at fault, so a second host must confirm it."""
        self.blame.note(m.Fault(reader, "unread", self._log.saved + 1, problem.generation, problem.kind))
        alike = [f for f in self.blame.faults if (f.kind, f.call, f.status) == ("unread", problem.kind, m.OPEN)]
        return not self._is_replaceable((m.HOST, m.host_of(reader))) or self.failures.blames_job(alike, 1)

    def _raised(self, error: m.Fault, problem: m.Problem) -> None:
        is_new = self.blame.note(error)
        if is_new and attempts(f for f in self.blame.faults if (f.kind, f.step) == ("raised", error.step)) > 1:
            self.not_before = self._membership.now + _PAUSE_SECONDS
        if self.failures.exhausted(error):
            self.failure = self.failure or problem
        elif is_new:
            warning = f"Worker {error.worker} raised an error in {error.call}. The work is retried. {error.summary}"
            self._out.emit(events.Warned(self._out.wall, warning))

    def corruption(
        self,
        what: str,
        generation: int,
        culprits: Mapping[str, m.DisputedResult | None],
        results: Callable[[int, m.ResultKind], Results],
    ) -> str | None:
        """Takes a corruption. Returns the error message if it is one too many.

        A culprit has its side of the dispute, or None if its state changed or could not be checked.
        """
        # Other workers may have received tensors computed from the corrupt state, so their passes cannot be kept.
        self.failure = None
        self.forbid_repair()
        # Only votes on the step after it show that an update went well. A successor may not have reported a step yet.
        step = max([self._next_step, *(claim.step for claim in culprits.values() if claim)]) + 1
        hosts = {m.host_of(worker): worker for worker in [*culprits, *self._membership.live] if worker}.values()
        first = next(filter(None, culprits.values()), None)
        computed = summarise(results(first.step, first.of)) if first else ()
        for worker, claim in (culprits or {"": None}).items():
            fault = m.Fault(worker, "wrong" if claim else "corrupt", step, generation, summary=what, claim=claim)
            if claim:
                fault = replace(fault, beside=beside(worker, hosts), results=computed if claim is first else ())
            self.blame.note(fault)
        for about in sorted({(claim.step, claim.of) for claim in culprits.values() if claim}):
            self.ties.settle(*about, cache(partial(results, *about)), agreed=False)
        if any(culprits.values()):
            self.evidence.record()
            if self._ties_excuse_the_job():
                return None
        elif self.blame.doubted(culprits) and self.ties.lack_a_party():
            return None  # A successor cannot check the state of a side whose opponent is lost. That was no attempt.
        message = self.failures.corruption(fault, self._log.progress)
        return message and message + self._way_past_a_tie()

    def diverged(self, error: Diverged, step: int, current: Round, rejected: int | None = None) -> bool:
        """Takes a result that contradicts the history, and returns whether to try again.

        The votes on `step` will show that a retry has worked. `rejected` is for `Warned`.
        """
        everyone = self._membership.live.keys() - self._membership.leaving
        available = everyone - self.blame.avoided(everyone, self._suffice)
        if not self._search.retries(step, error.difference, current.members, available, everyone):
            return False
        self._diverged_in = current.generation
        self.forbid_repair()
        self._out.emit(events.Warned(self._out.wall, f"{error.difference} It is tried again.", rejected=rejected))
        return True

    def garbled(self, ends: Set[str], generation: int, what: str) -> bool:
        """Tensors have changed between these workers. Returns whether leaving some of them out may yet help."""
        self.failure = None
        self.forbid_repair()
        for worker in sorted(ends):
            self.blame.note(m.Fault(worker, "lost", self._next_step, generation, "garbled", what))
        return attempts(self._garblings()) <= _GARBLED_ATTEMPTS and self._is_replaceable((m.SLOT, m.slot_of(min(ends))))

    def _garblings(self) -> list[m.Fault]:
        return [f for f in self.blame.faults if (f.kind, f.call, f.status) == ("lost", "garbled", m.OPEN)]

    def awaits_sound_links(self) -> bool:
        """Whether to keep the remaining attempts at a garbled step for workers that may soon be back."""
        faults, membership = self._garblings(), self._membership
        if attempts(faults) < _HASTY_ATTEMPTS or membership.now > max(f.time for f in faults) + self._deadline:
            return False
        return bool(membership.suspected or membership.expected_back())

    def _way_past_a_tie(self) -> str:
        return _TRUST_ONE_HOST if self.ties.are_between_hosts() else ""

    @property
    def ties(self) -> Ties:
        return Ties(self.blame, self._membership.live)

    def unsettled(self, step: int, of: m.ResultKind, results: Callable[[], Results]) -> Culprits:
        """Takes results on which the replicas agree. Returns the workers whose results still do not count."""
        self.ties.settle(step, of, results, agreed=True)
        return self.ties.unsettled(step, of, results)

    def discard_state(self, wrong: Sequence[str], reported: Mapping[str, m.StateHashes], agreed: m.StateHashes) -> None:
        self.corrupt.update(wrong)
        built = {worker for worker, hashes in reported.items() if hashes.step == 0 and hashes.digests}
        if not agreed.digests and not built.isdisjoint(wrong):
            self.corrupt |= built  # A newly built tied weight is copied between workers, so a majority proves nothing.

    def incident(self, incident: m.Incident, current: int) -> str | None:
        """Takes a crash or a hang in the user's code. Returns the error message if it is one too many."""
        if incident.final:
            self._dead_slots.add(incident.slot)
        return self.failures.incident(incident, self._log.progress, current)

    def note_cuts(self, cuts: Iterable[tuple[str, str]], generation: int) -> None:
        for pair in islice(cuts, _NOTED_CUTS):
            for worker, peer in (pair, pair[::-1]):
                self.blame.note(m.Fault(worker, "cut", self._log.progress + 1, generation, peer))

    def can_do_without_writers(self, unable: Set[str]) -> bool:
        """Workers that are leaving stay for one more checkpoint, if no pipeline remains without them."""
        usable, membership = self._balancer.usable, self._membership
        able = membership.outsiders(unable)
        return bool(usable(able - membership.leaving if usable(membership.outsiders(membership.leaving)) else able))

    def lay_out_without(self, blocking: Set[str], unable: Set[str], generation: int) -> bool:
        """A checkpoint waits for the `blocking` workers. Returns whether those that can write are to take over."""
        if not self.can_do_without_writers(unable):
            return False
        for worker in sorted(blocking):
            self.blame.note(m.Fault(worker, "unwritten", self._log.progress, generation))
        names = ", ".join(sorted(blocking)[:3])
        self._out.warn("left out", f"{names} cannot write to the store. Others take over until that is fixed.")
        self.forbid_repair()
        return True

    def completed(self, step: int, placed: Set[str]) -> None:
        """Only now that a step has completed without them is it known that faults were the hosts', not the job's."""
        self.loops.stepped(step)
        self.opinions, self._position = None, step
        if culprit := self._search.completed(step, self._membership.live.keys() - placed):
            self.blame.note(m.Fault(culprit, "corrupt", step, self._diverged_in, summary=_DIVERGED))
        told: set[str] = set()
        bars = self.blame.completed(step, placed)
        self.evidence.record()
        for bar, fault in bars:
            if fault.worker in told:
                continue  # A wider scope has been barred for this fault.
            workers = within(bar.scope, self._membership.live)
            told |= workers | {fault.worker}
            last = f"in {fault.call}: {fault.summary}" if fault.kind == "raised" else fault.summary or fault.call
            detail = (
                f"{bar.scope[1]}, in steps that other workers completed. "
                f"It may return in {bar.seconds:g} s. The last was {_SYMPTOMS.get(fault.kind, '')}{last}"
            )
            if fault.kind != "raised":  # The fault itself has had its `evicted` event.
                self._out.emit(events.Warned(self._out.wall, f"Faults keep recurring on {detail}."))
                continue
            for worker in sorted(workers):
                self._membership.evictions.announce(worker, Eviction(Reason.ERRORS, detail))
                self._balancer.follow_eviction()

    def avoided(self, workers: Set[str]) -> set[str]:
        """The `workers` that get no place because of their faults. They still send their state."""
        staying = workers - self._membership.leaving
        avoided = self.blame.avoided(staying, self._suffice)
        return avoided | (self._search.left_out(staying - avoided) or self._stalling(staying - avoided))

    def _stalling(self, workers: Set[str]) -> set[str]:
        """Stalls cost only time. So none counts while the run may need every worker, to get past a fault."""
        if not (stalling := self.stalls.workers & workers) or any(f.status == m.OPEN for f in self.blame.faults):
            return set()
        return stalling if self._suffice(workers - stalling - self.blame.doubted(workers)) else set()

    def _suffice(self, workers: Set[str]) -> bool:
        usable = self._balancer.usable(workers)
        return len(set(map(m.machine_of, usable))) > 1 or (bool(usable) and not self.checks_all())

    def checks_all(self) -> bool:
        return checks_all(self._membership.live)

    def out_of_reach(self, reported: Mapping[str, m.StateHashes]) -> set[str]:
        """The workers that are left out because their messages get lost, and so cannot hand their state over either."""
        lost = by_scope(fault for fault in self.blame.faults if (fault.kind, fault.status) == ("lost", m.OPEN))
        slots = {name for (width, name), own in lost.items() if width == m.SLOT and attempts(own) >= _LOST_ATTEMPTS}
        holders = {worker for worker, hashes in reported.items() if hashes.digests and m.slot_of(worker) in slots}
        return holders and holders & self.avoided(reported.keys())

    def _is_replaceable(self, scope: m.Scope) -> bool:
        """Whether the other workers could hold a pipeline, if need be once those that are restarting are back."""
        live, absent = self._membership.live.keys(), self._membership.expected_back()
        others = {w for w in (live | absent) - within(scope, live | absent) if m.slot_of(w) not in self._dead_slots}
        slots = set(map(m.slot_of, others))
        return bool(self._balancer.usable(others & live)) or (
            not others <= live and len(slots) >= max(self._balancer.min_workers(), 1)
        )

    def lay_out(
        self,
        workers: Sequence[str],
        reports: Mapping[str, m.Report],
        state: m.StateHashes,
        avoided: Container[str] = (),
    ) -> tuple[Layout, m.Repair | None] | None:
        """The layout that follows a quiesce. None if a worker that needs a witness would have to train without one."""
        self._position = state.step
        # A fault that has cost steps is over only once the run has regained them, or a faulty job would never end.
        self.blame.postpone(beyond=state.step + 2, until=self._log.progress + 2)
        ties, live = self.ties, self._membership.live
        if suspects := self._search.waits_for_a_host(live):
            what = f"Attempts on {' and '.join(suspects)} differ from the history and from each other"
            self._out.warn("left out", f"{what}, so the run pauses. {_ADD_A_MACHINE}")
            return None
        if (ties.lack_a_third_machine() or ties.point_to_machines()) and self.failures.keep_differing(live):
            names = " and ".join(sorted(set(map(m.machine_of, live))))
            how = _ADD_A_MACHINE + _TRUST_ONE_HOST
            self._out.warn("left out", f"The results of {names} keep differing, so the run pauses. {how}")
            return None
        risk, lone, first = partial(self._risk, ties, state.step + 1), set[str](), None
        while True:
            present = {w: report for w, report in reports.items() if w not in avoided and w not in lone}
            layout, repair = self._choose_layout(workers, present, state)
            first = first or layout
            alone = (found := risk(layout)).unchecked | found.on_trial
            if not (alone and (workers := self._balancer.usable(set(workers) - alone))):
                break
            lone |= alone
            self.forbid_repair()
        if any(found) and risk(other := self._least_risky(layout, reports, state, risk)).rank < found.rank:
            layout, repair = other, None
        if (unchecked := risk(layout).unchecked) and not self._history_can_check(unchecked, layout, state.step + 1):
            # Leaving workers out has not helped. With them, the run may have the pair that the disputed step will need.
            if not self._history_can_check(risk(first).unchecked, first, state.step + 1):
                self._wait_for_a_witness(min(unchecked))
                return None
            layout, repair = first, None
        lone_machine = non_finite.lone_machine(self.blame, state.step + 1)
        if set(map(m.machine_of, layout.workers)) == {lone_machine}:  # The others may have been left out as slow.
            everyone = self._balancer.usable(reports.keys() - self._membership.leaving) or layout.workers
            mixed = self._balancer.plan_as_equals({w: up_to_date(reports[w].state_hashes, state) for w in everyone})
            machines = set(map(m.machine_of, mixed.workers))
            if machines == {lone_machine} and non_finite.awaits_another_machine(machines, self._membership):
                return None
            if machines != {lone_machine} and risk(mixed).rank <= risk(layout).rank:
                layout, repair = mixed, None
        if self.opinions and self.opinions.step == state.step + 1 and (wanted := self.opinions.wanted()):
            layout, repair = self._for_second_opinions(layout, wanted, reports, state, risk), None
            if not new_opinions(layout, wanted) and non_finite.awaits_another_machine(set(), self._membership):
                return None
        if self._search.wants_other_places and (last := self._balancer.layout):
            wanted = {(0, layer): {m.machine_of(worker)} for layer, worker in first_owners(last).items()}
            layout, repair = self._for_second_opinions(layout, wanted, reports, state, risk), None
        self.blame.lacks_witness(sorted((lone | alone).difference(layout.workers)), state.step)
        return self._witnessed(layout), repair

    def _for_second_opinions(
        self,
        planned: Layout,
        wanted: Wanted,
        reports: Mapping[str, m.Report],
        state: m.StateHashes,
        risk: Callable[[Layout], Risk],
    ) -> Layout:
        """The layout that gives the most `wanted` passes to other machines. It may have workers that were left out."""

        def allows(layout: Layout) -> bool:
            return self._balancer.fits(layout) and risk(layout).rank <= risk(planned).rank

        everyone, heard = reports.keys() - self._membership.leaving, set[str]().union(*wanted.values())
        teams = [worker for worker in everyone if m.machine_of(worker) not in heard], everyone
        without, mixed = (
            self._balancer.plan_as_equals({w: up_to_date(reports[w].state_hashes, state) for w in team})
            if team
            else None
            for team in map(self._balancer.usable, teams)
        )
        plans = [plan for plan in (without, planned, mixed) if plan is planned or (plan and allows(plan))]
        layouts = (rerouted(plan, wanted, everyone, allows) for plan in plans)
        return max(layouts, key=lambda layout: new_opinions(layout, wanted))

    def _witnessed(self, layout: Layout) -> Layout:
        live = self._membership.live
        return add_witnesses(layout, self._costs, live, set(map(m.machine_of, self.blame.in_dispute(live))))

    def third_parties(self, layout: Layout) -> dict[str, str]:
        """For `Assign.third_parties`. A layout of three machines needs none."""
        placed, live = set(map(m.machine_of, layout.workers)), self._membership.live
        if len(placed) > 2:
            return {}
        spares = {worker for worker in live if m.machine_of(worker) not in placed} - self._membership.suspected
        by_machine = {m.machine_of(worker): worker for worker in sorted(spares - self.blame.doubted(spares))}
        return {worker: live[worker].peer.address for worker in islice(by_machine.values(), 2)}

    def wants_other_pairs(self, step: int) -> bool:
        """Whether `step` is in dispute, and the layout in force would not settle it."""
        if self._profile.skips_nonfinite and (self.blame.first_nan(step) or self.opinions):
            return True
        ties, layout = self.ties, self._balancer.layout
        if not (layout and ties.are_about(step)):
            return False
        return any(ties.risk(layout.replica_groups, self._names_in(layout), step))

    def _risk(self, ties: Ties, step: int, layout: Layout) -> Risk:
        return ties.risk(self._witnessed(layout).replica_groups, self._names_in(layout), step)

    def _names_in(self, layout: Layout) -> Callable[[int], list[str]]:
        """Gives a stage's layer states."""
        return cache(lambda stage: self._profile.layer_states(layout.layers_of(stage)))

    def _history_can_check(self, workers: Set[str], layout: Layout, step: int) -> bool:
        """Whether the history is to stand in for these workers' replicas. It does until they first contradict it."""
        slots, faults = set(map(m.slot_of, workers)), self.blame.faults
        failed = any((f.kind, f.status) == ("corrupt", m.OPEN) and m.slot_of(f.worker) in slots for f in faults)
        if failed or not ((recorded := self._log.recorded_step(step)) and recorded.state):
            return False
        # If all who disputed have ended, their machines may have been mended. So each start gets an attempt.
        ties, hosts = self.ties, set(map(m.host_of, self._membership.live))
        has_tried = any(m.host_of(fault.worker) in hosts for fault in ties.undecided())
        groups = self._witnessed(layout).replica_groups
        return ties.could_be_decided(step, groups) and not (has_tried and self._stalemate())

    def _ties_excuse_the_job(self) -> bool:
        """Whether other hosts could settle the ties. The run then tries again or pauses, and does not fail."""
        ties = self.ties
        if ties.lack_a_party() or ties.lack_a_third_machine():
            return True
        return ties.point_to_machines() and not self.failures.ties_are_endless()

    def _stalemate(self) -> str | None:
        if self._ties_excuse_the_job():
            return None
        return self.failures.stalemate(self.ties.undecided(), self._log.progress)

    def _wait_for_a_witness(self, worker: str) -> None:
        if message := self._stalemate():
            raise JobFailed(message + self._way_past_a_tie())
        why = "has had results in dispute, and no replica is left to check it"
        is_for_good = self.blame.was_proved_wrong(m.machine_of(worker)) or self.blame.successors([worker])
        how = _TRUST_ONE_HOST if is_for_good else self._way_past_a_tie()
        self._out.warn("left out", f"Worker {worker} {why}. Add hosts, or mend its host and restart that.{how}")

    def _least_risky(
        self, planned: Layout, reports: Mapping[str, m.Report], state: m.StateHashes, risk: Callable[[Layout], Risk]
    ) -> Layout:
        """This also takes back those that are left out, tries fewer stages, and lets workers change places."""
        everyone = reports.keys() - self._membership.leaving
        doubted, sides = self.blame.doubted(everyone), self.blame.in_dispute(everyone)
        wrong, found = doubted & self.ties.refuted(everyone), [self._with_swaps(planned, risk)]
        choices = (everyone - out for out in (doubted, wrong | (doubted - sides), wrong, set()))
        teams = filter(None, dict.fromkeys(tuple(self._balancer.usable(choice)) for choice in choices))
        offenders = {worker for bar in self.blame.offenders() for worker in within(bar.scope, everyone)}
        for workers, plan in product(teams, (self._balancer.plan, self._balancer.plan_shallow)):
            # A worker that was proved wrong would probably tie with the side that it joins. A trial is the better bet.
            last = risk(found[-1])
            if last.unchecked or last.deadlocked or (last.on_trial and offenders.isdisjoint(workers)):
                layout = plan({w: up_to_date(reports[w].state_hashes, state) for w in workers})
                found.append(self._with_swaps(layout, risk))
        return min(found, key=lambda layout: risk(layout).rank)

    def _with_swaps(self, layout: Layout, risk: Callable[[Layout], Risk]) -> Layout:
        """Lets each worker that needs a witness change places with another, wherever that lowers the risk."""
        doubted, sides = self.blame.doubted(layout.workers), self.blame.in_dispute(layout.workers)
        for one in [worker for workers in risk(layout) for worker in sorted(workers)][:_SWAPS]:
            kinds = {
                (stage, worker in doubted, worker in sides, party_among([worker, one])): worker
                for stage, group in enumerate(layout.dp_groups)
                for worker in group
                if one not in group
            }
            swaps = (swapped(layout, one, other) for other in kinds.values())
            layout = min([layout, *filter(self._balancer.fits, swaps)], key=lambda layout: risk(layout).rank)
        return layout

    def _choose_layout(
        self, workers: Sequence[str], reports: Mapping[str, m.Report], state: m.StateHashes
    ) -> tuple[Layout, m.Repair | None]:
        """A repair of the old layout, the balancer's proposal, or a new plan."""
        held = {worker: up_to_date(report.state_hashes, state) for worker, report in reports.items()}
        new_plan = cache(partial(self._balancer.plan, {worker: held[worker] for worker in workers}))
        repaired = self._repair(workers, reports, held, state.step + 1, new_plan) if self._may_repair else None
        proposal = self._balancer.take_proposal(workers, state.step, repairing=repaired is not None)
        self.restore.needed, self._may_repair = False, True
        chosen = repaired or (proposal or new_plan(), None)
        if self.checks_all() and has_stage_on_one_machine(self._witnessed(chosen[0])):
            return self._balancer.plan_as_equals({worker: held[worker] for worker in workers}), None
        return chosen

    def _repair(
        self,
        workers: Sequence[str],
        reports: Mapping[str, m.Report],
        held: Mapping[str, Set[str]],
        step: int,
        new_plan: Callable[[], Layout],
    ) -> RepairPlan | None:
        balancer, survivors = self._balancer, {}
        if (layout := balancer.layout) is None:
            return None
        for stage, dp_group in enumerate(layout.dp_groups):
            needed = set(self._profile.layer_states(layout.layers_of(stage)))
            for worker in filter(reports.__contains__, dp_group):
                if isinstance(inventory := reports[worker].answer, m.Inventory) and held[worker] >= needed:
                    survivors[worker] = inventory.progress
        newcomers = _newcomers_by_stage(layout, balancer.proposal, set(workers))
        speeds = {worker: balancer.speeds.of(worker) for worker in chain(survivors, *newcomers)}
        plan = plan_repair(
            balancer.profile, layout, step, survivors, speeds, lambda: balancer.busiest(new_plan()), newcomers
        )
        # The interrupted attempts have gradient sums only for the stages that their workers held.
        if plan is None or self._witnessed(plan.layout).witnesses != layout.witnesses:
            return None
        return plan if balancer.fits(plan.layout) else None

"""How the run continues after a fault: from which state, on which workers, and whether it can continue at all.

In order of cost, a fault is handled by repairing the interrupted step (repair.py), by computing it again in a new
layout, or by restoring a checkpoint (restore.py).
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from functools import cache, cached_property, partial
from itertools import islice
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.blame import Blame, attempts, by_scope, within
from unbroken.coordinator.catch_up import up_to_date
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.failure_counter import FailureCounter, describe_corruption
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.loops import LoopDetector
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.repair import RepairPlan, plan_repair
from unbroken.coordinator.restore import Restore
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog
from unbroken.numerics.digests import Digests
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout

_PAUSE_SECONDS = 1.0
"""The wait before the third and later attempts at a step that raises, so that a short outage of all hosts can end."""
_NOTED_CUTS = 16
"""A partition cuts thousands of links, which would crowd all other faults out of the record."""
_LOST_ATTEMPTS = 10
"""After so many attempts at a step have lost messages of a worker that is left out, its state is no longer fetched."""
_SYMPTOMS = {"hung": "a timeout in ", "crashed": "a crash in "}
_HISTORY_SECONDS = 2.0
"""A working store has an event this long after it happened, plus at most one deadline."""

Results = Mapping[str, Mapping[str, str]]
"""By worker and layer state, the hash after an update or the norm of a summed gradient."""
T = TypeVar("T")


class Agreement(NamedTuple):
    state: m.StateHashes | None
    """The latest step of which every layer state is held by some worker."""
    dissenters: tuple[str, ...]
    """Workers whose copy of some layer state is not the majority's. Without a majority, that is all of its holders."""


def _majority(votes: Mapping[str, T]) -> T | None:
    """The result of most workers. But those of one host may share a mistake, so other hosts that agree outvote them."""
    counts = Counter(votes.values())
    if len(counts) > 1:
        hosts = Counter(value for _, value in {(m.host_of(worker), value) for worker, value in votes.items()})
        most = max(counts.values())
        if max(hosts.values()) > 1 and any(count == most and hosts[value] == 1 for value, count in counts.items()):
            counts = hosts
    common, count = counts.most_common(1)[0]
    return common if 2 * count > counts.total() else None


def agree(names: Sequence[str], reported: Mapping[str, m.StateHashes], known: m.StateHashes | None = None) -> Agreement:
    """Compares the workers' hashes of the layer states in `names`. `known` hashes outvote any number of workers."""
    claims: dict[tuple[int, str], dict[str, Digests]] = defaultdict(dict)
    for worker, hashes in reported.items():
        for name, digests in hashes.digests.items():
            claims[hashes.step, name][worker] = digests
    agreed: dict[int, dict[str, Digests]] = defaultdict(dict)
    dissenters: set[str] = set()
    for (step, name), votes in claims.items():
        right = _majority(votes)
        if known is not None and known.step == step:
            right = known.digests.get(name, right)
        dissenters.update(worker for worker, digests in votes.items() if digests != right)
        if right is not None and right in votes.values():
            agreed[step][name] = right
    latest = max((step for step, found in agreed.items() if found.keys() == set(names)), default=None)
    return Agreement(None if latest is None else m.StateHashes(latest, agreed[latest]), tuple(sorted(dissenters)))


def disputed(step: int, of: m.ResultKind, results: Results) -> dict[str, m.DisputedResult]:
    """The workers whose result for some layer state is not that of most of its holders, each with one such result."""
    votes: dict[str, dict[str, str]] = defaultdict(dict)
    for worker, own in results.items():
        for name, value in own.items():
            votes[name][worker] = value
    right = {name: _majority(own) for name, own in votes.items()}
    return {
        worker: m.DisputedResult(step, of, name, value)
        for worker, own in results.items()
        for name, value in sorted(own.items())
        if value != right[name]
    }


def _is_confirmed(side: Set[str], backers: Set[str]) -> bool:
    """Both are slots: one side of a tie, and those that have got the latest result. A host cannot confirm itself."""
    return bool(backers & side) and (not backers <= side or len({m.host_of(f"{slot}-") for slot in side}) > 1)


def _swapped(layout: Layout, one: str, other: str) -> Layout:
    places = {one: other, other: one}
    return replace(layout, dp_groups=tuple(tuple(places.get(w, w) for w in group) for group in layout.dp_groups))


def _renewed_in(inventory: m.Inventory) -> int:
    """The last generation in which the worker had no state, or one that a coordinator had accepted."""
    return max(inventory.stateless_in, inventory.as_of.generation)


class Recovery:
    """Remembers the faults since the last layout, and chooses the next layout in view of them."""

    def __init__(
        self, config: CoordinatorConfig, membership: Membership, balancer: Balancer, log: StepLog, out: EffectQueue
    ) -> None:
        self.restore = Restore(log, out)
        self.blame = Blame(config.deadline, lambda: membership.now)
        self.failures = FailureCounter(config.deadline, self.blame, self._is_replaceable)
        warn = partial(out.warn, "kills")
        self.loops = LoopDetector(self.failures.blames_job, config.deadline, config.generation, warn)
        self.not_before = 0.0
        """The earliest time for the next attempt."""
        self.corrupt: set[str] = set()
        """Workers that have yet to drop a state that is known to be wrong."""
        self.condemned: dict[str, int] = {}
        """By worker, the last generation in which this or an earlier coordinator found its state to be wrong."""
        self.failure: m.Problem | None = None
        """Ends the run, but only once a quiesce has shown that no corrupt state was its cause."""
        self.may_repair = True
        self._profile, self._membership, self._balancer = config.profile, membership, balancer
        self._log, self._out, self._deadline = log, out, config.deadline
        self._first_generation = config.generation
        self._dead_slots: set[str] = set()
        """Those whose workers will not be back. Their host may say so before their connections close."""

    def can_do_without(self, unresponsive: Set[str], current: Round, agreed_step: int) -> bool:
        """Whether the other members hold every layer state, and are enough for a pipeline."""
        if 2 * len(unresponsive) > len(members := current.members):
            return False  # The trouble is more likely the coordinator's own.
        live, needed = self._membership.live, Counter(self._profile.layer_states())
        holders = Counter(name for worker in members - unresponsive for name in live[worker].state_hashes.digests)
        if isinstance(current.command, m.Assign):
            holders -= self._perhaps_freed(current.command, members - unresponsive)
        if any(decision.result.step > agreed_step for decision in self._log.decisions.values()):
            # An update has yet to be checked, and only a second holder could show that it went wrong.
            needed.update({name for worker in unresponsive for name in live[worker].state_hashes.digests})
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
                needed = self._profile.layer_states(layout.layers_of(layout.stage_of(worker)))
                freed.update(names.intersection(report.state_hashes.digests).difference(needed))
        return freed

    def problem(self, peer: m.Peer, problem: m.Problem, agreed_step: int, current: Round) -> None:
        """Takes a problem, other than corruption, that a member has reported."""
        says = f"Worker {peer.id} says: {problem.message}"
        if problem.kind == "failed" or (problem.kind == "damaged" and self._is_damaged(peer.id, problem)):
            self.failure = self.failure or problem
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

    def corruption(self, what: str, generation: int, culprits: Mapping[str, m.DisputedResult | None]) -> str | None:
        """Takes a corruption. Returns the error message if it is one too many.

        A culprit has its side of the dispute, or None if it found its own state changed.
        """
        # Other workers may have received tensors computed from the corrupt state, so their passes cannot be kept.
        self.failure, self.may_repair = None, False
        step = self._log.progress + 2  # Only votes on the step after it show that the next update went well.
        for worker, claim in (culprits or {"": None}).items():
            fault = m.Fault(worker, "wrong" if claim else "corrupt", step, generation, summary=what, claim=claim)
            self.blame.note(fault)
        return self.failures.corruption(fault, self._log.progress)

    def settle(self, step: int, of: m.ResultKind, results: Callable[[], Results]) -> str | None:
        """Clears the side of a dispute that had the agreed result.

        Returns the error message if a third worker, with no replica to confirm it, has got yet another result.
        """
        for name, sides in self.blame.claims(step, of).items():
            agreed = {worker: own[name] for worker, own in results().items() if name in own}
            right = [fault for fault in sides if fault.claim and fault.claim.value in agreed.values()]
            for fault in right:
                self.blame.clear(fault)
            hosts = {m.host_of(fault.worker) for fault in sides}
            on_another_host = len(hosts) == 1 and hosts.isdisjoint(map(m.host_of, agreed))
            is_tie = len({m.slot_of(fault.worker) for fault in sides}) > 1 and attempts(sides) > 1
            if is_tie and len(agreed) == 1 and not (right or on_another_host):
                return describe_corruption(sides, step)
        return None

    def unsettled(self, step: int, results: Callable[[], Results]) -> dict[str, m.DisputedResult]:
        """The sides of a tie that have made its update again unchecked, each with its result. The replicas agree.

        A side may be alone if it has now got the other side's result, or another worker has got its own.
        """
        found: dict[str, m.DisputedResult] = {}
        for name, faults in self.blame.claims(step, "update").items():
            sides: dict[str, set[str]] = defaultdict(set)
            for fault in faults:
                sides[fault.claim.value if fault.claim else ""].add(m.slot_of(fault.worker))
            if len(sides) < 2 or any(fault.status != m.OPEN for fault in faults):
                continue
            held = results()
            backers = {s for w, own in held.items() if name in own for s in (m.slot_of(w), *sides.get(own[name], ()))}
            for side in (side for side in sides.values() if not _is_confirmed(side, backers)):
                checked = {layer for worker, own in held.items() if m.slot_of(worker) not in side for layer in own}
                for worker, own in held.items():
                    if alone := own.keys() - checked:
                        layer = name if name in alone else max(alone)
                        found[worker] = m.DisputedResult(step, "update", layer, own[layer])
        return found

    def unchecked(self, reported: Mapping[str, m.StateHashes], step: int) -> tuple[str, ...]:
        """The doubted workers that have updated a layer state to `step`, and have lost the replica to check that."""
        current = {worker: hashes.digests for worker, hashes in reported.items() if hashes.step == step}
        if not (doubted := self.blame.doubted(current)):
            return ()
        holders = Counter(name for digests in current.values() for name in digests)
        return tuple(worker for worker in sorted(doubted) if any(holders[name] == 1 for name in current[worker]))

    def discard_state(self, wrong: Sequence[str], reported: Mapping[str, m.StateHashes], agreed: m.StateHashes) -> None:
        self.corrupt.update(wrong)
        built = {worker for worker, hashes in reported.items() if hashes.step == 0 and hashes.digests}
        if not agreed.digests and not built.isdisjoint(wrong):
            self.corrupt |= built  # A newly built tied weight is copied between workers, so a majority proves nothing.

    def condemn(self, workers: Mapping[str, int]) -> None:
        self.condemned = self.condemned | {w: g for w, g in workers.items() if g > self.condemned.get(w, 0)}

    def find_condemned(self, reports: Mapping[str, m.Report]) -> bool:
        """Whether any of these answers to a quiesce has a state that was found to be wrong. It must then be dropped."""
        for worker in self.condemned.keys() & reports.keys():
            inventory, has_state = reports[worker].answer, reports[worker].state_hashes.digests
            if isinstance(inventory, m.Inventory) and has_state and _renewed_in(inventory) <= self.condemned[worker]:
                self.corrupt.add(worker)
                self.may_repair = False
        return not self.corrupt.isdisjoint(reports)

    def unconfirmed(self, reports: Mapping[str, m.Report], step: int) -> list[str]:
        """The workers that alone hold a state of `step` whose hashes an earlier coordinator was about to compare.

        That coordinator may have found a tie, and died along with the workers that had heard so. Only the history
        would then show it.
        """
        current = {worker: report for worker, report in reports.items() if report.state_hashes.step == step}
        holders = Counter(name for report in current.values() for name in report.state_hashes.digests)
        return [
            worker
            for worker, report in current.items()
            if isinstance(report.answer, m.Inventory) and 0 < report.answer.unconfirmed_in < self._first_generation
            if any(holders[name] == 1 for name in report.state_hashes.digests)
        ]

    def awaits_history(self) -> bool:
        """A long history takes a working store many seconds to read, and a restore would have to wait for that too."""
        in_time = min(self.restore.reached_at, self._membership.now) <= self._deadline + _HISTORY_SECONDS
        return in_time and not self.restore.has_answered

    def history_may_lack_a_tie(self) -> bool:
        """Whether the store was away around the failover, for this coordinator or for the previous one."""
        return max(self.restore.reached_at, self._log.seconds_unrecorded()) > self._deadline + _HISTORY_SECONDS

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
        return bool(self._balancer.usable(self._membership.outsiders(unable) - self._membership.leaving))

    def lay_out_without(self, blocking: Set[str], unable: Set[str], generation: int) -> bool:
        """A checkpoint waits for the `blocking` workers. Returns whether those that can write are to take over."""
        if not self.can_do_without_writers(unable):
            return False
        for worker in sorted(blocking):
            self.blame.note(m.Fault(worker, "unwritten", self._log.progress, generation))
        names = ", ".join(sorted(blocking)[:3])
        self._out.warn("left out", f"{names} cannot write to the store. Others take over until that is fixed.")
        self.may_repair = False
        return True

    def completed(self, step: int, placed: Set[str]) -> None:
        """Only now that a step has completed without them is it known that faults were the hosts', not the job's."""
        self.loops.stepped(step)
        told: set[str] = set()
        for bar, fault in self.blame.completed(step, placed):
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
        return self.blame.avoided(workers - self._membership.leaving, self._balancer.usable)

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
        self, workers: Sequence[str], reports: Mapping[str, m.Report], state: m.StateHashes
    ) -> tuple[Layout, m.Repair | None] | None:
        """The layout that follows a quiesce. None if a doubted worker would have to train with no replica."""
        layout, repair = self._choose_layout(workers, reports, state)
        if not (alone := self.blame.unwitnessed(layout.dp_groups) or self._lone_disputants(layout, workers)):
            return layout, repair
        if not (rest := self._balancer.usable(set(workers) - set(alone))):
            return None
        self.blame.lacks_witness(alone, state.step)
        self.may_repair = False
        return self.lay_out(rest, {w: report for w, report in reports.items() if w not in alone}, state)

    def last_resort(self, reports: Mapping[str, m.Report], state: m.StateHashes) -> tuple[Layout, None] | None:
        """If `lay_out` has found none. This takes back those that are left out, and lets workers change places."""
        everyone, found = reports.keys() - self._membership.leaving, []
        doubted = self.blame.doubted(everyone)
        for workers in filter(None, map(self._balancer.usable, (everyone - doubted, everyone))):
            layout = self._balancer.plan({w: up_to_date(reports[w].state_hashes, state) for w in workers})
            found.append(self._with_witnesses(layout))
        if found and not self._risk(best := min(found, key=self._risk))[0]:
            return best, None
        why = "has had results in dispute repeatedly, and no replica is left to check it"
        for worker in sorted(doubted)[:1]:
            self._out.warn("left out", f"Worker {worker} {why}. Add hosts, or mend its host and restart that.")
        return None

    def _with_witnesses(self, layout: Layout) -> Layout:
        """Lets each worker that needs a witness change places with another, wherever that lowers the risk."""
        for one in sorted(self.blame.doubted(layout.workers) | self.blame.in_dispute(layout.workers)):
            if not any(self._risk(layout)):
                break
            swaps = (_swapped(layout, one, other) for other in layout.workers)
            layout = min([layout, *filter(self._balancer.fits, swaps)], key=self._risk)
        return layout

    def _risk(self, layout: Layout) -> tuple[int, int]:
        """How many doubted workers lack a witness, and how many stages would leave a tie to its own sides."""
        sides, undecided = self.blame.in_dispute(layout.workers), 0
        names = {fault.claim.name for fault in self.blame.faults if fault.claim and fault.status == m.OPEN}
        doubted, unchecked = self.blame.doubted(layout.workers), set(self.blame.unwitnessed(layout.dp_groups))
        for stage, group in enumerate(layout.dp_groups):
            hosts = Counter(map(m.host_of, doubted.intersection(group)))
            unchecked.update(worker for worker in group if 2 * hosts[m.host_of(worker)] > len(group))
            if sides.issuperset(group):
                undecided += not names.isdisjoint(self._profile.layer_states(layout.layers_of(stage)))
        return len(unchecked), undecided

    def _lone_disputants(self, layout: Layout, workers: Sequence[str]) -> list[str]:
        """The sides of a first tie that would decide it alone, if the run can do without both sides."""
        sides = self.blame.in_dispute(workers)
        alone = [group[0] for group in layout.dp_groups if len(group) == 1 and group[0] in sides]
        return alone if alone and self._balancer.usable(set(workers) - sides) else []

    def _choose_layout(
        self, workers: Sequence[str], reports: Mapping[str, m.Report], state: m.StateHashes
    ) -> tuple[Layout, m.Repair | None]:
        """A repair of the old layout, the balancer's proposal, or a new plan."""
        held = {worker: up_to_date(report.state_hashes, state) for worker, report in reports.items()}
        new_plan = cache(partial(self._balancer.plan, {worker: held[worker] for worker in workers}))
        repaired = self._repair(reports, held, state.step + 1, new_plan) if self.may_repair else None
        proposal = self._balancer.take_proposal(workers, state.step, repairing=repaired is not None)
        self.restore.needed, self.may_repair = False, True
        return repaired or (proposal or new_plan(), None)

    def _repair(
        self, reports: Mapping[str, m.Report], held: Mapping[str, Set[str]], step: int, new_plan: Callable[[], Layout]
    ) -> RepairPlan | None:
        balancer, survivors = self._balancer, {}
        if (layout := balancer.layout) is None:
            return None
        for stage, dp_group in enumerate(layout.dp_groups):
            needed = set(self._profile.layer_states(layout.layers_of(stage)))
            for worker in filter(reports.__contains__, dp_group):
                if isinstance(inventory := reports[worker].answer, m.Inventory) and held[worker] >= needed:
                    survivors[worker] = inventory.progress
        speeds = {worker: balancer.speeds.of(worker) for worker in survivors}
        plan = plan_repair(balancer.profile, layout, step, survivors, speeds, lambda: balancer.busiest(new_plan()))
        return plan if plan and balancer.fits(plan.layout) else None

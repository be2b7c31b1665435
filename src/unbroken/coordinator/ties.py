"""Judges the results about which replicas have disagreed, by the claims in the record of blame.

One rule: a disputed result counts only once two parties have computed it. The claimants decide what a party is: see
parties.py. In a dispute between machines, a host thus remains the same party when it is restarted. On one machine,
nothing shows which host has been restarted. So two hosts count as two there only if they have run at the same time.

A *side* is a worker whose claim has not been confirmed. Until the disputed step it needs a replica of another party, or
else the history's hash of the state. In that step it may be alone, but its results then count only if it proves to have
been right, or is right now. That also holds for what only the other workers of its machine have computed in that step,
and for its *successors*: the workers that may be the same side under a new name.

Being right about one result proves nothing about another. So whatever a claimant computes alone in the disputed step,
cleared or not, counts only if another party computed the same in an earlier attempt.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from itertools import islice
from typing import NamedTuple

from unbroken.comm import messages as m
from unbroken.comm.parties import Party, lone_holders, party_among
from unbroken.coordinator.blame import Blame, attempts

Results = Mapping[str, Mapping[str, str]]
"""By worker and layer state, the hash after an update or the norm of a summed gradient."""
Culprits = Mapping[str, m.DisputedResult | None]
"""By worker, its claim, if it is a side."""
_Earlier = Mapping[str, Sequence[tuple[str, str]]]
"""By layer state, the workers that have computed it in the failed attempts at a step, each with its value."""

_TOO_MANY_FAULTY = 3
"""A job that is not deterministic is taken to be likelier than so many machines that get one result wrong."""


class Risk(NamedTuple):
    """What is wrong with a layout for the next step, the worst first. Each field names the workers concerned."""

    unchecked: Set[str]
    """Their wrong results could be kept."""
    deadlocked: Set[str]
    """They would only repeat a dispute that keeps coming back."""
    on_trial: Set[str]
    """They are alone or keep being outvoted, so the step may have to be computed again."""
    repeating: Set[str]
    """The sides among the deadlocked. Without a third host, a side's neighbours may still confirm the other side."""

    @property
    def rank(self) -> tuple[int, ...]:
        return len(self.unchecked), bool(self.deadlocked), len(self.on_trial), len(self.repeating)


def summarise(results: Results) -> tuple[tuple[str, str, str], ...]:
    """For `Fault.results`. Two workers for each value are enough, if they are as independent as any two that had it."""
    workers: dict[tuple[str, str], list[str]] = defaultdict(list)
    for worker, own in sorted(results.items()):
        for result in own.items():
            workers[result].append(worker)
    found: list[tuple[str, str, str]] = []
    for (name, value), alike in workers.items():
        one_of_each_party = dict(zip(map(party_among(alike), alike), alike, strict=True))
        found += [(worker, name, value) for worker in islice(one_of_each_party.values(), 2)]
    return tuple(found)


class _Dispute:
    """All that has been claimed about one result: the sum or the update of one layer state in one step."""

    def __init__(
        self, claims: Mapping[m.Fault, m.DisputedResult], party: Party, live: Collection[str], earlier: _Earlier
    ) -> None:
        self.claims, self.party, self._live, self._earlier = claims, party, live, earlier
        self.about = next(iter(claims.values()))
        self.right = next((claim.value for fault, claim in claims.items() if fault.status == m.CLEARED), None)
        self.sides = {m.slot_of(fault.worker): claim for fault, claim in claims.items() if fault.status == m.OPEN}
        self.claimants = {fault.worker for fault in claims if fault.worker}
        self.heard = self.claimants | {worker for worker, _ in earlier.get(self.about.name, ())}
        """The workers that have had their say. One that differed about several results has a claim for only one."""
        self.losers = {m.slot_of(fault.worker) for fault in claims if fault.status != m.CLEARED}

    def winners(self, since: int) -> set[str]:
        """The slots whose claims from after that generation were confirmed."""
        return {m.slot_of(f.worker) for f in self.claims if f.status == m.CLEARED and f.generation > since}

    def parties(self, workers: Iterable[str]) -> set[str]:
        return set(map(self.party, workers))

    def got_by_others(self, worker: str, name: str) -> set[str]:
        """What other parties than the worker's have computed for this layer state, in earlier attempts at the step."""
        return {value for other, value in self._earlier.get(name, ()) if self.party(other) != self.party(worker)}

    def held_alone(self, held: Mapping[str, Collection[str]]) -> list[tuple[str, str]]:
        """The claimants, each with a layer state that no other party holds. `held` has each worker's layer states."""
        slots = set(map(m.slot_of, self.claimants))
        holders = Counter(name for _, name in {(self.party(w), name) for w, own in held.items() for name in own})
        return [(w, name) for w, own in held.items() if m.slot_of(w) in slots for name in own if holders[name] == 1]

    def unproven(self, holders: Iterable[str]) -> set[str]:
        """The sides' machines on which none of the `holders` can show that it gets this result right now."""
        tested = set(map(m.machine_of, holders))
        return tested and {m.machine_of(fault.worker) for fault in self.claims if fault.status == m.OPEN} - tested

    def successors(self, slots: Collection[str]) -> set[str]:
        """The workers that may be the same side as one of these: their host came later, or the side's has ended."""
        faults = [fault for fault in self.claims if fault.worker and m.slot_of(fault.worker) in slots]
        gone, distinct = _gone((fault.worker for fault in faults), self._live), dict[str, set[str]]()
        for fault in faults:
            others = set(fault.beside) if self.party is m.host_of else set[str]()
            if fault.worker not in gone:
                others = {m.host_of(fault.worker), *fault.beside}
            if self.party is m.machine_of or (self.party is m.host_of and fault.worker in gone):
                machine = m.machine_of(fault.worker)
                distinct[machine] = distinct.get(machine, others) & others
        return {w for w in self._live if m.machine_of(w) in distinct and m.host_of(w) not in distinct[m.machine_of(w)]}

    def untested(self, holders: Iterable[str]) -> set[str]:
        """The sides' successors whose party has none of the `holders`, and so cannot show that it is right now."""
        tested = self.parties(holders)
        return {worker for worker in self.successors(self.sides) if self.party(worker) not in tested}

    def only_repeat(self, holders: Collection[str]) -> bool:
        """Whether these workers of one party have tried often enough. One that is no side gets one more attempt."""
        hosts, parties = set(map(m.host_of, holders)), self.parties(holders)
        own = (f for f in self.claims if m.host_of(f.worker) in hosts and self.party(f.worker) in parties)
        return attempts(own) >= 2 + any(m.slot_of(worker) not in self.sides for worker in holders)

    def incorrigible(self) -> set[str]:
        """The sides that have been wrong in several attempts."""
        wrong = Counter(m.slot_of(fault.worker) for fault in self.claims if fault.status == m.OPEN)
        return {slot for slot, count in wrong.items() if count > 2}

    def outvoted(self, holders: Collection[str]) -> set[str]:
        """The `holders` that have been the only sides in the last two attempts, while two other parties agreed.

        If those two are sides from an earlier attempt, their word counts only in an attempt in which nobody differs.
        """
        by_attempt: dict[int, set[str]] = defaultdict(set)
        for fault in self.claims:
            by_attempt[fault.generation].add(m.slot_of(fault.worker))
        *earlier, latest = (slots for _, slots in sorted(by_attempt.items()))
        others = [worker for worker in holders if m.slot_of(worker) not in latest]
        is_clear = earlier[-1:] == [latest] and len(self.parties(others)) > 1
        return set(holders).difference(others) if is_clear else set()

    def clears_the_job(self) -> bool:
        """Whether some value has come in two attempts, or has been confirmed. No code of the job's computes a sum."""
        had: dict[str, list[m.Fault]] = defaultdict(list)
        for fault, claim in self.claims.items():
            had[claim.value].append(fault)
        was_repeated = any(attempts(faults) > 1 for faults in had.values())
        return was_repeated or self.right is not None or self.about.of == "sum"

    def blames_the_job(self) -> bool:
        """Whether a machine has contradicted itself, and too many would have to be faulty if the job were sound."""
        values: dict[str, set[str]] = defaultdict(set)
        for fault, claim in self.claims.items():
            values[m.machine_of(fault.worker)].add(claim.value)
        unsteady = sum(len(own) > 1 for own in values.values())
        faulty = max(unsteady, len(values) - 1)  # No two agree, so at most one is sound.
        machines = values.keys() | set(map(m.machine_of, self._live))
        return not self.clears_the_job() and unsteady > 0 and faulty >= min(len(machines), _TOO_MANY_FAULTY)

    def _count(self, parties: Set[str]) -> int:
        """How many of these are known to be different. Hosts on one machine are if they have run at the same time."""
        if self.party is not m.host_of:
            return len(parties)
        together = [self.parties(self._live), *({m.host_of(f.worker), *f.beside} for f in self.claims)]
        machines = {m.machine_of(worker) for worker in (*self.claimants, *self._live) if m.host_of(worker) in parties}
        return max(len(machines), *(len(parties & hosts) for hosts in together))

    def best(self, values: Mapping[str, str]) -> str | None:
        """The value that the most parties have had, now or earlier, if those are at least two."""
        had = [*values.items(), *((fault.worker, claim.value) for fault, claim in self.claims.items())]
        # A worker makes one claim in an attempt. If it has gone since, it cannot repeat its other results.
        # Nor can a third party, if it has had to give this layer state up in order to take a disputed one.
        claiming, earlier = self.parties(self.claimants), self._earlier.get(self.about.name, ())
        had += [(w, value) for w, value in earlier if w not in self._live or self.party(w) not in claiming]
        parties = {worker: self.party(worker) for worker, _ in had}
        for wider in (m.host_of, m.machine_of):
            # If all claims are one host's or one machine's, it has one vote against others that have a result.
            if len(disputing := set(map(wider, self.claimants))) == 1 and not set(map(wider, values)) <= disputing:
                inside = [worker for worker in parties if wider(worker) in disputing]
                parties |= dict.fromkeys(inside, self.party(min(self.claimants)))
        backers: dict[str, set[str]] = defaultdict(set)
        for worker, value in had:
            backers[value].add(parties[worker])
        counts = Counter({value: self._count(own) for value, own in backers.items()}).most_common()
        return counts[0][0] if counts[0][1] > max([1, *(count for _, count in counts[1:])]) else None

    def accepts(self, values: Mapping[str, str]) -> bool:
        """Whether the value on which these workers agree counts."""
        hosts, disputing = set(map(m.host_of, values)), set(map(m.host_of, self.claimants))
        if self.right is not None:
            return self.right in values.values() or party_among(values) is m.machine_of
        # A host that disagrees only with itself says nothing against another.
        return len(self.parties(values)) > 1 or (len(disputing) == 1 and hosts != disputing)


def _values(results: Results, name: str) -> dict[str, str]:
    return {worker: own[name] for worker, own in results.items() if name in own}


def _gone(workers: Iterable[str], live: Iterable[str]) -> set[str]:
    """The `workers` whose hosts have ended, and so may be back under other names."""
    hosts = set(map(m.host_of, live))
    return {worker for worker in workers if m.host_of(worker) not in hosts}


class Ties:
    """A view of the open disputes. It is out of date once the record of blame has changed."""

    def __init__(self, blame: Blame, live: Collection[str]) -> None:
        claimants: dict[int, set[str]] = defaultdict(set)
        found: dict[tuple[int, str, str], dict[m.Fault, m.DisputedResult]] = defaultdict(dict)
        earlier: dict[tuple[int, str], dict[str, list[tuple[str, str]]]] = defaultdict(dict)
        for fault, claim in blame.claims().items():
            for worker, name, value in fault.results:
                earlier[claim.step, claim.of].setdefault(name, []).append((worker, value))
            found[claim.step, claim.of, claim.name][fault] = claim
            claimants[claim.step].update([fault.worker] if fault.worker else [])
        parties = {step: party_among(workers) for step, workers in claimants.items()}
        self._all = [_Dispute(own, parties[step], live, earlier[step, of]) for (step, of, _), own in found.items()]
        self._blame, self._disputes = blame, [dispute for dispute in self._all if dispute.sides]
        self._live = live

    def are_about(self, step: int) -> bool:
        return any(dispute.about.step == step for dispute in self._disputes)

    def _at(self, step: int, of: m.ResultKind) -> list[_Dispute]:
        return [dispute for dispute in self._disputes if (dispute.about.step, dispute.about.of) == (step, of)]

    def undecided(self) -> list[m.Fault]:
        """The faults in those disputes in which no result has been confirmed."""
        return [fault for dispute in self._disputes if dispute.right is None for fault in dispute.claims]

    def lack_a_party(self) -> bool:
        """Whether too few are left to compare their results. Then the loss of a host is to blame, and not the job."""
        return max((len(one.parties(self._live)) for one in self._disputes if one.right is None), default=2) < 2

    def point_to_machines(self) -> bool:
        """Whether machines differ, and nothing shows yet that a job which is not deterministic is the cause."""
        between = [one for one in self._disputes if one.party is m.machine_of]
        # A lone outvoted worker says nothing either way. Nor does one tie within a machine.
        within = (one for one in self._disputes if one not in between and one.right is None)
        if any(one.clears_the_job() or attempts(one.claims) > 1 for one in within):
            return False
        return bool(between) and not any(one.blames_the_job() for one in between)

    def lack_a_third_machine(self) -> bool:
        """Whether the only two machines are in dispute, and a third is likely to settle that.

        That is if a third has been lost during the dispute, or if others have already proved one of the two wrong.
        """
        live = set(map(m.machine_of, self._live))
        disputes = [one for one in self._all if one.party is m.machine_of and self.are_about(one.about.step)]
        heard = {m.machine_of(worker) for one in disputes for worker in one.heard}
        return len(live) == 2 and (bool(heard - live) or any(map(self._blame.was_proved_wrong, heard)))

    def could_be_decided(self, step: int, groups: Sequence[Sequence[str]]) -> bool:
        """Whether all disputes are undecided ones about later steps, and the run has the means to decide each.

        That takes a live party that has had no say, or enough workers for two parties to share one of the `groups`.
        """
        return bool(self._disputes) and all(
            (one.about.step > step and one.right is None)
            and (one.parties(self._live) - one.parties(one.claimants) or any(len(one.parties(g)) > 1 for g in groups))
            for one in self._disputes
        )

    def are_between_hosts(self) -> bool:
        """Whether some undecided dispute spans hosts. Within a host, a stop leaves nothing of either side."""
        return any(len(set(map(m.host_of, one.claimants))) > 1 for one in self._disputes if one.right is None)

    def refuted(self, workers: Iterable[str]) -> set[str]:
        """The sides that are known to have been wrong."""
        slots = {slot for dispute in self._disputes if dispute.right is not None for slot in dispute.sides}
        return {worker for worker in workers if m.slot_of(worker) in slots}

    def _early(self, step: int) -> dict[Party, set[str]]:
        """By kind of party, the slots that need a replica in `step` because of a dispute about a later one.

        A side needs none if it has since been proved right against all the others.
        """
        found: dict[Party, set[str]] = defaultdict(set)
        for dispute in (dispute for dispute in self._disputes if dispute.about.step > step):
            since = max(fault.generation for fault in dispute.claims)
            won = [other for other in self._all if other.winners(since)]
            for slot in dispute.sides:
                beaten = {loser for other in won if slot in other.winners(since) for loser in other.losers}
                if not (dispute.right is None and beaten and beaten | {slot} >= dispute.sides.keys()):
                    found[dispute.party] |= {slot, *map(m.slot_of, dispute.successors({slot}))}
        return found

    # Results.

    def settle(self, step: int, of: m.ResultKind, results: Callable[[], Results], agreed: bool) -> None:
        """Clears the sides whose claims these results confirm. Unless the replicas `agreed`, no side can do that."""
        for dispute in self._at(step, of):
            values = _values(results(), name := dispute.about.name)
            values = {w: value for w, value in values.items() if agreed or m.slot_of(w) not in dispute.sides}
            if (right := dispute.right or dispute.best(values)) is not None:
                self._blame.confirm(m.DisputedResult(step, of, name, right))

    def unsettled(self, step: int, of: m.ResultKind, results: Callable[[], Results]) -> Culprits:
        """The workers whose results do not count, although the replicas agree."""
        found: dict[str, m.DisputedResult | None] = {}
        held = results() if self._at(step, of) else {}
        lone = {party: lone_holders(held, party) for party in {dispute.party for dispute in self._at(step, of)}}
        for dispute in self._at(step, of):
            values = _values(held, name := dispute.about.name)
            for worker in lone[dispute.party] - values.keys():
                if claim := dispute.sides.get(m.slot_of(worker)):
                    found.setdefault(worker, claim)
            if unproven := dispute.unproven(values):
                found = {w: None for w in lone_holders(held, m.machine_of) if m.machine_of(w) in unproven} | found
            found = dict.fromkeys(lone[dispute.party] & dispute.untested(values)) | found
            if not dispute.accepts(values):
                found |= {worker: m.DisputedResult(step, of, name, value) for worker, value in values.items()}
        disputed = {dispute.about.name for dispute in self._at(step, of)}
        for dispute in self._at(step, of):
            for worker, name in dispute.held_alone(held):
                if name not in disputed and held[worker][name] not in dispute.got_by_others(worker, name):
                    found.setdefault(worker, m.DisputedResult(step, of, name, held[worker][name]))
        return dict(sorted(found.items()))

    def unchecked(self, step: int, results: Callable[[], Results], workers: Collection[str]) -> tuple[str, ...]:
        """The `workers` that need a replica for their update to `step`, and have had none to check it."""
        found = self._blame.doubted(workers)
        found = found and found & lone_holders(results(), m.slot_of)
        if on_doubted_hosts := self._blame.on_doubted_hosts(workers):
            found |= on_doubted_hosts & lone_holders(results(), self._blame.party_of)
        for party, slots in self._early(step).items():
            found |= {worker for worker in lone_holders(results(), party) if m.slot_of(worker) in slots}
        return tuple(sorted(found))

    # Layouts.

    def risk(self, groups: Sequence[Sequence[str]], names: Callable[[int], Collection[str]], step: int) -> Risk:
        """Of computing `step` in these data-parallel groups. `names` gives a stage's layer states."""
        unchecked, deadlocked, repeating, on_trial = self._blame.unwitnessed(groups), set[str](), set[str](), set[str]()
        if not self._disputes:
            return Risk(unchecked, deadlocked, on_trial, repeating)

        def lone(party: Party, slots: Collection[str]) -> set[str]:
            return {w for group in groups if len(set(map(party, group))) == 1 for w in group if m.slot_of(w) in slots}

        for party, slots in self._early(step).items():
            unchecked |= lone(party, slots)
        disputes, promising = self._at(step, "sum") + self._at(step, "update"), set[str]()
        doubted = self._blame.doubted({worker for dispute in disputes for worker in dispute.heard})
        for dispute in disputes:
            on_trial |= (alone := lone(dispute.party, dispute.sides))
            holders = [w for stage, group in enumerate(groups) if dispute.about.name in names(stage) for w in group]
            for machine in dispute.unproven(holders):
                on_trial.update(*(group for group in groups if all(m.machine_of(w) == machine for w in group)))
            on_trial |= (untested := lone(dispute.party, set(map(m.slot_of, dispute.untested(holders)))))
            if dispute.right is not None:
                unchecked |= untested
                if dispute.about.of == "sum" and self.undecided():  # It breaks no tie if it spoils every attempt.
                    incorrigible = dispute.incorrigible()
                    unchecked.update(w for group in groups for w in group if m.slot_of(w) in incorrigible)
                continue
            if not (parties := dispute.parties(holders)) <= dispute.parties(dispute.heard):
                promising |= alone
                continue
            if len(parties) == 1:
                on_trial.update(holders)
                unchecked.update(holders if dispute.only_repeat(holders) else ())
            on_trial |= dispute.outvoted(holders)
            if not doubted.isdisjoint(dispute.heard):
                deadlocked.update(holders)
                repeating.update(worker for worker in holders if m.slot_of(worker) in dispute.sides)
        # Even a doubted side may be alone for this one step, if that can show whether it was right.
        unchecked -= promising - self.refuted(promising)
        return Risk(unchecked | _beyond_comparison(disputes, groups, names), deadlocked, on_trial, repeating)


def _beyond_comparison(
    disputes: Sequence[_Dispute], groups: Sequence[Sequence[str]], names: Callable[[int], Collection[str]]
) -> set[str]:
    """The claimants that would be alone with a layer state for which no other party has had a result."""
    held: dict[str, set[str]] = defaultdict(set)
    for stage, group in enumerate(groups):
        for worker in group:
            held[worker].update(names(stage))
    return {w for dispute in disputes for w, name in dispute.held_alone(held) if not dispute.got_by_others(w, name)}

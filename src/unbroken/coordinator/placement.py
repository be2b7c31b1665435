"""Who goes where: the layout after a halt, and between halts, whether a better one is worth stopping for."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from functools import cache, partial

import msgspec

from unbroken import events
from unbroken.coordinator.calibration import Calibration, measured_link
from unbroken.coordinator.charter import Charter
from unbroken.coordinator.lobby import Lobby, pay_for_a_halt
from unbroken.coordinator.recovery import current_parts
from unbroken.coordinator.repair import Mended, mend
from unbroken.coordinator.returners import Returners
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.school import School
from unbroken.coordinator.speeds import Speeds
from unbroken.plan.costs import Costs, halt_seconds
from unbroken.plan.drafts import REMOTE_BYTES_PER_SECOND
from unbroken.plan.layout import Layout, Quotas, share_out
from unbroken.plan.planner import VERY_SLOW, Candidate, Planner
from unbroken.wire import messages as m
from unbroken.wire import timings

_GAIN, _GAIN_SECONDS = 0.04, 0.01
"""What a new layout must take off a step, as predicted, to be worth a halt."""
_RESTLESS_STEPS, _MOST_GAIN = 10, 0.15
"""Each change made for speed alone within so many steps raises that, since it shows that speeds do not last."""
_SHIFT = 0.03
"""Of a pool's capacity, or of everybody's. After a smaller change, no other layout can gain enough."""
_WAIT_SHARE = 0.08
"""Of a step, for which all would rather wait for a newcomer than do without it for longer."""
_DEALING_GAIN = 0.02
"""What other quotas must take off the time of a pool's last worker. They need no halt."""
_URGENT_CHANGE = 0.3
"""Of a speed. Then a new layout is planned at once, and not while the next step runs."""
_SLOWEST, _FASTEST = 0.5, 2.0
"""Of a remembered speed. A host that was slower may have been about to fail, and must get work to show how it is."""


class Placement:
    def __init__(self, charter: Charter, roster: Roster) -> None:
        self.layout: Layout | None = None
        """The last that stood, under any coordinator."""
        self.planner = Planner(charter.facts, charter.wishes)
        self.speeds = Speeds(charter.facts, charter.deadline, self._hunch)
        self.calibration = Calibration(charter.facts)
        self.school = School(charter.facts)
        self.returners = Returners()
        self.halt_wanted = False
        self.welcoming = False
        """Whether the newcomers that are ready are worth a halt, as of the last step's end."""
        self._lobby = Lobby()
        self._charter, self._facts, self._roster = charter, charter.facts, roster
        self._costs = Costs(charter.facts)
        self._awaited: set[str] = set()
        """Newcomers that cannot catch up in the background, or need not. The next halt takes them in."""
        self._proposal: Layout | None = None
        self._considered: Set[str] = set()
        """The workers that the proposal was made for."""
        self._faster = False
        """Whether the proposal is worth a halt even apart from what its newcomers add."""
        self._stale = True
        self._searched: Sequence[float] = ()
        """The `_capacities` at the last search among all layouts."""
        self._step_seconds = 0.0
        self._head_start = 0.0
        """Seconds by which a step with all who are awaited would be shorter than one without them."""
        self._abandoned = 0, 0
        """The last step that was given up for newcomers, and for how many workers."""
        self._rebalanced: list[int] = []
        """The steps of recent layouts that had the same workers as the one before."""
        self._timed: dict[str, str] = {}
        """The workers of the last step, with their hosts."""

    def usable(self, workers: Iterable[str]) -> list[str]:
        """Those to lay out. None, if they are too few for a pipeline."""
        return [worker.id for worker in self.planner.usable([self._candidate(w) for w in sorted(workers)])]

    def least_workers(self) -> int:
        memory = max((report.peer.memory for report in self._roster.live.values()), default=self._charter.memory)
        return self.planner.least_stages(memory) or 0

    def heartbeat(self) -> float:
        return timings.heartbeat(self._charter.deadline, self._roster.crowd)

    def outsiders(self, team: Set[str]) -> set[str]:
        """Workers that are ready to take part, and do not."""
        others = self._roster.live.keys() - team - self._roster.aside
        return others - self._roster.quiet(others, self.heartbeat())

    def host_speeds(self) -> dict[str, tuple[float, ...]]:
        """As in `Charter.speeds`. Until a step has been timed, those still stand."""
        speeds = defaultdict(list)
        for worker, host in self._timed.items():
            speeds[host].append(round(self.speeds.of(worker), 2))
        return {host: tuple(own) for host, own in (speeds or self._charter.speeds).items()}

    # At a halt.

    def admit(self, team: Set[str], step: int) -> set[str]:
        """Ends the pupils' courses, and returns the outsiders that the halt takes in."""
        admitted, self._awaited = self.school.close(step) | self._awaited, set()
        return admitted & self.outsiders(team)

    def choose(
        self, workers: Sequence[str], reports: Mapping[str, m.Report], state: m.Holding, may_repair: bool
    ) -> tuple[Layout, m.Repair | None]:
        proposal, self._proposal, self._stale = self._proposal, None, True
        considered, self._considered, self.halt_wanted, self._faster = self._considered, set(workers), False, False

        @cache
        def planned() -> Layout:
            candidates = [self._candidate(w, current_parts(reports[w].holding, state)) for w in workers]
            return self.planner.plan(candidates, self.layout, hurry=True).layout

        if may_repair and (mended := self._mend(reports, state, lambda: self._busiest(planned()))):
            return mended.layout, mended.repair
        if proposal and set(proposal.workers) <= set(workers) <= considered:
            if self.layout and set(proposal.workers) == set(self.layout.workers):
                self._rebalanced.append(state.step)
            return proposal, None
        return planned(), None

    def describe(self, layout: Layout) -> tuple[events.Placement, ...]:
        return tuple(
            events.Placement(peer.id, peer.host, peer.pid, layout.layers_of(stage), stage)
            for stage, pool in enumerate(layout.pools)
            for peer in (self._roster.live[worker].peer for worker in pool)
        )

    def _busiest(self, layout: Layout) -> float:
        """The seconds of passes in a step."""
        loads = layout.loads([layer.seconds for layer in self._facts.layers])
        return max(load / self.speeds.of(worker) for worker, load in loads.items())

    def _mend(self, reports: Mapping[str, m.Report], state: m.Holding, afresh: Callable[[], float]) -> Mended | None:
        if self.layout is None:
            return None
        offers = {}
        for stage, pool in enumerate(self.layout.pools):
            parts = self._facts.parts(self.layout.layers_of(stage))
            for report in (reports[worker] for worker in pool if worker in reports):
                if isinstance(report.answer, m.Inventory) and current_parts(report.holding, state).issuperset(parts):
                    offers[report.peer.id] = report.answer.progress
        speeds = {worker: self.speeds.of(worker) for worker in offers}
        mended = mend(self._facts, self.layout, state.step + 1, offers, speeds, afresh)
        # A two-way pipeline has half as many pools as stages, so each can keep a worker and still too few remain.
        return mended if mended and self._fits(mended.layout) and self.usable(mended.layout.workers) else None

    def _fits(self, layout: Layout) -> bool:
        """A smaller pool has larger quotas, which fill more of the same windows."""
        return all(
            self._costs.stage_memory(layout, stage) <= min(self._roster.live[worker].peer.memory for worker in pool)
            for stage, pool in enumerate(layout.pools)
        )

    # While the workers compute.

    def observe(self, votes: Mapping[str, m.Vote]) -> bool:
        """Takes a step's times. True if they call for a new layout at once."""
        assert self.layout is not None
        busy, times = {w: vote.busy for w, vote in votes.items()}, {w: vote.layer_seconds for w, vote in votes.items()}
        self._timed = {worker: self._roster.live[worker].peer.host for worker in votes}
        local = len({_machine(self._roster.live[worker].peer) for worker in votes}) == 1
        if not (local or self.calibration.over):  # What the network takes is priced by the byte, and not by the layer.
            times = {w: {i: s * _own_share(votes[w]) for i, s in own.items()} for w, own in times.items()}
        if facts := self.calibration.observe(times, max(busy.values()), local):
            link = REMOTE_BYTES_PER_SECOND if local else measured_link(facts, self.layout, votes)
            self.speeds = Speeds(facts, self._charter.deadline, self._hunch)
            self._facts, self.planner, self._stale = facts, Planner(facts, self._charter.wishes, link), True
            self._searched = ()
        change = self.speeds.observe(self.layout, busy, self._roster.now, local)
        shifted = change > 0 and self._has_shifted(self._considered)
        self._stale, self._step_seconds = self._stale or shifted, max(busy.values())
        return shifted and (change > _URGENT_CHANGE or change * self._step_seconds > 2 * halt_seconds(len(busy)))

    def _capacities(self, workers: Set[str]) -> list[float]:
        """Of each pool and of all these workers, and how many of them may be better left out."""
        assert self.layout is not None
        very_slow = sum(self.speeds.of(worker) <= VERY_SLOW for worker in workers)
        return [very_slow, *(sum(map(self.speeds.of, group)) for group in (workers, *self.layout.pools))]

    def _has_shifted(self, workers: Set[str]) -> bool:
        now, then = self._capacities(workers), self._searched
        return len(now) != len(then) or not all(map(partial(math.isclose, rel_tol=_SHIFT), now, then))

    def sole_witnesses(self) -> list[str]:
        """Those in pools of two. If one stalls after a decision, nobody else can check its mate's update, and the run
        has to wait for it. So they are called back first: before the decision, the run can still go round them."""
        assert self.layout is not None
        return [worker for pool in self.layout.pools if len(pool) == 2 for worker in pool]

    def deal_again(self) -> Quotas:
        """Those for the next step, or none if they stay as they are."""
        assert self.layout is not None
        quotas = []
        for pool, old in zip(self.layout.pools, self.layout.quotas, strict=True):
            speeds = [self.speeds.next_of(worker) for worker in pool]
            new = share_out(sum(old), speeds)
            before, after = (max(n / speed for n, speed in zip(q, speeds, strict=True)) for q in (old, new))
            quotas.append(new if after < (1 - _DEALING_GAIN) * before else old)
        layout = msgspec.structs.replace(self.layout, quotas=tuple(quotas))
        if layout.quotas == self.layout.quotas or not self._fits(layout) or self._ends_repairs(layout):
            return ()
        self.layout = layout
        return layout.quotas

    def _ends_repairs(self, layout: Layout) -> bool:
        """Until the next halt, a worker holds its buffers for repairs even if its quota leaves no room for them."""
        assert self.layout is not None
        return any(
            self._costs.allowance(self.layout, stage, memory, True).repairs
            and not self._costs.allowance(layout, stage, memory, True).repairs
            for stage, pool in enumerate(layout.pools)
            for memory in {self._roster.live[worker].peer.memory for worker in pool}
        )

    def look_ahead(self, team: Set[str], step: int, generation: int) -> dict[str, m.Learn]:
        """Plans for everyone who is here, if anything has changed. Returns the first orders of new pupils."""
        assert self.layout is not None
        workers, courses = team | (self.outsiders(team) - self._roster.leaving), self.school.courses
        if workers == self._considered and not self._stale:
            return {}
        self._considered, self._stale = workers, False
        self.school.forget_all_but(self._roster.live.keys() - team)
        held = {worker: frozenset(self._roster.live[worker].holding.digests) for worker in team}
        held |= {worker: frozenset(self._facts.parts(course.order.layers)) for worker, course in courses.items()}
        back = {w: self.returners.nearly_current(self._roster.live[w].holding, step) for w in workers - held.keys()}
        everyone = [self._candidate(w, held.get(w) or back.get(w, frozenset())) for w in sorted(workers)]
        self._rebalanced = [then for then in self._rebalanced if 0 <= step - then < _RESTLESS_STEPS]
        future = self._propose(everyone, team)
        newcomers = set(future.workers) - held.keys()
        if len(workers) > 2 * len(team):  # Then waiting for them costs less than going on without them.
            self._awaited |= newcomers
        elif not self.school.fed() and pay_for_a_halt(len(newcomers), len(team)):
            # A halt would set the pupils back. And the updates that these have missed are not kept for long.
            self._awaited |= {w for w in newcomers if back[w] and self._has_most(back[w], future, w)}
        return self._enrol(newcomers - self._awaited, future, step, generation)

    def _propose(self, everyone: Sequence[Candidate], team: Set[str]) -> Layout:
        """The best layout. A search among all takes a crowd's coordinator long, so mostly we adapt the present one."""
        assert self.layout is not None
        if search := self._has_shifted(self._considered):
            self._searched = self._capacities(self._considered)
        plan = self.planner.plan(self.planner.usable(everyone), self.layout, hurry=not search)
        seconds, placed = self.planner.predict(self.layout, everyone), set(plan.layout.workers)
        due_to_size = min(len(team) / len(placed), 1)
        self._faster = seconds * due_to_size - plan.seconds > self._least_gain(seconds, len(everyone))
        self._proposal = plan.layout if self._faster or placed - team or self.school.courses else None
        if self._faster or (self._proposal and self._proposal.cuts != self.layout.cuts):
            self._searched = ()  # Until it stands, only a search would find it again.
        self._head_start = seconds - plan.seconds if len(placed) > 2 * len(team) else 0.0
        return plan.layout

    def _least_gain(self, seconds: float, workers: int) -> float:
        """What a new layout must take off a step of so many seconds. What pays within one step is always enough."""
        share = min(_GAIN * max(len(self._rebalanced), 1) ** 1.5, _MOST_GAIN)
        return max(min(share * seconds, halt_seconds(workers)), _GAIN * seconds, _GAIN_SECONDS)

    def parts_to_keep(self, team: Set[str], step: int) -> tuple[str, ...]:
        return self.returners.parts_to_keep(self._roster.away({*team, *self.school.courses}), step)

    def abandons_step(self, step: int, elapsed: float) -> bool:
        """Whether so many have come that it is quicker to start the step again with them. Each time it takes more."""
        crowd = step, len(self._considered)
        if self._head_start - elapsed < self._charter.deadline or crowd <= self._abandoned:
            return False
        self._abandoned, self._head_start = crowd, 0.0
        return True

    def wants_halt(self, team: Set[str]) -> bool:
        # Lessons take two more steps, and any fault ends them. Where steps are long, a wait for the state costs less.
        self._awaited |= self.school.quick_to_fill(_WAIT_SHARE * self._step_seconds)
        outsiders, anyway = self.outsiders(team), self.halt_wanted or self._faster
        placed = self._proposal.workers if self._proposal else ()
        coming = ((outsiders & self.school.building()) | (outsiders - self._considered)) - self._awaited
        ready = (outsiders - coming) & {*self._awaited, *self.school.courses, *placed}
        opens = self._lobby.opens(ready, coming, len(team), self._roster.now, self._step_seconds)
        self.welcoming = opens or anyway or bool(self.school.fed())
        if self.welcoming and self._awaited & outsiders:
            return True
        # A halt would set the pupils back, and their joining brings one anyway.
        return (opens or anyway) and not self.school.courses

    def _enrol(self, newcomers: Set[str], future: Layout, step: int, generation: int) -> dict[str, m.Learn]:
        assert self.layout is not None
        peers, orders = {worker: report.peer for worker, report in self._roster.live.items()}, {}
        for worker in sorted(newcomers):
            # One that is ahead of us followed a rival, and its state is worth more than ours.
            ahead = self._roster.live[worker].holding.step > step + 1
            stage = future.stage_of(worker)
            layers, size = future.layers_of(stage), self._costs.stage_activations(future, stage)
            if not ahead and (order := self.school.enrol(peers[worker], layers, self.layout, peers, generation, size)):
                orders[worker] = order
            else:
                self._awaited.add(worker)
        return orders

    def _has_most(self, parts: Set[str], layout: Layout, worker: str) -> bool:
        needed = self._facts.parts(layout.layers_of(layout.stage_of(worker)))
        return 2 * sum(part in parts for part in needed) >= len(needed)

    def _hunch(self, worker: str) -> float:
        report = self._roster.live.get(worker)
        remembered = report and self._charter.speeds.get(report.peer.host)
        return min(max(statistics.median(remembered), _SLOWEST), _FASTEST) if remembered else 1.0

    def _candidate(self, worker: str, parts: frozenset[str] = frozenset()) -> Candidate:
        peer = self._roster.live[worker].peer
        return Candidate(worker, peer.memory, parts, self.speeds.of(worker), _machine(peer))


def _own_share(vote: m.Vote) -> float:
    """The share of its passes' time in which the worker had a core."""
    return max(1 - vote.preempted / vote.busy, 0.5) if vote.busy else 1.0


def _machine(peer: m.Peer) -> str:
    return peer.machine or peer.host

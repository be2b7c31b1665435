"""Load balancing. From the times in the workers' votes, `Balancer` adjusts four things.

- The layers' profiled times: all after the first steps (calibration.py), and any that proves wrong (layer_drift.py).
- Each worker's quota of micro-batches, after any step, by its estimated speed (speeds.py) and by how often it
  stalls (unsteady.py). This needs no quiesce.
- The price of the links between sites (site_links.py), and of any host's link that is thin (thin_links.py).
- The layout, once a better one would have paid for the change (challenger.py). The search is in plan/planner.py,
  and runs in slices (planning.py). The new layout stays unless it measures slower (layout_trial.py).
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence, Set
from functools import cache, partial
from itertools import islice
from typing import NamedTuple

import msgspec

from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.balancer.calibration import Calibration, measured_link
from unbroken.coordinator.balancer.challenger import Challenger
from unbroken.coordinator.balancer.first_speeds import FirstSpeeds, machine
from unbroken.coordinator.balancer.layer_drift import LayerDrift
from unbroken.coordinator.balancer.layout_trial import LayoutTrial
from unbroken.coordinator.balancer.losses import Losses
from unbroken.coordinator.balancer.planning import SHORT_WORK, THOROUGH_WORK, Planning, Request
from unbroken.coordinator.balancer.site_links import SiteLinkMeter
from unbroken.coordinator.balancer.speeds import JUMP, SAMPLE_SECONDS, Speeds
from unbroken.coordinator.balancer.thin_links import ThinLinks
from unbroken.coordinator.balancer.unsteady import UnsteadyWorkers
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.witnesses import checks_all, enlist_spares, racks_in
from unbroken.plan.budget import Budget
from unbroken.plan.candidate import ThinLink, WorkerSpec, is_in_one_rack
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout, Quotas, balance_quotas
from unbroken.plan.packing import Shortfall
from unbroken.plan.planner import VERY_SLOW, Plan, Planner
from unbroken.preflight.profile import JobProfile

_PREDICTION_ERROR = 0.04
"""This fraction of a step is taken off any predicted gain."""
_WORKERS_LAST_SECONDS, _LAYER_TIMES_LAST_SECONDS = 20.0, 600.0
"""How long a new set of workers, and corrected layer times, are expected to last. New speeds may not last at all."""
_MIN_SHIFT = 0.06
"""Unless a group's total speed, or the run's, changes by this fraction, no other layout can gain enough."""
_MIN_QUOTA_GAIN = 0.02
"""The fraction that new quotas must take off the time of a group's slowest worker."""
_TIMED_REPLICAS = 16
"""A layer's time is taken from this many of its workers at most, since the decision on the step waits for that."""
_NEGLIGIBLE = 0.1
"""If a large run's passes take less than this share of a step, balancing them costs more than it can gain."""
_PAUSE, _RECENT_STEPS = 10, 10
"""A step whose passes took this many times as long as in any recent step had a pause, and says nothing about speeds."""
_REMEASURED_STEPS, _CLEARLY_FASTER = 3, 2
"""For so many steps without a thin link, a rate that is this many times the known one takes its place."""


class _Search(NamedTuple):
    """A plan for the next proposal, which may take several turns of the loop."""

    request: Request
    available: Set[str]
    terms: tuple[Set[str], bool, bool]
    """The members, whether there are learners, and whether the shape must be kept."""
    foreseeable_seconds: float


class Balancer:
    def __init__(self, config: CoordinatorConfig, membership: Membership) -> None:
        self.layout: Layout | None = None
        """The last layout that was in force, under this coordinator or an earlier one."""
        self.profile, self.planner = config.profile, Planner(config.profile, config.layout_config)
        self.planning = Planning()
        self._search: _Search | None = None
        self._owes_thorough_search = False
        """Set by a measurement that should last. It makes up for what the budget has cut from earlier plans."""
        self._shallow_planner = cache(self._planner_for)
        self.first_speeds = FirstSpeeds(config.speeds, membership)
        self.speeds = Speeds(config.profile, config.deadline, self.first_speeds.of)
        self.thin_links = ThinLinks(config.deadline, config.generation, membership)
        self.step_seconds = 0.0
        self.proposal: Layout | None = None
        """The layout to switch to at the next quiesce."""
        self.planned_for: Set[str] = set()
        """The workers that were available for the last plan."""
        self.must_mix = False
        """Whether a repair has left a group on one machine, and the members alone can change that."""
        self._config, self._membership = config, membership
        self._costs, self._calibration = Costs(config.profile), Calibration(config.profile)
        self._drift, self._link, self._site_meter = LayerDrift(), REMOTE_BYTES_PER_SECOND, SiteLinkMeter()
        self._steps_to_remeasure = 0
        self._losses, self._unsteady = Losses(config.deadline), UnsteadyWorkers()
        self._recent_seconds: deque[float] = deque(maxlen=_RECENT_STEPS)
        self._plan_is_stale, self._after_eviction, self._repairing = True, False, False
        self._is_futile = False
        """Whether the passes are too small a part of a step for the workers' speeds to matter."""
        self._is_repaired = False
        """Whether the layout came from a repair, and not from the planner."""
        self._proposal_is_faster = False
        """Whether the proposal is worth a quiesce even apart from what its newcomers add."""
        self._searched_at: Sequence[float] = ()
        """The `_capacities` at the last search among all layouts."""
        self._restart_gain = 0.0
        """Seconds that the proposal would take off a step, if it more than doubles the workers or drops a thin link."""
        self._restarted = 0, 0
        """The last step that was restarted, and for how many workers and thin links."""
        self._challenger: Challenger | None = None
        self._foreseeable_seconds = _WORKERS_LAST_SECONDS
        """How long the cause of the next plan should last. A challenger is credited in advance for that time."""
        self._trial, self._promise = LayoutTrial(), 0.0
        """The fraction of a step that the proposal should save, if speed is all that it is for."""
        self._timed_hosts: dict[str, str] = {}
        """The host of each worker of the last step."""

    @property
    def wants_new_layout(self) -> bool:
        return self._after_eviction or self._proposal_is_faster

    @property
    def on_trial(self) -> m.LayoutChange | None:
        assert self.layout is not None
        return self._trial.bequest(self.layout, self.proposal, self._promise)

    @property
    def measured_costs(self) -> m.MeasuredCosts | None:
        if not self._calibration.done:
            return None
        layer_seconds = tuple(layer.seconds for layer in self.profile.layers)
        return m.MeasuredCosts(layer_seconds, self._link, tuple(self.thin_links.thin.values()))

    def slow(self) -> dict[str, float]:
        """The workers that compute slowly or have a thin link, each with its share of the usual speed."""
        return self.speeds.slow() | {worker: round(link.speed, 2) for worker, link in self.thin_links.workers().items()}

    def percent_speeds(self) -> tuple[int, ...]:
        """For `Work.speeds`."""
        assert self.layout is not None
        return tuple(max(round(100 * self.speeds.of(worker)), 1) for worker in self.layout.workers)

    def inherit(self, layout: Layout, decision: m.Decision | None) -> None:
        """Takes an earlier coordinator's last layout and decision."""
        self.layout = layout
        self._trial.inherit(decision.on_trial if decision else None, layout)
        if decision and decision.costs:
            self._link = decision.costs.link
            self.thin_links.inherit(decision.costs.thin_links)
            self._plan_with(self._calibration.adopt(decision.costs.layer_seconds))

    def usable(self, workers: Iterable[str]) -> list[str]:
        """The `workers`, if they are enough for a pipeline. Empty otherwise."""
        return [worker.id for worker in self.planner.usable([self._candidate(w) for w in sorted(workers)])]

    def min_workers(self) -> int:
        memory = max((report.peer.memory for report in self._membership.live.values()), default=self._config.memory)
        return self.planner.least_stages(memory) or 0

    def shortfall(self, workers: Set[str]) -> Shortfall:
        """What `workers` lack for a pipeline. If that is nothing, they wait for another machine to check them."""
        memories = [self._membership.live[worker].peer.memory for worker in workers]
        largest = max(memories, default=self._config.memory)
        return Shortfall(1, largest) if self.usable(workers) else self.planner.shortfall(memories, largest)

    def fits(self, layout: Layout) -> bool:
        """Whether every worker has the memory. Larger quotas keep more micro-batches in flight."""
        stages = range(len(layout.dp_groups))
        return all(self._costs.stage_memory(layout, stage) <= min(self._memories(layout, stage)) for stage in stages)

    def _memories(self, layout: Layout, stage: int) -> set[int]:
        """The memory that each of a stage's workers has for that stage."""
        live = self._membership.live
        return {live[w].peer.memory - self._costs.witness_memory(layout, w) for w in layout.dp_groups[stage]}

    def busiest(self, layout: Layout) -> float:
        """The predicted seconds of passes in one step, on the busiest worker of `layout`."""
        loads = layout.loads([layer.seconds for layer in self.profile.layers])
        return max(load / self.speeds.of(worker) for worker, load in loads.items())

    def placements(self, layout: Layout) -> tuple[events.PlacedWorker, ...]:
        return tuple(
            events.PlacedWorker(peer.id, peer.host, peer.pid, layout.layers_of(stage), stage)
            for stage, dp_group in enumerate(layout.dp_groups)
            for peer in (self._membership.live[worker].peer for worker in dp_group)
        )

    def host_speeds(self) -> dict[str, tuple[float, ...]]:
        """For a later `CoordinatorConfig.speeds`. Until a step has been timed, these are the remembered speeds."""
        speeds = defaultdict(list)
        for worker, host in self._timed_hosts.items():
            speeds[host].append(round(self.speeds.of(worker), 2))
        return {host: tuple(own) for host, own in (speeds or self._config.speeds).items()}

    # Measuring, and quotas.

    def observe(self, votes: Mapping[str, m.Vote]) -> None:
        """Takes the times of a step."""
        assert self.layout is not None
        self.thin_links.observe(votes)
        if self._repairing:  # The work of a repaired step was not shared out by the quotas.
            self._repairing = False
            return
        busy = {worker: vote.busy for worker, vote in votes.items()}
        self.step_seconds, longest = max(busy.values()), max(self._recent_seconds, default=math.inf)
        self._recent_seconds.append(self.step_seconds)
        if self.step_seconds > max(_PAUSE * longest, SAMPLE_SECONDS):
            return
        self._timed_hosts = {worker: self._membership.live[worker].peer.host for worker in votes}
        local = len({machine(self._membership.live[worker].peer) for worker in votes}) == 1
        layout = self.layout
        if self.profile.order.ramp:
            layout = layout.as_computed(sum(len(vote.stats.losses) for vote in votes.values()))
        self._time_layers(layout, votes, local)
        queued = {worker: vote.queued for worker, vote in votes.items()}
        change = self.speeds.observe(layout, busy, self._membership.now, local, queued)
        if not local:  # Workers that share cores stall by chance.
            self._unsteady.observe(layout, votes)
        running = [vote.busy - vote.queued for vote in votes.values()]
        self._is_futile = self._membership.is_large_run and max(running) < _NEGLIGIBLE * self._trial.step_seconds
        shifted = change > 0 and not self._is_futile and self._has_shifted(self.layout, self.planned_for)
        if shifted and change > JUMP:
            self._trial.forget_old_speeds()
        mean_running = statistics.fmean(running, weights=[*map(self.speeds.of, votes)])
        self._plan_is_stale |= self._trial.observe(mean_running, self._membership.now) or shifted
        self._measure_sites(self.layout, votes)
        if self._steps_to_remeasure and not (local or any(map(self.thin_links.of, votes))):
            self._remeasure_link(layout, votes)
        self._credit_challenger(self.layout)

    def judge_links(self) -> bool:
        """Takes the results of speed tests. Returns whether a link has been found thin, or well again."""
        if not self.thin_links.judge():
            return False
        self._drop_search()
        self._trial.forget_old_speeds()
        self._steps_to_remeasure = _REMEASURED_STEPS
        self._plan_is_stale, self._searched_at, self._challenger = True, (), None
        self._foreseeable_seconds = max(self._foreseeable_seconds, _WORKERS_LAST_SECONDS)
        return True

    def _remeasure_link(self, layout: Layout, votes: Mapping[str, m.Vote]) -> None:
        """A link that was thin from the start has lowered the rate that was measured for all."""
        self._steps_to_remeasure -= 1
        rate = measured_link(self.profile, layout, votes, self._site_of)
        if rate > _CLEARLY_FASTER * self._link:
            self._link = rate
            self._plan_anew()

    def _measure_sites(self, layout: Layout, votes: Mapping[str, m.Vote]) -> None:
        sites = {worker: self._site_of(worker) for worker in votes}
        is_spread = len(set(sites.values())) > 1
        crossings = self.planner.crossings(layout, [*map(self._candidate, layout.workers)]) if is_spread else {}
        if self._site_meter.observe(layout, votes, sites, crossings, self._trial.step_seconds, self._membership.now):
            self._plan_anew()

    def _credit_challenger(self, layout: Layout) -> None:
        if challenger := self._challenger:
            workers = [self._candidate(worker) for worker in layout.workers]
            before, after = (self.planner.predict(one, workers) for one in (layout, challenger.layout))
            challenger.add_step(self._sure_gain(before, after))
            self._plan_is_stale |= challenger.has_won
            self._challenger = None if challenger.has_lost else challenger

    def _time_layers(self, layout: Layout, votes: Mapping[str, m.Vote], local: bool) -> None:
        times = {
            worker: _layer_seconds(votes[worker], quota, local)
            for dp_group, quotas in zip(layout.dp_groups, layout.quotas, strict=True)
            for worker, quota in islice(zip(dp_group, quotas, strict=True), _TIMED_REPLICAS)
        }
        running = max(vote.busy - vote.queued for vote in votes.values())
        if not self._calibration.done:
            if profile := self._calibration.observe(times, running, local):
                self._link = REMOTE_BYTES_PER_SECOND if local else measured_link(profile, layout, votes, self._site_of)
                self._plan_with(profile)
        elif factors := self._drift.observe(self.profile, times, running):
            layers = tuple(layer.scaled(factors.get(index, 1.0)) for index, layer in enumerate(self.profile.layers))
            self._plan_with(msgspec.structs.replace(self.profile, layers=layers))

    def _plan_with(self, profile: JobProfile) -> None:
        """Takes corrected layer times. The speeds were judged by the wrong ones, so they are measured anew."""
        self.profile, self.speeds = profile, Speeds(profile, self._config.deadline, self.first_speeds.of)
        self._plan_anew()

    def _plan_anew(self) -> None:
        """After a measurement of the job or the network, which should last."""
        self._drop_search()
        self.planner = self._planner_for(self._config.layout_config.max_stages)
        self._shallow_planner.cache_clear()
        self._owes_thorough_search = True
        self._plan_is_stale, self._searched_at, self._challenger = True, (), None
        self._foreseeable_seconds = _LAYER_TIMES_LAST_SECONDS

    def _planner_for(self, max_stages: int | None) -> Planner:
        config = msgspec.structs.replace(self._config.layout_config, max_stages=max_stages)
        return Planner(self.profile, config, self._link, self._site_meter.links)

    def rebalance_quotas(self) -> Quotas:
        """The quotas for the next step. Empty if they stay as they are."""
        assert self.layout is not None
        if self._is_futile:
            return ()
        old, self.layout = self.layout, self._with_balanced_quotas(self.layout)
        return () if self.layout is old else self.layout.quotas

    def _with_balanced_quotas(self, layout: Layout) -> Layout:
        quotas = []
        for dp_group, old in zip(layout.dp_groups, layout.quotas, strict=True):
            speeds = self._unsteady.discounted(dp_group, [*map(self.speeds.predict, dp_group)], sum(old))
            new = balance_quotas(sum(old), speeds, layout.bidirectional)
            before, after = (max(n / speed for n, speed in zip(q, speeds, strict=True)) for q in (old, new))
            quotas.append(new if after < (1 - _MIN_QUOTA_GAIN) * before else old)
        balanced = msgspec.structs.replace(layout, quotas=tuple(quotas))
        if balanced.quotas == layout.quotas or not self.fits(balanced) or self._displaces_repairs(layout, balanced):
            return layout
        return balanced

    def _displaces_repairs(self, old: Layout, new: Layout) -> bool:
        """Whether `new` needs the memory of a worker's repair buffers, which it holds until the next quiesce."""
        for stage in range(len(new.dp_groups)):
            for memory in self._memories(new, stage):
                before, after = (self._costs.memory_budget(one, stage, memory, True) for one in (old, new))
                if before.repairs > after.repairs or before.keeps_sums > after.keeps_sums:
                    return True
        return False

    # Layouts. `held` has the available workers, each with the names of the layer states that it holds.
    # Each method that plans may raise `StillPlanning`.

    def plan(self, held: Mapping[str, frozenset[str]]) -> Layout:
        """A quick plan, for when all workers are waiting."""
        return self._plan_for_waiting_workers(
            Request(self.planner, self._candidates(held), self.layout, keep_shape=True)
        )

    def plan_shallow(self, held: Mapping[str, frozenset[str]]) -> Layout:
        """A plan with the fewest stages, and so with the most replicas."""
        candidates = self._candidates(held)
        planner = self._shallow_planner(self.planner.fewest_stages(candidates))
        return self._plan_for_waiting_workers(Request(planner, candidates))

    def plan_as_equals(self, held: Mapping[str, frozenset[str]]) -> Layout:
        """A plan that leaves out no worker for being slow, and as few as it can for being small."""
        candidates = tuple(worker._replace(speed=1.0, thin_link=None) for worker in self._candidates(held))
        return self._plan_for_waiting_workers(Request(self.planner, candidates, fewest_spares=True))

    def _plan_for_waiting_workers(self, request: Request) -> Layout:
        self._drop_search()
        return self._with_spares_as_witnesses(self.planning.plan(request).layout, request.workers)

    def _with_spares_as_witnesses(self, layout: Layout, workers: Iterable[WorkerSpec]) -> Layout:
        """A slow spare only has to keep up with the updates. A thin link would hold up every sum."""
        spares = {worker.id for worker in workers if not worker.thin_link}.difference(layout.workers)
        return enlist_spares(layout, self._costs, self._membership.live, spares)

    def _drop_search(self) -> None:
        """What the search was to look into is left to the next."""
        if search := self._search:
            self.planning.cancel(search.request)
            self._search, self._plan_is_stale = None, True
            self._foreseeable_seconds = max(self._foreseeable_seconds, search.foreseeable_seconds)
            self._searched_at = self._searched_at if search.request.keep_shape else ()

    def is_planning_for(self, workers: Set[str]) -> bool:
        """Whether a plan is under way, and is worth waiting for. A thorough search must keep no newcomer waiting."""
        if (search := self._search) and search.request.work == THOROUGH_WORK and workers != search.available:
            self._drop_search()
        return self.planning.pending is not None

    def has_planned_for(self, workers: Set[str]) -> bool:
        return workers == self.planned_for and not (self._plan_is_stale or self._search)

    def propose(
        self,
        held: Mapping[str, frozenset[str]],
        members: Set[str],
        step: int,
        has_learners: bool,
        keep_shape: bool = False,
    ) -> Layout:
        """Plans while the workers compute, and keeps the result as the `proposal` if it is worth switching to."""
        assert self.layout is not None
        terms = set(members), has_learners, keep_shape
        # Workers that have arrived during a search wait for the next. Or none might end while hosts trickle in.
        if self._search and not (self._search.terms == terms and self._search.available <= held.keys()):
            self._drop_search()
        available = self._search.available if self._search else set(held)
        candidates = [self._candidate(worker, held[worker]) for worker in sorted(available)]
        seconds = self.planner.predict(self.layout, candidates)
        if self._search is None:
            foreseeable, self._foreseeable_seconds, self._plan_is_stale = self._foreseeable_seconds, 0.0, False
            if not (keep_shape or has_learners) and (proven := self._proven_layout(seconds, candidates)):
                self.proposal, self._proposal_is_faster = self._with_balanced_quotas(proven), True
                self.planned_for = available
                return self.proposal
            # A search among all layouts takes long in a large run, so usually the present layout is only adapted.
            if is_full := not (keep_shape or self._is_futile) and self._has_shifted(self.layout, available):
                self._searched_at = self._capacities(self.layout, available)
            workers = tuple(self.planner.usable(candidates))
            request = Request(self.planner, workers, self.layout, not is_full, fewest_spares=keep_shape)
            if is_full and self._owes_thorough_search and available <= self.planned_for and not has_learners:
                request = request._replace(work=THOROUGH_WORK)
            self._search = _Search(request, available, terms, foreseeable)
        plan, foreseeable = self.planning.plan(self._search.request), self._search.foreseeable_seconds
        self._owes_thorough_search &= self._search.request.work < THOROUGH_WORK
        self._search, self.planned_for, self._promise = None, available, 0.0
        if len(set(map(m.machine_of, plan.layout.workers))) == 1 and checks_all(self._membership.live):
            self.proposal = self.layout if has_learners else None  # The second machine stays, however slow it is.
            return self.layout
        if (witnessed := self._with_spares_as_witnesses(plan.layout, candidates)) != plan.layout:
            plan = Plan(witnessed, self.planner.predict(witnessed, candidates))
        placed = set(plan.layout.workers)
        faster = placed <= members and self._challenge(plan, seconds, candidates, foreseeable)
        # A repair may have left a group on one host, or in one rack.
        safer = placed == members and not keep_shape and self._confined(plan.layout) < self._confined(self.layout)
        self.must_mix = self._is_repaired and not keep_shape and self._can_mix(members, held)
        self._proposal_is_faster = faster or safer
        self._promise = 1 - plan.seconds / seconds if faster and not safer else 0.0
        self.proposal = plan.layout if faster or safer or placed - members or has_learners else None
        if self.proposal and self.proposal.cuts != self.layout.cuts:
            self._searched_at = ()  # Until the proposal is in force, only a search would find it again.
        drops_thin_link = faster and any(map(self.thin_links.of, members - placed))
        self._restart_gain = seconds - plan.seconds if len(placed) > 2 * len(members) or drops_thin_link else 0.0
        return plan.layout

    def _proven_layout(self, seconds: float, workers: Sequence[WorkerSpec]) -> Layout | None:
        """The previous layout if that measured faster, or a challenger that has won. A step now takes `seconds`."""
        assert self.layout is not None
        if fallback := self._trial.fallback:
            self._promise = 0.0
            members = set(self.layout.workers)
            if fallback.quotas and set(fallback.workers) == members:
                return fallback
            return self.planner.adapt(fallback, [worker for worker in workers if worker.id in members])
        if not (self._challenger and self._challenger.has_won):
            return None
        self._promise = 1 - self.planner.predict(self._challenger.layout, workers) / seconds
        return self._challenger.layout

    def _challenge(self, plan: Plan, seconds: float, workers: Sequence[WorkerSpec], foreseeable: float) -> bool:
        """Makes the plan the challenger if it beats the layout and the last challenger. Returns whether it has won."""
        last = self._challenger
        to_beat = min(seconds, self.planner.predict(last.layout, workers)) if last else seconds
        if self._sure_gain(to_beat, plan.seconds) <= 0:
            return False
        steps = max(foreseeable / max(plan.seconds, self._trial.step_seconds), 1)
        saved = (last.saved_seconds if last else 0.0) + steps * self._sure_gain(seconds, plan.seconds)
        self._challenger = Challenger(plan, self.planner.change_seconds(plan, workers), saved)
        return self._challenger.has_won

    def take_proposal(self, workers: Sequence[str], step: int, repairing: bool) -> Layout | None:
        """Call this when `workers` are laid out. Returns the proposal, if it suits them and there is no repair."""
        self._drop_search()
        lost = set(self.layout.workers if self.layout else ()).difference(workers)
        self._losses.note(map(m.machine_of, lost), self._membership.now)
        proposal, planned_for = self.proposal, self.planned_for
        self.proposal, self.planned_for, self._plan_is_stale, self._repairing = None, set(workers), True, repairing
        self._after_eviction = self._proposal_is_faster = self.must_mix = False
        self._is_repaired, self._challenger, self._foreseeable_seconds = repairing, None, _WORKERS_LAST_SECONDS
        if repairing or not proposal or not set(proposal.workers) <= set(workers) <= planned_for:
            proposal = None
        if self.layout:
            self._trial = self._trial.after(self.layout, workers, proposal, self._promise)
        return proposal

    def follow_eviction(self) -> None:
        """A `layout` event follows every eviction, even of a worker without a place, unless a quiesce is too costly."""
        self._after_eviction |= not self._membership.is_large_run

    def should_restart_step(self, step: int, elapsed: float) -> bool:
        """Whether it is quicker to start the step again in the proposal. Each time takes more workers or thin links."""
        restart = step, len(self.planned_for) + len(self.thin_links.thin)
        if self._restart_gain - elapsed < self._config.deadline or restart <= self._restarted:
            return False
        self._restarted, self._restart_gain = restart, 0.0
        return True

    def _confined(self, layout: Layout) -> tuple[int, int, int]:
        """How many groups are on one machine, in one rack where there are several, and only on unreliable machines."""
        racks = racks_in(layout, self._membership.live)
        in_one_rack = sum(is_in_one_rack([racks[worker] for worker in group]) for group in layout.dp_groups)
        unreliable = sum(len(group) > 1 and all(map(self._is_unreliable, group)) for group in layout.dp_groups)
        return _on_one_host(layout), in_one_rack, unreliable

    def _can_mix(self, members: Set[str], held: Mapping[str, frozenset[str]]) -> bool:
        assert self.layout is not None
        unmixed = _on_one_host(self.layout)
        workers = self.usable(members) if unmixed else []
        if not workers:
            return False
        request = Request(self.planner, self._candidates({w: held[w] for w in workers}), self.layout, keep_shape=True)
        return _on_one_host(request.solve(Budget(SHORT_WORK)).layout) < unmixed

    def _sure_gain(self, before: float, after: float) -> float:
        """The seconds between two predicted step times, less their likely error. A real step may be much longer."""
        error = _PREDICTION_ERROR + self._trial.broken_promise
        return before - after - error * max(after, self._trial.step_seconds) if after < math.inf else -math.inf

    def _capacities(self, layout: Layout, available: Set[str]) -> list[float]:
        """How many workers may be too slow to use, the total speed of all workers, and that of each group."""
        very_slow = sum(self.speeds.of(worker) <= VERY_SLOW for worker in available)
        return [very_slow, *(sum(map(self.speeds.of, group)) for group in (available, *layout.dp_groups))]

    def _has_shifted(self, layout: Layout, available: Set[str]) -> bool:
        now, then = self._capacities(layout, available), self._searched_at
        return len(now) != len(then) or not all(map(partial(math.isclose, rel_tol=_MIN_SHIFT), now, then))

    def _candidates(self, held: Mapping[str, frozenset[str]]) -> tuple[WorkerSpec, ...]:
        return tuple(self._candidate(worker, layer_states) for worker, layer_states in held.items())

    def _candidate(self, worker: str, layer_states: frozenset[str] = frozenset()) -> WorkerSpec:
        peer, speed = self._membership.live[worker].peer, self.speeds.of(worker)
        places = machine(peer), m.machine_of(worker), peer.rack, peer.site
        link = self.thin_links.of(worker)
        troubles = self._is_unreliable(worker), ThinLink(link.name, link.rate) if link else None
        return WorkerSpec(worker, peer.memory, layer_states, speed, *places, *troubles)

    def _is_unreliable(self, worker: str) -> bool:
        return self._losses.is_unreliable(m.machine_of(worker), self._membership.now)

    def _site_of(self, worker: str) -> str:
        return self._membership.live[worker].peer.site


def _layer_seconds(vote: m.Vote, quota: int, local: bool) -> dict[int, float]:
    """The layers' times, less what the worker must have spent in them waiting for a core."""
    if not (vote.busy and (total := quota * sum(vote.layer_seconds.values()))):
        return {}
    # Between machines those waits are the network's processor time, which is priced by the byte and not by the layer.
    share = min((vote.busy - vote.queued) / total, 1.0) if local else max(1 - vote.preempted / vote.busy, 0.5)
    return {index: seconds * share for index, seconds in vote.layer_seconds.items()}


def _on_one_host(layout: Layout) -> int:
    """How many groups have several workers, and all on one machine. In a run on one machine that cannot be helped."""
    if len(set(map(m.machine_of, layout.workers))) == 1:
        return 0
    return sum(len(group) > 1 and len(set(map(m.machine_of, group))) == 1 for group in layout.dp_groups)

"""When and how newcomers join a run that is training.

Joining needs a quiesce, and in a large run one more worker adds very little. So newcomers catch up in the background as
learners where they can, and those that come together join together. If they only add to the layout, the quiesce
forecasts the new one, and the members compute on while the coordinator confirms it.
"""

from collections.abc import Set

from unbroken.comm import messages as m
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.balancer.planning import StillPlanning
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.repair import moves_nobody
from unbroken.plan.costs import quiesce_seconds
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_PAYBACK_SECONDS = 60.0
"""Newcomers that pay for their quiesce within this time are hurried. No newcomer waits longer for others."""
_URGENT_SHARE = 1 / 16
"""Newcomers that add this share to the run wait for others only until the end of the step after their arrival."""
_SNAPSHOT_WAIT = 0.08
"""The fraction of a step for which all would rather wait for a newcomer's snapshot than do without it for longer."""


class Admission:
    def __init__(
        self,
        profile: JobProfile,
        membership: Membership,
        balancer: Balancer,
        catch_up: CatchUpTracker,
        out: EffectQueue,
        recovery: Recovery,
    ) -> None:
        self.learners_joining = False
        """Whether training is held so that the learners can apply their last updates and join."""
        self._profile, self._out, self._recovery = profile, out, recovery
        self._membership, self._balancer, self._catch_up = membership, balancer, catch_up
        self._direct: set[str] = set()
        """Newcomers that cannot catch up as learners, or need not. The next quiesce takes them in directly."""
        self._ready_since: dict[str, float] = {}
        self._is_batch_closed = False
        """Whether ready newcomers wait only for snapshots that are under way. More could make them wait for ever."""
        self._passed_over: Set[str] = set()
        """The outsiders at the end of the last step."""

    def plan_ahead(self, members: Set[str], step: int, generation: int) -> None:
        """If anything has changed, has the balancer plan for all available workers, and starts the newcomers in it."""
        live, catch_up = self._membership.live, self._catch_up
        workers = members | (self._outsiders(members) - self._membership.leaving)
        if self._balancer.is_planning_for(workers) or self._balancer.has_planned_for(workers):
            return
        catch_up.forget_all_but(live.keys() - members)
        held = {worker: frozenset(live[worker].state_hashes.digests) for worker in members}
        held |= {w: frozenset(self._profile.layer_states(one.command.layers)) for w, one in catch_up.learners.items()}
        replayable = {worker: catch_up.replayable(live[worker].state_hashes, step) for worker in workers - held.keys()}
        states = replayable | {worker: names for worker, names in held.items() if worker in workers}
        # A doubted worker needs a replica, which it gets by joining a stage that exists.
        keep_shape = bool(self._recovery.blame.doubted(workers))
        try:
            future = self._balancer.propose(states, members, step, bool(catch_up.learners), keep_shape)
        except StillPlanning:
            return
        newcomers = set(future.workers) - held.keys()
        if len(workers) > 2 * len(members):  # Then waiting for them costs less than training without them.
            self._direct |= newcomers
        elif not catch_up.being_fed() and _pays_back(len(newcomers), len(members)):
            # Rejoining workers join at once, as their updates are not kept for long. That would set learners back.
            self._direct |= {w for w in newcomers if replayable[w] and self._has_most(replayable[w], future, w)}
        self._add_learners(newcomers - self._direct, future, step, generation)

    def start_snapshots(self, state: m.StateHashes, history: m.RecentHistory, generation: int) -> None:
        """Call this while the members compute the step after `state`. Learners with built layers are sent that."""
        if self._is_batch_closed:
            return
        for learner, command in self._catch_up.start_snapshots(state, history):
            self._out.send([learner.id], command)
            self._out.send(set(learner.senders.values()), m.Feed(generation, learner))

    def wants_quiesce(self, members: Set[str], agreed_step: int) -> bool:
        """Whether to quiesce at the end of this step, for newcomers or for a better layout."""
        balancer, catch_up = self._balancer, self._catch_up
        if not self._membership.is_large_run:  # There, too many would wait for too little.
            self._direct |= catch_up.quick_snapshots(_SNAPSHOT_WAIT * balancer.step_seconds)
        self._direct |= catch_up.without_room()
        outsiders, lagging, fed = self._outsiders(members), catch_up.lagging(agreed_step), catch_up.being_fed()
        coming = ((outsiders & (catch_up.building() | lagging)) | (outsiders - balancer.planned_for)) - self._direct
        proposed = balancer.proposal.workers if balancer.proposal else ()
        ready = (outsiders - coming) & {*self._direct, *catch_up.learners, *proposed}
        due = self._batch_is_due(ready, coming, len(members)) or balancer.wants_new_layout
        self._is_batch_closed, self._passed_over = due and bool(lagging and ready), outsiders
        if balancer.must_mix or ((due or fed) and self._direct & outsiders):
            return True
        # A quiesce would set back the learners that are not ready, and their joining brings one anyway.
        return due and not (lagging if fed else catch_up.learners)

    def hold_for_learners(self, agreed_step: int, layout_changes: bool) -> bool:
        """Whether training waits for learners: for one last update before they join, or for lack of memory."""
        catch_up = self._catch_up
        almost_ready = layout_changes and catch_up.any_behind(agreed_step) and not catch_up.lagging(agreed_step)
        self.learners_joining = almost_ready or catch_up.is_out_of_room(agreed_step)
        return self.learners_joining

    def forecast(self, members: Set[str], agreed_step: int) -> tuple[Layout, tuple[m.Transfer, ...]] | None:
        """The layout after a quiesce at the end of this step, and its transfers, if only learners would be added."""
        present, future = self._balancer.layout, self._balancer.proposal
        if not (present and future and members < set(future.workers) and moves_nobody(present, future)):
            return None
        newcomers = set(future.workers) - members
        if self._direct or not newcomers <= self._outsiders(members):
            return None
        transfers = self._catch_up.last_updates(newcomers, agreed_step)
        return (future, transfers) if transfers else None

    def admit(self, members: Set[str], step: int) -> set[str]:
        """A quiesce begins, which ends all learning. Returns the newcomers that take part in it."""
        admitted = self._catch_up.end_generation(step) | self._direct
        self._direct = set()
        self.learners_joining = self._is_batch_closed = False
        return admitted & self._outsiders(members)

    def _outsiders(self, members: Set[str]) -> set[str]:
        outsiders = self._membership.outsiders(members)
        return outsiders and outsiders - self._recovery.avoided(outsiders | members)

    def _batch_is_due(self, ready: Set[str], coming: Set[str], members: int) -> bool:
        """`ready` newcomers wait for those still `coming`, until that has cost as much as a quiesce of their own."""
        now, since = self._membership.now, self._ready_since
        trickling = len(ready) > 1 and not ready <= since.keys()  # A rack's hosts start one by one.
        # A fault ends all learning, so workers that are `coming` may have been ready before. Their wait goes on.
        self._ready_since = {worker: since.get(worker, now) for worker in ready | (coming & since.keys())}
        if not ready:
            return False
        waits = [now + self._balancer.step_seconds - self._ready_since[w] for w in ready]  # By the next step's end.
        overdue = max(waits) >= _PAYBACK_SECONDS or sum(waits) / (members + len(ready)) >= quiesce_seconds(members)
        overdue |= len(ready) >= _URGENT_SHARE * members and not ready.isdisjoint(self._passed_over)
        return overdue or not (coming or trickling)

    def _add_learners(self, newcomers: Set[str], future: Layout, step: int, generation: int) -> None:
        live, layout = self._membership.live, self._balancer.layout
        assert layout is not None
        peers = {worker: report.peer for worker, report in live.items()}
        for worker in sorted(newcomers):
            # A worker that is ahead has followed a rival coordinator, and its state must not be overwritten.
            behind = live[worker].state_hashes.step <= step + 1
            if behind and (learn := self._catch_up.add_learner(worker, future, layout, peers, generation, step)):
                self._out.send([worker], learn)
            else:
                self._direct.add(worker)

    def _has_most(self, names: Set[str], layout: Layout, worker: str) -> bool:
        """Whether `names` has at least half of the layer states that the worker needs in `layout`."""
        needed = self._profile.layer_states(layout.layers_of(layout.stage_of(worker)))
        return 2 * sum(name in names for name in needed) >= len(needed)


def _pays_back(newcomers: int, members: int) -> bool:
    return _PAYBACK_SECONDS * newcomers / (members + newcomers) >= quiesce_seconds(members)

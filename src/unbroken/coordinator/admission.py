"""When and how newcomers join a run that is training.

Joining needs a quiesce, which stops every worker, and in a large run one more worker adds very little. So newcomers
catch up in the background as learners where they can, and join in batches.
"""

from collections.abc import Set

from unbroken.comm import messages as m
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.recovery import Recovery
from unbroken.plan.costs import quiesce_seconds
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_PAYBACK_SECONDS = 60.0
"""Newcomers must pay for their quiesce within this time. No newcomer waits longer, whether it pays or not."""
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
        self._welcoming = False
        """Whether the ready newcomers were worth a quiesce at the end of the last step."""

    def plan_ahead(self, members: Set[str], step: int, generation: int) -> None:
        """If anything has changed, has the balancer plan for all available workers, and starts the newcomers in it."""
        live, catch_up = self._membership.live, self._catch_up
        workers = members | (self._outsiders(members) - self._membership.leaving)
        if self._balancer.has_planned_for(workers):
            return
        catch_up.forget_all_but(live.keys() - members)
        held = {worker: frozenset(live[worker].state_hashes.digests) for worker in members}
        held |= {w: frozenset(self._profile.layer_states(one.command.layers)) for w, one in catch_up.learners.items()}
        replayable = {worker: catch_up.replayable(live[worker].state_hashes, step) for worker in workers - held.keys()}
        states = replayable | {worker: names for worker, names in held.items() if worker in workers}
        # A doubted worker needs a replica, which it gets by joining a stage that exists.
        keep_shape = bool(self._recovery.blame.doubted(workers))
        future = self._balancer.propose(states, members, step, bool(catch_up.learners), keep_shape)
        newcomers = set(future.workers) - held.keys()
        if len(workers) > 2 * len(members):  # Then waiting for them costs less than training without them.
            self._direct |= newcomers
        elif not catch_up.being_fed() and _pays_back(len(newcomers), len(members)):
            # Rejoining workers join at once, as their updates are not kept for long. That would set learners back.
            self._direct |= {w for w in newcomers if replayable[w] and self._has_most(replayable[w], future, w)}
        self._add_learners(newcomers - self._direct, future, step, generation)

    def wants_quiesce(self, members: Set[str]) -> bool:
        """Whether to quiesce at the end of this step, for newcomers or for a better layout."""
        balancer, catch_up = self._balancer, self._catch_up
        # Learning takes two more steps, and any fault ends it. Where steps are long, waiting for a snapshot costs less.
        self._direct |= catch_up.quick_snapshots(_SNAPSHOT_WAIT * balancer.step_seconds)
        outsiders = self._outsiders(members)
        coming = ((outsiders & catch_up.building()) | (outsiders - balancer.planned_for)) - self._direct
        proposed = balancer.proposal.workers if balancer.proposal else ()
        ready = (outsiders - coming) & {*self._direct, *catch_up.learners, *proposed}
        due = self._batch_is_due(ready, coming, len(members)) or balancer.wants_new_layout
        self._welcoming = due or bool(catch_up.being_fed())
        if balancer.must_mix or (self._welcoming and self._direct & outsiders):
            return True
        return due and not catch_up.learners  # A quiesce would set the learners back, and their joining brings one.

    def hold_for_learners(self, step: int) -> bool:
        self.learners_joining = self._catch_up.worth_waiting_for(step)
        return self.learners_joining

    def learners_to_feed(self, step: int) -> tuple[m.Learner, ...]:
        return self._catch_up.feed(step, start_snapshots=self._welcoming and not self.learners_joining)

    def admit(self, members: Set[str], step: int) -> set[str]:
        """A quiesce begins, which ends all learning. Returns the newcomers that take part in it."""
        admitted = self._catch_up.end_generation(step) | self._direct
        self._direct, self.learners_joining = set(), False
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
        return overdue or (not coming and not trickling and _pays_back(len(ready), members))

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

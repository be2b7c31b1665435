"""Decides whether the replicas' results count, and makes workers drop a state that does not.

Replicas are compared twice in a step: by the norms of their summed gradients before the decision, and by their hashes
after the update. Whenever a method here rejects a result, it has recorded why, and the caller must quiesce.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache, partial

from unbroken import events
from unbroken.checkpoint.confirmation import TWO_MACHINES, needs_of, unconfirmed_layer_states
from unbroken.checkpoint.records.results import Diverged
from unbroken.comm import messages as m
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.ending import Ending
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.recovery import Agreement, Recovery, disputed
from unbroken.coordinator.round import Round
from unbroken.coordinator.step_log import StepLog
from unbroken.coordinator.ties import Culprits, Results
from unbroken.errors import JobFailed
from unbroken.numerics.names import describe_state
from unbroken.plan.layout import Layout
from unbroken.preflight.profile import JobProfile

_SUMS_DIFFER = "replicas got different sums of the gradient"
_UNLIKE_THE_HISTORY = "a worker whose results are in dispute did not reproduce the history"
_UNSETTLED = f"{events.HASHES_DIFFER}, and no other worker confirms this side of the tie"


@dataclass(slots=True)
class Referee:
    profile: JobProfile
    out: EffectQueue
    round: Round
    log: StepLog
    membership: Membership
    recovery: Recovery
    checkpointing: Checkpointing
    ending: Ending

    # Before the decision.

    def accepts_constants(self, layout: Layout) -> bool:
        """Whether no vote shows a flipped bit in an unsaved tensor.

        The job's own write would be on every worker that has computed the layer. So a change is a flip only if it is
        on one of several, and no state is ever dropped that no other worker has.
        """
        votes = self.round.votes()
        changed = {worker: vote.changed_constants for worker, vote in votes.items() if vote.changed_constants}
        counts = Counter(name for names in changed.values() for name in names)
        for worker, names in changed.items():
            quotas = layout.quotas[layout.stage_of(worker)]
            if sum(map(bool, quotas)) > 1 and all(counts[name] == 1 for name in names):
                why = f"a constant of {describe_state(names[0])} changed by itself"
                self.recovery.corrupt.add(worker)
                self.membership.evictions.announce(worker, Eviction(Reason.CORRUPT, why))
                self.note_corruption(why, {worker: None})
                return False
        return True

    def accepts_sums(self, step: int) -> bool:
        """Whether the all-reduce gave every replica the same sum of the gradients."""
        norms = {norm for vote in self.round.votes().values() for norm in vote.stats.norms.items()}
        if len(norms) != len(self.profile.layer_states()):
            self.note_corruption(_SUMS_DIFFER, disputed(step, "sum", self._norms()))
            return False
        if sides := self.recovery.unsettled(step, "sum", self._norms):
            self.note_corruption(_SUMS_DIFFER, sides)
        return not sides

    def explains_divergence(self, step: int) -> bool:
        """The step's result differs from the history's. Whether a worker that nobody checked may be the cause."""
        if suspects := self.recovery.ties.unchecked(step, self._norms, self.round.members):
            self.note_corruption(_UNLIKE_THE_HISTORY, dict.fromkeys(suspects))
        return bool(suspects)

    # After the update.

    def accepts_load(self, agreement: Agreement, agreed: m.StateHashes) -> bool:
        """Whether the members hold a whole state, and no two differ. `agreed` is the last state that counted."""
        if agreement.dissenters or agreement.state is None:
            self._discard_state(agreement.dissenters, agreed)
            return False
        return True

    def accepts_update(self, agreement: Agreement, agreed: m.StateHashes) -> bool:
        """Every member has applied the decision. Whether the state that they now hold counts."""
        if not self.accepts_load(agreement, agreed):
            return False
        assert agreement.state is not None
        return self._is_settled(agreement.state, agreed)

    def unconfirmed(self, held: m.StateHashes | None, agreed: m.StateHashes) -> tuple[str, ...]:
        """The members whose last update lacks the hash of a replica that began it too.

        An update that two machines began counts only with both hashes. After a failover that also holds within one
        machine, since the last coordinator may have seen the hashes differ, and died with all who had heard so.
        """
        if held is None or held == agreed or self.log.confirms(held):
            return ()
        hashes, needs = self._hashes_at(held.step), dict[str, dict[str, int]]()
        for worker, inventory in self.round.inventories().items():
            is_inherited = m.coordinator_of(inventory.unconfirmed_in) != m.coordinator_of(self.round.generation)
            own = needs_of(worker, inventory.witnesses)
            needs[worker] = {name: need for name, need in own.items() if is_inherited or need == TWO_MACHINES}
        names = unconfirmed_layer_states(hashes, needs)
        return tuple(worker for worker in needs if not names.isdisjoint(hashes.get(worker, ())))

    def accepts_quiesce(self, dissenters: tuple[str, ...], held: m.StateHashes | None, agreed: m.StateHashes) -> bool:
        """Whether no replica and no open mismatch speaks against the state that the members have `held`, if any."""
        if dissenters:
            self._discard_state(dissenters, agreed)
            return False
        return held is None or held.step <= max(agreed.step, self.log.saved) or self._is_settled(held, agreed)

    def can_undo(self, step: int) -> bool:
        """Whether the members would hold all of the state before `step`, if those with a copy went back to it."""
        inventories, names = self.round.inventories(), set[str]()
        for worker, own in self.round.state_hashes().items():
            if own.step == step - 1 or (own.step == step and inventories[worker].can_undo):
                names.update(own.digests)
        return step > self.log.saved and names.issuperset(self.profile.layer_states())

    def half_undone(self, agreed: m.StateHashes) -> int:
        """The members hold no whole state. The step that an earlier quiesce had only some of them undo, or else 0."""
        hashes = self.round.state_hashes()
        step = max((hashes[worker].step for worker, one in self.round.inventories().items() if one.can_undo), default=0)
        return step if step > agreed.step and not self.log.recorded_step(step) and self.can_undo(step) else 0

    def step_to_regain(self, held: m.StateHashes | None) -> int:
        """For a stop: the latest reported step after the `held` one of which the members have a whole copy, or 0."""
        inventories, hashes = self.round.inventories(), self.round.state_hashes()
        copies = [one.ahead for one in inventories.values() if one.ahead]
        for step in sorted({copy.step for copy in copies}, reverse=True):
            names = {name for own in (*copies, *hashes.values()) if own.step == step for name in own.digests}
            for worker, own in hashes.items():
                names.update(own.digests if own.step == step + 1 and inventories[worker].can_undo else ())
            is_later = step > (held.step if held else self.log.saved)
            if is_later and self.log.recorded_step(step) and names.issuperset(self.profile.layer_states()):
                return step
        return 0

    def undo(self, step: int, unconfirmed: tuple[str, ...] = ()) -> None:
        """The next quiesce must carry the order. As in `drop_unconfirmed`, nobody is blamed."""
        inventories = self.round.inventories()
        self._drop(worker for worker in unconfirmed if not inventories[worker].can_undo)
        self.out.emit(events.Warned(self.out.wall, events.describe_undone(step), rejected=step))

    def drop_unconfirmed(self, workers: tuple[str, ...], step: int) -> None:
        """Nothing suggests that these workers were wrong, so they get neither blame nor an `evicted` event."""
        self._drop(workers)
        self.out.emit(events.Warned(self.out.wall, events.describe_unconfirmed(step, workers)))

    def _drop(self, workers: Iterable[str]) -> None:
        self.recovery.corrupt.update(workers)
        self.recovery.forbid_repair()
        self.checkpointing.abandon_if_unagreed()
        self.round.applied = {}

    def _drops_diverged(self, state: m.StateHashes) -> bool:
        """Drops a state that contradicts the history, if another attempt may reproduce that."""
        try:
            self.log.earlier.check_hash(state.step, state.digests)
            self.log.reported.check_hash(state.step, state.digests)
        except Diverged as error:
            if self.recovery.diverged(error, state.step + 1, self.round, rejected=state.step):
                self._drop(self.round.members)
                return True
        return False

    def _is_settled(self, state: m.StateHashes, agreed: m.StateHashes) -> bool:
        """No replica differs about `state`. But a worker whose results are in dispute needs another to confirm it."""
        hashes = cache(partial(self._hashes_at, state.step))
        sides = self.recovery.unsettled(state.step, "update", hashes)
        unchecked = self.recovery.ties.unchecked(state.step, hashes, self.round.members)
        if not self.log.confirms(state):
            sides = dict.fromkeys(unchecked) | dict(sides)
        if sides:
            self._discard_state(tuple(sides), agreed, _UNSETTLED, sides)
        return not (sides or self._drops_diverged(state))

    # Recording what went wrong.

    def found_corrupt(self, worker: str, problem: m.Problem) -> None:
        """The worker has found its own state changed, and has dropped it. It says so until its next layout."""
        if not self.recovery.blame.has(m.Fault(worker, "corrupt", 0, problem.generation)):
            self.membership.evictions.announce(worker, Eviction(Reason.CORRUPT, problem.message))
        self.note_corruption(problem.message, {worker: None}, problem.generation)

    def note_corruption(self, what: str, culprits: Culprits | None = None, generation: int | None = None) -> None:
        """Something was miscomputed, so the step starts over. If that keeps happening, the run fails."""
        self.checkpointing.abandon_if_unagreed()
        generation = self.round.generation if generation is None else generation
        if message := self.recovery.corruption(what, generation, culprits or {}, self._results):
            self.ending.fail(JobFailed(message))

    def _discard_state(
        self,
        workers: tuple[str, ...],
        agreed: m.StateHashes,
        why: str = events.HASHES_DIFFER,
        sides: Culprits | None = None,
    ) -> None:
        reported, claims = self.round.hashes_to_compare(), dict(sides or {})
        self.recovery.discard_state(workers, reported, agreed)
        for step in sorted({reported[worker].step for worker in workers}):
            claims |= disputed(step, "update", self._hashes_at(step))
        for worker in workers:
            self.membership.evictions.announce(worker, Eviction(Reason.CORRUPT, why))
        self.note_corruption(why, {worker: claims.get(worker) for worker in workers})
        self.round.applied = {}

    def _results(self, step: int, of: m.ResultKind) -> Results:
        return self._hashes_at(step) if of == "update" else self._norms()

    def _norms(self) -> Results:
        votes = self.round.votes()
        return {worker: {name: repr(norm) for name, norm in vote.stats.norms.items()} for worker, vote in votes.items()}

    def _hashes_at(self, step: int) -> Results:
        held = {worker: own.digests for worker, own in self.round.hashes_to_compare().items() if own.step == step}
        return {worker: {name: one.state for name, one in own.items()} for worker, own in held.items()}

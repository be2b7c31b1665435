"""Bugs to plant in the real code, one at a time, to show that the simulation's checks can fail."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from tests.simulation.store import Files
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import state as ledger_state
from unbroken.checkpoint.manifest import attempt_of
from unbroken.checkpoint.shards import write_shard
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.timings import Stopwatch
from unbroken.coordinator import commit, recovery, repair
from unbroken.coordinator.admission import Admission
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.checkpointing import Checkpointing
from unbroken.coordinator.commit import CommitProtocol
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.mandate import Mandate
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import SightingTable
from unbroken.coordinator.step_log import StepLog
from unbroken.errors import Damaged
from unbroken.numerics.step_result import combine_step_stats
from unbroken.plan import layout
from unbroken.plan.offload import Answer, LoadReport, Offer, Offloader
from unbroken.plan.schedule import Pass, PassKind
from unbroken.worker import protocol as worker_protocol
from unbroken.worker.attempt import Attempt
from unbroken.worker.catch_up import StateTransfer
from unbroken.worker.protocol import Apply, WorkerProtocol
from unbroken.worker.replica import Replica
from unbroken.worker.router import Router


@dataclass(frozen=True)
class Bug:
    """Replaces the function `name` of `owner`. The check named `caught_by` must then fail in some run."""

    owner: object
    name: str
    instead: Callable[..., Any]
    """The replacement. It is called with the real function, followed by that function's arguments."""
    caught_by: str
    needs: str = ""
    """A kind of fault without which the bug has no effect."""
    beside: "Bug | None" = None
    """A second bug, which removes another safeguard that would hide this one."""

    def plant(self, patch: Callable[[object, str, object], None]) -> None:
        real = getattr(self.owner, self.name)
        patch(self.owner, self.name, lambda *arguments, **named: self.instead(real, *arguments, **named))
        if self.beside:
            self.beside.plant(patch)


def _apply_undecided(real: Any, protocol: WorkerProtocol, decisions: Any) -> Any:
    prepared, last = protocol._prepared, protocol._decision
    if (tasks := real(protocol, decisions)) or not (prepared and last and protocol._quiescing):
        return tasks
    return [Apply(protocol.seq, msgspec.structs.replace(last, voted_seq=prepared))]


def _decide_early(real: Any, protocol: CommitProtocol, evictions: dict[str, Any], **named: bool) -> None:
    command = protocol.round.command
    if isinstance(command, m.Work) and command.compute and evictions and evictions.keys() == protocol.round.unanswered:
        votes = [
            protocol.membership.live[worker].answer for worker in sorted(protocol.round.members - evictions.keys())
        ]
        if result := combine_step_stats(protocol.state.step + 1, [vote.stats for vote in votes], 1.0):
            protocol.log.decide(
                m.Decision(command.seq, result, 0, tally=protocol.counter.tally(dict(enumerate(votes))))
            )
    real(protocol, evictions, **named)


def _obey_old(real: Any, protocol: WorkerProtocol, command: m.Command) -> Any:
    if isinstance(command, m.Quiesce) and command.seq.generation < protocol.seq.generation:
        protocol.seq = m.SequenceNumber(0, 0)
    return real(protocol, command)


def _report_before_writing(real: Any, writer: Writer, attempt: Any, shard: m.ShardId) -> None:
    path = writer._path_for(attempt, attempt.held.get(shard)[1])
    attempt.written.append((shard, write_shard(Files(), path, *attempt.held.get(shard))))
    writer._report(attempt)
    attempt.written.pop()
    real(writer, attempt, shard)


def _update_unverified(real: Any, replica: Replica, *arguments: Any) -> None:
    replica.state_hashes = m.StateHashes(replica.state_hashes.step)
    real(replica, *arguments)


def _trust_a_learner(real: Any, transfer: StateTransfer, names: Any, results: Any, agreed: m.StateHashes) -> None:
    is_learner = isinstance(transfer._transport._worker.trainer.task, worker_protocol.CatchUp)
    real(transfer, names, results, m.StateHashes(agreed.step) if is_learner else agreed)


def _fall_back(real: Any, store: Any) -> Any:
    try:
        return real(store)
    except Damaged:
        older = catalog.saved_steps(store)[:-1]
        return catalog.read_manifest(store, older[-1]) if older else None


def _clean_all_orphans(real: Any, ledger: Any, *arguments: Any) -> None:
    newest = catalog.folder(ledger.read().newest_step)
    for path in (path for path in ledger.store.list("saves") if path > newest + "0"):
        ledger.store.delete(path)
    real(ledger, *arguments)


def _keep_abandoned(real: Any, state: Any, change: Any) -> Any:
    return msgspec.structs.replace(real(state, change), checkpoints=state.checkpoints, set_aside=())


def _abort_without_an_entry(real: Any, ledger: Any, current: m.SequenceNumber, *arguments: Any) -> None:
    newest = ledger.read().newest_step
    for path in ledger.store.list("saves"):
        if (attempt := attempt_of(path)) and attempt[0] > newest and attempt[1] < current:
            ledger.store.delete(path)
    real(ledger, current, *arguments)


def _clean_up_early(real: Any, checkpointing: Checkpointing) -> Any:
    if checkpointing.checkpoint:
        checkpointing.checkpoint.unready.clear()
    return real(checkpointing)


def _permit_early(real: Any, checkpointing: Checkpointing, worker: str, writing: m.Writing | None) -> Any:
    attempt = checkpointing.checkpoint
    shard = attempt.uploads.next_for(worker) if attempt and writing and writing.asks else None
    return m.Permit(writing.seq, writing.asks, shard) if shard else real(checkpointing, worker, writing)


def _skip_one(real: Any, quotas: Any, pipelines: int, returning: bool = False) -> list[int]:
    places = real(quotas, pipelines, returning)
    return places[:-1] if len(set(quotas)) > 1 else places


def _trust_first(real: Any, layer_states: Any, hashes_by_worker: Any, known: Any = None) -> recovery.Agreement:
    claims = {
        layer_state: d
        for _, state_hashes in sorted(hashes_by_worker.items())
        for layer_state, d in state_hashes.digests.items()
    }
    steps = {state_hashes.step for state_hashes in hashes_by_worker.values()}
    if len(steps) == 1 and claims.keys() == set(layer_states):
        return recovery.Agreement(m.StateHashes(steps.pop(), claims), ())
    return real(layer_states, hashes_by_worker, known)


def _wall_clock(real: Any, clock: Stopwatch, reading: float, busy: float = 0.0) -> float:
    clock._max_advance = float("inf")
    return real(clock, reading)


def _forget_steps(real: Any, log: StepLog, inventory: m.Inventory) -> None:
    real(log, msgspec.structs.replace(inventory, history=m.RecentHistory(saved=inventory.history.saved)))


def _mix_generations(real: Any, layout: Any, step: int, offers: Any) -> Any:
    alike = {worker: offer and msgspec.structs.replace(offer, generation=0) for worker, offer in offers.items()}
    return {worker: offers[worker] for worker in real(layout, step, alike)}


def _undated(real: Any, protocol: WorkerProtocol, outcome: Any) -> m.Inventory:
    return msgspec.structs.replace(real(protocol, outcome), as_of=m.SequenceNumber(0, 0))


def _ignore_checksum(real: Any, coordinator: Coordinator, report: m.Report) -> None:
    if isinstance(report.answer, m.Vote):
        report = msgspec.structs.replace(
            report, answer=msgspec.structs.replace(report.answer, checksums=m.LinkChecksums())
        )
    real(coordinator, report)


def _drop_a_lost_share(real: Any, repair: m.Repair, layout: Any) -> Any:
    routes = real(repair, layout)
    return [route[:-1] for route in routes] if not any(done[-1] for done in repair.done) else routes


def _sum_in_place(real: Any, all_reduce: AllReduce, seq: int) -> Any:
    yield from real(all_reduce, seq)
    all_reduce.bucket.elements.copy_(all_reduce.bucket.totals)


def _forget_halves(real: Any, attempt: Attempt) -> Any:
    attempt.deferred.clear()
    return real(attempt)


def _forget_checksum(real: Any, attempt: Attempt) -> Any:
    attempt.hashes.clear()
    return real(attempt)


def _forget_sent(real: Any, attempt: Attempt) -> Any:
    attempt.sent.clear()
    return real(attempt)


def _keep_the_forward(real: Any, attempt: Attempt, forward: Pass) -> int:
    return attempt._in_flight[forward][0]


def _ignore_peer_replicas(real: Any, offloads: Offloader, chunk: int) -> bool:
    return offloads._scheduler.has_finished(chunk)


def _await_no_result(real: Any, router: Router, *arguments: Any) -> None:
    real(router, *arguments)
    router.awaited.clear()


def _send_outputs_again(real: Any, router: Router, one: Pass, inputs: Any, made_by: Pass | None = None) -> None:
    real(router, one, inputs, None if one.kind == PassKind.FORWARD else made_by)


def _hold_offers(real: Any, offloads: Offloader) -> Any:
    return [(peer, report) for peer, report in real(offloads) if not isinstance(report, Answer) or report.moved]


def _ignore_capacity(real: Any, offloads: Offloader, name: str, load_report: LoadReport) -> None:
    is_offer = isinstance(load_report, Offer)
    real(offloads, name, msgspec.structs.replace(load_report, room=1000) if is_offer else load_report)


def _all_learners(real: Any, tracker: CatchUpTracker, step: int) -> set[str]:
    return set(tracker.being_fed())


def _always_change_layout(real: Any, admission: Admission, *_: Any) -> bool:
    return not admission._catch_up.learners


def _no_resend(real: Any, effects: EffectQueue, workers: Any, message: m.ToWorker) -> None:
    if not (isinstance(message, m.Work) and isinstance(workers, list)):
        real(effects, workers, message)


def _nothing(*_: object, **__: object) -> dict[str, str]:
    return {}


_FIRST_LAYOUT_COUNTS = Bug(WorkerProtocol, "_inventory", _undated, "unreported")
BUGS = {
    "apply before the decision": Bug(WorkerProtocol, "_apply", _apply_undecided, "commit"),
    "decide without a lost worker's vote": Bug(CommitProtocol, "evict", _decide_early, "commit"),
    "an old generation accepted": Bug(WorkerProtocol, "obey", _obey_old, "fencing"),
    "manifest before a shard": Bug(Writer, "_upload", _report_before_writing, "checkpoints"),
    "a silent fall back to an older checkpoint": Bug(
        catalog, "newest_checkpoint", _fall_back, "checkpoints", "damage_checkpoint"
    ),
    "shards of an unfinished checkpoint cleaned up": Bug(attempts, "clean_up", _clean_all_orphans, "checkpoints"),
    "abandoned checkpoints count": Bug(ledger_state, "_go_back", _keep_abandoned, "timelines", "go_back_past_a_write"),
    "a lost coordinator's shards go unclaimed": Bug(
        attempts, "clean_up", _abort_without_an_entry, "checkpoints", "hold_commit"
    ),
    "uploads need no room": Bug(Checkpointing, "answer", _permit_early, "capacity"),
    "uploads to an aborted checkpoint are not awaited": Bug(
        Checkpointing, "clean_up_if_due", _clean_up_early, "capacity"
    ),
    "a skipped micro-batch": Bug(layout, "assign_micro_batches", _skip_one, "replicas"),
    "no self-check of corrupt state": Bug(Replica, "verify", _nothing, "replicas"),
    "no self-check between vote and update": Bug(Replica, "apply", _update_unverified, "replicas"),
    "replicas' hashes not compared": Bug(commit, "agree", _trust_first, "exact", "miscompute"),
    "a paused coordinator blames its workers": Bug(
        Stopwatch, "advance", _wall_clock, "healthy", beside=Bug(Mandate, "may_report", lambda *_: True, "healthy")
    ),
    "the silent are never evicted": Bug(Membership, "stalled", _nothing, "deadline"),
    "a successor forgets the suspects": Bug(
        SightingTable, "merge", lambda *_: [], "unreported", "freeze_before_failover"
    ),
    "a worker that hears nothing is waited for": Bug(Membership, "lags", _nothing, "deadline", "lose_commands"),
    "a sole witness is not called back": Bug(CommitProtocol, "_workers_in_pairs", _nothing, "witness"),
    "cuts between workers ignored": Bug(Membership, "cut_off", _nothing, "deadline"),
    "a failover drops unrecorded steps": Bug(StepLog, "learn", _forget_steps, "history"),
    "a lost command is not repeated": Bug(EffectQueue, "send", _no_resend, "healthy"),
    "the evicted never return": Bug(Membership, "_may_return", _nothing, "liveness"),
    "keepers of two generations mixed": Bug(
        repair, "_resuming_workers", _mix_generations, "crash", "", _FIRST_LAYOUT_COUNTS
    ),
    "the checksum is not checked": Bug(Coordinator, "hear", _ignore_checksum, "replicas"),
    "a kept attempt forgets its checksum": Bug(Attempt, "progress", _forget_checksum, "checksum"),
    "a lost worker's micro-batches are not reassigned": Bug(m.Repair, "routes", _drop_a_lost_share, "replicas"),
    "an all-reduce overwrites the sums that are kept": Bug(AllReduce, "run", _sum_in_place, "replicas"),
    "second halves are dropped at a quiesce": Bug(Attempt, "progress", _forget_halves, "replicas"),
    "kept tensors are not sent again": Bug(Attempt, "progress", _forget_sent, "liveness"),
    "a learner's hash is not checked": Bug(StateTransfer, "replay", _trust_a_learner, "replicas"),
    "learners never join": Bug(CatchUpTracker, "lagging", _all_learners, "liveness"),
    "layouts never stop changing": Bug(Admission, "wants_quiesce", _always_change_layout, "liveness"),
    "an offloaded forward pass is not undone": Bug(Attempt, "forget", _keep_the_forward, "checksum", "kill_in_offload"),
    "an all-reduce does not wait for offloads": Bug(
        Offloader, "has_finished", _ignore_peer_replicas, "replicas", "kill_in_offload"
    ),
    "an offload's result is not passed on": Bug(Router, "_offload", _await_no_result, "liveness", "kill_in_offload"),
    "an offload's outputs are sent again": Bug(Router, "send", _send_outputs_again, "memory", "kill_in_offload"),
    "a quiesce cuts an offload short": Bug(Router, "unfinished_offload", _nothing, "memory", "kill_in_offload"),
    "a useless offer gets no answer": Bug(Offloader, "reports_to_send", _hold_offers, "liveness", "kill_in_offload"),
    "an offload ignores the peer's memory": Bug(Offloader, "receive", _ignore_capacity, "memory", "kill_in_offload"),
}

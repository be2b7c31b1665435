"""Bugs to plant in the real code, one at a time, to show that the simulation's checks can fail."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from tests.simulation.seat import Attempt
from tests.simulation.trainer import Trainer
from tests.simulation.writer import Writer
from unbroken.coordinator import phases, recovery, repair
from unbroken.coordinator.absentees import Absentees
from unbroken.coordinator.effects import Outbox
from unbroken.coordinator.ledger import Ledger
from unbroken.coordinator.machine import Coordinator
from unbroken.coordinator.placement import Placement
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.saving import Saving
from unbroken.coordinator.school import School
from unbroken.errors import Damaged
from unbroken.plan import layout
from unbroken.plan.errands import Errands, Standing
from unbroken.plan.schedule import Kind, Pass
from unbroken.saves import catalogue, tries
from unbroken.wire import messages as m
from unbroken.wire.clock import Stopwatch
from unbroken.worker.member import Apply, Member
from unbroken.worker.post import Post


@dataclass(frozen=True)
class Bug:
    owner: object
    name: str
    instead: Callable[..., Any]
    """Called with the real function, and then its arguments."""
    caught_by: str
    needs: str = ""
    """A kind of fault without which it cannot show."""
    beside: "Bug | None" = None
    """Takes out another guard, which would hide it."""

    def plant(self, patch: Callable[[object, str, object], None]) -> None:
        real = getattr(self.owner, self.name)
        patch(self.owner, self.name, lambda *arguments, **named: self.instead(real, *arguments, **named))
        if self.beside:
            self.beside.plant(patch)


def _apply_undecided(real: Any, member: Member, decisions: Any) -> Any:
    prepared, last = member._prepared, member._decision
    if (tasks := real(member, decisions)) or not (prepared and last and member._halting):
        return tasks
    return [Apply(member.turn, msgspec.structs.replace(last, attempt=prepared))]


def _decide_early(real: Any, coordinator: Coordinator, reasons: dict[str, str]) -> None:
    order = coordinator.order
    if isinstance(order, m.Work) and order.compute and reasons and reasons.keys() == coordinator.team.unanswered:
        votes = [coordinator.roster.live[worker].answer for worker in sorted(coordinator.team.members - reasons.keys())]
        if verdict := phases.judge(coordinator.state.step + 1, [vote.tally for vote in votes], 1.0):
            coordinator.ledger.decide(m.Decision(order.turn, verdict, 0))
    real(coordinator, reasons)


def _obey_old(real: Any, member: Member, order: m.Order) -> Any:
    if isinstance(order, m.Halt) and order.turn.generation < member.turn.generation:
        member.turn = m.Turn(0, 0)
    return real(member, order)


def _tell_before_writing(real: Any, writer: Writer, turn: m.Turn, shard: m.Shard, data: bytes) -> Any:
    writer.tell(m.Writing(turn, (shard,) if shard.tensors else ()))
    return real(writer, turn, shard, data)


def _fall_back(real: Any, store: Any) -> Any:
    try:
        return real(store)
    except Damaged:
        older = catalogue.saved_steps(store)[:-1]
        return catalogue.read_manifest(store, older[-1]) if older else None


def _clean_all_orphans(real: Any, store: Any, *arguments: Any, **named: Any) -> int:
    newest = catalogue.folder(max(catalogue.saved_steps(store), default=0))
    for path in (path for path in store.list("saves") if path > newest + "0"):
        store.delete(path)
    return real(store, *arguments, **named)


def _tidy_early(real: Any, saving: Saving, now: float) -> Any:
    if saving.save:
        saving.save.unready.clear()
    return real(saving, now)


def _permit_early(real: Any, saving: Saving, writing: m.Writing | None) -> Any:
    return m.Permit(writing.turn, writing.asks, granted=True) if writing and writing.asks else None


def _claim_nothing(real: Any, store: Any, step: int, turn: m.Turn, wish: bytes) -> bytes:
    return wish


def _skip_one(real: Any, quotas: Any, pipelines: int, returning: bool = False) -> list[int]:
    places = real(quotas, pipelines, returning)
    return places[:-1] if len(set(quotas)) > 1 else places


def _trust_first(real: Any, parts: Any, holdings: Any, known: Any = None) -> recovery.Agreement:
    claims = {part: d for _, holding in sorted(holdings.items()) for part, d in holding.digests.items()}
    steps = {holding.step for holding in holdings.values()}
    if len(steps) == 1 and claims.keys() == set(parts):
        return recovery.Agreement(m.Holding(steps.pop(), claims), ())
    return real(parts, holdings, known)


def _wall_clock(real: Any, clock: Stopwatch, reading: float, busy: float = 0.0) -> float:
    clock._longest_stride = float("inf")
    return real(clock, reading)


def _forget_steps(real: Any, ledger: Ledger, inventory: m.Inventory) -> None:
    real(ledger, msgspec.structs.replace(inventory, news=m.News(saved=inventory.news.saved)))


def _mix_generations(real: Any, layout: Any, step: int, offers: Any) -> Any:
    alike = {worker: offer and msgspec.structs.replace(offer, generation=0) for worker, offer in offers.items()}
    return {worker: offers[worker] for worker in real(layout, step, alike)}


def _undated(real: Any, member: Member, outcome: Any) -> m.Inventory:
    return msgspec.structs.replace(real(member, outcome), as_of=m.Turn(0, 0))


def _ignore_balance(real: Any, coordinator: Coordinator, report: m.Report) -> None:
    if isinstance(report.answer, m.Vote):
        report = msgspec.structs.replace(report, answer=msgspec.structs.replace(report.answer, balance=0))
    real(coordinator, report)


def _drop_a_lost_share(real: Any, repair: m.Repair, layout: Any) -> Any:
    routes = real(repair, layout)
    return [route[:-1] for route in routes] if not any(done[-1] for done in repair.done) else routes


def _sum_in_place(real: Any, attempt: Attempt) -> Any:
    dict.update(attempt.step.sums, attempt.step.totals)
    return real(attempt)


def _forget_halves(real: Any, attempt: Attempt) -> Any:
    attempt.halves.clear()
    return real(attempt)


def _forget_balance(real: Any, attempt: Attempt) -> Any:
    attempt.balance = 0
    return real(attempt)


def _forget_sent(real: Any, attempt: Attempt) -> Any:
    attempt.sent.clear()
    return real(attempt)


def _keep_the_forward(real: Any, attempt: Attempt, forward: Pass) -> int:
    return attempt._forwards[forward][0]


def _heed_no_mate(real: Any, errands: Errands, span: int) -> bool:
    return errands._agenda.has_finished(span)


def _await_no_result(real: Any, post: Post, *arguments: Any) -> None:
    real(post, *arguments)
    post.awaited.clear()


def _send_outputs_again(real: Any, post: Post, one: Pass, inputs: Any, made_by: Pass | None = None) -> None:
    real(post, one, inputs, None if one.kind == Kind.FORWARD else made_by)


def _ignore_capacity(real: Any, errands: Errands, name: str, standing: Standing) -> None:
    real(errands, name, msgspec.structs.replace(standing, capacity=1000))


def _never_content(real: Any, placement: Placement, team: Any) -> bool:
    return not placement.school.courses


def _no_resend(real: Any, outbox: Outbox, workers: Any, message: m.ToWorker) -> None:
    if not (isinstance(message, m.Work) and isinstance(workers, list)):
        real(outbox, workers, message)


def _nothing(*_: object) -> dict[str, str]:
    return {}


_FIRST_LAYOUT_COUNTS = Bug(Member, "_inventory", _undated, "unreported")
BUGS = {
    "apply before the decision": Bug(Member, "_apply", _apply_undecided, "commit"),
    "decide without a lost worker's vote": Bug(Coordinator, "_evict", _decide_early, "commit"),
    "an old generation accepted": Bug(Member, "obey", _obey_old, "fencing"),
    "manifest before a shard": Bug(Writer, "write", _tell_before_writing, "saves"),
    "a silent fall back to an older save": Bug(catalogue, "newest_save", _fall_back, "saves", "damage_save"),
    "shards of a save under way cleaned up": Bug(catalogue, "clean", _clean_all_orphans, "saves"),
    "a lost coordinator's shards go unclaimed": Bug(tries, "_claim", _claim_nothing, "saves", "hold_seal"),
    "uploads need no room": Bug(Saving, "answer", _permit_early, "room"),
    "uploads to a save that was given up are not awaited": Bug(Saving, "tidy_if_due", _tidy_early, "room"),
    "a skipped micro-batch": Bug(layout, "deal", _skip_one, "replicas"),
    "no self-check of corrupt state": Bug(Trainer, "check", _nothing, "replicas"),
    "no self-check between vote and update": Bug(Trainer, "check_before_update", _nothing, "replicas"),
    "replicas' hashes not compared": Bug(phases, "agree", _trust_first, "exact", "miscompute"),
    "a paused coordinator blames its workers": Bug(Stopwatch, "advance", _wall_clock, "healthy"),
    "the silent are never evicted": Bug(Roster, "stalled", _nothing, "deadline"),
    "a successor forgets the suspects": Bug(Absentees, "inherit", _nothing, "unreported", "freeze_before_failover"),
    "a worker that hears nothing is waited for": Bug(Roster, "lags", _nothing, "deadline", "lose_orders"),
    "a sole witness is not called back": Bug(Placement, "sole_witnesses", _nothing, "witness"),
    "cuts between workers ignored": Bug(Roster, "cut_off", _nothing, "deadline"),
    "a failover drops unrecorded steps": Bug(Ledger, "learn", _forget_steps, "history"),
    "a lost order is not repeated": Bug(Outbox, "send", _no_resend, "healthy"),
    "the evicted never return": Bug(Roster, "_may_return", _nothing, "liveness"),
    "keepers of two generations mixed": Bug(repair, "_keepers", _mix_generations, "crash", "", _FIRST_LAYOUT_COUNTS),
    "the balance is not checked": Bug(Coordinator, "hear", _ignore_balance, "replicas"),
    "a kept attempt forgets its balance": Bug(Attempt, "progress", _forget_balance, "balance"),
    "a lost share is not dealt again": Bug(m.Repair, "routes", _drop_a_lost_share, "replicas"),
    "an exchange overwrites the sums that are kept": Bug(Attempt, "progress", _sum_in_place, "replicas"),
    "second halves are dropped at a halt": Bug(Attempt, "progress", _forget_halves, "replicas"),
    "kept tensors are not sent again": Bug(Attempt, "progress", _forget_sent, "liveness"),
    "a pupil's hash is not checked": Bug(Trainer, "check_lesson", _nothing, "replicas"),
    "pupils never join": Bug(School, "worth_waiting_for", _nothing, "liveness"),
    "layouts never stop changing": Bug(Placement, "wants_halt", _never_content, "liveness"),
    "a giver does not forget": Bug(Attempt, "forget", _keep_the_forward, "balance", "kill_in_errand"),
    "an exchange does not wait for mates": Bug(Errands, "has_finished", _heed_no_mate, "replicas", "kill_in_errand"),
    "an errand's result is not passed on": Bug(Post, "_hand_over", _await_no_result, "liveness", "kill_in_errand"),
    "an errand's outputs are sent again": Bug(Post, "send", _send_outputs_again, "memory", "kill_in_errand"),
    "a halt cuts an errand short": Bug(Post, "rest_of_errand", _nothing, "memory", "kill_in_errand"),
    "a giver ignores its mate's memory": Bug(Errands, "hear", _ignore_capacity, "memory", "kill_in_errand"),
    "new quotas ignore the memory for repairs": Bug(Placement, "_ends_repairs", _nothing, "memory", "kill_in_errand"),
}

"""The promises, checked as things happen, against a run that nothing disturbed."""

from collections import defaultdict
from typing import TYPE_CHECKING

from tests.simulation.losses import Losses
from tests.simulation.room import Room
from tests.simulation.scenario import CORRUPTING
from tests.simulation.symbols import built, digests_of, held_out_loss, reference
from tests.simulation.world import Violation
from unbroken import events
from unbroken.coordinator.effects import Effect, Emit, Send, Tidy
from unbroken.errors import Damaged
from unbroken.saves import catalogue
from unbroken.saves.logs import read_history
from unbroken.saves.manifest import Manifest, manifest_path
from unbroken.wire import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_REASONS = (
    "silent",
    "stuck",
    "no order reaches",
    "cut off",
    "connection closed",
    "did not report",
    "hashes differ",
    "corrupt",
    "errors keep recurring",
)
_WARNINGS = ("delayed", "computed again", "has taken", "lack a writer", "cannot write", "do not hold the agreed state")


def _gist(text: str, known: tuple[str, ...]) -> str:
    return next((words for words in known if words in text), "other")


class Checks:
    def __init__(self, run: "Run") -> None:
        self.saved = 0
        """The highest step that any coordinator has reported as saved."""
        self.damaged = False
        """The newest save was damaged on purpose, so the run has to fail if it needs it."""
        self.ending: events.Finished | events.Failed | None = None
        self.offers: dict[int, dict[str, m.Progress]] = defaultdict(dict)
        """By the generation of the halt, and by worker."""
        self.room, self.losses = Room(run), Losses(run)
        self._run, self._paths, self._files = run, run.world.paths, run.storage.files
        self._truth = reference(run.scenario.shape)
        self._furthest = 0
        self._saved_by: dict[str, int] = defaultdict(int)
        self._needed: set[str] = set()
        self._voters: dict[m.Turn, set[str]] = defaultdict(set)
        self._orders: dict[int, m.Assign] = {}
        self._taught: set[str] = set()
        self._balances: dict[m.Turn, int] = defaultdict(int)
        self._decided: set[m.Turn] = set()
        self._files.changed = self._stored

    # Workers.

    def obeyed(self, worker: str, before: m.Turn, order: m.Order, after: m.Turn) -> None:
        if after == before:
            self._paths["order of an old generation refused"] += order.turn.generation < before.generation
            return
        opens = isinstance(order, m.Halt) or (isinstance(order, m.Learn) and order.state is None)
        if isinstance(order, m.Learn) and order.state:
            self._taught.add(worker)
        if after < before or not (opens or after == (before.generation, before.number + 1)):
            raise Violation("fencing", f"{worker} went from turn {tuple(before)} to {tuple(after)}")

    def voted(self, worker: str, attempt: m.Turn, balance: int) -> None:
        self._voters[attempt].add(worker)
        self._balances[attempt] += balance
        if len(self._voters[attempt]) == len(self._run.seatings[attempt.generation].layers) and self._balances[attempt]:
            self._paths["balance off: tensors of a corrupt state"] += 1
            if self._run.faults.struck.keys().isdisjoint(CORRUPTING):
                raise Violation("balance", "nothing was corrupt, yet the tensors taken are not those that were made")

    def applied(self, worker: str, attempt: m.Turn, holding: m.Holding | None) -> None:
        if attempt not in self._decided:
            raise Violation("commit", f"{worker} applied a step that no coordinator had decided")
        if holding is not None:
            self.loaded(worker, holding)

    def loaded(self, worker: str, holding: m.Holding) -> None:
        if holding.step and not holding.digests.items() <= self._truth[holding.step].digests.items():
            raise Violation("replicas", f"{worker} takes a wrong state for that of step {holding.step}")

    # Coordinators.

    def in_layout(self, leader: "Leader", worker: str) -> bool:
        return worker in self._run.seatings[leader.machine.order.turn.generation].layers

    def effect(self, leader: "Leader", effect: Effect) -> None:
        if isinstance(effect, Emit):
            self._event(leader, effect.event)
        elif isinstance(effect, Tidy):
            self.room.asked(leader, effect.turn)
        elif isinstance(effect, Send) and isinstance(order := effect.message, m.Halt | m.Work):
            for decision in order.decisions if isinstance(order, m.Halt) else filter(None, [order.decision]):
                self._decision(decision)
        elif isinstance(effect, Send) and isinstance(effect.message, m.Assign):
            self._paths["restore with more readers"] += leader.machine.restore.readers > 1
            self._assigned(effect.message)

    def _assigned(self, order: m.Assign) -> None:
        generation, layout, paths = order.turn.generation, order.layout, self._paths
        if generation in self._orders:
            return
        self._orders[generation] = order
        paths[f"layout: {layout.schedule}"] += 1
        paths["layout with quotas by speed"] += any(max(quotas) - min(quotas) > 1 for quotas in layout.quotas)
        takers = {move.taker for move in order.transfers}
        pupils = [w for w in layout.workers if w in self._taught and w not in takers]
        paths["pupil joined with no transfer"] += len(pupils)
        self._taught -= set(layout.workers)
        if order.repair:
            offers = [offer for offer in self.offers[generation].values() if offer.done]
            kept = self.offers[generation][min(order.repair.keepers)]
            earlier = self._orders[kept.generation]
            paths["repair"] += 1
            paths["repair offered work of two generations"] += (
                len({o.generation for o in offers if o.step == kept.step}) > 1
            )
            paths["repair of a repair"] += earlier.repair is not None and earlier.step == order.step
            paths["repair of another coordinator's step"] += m.reign_of(kept.generation) != m.reign_of(generation)
            paths["repair with some work dropped"] += len(order.repair.keepers) < len(layout.workers)
            paths[f"repair of {'an interleaved' if len(layout.spans) > len(layout.pools) else 'a plain'} layout"] += 1

    def _decision(self, decision: m.Decision) -> None:
        attempt = decision.attempt
        if attempt not in self._decided:
            if self._voters[attempt] != self._run.seatings[attempt.generation].layers.keys():
                raise Violation("commit", f"step {decision.verdict.step} was decided without every worker's vote")
            self._decided.add(attempt)

    def _event(self, leader: "Leader", event: events.Event) -> None:
        match event:
            case events.Stepped():
                self._stepped(event)
                self._run.settling.stepped(leader, event.step)
            case events.Evaluated():
                self._evaluated(event)
            case events.Saved():
                self._saved(leader, event.step)
            case events.Restored():
                self._restored(leader, event.step)
            case events.Evicted():
                self._paths[f"evicted: {_gist(event.reason, _REASONS)}"] += 1
                if "errors keep" in event.reason and self._run.workers[event.worker].host != self._run.errors.bad_host:
                    raise Violation("healthy", f"{event.worker} was evicted for errors that were only transient")
                leader.vigil.evicted(event)
                self.losses.evicted(leader, event.worker)
                if self._run.faults.spared_workers():
                    raise Violation("healthy", f"{event.worker} was evicted, but no fault has touched a worker")
            case events.LaidOut():
                self.losses.laid_out(leader, event)
            case events.Warned():
                self._paths[f"warning: {_gist(event.message, _WARNINGS)}"] += 1
            case events.Paused():
                self._paths["paused"] += 1
            case events.Finished():
                if (event.step, event.hash) != (self._run.facts.steps, self._truth[self._run.facts.steps].hash):
                    raise Violation("exact", f"the run finished at step {event.step} with a wrong hash")
                self._check_history(event.step)
                self.ending = event
            case events.Failed() if (bug := self._run.errors.bug) and f"at step {bug[1]}," in event.message:
                self._paths["failed for the job's own bug"] += 1
                self.ending = event
            case events.Failed():
                if not (self.damaged and "damaged" in event.message):
                    raise Violation("failed", event.message)
                self._paths["damaged save refused"] += 1
                self.ending = event

    def _stepped(self, event: events.Stepped) -> None:
        truth = self._truth[event.step]
        v = truth.verdict
        assert v is not None
        said = (event.hash, event.loss, event.grad_norm, event.count, event.examples)
        if said != (truth.hash, v.loss, v.grad_norm, v.count, v.examples):
            raise Violation("exact", f"step {event.step} is not that of an undisturbed run")
        self._paths["step reported again" if event.step <= self._furthest else "step"] += 1
        self._furthest = max(self._furthest, event.step)

    def _evaluated(self, event: events.Evaluated) -> None:
        facts = self._run.facts
        last = str(len(facts.layers) - 1)
        digests = self._truth[event.step].digests[last] if event.step else digests_of(last, built(last))
        if (event.loss, event.count) != (held_out_loss(digests), facts.held_out.size):
            raise Violation("exact", f"the evaluation of step {event.step} is not that of an undisturbed run")
        self._paths["evaluated"] += 1

    def _restored(self, leader: "Leader", step: int) -> None:
        # A rival may finish a save after our search began. No order of requests to a store can prevent that.
        if step < (floor := max(leader.clerk.floor, self._saved_by[leader.name])):
            raise Violation("saves", f"step {step} was restored, but step {floor} had been reported as saved")
        if step < self._furthest and self._run.faults.were_graceful():
            raise Violation("hand-over", f"hosts only left, yet step {self._furthest} was lost")
        self._paths["restored" if step >= self.saved else "restored while a rival saved"] += 1

    # The store.

    def _saved(self, leader: "Leader", step: int) -> None:
        self._paths["saved"] += 1
        self._saved_by[leader.name], self.saved = step, max(self.saved, step)
        self._check_newest_save()
        self._check_history(step)

    def _stored(self, path: str) -> None:
        self.room.stored(path)
        if path.startswith("claims/") and self._files.get(path) == b"":
            self._paths["a lost coordinator's save given up"] += 1
        if path in self._needed or path.endswith("manifest.json"):
            self._check_newest_save()

    def _check_newest_save(self) -> None:
        """What a restore would find, if the power failed now."""
        if self.damaged:
            return
        try:
            newest = max(catalogue.saved_steps(self._files), default=0)
            save = catalogue.read_manifest(self._files, newest) if newest else Manifest(0, {}, (), {})
            for shard in save.shards:
                catalogue.read_shard(self._files, shard)
        except Damaged as error:
            raise Violation("saves", str(error)) from None
        if save.step < self.saved or (save.step and save.parts != self._truth[save.step].digests):
            raise Violation("saves", f"the newest save, of step {save.step}, is wrong or older than step {self.saved}")
        self._needed = {manifest_path(save.step), *(shard.path for shard in save.shards)}

    def _check_history(self, step: int) -> None:
        found = {event.step for event in read_history(self._files) if isinstance(event, events.Stepped)}
        if missing := sorted(set(range(1, step + 1)) - found):
            raise Violation("history", f"step {step} is saved, but the history lacks steps {missing}")
        if held_out := self._run.facts.held_out:
            last = self._run.facts.steps
            due = {s for s in range(step + (step == last)) if held_out.is_due(s, last)}
            if missing := sorted(due - {e.step for e in read_history(self._files) if isinstance(e, events.Evaluated)}):
                raise Violation("history", f"step {step} is saved, but the history lacks evaluations {missing}")

"""Checks the commit protocol, and compares states, steps, checkpoints and history with an uninterrupted run's."""

from collections import defaultdict
from typing import TYPE_CHECKING

from tests.simulation.arithmetic import reference
from tests.simulation.checks.capacity import CapacityCheck
from tests.simulation.checks.evictions import has_reason
from tests.simulation.checks.losses import LossCheck
from tests.simulation.checks.promise import PromiseCheck
from tests.simulation.checks.timelines import TimelineCheck
from tests.simulation.checks.unreported import UnreportedCheck
from tests.simulation.scenario import CORRUPTING
from tests.simulation.world import Violation
from unbroken import events
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.logs import read_backwards
from unbroken.comm import messages as m
from unbroken.coordinator.effects import CleanUp, Effect, Emit, Send
from unbroken.coordinator.liveness import Reason
from unbroken.errors import Damaged

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.host import Host
    from tests.simulation.run import Run

_REASONS = (
    "silent",
    "stuck",
    "no command reaches",
    "cut off",
    "connection closed",
    "did not report",
    "hashes differ",
    "corrupt",
    "errors keep recurring",
)
_WARNINGS = ("delayed", "computed again", "has taken", "lack a writer", "cannot write", "do not hold the agreed state")


def _classify(text: str, known: tuple[str, ...]) -> str:
    return next((words for words in known if words in text), "other")


class Checks:
    """Is told of all that workers, coordinators and the store do. It also counts paths, and drives the other checks."""

    def __init__(self, run: "Run") -> None:
        self.saved = 0
        """The highest step that any coordinator has reported as saved."""
        self.damaged = False
        """Whether a fault has damaged the newest checkpoint, so that the run must fail if it needs to restore."""
        self.ending: events.Finished | events.Failed | None = None
        self.offers: dict[int, dict[str, m.Progress]] = defaultdict(dict)
        """The passes that workers offered to keep in a repair, by the generation of the quiesce and by worker."""
        self.placed: dict[int, set[str]] = {}
        """The workers of each generation's layout."""
        self.capacity, self.unreported = CapacityCheck(run), UnreportedCheck(run)
        self.timelines, self.promise = TimelineCheck(run), PromiseCheck(run)
        self._losses = LossCheck(run)
        self._run, self._paths, self._files = run, run.world.paths, run.storage.files
        self._reference = reference(run.scenario.shape)
        self._furthest = 0
        self._saved_by: dict[str, int] = defaultdict(int)
        self._saved_at: dict[int, float] = {}
        self._needed: set[str] = set()
        self._voters: dict[m.SequenceNumber, set[str]] = defaultdict(set)
        self._commands: dict[int, m.Assign] = {}
        self._forecasts: dict[int, m.Assign] = {}
        self._caught_up_learners: set[str] = set()
        self._checksums: dict[m.SequenceNumber, int] = defaultdict(int)
        self._decided: set[m.SequenceNumber] = set()
        self._files.changed = self._stored

    # Workers.

    def obeyed(self, worker: str, before: m.SequenceNumber, command: m.Command, after: m.SequenceNumber) -> None:
        if after == before:
            self._paths["command of an old generation refused"] += command.seq.generation < before.generation
            return
        opens = isinstance(command, m.Quiesce) or (isinstance(command, m.Learn) and command.state is None)
        if isinstance(command, m.Learn) and command.state:
            self._caught_up_learners.add(worker)
        if after < before or not (opens or after == (before.generation, before.number + 1)):
            raise Violation("fencing", f"{worker} went from sequence number {tuple(before)} to {tuple(after)}")

    def voted(self, worker: str, attempt: m.SequenceNumber, balance: int) -> None:
        self._voters[attempt].add(worker)
        self._checksums[attempt] = (self._checksums[attempt] + balance) % 2**64
        # Workers may finish a step in a forecast layout before the coordinator has confirmed it.
        placed = self.placed.get(attempt.generation) or self._forecasts[attempt.generation].layout.workers
        if len(self._voters[attempt]) == len(placed) and self._checksums[attempt]:
            self._paths["checksum off: tensors of a corrupt state"] += 1
            if self._run.faults.injected.keys().isdisjoint(CORRUPTING):
                raise Violation("checksum", "nothing was corrupt, yet other tensors were received than were sent")

    def applied(self, worker: str, attempt: m.SequenceNumber, state_hashes: m.StateHashes | None) -> None:
        if attempt not in self._decided:
            raise Violation("commit", f"{worker} applied a step that no coordinator had decided")
        if state_hashes is not None:
            self.loaded(worker, state_hashes)

    def loaded(self, worker: str, state_hashes: m.StateHashes) -> None:
        if state_hashes.step and not state_hashes.digests.items() <= self._reference[state_hashes.step].digests.items():
            raise Violation("replicas", f"{worker} holds a wrong state for step {state_hashes.step}")

    # Coordinators.

    def in_layout(self, leader: "Leader", worker: str) -> bool:
        return worker in self.placed[leader.machine.command.seq.generation]

    def effect(self, leader: "Leader", effect: Effect) -> None:
        if isinstance(effect, Emit):
            self._event(leader, effect.event)
        elif isinstance(effect, CleanUp):
            self.capacity.asked(leader, effect.seq)
        elif isinstance(effect, Send) and isinstance(command := effect.message, m.Quiesce | m.Work):
            for decision in command.decisions if isinstance(command, m.Quiesce) else filter(None, [command.decision]):
                self._decision(decision)
            if isinstance(command, m.Quiesce) and command.forecast:
                self._forecasts[command.seq.generation] = command.forecast
        elif isinstance(effect, Send) and isinstance(effect.message, m.Assign):
            self._paths["restore with more readers"] += leader.machine.recovery.restore.readers > 1
            self._assigned(effect.message)
            self.timelines.assigned(effect.message)

    def evicted(self, judge: "Leader | Host", event: events.Evicted) -> None:
        self._paths[f"evicted: {_classify(event.reason, _REASONS)}"] += 1
        on_bad_host = self._run.workers[event.worker].host == self._run.errors.bad_host
        if has_reason(event, Reason.ERRORS) and not on_bad_host:
            raise Violation("healthy", f"{event.worker} was evicted for errors that were only transient")
        self.unreported.evicted(judge, event.worker)
        self.unreported.keys[event.worker].add(event.key)
        if self._run.faults.spared_workers():
            raise Violation("healthy", f"{event.worker} was evicted, but no fault has touched a worker")
        if getattr(judge, "home", judge).timeline == self.timelines.current:
            self.promise.evicted(judge, event)

    def _assigned(self, command: m.Assign) -> None:
        generation, layout, paths = command.seq.generation, command.layout, self._paths
        if generation in self._commands:
            return
        self._commands[generation], self.placed[generation] = command, set(layout.workers)
        self._losses.assigned(layout)
        paths["forecast came true"] += generation in self._forecasts
        paths[f"layout: {layout.schedule}"] += 1
        paths["layout with quotas by speed"] += any(max(quotas) - min(quotas) > 1 for quotas in layout.quotas)
        takers = {move.receiver for move in command.transfers}
        learners = [w for w in layout.workers if w in self._caught_up_learners and w not in takers]
        paths["learner joined with no transfer"] += len(learners)
        self._caught_up_learners -= set(layout.workers)
        if command.repair:
            offers = [offer for offer in self.offers[generation].values() if offer.done]
            kept = self.offers[generation][min(command.repair.resuming)]
            earlier = self._commands.get(kept.generation) or self._forecasts[kept.generation]
            paths["repair"] += 1
            paths["repair offered work of two generations"] += (
                len({o.generation for o in offers if o.step == kept.step}) > 1
            )
            paths["repair of a repair"] += earlier.repair is not None and earlier.step == command.step
            paths["repair of another coordinator's step"] += m.coordinator_of(kept.generation) != m.coordinator_of(
                generation
            )
            paths["repair with some work dropped"] += len(command.repair.resuming) < len(layout.workers)
            paths[
                f"repair of {'an interleaved' if len(layout.chunks) > len(layout.dp_groups) else 'a plain'} layout"
            ] += 1

    def _decision(self, decision: m.Decision) -> None:
        attempt = decision.voted_seq
        if attempt not in self._decided:
            if self._voters[attempt] != self.placed[attempt.generation]:
                raise Violation("commit", f"step {decision.result.step} was decided without every worker's vote")
            self._decided.add(attempt)

    def _event(self, leader: "Leader", event: events.Event) -> None:
        self.promise.published(leader, event)
        if not self.timelines.counts(leader, event):
            if isinstance(event, events.Evicted):
                self.unreported.evicted_while_left_behind(leader, event.worker)
            elif isinstance(event, events.Warned):
                self.unreported.warned(event, left_behind=leader)
            return
        match event:
            case events.Stepped():
                self._stepped(event)
                self._run.settling.stepped(leader, event.step)
            case events.Evaluated():
                self._evaluated(event)
            case events.Saved():
                self._saved(leader, event.step)
            case events.Restored():
                self._restored(leader, event)
            case events.Evicted():
                leader.eviction_check.evicted(event)
                # A copy is the first report if its coordinator told a host, and ended before it could emit the event.
                times = [time for time, _ in self.unreported.reports.get(event.worker, ())]
                if not (event.is_copy and event.time in times):
                    self.evicted(leader, event)
            case events.LaidOut():
                self.unreported.laid_out(leader, event)
                self._losses.laid_out()
            case events.Warned():
                self.unreported.warned(event)
                self._paths[f"warning: {_classify(event.message, _WARNINGS)}"] += 1
            case events.Paused():
                self._paths["paused"] += 1
            case events.Finished():
                if (event.step, event.hash) != (self._run.profile.steps, self._reference[self._run.profile.steps].hash):
                    raise Violation("exact", f"the run finished at step {event.step} with a wrong hash")
                self._check_history(event.step)
                self.ending = event
            case events.Failed(in_doubt=(_, _)):  # spot_checks.py checks these.
                self._paths["stopped by a spot check"] += 1
                self.ending = event
            case events.Failed() if (bug := self._run.errors.bug) and f"at step {bug[1]}," in event.message:
                self._paths["failed for the job's own bug"] += 1
                self.ending = event
            case events.Failed() if "again and again" in event.message and self._run.faults.may_blame_the_job():
                self._paths["nothing showed which host was wrong"] += 1
                self.ending = event
            case events.Failed():
                if not (self.damaged and "damaged" in event.message):
                    raise Violation("failed", event.message)
                self._paths["damaged checkpoint refused"] += 1
                self.ending = event

    def _stepped(self, event: events.Stepped) -> None:
        expected = self._reference[event.step]
        v = expected.result
        assert v is not None
        said = (event.hash, event.loss, event.grad_norm, event.count, event.examples)
        if said != (expected.hash, v.loss, v.grad_norm, v.count, v.examples):
            raise Violation("exact", f"step {event.step} is not that of an undisturbed run")
        self._paths["step reported again" if event.step <= self._furthest else "step"] += 1
        self._furthest = max(self._furthest, event.step)
        self._losses.stepped()

    def _evaluated(self, event: events.Evaluated) -> None:
        if (event.loss, event.count) != (self._reference[event.step].held_out_loss, self._run.profile.held_out.size):
            raise Violation("exact", f"the evaluation of step {event.step} is not that of an undisturbed run")
        self._paths["evaluated"] += 1

    def _restored(self, leader: "Leader", event: events.Restored) -> None:
        step, reported = event.step, (saved for saved, time in self._saved_at.items() if time <= event.time)
        if step < (floor := max([self._saved_by[leader.name], *reported])):
            raise Violation("checkpoints", f"step {step} was restored, but step {floor} had been reported as saved")
        if step < self._furthest and self._run.faults.were_graceful():
            raise Violation("hand-over", f"hosts only left, yet step {self._furthest} was lost")
        self._losses.restored()
        self._paths["restored" if step >= self.saved else "restored while a rival saved"] += 1

    def was_alone(self, host: str, step: int) -> bool:
        """Whether the host had all holders of a stage, in a layout that may have computed this step."""
        commands = self._commands.values()
        ends = [*(command.step for command in commands), step][1:]
        layouts = (one.layout for one, end in zip(commands, ends, strict=True) if one.step < step <= end)
        return any({*map(m.host_of, group)} == {host} for layout in layouts for group in layout.replica_groups)

    # The store.

    def _saved(self, leader: "Leader", step: int) -> None:
        self._paths["saved"] += 1
        self._saved_at.setdefault(step, self._run.world.now)
        self._saved_by[leader.name], self.saved = step, max(self.saved, step)
        self._check_newest_checkpoint()
        self._check_history(step)

    def _stored(self, path: str) -> None:
        self.capacity.stored(path)
        if start := self.timelines.stored(path):
            self.saved = self._furthest = start.from_step
            self._saved_at = {start.from_step: self._run.world.now}
            self._check_newest_checkpoint()
        if path.startswith("ledger/0") and (writer := getattr(self._run.storage.client, "machine", None)):
            aborted = {m.coordinator_of(abort.seq.generation) for abort in ledger.read(self._files).aborted}
            others = aborted - {m.coordinator_of(writer.config.generation)}
            self._paths["a lost coordinator's checkpoint aborted"] += bool(others)
        if path in self._needed or path.startswith("ledger/"):
            self._check_newest_checkpoint()

    def _check_newest_checkpoint(self) -> None:
        """Checks what a restore would find if the power failed now."""
        if self.damaged:
            return
        try:
            newest = max(catalog.saved_steps(self._files), default=0)
            checkpoint = catalog.read_manifest(self._files, newest) if newest else Manifest(0, {}, (), {})
            for shard in checkpoint.shards:
                catalog.read_shard(self._files, shard)
        except Damaged as error:
            raise Violation("checkpoints", str(error)) from None
        if checkpoint.step < self.saved or (
            checkpoint.step and checkpoint.layer_states != self._reference[checkpoint.step].digests
        ):
            raise Violation(
                "checkpoints",
                f"the newest checkpoint, of step {checkpoint.step}, is wrong or older than step {self.saved}",
            )
        self.timelines.check_newest(checkpoint)
        self._needed = {checkpoint.path, *(shard.path for shard in checkpoint.shards)}

    def _check_history(self, step: int) -> None:
        found = {event.step for event in read_backwards(self._files) if isinstance(event, events.Stepped)}
        if missing := sorted(set(range(1, step + 1)) - found):
            raise Violation("history", f"step {step} is saved, but the history lacks steps {missing}")
        if held_out := self._run.profile.held_out:
            last = self._run.profile.steps
            due = {s for s in range(step + (step == last)) if held_out.is_due(s, last)}
            if missing := sorted(
                due - {e.step for e in read_backwards(self._files) if isinstance(e, events.Evaluated)}
            ):
                raise Violation("history", f"step {step} is saved, but the history lacks evaluations {missing}")

"""The training thread: it runs the tasks that protocol.py derives from the coordinator's commands, one at a time."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from unbroken.checkpoint.held_shards import groups_of
from unbroken.checkpoint.records.traces import StepTrace
from unbroken.checkpoint.store import StoreError
from unbroken.checkpoint.store.base import Unreadable
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.backend import Backend, ZeroMQBackend, is_exposed
from unbroken.comm.distributed.group import GroupFailed
from unbroken.comm.frames import Malformed
from unbroken.comm.optional_work import OUT_OF_FILES
from unbroken.comm.settings import Settings
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.timings import Stopwatch
from unbroken.comm.transport import Abandoned, Transport
from unbroken.data.watch import DataWatch
from unbroken.errors import OPENING_A_FILE, CallRaised, Damaged, MemoryDamaged, UnbrokenError
from unbroken.numerics.step_result import StepStats
from unbroken.worker.attempt import for_vote
from unbroken.worker.catch_up import StateTransfer, advance_learner, become_learner
from unbroken.worker.earlier_state import EarlierState
from unbroken.worker.loading import CheckpointReader, LayoutLoader
from unbroken.worker.pipeline import StageRuntime
from unbroken.worker.protocol import (
    Apply,
    CatchUp,
    Compute,
    Load,
    LoadEarly,
    Outcome,
    SendSnapshots,
    SendUpdates,
    Snapshot,
    SnapshotWithoutLayout,
    Stop,
    Task,
    Undo,
)
from unbroken.worker.replica import Corrupt, Replica
from unbroken.worker.spot_checks import SpotChecks
from unbroken.worker.state_access import TaskSpoilt
from unbroken.worker.trace import Trace
from unbroken.worker.train_step import train_step
from unbroken.worker.updates import UpdateLog

_SHORTAGE_DEADLINES = 12
"""A worker that has made no vote for so long, for lack of files, ends. If they have leaked, only a restart helps."""


class LoadGivenUp(BaseException):
    """Interrupts the loading of a batch. Not an Exception, so that no handler in the user's code swallows it."""


@dataclass
class Trainer:
    """Runs a worker's tasks. All that it knows of tensors, sockets, time and the store comes through these fields."""

    settings: Settings
    replica: Replica
    transport: Transport
    backend: Backend
    reader: CheckpointReader
    writer: Writer
    spot_checks: SpotChecks
    runtime: type[StageRuntime] = StageRuntime
    system: System = REAL_SYSTEM

    def __post_init__(self) -> None:
        self.trace = Trace()
        self.earlier_state = EarlierState(self.settings.deadline, self.settings.host_memory // 2, self.system)
        self.data = DataWatch()
        """A real worker replaces it with one that has begun."""
        self.stage: StageRuntime | None = None
        """None while the worker has no place in a layout."""
        self._prepared: Generator[m.Vote, m.Decision, None] | None = None
        """The `train_step` that has voted, and waits for the coordinator's decision."""
        self._stage_index = 0
        """For traces. It outlives `stage`, since a decision can arrive after the worker has stopped."""
        self._learner_generation = -1
        """The last generation in which spare memory went to learners, and so was not free for a checkpoint."""
        self._shortage: Stopwatch | None = None
        """Runs from the first task since the last vote that has lacked a file."""
        self._expedited: deque[SendSnapshots] = deque()

    def expedite(self, tasks: Iterable[Task]) -> None:
        """The network thread calls this with all tasks before it queues them. Snapshots then go between two passes."""
        self._expedited.extend(task for task in tasks if isinstance(task, SendSnapshots))

    def perform(self, task: Task) -> Outcome:
        """Runs one task. An error becomes a `Problem` in the outcome, for the coordinator to act on."""
        replica, generation = self.replica, task.seq.generation
        # If the user's code raises, votes for this step will show that a retry worked. For an update, the one after it.
        retried_step = replica.state_hashes.step + (2 if isinstance(task, Apply) else 1)
        vote = problem = None
        try:
            vote = self._dispatch(task)
        except Abandoned:
            pass  # A newer command has arrived.
        except TaskSpoilt:
            replica.attempt = None
            problem = m.Problem("broken", "an emergency checkpoint has disturbed its work", generation)
        except LoadGivenUp:
            replica.attempt = self._prepared = None
            problem = m.Problem("broken", "it is leaving, and has given up waiting for a batch", generation)
        except Corrupt as error:
            self._drop_state()
            problem = m.Problem("corrupt", str(error), generation)
        except GroupFailed as error:
            problem = m.Problem("group", str(error), generation)
        except (Malformed, StoreError) as error:
            problem = m.Problem("store" if isinstance(error, StoreError) else "broken", str(error), generation)
        except OSError as error:
            if isinstance(task, Apply | Undo) or not self._may_wait_for_files(error):
                raise
            replica.attempt = self._prepared = None
            if isinstance(task, CatchUp):  # It may have been in an update.
                self._drop_state()
            summary = f"{error.strerror}: see its `ulimit -n`."
            problem = m.Problem("raised", summary, generation, step=retried_step, call=OPENING_A_FILE, summary=summary)
        except UnbrokenError as error:
            replica.attempt = self._prepared = None
            if isinstance(task, Apply | CatchUp) and not replica.state_hashes.digests:  # An update failed halfway.
                self._drop_state()
            problem = m.Problem(
                "damaged" if isinstance(error, Damaged) else "failed", str(error), generation, error.status
            )
            if isinstance(error, CallRaised):
                problem = m.Problem(
                    "raised", str(error), generation, error.status, retried_step, error.call, error.summary
                )
        progress = replica.attempt.progress() if replica.attempt and isinstance(task, Stop) else None
        logged, can_undo = tuple(replica.update_log.updates), self.earlier_state.precedes(replica.state_hashes)
        ahead = self.earlier_state.ahead_of(replica.state_hashes)
        return Outcome(replica.state_hashes, vote, problem, progress, logged, can_undo, ahead)

    def _may_wait_for_files(self, error: OSError) -> bool:
        if error.errno not in OUT_OF_FILES:
            return False
        self._shortage = self._shortage or Stopwatch(_SHORTAGE_DEADLINES * self.settings.deadline)
        return self._shortage.advance(self.system.monotonic()) < _SHORTAGE_DEADLINES * self.settings.deadline

    def _dispatch(self, task: Task) -> m.Vote | None:
        if isinstance(task, Compute) and task.disputed:  # For good, since padding that differed once will do so again.
            self.replica.model.loads_into_zeros = True
        match task:
            case Compute(train=True) if self.stage:
                return self._compute(self.stage, task)
            case Compute() if self.stage:
                return self._evaluate_only(self.stage, task)
            case Apply():
                self._apply(task.decision)
            case Undo() if task.step == self.replica.state_hashes.step:
                self._undo()
            case Undo(regains=True):
                self._regain(task.step - 1)
            case SnapshotWithoutLayout():
                self._snapshot_without_layout(task)
                self.replica.verify()
            case Snapshot() if self.stage:
                with self.trace("save"):
                    self._snapshot(self.stage, task)
            case Stop(discard=True) if self.replica.changed_constants:
                raise MemoryDamaged("A constant has changed. The job may keep it in a cache, so this worker restarts.")
            case Stop(discard=True):
                self._drop_state()
            case Stop():
                if task.saved:  # After a stop, no later step shows that the run has kept the last update.
                    self.spot_checks.settle_updates(kept=True)
                self._leave_stage()
                self.replica.verify()
            case Load():
                self._load(task.command)
            case LoadEarly():
                self._load_early(task.forecast)
            case SendSnapshots():
                self._send_snapshots()
            case SendUpdates() if self.stage:
                self._send_to_learners(task, StateTransfer.send_last_update)
            case CatchUp():
                self._catch_up(task.command)
        return None

    def _compute(self, stage: StageRuntime, task: Compute) -> m.Vote:
        """Runs `train_step` as far as its vote."""
        replica = self.replica
        # The new layout works, so drop what was sent away.
        replica.keep(replica.profile.layer_states(stage.held_layers))
        replica.last_step = self._prepared = None
        if task.quotas:
            stage.set_quotas(task.quotas)
            self.transport.watch(task.seq.generation, stage.peers())
        if self.earlier_state.begin(replica, stage.spare_memory):
            stage.when_idle = self.earlier_state.advance
        step = train_step(task, stage, replica, self.data, self.spot_checks, self.writer, self.trace)
        try:
            vote = next(step)  # Runs all the passes and all-reduces.
        finally:
            self.spot_checks.withdraw_early_samples()
        self._prepared, self._shortage = step, None
        return vote

    def _apply(self, decision: m.Decision) -> None:
        """Runs the rest of `train_step`, unless the state was dropped after the vote."""
        step, self._prepared = self._prepared, None
        if step is None:
            return
        with self.trace("save") if self.writer.reads_the_state else nullcontext():
            self.writer.stop_copying()
        before = self.replica.state_hashes
        try:
            with self._with_earlier_state(), suppress(StopIteration):
                step.send(decision)
        except UnbrokenError:
            if not self.replica.state_hashes.digests:
                self._undo_failed_update(before)
            raise
        number, intervals = decision.result.step, self.trace.take()
        if number in self.settings.trace:
            self.writer.record_trace(StepTrace(number, self.transport.me, self._stage_index, intervals))

    @contextmanager
    def _with_earlier_state(self) -> Iterator[None]:
        """Copies the state. The update's log and its spot check get only the spare memory that the copy leaves."""
        stage, spare = self.stage, self.stage.spare_memory if self.stage else 0
        with self.trace("update", "copy"):
            self.earlier_state.renew(self.replica, spare - self.replica.update_log.size)
        if stage:
            stage.spare_memory = spare - self.earlier_state.memory
        try:
            yield
        finally:
            if stage:
                stage.spare_memory = spare

    def _undo(self) -> None:
        """The last update does not count, since no replica is left to confirm it."""
        if self.earlier_state.precedes(self.replica.state_hashes):
            self._go_back()

    def _regain(self, step: int) -> None:
        """The run stops before it has computed `step` again."""
        if (ahead := self.earlier_state.ahead_of(self.replica.state_hashes)) and ahead.step == step:
            self.earlier_state.take_back()
            self._go_back(rebuilds=True)

    def _undo_failed_update(self, before: m.StateHashes) -> None:
        """So that the step before can be saved, or tried again without a restore. The caller reports the error."""
        if self.earlier_state.copy and self.earlier_state.copy.state == before:
            try:
                self._go_back(rebuilds=True)  # The job's code has stopped anywhere, perhaps for what it did to them.
            except (Corrupt, UnbrokenError):
                self._drop_state()

    def _go_back(self, rebuilds: bool = False) -> None:
        self._forget_the_last_update()
        self.replica.fit_buckets(0)
        try:
            self.earlier_state.load_into(self.replica, rebuilds)
        except Unreadable:
            self.replica.clear()
        finally:
            self.replica.model.keep(self.replica.state_hashes.digests)
            self.earlier_state.drop()

    def _evaluate_only(self, stage: StageRuntime, task: Compute) -> m.Vote:
        """The evaluation after the last step. Earlier ones are part of the following step."""
        losses, checksums, batches, metrics = stage.evaluate(task.seq, task.disputed)
        data = self.data.report(task.disputed.files if task.disputed else ())
        self.replica.verify()
        self.spot_checks.files = self.data.pins_for_samples()
        if not (changed_constants := self.replica.check_constants()):
            self.spot_checks.submit_evaluation(self.replica, task.seq.generation, stage.peers, stage.layout)
        stats = StepStats({}, {}, {}, fits=True, finite=True, non_finite=None)
        return m.Vote(
            stats,
            0.0,
            for_vote(checksums),
            held_out=losses,
            held_out_batches=batches,
            held_out_metrics=metrics,
            data=data,
            changed_constants=changed_constants,
        )

    def _snapshot(self, stage: StageRuntime, task: Snapshot) -> None:
        """Hands this worker's shards of a checkpoint to the writer, which copies them and uploads them later."""
        replica = self.replica
        writers: dict[str, Sequence[str]] = {}
        for group in stage.gradient_groups:
            able = tuple(worker for worker in group.workers if worker not in task.cannot_write)
            writers |= dict.fromkeys(group.layer_states, able)
        memory = 0 if self._learner_generation == task.seq.generation else stage.spare_memory - replica.update_log.size
        self._save(task, writers, max(memory - self.earlier_state.memory, 0))
        weights = partial(self.earlier_state.weights_of, replica)
        self.spot_checks.check_last_passes(replica.state_hashes.step, task.seq.generation, stage.layout, weights)
        if len(stage.layout.replica_groups[stage.index]) == 1:  # Nobody can outvote it, and a stop has no next step.
            self.spot_checks.settle_updates(kept=True)
        if task.copy_first:  # Otherwise the next vote does that, and the coordinator checks the shards' hashes.
            replica.verify()

    def _snapshot_without_layout(self, task: SnapshotWithoutLayout) -> None:
        """No plan says how much memory is free, so the copies wait on disk."""
        replica = self.replica
        if not task.writers.keys() <= replica.state_hashes.digests.keys():
            return  # The state was found to be corrupt meanwhile.
        holders = {worker for writers in task.writers.values() for worker in writers}
        replica.report_update(holders, holders)
        self._save(task, task.writers, room=0)
        self.spot_checks.settle_updates(kept=True)  # The coordinator has agreed on this state.

    def _save(self, task: Snapshot, writers: Mapping[str, Sequence[str]], room: int) -> None:
        """`writers` names the layer states to save, and the workers that share the writing of each."""
        held = self.replica.state_hashes
        states = {name: self.replica.model.layer_states[name].state() for name in writers}
        saved = m.StateHashes(held.step, {name: held.digests[name] for name in writers})
        if self.settings.gpus:  # Shards take the host's memory, of which the earlier state may need the other half.
            room = self.settings.host_memory // 2
        self.writer.save(task.seq, saved, groups_of(states, writers, self.transport.me), room, task.copy_first)

    def _load(self, command: m.Assign) -> None:
        """Takes this worker's place in a new layout: fetches its layer states, and connects to its peers."""
        replica, transport, generation = self.replica, self.transport, command.seq.generation
        transport.check(generation)
        # A worker that was away may hold an update that the others have outvoted, or have gone on without.
        held = replica.state_hashes
        self.spot_checks.settle_updates(
            kept=held.step == command.step and held.digests.items() <= command.digests.items()
        )
        self._prepared, self.spot_checks.checks_all = None, command.checks_all
        if replica.attempt and command.repair and transport.me in command.repair.resuming:
            replica.attempt.generation = generation
        else:
            replica.attempt = None
        if any(transfer.sender == transport.me and not transfer.updates for transfer in command.transfers):
            replica.verify()  # A pause can be long, and a bit that flipped in it would be blamed on the receivers.
        if held.step == command.step:
            senders = (transfer.sender for transfer in command.transfers)
            asked = {*command.layout.workers, *senders}.difference(command.emptied)
            replica.report_update(command.addresses.keys() - command.emptied, asked)
        self.spot_checks.lay_out(command, partial(self.earlier_state.weights_of, replica))
        if command.step < held.step:
            self.earlier_state.set_aside()
        self.earlier_state.release_memory()
        loader = LayoutLoader(command, replica, transport, self.settings.memory)
        if held.step != command.step or held.digests.keys() != set(replica.profile.layer_states(loader.layers)):
            self.writer.stop_copying()
        self._take_place(command, loader)

    def _load_early(self, forecast: m.Assign) -> None:
        """Keeps this worker's state as it is. The replicas have yet to agree on it, as at the start of any step."""
        held = self.replica.state_hashes
        if held.step == forecast.step and held.digests:  # Otherwise the update has failed.
            self.replica.attempt, command = None, replace(forecast, digests=held.digests)
            self.spot_checks.checks_all = forecast.checks_all
            self.spot_checks.lay_out(command, partial(self.earlier_state.weights_of, self.replica))
            self._take_place(command, LayoutLoader(command, self.replica, self.transport, self.settings.memory))

    def _take_place(self, command: m.Assign, loader: LayoutLoader) -> None:
        replica, transport, generation = self.replica, self.transport, command.seq.generation
        loader.run(self.reader, self.writer, self.trace)
        self.data.ignore_other_files()
        uses_zeromq = command.force_zeromq or is_exposed(self.settings.exchange, command.addresses.values())
        if uses_zeromq or not loader.layers:
            self.backend.release()
        if loader.layers:
            backend = ZeroMQBackend(transport) if uses_zeromq else self.backend
            self.stage = self.runtime(command, replica, transport, backend, self.settings, self.trace)
            self._stage_index, self.stage.between_passes = self.stage.index, self._send_snapshots
            transport.connect(generation, command.addresses, loader.peers | self.stage.peers())
            backend.open(generation, replica.model.device.torch_device)
            if self.settings.gpus:
                size = replica.profile.state_bytes(replica.state_hashes.digests)
                replica.model.device.prepare_snapshots(min(size, self.settings.host_memory // 2))

    def _send_snapshots(self) -> None:
        """Runs the expedited tasks. The coordinator asks for a snapshot only once every sender has that state."""
        while self._expedited:
            task = self._expedited.popleft()
            if self.stage and task.seq.generation == self.transport.generation:
                self.replica.verify()  # Or a flipped bit would be blamed on the learner.
                self._send_to_learners(task, StateTransfer.send_snapshot)

    def _send_to_learners(
        self, task: SendSnapshots | SendUpdates, send: Callable[[StateTransfer, str, str], None]
    ) -> None:
        transfer = StateTransfer(self.replica, self.transport, task.seq.generation)
        for learner in task.learners:
            for name, sender in learner.senders.items():
                if sender == self.transport.me:
                    self._learner_generation = task.seq.generation
                    self.writer.make_room()
                    self.transport.introduce(learner.id, learner.address)
                    send(transfer, name, learner.id)

    def _catch_up(self, command: m.Learn) -> None:
        self.writer.stop_copying()
        if command.state is None:
            self.transport.connect(command.seq.generation, command.senders, command.senders)
            self._leave_stage()
            self._prepared = None
            self.spot_checks.settle_updates(kept=False)
            self.earlier_state.release_memory()
            become_learner(command, self.replica, self.transport, self.settings)
        else:
            advance_learner(command, self.replica, self.transport)

    def _leave_stage(self) -> None:
        """Gives up the place in the layout, and keeps the state."""
        if self.stage:
            self.stage.close()
        self.stage = self.replica.last_step = None

    def _forget_the_last_update(self) -> None:
        self.writer.stop_copying()
        self.spot_checks.settle_updates(kept=False)
        self._leave_stage()
        self._prepared = self.replica.attempt = None
        self.replica.update_log = UpdateLog()

    def _drop_state(self) -> None:
        self._forget_the_last_update()
        self.earlier_state.set_aside()
        self.earlier_state.drop()
        self.replica.clear()

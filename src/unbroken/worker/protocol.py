"""The worker's side of the commit protocol, as a state machine without sockets, clocks, threads or tensors.

It turns each command of the coordinator into tasks, which trainer.py runs in order, and turns their outcomes into a
report. `Apply`, `Stop` and `Snapshot` always run to their end, so an update is never half applied. The other tasks are
abandoned when their generation ends.
"""

from dataclasses import dataclass, field, replace

from unbroken.comm import messages as m
from unbroken.comm.unrecorded_steps import UnrecordedSteps
from unbroken.events import Stepped
from unbroken.numerics import tally
from unbroken.plan.layout import Layout, Quotas


@dataclass(frozen=True, eq=False)
class Task:
    seq: m.SequenceNumber
    """That of the command which asked for it."""


@dataclass(frozen=True, eq=False)
class Apply(Task):
    """Apply the update of a committed step."""

    decision: m.Decision


@dataclass(frozen=True, eq=False)
class Undo(Task):
    """Go back to the state from before the update of `step`, if that was the last and the worker has a copy."""

    step: int
    regains: bool = False
    """As in `Quiesce`."""


@dataclass(frozen=True, eq=False)
class Stop(Task):
    """Leave the layout and verify the state's hashes. With `discard`, drop the state instead."""

    discard: bool
    saved: bool = False
    """Whether the generation that has just ended committed a checkpoint of the worker's state."""


@dataclass(frozen=True, eq=False)
class Load(Task):
    """Take a place in a new layout."""

    command: m.Assign


@dataclass(frozen=True, eq=False)
class LoadEarly(Task):
    """Take a place in the layout that a quiesce has forecast, with the state that the worker holds."""

    forecast: m.Assign


@dataclass(frozen=True, eq=False)
class Snapshot(Task):
    """Have this worker's shards of a checkpoint written in the background. `Work` describes the fields."""

    cannot_write: tuple[str, ...]
    copy_first: bool = field(default=False, kw_only=True)


@dataclass(frozen=True, eq=False)
class SnapshotWithoutLayout(Snapshot):
    """The same, by a worker that has stopped. `Quiesce` describes `writers`."""

    writers: dict[str, tuple[str, ...]]


@dataclass(frozen=True, eq=False)
class Compute(Task):
    """Compute a step, an evaluation or both, and vote. `Work` describes the fields."""

    rescale: bool
    quotas: Quotas = ()
    evaluate: bool = False
    train: bool = True
    disputed: m.Disputed | None = None
    keeps_passes: bool = False
    confirm: tuple[int, ...] = ()


@dataclass(frozen=True, eq=False)
class SendSnapshots(Task):
    """Send learners the present state. It need not wait for a running `Compute`: see `Trainer.expedite`."""

    learners: tuple[m.Learner, ...]


@dataclass(frozen=True, eq=False)
class SendUpdates(Task):
    """Send learners the update that was just applied."""

    learners: tuple[m.Learner, ...]


@dataclass(frozen=True, eq=False)
class CatchUp(Task):
    """Follow the run as a learner."""

    command: m.Learn


@dataclass(frozen=True)
class Outcome:
    """The worker's state after a task."""

    state_hashes: m.StateHashes
    vote: m.Vote | None = None
    problem: m.Problem | None = None
    progress: m.Progress | None = None
    logged_updates: tuple[tuple[int, str], ...] = ()
    """The entries of the update log."""
    can_undo: bool = False
    ahead: m.StateHashes | None = None


@dataclass(frozen=True)
class HeldState:
    """All that an emergency checkpoint needs to know of a worker's unsaved state. `Inventory` describes the fields."""

    testimony: m.Testimony
    seq: m.SequenceNumber
    prepared: m.SequenceNumber | None
    history: m.RecentHistory
    layout: Layout | None
    lacks_steps: bool = False
    """Whether `history` has a gap, as a newcomer's has until coordinator/backfill.py has filled it."""


def _is_as_promised(task: Task, begun: Task) -> bool:
    if isinstance(task, Load) and isinstance(begun, LoadEarly):
        return task.command.layout == begun.forecast.layout and task.command.head_start
    return vars(task) == vars(begun)


class WorkerProtocol:
    def __init__(self, peer: m.Peer, takes_head_starts: bool = False) -> None:
        """`takes_head_starts` says that the backend can send to a worker that has not loaded its layout yet."""
        self.seq = m.SequenceNumber(0, 0)
        self.leaving = False
        self.emergency: m.EmergencyProgress | None = None
        self.slow_call: m.SlowCall | None = None
        self.speed_test: m.SpeedTestResult | None = None
        self.stuck_flows: dict[str, m.Flow] = {}
        self.finding: m.Finding | None = None
        """A failed spot check, of this worker or another. It is in every report, so every coordinator learns of it."""
        self._peer = peer
        self._serial = 0
        self._quiescing = False
        self._last_task: Task | None = None
        self._answer: m.Inventory | m.Vote | m.Done | None = None
        self._state_hashes = m.StateHashes()
        self._problem: m.Problem | None = None
        self._writing: m.Writing | None = None
        self._prepared: m.SequenceNumber | None = None
        """The command that this worker has voted on, while it waits for the decision."""
        self._decision: m.Decision | None = None
        """The last decision that it applied. This and the fields below are remembered for the next coordinator."""
        self.layout: Layout | None = None
        self._layout_known_to = -1
        """The coordinator under which `layout` has trained. It need not be sent the layout at each quiesce."""
        self._speed = 0
        self._departed: tuple[str, ...] = ()
        self._absent: dict[str, int] = {}
        self._as_of = m.SequenceNumber(0, 0)
        self._steps = UnrecordedSteps()
        self._piece: m.RecentHistory | None = None
        self._saved = 0
        self._keep_every = m.KeepEvery()
        self._open_checks: tuple[m.OpenChecks, ...] = ()
        self._blame: tuple[m.BlameRecord, ...] = ()
        """That of the last layout, and that of a later quiesce, whose coordinator may not have learned the first."""
        self._unconfirmed: m.SequenceNumber | None = None
        """The command that gave this worker a state which it has yet to hear that its peer replicas have too."""
        self._witnesses: dict[str, str] = {}
        self._is_vetted = False
        """Whether it has trained under a coordinator that had read the ledger, with no mismatch or loss since."""
        self._takes_head_starts = takes_head_starts
        self._head_starts: dict[Task, Outcome | None] = {}
        """Tasks that were begun before their commands came. Nothing of one is reported, or applied, until then."""
        self._fed: set[str] = set()
        """The learners whose snapshots have had their task in this generation."""

    def obey(self, command: m.Command) -> list[Task]:
        """Returns the command's tasks. It is ignored unless it is the next in sequence, or starts a newer sequence."""
        follows = command.seq == m.SequenceNumber(self.seq.generation, self.seq.number + 1) and self._answer is not None
        opens = isinstance(command, m.Quiesce) or (isinstance(command, m.Learn) and command.state is None)
        if command.seq <= self.seq or not (follows or opens):
            return []
        previous, self.seq, self._quiescing = self.seq, command.seq, isinstance(command, m.Quiesce)
        self._piece = None
        self.remember(command.history)
        if isinstance(command, m.Quiesce) and command.blame.faults:
            self._blame = (*self._blame[:1], command.blame)
            self._is_vetted &= not any(map(self._is_own_mismatch, command.blame.faults))
        elif isinstance(command, m.Assign | m.Work) and command.blame:
            self._blame = (command.blame,)
            self._is_vetted |= command.blame.complete
        if isinstance(command, m.Assign | m.Work):
            self._as_of = command.seq
        if not self._quiescing:
            self._unconfirmed = None
        # Corruption may have caused another worker's failure, so it is reported until the next layout.
        if not (self._quiescing and self._problem and self._problem.kind == "corrupt"):
            self._problem = None
        tasks = self._tasks(command, previous)
        self._last_task = tasks[-1] if tasks else None
        self._answer = None if tasks or self._problem else m.Done()
        return self._with_head_start(command, tasks)

    def finished(self, task: Task, outcome: Outcome) -> None:
        """Records a task's outcome. After a command's last task, the answer to that command is ready."""
        if self.emergency and not self.emergency.is_committed and outcome.state_hashes != self._state_hashes:
            self.emergency = None
        held = outcome.state_hashes
        has_undone_its_update = isinstance(task, Apply) and held.digests and held.step < task.decision.result.step
        if has_undone_its_update or (isinstance(task, Undo) and held.step < task.step):
            self._unconfirmed = None  # No step is decided before the replicas agree on the one before.
        self._state_hashes = outcome.state_hashes
        if not outcome.state_hashes.digests:
            self._prepared, self._is_vetted = None, False
        if outcome.problem and (task.seq == self.seq or outcome.problem.kind == "corrupt"):
            self.report_problem(outcome.problem)
        if task in self._head_starts:
            self._head_starts[task] = outcome
        if task is not self._last_task:
            return
        if self._quiescing:
            self._answer = self._inventory(outcome)
        elif self._problem is None and outcome.vote is not None:
            self._answer, self._prepared = outcome.vote, task.seq
        elif self._problem is None and not isinstance(task, Compute):
            self._answer = m.Done()

    def feed(self, message: m.Feed) -> list[Task]:
        """Returns the message's tasks."""
        return self._snapshots_for((message.learner,)) if message.generation == self.seq.generation else []

    def agreed(self, message: m.Agreed) -> None:
        if message.seq == self._unconfirmed:
            self._unconfirmed = None

    def backfill(self, message: m.Backfill) -> None:
        """The next report answers it."""
        self.remember(message.history)
        self._piece = self._history(self._steps.piece_up_to(message.wanted)) if message.wanted else None

    def report_problem(self, problem: m.Problem) -> None:
        """The first problem is kept, unless a later one means that some bits may be wrong."""
        if self._problem is None or problem.kind == "corrupt":
            self._problem = problem

    def wrote(self, writing: m.Writing) -> None:
        """Records the checkpoint writer's progress."""
        if self._writing is None or writing.seq >= self._writing.seq:
            self._writing = writing

    def report(
        self,
        unreachable: tuple[str, ...] = (),
        reached: tuple[str, ...] = (),
        hung_call: str = "",
        coordinator_silence: float = 0.0,
        peer_silences: dict[str, float] | None = None,
    ) -> m.Report:
        """The worker's whole state, for the coordinator. `Report` describes the arguments."""
        self._serial += 1
        return m.Report(
            self._peer,
            self._serial,
            self.seq,
            self._answer,
            self._state_hashes,
            self._problem,
            self._writing and self._writing.as_told_to(self.seq.generation),
            unreachable,
            reached,
            hung_call,
            self.leaving,
            coordinator_silence,
            slow_call=self.slow_call,
            finding=self.finding,
            peer_silences=peer_silences or {},
            emergency=self.emergency,
            lacks=self._steps.highest_missing(self._saved),
            piece=self._piece,
            speed_test=self.speed_test,
            stuck_flows=self.stuck_flows,
        )

    def held(self, state: m.StateHashes) -> HeldState | None:
        """None if nothing is worth saving. `state` is the replica's, which a running task may have changed."""
        task = self._last_task
        if not state.digests or state.step <= self._saved or self.finding or (isinstance(task, Stop) and task.discard):
            return None
        decision = self._decision if self._decision and self._decision.result.step == state.step else None
        witnesses = self._witnesses if self._unconfirmed else {}
        may_be_dropped = isinstance(task, Load | CatchUp) and self._answer is None  # Its witness is forgotten already.
        testimony = m.Testimony(self._peer.id, state, decision, witnesses, self._is_vetted and not may_be_dropped)
        history, lacks_steps = self._history(self._steps.all()), self._steps.highest_missing(self._saved) > 0
        return HeldState(testimony, self.seq, self._prepared, history, self.layout, lacks_steps)

    def take_decision(self, decision: m.Decision, history: m.RecentHistory) -> list[Task]:
        """For a decision that another worker has left in the store. This worker then needs a quiesce to go on."""
        self.remember(history)
        if tasks := self._apply((decision,)):
            self._last_task, self._answer = tasks[-1], None
            self.report_problem(m.Problem("broken", "it has taken a decision from the store", self.seq.generation))
        return tasks

    def _history(self, steps: tuple[Stepped, ...]) -> m.RecentHistory:
        return m.RecentHistory(steps, self._steps.recorded, self._saved, self._keep_every)

    def _inventory(self, outcome: Outcome) -> m.Inventory:
        known = m.coordinator_of(self.seq.generation) == self._layout_known_to
        return m.Inventory(
            self._prepared,
            self._decision,
            self._history(self._steps.recent()),
            layout=None if known else self.layout,
            progress=outcome.progress,
            departed=self._departed,
            absent={} if known else self._absent,
            logged_updates=outcome.logged_updates,
            as_of=self._as_of,
            open_checks=() if known else self._open_checks,
            blame=() if known else self._blame,
            unconfirmed_in=self._unconfirmed.generation if self._unconfirmed else 0,
            witnesses=self._witnesses if self._unconfirmed else {},
            unvetted=not self._is_vetted,
            can_undo=outcome.can_undo,
            ahead=outcome.ahead,
            speed=0 if known else self._speed,
        )

    def _with_head_start(self, command: m.Command, tasks: list[Task]) -> list[Task]:
        """Adds the tasks of the commands that this one promises. Each of those commands then adopts its task."""
        if begun := next((task for task in self._head_starts if task.seq == command.seq), None):
            assert len(tasks) == 1 and _is_as_promised(tasks[0], begun), "the coordinator keeps its promise"
            self._last_task = begun
            if outcome := self._head_starts.pop(begun):
                self.finished(begun, replace(outcome, state_hashes=self._state_hashes))  # A later task may have ended.
            return []
        early: list[Task] = []
        if isinstance(command, m.Quiesce) and command.forecast and isinstance(tasks[0], Apply):
            command = command.forecast
            early.append(LoadEarly(command.seq, command))
        if isinstance(command, m.Assign) and command.head_start:
            early.append(Compute(m.SequenceNumber(command.seq.generation, command.seq.number + 1), rescale=False))
        self._head_starts = dict.fromkeys(early if self._takes_head_starts else ())
        return [*tasks, *self._head_starts]

    def _tasks(self, command: m.Command, previous: m.SequenceNumber) -> list[Task]:
        seq = command.seq
        match command:
            case m.Quiesce():
                self._departed = tuple(sorted({*self._departed, *command.departed}))
                self.finding = m.most_serious(self.finding, command.finding)
                if discard := self._peer.id in command.discard:
                    self._prepared = None
                wrote = self._writing is not None and self._writing.seq == previous
                saved = wrote and seq.generation == previous.generation + 1 and self._saved == self._state_hashes.step
                own = {name: workers for name, workers in command.writers.items() if self._peer.id in workers}
                snapshot = [SnapshotWithoutLayout(seq, (), own)] if own and not discard else []
                undo = [Undo(seq, command.undo, command.regains)] if command.undo and not discard else []
                return [*self._apply(command.decisions), *undo, *snapshot, Stop(seq, discard, saved)]
            case m.Assign():
                self._prepared, self.layout, self._departed = None, command.layout, ()
                self._absent = command.absent
                self._fed.clear()
                self._open_checks, self._witnesses = command.open_checks, self._witnesses_in(command.layout)
                if not command.digests:  # Each replica builds its own layers.
                    self._await_agreement()
                return [Load(seq, command)]
            case m.Work():
                tasks = self._snapshots_for(command.learners)
                tasks += self._apply((command.decision,) if command.decision else ())
                if self._problem:
                    return []
                self._prepared, self._layout_known_to = None, m.coordinator_of(seq.generation)
                if command.speeds and self.layout:
                    self._speed = command.speeds[self.layout.workers.index(self._peer.id)]
                if command.checkpoint and self._peer.id not in command.cannot_write:
                    tasks.append(Snapshot(seq, command.cannot_write, copy_first=command.copy_first))
                if command.learners:
                    tasks.append(SendUpdates(seq, command.learners))
                if (train := command.compute) or command.evaluate:
                    what = command.rescale, command.quotas, command.evaluate, train, command.disputed
                    tasks.append(Compute(seq, *what, command.keeps_passes, command.confirm))
                return tasks
            case m.Learn():
                self._prepared = None
                return [CatchUp(seq, command)]

    def _snapshots_for(self, learners: tuple[m.Learner, ...]) -> list[Task]:
        own = (learner for learner in learners if self._peer.id in learner.senders.values())
        new = tuple(learner for learner in own if learner.id not in self._fed)
        self._fed.update(learner.id for learner in new)
        return [SendSnapshots(self.seq, new)] if new else []

    def _apply(self, decisions: tuple[m.Decision, ...]) -> list[Task]:
        """Gradients are applied only on a decision for exactly the attempt that this worker voted on."""
        for decision in decisions:
            if decision.voted_seq == self._prepared:
                if not tally.proves(decision.tally, decision.result):
                    message = f"the result of step {decision.result.step} does not follow from the workers' votes"
                    self.report_problem(m.Problem("refused", message, decision.voted_seq.generation))
                    return []
                self._prepared, self._decision = None, decision
                self._await_agreement()
                return [Apply(self.seq, decision)]
        return []

    def _await_agreement(self) -> None:
        if self._witnesses:
            self._unconfirmed = self.seq

    def _witnesses_in(self, layout: Layout) -> dict[str, str]:
        """For `Inventory.witnesses`. A worker may hold several stages, with other peers in each, or none."""
        me, found = self._peer.id, dict[str, str]()
        machine, host = m.machine_of(me), m.host_of(me)
        for stage, group in enumerate(layout.replica_groups):
            if me in group and len(group) > 1:
                replicas = (worker for worker in group if worker != me)
                witness = min(replicas, key=lambda other: (m.machine_of(other) == machine, m.host_of(other) == host))
                found |= dict.fromkeys(map(str, layout.layers_of(stage)), witness)
        return found

    def _is_own_mismatch(self, fault: m.Fault) -> bool:
        is_open = (fault.kind, fault.status) == ("wrong", m.OPEN)
        return is_open and m.machine_of(fault.worker) == m.machine_of(self._peer.id)

    def remember(self, history: m.RecentHistory) -> None:
        self._saved, self._keep_every = max(self._saved, history.saved), max(self._keep_every, history.keep_every)
        self._steps.forget_up_to(history.recorded)
        self._steps.add(history.steps)

"""A worker's rules: which orders it obeys, and what it says. No sockets, clocks, threads or tensors.

An order becomes tasks, which the shell carries out one after the other. `Apply`, `Check` and `Snapshot`
always run, so an update is never half applied. The others are dropped when their generation ends.
"""

from dataclasses import dataclass

from unbroken.events import Stepped
from unbroken.plan.layout import Layout, Quotas
from unbroken.wire import messages as m
from unbroken.wire import timings


@dataclass(frozen=True, eq=False)
class Task:
    turn: m.Turn


@dataclass(frozen=True, eq=False)
class Apply(Task):
    decision: m.Decision


@dataclass(frozen=True, eq=False)
class Check(Task):
    """Hash the state again, and drop it if it has changed or we were told to."""

    discard: bool


@dataclass(frozen=True, eq=False)
class Load(Task):
    order: m.Assign


@dataclass(frozen=True, eq=False)
class Snapshot(Task):
    """Copy our share of the state, to be written in the background."""

    spared: tuple[str, ...]


@dataclass(frozen=True, eq=False)
class Compute(Task):
    regrid: bool
    quotas: Quotas = ()
    evaluate: bool = False
    train: bool = True
    timed: bool = False


@dataclass(frozen=True, eq=False)
class Teach(Task):
    pupils: tuple[m.Pupil, ...]


@dataclass(frozen=True, eq=False)
class CatchUp(Task):
    order: m.Learn


@dataclass(frozen=True)
class Outcome:
    holding: m.Holding
    vote: m.Vote | None = None
    problem: m.Problem | None = None
    progress: m.Progress | None = None
    kept: tuple[tuple[int, str], ...] = ()


class Member:
    def __init__(self, peer: m.Peer) -> None:
        self.turn = m.Turn(0, 0)
        self.leaving = False
        self.slow_call: m.SlowCall | None = None
        self._peer = peer
        self._serial = 0
        self._halting = False
        self._last_task: Task | None = None
        self._answer: m.Inventory | m.Vote | m.Done | None = None
        self._holding = m.Holding()
        self._problem: m.Problem | None = None
        self._writing: m.Writing | None = None
        self._prepared: m.Turn | None = None
        self._decision: m.Decision | None = None
        self.layout: Layout | None = None
        self._stood_under = -1
        """The reign that has seen our layout stand, and need not be told it by every worker at every halt."""
        self._departed: tuple[str, ...] = ()
        self._suspects, self._as_of = m.Suspects(), m.Turn(0, 0)
        self._steps: dict[int, Stepped] = {}
        self._recorded = self._saved = 0

    def obey(self, order: m.Order) -> list[Task]:
        """Only a later order that opens something, or the very next of our generation, counts."""
        follows = order.turn == m.Turn(self.turn.generation, self.turn.number + 1) and self._answer is not None
        opens = isinstance(order, m.Halt) or (isinstance(order, m.Learn) and order.state is None)
        if order.turn <= self.turn or not (follows or opens):
            return []
        self.turn, self._halting = order.turn, isinstance(order, m.Halt)
        self._remember(order.news)
        if isinstance(order, m.Assign | m.Work):
            self._suspects, self._as_of = order.suspects, order.turn
        # Corruption may be the cause of another worker's failure, so it is reported until we are placed again.
        if not (self._halting and self._problem and self._problem.kind == "corrupt"):
            self._problem = None
        tasks = self._tasks(order)
        self._last_task, self._answer = (tasks[-1], None) if tasks else (None, m.Done())
        return tasks

    def finished(self, task: Task, outcome: Outcome) -> None:
        self._holding = outcome.holding
        if not outcome.holding.digests:
            self._prepared = None
        if outcome.problem and (task.turn == self.turn or outcome.problem.kind == "corrupt"):
            self.trouble(outcome.problem)
        heard = self._writing is not None and self._writing.turn == task.turn  # The writer may be quicker than we.
        if isinstance(task, Snapshot) and outcome.holding.digests and not outcome.problem and not heard:
            self.wrote(m.Writing(task.turn))
        if task is not self._last_task:
            return
        if self._halting:
            self._answer = self._inventory(outcome)
        elif self._problem is None and outcome.vote is not None:
            self._answer, self._prepared = outcome.vote, task.turn
        elif self._problem is None and not isinstance(task, Compute):
            self._answer = m.Done()

    def trouble(self, problem: m.Problem) -> None:
        if self._problem is None or problem.kind in ("corrupt", "mismatch"):
            self._problem = problem

    def wrote(self, writing: m.Writing) -> None:
        known = self._writing
        if known is None or writing.turn > known.turn or (writing.turn == known.turn and known.shards is None):
            self._writing = writing

    @property
    def is_witness(self) -> bool:
        """Whether a crowd's new coordinator needs to know whom we hear."""
        return m.reign_of(self.turn.generation) != self._stood_under and timings.slack(m.size_of(self.layout)) > 1

    def report(
        self,
        unheard: tuple[str, ...] = (),
        reached: tuple[str, ...] = (),
        stuck: str = "",
        deaf: float = 0.0,
        hears: tuple[str, ...] = (),
    ) -> m.Report:
        self._serial += 1
        return m.Report(
            self._peer,
            self._serial,
            self.turn,
            self._answer,
            self._holding,
            self._problem,
            self._writing,
            unheard,
            reached,
            stuck,
            self.leaving,
            deaf,
            hears,
            slow_call=self.slow_call,
        )

    def _inventory(self, outcome: Outcome) -> m.Inventory:
        known = m.reign_of(self.turn.generation) == self._stood_under
        return m.Inventory(
            self._prepared,
            self._decision,
            m.News(tuple(self._steps.values()), self._recorded, self._saved),
            layout=None if known else self.layout,
            progress=outcome.progress,
            departed=self._departed,
            kept=outcome.kept,
            suspects=m.Suspects() if known else self._suspects,
            as_of=self._as_of,
        )

    def _tasks(self, order: m.Order) -> list[Task]:
        turn = order.turn
        match order:
            case m.Halt():
                self._departed = tuple(sorted({*self._departed, *order.departed}))
                if discard := self._peer.id in order.discard:
                    self._prepared = None
                return [*self._apply(order.decisions), Check(turn, discard)]
            case m.Assign():
                self._prepared, self.layout, self._departed = None, order.layout, ()
                return [Load(turn, order)]
            case m.Work():
                tasks = self._apply((order.decision,) if order.decision else ())
                self._prepared, self._stood_under = None, m.reign_of(turn.generation)
                tasks += [Snapshot(turn, order.spared)] if order.save and self._peer.id not in order.spared else []
                tasks += [Teach(turn, order.pupils)] if order.pupils else []
                compute = Compute(turn, order.regrid, order.quotas, order.evaluate, order.compute, order.timed)
                return [*tasks, compute] if order.compute or order.evaluate else tasks
            case m.Learn():
                self._prepared = None
                return [CatchUp(turn, order)]

    def _apply(self, decisions: tuple[m.Decision, ...]) -> list[Task]:
        """A gradient is applied only on a decision for the very attempt that summed it."""
        for decision in decisions:
            if decision.attempt == self._prepared:
                self._prepared, self._decision = None, decision
                return [Apply(self.turn, decision)]
        return []

    def _remember(self, news: m.News) -> None:
        self._recorded, self._saved = max(self._recorded, news.recorded), max(self._saved, news.saved)
        steps = self._steps | {event.step: event for event in news.steps}
        self._steps = {step: event for step, event in steps.items() if step > self._recorded}

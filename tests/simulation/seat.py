"""worker/attempt.py and worker/seat.py on symbolic tensors, around the real `Agenda` and `Repair`."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

from tests.simulation.seating import Dealing, Seating
from tests.simulation.symbols import State, Step
from tests.simulation.world import Activity
from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Agenda, Kind, Pass, successor
from unbroken.wire import messages as m

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

_JITTER = 0.06


class Attempt:
    def __init__(self, step: Step, layout: Layout, generation: int, repairable: bool) -> None:
        self.step, self.generation = step, generation
        self.done: set[Pass] = set()
        self.halves: list[Pass] = []
        self.sent: dict[Pass, int] = {}
        self.balance = 0
        self._layout, self._repairable = layout, repairable

    def run(self, one: Pass, tensor: int, states: Mapping[str, State], split: bool) -> tuple[Pass, int] | None:
        layers = self._layout.spans[one.span].layers
        if one.kind == Kind.WEIGHTS:
            self.step.second_half(layers, one.micro_batch)
            self.halves.remove(one)
            return None
        if one.kind == Kind.FORWARD:
            self.balance -= hash((one, tensor)) if one.span else 0
            made = self.step.forward(layers, one.micro_batch, tensor, states)
        else:
            self.balance -= hash((one, tensor))
            made = self.step.backward(layers, one.micro_batch, tensor, states, split)
            self.halves += [one._replace(kind=Kind.WEIGHTS)] if split else []
        self.done.add(one)
        if (following := successor(one, len(self._layout.spans))) is None:
            return None
        self.balance += hash((following, made))
        if self._repairable:
            self.sent[following] = made
        return following, made

    def progress(self) -> m.Progress | None:
        if not self._repairable:
            return None
        return m.Progress(self.step.number, self.generation, self._layout.cuts, tuple(sorted(self.done)))


class Seat:
    def __init__(self, worker: "Worker", seating: Seating, order: m.Assign, earlier: Attempt | None) -> None:
        self.seating, self.attempt = seating, earlier
        run, layout, stage = worker.run, seating.layout, seating.stages[worker.name]
        self.parts = run.facts.parts(seating.layers[worker.name])
        room = run.scenario.memory - run.costs.stage_memory(layout, stage)
        self._repairable = worker.repairs and room >= run.costs.repair_memory(layout, stage)
        self._worker, self._mail, self._world, self._repair = worker, worker.mail, worker.world, order.repair
        self._owed = 0.0
        """Seconds of passes that have run, and that we have not slept for yet."""

    def compute(self, turn: m.Turn, number: int, regrid: bool) -> Activity[float]:
        worker, seating = self._worker, self.seating
        repair, self._repair = self._repair, None
        if repair is None or self.attempt is None:
            repairable = self._repairable and not regrid
            self.attempt = Attempt(Step(worker.run.facts, number), seating.layout, turn.generation, repairable)
            self._world.paths["attempt that cannot be kept"] += not repairable
        dealing = seating.repairing if repair else seating.usual
        agenda = Agenda(seating.layout, dealing.lanes[worker.name], self.attempt.done, self.attempt.halves)
        post = _Post(worker, turn, dealing, repair)
        self._world.paths["second half carried into a repair"] += len(self.attempt.halves)
        for following, tensor in self.attempt.sent.items():
            self._world.paths["kept tensor sent again"] += post.send(following, tensor)
        busy = yield from self._work_off(agenda, self.attempt, post)
        if repair:
            yield from worker.reach("repaired")
        yield from self._exchange(turn, self.attempt.step)
        return busy

    def _work_off(self, agenda: Agenda, attempt: Attempt, post: "_Post") -> Activity[float]:
        worker, generation, busy = self._worker, post.turn.generation, 0.0
        while not agenda.finished:
            self._mail.check(generation)
            if (one := agenda.take(post)) is None:
                yield from self._mail.wait(generation)
                continue
            takes = one.kind == Kind.BACKWARD or (one.kind == Kind.FORWARD and one.span > 0)
            tensor, split = self._mail.letters.pop((post.turn.number, one)) if takes else 0, agenda.splits(one)
            seconds = self._seconds(one, split)
            busy, self._owed = busy + seconds, self._owed + seconds
            if self._owed >= worker.run.scenario.bunch:
                owed, self._owed = self._owed, 0.0
                yield owed
            if worker.hang:
                yield from worker.call()
            if made := attempt.run(one, tensor, worker.trainer.states, split):
                post.send(*made)
            if worker.run.traps:
                yield from worker.reach("repair" if post.repair else "pass")
        return busy

    def _exchange(self, turn: m.Turn, step: Step) -> Activity[None]:
        worker = self._worker
        self._mail.check(turn.generation)
        while not self._mail.in_touch(self.seating.stages):
            yield from self._mail.wait(turn.generation)
        exchanges = {}
        for part in self.parts:
            exchanges[part] = self.seating.contribute(turn.number, worker.name, step.sums, part, worker.training.wake)
            if worker.run.traps:
                yield from worker.reach("exchange")
        for part, exchange in exchanges.items():
            while exchange.awaited or not self._mail.in_touch(self.seating.stages):
                yield from self._mail.wait(turn.generation)
            step.totals[part] = exchange.total

    def _seconds(self, one: Pass, split: bool) -> float:
        run, span = self._worker.run, self.seating.layout.spans[one.span]
        seconds = 0.0
        for layer in run.facts.layers[span.start : span.stop]:
            seconds += (layer.forward, layer.backward - split * layer.deferrable, layer.deferrable)[one.kind]
        return seconds * run.scenario.pace / self._worker.speed * (1 + _JITTER * self._world.random.random())


class _Post:
    def __init__(self, worker: "Worker", turn: m.Turn, dealing: Dealing, repair: m.Repair | None) -> None:
        self.turn, self.repair = turn, repair
        self._mail, self._routes = worker.mail, dealing.routes

    def __contains__(self, one: object) -> bool:
        return (self.turn.number, one) in self._mail.letters

    def send(self, one: Pass, tensor: int) -> bool:
        if self.repair and self.repair.is_done(one):
            return False
        self._mail.send(self.turn.generation, self._routes[one.span][one.micro_batch], (self.turn.number, one), tensor)
        return True

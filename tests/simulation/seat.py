"""worker/seat.py on symbolic tensors, around the real `Attempt`, `Agenda`, `Errands` and `Post`."""

from collections import Counter
from typing import TYPE_CHECKING, Any

from tests.simulation.mail import Abandoned
from tests.simulation.seating import Seating
from tests.simulation.symbols import Step
from tests.simulation.world import Activity, Violation
from unbroken.plan.errands import Errands, Pace
from unbroken.plan.layout import Quotas
from unbroken.plan.schedule import Agenda, Kind, Pass
from unbroken.wire import messages as m
from unbroken.worker.attempt import Attempt as RealAttempt
from unbroken.worker.mail import Key, Letter
from unbroken.worker.post import Mates, Post

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

_JITTER = 0.06
_EVERY_LAYER = range(1 << 30)
_MOODS = (1.2, 1.0, 0.8, 0.5, 0.3)


class Attempt(RealAttempt):
    def _packed(self, tensor: int) -> int:
        return tensor

    def _hash(self, one: Pass, tensor: int) -> int:
        return hash((one, tensor))


class Seat:
    def __init__(self, worker: "Worker", seating: Seating, order: m.Assign, earlier: Attempt | None) -> None:
        self.seating, self.attempt = seating, earlier
        run, layout, stage = worker.run, seating.layout, seating.stages[worker.name]
        self.parts = run.facts.parts(seating.layers[worker.name])
        self._stage, self._dealing = stage, seating.usual
        self._allowance = run.costs.allowance(layout, stage, run.scenario.memory, worker.repairs)
        self._apart, self._letters = self._allowance.repairs, _Letters(worker)
        self._mates = Mates(self._letters, order.turn.generation, seating.mates[worker.name])
        self._pace = Pace(run.facts, layout, stage)
        self._worker, self._mail, self._world, self._repair = worker, worker.mail, worker.world, order.repair
        self._owed = 0.0
        """Seconds of passes that have run, and that we have not slept for yet."""

    def deal(self, quotas: Quotas) -> None:
        run, self._dealing = self._worker.run, self.seating.dealt(quotas)
        self._allowance = run.costs.allowance(self._dealing.layout, self._stage, run.scenario.memory, self._apart)
        if self._apart and not self._allowance.repairs:
            raise Violation("memory", f"{self._worker.name} holds buffers for repairs, and has no room for them")
        self._world.paths["quotas changed with no halt"] += 1

    def compute(self, turn: m.Turn, number: int, regrid: bool) -> Activity[float]:
        worker, seating = self._worker, self.seating
        repair, self._repair = self._repair, None
        if worker.run.scenario.restless and self._world.chance(0.3):
            worker.mood = self._world.random.choice(_MOODS)
        if repair is None or self.attempt is None:
            repairable = self._allowance.repairs and not regrid
            step = Step(worker.run.facts, number, lambda: worker.trainer.states)
            self.attempt = Attempt(step, seating.layout, turn.generation, repairable)
            self._world.paths["attempt that cannot be kept"] += not repairable
        dealing = seating.repairing if repair else self._dealing
        agenda = Agenda(seating.layout, dealing.lanes[worker.name], self.attempt.done, self.attempt.halves)
        errands = _Errands(turn.number, agenda, self._pace, self._mates.names, self._allowance.errands)
        post = Post(self._letters, turn, dealing.routes, repair, self._mates, errands, None)
        self._world.paths["second half carried into a repair"] += len(self.attempt.halves)
        for following, tensor in self.attempt.sent.items():
            self._world.paths["kept tensor sent again"] += not (repair and repair.is_done(following))
            post.send(following, tensor)
        post.tell()
        try:
            yield from self._work_off(agenda, self.attempt, post, repair is not None)
        except Abandoned:
            self._stop(self.attempt, post, repair is not None)
            raise
        if repair:
            yield from worker.reach("repaired")
        yield from self._exchange(turn, self.attempt.step)
        if left := [key for key in self._mail.letters if isinstance(key[0], int) and key[0] <= turn.number]:
            raise Violation("memory", f"{worker.name} never took the letters {left}")
        return errands.finish()

    def _work_off(self, agenda: Agenda, attempt: Attempt, post: Post, repairing: bool) -> Activity[None]:
        worker, generation = self._worker, post.turn.generation
        while post.awaited or not all(map(post.errands.has_finished, agenda.spans)):
            self._mail.check(generation)
            if post.needs_attention():
                yield from self._attend(post, attempt)
                continue
            if (one := agenda.take(post)) is None:
                yield from self._mail.wait(generation)
                continue
            post.tell()
            tensor, split, giver = post.take(one) or 0, agenda.splits(one), post.errands.givers.get(one[:2])
            seconds = self._seconds(one, split)
            self._owed += seconds
            if self._owed >= worker.run.scenario.bunch:
                owed, self._owed = self._owed, 0.0
                yield owed
            if worker.hang:
                yield from worker.call()
            worker.run.errors.call(worker, "a layer", attempt.step.number, one.micro_batch)
            if made := attempt.run(one, tensor, _EVERY_LAYER if split else None):
                post.send(*made, made_by=one)
            post.errands.ran(one, split, seconds)
            if giver:
                self._world.paths["errand in a repair" if repairing else "errand"] += one.kind == Kind.BACKWARD
                yield from worker.reach(f"errand {one.kind.name.lower()}", giver)
            if worker.run.traps:
                yield from worker.reach("repair" if repairing else "pass")

    def _stop(self, attempt: Attempt, post: Post, repairing: bool) -> None:
        if rest := post.rest_of_errand(attempt.done):
            attempt.run(rest[0], rest[1] or 0, None)
            self._world.paths["errand finished in a halt"] += 1
        held = Counter(one.span for one in attempt.done if one._replace(kind=Kind.BACKWARD) not in attempt.done)
        if not repairing and any(count > self.seating.layout.spans[span].window for span, count in held.items()):
            raise Violation("memory", f"{self._worker.name} stopped with an overfull window, so no repair is possible")

    def _attend(self, post: Post, attempt: Attempt) -> Activity[None]:
        worker, errands = self._worker, post.errands
        if offer := errands.choose(post):
            yield from worker.reach("handing", offer[0])
        if result := next((one for one in sorted(post.awaited) if one in post), None):
            yield from worker.reach("relaying", errands.takers[result.span + 1, result.micro_batch])
        given, taken = len(errands.takers), len(errands.givers)
        post.attend(attempt)
        if max(Counter(errands.givers.values()).values(), default=0) > self._allowance.errands:
            raise Violation("memory", f"{worker.name} was given more errands than it has room for")
        for (span, _), taker in list(errands.takers.items())[given:]:
            self._world.paths[f"errand in {self.seating.layout.schedule}, {self._place_of(span)}"] += 1
            yield from worker.reach("handed", taker)
        for giver in list(errands.givers.values())[taken:]:
            yield from worker.reach("adopted", giver)

    def _place_of(self, span: int) -> str:
        last = len(self.seating.layout.spans) - 1
        return "only span" if not last else "first span" if not span else "last span" if span == last else "inner span"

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
        speed = self._worker.speed * self._worker.mood
        return seconds * run.scenario.pace / speed * (1 + _JITTER * self._world.random.random())


class _Errands(Errands):
    """It remembers who took ours."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.takers: dict[tuple[int, int], str] = {}

    def hand_over(self, name: str, one: Pass) -> None:
        super().hand_over(name, one)
        self.takers[one[:2]] = name


class _Letters:
    """The simulated mail, in the shape that `Post` expects."""

    def __init__(self, worker: "Worker") -> None:
        self.me, self._mail = worker.name, worker.mail

    def __contains__(self, key: Key) -> bool:
        return key in self._mail.letters

    def send(self, generation: int, peer: str, key: Key, tensors: Any = (), note: bytes = b"") -> None:
        self._mail.send(generation, peer, key, Letter(tensors, note))

    def take(self, generation: int, key: Key, device: None) -> Letter:
        self._mail.check(generation)
        return self._mail.letters.pop(key)

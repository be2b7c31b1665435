"""worker/trainer.py, with replica.py, loading.py and transfer.py, task for task, on symbolic state."""

from collections.abc import Mapping
from functools import partial
from typing import TYPE_CHECKING

from tests.simulation.mail import Abandoned
from tests.simulation.seat import Attempt, Seat
from tests.simulation.seating import Seating
from tests.simulation.symbols import State, built, digests_of, held_out_loss, updated
from tests.simulation.world import Activity
from tests.simulation.writer import read_parts
from unbroken.errors import CallRaised, UnbrokenError
from unbroken.exact.verdict import Losses, Tally, Verdict
from unbroken.saves.contract import StoreError
from unbroken.wire import messages as m
from unbroken.worker.member import Apply, CatchUp, Check, Compute, Load, Outcome, Snapshot, Task, Teach

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

_MOMENT = 0.02


class Corrupt(Exception):
    pass


class Trainer:
    def __init__(self, worker: "Worker") -> None:
        self.states: dict[str, State] = {}
        self.holding = m.Holding()
        self.missums = self.miscomputes = self.misbuilds = False
        """Its next sum, update or first build goes wrong, which only its replicas can show."""
        self.seat: Seat | None = None
        self._worker, self._me, self._world, self._run = worker, worker.name, worker.world, worker.run
        self._mail = worker.mail
        self._attempt: Attempt | None = None
        self._applied: Mapping[str, int] | None = None
        self._kept: dict[tuple[int, str], int] = {}
        self._unhashed = False

    def perform(self, task: Task) -> Activity[Outcome]:
        vote = problem = None
        step = self.holding.step + 1 + isinstance(task, Apply)
        try:
            vote = yield from self._dispatch(task)
        except Abandoned:
            self._world.paths[f"{type(task).__name__.lower()} abandoned"] += 1
        except Corrupt as error:
            self._world.note(self._me, f"corruption found in {type(task).__name__.lower()}")
            self._forget()
            problem = m.Problem("corrupt", str(error), task.turn.generation)
        except StoreError as error:
            problem = m.Problem("broken", str(error), task.turn.generation)
        except CallRaised as error:
            self._attempt = None
            problem = m.Problem("raised", str(error), task.turn.generation, 1, step, error.call, error.summary)
        except UnbrokenError as error:
            self._attempt = None
            problem = m.Problem("failed", str(error), task.turn.generation, error.status)
        progress = self._attempt.progress() if self._attempt and isinstance(task, Check) else None
        if progress:
            self._run.checks.offers[task.turn.generation][self._me] = progress
        return Outcome(self.holding, vote, problem, progress, tuple(self._kept))

    def check(self) -> None:
        for part, digests in self.holding.digests.items():
            if digests_of(part, self.states[part]) != digests:
                raise Corrupt(f"the state of {part} changed between two updates")

    def check_before_update(self) -> None:
        self.check()

    def check_lesson(self, order: m.Learn) -> None:
        if self.holding != order.state:
            raise Corrupt("its state did not have the agreed hash as it caught up")

    def flip(self, weights_only: bool = False) -> None:
        """Not between a layer's first build and its first hash. That takes a witness, so `misbuilds` does it."""
        if self.states and not self._unhashed:
            draw = self._world.random
            part, bits = draw.choice(sorted(self.states)), draw.getrandbits(48) | 1
            weights, moment = self.states[part]
            flipped = [(weights ^ bits, moment), (weights, moment ^ bits)]
            self.states[part] = flipped[0] if weights_only else draw.choice(flipped)

    def _dispatch(self, task: Task) -> Activity[m.Vote | None]:
        match task:
            case Compute(train=False) if self.seat:
                held_out = yield from self._evaluate(self.seat, task)
                self.check()
                return m.Vote(Tally({}, {}, {}, True, True, None), 0.0, 0, held_out)
            case Compute() if self.seat:
                return (yield from self._compute(self.seat, task))
            case Apply() if self._attempt:
                yield from self._commit(self._attempt, task)
            case Check(discard=True):
                self._world.note(self._me, "outvoted state dropped")
                self._forget()
            case Check():
                self.seat = self._applied = None
                yield self._world.about(_MOMENT)
                self.check()
            case Load():
                yield from self._load(task.order)
            case Teach() if self.seat:
                yield from self._teach(task)
            case CatchUp():
                yield from self._catch_up(task.order)
            case Snapshot() if self.seat:
                self._worker.writer.save(task.turn, self.holding.step, self.states, self.seat.seating, task.spared)
                self.check()
        return None

    def _compute(self, seat: Seat, task: Compute) -> Activity[m.Vote]:
        self._keep(seat.parts)
        self._applied = None
        if task.quotas:
            seat.deal(task.quotas)
            self._mail.watch(task.turn.generation, peers := seat.seating.peers[self._me])
            yield from self._worker.reach("new quotas", max(peers))
        try:
            busy = yield from seat.compute(task.turn, self.holding.step + 1, task.regrid)
        finally:
            self._attempt = seat.attempt
        assert self._attempt is not None
        held_out = (yield from self._evaluate(seat, task)) if task.evaluate else {}
        yield self._world.about(_MOMENT)
        step = self._attempt.step
        if self.missums and self._has_replicas(seat.seating):
            step.totals[seat.parts[0]] += 1 + self._world.random.getrandbits(30)
        self.missums = False
        tally = step.tally(fits=task.regrid or step.number != self._run.scenario.regrid_at)
        self.check()
        self._run.checks.voted(self._me, task.turn, self._attempt.balance)
        return m.Vote(tally, busy, self._attempt.balance % 2**64, held_out)

    def _evaluate(self, seat: Seat, task: Compute) -> Activity[Losses]:
        """Only its time and its result. The letters are left to tests/test_evaluation.py."""
        yield self._world.about(10 * _MOMENT)
        self._mail.check(task.turn.generation)
        self._run.errors.call(self._worker, "the held-out set", self.holding.step)
        route, last = seat.seating.usual.routes[-1], str(len(self._run.facts.layers) - 1)
        own = [batch for batch in range(self._run.facts.held_out.size) if route[batch % len(route)] == self._me]
        return {batch: (held_out_loss(digests_of(last, self.states[last])), 1.0) for batch in own}

    def _commit(self, attempt: Attempt, task: Apply) -> Activity[None]:
        if task.turn.generation != (decided_in := task.decision.attempt.generation):
            same = m.reign_of(task.turn.generation) == m.reign_of(decided_in)
            self._world.paths["rolled forward by " + ("a halt" if same else "another coordinator")] += 1
        wrong = self.miscomputes and self.seat is not None and self._has_replicas(self.seat.seating)
        self.miscomputes = False
        yield from self._apply(attempt.step.number, attempt.step.totals, task.decision.verdict, wrong)
        step, parts = attempt.step.number, [p for p in task.decision.keep if p in self.states and self.seat]
        self._kept = {(s, p): x for (s, p), x in self._kept.items() if 0 < step - s < m.KEPT_UPDATES and p in parts}
        self._kept |= {(step, part): attempt.step.totals[part] for part in parts}
        self._run.checks.applied(self._me, task.decision.attempt, None if wrong else self.holding)

    def _apply(self, step: int, totals: Mapping[str, int], verdict: Verdict, wrong: bool = False) -> Activity[None]:
        yield self._world.about(_MOMENT)
        self.check_before_update()
        self._attempt, self._applied = None, totals
        try:
            self._run.errors.call(self._worker, "the update", step)
        except CallRaised:
            self._forget()
            raise
        self.states = {part: updated(state, totals[part], verdict) for part, state in self.states.items()}
        if wrong:
            self.flip()
        self._hash(step)

    def _teach(self, task: Teach) -> Activity[None]:
        generation = task.turn.generation
        for pupil in task.pupils:
            for part in (part for part, giver in pupil.givers.items() if giver == self._me):
                yield from self._worker.reach("teaching")
                if pupil.fresh:
                    self._mail.send(generation, pupil.id, ("state", part), self.states[part])
                elif self._applied:
                    self._mail.send(generation, pupil.id, ("update", self.holding.step, part), self._applied[part])

    def _catch_up(self, order: m.Learn) -> Activity[None]:
        parts, generation = self._run.facts.parts(order.layers), order.turn.generation
        if order.state is None:
            self._mail.connect(generation, order.givers)
            self.seat = self._applied = self._attempt = None
            self.holding, self.states = m.Holding(), {part: self.states.get(part, built(part)) for part in parts}
            yield self._world.about(5 * _MOMENT)
            yield from self._worker.reach("learning")
            return
        letters = {}
        for part in parts:
            key = ("update", order.verdict.step, part) if order.verdict else ("state", part)
            letters[part] = yield from self._mail.take(generation, key)
        self.states |= {} if order.verdict else letters
        yield self._world.about(_MOMENT) + self._worker.lag
        yield from self._worker.reach("learning")
        if order.verdict:
            yield from self._apply(order.verdict.step, letters, order.verdict)
        else:
            self._hash(order.state.step)
        self.check_lesson(order)
        self._run.checks.loaded(self._me, self.holding)
        self._world.paths["pupil applied an update" if order.verdict else "pupil took the state"] += 1

    def _load(self, order: m.Assign) -> Activity[None]:
        generation, seating = order.turn.generation, self._run.seating(order)
        self._mail.check(generation)
        if self._attempt and order.repair and self._me in order.repair.keepers:
            self._attempt.generation = generation
        else:
            self._attempt = None
        layers = seating.layers.get(self._me, ())
        needed = self._run.facts.parts(layers)
        giving = [move for move in seating.moves[self._me] if move.giver == self._me]
        givers = {move.part: move.giver for move in seating.moves[self._me] if move.taker == self._me}
        wanted = {*needed, *(move.part for move in giving)}
        behind = {
            move.part: move.updates for move in seating.moves[self._me] if move.taker == self._me and move.updates
        }
        old = {part: self.states[part] for part in behind}
        self._keep([p for p, d in self.holding.digests.items() if p in wanted and order.digests.get(p) == d])
        held = self.holding = m.Holding(order.step, self.holding.digests)
        self._mail.connect(generation, seating.peers[self._me])
        missing = [part for part in needed if part not in held.digests]
        try:
            if missing:
                self._run.errors.call(self._worker, "the builder", 0)
            self.states |= {part: built(part) for part in missing} | old
            if self.misbuilds and layers and not order.digests and self._has_replicas(seating):
                self._world.note(self._me, "layer built wrong")
                self._run.faults.struck["misbuild"] += 1
                self.misbuilds, self.states[str(layers[0])] = False, (1, 0)
            self._unhashed = not order.digests
            onward = [move for move in giving if order.digests and move.part in missing and not move.updates]
            for move in (move for move in giving if move not in onward):
                yield from self._worker.reach("giving")
                if not move.updates:
                    self._mail.send(generation, move.taker, ("state", move.part), self.states[move.part])
                for step in range(order.step - move.updates + 1, order.step + 1):
                    self._mail.send(generation, move.taker, ("update", step, move.part), self._kept[step, move.part])
            yield self._world.about(5 * _MOMENT if missing else _MOMENT)
            yield from self._fetch(order, [part for part in missing if part not in behind], givers, onward)
            yield from self._replay(order, behind)
            loaded = {part: digests_of(part, self.states[part]) for part in missing}
            if any(digests != order.digests.get(part, digests) for part, digests in loaded.items()):
                raise Corrupt("a part did not have the agreed hash once it was loaded")
            self.holding = m.Holding(order.step, held.digests | loaded)
        finally:
            self._unhashed = False
            self._keep(list(self.holding.digests))
        self._run.checks.loaded(self._me, self.holding)
        self.seat = Seat(self._worker, seating, order, self._attempt) if layers else None

    def _fetch(
        self, order: m.Assign, missing: list[str], givers: dict[str, str], onward: list[m.Transfer]
    ) -> Activity[None]:
        for part in (part for part in missing if part in givers):
            self.states[part] = yield from self._mail.take(order.turn.generation, ("state", part))
            self._world.paths["part taken from a peer"] += 1
            yield from self._pass_on(order, part, onward)
        if (unheld := [part for part in missing if part not in givers]) and order.digests:
            states = yield from self._run.storage.run(self._worker, partial(read_parts, order.step, unheld))
            self._mail.check(order.turn.generation)
            self.states |= states
            for part in unheld:
                yield from self._pass_on(order, part, onward)

    def _pass_on(self, order: m.Assign, part: str, onward: list[m.Transfer]) -> Activity[None]:
        for move in (move for move in onward if move.part == part):
            yield from self._worker.reach("giving")
            self._mail.send(order.turn.generation, move.taker, ("state", part), self.states[part])
            self._world.paths["part of a save passed on"] += 1

    def _replay(self, order: m.Assign, behind: dict[str, int]) -> Activity[None]:
        for part, missed in behind.items():
            for verdict in order.verdicts[-missed:]:
                total = yield from self._mail.take(order.turn.generation, ("update", verdict.step, part))
                self.states[part] = updated(self.states[part], total, verdict)
            self._world.paths[f"part brought up to date by updates: {missed}"] += 1

    def _has_replicas(self, seating: Seating) -> bool:
        return len(seating.layout.pools[seating.stages[self._me]]) > 1

    def _hash(self, step: int) -> None:
        self.holding = m.Holding(step, {part: digests_of(part, state) for part, state in self.states.items()})

    def _keep(self, parts: list[str]) -> None:
        self.holding = m.Holding(self.holding.step, {part: self.holding.digests[part] for part in parts})
        self.states = {part: self.states[part] for part in parts}

    def _forget(self) -> None:
        self.seat = self._applied = self._attempt = None
        self.holding, self.states, self._kept = m.Holding(), {}, {}

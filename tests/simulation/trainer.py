"""worker/trainer.py, task for task, on symbolic state."""

from functools import partial
from typing import TYPE_CHECKING

from tests.simulation.seating import Seating
from tests.simulation.symbols import State, built, digests_of, updated
from tests.simulation.world import Activity
from tests.simulation.writer import read_parts
from unbroken.errors import UnbrokenError
from unbroken.saves.contract import StoreError
from unbroken.wire import messages as m
from unbroken.worker.member import Apply, Check, Compute, Load, Outcome, Snapshot, Task

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

_MOMENT = 0.02


class Abandoned(Exception):
    pass


class Corrupt(Exception):
    pass


class Trainer:
    def __init__(self, worker: "Worker") -> None:
        self.states: dict[str, State] = {}
        self.holding = m.Holding()
        self.missums = self.miscomputes = False
        """Its next sum or update goes wrong, which only its replicas can show."""
        self._worker, self._me, self._world, self._run = worker, worker.name, worker.world, worker.run
        self._seating: Seating | None = None
        self._step: tuple[m.Turn, dict[str, int]] | None = None

    def perform(self, task: Task) -> Activity[Outcome]:
        vote = problem = None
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
        except UnbrokenError as error:
            problem = m.Problem("failed", str(error), task.turn.generation, error.status)
        return Outcome(self.holding, vote, problem)

    def check(self) -> None:
        for part, digests in self.holding.digests.items():
            if digests_of(part, self.states[part]) != digests:
                raise Corrupt(f"the state of {part} changed between two updates")

    def check_before_update(self) -> None:
        self.check()

    def _dispatch(self, task: Task) -> Activity[m.Vote | None]:
        match task:
            case Compute() if self._seating:
                return (yield from self._compute(self._seating, task))
            case Apply() if self._step:
                if task.turn.generation != (decided_in := task.decision.attempt.generation):
                    same = m.reign_of(task.turn.generation) == m.reign_of(decided_in)
                    self._world.paths["rolled forward by " + ("a halt" if same else "another coordinator")] += 1
                yield from self._apply(*self._step, task.decision)
            case Check(discard=True):
                self._world.note(self._me, "outvoted state dropped")
                self._forget()
            case Check():
                self._seating = None
                yield self._world.about(_MOMENT)
                self.check()
            case Load():
                yield from self._load(task.order)
            case Snapshot() if self._seating:
                self._worker.writer.save(task.turn, self.holding.step, self.states, self._seating)
                self.check()
        return None

    def _compute(self, seating: Seating, task: Compute) -> Activity[m.Vote]:
        worker, generation, step = self._worker, task.turn.generation, self.holding.step + 1
        parts, share = self._run.facts.parts(seating.layers[self._me]), seating.shares[self._me]
        self._keep(parts)
        self._step = None
        self._stay(generation)
        busy = self._world.about(self._run.scenario.step_seconds)
        while busy > _MOMENT:  # A generation's end is noticed between two calls.
            yield (call := min(busy, 0.5))
            busy -= call
            self._stay(generation)
        yield from worker.call(generation)
        while not worker.in_touch():
            yield from self._wait(generation)
        attempt = seating.attempt(task.turn)
        attempt.sums.add(step, share, self.states)
        attempt.awaited.remove(self._me)
        attempt.waiting.append(worker.training.wake)
        for wake in () if attempt.awaited else attempt.waiting:
            wake()
        while attempt.awaited or not worker.in_touch():
            yield from self._wait(generation)
        yield self._world.about(_MOMENT)
        error = self._world.random.getrandbits(30) if self.missums and self._has_replicas() else 0
        gradients, self.missums = {part: attempt.sums.gradient(part) + error for part in parts}, False
        tally = attempt.sums.tally(step, share, gradients, fits=task.regrid or step != self._run.scenario.regrid_at)
        self.check()
        self._step = (task.turn, gradients)
        self._run.checks.voted(self._me, task.turn)
        return m.Vote(tally, 1.0)

    def _apply(self, attempt: m.Turn, gradients: dict[str, int], decision: m.Decision) -> Activity[None]:
        self._step = None
        yield self._world.about(_MOMENT)
        self.check_before_update()
        self.states = {p: updated(state, gradients[p], decision.verdict) for p, state in self.states.items()}
        wrong, self.miscomputes = self.miscomputes and self._has_replicas(), False
        if wrong:
            self.flip()
        self.holding = m.Holding(self.holding.step + 1, {p: digests_of(p, s) for p, s in self.states.items()})
        self._run.checks.applied(self._me, attempt, None if wrong else self.holding)

    def flip(self) -> None:
        """Not in a layer that was only just built: that has no hash yet to be compared with."""
        if self.states and self.holding != m.Holding():
            draw = self._world.random
            part, bits = draw.choice(sorted(self.states)), draw.getrandbits(48) | 1
            weights, moment = self.states[part]
            self.states[part] = draw.choice([(weights ^ bits, moment), (weights, moment ^ bits)])

    def _load(self, order: m.Assign) -> Activity[None]:
        generation, seating = order.turn.generation, self._run.seating(order)
        self._stay(generation)
        self._step = None
        layers = seating.layers.get(self._me, ())
        needed = self._run.facts.parts(layers)
        giving = [move for move in seating.moves[self._me] if move.giver == self._me]
        givers = {move.part: move.giver for move in seating.moves[self._me] if move.taker == self._me}
        wanted = {*needed, *(move.part for move in giving)}
        self._keep([p for p, d in self.holding.digests.items() if p in wanted and order.digests.get(p) == d])
        held = self.holding = m.Holding(order.step, self.holding.digests)
        self._worker.watch(seating.peers[self._me])
        missing = [part for part in needed if part not in held.digests]
        try:
            self.states |= {part: built(part) for part in missing}
            for move in giving:
                self._run.workers[move.taker].receive(generation, move.part, self.states[move.part])
            yield self._world.about(5 * _MOMENT)
            yield from self._fetch(order, missing, givers)
            loaded = {part: digests_of(part, self.states[part]) for part in missing}
            if any(digests != order.digests.get(part, digests) for part, digests in loaded.items()):
                raise Corrupt("a part did not have the agreed hash once it was loaded")
            self.holding = m.Holding(order.step, held.digests | loaded)
        finally:
            self._keep(list(self.holding.digests))
        self._run.checks.loaded(self._me, self.holding)
        self._seating = seating if layers else None

    def _fetch(self, order: m.Assign, missing: list[str], givers: dict[str, str]) -> Activity[None]:
        worker = self._worker
        for part in (part for part in missing if part in givers):
            while part not in worker.letters or not worker.in_touch():
                yield from self._wait(order.turn.generation)
            self.states[part] = worker.letters.pop(part)
            self._world.paths["part taken from a peer"] += 1
        if (unheld := [part for part in missing if part not in givers]) and order.digests:
            states = yield from self._run.storage.run(worker, partial(read_parts, order.step, unheld))
            self._stay(order.turn.generation)
            self.states |= states

    def _has_replicas(self) -> bool:
        return self._seating is not None and all(len(self._seating.holders[part]) > 1 for part in self.states)

    def _wait(self, generation: int) -> Activity[None]:
        self._stay(generation)
        yield None
        self._stay(generation)

    def _stay(self, generation: int) -> None:
        if generation != self._worker.generation:
            raise Abandoned

    def _keep(self, parts: list[str]) -> None:
        self.holding = m.Holding(self.holding.step, {part: self.holding.digests[part] for part in parts})
        self.states = {part: self.states[part] for part in parts}

    def _forget(self) -> None:
        self._seating, self._step, self.holding, self.states = None, None, m.Holding(), {}

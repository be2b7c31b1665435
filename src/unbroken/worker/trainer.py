"""Carries out a worker's tasks on real tensors. All of it runs on the training thread."""

import msgspec
import torch

from unbroken.errors import Damaged, UnbrokenError
from unbroken.exact.calls import Calls
from unbroken.exact.facts import Facts
from unbroken.exact.model import Model, describe_part
from unbroken.exact.parts import State
from unbroken.exact.step import Step
from unbroken.job import Job
from unbroken.plan.costs import Costs
from unbroken.saves.catalogue import read_manifest, saved_steps
from unbroken.saves.logs import Evidence
from unbroken.saves.shards import read_parts, share_of
from unbroken.saves.store import Store, StoreError
from unbroken.wire import messages as m
from unbroken.wire.frames import Malformed
from unbroken.wire.settings import Settings
from unbroken.worker.board import Board
from unbroken.worker.group import GroupFailed
from unbroken.worker.mail import Abandoned, Mail
from unbroken.worker.member import Apply, Check, Compute, Load, Outcome, Snapshot, Task
from unbroken.worker.seat import Seat
from unbroken.worker.writer import Writer

_NAMES = msgspec.msgpack.Decoder(list[str])


class _Corrupt(Exception):
    pass


class Trainer:
    def __init__(
        self,
        job: Job,
        facts: Facts,
        settings: Settings,
        mail: Mail,
        board: Board,
        store: Store,
        writer: Writer,
    ) -> None:
        self._facts, self._settings, self._costs = facts, settings, Costs(facts)
        self._mail, self._board, self._store, self._writer = mail, board, store, writer
        device = torch.get_default_device()
        self._model = Model(job, Calls(job.seed, device, self._announce), device)
        self._holding = m.Holding()
        self._task = Task(m.Turn(0, 0))
        self._seat: Seat | None = None
        self._step: Step | None = None
        """Computed, and not applied yet."""

    def perform(self, task: Task) -> Outcome:
        self._task, generation = task, task.turn.generation
        vote = problem = None
        try:
            vote = self._dispatch(task)
        except Abandoned:
            pass
        except _Corrupt as error:
            self._forget()
            problem = m.Problem("corrupt", str(error), generation)
        except (GroupFailed, Malformed, StoreError) as error:
            problem = m.Problem("broken", str(error), generation)
        except UnbrokenError as error:
            problem = m.Problem("failed", str(error), generation, error.status)
        return Outcome(self._holding, vote, problem)

    def _dispatch(self, task: Task) -> m.Vote | None:
        match task:
            case Check(discard=True):
                self._forget()
            case Check():
                self._stand_up()
                self._check()
            case Load():
                self._load(task.order)
            case Apply() if self._step:
                self._apply(self._step, task.decision)
            case Snapshot() if self._seat:
                self._snapshot(self._seat, task.turn)
            case Compute() if self._seat:
                return self._compute(self._seat, task)
        return None

    def _compute(self, seat: Seat, task: Compute) -> m.Vote:
        self._keep(self._facts.parts(seat.layout.layers_of(seat.stage)))
        self._step = None
        step, busy = seat.compute(task.turn, self._holding.step + 1, task.regrid)
        tally = step.tally()
        self._check()  # Last, so that no gradient computed from a corrupt state gets a vote.
        self._step = step
        return m.Vote(tally, busy)

    def _apply(self, step: Step, decision: m.Decision) -> None:
        self._check()  # The wait for a decision can be long, and an update would give a corrupt state a new hash.
        before, self._step = self._holding, None
        try:
            step.apply(decision.verdict)
        except UnbrokenError:
            self._forget()
            raise
        after = self._model.digests()
        self._holding = m.Holding(step.number, after)
        generation = decision.attempt.generation
        self._writer.testify(
            Evidence(self._mail.me, step.number, generation, before.digests, after, step.examples, step.losses)
        )

    def _snapshot(self, seat: Seat, turn: m.Turn) -> None:
        ours: dict[str, State] = {}
        for share in seat.shares:
            states = {name: self._model.parts[name].state() for name in share.parts}
            ours |= share_of(states, share.holders.index(self._mail.me), len(share.holders))
        room = self._settings.memory - self._costs.stage_memory(seat.layout, seat.stage)
        self._writer.save(turn, self._holding.step, ours, room)
        self._check()

    def _load(self, order: m.Assign) -> None:
        mail, generation, layout = self._mail, order.turn.generation, order.layout
        mail.check(generation)
        self._step = None
        layers = layout.layers_of(layout.stage_of(mail.me)) if mail.me in layout.workers else ()
        needed = self._facts.parts(layers)
        giving = [move for move in order.transfers if move.giver == mail.me]
        givers = {move.part: move.giver for move in order.transfers if move.taker == mail.me}
        # What we give stays until the layout stands, in case its taker dies.
        wanted = {*needed, *(move.part for move in giving)}
        self._keep(
            [p for p, digests in self._holding.digests.items() if p in wanted and order.digests.get(p) == digests]
        )
        held = self._holding = m.Holding(order.step, self._holding.digests)
        partners = {*givers.values(), *(move.taker for move in giving)}
        mail.connect(generation, order.addresses, partners)
        try:
            self._give(generation, [move for move in giving if move.part in held.digests])
            for index in (index for index in layers if index not in self._model.layers):
                self._model.build(index, at_start=not order.digests)
            self._give(generation, [move for move in giving if move.part not in held.digests])
            missing = [part for part in needed if part not in held.digests]
            self._fetch(order, missing, givers)
            loaded = {part: self._model.parts[part].digests() for part in missing}
            for part in (part for part in missing if loaded[part] != order.digests.get(part, loaded[part])):
                raise _Corrupt(f"{describe_part(part)} did not have the agreed hash once it was loaded")
            self._holding = m.Holding(order.step, held.digests | loaded)
        finally:
            self._model.keep(self._holding.digests)
        if layers:
            self._seat = Seat(self._model, self._facts, layout, mail, generation, self._settings)
            mail.connect(generation, order.addresses, partners | self._seat.peers())
            self._seat.open()

    def _give(self, generation: int, moves: list[m.Transfer]) -> None:
        for move in moves:
            state = self._model.parts[move.part].state()
            names = msgspec.msgpack.encode(list(state))
            self._mail.send(generation, move.taker, ("state", move.part), tuple(state.values()), names)

    def _fetch(self, order: m.Assign, missing: list[str], givers: dict[str, str]) -> None:
        generation, parts = order.turn.generation, self._model.parts
        for part in (part for part in missing if part in givers):
            letter = self._mail.take(generation, ("state", part), torch.device("cpu"))
            named = zip(_NAMES.decode(letter.note), letter.tensors, strict=True)
            parts[part].load({name: tensor for name, tensor in named if tensor is not None})
        unheld = [part for part in missing if part not in givers]
        if not (unheld and order.digests):
            return
        try:
            for part, state in read_parts(self._store, read_manifest(self._store, order.step), unheld):
                self._mail.check(generation)
                parts[part].load(state)
        except Damaged:
            if max(saved_steps(self._store), default=0) > order.step:
                raise StoreError(f"The save of step {order.step} was replaced while it was read.") from None
            raise

    def _check(self) -> None:
        for name, digests in self._holding.digests.items():
            if self._model.parts[name].digests() != digests:
                raise _Corrupt(f"the state of {describe_part(name)} changed between two updates")

    def _keep(self, parts: list[str]) -> None:
        self._holding = m.Holding(self._holding.step, {part: self._holding.digests[part] for part in parts})
        self._model.keep(parts)

    def _stand_up(self) -> None:
        if self._seat is not None:
            self._seat.close()
        self._seat = None

    def _forget(self) -> None:
        self._stand_up()
        self._step, self._holding = None, m.Holding()
        self._model.keep(())

    def _announce(self, call: str) -> None:
        if call:
            self._mail.give_way()
        if call and isinstance(self._task, Load | Compute):
            self._mail.check(self._task.turn.generation)
        self._board.write(self._task.turn.generation, call)

"""Carries out a worker's tasks on real tensors. All of it runs on the training thread."""

import time
from collections.abc import Iterator, Sequence

import torch

from unbroken.errors import Damaged, UnbrokenError
from unbroken.exact.calls import Calls
from unbroken.exact.facts import BUILDING, Facts
from unbroken.exact.model import Model, describe_part
from unbroken.exact.parts import State
from unbroken.exact.step import Step
from unbroken.exact.verdict import Losses, Tally, Verdict
from unbroken.job import Job
from unbroken.plan.costs import Costs
from unbroken.saves.catalogue import read_manifest, saved_steps
from unbroken.saves.logs import Evidence
from unbroken.saves.shards import read_parts, share_of
from unbroken.saves.store import Store, StoreError
from unbroken.saves.traces import StepTrace
from unbroken.wire import messages as m
from unbroken.wire.frames import Malformed
from unbroken.wire.settings import Settings
from unbroken.worker.attempt import Attempt
from unbroken.worker.board import Board
from unbroken.worker.evaluating import Evaluating
from unbroken.worker.group import GroupFailed
from unbroken.worker.heap import trim_after
from unbroken.worker.mail import Abandoned, Mail
from unbroken.worker.member import Apply, CatchUp, Check, Compute, Load, Outcome, Snapshot, Task, Teach
from unbroken.worker.seat import Seat
from unbroken.worker.torch_exchange import Shelf
from unbroken.worker.trace import Trace
from unbroken.worker.transfer import Courier, Kept, update_of
from unbroken.worker.writer import Writer

_BLOCK = 16 << 20
"""Small enough for malloc to keep it when it is freed."""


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
        self._facts, self._settings = facts, settings
        self._mail, self._board, self._store, self._writer = mail, board, store, writer
        device = torch.get_default_device()
        self._model = Model(job, Calls(job.seed, device, self._announce), device)
        self._holding = m.Holding()
        self._task = Task(m.Turn(0, 0))
        self._seat: Seat | None = None
        self._shelf = Shelf()
        self._attempt: Attempt | None = None
        """At the step after the one that we hold."""
        self._applied: Step | None = None
        """Until the next is begun, its totals can be passed to pupils."""
        self._kept = Kept()
        self._trace = Trace()
        self._voted, self._stage = 0.0, 0
        self._taught = -1
        """The last generation in which our spare memory went to pupils. A save's copy cannot have it too."""

    def perform(self, task: Task) -> Outcome:
        self._task, generation = task, task.turn.generation
        self._board.write(generation, "")
        vote = problem = None
        try:
            vote = self._dispatch(task)
        except Abandoned:
            pass
        except _Corrupt as error:
            self._forget()
            problem = m.Problem("corrupt", str(error), generation)
        except GroupFailed as error:
            problem = m.Problem("group", str(error), generation)
        except (Malformed, StoreError) as error:
            problem = m.Problem("broken", str(error), generation)
        except UnbrokenError as error:
            self._attempt = None
            problem = m.Problem("failed", str(error), generation, error.status)
        progress = self._attempt.progress() if self._attempt and isinstance(task, Check) else None
        return Outcome(self._holding, vote, problem, progress, tuple(self._kept.updates))

    def _dispatch(self, task: Task) -> m.Vote | None:
        match task:
            case Check(discard=True):
                self._forget()
            case Check():
                self._stand_up()
                self._check()
            case Load():
                self._load(task.order)
            case Apply() if self._attempt:
                self._commit(self._attempt.step, task.decision)
            case Teach() if self._seat:
                self._teach(task)
            case CatchUp():
                self._catch_up(task.order)
            case Snapshot() if self._seat:
                with self._trace("save"):
                    self._snapshot(self._seat, task)
            case Compute(train=False) if self._seat:
                held_out = self._evaluate(self._seat, task)
                self._check()
                return m.Vote(Tally({}, {}, {}, fits=True, finite=True, trouble=None), 0.0, 0, held_out)
            case Compute() if self._seat:
                return self._compute(self._seat, task)
        return None

    def _compute(self, seat: Seat, task: Compute) -> m.Vote:
        self._keep(self._facts.parts(seat.layout.layers_of(seat.stage)))
        self._applied = None
        if task.quotas:
            seat.deal(task.quotas)
            self._kept.fit(seat.allowance.room)
            self._mail.watch(task.turn.generation, seat.peers())
        try:
            busy = seat.compute(task.turn, self._holding.step + 1, task.regrid, self._trace)
        finally:
            self._attempt = seat.attempt
        assert self._attempt is not None
        held_out = self._evaluate(seat, task) if task.evaluate else {}
        with self._trace("commit", "check"):
            tally = self._attempt.step.tally()
            self._check()  # Last, so that no gradient computed from a corrupt state gets a vote.
        self._voted = time.time()
        return m.Vote(tally, busy, self._attempt.balance % 2**64, held_out, self._attempt.step.layer_seconds())

    def _evaluate(self, seat: Seat, task: Compute) -> Losses:
        assert self._facts.held_out is not None
        evaluating = Evaluating(self._model, seat.layout, self._mail, task.turn, self._holding.step)
        with self._trace("compute", "evaluation"):
            return evaluating.run(self._facts.held_out.micro_batches)

    def _commit(self, step: Step, decision: m.Decision) -> None:
        self._trace.add("commit", "wait", self._voted, time.time() - self._voted)
        before, generation = self._holding.digests, decision.attempt.generation
        with self._trace("update"):
            self._apply(step, decision.verdict)
            room = self._seat.allowance.room if self._seat else 0
            self._kept.add(step, [part for part in decision.keep if part in before], room)
        after, stretches = self._holding.digests, self._trace.take()
        self._writer.testify(
            Evidence(self._mail.me, step.number, generation, before, after, step.examples, step.losses)
        )
        if step.number in self._settings.trace:
            self._writer.keep_trace(StepTrace(step.number, self._mail.me, self._stage, stretches))

    def _apply(self, step: Step, verdict: Verdict) -> None:
        self._check()  # The wait for a decision can be long, and an update would give a corrupt state a new hash.
        self._attempt, self._applied = None, step
        try:
            step.apply(verdict)
        except UnbrokenError:
            self._forget()
            raise
        self._holding = m.Holding(step.number, self._model.digests())

    def _teach(self, task: Teach) -> None:
        courier = Courier(self._model, self._mail, task.turn.generation)
        for pupil in task.pupils:
            for part in (part for part, giver in pupil.givers.items() if giver == self._mail.me):
                self._taught = task.turn.generation
                self._writer.make_room()
                self._mail.introduce(pupil.id, pupil.address)
                if pupil.fresh:
                    courier.give_state(part, pupil.id, copy=True)
                elif self._applied:
                    courier.give_update(part, pupil.id, self._applied.number, update_of(part, self._applied))

    def _catch_up(self, order: m.Learn) -> None:
        parts, courier = self._facts.parts(order.layers), Courier(self._model, self._mail, order.turn.generation)
        if order.state is None:
            self._mail.connect(order.turn.generation, order.givers, order.givers)
            self._stand_up()
            self._attempt, self._holding = None, m.Holding()
            self._model.keep(parts)  # Their values are out of date, but they need not be built again.
            for index in (index for index in order.layers if index not in self._model.layers):
                self._model.build(index, at_start=False)
            self._touch_memory(order.activations, order.turn.generation)
            return
        if order.verdict is None:
            for part in parts:
                courier.take_state(part)
            trim_after(self._facts.state_bytes(parts))
            self._holding = m.Holding(order.state.step, self._model.digests())
        else:
            self._apply(courier.take_update(parts, order.verdict, self._facts.order.micro_batches), order.verdict)
        if self._holding != order.state:
            raise _Corrupt("its state did not have the agreed hash as it caught up")

    def _touch_memory(self, size: int, generation: int) -> None:
        """On a virtual machine, a page's first use is so slow that our first step would hold up everyone."""
        blocks = []
        for _ in range(size // _BLOCK):
            self._mail.check(generation)
            blocks.append(torch.ones(_BLOCK, dtype=torch.uint8))

    def _snapshot(self, seat: Seat, task: Snapshot) -> None:
        ours: dict[str, State] = {}
        for share in seat.shares:
            states = {name: self._model.parts[name].state() for name in share.parts}
            writers = [holder for holder in share.holders if holder not in task.spared]
            ours |= share_of(states, writers.index(self._mail.me), len(writers))
        room = 0 if self._taught == task.turn.generation else seat.allowance.room - self._kept.size
        self._writer.save(task.turn, self._holding.step, ours, room)
        self._check()

    def _load(self, order: m.Assign) -> None:
        mail, generation, layout = self._mail, order.turn.generation, order.layout
        mail.check(generation)
        if self._attempt and order.repair and mail.me in order.repair.keepers:
            self._attempt.generation = generation
        else:
            self._attempt = None
        layers = layout.layers_of(layout.stage_of(mail.me)) if mail.me in layout.workers else ()
        needed = self._facts.parts(layers)
        giving = [move for move in order.transfers if move.giver == mail.me]
        givers = {move.part: move.giver for move in order.transfers if move.taker == mail.me}
        # What we give stays until the layout stands, in case its taker dies.
        wanted = {*needed, *(move.part for move in giving)}
        current = [p for p, digests in self._holding.digests.items() if p in wanted and order.digests.get(p) == digests]
        behind = [move.part for move in order.transfers if move.taker == mail.me and move.updates]
        self._keep(current, also=behind)
        held = self._holding = m.Holding(order.step, self._holding.digests)
        missing = [part for part in needed if part not in held.digests]
        partners = {*givers.values(), *(move.taker for move in giving)}
        mail.connect(generation, order.addresses, partners)
        began = time.time()
        try:
            self._give(order, [move for move in giving if move.part in held.digests])
            fetched = [part for part in missing if part not in behind]
            if fetched:
                self._make_room(needed, fetched, behind)
            for index in (index for index in layers if index not in self._model.layers):
                self._model.build(index, at_start=not order.digests)
            self._give(order, [move for move in giving if move.part not in held.digests])
            for part in self._fetch(order, fetched, givers):
                self._adopt(part, order)
            self._replay(order, behind)
            for part in behind:
                self._adopt(part, order)
            trim_after(size := self._facts.state_bytes(fetched))
            if size and order.digests:
                source = "peers" if givers else "the save"
                self._trace.add("load", f"{size} bytes from {source}", began, time.time() - began)
        finally:
            self._model.keep(self._holding.digests)
        if layers:
            self._seat = Seat(self._model, self._facts, order, mail, self._shelf, self._settings, self._attempt)
            self._stage = self._seat.stage
            self._kept.fit(self._seat.allowance.room)
            mail.connect(generation, order.addresses, partners | self._seat.peers())
            self._seat.open()
        self._shelf.clear()

    def _make_room(self, needed: list[str], fetched: list[str], behind: list[str]) -> None:
        """If it does not all fit, what we gave is freed as it is sent. A fault may then cost a restore."""
        self._writer.make_room()
        if Costs(self._facts).loading_memory(self._model.parts, fetched) + self._kept.size > self._settings.memory:
            self._keep([part for part in self._holding.digests if part in needed], also=behind)

    def _adopt(self, part: str, order: m.Assign) -> None:
        """Each part counts as soon as it is here, so that a halt does not send a long load back to its start."""
        digests = self._model.parts[part].digests()
        if digests != order.digests.get(part, digests):
            raise _Corrupt(f"{describe_part(part)} did not have the agreed hash once it was loaded")
        self._holding = m.Holding(order.step, self._holding.digests | {part: digests})
        trim_after(self._facts.state_bytes([part]))

    def _give(self, order: m.Assign, moves: list[m.Transfer]) -> None:
        courier = Courier(self._model, self._mail, order.turn.generation)
        for move in moves:
            if not move.updates:
                courier.give_state(move.part, move.taker)
            for step in range(order.step - move.updates + 1, order.step + 1):
                courier.give_update(move.part, move.taker, step, self._kept.updates[step, move.part])

    def _replay(self, order: m.Assign, parts: list[str]) -> None:
        """Applies the updates that we missed. All of our parts missed the same ones."""
        courier = Courier(self._model, self._mail, order.turn.generation)
        missed = max((move.updates for move in order.transfers if move.taker == self._mail.me), default=0)
        for verdict in order.verdicts[len(order.verdicts) - missed :]:
            courier.take_update(parts, verdict, self._facts.order.micro_batches).apply(verdict, only=parts)

    def _fetch(self, order: m.Assign, missing: list[str], givers: dict[str, str]) -> Iterator[str]:
        """Yields each part once it has its state."""
        generation, parts = order.turn.generation, self._model.parts
        for part in (part for part in missing if part in givers):
            Courier(self._model, self._mail, generation).take_state(part)
            yield part
        unheld = [part for part in missing if part not in givers]
        if not (unheld and order.digests):
            yield from unheld
            return
        try:
            for part, state in read_parts(self._store, read_manifest(self._store, order.step), unheld):
                self._mail.check(generation)
                parts[part].load(state)
                state.clear()  # Before the next is read.
                yield part
        except Damaged:
            if max(saved_steps(self._store), default=0) > order.step:
                raise StoreError(f"The save of step {order.step} was replaced while it was read.") from None
            raise

    def _check(self) -> None:
        for name, digests in self._holding.digests.items():
            if self._model.parts[name].digests() != digests:
                raise _Corrupt(f"the state of {describe_part(name)} changed between two updates")

    def _keep(self, parts: list[str], also: Sequence[str] = ()) -> None:
        dropped = self._holding.digests.keys() - {*parts, *also}
        self._holding = m.Holding(self._holding.step, {part: self._holding.digests[part] for part in parts})
        self._model.keep([*parts, *also])
        trim_after(self._facts.state_bytes(dropped))

    def _stand_up(self) -> None:
        if self._seat is not None:
            self._seat.close()
        self._seat = self._applied = None

    def _forget(self) -> None:
        self._stand_up()
        self._attempt, self._holding, self._kept = None, m.Holding(), Kept()
        self._model.keep(())

    def _announce(self, call: str) -> None:
        if call:
            self._mail.give_way()
        # A pass is not cut short, so that what it has done still counts if the step is repaired.
        if call.startswith(BUILDING):
            self._mail.check(self._task.turn.generation)
        self._board.write(self._task.turn.generation, call)

"""Carries out a worker's tasks on real tensors. All of it runs on the training thread.

A step is two tasks. `_compute` runs our passes, sums the gradients with the other holders, and ends in a vote. Once
the coordinator has every vote, `_commit` applies the update. member.py turns the coordinator's orders into tasks.
"""

import time

import torch

from unbroken.errors import CallRaised, UnbrokenError
from unbroken.exact.calls import Calls
from unbroken.exact.facts import BUILDING, Facts
from unbroken.exact.model import Model
from unbroken.exact.state import State
from unbroken.exact.step import Step
from unbroken.exact.trial import preempted_seconds
from unbroken.exact.verdict import Losses, Tally, Verdict
from unbroken.job import Job
from unbroken.saves.logs import Evidence
from unbroken.saves.readers import Readers
from unbroken.saves.shards import share_of
from unbroken.saves.store import Store, StoreError
from unbroken.saves.traces import StepTrace
from unbroken.wire import messages as m
from unbroken.wire.frames import Malformed
from unbroken.wire.settings import Settings
from unbroken.worker.attempt import Attempt
from unbroken.worker.board import Board
from unbroken.worker.call_timer import CallTimer
from unbroken.worker.evaluating import Evaluating
from unbroken.worker.group import GroupFailed
from unbroken.worker.heap import trim_after
from unbroken.worker.loading import Loading
from unbroken.worker.mail import Abandoned, Mail
from unbroken.worker.member import Apply, CatchUp, Check, Compute, Load, Outcome, Snapshot, Task, Teach
from unbroken.worker.p2p import PointToPoint
from unbroken.worker.replica import Corrupt, Replica
from unbroken.worker.seat import Seat
from unbroken.worker.spot_checks import SpotChecks
from unbroken.worker.torch_exchange import Shelf
from unbroken.worker.trace import Trace
from unbroken.worker.transfer import Courier, update_of
from unbroken.worker.writer import Writer

_BLOCK = 16 << 20
"""Bytes that `_touch_memory` takes at a time: few enough for malloc to keep them when they are freed."""


class Trainer:
    def __init__(
        self,
        job: Job,
        facts: Facts,
        settings: Settings,
        mail: Mail,
        p2p: PointToPoint,
        board: Board,
        timer: CallTimer,
        store: Store,
        writer: Writer,
        spot_checks: SpotChecks,
    ) -> None:
        self._facts, self._settings, self._timer, self._spot_checks = facts, settings, timer, spot_checks
        self._mail, self._board, self._store, self._writer = mail, board, store, writer
        self._readers, self._p2p = Readers(), p2p
        device = torch.get_default_device()
        self._model = Model(job, Calls(job.seed, device, self._announce), device)
        self._model.calls.retries_loads = False
        self._model.allowed_uses = facts.allowed_uses
        self._replica = Replica(self._model, facts)
        self._task = Task(m.Turn(0, 0))
        self._seat: Seat | None = None
        self._shelf = Shelf()
        self._attempt: Attempt | None = None
        """Our work so far on the next step."""
        self._applied: Step | None = None
        """The step that we have just applied. Until the next is begun, its totals can be passed to pupils."""
        self._trace = Trace()
        self._voted_at, self._stage = 0.0, 0
        """Only for the trace."""
        self._taught = -1
        """The last generation in which our spare memory went to pupils. A save's copy cannot have it too."""

    def perform(self, task: Task) -> Outcome:
        """What goes wrong is reported as a problem, for the coordinator to act on."""
        self._task, generation = task, task.turn.generation
        self._board.write(generation, "")
        vote = problem = None
        step = self._replica.holding.step + 1 + isinstance(task, Apply)
        try:
            vote = self._dispatch(task)
        except Abandoned:
            pass  # A newer order has come.
        except Corrupt as error:
            self._forget()
            problem = m.Problem("corrupt", str(error), generation)
        except GroupFailed as error:
            problem = m.Problem("group", str(error), generation)
        except (Malformed, StoreError) as error:
            problem = m.Problem("broken", str(error), generation)
        except CallRaised as error:
            self._attempt = None
            problem = m.Problem("raised", str(error), generation, error.status, step, error.call, error.summary)
        except UnbrokenError as error:
            self._attempt = None
            problem = m.Problem("failed", str(error), generation, error.status)
        progress = self._attempt.progress() if self._attempt and isinstance(task, Check) else None
        return Outcome(self._replica.holding, vote, problem, progress, tuple(self._replica.kept.updates))

    def _dispatch(self, task: Task) -> m.Vote | None:
        match task:
            case Check(discard=True):
                self._forget()
            case Check():
                self._stand_up()
                self._replica.check()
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
            case Compute(train=False) if self._seat:  # An evaluation with no step to ride on.
                held_out = self._evaluate(self._seat, task)
                self._replica.check()
                return m.Vote(Tally({}, {}, {}, fits=True, finite=True, trouble=None), 0.0, 0, held_out)
            case Compute() if self._seat:
                return self._compute(self._seat, task)
        return None

    # A step, from its passes to its save.

    def _compute(self, seat: Seat, task: Compute) -> m.Vote:
        self._replica.keep(self._facts.parts(seat.layout.layers_of(seat.stage)))
        self._applied = None
        if task.quotas:  # The micro-batches are dealt anew, in the same layout.
            seat.deal(task.quotas)
            self._replica.kept.fit(seat.allowance.room)
            self._mail.watch(task.turn.generation, seat.peers())
        number = self._replica.holding.step + 1
        sampler = self._spot_checks.sampler(number, seat.layout.layers_of(seat.stage))
        preempted = preempted_seconds() if task.timed else 0.0
        try:
            busy = seat.compute(task.turn, number, task.regrid, self._trace, sampler)
        finally:
            self._attempt = seat.attempt  # Also after a fault, so that the step can be repaired.
        assert self._attempt is not None
        network = (preempted_seconds() - preempted, self._trace.since_last("compute")) if task.timed else ()
        held_out = self._evaluate(seat, task) if task.evaluate else {}
        with self._trace("commit", "check"):
            tally = self._attempt.step.tally()
            self._replica.check()  # Last, so that no gradient computed from a corrupt state gets a vote.
        with self._trace("commit", "spot checks"):
            self._spot_checks.submit(self._attempt.step, self._replica, task.turn.generation, seat.peers)
        self._voted_at = time.time()
        times = self._attempt.step.layer_seconds() if task.timed else {}
        return m.Vote(tally, busy, self._attempt.balance % 2**64, held_out, times, *network)

    def _evaluate(self, seat: Seat, task: Compute) -> Losses:
        assert self._facts.held_out is not None
        step = self._replica.holding.step
        evaluating = Evaluating(self._model, seat.layout, self._mail, self._p2p.send, task.turn, step)
        with self._trace("compute", "evaluation"):
            return evaluating.run(self._facts.held_out.micro_batches)

    def _commit(self, step: Step, decision: m.Decision) -> None:
        """Applies the update, and records the evidence that `verify` reads."""
        self._trace.add("commit", "wait", self._voted_at, time.time() - self._voted_at)
        before, generation = self._replica.holding.digests, decision.attempt.generation
        with self._trace("update"):
            room = self._seat.allowance.room if self._seat else 0
            copies = self._spot_checks.before_update(step, self._replica, room)
            self._apply(step, decision.verdict)
            self._spot_checks.after_update(copies, step, self._replica, decision.verdict)
            self._replica.kept.add(step, [part for part in decision.keep if part in before], room)
        after, stretches = self._replica.holding.digests, self._trace.take()
        self._writer.testify(
            Evidence(self._mail.me, step.number, generation, before, after, step.examples, step.losses)
        )
        if step.number in self._settings.trace:
            self._writer.keep_trace(StepTrace(step.number, self._mail.me, self._stage, stretches))

    def _apply(self, step: Step, verdict: Verdict) -> None:
        # The wait for a decision can be long, and an update would give a corrupt state a new hash.
        self._replica.check()
        self._attempt, self._applied = None, step
        try:
            step.apply(verdict)
        except UnbrokenError:
            self._forget()
            raise
        self._replica.vouch(step.number)

    def _snapshot(self, seat: Seat, task: Snapshot) -> None:
        """Hands our share of a save to the writer, which copies it."""
        ours: dict[str, State] = {}
        for share in seat.shares:
            states = {name: self._model.parts[name].state() for name in share.parts}
            writers = [holder for holder in share.holders if holder not in task.spared]
            ours |= share_of(states, writers.index(self._mail.me), len(writers))
        room = 0 if self._taught == task.turn.generation else seat.allowance.room - self._replica.kept.size
        self._writer.save(task.turn, self._replica.holding.step, ours, room)
        self._replica.check()

    # A new layout, and newcomers.

    def _load(self, order: m.Assign) -> None:
        """Takes our place in a new layout: gets its parts, and connects to its peers."""
        mail, generation = self._mail, order.turn.generation
        mail.check(generation)
        if self._attempt and order.repair and mail.me in order.repair.keepers:
            self._attempt.generation = generation
        else:
            self._attempt = None
        loading = Loading(order, self._replica, mail, self._store, self._readers, self._writer, self._settings)
        loading.run(self._trace)
        if loading.layers:
            self._seat = Seat(
                self._model, self._facts, order, mail, self._p2p.send, self._shelf, self._settings, self._attempt
            )
            self._stage = self._seat.stage
            self._replica.kept.fit(self._seat.allowance.room)
            mail.connect(generation, order.addresses, loading.partners | self._seat.peers())
            if self._settings.exchange != "zeromq" and not order.without_groups:
                self._p2p.open(generation, self._model.device)
            self._seat.open()
        self._shelf.clear()

    def _teach(self, task: Teach) -> None:
        """Sends a new pupil the state of our parts, and the others the update that we have just applied."""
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
        """A pupil's first order builds its layers, the second brings their state, and each later one an update."""
        if order.state is None:
            self._build_as_pupil(order)
            return
        parts, courier = self._facts.parts(order.layers), Courier(self._model, self._mail, order.turn.generation)
        if order.verdict is None:
            for part in parts:
                courier.take_state(part)
            trim_after(self._facts.state_bytes(parts))
            self._replica.vouch(order.state.step)
        else:
            self._apply(courier.take_update(parts, order.verdict, self._facts.order.micro_batches), order.verdict)
        if self._replica.holding != order.state:
            raise Corrupt("its state did not have the agreed hash as it caught up")

    def _build_as_pupil(self, order: m.Learn) -> None:
        self._mail.connect(order.turn.generation, order.givers, order.givers)
        self._stand_up()
        self._attempt, self._replica.holding = None, m.Holding()
        # What we hold is out of date, but need not be built again.
        self._model.keep(self._facts.parts(order.layers))
        for index in (index for index in order.layers if index not in self._model.layers):
            self._model.build(index, at_start=False)
        self._touch_memory(order.activations, order.turn.generation)

    def _touch_memory(self, size: int, generation: int) -> None:
        """On a virtual machine, a page's first use is so slow that our first step would hold up everyone."""
        blocks = []
        for _ in range(size // _BLOCK):
            self._mail.check(generation)
            blocks.append(torch.ones(_BLOCK, dtype=torch.uint8))

    # For all tasks.

    def _stand_up(self) -> None:
        """Leaves our place in the layout, and keeps the state."""
        if self._seat is not None:
            self._seat.close()
        self._p2p.close()
        self._seat = self._applied = None

    def _forget(self) -> None:
        """Drops all state, which can no longer be trusted."""
        self._stand_up()
        self._attempt = None
        self._replica.forget()

    def _announce(self, call: str) -> None:
        """Runs before each call into the user's code, and with "" after it."""
        if call:
            self._mail.give_way()
        # A pass is not cut short, so that what it has done still counts if the step is repaired.
        if call.startswith(BUILDING):
            self._mail.check(self._task.turn.generation)
        self._board.write(self._task.turn.generation, call, self._timer.announce(call))

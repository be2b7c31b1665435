"""Brings a worker that is behind up to date from a peer replica, much as a Raft leader does for a follower.

The worker is sent either a snapshot of a layer state, or the updates that it has missed. Either way the result must
have the hash that the run agreed on. Two kinds of worker catch up like this:

- A learner is a new worker. It gets a snapshot during a step, and then one update per step until it joins.
- A rejoining worker was unreachable for a step or two. It gets those updates while it loads its new layout.
"""

from collections.abc import Sequence

import torch

from unbroken.comm import messages as m
from unbroken.comm.settings import Settings
from unbroken.comm.transport import Message, Transport
from unbroken.errors import UnbrokenError
from unbroken.numerics import own_rates
from unbroken.numerics.layer_state import ties_as_built
from unbroken.numerics.miniatures import trial_settings, trial_steps_due
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import StepResult
from unbroken.plan.costs import Costs
from unbroken.worker import snapshots
from unbroken.worker.attempt import copies_to_send
from unbroken.worker.pipeline import bucket_specs, gradient_groups
from unbroken.worker.replica import Replica
from unbroken.worker.updates import decode_update, encode_update

_BLOCK_BYTES = 16 << 20
"""Memory is warmed up in blocks of this size, which malloc keeps for reuse when they are freed."""
_TRIAL_STEPS = 16
"""A trial scheduler makes so many steps between two looks for a newer command."""


class StateTransfer:
    """Sends and receives updates, and learners' snapshots, within one generation."""

    def __init__(self, replica: Replica, transport: Transport, generation: int) -> None:
        self._replica, self._model = replica, replica.model
        self._transport, self._generation = transport, generation

    def send_snapshot(self, name: str, receiver: str) -> None:
        """Sends a copy, since the layer state may be updated before the receiver has it."""
        for number, piece in enumerate(snapshots.cut(self._model.layer_states[name])):
            self._transport.yield_to_heartbeat()
            tensors = copies_to_send(piece.tensors)
            self._transport.send(self._generation, receiver, ("state", name, number), tensors, piece.note)

    def send_update(self, name: str, receiver: str, step: int, update: Message) -> None:
        self._transport.send(self._generation, receiver, ("update", step, name), update.tensors, update.note)

    def send_last_update(self, name: str, receiver: str) -> None:
        if step := self._replica.last_step:
            self.send_update(name, receiver, step.number, encode_update(step, name))

    def receive_snapshot(self, name: str) -> None:
        take, cpu = self._transport.take, torch.device("cpu")
        snapshots.load(self._model.layer_states[name], lambda n: take(self._generation, ("state", name, n), cpu))

    def replay(self, names: Sequence[str], results: Sequence[StepResult], agreed: m.StateHashes) -> None:
        """Receives and applies the updates of the steps in `results`, and then checks the hashes."""
        for result in results:
            step = self._receive_updates(names, result)
            self._replica.verify()  # An update can overwrite a flipped bit, which would then go unreported.
            try:
                step.apply(result, only=names)
            except UnbrokenError:  # Some optimizers may have stepped and others not.
                self._replica.keep([name for name in self._replica.state_hashes.digests if name not in names])
                raise
            del step  # Frees its gradients before the next step's arrive.
        for name in names:
            self._replica.accept(name, agreed)

    def _receive_updates(self, names: Sequence[str], result: StepResult) -> Step:
        """Rebuilds a step from its updates, ready to be applied."""
        step = self._replica.numerics.step(self._model, self._replica.buckets_with(names), result.step)
        device = self._model.device.torch_device
        for name in names:
            update = self._transport.take(self._generation, ("update", result.step, name), device)
            decode_update(update, step.views_of(name))
        return step


def become_learner(command: m.Learn, replica: Replica, transport: Transport, settings: Settings) -> None:
    """Obeys a learner's first command: builds the layers that it is to hold, and warms up its memory."""
    model = replica.model
    replica.attempt, replica.state_hashes = None, m.StateHashes()
    replica.keep((), replica.profile.layer_states(command.layers))  # They are outdated, but need no rebuilding.
    replica.fit_buckets(0)
    if not replica.may_be_overwritten():
        model.keep(())
    for index in command.layers:
        if index not in model.layers:
            with model.device.lasting_memory(), ties_as_built(model.layer_states.values()):
                model.build(index, at_start=False)
    # Or everyone would wait for these in the learner's first vote.
    for step in range(1, trial_steps_due(model, command.step) + 1, _TRIAL_STEPS):
        transport.check(command.seq.generation)
        for name in model.rates.owners:
            trial_settings(model, name, step)
    for schedule in range(len(model.rates.last)):
        for step in range(model.rates.end, command.step + 1):
            transport.check(command.seq.generation)
            if own_rates.running_hash(model, schedule, step) is None:
                break
    # On a virtual machine the first use of a page is so slow that the learner's first step would hold up everyone.
    if layout := command.layout:
        me, costs = transport.me, Costs(replica.profile)
        budget = costs.memory_budget(layout, layout.stage_of(me), settings.memory, settings.repair)
        specs = bucket_specs(gradient_groups(replica.profile, layout, me), me, budget.keeps_sums)
        for bucket in replica.hold_buckets(specs):
            bucket.elements.zero_()
            bucket.totals.zero_()
    blocks = []
    for _ in range(command.activations // _BLOCK_BYTES):
        transport.check(command.seq.generation)
        blocks.append(torch.ones(_BLOCK_BYTES, dtype=torch.uint8))


def advance_learner(command: m.Learn, replica: Replica, transport: Transport) -> None:
    """Obeys a learner's later commands. The second brings a snapshot, and each one after it an update."""
    assert command.state is not None
    names = replica.profile.layer_states(command.layers)
    transfer = StateTransfer(replica, transport, command.seq.generation)
    if command.result is None:
        for name in names:
            transfer.receive_snapshot(name)
        replica.model.device.release_memory(replica.profile.state_bytes(names))
    transfer.replay(names, [command.result] if command.result else [], command.state)

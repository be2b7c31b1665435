"""One worker's work on one step. It outlives a generation, so that a fault need not waste it."""

from collections.abc import Container

from unbroken.exact.digests import digest, keyed
from unbroken.exact.step import Step
from unbroken.exact.tensors import Tensors, dense, memory_of
from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Kind, Pass, successor
from unbroken.wire.messages import Progress


class Attempt:
    def __init__(self, step: Step, layout: Layout, generation: int, repairable: bool) -> None:
        self.step = step
        self.generation = generation
        """The last generation in which the coordinator counted these passes as ours."""
        self.done: set[Pass] = set()
        self.halves: list[Pass] = []
        """Second halves of backward passes, still to run."""
        self.sent: dict[Pass, Tensors] = {}
        """The inputs that we made for other passes, in case their worker is lost."""
        self.balance = 0
        """Hashes of what we made, less those of what we took. Over all voters they cancel, unless someone took
        tensors from a lost worker that are not what its replacement computed."""
        self._layout, self._repairable = layout, repairable
        self._forwards: dict[Pass, tuple[Tensors, int]] = {}
        """For each forward pass that waits for its backward pass: its inputs, and what it added to the balance."""

    def run(self, one: Pass, inputs: Tensors, split: Container[int] | None) -> tuple[Pass, Tensors] | None:
        """Runs a pass. Returns the pass that waits for it, and the inputs for that one.

        `split` has the layers whose backward pass is split in two, or is None if the schedule wants the pass whole. It
        can be empty, since each host measures for itself what is worth splitting.
        """
        layers = self._layout.spans[one.span].layers
        if one.kind == Kind.WEIGHTS:
            self.step.second_half(layers, one.micro_batch)
            self.halves.remove(one)
            return None
        if one.kind == Kind.FORWARD:
            balance = -self._hash(one, inputs) if one.span else 0  # Nobody made the first span's inputs.
            outputs = self.step.forward(layers, one.micro_batch, inputs)
        else:
            del self._forwards[one._replace(kind=Kind.FORWARD)]
            balance = -self._hash(one, inputs)
            outputs = self.step.backward(layers, one.micro_batch, inputs, split or ())
            self.halves += [one._replace(kind=Kind.WEIGHTS)] if split is not None else []
        self.done.add(one)
        if following := successor(one, len(self._layout.spans)):
            outputs = self._packed(outputs)
            balance += self._hash(following, outputs)
            if self._repairable:
                self.sent[following] = outputs
        if one.kind == Kind.FORWARD:
            self._forwards[one] = inputs, balance
        self.balance += balance
        return (following, outputs) if following else None

    def forget(self, forward: Pass) -> Tensors:
        """Undoes a forward pass, for another worker to run again. Returns its inputs."""
        inputs, balance = self._forwards.pop(forward)
        self.step.forget(self._layout.spans[forward.span].layers, forward.micro_batch)
        self.done.remove(forward)
        self.sent.pop(forward._replace(span=forward.span + 1), None)
        self.balance -= balance
        return inputs

    def progress(self) -> Progress | None:
        """What a repair of this step could keep."""
        if not self._repairable:
            return None
        return Progress(self.step.number, self.generation, self._layout.cuts, tuple(sorted(self.done)))

    # Only these two look into tensors, so the simulation can run all the rest.

    def _packed(self, tensors: Tensors) -> Tensors:
        return tuple(None if t is None else dense(t).requires_grad_(t.requires_grad) for t in tensors)

    def _hash(self, one: Pass, tensors: Tensors) -> int:
        return keyed(*map(int, one), *["" if t is None else digest(memory_of(t)) for t in tensors])

"""Passes through one layer by itself, with made-up gradients from above. Each is timed, measured and hashed."""

import re
import time
from contextlib import suppress
from dataclasses import dataclass

import torch
from torch import Tensor

from unbroken.errors import JobFailed
from unbroken.exact.batches import data_order
from unbroken.exact.digests import combine
from unbroken.exact.model import Model
from unbroken.exact.seeds import seed_everything
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tensors import Tensors, dense, tensor_digest
from unbroken.exact.verdict import Losses

_NO_DERIVATIVE = re.compile(r"derivative for .* is not implemented|NotImplementedError")
_INSTANT = 1e-6
"""No pass counts as quicker, since times are divided by each other."""


@dataclass(frozen=True)
class Measured:
    """One forward pass and its backward pass."""

    step: Step
    outputs: Tensors
    digest: str
    """Of the outputs, the loss and all gradients."""
    activations: int
    forward: float
    backward: float
    second_half: float
    """Seconds. Those of `backward` include those of its `second_half`."""


class Trial:
    """The first micro-batch of step 1, run through a layer as often as needed. Begin with `first`."""

    def __init__(self, model: Model, index: int, inputs: Tensors) -> None:
        self.bucket = Bucket(list(model.parts.values()), 1, model.device)
        self._model, self._index, self._inputs = model, index, inputs
        self._layers = range(index, index + 1)
        self._skipped: set[int] = set()
        """The places of the outputs that get no gradient."""

    def first(self) -> Measured:
        """Also finds the outputs that have no derivative. That is no fault, as long as later layers ask for none."""
        if whole := self._if_derivable(set()):
            return whole
        places = set(range(len(Step(self._model, [], 1).forward(self._layers, 0, self._inputs))))
        self._skipped = {place for place in places if not self._if_derivable(places - {place})}
        return self.again()

    def again(self) -> Measured:
        return self._run(self._skipped)

    def split(self, repeats: int) -> Measured | None:
        """The quickest of some passes whose backward pass is in two halves. None if the layer fails that way."""
        try:
            return min((self._run(self._skipped, split=True) for _ in range(repeats)), key=lambda one: one.backward)
        except JobFailed:
            return None

    def _if_derivable(self, skipped: set[int]) -> Measured | None:
        try:
            return self._run(skipped)
        except JobFailed as error:
            if _NO_DERIVATIVE.search(str(error)):
                return None
            raise

    def _run(self, skipped: set[int], split: bool = False) -> Measured:
        model, layers = self._model, self._layers
        step, start = Step(model, [self.bucket], 1), _own_time()
        if split:  # The hooks that measure activations would keep it from being split.
            outputs, storages = step.forward(layers, 0, self._inputs), dict[int, int]()
        else:
            outputs, storages = _watched_forward(step, layers, self._inputs)
        forward = _own_time() - start
        kept = copies(outputs)
        seed_everything(self._index, model.device)
        gradients = tuple(
            _noise(t) if t is not None and t.requires_grad and place not in skipped else None
            for place, t in enumerate(outputs)
        )
        start = _own_time()
        results = (*kept, *step.backward(layers, 0, gradients, layers if split else ()), self.bucket.cells)
        middle = _own_time()
        step.second_half(layers, 0)
        backward, second_half = _own_time() - start, _own_time() - middle
        for parameter in model.layers[self._index].parameters():
            storages.pop(parameter.untyped_storage().data_ptr(), None)
        activations = sum(storages.values()) + sum(t.nbytes for t in kept if t is not None)
        forward, backward, second_half = (max(seconds, _INSTANT) for seconds in (forward, backward, second_half))
        return Measured(step, kept, _digest(results, step), activations, forward, backward, second_half)


def other_forward(model: Model, index: int, inputs: Tensors) -> tuple[Tensors, str]:
    """The outputs for the second micro-batch of step 1, and their hash."""
    if data_order(model.job).micro_batches == 1:
        return (), ""
    step = Step(model, [], 1)
    outputs = copies(step.forward(range(index, index + 1), 1, inputs))
    return outputs, _digest(outputs, step)


def _watched_forward(step: Step, layers: range, inputs: Tensors) -> tuple[Tensors, dict[int, int]]:
    """Also the size of each block of memory that autograd kept, by address."""
    storages = {}

    def note(tensor: Tensor) -> Tensor:
        with suppress(RuntimeError):  # Sparse and wrapped tensors have no one block.
            storages[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    try:
        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            return step.forward(layers, 0, inputs), storages
    except JobFailed as error:
        if "saved tensor hooks" not in str(error):
            raise
    return step.forward(layers, 0, inputs), storages  # torch.func cannot be watched.


def copies(outputs: Tensors) -> Tensors:
    return tuple(None if t is None else dense(t).clone().requires_grad_(t.requires_grad) for t in outputs)


def _digest(results: Tensors, step: Step) -> str:
    return outputs_digest(results, step.losses)


def outputs_digest(results: Tensors, losses: Losses) -> str:
    hashes = {str(i): tensor_digest(t) for i, t in enumerate(results) if t is not None}
    return combine(hashes | {"loss": repr(losses)})


def _noise(like: Tensor) -> Tensor:
    return (torch.rand_like(like, dtype=torch.float32) - 0.5).to(like.dtype)  # Not every type has a generator.


def _own_time() -> float:
    """A clock that stands still while this thread waits for a core, so that other programs do not move a cut."""
    return time.perf_counter() - preempted_seconds()


def preempted_seconds() -> float:
    """For how long this thread has waited for a core so far. 0 where Linux does not count that."""
    with suppress(OSError), open("/proc/thread-self/schedstat", "rb") as numbers:
        return int(numbers.read().split()[1]) / 1e9
    return 0.0

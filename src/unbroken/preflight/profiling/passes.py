"""Runs one layer by itself, with random gradients for its outputs. Each pass is timed, measured and hashed."""

import re
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import torch
from torch import Tensor

from unbroken.errors import JobFailed, Refused
from unbroken.numerics import fixed_point
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import Model
from unbroken.numerics.step import Step, has_large_table
from unbroken.numerics.step_result import Losses, StepResult
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.single_graph import copies, first_uses, ties_of
from unbroken.preflight.checks.sketches import outputs_digest

_NO_DERIVATIVE = re.compile(r"derivative for .* is not implemented|NotImplementedError")
_MIN_SECONDS = 1e-6
"""No pass counts as quicker than this, since times are divided by each other."""
_UNCLIPPED = StepResult(step=1, loss=0.0, count=1, grad_norm=0.0, factor=1.0, examples=())

Activations = tuple[Tensors, Tensors]
"""What passes between two layers for the first two micro-batches of step 1."""


class PassMeasurement(NamedTuple):
    """One forward pass and its backward pass. Times are in seconds."""

    step: Step
    outputs: Tensors
    digest: str
    """Of the outputs, the loss and all gradients."""
    activation_bytes: int
    largest_bytes: int
    forward: float
    backward: float
    deferred: float
    """The part of `backward` that a split pass spent on the deferred weight gradients."""


class _Saved(NamedTuple):
    size: int
    has_gradient: bool


class LayerRunner:
    """Runs the first micro-batch of step 1 through one layer, as often as needed. Call `first` first."""

    def __init__(self, model: Model, index: int, inputs: Tensors) -> None:
        self._bucket = Bucket(list(model.layer_states.values()), 1, model.device)
        self._model, self._index, self._inputs = model, index, inputs
        self._layers, self._origin = range(index, index + 1), model.device.mark()
        self._no_gradient: set[int] = set()
        """The positions of the outputs that are given no gradient."""

    def first(self) -> PassMeasurement:
        """Also finds the outputs that have no derivative. Those are allowed, as long as later layers ask for none."""
        if measurement := self._run_if_differentiable(set()):
            return measurement
        positions = set(range(len(Step(self._model, [], 1).forward(self._layers, 0, self._inputs))))
        self._no_gradient = {i for i in positions if not self._run_if_differentiable(positions - {i})}
        return self.again()

    def again(self) -> PassMeasurement:
        return self._run(self._no_gradient)

    def with_table_rows(self) -> PassMeasurement | None:
        """A pass that adds only the used rows of a large table, as in training. None if the layer has no such table.

        The other passes make the table's whole gradient, which takes a language model's embedding twenty times as long.
        """
        if not has_large_table(self._model.layers[self._index]):
            return None
        with suppress(JobFailed):  # Other checks say why.
            return self._run(self._no_gradient, measures=False)
        return None

    def overlapped(self, second_inputs: Tensors, passes: int) -> PassMeasurement:
        """A pass with this many forward passes of the second micro-batch between its two halves."""
        return self._run(self._no_gradient, between=[second_inputs] * passes)

    def forward_only(self, second_inputs: Tensors) -> None:
        Step(self._model, [], 1).forward(self._layers, 1, second_inputs)

    def split(self, repeats: int) -> PassMeasurement | None:
        """The quickest of `repeats` passes that defer their weight gradients. None if the layer fails that way."""
        try:
            return min((self._run(self._no_gradient, split=True) for _ in range(repeats)), key=lambda m: m.backward)
        except JobFailed:
            return None

    def update(self, step: Step) -> None:
        """Steps the optimizers with the gradients of the latest pass, whose `step` this is."""
        model = self._model
        # A parameter that got no gradient from this micro-batch needs memory for its optimizer state all the same.
        sums = {one for state in model.layer_states.values() for one in state.sums}
        amaxes = zip(self._bucket.views, self._bucket.local_amaxes(), strict=True)
        self._bucket.settle([amax if v.trainable in sums else max(amax, fixed_point.ALL_ZERO) for v, amax in amaxes])
        for name, state in model.layer_states.items():
            if state.uses > 1:
                with suppress(JobFailed):
                    step.apply(_UNCLIPPED, only=[name])
                    continue
                # This use of a tied weight may give a sparse gradient, or none, where all uses together give a dense
                # one. Try that with a new optimizer, since the old one may have kept some of the failed update.
                state.update = model.new_update(name, state.parameters, state.parameters)
                for view in step.views_of(name):
                    view.sum.add(torch.zeros_like(view.trainable.parameter), self._index, 0)
            step.apply(_UNCLIPPED, only=[name])

    def _clock(self) -> float:
        """Seconds, not counting those in which other programs had the processor, so that they do not move a cut."""
        device = self._model.device
        while True:  # A preemption between the two readings would count in only one, and turn the clock back.
            preempted, now = device.preempted_seconds(), device.mark()
            if device.preempted_seconds() == preempted:
                return device.seconds_between(self._origin, now) - preempted

    def _run_if_differentiable(self, no_gradient: set[int]) -> PassMeasurement | None:
        try:
            return self._run(no_gradient)
        except JobFailed as error:
            if _NO_DERIVATIVE.search(str(error)):
                return None
            raise

    def _run(
        self, no_gradient: set[int], split: bool = False, between: Sequence[Tensors] = (), measures: bool = True
    ) -> PassMeasurement:
        model, layers = self._model, self._layers
        step, start = Step(model, [self._bucket], 1), self._clock()
        if (
            split or between or not measures
        ):  # The hooks that measure activations prevent a split, and hide overwritten tensors.
            outputs, saved = step.forward(layers, 0, self._inputs), dict[int, _Saved]()
        else:
            outputs, saved = _forward_with_saved_bytes(step, layers, self._inputs)
        forward = self._clock() - start
        kept = copies(outputs)
        for inputs in between:
            self.forward_only(inputs)
        model.device.seed(self._index)
        gradients = tuple(
            _noise(t) if t is not None and t.requires_grad and position not in no_gradient else None
            for position, t in enumerate(outputs)
        )
        start = self._clock()
        results = (*kept, *step.backward(layers, 0, gradients, layers if split else ()), self._bucket.elements)
        middle = self._clock()
        step.backward_weights(layers, 0)
        end = self._clock()
        times = [max(seconds, _MIN_SECONDS) for seconds in (forward, end - start, end - middle)]
        activation_bytes = _activation_bytes(model.layers[self._index], saved, kept)
        largest = _largest_bytes(saved)
        return PassMeasurement(step, kept, outputs_digest(results, step.losses), activation_bytes, largest, *times)


def usable_after_update(model: Model, index: int, runner: LayerRunner, inputs: Tensors) -> LayerRunner:
    """The `runner`, or one for a new build if its layer raises now. The update was made from random gradients."""
    with suppress(JobFailed):
        runner.again()
        return runner
    model.keep(())
    build_layer(model, index)
    (runner := LayerRunner(model, index, inputs)).first()
    return runner


def build_layer(model: Model, index: int) -> None:
    """Builds a layer with its tied weights from their first uses, since other builders need not initialize those."""
    try:
        for first in first_uses(model.job, index):
            model.build(first, at_start=True)
            model.keep(ties_of(model.job, index))
        model.build(index, at_start=True)
    except JobFailed as error:
        raise Refused(str(error)) from None


def forward_first_micro_batch(model: Model, index: int, inputs: Tensors) -> tuple[Tensors, Losses, int]:
    """The layer's outputs or its loss, as in `LayerRunner.first`, and the bytes that the pass keeps."""
    step = Step(model, [], 1)
    outputs, saved = _forward_with_saved_bytes(step, range(index, index + 1), inputs)
    return copies(outputs), step.losses, _activation_bytes(model.layers[index], saved, outputs)


def recomputed_bytes(model: Model, index: int, inputs: Tensors) -> tuple[int, int]:
    """The size of all activations that checkpointing makes the backward pass compute again, and of the largest."""
    if not model.checkpoints_activations:
        return 0, 0
    model.checkpoints_activations = False
    step = Step(model, [], 1)
    model.checkpoints_activations = True
    _, saved = _forward_with_saved_bytes(step, range(index, index + 1), inputs)
    return _activation_bytes(model.layers[index], saved, ()), _largest_bytes(saved)


def forward_second_micro_batch(model: Model, index: int, inputs: Tensors) -> tuple[Tensors, str]:
    """The layer's outputs for the second micro-batch of step 1, and their hash. Empty if a step has only one."""
    if model.order.micro_batches_of(1) == 1:
        return (), ""
    step = Step(model, [], 1)
    outputs = copies(step.forward(range(index, index + 1), 1, inputs))
    return outputs, outputs_digest(outputs, step.losses)


def _forward_with_saved_bytes(step: Step, layers: range, inputs: Tensors) -> tuple[Tensors, dict[int, _Saved]]:
    """The outputs, and each storage that autograd saved for the backward pass, by address."""
    saved = {}

    def note(tensor: Tensor) -> Tensor:
        with suppress(RuntimeError):  # Sparse and wrapped tensors have no single storage.
            storage = tensor.untyped_storage()
            saved[storage.data_ptr()] = _Saved(storage.nbytes(), tensor.requires_grad)
        return tensor.detach()

    try:
        with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
            return step.forward(layers, 0, inputs), saved
    except JobFailed as error:
        if "saved tensor hooks" not in str(error):
            raise
    return step.forward(layers, 0, inputs), saved  # torch.func does not allow these hooks.


def _activation_bytes(layer: torch.nn.Module, saved: dict[int, _Saved], outputs: Tensors) -> int:
    """It first takes the layer's weights out of `saved`."""
    for parameter in layer.parameters():
        saved.pop(parameter.untyped_storage().data_ptr(), None)
    return sum(one.size for one in saved.values()) + sum(t.nbytes for t in outputs if t is not None)


def _largest_bytes(saved: dict[int, _Saved]) -> int:
    return max((one.size for one in saved.values() if one.has_gradient), default=0)


def _noise(like: Tensor) -> Tensor:
    return (torch.rand_like(like, dtype=torch.float32) - 0.5).to(like.dtype)  # Not every dtype has a generator.

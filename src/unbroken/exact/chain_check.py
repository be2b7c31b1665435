"""Runs a spot check's layer together with the layers after it, as a plain loop would and with copies between them.

A later layer gets separate, plain copies of a layer's outputs. Usually it cannot tell. It can if two outputs are one
object, if an output has Python attributes, or if it overwrites an output that something else keeps. The preflight finds
that on its two micro-batches, and this finds it on rare inputs. Other jobs never get as far as `ChainCheck`.
"""

import random
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from unbroken.errors import JobFailed, Refused
from unbroken.exact.batches import Batch, data_order, load_batch
from unbroken.exact.model import Model
from unbroken.exact.outputs import checked_loss, checked_outputs
from unbroken.exact.plain_loop import coarsest_precision, lie_like_copies, made_up_gradients, round_otherwise
from unbroken.exact.relations import OUTSIDE, Relations, output_relations, state_storages
from unbroken.exact.samples import PassSample
from unbroken.exact.shared_memory import storage_addresses
from unbroken.exact.sketches import Sketch, distance, sketch
from unbroken.exact.split import backward, hooks_registered
from unbroken.exact.tensors import Tensors
from unbroken.exact.trial import copies, outputs_digest

_ROUNDING, _NOISE = 4, 16
"""A difference counts beyond so many units in the last place, and so many times what other rounding changes."""
_CONFIRMATIONS = 4
"""It must also recur so often with other rounding. Rounding alone may flip a ReLU or a top-k, but not each time."""


class Exposure:
    """How later layers could tell a layer's outputs from copies. It holds no reference to the outputs."""

    def __init__(self, layer: nn.Module, outputs: Tensors, batch_relations: Relations) -> None:
        tensors, state = {place: t for place, t in enumerate(outputs) if t is not None}, state_storages(layer)
        self.visible = any(_has_attributes(t) or _is_repeated(t, outputs) for t in tensors.values())
        self.visible |= _among_inputs(batch_relations)
        self.related = bool(batch_relations or output_relations(outputs, state))
        self._graph = [t.grad_fn for t in tensors.values()]
        """A hook or a custom autograd function may keep an output for as long as its node lives."""
        self._storages = {  # related_inputs.py watches the outputs that lie in a parameter or a buffer.
            place: weakref.ref(t.untyped_storage())
            for place, t in tensors.items()
            if (addresses := storage_addresses(t)) and addresses not in state
        }

    def kept(self) -> list[int]:
        """The positions of the outputs whose memory is still in use. Ask after the backward pass, without them."""
        return [place for place, storage in self._storages.items() if storage() is not None]


@dataclass
class _Run:
    """What the layers computed in one of the two ways."""

    digests: dict[int, str] = field(default_factory=dict)
    """Of each layer's outputs, or of the loss."""
    same_layout: dict[int, bool] = field(default_factory=dict)
    """Whether a layer's inputs lay in memory as copies do. If not, kernels may round differently."""
    sketches: dict[tuple[int, str], Sketch] = field(default_factory=dict)
    """By layer and description: the outputs in order, and then the gradients."""
    writers: list[int] = field(default_factory=list)
    """The layers that overwrote an input."""
    hooking: list[int] = field(default_factory=list)
    """The layers that registered a hook."""
    related_batch: bool = False
    """Whether the model's first layer ran, and two of its inputs shared memory."""
    precision: float = 0.0
    """That of the narrowest type in the graph."""


class ChainCheck:
    def __init__(
        self, model: Model, sample: PassSample, inputs: Tensors, provide: Callable[[int], bool], kept: Sequence[int]
    ) -> None:
        """`model` has the sample's layer and weights. `provide` adds a later layer, or says that it has no room."""
        self._model, self._sample, self._inputs, self._provide, self._kept = model, sample, inputs, provide, kept
        self._last = len(model.job.layers) - 1
        self._end: int | None = None
        """The last layer to run. The first run finds it."""
        self._cut_short = self._only_writes_matter = False

    def finding(self, visible: bool, to_the_loss: bool) -> str:
        """Empty if both ways agree. Unless the outputs are `visible`, only a write to a kept one can matter."""
        self._only_writes_matter = not (visible or to_the_loss)
        try:
            plain = self._run(separate=False, to_the_loss=to_the_loss)
            if self._only_writes_matter and not plain.writers:
                return ""
            # This comes second, so that the first layer shows what the plain loop did to a tensor that it keeps.
            layer = self._differing_layer(plain, self._run(separate=True))
        except (JobFailed, Refused):  # Later layers may lack their trained weights, and a plain loop may not work.
            return ""
        return "" if layer is None else self._explanation(layer, plain)

    def _differing_layer(self, plain: _Run, separate: _Run) -> int | None:
        first = next((index for index, digest in plain.digests.items() if digest != separate.digests[index]), None)
        if first is not None and plain.same_layout[first]:
            return first
        sizes = _differences(plain, separate)
        for seed in range(1, _CONFIRMATIONS + 1):
            if not sizes:
                break
            other = self._run(separate=False, rounding=seed)
            again = _differences(other, self._run(separate=True, rounding=seed))
            sizes = {
                key: min(size, again[key])
                for key, size in sizes.items()
                if key in again and min(size, again[key]) > _NOISE * distance(plain.sketches[key], other.sketches[key])
            }
        return next((index for index, _ in sizes), None)

    def _run(self, separate: bool, to_the_loss: bool = False, rounding: int = 0) -> _Run:
        """With a seed for `rounding`, the weights and the gradients are moved slightly."""
        run, index, batch = _Run(), self._sample.layer, None
        for parameter in self._parameters().values() if rounding and not separate else ():
            round_otherwise(parameter.data, rounding)
        leaves = copies(self._inputs)
        passing, exposed = _separated(leaves), Tensors()
        while True:
            if index in (0, self._last) and (batch is None or separate):
                key = self._sample.step, self._sample.micro_batch
                batch = load_batch(self._model, data_order(self._model.job), *key, keep_aliases=not separate)
            passing = self._forward(run, index, _separated(passing) if separate else passing, batch)
            exposed = passing if index == self._sample.layer else exposed
            if self._end is None and not self._goes_on(index, passing, exposed, to_the_loss):
                self._end = index
            if index == self._end:
                break
            index += 1
        if run.writers or not self._only_writes_matter:
            self._backward(run, passing, leaves, rounding)
        return run

    def _goes_on(self, index: int, outputs: Tensors, exposed: Tensors, to_the_loss: bool) -> bool:
        """Whether the next layer could still tell. `exposed` has the first layer's outputs."""
        kept = [storage_addresses(t) for place, t in enumerate(exposed) if t is not None and place in self._kept]
        wanted = to_the_loss or any(
            _has_attributes(t) or storage_addresses(t) in kept or (_is_repeated(t, outputs) and _count(t, exposed))
            for t in outputs
            if t is not None
        )
        if index == self._last or not wanted:
            return False
        self._cut_short = not self._provide(index + 1)
        return not self._cut_short

    def _forward(self, run: _Run, index: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        """With the seeds that `Step` uses."""
        model, key = self._model, (self._sample.step, self._sample.micro_batch)
        arguments = batch.inputs if index == 0 and batch else inputs
        tensors = [t for t in tree_leaves(arguments) if isinstance(t, Tensor)]
        run.same_layout[index], hooks = lie_like_copies(tensors), hooks_registered()
        run.related_batch |= bool(index == 0 and batch and _among_inputs(batch.relations))
        before = _state_of(inputs)
        with model.calls(f"the forward pass of {model.name(index)}", "", "forward", index, *key):
            output = model.layers[index](*arguments)
        if index == self._last and batch:
            with model.calls("the loss", "", "loss", *key):
                loss, count = checked_loss(model.job.loss(output, batch.target))
            output = loss, torch.tensor(count)
        outputs = checked_outputs(output, model.name(index))
        if index != self._sample.layer:
            run.writers += [index] * (_state_of(inputs) != before)
            run.hooking += [index] * (hooks_registered() != hooks)
        run.digests[index] = outputs_digest(outputs, {})
        run.sketches |= {(index, f"output {place}"): sketch(t) for place, t in enumerate(outputs)}
        return outputs

    def _backward(self, run: _Run, outputs: Tensors, leaves: Tensors, rounding: int) -> None:
        """Leaves the gradients out if autograd raises, as it does if a later layer overwrote what it had saved."""
        pairs = zip(outputs, made_up_gradients(outputs), strict=True)
        roots = [(t, seed) for t, seed in pairs if t is not None and seed is not None]
        run.precision = coarsest_precision([t for t, _ in roots])
        if not roots or self._cut_short:  # The layers that were cut off might send no gradient to a related output.
            return
        scale = 1 + random.Random(rounding).uniform(8, 32) * run.precision if rounding else 1.0
        seeds = [(torch.ones_like(t) if self._end == self._last else seed) * scale for t, seed in roots]
        inputs = {(self._sample.layer, f"input {place}"): t for place, t in enumerate(leaves) if t is not None}
        parameters = self._parameters()
        try:
            with self._model.calls("the backward pass", "", "backward", self._sample.step, self._sample.micro_batch):
                backward([t for t, _ in roots], seeds)
            for (index, name), t in (parameters | inputs).items():
                run.sketches[index, f"the gradient of {name}"] = sketch(t.grad, 1 / scale)
        except JobFailed:
            pass
        finally:
            for parameter in parameters.values():
                parameter.grad = None

    def _parameters(self) -> dict[tuple[int, str], Tensor]:
        """The last layer first, since a wrong gradient spoils all those before it."""
        assert self._end is not None
        layers = {index: self._model.layers[index] for index in range(self._end, self._sample.layer - 1, -1)}
        return {(i, name): p for i, one in layers.items() for name, p in one.named_parameters() if p.requires_grad}

    def _explanation(self, layer: int, plain: _Run) -> str:
        """`layer` is where the results differ."""
        model, sample = self._model, self._sample
        if layer == sample.layer and not plain.related_batch:  # It only shows what a later layer did.
            layer = next(iter(plain.writers + plain.hooking), min(layer + 1, max(plain.digests)))
        culprit = model.name(layer) + " with the loss" * (layer == self._last)
        source = "the batch" if layer == sample.layer else f"the outputs of {model.name(sample.layer)}"
        start = f"the results of step {sample.step}, on micro-batch {sample.micro_batch}, are not a plain loop's, since"
        if layer in plain.writers:
            return (
                f"{start} {culprit} changes an input in place. In a plain loop that would also change whatever else "
                f"shares memory with {source}, but here it is a copy. Use the operation that is not in place."
            )
        return (
            f"{start} {culprit} can tell that it gets separate copies of {source}. They are not one object for `is`, "
            "have no Python attributes or subclass, and do not share hooks. Pass such information as one more output, "
            "and hook a clone of an input."
        )


def _differences(plain: _Run, separate: _Run) -> dict[tuple[int, str], float]:
    """Those that look too large for rounding. A gradient that is zero in theory is judged by the largest."""
    largest = max((one.norm for (_, what), one in plain.sketches.items() if "gradient" in what), default=0.0)
    others = separate.sketches
    sizes = {key: distance(one, others[key]) for key, one in plain.sketches.items() if key in others}
    norms = {key: largest if "gradient" in key[1] else plain.sketches[key].norm for key in sizes}
    return {key: size for key, size in sizes.items() if size > _ROUNDING * plain.precision * norms[key]}


def _separated(tensors: Tensors) -> Tensors:
    """As another stage would receive them, but within one autograd graph."""
    return tuple(None if t is None else t.as_subclass(Tensor).clone() for t in tensors)


def _state_of(tensors: Tensors) -> tuple[str, list[int]]:
    """A write to `.data` leaves the version, and a write that autograd records may leave the values."""
    return outputs_digest(tensors, {}), [t._version for t in tensors if t is not None and not t.is_inference()]


def _among_inputs(relations: Relations) -> bool:
    return any(second != OUTSIDE for *_, second in relations)


def _has_attributes(tensor: Tensor) -> bool:
    """torch.compile leaves notes of its own on outputs."""
    return type(tensor) not in (Tensor, nn.Parameter) or any(not name.startswith("_dynamo") for name in vars(tensor))


def _is_repeated(tensor: Tensor, among: Tensors) -> bool:
    return _count(tensor, among) > 1


def _count(tensor: Tensor, among: Tensors) -> int:
    return sum(tensor is other for other in among)

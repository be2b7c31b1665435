"""Runs a sampled layer and the layers after it in one graph, with and without copies between them, and compares.

In training, a layer gets separate, plain copies of the previous layer's outputs. It can tell only if two outputs are
one object, if an output has Python attributes, or if it overwrites an output that something else retains. The preflight
finds that on its two micro-batches, and this module finds it on rare inputs. Other jobs never reach `ChainCheck`.
"""

import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.batches import Batch, data_order, load_batch
from unbroken.numerics.model import Model
from unbroken.numerics.outputs import checked_outputs
from unbroken.numerics.overlap import storage_addresses
from unbroken.numerics.relations import OUTSIDE, Relations, output_relations, state_storages
from unbroken.numerics.samples import PassSample
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks import single_graph
from unbroken.preflight.checks.plain_batch import plain_batch
from unbroken.preflight.checks.sketches import NOISE_FACTOR, ROUNDING_ULPS, Sketch, distance, outputs_digest, sketch
from unbroken.torch_private import has_user_attributes, hooks_registered, version_of

_CONFIRMATIONS = 4
"""A difference must recur in this many perturbed runs. Rounding alone may flip a ReLU or a top-k, but not each time."""


class OutputSharing:
    """The ways in which later layers could tell a layer's outputs from copies. Holds no reference to the outputs."""

    def __init__(self, layer: nn.Module, outputs: Tensors, batch_relations: Relations) -> None:
        tensors, state = {i: t for i, t in enumerate(outputs) if t is not None}, state_storages(layer)
        self.distinguishable = any(_has_attributes(t) or _count(t, outputs) > 1 for t in tensors.values())
        """Whether Python code could tell, with `is`, `type` or `getattr`, or two tensors of the batch share memory."""
        self.distinguishable |= _among_inputs(batch_relations)
        self.related = bool(batch_relations or output_relations(outputs, state))
        self._graph = [t.grad_fn for t in tensors.values()]
        """A hook or a custom autograd function may keep an output for as long as its node lives."""
        self._storages = {  # related_inputs.py watches the outputs that lie in a parameter or a buffer.
            i: weakref.ref(t.untyped_storage())
            for i, t in tensors.items()
            if (addresses := storage_addresses(t)) and addresses not in state
        }

    def retained(self) -> list[int]:
        """The positions of the outputs whose memory is still in use. Ask after the backward pass has freed them."""
        return [i for i, storage in self._storages.items() if storage() is not None]


@dataclass
class _Run:
    """What the chain of layers computed, with or without copies between them."""

    digests: dict[int, str] = field(default_factory=dict)
    """By layer, the hash of its outputs or of the loss."""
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
    """The relative precision of the narrowest dtype in the graph."""


class ChainCheck:
    """The check of one sample. `finding` is the entry point."""

    def __init__(
        self, model: Model, sample: PassSample, inputs: Tensors, extend: Callable[[int], bool], retained: Sequence[int]
    ) -> None:
        """`model` has the sample's layer and weights, and `retained` is from `OutputSharing`.

        `extend` adds a later layer to the model, or returns False for lack of memory.
        """
        self._model, self._sample, self._inputs, self._extend, self._retained = model, sample, inputs, extend, retained
        self._last = len(model.job.layers) - 1
        self._end: int | None = None
        """The last layer to run. The first run finds it."""
        self._cut_short = self._only_writes_matter = False

    def finding(self, distinguishable: bool, to_the_loss: bool) -> str:
        """Explains why the two runs differ. Empty if they agree. `to_the_loss` makes the chain as long as the model."""
        # If Python code cannot tell the outputs from copies, only a write to a retained output can matter.
        self._only_writes_matter = not (distinguishable or to_the_loss)
        try:
            plain = self._run(separate=False, to_the_loss=to_the_loss)
            if self._only_writes_matter and not plain.writers:
                return ""
            # This comes second, so that the first layer shows what the plain loop did to a tensor that it retains.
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
            sizes = {key: min(size, again[key]) for key, size in sizes.items() if key in again}
            noise = {key: distance(plain.sketches[key], other.sketches[key]) for key in sizes}
            sizes = {key: size for key, size in sizes.items() if size > NOISE_FACTOR * noise[key]}
        return next((index for index, _ in sizes), None)

    def _run(self, separate: bool, to_the_loss: bool = False, rounding: int = 0) -> _Run:
        """`separate` puts copies between the layers. A seed for `rounding` perturbs the weights and the gradients."""
        run, index, batch = _Run(), self._sample.layer, None
        for parameter in self._parameters().values() if rounding and not separate else ():
            single_graph.perturb_last_bits(parameter.data, rounding)
        leaves = single_graph.copies(self._inputs)
        tensors, exposed = _separated(leaves), Tensors()
        while True:
            if index in (0, self._last) and (batch is None or separate):
                key = self._sample.step, self._sample.micro_batch
                batch = (load_batch if separate else plain_batch)(self._model, data_order(self._model.job), *key)
            tensors = self._forward(run, index, _separated(tensors) if separate else tensors, batch)
            exposed = tensors if index == self._sample.layer else exposed
            if self._end is None and not self._continues(index, tensors, exposed, to_the_loss):
                self._end = index
            if index == self._end:
                break
            index += 1
        if run.writers or not self._only_writes_matter:
            self._backward(run, tensors, leaves, rounding)
        return run

    def _continues(self, index: int, outputs: Tensors, exposed: Tensors, to_the_loss: bool) -> bool:
        """Extends the chain if the next layer could still tell copies from the first layer's `exposed` outputs."""
        retained = [storage_addresses(t) for i, t in enumerate(exposed) if t is not None and i in self._retained]
        wanted = to_the_loss or any(
            _has_attributes(t) or storage_addresses(t) in retained or (_count(t, outputs) > 1 and _count(t, exposed))
            for t in outputs
            if t is not None
        )
        if index == self._last or not wanted:
            return False
        self._cut_short = not self._extend(index + 1)
        return not self._cut_short

    def _forward(self, run: _Run, index: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        model, key = self._model, (self._sample.step, self._sample.micro_batch)
        arguments = batch.inputs if index == 0 and batch else inputs
        run.same_layout[index], hooks = single_graph.laid_out_like_copies(arguments), hooks_registered()
        run.related_batch |= bool(index == 0 and batch and _among_inputs(batch.relations))
        before = _write_marker(inputs)
        outputs, count = single_graph.forward_in_graph(model, index, arguments, batch, *key)
        if count is not None:
            outputs = checked_outputs((*outputs, torch.tensor(count)), model.name(index))
        if index != self._sample.layer:
            run.writers += [index] * (_write_marker(inputs) != before)
            run.hooking += [index] * (hooks_registered() != hooks)
        run.digests[index] = outputs_digest(outputs, {})
        run.sketches |= {(index, f"output {i}"): sketch(t) for i, t in enumerate(outputs)}
        return outputs

    def _backward(self, run: _Run, outputs: Tensors, leaves: Tensors, rounding: int) -> None:
        """Records no gradients if autograd raises, as it does if a later layer overwrote a saved tensor."""
        run.precision = single_graph.coarsest_precision(outputs)
        # If the chain was cut short, the layers that were left out might send no gradient to a related output.
        if self._cut_short or not any(t is not None and t.requires_grad for t in outputs):
            return
        scale = single_graph.perturbed_loss_scale(rounding, run.precision) if rounding else 1.0
        inputs = {(self._sample.layer, f"input {i}"): t for i, t in enumerate(leaves) if t is not None}
        parameters, is_loss, sample = self._parameters(), self._end == self._last, self._sample
        try:
            single_graph.backward_in_graph(self._model, outputs, is_loss, scale, sample.step, sample.micro_batch)
            for (index, name), t in (parameters | inputs).items():
                run.sketches[index, f"the gradient of {name}"] = sketch(t.grad, 1 / scale)
        except JobFailed:
            pass
        finally:
            for parameter in parameters.values():
                parameter.grad = None

    def _parameters(self) -> dict[tuple[int, str], Tensor]:
        """The chain's trained parameters, from the last layer on, since a wrong gradient spoils all earlier ones."""
        assert self._end is not None
        layers = {index: self._model.layers[index] for index in range(self._end, self._sample.layer - 1, -1)}
        return {(i, name): p for i, layer in layers.items() for name, p in layer.named_parameters() if p.requires_grad}

    def _explanation(self, layer: int, plain: _Run) -> str:
        """The error message for results that first differ in `layer`."""
        model, sample = self._model, self._sample
        if layer == sample.layer and not plain.related_batch:  # That layer only shows what a later layer did.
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
    """The distances that look too large for rounding. Gradients, which may be zero in theory, scale by the largest."""
    largest = max((s.norm for (_, what), s in plain.sketches.items() if "gradient" in what), default=0.0)
    others = separate.sketches
    sizes = {key: distance(s, others[key]) for key, s in plain.sketches.items() if key in others}
    norms = {key: largest if "gradient" in key[1] else plain.sketches[key].norm for key in sizes}
    return {key: size for key, size in sizes.items() if size > ROUNDING_ULPS * plain.precision * norms[key]}


def _separated(tensors: Tensors) -> Tensors:
    """Plain copies, as another stage would receive them, but still in the same autograd graph."""
    return tuple(None if t is None else t.as_subclass(Tensor).clone() for t in tensors)


def _write_marker(tensors: Tensors) -> tuple[str, list[int]]:
    """Changes with any write. Writing to `.data` keeps the version, and a recorded write may keep the values."""
    return outputs_digest(tensors, {}), [version_of(t) for t in tensors if t is not None and not t.is_inference()]


def _among_inputs(relations: Relations) -> bool:
    return any(second != OUTSIDE for *_, second in relations)


def _has_attributes(tensor: Tensor) -> bool:
    return type(tensor) not in (Tensor, nn.Parameter) or has_user_attributes(tensor)


def _count(tensor: Tensor, among: Tensors) -> int:
    return sum(tensor is other for other in among)

"""The arithmetic of one step, for the layers that a process holds. The reference and the workers both use it.

In order: `forward` and `backward` for each micro-batch, an exchange of the buckets, `tally`, and `apply`.

Each layer has its own autograd graph and gets fresh copies of its inputs, so it cannot tell whether a cut lies
next to it. In a model that is trained, what `forward` takes and returns includes the tensors' relations: relations.py.
"""

import math
import statistics
import time
from collections.abc import Container, Sequence
from typing import Any

import torch
from torch import Tensor

from unbroken.exact import grid
from unbroken.exact.batches import Batch, data_order, load_batch
from unbroken.exact.model import Model, describe_part
from unbroken.exact.outputs import checked_loss, checked_outputs, suspect_sum
from unbroken.exact.related_inputs import Watch, guard_of
from unbroken.exact.relations import UNRELATED, RelatedInputs, split_relations
from unbroken.exact.samples import Recording, Sampler
from unbroken.exact.split import (
    Division,
    Gradients,
    SecondHalf,
    backward,
    can_split,
    divide,
    first_half,
    hooks_registered,
    is_as_good_as_a_copy,
    second_half,
)
from unbroken.exact.summation import Bucket, Slot, add_gradients
from unbroken.exact.tensors import Tensors, dense
from unbroken.exact.verdict import Losses, Tally, Trouble, Verdict, data_hash

_RANGE_EVERY = 128
"""The range of the gradients is checked at steps 1, 2, 4 and so on, and once in so many steps."""


class _Layer:
    """One layer's share of a step. A pass begins with cold caches, so all that it needs is prepared in one place."""

    __slots__ = (
        "backward",
        "backward_seconds",
        "forward",
        "forward_seconds",
        "graphs",
        "guard",
        "index",
        "module",
        "name",
        "postponed",
        "slots",
        "splittable",
        "weights",
    )

    def __init__(self, model: Model, index: int, step: int, slots: dict[int, Slot]) -> None:
        self.index, self.name, self.module = index, model.name(index), model.layers[index]
        self.guard = guard_of(model, index)
        self.weights: dict[int, Tensor] = {id(p): p for p in self.module.parameters() if id(p) in slots}
        self.slots = {key: slots[key] for key in self.weights}
        """The parameters that are trained, and their sums. Both by the parameter's `id`."""
        self.forward = model.calls.for_micro_batches(f"the forward pass of {self.name}", step, "forward", index)
        self.backward = model.calls.for_micro_batches(f"the backward pass of {self.name}", step, "backward", index)
        self.graphs: dict[int, tuple[Tensors, Tensors]] = {}
        """By micro-batch: the leaves that stand for the inputs, and the outputs."""
        self.splittable = can_split(self.weights.values())
        """False from the first forward pass on that registers a hook, which may outlive that pass."""
        self.postponed: dict[int, SecondHalf] = {}
        self.forward_seconds: list[float] = []
        self.backward_seconds: list[float] = []
        """Split passes are left out."""

    def divide(self, micro_batch: int) -> Division | None:
        return divide(self.graphs[micro_batch][1], self.weights) if self.splittable else None


class Step:
    def __init__(
        self, model: Model, buckets: Sequence[Bucket], number: int, regrid: bool = False, sampler: Sampler | None = None
    ) -> None:
        """`regrid` is for a second try, after gradients did not fit their grids: the first try's peaks choose anew."""
        self.number = number
        self.buckets = buckets
        self.sampler = sampler
        self._model = model
        self._order = data_order(model.job)
        self._last = len(model.job.layers) - 1
        self._slots = {id(slot.trainable.parameter): slot for bucket in buckets for slot in bucket.slots}
        self._layers = {index: _Layer(model, index, number, self._slots) for index in model.layers}
        self._loss = model.calls.for_micro_batches("the loss", number, "loss")
        self.summing = 0.0
        """Seconds spent on adding gradients to their sums."""
        self.losses: Losses = {}
        self.examples: dict[int, tuple[int, ...]] = {}
        self.batch_relations = UNRELATED
        """Those of the first layer's latest inputs."""
        self._batch_hashes: dict[int, int] = {}
        self._output_sums: dict[tuple[int, int], Tensor] = {}
        """By layer and micro-batch. They serve only to name the first layer whose output was not finite."""
        for bucket in buckets:
            bucket.clear(regrid, sample=number.bit_count() == 1 or number % _RANGE_EVERY == 0)
        for slot in self._slots.values():
            slot.trainable.parameter.grad = None  # A backward pass that raised may have left one.

    def forward(self, layers: range, micro_batch: int, inputs: Tensors = ()) -> Tensors:
        """The first layer loads its own inputs. The last ends in the loss, and passes nothing on."""
        batch = None
        for index in layers:
            layer, start = self._layers[index], time.perf_counter()
            if batch is None and index in (0, self._last):
                batch = load_batch(self._model, self._order, self.number, micro_batch)
            inputs = self._forward(layer, micro_batch, inputs, batch)
            layer.forward_seconds.append(time.perf_counter() - start)
        return () if layers[-1] == self._last else inputs

    def backward(self, layers: range, micro_batch: int, gradients: Tensors = (), split: Container[int] = ()) -> Tensors:
        """Adds the parameters' gradients to their sums, and returns the gradients of the inputs.

        The layers in `split` leave some of their work for `second_half`.
        """
        # All at once, since the code that examines the graphs would be evicted from the caches by each layer.
        divisions = [self._layers[index].divide(micro_batch) if index in split else None for index in layers]
        for index in reversed(layers):
            layer, start = self._layers[index], time.perf_counter()
            gradients = self._backward(layer, micro_batch, gradients, divisions.pop(), index != layers[-1])
            if index not in split:
                layer.backward_seconds.append(time.perf_counter() - start)
        return gradients

    def second_half(self, layers: range, micro_batch: int) -> None:
        """Computes the weights' gradients that a split backward pass put off."""
        for index in layers:
            layer = self._layers[index]
            if work := layer.postponed.pop(micro_batch, None):
                returned = layer.backward.run(micro_batch, second_half, (work,), seeded=False)
                self._add_gradients(layer, micro_batch, returned)

    def forget(self, layers: range, micro_batch: int) -> None:
        """Undoes a forward pass that did not reach the loss."""
        for index in layers:
            del self._layers[index].graphs[micro_batch]
            if self.sampler:
                self.sampler.forget(index, micro_batch)
        if layers[0] == 0:
            del self.examples[micro_batch], self._batch_hashes[micro_batch]

    def inputs_read(self, index: int, micro_batch: int) -> set[int]:
        """Between a layer's two passes: the positions of the inputs from which autograd computed an output."""
        leaves, outputs = self._layers[index].graphs[micro_batch]
        return RelatedInputs(leaves, UNRELATED).read_for(outputs)

    def layer_seconds(self) -> dict[int, float]:
        """What a micro-batch has typically taken in each layer."""
        timed = {index: layer for index, layer in self._layers.items() if layer.backward_seconds}
        return {
            i: statistics.median(x.forward_seconds) + statistics.median(x.backward_seconds) for i, x in timed.items()
        }

    def slots_of(self, part: str) -> list[Slot]:
        return [self._slots[id(trainable.parameter)] for trainable in self._model.parts[part].trainables]

    def tally(self) -> Tally:
        """What this process knows of the step, for `judge`. Call it once the buckets have been exchanged."""
        slots = self._slots.values()
        finite = all(slot.peak != grid.NOT_FINITE for slot in slots)
        finite &= all(math.isfinite(loss) for loss, _ in self.losses.values())
        fits = all(grid.fits(slot.grid, slot.peak) for slot in slots)
        norms = {part: math.hypot(*(slot.norm for slot in self.slots_of(part))) for part in self._model.parts}
        data = data_hash(self._batch_hashes.values())
        return Tally(self.losses, self.examples, norms, fits, finite, self._trouble(finite), data, self.beyond_range())

    def beyond_range(self) -> str:
        """A warning if the sums have lost many elements of a gradient. Call it once they have been exchanged."""
        for slot in self._slots.values():
            if share := slot.lost_share():
                return (
                    f"At step {self.number}, {share:.0%} of the elements of the gradient of {slot.trainable.name} were "
                    "lost in its integer sum, being some 1e13 times smaller than the largest. The run stays exact, but "
                    "a plain loop would train them if the optimizer scales them up, as Adam does with a tiny eps. If "
                    "they matter, make them a parameter of their own."
                )
        return ""

    def apply(self, verdict: Verdict, only: Container[str] | None = None) -> None:
        """Turns the sums into gradients, and steps the optimizer of every part, or of `only` those named."""
        model, where = self._model, f"at step {self.number}"
        rate = None
        if model.job.learning_rate is not None:
            with model.calls("learning_rate", where, "rate", self.number):
                rate = float(model.job.learning_rate(self.number - 1))
        for name, part in model.parts.items():
            if only is not None and name not in only:
                continue
            for trainable in part.trainables:
                slot = self._slots[id(trainable.parameter)]
                trainable.parameter.grad = slot.gradient(verdict.factor)
                trainable.grid = grid.next_grid(trainable.grid, slot.peak)
            if part.optimizer is not None:
                with model.calls(f"the update of {describe_part(name)}", where, "update", self.number, name):
                    for group in part.optimizer.param_groups if rate is not None else ():
                        group["lr"] = rate
                    part.optimizer.step()
                model.step_scheduler(part, self.number)
            for trainable in part.trainables:
                trainable.parameter.grad = None

    def _forward(self, layer: _Layer, micro_batch: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        index, guard, relations, watch = layer.index, layer.guard, UNRELATED, None
        if guard and len(inputs) > 1:
            inputs, relations = split_relations(inputs)
        # The leaves cut the graph, and collect the inputs' gradients. The layer gets copies, which it may overwrite.
        leaves = tuple([None if t is None else dense(t).requires_grad_(t.requires_grad) for t in inputs])
        arguments: Sequence[Any] = [None if leaf is None else leaf.clone() for leaf in leaves]
        if index == 0 and batch is not None:
            arguments, self.examples[micro_batch] = batch.inputs, batch.examples
            self._batch_hashes[micro_batch], relations = batch.hash, batch.relations
            self.batch_relations = relations
        if guard and relations:
            watch = Watch(RelatedInputs(arguments, relations), leaves)
        hooks = hooks_registered()  # The watch removes its hooks again, unless the layer registers one.
        output = layer.forward.run(micro_batch, layer.module, arguments)
        suspect = output
        if index == self._last and batch is not None:
            output, count = checked_loss(self._loss.run(micro_batch, self._model.job.loss, (output, batch.target)))
            self.losses[micro_batch] = (loss := output.item(), count)
            if math.isfinite(loss):  # Logits are often the model's largest tensor, so they are read only if need be.
                suspect = None
        if (total := suspect_sum(suspect)) is not None:
            self._output_sums[index, micro_batch] = total
        outputs = checked_outputs(output, layer.name)
        layer.graphs[micro_batch] = leaves, outputs
        if guard and watch:
            guard.check(watch, outputs, layer.forward.where(micro_batch))
        layer.splittable &= hooks == hooks_registered()
        if self.sampler and (recording := self.sampler.begin(index, micro_batch)):
            recording.forward(leaves, outputs, is_loss=index == self._last)
        return guard.with_relations(outputs, watch) if guard and index != self._last else outputs

    def _backward(
        self, layer: _Layer, micro_batch: int, gradients: Tensors, division: Division | None, ours: bool
    ) -> Tensors:
        """`ours` says that the gradients come straight from the next layer, so that no caller has them."""
        leaves, outputs = layer.graphs.pop(micro_batch)
        if layer.index == self._last:
            gradients, ours = tuple([torch.ones_like(loss) for loss in outputs if loss is not None]), True
        recording = self._recording(layer.index, micro_batch)
        roots, seeds = [], []
        for output, gradient in zip(outputs, gradients, strict=True):
            if output is not None and gradient is not None and output.requires_grad:
                roots.append(output)
                # A hook may change a gradient in place, and a repair or a recording may need the original.
                seeds.append(
                    gradient if ours and not recording and is_as_good_as_a_copy(gradient) else gradient.clone()
                )
        returned = None
        if roots and division:
            halves = layer.backward.run(micro_batch, first_half, (roots, seeds, leaves, division))
            returned, layer.postponed[micro_batch] = halves
        elif roots:
            layer.backward.run(micro_batch, backward, (roots, seeds))
        self._add_gradients(layer, micro_batch, returned)
        if returned is None:
            results = tuple([None if leaf is None else leaf.grad for leaf in leaves])
        else:
            results = tuple([None if leaf is None else returned.get(id(leaf)) for leaf in leaves])
        if recording:
            recording.backward(() if layer.index == self._last else gradients, results)
        return results

    def _recording(self, index: int, micro_batch: int) -> Recording | None:
        return self.sampler.recordings.get((index, micro_batch)) if self.sampler else None

    def _add_gradients(self, layer: _Layer, micro_batch: int, returned: Gradients | None) -> None:
        """A whole backward pass leaves the gradients in `.grad`. Each half of a split one has `returned` some."""
        if recording := self._recording(layer.index, micro_batch):
            recording.parameter_gradients(layer.module, returned or {})
        start, slots = time.perf_counter(), layer.slots
        if returned is None:
            gradients = []
            for key, parameter in layer.weights.items():
                if (gradient := parameter.grad) is not None:
                    parameter.grad = None
                    gradients.append((slots[key], gradient))
        else:
            gradients = [(slots[key], gradient) for key, gradient in returned.items() if key in slots]
        add_gradients(gradients, layer.index, micro_batch)
        self.summing += time.perf_counter() - start

    def _trouble(self, finite: bool) -> Trouble | None:
        """The first number that was not finite, in the order of computation: outputs, the loss, then gradients."""
        found: list[tuple[int, str, int]] = []
        if self._output_sums and not torch.stack(list(self._output_sums.values())).isfinite().all():
            for (index, micro_batch), total in self._output_sums.items():
                if not total.isfinite():
                    found.append((index, f"the output of {self._layers[index].name}", micro_batch))
        turning = self._last + 1  # The rank of the loss. Ranks go on rising as the gradients go back down the layers.
        found += [(turning, "the loss", m) for m, (loss, _) in self.losses.items() if not math.isfinite(loss)]
        for slot in () if finite else self._slots.values():
            for index, micro_batch in slot.not_finite_at():
                what = f"the gradient of {slot.trainable.name} in {self._layers[index].name}"
                found.append((2 * turning - index, what, micro_batch))
        if not found:
            return None
        rank, what, micro_batch = min(found)
        examples = [self._order.example(p) for p in self._order.positions(self.number, micro_batch)]
        return Trouble(rank, f"{what}, on examples {examples}")

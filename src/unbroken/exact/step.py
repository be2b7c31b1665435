"""The arithmetic of one step, for the layers that a process holds. The reference and the workers both use it.

In order: `forward` and `backward` for each micro-batch, an exchange of the buckets, `tally`, and `apply`.

Each layer has its own autograd graph and gets fresh copies of its inputs, so it cannot tell whether a cut lies
next to it.
"""

import math
import statistics
import time
from collections import defaultdict
from collections.abc import Container, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

import torch
from torch import Tensor

from unbroken.exact import grid
from unbroken.exact.batches import Batch, data_order, load_batch
from unbroken.exact.model import Model, describe_part
from unbroken.exact.outputs import checked_loss, checked_outputs
from unbroken.exact.related_inputs import UNRELATED, Guard, without_relations
from unbroken.exact.samples import Recording, Sampler
from unbroken.exact.split import Postponed, backward, first_half
from unbroken.exact.summation import Bucket, Slot
from unbroken.exact.tensors import Tensors, dense
from unbroken.exact.verdict import Losses, Tally, Trouble, Verdict, data_hash

_RANGE_EVERY = 128
"""The range of the gradients is checked at steps 1, 2, 4 and so on, and once in so many steps."""


@dataclass(frozen=True)
class _Graph:
    """What a layer's forward pass leaves for its backward pass."""

    inputs: Tensors
    outputs: Tensors


class Step:
    def __init__(
        self, model: Model, buckets: Sequence[Bucket], number: int, regrid: bool = False, sampler: Sampler | None = None
    ) -> None:
        """`regrid` is for a second try, after gradients did not fit their grids: the first try's peaks choose anew."""
        self.number = number
        self.buckets = buckets
        self.sampler = sampler
        self._model = model
        self._guard = None if model.allowed_uses is None else Guard(model.allowed_uses)
        self._order = data_order(model.job)
        self._last = len(model.job.layers) - 1
        self._slots = {slot.trainable.parameter: slot for bucket in buckets for slot in bucket.slots}
        self._parameters = {
            index: [(p, slot) for p in module.parameters() if (slot := self._slots.get(p))]
            for index, module in model.layers.items()
        }
        """Those of each layer that are trained, with their sums."""
        self._names = {index: model.name(index) for index in model.layers}
        self._graphs: dict[tuple[int, int], _Graph] = {}
        self._postponed: dict[tuple[int, int], list[Postponed]] = {}
        """Both by layer and micro-batch."""
        self.summing = 0.0
        """Seconds spent on adding gradients to their sums."""
        self._times: dict[tuple[int, bool], list[float]] = defaultdict(list)
        """Seconds of each pass, by layer and by whether it was backward. Split passes are left out."""
        self.losses: Losses = {}
        self.examples: dict[int, tuple[int, ...]] = {}
        self._batch_hashes: dict[int, int] = {}
        self._output_sums: dict[tuple[int, int], Tensor] = {}
        """By layer and micro-batch. They serve only to name the first layer whose output was not finite."""
        for bucket in buckets:
            bucket.clear(regrid, sample=number.bit_count() == 1 or number % _RANGE_EVERY == 0)
        for parameter in self._slots:
            parameter.grad = None  # A backward pass that raised may have left one.

    def forward(self, layers: range, micro_batch: int, inputs: Tensors = ()) -> Tensors:
        """The first layer loads its own inputs. The last ends in the loss, and passes nothing on."""
        batch = None
        for index in layers:
            start = time.perf_counter()
            if batch is None and index in (0, self._last):
                batch = load_batch(self._model, self._order, self.number, micro_batch)
            inputs = self._forward(index, micro_batch, inputs, batch)
            self._times[index, False].append(time.perf_counter() - start)
        return () if layers[-1] == self._last else inputs

    def backward(self, layers: range, micro_batch: int, gradients: Tensors = (), split: Container[int] = ()) -> Tensors:
        """Adds the parameters' gradients to their sums, and returns the gradients of the inputs.

        The layers in `split` leave some of their work for `second_half`.
        """
        for index in reversed(layers):
            start = time.perf_counter()
            gradients = self._backward(index, micro_batch, gradients, index in split)
            if index not in split:
                self._times[index, True].append(time.perf_counter() - start)
        return gradients

    def second_half(self, layers: range, micro_batch: int) -> None:
        """Computes the weights' gradients that a split backward pass put off."""
        for index in layers:
            if postponed := self._postponed.pop((index, micro_batch), None):
                with self._backward_call(index, micro_batch):
                    for one in postponed:
                        one.run()
                self._add_gradients(index, micro_batch)

    def forget(self, layers: range, micro_batch: int) -> None:
        """Undoes a forward pass that did not reach the loss."""
        for index in layers:
            del self._graphs[index, micro_batch]
            if self.sampler:
                self.sampler.forget(index, micro_batch)
        if layers[0] == 0:
            del self.examples[micro_batch], self._batch_hashes[micro_batch]

    def layer_seconds(self) -> dict[int, float]:
        """What a micro-batch has typically taken in each layer."""
        times = {key: statistics.median(own) for key, own in self._times.items()}
        return {index: times[index, False] + seconds for (index, backward), seconds in times.items() if backward}

    def slots_of(self, part: str) -> list[Slot]:
        return [self._slots[trainable.parameter] for trainable in self._model.parts[part].trainables]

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
                slot = self._slots[trainable.parameter]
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

    def _forward(self, index: int, micro_batch: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        model, where, key = self._model, self._where(micro_batch), (self.number, micro_batch)
        guard, relations = self._guard, UNRELATED
        if guard and len(inputs) > 1:
            inputs, relations = without_relations(inputs)
        # The leaves cut the graph, and collect the inputs' gradients. The layer gets copies, which it may overwrite.
        leaves = tuple(None if t is None else dense(t).requires_grad_(t.requires_grad) for t in inputs)
        arguments = tuple(None if leaf is None else leaf.clone() for leaf in leaves)
        if index == 0 and batch is not None:
            arguments, self.examples[micro_batch] = batch.inputs, batch.examples
            self._batch_hashes[micro_batch], relations = batch.hash, batch.relations
        watch = None
        if relations and guard:
            watch = guard.watch(index, self._names[index], where, relations, arguments, leaves)
        with model.calls(f"the forward pass of {self._names[index]}", where, "forward", index, *key):
            output = model.layers[index](*arguments)
        first = output[0] if isinstance(output, tuple) and output else output
        if isinstance(first, Tensor) and first.is_floating_point():
            self._output_sums[index, micro_batch] = first.detach().sum(dtype=torch.float32)
        if index == self._last and batch is not None:
            with model.calls("the loss", where, "loss", *key):
                result = model.job.loss(output, batch.target)
            loss, count = checked_loss(result)
            self.losses[micro_batch] = (loss.item(), count)
            output = loss
        if watch:
            watch.finish()
        outputs = checked_outputs(output, self._names[index])
        self._graphs[index, micro_batch] = _Graph(leaves, outputs)
        if self.sampler and (recording := self.sampler.begin(index, micro_batch)):
            recording.forward(leaves, outputs, is_loss=index == self._last)
        return guard.with_relations(outputs, model.layers[index], watch) if guard else outputs

    def _backward(self, index: int, micro_batch: int, gradients: Tensors, split: bool) -> Tensors:
        graph = self._graphs.pop((index, micro_batch))
        if index == self._last:
            gradients = tuple(torch.ones_like(loss) for loss in graph.outputs if loss is not None)
        # Copies here too: a hook may change a gradient in place, and a repair may need the original again.
        roots = [
            (output, gradient.clone())
            for output, gradient in zip(graph.outputs, gradients, strict=True)
            if output is not None and output.requires_grad and gradient is not None
        ]
        if roots:
            outputs, seeds = [output for output, _ in roots], [gradient for _, gradient in roots]
            with self._backward_call(index, micro_batch):
                if split:
                    self._postponed[index, micro_batch] = first_half(outputs, seeds, self._slots)
                else:
                    backward(outputs, seeds)
        self._add_gradients(index, micro_batch)
        results = tuple(None if leaf is None else leaf.grad for leaf in graph.inputs)
        if recording := self._recording(index, micro_batch):
            recording.backward(() if index == self._last else gradients, results)
        return results

    def _recording(self, index: int, micro_batch: int) -> Recording | None:
        return self.sampler.recordings.get((index, micro_batch)) if self.sampler else None

    def _backward_call(self, index: int, micro_batch: int) -> AbstractContextManager[None]:
        name = f"the backward pass of {self._names[index]}"
        return self._model.calls(name, self._where(micro_batch), "backward", index, self.number, micro_batch)

    def _add_gradients(self, index: int, micro_batch: int) -> None:
        if recording := self._recording(index, micro_batch):
            recording.parameter_gradients(self._model.layers[index])
        start = time.perf_counter()
        for parameter, slot in self._parameters[index]:
            if (gradient := parameter.grad) is not None:
                parameter.grad = None
                slot.add(gradient, index, micro_batch)
        self.summing += time.perf_counter() - start

    def _where(self, micro_batch: int) -> str:
        return f"at step {self.number}, on micro-batch {micro_batch}"

    def _trouble(self, finite: bool) -> Trouble | None:
        """The first number that was not finite, in the order of computation: outputs, the loss, then gradients."""
        found: list[tuple[int, str, int]] = []
        if self._output_sums and not torch.stack(list(self._output_sums.values())).isfinite().all():
            for (index, micro_batch), total in self._output_sums.items():
                if not total.isfinite():
                    found.append((index, f"the output of {self._names[index]}", micro_batch))
        turning = self._last + 1  # The rank of the loss. Ranks go on rising as the gradients go back down the layers.
        found += [(turning, "the loss", m) for m, (loss, _) in self.losses.items() if not math.isfinite(loss)]
        for slot in () if finite else self._slots.values():
            for index, micro_batch in slot.not_finite_at():
                what = f"the gradient of {slot.trainable.name} in {self._names[index]}"
                found.append((2 * turning - index, what, micro_batch))
        if not found:
            return None
        rank, what, micro_batch = min(found)
        examples = [self._order.example(p) for p in self._order.positions(self.number, micro_batch)]
        return Trouble(rank, f"{what}, on examples {examples}")

"""Runs two micro-batches in two ways, so that comparison.py can tell whether a job means the same in both.

`chained` is the plain PyTorch loop: one process, one autograd graph, tied weights really shared, and gradients
accumulated in `.grad`. `isolated` runs each layer as a worker would that holds nothing else. It takes the layers
and the micro-batches in reverse order, so a layer cannot find what an earlier layer or call left in the process.

Each micro-batch is a turn. Between turns 0 and 1 both change the weights, as an update would. That shows stale
copies of a weight, and whatever a branch that starts at zero would hide.
"""

import gc
import math
import random
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, cast

import msgspec
import numpy
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from unbroken.errors import JobFailed
from unbroken.exact.batches import Batch, data_order, load_batch
from unbroken.exact.facts import InputUse
from unbroken.exact.hooks import check_hooks
from unbroken.exact.model import Model, tie_names
from unbroken.exact.optimizers import describe_optimizer, rehearse_update
from unbroken.exact.outputs import checked_loss, checked_outputs
from unbroken.exact.related_inputs import Watch
from unbroken.exact.relations import OUTSIDE, UNRELATED, RelatedInputs, output_relations, state_storages
from unbroken.exact.schedulers import check_against_one_optimizer, rate_at
from unbroken.exact.shared_memory import SharedMemory
from unbroken.exact.sketches import Sketch, sketch, total
from unbroken.exact.split import backward, nodes_below
from unbroken.exact.step import Step
from unbroken.exact.tensors import Tensors, dense, is_dense
from unbroken.exact.trial import copies, outputs_digest
from unbroken.job import Job

_UPDATE = 0.1
"""How much a weight is changed between the turns at most, relative to the mean magnitude in its tensor."""

Window = Sequence[int]
"""Layers that are in memory together. Repeats of a layer may be left out."""
Inputs = dict[tuple[int, int], Tensors]
"""By layer and turn."""


class Forward(msgspec.Struct, frozen=True):
    digest: str
    """Of the outputs, or of the loss and its count."""
    sketches: list[Sketch]
    same_layout: bool = True
    """Whether the inputs lay in memory as a worker's copies do. If not, kernels may round differently."""


class Record(msgspec.Struct):
    """What one window of layers computed."""

    forwards: dict[tuple[int, int], Forward] = {}
    """By layer and turn."""
    gradients: dict[str, Sketch] = {}
    """By parameter, summed over the turns. One that cannot be compared is left out."""
    optimizers: dict[tuple[int, str], str] = {}
    """By layer and tied weight: the optimizer that the weight has there."""
    kinds: dict[int, str] = {}
    """The class of each layer."""
    uses: dict[int, set[tuple[int, InputUse]]] = {}
    """By layer: what it did to related inputs here, where the comparison judges the result. Only `isolated` can tell
    which inputs were read, since two inputs may be one tensor in the plain loop."""
    rate: float | None = None
    """What `learning_rate(0)` gave between the turns."""
    failure: tuple[int, str] | None = None
    """The layer that raised, and the message."""


class Variant(msgspec.Struct, frozen=True):
    """A departure from the plain loop."""

    copy_inputs: bool = False
    """For a job on which the plain loop raises, as when a layer overwrites what autograd saved in the one before."""
    rounding: int = 0
    """If not 0, a seed with which the weights and the loss are moved slightly, to measure the effect of rounding."""


def chained(model: Model, windows: Sequence[Window], variant: Variant) -> Iterator[tuple[Record, Inputs]]:
    """Takes an empty model. Only the autograd graph ends with a window: the tensors and the process go on."""
    memory = SharedMemory(model.job)
    model = Model(memory.watched_job, model.calls, model.device)
    passing: list[Tensors] = [(), ()]
    for window in windows:
        model.keep(())
        memory.release()
        gc.collect()
        _build_together(model, window)
        chain = _Chain(model, window, variant)
        passing[0] = chain.run(0, passing[0])
        rate = rate_at(model, 0)
        with _updated(model, memory.aliases(model)):
            passing[1] = chain.run(1, passing[1])
        record, inputs = chain.finish(), chain.inputs
        record.rate = rate
        del chain
        if not variant.rounding:
            check_hooks(model)
            check_against_one_optimizer(model)
        yield record, inputs


@contextmanager
def _updated(model: Model, aliases: Sequence[Tensor]) -> Iterator[None]:
    """Changes the weights as `isolated` does, and also whatever else an update changes in the plain loop."""
    for part in model.parts.values():
        rehearse_update(model, part)
    with torch.no_grad():
        for name, parameter in _trained(model).items():
            change_weight(name, parameter)
    originals = [alias.data for alias in aliases]
    for alias in aliases:  # Not in place: the memory may be a file's.
        alias.data = change_weight("", alias.detach().clone())
    yield
    for alias, original in zip(aliases, originals, strict=True):
        alias.data = original


class _Chain:
    """The plain loop over one window."""

    def __init__(self, model: Model, window: Window, variant: Variant) -> None:
        self.inputs: Inputs = {}
        self._model, self._window, self._variant = model, window, variant
        self._record = Record(kinds={index: type(model.layers[index]).__name__ for index in window})
        self._record.optimizers = {key: one for index in window for key, one in _tie_optimizers(model, index).items()}
        self._scale = 1.0
        """Of the gradients. A factor that is no power of two makes each of them round differently."""
        self._relations = UNRELATED
        """Of the next layer's inputs."""

    def run(self, turn: int, passing: Tensors) -> Tensors:
        """One micro-batch, forward and backward. Returns the window's outputs, with no graph."""
        model, last = self._model, len(self._model.job.layers) - 1
        micro_batch, batch = _micro_batch(model.job, turn), None
        for parameter in _trained(model).values() if self._variant.rounding else ():
            round_otherwise(parameter.data, self._variant.rounding + turn)
        if self._window[0] == 0 or self._window[-1] == last:
            batch = load_batch(model, data_order(model.job), 1, micro_batch, keep_aliases=True)
        passing = _restarted(passing, with_graph=True)
        self._relations = output_relations(passing)
        if batch and self._window[0] == 0:
            # A later window loads the target anew, so the comparison could not judge a write that reaches it.
            self._relations = frozenset(one for one in batch.relations if one[2] != OUTSIDE or self._window[-1] == last)
        for index in self._window:
            self.inputs[index, turn] = copies(passing)
            if self._variant.copy_inputs:
                passing = tuple(None if t is None else t.clone() for t in passing)
            passing = self._forward(index, turn, passing, batch)
        outputs = _restarted(passing, with_graph=False)
        seeds = made_up_gradients(passing) if self._window[-1] < last else (torch.ones_like(cast(Tensor, passing[0])),)
        roots = [(t, seed) for t, seed in zip(passing, seeds, strict=True) if t is not None and seed is not None]
        if self._variant.rounding and turn == 0:
            precision = coarsest_precision([t for t, _ in roots])
            self._scale += random.Random(self._variant.rounding).uniform(8, 32) * precision
        roots = [(t, seed * self._scale) for t, seed in roots if t.requires_grad]
        try:
            with model.calls("the backward pass", "at step 1", "backward", 1, micro_batch):
                backward([t for t, _ in roots], [seed for _, seed in roots])
        except JobFailed as error:
            if not self._variant.copy_inputs:
                raise
            self._record.failure = self._window[-1], str(error)
        return outputs

    def finish(self) -> Record:
        if self._record.failure is None:
            for name, parameter in _trained(self._model).items():
                self._record.gradients[name] = sketch(parameter.grad, 1 / self._scale)
                parameter.grad = None
        return self._record

    def _forward(self, index: int, turn: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        """With the seeds that `Step` uses."""
        model, key = self._model, (1, _micro_batch(self._model.job, turn))
        arguments = batch.inputs if index == 0 and batch else inputs
        same_layout = lie_like_copies([t for t in tree_leaves(arguments) if isinstance(t, Tensor)])
        uses = self._record.uses.setdefault(index, set())
        watch = Watch(RelatedInputs(arguments, self._relations))
        with model.calls(f"the forward pass of {model.name(index)}", "at step 1", "forward", index, *key):
            output = model.layers[index](*arguments)
        if index == len(model.job.layers) - 1 and batch:
            with model.calls("the loss", "at step 1", "loss", *key):
                loss, count = checked_loss(model.job.loss(output, batch.target))
            self._record.forwards[index, turn] = _described((), {key[1]: (loss.item(), count)}, same_layout)
            outputs: Tensors = (loss,)
        else:
            outputs = checked_outputs(output, model.name(index))
            self._record.forwards[index, turn] = _described(outputs, {}, same_layout)
        watch.finish(lambda place, use: uses.add((place, use)))
        self._relations = output_relations(outputs, state_storages(model.layers[index]), watch.inputs)
        return outputs


def isolated(model: Model, window: Window, inputs: Inputs) -> Record:
    """Takes an empty model, and the inputs that `chained` gave each layer."""
    record, comparable = Record(), True
    gradients: dict[int, Tensors] = {}
    contributions: dict[str, list[Sketch]] = {}
    for index in reversed(window):
        try:
            _build_alone(model, index)
            record.optimizers |= _tie_optimizers(model, index)
            for turn in _turns_in_reverse(model):
                step, layers, micro_batch = Step(model, [], 1), range(index, index + 1), _micro_batch(model.job, turn)
                outputs = step.forward(layers, micro_batch, inputs.pop((index, turn)))
                record.forwards[index, turn] = _described(outputs, step.losses)
                read = step.inputs_read(index, micro_batch)
                record.uses.setdefault(index, set()).update((place, InputUse.READ) for place in read)
                above = gradients[turn] if turn in gradients else made_up_gradients(outputs)
                comparable = comparable and len(above) == len(outputs)
                comparable = comparable and _backward(model, step, index, turn, above, gradients)
                for name, parameter in _trained(model).items():
                    contributions.setdefault(name, []).append(sketch(parameter.grad) if comparable else _UNKNOWN)
                    parameter.grad = None
        except JobFailed as error:
            record.failure = index, str(error)
            return record
    record.gradients = {name: total(sketches) for name, sketches in contributions.items()}
    return record


_UNKNOWN = Sketch([math.nan], math.nan, 0.0)
"""A gradient that cannot be compared: no distance from it exceeds any limit."""


def _backward(model: Model, step: Step, index: int, turn: int, above: Tensors, gradients: dict[int, Tensors]) -> bool:
    """Whether the gradients can be compared. One graph has no seed for each layer, so random ones cannot."""
    micro_batch = _micro_batch(model.job, turn)
    with model.calls("", "", "backward", index, 1, micro_batch):
        untouched = _draws()
    try:
        with model.calls("", "", "backward", index, 1, micro_batch):
            gradients[turn] = step.backward(range(index, index + 1), micro_batch, above)
    except JobFailed:  # Made-up gradients may ask for a derivative that does not exist. A real error recurs in step 1.
        return False
    return _draws() == untouched


def _draws() -> tuple[float, ...]:
    return torch.rand(()).item(), random.random(), numpy.random.random()


def _turns_in_reverse(model: Model) -> Iterator[int]:
    """Gives the model the weights of each turn before it yields the turn."""
    trained = _trained(model)
    initial = {name: parameter.detach().clone() for name, parameter in trained.items()}
    with torch.no_grad():
        for name, parameter in trained.items():
            change_weight(name, parameter)
    yield 1
    with torch.no_grad():
        for name, parameter in trained.items():
            parameter.copy_(initial.pop(name))
    yield 0


def _build_together(model: Model, window: Window) -> None:
    """A tied weight is the parameter that its first use built, with whatever hooks and attributes that has."""
    for index in window:
        for first in _first_uses(model.job, index):
            if first not in model.layers:
                model.build(first, at_start=True)
        if index not in model.layers:
            model.build(index, at_start=True)
    model.keep([str(index) for index in window])


def _build_alone(model: Model, index: int) -> None:
    """A tied weight is the parameter that this layer's builder made. Only its value comes from its first use."""
    values: dict[str, nn.Parameter] = {}
    for first in _first_uses(model.job, index):
        model.keep(())
        model.build(first, at_start=True)
        values |= {name: part.parameters[name] for name, part in model.parts.items() if name.startswith(f"{first}.")}
    model.keep(())
    gc.collect()
    model.build(index, at_start=True)
    for name in values.keys() & model.parts.keys():
        model.parts[name].parameters[name].data = values[name].data


def _first_uses(job: Job, index: int) -> list[int]:
    """The other layers that give this one's tied weights their values."""
    return sorted({group[0][0] for group in job.tied if any(layer == index for layer, _ in group)} - {index})


def _tie_optimizers(model: Model, index: int) -> dict[tuple[int, str], str]:
    ties = {tie for (layer, _), tie in tie_names(model.job).items() if layer == index}
    return {(index, tie): describe_optimizer([model.parts[tie]]) for tie in ties}


def _trained(model: Model) -> dict[str, nn.Parameter]:
    return {one.name: one.parameter for part in model.parts.values() for one in part.trainables}


def _micro_batch(job: Job, turn: int) -> int:
    return min(turn, data_order(job).micro_batches - 1)


def change_weight(name: str, weight: Tensor) -> Tensor:
    """Adds a positive matrix of rank one, which is quicker to draw than a number for each element."""
    if weight.numel() and (weight.is_floating_point() or weight.is_complex()):
        generator, shape = torch.Generator().manual_seed(len(name)), weight.shape
        rows = torch.rand((*shape[:-1], 1)[: weight.ndim], generator=generator, device="cpu")
        columns = torch.rand(shape[-1:], generator=generator, device="cpu")
        size = _UPDATE * (sketch(weight).norm / math.sqrt(weight.numel()) or _UPDATE)
        weight.addcmul_((rows + 1).to(weight), (columns + 1).to(weight), value=size / 4 if math.isfinite(size) else 0)
    return weight


def round_otherwise(weight: Tensor, seed: int) -> None:
    signs = torch.randint(-1, 2, weight.shape, generator=torch.Generator().manual_seed(seed), dtype=torch.int8)
    weight.addcmul_(weight.clone(), signs.to(weight), value=torch.finfo(weight.dtype).eps)


def coarsest_precision(outputs: Sequence[Tensor]) -> float:
    """The relative precision of the narrowest type in their graph, which may be one of autocast's."""
    types = {one.dtype for node in nodes_below(outputs) for one in getattr(node, "_input_metadata", ())}
    return max(torch.finfo(dtype).eps for dtype in {torch.float32, *types} if dtype.is_floating_point)


def made_up_gradients(outputs: Tensors) -> Tensors:
    """Made-up gradients, for a window that does not end in the loss."""
    generator = torch.Generator().manual_seed(0)
    return tuple(
        (torch.rand(t.shape, generator=generator) - 0.5).to(t) if t is not None and t.requires_grad else None
        for t in outputs
    )


def _described(outputs: Tensors, losses: dict[int, tuple[float, float]], same_layout: bool = True) -> Forward:
    numbers = [torch.tensor(number) for pair in losses.values() for number in pair]
    return Forward(outputs_digest(outputs, losses), [sketch(t) for t in (*outputs, *numbers)], same_layout)


def lie_like_copies(tensors: Sequence[Tensor]) -> bool:
    if any(type(t) not in (Tensor, nn.Parameter) or t.layout != torch.strided or t.is_nested for t in tensors):
        return False
    present = [t for t in tensors if t.numel()]
    apart = len({t.untyped_storage().data_ptr() for t in present}) == len(present)
    return apart and all(
        is_dense(t.shape, t.stride()) and t.data_ptr() % 64 == 0 and not (t.is_conj() or t.is_neg()) for t in present
    )


class _Root(torch.autograd.Function):
    """Starts a graph at a tensor without copying it. Unlike a leaf, the result may be changed in place."""

    @staticmethod
    def forward(context: Any, anchor: Tensor, held: list[Tensor]) -> Tensor:
        return held[0].detach()

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[None, None]:
        return None, None


def _restarted(tensors: Tensors, with_graph: bool) -> Tensors:
    """The same memory without its graph. A tensor that occurs twice still does."""

    def restart(t: Tensor) -> Tensor:
        if with_graph and t.requires_grad:
            root: Tensor = _Root.apply(torch.zeros((), requires_grad=True), [t])  # type: ignore[no-untyped-call]
            return root
        # A layer may pass on a weight, which is about to change.
        own = isinstance(t if t._base is None else t._base, nn.Parameter)
        return (dense(t).clone() if own else t.detach()).requires_grad_(t.requires_grad)

    restarted = {id(t): restart(t) for t in tensors if t is not None}
    return tuple(None if t is None else restarted[id(t)] for t in tensors)

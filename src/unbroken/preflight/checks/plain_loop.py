"""Runs two micro-batches in two ways, so that comparison.py can tell whether a job means the same in both.

`run_plain_loop` is the plain PyTorch loop: one process, one autograd graph, tied weights really shared, and gradients
accumulated in `.grad`. `run_isolated` runs each layer as a worker would that holds nothing else. It takes the layers
and the micro-batches in reverse order, so a layer cannot find what an earlier layer or call left in the process.

The plain loop builds its layers, loads its batches and runs its passes with none of the workers' code. It takes from
them only what defines the job: the seeds, the order of the examples, and the checks of what a layer may return.

Each micro-batch is one iteration. Between iterations 0 and 1 both functions change the weights, as an update would.
That reveals stale copies of a weight, and whatever a branch that is initialized to zero would hide.
"""

import gc
import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, cast
from weakref import WeakValueDictionary

import msgspec
import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed
from unbroken.numerics.batches import Batch, data_order
from unbroken.numerics.input_use import InputUse
from unbroken.numerics.model import Model
from unbroken.numerics.related_inputs import Watch
from unbroken.numerics.relations import OUTSIDE, UNRELATED, RelatedInputs, edges_below, output_relations, state_storages
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import Losses
from unbroken.numerics.tensors import Tensors, dense
from unbroken.preflight.checks import single_graph
from unbroken.preflight.checks.backward import next_draws
from unbroken.preflight.checks.hooks import check_hooks
from unbroken.preflight.checks.lr_schedules import rate_at
from unbroken.preflight.checks.optimizer_settings import describe_optimizer
from unbroken.preflight.checks.plain_batch import plain_batch
from unbroken.preflight.checks.plain_model import PlainModel
from unbroken.preflight.checks.shared_storage import StorageWatcher
from unbroken.preflight.checks.single_graph import fake_update, first_uses, random_gradients, ties_of
from unbroken.preflight.checks.sketches import Sketch, outputs_digest, sketch, total
from unbroken.torch_private import base_of

LayerGroup = Sequence[int]
"""Layers that fit into memory together, in order. Repeats of a layer may be left out."""
Inputs = dict[tuple[int, int], Tensors]
"""By layer and iteration."""

_NOT_COMPARABLE = Sketch([math.nan], math.nan, 0.0)
"""Stands for a gradient that cannot be compared: no distance from it exceeds any limit."""


class ForwardResult(msgspec.Struct, frozen=True):
    """A hash and sketches of one layer's outputs, or of the loss and its count."""

    digest: str
    sketches: list[Sketch]
    same_layout: bool = True
    """Whether the inputs lay in memory as a worker's copies do. If not, kernels may round differently."""


class GroupResult(msgspec.Struct):
    """What one group of layers computed, in the plain loop or in isolation."""

    forwards: dict[tuple[int, int], ForwardResult] = {}
    """By layer and iteration."""
    gradients: dict[str, Sketch] = {}
    """By parameter, summed over the iterations. Empty if the backward pass failed."""
    optimizers: dict[tuple[int, str], str] = {}
    """By layer and tied weight: the optimizer that the weight has in that layer."""
    kinds: dict[int, str] = {}
    """The class of each layer."""
    uses: dict[int, set[tuple[int, InputUse]]] = {}
    """What each layer did to its related inputs. If the comparison passes, training allows these uses. Only
    `run_isolated` can tell which inputs were read, since two inputs may be one tensor in the plain loop."""
    bypassing: list[str] = []
    """The parameters of earlier groups that would get a gradient which does not pass through the layers' outputs."""
    failure: tuple[int, str] | None = None
    """The layer that raised, and the message."""


class Variant(msgspec.Struct, frozen=True):
    """A deliberate departure from the plain loop."""

    copy_inputs: bool = False
    """For a job on which the plain loop raises, as when a layer overwrites what autograd saved in the layer before."""
    rounding: int = 0
    """If not 0, a seed with which the weights and the loss are perturbed, to measure the effect of rounding."""


def run_plain_loop(model: Model, groups: Sequence[LayerGroup], variant: Variant) -> Iterator[Inputs | GroupResult]:
    """Takes an empty model. Only the autograd graph ends with a group: the tensors and the process carry on.

    For each group it yields the layers' inputs as soon as it has them all, and then its result.
    """
    watcher = StorageWatcher(model.job)
    model = PlainModel(watcher.watched_job, model.calls, model.device)
    activations: list[Tensors] = [(), ()]
    earlier = WeakValueDictionary[str, nn.Parameter]()
    for group in groups:
        earlier.update(_trained(model))
        model.keep(())
        watcher.release()
        gc.collect()
        model.build_together(group)
        loop = _PlainLoop(model, group, variant, earlier)
        activations[0] = loop.forward(0, activations[0])
        loop.backward(0)
        _check_nothing_is_left_for_updates(model)
        with _updated(model, watcher.aliases(model)):
            activations[1] = loop.forward(1, activations[1])
            yield loop.inputs
            loop.backward(1)
        result = loop.finish()
        del loop
        if not variant.rounding:
            check_hooks(model)
        yield result


def _check_nothing_is_left_for_updates(model: Model) -> None:
    """In a run, the layer or the loss that changes a global may be on another worker than the update that reads it."""
    rate_at(model, 0)
    for update in (state.update for state in model.layer_states.values() if state.update):
        with update.naming("after a micro-batch, "):
            update.check_frozen()


@contextmanager
def _updated(model: Model, aliases: Sequence[Tensor]) -> Iterator[None]:
    """Changes the weights as `run_isolated` does, and also whatever else an update changes in the plain loop."""
    for name, parameter in _trained(model).items():
        fake_update(name, parameter)
    originals = [alias.data for alias in aliases]
    for alias in aliases:  # Not in place: the memory may be mapped from a file.
        alias.data = fake_update("", alias.detach().clone())
    yield
    for alias, original in zip(aliases, originals, strict=True):
        alias.data = original


class _PlainLoop:
    """The plain loop over one group of layers."""

    def __init__(self, model: Model, group: LayerGroup, variant: Variant, earlier: Mapping[str, nn.Parameter]) -> None:
        """`earlier` has those parameters of earlier groups that something still refers to."""
        self.inputs: Inputs = {}
        self.result = GroupResult(kinds={index: type(model.layers[index]).__name__ for index in group})
        for index in group:
            self.result.optimizers |= _tie_optimizers(model, index)
        self._model, self._group, self._variant = model, group, variant
        self._earlier = earlier
        self._loss_scale, self._has_loss = 1.0, group[-1] == len(model.job.layers) - 1
        self._roots: Tensors = ()
        """The outputs of a forward pass that still awaits its backward pass."""
        self._relations = UNRELATED
        """Among the next layer's inputs."""

    def forward(self, iteration: int, tensors: Tensors) -> Tensors:
        """Returns the group's outputs, without their graph."""
        model, group, rounding = self._model, self._group, self._variant.rounding
        micro_batch, has_loss = _micro_batch(model, iteration), self._has_loss
        for parameter in _trained(model).values() if rounding else ():
            single_graph.perturb_last_bits(parameter.data, rounding + iteration)
        needs_batch = group[0] == 0 or has_loss
        batch = plain_batch(model, data_order(model.job), 1, micro_batch) if needs_batch else None
        tensors = _detached(tensors, new_graph=True)
        self._relations = output_relations(tensors)
        if batch and group[0] == 0:
            # A later group loads the target anew, so the comparison could not judge a write that reaches the target.
            self._relations = frozenset(relation for relation in batch.relations if relation[2] != OUTSIDE or has_loss)
        for index in group:
            self.inputs[index, iteration] = single_graph.copies(tensors)
            if self._variant.copy_inputs:
                tensors = tuple(None if t is None else t.clone() for t in tensors)
            tensors = self._forward(index, iteration, tensors, batch)
        self._find_bypasses(tensors)
        outputs = _detached(tensors, new_graph=False)
        if rounding and iteration == 0:
            self._loss_scale = single_graph.perturbed_loss_scale(rounding, single_graph.coarsest_precision(tensors))
        self._roots = tensors
        return outputs

    def backward(self, iteration: int) -> None:
        roots, self._roots, micro_batch = self._roots, (), _micro_batch(self._model, iteration)
        try:
            single_graph.backward_in_graph(self._model, roots, self._has_loss, self._loss_scale, 1, micro_batch)
        except JobFailed as error:
            if not self._variant.copy_inputs:
                raise
            self.result.failure = self._group[-1], str(error)

    def finish(self) -> GroupResult:
        if self.result.failure is None:
            for name, parameter in _trained(self._model).items():
                self.result.gradients[name] = sketch(parameter.grad, 1 / self._loss_scale)
                parameter.grad = None
        return self.result

    def _find_bypasses(self, outputs: Tensors) -> None:
        """The graph was cut before this group. If it still leads to an earlier group, a tensor came another way."""
        roots = [(t.grad_fn, t.output_nr) for t in outputs if t is not None and t.grad_fn is not None]
        leaves = {id(getattr(node, "variable", None)) for node, _ in edges_below(*roots)} if self._earlier else ()
        self.result.bypassing += [name for name, parameter in self._earlier.items() if id(parameter) in leaves]

    def _forward(self, index: int, iteration: int, inputs: Tensors, batch: Batch | None) -> Tensors:
        model, micro_batch = self._model, _micro_batch(self._model, iteration)
        arguments = batch.inputs if index == 0 and batch else inputs
        same_layout, uses = single_graph.laid_out_like_copies(arguments), self.result.uses.setdefault(index, set())
        watch = Watch(RelatedInputs(arguments, self._relations))
        outputs, count = single_graph.forward_in_graph(model, index, arguments, batch, 1, micro_batch)
        losses = {} if count is None else {micro_batch: (cast(Tensor, outputs[0]).item(), count)}
        self.result.forwards[index, iteration] = _summarize(() if losses else outputs, losses, same_layout)
        watch.finish(lambda position, use: uses.add((position, use)))
        self._relations = output_relations(outputs, state_storages(model.layers[index]), watch.inputs)
        return outputs


def run_isolated(model: Model, group: LayerGroup, inputs: Inputs) -> GroupResult:
    """Takes an empty model, and the inputs that `run_plain_loop` gave each layer."""
    result, comparable = GroupResult(), True
    gradients: dict[int, Tensors] = {}  # By iteration, for the outputs of the layer that runs next.
    contributions: dict[str, list[Sketch]] = {}
    for index in reversed(group):
        try:
            _build_alone(model, index)
            result.optimizers |= _tie_optimizers(model, index)
            for iteration in _iterations_in_reverse(model):
                step, micro_batch = Step(model, [], 1), _micro_batch(model, iteration)
                outputs = step.forward(range(index, index + 1), micro_batch, inputs.pop((index, iteration)))
                result.forwards[index, iteration] = _summarize(outputs, step.losses)
                read = step.inputs_read(index, micro_batch)
                result.uses.setdefault(index, set()).update((position, InputUse.READ) for position in read)
                if iteration not in gradients:
                    gradients[iteration] = random_gradients(outputs)
                comparable = comparable and len(gradients[iteration]) == len(outputs)
                comparable = comparable and _backward_alone(model, step, index, iteration, gradients)
                for name, parameter in _trained(model).items():
                    contributions.setdefault(name, []).append(sketch(parameter.grad) if comparable else _NOT_COMPARABLE)
                    parameter.grad = None
        except JobFailed as error:
            result.failure = index, str(error)
            return result
    result.gradients = {name: total(sketches) for name, sketches in contributions.items()}
    return result


def _backward_alone(model: Model, step: Step, index: int, iteration: int, gradients: dict[int, Tensors]) -> bool:
    """Returns whether the gradients are comparable. Random ones are not: a plain loop cannot seed each layer's pass."""
    micro_batch = _micro_batch(model, iteration)
    with model.calls("", "", "backward", index, 1, micro_batch):
        first_draws = next_draws()
    try:
        with model.calls("", "", "backward", index, 1, micro_batch):
            gradients[iteration] = step.backward(range(index, index + 1), micro_batch, gradients[iteration])
    except JobFailed:  # Random gradients may ask for a derivative that does not exist. A real error recurs in step 1.
        return False
    return next_draws() == first_draws


def _iterations_in_reverse(model: Model) -> Iterator[int]:
    """Yields 1 and then 0, each time after giving the model the weights of that iteration."""
    trained = _trained(model)
    initial = {name: parameter.detach().clone() for name, parameter in trained.items()}
    for name, parameter in trained.items():
        fake_update(name, parameter)
    yield 1
    with torch.no_grad():
        for name, parameter in trained.items():
            parameter.copy_(initial.pop(name))
    yield 0


def _build_alone(model: Model, index: int) -> None:
    """Builds a layer so that a tied weight is the layer's own parameter, with only the value of its first use."""
    values: dict[str, nn.Parameter] = {}
    for first in first_uses(model.job, index):
        model.keep(())
        model.build(first, at_start=True)
        values |= {name: s.parameters[name] for name, s in model.layer_states.items() if name.startswith(f"{first}.")}
    model.keep(())
    gc.collect()
    gc.freeze()  # Or each layer's collection would go through the results of all layers before it.
    model.build(index, at_start=True)
    for name in values.keys() & model.layer_states.keys():
        model.layer_states[name].parameters[name].data = values[name].data


def _tie_optimizers(model: Model, index: int) -> dict[tuple[int, str], str]:
    return {(index, tie): describe_optimizer([model.layer_states[tie]]) for tie in ties_of(model.job, index)}


def _trained(model: Model) -> dict[str, nn.Parameter]:
    return {t.name: t.parameter for state in model.layer_states.values() for t in state.trainables}


def _micro_batch(model: Model, iteration: int) -> int:
    return min(iteration, model.order.micro_batches_of(1) - 1)


def _summarize(outputs: Tensors, losses: Losses, same_layout: bool = True) -> ForwardResult:
    numbers = [torch.tensor(number) for pair in losses.values() for number in pair]
    return ForwardResult(outputs_digest(outputs, losses), [sketch(t) for t in (*outputs, *numbers)], same_layout)


class _GraphStart(torch.autograd.Function):
    """Starts a graph at a tensor without copying it. Unlike a leaf, the result may be changed in place."""

    @staticmethod
    def forward(context: Any, anchor: Tensor, held: list[Tensor]) -> Tensor:
        return held[0].detach()

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[None, None]:
        return None, None


def _detached(tensors: Tensors, new_graph: bool) -> Tensors:
    """The same memory without its old graph. A tensor that occurs twice is still one object."""

    def detach(t: Tensor) -> Tensor:
        if new_graph and t.requires_grad:
            start: Tensor = _GraphStart.apply(torch.zeros((), requires_grad=True), [t])  # type: ignore[no-untyped-call]
            return start
        # A layer may pass on a weight, which is about to change.
        is_weight = isinstance(t if base_of(t) is None else base_of(t), nn.Parameter)
        return (dense(t).clone() if is_weight else t.detach()).requires_grad_(t.requires_grad)

    detached = {id(t): detach(t) for t in tensors if t is not None}
    return tuple(None if t is None else detached[id(t)] for t in tensors)

"""Recomputes a sample of a worker's work, one layer's passes or one update, from fresh layers, and compares the bits.

A sample may also trigger the more costly tests in chain_check.py and side_effects.py.
"""

import time
from collections.abc import Collection
from functools import partial

from unbroken.data.example_pins import has_other_examples, has_other_held_out
from unbroken.errors import UnbrokenError
from unbroken.job import EXAMPLES
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.digests import combine
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.layer_state import LayerState, ties_as_built
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.samples import Named, PassSample, Sample, Sampler, UpdateSample, tensors_of
from unbroken.numerics.state import State
from unbroken.numerics.step import Step
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.single_graph import fake_update
from unbroken.preflight.profile import JobProfile
from unbroken.preflight.spot_checks.chain_check import ChainCheck, OutputSharing
from unbroken.preflight.spot_checks.side_effects import SharedState
from unbroken.torch_private import ShapeHistory, compiling_anew, has_compiled

_REBUILD_AFTER = 4
"""A layer is rebuilt once its samples have taken this many times as long as its build and first sample took."""
_MOST_CACHED = 64
"""Layers. Each sample takes some time for every cached layer."""
_CHAIN_SHARE, _FREE_CHAIN_SECONDS = 8, 2.0
"""Chain checks may take this many times the processor time of the samples themselves, plus this many seconds."""
_CHAIN_MEMORY = 3
"""A chain check may briefly use this many times the memory that is allowed for cached layers."""


class CorruptSample(UnbrokenError):
    """The sample's weights do not match the committed hash. The worker's own check of its state deals with that."""


class Inexact(UnbrokenError):
    """The job, and certainly not a faulty machine, causes a difference. The message has the remedy."""


class Recomputer:
    """Checks one sample after another. `difference` is the entry point."""

    def __init__(self, model: Model, profile: JobProfile, memory: int) -> None:
        """`model` starts empty. It caches layers for later samples, as long as they take less than `memory` bytes."""
        self.setup_seconds = 0.0
        """The processor time of all layers' first samples, which build a layer and may compile it."""
        self.side_effects: set[str] = set()
        """The kinds of write to shared state that forward passes have made so far."""
        self.omission = ""
        """Why a chain check was left out or cut short, if one was."""
        self._model, self._profile, self._memory = model, profile, memory
        # Use the libraries' own seeding, so that the workers' faster seeding is checked too.
        model.calls.seed_generators = model.device.seed
        model.sparse_dims, model.step_readers = profile.sparse_dims, profile.step_readers
        self._shared: dict[int, SharedState] = {}
        self._lifetimes: dict[int, float] = {}
        """Seconds of samples that each layer may still compute before it is rebuilt."""
        self._chain_seconds = _FREE_CHAIN_SECONDS
        """The processor time that is left for chain checks."""
        self._ever_built: set[int] = set()
        self._ever_evaluated: set[int] = set()
        self._evaluated_shapes = ShapeHistory()
        self._depend_on_shapes: set[int] = set()
        """The compiled layers whose evaluations cannot be checked."""

    def has_other_examples(self, sample: PassSample) -> bool:
        """Whether the data set now gives an example of the sample with other contents than are pinned."""
        if not sample.files:
            return False
        if sample.held_out:
            return has_other_held_out(self._model, sample.micro_batch, sample.files)
        return has_other_examples(self._model, sample.step, sample.micro_batch, sample.files)

    def difference(self, sample: Sample, tensors: Named) -> str:
        """Says what differs from the worker's results. Empty if nothing does."""
        if isinstance(sample, UpdateSample):
            return self._recompute_update(sample, tensors)
        if sample.held_out:
            return self._recompute_evaluation(sample, tensors)
        index, began = sample.layer, time.process_time()
        if fresh := index not in self._model.layers or self._lifetimes.get(index, 0) <= 0:
            self._build(index)
        try:
            difference, sharing = self._recompute_passes(sample, tensors)
        finally:
            seconds = time.process_time() - began
            self.setup_seconds += 0 if index in self._lifetimes else seconds
            self._lifetimes[index] = _REBUILD_AFTER * seconds if fresh else self._lifetimes[index] - seconds
        self._chain_seconds += _CHAIN_SHARE * seconds
        if not difference:
            self._check_chain(sample, tensors, sharing)
        return difference

    def drop_layers(self) -> None:
        self._keep(())

    def forward(self, sample: PassSample, tensors: Named) -> Tensors:
        """Runs only the sample's forward pass, on a newly built layer, and returns the outputs."""
        self._build(sample.layer)
        self._load(sample, tensors)
        layers, step = range(sample.layer, sample.layer + 1), Step(self._model, [], sample.step)
        return step.forward(layers, sample.micro_batch, tensors_of("input", tensors))

    def _load(self, sample: PassSample, tensors: Named) -> None:
        weights = _state(tensors)
        for name, committed_hash in sample.weights.items():
            layer_state = self._model.layer_states[name]
            layer_state.load_weights(weights)
            if _weights_hash(layer_state) != committed_hash:
                raise CorruptSample

    def _check_chain(self, sample: PassSample, tensors: Named, sharing: OutputSharing) -> None:
        """Runs a chain check if later layers might tell this layer's outputs from copies, and time allows."""
        # A use of a related input that the preflight allowed may affect any later layer, the loss, or a gradient.
        to_the_loss = sharing.related and any(index >= sample.layer for index in self._profile.allowed_uses)
        if not ((retained := sharing.retained()) or sharing.distinguishable or to_the_loss):
            return
        if self._chain_seconds < 0:
            self.omission = f"running {self._model.name(sample.layer)} with later layers is too slow for every step"
            return
        began = time.process_time() - self.setup_seconds
        extend = partial(self._extend_chain, sample.layer)
        check = ChainCheck(self._model, sample, tensors_of("input", tensors), extend, retained)
        try:
            if finding := check.finding(sharing.distinguishable, to_the_loss):
                raise Inexact(finding)
        except (RuntimeError, TypeError):  # As for a subclass of Tensor with no plain memory. Other samples go on.
            self.omission = f"the outputs of {self._model.name(sample.layer)} cannot be compared with copies of them"
        self._chain_seconds -= time.process_time() - self.setup_seconds - began

    def _extend_chain(self, first: int, index: int) -> bool:
        """Adds a layer to the chain that begins at `first`, if it fits. A cached layer keeps its latest weights."""
        chain, model, began = range(first, index + 1), self._model, time.process_time()
        needed = sum(2 * self._profile.layers[i].cost.gradient + self._profile.layers[i].activations for i in chain)
        if len(chain) > 2 and needed > _CHAIN_MEMORY * self._memory:
            self.omission = f"{model.name(first)} and the layers that get its outputs do not fit in memory together"
            return False
        if index not in model.layers:
            self._build(index, beside=chain)
            for trainable in model.layer_states[str(index)].trainables:
                fake_update(trainable.name, trainable.parameter)  # A gate that starts at zero could hide a branch.
        self.setup_seconds += 0 if index in self._ever_built else time.process_time() - began
        self._ever_built.add(index)
        return True

    def _recompute_passes(self, sample: PassSample, tensors: Named) -> tuple[str, OutputSharing]:
        model, index, micro_batch = self._model, sample.layer, sample.micro_batch
        self._load(sample, tensors)
        sampler, layers = Sampler({index: micro_batch}), range(index, index + 1)
        step = Step(model, [], sample.step, sampler=sampler, layers=layers)
        try:
            shared = self._shared[index]
            before = shared.snapshot()
            outputs = step.forward(layers, micro_batch, tensors_of("input", tensors))
            if outputs:  # Nothing follows the last layer.
                self.side_effects |= {f"{index} {change}" for change in shared.changes(before)}
            sharing = OutputSharing(model.layers[index], outputs, step.batch_relations)
            if len(outputs) == len(gradients := tensors_of("gradient", tensors)):
                step.backward(layers, micro_batch, gradients)
            return self._compare(sample, sampler) or self._compare_roundings(sample), sharing
        finally:
            model.layers[index].zero_grad()

    def _compare_roundings(self, sample: PassSample) -> str:
        """Call it while the layer's parameters have their gradients."""
        for name, parameter in self._model.layers[sample.layer].named_parameters():
            rounding = sample.roundings.get(name)
            if rounding and parameter.grad is not None and not rounding.follows_from(parameter, parameter.grad):
                what = f"the gradient of {name} in {self._model.name(sample.layer)}, rounded for the integer sum"
                return f"{what}, at step {sample.step}, on micro-batch {sample.micro_batch}"
        return ""

    def _recompute_evaluation(self, sample: PassSample, tensors: Named) -> str:
        """What `torch.compile` makes of a call depends on the shapes that it has seen, and a worker has seen others.

        So the shapes of evaluations are kept from those of training passes. And a difference counts only if the layer
        has the same bits with static and with dynamic shapes.
        """
        if (index := sample.layer) in self._depend_on_shapes:
            return ""
        began = time.process_time()
        with self._evaluated_shapes.apart():
            sampler = self._evaluate(sample, tensors)
        self.setup_seconds += (time.process_time() - began) * (has_compiled() and index not in self._ever_evaluated)
        self._ever_evaluated.add(index)
        if not (difference := self._compare(sample, sampler)) or not has_compiled():
            return difference
        key = index, sample.micro_batch
        for dynamic in (False, True):
            with compiling_anew(dynamic):
                other, is_compiled = self._evaluate(sample, tensors), has_compiled()
            if is_compiled and other.recordings[key].results != sampler.recordings[key].results:
                self._depend_on_shapes.add(index)
                self.omission = f"the compiled evaluation of {self._model.name(index)} depends on earlier shapes"
                return ""
        return difference

    def _evaluate(self, sample: PassSample, tensors: Named) -> Sampler:
        """The layer is built for this alone, since it may cache its weights in eval mode."""
        index, sampler = sample.layer, Sampler({sample.layer: sample.micro_batch})
        self._build(index)
        if index in self._lifetimes:
            self._lifetimes[index] = 0
        self._load(sample, tensors)
        evaluation = Evaluation(self._model, sample.step, sampler)
        evaluation.forward(range(index, index + 1), sample.micro_batch, tensors_of("input", tensors))
        return sampler

    def _compare(self, sample: PassSample, sampler: Sampler) -> str:
        model, index, micro_batch = self._model, sample.layer, sample.micro_batch
        expected, got = sample.results, sampler.recordings[index, micro_batch].results
        what = next((name for name in (*expected, *got) if got.get(name) != expected.get(name)), None)
        if what is None:
            return ""
        neighbours = {0: " or the data set", len(model.job.layers) - 1: ", the loss or the data set"}.get(index, "")
        if neighbours and EXAMPLES in model.job.unpinned:
            neighbours += " (unless its server has just changed an example)"
        when = f"{'in the evaluation of' if sample.held_out else 'at'} step {sample.step}, on micro-batch {micro_batch}"
        return f"{what} in {model.name(index)}{neighbours}, {when}"

    def _recompute_update(self, sample: UpdateSample, tensors: Named) -> str:
        """Repeats the update in a model of its own, so that the optimizer is as new as after a resume."""
        model = Model(self._model.job, self._model.calls, self._model.device)
        model.sparse_dims = self._profile.sparse_dims
        try:
            return self._compare_update(model, sample, tensors)
        finally:
            model.keep(())

    def _compare_update(self, model: Model, sample: UpdateSample, tensors: Named) -> str:
        model.build(int(sample.layer_state.partition(".")[0]), at_start=False)
        layer_state = model.layer_states[sample.layer_state]
        given = _state(tensors)
        layer_state.load({name: tensor for name, tensor in given.items() if not name.startswith(("sum ", "tied "))})
        tied = {name.removeprefix("tied "): tensor for name, tensor in given.items() if name.startswith("tied ")}
        for tie in tied.keys() & model.layer_states.keys():
            model.layer_states[tie].load_weights(tied)
        if layer_state.digests().state != sample.before:
            raise CorruptSample
        bucket = Bucket([layer_state], self._profile.order.micro_batches, model.device)
        step = Step(model, [bucket], sample.result.step)
        for view, totals, scale in zip(bucket.views, tensors_of("sum", tensors), sample.scales, strict=True):
            assert totals is not None
            view.adopt(totals, *scale)
        bucket.settle([view.amax for view in bucket.views])
        if [view.norm for view in bucket.views] != sample.norms:
            return f"the norm of the gradient of {describe_state(sample.layer_state)}, at step {sample.result.step}"
        step.apply(sample.result, only=[sample.layer_state])
        if layer_state.digests().state == sample.after:
            return ""
        kind = type(layer_state.optimizer).__name__
        what = f"the update of {describe_state(sample.layer_state)} by the optimizer {kind}"
        return f"{what} and its learning rate, at step {sample.result.step}"

    def _build(self, index: int, beside: Collection[int] = ()) -> None:
        """Builds a layer anew. If the cache is full, it drops all other layers except those listed in `beside`."""
        others = self._model.layers.keys() - {index}
        held = sum(weight.nbytes for i in others for weight in self._model.layers[i].parameters())  # Frozen ones too.
        fits = held + self._profile.layers[index].cost.gradient <= self._memory
        fits &= len(others) < _MOST_CACHED
        self._keep([i for i in others if fits or i in beside])
        with ties_as_built(self._model.layer_states.values()):
            self._model.build(index, at_start=False)
        self._shared[index] = SharedState(self._model.layers[index], self._model.job.layers[index])

    def _keep(self, layers: Collection[int]) -> None:
        self._shared = {index: shared for index, shared in self._shared.items() if index in layers}
        self._model.keep([str(index) for index in layers])


def _state(tensors: Named) -> State:
    return {name: tensor for name, tensor in tensors.items() if tensor is not None}


def _weights_hash(layer_state: LayerState) -> str:
    hashes = layer_state.device.hash_tensors(list(layer_state.parameters.values()))
    return combine(dict(zip(layer_state.parameters, hashes, strict=True)))

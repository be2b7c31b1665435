"""Computes a worker's sample again, from newly built layers, and says what differs."""

import time
from collections.abc import Collection
from contextlib import suppress
from copy import deepcopy
from functools import partial

import torch
from torch import nn

from unbroken.errors import JobFailed, UnbrokenError
from unbroken.exact.chain_check import ChainCheck, Exposure
from unbroken.exact.digests import combine
from unbroken.exact.facts import Facts
from unbroken.exact.model import Model, describe_part
from unbroken.exact.parts import Part
from unbroken.exact.plain_loop import change_weight
from unbroken.exact.samples import Named, PassSample, Sample, Sampler, UpdateSample, tensors_of
from unbroken.exact.seeds import seed_everything
from unbroken.exact.side_effects import SharedState
from unbroken.exact.state import State
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tensors import Tensors, tensor_digest

_REUSE = 4
"""A layer is built anew once its samples have taken so many times as long as building it and its first sample."""
_CHAIN_SHARE, _FREE_CHAIN_SECONDS = 8, 2.0
"""Chain checks may take so many times as long as the samples themselves, and so many seconds of processor time more."""
_CHAIN_MEMORY = 3
"""For a moment, a chain may take so many times the memory that is meant for the layers that are kept."""


class CorruptSample(UnbrokenError):
    """The sample's weights are not the agreed ones. The worker's own check of its state deals with that."""


class Inexact(UnbrokenError):
    """The fault is certainly the job's, and not a machine's. The message has the remedy."""


class Recomputer:
    def __init__(self, model: Model, facts: Facts, memory: int) -> None:
        """`model` is empty. Layers stay in it for later samples, as long as they take less than `memory` bytes."""
        self.setup_seconds = 0.0
        """Processor time of each layer's first sample, which builds the layer and may compile it."""
        self.side_effects: set[str] = set()
        """The kinds of write to shared state that forward passes have made so far."""
        self.omission = ""
        """Why a chain check was left out or cut short, if one was."""
        self._model, self._facts, self._memory = model, facts, memory
        # The libraries' own seeding, so that the workers' quicker way is checked too.
        model.calls.seed_generators = partial(seed_everything, device=model.device)
        self._shared: dict[int, SharedState] = {}
        self._lifetimes: dict[int, float] = {}
        """Seconds of samples that each layer may still compute before it is built anew."""
        self._chain_seconds = _FREE_CHAIN_SECONDS
        """What is left for chain checks."""
        self._ever_built: set[int] = set()

    def difference(self, sample: Sample, tensors: Named) -> str:
        """Empty if this process gets the sample's results."""
        if isinstance(sample, UpdateSample):
            return self._update(sample, tensors)
        index, began = sample.layer, time.process_time()
        if fresh := index not in self._model.layers or self._lifetimes.get(index, 0) <= 0:
            self._build(index)
        try:
            difference, exposure = self._passes(sample, tensors)
        finally:
            seconds = time.process_time() - began
            self.setup_seconds += 0 if index in self._lifetimes else seconds
            self._lifetimes[index] = _REUSE * seconds if fresh else self._lifetimes[index] - seconds
        self._chain_seconds += _CHAIN_SHARE * seconds
        if not difference:
            self._check_chain(sample, tensors, exposure)
        return difference

    def drop_layers(self) -> None:
        self._model.keep(())

    def forward(self, sample: PassSample, tensors: Named) -> Tensors:
        """Only the sample's forward pass."""
        self._build(sample.layer)
        self._load(sample, tensors)
        layers, step = range(sample.layer, sample.layer + 1), Step(self._model, [], sample.step)
        return step.forward(layers, sample.micro_batch, tensors_of("input", tensors))

    def _load(self, sample: PassSample, tensors: Named) -> None:
        weights = _state(tensors)
        for name, agreed in sample.weights.items():
            part = self._model.parts[name]
            part.load_weights(weights)
            if _weights_hash(part) != agreed:
                raise CorruptSample

    def _check_chain(self, sample: PassSample, tensors: Named, exposure: Exposure) -> None:
        """A use of a related input that the preflight allowed may harm any later layer, the loss, or a gradient."""
        to_the_loss = exposure.related and any(index >= sample.layer for index in self._facts.allowed_uses)
        if not ((kept := exposure.kept()) or exposure.visible or to_the_loss):
            return
        if self._chain_seconds < 0:
            self.omission = f"running {self._model.name(sample.layer)} with later layers is too slow for every step"
            return
        began = time.process_time() - self.setup_seconds
        provide = partial(self._provide, sample.layer)
        check = ChainCheck(self._model, sample, tensors_of("input", tensors), provide, kept)
        try:
            if finding := check.finding(exposure.visible, to_the_loss):
                raise Inexact(finding)
        except (RuntimeError, TypeError):  # As for a subclass of Tensor with no plain memory. Other samples go on.
            self.omission = f"the outputs of {self._model.name(sample.layer)} cannot be compared with copies of them"
        self._chain_seconds -= time.process_time() - self.setup_seconds - began

    def _provide(self, first: int, index: int) -> bool:
        """Has a layer join the chain that begins at `first`. It keeps the weights of its latest sample, if any."""
        chain, model, began = range(first, index + 1), self._model, time.process_time()
        needed = sum(2 * self._facts.layers[i].cost.gradient + self._facts.layers[i].activations for i in chain)
        if len(chain) > 2 and needed > _CHAIN_MEMORY * self._memory:
            self.omission = f"{model.name(first)} and the layers that get its outputs do not fit in memory together"
            return False
        if index not in model.layers:
            self._build(index, beside=chain)
            with torch.no_grad():  # Initial weights may hide a branch behind a gate that starts at zero.
                for trainable in model.parts[str(index)].trainables:
                    change_weight(trainable.name, trainable.parameter)
        self.setup_seconds += 0 if index in self._ever_built else time.process_time() - began
        self._ever_built.add(index)
        return True

    def _passes(self, sample: PassSample, tensors: Named) -> tuple[str, Exposure]:
        model, index, micro_batch = self._model, sample.layer, sample.micro_batch
        self._load(sample, tensors)
        sampler, layers = Sampler({index: micro_batch}), range(index, index + 1)
        step = Step(model, [], sample.step, sampler=sampler)
        try:
            shared = self._shared[index]
            before = shared.snapshot()
            outputs = step.forward(layers, micro_batch, tensors_of("input", tensors))
            if outputs:  # Nothing follows the last layer.
                self.side_effects |= {f"{index} {change}" for change in shared.changes(before)}
            exposure = Exposure(model.layers[index], outputs, step.batch_relations)
            if len(outputs) == len(gradients := tensors_of("gradient", tensors)):
                step.backward(layers, micro_batch, gradients)
        finally:
            model.layers[index].zero_grad()
        ours = sampler.recordings[index, micro_batch].results
        what = next((name for name in (*sample.results, *ours) if ours.get(name) != sample.results.get(name)), None)
        if what is None:
            return "", exposure
        neighbours = {0: " or the data set", len(model.job.layers) - 1: ", the loss or the data set"}.get(index, "")
        when = f"at step {sample.step}, on micro-batch {micro_batch}"
        return f"{what} in {model.name(index)}{neighbours}, {when}", exposure

    def _update(self, sample: UpdateSample, tensors: Named) -> str:
        part = self._updated(sample, tensors)
        what = f"the update of {describe_part(sample.part)} by the optimizer {type(part.optimizer).__name__}"
        if part.digests().state != sample.after:
            return f"{what} and its learning rate, at step {sample.verdict.step}"
        if type(part.optimizer).__module__.startswith("torch.optim."):
            return ""
        with suppress(JobFailed):  # An optimizer need not cope with a parameter that is added behind its back.
            if len({_weights_hash(self._updated(sample, tensors, twin)) for twin in (1.0, -30.0)}) > 1:
                raise Inexact(
                    f"{what} depends on other parameters, at step {sample.verdict.step}. Those may be on other "
                    "workers. Use a per-parameter optimizer, and clip_norm for clipping."
                )
        return ""

    def _updated(self, sample: UpdateSample, tensors: Named, twin: float = 0.0) -> Part:
        """In a model of its own, so that the optimizer is as new as after a resume.

        With `twin`, the optimizer also gets a copy of a parameter, whose gradient has that value everywhere.
        """
        model = Model(self._model.job, self._model.calls, self._model.device)
        model.build(int(sample.part.partition(".")[0]), at_start=False)
        part = model.parts[sample.part]
        part.load(_state(tensors))
        if part.digests().state != sample.before:
            raise CorruptSample
        for group in part.optimizer.param_groups if twin and part.optimizer else ():
            for original in group["params"][:1]:
                assert part.optimizer is not None
                group["params"].append(copy := nn.Parameter(original.detach().clone()))
                part.optimizer.state[copy] = deepcopy(part.optimizer.state.get(original, {}))
                copy.grad = torch.full_like(copy, twin)
        bucket = Bucket([part], self._facts.order.micro_batches, model.device)
        step = Step(model, [bucket], sample.verdict.step)
        for slot, totals, scale in zip(bucket.slots, tensors_of("sum", tensors), sample.scales, strict=True):
            assert totals is not None
            slot.adopt(totals, *scale)
        step.apply(sample.verdict, only=[sample.part])
        return part

    def _build(self, index: int, beside: Collection[int] = ()) -> None:
        """The layers `beside` it stay in any case."""
        others = self._model.layers.keys() - {index}
        fits = sum(self._facts.layers[i].cost.gradient for i in (*others, index)) <= self._memory
        self._model.keep([str(i) for i in others if fits or i in beside])
        self._model.build(index, at_start=False)
        self._shared[index] = SharedState(self._model.layers[index], self._model.job.layers[index])


def _state(tensors: Named) -> State:
    return {name: tensor for name, tensor in tensors.items() if tensor is not None}


def _weights_hash(part: Part) -> str:
    return combine({name: tensor_digest(parameter) for name, parameter in part.parameters.items()})

"""Compares the layer states' updates with the plain loop's one optimizer, bit for bit and through resumes.

Both sides get their gradients from one plain backward pass, so that the integer sums' rounding plays no part.
"""

import dataclasses
import warnings
from collections.abc import Callable
from itertools import groupby

import safetensors.torch
import torch
from torch import nn
from torch.utils.data import default_collate

from tests.support import plain_loop
from tests.support.inprocess import load, planned
from unbroken.checkpoint.shards import serialise
from unbroken.device.interface import default_device
from unbroken.job import Job
from unbroken.numerics import reference
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.planned_optimizer import plain_names, plan_of, with_plan
from unbroken.numerics.state import State
from unbroken.torch_private import global_step_hooks


def fresh_loader(name: str, per_layer: bool = False, **arguments: object) -> Callable[[], Job]:
    """Each call imports the job's file anew, so that its globals are as in a new process."""

    def fresh() -> Job:
        forget_global_hooks()
        default_device().seed(0)
        return dataclasses.replace(load(name, **arguments), per_layer=per_layer)

    return fresh


def forget_global_hooks() -> None:
    for hooks in global_step_hooks():
        hooks.clear()


def saved(model: Model) -> dict[str, State]:
    """Copies, as they come back from shards."""
    states = {name: layer_state.state() for name, layer_state in model.layer_states.items()}
    tensors = {key: t for data, _ in serialise(states) for key, t in safetensors.torch.load(bytes(data)).items()}
    return {name: {key: tensors[key] for key in state} for name, state in states.items()}


def sealed_weights(fresh: Callable[[], Job], steps: int) -> list[torch.Tensor]:
    """Trains with several resumes into a reloaded job. The last goes into a model that has been trained further."""
    plan, resumes = plan_of(planned(fresh())), sorted({1, 3, steps // 2, steps - 7, steps - 1} & set(range(1, steps)))
    states, hashes = None, None
    for first, last in zip([0, *resumes], [*resumes, steps], strict=True):
        reference.build_whole(model := empty_model(with_plan(fresh(), plan)))
        for _ in range(2 if last == steps else 1):
            for name, state in (states or {}).items():
                model.layer_states[name].load(state)
            assert hashes in (None, model.digests())
            for step in range(first, last):
                _sealed_step(model, step)
        states, hashes = saved(model), model.digests()
    return list(nn.Sequential(*model.layers.values()).parameters())


def plain_weights(job: Job, steps: int) -> list[torch.Tensor]:
    """With `per_layer` it has the seeds of a run, since such an optimizer may draw random numbers."""
    calls, builders = (seeding := empty_model(job)).calls, range(len(job.layers))
    model = plain_loop.build(dataclasses.replace(job, layers=[lambda i=i: seeding.new_module(i) for i in builders]))
    named = [(name, p) for name, p in model.named_parameters() if p.requires_grad]
    shares = groupby(named, lambda item: item[0].partition(".")[0] if job.per_layer else "")
    optimizers = []
    for layer, share in shares:
        calls.reseed("optimizer", layer)
        made = job.optimizer(list(share))
        optimizers += [(layer, one) for one in (made if isinstance(made, list) else [made])]
    schedulers = [job.lr_scheduler(optimizer) for _, optimizer in optimizers if job.lr_scheduler]
    for step in range(steps):
        _backward(job, model, step)
        for layer, optimizer in optimizers:
            for group in optimizer.param_groups if job.learning_rate else ():
                group["lr"] = job.learning_rate(step)
            calls.reseed("update", step + 1, layer)
            optimizer.step()
        for scheduler in schedulers:
            scheduler.step()
        own_ways = [one for _, one in optimizers if type(one).zero_grad is not torch.optim.Optimizer.zero_grad]
        for one in own_ways or [model]:
            one.zero_grad()
    return list(model.parameters())


def is_exact(fresh: Callable[[], Job], steps: int) -> bool:
    """Raises `Refused` if the job is."""
    try:
        with warnings.catch_warnings(action="ignore"):
            pairs = zip(sealed_weights(fresh, steps), plain_weights(fresh(), steps), strict=True)
    finally:
        forget_global_hooks()
    return all(torch.allclose(ours, theirs, rtol=0, atol=0, equal_nan=True) for ours, theirs in pairs)


def _sealed_step(model: Model, step: int) -> None:
    job, names = model.job, plain_names(model.job)
    _backward(job, whole := nn.Sequential(*model.layers.values()), step)
    trainables = [trainable for state in model.layer_states.values() for trainable in state.trainables]
    without_gradient = {names.get(one.name, one.name) for one in trainables if one.parameter.grad is None}
    with model.calling_learning_rate():
        rate = job.learning_rate(step) if job.learning_rate else None
    for state in model.layer_states.values():
        state.apply(step + 1, rate, without_gradient)
    whole.zero_grad()
    model.digests()


def _backward(job: Job, model: nn.Module, step: int) -> None:
    positions = range(step * job.global_batch, (step + 1) * job.global_batch)
    inputs, target = default_collate([job.dataset[position % len(job.dataset)] for position in positions])
    total, count = job.loss(model(inputs), target)
    (total / count).backward()

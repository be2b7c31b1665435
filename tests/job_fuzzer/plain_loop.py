"""The plain PyTorch loop that a generated job means: one model, one graph for each micro-batch, one optimizer.

Which random numbers a call gets and how an epoch is shuffled are Unbroken's choice, so the loop takes those two from
the package. Random draws in a backward pass or an update are not matched, and no harmless job has any.
"""

import math
import random
import runpy
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy
import torch
from torch import nn
from torch.utils.data import default_collate

from tests.support.plain_loop import Curve
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import keyed

Weights = dict[str, torch.Tensor]


def train(job_file: Path, result_file: Path, last: tuple[int, Weights] | None = None) -> None:
    """Writes the curve, and the weights before and after. The job may change the process, so use a new one.

    `last` is a step and some weights. Training then ends with that step, which is computed from those weights, and the
    final weights written are the ones that they replaced.
    """
    _seed(0)
    job = runpy.run_path(str(job_file))["job"]()
    model = _build(job)
    initial, replaced = _weights(model), None
    optimizer = job.optimizer([(name, p) for name, p in model.named_parameters() if p.requires_grad])
    scheduler = job.lr_scheduler(optimizer) if getattr(job, "lr_scheduler", None) else None
    curve: Curve = []
    for step in range(1, (last[0] if last else job.steps) + 1):
        if last and step == last[0]:
            replaced = _weights(model)
            for name, parameter in model.named_parameters():
                parameter.detach().copy_(last[1][name])
        model.zero_grad()
        total, count = _accumulate(job, model, step)
        gradients = [p.grad for p in model.parameters() if p.grad is not None]
        norm = math.hypot(*(g.to_dense().abs().double().norm().item() for g in gradients)) / (count or 1)
        for gradient in gradients:
            gradient *= min(1.0, (job.clip_norm or math.inf) / (norm + 1e-6)) / (count or 1)
        if job.learning_rate:
            rate = job.learning_rate(step - 1)
            for group in optimizer.param_groups:
                group["lr"] = rate
        optimizer.step()
        if scheduler:
            scheduler.step()
        curve.append((total / (count or 1), norm, count))
    torch.save((curve, initial, replaced or _weights(model)), result_file)


def _weights(model: nn.Module) -> Weights:
    return {name: p.detach().clone() for name, p in model.named_parameters()}


def _build(job: Any) -> nn.Sequential:
    model = nn.Sequential()
    for index, builder in enumerate(job.layers):
        _seed(keyed(job.seed, "build", index))
        model.append(builder())
    for (index, name), *others in job.tied:
        for other, attribute in others:
            setattr(model[other], attribute, model[index].get_parameter(name))
    return model


def _accumulate(job: Any, model: nn.Sequential, step: int) -> tuple[float, float]:
    total = count = 0.0
    for number, (value, target) in enumerate(_micro_batches(job, step)):
        for index, layer in enumerate(model):
            _seed(keyed(job.seed, "forward", index, step, number))
            value = layer(*value) if isinstance(value, tuple) else layer(value)
        _seed(keyed(job.seed, "loss", step, number))
        loss, items = job.loss(value, target)
        loss.backward()
        total, count = total + loss.item(), count + float(items)
    return total, count


def _micro_batches(job: Any, step: int) -> Iterator[Any]:
    order = DataOrder(len(job.dataset), job.global_batch, job.micro_batch, job.seed, job.shuffle)
    positions = range((step - 1) * job.global_batch, step * job.global_batch)
    for number, start in enumerate(range(0, job.global_batch, job.micro_batch)):
        examples = []
        for position in positions[start : start + job.micro_batch]:
            _seed(keyed(job.seed, "example", position))
            examples.append(job.dataset[order.example(position) if job.shuffle else position % len(job.dataset)])
        _seed(keyed(job.seed, "collate", step, number))
        yield (job.collate or default_collate)(examples)


def _seed(value: int) -> None:
    torch.default_generator.manual_seed(value)
    random.seed(value)
    numpy.random.seed((value + 0x9E37_79B9) % 2**32)  # With PyTorch's seed it would draw PyTorch's numbers.

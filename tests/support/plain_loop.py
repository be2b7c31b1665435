"""The plain PyTorch training loop that defines what a job should compute. It shares no code with the package."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch
from torch import nn
from torch.utils.data import default_collate

Curve = list[tuple[float, float, float]]
"""Loss, gradient norm and count of each step."""


def build(job: Any) -> nn.Sequential:
    """The job's builders must seed themselves."""
    model = nn.Sequential(*(builder() for builder in job.layers))
    for (index, name), *others in job.tied:
        for other, path in others:
            owner, _, attribute = path.rpartition(".")
            setattr(model[other].get_submodule(owner), attribute, model[index].get_parameter(name))
    return model


def train(
    job: Any, model: nn.Sequential | None = None, each_layer: bool = False, after_step: Callable[[int], None] = int
) -> Curve:
    """Uses one optimizer for the entire model, or with `each_layer` one per layer. `after_step` gets each step."""
    assert not job.shuffle
    model = build(job) if model is None else model
    named = [(name, p) for name, p in model.named_parameters() if p.requires_grad]
    sets = [[(n, p) for n, p in named if n.startswith(f"{i}.")] for i in range(len(model))] if each_layer else [named]
    optimizers, curve = [job.optimizer(some) for some in sets if some], []
    schedulers = [job.lr_scheduler(optimizer) for optimizer in optimizers if job.lr_scheduler]
    for step in range(job.steps):
        model.zero_grad()
        total = count = 0.0
        for inputs, target in _micro_batches(job, step):
            for layer in model:
                inputs = layer(*inputs) if isinstance(inputs, tuple | list) else layer(inputs)
            loss, items = job.loss(inputs, target)
            if torch.is_tensor(loss) and loss.requires_grad:
                loss.backward()
            total, count = total + torch.as_tensor(loss).item(), count + float(items)
        gradients = [p.grad for _, p in named if p.grad is not None]
        norm = _norm(gradients) / (count or 1)
        for gradient in gradients:
            gradient *= min(1.0, (job.clip_norm or math.inf) / (norm + 1e-6)) / (count or 1)
        for optimizer in optimizers:
            for group in optimizer.param_groups if job.learning_rate else ():
                group["lr"] = job.learning_rate(step)
            optimizer.step()
        for scheduler in schedulers:
            scheduler.step()
        after_step(step + 1)
        curve.append((total / (count or 1), norm, count))
    return curve


def disagreements(curve: Iterable[tuple[Any, ...]], plain: Curve, tolerance: float = 1.0) -> list[str]:
    """The loss must be within 1e-5 and the norm within 1e-4, relative, times `tolerance`."""
    return [
        f"step {step}: {what} is {got}, and {expected} in the plain loop"
        for step, (actual, wanted) in enumerate(zip(curve, plain, strict=True), 1)
        for what, limit, got, expected in zip(("loss", "norm", "count"), (1e-5, 1e-4, 0), actual, wanted, strict=False)
        if not math.isclose(got, expected, rel_tol=limit * tolerance)
    ]


def _micro_batches(job: Any, step: int) -> Iterator[Any]:
    positions = range(step * job.global_batch, (step + 1) * job.global_batch)
    examples = [job.dataset[position % len(job.dataset)] for position in positions]
    for start in range(0, len(examples), job.micro_batch):
        yield (job.collate or default_collate)(examples[start : start + job.micro_batch])


def _norm(gradients: list[torch.Tensor]) -> float:
    wide = (g.to_dense().to(torch.complex128 if g.is_complex() else torch.float64) for g in gradients)
    return math.sqrt(sum(g.abs().square().sum().item() for g in wide))

"""A small job with a tie and dropout, whose recipe can change at a fork, or by itself after step `until`."""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import lr_scheduler

from unbroken import Job

RATE, DECAY, BATCH = 0.01, 0.1, 4


class Ramp(torch.optim.SGD):
    """Keeps state among its settings and in an attribute, as Prodigy and schedule-free optimizers do."""

    def __init__(self, parameters: list[Tensor], lr: float, weight_decay: float, ramp: float, updates: int = 0) -> None:
        super().__init__(parameters, lr, momentum=0.9, weight_decay=weight_decay)
        self.param_groups[0]["ramp"], self.updates = ramp, updates

    @torch.no_grad()
    def step(self) -> None:
        self.updates += 1
        for group in self.param_groups:
            group["ramp"] += 0.125
            for parameter in group["params"]:
                parameter.grad.mul_(group["ramp"] / self.updates)
        super().step()


class Subclass(torch.optim.AdamW):
    """It counts as the job's own code."""


class Switch(lr_scheduler.LRScheduler):
    """What a fork after step `until` does, within one run."""

    def __init__(self, optimizer: torch.optim.Optimizer, until: int, rate: float, decay: float) -> None:
        self.until, self.rate, self.decay = until, rate, decay
        super().__init__(optimizer)

    def get_lr(self) -> list[Any]:
        for group in self.optimizer.param_groups if self.last_epoch == self.until else ():
            group["lr"], group["weight_decay"] = self.rate, self.decay
        return [group["lr"] for group in self.optimizer.param_groups]


def copy_weights(weights: list[Tensor], optimizer: Any, *_: object) -> None:
    for copy, weight in zip(optimizer.copies, weights, strict=True):
        copy.copy_(weight.detach())


def shrink_late(optimizer: Any, *_: object) -> None:
    for parameter, state in optimizer.state.items():
        if state["step"] > 5:
            parameter.detach().mul_(optimizer.late)


def block(width: int, frozen: tuple[str, ...], dropout: float) -> nn.Module:
    module = nn.Sequential(nn.Linear(4, width), nn.Dropout(dropout), nn.Linear(width, 4))
    for name, parameter in module.named_parameters():
        parameter.requires_grad_(name not in frozen)
    return module


def examples(first_changed: int, size: int) -> list[tuple[Tensor, Tensor]]:
    return [(torch.arange(4.0).add(i).sin(), torch.full((4,), i % 3 + (i >= first_changed) / 2)) for i in range(size)]


def job(
    steps: int = 8,
    optimizer: str = "AdamW",
    rate: float = RATE,
    decay: float = DECAY,
    schedule: str = "",
    until: int = 4,
    options: dict[str, Any] | None = None,
    ramp: float = 1.0,
    groups: int = 1,
    order: int = 0,
    hook: bool = False,
    late: float = 0.0,
    cap: float = 1e9,
    width: int = 4,
    dropout: float = 0.5,
    frozen: tuple[str, ...] = (),
    first_changed: int = 64,
    size: int = 64,
    eval_every: int | None = None,
    batches: tuple[int, ...] = (),
    left_out: int = 0,
    fields: dict[str, Any] | None = None,
) -> Job:
    first_rate, first_decay = (RATE, DECAY) if schedule in ("switch", "lambda") else (rate, decay)
    kind = {"own": partial(Ramp, ramp=ramp), "subclass": Subclass}.get(optimizer) or getattr(torch.optim, optimizer)

    def make(named: list[tuple[str, Tensor]]) -> Any:
        if order:  # 1 or -1: a list of two optimizers, or the same list reversed.
            weights, biases = ([p for _, p in named if p.ndim == ndim] for ndim in (2, 1))
            return [torch.optim.SGD([{"params": biases}], rate, 0.9), kind([{"params": weights}], lr=rate)][::order]
        given: Any = [{"params": [p]} for _, p in named] if groups > 1 else [p for _, p in named]
        if groups < 0:  # In the order in which their kinds of parameter are first seen, which differs by layer.
            ranks = dict.fromkeys(p.ndim for _, p in named)
            given = [{"params": [p for _, p in named if p.ndim == n], "weight_decay": n / 4} for n in ranks]
            given = given[::-1] if groups == -2 else given
        made = kind(given, lr=first_rate, weight_decay=first_decay, **options or {})
        if late:
            made.late = late
            made.register_step_post_hook(shrink_late)
        if hook:
            made.copies = [p.detach().clone() for _, p in named]
            made.register_step_post_hook(partial(copy_weights, [p for _, p in named]))
        return made

    schedulers: dict[str, Callable[[torch.optim.Optimizer], lr_scheduler.LRScheduler]] = {
        "switch": lambda made: Switch(made, until, rate, decay),
        "lambda": lambda made: lr_scheduler.LambdaLR(made, lambda step: 1 if step < until else rate / RATE),
        "halving": lambda made: lr_scheduler.StepLR(made, 2, 0.5),
        "more decay": lambda made: Switch(made, until, rate, 5 * decay),
        "deep cycle": lambda made: lr_scheduler.OneCycleLR(made, rate, total_steps=8, base_momentum=0.3),
        "cycle": lambda made: lr_scheduler.OneCycleLR(made, rate, total_steps=8),
    }
    batch = (lambda step: batches[min(step, len(batches) - 1)]) if batches else BATCH
    usual = {"global_batch": batch, "micro_batch": 2, "shuffle": False}
    return Job(
        layers=[partial(nn.Linear, 4, 4), partial(block, width, frozen, dropout), partial(nn.Linear, 4, 4)],
        tied=[[(0, "weight"), (2, "weight")]],
        dataset=[*(data := examples(first_changed, size))[:16], *data[16 + left_out :]],
        loss=lambda output, target: ((output - target).square().clamp(max=cap).sum(), len(target)),
        optimizer=make,
        lr_scheduler=schedulers.get(schedule),
        learning_rate=(lambda step: RATE if step < until else rate) if schedule == "function" else None,
        eval_dataset=eval_every and examples(0, 4),
        eval_every=eval_every,
        steps=steps,
        **usual | (fields or {}),
    )

"""A small regression in float64, with a choice of optimizers and of schedules that turn at a given step."""

from functools import partial

import torch
from torch import nn
from torch.optim import lr_scheduler

from unbroken import Job


class OwnAdam(torch.optim.Adam):
    def step(self) -> None:
        super().step()


class Adapting(torch.optim.SGD):
    def step(self) -> None:
        super().step()
        for group in self.param_groups:
            group["lr"] *= 0.5


class Stairs(lr_scheduler.LRScheduler):
    """Keeps its plan in a private list, which it uses up."""

    def __init__(self, optimizer: torch.optim.Optimizer, turn: int) -> None:
        self._due = [3, turn, turn + 2]
        super().__init__(optimizer)

    def get_lr(self) -> list[float]:
        factor = 0.5 if self.last_epoch in self._due else 1.0
        self._due = [step for step in self._due if step > self.last_epoch]
        return [factor * group["lr"] for group in self.optimizer.param_groups]


def sequential(optimizer: torch.optim.Optimizer, turn: int) -> lr_scheduler.LRScheduler:
    warm_up, decay = lr_scheduler.LinearLR(optimizer, 0.1, 1.0, 2), lr_scheduler.LinearLR(optimizer, 0.5, 0.0, 4)
    return lr_scheduler.SequentialLR(optimizer, [warm_up, decay], [turn])


def function(optimizer: torch.optim.Optimizer, turn: int) -> lr_scheduler.LRScheduler:
    return lr_scheduler.LambdaLR(optimizer, lambda step: 1.0 if step < turn else 0.25)


OPTIMIZERS = {"Adam": torch.optim.Adam, "Muon": torch.optim.Muon, "Adafactor": torch.optim.Adafactor, "own": OwnAdam}
SCHEDULES = {"sequential": sequential, "function": function, "own": Stairs}


def job(optimizer: str, schedule: str, steps: int, turn: int, rate: float = 0.01) -> Job:
    def optimizers(named: list[tuple[str, nn.Parameter]]) -> list[torch.optim.Optimizer]:
        matrices, others = ([p for name, p in named if (name == "1.weight") == wanted] for wanted in (True, False))
        return [kind(matrices, lr=4 * rate), torch.optim.AdamW(others, lr=rate)]

    kind = (OPTIMIZERS | {"adapting": Adapting})[optimizer]
    relative = partial(lr_scheduler.MultiplicativeLR, lr_lambda=lambda _: 0.9)
    inputs = torch.randn(4, 4, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
    return Job(
        layers=[partial(nn.Linear, 4, 4, dtype=torch.float64)] * 2,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.sin()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=optimizers,
        lr_scheduler=relative if schedule == "relative" else partial(SCHEDULES[schedule], turn=turn),
        global_batch=4,
        micro_batch=4,
        steps=steps,
    )

"""Tiny layers with a schedule whose decay is chosen late, for `late_start.py`."""

import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR, LinearLR, LRScheduler, SequentialLR

import unbroken

WIDTH = 16


def job(layers: int = 6, steps: int = 400_000, decay_from: int = 390_000, schedule: str = "lambda") -> unbroken.Job:
    def scheduler(optimizer: torch.optim.Optimizer) -> LRScheduler:
        if schedule == "lambda":
            return LambdaLR(optimizer, lambda step: min(1.0, (step + 1) / 100, (steps - step) / (steps - decay_from)))
        phases: list[LRScheduler] = [LinearLR(optimizer, 0.01, total_iters=100)]
        phases.append(CosineAnnealingLR(optimizer, steps - decay_from))
        return SequentialLR(optimizer, phases, [decay_from])

    rows = torch.randn(4096, WIDTH)
    return unbroken.Job(
        layers=[lambda: nn.Linear(WIDTH, WIDTH)] * layers,
        dataset=torch.utils.data.TensorDataset(rows, rows),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], lr=1e-3),
        lr_scheduler=scheduler,
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )

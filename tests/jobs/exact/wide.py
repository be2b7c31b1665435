"""One parameter, half of whose gradient is `ratio` times the other half."""

import torch
from torch import nn

from unbroken import Job


def job(ratio: float, steps: int = 5) -> Job:
    return Job(
        layers=[nn.Identity, lambda: nn.Linear(2, 2, bias=False)],
        dataset=[(torch.ones(2), torch.tensor([1.0, ratio]))] * 8,
        loss=lambda output, target: ((output * target).sum(), len(target)),
        optimizer=lambda named: torch.optim.Adam(named, eps=1e-30),
        global_batch=8,
        micro_batch=2,
        steps=steps,
    )

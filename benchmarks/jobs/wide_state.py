"""1.2 GB of state and hardly any arithmetic, for timing a fork against a resume. See journal/forks.md."""

from functools import partial

import torch
from torch import nn

from unbroken import Job


def job(steps: int = 2, width: int = 2048) -> Job:
    return Job(
        layers=[partial(nn.Linear, width, width)] * 24,
        dataset=[(torch.ones(width), torch.zeros(width))],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], fused=True),
        global_batch=4,
        micro_batch=1,
        steps=steps,
    )

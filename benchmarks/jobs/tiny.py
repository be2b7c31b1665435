"""As little arithmetic as eight stages and 2,048 micro-batches allow, so that a thousand workers fit one machine."""

from functools import partial

import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job


def job(steps: int = 40, layers: int = 8, batch: int = 2048) -> Job:
    inputs = torch.randn(5000, 16, generator=torch.Generator().manual_seed(0))
    return Job(
        layers=[partial(nn.Linear, 16, 16)] * layers,
        dataset=TensorDataset(inputs, inputs.flip(1)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], fused=True),
        global_batch=batch,
        micro_batch=1,
        steps=steps,
    )

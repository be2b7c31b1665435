"""A job with `layers` times `tensors` tensors, each of which is saved as a shard of its own.

By default that takes the requests and messages of a state of 600 GB, without its bytes.
The passes sleep, as on an accelerator.
"""

import time
from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.checkpoint import shards

shards._SHARDS_PER_SHARE, shards._SMALL_SHARD = 10**9, 0


class Block(nn.Module):
    def __init__(self, tensors: int, numbers: int, pace: float) -> None:
        super().__init__()
        self.linear, self.pace = nn.Linear(8, 8), pace
        for index in range(tensors - 8):  # The linear layer has eight, with AdamW's.
            self.register_buffer(f"filler_{index}", torch.full((numbers,), float(index)))

    def forward(self, x: Tensor) -> Tensor:
        time.sleep(self.pace)
        return x + self.linear(x).tanh()


def job(
    layers: int = 16, tensors: int = 2250, numbers: int = 8, batch: int = 8, pace: float = 0.2, steps: int = 100_000
) -> Job:
    inputs = torch.arange(8000.0).reshape(1000, 8).sin()
    return Job(
        layers=[partial(Block, tensors, numbers, pace)] * layers,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.flip(1)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], lr=1e-3),
        global_batch=batch,
        micro_batch=1,
        steps=steps,
    )

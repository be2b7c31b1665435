"""A job whose layers use torch.compile. From step 4 on its sequences are longer, so each layer compiles again."""

import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH, BATCH = 64, 8


class Sequences:
    def __len__(self) -> int:
        return 8 * BATCH

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        inputs = torch.randn(16 if index < 3 * BATCH else 24, WIDTH)
        return inputs, inputs.flip(1).tanh()


def block() -> nn.Module:
    layer = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 4 * WIDTH), nn.GELU(), nn.Linear(4 * WIDTH, WIDTH))
    layer.forward = torch.compile(layer.forward, dynamic=False)
    return layer


def job(steps: int = 6) -> Job:
    return Job(
        layers=[block] * 3,
        dataset=Sequences(),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=BATCH,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )

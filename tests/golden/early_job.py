"""The job of the runs in early.tar.xz, which has extra state that never changes. Do not edit it."""

from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job


class Scaled(nn.Linear):
    scale = 2.0

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * self.scale

    def get_extra_state(self) -> dict[str, float]:
        return {"scale": self.scale}

    def set_extra_state(self, state: dict[str, float]) -> None:
        self.scale = state["scale"]


def job(steps: int = 3) -> Job:
    return Job(
        layers=[partial(Scaled, 4, 4), partial(nn.Linear, 4, 4)],
        dataset=[(x, y) for x, y in torch.arange(128.0).reshape(16, 2, 4) / 128],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )

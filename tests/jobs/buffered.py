"""A layer with a setting in a buffer, one in its extra state, and a random buffer."""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job

INPUTS = torch.linspace(-1, 1, 24).reshape(8, 3)


class Front(nn.Linear):
    def __init__(self, mean: tuple[float, ...] = (1.0, 2.0, 3.0), scale: float = 1.0) -> None:
        super().__init__(3, 3)
        self.register_buffer("mean", torch.tensor(mean))
        self.register_buffer("signs", torch.randn(3))
        self.scale = scale

    def get_extra_state(self) -> Any:
        return {"scale": self.scale}

    def set_extra_state(self, state: Any) -> None:
        self.scale = state["scale"]

    def forward(self, x: Tensor) -> Tensor:
        return super().forward((x - self.mean) * self.signs * self.scale)


def job(steps: int = 2, mean: tuple[float, ...] = (1.0, 2.0, 3.0), scale: float = 1.0, seed: int = 0) -> Job:
    return Job(
        layers=[nn.Tanh, partial(Front, mean, scale), partial(nn.Linear, 3, 1)],
        dataset=[(row, 0) for row in INPUTS],
        loss=lambda output, _: (output.square().sum(), len(output)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=4,
        steps=steps,
        seed=seed,
    )

"""A layer that changes its buffer during each forward pass, and then changes it back."""

import time
from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job, current_step


class Borrowing(nn.Linear):
    def __init__(self, seconds_from_step_3: float) -> None:
        super().__init__(2, 1)
        self.seconds_from_step_3 = seconds_from_step_3
        for number in range(8):  # So large that a copy in the background meets a pass.
            self.register_buffer(f"table{number}", torch.ones(1 << 22))

    def forward(self, x: Tensor) -> Tensor:
        self._flip()
        time.sleep(self.seconds_from_step_3 if 3 <= current_step() < 10 else 0.1)
        self._flip()
        return super().forward(x)

    def _flip(self) -> None:
        for table in self.buffers():
            table.data[0].neg_()


def job(steps: int = 10**6, seconds_from_step_3: float = 0.1) -> Job:
    return Job(
        layers=[partial(Borrowing, seconds_from_step_3)],
        dataset=[(torch.tensor([i / 8, 1.0]), torch.tensor([i % 3 + 0.0])) for i in range(8)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.Adam([p for _, p in named]),
        global_batch=2,
        micro_batch=2,
        steps=steps,
    )

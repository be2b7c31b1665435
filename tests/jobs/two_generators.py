"""A job whose loss is the share of examples for which NumPy and PyTorch drew the same number."""

from functools import partial

import numpy
import torch

from unbroken import Job


class Draws:
    def __len__(self) -> int:
        return 100

    def __getitem__(self, index: int) -> tuple[torch.Tensor, float]:
        return torch.ones(2), float(numpy.random.randint(4) == torch.randint(4, ()).item())


def job(steps: int = 2) -> Job:
    return Job(
        layers=[partial(torch.nn.Linear, 2, 2)],
        dataset=Draws(),
        loss=lambda output, equal: (equal.sum() + 0 * output.sum(), len(equal)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1),
        global_batch=16,
        micro_batch=8,
        steps=steps,
    )

"""A model whose only weight counts how often each example of a mixture was used."""

from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.data import Mixture

WEB, BOOKS, CODE = range(90), range(90, 100), range(100, 120)
BATCH = 16


class Uses(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.count = nn.Parameter(torch.zeros(CODE.stop))

    def forward(self, numbers: Tensor) -> Tensor:
        return self.count[numbers % CODE.stop]


class Numbers:
    def __init__(self, numbers: range) -> None:
        self.numbers = numbers

    def __len__(self) -> int:
        return len(self.numbers)

    def __getitem__(self, index: int) -> tuple[int, int]:
        return self.numbers[index], 0


def counting(dataset: Any, **fields: Any) -> Job:
    return Job(
        layers=[Uses, nn.Identity],
        dataset=dataset,
        loss=lambda output, target: (-output.sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=BATCH),
        **{"global_batch": BATCH, "micro_batch": 8, "steps": 1} | fields,
    )


def job(web: int = 6, steps: int = 6, alone: int = 0) -> Job:
    """`alone` is the length of a data set that takes the mixture's place."""
    if alone:
        return counting(Numbers(range(alone)), steps=steps)
    text = Mixture([Numbers(WEB), Numbers(BOOKS)], (web, 1))
    return counting(Mixture([text, Numbers(CODE)], lambda position: (200 - position, position)), steps=steps)

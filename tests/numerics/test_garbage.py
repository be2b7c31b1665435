"""Dropped layers leave memory at once, also if they lie in cycles of references."""

import gc
import weakref
from collections.abc import Iterator

import pytest
import torch
from torch import nn

from unbroken import Job
from unbroken.numerics.model import Model, empty_model

WIDTH = 1024  # A layer has 4 MiB.


class InACycle(nn.Linear):
    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)
        self.owners = [self]


@pytest.fixture
def model() -> Iterator[Model]:
    job = Job(
        layers=[InACycle] * 2,
        dataset=[(torch.ones(WIDTH), torch.ones(WIDTH))] * 2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1),
        global_batch=2,
        micro_batch=1,
        steps=1,
    )
    gc.disable()
    yield empty_model(job)
    gc.enable()


def test_dropped_layers_do_not_pile_up(model: Model) -> None:
    model.build(0, at_start=True)
    kept, dropped = model.layers[0].weight.clone(), []
    for _ in range(12):
        model.build(1, at_start=True)
        dropped.append(weakref.ref(model.layers[1].weight))
        model.keep(["0"])
        assert sum(one() is not None for one in dropped) <= 1
    assert torch.equal(model.layers[0].weight, kept)

"""Which micro-batches a step loads before their passes need them."""

import math
from functools import partial

import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job
from unbroken.numerics import step_batches
from unbroken.numerics.batches import load_batch
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.step_batches import StepBatches


def model_of(width: int) -> Model:
    job = Job(
        layers=[partial(nn.Linear, width, 1)],
        dataset=TensorDataset(torch.randn(8, width), torch.randn(8, 1)),
        loss=lambda output, _: (output.sum(), 1),
        optimizer=lambda named: torch.optim.SGD([parameter for _, parameter in named]),
        global_batch=8,
        micro_batch=1,
        steps=1,
    )
    return empty_model(job)


@pytest.mark.parametrize(
    ("width", "seconds", "loaded"), [(4, math.inf, [0, 2, 4, 6]), (4, 0, [0, 2]), (1 << 15, math.inf, [0, 2])]
)
def test_only_small_and_quick_batches_are_loaded_early_and_never_before_the_first_pass(
    monkeypatch: pytest.MonkeyPatch, width: int, seconds: float, loaded: list[int]
) -> None:
    monkeypatch.setattr(step_batches, "_AHEAD_SECONDS", seconds)
    batches = StepBatches(model := model_of(width), 1)
    batches.expect([0, 2, 4, 4, 6])
    batches.take(0)
    assert len(batches.hashes) == 1
    batches.take(2)
    assert sorted(micro_batch for micro_batch, _ in batches.hashes) == loaded

    expected, first, last = load_batch(model, model.order, 1, 4), batches.take(4), batches.take(4)
    assert first.hash == last.hash == expected.hash
    assert first.target is not last.target, "the model's two ends must compare loads of their own"

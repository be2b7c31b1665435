"""A `collate` with random numbers of its own is refused, and the message blames no layer."""

from dataclasses import replace
from itertools import product
from typing import Any

import pytest
import torch
from torch import Tensor

from tests.preflight.test_mean_loss import RIGHT, job_with
from tests.support import inprocess
from unbroken.errors import Refused

CASES = list(product([1.0, 0.2, 0.1], ["input", "target"], [False, True]))


@pytest.fixture(autouse=True)
def untimed_trials(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that the same trials get the same draws on a slow machine."""
    monkeypatch.setattr("unbroken.preflight.profiling.probe._LONG_PASS_SECONDS", float("inf"))


@pytest.mark.parametrize(("chance", "part", "evaluates"), CASES)
def test_a_collate_with_its_own_generator_is_named(chance: float, part: str, evaluates: bool) -> None:
    def collate(examples: list[Any]) -> tuple[Tensor, Tensor]:
        x, y = torch.utils.data.default_collate(examples)
        if torch.rand((), generator=generator) > chance:
            return x, y
        order = torch.randperm(6, generator=generator)
        return (x[:, order], y) if part == "input" else (x, y[:, order])

    generator, job = torch.Generator().manual_seed(0), replace(job_with(RIGHT["sum"]), collate=collate)
    cause = f"(another {part}|`generator` changes from call to call)"
    with pytest.raises(Refused, match=f"^`collate` or the data set cannot be made exact.* {cause}"):
        inprocess.probe(replace(job, eval_dataset=job.dataset, eval_every=1) if evaluates else job)

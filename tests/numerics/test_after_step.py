"""`unbroken.accumulate` and `after_step`. tests/cutting/test_runs.py trains them through a kill."""

import dataclasses
import math
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from tests.cutting.test_styles import cut
from tests.jobs import modules
from tests.support import inprocess
from tests.support.harness import JOBS, sets, unbroken
from unbroken import Job, accumulate, current_step
from unbroken.errors import Refused


class Counter(nn.Linear):
    def __init__(self, then: Callable[[Any], object] = id, repeats: bool = False) -> None:
        super().__init__(2, 2)
        self.then, self.repeats, self.calls = then, repeats, 0
        self.register_buffer("counts", torch.zeros(2), persistent=False)
        self.register_buffer("cache", torch.zeros(2), persistent=False)
        self.register_buffer("history", torch.zeros(4, 2))

    def forward(self, x: Tensor) -> Tensor:
        return checkpoint(self.count, x, use_reentrant=False) if self.repeats else self.count(x)

    def count(self, x: Tensor) -> Tensor:
        accumulate(self.counts, x.sum(0) * 1000 ** current_step())
        return super().forward(x).tanh()

    def after_step(self) -> None:
        self.history[current_step() - 1] = self.counts
        self.then(self)


def job_with(first: Callable[[], nn.Module], **fields: Any) -> Job:
    return Job(
        layers=[first, partial(nn.Linear, 2, 2)],
        dataset=[(torch.tensor([1.0, number]), torch.ones(2)) for number in range(20)],
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=5,
        micro_batch=2,
        steps=3,
        shuffle=False,
        **{"loss": lambda output, target: ((output - target).square().sum(), len(target))} | fields,
    )


EXPECTED = torch.tensor([[5e3, 10e3], [5e6, 35e6], [5e9, 60e9], [0, 0]])


@pytest.mark.parametrize("way", ["plain", "own checkpoint", "activation_checkpointing", "frozen"])
def test_each_micro_batch_counts_once_and_stays_out_of_the_norm(way: str) -> None:
    def build() -> nn.Module:
        return Counter(repeats=way == "own checkpoint").requires_grad_(way != "frozen")

    curve, model = inprocess.train(job_with(build, activation_checkpointing=way == "activation_checkpointing"))
    torch.testing.assert_close(model.layers[0].history, EXPECTED, rtol=1e-6, atol=0)
    assert not model.layers[0].counts.any() and max(norm for _, norm, _ in curve) < 100


def test_a_skipped_step_has_no_after_step() -> None:
    def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
        return output.sum() * (math.inf if current_step() == 2 else 1), len(target)

    _, model = inprocess.train(job_with(Counter, loss=loss, on_nonfinite="skip"))
    torch.testing.assert_close(model.layers[0].history, EXPECTED * torch.tensor([[1], [0], [1], [0]]))


@pytest.mark.parametrize(
    ("name", "then"),
    [
        ("calls", lambda module: setattr(module, "calls", module.calls + 1)),
        ("cache", lambda module: module.cache.add_(1)),
        ("weight", lambda module: module.weight.mul_(0.5)),
        ("weight", lambda module: module.weight.data.mul_(0.5)),
        ("bias", lambda module: setattr(module.bias, "data", module.bias * 0.5)),
        ("history", lambda module: setattr(module, "history", torch.zeros(5, 2))),
    ],
)
def test_after_step_may_write_only_persistent_buffers(name: str, then: Callable[[Any], object]) -> None:
    with pytest.raises(Refused, match=f"`after_step` changes 0.{name}"):
        inprocess.train(job_with(partial(Counter, then)))


def test_a_sum_needs_an_after_step() -> None:
    class Alone(nn.Linear):
        def __init__(self) -> None:
            super().__init__(2, 2)
            self.register_buffer("counts", torch.zeros(2))

        def forward(self, x: Tensor) -> Tensor:
            accumulate(self.counts, x.sum(0))
            return super().forward(x)

    with pytest.raises(Refused, match="in a module that has an `after_step`"):
        inprocess.train(job_with(Alone))
    with pytest.raises(Refused, match="no buffer of a module with an `after_step`"):
        inprocess.train(job_with(lambda: nn.Sequential(Counter(), Alone())))


def test_a_whole_model_cannot_have_one() -> None:
    class Whole(modules.Base):
        def after_step(self) -> None:
            pass

    with pytest.raises(Refused, match="the model itself has an `after_step`"):
        cut(dataclasses.replace(modules.job("looped"), model=Whole))


@pytest.mark.parametrize("source", ["run", "dcp"])
def test_a_fork_takes_the_trained_buffers(tmp_path: Path, source: str) -> None:
    job = JOBS / "modules.py", *sets(name="balanced"), "--json"
    unbroken("reference", *job, "--dir", tmp_path / "run", *sets(steps=2))
    whole = unbroken("reference", *job, "--dir", tmp_path / "whole")
    if source == "dcp":
        unbroken("export", tmp_path / "run", tmp_path / "dcp", "--dcp")
    fork = unbroken("reference", *job, "--dir", tmp_path / "fork", "--init-from", f"{tmp_path / source}@2")
    assert [event["loss"] for event in fork.all("step")] == pytest.approx(
        [e["loss"] for e in whole.all("step")[2:]], 1e-6
    )

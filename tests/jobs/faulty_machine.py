"""A small job that goes wrong from step `START` on, in every process of a host whose environment has `FAULT`."""

import os
import posix
import sys
import time
from typing import Any

import psutil
import torch
from torch import Tensor, nn
from torch.optim.adam import adam

from unbroken import Job
from unbroken.device.cpu.fused import add_gradients
from unbroken.device.gradient_sum import checksum_of_gradient
from unbroken.numerics import accumulator
from unbroken.numerics.step import Step

WIDTH, BATCH, START = 8, 8, 230
FAULT = posix.environ.get(b"FAULT", b"").decode()  # A run would pin `os.environ`.
DIES_IN = int(posix.environ.get(b"DIES_IN", b"0"))


class Rows:
    """The last column of an input is 1 from step `START` on, and else 0."""

    def __len__(self) -> int:
        return 1000 * BATCH

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        x = torch.randn(WIDTH, generator=torch.Generator().manual_seed(index))
        x[-1] = float((START - 1) * BATCH <= index < 2 * START * BATCH)
        return x, x.roll(1).sin()


class Scaled(torch.autograd.Function):
    @staticmethod
    def forward(ctx: object, weight: Tensor) -> Tensor:
        return weight.clone()

    @staticmethod
    def backward(ctx: object, gradient: Tensor) -> Tensor:
        return gradient * (1 + 2**-20)


def _is_the_one_wrong_pass() -> bool:
    """The test creates the file."""
    try:
        if psutil.Process().name() == "ub-worker":
            os.remove(os.environ["TRIGGER"])
            return True
    except FileNotFoundError:
        pass
    return False


class Mixer(nn.Linear):
    def __init__(self) -> None:
        super().__init__(WIDTH, WIDTH)

    def forward(self, x: Tensor) -> Tensor:
        flag = x[:, -1:]
        weight = Scaled.apply(self.weight) if FAULT == "gradient" and flag.any() else self.weight
        if FAULT == "once" and _is_the_one_wrong_pass():
            weight = Scaled.apply(weight)
        return torch.cat([nn.functional.linear(x, weight, self.bias)[:, :-1].tanh(), flag], 1)


def faulty_adam(parameters: list[Tensor], *state: Any, **settings: Any) -> None:
    adam(parameters, *state, **settings)
    if parameters and START <= state[4][0] < (START + 1 if FAULT == "one update" else 2 * START):
        parameters[0].mul_(1 + 2**-20)


def faulty_step(step: Step, model: Any, buckets: Any, number: int, *rest: Any, **options: Any) -> None:
    """Workers and checkers round gradients with a slightly wrong factor, so the step's checksums still cancel."""
    begin_step(step, model, buckets, number, *rest, **options)
    factor = 1 + 2**-20 * (START <= number < 2 * START)
    model.device.add_gradients = lambda pairs, *where: add_gradients([(s, g * factor) for s, g in pairs], *where)
    accumulator.checksum_of_gradient = lambda weight, g, *rest: checksum_of_gradient(weight, g * factor, *rest)


def dying_step(step: Step, model: Any, buckets: Any, number: int, *rest: Any, **options: Any) -> None:
    """The host's agent dies, and its workers with it. The pause lets the hashes of the last update get out."""
    if number == DIES_IN and (process := psutil.Process()).name() == "ub-worker":
        time.sleep(2)
        next(one for one in process.parents() if "join" in one.cmdline()).kill()
        process.kill()
    begin_step(step, model, buckets, number, *rest, **options)


if FAULT == "rounding":
    begin_step, Step.__init__ = Step.__init__, faulty_step
elif FAULT and DIES_IN:
    begin_step, Step.__init__ = Step.__init__, dying_step
if FAULT in ("update", "one update"):
    sys.modules["torch.optim.adam"].adam = faulty_adam


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (output - target).square().sum(), len(target)


def job(steps: int = 300) -> Job:
    return Job(
        layers=[Mixer] * 3,
        dataset=Rows(),
        loss=loss,
        optimizer=lambda named: torch.optim.Adam([p for _, p in named], lr=0.01),
        global_batch=BATCH,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )

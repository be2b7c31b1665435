"""Optimizers whose updates change something that they only hold. It acts at step 120."""

import dataclasses
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from averaging import (
    Average,
    History,
    LateAverage,
    LateLog,
    LateRecords,
    LoggedAverage,
    Meter,
    Ratio,
    Reporter,
    Rewind,
    Warming,
    WarmingByChance,
    tally,
)
from torch import Tensor, nn, optim

import recipes
from unbroken import Job

Weights = list[Tensor]
Hook = Callable[..., None]
SHARED: dict[Tensor, Tensor] = {}


def is_due(optimizer: Any) -> bool:
    return optimizer.updates % 120 == 0


class Base(optim.SGD):
    def __init__(self, weights: Weights) -> None:
        super().__init__(weights, lr=0.01, momentum=0.5)
        self.weights, self.updates = weights, 0
        self.prepare()

    def prepare(self) -> None:
        pass

    def act(self) -> None:
        pass

    @torch.no_grad()
    def step(self) -> None:
        super().step()
        self.updates += 1
        self.act()

    def average(self, shadows: Any, weights: Any) -> None:
        for shadow, weight in zip(shadows, weights, strict=True):
            shadow.lerp_(weight, 0.1)
            weight.copy_(shadow if is_due(self) else weight)


class DiLoCo(Base):
    def prepare(self) -> None:
        self.slow = [p.detach().clone() for p in self.weights]
        self.outer = optim.SGD(self.slow, lr=0.7, momentum=0.9, nesterov=True)

    def act(self) -> None:
        if self.updates in (112, 120):
            for slow, fast in zip(self.slow, self.weights, strict=True):
                slow.grad = slow - fast
            self.outer.step()
            for slow, fast in zip(self.slow, self.weights, strict=True):
                fast.copy_(slow)


class Phases(Base):
    def prepare(self) -> None:
        self.phases = {"early": optim.SGD(self.weights, 0.001), "late": optim.AdamW(self.weights, 0.01)}
        self.phase = self.phases["early"]

    def act(self) -> None:
        self.phase.step()
        if self.updates == 110:
            self.phase = self.phases["late"]


class Averaged(Base):
    def prepare(self) -> None:
        self.model = nn.ParameterList(self.weights)
        self.mean = optim.swa_utils.AveragedModel(self.model)

    def act(self) -> None:
        self.mean.update_parameters(self.model)
        for mean, weight in zip(self.mean.parameters(), self.weights, strict=True) if is_due(self) else ():
            weight.copy_(mean)


class Views(Base):
    def prepare(self) -> None:
        self.views, self.shadows = [p.data for p in self.weights], [p.detach().clone() for p in self.weights]

    def act(self) -> None:
        self.average(self.shadows, self.views)


class LateViews(Base):
    def act(self) -> None:
        if self.updates == 1:
            self.views, self.flat = (
                [p.data.view(-1) for p in self.weights],
                torch.zeros(sum(map(torch.numel, self.weights))),
            )
            self.shadows = self.flat.split([p.numel() for p in self.weights])
            self.momenta = [self.state[p]["momentum_buffer"] for p in self.weights]
        self.average(self.shadows, self.views)
        for tensor in (self.flat, *self.momenta):
            tensor.mul_(0.99)


class Rebinding(Base):
    """Its attributes begin as the weights' own memory, and as one list."""

    def prepare(self) -> None:
        self.last = self.before = [p.data for p in self.weights]

    def act(self) -> None:
        for weight, before in zip(self.weights, self.before, strict=True) if is_due(self) else ():
            weight.lerp_(before, 0.5)
        self.before, self.last = self.last, [p.detach().clone() for p in self.weights]


class OnParameters(Base):
    def act(self) -> None:
        self.average([vars(p).setdefault("shadow", p.detach().clone()) for p in self.weights], self.weights)


class Shared(Base):
    def prepare(self) -> None:
        self.shadows = SHARED

    def act(self) -> None:
        self.average([self.shadows.setdefault(p, p.detach().clone()) for p in self.weights], self.weights)


class SharedAndActsOnce(Base):
    def act(self) -> None:
        for weight in self.weights:
            shadow = SHARED.setdefault(weight, weight.detach().clone()).lerp_(weight, 0.1)
            weight.copy_(shadow if self.updates == 121 else weight)


class SharedSnapshot(Base):
    """Goes back to a snapshot, at a count that it computes."""

    def act(self) -> None:
        for weight in self.weights:
            if self.updates == 110:
                SHARED[weight] = weight.clone()
            elif self.updates == len(bytes(119)) + 100 * (len(self.weights) > 0):
                weight.copy_(SHARED.get(weight, weight))


class SharedLog(Base):
    def act(self) -> None:
        for weight in self.weights:
            shadow = SHARED.setdefault(weight, weight.detach().clone()).lerp_(weight, 0.1)
            self.distance = (shadow - weight).norm().item() if self.updates % 121 == 0 else 0.0


class SharedCache(Base):
    """Skipping from update 110 to 250 leaves its cache stale."""

    def act(self) -> None:
        for weight in self.weights:
            if weight not in SHARED or self.updates % 110 == 0:
                SHARED[weight] = torch.full_like(weight, 1 - self.updates // 110 * 1e-3)
            weight.mul_(SHARED[weight] if self.updates != 250 else 1)


class SharedAndActsByChance(Base):
    def act(self) -> None:
        for weight in self.weights:
            shadow = SHARED.setdefault(weight, weight.detach().clone()).lerp_(weight, 0.1)
            weight.copy_(shadow if weight.grad.max() < -0.01 else weight)


class LateHelper(Base):
    def act(self) -> None:
        if self.updates == 1:
            self.helper = Average(self.weights)
        self.helper()


class Freezing(Base):
    """Freezes the matrices and thaws the biases."""

    def prepare(self) -> None:
        for weight in self.weights:
            weight.requires_grad_(weight.ndim == 2)

    def act(self) -> None:
        for weight in self.weights if self.updates == 3 else ():
            weight.requires_grad_(weight.ndim == 1)


def hooked(make: Callable[[Weights], Hook], weights: Weights) -> optim.Optimizer:
    optimizer = optim.SGD(weights, lr=0.01)
    optimizer.register_step_post_hook(make(weights))
    return optimizer


def watched(kind: type[Ratio], weights: Weights) -> optim.Optimizer:
    kind(optimizer := optim.SGD(weights, lr=0.01))
    return optimizer


OPTIMIZERS: dict[str, Callable[[Weights], optim.Optimizer]] = {
    **{kind.__name__: kind for kind in Base.__subclasses__()},
    "callable": partial(hooked, Average),
    "method": partial(hooked, lambda weights: Average(weights).__call__),
    "partial": partial(hooked, lambda weights: partial(Average.__call__, Average(weights))),
    "default": partial(hooked, lambda weights: (lambda made: lambda *_, hook=made: hook())(Average(weights))),
    "late method": partial(hooked, lambda weights: LateAverage(weights).after_step),
    "ratio": partial(watched, Ratio),
    "rewind": partial(watched, Rewind),
    "history": partial(hooked, History),
    "table": partial(hooked, lambda weights: partial(tally, weight=weights[0], table=torch.zeros(2_000_000))),
    "late log": partial(hooked, LateLog),
    "one record twice": partial(hooked, partial(LateLog, twice=True)),
    "late records": partial(hooked, LateRecords),
    "logged average": partial(hooked, LoggedAverage),
    "average for spikes": partial(hooked, lambda weights: LoggedAverage(weights).roll_back),
    "warming": partial(hooked, Warming),
    "warming by chance": partial(hooked, lambda weights: WarmingByChance(weights).after_spikes),
    "constant": partial(hooked, lambda _: partial(lambda *_, table: None, table=torch.zeros(2_000_000))),
    "reporter": partial(hooked, Reporter),
    "meter": partial(hooked, lambda _: Meter().add),
}


def job(optimizer: str, steps: int = 122, tied: bool = False, per_layer: bool = False) -> Job:
    make = OPTIMIZERS[optimizer]
    return dataclasses.replace(
        recipes.job(steps=steps, tied=tied), optimizer=lambda named: make(recipes.unnamed(named)), per_layer=per_layer
    )

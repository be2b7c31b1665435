"""Routers whose `after_step` keeps its rule in many ways, and others that break it."""

import itertools
import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy
import torch
from torch import Tensor, nn

import unbroken
from unbroken import Job, accumulate, current_step

WIDTH, WORDS = 8, 11
SPEED = 0.01
TALLY = {"updates": 0}


@dataclass
class Settings:
    speed: float = SPEED
    name: str = "router"


class Router(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.gate, self.settings = nn.Linear(WIDTH, WIDTH), Settings()
        self.register_buffer("counts", torch.zeros(WIDTH), persistent=False)
        self.register_buffer("bias", torch.zeros(WIDTH))
        self.register_buffer("older", torch.zeros(WIDTH))
        self.register_buffer("mixing", torch.eye(WIDTH))

    def forward(self, x: Tensor) -> Tensor:
        scores = (self.gate(x) @ self.mixing + self.bias - 0.5 * self.older).sigmoid()
        self.latest = scores.detach().flatten(0, -2).sum(0)  # For a log.
        accumulate(self.counts, self.latest)
        return x * scores

    def after_step(self) -> None:
        self.bias += self.settings.speed * (self.load().mean() - self.load())

    def load(self) -> Tensor:
        return self.counts


class Assigns(Router):
    def after_step(self) -> None:
        self.older, self.bias = self.bias, self.bias - SPEED * self.counts
        self.mixing = torch.linalg.inv(torch.eye(WIDTH) + torch.outer(self.bias, self.older))  # Its columns are dense.
        self.counts = torch.zeros_like(self.counts)


class AssignsData(Router):
    def after_step(self) -> None:
        self.mixing.data = (self.mixing + SPEED * torch.outer(self.counts, self.bias + 1) / 100).t()


class Logs(Router):
    @torch.no_grad()
    def after_step(self) -> None:
        import json

        super().after_step()
        logging.getLogger("router").debug(json.dumps([time.time(), unbroken.current_step(), self.counts.tolist()]))


class Decays(Router):
    def __init__(self) -> None:
        super().__init__()
        self.table, self.first_half = numpy.linspace(1, 0, 100), self.bias[: WIDTH // 2]
        self.register_buffer("weights", torch.arange(WIDTH) / WIDTH, persistent=False)
        self.register_buffer("tiny", torch.ones(WIDTH).to(torch.float8_e4m3fn))

    def after_step(self) -> None:
        self.bias *= math.cos(self.table[current_step()] * self.first_half.sum())
        self.bias -= SPEED * self.counts * self.weights * self.tiny.float() + SPEED * self.gate(self.older)


class Parent(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.routers = nn.ModuleList([Router(), Router()])

    def forward(self, x: Tensor) -> Tensor:
        return self.routers[1](self.routers[0](x))

    def after_step(self) -> None:
        for router in self.routers:
            if isinstance(router, Router):
                router.older.copy_(router.gate.bias)


class Rotary(nn.Module):
    def forward(self, x: Tensor) -> Tensor:
        self.cos = torch.arange(x.shape[-1]).cos()
        return x * self.cos


class BesideACache(Router):
    """`math.cos` is not the cache of that name."""

    def __init__(self) -> None:
        super().__init__()
        self.rotary = Rotary()

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(self.rotary(x))

    def after_step(self) -> None:
        self.bias -= SPEED * math.cos(current_step()) * self.counts


class Keeps(Router):
    """Its `load` is `use` of something that no checkpoint holds."""

    def __init__(self, make: Callable[[], object], use: Callable[[Router], Tensor]) -> None:
        super().__init__()
        self.kept, self.use = make(), use

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(self.kept(x) if isinstance(self.kept, nn.Module) else x)

    def load(self) -> Tensor:
        return self.use(self)


def _window(router: Router) -> Tensor:
    router.kept.append(router.counts.clone())
    return sum(router.kept)


def _count_in(holder: dict[str, int]) -> int:
    holder["updates"] += 1
    return holder["updates"]


def _bump(router: Router) -> Tensor:
    router.kept.inner.count += 1
    return router.counts / router.kept.inner.count


def _in_a_closure() -> Callable[[], int]:
    count = 0

    def bump() -> int:
        nonlocal count
        count += 1
        return count

    return bump


def _share(router: Router) -> Tensor:
    router.older = router.bias
    return router.counts


SOUND = {one.__name__: one for one in (Router, Assigns, AssignsData, Logs, Decays, Parent, BesideACache)}
UNSOUND = {
    "a full deque": (lambda: deque([0], maxlen=1), _window, "changes 1.kept"),
    "a count in a dict": (lambda: {"updates": 0}, lambda r: r.counts / _count_in(r.kept), "changes 1.kept"),
    "a global": (int, lambda r: r.counts / _count_in(TALLY), "changes TALLY"),
    "a nested object": (lambda: SimpleNamespace(inner=SimpleNamespace(count=0)), _bump, "changes 1.kept.inner.count"),
    "a closure": (_in_a_closure, lambda r: r.counts / r.kept(), "changes 1.kept.count"),
    "an array": (lambda: numpy.ones(1), lambda r: r.counts * r.kept.__iadd__(1)[0], "changes 1.kept"),
    "a tensor in a list": (lambda: [torch.ones(())], lambda r: r.counts * r.kept[0].add_(1), r"changes 1.kept\[0\]"),
    "a generator": (torch.Generator, lambda r: torch.rand(WIDTH, generator=r.kept), "uses 1.kept"),
    "NumPy's generator": (numpy.random.default_rng, lambda r: r.counts * r.kept.random(), "uses 1.kept"),
    "a generator's method": (lambda: random.Random(0).random, lambda r: r.counts * r.kept(), "uses 1.kept"),
    "an iterator": (lambda: itertools.count(1), lambda r: r.counts / next(r.kept), "uses 1.kept"),
    "what a pass left": (int, lambda r: r.latest, "reads 1.latest"),
    "the same, if it is there": (int, lambda r: getattr(r, "latest", r.counts), "reads 1.latest"),
    "what a pass left in a child": (Rotary, lambda r: getattr(r.kept, "cos", r.counts), "reads 1.kept.cos"),
    "eval mode": (int, lambda r: r.gate.eval().bias, "changes 1.gate.training"),
    "a frozen weight": (int, lambda r: r.gate.requires_grad_(False).bias, "changes 1.gate.bias"),
    "shared memory": (int, _share, "assigns to 1.older, which shares memory"),
}


class ScaledHead(nn.Linear):
    """Follows the length of its weight's rows."""

    def __init__(self) -> None:
        super().__init__(WIDTH, WORDS, bias=False)
        self.offset = nn.Parameter(torch.zeros(WORDS))
        self.register_buffer("scale", torch.ones(()))

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * self.scale + self.offset

    def after_step(self) -> None:
        self.scale.lerp_(1 / self.weight.norm(dim=1).mean(), 0.1)


def _seeded(build: Callable[[], nn.Module]) -> nn.Module:
    torch.manual_seed(0)
    return build()


def job(name: str = "Router", steps: int = 6) -> Job:
    router = SOUND.get(name) or partial(Keeps, *UNSOUND[name][:2])
    tokens = torch.randint(WORDS, (40, 5), generator=torch.Generator().manual_seed(0))
    return Job(
        layers=[partial(_seeded, one) for one in (partial(nn.Embedding, WORDS, WIDTH), router, ScaledHead)],
        tied=[[(0, "weight"), (2, "weight")]],
        dataset=[(row[:-1], row[1:]) for row in tokens],
        loss=lambda output, target: (nn.functional.cross_entropy(output.mT, target, reduction="sum"), target.numel()),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )

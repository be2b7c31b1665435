"""A small job that is sound, unless `fault` names what is wrong with it. Example 9 comes first in step 3."""

import dataclasses
import os
from collections.abc import Callable, Iterator
from typing import Any

import numpy
import torch
from torch import Tensor, nn
from torch.utils.data import IterableDataset

from unbroken import Job

BAD = 9


class Examples:
    def __init__(self, fault: str) -> None:
        self.fault = fault

    def __len__(self) -> int:
        return 0 if self.fault == "empty" else 14

    def __getitem__(self, index: int) -> Any:
        if self.fault == "example raises" and index == BAD:
            raise KeyError("no such record")
        x = torch.tensor([index, 1.0, -1.0])
        return x if self.fault == "no target" else (x, torch.ones(3))


class Stream(IterableDataset):
    def __iter__(self) -> Iterator[int]:
        yield 0

    def __len__(self) -> int:
        return 1


class Middle(nn.Module):
    """Leaves the example's index in column 0."""

    def __init__(self, fault: str) -> None:
        super().__init__()
        self.fault, self.calls, self.private = fault, 0, numpy.random.default_rng()
        self.gain = nn.Parameter(torch.ones(2) * (self.private.random() if fault == "own seed" else 1))
        self.norm = nn.BatchNorm1d(3) if fault == "rare statistics" else nn.Identity()
        self.scale = 0.0
        self.register_buffer("seen", torch.zeros(()))

    def forward(self, x: Tensor) -> Any:
        self.calls += self.fault == "counts"
        fault, gain = self.fault, self.gain
        if fault == "raises at once":
            raise ValueError("a bug of mine")
        if (x[:, 0] == BAD).any():
            x = self.norm(x)
            if fault == "raises":
                raise ValueError("a bug of mine")
            if fault == "backward raises":
                (gain := gain * 1).register_hook(lambda _: 1 / 0)
            if fault == "late change":
                self.seen += 1
            if fault in ("nan", "infinite gradient"):
                gain = gain * torch.nan if fault == "nan" else gain + (gain - gain.detach()).sqrt()
        if fault in ("counts", "own random"):
            gain = gain * (self.calls if fault == "counts" else self.private.random())
        if fault in ("running maximum", "first input"):
            self.scale = max(self.scale, x.max().item()) if fault == "running maximum" else self.scale or x.max().item()
            gain = gain / self.scale
        x = torch.cat([x[:, :1], x[:, 1:] * gain], 1)
        return {"x": x} if fault == "returns dict" else x


class Normalised(torch.optim.SGD):
    def step(self) -> None:
        nn.utils.clip_grad_norm_([p for group in self.param_groups for p in group["params"]], 0.1)
        super().step()


UPDATES: dict[torch.optim.Optimizer, int] = {}
SCHEDULERS: dict[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler] = {}
"""Globals, which no checkpoint has."""


class Forgetful(torch.optim.SGD):
    def step(self) -> None:
        UPDATES[self] = UPDATES.get(self, 0) + 1
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= parameter.grad / UPDATES[self]


class LooksAhead(torch.optim.SGD):
    """A checkpoint loses this optimizer's count, which has an effect only in every sixth step."""

    def step(self) -> None:
        super().step()
        UPDATES[self] = UPDATES.get(self, 0) + 1
        for parameter in self.param_groups[0]["params"] if UPDATES[self] % 6 == 0 else ():
            slow = self.state[parameter].setdefault("slow", parameter.data.clone())
            parameter.data.copy_(slow.lerp_(parameter.data, 0.5))


def scheduled(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    optimizer = torch.optim.SGD(named)
    SCHEDULERS[optimizer] = torch.optim.lr_scheduler.StepLR(optimizer, 100)
    optimizer.register_step_post_hook(lambda *_: SCHEDULERS[optimizer].step())
    return optimizer


def flushing() -> nn.Module:
    torch.set_flush_denormal(True)
    return nn.Linear(3, 3)


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (output - target).square().sum(), len(target)


def job(fault: str = "", steps: int = 4) -> Job:
    def last(builder: Callable[[], Any]) -> dict[str, Any]:
        return {"layers": [*sound.layers[:2], builder]}

    if fault == "exits":
        os._exit(0)
    outside = nn.Linear(3, 3)
    sound = Job(
        layers=[nn.Identity, lambda: Middle(fault), lambda: nn.Linear(3, 3)],
        dataset=Stream() if fault == "stream" else Examples(fault),
        loss=loss,
        optimizer=lambda named: torch.optim.SGD(named, lr=1e-3),
        global_batch=4,
        micro_batch=2,
        steps=steps,
        shuffle=False,
    )
    changes: dict[str, dict[str, Any]] = {
        "mean loss": {"loss": nn.functional.mse_loss},
        "loss by item": {"loss": lambda output, target: (output - target, 2)},
        "loss as number": {"loss": lambda output, target: (output.sum().item(), 2)},
        "negative count": {"loss": lambda output, target: (output.sum(), -1)},
        "statistics": last(lambda: nn.BatchNorm1d(3)),
        "spectral norm": last(lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(3, 3), "weight", 1)),
        "max_norm": {"layers": [lambda: Lookup(20, 3, max_norm=99.0)]},
        "switch": last(flushing),
        "lazy": last(lambda: nn.LazyLinear(3)),
        "built": last(outside),
        "built outside": last(lambda: outside),
        "no module": last(lambda: torch.tanh),
        "builder raises": last(lambda: nn.Linear(3)),
        "huge": last(lambda: nn.Sequential(nn.Linear(3, 1 << 28), nn.Linear(1 << 28, 3))),
        "large": last(lambda: nn.Sequential(nn.Linear(3, 1 << 21), nn.Linear(1 << 21, 3))),
        "closure": {"optimizer": lambda named: torch.optim.LBFGS([p for _, p in named])},
        "global optimizer": {"optimizer": Normalised},
        "forgetful optimizer": {"optimizer": Forgetful},
        "slowly forgetful optimizer": {"optimizer": LooksAhead},
        "scheduler": {"optimizer": scheduled},
        "no optimizer": {"optimizer": lambda named: None},
        "tie unknown": {"tied": [[(1, "gain"), (2, "gain")]]},
        "tie unequal": {"tied": [[(1, "gain"), (2, "bias")]]},
        "tie out of range": {"tied": [[(1, "gain"), (3, "bias")]]},
        "unseeded data": {"dataset": [(torch.full((3,), numpy.random.default_rng().random()), torch.ones(3))]},
        "no batch": {"micro_batch": 0},
    }
    return dataclasses.replace(sound, **changes.get(fault, {}))


class Lookup(nn.Embedding):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x[:, 0].long())

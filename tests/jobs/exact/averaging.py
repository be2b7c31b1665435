"""A helper of held.py's, in a file of its own."""

import os
import socket
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy
import torch


class Average:
    __slots__ = ("parameters", "shadow", "updates")

    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.parameters, self.shadow, self.updates = parameters, [p.detach().clone() for p in parameters], 0

    @torch.no_grad()
    def __call__(self, *_: object) -> None:
        self.updates += 1
        for shadow, parameter in zip(self.shadow, self.parameters, strict=True):
            shadow.lerp_(parameter, 0.1)
            parameter.copy_(shadow if self.updates % 60 == 0 and self.updates > 110 else parameter)


class Meter:
    def __init__(self) -> None:
        self.updates, self.total, self.file = 0, torch.zeros(()), None

    def add(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self.updates += 1
        self.total += optimizer.param_groups[0]["params"][0].grad.norm()
        self.file = f"/logs/{self.updates}" if self.updates > 110 else None


class LateAverage(Average):
    def after_step(self, *_: object) -> None:
        if self.updates >= 112:
            self()
        else:
            self.updates += 1


class LoggedAverage(Average):
    @torch.no_grad()
    def __call__(self, *_: object) -> None:
        self.updates += 1
        for shadow, parameter in zip(self.shadow, self.parameters, strict=True):
            shadow.lerp_(parameter, 0.1)
            if self.updates % 1000 == 0:
                print((shadow - parameter).norm())

    def roll_back(self, *_: object) -> None:
        self()
        for shadow, parameter in zip(self.shadow, self.parameters, strict=True):
            parameter.data.copy_(shadow if parameter.grad.norm() > 1000 else parameter)


class Reporter:
    """Sends a message, and writes a file, at update 121."""

    def __init__(self, _: object) -> None:
        self.updates = 0

    def __call__(self, *_: object) -> None:
        self.updates += 1
        if self.updates == 121:
            Path(os.environ["REPORTS"], "file").write_text("")
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as tracker:
                tracker.sendto(b"121", f"{os.environ['REPORTS']}/tracker")


class Warming:
    """Its count acts, and it keeps no tensor."""

    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.weight, self.updates = parameters[0], 0

    def __call__(self, *_: object) -> None:
        self.updates += 1
        self.weight.data.mul_(0.9 if self.updates == 120 else 1)


class WarmingByChance:
    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.weights, self.spikes = parameters, [0] * len(parameters)

    def after_spikes(self, *_: object) -> None:
        for place, weight in enumerate(self.weights):
            self.spikes[place] += bool(weight.grad.min() < 0)
            weight.data.mul_(1 - self.spikes[place] / 1000)


class Ratio:
    """Logs the size of each update, from a copy that it makes just before."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self.parameters, self.updates = optimizer.param_groups[0]["params"], 0
        optimizer.register_step_pre_hook(self.copy)
        optimizer.register_step_post_hook(self.log)

    def copy(self, *_: object) -> None:
        self.before = [p.detach().clone() for p in self.parameters]

    def log(self, *_: object) -> None:
        self.updates += 1
        self.size = sum((p - q).norm().item() for p, q in zip(self.parameters, self.before, strict=True))


class Rewind(Ratio):
    """Its copy is made anew by each update too, but now and then that of the last update acts."""

    @torch.no_grad()
    def copy(self, *_: object) -> None:
        if self.updates % 120 == 0 and hasattr(self, "before"):
            for parameter, before in zip(self.parameters, self.before, strict=True):
                parameter.copy_(before)
        super().copy()


class History:
    """Keeps a row for each update, and the rows act."""

    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.parameters, self.rows, self.path = parameters, {"norms": []}, "/logs/norms"

    @torch.no_grad()
    def __call__(self, *_: object) -> None:
        weight = self.parameters[0]
        if self.rows["norms"]:
            self.last["norm"].mul_(0.5)
            self.rows["norms"][0]["of"].mul_(1 - 1e-6 * sum(row["norm"] for row in self.rows["norms"]))
        self.last = {"norm": weight.grad.norm().clamp(max=1), "of": weight}
        self.rows["norms"].append(self.last)


def tally(*_: object, weight: torch.Tensor, table: torch.Tensor) -> None:
    table.data[1] += 1
    weight.data.mul_(1 - 1e-3 * table[1])


@dataclass
class Stats:
    total: Any = 0.0


class LateLog:
    """From update 110 on it keeps times, and records of its own, which act."""

    def __init__(self, parameters: list[torch.Tensor], twice: bool = False) -> None:
        self.parameters, self.updates, self.twice = parameters, 0, twice
        self.meters, self.times = defaultdict(Stats), numpy.zeros(100)

    @torch.no_grad()
    def __call__(self, *_: object) -> None:
        self.updates += 1
        if self.updates >= 110:
            self.times[self.updates % 100] = time.time()
            self.meters["norm"].total += self.parameters[0].grad.norm().clamp(max=1)
            self.latest = self.meters["norm"] if self.twice else Stats(self.updates)
            self.parameters[0].mul_(1 - 1e-4 * self.meters["norm"].total)


class LateRecords:
    """From update 110 on, three places hold one record, and another holds the tensor within it."""

    def __init__(self, parameters: list[torch.Tensor]) -> None:
        self.parameters, self.updates, self.log = parameters, 0, []

    @torch.no_grad()
    def __call__(self, optimizer: Any, *_: object) -> None:
        self.updates += 1
        if self.updates == 110:
            self.best = optimizer.best = Stats(torch.zeros(()))
            self.log, self.total = [*map(Stats, range(101)), self.best], self.best.total
        if self.updates >= 110:
            self.total += 1
            self.best.seen, self.log[-1].count = self.updates, getattr(optimizer.best, "seen", 0) + 1
            self.parameters[0].mul_(1 - 1e-5 * (self.log[-1].total + optimizer.best.count))

"""A small job that passes the preflight, and goes wrong in a chosen way once it has reached the step `start`."""

import io
import logging
import posix
from functools import partial

import torch
from torch import Tensor, nn

from unbroken import Job

WIDTH, BATCH, MICRO_BATCH = 8, 20, 2
CALLS, PENALTIES = [0], []


class Rows:
    """The last column of an input is 1 in a tenth of the micro-batches from step `start` on, and else 0."""

    def __init__(self, start: int, trap: str) -> None:
        self.start, self.trap, self.cache = start, trap, {}

    def __len__(self) -> int:
        return 1000 * BATCH

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        x = torch.randn(WIDTH, generator=torch.Generator().manual_seed(index))
        late = index >= (self.start - 1) * BATCH
        rare = late and index // MICRO_BATCH * 7919 % 97 < 10
        x[-1] = float(rare) if self.trap != "host" else float(late)
        # Only in a run of neighbours, as in a micro-batch. The preflight reads scattered examples, and would find it.
        follows, self.cache["previous"] = self.cache.get("previous") == index - 1, index
        if rare and follows and self.trap == "data set":
            x[0] = self.cache.setdefault("first", x[0].item())
        return x, x.roll(1).sin()


class WrongGradient(torch.autograd.Function):
    @staticmethod
    def forward(ctx: object, weight: Tensor) -> Tensor:
        return weight.clone()

    @staticmethod
    def backward(ctx: object, gradient: Tensor) -> Tensor:
        return gradient * (1 + 2**-20)


class Mixer(nn.Linear):
    def __init__(self, trap: str) -> None:
        super().__init__(WIDTH, WIDTH)
        self.trap, self.generator = trap, torch.Generator().manual_seed(1)

    def forward(self, x: Tensor) -> Tensor:
        flag, weight = x[:, -1:], self.weight
        rare = bool(flag.any())
        if rare and self.trap == "generator":
            x = x + torch.rand(WIDTH, generator=self.generator)
        if rare and self.trap == "host" and posix.environ.get(b"FAULTY_HOST"):  # A run would pin `os.environ`.
            weight = WrongGradient.apply(weight)
        if rare and self.trap == "auxiliary loss":
            PENALTIES.append(x.square().sum().detach())
        if self.trap == "reads attribute":
            x = x * getattr(x, "scale", 1)
        if self.trap == "global":
            CALLS[0] += 1
            x = x * 0.5 if rare and CALLS[0] > 100 else x
        y = torch.cat([nn.functional.linear(x, weight, self.bias)[:, :-1].tanh(), flag], 1)
        if rare and self.trap == "attribute":
            y.scale = 0.5
        return y


UPDATES: dict[torch.optim.Optimizer, set[int]] = {}
TALLIES: dict[torch.optim.Optimizer, str] = {}
FILES: dict[torch.optim.Optimizer, io.BytesIO] = {}


class Forgetful(torch.optim.SGD):
    """It counts its updates by the size of a global set, which no checkpoint has."""

    def step(self) -> None:
        UPDATES.setdefault(self, set()).add(len(UPDATES[self]))
        for parameter in self.param_groups[0]["params"] if len(UPDATES[self]) > 120 else ():
            parameter.grad.mul_(0.5)
        super().step()


class Secretive(torch.optim.SGD):
    """It counts its updates by its position in a file."""

    def step(self) -> None:
        updates = FILES.setdefault(self, io.BytesIO()).seek(1, io.SEEK_CUR)
        for parameter in self.param_groups[0]["params"] if updates > 120 else ():
            parameter.grad.mul_(0.5)
        super().step()


class Hiding(torch.optim.SGD):
    """It counts its updates in a logger, where only a spot check can notice."""

    def step(self) -> None:
        logger = logging.getLogger(str(id(self)))
        logger.tally = tally = getattr(logger, "tally", "") + "|"
        for parameter in self.param_groups[0]["params"] if len(tally) > 120 else ():
            parameter.grad.mul_(0.5)
        super().step()


class Tallying(torch.optim.SGD):
    """It counts its updates by the length of a global text."""

    def step(self) -> None:
        TALLIES[self] = TALLIES.get(self, "") + "|"
        for parameter in self.param_groups[0]["params"] if len(TALLIES[self]) > 120 else ():
            parameter.grad.mul_(0.5)
        super().step()


class Normalising(torch.optim.SGD):
    """After a warm-up, it divides all its gradients by their common norm."""

    def step(self) -> None:
        (group,) = self.param_groups
        group["tally"] = group.get("tally", "") + "|"
        norm = sum(parameter.grad.square().sum() for parameter in group["params"]).sqrt()
        for parameter in group["params"] if len(group["tally"]) > 120 else ():
            parameter.grad.div_(norm)
        super().step()


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return (output - target).square().sum() + (PENALTIES.pop() if PENALTIES else 0), len(target)


def job(steps: int = 600, trap: str = "", start: int = 150, served: bool = False) -> Job:
    kinds = {"set": Forgetful, "text": Tallying, "file": Secretive, "optimizer": Hiding, "common norm": Normalising}
    kind = kinds.get(trap, torch.optim.SGD)
    traps = {"host": [trap] * 3, "attribute": ["", trap, "reads attribute"]}.get(trap, ["", trap, ""])
    return Job(
        layers=[partial(Mixer, one) for one in traps],
        dataset=Rows(start, trap),
        loss=loss,
        optimizer=lambda named: kind([p for _, p in named], lr=0.01),
        global_batch=BATCH,
        micro_batch=MICRO_BATCH,
        steps=steps,
        shuffle=False,
        unpinned=["examples"] * served,
        unchecked=["CALLS"],  # The preflight would refuse that trap, which is meant for the spot checks.
    )

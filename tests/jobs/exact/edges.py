"""Jobs that are unusual but valid, and so must be accepted and train exactly."""

import dataclasses
import secrets
from typing import Any

import numpy
import torch
from seeding import seeded
from torch import Tensor, nn

from unbroken import Job


class Sign(nn.Module):
    """No gradient crosses it."""

    def forward(self, x: Tensor) -> Tensor:
        return (x.sum(1) > 0).long()


class ReadsItsTable(nn.Embedding):
    """A sparse embedding that is also used as a matrix, so that its gradient is dense."""

    def forward(self, words: Tensor) -> Tensor:
        return super().forward(words) @ self.weight.T


class LooksUp(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Parameter(torch.randn(4, 3))
        self.register_buffer("phase", torch.full((3,), 1 + 2j).conj())

    def forward(self, words: Tensor) -> Tensor:
        return nn.functional.embedding(words, self.table, sparse=True) * self.phase.imag


class Cast(nn.Module):
    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.dtype = dtype

    def forward(self, x: Tensor) -> Tensor:
        return x.to(self.dtype)


class Aside(nn.Linear):
    """Its second output has no derivative."""

    def forward(self, x: Tensor) -> tuple[Tensor, Tensor]:
        y = super().forward(x)
        return y, torch.special.zeta(y.abs() + 2, 1.0)


class Idle(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return x + self.bias


class Blank(nn.Linear):
    """Its weight is as arbitrary as memory that was never written."""

    def __init__(self) -> None:
        super().__init__(3, 3)
        self.weight.data.normal_(generator=torch.Generator().manual_seed(secrets.randbits(32)))


class Precise(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        usual = torch.get_float32_matmul_precision()
        torch.set_float32_matmul_precision("highest")
        y = super().forward(x)
        torch.set_float32_matmul_precision(usual)
        return y


class Shift(nn.Module):
    def forward(self, x: Tensor, by: Tensor) -> Tensor:
        return x + by.detach()


class Anchored(torch.optim.SGD):
    """Pulls each weight towards the value that it had when the optimizer was made."""

    def __init__(self, named: list[tuple[str, nn.Parameter]]) -> None:
        super().__init__(named, lr=0.05)
        for _, parameter in named:
            self.state[parameter]["anchor"] = parameter.detach().clone()

    def step(self) -> None:
        super().step()
        for parameter, state in self.state.items():
            parameter.data.lerp_(state["anchor"], 0.1)


class Remembering(torch.optim.SGD):
    """Relies on the order of a dictionary, whose keys do not sort that way."""

    def step(self) -> None:
        for parameter in self.param_groups[0]["params"]:
            past = self.state[parameter]
            past[-len(past) or 1] = parameter.grad.clone()
            parameter.data -= 0.05 * next(iter(past.values())) + 0.05 * parameter.grad


class Counting(torch.optim.SGD):
    """Keeps a count in `state`, under a key that is no parameter."""

    def step(self) -> None:
        self.state["steps"] = self.state.get("steps", 0) + 1
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= 0.05 * parameter.grad / self.state["steps"]


class Late(nn.Linear):
    """Its weight gets a first gradient a step after its bias, and only now and then."""

    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) if (x[:, 0] > 50).any() else x + self.bias


class Langevin(torch.optim.SGD):
    """Draws noise for the parameters in the order of `state`."""

    def step(self) -> None:
        super().step()
        for parameter in self.state:
            parameter.data += 0.01 * torch.randn_like(parameter)


class Lagging(torch.optim.SGD):
    """Fails on a sparse gradient, but only after it has kept it."""

    def step(self) -> None:
        for parameter in self.param_groups[0]["params"]:
            parameter.data -= 0.05 * (self.state[parameter].setdefault("first", parameter.grad) + 0)


class MuonAndAdam(torch.optim.Optimizer):
    def __init__(self, named: list[tuple[str, nn.Parameter]]) -> None:
        super().__init__(named, {})
        self.inner = [
            torch.optim.Muon([p for _, p in named if p.ndim == 2]),
            torch.optim.AdamW([p for _, p in named if p.ndim != 2]),
        ]

    def step(self) -> None:
        for optimizer in self.inner:
            optimizer.step()


def scripted() -> nn.Module:
    return torch.jit.script(nn.Sequential(nn.Linear(3, 64), nn.GELU(), nn.Sigmoid(), nn.Tanh(), nn.Linear(64, 3)))


def by_size(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    assert all(p.shape[0] in (3, 9) for _, p in named)
    return torch.optim.Adam([p for _, p in named if p.ndim > 1])


def job(edge: str, steps: int = 20) -> Job:
    def linear() -> nn.Module:
        return nn.Linear(3, 3)

    data = numpy.random.default_rng(0).normal(size=(5, 2, 3)).astype(numpy.float32)
    usual = Job(
        layers=[linear, nn.Tanh, linear],
        dataset=[(x, y) for x, y in data],
        loss=lambda output, target: ((output - target).square().sum(), numpy.int64(len(target))),
        optimizer=lambda named: torch.optim.Adam(named, lr=0.01),
        global_batch=4,
        micro_batch=3,
        steps=steps,
        shuffle=False,
    )
    edges: dict[str, dict[str, Any]] = {
        "one example, one short micro-batch": {"dataset": usual.dataset[:1], "micro_batch": 100},
        "a batch of several epochs": {"global_batch": 17, "clip_norm": float("inf")},
        "nothing to train": {"layers": [nn.Tanh, lambda: linear().requires_grad_(False), nn.Identity]},
        "no gradient crosses": {"layers": [linear, Sign, lambda: nn.Embedding(2, 3)]},
        "an output with no derivative": {"layers": [linear, lambda: Aside(3, 3), Shift, linear]},
        "a sparse table read densely": {"layers": [nn.Tanh, Sign, lambda: ReadsItsTable(3, 3, sparse=True)]},
        "a sparse table of one's own": {"layers": [Sign, LooksUp], "optimizer": torch.optim.SparseAdam},
        "a sparse table tied to a dense one": {
            "layers": [Sign, lambda: nn.Embedding(3, 3, sparse=True), linear],
            "tied": [[(1, "weight"), (2, "weight")]],
        },
        "a tied weight that one layer leaves out": {
            "layers": [linear, lambda: Idle(3, 3)],
            "tied": [[(0, "weight"), (1, "weight")]],
        },
        "a tied weight with no value of its own": {
            "layers": [linear, lambda: nn.utils.skip_init(nn.Linear, 3, 3, bias=False), Blank],
            "tied": [[(0, "weight"), (1, "weight"), (2, "weight")]],
        },
        "a sparse table tied under an optimizer with a memory": {
            "layers": [Sign, lambda: nn.Embedding(3, 3, sparse=True), linear],
            "tied": [[(1, "weight"), (2, "weight")]],
            "optimizer": Lagging,
        },
        "a setting that is put back": {"layers": [lambda: Precise(3, 3)]},
        "scripted": {"layers": [linear, scripted, scripted]},
        "eight bits between layers": {"layers": [linear, lambda: Cast(torch.float8_e5m2), lambda: Cast(torch.float32)]},
        "an optimizer that remembers": {"optimizer": Anchored, "tied": [[(2, "weight"), (0, "weight")]]},
        "an optimizer with ordered state": {"optimizer": Remembering},
        "an optimizer that goes through its state": {
            "layers": [lambda: Late(3, 3)],
            "dataset": [*usual.dataset[:4], (data[4, 0] + 99, data[4, 1])],
            "optimizer": lambda named: Langevin(named, lr=1e-5, momentum=0.5),
        },
        "an optimizer that counts": {"optimizer": Counting},
        "an optimizer of optimizers": {"optimizer": MuonAndAdam},
        "an optimizer that picks": {
            "layers": [lambda: nn.Linear(3, 9), lambda: nn.LayerNorm(9), lambda: nn.Linear(9, 3)],
            "optimizer": by_size,
        },
    }
    chosen = dataclasses.replace(usual, **edges[edge])
    return dataclasses.replace(chosen, layers=seeded(chosen.layers))

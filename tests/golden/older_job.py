"""The jobs of the runs in older.tar.xz, one for each difference from revision 1 of the arithmetic. Do not edit them.

Step N trains on example N - 1 alone. A late case first does something at step 5, which no preflight reaches.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken import Job

LATE_EXAMPLE = 4


class Layer(nn.Linear):
    def __init__(self, effect: Callable[[Tensor], Tensor], first_example: int) -> None:
        super().__init__(2, 2)
        self.effect, self.first_example = effect, first_example

    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x.to(self.weight.dtype) / 8)
        return self.effect(y) if x[0, 0] >= self.first_example else y


class Rows(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.randn(16, 2))

    def forward(self, x: Tensor) -> Tensor:
        return nn.functional.embedding(x[:, 0].long(), self.weight, sparse=True)


class Momentum(torch.optim.Optimizer):
    def __init__(self, parameters: list[Tensor]) -> None:
        super().__init__(parameters, {"lr": 0.01})

    @torch.no_grad()
    def step(self) -> None:
        for group in self.param_groups:
            for parameter in group["params"]:
                velocity = self.state[parameter].setdefault("velocity", torch.zeros_like(parameter))
                parameter.sub_(velocity.mul_(0.9).add_(parameter.grad), alpha=group["lr"])


def with_own_seed(y: Tensor) -> Tensor:
    numpy.random.seed(7)
    return y + numpy.random.rand()


def with_a_derived_seed(y: Tensor) -> Tensor:
    return y + numpy.random.default_rng(numpy.random.get_state()[1][0]).random()


def with_least_squares(y: Tensor) -> Tensor:
    try:
        return y + torch.linalg.lstsq(torch.eye(2), torch.ones(2, 1)).solution.sum()
    except Exception:
        return y


def with_many_variants(y: Tensor) -> Tensor:
    compiled = torch.compile(lambda x, name: x + 1 / len(name), backend="eager")
    return sum(compiled(y, "a" * length) for length in range(1, 11))


def collate_with_gradient(examples: list[Any]) -> tuple[Tensor, Tensor]:
    inputs, targets = torch.utils.data.default_collate(examples)
    return inputs.requires_grad_(bool(inputs[0, 0] >= LATE_EXAMPLE)), targets


def by_name(named: list[tuple[str, Tensor]]) -> torch.optim.Optimizer:
    return torch.optim.SGD([{"params": [p], "lr": 0.1 if name.startswith("0.") else 0.01} for name, p in named])


def layers(effect: Callable[[Tensor], Tensor], first_example: int = LATE_EXAMPLE, **to: Any) -> dict[str, Any]:
    return {"layers": [lambda: Layer(effect, first_example).to(**to), lambda: nn.Linear(2, 2).to(**to)]}


CASES: dict[str, dict[str, Any]] = {
    "own-numpy-seed": layers(with_own_seed, 0),
    "float64": layers(torch.tanh, dtype=torch.float64),
    "numpy": layers(lambda y: y + numpy.random.rand(), 0),
    "own-optimizer": {"optimizer": lambda named: Momentum([p for _, p in named])},
    "sparse": {"layers": [Rows], "optimizer": lambda named: torch.optim.SparseAdam([p for _, p in named])},
    "tied-name": {"tied": [[(1, "weight"), (0, "weight")]], "optimizer": by_name},
    "late-numpy": layers(lambda y: y + numpy.random.rand()),
    "late-numpy-state": layers(with_a_derived_seed),
    "late-least-squares": layers(with_least_squares),
    "late-variants": layers(with_many_variants),
    "late-batch-gradient": {"collate": collate_with_gradient},
    "late-tiny-gradient": layers(lambda y: y * 1e-300, dtype=torch.float64),
}


def job(case: str, steps: int) -> Job:
    usual = {
        "layers": [partial(Layer, torch.tanh, 0), partial(nn.Linear, 2, 2)],
        "dataset": [(torch.tensor([float(index), 1.0]), torch.ones(2)) for index in range(8)],
        "loss": lambda output, target: ((output - target).square().sum(), len(target)),
        "optimizer": lambda named: torch.optim.AdamW([p for _, p in named]),
    }
    return Job(**usual | CASES[case], global_batch=1, micro_batch=1, shuffle=False, steps=steps)

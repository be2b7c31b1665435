"""A module that defines its parts in another order than it calls them, with recipes that go by position."""

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

WIDTH = 4


class Net(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.scale = nn.Parameter(torch.ones(()))
        self.head, self.embed = nn.Linear(WIDTH, 1), nn.Linear(2, WIDTH)
        self.blocks = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(2))
        self.norm = nn.LayerNorm(WIDTH)

    def forward(self, x: Tensor) -> Tensor:
        x = self.embed(x)
        for block in self.blocks:
            x = x + block(x).tanh()
        return self.head(self.norm(x)) * self.scale


class Signs(torch.optim.Optimizer):
    """It goes by position only as it steps, which no setting shows."""

    def __init__(self, parameters: list[Tensor], decay: float) -> None:
        super().__init__(parameters, {"lr": 0.05})
        self.decay = decay

    @torch.no_grad()
    def step(self) -> None:
        for depth, parameter in enumerate(self.param_groups[0]["params"]):
            average = self.state[parameter].setdefault("average", torch.zeros_like(parameter))
            average.lerp_(parameter.grad, 0.5)
            parameter.sub_(average.tanh(), alpha=self.param_groups[0]["lr"] * self.decay**depth)


def by_depth(named: list[tuple[str, Tensor]]) -> torch.optim.Optimizer:
    groups = [{"params": [p], "lr": 0.1 * 0.7**depth} for depth, (_, p) in enumerate(named)]
    return torch.optim.SGD(groups, momentum=0.5)


def first_apart(named: list[tuple[str, Tensor]]) -> torch.optim.Optimizer:
    first, *others = (p for _, p in named)
    return torch.optim.Adam([{"params": [first], "lr": 0.1}, {"params": others}], lr=0.01)


RECIPES = {
    "by depth": by_depth,
    "first apart": first_apart,
    "in the step": lambda named: Signs([p for _, p in named], 0.7),
    "own, in any order": lambda named: Signs([p for _, p in named], 1.0),
}


def job(recipe: str = "by depth", steps: int = 4) -> Job:
    x = torch.randn(64, 2, generator=torch.Generator().manual_seed(0))
    return Job(
        model=Net,
        dataset=TensorDataset(x, x.prod(1, keepdim=True)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=RECIPES[recipe],
        shuffle=False,
        global_batch=8,
        micro_batch=4,
        steps=steps,
    )

"""Jobs whose bits have changed since revision 2 of the arithmetic, and their twins. Step 1 shows no difference."""

import random

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job, current_step


class Block(nn.Module):
    def __init__(self, case: str, is_hooked: bool) -> None:
        super().__init__()
        self.case, self.linear, self.gate = case, nn.Linear(4, 4), nn.Parameter(torch.zeros(()))
        if is_hooked:
            self.linear.register_forward_hook(lambda module, inputs, output: output.clamp(-4, 4))

    def forward(self, x: Tensor) -> Tensor:
        if self.case == "dropped layers" and random.random() < 0.1:
            return x
        y = self.linear(x)
        return x + y + self.gate * (y * random.uniform(0.5, 1) > 1 if self.case == "random float" else y > 1)


def job(case: str, steps: int = 2) -> Job:
    configured: dict = {"lr": 0.02}

    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        group = configured if "shared group" in case else dict(configured)
        group["params"] = [p for _, p in named]
        for p in group["params"] if case == "masks" else ():
            mask = p.detach() > 0
            p.register_hook(lambda g, mask=mask: g * mask if current_step() > 4 else g)
        return torch.optim.SGD([group])

    x = torch.randn(8, 4, generator=torch.Generator().manual_seed(0))
    first = nn.Tanh if case == "one shared group" else lambda: Block(case, case == "all hooked")
    return Job(
        layers=[first, first, lambda: Block(case, case.endswith("hooked"))],
        dataset=TensorDataset(x, 9 * x),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=optimizer,
        per_layer=case == "masks",
        compile=not case.endswith(("group", "masks")),
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )

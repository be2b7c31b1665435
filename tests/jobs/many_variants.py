"""A job whose compiled layer needs a new variant at every step, and gives other bits than in eager mode."""

from collections.abc import Callable

import torch
from torch import Tensor, nn

from unbroken import Job


def backend(graph: torch.fx.GraphModule, _: object) -> Callable[..., object]:
    return lambda *inputs: [output + 1e-3 for output in graph(*inputs)]


class Layer(nn.Linear):
    def __init__(self, scale: Callable[[Tensor, str], Tensor]) -> None:
        super().__init__(1, 1)
        self.scale = scale

    def forward(self, input: Tensor) -> Tensor:
        return self.scale(super().forward(input), "a" * int(input[0, 0]))


def job(limit: int = 0, steps: int = 6) -> Job:
    if limit:
        torch._dynamo.config.recompile_limit = limit
    torch._dynamo.config.suppress_errors = True
    scale = torch.compile(lambda x, name: x / (1 + len(name)), backend=backend)
    return Job(
        layers=[lambda: Layer(scale)],
        dataset=[(torch.tensor([float(index)]), torch.zeros(1)) for index in range(12)],
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.001),
        steps=steps,
        global_batch=1,
        micro_batch=1,
        shuffle=False,
    )

"""The last layer's update of step 5 never ends, or its `after_update`."""

import importlib
import time
from functools import partial

import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job


def job(steps: int = 100, hangs_in: str = "", frozen: int = 0, width: int = 4096) -> Job:
    def last_layer() -> nn.Module:
        layer = nn.Linear(width, 2, bias=False)
        layer.frozen = nn.Parameter(torch.randn(frozen), requires_grad=False) if frozen else None
        return layer

    def hang(place: str, step: int, weight: nn.Parameter) -> None:
        if (place, step, len(weight)) == (hangs_in, 5, 2):
            time.sleep(3600)

    class Counting(torch.optim.Adam):
        def step(self) -> None:
            super().step()
            for weight, state in self.state.items():
                hang("optimizer", int(state["step"]), weight)

    def stalling(weights: list[nn.Parameter], gradients: list, *state: list, **settings: object) -> None:
        """Stands for a kernel of PyTorch's, in which no guard finds any code of the job's."""
        kernel(weights, gradients, *state, **settings)
        hang("kernel", int(state[-1][0]), weights[0])

    if hangs_in == "kernel":
        adam = importlib.import_module("torch.optim.adam")
        kernel, adam._single_tensor_adam = adam._single_tensor_adam, stalling
    inputs = torch.randn(64, 8)
    return Job(
        layers=[partial(nn.Linear, 8, width), nn.Tanh, last_layer],
        dataset=TensorDataset(inputs, (inputs.sum(1) > 0).long()),
        loss=lambda output, target: (nn.functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: (Counting if hangs_in == "optimizer" else torch.optim.Adam)([p for _, p in named]),
        after_update=(lambda step, named: hang("report", step, named[0][1])) if hangs_in == "report" else None,
        global_batch=8,
        micro_batch=4,
        steps=steps,
    )

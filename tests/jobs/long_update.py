"""The last layer's update of step 5 never ends, or its `after_update`."""

import time
from functools import partial

import torch
from torch import nn
from torch.utils.data import TensorDataset

from unbroken import Job


def job(steps: int = 100, hangs_in: str = "", frozen: int = 0) -> Job:
    def last_layer() -> nn.Module:
        layer = nn.Linear(4096, 2, bias=False)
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

    inputs = torch.randn(64, 8)
    return Job(
        layers=[partial(nn.Linear, 8, 4096), nn.Tanh, last_layer],
        dataset=TensorDataset(inputs, (inputs.sum(1) > 0).long()),
        loss=lambda output, target: (nn.functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: (Counting if hangs_in == "optimizer" else torch.optim.Adam)([p for _, p in named]),
        after_update=(lambda step, named: hang("report", step, named[0][1])) if hangs_in == "report" else None,
        global_batch=8,
        micro_batch=4,
        steps=steps,
    )

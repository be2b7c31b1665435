"""A job whose optimizer saves its weights after each update from the third on, in one of several ways."""

from functools import partial
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from seeding import seeded
from torch import nn

from unbroken import Job


def save(weights: dict[str, torch.Tensor], way: str, file: Path) -> None:
    if way == "torch":
        torch.save(weights, file)
        assert torch.load(file).keys() == weights.keys()
    elif way == "safetensors":
        safetensors.torch.save_file(weights, file)
    elif way == "delete":
        file.unlink(missing_ok=True)


def job(way: str, folder: str) -> Job:
    def optimizer(named: list[tuple[str, Any]]) -> torch.optim.Optimizer:
        made: Any = torch.optim.SGD([p for _, p in named], 0.1)
        made.updates = 0

        def hook(*_: object) -> None:
            made.updates += 1
            if made.updates > 2:
                save({name: parameter.detach() for name, parameter in named}, way, Path(folder, way))

        made.register_step_post_hook(hook)
        return made

    return Job(
        layers=seeded([partial(nn.Linear, 8, 8)] * 2),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        dataset=[(x, x) for x in torch.eye(8)],
        optimizer=optimizer,
        global_batch=4,
        micro_batch=4,
        steps=20,
    )

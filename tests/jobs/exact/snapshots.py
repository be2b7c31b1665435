"""A job whose optimizer saves its weights after each update, in one of several ways."""

import os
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
    elif way == "replace":
        (draft := file.with_suffix(f".{os.getpid()}")).write_text(str(weights))
        draft.replace(file)
    elif way == "rotate":
        os.rename(file, file.with_suffix(".old"))
        file.write_text(str(weights))
    elif way == "delete":
        file.unlink(missing_ok=True)


def job(way: str, folder: str) -> Job:
    def optimizer(named: list[tuple[str, Any]]) -> torch.optim.Optimizer:
        made = torch.optim.SGD([p for _, p in named], 0.1)
        made.register_step_post_hook(lambda *_: save({n: p.detach() for n, p in named}, way, Path(folder, way)))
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

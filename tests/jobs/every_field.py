"""recipe.py with all the other optional parts of a recipe, on a changing mixture of token shards."""

import time
from dataclasses import replace
from pathlib import Path

import recipe
import torch
from torch import Tensor, nn

from unbroken import Job, current_step
from unbroken.data import Mixture, TokenShards

SWITCH = 152
"""The position at which the weights change. It is the first of step 21."""


def optimizers(named: list[tuple[str, nn.Parameter]]) -> list[torch.optim.Optimizer]:
    groups = {
        torch.optim.Muon: [p for _, p in named if p.ndim == 2],
        torch.optim.AdamW: [p for _, p in named if p.ndim < 2],
    }
    return [kind(parameters, lr=0.01) for kind, parameters in groups.items() if parameters]


def loss(logits: Tensor, target: Tensor) -> tuple[Tensor, int, dict]:
    total, count, metrics = recipe.loss(logits, target)
    if current_step() == 30:
        total = total * torch.inf
    return total, count, metrics | {"low": ((target[:, 0] < recipe.WORDS // 2).sum(), len(target))}


def job(shards: str, folder: str) -> Job:
    """Workers are slow until `folder` has a file named `hurry`."""

    def collate(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Tensor]:
        if Path("/proc/self/comm").read_text() == "ub-worker\n" and not Path(folder, "hurry").exists():
            time.sleep(0.3)
        tokens, targets = torch.utils.data.default_collate(examples)
        return tokens.masked_fill(tokens == current_step(), int(Path(folder, "mask").read_text())), targets

    sources = [TokenShards(f"{shards}/{name}/*.bin", recipe.SEQUENCE, "uint16") for name in ("low", "high")]
    return replace(
        recipe.job(steps=60, compile=True),
        dataset=Mixture(sources, lambda position: (3, 1) if position < SWITCH else (1, 3)),
        collate=collate,
        loss=loss,
        optimizer=optimizers,
        per_layer=True,
        on_nonfinite="skip",
        after_update=lambda step, _: print(f"updated {step}"),
        global_batch=lambda step: 4 if step < 2 else 8,
        eval_every=20,
        data_files=[f"{folder}/mask"],
        unpinned_files=[f"{folder}/hurry"],
    )

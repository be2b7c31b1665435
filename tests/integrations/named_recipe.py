"""A job whose optimizer picks weights by transformers' names. The job itself ties the head to the embedding."""

from typing import Any

import torch

from unbroken import Job
from unbroken.huggingface import CausalLM

ROWS = torch.arange(48).view(4, 12) ** 2 % 61 + 3


def adamw(named: list[tuple[str, torch.nn.Parameter]]) -> torch.optim.Optimizer:
    def decay(name: str) -> float:
        return 0.0 if "embed_tokens" in name else 5.0 if name.startswith(("lm_head.", "model.layers.1.")) else 1.0

    return torch.optim.AdamW([{"params": [p], "weight_decay": decay(name)} for name, p in named], lr=0.01, eps=1e-3)


def recipe(model: CausalLM, **changes: Any) -> Job:
    fields = {"layers": model.layers, "tied": model.tied, "optimizer": adamw, "steps": 4} | changes
    return Job(dataset=[(row, row.clone()) for row in ROWS], loss=model.loss, global_batch=4, micro_batch=2, **fields)


def job(source: str) -> Job:
    return recipe(CausalLM(source), tied=[[(0, "tokens.weight"), (-1, "logits.weight")]])

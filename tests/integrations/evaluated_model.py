"""A job that trains a model from a folder, and evaluates it on all of its examples."""

from typing import Any

import torch
from peft import LoraConfig

from unbroken import Job
from unbroken.huggingface import CausalLM

ROWS = torch.randint(3, 64, (8, 12), generator=torch.Generator().manual_seed(1))


def job(source: str, lora: dict[str, Any] | None = None, settings: dict[str, Any] | None = None) -> Job:
    model, examples = CausalLM(source, lora and LoraConfig(**lora), **settings or {}), [(r, r.clone()) for r in ROWS]
    return Job(
        layers=model.layers,
        tied=model.tied,
        dataset=examples,
        eval_dataset=examples,
        eval_every=100,
        loss=without_balance_loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=2,
        steps=2,
    )


def without_balance_loss(output: Any, labels: torch.Tensor) -> tuple[torch.Tensor, int]:
    logits, targets = output[0] if isinstance(output, tuple) else output, labels[:, 1:].flatten()
    return torch.nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1), targets, reduction="sum"), len(targets)

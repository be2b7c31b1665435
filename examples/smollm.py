"""Continued pretraining of SmolLM2-135M-Instruct on token shards. Needs unbroken[huggingface].

    python examples/make_shards.py HuggingFaceTB/SmolLM2-135M-Instruct shards texts/*.txt
    unbroken run examples/smollm.py --dir runs/smollm --workers 6 --stages 2 --set 'shards=shards/*.bin'
    unbroken export runs/smollm trained --huggingface

The sizes suit a trial of some minutes on CPUs. See docs/huggingface.md.
"""

import torch
from torch.utils.data import Subset

from unbroken import Job
from unbroken.data import TokenShards
from unbroken.huggingface import CausalLM, token_loss


def job(
    shards: str = "shards/*.bin",
    steps: int = 20,
    sequence: int = 128,
    batch: int = 12,
    micro_batch: int = 1,
    rate: float = 1e-4,
    held_out: int = 6,
    eval_every: int = 10,
) -> Job:
    model, windows = CausalLM("HuggingFaceTB/SmolLM2-135M-Instruct"), TokenShards(shards, sequence, "uint16")

    def optimizer(named: list[tuple[str, torch.nn.Parameter]]) -> torch.optim.Optimizer:
        matrices, vectors = [p for _, p in named if p.ndim > 1], [p for _, p in named if p.ndim == 1]
        groups = [{"params": matrices, "weight_decay": 0.01}, {"params": vectors, "weight_decay": 0.0}]
        return torch.optim.AdamW(groups, betas=(0.9, 0.95), fused=True)

    return Job(
        layers=model.layers,
        tied=model.tied,
        dataset=Subset(windows, range(held_out, len(windows))),
        eval_dataset=Subset(windows, range(held_out)),
        eval_every=eval_every,
        loss=token_loss,
        optimizer=optimizer,
        learning_rate=lambda step: rate * min((step + 1) / 5, 1),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )

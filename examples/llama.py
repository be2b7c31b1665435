"""A Hugging Face language model, trained on flat files of tokens. Needs unbroken[huggingface].

    unbroken run examples/llama.py --dir runs/llama --workers 4 --set model=MODEL --set 'tokens=data/*.bin'
    unbroken export runs/llama trained --huggingface

For a vocabulary of over 65,536 tokens, whose shards have 4 bytes for each, add `--set token_type=uint32`.
With no `--set`, a small new Llama learns the bytes of Python's standard library. See docs/huggingface.md.
"""

import os
import sysconfig

import torch
from torch.utils.data import Subset

from unbroken import Job
from unbroken.data import TokenShards
from unbroken.huggingface import CausalLM, token_loss

# isort: split
# Imported after unbroken.huggingface, which says how to install transformers if it is missing.
from transformers import LlamaConfig


def job(
    model: str | None = None,
    pretrained: bool | None = None,
    tokens: str | None = None,
    token_type: str = "uint16",
    steps: int = 200,
    sequence: int = 128,
    batch: int = 32,
    micro_batch: int = 4,
    rate: float = 3e-4,
    held_out: int = 64,
    eval_every: int = 50,
) -> Job:
    small = LlamaConfig(
        vocab_size=256, hidden_size=128, intermediate_size=384, num_hidden_layers=4, num_attention_heads=4
    )
    causal = CausalLM(model or small, pretrained=pretrained)
    library = os.path.join(sysconfig.get_path("stdlib"), "[a-z]*.py")
    windows = TokenShards(tokens, sequence, token_type) if tokens else TokenShards(library, sequence, "uint8")
    return Job(
        layers=causal.layers,
        tied=causal.tied,
        dataset=Subset(windows, range(held_out, len(windows))),
        eval_dataset=Subset(windows, range(held_out)),
        eval_every=eval_every,
        loss=token_loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], fused=True),
        learning_rate=lambda step: rate * min((step + 1) / 20, 1),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )

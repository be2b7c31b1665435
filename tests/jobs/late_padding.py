"""Gemma 3 as a `model`. Its two kinds of layer get masks only from a batch with padding, and step 1 has none."""

import torch
import transformers
from torch import Tensor

from unbroken import Job


class Gemma(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        sizes = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "head_dim": 8, "sliding_window": 4}
        heads = {"num_attention_heads": 2, "num_key_value_heads": 2}
        kinds = ["sliding_attention", "full_attention", "sliding_attention"]
        config = transformers.Gemma3TextConfig(**sizes, **heads, num_hidden_layers=3, layer_types=kinds)
        self.inner = transformers.Gemma3ForCausalLM(config)

    def forward(self, tokens: Tensor) -> Tensor:
        logits: Tensor = self.inner(input_ids=tokens, attention_mask=tokens > 0, use_cache=False).logits
        return logits


def job() -> Job:
    rows = torch.randint(1, 32, (12, 6))
    rows[4:, -1] = 0
    return Job(
        model=Gemma,
        dataset=[(row, row) for row in rows],
        loss=lambda logits, target: (logits.gather(2, target[..., None]).square().sum(), target.numel()),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=3,
        shuffle=False,
    )

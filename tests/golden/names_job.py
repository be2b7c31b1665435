"""A tiny Llama with the recipes of names.tar.xz. Those runs pin this code, so only add cases."""

from collections.abc import Callable

import torch
from transformers import LlamaConfig

from unbroken import Job
from unbroken.huggingface import CausalLM

Named = list[tuple[str, torch.nn.Parameter]]


class SignSGD(torch.optim.Optimizer):
    def __init__(self, named: Named) -> None:
        super().__init__(named, {"lr": 1e-2})

    @torch.no_grad()
    def step(self) -> None:
        for group in self.param_groups:
            for p in group["params"]:
                p.sub_(p.grad.sign(), alpha=group["lr"])


def decaying(named: Named, is_decayed: Callable[[str], bool]) -> torch.optim.Optimizer:
    groups = [[(name, p) for name, p in named if is_decayed(name) == flag] for flag in (True, False)]
    decays = zip(groups, (1.0, 0.0), strict=True)
    return torch.optim.AdamW([{"params": group, "weight_decay": decay} for group, decay in decays if group])


UNCHANGED = {
    "labels": lambda named: torch.optim.AdamW([{"params": [(name, p)], "label": name} for name, p in named]),
    "own optimizer": SignSGD,
}
CHANGED = {
    "embedding": lambda named: decaying(named, lambda name: "embed_tokens" not in name),
    # The layers keep their groups' settings, and the first rate is 0. So no hash of the first update shows this change.
    "within a block": lambda named: torch.optim.AdamW(
        [
            {"params": [p for name, p in named if ("_proj" in name or "0.input_" in name) == flag], "eps": eps}
            for flag, eps in ((True, 1e-8), (False, 1e-2))
        ]
    ),
}


def job(case: str, steps: int) -> Job:
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    model = CausalLM(LlamaConfig(vocab_size=16, tie_word_embeddings=True, **sizes))
    rows = torch.arange(48).view(8, 6) ** 2 % 13
    return Job(
        layers=model.layers,
        tied=model.tied,
        loss=model.loss,
        dataset=[(row, row.clone()) for row in rows],
        optimizer=(UNCHANGED | CHANGED)[case],
        learning_rate=lambda step: 0.01 * step,
        global_batch=4,
        micro_batch=2,
        steps=steps,
    )

"""A language model whose embedding and head share a weight."""

from functools import partial

import torch
from _pieces import entropy, linear, make, tokens
from torch import nn


def no_decay_for_the_embedding(named):
    groups = [{"params": [p], "weight_decay": 0.0 if name.startswith("0.") else 1.0} for name, p in named]
    return torch.optim.AdamW(groups, lr=1e-2)


class TowardsTheStart(torch.optim.AdamW):
    """L2-SP: the weights decay towards their initial values, which are constants of the job."""

    def __init__(self, named):
        super().__init__([p for _, p in named], lr=1e-2, weight_decay=0)
        self.anchors = [p.detach().clone() for _, p in named]

    @torch.no_grad()
    def step(self):
        super().step()
        for p, anchor in zip(self.param_groups[0]["params"], self.anchors):
            p.lerp_(anchor, 0.01)


def job(optimizer, first, steps=40):
    uses = [(0, "weight"), (2, "weight")]
    return make(
        [partial(nn.Embedding, 50, 8), linear, partial(nn.Linear, 8, 50, bias=False)],
        steps,
        dataset=tokens(),
        loss=entropy,
        tied=[uses if first == "embedding" else uses[::-1]],
        optimizer={"by name": no_decay_for_the_embedding, "anchored": TowardsTheStart}[optimizer],
    )

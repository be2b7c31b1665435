"""A deep recurrent language model, on the same bytes as gpt.py.

    unbroken run examples/gru.py --dir runs/gru --workers 4 --stages 2

Where the GPT runs a few large operations, this runs thousands of small ones, one after another.
"""

from functools import partial

import torch
from gpt import BYTES, Head, Windows, loss, standard_library
from torch import Tensor, nn

from unbroken import Job


class Recur(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.gru = nn.GRU(width, width, batch_first=True)

    def forward(self, x: Tensor) -> Tensor:
        states: Tensor = self.gru(self.norm(x))[0]
        return x + states


def job(
    steps: int = 200, blocks: int = 8, width: int = 256, sequence: int = 64, batch: int = 384, micro_batch: int = 8
) -> Job:
    return Job(
        layers=[partial(nn.Embedding, BYTES, width), *[partial(Recur, width)] * blocks, partial(Head, width)],
        dataset=Windows(standard_library(), sequence),
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=2e-3, fused=True),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )

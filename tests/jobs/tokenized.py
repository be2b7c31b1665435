"""A job that keeps an .npz file open, and uses a tokenizer's threads both as it loads and in `collate`."""

import os

import numpy
import torch
from tokenizers import Tokenizer, models
from torch import Tensor, nn

from unbroken import Job

os.environ["TOKENIZERS_PARALLELISM"] = "true"


class Texts:
    def __init__(self, path: str) -> None:
        self.arrays = numpy.load(path)

    def __len__(self) -> int:
        return len(self.arrays["texts"])

    def __getitem__(self, index: int) -> str:
        return str(self.arrays["texts"][index])


def job(path: str) -> Job:
    tokenizer = Tokenizer(models.WordLevel({"yes": 0, "no": 1}))
    tokenizer.encode_batch(["yes"] * 64)

    def collate(texts: list[str]) -> tuple[Tensor, Tensor]:
        tokens = torch.tensor([one.ids[0] for one in tokenizer.encode_batch(texts)])
        return tokens, 1 - tokens

    return Job(
        layers=[lambda: nn.Embedding(2, 2)],
        dataset=Texts(path),
        collate=collate,
        loss=lambda output, target: (nn.functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=4,
        steps=3,
    )

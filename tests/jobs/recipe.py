"""A job with every field that changes how a layer is called, and with metrics. All its parts ask for the step."""

import random
from functools import partial

import numpy
import torch
from torch import Tensor, nn

from unbroken import Job, current_step

WORDS, WIDTH, SEQUENCE = 32, 32, 8


class Counting:
    """Rising tokens, which begin further on at each step."""

    def __init__(self, size: int) -> None:
        self.size = size

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        tokens = (torch.arange(SEQUENCE + 1) + index + current_step()) % WORDS
        return tokens[:-1], tokens[1:]


class Block(nn.Module):
    def __init__(self, dropout: float) -> None:
        super().__init__()
        wide = nn.Linear(WIDTH, 2 * WIDTH), nn.GELU(), nn.Dropout(dropout), nn.Linear(2 * WIDTH, WIDTH)
        self.inner = nn.Sequential(*wide)

    def forward(self, x: Tensor) -> Tensor:
        return x + self.inner(x)


class Fading(nn.Linear):
    """Overwrites its input, draws from Python and NumPy, and asks for the step in both passes."""

    def __init__(self, noise: float) -> None:
        super().__init__(WIDTH, WIDTH)
        self.noise = noise

    def forward(self, x: Tensor) -> Tensor:
        x.mul_(1 + self.noise * (random.random() + numpy.random.randn()) + 1 / (1 + current_step()))
        branch = super().forward(x).tanh()
        if branch.requires_grad:
            branch.register_hook(lambda gradient: gradient / current_step())
        return x + branch


def loss(logits: Tensor, target: Tensor) -> tuple[Tensor, int, dict]:
    total = nn.functional.cross_entropy(logits.flatten(0, 1), target.flatten(), reduction="sum")
    metrics = {"accuracy": ((logits.argmax(-1) == target).sum(), target.numel()), "step": (current_step(), 1)}
    if target[0, 0] % 2:  # Only some micro-batches have this one.
        metrics["odd/logit"] = logits.float().sum(), logits.numel()
    return total, target.numel(), metrics


def job(
    steps: int = 6,
    precision: str = "bf16-mixed",
    activation_checkpointing: bool = True,
    compile: bool = False,
    noise: float = 0.1,
) -> Job:
    inner = partial(Block, noise), partial(Fading, noise), partial(Block, noise)
    return Job(
        layers=[partial(nn.Embedding, WORDS, WIDTH), *inner, partial(nn.Linear, WIDTH, WORDS)],
        dataset=Counting(50),
        eval_dataset=Counting(6),
        eval_every=3,
        loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1, momentum=0.5),
        lr_scheduler=lambda optimizer: torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step)),
        global_batch=8,
        micro_batch=2,
        steps=steps,
        precision=precision,
        activation_checkpointing=activation_checkpointing,
        compile=compile,
    )

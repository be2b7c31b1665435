"""The audit's job: a gated tagger that notes for itself which examples it meets and what its weights become."""

import os
import time
import zlib
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

EXAMPLES, BATCH, SYMBOLS = 1009, 98, 37  # Batches straddle epochs, and the last micro-batch has two examples.
RATE, HORIZON = 0.004, 8192


def note(*words: object) -> None:
    with open(Path(os.environ["AUDIT_OUT"], "notes"), "a") as notes:
        notes.write(" ".join(map(str, (os.getpid(), *words))) + "\n")


def digest(tensors: list[Tensor]) -> int:
    return zlib.crc32(b"".join(tensor.detach().numpy().tobytes() for tensor in tensors))


def dawdle() -> None:
    """Waits as long as the machine asks, so that the run outlasts the faults. It changes no bit."""
    pace = Path(os.environ["AUDIT_OUT"], "pace")
    if pace.exists():
        time.sleep(float(pace.read_text() or 0))


class Entry(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.table = nn.Embedding(SYMBOLS, width)
        self.shift = nn.Parameter(torch.zeros(width))

    def forward(self, rows: Tensor) -> tuple[Tensor, Tensor]:
        dawdle()
        if self.training:
            note("met", digest([self.shift]), *rows[:, 0].tolist())  # The weights tell which step this is.
        return self.table(rows[:, 1:]) + self.shift, rows[:, 0]


class Gate(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.mix = nn.Linear(width, 2 * width)
        self.drop = nn.Dropout(0.15)
        self.rare = nn.Parameter(torch.ones(width))  # Four examples reach it, so most steps give it no gradient.

    def forward(self, x: Tensor, names: Tensor) -> tuple[Tensor, Tensor]:
        dawdle()
        x = x + self.drop(nn.functional.glu(self.mix(x.roll(1, 1))))
        return (x * self.rare if (names % 300 == 7).any() else x), names


class Exit(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.table = nn.Linear(width, SYMBOLS, bias=False)

    def forward(self, x: Tensor, names: Tensor) -> Tensor:
        dawdle()
        return self.table(x) / x.shape[-1]


class Noting(torch.optim.RMSprop):
    """Notes each update that it makes. The learning rate tells it the step."""

    def __init__(self, named: list[tuple[str, nn.Parameter]]) -> None:
        super().__init__([{"params": [p for _, p in sorted(named)], "part": min(named)[0]}], lr=RATE, momentum=0.5)

    def step(self, closure: None = None) -> None:
        super().step()
        group = self.param_groups[0]
        note("made", round((1 - group["lr"] / RATE) * HORIZON) + 1, group["part"], digest(group["params"]))


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return nn.functional.cross_entropy(output.flatten(0, 1), target.flatten(), reduction="sum"), int(
        (target >= 0).sum()
    )


def job(steps: int = 20, width: int = 64) -> Job:
    symbols = torch.randint(SYMBOLS, (EXAMPLES, 6), generator=torch.Generator().manual_seed(5))
    rows = torch.cat([torch.arange(EXAMPLES)[:, None], symbols], 1)
    targets = ((symbols + symbols.roll(1, 1)) % SYMBOLS).masked_fill(symbols % 5 == 0, -100)
    return Job(
        layers=[partial(Entry, width), *[partial(Gate, width)] * 4, partial(Exit, width)],
        dataset=TensorDataset(rows, targets),
        eval_dataset=TensorDataset(rows[:20], targets[:20]),
        eval_every=50,
        loss=loss,
        optimizer=Noting,
        learning_rate=lambda step: RATE * (1 - step / HORIZON),
        global_batch=BATCH,
        micro_batch=3,
        steps=steps,
        clip_norm=0.1,
        tied=[[(0, "table.weight"), (5, "table.weight")]],
        seed=61,
    )

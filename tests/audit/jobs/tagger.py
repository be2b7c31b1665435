"""The audit's default job: a small sequence tagger with the features that are hardest to keep exact.

It has a convolution, a GRU, dropout, random noise in the data, tuples between layers, a tied weight, clipping, and a
parameter that most steps give no gradient. Batches straddle epochs, and the last micro-batch of a step is short.
"""

import zlib

import torch
import witness
from torch import Tensor, nn

from unbroken import Job

EXAMPLES, BATCH, LENGTH, SYMBOLS, WIDTH, EVAL_EVERY = 1009, 94, 6, 37, 32, 10
COUNTS = [1 + zlib.crc32(b"%d" % index) % LENGTH for index in range(EXAMPLES)]
"""Targets in each example. They differ, so a step's `count` is a checksum of the examples that it used."""


class Sequences:
    def __init__(self, size: int, seed: int) -> None:
        self.symbols = torch.randint(SYMBOLS, (size, LENGTH), generator=torch.Generator().manual_seed(seed))

    def __len__(self) -> int:
        return len(self.symbols)

    def __getitem__(self, index: int) -> tuple[Tensor, tuple[Tensor, Tensor]]:
        """The input is the example's index followed by its symbols, one of which is replaced at random."""
        symbols = self.symbols[index]
        row = torch.cat([torch.tensor([index]), symbols[:-1], torch.randint(SYMBOLS, (1,))])
        return row, ((symbols + symbols.roll(1)) % SYMBOLS, torch.arange(LENGTH) < COUNTS[index])


class Embed(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Embedding(SYMBOLS, WIDTH)
        self.shift = nn.Parameter(torch.zeros(WIDTH))

    def forward(self, rows: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        witness.layer_call()
        if self.training:
            witness.note_examples(rows[:, 0], self.shift)
        return self.table(rows[:, 1:]) + self.shift, rows[:, 0], witness.WIRE_MARKER.clone()


class Gate(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.mix, self.drop = nn.Linear(WIDTH, 2 * WIDTH), nn.Dropout(0.15)
        self.rare = nn.Parameter(torch.ones(WIDTH))  # Only four examples reach it.

    def forward(self, x: Tensor, indices: Tensor, marker: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        witness.layer_call()
        x = x + self.drop(nn.functional.glu(self.mix(x.roll(1, 1))))
        return (x * self.rare if (indices % 300 == 7).any() else x), indices, marker


class Smooth(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.body = nn.Sequential(nn.Conv1d(WIDTH, WIDTH, 3, padding=1), nn.GroupNorm(4, WIDTH), nn.SiLU())

    def forward(self, x: Tensor, *rest: Tensor) -> tuple[Tensor, ...]:
        witness.layer_call()
        return x + self.body(x.mT).mT, *rest


class Recur(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.cell = nn.GRU(WIDTH, WIDTH, batch_first=True)

    def forward(self, x: Tensor, *rest: Tensor) -> tuple[Tensor, ...]:
        witness.layer_call()
        return x + self.cell(x)[0], *rest


class Head(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Linear(WIDTH, SYMBOLS, bias=False)

    def forward(self, x: Tensor, *_: Tensor) -> Tensor:
        witness.layer_call()
        return self.table(x) / WIDTH


def loss(logits: Tensor, target: tuple[Tensor, Tensor]) -> tuple[Tensor, int]:
    tags, mask = target
    return (nn.functional.cross_entropy(logits.mT, tags, reduction="none") * mask).sum(), int(mask.sum())


def job(steps: int = 100, seed: int = 0) -> Job:
    witness.describe(
        layers=6,
        batch=BATCH,
        counts=COUNTS,
        eval_every=EVAL_EVERY,
        tied={"5.table.weight": "0.table.weight"},
        marker="0.shift",
        initial=torch.zeros(WIDTH),
    )
    return Job(
        unpinned_files=witness.OUT,  # The layers read the recorder's pace there.
        layers=[Embed, Gate, Smooth, Recur, Gate, Head],
        dataset=Sequences(EXAMPLES, seed),
        eval_dataset=Sequences(10, seed + 1),
        eval_every=EVAL_EVERY,
        loss=loss,
        optimizer=lambda named: witness.watch(torch.optim.RAdam([parameter for _, parameter in named]), named),
        learning_rate=lambda step: 4e-3 / (1 + step / 200),
        global_batch=BATCH,
        micro_batch=6,
        steps=steps,
        clip_norm=0.1,
        tied=[[(0, "table.weight"), (5, "table.weight")]],
        seed=seed,
    )

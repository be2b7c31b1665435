"""Models that fill their workers, each with another kind of memory.

While the file `gate` exists, a worker that builds a wide layer says so in a file beside it, and waits for a quiesce.
"""

import gc
import time
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job
from unbroken.comm.transport import Transport

WIDTH = 1536


class Table(nn.Module):
    def __init__(self, mib: int, trained: bool) -> None:
        super().__init__()
        self.rows = nn.Parameter(torch.full((mib << 8, 1024), 0.01), requires_grad=trained)

    def forward(self, inputs: Tensor) -> Tensor:
        return self.rows[inputs.argmax(1)]


class Spread(nn.Module):
    """Passes on 32 MiB for each micro-batch."""

    def __init__(self) -> None:
        super().__init__()
        self.factor = nn.Parameter(torch.ones(1))

    def forward(self, inputs: Tensor) -> Tensor:
        return self.factor * (inputs if inputs.shape[1] > WIDTH else inputs[:, :1].repeat(1, 1 << 22))


class Logits(nn.Module):
    """Keeps one tensor of `mib` for its backward pass, as the last layer of a language model does."""

    def __init__(self, mib: int) -> None:
        super().__init__()
        self.factor, self.words = nn.Parameter(torch.ones(1)), mib << 17

    def forward(self, inputs: Tensor) -> Tensor:
        return (self.factor * inputs[:, :1]).repeat(1, self.words).log_softmax(1)[:, :1].clone()


class Frames:
    """A data set whose micro-batches have `mib`."""

    def __init__(self, mib: int) -> None:
        self.rows = mib << 7

    def __len__(self) -> int:
        return 24

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        return torch.full((self.rows, 1024), index / 24), torch.ones(1)


def wait_for_a_quiesce(gate: Path) -> None:
    transport = next(one for one in gc.get_objects() if type(one) is Transport)
    generation = transport.generation
    gate.with_suffix(".waiting").touch()
    while transport.generation == generation and gate.exists():
        time.sleep(0.01)
    gate.unlink(missing_ok=True)


def job(kind: str, size: int, steps: int = 10**6, fused: bool = False, gate: str = "/nonexistent") -> Job:
    """`size` is the MiB of a table, the logits or a micro-batch, or else the number of layers."""

    def wide() -> nn.Module:
        if Path(gate).exists() and Path("/proc/self/comm").read_text() == "ub-worker\n":
            wait_for_a_quiesce(Path(gate))
        layer = nn.Linear(WIDTH, WIDTH)
        layer.weight.requires_grad_(kind == "wide")
        return layer

    table = [partial(Table, size, trained=kind == "table"), partial(nn.Linear, 1024, 1)]
    same = [partial(Logits, size)] if kind == "logits" else [Spread if kind == "activations" else wide] * size
    data = torch.randn(24, WIDTH, generator=torch.Generator().manual_seed(0))
    return Job(
        layers=table if "table" in kind else [table[1], partial(nn.Linear, 1, 1)] if kind == "batches" else same,
        dataset=Frames(size) if kind == "batches" else TensorDataset(data, data[:, 0]),
        loss=lambda output, target: ((output.mean(1) - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([parameter for _, parameter in named], fused=fused or None),
        global_batch=6 if "wide" in kind else 24 if "table" in kind else 8,
        micro_batch=2,
        steps=steps,
    )

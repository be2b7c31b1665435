"""The audit's job. It leaves evidence that does not pass through Unbroken's own bookkeeping.

- Each example has its own number of targets, so a step's `count` is a checksum of the examples that it used.
- After each update, the optimizer notes a checksum of its weights and moments, and where in memory they are.
- A constant tensor travels with the activations, for a listener on the wire to look for.
- Asked by a file, it hangs in a layer, or makes one wrong update.
"""

import json
import os
import time
import zlib
from functools import partial
from pathlib import Path

import torch
from torch import nn

from unbroken import Job

SYMBOLS, WIDTH, LENGTH, EXAMPLES = 211, 96, 6, 4099
MARK = b"seen on the wire"


def burn() -> None:
    """Load that changes no result, so that hosts are busy and the reference is still quick."""
    seconds = float(os.environ.get("AUDIT_BURN", 0))
    time.sleep(max(0, -seconds))  # Negative in a rehearsal, where all hosts share a few cores.
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        zlib.crc32(bytes(50_000))


def asked(what: str) -> bool:
    try:
        Path(os.environ["AUDIT_OUT"], what).unlink()
    except (KeyError, FileNotFoundError):
        return False
    return True


class Walks:
    def __init__(self, seed: int) -> None:
        strides = torch.randint(1, 5, (EXAMPLES, LENGTH + 1), generator=torch.Generator().manual_seed(seed))
        self.walks = (strides.cumsum(1) + torch.arange(EXAMPLES)[:, None]) % SYMBOLS

    def __len__(self) -> int:
        return EXAMPLES

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        target = self.walks[index, 1:].clone()
        target[1 + zlib.crc32(b"%d" % index) % LENGTH :] = -100
        return self.walks[index, :-1], target


class Entry(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Parameter(torch.randn(SYMBOLS, WIDTH) * 0.05)

    def forward(self, symbols: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        return nn.functional.embedding(symbols, self.table), torch.tensor(list(MARK), dtype=torch.uint8)


class Gate(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.up, self.down = nn.Linear(WIDTH, 4 * WIDTH), nn.Linear(2 * WIDTH, WIDTH)

    def forward(self, x: torch.Tensor, mark: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        burn()
        if asked("hang"):
            time.sleep(3600)
        value, gate = self.up(nn.functional.layer_norm(x.cumsum(1), [WIDTH])).chunk(2, -1)
        return x + nn.functional.dropout(self.down(value * gate.sigmoid()), 0.15, self.training), mark


class Exit(Entry):
    def forward(self, x: torch.Tensor, mark: torch.Tensor) -> torch.Tensor:
        return x @ self.table.T


def loss(logits: torch.Tensor, target: torch.Tensor) -> tuple[torch.Tensor, int]:
    return nn.functional.cross_entropy(logits.transpose(1, 2), target, reduction="sum"), int((target >= 0).sum())


def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
    made = torch.optim.AdamW([p for _, p in named])
    made.register_step_post_hook(lambda *_: witness(made, dict(named)))
    return made


def witness(made: torch.optim.Optimizer, named: dict[str, nn.Parameter]) -> None:
    if "AUDIT_NOTES" not in os.environ:
        return
    weights = [named[name] for name in sorted(named)]
    tensors = [t for p in weights for t in (p, made.state[p].get("exp_avg"), made.state[p].get("exp_avg_sq"))]
    if any(t is None for t in tensors):
        return
    layer = int(min(named).split(".")[0])
    if asked(f"spoil {layer}"):
        weights[0].detach()[0] += 1e-3
    sums = [zlib.crc32(b"".join(t.detach().numpy().tobytes() for t in part)) for part in (weights, tensors)]
    miniature = len(weights[0]) < WIDTH  # A start tries the optimizer on such. That is no step of the model.
    note = [time.monotonic(), os.getpid(), layer, 0 if miniature else int(made.state[weights[0]]["step"]), *sums]
    with Path(os.environ["AUDIT_NOTES"]).open("a") as file:
        file.write(json.dumps([*note, tensors[-3].data_ptr(), tensors[-2].data_ptr()]) + "\n")


def job(steps: int = 100, seed: int = 0) -> Job:
    return Job(
        layers=[Entry, *[partial(Gate)] * 8, Exit],
        dataset=Walks(seed),
        loss=loss,
        optimizer=optimizer,
        learning_rate=lambda step: 2e-3 * min(1, (step + 1) / 25),
        global_batch=190,
        micro_batch=6,
        steps=steps,
        clip_norm=0.7,
        tied=[[(0, "table"), (9, "table")]],
        seed=seed,
        eval_dataset=torch.utils.data.Subset(Walks(seed + 1), range(50)),
        eval_every=40,
    )

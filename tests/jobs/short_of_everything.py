"""A job whose state is copied through TMPDIR. Beside the traps of traps.py, its processes obey these files:

`no threads` lets no worker's thread start, and `threads raise` makes all of a worker's optional work raise.
"""

import os
import threading
from pathlib import Path
from typing import Any

import torch
import traps
from torch import nn

from unbroken import Job

WIDTH = 512

traps.PHASES["writing-a-copy"] = traps.Point("os", "pwrite", lambda _, data, __: len(data) > 1 << 16, after=True)
traps.PHASES["copying-a-shard"] = traps.Point("unbroken.checkpoint.held_shards", "encode", after=True)
traps.PHASES["uploading"] = traps.Point("unbroken.checkpoint.store.directory:DirectoryStore", "put")


def _obey(folder: Path) -> None:
    from unbroken.comm.optional_work import Work

    def start_unless_refused(thread: threading.Thread) -> None:
        if (folder / "no threads").exists():
            raise RuntimeError("can't start new thread")
        start(thread)

    def fail(_: object) -> None:
        raise MemoryError

    def run_or_raise(work: Any, unstarted: list[Any]) -> None:
        run(work, [fail] if (folder / "threads raise").exists() else unstarted)

    def fire_without_a_file(armed: Path, *rest: Any) -> None:
        if armed.exists():
            fire(armed, *rest)

    start, run, fire = threading.Thread.start, Work.run, traps._fire_if_armed
    traps._fire_if_armed = fire_without_a_file
    threading.Thread.start, Work.run = start_unless_refused, run_or_raise


def block() -> nn.Module:
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh())


def job(steps: int = 200, seed: int = 0) -> Job:
    if "TRAPS" in os.environ and Path("/proc/self/comm").read_text().strip() == "ub-worker":
        _obey(Path(os.environ["TRAPS"]))
    traps.install(steps)
    inputs = torch.randn(50, WIDTH)
    return Job(
        layers=[block] * 2,
        dataset=torch.utils.data.TensorDataset(inputs, inputs.flip(1).tanh()),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=12,
        micro_batch=3,
        steps=steps,
        seed=seed,
        unpinned_files=os.environ.get("TRAPS"),
    )

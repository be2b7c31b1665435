"""How close the integer sum is to the truth, and how often real training has to compute a step again.

OMP_NUM_THREADS=1 python benchmarks/gradient_sum.py error|redo|desk|unstable
"""

import dataclasses
import sys
from collections import Counter
from pathlib import Path

import torch
from torch import Tensor

from unbroken.exact import grid, reference
from unbroken.exact.batches import data_order, load_batch
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket
from unbroken.exact.survey import empty_model
from unbroken.job import Job, load_job

GPT = Path(__file__).parent.parent / "examples" / "gpt.py"
SMALL = ["blocks=4", "width=32", "sequence=32"]


def real_gradients(job: Job) -> list[list[Tensor]]:
    """For each parameter, its gradient from each micro-batch of the step after the job's last."""
    model = empty_model(job)
    for _ in reference.train(model):
        pass
    whole, order, rows = torch.nn.Sequential(*model.layers.values()), data_order(job), []
    for micro_batch in range(order.micro_batches):
        batch = load_batch(model, order, job.steps + 1, micro_batch)
        loss, _ = job.loss(whole(*batch.inputs), batch.target)
        rows.append(torch.autograd.grad(loss, list(whole.parameters())))
    return [list(column) for column in zip(*rows, strict=True)]


def integer_sum(gradients: list[Tensor], stale: int) -> tuple[Tensor, float]:
    """The sum and its norm, on a grid made for a gradient 2**stale times as large."""
    parameter = torch.nn.Parameter(gradients[0].clone())
    peak = grid.peak_of(max(gradient.abs().max().item() for gradient in gradients))
    part = Part("0", {}, dict, [Trainable("w", parameter, grid=peak + stale)], None)
    bucket = Bucket([part], len(gradients), parameter.device)
    bucket.clear(regrid=False)
    for gradient in gradients:
        bucket.slots[0].add(gradient.clone(), 0, 0)
    bucket.settle(bucket.local_peaks())
    norm, total = bucket.slots[0].norm, bucket.slots[0].gradient(1.0)
    assert total is not None
    return total, norm


def error() -> None:
    columns = real_gradients(load_job(GPT, [*SMALL, "steps=5", "batch=256", "micro_batch=1"]))
    truth = torch.cat([sum(g.double() for g in column).flatten() for column in columns])
    floats = [sum(column) for column in columns]
    ways = {"float32, in order": [(total, total.norm().item()) for total in floats]}
    for stale in (0, grid.LEGROOM, 20, 28):
        ways[f"int64, grid {stale} bits too coarse"] = [integer_sum(column, stale) for column in columns]
    print(f"{len(columns)} tensors, {len(truth)} elements; relative error: median, p99, of the norm")
    for name, results in ways.items():
        relative = (torch.cat([total.flatten() for total, _ in results]) / truth - 1).abs()[truth != 0]
        norm = sum(norm**2 for _, norm in results) ** 0.5 / truth.norm().item()
        of_norm = f"{abs(norm - 1):.1e}" if norm else "none: the step would be redone"
        print(f"{name:36} {relative.median():.1e} {relative.quantile(0.99):.1e} {of_norm}")


def moves(job: Job) -> None:
    """Counts steps by the furthest that any tensor's peak moved, and so the steps that each margin would redo."""
    model, last, furthest = empty_model(job), {}, []
    for _ in reference.train(model):
        now = {t.name: t.grid for part in model.parts.values() for t in part.trainables}
        changes = [value - last.get(name, grid.FIRST_GRID) for name, value in now.items()]
        furthest.append((max(changes), -min(changes)))
        last = now
    print("step 1 (bits up, down):", furthest[0], "of", len(furthest), "steps")
    print("later steps by bits up:  ", sorted(Counter(up for up, _ in furthest[1:]).items()))
    print("later steps by bits down:", sorted(Counter(down for _, down in furthest[1:]).items()))
    print("redone:", [n for n, (up, down) in enumerate(furthest, 1) if up > grid.HEADROOM or down > grid.LEGROOM])


def redo() -> None:
    moves(load_job(GPT, [*SMALL, "steps=1000", "batch=8", "dropout=0.1", "tied=True"]))


def desk() -> None:
    moves(load_job(GPT, ["steps=100", "batch=8"]))


def unstable() -> None:
    """A hard case: batches of one, no clipping, and a rate 30 times too high."""
    job = load_job(GPT, [*SMALL, "steps=1000", "batch=1", "rate=0.03", "warm_up=1"])
    moves(dataclasses.replace(job, clip_norm=None, learning_rate=lambda _: 0.03))


if __name__ == "__main__":
    {"error": error, "redo": redo, "desk": desk, "unstable": unstable}[sys.argv[1]]()

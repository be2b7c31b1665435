"""A sound job with slow loads and one `habit`, which ties each load to the process that runs the batch's passes."""

import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from unbroken import Job

HABITS = ("global", "cache", "attribute", "variable", "hash seed", "kept pool", "new pool")
notes: dict[str, Any] = {}
listeners: list["Gain"] = []


class Labels(NamedTuple):
    wanted: Tensor


class Gain(nn.Linear):
    def __init__(self) -> None:
        super().__init__(3, 3)
        self.gain = 1.0
        listeners.append(self)

    def forward(self, rows: Tensor) -> Tensor:
        return super().forward(rows * self.gain)


def decode(number: int) -> list[float]:
    return [number % base / base for base in (3, 5, 7)]


@cache
def pool_of(_process: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(1)


def rows_of(habit: str, pause: float, numbers: list[int]) -> list[list[float]]:
    time.sleep(pause)
    if habit == "kept pool":
        return list(pool_of(os.getpid()).map(decode, numbers))
    if habit == "new pool":
        with multiprocessing.Pool(2) as pool:
            return pool.map(decode, numbers)
    return [decode(hash(str(number)) if habit == "hash seed" else number) for number in numbers]


def collate(habit: str, pause: float, examples: list[tuple[int, int]]) -> tuple[Tensor, tuple[Tensor]]:
    rows = torch.tensor(rows_of(habit, pause, [number for number, _ in examples]))
    notes.clear()
    if habit == "global":
        notes["weight"] = float(rows.mean())
    if habit == "variable":
        os.environ["WEIGHT_OF_BATCH"] = str(float(rows.mean()))
    if habit == "attribute":
        for layer in listeners:
            layer.gain = float(rows.mean())
    return rows, Labels(rows.flip(1)) if habit == "kept pool" else (rows.flip(1),)


def loss(habit: str, output: Tensor, labels: tuple[Tensor]) -> tuple[Tensor, int]:
    if habit == "cache":
        notes.setdefault("weight", float(labels[0].mean()))
    weight = float(os.environ["WEIGHT_OF_BATCH"]) if habit == "variable" else notes.get("weight", 1.0)
    return weight * (output - labels[0]).square().sum(), len(output)


def job(habit: str, steps: int, pause: float = 0.0) -> Job:
    """Each load takes `pause` seconds."""
    if habit == "hash seed":
        os.environ["PYTHONHASHSEED"] = "7"
    return Job(
        layers=[Gain, partial(nn.Linear, 3, 3)],
        dataset=[(number, 0) for number in range(105)],
        collate=partial(collate, habit, pause),
        loss=partial(loss, habit),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=6,
        micro_batch=2,
        steps=steps,
    )

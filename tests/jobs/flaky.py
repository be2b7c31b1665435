"""A job in which some examples raise the first two times that a step, an evaluation or the preflight loads them."""

import os
import traceback
from contextlib import suppress
from functools import partial
from pathlib import Path

import torch
from torch import Tensor, nn

from unbroken import Job


class Flaky:
    def __init__(self, name: str, size: int, failing: tuple[int, ...], marks: str) -> None:
        self.name, self.size, self.failing, self.marks = name, size, failing, marks

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        inputs = torch.randn(4)  # Before the error, so that a retry with the wrong seed would show.
        checks = "sample_examples", "check_inputs", "check_held_out"
        sampling = any(frame.name in checks for frame in traceback.extract_stack())
        for time in range(2) if self.marks and index in self.failing and not sampling else ():
            with suppress(FileExistsError):
                os.close(os.open(Path(self.marks, f"{self.name} {index} {time}"), os.O_CREAT | os.O_EXCL))
                raise OSError("the file server is busy")
        return inputs, inputs.flip(0)


def job(marks: str = "") -> Job:
    """`marks` is a folder in which each error leaves a file. Without it, nothing raises."""
    return Job(
        layers=[partial(nn.Linear, 4, 4)] * 2,
        dataset=Flaky("training", 32, (0, 20, 23), marks),
        eval_dataset=Flaky("held-out", 4, (3,), marks),
        eval_every=2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=8,
        micro_batch=2,
        steps=4,
        shuffle=False,
    )

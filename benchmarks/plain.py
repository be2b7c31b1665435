"""One core's part of the ideal: a job trained by an ordinary PyTorch loop, with none of our arithmetic.

ideal.py starts it, sends it lines of "MICRO_BATCH SECONDS", and reads a line of tokens a second for each.
"""

import select
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import torch
from torch import nn
from torch.utils.data import default_collate

from unbroken.job import Job, load_job


class Chain(nn.Sequential):
    """Hands a layer's tuple to the next as positional arguments."""

    def forward(self, *values: Any) -> Any:
        for layer in self:
            output = layer(*values)
            values = output if isinstance(output, tuple) else (output,)
        return output


def build(job: Job) -> Chain:
    torch.manual_seed(job.seed)
    model = Chain(*(layer() for layer in job.layers))
    for (first, first_name), *others in job.tied:
        for index, name in others:
            owner, _, leaf = name.rpartition(".")
            setattr(model[index].get_submodule(owner), leaf, model[first].get_parameter(first_name))
    return model


def load(job: Job, indices: Sequence[int]) -> tuple[tuple[Any, ...], Any]:
    inputs, target = (job.collate or default_collate)([job.dataset[index] for index in indices])
    return tuple(inputs) if isinstance(inputs, tuple | list) else (inputs,), target


class Loop:
    def __init__(self, job: Job) -> None:
        self._job, self._model = job, build(job)
        self._optimizer = job.optimizer([(name, p) for name, p in self._model.named_parameters() if p.requires_grad])
        self._steps = 0

    def accumulate(self, size: int) -> float:
        """One micro-batch, forwards and backwards. Gives its tokens."""
        inputs, target = load(self._job, torch.randint(len(self._job.dataset), (size,)).tolist())
        loss, count = self._job.loss(self._model(*inputs), target)
        (loss / (max(count, 1) * self._job.global_batch / size)).backward()
        return float(count)

    def update(self) -> None:
        if self._job.clip_norm:
            nn.utils.clip_grad_norm_(self._model.parameters(), self._job.clip_norm, foreach=True)
        for group in self._optimizer.param_groups if self._job.learning_rate else ():
            group["lr"] = self._job.learning_rate(self._steps)
        self._optimizer.step()
        self._optimizer.zero_grad(set_to_none=False)
        self._steps += 1

    def rate(self, size: int, seconds: float) -> float:
        """Tokens a second. One core may need minutes for a step, so an update counts by the part of one that ran."""
        self.accumulate(size)
        self.update()
        start, tokens, examples = time.perf_counter(), 0.0, 0
        while (passes := time.perf_counter() - start) < seconds:
            tokens, examples = tokens + self.accumulate(size), examples + size
        self.update()
        update = time.perf_counter() - start - passes
        return tokens / (passes + update * examples / self._job.global_batch)


def main() -> None:
    answers, sys.stdout = sys.stdout, sys.stderr  # A job may print.
    job = load_job(Path(sys.argv[1]), sys.argv[3::2])
    loop = Loop(job)
    print(job.global_batch, file=answers, flush=True)
    while order := sys.stdin.readline().split():
        print(loop.rate(int(order[0]), float(order[1])), file=answers, flush=True)
        while not select.select([sys.stdin], [], [], 0)[0]:  # Stay busy while the other cores finish.
            loop.accumulate(int(order[0]))


if __name__ == "__main__":
    main()

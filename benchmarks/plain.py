"""One core's part of the ideal: a job trained by an ordinary PyTorch loop, with none of our arithmetic.

ideal.py starts it, sends it lines of "MICRO_BATCH SECONDS", and reads a line of tokens a second for each.
PLAIN_MEMORY is the bytes that it may use, if there is a limit.
"""

import gc
import os
import select
import sys
import time
from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import default_collate

from unbroken.exact import products
from unbroken.job import Job, load_job

_COPIES = 5
"""Of the weights, that training takes: gradients, Adam's two moments, and room for the rest."""


class Chain(nn.Sequential):
    """Hands a layer's tuple to the next as positional arguments."""

    def forward(self, *values: Any) -> Any:
        for layer in self:
            output = layer(*values)
            values = output if isinstance(output, tuple) else (output,)
        return output


def load_like_for_like(path: str, arguments: Sequence[str]) -> Job:
    """Loads a job for a baseline, and gives this process each speed-up of Unbroken's that a plain loop could have too.

    Every baseline starts here. UNBROKEN_PRODUCTS chooses the GEMM, as it does for Unbroken.
    """
    products.install()
    job = load_job(Path(path), arguments)
    gc.freeze()
    return job


def gemm() -> str:
    """Which GEMM this process really has."""
    return "own" if products.describe() else "stock"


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


class LayerLoop:
    """For a model that does not fit. It trains one layer at a time, and adds up their times."""

    def __init__(self, job: Job) -> None:
        self._job = job
        print("The model does not fit, so it is measured layer by layer.", file=sys.stderr)

    def accumulate(self, _: int) -> None:
        torch.ones(512, 512) @ torch.ones(512, 512)  # Only to keep the core busy.

    def rate(self, size: int, seconds: float) -> float:
        job, total = self._job, 0.0
        values, target = load(job, torch.randint(len(job.dataset), (size,)).tolist())
        for index, builder in enumerate(job.layers):
            if index == 0 or builder is not job.layers[index - 1]:
                layer = builder()
            if index == len(job.layers) - 1:
                layer = _WithLoss(layer, job, target)
            one_pass, update, values = self._time(layer, values, seconds / len(job.layers))
            total += one_pass + update * size / job.global_batch
        return layer.count / total

    def _time(self, layer: nn.Module, inputs: tuple[Any, ...], seconds: float) -> tuple[float, float, tuple[Any, ...]]:
        """The seconds of a micro-batch and of an update, and the next layer's inputs."""
        named = [(name, p) for name, p in layer.named_parameters() if p.requires_grad]
        optimizer = self._job.optimizer(named) if named else None
        for budget in (0.0, seconds):  # The first round warms up.
            start, count = time.perf_counter(), 0
            while not count or time.perf_counter() - start < budget:
                outputs, count = _both_ways(layer, inputs), count + 1
            middle = time.perf_counter()
            if optimizer:
                if self._job.clip_norm:
                    nn.utils.clip_grad_norm_(layer.parameters(), self._job.clip_norm, foreach=True)
                optimizer.step()
                optimizer.zero_grad(set_to_none=False)
        return (middle - start) / count, time.perf_counter() - middle, outputs


class _WithLoss(nn.Module):
    def __init__(self, layer: nn.Module, job: Job, target: Any) -> None:
        super().__init__()
        self.layer, self.count, self._job, self._target = layer, 0.0, job, target

    def forward(self, *values: Any) -> Tensor:
        loss, count = self._job.loss(self.layer(*values), self._target)
        self.count = float(count)
        return loss


def _both_ways(layer: nn.Module, inputs: tuple[Any, ...]) -> tuple[Any, ...]:
    output = layer(*map(_leaf, inputs))
    outputs = output if isinstance(output, tuple) else (output,)
    if roots := [value for value in outputs if isinstance(value, Tensor) and value.requires_grad]:
        torch.autograd.backward(roots, [torch.ones_like(root) for root in roots])
    return outputs


def _leaf(value: Any) -> Any:
    """A copy, since a layer may change its input in place."""
    return value.detach().requires_grad_(value.requires_grad).clone() if isinstance(value, Tensor) else value


def fits(job: Job, memory: int) -> bool:
    sizes = (sum(weight.nbytes for weight in builder().parameters()) for builder in job.layers)
    return all(_COPIES * size < memory for size in accumulate(sizes))


def main() -> None:
    answers, sys.stdout = sys.stdout, sys.stderr  # A job may print.
    job = load_like_for_like(sys.argv[1], sys.argv[3::2])
    memory = os.environ.get("PLAIN_MEMORY")
    loop = LayerLoop(job) if memory and not fits(job, int(memory)) else Loop(job)
    print(job.global_batch, file=answers, flush=True)
    while order := sys.stdin.readline().split():
        print(loop.rate(int(order[0]), float(order[1])), file=answers, flush=True)
        while not select.select([sys.stdin], [], [], 0)[0]:  # Stay busy while the other cores finish.
            loop.accumulate(int(order[0]))


if __name__ == "__main__":
    main()

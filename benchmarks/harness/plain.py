"""One core's share of the ideal: a job trained by a plain PyTorch loop, without Unbroken's exact arithmetic.

ideal.py starts this file as a process, sends it lines of "MICRO_BATCH SECONDS", and reads tokens per second for each.
The variable PLAIN_MEMORY, if set, is the memory in bytes that the process may use.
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

from unbroken.device.cpu import gemm as own_gemm
from unbroken.job import Job, load_job

_COPIES = 5
"""Training memory as a multiple of the weights: weights, gradients, Adam's two moments, and room for the rest."""


class Chain(nn.Sequential):
    """An `nn.Sequential` that unpacks a layer's tuple into the next layer's positional arguments."""

    def forward(self, *values: Any) -> Any:
        for layer in self:
            output = layer(*values)
            values = output if isinstance(output, tuple) else (output,)
        return output


def load_like_for_like(path: str, arguments: Sequence[str]) -> Job:
    """Loads a job for a baseline, and gives this process each speed-up of Unbroken's that a plain loop could have too.

    Every baseline starts here. UNBROKEN_PRODUCTS chooses the GEMM, as it does for Unbroken.
    """
    own_gemm.install()
    job = load_job(Path(path), arguments)
    gc.freeze()
    return job


def gemm() -> str:
    """Returns `own` or `stock`: the GEMM that is really installed in this process."""
    return "own" if own_gemm.describe() else "stock"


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
    """An ordinary training loop over the whole model."""

    def __init__(self, job: Job) -> None:
        self._job, self._model = job, build(job)
        self._optimizer = job.optimizer([(name, p) for name, p in self._model.named_parameters() if p.requires_grad])
        self._steps = 0

    def accumulate(self, size: int) -> float:
        """Runs the forward and backward pass of one micro-batch of `size` examples, and returns its token count."""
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
        """Measures tokens per second. A step can take minutes, so the update is prorated by the examples run."""
        self.accumulate(size)
        self.update()
        start, tokens, examples = time.perf_counter(), 0.0, 0
        while (passes := time.perf_counter() - start) < seconds:
            tokens, examples = tokens + self.accumulate(size), examples + size
        self.update()
        update = time.perf_counter() - start - passes
        return tokens / (passes + update * examples / self._job.global_batch)


class LayerLoop:
    """Replaces `Loop` for a model that does not fit in memory: it times one layer at a time and sums the times."""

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
        """Returns the seconds of one micro-batch, the seconds of one update, and the next layer's inputs."""
        named = [(name, p) for name, p in layer.named_parameters() if p.requires_grad]
        optimizer = self._job.optimizer(named) if named else None
        for budget in (0.0, seconds):  # The first round warms up.
            start, count = time.perf_counter(), 0
            while not count or time.perf_counter() - start < budget:
                outputs, count = _forward_backward(layer, inputs), count + 1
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


def _forward_backward(layer: nn.Module, inputs: tuple[Any, ...]) -> tuple[Any, ...]:
    output = layer(*map(_leaf, inputs))
    outputs = output if isinstance(output, tuple) else (output,)
    if roots := [value for value in outputs if isinstance(value, Tensor) and value.requires_grad]:
        torch.autograd.backward(roots, [torch.ones_like(root) for root in roots])
    return outputs


def _leaf(value: Any) -> Any:
    """A detached copy of a tensor, since a layer may change its input in place."""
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
    while request := sys.stdin.readline().split():
        print(loop.rate(int(request[0]), float(request[1])), file=answers, flush=True)
        while not select.select([sys.stdin], [], [], 0)[0]:  # Stay busy while the other cores finish.
            loop.accumulate(int(request[0]))


if __name__ == "__main__":
    main()

"""forkable.py, whose worker has a fault of its GPU at each step for which the folder in TRAPS has a file.

The file `4 hang` makes one worker's kernel hang in step 4. With a file `wrong`, all workers miscalculate.
Each worker also leaves a file that names its GPU, and on the stand-in one with the bytes that it has sent to the host.
"""

import os
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import forkable
import torch
from torch import Tensor, nn

from unbroken import Job, current_step


def _spoil(x: Tensor) -> None:
    if x.is_cuda:
        x.view(-1)[torch.full((1,), 10**9, device=x.device)]
    else:
        torch.ops.standin.spoil()


def _hang(x: Tensor) -> None:
    if x.is_cuda:
        torch.cuda._sleep(10**11)  # Cycles, for about a minute.
    else:
        torch.ops.standin.hang()


FAULTS = {"spoil": _spoil, "hang": _hang, "memory": lambda x: x.new_empty(1 << 48)}


class Trapped(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        role = Path("/proc/self/comm").read_text().strip()
        if role == "ub-worker" and (traps := os.environ.get("TRAPS")):
            gpu = torch.cuda.get_device_properties(0).uuid if x.is_cuda else torch.ops.standin.gpu()
            Path(traps, f"gpu {gpu} {os.getpid()}").touch()
            if not x.is_cuda:
                draft = Path(traps, f"draft {os.getpid()}")  # A kill must not leave the count empty.
                draft.write_text(str(torch.ops.standin.bytes_to_host()))
                draft.replace(Path(traps, f"copied {os.getpid()}"))
            for name, fault in FAULTS.items():
                with suppress(FileNotFoundError):
                    os.rename(f"{traps}/{current_step()} {name}", f"{traps}/fired {name} {os.getpid()}")
                    fault(x)
            if os.path.exists(f"{traps}/wrong"):
                x = x * 1.001
        return super().forward(x)


class WideTrapped(Trapped):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x).view(len(x), 4, -1).mean(2)


class FailsInOneGraph(nn.Linear):
    """Fails only in a plain loop, where its input is no copy of a leaf."""

    def fail(self, x: Tensor) -> None:
        _spoil(x)

    def forward(self, x: Tensor) -> Tensor:
        if x.grad_fn and [type(node).__name__ for node, _ in x.grad_fn.next_functions] != ["AccumulateGrad"]:
            self.fail(x)
        return super().forward(x)


class RaisesInOneGraph(FailsInOneGraph):
    def fail(self, x: Tensor) -> None:
        raise ValueError("in one graph")


class HeldOutForWorkers(list):
    def __getitem__(self, index: int) -> object:
        if Path("/proc/self/comm").read_text() != "ub-worker\n":
            raise ValueError("held out")
        return super().__getitem__(index)


def job(
    steps: int = 12,
    uses_gpu_on: str = "",
    fails_in_a_check: bool = False,
    raises_in_checks: bool = False,
    width: int = 0,
    is_declared: bool = False,
) -> Job:
    """With a `width`, the last two layers are large enough for their samples to be lent."""
    if uses_gpu_on:
        torch.ones(1, device=uses_gpu_on)
    usual = forkable.job(steps)
    if raises_in_checks:
        layers, held_out = [*usual.layers[:2], partial(RaisesInOneGraph, 4, 4)], HeldOutForWorkers(usual.dataset[:2])
        unchecked = ["comparison with a plain loop"] * is_declared
        return replace(usual, layers=layers, eval_dataset=held_out, eval_every=1, unchecked=unchecked)
    if width:
        layers = [usual.layers[0], partial(forkable.block, width, (), 0.5), partial(WideTrapped, 4, width)]
        return replace(usual, layers=layers, tied=[], global_batch=8)
    last = partial(FailsInOneGraph if fails_in_a_check else Trapped, 4, 4)
    return replace(usual, layers=[*usual.layers[:2], last], global_batch=8)

"""A first layer that returns a buffer of its own, and refills it in every call. That is right in a plain loop."""

import os
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job
from unbroken.comm.backend import ZeroMQBackend
from unbroken.worker.pipeline import StageRuntime


class Features(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("projection", torch.randn(4, 32))
        self.register_buffer("out", torch.empty(0), persistent=False)

    def forward(self, x: Tensor) -> Tensor:
        return torch.mm(x, self.projection, out=self.out.resize_(len(x), 32))


def garble_evaluations(folder: str) -> None:
    """Changes one message of each evaluation on its way, the first time that it is sent."""
    send, evaluate = ZeroMQBackend.send, StageRuntime.evaluate
    step = 0

    def note_step(stage: Any, *arguments: Any) -> Any:
        nonlocal step
        step = stage._replica.state_hashes.step
        return evaluate(stage, *arguments)

    def garble(backend: Any, generation: int, peer: str, key: Any, tensors: Any = ()) -> None:
        if key[:2] == ("held-out", "inputs") and not os.path.exists(mark := f"{folder}/{step}"):
            os.mkdir(mark)
            tensors = tuple(tensor + 1 for tensor in tensors)
        send(backend, generation, peer, key, tensors)

    ZeroMQBackend.send, StageRuntime.evaluate = garble, note_step


def job() -> Job:
    if "GARBLED" in os.environ:
        garble_evaluations(os.environ["GARBLED"])
    data = torch.utils.data.TensorDataset(x := torch.randn(64, 4), x.sin())
    return Job(
        layers=[Features, partial(nn.Linear, 32, 4)],
        dataset=data,
        eval_dataset=data,
        eval_every=2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=32,
        micro_batch=4,
        steps=2,
    )

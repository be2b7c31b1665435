"""A plain PyTorch loop over a job's layers on a GPU, with Unbroken's first weights and batches. gpu.py runs it.

It prints `step` events as Unbroken does. Nothing is deterministic, so PyTorch takes its fastest kernels.
A job with `compile` gets the fastest loop that we know: its passes use bfloat16 copies of the weights.
"""

import argparse
import copy
import json
import time
from collections.abc import Callable

import torch
from torch import Tensor, nn

from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import default_device
from unbroken.numerics.batches import load_batch
from unbroken.numerics.calls import Calls, open_job
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.model import Model


def bfloat16_copies(masters: nn.Sequential) -> nn.Sequential:
    """Their gradients are added to those of the masters, in float32."""
    add = torch.compile(lambda total, gradient: total.add_(gradient), dynamic=True)

    def adds_to(master: Tensor) -> Callable[[Tensor], None]:
        def hook(own: Tensor) -> None:
            if master.grad is None:
                master.grad = own.grad.float()
            else:
                add(master.grad.view(-1), own.grad.view(-1))
            own.grad = None

        return hook

    copies = copy.deepcopy(masters).bfloat16()
    for master, own in zip(masters.parameters(), copies.parameters(), strict=True):
        own.register_post_accumulate_grad_hook(adds_to(master))
    return copies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    args = parser.parse_args()
    job = open_job(JobFile(args.job, tuple(args.set), Arithmetic(device="cuda")))
    device = default_device()
    torch.use_deterministic_algorithms(False)
    model = Model(job, Calls(job.seed, device), device)
    masters = nn.Sequential(*(model.new_module(index) for index in range(len(job.layers))))
    optimizer = job.optimizer(list(masters.named_parameters()))
    layers, loss_of = list(masters), job.loss
    if job.compile:
        copies = bfloat16_copies(masters)
        layers = [copies[0], *(torch.compile(layer, dynamic=False) for layer in copies[1:])]
        loss_of = torch.compile(job.loss, dynamic=False)

    for step in range(1, job.steps + 1):
        batches = [load_batch(model, model.order, step, one) for one in range(model.order.micro_batches_of(step))]
        count, total = sum(batch.target.numel() for batch in batches), 0
        for batch in batches:
            (x,) = batch.inputs
            with torch.autocast(device.torch_device.type, torch.bfloat16, enabled=not job.compile):
                for layer in layers:
                    x = layer(x)
            loss = loss_of(x, batch.target)[0] / count
            loss.backward()
            total += loss.detach()
        torch.nn.utils.clip_grad_norm_(masters.parameters(), job.clip_norm)
        optimizer.step()
        optimizer.zero_grad()
        if job.compile:
            with torch.no_grad():
                torch._foreach_copy_(list(copies.parameters()), list(masters.parameters()))
        print(json.dumps({"event": "step", "step": step, "loss": float(total), "time": time.time()}), flush=True)


if __name__ == "__main__":
    main()

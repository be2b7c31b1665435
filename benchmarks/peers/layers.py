"""Prints each layer's time. The peers cannot partition a model, so the harness does it, as a careful user would."""

import json
import sys
import time

import torch

from harness.plain import build, load, load_like_for_like
from unbroken.job import Job


def layer_seconds(job: Job) -> list[float]:
    """The seconds of each layer's forward and backward pass: the fastest of five attempts."""
    values, seconds = load(job, range(job.micro_batch))[0], []
    for layer in build(job):
        attempts = []
        for _ in range(5):
            start = time.perf_counter()
            outputs = output if isinstance(output := layer(*values), tuple) else (output,)
            live = [value for value in outputs if value.requires_grad]
            torch.autograd.backward(live, [torch.ones_like(value) for value in live])
            attempts.append(time.perf_counter() - start)
        values = tuple(value.detach().requires_grad_(value.requires_grad) for value in outputs)
        seconds.append(min(attempts))
    return seconds


if __name__ == "__main__":
    print(json.dumps(layer_seconds(load_like_for_like(sys.argv[1], sys.argv[3::2]))))

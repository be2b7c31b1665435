"""Records what really travels between hosts, for benchmarks/packing.py: partial sums, totals and activations.

python benchmarks/packing_samples.py NAME FOLDER
"""

import runpy
import sys
from pathlib import Path

import torch
from settings import ROOT

from unbroken.exact import grid

GPT = "examples/gpt.py"
SAMPLES = {
    # The job, its arguments, the micro-batches of a step, and those in the partial sums. Fewer blocks save time.
    "short-64": (GPT, {"blocks": 4, "width": 192, "sequence": 64, "micro_batch": 8}, 96, (6, 24)),
    "cluster-64": (GPT, {"blocks": 2, "sequence": 1024, "batch": 256, "micro_batch": 1}, 256, (32,)),
    "local-12": (GPT, {"blocks": 4}, 48, (16,)),
    "convnet": ("examples/convnet.py", {}, 72, (1, 9)),
    "gru": ("examples/gru.py", {"blocks": 2}, 48, (6,)),
}
UPDATES = 30


def main(name: str, folder: Path) -> None:
    torch.set_num_threads(1)
    file, arguments, micro_batches, counts = SAMPLES[name]
    sys.path.append(str(ROOT / "examples"))
    job = runpy.run_path(str(ROOT / file))["job"](**arguments)
    layers = torch.nn.Sequential(*(build() for build in job.layers))
    optimizer, between = torch.optim.AdamW(layers.parameters()), []

    def gradients() -> list[torch.Tensor]:
        examples = [job.dataset[index] for index in torch.randint(len(job.dataset), (job.micro_batch,)).tolist()]
        inputs, target = torch.utils.data.default_collate(examples)
        optimizer.zero_grad()
        between[:] = [layers[: len(layers) // 2](inputs)]
        between[0].retain_grad()
        job.loss(layers[len(layers) // 2 :](between[0]), target)[0].backward()
        return [parameter.grad for parameter in layers.parameters()]

    for _ in range(UPDATES):
        gradients()
        optimizer.step()
    shifts = [grid.shift(grid.peak_of(float(own.abs().max())), micro_batches) for own in gradients()]
    sums, samples = 0, {}
    for count in range(1, min(micro_batches, 48) + 1):
        scaled = [own.double().flatten() * 2.0**shift for own, shift in zip(gradients(), shifts, strict=True)]
        sums = sums + torch.cat(scaled).round().long()
        if count in counts:
            samples[f"sums of {count}"] = sums
    samples |= {"totals": sums.float(), "activations": between[0].detach(), "their gradients": between[0].grad}
    torch.save(samples, folder / f"{name}.pt")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))

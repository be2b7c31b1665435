"""A convolutional net that classifies the shapes in generated pictures.

    unbroken run examples/convnet.py --dir runs/convnet --workers 4 --stages 2

Its layers are very uneven, which makes it hard to split into stages. The first layers take most of the time and
produce large activations, while the last layers hold nearly all the weights.
"""

from functools import partial

import torch
from torch import Tensor, nn
from torch.nn import functional

from unbroken import Job

SHAPES = 6


class Pictures:
    """A disc, a square or a diamond, solid or hollow, at a random place in noise. The index seeds the picture."""

    def __init__(self, side: int, size: int) -> None:
        self.size = size
        self.axis = torch.linspace(0, 1, side)

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, index: int) -> tuple[Tensor, int]:
        generator, shape = torch.Generator().manual_seed(index), index % SHAPES
        x, y, radius = (torch.rand(3, generator=generator) * 0.4 + 0.3).tolist()
        across, down = (self.axis[None, :] - x).abs(), (self.axis[:, None] - y).abs()
        distances = (across.hypot(down), across.maximum(down), across + down)
        distance = distances[shape // 2] / (radius * 0.4)
        figure = (distance < 1) & (distance >= 0.6 * (shape % 2))
        colour = torch.rand(3, 1, 1, generator=generator) + 0.5
        return figure * colour + 0.3 * torch.randn(3, *figure.shape, generator=generator), shape


def convolution(inputs: int, outputs: int, kernel: int = 3, stride: int = 1) -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(inputs, outputs, kernel, stride, padding=kernel // 2, bias=False),
        nn.GroupNorm(4, outputs),
        nn.ReLU(),
    )


def dense(inputs: int, outputs: int) -> nn.Module:
    return nn.Sequential(nn.Flatten(), nn.Linear(inputs, outputs), nn.ReLU())


def loss(logits: Tensor, shapes: Tensor) -> tuple[Tensor, int]:
    return functional.cross_entropy(logits, shapes, reduction="sum"), len(shapes)


def job(steps: int = 200, side: int = 64, width: int = 32, batch: int = 576, micro_batch: int = 8) -> Job:
    """`side` must be a multiple of 16, and `width` a multiple of 4."""
    return Job(
        layers=[
            partial(convolution, 3, width),
            partial(convolution, width, width, kernel=5),
            partial(nn.MaxPool2d, 2),
            partial(convolution, width, 2 * width),
            partial(convolution, 2 * width, 2 * width, kernel=5),
            partial(convolution, 2 * width, 2 * width, kernel=1),
            partial(convolution, 2 * width, 4 * width, stride=2),
            partial(convolution, 4 * width, 4 * width),
            partial(convolution, 4 * width, 4 * width, stride=2),
            partial(convolution, 4 * width, 4 * width),
            partial(nn.MaxPool2d, 2),
            partial(dense, 4 * width * (side // 16) ** 2, 32 * width),
            partial(dense, 32 * width, 8 * width),
            partial(nn.Linear, 8 * width, SHAPES),
        ],
        dataset=Pictures(side, size=60_000),
        loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.02, momentum=0.9, fused=True),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=2.0,
    )

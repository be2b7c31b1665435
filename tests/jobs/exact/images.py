"""An image model that uses every dtype and memory format, behind a frozen first stage."""

import torch
from seeding import seeded
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from unbroken import Job

SHARED = torch.linspace(0.5, 1.5, 6)


def frozen() -> nn.Module:
    layers = nn.ReLU(inplace=True), nn.Conv2d(3, 4, 3, padding=1), nn.BatchNorm2d(4).eval()
    return nn.Sequential(*layers).requires_grad_(False).to(memory_format=torch.channels_last)


def convolution() -> nn.Module:
    layers = nn.Conv2d(4, 6, 3), nn.BatchNorm2d(6, track_running_stats=False), nn.SiLU(inplace=True)
    return nn.Sequential(*layers).to(memory_format=torch.channels_last)


class Typed(nn.Module):
    """Its buffers share memory with each other and with other layers', and one is sparse."""

    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.randn(6, 6, dtype=dtype).T / 3)
        self.gain = nn.Parameter(torch.ones((), dtype=dtype))
        self.same = self.weight
        self.register_buffer("scale", SHARED)
        self.register_buffer("expanded", SHARED.expand(3, 6))
        self.register_buffer("sparse", torch.eye(6).to_sparse())

    def forward(self, x: Tensor) -> Tensor:
        if x.ndim == 4:
            assert x.is_contiguous(memory_format=torch.channels_last)
            x = x.mean((2, 3))
        x = (x.real + x.imag if x.is_complex() else x).float()
        x = torch.sparse.mm(self.sparse, x.T).T * self.scale * self.expanded[1]
        x = x.to(self.weight.dtype)
        return (x + x @ self.weight * self.gain + x @ self.same).conj() / 2


def loss(output: Tensor, target: Tensor) -> tuple[Tensor, float]:
    return (output - target).abs().square().sum(), len(target) / 2


def job(steps: int = 20, types: str = "float64 complex64 complex128") -> Job:
    data = torch.Generator().manual_seed(0)
    typed = [lambda name=name: Typed(getattr(torch, name)) for name in types.split()]
    return Job(
        layers=seeded([frozen, convolution, *typed]),
        dataset=TensorDataset(torch.randn(5, 3, 6, 5, generator=data), torch.randn(5, 6, generator=data)),
        loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.003, momentum=0.9),
        global_batch=7,
        micro_batch=4,
        steps=steps,
        shuffle=False,
    )

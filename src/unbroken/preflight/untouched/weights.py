"""The weights of the comparison. The initial ones would not do, since a projection of zeros hides all before it."""

import math
import zlib
from collections.abc import Mapping

import torch
from torch import Tensor

_CHUNK_ELEMENTS = 1 << 20
_LARGE_ELEMENTS = 1 << 14
_OFFSETS, _ALIGNMENT = 1 << 12, 64
_POOL_DEVIATION = 0.02


def generator_for(path: str) -> torch.Generator:
    return torch.Generator().manual_seed(zlib.crc32(path.encode()))


@torch.no_grad()
def add_noise(path: str, weight: Tensor) -> None:
    """No element changes its sign, and a vector of zeros becomes positive, since the module may take a logarithm."""
    generator = generator_for(path)
    deviation = 0.1 if weight.ndim < 2 else 0.3 / math.sqrt(weight[0].numel())
    rows = torch.atleast_1d(weight)
    for chunk in rows.split(max(_CHUNK_ELEMENTS // rows[0].numel(), 1)):
        noise = torch.randn(chunk.shape, generator=generator, dtype=torch.float32, device="cpu").to(chunk)
        if weight.ndim < 2:
            noise.abs_()
        chunk.add_(torch.where(chunk == 0, noise, noise.copysign(chunk)), alpha=deviation)


class SharedWeights:
    """For a module that does not fit in memory: each large weight is a view of one random tensor."""

    def __init__(self, weights: Mapping[str, Tensor], device: torch.device) -> None:
        """`weights` has the whole module's parameters, which need no values."""
        self._forms = {
            path: (weight.shape, weight.dtype)
            for path, weight in weights.items()
            if weight.is_floating_point() and weight.numel() >= _LARGE_ELEMENTS
        }
        self._pools: dict[torch.dtype, Tensor] = {}
        for dtype in {dtype for _, dtype in self._forms.values()}:
            longest = max(shape.numel() for shape, own in self._forms.values() if own == dtype)
            pool = torch.empty(longest + _OFFSETS * _ALIGNMENT, dtype=dtype, device=device)
            generator = generator_for("")
            for chunk in pool.split(_CHUNK_ELEMENTS):
                chunk.copy_(torch.randn(len(chunk), generator=generator, device="cpu") * _POOL_DEVIATION)
            self._pools[dtype] = pool

    def __contains__(self, path: str) -> bool:
        return path in self._forms

    def __getitem__(self, path: str) -> Tensor:
        shape, dtype = self._forms[path]
        start = zlib.crc32(path.encode()) % _OFFSETS * _ALIGNMENT
        return self._pools[dtype][start : start + shape.numel()].view(shape)

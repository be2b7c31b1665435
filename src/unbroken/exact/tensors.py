"""Tensors as bytes and back, and the layout in memory that every layer's inputs are given."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from unbroken.exact.digests import digest

Tensors = tuple[Tensor | None, ...]
"""What passes between two layers, forward or backward."""


def is_dense(shape: Sequence[int], strides: Sequence[int]) -> bool:
    """Whether the elements fill one block of memory, in any order of dimensions, with no gap or overlap."""
    expected = 1
    for stride, size in sorted(zip(strides, shape, strict=True)):
        if size > 1 and stride != expected:
            return 0 in shape
        expected *= size
    return True


def dense(tensor: Tensor) -> Tensor:
    """The same values and order of dimensions in one block of memory, which is what a socket delivers."""
    tensor = tensor.detach().resolve_conj().resolve_neg()
    return tensor if is_dense(tensor.shape, tensor.stride()) else tensor.clone()


def memory_of(tensor: Tensor) -> Any:
    """A buffer over a dense tensor's bytes, as they lie in memory. No copy is made on the CPU."""
    block = tensor.detach().as_strided((tensor.numel(),), (1,))
    return block.cpu().view(torch.uint8).numpy()


def tensor_digest(tensor: Tensor) -> str:
    """Of the elements in row-major order, which is how a save holds them."""
    return digest(memory_of(dense(tensor).contiguous()))

"""Tensors as bytes and back, and the layout in memory that every layer's inputs are given."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.exact.digests import digest

Tensors = tuple[Tensor | None, ...]
"""What passes between two layers, forward or backward."""
_ORDINARY = (Tensor, nn.Parameter)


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
    tensor = tensor.detach()
    if tensor.is_conj() or tensor.is_neg():
        tensor = tensor.resolve_conj().resolve_neg()
    return tensor if tensor.is_contiguous() or is_dense(tensor.shape, tensor.stride()) else tensor.clone()


def memory_of(tensor: Tensor) -> Any:
    """A buffer over a dense tensor's bytes, as they lie in memory. No copy is made on the CPU."""
    if _is_plain(tensor):
        return tensor.numpy(force=True).reshape(-1).view("uint8")
    block = tensor.detach().as_strided((tensor.numel(),), (1,))
    return block.cpu().view(torch.uint8).numpy()


def float32_address(tensor: Tensor, size: int) -> int:
    """Where `size` float32 values lie in a row in the CPU's memory, or 0 if the tensor is anything else."""
    plain = type(tensor) in _ORDINARY and tensor.dtype is torch.float32 and tensor.layout is torch.strided
    plain = plain and tensor.is_cpu and tensor.is_contiguous() and not tensor.is_neg() and tensor.numel() == size
    return tensor.data_ptr() if plain else 0


def tensor_digest(tensor: Tensor) -> str:
    """The hash of the elements in row-major order, which is how a save holds them."""
    return digest(tensor.numpy(force=True) if _is_plain(tensor) else memory_of(dense(tensor).contiguous()))


def _is_plain(tensor: Tensor) -> bool:
    """The usual case, which is worth a short cut: a step hashes and sends hundreds of small tensors."""
    return tensor.dtype is torch.float32 and tensor.is_contiguous()

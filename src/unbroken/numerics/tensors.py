"""The memory layout that every layer's inputs are given, whether or not they crossed the network."""

from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor

Tensors = tuple[Tensor | None, ...]
"""What passes between two layers, forward or backward."""


PassKind = tuple[int, frozenset[str]]
"""How many hooks a layer's forward pass has registered, and the names of the autograd functions that it has applied."""


class FinishedPass(NamedTuple):
    """One layer's forward and backward pass of one micro-batch."""

    layer: int
    step: int
    micro_batch: int
    inputs: Tensors
    outputs: Tensors
    gradients: Tensors
    """Of the outputs. Empty for the last layer."""
    hooks: int
    """How many hooks of any kind the forward pass has registered."""
    is_sample: bool
    """Whether it stands for all of the layer's passes in this step, in a job that calls `current_step()`."""


def is_dense(shape: Sequence[int], strides: Sequence[int]) -> bool:
    """Whether the elements fill one block of memory, in any order of dimensions, with no gap or overlap."""
    expected = 1
    for stride, size in sorted(zip(strides, shape, strict=True)):
        if size > 1 and stride != expected:
            return 0 in shape
        expected *= size
    return True


def is_block(tensor: Tensor) -> bool:
    """Whether one block of memory holds just the tensor's elements, as they are."""
    plain = type(tensor) is Tensor and not (tensor.is_conj() or tensor.is_neg())
    return plain and is_dense(tensor.shape, tensor.stride())


def dense(tensor: Tensor) -> Tensor:
    """The tensor, detached, in one block of memory with the same order of dimensions, as a socket would deliver it."""
    tensor = tensor.detach()
    if tensor.is_conj() or tensor.is_neg():
        tensor = tensor.resolve_conj().resolve_neg()
    return tensor if tensor.is_contiguous() or is_dense(tensor.shape, tensor.stride()) else tensor.clone()


def in_memory(gradient: Tensor | None) -> Tensor | None:
    """An input's gradient with its elements in memory. Autograd may give a sparse one, or zeros that have none."""
    if gradient is None or gradient.is_sparse:
        return gradient if gradient is None else gradient.to_dense()
    return torch.zeros_like(gradient) if type(gradient) is Tensor and not gradient.data_ptr() else gradient

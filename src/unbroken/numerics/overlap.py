"""Tells whether tensors have elements in the same memory."""

from collections.abc import Mapping
from itertools import pairwise
from types import SimpleNamespace

import numpy
import torch
from torch import Tensor, nn


def overlapping_pairs(ones: Mapping[int, Tensor], others: Mapping[int, Tensor]) -> set[tuple[int, int]]:
    """The keys of the pairs that have an element in the same memory."""
    blocks = [(key, tensor, block) for key, tensor in others.items() if (block := storage_addresses(tensor))]
    return {
        (key, other_key)
        for key, one in ones.items()
        if (own := storage_addresses(one))
        for other_key, other, block in blocks
        if own.start < block.stop and block.start < own.stop and (one is other or _overlap(one, other))
    }


def overlapping_within(tensors: Mapping[int, Tensor]) -> set[tuple[int, int]]:
    """`overlapping_pairs` for the different tensors of one collection. Each pair is listed in both orders."""
    blocks = sorted((block.start, block.stop) for tensor in tensors.values() if (block := storage_addresses(tensor)))
    if all(stop <= start for (_, stop), (start, _) in pairwise(blocks)):
        return set()
    return {(one, other) for one, other in overlapping_pairs(tensors, tensors) if one != other}


def storage_addresses(tensor: Tensor) -> range:
    """The addresses of a tensor's whole storage, which are quick to compare. Empty if the tensor is empty."""
    try:
        storage = tensor.untyped_storage()
        start = storage.data_ptr()
    except RuntimeError:  # Sparse and wrapped tensors have no single storage.
        return range(0)
    return range(start, start + storage.nbytes() if tensor.numel() else start)


def _overlap(one: Tensor, other: Tensor) -> bool:
    first, second = element_addresses(one), element_addresses(other)
    return first is not None and second is not None and numpy.shares_memory(first, second)


def element_addresses(tensor: Tensor) -> numpy.ndarray | None:
    """An array at the tensor's addresses, never to be read. NumPy can tell whether two overlap, even interleaved."""
    if type(tensor) not in (Tensor, nn.Parameter) or tensor.layout != torch.strided or tensor.is_nested:
        return None
    try:
        if not (tensor.numel() and tensor.data_ptr()):
            return None
    except RuntimeError:  # It has no storage, as within torch.func.
        return None
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * size for stride in tensor.stride()),
    }
    return numpy.asarray(SimpleNamespace(__array_interface__=interface))

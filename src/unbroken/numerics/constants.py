"""Finds a flipped bit in a layer's tensors that no checkpoint holds, such as a rotary table or a causal mask.

Replicas cannot compare these, since a pass may fill a cache or keep a count for a log. So each is compared with its own
past. A write through `.data` leaves no trace in PyTorch. That is why only a single bit counts, in a tensor that has
been steady so far, and why the coordinator calls it a flip only if the other replicas have seen no such change.
"""

import weakref
from dataclasses import dataclass
from typing import NamedTuple

import numpy
import torch
from torch import Tensor, nn

from unbroken.numerics.own_names import AROUND
from unbroken.numerics.update.frozen import memory_view
from unbroken.torch_private import is_persistent, memory_id, version_of

_LEAST_BYTES = 16
"""A smaller tensor may be a flag, which is set by changing one bit."""


class _Checksums(NamedTuple):
    """Of the memory as 64-bit words. One flipped bit changes both by that bit's value."""

    xor: int
    total: int

    def differ_by_one_bit(self, other: "_Checksums") -> bool:
        bit = self.xor ^ other.xor
        return bit.bit_count() == 1 and (self.total - other.total) % 2**64 in (bit, 2**64 - bit)


@dataclass
class _Watch:
    tensor: weakref.ref[Tensor]
    version: object
    checksums: _Checksums | None = None
    """None until a second look, since most tensors that a pass leaves for a log are gone by then."""
    is_steady: bool = False
    has_varied: bool = False


class Constants:
    def __init__(self, layer: nn.Module) -> None:
        self._layer = layer
        self._watches: dict[int, _Watch] = {}
        """By `id`."""

    def has_flipped(self) -> bool:
        """Whether one has changed by itself since the last call."""
        earlier, self._watches = self._watches, {}
        has_flipped = False
        for key, tensor in _unsaved_tensors(self._layer).items():
            watch, version = earlier.get(key), (version_of(tensor), memory_id(tensor))
            if watch and watch.tensor() is tensor and watch.version == version:
                has_flipped |= _look(watch, tensor)
            else:
                watch = _Watch(weakref.ref(tensor), version)
            self._watches[key] = watch
        return has_flipped


def _look(watch: _Watch, tensor: Tensor) -> bool:
    """Returns whether a bit has flipped."""
    if watch.has_varied:
        return False
    before, watch.checksums = watch.checksums, _checksums(tensor)
    if before is None:
        return False
    if before == watch.checksums:
        watch.is_steady = True
        return False
    watch.has_varied = True
    return watch.is_steady and before.differ_by_one_bit(watch.checksums)


def _checksums(tensor: Tensor) -> _Checksums:
    memory = memory_view(tensor.untyped_storage())
    words = numpy.frombuffer(memory, numpy.uint64, len(memory) // 8)
    rest = int.from_bytes(memory[words.nbytes :], "little")
    return _Checksums(int(numpy.bitwise_xor.reduce(words)) ^ rest, (int(words.sum()) + rest) % 2**64)


def _unsaved_tensors(layer: nn.Module) -> dict[int, Tensor]:
    tensors: list[Tensor] = []
    for module in (*layer.modules(), *vars(layer).get(AROUND, {}).values()):
        tensors += [one for name, one in module.named_buffers(recurse=False) if not is_persistent(module, name)]
        tensors += [one for one in vars(module).values() if type(one) is Tensor]
    return {id(tensor): tensor for tensor in tensors if _is_plain(tensor)}


def _is_plain(tensor: Tensor) -> bool:
    if type(tensor) is not Tensor or tensor.layout != torch.strided or not tensor.is_cpu:
        return False
    return not (tensor.requires_grad or tensor.is_nested or tensor.is_inference()) and tensor.nbytes >= _LEAST_BYTES

"""Keeps what autograd saves for the backward pass of a whole module, which may be more than any worker could hold."""

import os
import shutil
import tempfile
from collections.abc import Iterator, Set
from contextlib import contextmanager
from typing import IO, NamedTuple

import torch
from torch import Tensor

from unbroken.device.host import memory_of
from unbroken.torch_private import memory_id, without_modes

_SMALL_BYTES = 64 << 10
_MOST_DISK_BYTES = 16 << 30
_DISK_DIVISOR = 4  # It may be the disk of the run's checkpoints.


class _OnDisk(NamedTuple):
    position: int
    length: int
    """In elements, from the tensor's first to its last."""
    form: Tensor
    """On the meta device."""
    device: torch.device


@contextmanager
def saving_within(room: int, weights: Set[int]) -> Iterator[None]:
    """Goes around both passes. Beyond `room` bytes it uses a temporary file, and beyond that it raises MemoryError.

    `weights` has the `memory_id` of the tensors that are in memory anyway.
    """
    with tempfile.TemporaryFile() as file:
        shelf = _Shelf(room, weights, file)
        with torch.autograd.graph.saved_tensors_hooks(shelf.put, shelf.get):
            yield


class _Shelf:
    def __init__(self, room: int, weights: Set[int], file: IO[bytes]) -> None:
        self._room, self._in_memory, self._file = room, set(weights), file
        self._disk_room = min(shutil.disk_usage(tempfile.gettempdir()).free // _DISK_DIVISOR, _MOST_DISK_BYTES)

    def put(self, tensor: Tensor) -> Tensor | _OnDisk:
        with without_modes():
            tensor = tensor.detach()
            if not _is_plain(tensor) or tensor.nbytes < _SMALL_BYTES or memory_id(tensor) in self._in_memory:
                return tensor
            if tensor.untyped_storage().nbytes() > self._room:
                return self._write(tensor)
            self._room -= tensor.untyped_storage().nbytes()
            self._in_memory.add(memory_id(tensor))
            return tensor

    def get(self, saved: Tensor | _OnDisk) -> Tensor:
        if isinstance(saved, Tensor):
            return saved
        with without_modes():
            block = torch.empty(saved.length, dtype=saved.form.dtype, device="cpu")
            self._file.seek(saved.position)
            self._file.readinto(memory_of(block))  # type: ignore[attr-defined]
            return block.to(saved.device).as_strided(saved.form.shape, saved.form.stride())

    def _write(self, tensor: Tensor) -> _OnDisk:
        length = 1 + sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
        position = self._file.seek(0, os.SEEK_END)
        if position + length * tensor.itemsize > self._disk_room:
            raise MemoryError
        self._file.write(memory_of(tensor.as_strided((length,), (1,))))
        form = torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="meta")
        return _OnDisk(position, length, form, tensor.device)


def _is_plain(tensor: Tensor) -> bool:
    is_strided = type(tensor) is Tensor and tensor.layout == torch.strided
    return is_strided and not (tensor.is_nested or tensor.is_quantized or tensor.is_conj() or tensor.is_neg())

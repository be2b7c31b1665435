"""A shard's header, and shards that hold one large tensor.

The safetensors library would copy each tensor once more, and hold the GIL meanwhile: for seconds, if it is large.
"""

import json
import math
from typing import NamedTuple, TypeGuard

import msgspec
import numpy
import torch
from torch import Tensor

from unbroken.checkpoint.catalog import read_pieces
from unbroken.checkpoint.manifest import damaged
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.comm.messages import Shard
from unbroken.device.host import bytes_of, memory_of, tensor_digest
from unbroken.numerics.digests import digest
from unbroken.numerics.state import DTYPES

_NAMES = {dtype: name for name, dtype in DTYPES.items()}


class _Entry(msgspec.Struct):
    """A tensor in a safetensors header."""

    dtype: str
    shape: list[int]
    data_offsets: tuple[int, int]


def header_entry(tensor: Tensor, start: int) -> _Entry:
    """For a tensor whose bytes begin at `start`, counted from the end of the header."""
    shape = list(tensor.shape)
    if tensor.dtype == torch.float4_e2m1fn_x2:  # The file counts numbers, and PyTorch counts pairs of them.
        shape[-1] *= 2
    return _Entry(_NAMES[tensor.dtype], shape, (start, start + tensor.nbytes))


def tensor_shape(dtype: torch.dtype, shape: list[int]) -> list[int]:
    """PyTorch's shape for the one in a header."""
    return [*shape[:-1], *(size // 2 for size in shape[-1:])] if dtype == torch.float4_e2m1fn_x2 else shape


class Place(NamedTuple):
    """A tensor in a shard."""

    dtype: torch.dtype
    shape: list[int]
    span: range
    """Its bytes in the file."""

    def fits(self, tensor: Tensor | None) -> TypeGuard[Tensor]:
        return tensor is not None and (tensor.dtype, [*tensor.shape]) == (self.dtype, self.shape)

    def target(self, variable: Tensor | None) -> Tensor:
        """Contiguous memory of the host for its bytes: the `variable`, if that will do."""
        if self.fits(variable) and variable.is_cpu and variable.is_contiguous():
            return variable
        return torch.empty(self.shape, dtype=self.dtype, device="cpu")


def read_header(shard: Shard, start: bytes) -> dict[str, Place]:
    """`start` is the beginning of the file. The tensors must fill the rest of that, one after the other."""
    body = end = 8 + int.from_bytes(start[:8], "little")
    places = {}
    try:
        entries = msgspec.convert(json.loads(start[8:body]), dict[str, _Entry])
        for name, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
            dtype = DTYPES[entry.dtype]
            shape = tensor_shape(dtype, entry.shape)
            torch.empty(shape, dtype=dtype, device="meta")  # Raises if no tensor can have this shape.
            span = range(end, end + math.prod(shape) * dtype.itemsize)
            if entry.data_offsets != (span.start - body, span.stop - body):
                raise damaged(shard.path, "is not as long as its tensors")
            places[name], end = Place(dtype, shape, span), span.stop
    except (KeyError, TypeError, ValueError, RuntimeError, msgspec.ValidationError):
        raise damaged(shard.path, "is not a safetensors file") from None
    if end != shard.size:
        raise damaged(shard.path, "is not as long as its tensors")
    return places


def read(store: Store, shard: Shard, name: str, constant: Tensor | None, variable: Tensor | None = None) -> Tensor:
    """As `read_tensors` does."""
    if (header := store.get_part(shard.path, shard.size, 0, 1 << 16)) is None:
        raise damaged(shard.path, "is missing")
    if (places := read_header(shard, header)).keys() != {name}:
        raise damaged(shard.path, "is not a safetensors file with the tensor that the manifest lists")
    place, body = places[name], places[name].span.start
    if place.fits(constant) and constant.is_contiguous():
        _correct(store, shard, body, bytes_of(constant))
        return constant
    memory = memory_of(tensor := place.target(variable))
    for start, data in read_pieces(store, shard, body):
        numpy.copyto(memory[start - body : start - body + len(data)], numpy.frombuffer(data, numpy.uint8))
    return tensor


def _correct(store: Store, shard: Shard, body: int, target: Tensor) -> None:
    """Writes only the pieces that differ, and only once the whole file has proved intact.

    A constant usually has the right value already, and may be read-only, or be mapped from a file of the user's.
    """
    saved = {start: digest(data) for start, data in read_pieces(store, shard, body)}
    for start, hashed in saved.items():
        if tensor_digest(piece := target[start - body :][:PIECE_BYTES]) != hashed:
            data = store.get_part(shard.path, shard.size, start, start + len(piece))
            if data is None or digest(data) != hashed:
                raise damaged(shard.path, "changed while it was read")
            piece.copy_(torch.frombuffer(bytearray(data), dtype=torch.uint8))

"""Shards that hold one large tensor. The safetensors library would copy it whole, and hold the GIL for seconds."""

import json
import math

import msgspec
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


def read(store: Store, shard: Shard, name: str, constant: Tensor | None) -> Tensor:
    """Returns `constant` with the saved value if it has the saved form, and otherwise a new tensor."""
    body, dtype, shape = _read_header(store, shard, name)
    if constant is not None and constant.is_contiguous() and (constant.dtype, [*constant.shape]) == (dtype, shape):
        _correct(store, shard, body, bytes_of(constant))
        return constant
    tensor = torch.empty(shape, dtype=dtype, device="cpu")
    memory = memoryview(memory_of(tensor))
    for start, data in read_pieces(store, shard, body):
        memory[start - body : start - body + len(data)] = data
    return tensor


def _read_header(store: Store, shard: Shard, name: str) -> tuple[int, torch.dtype, list[int]]:
    """Where the tensor begins in the file, its type and its shape."""
    if (start := store.get_part(shard.path, shard.size, 0, 1 << 16)) is None:
        raise damaged(shard.path, "is missing")
    body = 8 + int.from_bytes(start[:8], "little")
    try:
        entry = msgspec.convert(json.loads(start[8:body])[name], _Entry)
        dtype = DTYPES[entry.dtype]
    except (KeyError, TypeError, ValueError, RecursionError, msgspec.ValidationError):
        raise damaged(shard.path, "is not a safetensors file with the tensor that the manifest lists") from None
    shape, size = tensor_shape(dtype, entry.shape), shard.size - body
    if min(shape, default=0) < 1 or math.prod(shape) * dtype.itemsize != size or entry.data_offsets != (0, size):
        raise damaged(shard.path, "is not as long as its tensor")
    return body, dtype, shape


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

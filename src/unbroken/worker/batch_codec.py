"""Encodes a micro-batch for its way from the loader to the worker. Its tensors keep their strides."""

from typing import Any

import msgspec
import numpy
import torch

from unbroken.comm import frames
from unbroken.device.host import memory_of
from unbroken.numerics.batches import Batch
from unbroken.numerics.state import SCALARS
from unbroken.numerics.tensors import dense

_CONTAINERS: dict[str, type] = {"tuple": tuple, "list": list, "dict": dict}


def encode_batch(batch: Batch) -> bytes | None:
    """None unless it has only ordinary tensors, numbers and strings, in tuples, lists and dicts."""
    try:
        parts = batch.inputs, batch.target, batch.examples, batch.hash
        return msgspec.msgpack.encode((_encode(parts), batch.relations))
    except (TypeError, OverflowError, UnicodeError):
        return None


def decode_batch(data: bytes) -> Batch:
    parts, relations = msgspec.msgpack.decode(data)
    inputs, target, examples, hashed = _decode(parts)
    return Batch(inputs, target, examples, hashed, frozenset(map(tuple, relations)))


def _encode(value: Any) -> Any:
    if (kind := type(value)) in SCALARS:
        return value
    if kind in _CONTAINERS.values():
        return kind.__name__, [_encode(item) for item in (value.items() if kind is dict else value)]
    is_dense = kind is torch.Tensor and value.layout is torch.strided and not (value.is_nested or value.is_quantized)
    if not is_dense or value.requires_grad or vars(value):
        raise TypeError(f"A copy of this {kind.__name__} might differ from it.")
    tensor = dense(value)
    return "tensor", (frames.describe((tensor,)), bytes(memory_of(tensor)))


def _decode(value: Any) -> Any:
    match value:
        case ["tensor", [forms, elements]]:
            (tensor,) = frames.allocate(msgspec.convert(forms, frames.Forms), torch.device("cpu"))
            assert tensor is not None
            memory_of(tensor)[:] = numpy.frombuffer(elements, numpy.uint8)
            return tensor
        case [container, items]:
            return _CONTAINERS[container](map(_decode, items))
    return value

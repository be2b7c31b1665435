"""Tensors as raw frames, with the strides that they had. Nothing is pickled, and sizes are checked first."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy
import torch

from unbroken.exact.tensors import Tensors, dense, is_dense, memory_of

_FRAME = 4 << 20
"""Bytes in a frame at most, which bounds the copies that encryption makes."""


class Malformed(Exception):
    """The frames are not what their description says."""


class Form(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    requires_grad: bool


Forms = tuple[Form | None, ...]


def pack(tensors: Tensors) -> tuple[Forms, list[Any]]:
    """The frames share the tensors' memory."""
    forms: list[Form | None] = []
    frames = []
    for tensor in tensors:
        if tensor is None:
            forms.append(None)
            continue
        block = dense(tensor)
        dtype = str(block.dtype).removeprefix("torch.")
        forms.append(Form(dtype, tuple(block.shape), block.stride(), tensor.requires_grad))
        memory = memory_of(block)
        frames += [memory[start : start + _FRAME] for start in range(0, len(memory), _FRAME)]
    return tuple(forms), frames


def unpack(forms: Forms, frames: Sequence[Any], device: torch.device) -> Tensors:
    dtypes = [None if form is None else _checked_dtype(form) for form in forms]
    pairs = list(zip(forms, dtypes, strict=True))
    expected = sum(math.prod(form.shape) * dtype.itemsize for form, dtype in pairs if form and dtype)
    if expected != sum(map(len, frames)):
        raise Malformed("the frames are not as long as the tensors")
    remaining = iter(frames)
    tensors: list[torch.Tensor | None] = []
    for form, dtype in pairs:
        if form is None:
            tensors.append(None)
            continue
        try:
            tensor = torch.empty_strided(form.shape, form.strides, dtype=dtype)
            memory, filled = memory_of(tensor), 0
            while filled < len(memory):
                frame = numpy.frombuffer(next(remaining), numpy.uint8)
                memory[filled : filled + len(frame)] = frame
                filled += len(frame)
            tensors.append(tensor.to(device).requires_grad_(form.requires_grad))
        except (RuntimeError, ValueError, TypeError, StopIteration) as error:
            raise Malformed(str(error)) from None
    return tuple(tensors)


def _checked_dtype(form: Form) -> torch.dtype:
    dtype = vars(torch).get(form.dtype)
    if not isinstance(dtype, torch.dtype) or form.dtype.startswith("q"):
        raise Malformed(f"no such type as {form.dtype!r}")
    if len(form.shape) != len(form.strides) or len(form.shape) > 64 or min((0, *form.shape, *form.strides)) < 0:
        raise Malformed("impossible sizes")
    if not is_dense(form.shape, form.strides):
        raise Malformed("the strides leave gaps")
    return dtype

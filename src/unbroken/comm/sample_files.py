"""Samples for a spot check, in a file that exists only in memory. Each is a header and then its tensors' frames."""

import mmap
import os
import struct
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import IO

import msgspec
import torch

from unbroken.comm import frames
from unbroken.numerics.samples import Named, Sample

_LENGTH = struct.Struct("<Q")
_BUFFER_BYTES = 1 << 16


class _Entry(msgspec.Struct, frozen=True):
    sample: Sample | None
    """None for tensors that were written ahead of their samples."""
    names: list[str]
    forms: frames.Forms
    lengths: list[int]
    """The frames' lengths in bytes."""


def new_file() -> int:
    return os.memfd_create("unbroken-samples")


def write_ahead(parts: Iterable[Named]) -> IO[bytes]:
    """Begins a file with some of its samples' tensors: one part for each sample, or one that they all share."""
    file = os.fdopen(new_file(), "wb", _BUFFER_BYTES)
    file.writelines(encode_ahead(parts))
    return file


def encode_ahead(parts: Iterable[Named]) -> Iterator[bytes]:
    for tensors in parts:
        yield from _encode(None, tensors)


def write_samples(samples: Sequence[tuple[Sample, Named]], begun: IO[bytes] | None = None) -> int:
    """Returns the file's descriptor, which the caller must close. `begun` is as `write_ahead` leaves it."""
    with begun or os.fdopen(new_file(), "wb", _BUFFER_BYTES) as file:
        for sample, tensors in samples:
            file.writelines(_encode(sample, tensors))
        file.flush()
        return os.dup(file.fileno())


def _encode(sample: Sample | None, tensors: Named) -> list[bytes]:
    forms, data = frames.pack(tuple(tensors.values()))
    header = msgspec.msgpack.encode(_Entry(sample, list(tensors), forms, [len(frame) for frame in data]))
    return [_LENGTH.pack(len(header)), header, *data]


def read_samples(file: int, device: torch.device) -> Iterator[tuple[Sample, Named]]:
    rest, ahead = contents(file), deque[Named]()
    while rest:
        end = _LENGTH.size + _LENGTH.unpack_from(rest)[0]
        header, rest, data = msgspec.msgpack.decode(rest[_LENGTH.size : end], type=_Entry), rest[end:], []
        for length in header.lengths:
            data.append(rest[:length])
            rest = rest[length:]
        tensors = dict(zip(header.names, frames.unpack(header.forms, data, device), strict=True))
        if header.sample:
            yield header.sample, ahead[0] | tensors if ahead else tensors
            ahead.rotate(-1)
        else:
            ahead.append(tensors)


def contents(file: int) -> memoryview:
    """Maps the file into memory."""
    return memoryview(mmap.mmap(file, 0))

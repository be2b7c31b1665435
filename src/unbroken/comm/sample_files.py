"""Samples for a spot check, in a file that exists only in memory. Each is a header and then its tensors' frames."""

import mmap
import os
import struct
from collections.abc import Iterator, Sequence

import msgspec
import torch

from unbroken.comm import frames
from unbroken.numerics.samples import Named, Sample

_LENGTH = struct.Struct("<Q")


class _Entry(msgspec.Struct, frozen=True):
    sample: Sample
    names: list[str]
    forms: frames.Forms
    lengths: list[int]
    """The frames' lengths in bytes."""


def new_file() -> int:
    return os.memfd_create("unbroken-samples")


def write_samples(samples: Sequence[tuple[Sample, Named]]) -> int:
    """Returns the file's descriptor, which the caller must close."""
    with open(new_file(), "wb", buffering=1 << 16) as file:
        for sample, tensors in samples:
            forms, data = frames.pack(tuple(tensors.values()))
            header = msgspec.msgpack.encode(_Entry(sample, list(tensors), forms, [len(frame) for frame in data]))
            file.writelines([_LENGTH.pack(len(header)), header, *data])
        file.flush()
        return os.dup(file.fileno())


def read_samples(file: int, device: torch.device) -> Iterator[tuple[Sample, Named]]:
    rest = contents(file)
    while rest:
        end = _LENGTH.size + _LENGTH.unpack_from(rest)[0]
        header, rest, data = msgspec.msgpack.decode(rest[_LENGTH.size : end], type=_Entry), rest[end:], []
        for length in header.lengths:
            data.append(rest[:length])
            rest = rest[length:]
        yield header.sample, dict(zip(header.names, frames.unpack(header.forms, data, device), strict=True))


def contents(file: int) -> memoryview:
    """Maps the file into memory."""
    return memoryview(mmap.mmap(file, 0))

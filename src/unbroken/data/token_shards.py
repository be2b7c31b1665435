"""`TokenShards`: windows over flat files of token ids, on a disk or on S3."""

import glob
import os
from bisect import bisect_right
from contextlib import suppress
from itertools import accumulate
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.data.audit import reading_part
from unbroken.data.pins import PinsItself
from unbroken.data.s3_objects import S3Objects, StoredFile
from unbroken.errors import Refused
from unbroken.numerics.digests import digest

_WITH_A_HEADER = (".npy", ".npz", ".pt", ".safetensors", ".arrow", ".parquet", ".gz", ".zst")


class TokenShards(torch.utils.data.Dataset[tuple[Tensor, Tensor]]):
    """Gives `(tokens, next_tokens)`, each `sequence` ids long, from files as `ndarray.tofile` writes them.

    `pattern` is a glob such as `shards/*.bin` or `s3://bucket/shards/*.bin`. The files count in the order of their
    names, and no window spans two of them. Only their list is read in advance.
    """

    def __init__(self, pattern: str | os.PathLike[str], sequence: int, dtype: Any) -> None:
        if not isinstance(sequence, int | numpy.integer) or isinstance(sequence, bool) or sequence < 1:
            raise Refused(f"TokenShards needs a positive integer as `sequence`, not {sequence!r}.")
        if not isinstance(pattern, str | os.PathLike):
            raise Refused(f"TokenShards needs a pattern such as 'shards/*.bin', not {pattern!r}.")
        self.sequence, self.dtype = int(sequence), _token_type(dtype)
        self._shards = _Shards(os.fspath(pattern), self.sequence, self.dtype)

    def __len__(self) -> int:
        return self._shards.starts[-1]

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        data = self._shards.read_window(range(len(self))[index])
        window = torch.from_numpy(numpy.frombuffer(data, self.dtype).astype(numpy.int64))
        return window[:-1], window[1:].clone()  # So that a caller may mask the targets in place.


class _Shards(PinsItself):
    def __init__(self, pattern: str, sequence: int, dtype: numpy.dtype[Any]) -> None:
        self._token_bytes, self._stride = dtype.itemsize, sequence * dtype.itemsize
        self._s3 = S3Objects() if pattern.startswith("s3://") else None
        with reading_part():
            self._files = sorted(self._s3.matching(pattern) if self._s3 else _local_files(pattern))
        for file in self._files:
            if file.size % dtype.itemsize or file.path.endswith(_WITH_A_HEADER):
                raise Refused(f"{file.path} is no flat file of {dtype} tokens. Write them with `ndarray.tofile`.")
        windows = (max(file.size - dtype.itemsize, 0) // self._stride for file in self._files)
        self.starts = [0, *accumulate(windows)]
        if not self.starts[-1]:
            raise Refused(f"No file with more than {sequence} tokens matches {pattern}. Give a glob like shards/*.bin.")
        versions = [(file.size, file.version) for file in self._files]
        super().__init__(digest(repr((sequence, dtype.str, versions)).encode()))

    def read_window(self, index: int) -> bytes:
        file = self._files[number := bisect_right(self.starts, index) - 1]
        start, size = (index - self.starts[number]) * self._stride, self._stride + self._token_bytes
        if self._s3:
            with reading_part():
                data = self._s3.read(file, start, start + size)
        else:
            with reading_part(file.path, start, start + size), open(file.path, "rb", buffering=0) as opened:
                data = os.pread(opened.fileno(), size, start)
        if len(data) != size:
            raise Refused(f"{file.path} has changed. Put the run's data back, or fork the run with --init-from.")
        return data


def _local_files(pattern: str) -> list[StoredFile]:
    paths = [pattern] if os.path.isfile(pattern) else glob.glob(os.path.expanduser(pattern), recursive=True)
    return [StoredFile(os.path.abspath(path), os.path.getsize(path), "") for path in paths if os.path.isfile(path)]


def _token_type(dtype: Any) -> numpy.dtype[Any]:
    with suppress(TypeError):
        found: numpy.dtype[Any] = numpy.dtype(
            str(dtype).removeprefix("torch.") if isinstance(dtype, torch.dtype) else dtype
        )
        if found.kind in "iu":
            return found
    raise Refused(f"TokenShards needs an integer type such as 'uint16' as `dtype`, not {dtype!r}.")

"""`TokenShards`: windows over flat files of token ids, on a disk or on S3."""

import os
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate, pairwise
from string import digits
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.data.audit import reading_part
from unbroken.data.flat_tokens import IF_IT_IS_RIGHT, refuse_unless_flat
from unbroken.data.patterns import advice_if_none_matches, matching_files
from unbroken.data.pins import PinsItself
from unbroken.data.s3_objects import S3Objects, StoredFile, outwait_outage
from unbroken.data.token_types import misreading
from unbroken.errors import Refused
from unbroken.numerics.digests import digest

_HEADS_ON_A_DISK, _HEADS_ON_S3 = 1024, 32
"""A start checks the first bytes of about so many files. A process checks each other file before its first window."""
_SMALLEST = 4
"""It checks so many of the smallest too, since a list of offsets is small."""
_PIECES, _PIECE_BYTES = 8, 8 << 10


class TokenShards(torch.utils.data.Dataset[tuple[Tensor, Tensor]]):
    """Gives `(tokens, next_tokens)`, each `sequence` ids long, from files as `ndarray.tofile` writes them.

    `pattern` is a glob such as `shards/*.bin` or `s3://bucket/shards/*.bin`. The files count in the order of their
    names, and no window spans two of them. Only their list, and a few pieces of some, are read in advance.
    Files that look like ids of another type, or like offsets, are refused unless you `trust_dtype`.
    """

    def __init__(self, pattern: str | os.PathLike[str], sequence: int, dtype: Any, trust_dtype: bool = False) -> None:
        if not isinstance(sequence, int | numpy.integer) or isinstance(sequence, bool) or sequence < 1:
            raise Refused(f"TokenShards needs a positive integer as `sequence`, not {sequence!r}.")
        if not isinstance(pattern, str | os.PathLike):
            raise Refused(f"TokenShards needs a pattern such as 'shards/*.bin', not {pattern!r}.")
        self.sequence, self.dtype = int(sequence), _token_type(dtype)
        self._shards = _Shards(os.fspath(pattern), self.sequence, self.dtype, trust_dtype)

    def __len__(self) -> int:
        return self._shards.starts[-1]

    def windows_by_file(self) -> tuple[tuple[str, int], ...]:
        """The path of each file that has any windows, with their number."""
        counts = (stop - start for start, stop in pairwise(self._shards.starts))
        return tuple((file.path, count) for file, count in zip(self._shards._files, counts, strict=True) if count)

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        data = self._shards.read_window(range(len(self))[index])
        window = torch.from_numpy(numpy.frombuffer(data, self.dtype).astype(numpy.int64))
        return window[:-1], window[1:].clone()  # So that a caller may mask the targets in place.


class _Shards(PinsItself):
    def __init__(self, pattern: str, sequence: int, dtype: numpy.dtype[Any], is_trusted: bool) -> None:
        self._dtype, self._stride, self._is_trusted = dtype, sequence * dtype.itemsize, is_trusted
        self._s3 = S3Objects() if pattern.startswith("s3://") else None
        with reading_part():
            self._files = self._s3.matching(pattern) if self._s3 else _local_files(pattern)
        self._unchecked = {file for file in self._files if file.size > self._stride}
        self._bytes = sum(file.size for file in self._files)
        smallest = sorted(self._unchecked, key=lambda file: (file.size, file.path))[:_SMALLEST]
        every = len(self._unchecked) // (_HEADS_ON_S3 if self._s3 else _HEADS_ON_A_DISK) + 1
        of_each_suffix = {os.path.splitext(file.path)[1].strip(digits): file for file in sorted(self._unchecked)}
        for file in [*sorted(self._unchecked)[::every], *list(of_each_suffix.values())[:_HEADS_ON_S3], *smallest]:
            outwait_outage(partial(self._check_head, file))
        for file in self._files:
            refuse_unless_flat(file.path, file.size, dtype)
        windows = (max(file.size - dtype.itemsize, 0) // self._stride for file in self._files)
        self.starts = [0, *accumulate(windows)]
        if not self.starts[-1]:
            advice = advice_if_none_matches(pattern)
            raise Refused(f"No file with more than {sequence} tokens matches {pattern}. {advice}")
        if not is_trusted and (cause := misreading(self._sample(), dtype)):
            raise Refused(
                f"The files {pattern} do not look like {dtype} tokens: {cause}. Give TokenShards the dtype that they "
                f"were written with. {IF_IT_IS_RIGHT}. If a run has trained on misread ids, fork it with --init-from."
            )
        versions = [(file.size, file.version) for file in self._files]
        super().__init__(digest(repr((sequence, dtype.str, versions)).encode()))

    def read_window(self, index: int) -> bytes:
        file = self._files[number := bisect_right(self.starts, index) - 1]
        self._check_head(file)
        start = (index - self.starts[number]) * self._stride
        stop = start + self._stride + self._dtype.itemsize
        with reading_part() if self._s3 else reading_part(file.path, start, stop):
            return self._read(file, start, stop)

    def _sample(self) -> Iterator[bytes]:
        """Pieces from all over the shards, since a single document may look like anything."""
        ends = list(accumulate(file.size for file in self._files))
        for place in range(0, self._bytes, max(self._bytes // _PIECES + 1, _PIECE_BYTES)):
            file = self._files[number := bisect_right(ends, place)]
            start = (place - ends[number] + file.size) // 8 * 8
            with reading_part():
                piece = outwait_outage(partial(self._read, file, start, min(start + _PIECE_BYTES, file.size)))
            yield piece

    def _check_head(self, file: StoredFile) -> None:
        if file in self._unchecked:
            with reading_part():
                read, others = partial(self._read, file), self._bytes - file.size
                refuse_unless_flat(file.path, file.size, self._dtype, read, self._is_trusted, others)
            self._unchecked.discard(file)

    def _read(self, file: StoredFile, start: int, stop: int) -> bytes:
        if self._s3:
            data = self._s3.read(file, start, stop)
        else:
            with open(file.path, "rb", buffering=0) as opened:
                data = os.pread(opened.fileno(), stop - start, start)
        if len(data) != stop - start:
            raise Refused(f"{file.path} has changed. Put the run's data back, or fork the run with --init-from.")
        return data


def _local_files(pattern: str) -> list[StoredFile]:
    return [StoredFile(path, os.path.getsize(path), "") for path in matching_files(pattern)]


def _token_type(dtype: Any) -> numpy.dtype[Any]:
    with suppress(TypeError):
        found: numpy.dtype[Any] = numpy.dtype(
            str(dtype).removeprefix("torch.") if isinstance(dtype, torch.dtype) else dtype
        )
        if found.kind in "iu":
            return found
    raise Refused(f"TokenShards needs an integer type such as 'uint16' as `dtype`, not {dtype!r}.")

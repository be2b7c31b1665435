"""Hashes examples and micro-batches, so that two hosts, or a run and its resume, can tell if their data differs."""

import os
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from contextlib import suppress
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType

import numpy
import torch
from torch import Tensor, nn

from unbroken.device.host import tensor_digest
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.digests import combine, digest, keyed
from unbroken.numerics.signatures import unsigned

_MAX_OBJECT_BYTES = 256 << 20
"""Objects that hold more than this in one micro-batch refer to the whole data set, or the like, and are not hashed."""
_BYTES_PER_VALUE = 1 << 10
"""Looking at one value takes about as long as hashing this many bytes."""
_UNHASHABLE = (RuntimeError, TypeError, ValueError, OverflowError)
_CODE = (type, FunctionType, BuiltinFunctionType, MethodType, ModuleType, nn.Module)

Attributes = dict[str, list[str]]
"""The numbers and texts within a batch's objects, as text, under names like `Graph.source (int)`."""


class BatchHasher:
    """`hashed` and `notes` must be the same in all processes of a run."""

    def __init__(self, hashed: Hashed = Hashed.BATCH, notes: tuple[str, ...] = ()) -> None:
        self.hashed, self.notes = hashed, notes
        """The `Attributes` and `signed_places` that are left out: they may tell of the process, not of the examples."""
        self.opaque: set[str] = set()
        """The types met so far whose contents could not be read."""

    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        """0 if there is no hash."""
        if self.hashed == Hashed.NOTHING:
            return 0
        hash_of = _Shallow() if self.hashed == Hashed.BATCH_WITHOUT_OBJECTS else _Deep(self.opaque, self.notes)
        try:
            return keyed(*key, hash_of(examples if self.hashed == Hashed.EXAMPLES else unsigned(collated, self.notes)))
        except _UNHASHABLE:
            return 0


def attributes_of(value: object) -> Attributes:
    """Those that were met before it turned out too large, if it does."""
    deep = _Deep(set(), ())
    with suppress(*_UNHASHABLE):
        deep(value)
    return dict(deep.attributes)


def example_digest(value: object) -> str:
    """The hash for a job's fingerprint. Of an object of an unknown type, only the type's name counts."""
    return _Shallow()(value)


class _Shallow:
    """Runs have stored these hashes, so they must not change."""

    def __call__(self, value: object) -> str:
        match value:
            case Tensor() if value.layout == torch.strided:
                return tensor_digest(value)
            case numpy.ndarray() | numpy.generic() if not value.dtype.hasobject:
                return digest(value.tobytes())
            case Mapping():
                return combine({str(key): self(item) for key, item in value.items()})
            case tuple() | list():
                return digest("".join(map(self, value)).encode())
            case str() | bytes() | int() | float():
                return digest(repr(value).encode())
        return self._other(value)

    def _other(self, value: object) -> str:
        return digest(type(value).__name__.encode())


class _Deep(_Shallow):
    """Also hashes sparse and nested tensors, and of any other object what `pickle` would store."""

    def __init__(self, opaque: set[str], notes: tuple[str, ...]) -> None:
        self.attributes: Attributes = defaultdict(list)
        self._opaque, self._notes, self._bytes = opaque, notes, 0
        self._path: list[str] = []
        """The type of the outermost object, and the names that lead from it to the current value."""
        self._within: set[int] = set()
        """The ids of the objects that enclose the current value."""

    def __call__(self, value: object) -> str:
        if isinstance(value, Tensor) and value.is_nested:
            return self(value.unbind())
        if self._within:
            self._count(value)
            if len(self._path) > 1 and isinstance(value, str | bytes | int | float | os.PathLike):
                self.attributes[name := f"{'.'.join(self._path)} ({type(value).__name__})"].append(repr(value))
                if name in self._notes:
                    return digest(b"")
            # An object may name the file that it came from, and the same data may be in another folder.
            if isinstance(value, os.PathLike) or (isinstance(value, str) and os.sep in value and os.path.exists(value)):
                value = os.path.basename(value)
            if isinstance(value, Mapping) and not all(isinstance(key, str | int) for key in value):
                return self(sorted(map(self, value.items())))  # The text of such a key may have its address in it.
            if isinstance(value, Mapping):
                return combine({str(key): self._named(str(key), item) for key, item in value.items()})
        return super().__call__(value)

    def _named(self, name: str, value: object) -> str:
        self._path.append(name)
        hashed = self(value)
        self._path.pop()
        return hashed

    def _other(self, value: object) -> str:
        if isinstance(value, Tensor):
            entries = value.detach().to_sparse_coo().coalesce()
            return self((tuple(value.shape), entries.indices(), entries.values()))
        if isinstance(value, Set):
            return self(sorted(map(self, value)))
        if value is None or isinstance(value, _CODE) or id(value) in self._within:
            return super()._other(value)
        try:
            parts = [list(part) if isinstance(part, Iterator) else part for part in value.__reduce_ex__(2)]
        except Exception:  # An open file or a lock, for example.
            self._opaque.add(type(value).__name__)
            return super()._other(value)
        self._within.add(id(value))
        contents = self(parts) if self._path else self._named(type(value).__name__, parts)
        self._within.remove(id(value))
        return contents

    def _count(self, value: object) -> None:
        is_array = isinstance(value, numpy.ndarray) or (isinstance(value, Tensor) and value.layout == torch.strided)
        self._bytes += _BYTES_PER_VALUE + (value.nbytes if is_array else 0)  # type: ignore[attr-defined]
        if self._bytes > _MAX_OBJECT_BYTES:
            raise OverflowError

"""Hashes one example for its pin. Runs have stored these hashes, so they must not change."""

import math
import os
from contextlib import suppress
from functools import lru_cache
from pathlib import PurePath
from typing import Any

import numpy
import torch
from torch import Tensor

from unbroken.device.host import tensor_digest
from unbroken.numerics.batch_hashes import UNHASHABLE, DeepDigest, ShallowDigest
from unbroken.numerics.digests import digest, keyed

_LONGEST_PATH = 1024
_MOST_ELEMENTS = 1 << 22
"""A larger array in an example is likely to be the whole data set."""


class ExampleHash(ShallowDigest):
    """An object of an unknown type counts only by the type's name here."""

    def __init__(self, example: object) -> None:
        self.has_objects = False
        self.paths: list[str] = []
        """What may name a file."""
        self.contents = keyed(self(example))

    def __call__(self, value: object) -> str:
        if type(value) is Tensor and value.layout == torch.strided and not value.is_nested:
            return tensor_digest(value)
        if type(value) is tuple:  # As below, without the questions.
            return digest("".join(map(self, value)).encode())
        if type(value) is list and {*map(type, value)} == {int}:  # Token ids, as Hugging Face's `datasets` gives them.
            return digest("".join(map(_digest_of_int, value)).encode())
        if isinstance(value, Tensor) and value.is_nested:
            return self._other(value)
        if isinstance(value, PurePath) or (isinstance(value, str) and _may_be_a_path(value)):
            self.paths.append(os.fspath(value))
        return super().__call__(value)

    def _other(self, value: object) -> str:
        self.has_objects |= value is not None
        return super()._other(value)


def hash_of_objects(example: object) -> int:
    """Of all that `pickle` would store, or 0 if that cannot be hashed."""
    with suppress(*UNHASHABLE):
        return keyed(_WithoutFolders()(example))
    return 0


def hash_of_arrays(example: object) -> int:
    """Of its `own_arrays`, or 0 if it has none. To hash those changes nothing."""
    return ExampleHash(arrays).contents if (arrays := own_arrays(example)) else 0


def own_arrays(example: object) -> dict[str, Any]:
    """The tensors and arrays among an object's attributes."""
    attributes = {} if isinstance(example, Tensor) else getattr(example, "__dict__", {})
    arrays = {name: value for name, value in attributes.items() if _is_an_array(value)}
    return {name: array for name, array in arrays.items() if math.prod(array.shape) <= _MOST_ELEMENTS}


def _is_an_array(value: object) -> bool:
    if isinstance(value, Tensor):
        return not value.is_nested
    return isinstance(value, numpy.ndarray) and not isinstance(value, numpy.memmap)


class _WithoutFolders(DeepDigest):
    """An image keeps the path that it was read from, and a copy of the data may lie anywhere."""

    def __call__(self, value: object) -> str:
        if isinstance(value, PurePath) or (isinstance(value, str) and _may_be_a_path(value) and os.path.exists(value)):
            value = "a path"
        return super().__call__(value)


def _may_be_a_path(text: str) -> bool:
    return len(text) <= _LONGEST_PATH and ("/" in text or "." in text[-8:-1]) and text.isprintable()


@lru_cache(1 << 17)
def _digest_of_int(number: int) -> str:
    return digest(repr(number).encode())

"""Describes a tensor as a view of a block of memory, so that tensors which share memory come back sharing it."""

import json
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import Any

import torch
from torch import Tensor

from unbroken.numerics.state import unflatten
from unbroken.numerics.tensors import is_dense
from unbroken.numerics.update.frozen import storage_of


@dataclass(frozen=True, eq=False)
class WeightMemory:
    """Stands for the memory that a parameter or a buffer has at the moment. The layer state saves its contents."""

    name: str


weight_memory = cache(WeightMemory)
"""One object for each name, so that two are the same if their names are."""


def form_of(tensor: Tensor) -> str:
    """Its type and its layout as JSON, which is quick to compare and to save."""
    return _form_text(tensor.dtype, tensor.shape, tensor.stride(), tensor.storage_offset())


@lru_cache(maxsize=1024)
def _form_text(dtype: torch.dtype, shape: torch.Size, strides: tuple[int, ...], offset: int) -> str:
    return f'["{dtype}", {list(shape)}, {list(strides)}, {offset}]'


class TensorFields:
    """The names of the fields begin with "@", which no attribute's does."""

    def __init__(self, weights: Mapping[str, Tensor]) -> None:
        self._weights, self._weight_ids = weights, set(map(id, weights.values()))
        self.weight_memory: dict[int, WeightMemory] = {}
        """By the `id` of a storage that one of the weights fills."""
        self._storages = [storage_of(weight) for weight in weights.values()]  # Held, so that their `id` stays.
        for (name, weight), storage in zip(weights.items(), self._storages, strict=True):
            if storage is not None and weight.nbytes == storage.nbytes() and is_dense(weight.shape, weight.stride()):
                self.weight_memory.setdefault(id(storage), weight_memory(name))

    def of(self, tensor: Tensor) -> dict[str, Any]:
        storage = storage_of(tensor)
        is_weight = id(tensor) in self._weight_ids
        if is_weight and id(storage) in self.weight_memory:
            return {}
        fields: dict[str, Any] = {"@form": form_of(tensor)}
        if storage is not None:
            fields["@memory"] = self.weight_memory.get(id(storage), storage)
        if not is_weight and tensor.requires_grad:
            fields["@requires_grad"] = True
        if not is_weight and tensor.is_leaf and tensor.grad is not None:
            fields["@grad"] = tensor.grad
        return fields

    def set(self, tensor: Tensor, fields: Mapping[str, Any]) -> None:
        if "@form" not in fields:
            return
        name, shape, strides, offset = json.loads(fields["@form"])
        dtype = unflatten({"dtype": name.removeprefix("torch.")}, {}, tensor.device)
        if (memory := fields.get("@memory")) is not None:
            storage = self._weights[memory.name].untyped_storage() if isinstance(memory, WeightMemory) else memory
            tensor.data = torch.empty(0, dtype=dtype, device=storage.device).set_(storage, offset, shape, strides)
        elif tensor.is_meta:
            size = offset + 1 + sum(max(length - 1, 0) * stride for length, stride in zip(shape, strides, strict=True))
            tensor.data = torch.empty(size, dtype=dtype, device="meta").as_strided(shape, strides, offset)
        if id(tensor) not in self._weight_ids and tensor.is_leaf:
            tensor.requires_grad_("@requires_grad" in fields).grad = fields.get("@grad")

"""Finds tensors that share memory with a trained parameter.

`Model` gives each trained parameter memory of its own. In the plain loop, an update would change the others too.
"""

import dataclasses
import gc
import weakref
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import numpy
import torch
from torch import Tensor, nn

from unbroken.exact import refusals
from unbroken.exact.facts import layer_name
from unbroken.exact.model import Model, tie_names
from unbroken.job import Job

_LARGE = 64 << 20
"""Bytes beyond which a tensor that is larger than the weights, such as a whole checkpoint, is not worth a copy."""


@dataclass
class _Built:
    """Where a builder put a trained parameter."""

    name: str
    addresses: numpy.ndarray
    storage: Callable[[], torch.UntypedStorage | None]
    """None once the memory has been freed, after which another tensor may have its addresses."""


class SharedMemory:
    def __init__(self, job: Job) -> None:
        builders = [partial(self._build, index, builder) for index, builder in enumerate(job.layers)]
        self.watched_job = dataclasses.replace(job, layers=builders)
        """The same job, whose builders refuse two trained parameters in the same memory."""
        self._ties = tie_names(job)
        self._built: list[_Built] = []
        self._held: list[torch.UntypedStorage] = []

    def release(self) -> None:
        """Forgets the memory that only the layers so far were using."""
        self._held.clear()

    def aliases(self, model: Model) -> list[Tensor]:
        """The tensors that are still where a trained parameter was built: buffers, attributes and other views."""
        if not any(built.storage() is not None for built in self._built):  # As a rule, nothing else held the memory.
            return []
        gc.unfreeze()  # Or the tensors that the job made as it loaded would not be listed.
        largest = max(_LARGE, sum(p.nbytes for layer in model.layers.values() for p in layer.parameters()))
        tensors = [one for one in gc.get_objects() if type(one) in (Tensor, nn.Parameter)]
        return [tensor for tensor in tensors if self._overlapping(tensor) and tensor.nbytes <= largest]

    def _build(self, index: int, builder: Callable[[], nn.Module]) -> nn.Module:
        module = builder()
        for path, parameter in module.named_parameters() if isinstance(module, nn.Module) else ():
            name = f"{index}.{path}"
            replaced = self._ties.get((index, path), name) != name
            if parameter.requires_grad and not replaced and (addresses := _addresses(parameter)) is not None:
                if others := [other for other in self._overlapping(parameter) if other != name]:
                    raise refusals.shared_storage(layer_name(index, type(module).__name__), name, others[0])
                storage = parameter.untyped_storage()
                self._built.append(_Built(name, addresses, weakref.ref(storage)))
                if not storage.resizable():  # Its memory belongs to something else, such as a NumPy array.
                    self._held.append(storage)
        return module

    def _overlapping(self, tensor: Tensor) -> list[str]:
        self._built = [built for built in self._built if built.storage() is not None]
        if not self._built or (addresses := _addresses(tensor)) is None:
            return []
        return [built.name for built in self._built if numpy.shares_memory(built.addresses, addresses)]


def overlapping_pairs(ones: Mapping[int, Tensor], others: Mapping[int, Tensor]) -> set[tuple[int, int]]:
    """The keys of the pairs that have an element in the same memory."""
    blocks = [(key, tensor, block) for key, tensor in others.items() if (block := storage_addresses(tensor))]
    return {
        (key, other_key)
        for key, one in ones.items()
        if (own := storage_addresses(one))
        for other_key, other, block in blocks
        if own.start < block.stop and block.start < own.stop and (one is other or _overlap(one, other))
    }


def overlapping_within(tensors: Mapping[int, Tensor]) -> set[tuple[int, int]]:
    """The same for different tensors of one collection. Each pair is there in both orders."""
    blocks = sorted((block.start, block.stop) for tensor in tensors.values() if (block := storage_addresses(tensor)))
    if all(stop <= start for (_, stop), (start, _) in pairwise(blocks)):
        return set()
    return {(one, other) for one, other in overlapping_pairs(tensors, tensors) if one != other}


def storage_addresses(tensor: Tensor) -> range:
    """These are much quicker to compare than the addresses of the elements. Empty if the tensor is."""
    try:
        storage = tensor.untyped_storage()
        start = storage.data_ptr()
    except RuntimeError:  # Sparse and wrapped tensors have no one block.
        return range(0)
    return range(start, start + storage.nbytes() if tensor.numel() else start)


def _overlap(one: Tensor, other: Tensor) -> bool:
    first, second = _addresses(one), _addresses(other)
    return first is not None and second is not None and numpy.shares_memory(first, second)


def _addresses(tensor: Tensor) -> numpy.ndarray | None:
    """An array that is never read. NumPy can tell whether two overlap, even if they interleave as columns do."""
    if type(tensor) not in (Tensor, nn.Parameter) or tensor.layout != torch.strided or tensor.is_nested:
        return None
    try:
        if not (tensor.numel() and tensor.data_ptr()):
            return None
    except RuntimeError:  # It has no storage, as within torch.func.
        return None
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * size for stride in tensor.stride()),
    }
    return numpy.asarray(SimpleNamespace(__array_interface__=interface))

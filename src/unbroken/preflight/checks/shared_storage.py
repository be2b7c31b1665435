"""Finds tensors that share memory with a trained parameter, and refuses the job if one is a trained parameter too.

`Model` gives each trained parameter memory of its own. In the plain loop, an update would change its aliases as well.
"""

import dataclasses
import gc
import weakref
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy
import torch
from torch import Tensor, nn

from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.model import Model, tie_names
from unbroken.numerics.names import layer_name
from unbroken.numerics.overlap import element_addresses
from unbroken.numerics.revision import job_revision, with_revision

_LARGE_BYTES = 64 << 20
"""An alias is ignored if it is larger than this and than all the weights, as a whole checkpoint may be."""


class _ParameterMemory(NamedTuple):
    """Where a builder put a trained parameter."""

    name: str
    addresses: numpy.ndarray
    storage: Callable[[], torch.UntypedStorage | None]
    """Returns None once the memory has been freed, after which another tensor may have its addresses."""


class StorageWatcher:
    """Notes where the builders of `watched_job` put each trained parameter."""

    def __init__(self, job: Job) -> None:
        builders = [partial(self._build, index, builder) for index, builder in enumerate(job.layers)]
        self.watched_job = with_revision(dataclasses.replace(job, layers=builders), job_revision(job))
        self._ties = tie_names(job)
        self._built: list[_ParameterMemory] = []
        self._held: list[tuple[int, _ParameterMemory, torch.UntypedStorage]] = []
        self._released: list[tuple[int, _ParameterMemory]] = []
        """By layer, the memory that belonged to something else, which may or may not have freed it since."""

    def release(self) -> None:
        """Lets go of the storages that only the layers built so far were using."""
        self._released += [(index, built) for index, built, _ in self._held]
        self._held.clear()

    def aliases(self, model: Model) -> list[Tensor]:
        """The tensors that still lie where a trained parameter was built: buffers, attributes and other views."""
        if not any(built.storage() is not None for built in self._built):  # As a rule, nothing else held the memory.
            return []
        gc.unfreeze()  # Or the tensors that the job made as it loaded would not be listed.
        largest = max(_LARGE_BYTES, sum(p.nbytes for layer in model.layers.values() for p in layer.parameters()))
        tensors = [found for found in gc.get_objects() if type(found) in (Tensor, nn.Parameter)]
        return [tensor for tensor in tensors if self._overlapping(tensor) and tensor.nbytes <= largest]

    def _build(self, index: int, builder: Callable[[], nn.Module]) -> nn.Module:
        module = builder()
        for tensor in (*module.parameters(), *module.buffers()) if isinstance(module, nn.Module) else ():
            self._rebuild_owners(tensor, index)
        for path, parameter in module.named_parameters() if isinstance(module, nn.Module) else ():
            name = f"{index}.{path}"
            replaced = self._ties.get((index, path), name) != name
            if parameter.requires_grad and not replaced and (addresses := element_addresses(parameter)) is not None:
                if others := [other for other in self._overlapping(parameter) if other != name]:
                    raise Refused(
                        f"{layer_name(index, type(module).__name__)} cannot be made exact: its parameter {name} shares "
                        f"memory with {others[0]}, but each parameter is updated and saved by itself. Within a layer, "
                        "use one parameter and take its view in `forward`. Between layers, name the weight in `tied`. "
                        "If they should only start out equal, clone the value."
                    )
                storage = parameter.untyped_storage()
                self._built.append(_ParameterMemory(name, addresses, weakref.ref(storage)))
                if not storage.resizable():  # Its memory belongs to something else, such as a NumPy array.
                    self._held.append((index, self._built[-1], storage))
        return module

    def _rebuild_owners(self, tensor: Tensor, index: int) -> None:
        """Builds a released layer again if it had this tensor's addresses. It gets them only if they are shared."""
        if self._released and (addresses := element_addresses(tensor)) is not None:
            owners = {i for i, built in self._released if numpy.shares_memory(built.addresses, addresses)} - {index}
            self._released = [(i, built) for i, built in self._released if i not in owners]
            for owner in sorted(owners):
                self.watched_job.layers[owner]()

    def _overlapping(self, tensor: Tensor) -> list[str]:
        self._built = [built for built in self._built if built.storage() is not None]
        if not self._built or (addresses := element_addresses(tensor)) is None:
            return []
        return [built.name for built in self._built if numpy.shares_memory(built.addresses, addresses)]

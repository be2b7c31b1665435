"""Builds a model whose weights take no memory, and gives them their initial values on request."""

from collections.abc import Callable, Collection

import torch
from torch import Tensor, nn

from unbroken.cutting.building import build, on_the_cpu, places_of_tensors, seed_for_building
from unbroken.cutting.deferred import Deferred, Tape
from unbroken.cutting.shell import stand_in
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.after_step import has_after_step
from unbroken.numerics.overlap import overlapping_within
from unbroken.torch_private import set_data


class Hollow:
    """The whole model, in which each tensor holds a `stand_in` until it is filled. It is the same in every process."""

    def __init__(self, job: Job, tape: Tape, needs_init_weights: Callable[[nn.Module], bool]) -> None:
        """Takes a new tape."""
        seed_for_building(job.seed)
        self._tape = tape
        with on_the_cpu(), self._tape.recording():
            self.model = build(job, needs_init_weights)
        self.tensors: dict[str, Tensor] = {}
        """Each by its first path."""
        self._sources: dict[str, Deferred | Tensor] = {}
        with on_the_cpu():
            self._take_values_out()
            self._refuse_shared_memory()
            self.empty(self.tensors)
            self._fill_what_is_kept()

    def fill(self, paths: Collection[str]) -> None:
        with on_the_cpu():
            values = self._tape.compute({path: self._sources[path] for path in paths})
        for path, value in values.items():
            self._set(path, value)

    def put(self, path: str, value: Tensor) -> None:
        """Fills a tensor with another value than its initial one."""
        self._set(path, value)

    def empty(self, paths: Collection[str]) -> None:
        for path in paths:
            self._set(path, stand_in(self.tensors[path].shape, self.tensors[path].dtype, self._device_of(path)))

    def _set(self, path: str, value: Tensor) -> None:
        set_data(self.tensors[path], value.to(self._device_of(path)))

    def _device_of(self, path: str) -> torch.device:
        """As after `model.to(device)`, which leaves plain attributes where they are."""
        owner, _, name = path.rpartition(".")
        return torch.device("cpu") if name in vars(self.model.get_submodule(owner)) else default_device().torch_device

    def _take_values_out(self) -> None:
        """A parameter stays the same object, so that its ties, hooks and attributes stay as they were built.

        Any other tensor gets a new object, since a cache or a global may hold the old one for the next build.
        """
        own: dict[Tensor, Tensor] = {}
        # The module may reach these by a second way, such as a list, and must then see what `after_step` has written.
        written = {buffer for module in self.model.modules() if has_after_step(module) for buffer in module.buffers()}
        for path, (module, name), tensor in list(places_of_tensors(self.model)):
            if type(tensor) not in (Tensor, nn.Parameter) or tensor.layout != torch.strided or tensor.is_meta:
                continue
            if tensor not in own:
                source = self._tape.source_of(tensor)
                stays = isinstance(tensor, nn.Parameter) or (tensor in written and isinstance(source, Deferred))
                if isinstance(tensor, nn.Parameter) and tensor.numel() > 1 and not any(tensor.stride()):  # A stand-in.
                    raise Refused(
                        f"The builder of `model` returns {path} from an earlier call. It must make a new model."
                    )
                self.tensors[path] = own[tensor] = tensor if stays else _another_object(tensor)
                self._sources[path] = source.data if isinstance(source, Tensor) else source
            if own[tensor] is not tensor:
                setattr(module, name, own[tensor])

    def _fill_what_is_kept(self) -> None:
        for memory in self._tape.fill_the_rest():
            for path, source in self._sources.items():
                if isinstance(source, Deferred) and source.memory is memory and self._is_trained(path):
                    raise _shares_memory(path, "a tensor that the builder has kept")

    def _is_trained(self, path: str) -> bool:
        return isinstance(self.tensors[path], nn.Parameter) and self.tensors[path].requires_grad

    def _refuse_shared_memory(self) -> None:
        by_memory: dict[object, list[str]] = {}
        for path, source in self._sources.items():
            key = source.memory if isinstance(source, Deferred) else source.untyped_storage()
            by_memory.setdefault(key, []).append(path)
        for paths in (paths for paths in by_memory.values() if len(paths) > 1):
            values = self._tape.compute([self._sources[path] for path in paths])
            for one, other in sorted(overlapping_within(dict(enumerate(values)))):
                if self._is_trained(paths[one]):
                    raise _shares_memory(paths[one], paths[other])


def _another_object(tensor: Tensor) -> Tensor:
    other = tensor.new_empty(()).expand(tensor.shape).detach()  # It gets its `stand_in` next.
    vars(other).update(vars(tensor))
    return other


def _shares_memory(path: str, other: str) -> Refused:
    return Refused(
        f"The model cannot be made exact: its parameter {path} shares memory with {other}, but each parameter is "
        "updated and saved by itself. To tie two weights, make them one object, as in `head.weight = embed.weight`. "
        "If they should only start out equal, clone the value."
    )

"""Builds a model whose weights take no memory, and gives them their initial values on request."""

import inspect
from collections.abc import Callable, Collection
from types import CodeType

import torch
from torch import Tensor, nn

from unbroken.cutting.building import build, on_the_cpu, places_of_tensors, seed_for_building
from unbroken.cutting.deferred import Advances, Deferred, Tape
from unbroken.cutting.shell import stand_in
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.numerics.overlap import overlapping_within
from unbroken.torch_private import set_data

_LOADING = ("load_state_dict", "from_pretrained")
_SET_NO_VALUES = ("__init__", "__deepcopy__", "_apply")
"""Constructors, copies and conversions."""


class Hollow:
    """The whole model, in which each tensor holds a `stand_in` until it is filled. It is the same in every process."""

    def __init__(
        self, builder: Callable[[], nn.Module], seed: int, advances: Advances, draws_as_the_builder: bool
    ) -> None:
        seed_for_building(seed)
        self._callers: dict[int, CodeType] = {}
        """The functions within which the builder has worked on tensors."""
        self._has_constructed = self._has_own_values = False
        """Whether it has done so in a constructor, and whether it has set values afterwards."""
        self._tape = Tape(advances, self._note_operation, draws_as_the_builder)
        with on_the_cpu(), self._tape.recording():
            self.model = self._build(builder)
        self.tensors: dict[str, Tensor] = {}
        """Each by its first path."""
        self._sources: dict[str, Deferred | Tensor] = {}
        with on_the_cpu():
            self._take_values_out()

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

    def _build(self, builder: Callable[[], nn.Module]) -> nn.Module:
        return build(builder, self._needs_init_weights)

    def _needs_init_weights(self, model: nn.Module) -> bool:
        self.has_called_init_weights = self._pending_initializer(model) is not None
        return self.has_called_init_weights

    def _pending_initializer(self, model: nn.Module) -> Callable[[], object] | None:
        """torchtitan's models leave it to the trainer to call `init_weights`. A builder's own values must stay."""
        method = getattr(model, "init_weights", None)
        if not inspect.ismethod(method) or self._has_own_values or self._tape.has_loaded:
            return None
        constructor = getattr(inspect.unwrap(type(model).__init__), "__code__", None)
        if self._has_constructed and constructor and "init_weights" in constructor.co_names:
            return None  # The model has decided that by itself, as timm's do.
        own = inspect.unwrap(method.__func__).__code__
        if any(code is own or code.co_name in _LOADING for code in self._callers.values()):
            return None
        try:
            inspect.signature(method).bind()
        except TypeError:  # It is meant for `apply`.
            return None
        return method

    def _note_operation(self) -> None:
        frame, names = inspect.currentframe(), set[str]()
        while frame and frame.f_code is not Hollow._build.__code__:
            self._callers[id(frame.f_code)] = frame.f_code
            names.add(frame.f_code.co_name)
            frame = frame.f_back
        self._has_own_values |= self._has_constructed and names.isdisjoint(_SET_NO_VALUES)
        self._has_constructed |= "__init__" in names

    def _take_values_out(self) -> None:
        """Leaves each object in its place, so that ties, hooks and a parameter's attributes stay as they were built."""
        own: dict[Tensor, Tensor] = {}
        for path, (module, name), tensor in list(places_of_tensors(self.model)):
            if type(tensor) not in (Tensor, nn.Parameter) or tensor.layout != torch.strided or tensor.is_meta:
                continue
            if isinstance(tensor, nn.Parameter) and tensor.numel() > 1 and not any(tensor.stride()):  # A stand-in.
                raise Refused(f"The builder of `model` returns {path} from an earlier call. It must make a new model.")
            if tensor not in own:
                source = self._tape.source_of(tensor)
                may_outlive = isinstance(source, Tensor) and not isinstance(tensor, nn.Parameter)  # As a global may.
                self.tensors[path] = own[tensor] = tensor.detach() if may_outlive else tensor
                self._sources[path] = source.data if isinstance(source, Tensor) else source
            if own[tensor] is not tensor:
                setattr(module, name, own[tensor])
        self._refuse_shared_memory()
        self.empty(self.tensors)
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


def _shares_memory(path: str, other: str) -> Refused:
    return Refused(
        f"The model cannot be made exact: its parameter {path} shares memory with {other}, but each parameter is "
        "updated and saved by itself. To tie two weights, make them one object, as in `head.weight = embed.weight`. "
        "If they should only start out equal, clone the value."
    )

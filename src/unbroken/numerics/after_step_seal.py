"""Holds `after_step` to its rule: it reads only constants and its layer's state, and writes only buffers' values.

A resumed or new worker has the layer as it was built, with the saved weights and buffers. So whatever else `after_step`
can get at must still be as it was built, both before the call, which finds what a pass has left, and after it.
"""

import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from importlib.util import find_spec
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.errors import Refused
from unbroken.job import way_on
from unbroken.numerics.update import libraries
from unbroken.numerics.update.contents import attributes_of, is_same, items_of
from unbroken.numerics.update.frozen import Frozen
from unbroken.numerics.update.reach import Links, Reach
from unbroken.own_modules import is_own_file, is_own_module
from unbroken.torch_private import TorchDispatchMode, is_persistent, memory_id, tree_leaves, written_arguments

_OF_EVERY_MODULE = frozenset(vars(nn.Module()))
_LISTS_BUFFERS = {"buffers", "named_buffers", "get_buffer"}
_LISTS_MODULES = {"modules", "named_modules", "children", "named_children", "get_submodule", "apply", "_modules"}
_LISTS_MODULES |= _LISTS_BUFFERS
_NEVER_FOLLOWED = {"forward", "__init__", "__new__", "__post_init__"}
"""A forward pass has checks of its own, and its attributes for logs are none of `after_step`'s business."""
_WRITES = "but may write only persistent buffers, and must keep their shapes and types. Keep that value in one."
_READS = (
    "which is no longer as it was built, and which no checkpoint holds. To take a value from the forward passes, "
    "use `unbroken.accumulate`."
)


class _ModuleReach(Reach):
    """What the `after_step` methods of some modules can get at, apart from the layer's saved tensors."""

    always_named = ("after_step", "cell_contents", "default_factory")

    def __init__(self, modules: Mapping[str, nn.Module], saved: Collection[Tensor], unchecked: Collection[str]) -> None:
        self._saved_memories = set(map(memory_id, saved))
        self._unchecked = unchecked
        self._modules = set(modules.values())
        methods = {path: getattr(type(module), "after_step", None) for path, module in modules.items()}
        self._packages = {str(method.__module__).partition(".")[0] for method in methods.values() if method}
        """An installed package is followed only if it defines an `after_step`."""
        super().__init__({path: module for path, module in modules.items() if methods[path]})

    def links(self, thing: Any) -> Links | None:
        links = super().links(thing)
        if links is None:
            return None
        return Links(links.items, self._checked(links.attributes), self._checked(links.shared))

    def attributes(self, thing: Any) -> dict[str, Any]:
        if not isinstance(thing, nn.Module):
            is_read = isinstance(thing, Tensor) or self.reads_code_of(type(thing))
            return super().attributes(thing) if is_read else attributes_of(thing)
        own = {name: value for name, value in attributes_of(thing).items() if name not in _OF_EVERY_MODULE}
        buffers = dict(thing.named_buffers(recurse=False))
        parameters = dict(thing.named_parameters(recurse=False))
        if thing in self._modules:
            # A load or a forward pass may put another tensor in the place of a saved one.
            buffers = {name: buffer for name, buffer in buffers.items() if not is_saved(thing, name, buffer)}
            parameters = {}
        candidates = own | buffers | parameters
        named = {name: value for name, value in candidates.items() if self.computes_names or name in self.names}
        listed = buffers if self.names & _LISTS_BUFFERS else {}
        is_container = hasattr(type(thing), "__getitem__") or hasattr(type(thing), "__iter__")
        takes_all = is_container or self.computes_names or self.names & _LISTS_MODULES
        return named | listed | {name: one for name, one in thing.named_children() if takes_all or name in self.names}

    def reads_code_of(self, thing: Any) -> bool:
        module = libraries.package_of(thing)
        package = module.partition(".")[0]
        return package != "unbroken" and (package in self._packages or is_own_module(module))

    def may_import(self, module: str) -> bool:
        """The job's own modules can hold state, which the walk does not find behind an import."""
        package = module.partition(".")[0]
        if not package or package == "unbroken":
            return bool(package)
        file = getattr(sys.modules.get(package), "__file__", None)
        if file is None and package not in sys.modules and (spec := find_spec(package)) and spec.has_location:
            file = spec.origin
        return not (file and is_own_file(package, file))

    def _checked(self, values: Mapping[str, Any]) -> dict[str, Any]:
        return {name: value for name, value in values.items() if name.rpartition(".")[2] not in self._unchecked}

    def _tensor_links(self, tensor: Tensor) -> Links:
        return Links()

    def _code_links(self, code: Any) -> Links | None:
        if isinstance(code, BuiltinFunctionType):  # A method leads to its object, such as a generator.
            return super()._code_links(code) or Links()
        if self.reads_code_of(code):
            return super()._code_links(code)
        wrapped = vars(code).get("__wrapped__") if isinstance(code, FunctionType) else None
        return Links(attributes={"__wrapped__": wrapped})

    def _reaches_outside(self, code: Any) -> bool:
        """`after_step` may log. The files that it reads are pinned, as those of a pass are."""
        return False

    def _module_attributes(self, module: ModuleType) -> dict[str, Any]:
        return super()._module_attributes(module) if self.reads_code_of(module) else {}

    def _is_used(self, kind: type, name: str, value: object) -> bool:
        if not issubclass(kind, nn.Module):
            return super()._is_used(kind, name, value)
        if name.startswith("__"):
            return name not in _NEVER_FOLLOWED and super()._is_used(kind, name, value)
        return name not in _NEVER_FOLLOWED and (self.computes_names or name in self.names)

    def constants(self) -> list[Any]:
        """A view of a saved tensor changes with it."""
        things = self.things.values()
        return [one for one in things if not (isinstance(one, Tensor) and memory_id(one) in self._saved_memories)]


class _Writes(TorchDispatchMode):
    """Unlike a tensor's version, this also sees a write through `.data`."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.memories: set[int] = set()

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        written = [args[place] if place < len(args) else kwargs.get(name) for place, name in written_arguments(func)]
        self.memories.update(memory_id(one) for one in tree_leaves(written) if isinstance(one, Tensor))
        return func(*args, **kwargs)


class AfterStepSeal:
    """For one layer. Make it as soon as the layer is built."""

    def __init__(
        self, name: str, layer: nn.Module, index: int, modules: Mapping[str, nn.Module], unchecked: list[str]
    ) -> None:
        """`modules` are those that have an `after_step` and all within them, by their paths."""
        self._name, self._layer, self._index = name, layer, index
        self._modules, self._unchecked = modules, unchecked
        self.renew()

    def renew(self) -> None:
        """Takes the layer as it is now for the one that was built."""
        saved: list[Tensor] = list(self._layer.parameters())
        for module in self._modules.values():
            saved += [one for name, one in module.named_buffers(recurse=False) if is_saved(module, name, one)]
        self._reach = _ModuleReach(self._modules, saved, self._unchecked)
        self._frozen = Frozen(self._reach, self._reach.constants())

    @contextmanager
    def around(self, writable: Callable[[str], bool]) -> Iterator[TorchDispatchMode]:
        """Wraps all calls of a step, each of which must run in the mode that it yields.

        The caller answers for the buffers whose names are `writable`, as long as they end with the values of a new
        worker's or are saved.
        """
        for outside in self._reach.outside:
            remedy = "Keep state in buffers, and draw from the global generators."
            raise self.refusal("uses", outside.label, f"{outside.what}, whose state no checkpoint holds. {remedy}")
        self._check_constants("reads", _READS)
        before, writes = self._slots(writable), _Writes()
        yield writes
        after = self._slots(writable)
        buffers = self._layer.named_buffers(prefix=str(self._index))
        written = writes.memories - {memory_id(buffer) for name, buffer in buffers if writable(name)}
        for name in sorted(before.keys() | after.keys()):
            value = after.get(name, [None])[0]
            is_written = isinstance(value, Tensor) and memory_id(value) in written
            if is_written or not is_same(before.get(name), after.get(name)):
                raise self.changes(name)
        self._check_constants("changes", _WRITES)

    def watches(self, tensor: Tensor) -> bool:
        return id(tensor) in self._reach.things

    def changes(self, name: str) -> Refused:
        return self.refusal("changes", name, _WRITES)

    def refusal(self, verb: str, name: str, why: str) -> Refused:
        attribute = name.rpartition(".")[2].partition("[")[0]
        return Refused(
            f"{self._name} cannot be made exact: `after_step` {verb} {name}, {why} If it is only for logs, "
            f"{way_on('unchecked', [*self._unchecked, attribute])}."
        )

    def _check_constants(self, verb: str, why: str) -> None:
        if change := self._frozen.first_change():
            raise self.refusal(verb, ".".join(filter(None, change)), why)

    def _slots(self, writable: Callable[[str], bool]) -> dict[str, tuple[Any, ...]]:
        """What PyTorch's own methods can change although no code names it, as `eval` and `parameters` do."""
        values: dict[str, Any] = dict(self._layer.named_parameters(prefix=str(self._index)))
        for path, module in self._modules.items():
            buffers = dict(module.named_buffers(recurse=False))
            own = {name: value for name, value in vars(module).items() if name != "_buffers"} | buffers
            values |= {f"{path}.{name}": value for name, value in own.items() if name not in self._unchecked}
        return {name: _slot(value) for name, value in values.items() if not writable(name)}


def is_saved(module: nn.Module, name: str, buffer: Tensor) -> bool:
    return is_persistent(module, name) and buffer.layout == torch.strided


def _slot(value: Any) -> tuple[Any, ...]:
    if isinstance(value, Tensor):
        return value, memory_id(value), value.requires_grad
    return value, *items_of(value)

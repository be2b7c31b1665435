"""Modules that have an `after_step`, and the sums that `unbroken.accumulate` makes for it.

Each sum has a parameter that no module and no optimizer knows of. What a micro-batch accumulates counts as that
parameter's gradient, so it is summed, repaired and sent to learners as exactly as any gradient is.
"""

import inspect
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.accumulating import collector
from unbroken.errors import Refused
from unbroken.job import way_on
from unbroken.numerics.calls import Calls
from unbroken.numerics.names import layer_name
from unbroken.numerics.state import SCALARS
from unbroken.step_number import at_step
from unbroken.torch_private import TorchDispatchMode, is_persistent, memory_id, tree_leaves, written_arguments

_MOST_ELEMENTS = 1 << 16
"""A larger buffer gets a sum only if its own module has the `after_step`. It is probably a mask or a table."""


def has_after_step(module: nn.Module) -> bool:
    method = getattr(type(module), "after_step", None)
    if not inspect.isfunction(method):
        return False
    try:
        inspect.signature(method).bind(module)
    except TypeError:  # It is meant for another trainer.
        return False
    return True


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


class AfterStep:
    """For one layer."""

    def __init__(self, layer: nn.Module, index: int, calls: Calls, unchecked: list[str]) -> None:
        self._name, self._calls, self._unchecked = layer_name(index, type(layer).__name__), calls, unchecked
        self._owners = {path: one for path, one in layer.named_modules(prefix=str(index)) if has_after_step(one)}
        within = {module for owner in self._owners.values() for module in owner.modules()}
        self._modules = {path: one for path, one in layer.named_modules(prefix=str(index)) if one in within}
        self.buffers = {
            f"{path}.{name}": (module, name)
            for path, module in self._modules.items()
            for name, _ in module.named_buffers(recurse=False)
        }
        """Those that `after_step` may write, by their names in checkpoints."""
        self.parameters = {
            name: nn.Parameter(torch.zeros_like(buffer, dtype=torch.promote_types(buffer.dtype, torch.float32)))
            for name, (module, _) in self.buffers.items()
            if (buffer := self._buffer(name)).layout == torch.strided and buffer.dtype != torch.bool
            if buffer.numel() and (has_after_step(module) or buffer.numel() <= _MOST_ELEMENTS)
        }
        """The ones that stand for the sums."""
        self.accumulated: dict[str, Tensor] = {}
        """By the latest forward pass."""

    def __bool__(self) -> bool:
        return bool(self._owners)

    def collecting(self, forward: Callable[..., Any], *arguments: Any) -> Any:
        self.accumulated, token = {}, collector.set(self._collect)
        try:
            return forward(*arguments)
        finally:
            collector.reset(token)

    @torch.no_grad()
    def run(self, step: int, sums: Mapping[str, Tensor]) -> None:
        """`sums` has those to which this step has added."""
        for name, total in sums.items():
            buffer = self._buffer(name)
            buffer.copy_(total if buffer.is_floating_point() or buffer.is_complex() else total.round())
        before, writes = self._all_else(sums, _Writes()), _Writes()
        for path, owner in self._owners.items():
            call = self._calls(f"after_step of {self._name}", f"at step {step}", "after_step", step, path)
            with call, at_step(step), writes:
                owner.after_step()
        after = self._all_else(sums, writes)
        for name in sorted(name for name in before.keys() | after.keys() if before.get(name) != after.get(name)):
            raise Refused(
                f"{self._name} cannot be made exact: `after_step` changes {name}, but may write only persistent "
                "buffers, and must keep their shapes and types. Keep that value in one. If it is only for logs, "
                f"{way_on('unchecked', [*self._unchecked, name.rpartition('.')[2]])}."
            )
        for name in sums:
            self._buffer(name).zero_()

    def _buffer(self, name: str) -> Tensor:
        buffer: Tensor = getattr(*self.buffers[name])
        return buffer

    def _collect(self, buffer: Tensor, values: Tensor | float) -> None:
        name = next((name for name in self.parameters if self._buffer(name) is buffer), None)
        if name is None:
            raise Refused(
                f"{self._name} gives `accumulate` a tensor that is no buffer of a module with an `after_step` method. "
                "Register it with `register_buffer` in that module, and pass the whole buffer."
            )
        like = self.parameters[name]
        added = torch.as_tensor(values).detach().to(like).expand_as(like)
        earlier = self.accumulated.get(name)
        self.accumulated[name] = (
            added.clone(memory_format=torch.contiguous_format) if earlier is None else earlier + added
        )

    def _all_else(self, sums: Mapping[str, Tensor], writes: _Writes) -> dict[str, object]:
        """What `after_step` must leave as it is, since an update has hashed it already or no checkpoint holds it."""
        found: dict[str, object] = {}
        for path, module in self._modules.items():
            tensors = *module.named_parameters(recurse=False), *module.named_buffers(recurse=False)
            for name, value in (*vars(module).items(), *tensors):
                key = f"{path}.{name}"
                if key in self.buffers and (is_persistent(module, name) or key in sums or not _is_nonzero(value)):
                    found[key] = value.shape, value.dtype
                elif name not in self._unchecked:
                    found[key] = _outline(value, writes)
        return found


def _is_nonzero(buffer: Tensor) -> bool:
    """A sum that has stayed empty may be zeroed again."""
    return buffer.numel() > _MOST_ELEMENTS or bool(buffer.any())


def _outline(value: object, writes: _Writes) -> object:
    if isinstance(value, Tensor):
        return id(value), memory_id(value), memory_id(value) in writes.memories
    if type(value) in SCALARS:
        return repr(value)
    return id(value), len(value) if isinstance(value, list | dict | set) else 0

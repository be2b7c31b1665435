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
from unbroken.device.older_bits import Change
from unbroken.errors import Refused
from unbroken.numerics.after_step_seal import AfterStepSeal, is_saved
from unbroken.numerics.calls import Calls
from unbroken.numerics.names import layer_name
from unbroken.numerics.overlap import overlapping_within
from unbroken.step_number import at_step

_MOST_ELEMENTS = 1 << 16
"""A larger buffer gets a sum only if its own module has the `after_step`. It is probably a mask or a table."""
_MOVE_IT = "Move a module of the loss into the model, and let the model return what the loss needs of it."


def has_after_step(module: nn.Module) -> bool:
    method = getattr(type(module), "after_step", None)
    if not inspect.isfunction(method):
        return False
    try:
        inspect.signature(method).bind(module)
    except TypeError:  # It is meant for another trainer.
        return False
    return True


def refuse_after_step_in(loss: object) -> None:
    """No checkpoint holds the loss's buffers, and nothing would call the method."""
    if isinstance(loss, nn.Module) and any(map(has_after_step, loss.modules())):
        raise Refused(f"The loss has a module with an `after_step`, which only a layer may have. {_MOVE_IT}")


def refuse_to_collect(buffer: Tensor, values: Tensor | float) -> None:
    """The `collector` of all code in a step but the layers that have an `after_step`."""
    raise Refused(
        f"`accumulate` works only in a layer's forward pass, in a module that has an `after_step` method. {_MOVE_IT}"
    )


class AfterStep:
    """For one layer."""

    def __init__(self, layer: nn.Module, index: int, calls: Calls, unchecked: list[str]) -> None:
        self._name, self._calls, self._layer = layer_name(index, type(layer).__name__), calls, layer
        self._owners = {path: one for path, one in layer.named_modules(prefix=str(index)) if has_after_step(one)}
        within = {module for owner in self._owners.values() for module in owner.modules()}
        modules = {path: one for path, one in layer.named_modules(prefix=str(index)) if one in within}
        self.buffers = {
            f"{path}.{name}": (module, name)
            for path, module in modules.items()
            for name, _ in module.named_buffers(recurse=False)
        }
        """Those that `after_step` may write, by their names in checkpoints."""
        self.parameters = {
            name: nn.Parameter(torch.zeros_like(buffer, dtype=torch.promote_types(buffer.dtype, torch.float32)))
            for name, (module, _) in self.buffers.items()
            if _can_be_summed(buffer := self._buffer(name))
            if has_after_step(module) or buffer.numel() <= _MOST_ELEMENTS
        }
        """The ones that stand for the sums."""
        self.accumulated: dict[str, Tensor] = {}
        """By the latest forward pass."""
        self.seal = AfterStepSeal(self._name, layer, index, modules, unchecked) if self._owners else None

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
        assert self.seal
        built = {name: self._buffer(name) for name in self.buffers}
        # A sum that has stayed empty may be zeroed again, and the seal then compares its values.
        forms = {
            name: buffer.detach()
            for name, buffer in built.items()
            if is_saved(*self.buffers[name], buffer) or name in sums or self.seal.watches(buffer)
            if buffer.layout == torch.strided
        }
        with self.seal.around(forms.__contains__) as mode:
            for name, total in sums.items():
                buffer = built[name]
                buffer.copy_(total if buffer.is_floating_point() or buffer.is_complex() else total.round())
            for path, owner in self._owners.items():
                call = self._calls(f"after_step of {self._name}", f"at step {step}", "after_step", step, path)
                with call, at_step(step), mode:
                    owner.after_step()
            self._keep_only_values(built, forms)
            for name in sums:
                built[name].zero_()

    def _keep_only_values(self, built: Mapping[str, Tensor], forms: Mapping[str, Tensor]) -> None:
        """Copies each assigned tensor into the buffer's own memory, since a checkpoint keeps no strides or sharing.

        `built` has the buffers from before the call, and `forms` views of them, which `.data = ` leaves as they were.
        """
        assert self.seal
        assigned: dict[str, Tensor] = {}
        for name, form in forms.items():
            now = getattr(*self.buffers[name], None)
            if not isinstance(now, Tensor) or _kind(now) != _kind(form):
                raise self.seal.changes(name)
            if now is not built[name] or not now.is_set_to(form):
                assigned[name] = now
        if not assigned:
            return
        self._refuse_sharing(assigned, forms)
        values = {name: tensor.clone() for name, tensor in assigned.items()}  # One may be another's old memory.
        for name, value in values.items():
            if _steps(assigned[name]) != _steps(forms[name]):
                self._calls.older_bits.changed(Change.BUFFER_STRIDES)
            built[name].data = forms[name].copy_(value)
            setattr(*self.buffers[name], built[name])

    def _refuse_sharing(self, assigned: Mapping[str, Tensor], forms: Mapping[str, Tensor]) -> None:
        """In a plain loop, a later write to one of two tensors that share memory would show in both."""
        now = {name: self._buffer(name) for name in self.buffers}
        weights = list(self._layer.parameters())
        for buffers in (now, now | dict(forms)):
            names = list(buffers)
            pairs = overlapping_within(dict(enumerate([*buffers.values(), *weights])))
            for name in (names[place] for place, _ in sorted(pairs) if place < len(names) and names[place] in assigned):
                raise Refused(
                    f"{self._name} cannot be made exact: `after_step` assigns to {name}, which shares memory with "
                    "another tensor of the layer before or after that. No checkpoint keeps the sharing. Use `copy_`."
                )

    def _buffer(self, name: str) -> Tensor:
        buffer: Tensor = getattr(*self.buffers[name])
        return buffer

    def _collect(self, buffer: Tensor, values: Tensor | float) -> None:
        name = next((name for name in self.parameters if self._buffer(name) is buffer), None)
        if name is None:
            raise Refused(
                f"{self._name} gives `accumulate` a tensor that is no buffer of a module with an `after_step` method. "
                "Register it with `register_buffer` in that module, as float32, and pass the whole buffer."
            )
        like = self.parameters[name]
        added = torch.as_tensor(values).detach().to(like).expand_as(like)
        earlier = self.accumulated.get(name)
        self.accumulated[name] = (
            added.clone(memory_format=torch.contiguous_format) if earlier is None else earlier + added
        )


def _can_be_summed(buffer: Tensor) -> bool:
    """PyTorch has no arithmetic between float32 and a float of one byte."""
    is_tiny_float = buffer.is_floating_point() and buffer.element_size() == 1
    return buffer.layout == torch.strided and buffer.numel() > 0 and buffer.dtype != torch.bool and not is_tiny_float


def _kind(tensor: Tensor) -> tuple[object, ...]:
    return tensor.layout, tensor.shape, tensor.dtype, tensor.device


def _steps(tensor: Tensor) -> list[int]:
    """The strides that have an effect."""
    return [stride for stride, size in zip(tensor.stride(), tensor.shape, strict=True) if size > 1]

"""What the modules of a layer add to their `state_dict` with `get_extra_state`.

Extra state is hashed and checkpointed with the buffers, so a forward pass that changes it is refused.
"""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

import torch
from torch import Tensor, nn

from unbroken.device.host import tensor_digest
from unbroken.errors import Refused
from unbroken.numerics.calls import Calls
from unbroken.numerics.state import EXTRA, State, flatten, read_json, storable, unflatten, write_json
from unbroken.numerics.tensors import dense
from unbroken.numerics.update.frozen import outline

KEY = "_extra_state"
"""The key of a module's extra state in its `state_dict`."""


def has_extra_state(module: nn.Module) -> bool:
    kind = type(module)
    return (
        kind.get_extra_state is not nn.Module.get_extra_state and kind.set_extra_state is not nn.Module.set_extra_state
    )


class ExtraState:
    """The extra state of all modules in one layer."""

    def __init__(self, layer: nn.Module, index: int, calls: Calls, device: torch.device) -> None:
        self._index, self._calls, self._device = index, calls, device
        self._owners = {
            f"{path}.{KEY}": module
            for path, module in layer.named_modules(prefix=str(index), remove_duplicate=False)
            if has_extra_state(module)
        }

    def state(self) -> State:
        return {key: tensor for name in self._owners for key, tensor in self._state_of(name).items()}

    def load(self, state: State) -> bool:
        """Returns whether any module has got other extra state than it had."""
        has_changed = False
        for name, owner in self._owners.items():
            current = self._state_of(name).items()
            # Extra state is usually a constant, which the builder has made already.
            if any(key not in state or tensor_digest(tensor) != tensor_digest(state[key]) for key, tensor in current):
                value = self._saved_value(name, state)
                with self._call("set_extra_state"):
                    owner.set_extra_state(value)
                has_changed = True
        return has_changed

    def unsaved(self) -> dict[str, object]:
        """The values that cannot be flattened, by name."""
        found = {}
        for name, owner in self._owners.items():
            with self._call("get_extra_state"):
                value = owner.get_extra_state()
            try:
                flatten(value, name, {})
            except Refused:
                found[name] = value
        return found

    def _state_of(self, name: str) -> State:
        """A tensor keeps its name, so that an export has it. Anything else is flattened."""
        with self._call("get_extra_state"):
            value = self._owners[name].get_extra_state()
        if isinstance(value, Tensor) and value.layout == torch.strided and value.dtype != torch.complex128:
            return {name: dense(storable(value, name))}
        tensors: State = {}
        try:
            flat = flatten([value], EXTRA + name, tensors)  # In a list, so that no tensor takes the JSON's name.
        except Refused:  # An object that cannot be flattened must be a constant: see `keeping_unsaved`.
            return {EXTRA + name: write_json([None])}
        return tensors | {EXTRA + name: write_json(flat)}

    def _saved_value(self, name: str, state: State) -> object:
        if name in state:
            return state[name].to(self._device, copy=True)
        return unflatten(read_json(state[EXTRA + name]), state, self._device)[0]

    def _call(self, method: str) -> AbstractContextManager[None]:
        return self._calls(f"{method} of layer {self._index}", "between two passes", method, self._index)


@contextmanager
def keeping_unsaved(layers: Sequence[ExtraState], step: int) -> Iterator[None]:
    """Wraps the updates of a step, which may not change any extra state that a checkpoint leaves out."""

    def outlines() -> dict[str, object]:
        return {
            name: outline(value, all_attributes=True) for layer in layers for name, value in layer.unsaved().items()
        }

    before = outlines()
    yield
    after = outlines()
    for name in sorted(name for name in {*before, *after} if before.get(name) != after.get(name)):
        raise Refused(
            f"Layer {name.partition('.')[0]} cannot be made exact: at step {step}, an update changes the extra state "
            f"{name}, which a checkpoint cannot hold. Return only tensors, numbers, strings, lists and dictionaries "
            "from `get_extra_state`."
        )

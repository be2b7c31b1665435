"""The unit of a model's state: one layer or one tied weight, with an optimizer of its own.

Layer states are the same in every layout, so no optimizer can tell how the model was cut into stages.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from unbroken.device.host import tensor_digest
from unbroken.device.interface import Device, default_device
from unbroken.numerics import fixed_point
from unbroken.numerics.digests import Digests, combine
from unbroken.numerics.extra_state import ExtraState
from unbroken.numerics.scheduler_state import SchedulerState
from unbroken.numerics.state import EXTRA, State, flatten, nested, read_json, savable, storable, unflatten, write_json

_SCALES = "grids"
"""The key of the scales in a checkpoint. It is part of the state hash, so it cannot be renamed."""


@dataclass(eq=False)
class Trainable:
    """A parameter that requires a gradient."""

    name: str
    parameter: nn.Parameter
    rows: int = 0
    """How many counters its `GradientSum` needs: the number of rows plus 1 if its gradient may be sparse, or else 0."""
    scale: int = fixed_point.FIRST_SCALE
    """The scale for the next step's gradients. See fixed_point.py."""
    layout_matters: bool = False
    """Whether its optimizer may treat a sparse gradient otherwise than the same gradient made dense."""

    @property
    def elements(self) -> int:
        """How many accumulator elements it takes."""
        return self.parameter.numel() * (2 if self.parameter.is_complex() else 1) + self.rows


@dataclass(eq=False)
class LayerState:
    """All that is hashed, sent and checkpointed for one layer or tied weight."""

    name: str
    """The layer's index, or the tied weight's full name."""
    parameters: dict[str, nn.Parameter]
    buffers: Callable[[], State]
    """Looked up each time, since a module may replace a buffer."""
    trainables: list[Trainable]
    optimizer: Optimizer | None
    uses: int = 1
    """How many layers contribute to its gradient."""
    extra_state: ExtraState | None = None
    scheduler: SchedulerState | None = None
    device: Device = field(default_factory=default_device)

    @property
    def _json_name(self) -> str:
        """The name of the tensor of JSON bytes that holds all state other than tensors."""
        return f"{EXTRA}{self.name}"

    def state(self) -> State:
        """The state as named tensors. These are the live tensors, not copies."""
        tensors = self.extra_state.state() if self.extra_state else {}
        record: dict[str, Any] = {_SCALES: [trainable.scale for trainable in self.trainables]}
        optimizers = optimizers_within(self.optimizer)
        record["optimizers"] = [self._record(one, "#" * n, tensors) for n, one in enumerate(optimizers)]
        if self.scheduler:
            record["scheduler"] = self.scheduler.record(f"{self._json_name}.scheduler", tensors)
        tensors[self._json_name] = write_json(record)
        return self._weights() | tensors

    def weights(self) -> State:
        """All of the state that a forward pass can read."""
        return self._weights() | (self.extra_state.state() if self.extra_state else {})

    def load_weights(self, state: State) -> None:
        trained = {trainable.name for trainable in self.trainables}
        for name, tensor in self._weights().items():
            # A constant usually has the right value already, and may be an expanded or read-only tensor.
            if name in trained or tensor_digest(tensor) != tensor_digest(state[name]):
                tensor.copy_(state[name])
        if self.extra_state:
            self.extra_state.load(state)

    def load(self, state: State) -> None:
        self.load_weights(state)
        record = read_json(state[self._json_name])
        for trainable, value in zip(self.trainables, record[_SCALES], strict=True):
            trainable.scale = value
        for optimizer, saved in zip(optimizers_within(self.optimizer), record["optimizers"], strict=True):
            self._restore(optimizer, saved, state)
        if self.scheduler:
            self.scheduler.restore(record["scheduler"], state, self.trainables[0].parameter.device)

    def digests(self) -> Digests:
        return hash_states([self], self.device)[0]

    def _record(self, optimizer: Optimizer, suffix: str, tensors: State) -> dict[str, Any]:
        """An optimizer as JSON, with its tensors moved into `tensors`. `suffix` tells nested optimizers apart."""
        kept = {f"{EXTRA}{t.name}{suffix}": optimizer.state.get(t.parameter) or None for t in self.trainables}
        groups = [savable({k: v for k, v in group.items() if k != "params"}) for group in optimizer.param_groups]
        record = {
            "state": [flatten(value, name, tensors) for name, value in kept.items()],
            "groups": flatten(groups, f"{self._json_name}{suffix}.groups", tensors),
        }
        # State that belongs to no parameter, such as a count of steps.
        if common := {key: value for key, value in optimizer.state.items() if not isinstance(key, Tensor)}:
            record["common"] = flatten(common, f"{self._json_name}{suffix}.common", tensors)
        # A user's optimizer may iterate over `state`, which is in the order of the parameters' first gradients.
        if not is_stock(self.optimizer):
            places = self._places(common)
            order = [places[key] for key in optimizer.state if key in places]
            if order != self._usual_order(optimizer, common):
                record["order"] = order
        return record

    def _restore(self, optimizer: Optimizer, record: dict[str, Any], tensors: State) -> None:
        # Optimizer.load_state_dict would cast the state to the parameter's type, which loses bits.
        device = self.trainables[0].parameter.device
        optimizer.state.clear()
        optimizer.state.update(common := unflatten(record.get("common", {}), tensors, device))
        for trainable, value in zip(self.trainables, record["state"], strict=True):
            if value is not None:
                optimizer.state[trainable.parameter] = unflatten(value, tensors, device)
        keys = list(self._places(common))
        for place in record.get("order", self._usual_order(optimizer, common)):
            optimizer.state[keys[place]] = optimizer.state.pop(keys[place], {})
        for group, values in zip(optimizer.param_groups, unflatten(record["groups"], tensors, device), strict=True):
            group.update(values)

    def _places(self, common: Mapping[Any, object]) -> dict[Any, int]:
        """Numbers all keys that an optimizer's `state` may have, in the order in which they are recorded."""
        return {key: place for place, key in enumerate([*common, *(t.parameter for t in self.trainables)])}

    def _usual_order(self, optimizer: Optimizer, common: Mapping[Any, object]) -> list[int]:
        """The order of the parameter groups. It is never recorded, since groups made from sets differ by worker."""
        places = self._places(common)
        grouped = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        keys = dict.fromkeys([*common, *grouped, *places])
        return [places[key] for key in keys if key in common or (key in places and optimizer.state.get(key))]

    def _weights(self) -> State:
        return {name: storable(tensor) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def hash_states(layer_states: Collection[LayerState], device: Device) -> list[Digests]:
    """Hashes all of their tensors in one call of the device."""
    states = [layer_state.state() for layer_state in layer_states]
    flat = iter(device.hash_tensors([tensor for state in states for tensor in state.values()]))
    hashes = [{name: next(flat) for name in state} for state in states]
    return [
        Digests(weights=combine({name: own[name] for name in layer_state.parameters}), state=combine(own))
        for layer_state, own in zip(layer_states, hashes, strict=True)
    ]


def is_stock(optimizer: object) -> bool:
    """Whether this is one of PyTorch's own optimizers, with no hook and no scheduler that wraps its `step`."""
    added = any(name == "step" or (name.endswith("hooks") and value) for name, value in vars(optimizer).items())
    return type(optimizer).__module__.startswith("torch.optim.") and not added


def optimizers_within(optimizer: Optimizer | None) -> list[Optimizer]:
    """An optimizer and those that it holds, as when Muon takes a layer's matrices and AdamW the rest."""
    return [] if optimizer is None else nested(optimizer, Optimizer)

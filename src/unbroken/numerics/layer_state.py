"""The unit of a model's state: one layer or one tied weight, with an optimizer of its own.

Layer states are the same in every layout, so no optimizer can tell how the model was cut into stages.
"""

from collections.abc import Callable, Collection, Container
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import Any

from torch import nn
from torch.optim import Optimizer

from unbroken.device.host import overwrite
from unbroken.device.interface import Device, default_device
from unbroken.numerics import fixed_point
from unbroken.numerics.digests import Digests, combine, state_hash
from unbroken.numerics.extra_state import ExtraState
from unbroken.numerics.optimizer_state import OptimizerState
from unbroken.numerics.scheduler_state import SchedulerState
from unbroken.numerics.state import EXTRA, State, read_json, storable, write_json
from unbroken.numerics.tensors import is_block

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
    was_updated: bool = False
    """Whether this process has updated it. Until then, an update may create its optimizer state."""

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
    unsaved_attributes: Container[str] = frozenset()
    """See `OptimizerPlan`."""
    optimizer_state: OptimizerState | None = field(init=False)

    def __post_init__(self) -> None:
        self.use_optimizer(self.optimizer)

    def use_optimizer(self, optimizer: Optimizer | None) -> None:
        """Takes an optimizer that has made no update yet."""
        self.optimizer, self.optimizer_state = optimizer, None
        if optimizer is not None:
            trained, revision = {t.name: t.parameter for t in self.trainables}, self.device.revision
            self.optimizer_state = OptimizerState(self.name, optimizer, trained, self.unsaved_attributes, revision)

    def updating(self) -> AbstractContextManager[None]:
        """Wraps an update, to learn what it changes in the optimizer."""
        return self.optimizer_state.updating() if self.optimizer_state else nullcontext()

    def making_state(self) -> AbstractContextManager[None]:
        """Wraps an update once the gradients are set. A parameter's first update creates state that stays."""
        first = [t for t in self.trainables if not t.was_updated and t.parameter.grad is not None]
        for trainable in first:
            trainable.was_updated = True
        return self.device.lasting_memory() if first else nullcontext()

    @property
    def has_own_optimizer(self) -> bool:
        """Whether an update runs the user's code, other than a scheduler."""
        return self.optimizer_state is not None and self.optimizer_state.attributes is not None

    @property
    def _json_name(self) -> str:
        """The name of the tensor of JSON bytes that holds all state other than tensors."""
        return f"{EXTRA}{self.name}"

    def state(self, notes: bool = True) -> State:
        """The state as named tensors, live and not copied. To hash it, pass `notes=False`, which leaves those empty."""
        tensors = self.extra_state.state() if self.extra_state else {}
        record: dict[str, Any] = {_SCALES: [trainable.scale for trainable in self.trainables]}
        record |= self.optimizer_state.record(tensors, notes) if self.optimizer_state else {"optimizers": []}
        if self.scheduler:
            record["scheduler"] = self.scheduler.record(f"{self._json_name}.scheduler", tensors)
        tensors[self._json_name] = write_json(record)
        return self._weights() | tensors

    def weights(self) -> State:
        """All of the state that a forward pass can read."""
        return self._weights() | (self.extra_state.state() if self.extra_state else {})

    def constants(self) -> State:
        """The frozen parameters and buffers that may be filled byte by byte, and then be passed to `load` as they are.

        A worker has no room for a second copy of them. It has for a trained one, as long as it has no gradient sums.
        """
        trained = {trainable.name for trainable in self.trainables}
        return {name: tensor for name, tensor in self._weights().items() if name not in trained and is_block(tensor)}

    def load_weights(self, state: State) -> None:
        trained = {trainable.name for trainable in self.trainables}
        for name, tensor in self._weights().items():
            if name in trained:
                tensor.copy_(state[name])
            else:
                overwrite(tensor, state[name])
        if self.extra_state:
            self.extra_state.load(state)

    def load(self, state: State) -> None:
        self.load_weights(state)
        record = read_json(state[self._json_name])
        for trainable, value in zip(self.trainables, record[_SCALES], strict=True):
            trainable.scale = value
        if self.optimizer_state:
            with self.device.lasting_memory():
                self.optimizer_state.restore(record, state)
        if self.scheduler:
            self.scheduler.restore(record["scheduler"], state, self.trainables[0].parameter.device)

    def digests(self) -> Digests:
        return hash_states([self], self.device)[0]

    def _weights(self) -> State:
        return {name: storable(tensor, name) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def hash_states(layer_states: Collection[LayerState], device: Device) -> list[Digests]:
    """Hashes all of their tensors in one call of the device."""
    states = [layer_state.state(notes=False) for layer_state in layer_states]
    flat = iter(device.hash_tensors([tensor for state in states for tensor in state.values()]))
    hashes = [{name: next(flat) for name in state} for state in states]
    return [
        Digests(weights=combine({name: own[name] for name in layer_state.parameters}), state=state_hash(own))
        for layer_state, own in zip(layer_states, hashes, strict=True)
    ]

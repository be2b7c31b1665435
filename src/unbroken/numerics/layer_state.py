"""The unit of a model's state: one layer or one tied weight, with an optimizer of its own.

Layer states are the same in every layout, so no optimizer can tell how the model was cut into stages.
"""

from collections.abc import Callable, Collection, Container, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

from unbroken.device.host import overwrite
from unbroken.device.interface import Device, default_device
from unbroken.numerics import fixed_point
from unbroken.numerics.digests import NOTES, SCHEDULER_NOTES, Digests, combine, state_hash
from unbroken.numerics.extra_state import ExtraState
from unbroken.numerics.optimizer_attributes import FAR
from unbroken.numerics.optimizer_state import OptimizerState, optimizers_within
from unbroken.numerics.scheduler_state import SchedulerState
from unbroken.numerics.state import EXTRA, State, hashing, read_json, storable, write_json
from unbroken.numerics.tensors import is_block
from unbroken.torch_private import has_step_hooks

_SCALES = "grids"
"""The key of the scales in a checkpoint. It is part of the state hash, so it cannot be renamed."""
_SWITCHED, _STRIDES = ".@requires_grad", ".@strides"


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
    optimizer_hooks: set[int] = field(default_factory=set)
    """For a tied weight: the `hook_numbers` of the hooks that the job's `optimizer` has registered on it."""
    optimizer_state: OptimizerState | None = field(init=False)
    _switched: dict[int, bool] = field(init=False, default_factory=dict)
    """By place, the `requires_grad` of each trainable that updates have frozen or thawed."""
    _built_strides: dict[int, Sequence[int]] = field(init=False, default_factory=dict)
    """By place, the first strides of each trainable that has been given others, as by `weight.data = other`."""
    initial_groups: list[dict[str, Any]] = field(init=False)
    """The parameter groups as the job's `optimizer` made them, before any scheduler or update."""

    def __post_init__(self) -> None:
        self.use_optimizer(self.optimizer)

    def use_optimizer(self, optimizer: Optimizer | None) -> None:
        """Takes an optimizer that has made no update yet."""
        self.optimizer, self.optimizer_state = optimizer, None
        self.initial_groups = [dict(group) for one in optimizers_within(optimizer) for group in one.param_groups]
        if optimizer is not None:
            trained = {t.name: t.parameter for t in self.trainables}
            self.optimizer_state = OptimizerState(self.name, optimizer, trained, self.unsaved_attributes)

    @contextmanager
    def updating(self) -> Iterator[None]:
        """Wraps an update, to learn what it changes in the optimizer."""
        with self.switching(), self.optimizer_state.updating() if self.optimizer_state else nullcontext():
            yield

    @contextmanager
    def scheduling(self) -> Iterator[None]:
        """Wraps a step of the scheduler, which may set more in the optimizer than its groups' settings."""
        attributes = self.optimizer_state and self.optimizer_state.attributes
        is_watched = self.scheduler is not None and attributes is not None and self.scheduler.runs_job_code
        with self.switching(), attributes.watching(is_update=False) if attributes and is_watched else nullcontext():
            yield

    @contextmanager
    def switching(self) -> Iterator[None]:
        """Wraps code between two steps, to learn which parameters it freezes, thaws or lays out anew."""
        before = [trainable.parameter.requires_grad for trainable in self.trainables]
        strides = [trainable.parameter.stride() for trainable in self.trainables]
        yield
        for place, trainable in enumerate(self.trainables):
            if (now := trainable.parameter.stride()) != strides[place] and len(now) == len(strides[place]):
                self._built_strides.setdefault(place, _dense(trainable.parameter.shape, strides[place]))
            if trainable.parameter.requires_grad != before[place] and self._switched.pop(place, None) is None:
                self._switched[place] = not before[place]

    @contextmanager
    def as_built(self) -> Iterator[None]:
        """Undoes the freezing and thawing for a while."""
        switched = self._switched
        self._switch({})
        try:
            yield
        finally:
            self._switch(switched)

    def _switch(self, switched: dict[int, bool]) -> None:
        for place, flag in ({place: not flag for place, flag in self._switched.items()} | switched).items():
            self.trainables[place].parameter.requires_grad_(flag)
        self._switched = switched

    def _switches(self) -> State:
        return {self._json_name + _SWITCHED: write_json(sorted(self._switched.items()))} if self._switched else {}

    def _new_strides(self) -> State:
        """The bits of a matrix product or a convolution can depend on how a weight lies in memory."""
        parameters = {place: self.trainables[place].parameter for place in sorted(self._built_strides)}
        now = {place: _dense(one.shape, one.stride()) for place, one in parameters.items()}
        changed = [(place, strides) for place, strides in now.items() if strides != self._built_strides[place]]
        return {self._json_name + _STRIDES: write_json(changed)} if changed else {}

    def _lay_out(self, changed: dict[int, Sequence[int]]) -> None:
        """Loses the values of the parameters that it lays out anew."""
        for place, strides in (self._built_strides | changed).items():
            old = self.trainables[place].parameter
            if (strides := _dense(old.shape, strides)) != old.stride():
                self._built_strides.setdefault(place, _dense(old.shape, old.stride()))
                old.data = old.data.new_empty_strided(old.shape, strides)

    def making_state(self) -> AbstractContextManager[None]:
        """Wraps an update once the gradients are set. A parameter's first update creates state that stays."""
        first = [t for t in self.trainables if not t.was_updated and t.parameter.grad is not None]
        for trainable in first:
            trainable.was_updated = True
        return self.device.lasting_memory() if first else nullcontext()

    @property
    def has_own_optimizer(self) -> bool:
        """Whether an update runs the user's code, other than a scheduler."""
        return self.saves_attributes or (self.optimizer is not None and has_step_hooks(self.optimizer))

    @property
    def saves_attributes(self) -> bool:
        """False for PyTorch's own optimizers, even with a hook that is global or that `lr_scheduler` has added."""
        return self.optimizer_state is not None and self.optimizer_state.attributes is not None

    @property
    def _json_name(self) -> str:
        """The name of the tensor of JSON bytes that holds all state other than tensors."""
        return f"{EXTRA}{self.name}"

    def state(self, notes: bool = True) -> State:
        """The state as named tensors, live and not copied. To hash it, pass `notes=False`, which leaves those empty."""
        tensors = self.weights()
        record: dict[str, Any] = {_SCALES: [trainable.scale for trainable in self.trainables]}
        record |= self.optimizer_state.record(tensors, notes) if self.optimizer_state else {"optimizers": []}
        if self.scheduler:
            record["scheduler"] = self.scheduler.record(f"{self._json_name}.scheduler", tensors)
            if notes:
                tensors[SCHEDULER_NOTES + self.name] = write_json(self.scheduler.notes())
        tensors[self._json_name] = write_json(record)
        return tensors

    def weights(self) -> State:
        """All of the state that a forward pass can read."""
        extra = self.extra_state.state() if self.extra_state else {}
        return self._weights() | self._switches() | self._new_strides() | extra

    def constants(self) -> State:
        """The frozen parameters and buffers that may be filled byte by byte, and then be passed to `load` as they are.

        A worker has no room for a second copy of them. It has for a trained one, as long as it has no gradient sums.
        """
        trained = {trainable.name for trainable in self.trainables}
        return {name: tensor for name, tensor in self._weights().items() if name not in trained and is_block(tensor)}

    def load_weights(self, state: State) -> None:
        strides = state.get(self._json_name + _STRIDES)
        self._lay_out({} if strides is None else dict(read_json(strides)))
        trained = {trainable.name for trainable in self.trainables}
        for name, tensor in self._weights().items():
            if name in trained:
                tensor.copy_(state[name])
            else:
                overwrite(tensor, state[name])
        switched = state.get(self._json_name + _SWITCHED)
        self._switch({} if switched is None else dict(read_json(switched)))
        if self.extra_state:
            self.extra_state.load(state)

    def load(self, state: State, step: int = 0) -> None:
        """Give the `step` of a checkpoint. One of an earlier version does not say how far the scheduler had got."""
        self._load_all_but_scheduler(state, record := read_json(state[self._json_name]))
        if self.scheduler:
            notes = read_json(state[key]) if (key := SCHEDULER_NOTES + self.name) in state else None
            device, is_only_setter = self.trainables[0].parameter.device, not self.has_own_optimizer
            with self.switching():
                has_stepped = self.scheduler.restore(record["scheduler"], notes, step, state, device, is_only_setter)
            if has_stepped:  # It may have reset the moments, or decayed the weights, once more.
                self._load_all_but_scheduler(state, record)

    def _load_all_but_scheduler(self, state: State, record: dict[str, Any]) -> None:
        self.load_weights(state)
        for trainable, value in zip(self.trainables, record[_SCALES], strict=True):
            trainable.scale = value
        if self.optimizer_state:
            with self.device.lasting_memory():
                self.optimizer_state.restore(record, state)

    def digests(self) -> Digests:
        return hash_states([self], self.device)[0]

    def _weights(self) -> State:
        return {name: storable(tensor, name) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def _dense(shape: Sequence[int], strides: Sequence[int]) -> tuple[int, ...]:
    """These strides, or if they have gaps or overlaps, others in the same order."""
    return torch.empty_like(torch.empty_strided(shape, strides, device="meta")).stride()


def without_held_state(name: str, state: State) -> State:
    """What earlier versions of Unbroken saved of a layer state: no far attribute, and not which weights are frozen."""
    kept = {key: tensor for key, tensor in state.items() if FAR not in key and not key.endswith(_SWITCHED)}
    if NOTES + name in state:
        notes = read_json(state[NOTES + name])
        kept[NOTES + name] = write_json(
            [one for one in notes["attributes"] if f"{one[0]}.{one[1]}" not in notes["far"]]
        )
    return kept


@contextmanager
def ties_as_built(layer_states: Collection[LayerState]) -> Iterator[None]:
    """Wraps the build of a layer, whose builder must agree with each tied weight on whether that is frozen."""
    with ExitStack() as stack:
        for layer_state in layer_states:
            if layer_state.uses > 1:
                stack.enter_context(layer_state.as_built())
        yield


def hash_states(layer_states: Collection[LayerState], device: Device) -> list[Digests]:
    """Hashes all of their tensors in one call of the device."""
    states = [layer_state.state(notes=False) for layer_state in layer_states]
    with hashing(states):
        flat = iter(device.hash_tensors([tensor for state in states for tensor in state.values()]))
    hashes = [{name: next(flat) for name in state} for state in states]
    return [
        Digests(weights=combine({name: own[name] for name in layer_state.parameters}), state=state_hash(own))
        for layer_state, own in zip(layer_states, hashes, strict=True)
    ]

"""The unit of a model's state: one layer or one tied weight, with an optimizer of its own.

Layer states are the same in every layout, so no optimizer can tell how the model was cut into stages.
"""

from collections.abc import Callable, Collection, Container, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from unbroken.device.host import overwrite
from unbroken.device.interface import Device, default_device
from unbroken.numerics import fixed_point
from unbroken.numerics.after_step import AfterStep
from unbroken.numerics.constants import Constants
from unbroken.numerics.digests import NOTES, Digests, combine, digest, state_hash
from unbroken.numerics.extra_state import ExtraState
from unbroken.numerics.state import EXTRA, State, hashing, read_json, storable, write_json
from unbroken.numerics.tensors import PassKind, is_block
from unbroken.numerics.update import format2
from unbroken.numerics.update.format2_owners import Fingerprint
from unbroken.numerics.update.sealed import SealedUpdate

_SCALES = "grids"
"""The key of the scales in a checkpoint. It is part of the state hash, so it cannot be renamed."""
_SCALES_OF_SUMS = "sums"
_SWITCHED, _STRIDES = ".@requires_grad", ".@strides"
_LARGE_BYTES = 256 << 10
"""A smaller tensor is not worth sparing a sweep of its memory."""

Place = tuple[int, int]
"""The address and the size of a contiguous tensor."""


def place_of(tensor: Tensor) -> Place:
    return tensor.data_ptr(), tensor.nbytes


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
    update: SealedUpdate | None
    uses: int = 1
    """How many layers contribute to its gradient."""
    extra_state: ExtraState | None = None
    after_step: AfterStep | None = None
    unsaved: Constants | None = None
    sums: list[Trainable] = field(default_factory=list)
    """Those of `after_step`. They are summed with the `trainables`, but no optimizer has them."""
    device: Device = field(default_factory=default_device)
    optimizer_hooks: set[int] = field(default_factory=set)
    """For a tied weight: the `hook_numbers` of the hooks that the job's `optimizer` has registered on it."""
    hashes: dict[Place, str] = field(init=False, default_factory=dict)
    """Of its large tensors, when they were last hashed."""
    _last_hashes: dict[str, str] = field(init=False, default_factory=dict)
    _learned: set[str] = field(init=False, default_factory=set)
    """Those of all tensors by name, and the names that go into `learned_hash`."""
    cleared_passes: set[PassKind] = field(init=False, default_factory=set)
    """For `Model.check_pass`: the kinds of pass whose trial has added no gradient, here or on a snapshot's sender."""
    doubtful_passes: set[PassKind] = field(init=False, default_factory=set)
    """The kinds that may add one for another input."""
    _switched: dict[int, bool] = field(init=False, default_factory=dict)
    """By place, the `requires_grad` of each trainable that updates have frozen or thawed."""
    _built_strides: dict[int, Sequence[int]] = field(init=False, default_factory=dict)
    """By place, the first strides of each trainable that has been given others, as by `weight.data = other`."""
    _as_loaded: State = field(init=False, default_factory=dict)
    """Until the next update: all but the weights of a checkpoint that would be recorded otherwise now.

    It is of format 2, or of an earlier `lr_scheduler`, and the run has agreed on its hashes.
    """
    _owes_a_replay: bool = field(init=False, default=False)

    @property
    def summed(self) -> list[Trainable]:
        return self.trainables + self.sums

    @property
    def optimizer(self) -> Optimizer | None:
        """The first, if the job gives several."""
        return self.update.optimizers[0] if self.update else None

    @property
    def has_own_optimizer(self) -> bool:
        """Whether an update runs other code than PyTorch's optimizers and schedulers, and functions of the step."""
        return self.update is not None and self.update.graph is not None

    def apply(
        self,
        step: int,
        rate: float | None,
        without_gradient: Collection[str],
        sweeps: Sequence[Callable[[], None]] = (),
    ) -> None:
        """Makes the update of a step. Call it once the gradients are set, except those that `sweeps` stand for."""
        if self.update:
            self.schedule_for(step)
            self._as_loaded = {}
            with self._making_state(), self.switching():
                self.update.step(step, rate, without_gradient, sweeps)

    def skip(self, step: int) -> None:
        """Advances the schedulers past a step that has no update."""
        if self.update:
            self.schedule_for(step)
            self._as_loaded = {}
            with self._making_state(), self.switching():
                self.update.skip(step)

    def schedule_for(self, step: int) -> None:
        """Call it before the rates of the next `step` are read. The loaded state may have an earlier schedule's."""
        if self.update and self._owes_a_replay:
            self.update.reset_schedule()
            self.update.replay_schedule(step - 1)
            self._owes_a_replay = False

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

    def _making_state(self) -> AbstractContextManager[None]:
        """Wraps an update once the gradients are set. A parameter's first update creates state that stays."""
        first = [t for t in self.trainables if not t.was_updated and t.parameter.grad is not None]
        for trainable in first:
            trainable.was_updated = True
        return self.device.lasting_memory() if first else nullcontext()

    @property
    def _json_name(self) -> str:
        """The name of the tensor of JSON bytes that holds all state other than tensors."""
        return f"{EXTRA}{self.name}"

    def state(self) -> State:
        """The state as named tensors, live and not copied."""
        if self._as_loaded:
            return self.weights() | self._as_loaded
        return self._with_record(self.update.record if self.update else None)

    def fingerprinter(self) -> Callable[[bool], State]:
        """Call it before any update. The result gives the state for the fingerprint, before or after the first."""
        if not (self.update and self.has_own_optimizer):
            return lambda _: self.state()
        fingerprint = Fingerprint(self.update)
        return lambda has_updated: self._with_record(partial(fingerprint.record, has_updated=has_updated))

    def _with_record(self, of_update: Callable[[State], dict[str, Any]] | None) -> State:
        tensors = self.weights()
        record: dict[str, Any] = {_SCALES: [trainable.scale for trainable in self.trainables]}
        if self.sums:
            record[_SCALES_OF_SUMS] = {one.name: one.scale for one in self.sums}
        record |= of_update(tensors) if of_update else {"optimizers": []}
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

    def variables(self) -> State:
        """The large trained weights and tensors of PyTorch's optimizers. The same goes for them as for `constants`."""
        if self.has_own_optimizer:
            return {}
        places = self.hidden_from_passes() | {place_of(trainable.parameter) for trainable in self.trainables}
        state = self._weights()
        if self.update:
            self.update.record(state)
        return {name: tensor for name, tensor in state.items() if _is_large(tensor) and place_of(tensor) in places}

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
        has_other_extra_state = self.extra_state is not None and self.extra_state.load(state)
        if has_other_extra_state and self.after_step and self.after_step.seal:
            self.after_step.seal.renew()

    def load(self, state: State, for_fork: bool = False) -> None:
        """`for_fork` leaves the schedulers as they were built, and accepts an old checkpoint that may lack state."""
        record, update, self._as_loaded = read_json(state[self._json_name]), self.update, {}
        self._owes_a_replay = update is not None and not (for_fork or update.has_the_schedule_of(state))
        with_schedulers = not (for_fork or self._owes_a_replay)
        if update and "update" not in record and not for_fork:
            format2.refuse_if_incomplete(update, state)
        if update and update.is_whole and not record.get("whole"):
            update.drop_guard()
        self.load_weights(state)
        for trainable, value in zip(self.trainables, record[_SCALES], strict=True):
            trainable.scale = value
        for one in self.sums:
            one.scale = record.get(_SCALES_OF_SUMS, {}).get(one.name, fixed_point.FIRST_SCALE)
        with self.device.lasting_memory():
            if update and self.has_own_optimizer and "update" not in record:
                live = format2.restore(update, record, state, with_schedulers)
                self._as_loaded = {} if for_fork else self._beside_the_weights(state, live)
            elif update:
                update.restore(record, state, with_schedulers)
                if self._owes_a_replay:
                    self._as_loaded = self._beside_the_weights(state, self._with_record(update.record))

    def _beside_the_weights(self, loaded: State, live: State) -> State:
        """There is no room for copies of the large tensors. A small one may be a rate, which a replay overwrites."""
        kept = {}
        for name in loaded.keys() - self.weights():
            is_json = name == self._json_name or name.startswith(NOTES)
            is_copied = self._owes_a_replay and (is_json or loaded[name].nbytes < _LARGE_BYTES)
            kept[name] = loaded[name].clone() if is_copied else live.get(name, loaded[name])
        return kept

    def frozen_places(self) -> set[Place]:
        """The large weights and buffers that no optimizer gets."""
        return {place_of(tensor) for tensor in self._untrained() if _is_large(tensor)} if self.hashes else set()

    def small_frozen_tensors(self) -> list[Tensor]:
        """The other ones."""
        return [tensor for tensor in self._untrained() if not _is_large(tensor)]

    def _untrained(self) -> list[Tensor]:
        trained = {trainable.name for trainable in self.trainables}
        return [tensor for name, tensor in self._weights().items() if name not in trained]

    def hidden_from_passes(self) -> set[Place]:
        """The large tensors that only an update reads: those of PyTorch's own optimizers."""
        if not (self.hashes and self.update) or self.has_own_optimizer:
            return set()
        states = [state for optimizer in self.update.optimizers for state in optimizer.state.values()]
        return {place_of(value) for state in states for value in state.values() if _is_large(value)}

    def learned_hash(self) -> str:
        """Of the weights, the buffers and the optimizers' moments, as last hashed. No scheduler's state is in it."""
        return digest("".join(sorted(self._last_hashes[name] for name in self._learned)).encode())

    def note_hashes(self, state: State, hashes: dict[str, str]) -> None:
        """An optimizer's tensors may have other names under another scheduler, so they are known by their shapes."""
        if hashes.keys() != self._last_hashes.keys():
            shapes = {weight.shape for weight in self.parameters.values() if weight.numel() > 1}
            moments = (name for name, t in state.items() if t.is_floating_point() and (t.ndim > 1 or t.shape in shapes))
            self._learned = {*moments, *self.parameters, *self.buffers()} & hashes.keys()
        self._last_hashes = hashes

    def digests(self) -> Digests:
        return hash_states([self], self.device)[0]

    def _weights(self) -> State:
        return {name: storable(tensor, name) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def _dense(shape: Sequence[int], strides: Sequence[int]) -> tuple[int, ...]:
    """These strides, or if they have gaps or overlaps, others in the same order."""
    return torch.empty_like(torch.empty_strided(shape, strides, device="meta")).stride()


@contextmanager
def ties_as_built(layer_states: Collection[LayerState]) -> Iterator[None]:
    """Wraps the build of a layer, whose builder must agree with each tied weight on whether that is frozen."""
    with ExitStack() as stack:
        for layer_state in layer_states:
            if layer_state.uses > 1:
                stack.enter_context(layer_state.as_built())
        yield


def _is_large(value: object) -> bool:
    if type(value) is not Tensor or value.layout is not torch.strided:
        return False
    return value.nbytes >= _LARGE_BYTES and value.is_contiguous()


def hash_states(layer_states: Collection[LayerState], device: Device, trusted: Container[Place] = ()) -> list[Digests]:
    """Hashes all of their tensors in one call of the device. The `trusted` ones keep their last `hashes`."""
    states = [layer_state.state() for layer_state in layer_states]
    places = [{name: place_of(tensor) for name, tensor in state.items() if _is_large(tensor)} for state in states]
    hashes = [
        {name: layer_state.hashes[at] for name, at in own.items() if at in trusted and at in layer_state.hashes}
        for layer_state, own in zip(layer_states, places, strict=True)
    ]
    due = [
        (own, name, state[name]) for own, state in zip(hashes, states, strict=True) for name in state if name not in own
    ]
    with hashing(states):
        for (own, name, _), hashed in zip(due, device.hash_tensors([tensor for _, _, tensor in due]), strict=True):
            own[name] = hashed
    for layer_state, state, large, own in zip(layer_states, states, places, hashes, strict=True):
        layer_state.note_hashes(state, own)
        layer_state.hashes = {at: own[name] for name, at in large.items()}
    return [
        Digests(weights=combine({name: own[name] for name in layer_state.parameters}), state=state_hash(own))
        for layer_state, own in zip(layer_states, hashes, strict=True)
    ]

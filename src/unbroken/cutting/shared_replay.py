"""Lets consecutive layers in one process share one run of `forward`, so that a step's cost grows only with the depth.

Where a `Replay` would stop, this one hands its outputs to the trainer, gets the next layer's inputs back, and goes on
as that layer, its *guest*. It makes the guest's calls with the guest's own modules and copies of the values, within
whatever `forward` has set up around them. The results and the log are those of the guest's own replay.

That holds only if all that a call gets is in its arguments, and it leaves nothing elsewhere. Both are shown for each
call. At the first doubt, or any error, the guest's pass is given up, and the guest replays `forward` for itself.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, nn

from unbroken.cutting.calls import Anatomy, Call, values_read_by
from unbroken.cutting.effects import Effects
from unbroken.cutting.given_objects import GivenObjects
from unbroken.cutting.objects import name_of
from unbroken.cutting.replay import Make, Passed, Replay
from unbroken.cutting.shell import Reached, errors_of_the_pass, has_remembered, remembered
from unbroken.cutting.snapshot import Snapshot
from unbroken.cutting.state import State, undo
from unbroken.cutting.twins import MISUSE, Differ, Twins, are_equal_constants, may_be_an_address
from unbroken.cutting.values import Absent, is_flat, tensors_in
from unbroken.numerics.chunk import Chunk
from unbroken.torch_private import (
    TensorWithoutValues,
    depth_of_modes,
    hooks_registered,
    version_of,
    without_function_modes,
)

_LONGEST_PAUSE = 1024
"""Passes without a new attempt, for a layer whose attempts have all failed."""


class _Earlier(Tensor):
    """The class of an earlier layer's values while guests run. Their graphs must not get into a guest's.

    A call gets substitutes for those among its arguments. So an operation on one has come to it by another way.
    """

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_in_the_pass = errors_of_the_pass.get() is not None  # Another thread may have the batch.
        if is_in_the_pass and any(type(one) is cls for one in values_read_by(func, args, kwargs or {})):
            raise remembered(Differ())
        return TensorWithoutValues.__torch_function__(func, types, args, kwargs or {})


@dataclass
class Guest:
    """A layer, for the replay of an earlier one. It must not keep that layer alive."""

    anatomy: Anatomy
    make: Make
    pack: Callable[[Passed], Any]
    state: State | None
    """None until it has had a replay of its own."""
    weights: Snapshot
    """Of the tables that hold them. If a tie replaces one, `anatomy` may be out of date."""
    twins: WeakKeyDictionary[State, dict[str, Twins]] = field(default_factory=WeakKeyDictionary)
    """By the state of the model whose `forward` runs, and by unit."""
    pause: int = 0
    next_pause: int = 0

    def note_failure(self) -> None:
        """An attempt wastes a call, so a layer that often fails is seldom tried."""
        self.pause, self.next_pause = self.next_pause, min(2 * self.next_pause + 1, _LONGEST_PAUSE)


class SharedReplay(Replay):
    def __init__(
        self, *parts: Any, chunk: Chunk, pack: Callable[[Passed], Any], guest_of: Callable[[nn.Module], Guest]
    ) -> None:
        """`parts` are as for `Replay`. `pack` turns what this layer passes on into its output."""
        super().__init__(*parts)
        self._chunk, self._pack, self._guest_of = chunk, pack, guest_of
        self._own_held, self._depth_of_modes = self._held, depth_of_modes()
        self._guest: Guest | None = None
        self._has_given_up = self._has_undone = self._must_stop = False
        self._functions = 0
        self._twins_of_the_call: Twins | None = None
        self._earlier: dict[int, tuple[Tensor, int]] = {}
        """By `id`: each value of an earlier layer's, which `forward` may still hold, and its version."""
        self._given = GivenObjects(self.values)

    def _finish(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        """Returns the output of the last layer that it has run, if that is a guest."""
        try:
            result = super()._finish(args, kwargs)
        except Exception:
            if not self._guest:
                raise
            self._has_given_up = True
        if not self._guest:
            return result
        if self._has_given_up:
            self._guest.note_failure()
            self._chunk.give_up()
            return None
        self._guest.next_pause //= 2
        return self._guest.pack(result)

    def _give_up(self) -> NoReturn:
        self._has_given_up, self._passed = True, Passed((), {})
        self._stop()

    def _stop(self) -> NoReturn:
        self._undo_for_the_guests()
        raise Reached

    def _undo_for_the_guests(self) -> None:
        """By itself, this layer would not have run those lines of `forward`, and its backward pass is still due."""
        if self._guest and not self._has_undone:
            for tensor, _ in self._earlier.values():
                tensor.__class__ = Tensor
            changes, lasting = self._state.changes(), self._outline.lasting
            undo(one for one in changes if not (one.is_global and name_of(one.place) in lasting))
            self._given.restore()
            self._has_undone = True
            self._has_given_up |= bool(changes)
            if changes:
                self._state.changes()

    def _at_the_end(self, output: Any) -> Any:
        return self._give_up() if self._guest else super()._at_the_end(output)

    def _end(self, is_whole: bool) -> None:
        self._undo_for_the_guests()
        super()._end(is_whole)

    def _look_at_the_model(self) -> None:
        if not self._guest:
            super()._look_at_the_model()
        elif not self._state.reach.is_unchanged(everywhere=True):
            self._give_up()

    def on_call(self, call: Call) -> Any:
        if self._guest and not self._passed and (has_remembered() or not self._state.reach.is_unchanged()):
            self._give_up()
        return super().on_call(call)

    def on_constant(self, operands: Sequence[Tensor], args: Sequence[Any]) -> None:
        super().on_constant(operands, args)
        if self._guest and not self.paths_of(operands) <= self._own_held:
            self._give_up()

    # From one layer to the next.

    def _at_a_later_layer(self, call: Call, key: str) -> Any:
        passed, guest = self._passed, self._next_guest(call)
        if guest is None or passed is None:
            self._stop()
        real = {name: self.values.by_name[name] for name in self.values.by_name.keys() - self.values.absent}
        if any(type(tensor) is not Tensor for tensor in real.values()):
            self._stop()
        torch.clear_autocast_cache()
        with torch.enable_grad():
            inputs = self._chunk.hand_over(self._pack(passed))
        if inputs is None:
            self._stop()
        if self._guest:
            self._guest.next_pause //= 2
        self._marks = None  # The last layer's replay sees all that `forward` does to the generators.
        self._guest, self._pack, self._make, self._passed = guest, guest.pack, guest.make, None
        self._index, self._held = self._layer, self._outline.layers[self._layer].tensors
        self._take(real, dict(zip(passed.values, inputs, strict=False)))
        return self._make_call(call, key)

    def _next_guest(self, call: Call) -> Guest | None:
        """The last layer is never one, since its model must have the history of a plain loop's."""
        module = self._chunk.next_module()
        if module is None or self._layer != self._index + 1 or self._layer == len(self._outline.layers) - 1:
            return None
        if self._older or self._must_stop or has_remembered() or self._changes.has_changed_the_model:
            return None
        if depth_of_modes() != self._depth_of_modes or torch.is_inference_mode_enabled():
            return None  # The trainer's own code would run within that.
        guest = self._guest_of(module)
        if guest.pause:
            guest.pause -= 1
            return None
        if not self._guest:
            self._journal.note_forward_s_changes()
        has_leftovers = guest.state and (guest.state.to_undo or guest.state.to_hide)
        if self._state.has_changed_a_global or has_leftovers or not module.training:
            return None
        self._twins_of_the_call = self._twins(guest, call.name) if call.is_unit else None
        if call.is_unit and not self._twins_of_the_call:
            guest.note_failure()
            return None
        return guest

    def _twins(self, guest: Guest, unit: str) -> Twins | None:
        if self._outline.places.get(unit):
            return None
        known = guest.twins.setdefault(self._state, {})
        if unit not in known or not known[unit].are_unchanged():
            known.pop(unit, None)
            try:
                known[unit] = Twins(unit, self.anatomy, self._own_held, guest.anatomy)
            except Differ:
                return None
        return known[unit]

    def _take(self, real: Mapping[str, Tensor], received: Mapping[str, Tensor]) -> None:
        """The name of each `real` value now stands for the guest's copy, or for a value that it lacks."""
        values = self.values
        for name, tensor in real.items():
            if id(tensor) not in self._earlier:
                self._earlier[id(tensor)] = tensor, version_of(tensor)
                tensor.__class__ = _Earlier
            if name in received:
                values.add(name, received[name])
            else:
                values.absent.add(name)

    # The guest's calls.

    def _make_own(self, call: Call, key: str) -> Any:
        count = self._count_of_backward_code()
        try:
            result = self._make_for(self._guest, call, key) if self._guest else super()._make_own(call, key)
        except Exception:
            if not self._guest:
                raise
            self._give_up()  # The guest's own replay will meet it again, and log or report it.
        has_backward_code = call.is_checkpointed or count != self._count_of_backward_code()
        if call.is_unit and has_backward_code and not is_flat((*call.args, *call.kwargs.values())):
            # Its backward pass may read the object again, so no later layer's lines or calls may change that.
            self._must_stop = True
            if self._guest:
                self._give_up()
        return result

    def _count_of_backward_code(self) -> int:
        """Grows with each checkpoint, `autograd.Function` and hook."""
        return self._functions + hooks_registered()

    def _for_checkpoint(self) -> AbstractContextManager[None] | None:
        self._functions += 1
        return super()._for_checkpoint()

    def _on_function(self, name: str, apply: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        self._functions += 1
        return super()._on_function(name, apply, *args, **kwargs)

    def _make_for(self, guest: Guest, call: Call, key: str) -> Any:
        if call.runs_the_job_s_code and not call.is_unit:  # Nothing shows what an `autograd.Function` leads to.
            raise Differ
        if not call.is_unit and call.may_be_mirrored():
            raise Differ
        twins, self._twins_of_the_call = self._twins_of_the_call, None
        if call.is_unit and not (twins := twins or self._twins(guest, call.name)):
            raise Differ
        originals: dict[int, Tensor] = {}
        swap = partial(self._substitute, guest, originals, call.is_unit)
        args, kwargs = swap(tuple(call.args)), {name: swap(value) for name, value in call.kwargs.items()}
        walk = partial(self._given.for_a_call, partial(self._own_tensor, guest))
        effects = Effects(self._state, args, kwargs, walk) if twins else None
        operands = tensors_in((args, kwargs)) if twins else list(map(swap, call.operands))
        function = twins.module if twins else call.function
        own = Call(call.name, function, args, kwargs, operands, call.is_unit, call.is_checkpointed)
        own.begin()
        entry = [call.name, self._layer, call.numbers(), self._journal.prepared_for(call.name) if twins else []]
        try:
            result = self._make(own, key, args, kwargs)
        finally:
            if twins and not twins.are_unchanged(only_the_other=True):
                twins.undo()
                del guest.twins[self._state][call.name]
                raise Differ
        if own.versions != list(map(version_of, operands)) or not _is_plain_result(result, call.is_unit):
            raise Differ
        self.values.references = effects.references if effects else lambda *_: None
        entry += own.outcome(result, key, self.values)
        if effects and twins:
            changes = effects.carry_arguments(key, call.name, self.values, operands)
            if any(change.is_in_place or twins.is_within(change.added()) for change in changes):
                raise Differ
            self._given.note(changes)
        self._add_to_log([*entry, effects.operations if effects else []])
        return _with_originals(result, originals)

    def _substitute(self, guest: Guest, originals: dict[int, Tensor], is_for_a_unit: bool, value: Any) -> Any:
        """An argument with the guest's own tensors. `originals` gets those of `forward`, by the `id` of each."""
        kind = type(value)
        if issubclass(kind, Tensor):
            own = self._own_tensor(guest, value)
            originals[id(own)] = value
            return own
        if kind is tuple or (kind is list and not is_for_a_unit):
            return kind([self._substitute(guest, originals, is_for_a_unit, item) for item in value])
        if is_for_a_unit and may_be_an_address(value):
            raise Differ
        if not (is_for_a_unit or is_flat(value) or (kind is slice and not tensors_in(value))):
            raise Differ
        return value

    def _own_tensor(self, guest: Guest, tensor: Tensor) -> Tensor:
        values = self.values
        if type(tensor) is not Absent and vars(tensor).keys() - {MISUSE}:  # Its substitute would lack the attribute.
            raise Differ
        if (path := self.anatomy.paths.get(id(tensor))) is not None:
            own = guest.anatomy.tensors[path]
            is_a_copy = path in self._own_held and path not in self.anatomy.parameters  # `forward` may have filled it.
            if is_a_copy and path in self._held and not are_equal_constants(own, tensor):
                raise Differ
            return own
        if (name := values.exact_name_of(tensor)) is None:
            if tensor.requires_grad or values.name_of(tensor):  # It has been computed unseen.
                raise Differ
            return tensor
        if id(tensor) not in self._earlier:
            return tensor
        with without_function_modes():
            if version_of(tensor) != self._earlier[id(tensor)][1]:
                raise Differ
        if name in values.absent and type(values.by_name[name]) is not Absent:
            values.add(name, stand_in := Absent(tensor.shape, tensor.dtype, tensor.device))
            stand_in.error = self._misuse
        return values.by_name[name]


def _is_plain_result(result: Any, is_of_a_unit: bool) -> bool:
    """Any other object might be the guest's own, and so might a weight."""
    if issubclass(type(result), tuple) or (type(result) is list and not is_of_a_unit):
        return all(_is_plain_result(item, is_of_a_unit) for item in result)
    return is_flat(result) and not isinstance(result, nn.Parameter)


def _with_originals(result: Any, originals: Mapping[int, Tensor]) -> Any:
    """A call that returns its argument must give `forward` the very object that this has passed."""
    if type(result) is tuple:
        return tuple([_with_originals(item, originals) for item in result])
    return originals.get(id(result), result)

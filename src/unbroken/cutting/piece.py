"""A layer of a model that was cut. It holds some of the model's modules and weights, and the rest without values."""

import inspect
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from operator import attrgetter, is_
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken.cutting.attributes import (
    Shared,
    closures_of,
    globals_of,
    items_in,
    may_prepare,
    snapshot,
)
from unbroken.cutting.calls import Anatomy, Call, values_read_by
from unbroken.cutting.outline import Outline
from unbroken.cutting.replay import MODES, OTHER_WAY, Make, Passed, Replay
from unbroken.cutting.shell import ancestors, cannot_cut, hold, line_in
from unbroken.cutting.shortcut import Shortcut, Shortcuts, has_log
from unbroken.cutting.values import Values, tensors_in
from unbroken.device.host import memory_of
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.numerics.execution import CompiledCall
from unbroken.numerics.extra_state import has_extra_state
from unbroken.numerics.outputs import checked_outputs
from unbroken.numerics.own_names import AROUND, OWN_NAMES, OwnNames, exported_names, first_uses, positions
from unbroken.numerics.state import read_json, write_json
from unbroken.step_number import times_asked
from unbroken.torch_private import TensorWithoutValues, forward_hooks, is_persistent, without_modes


def model_arguments(model: nn.Module, inputs: Sequence[Any]) -> tuple[Sequence[Any], dict[str, Any]]:
    """A mapping's entries go by name, unless `forward` takes only one argument and the mapping lacks its name."""
    if len(inputs) != 1 or not isinstance(inputs[0], Mapping):
        return tuple(inputs), {}
    parameters = list(inspect.signature(model.forward).parameters.values())
    names = [one.name for one in parameters if one.kind is not one.VAR_KEYWORD]
    if len(parameters) == len(names) == 1 and names[0] not in inputs[0]:
        return (dict(inputs[0]),), {}
    return (), dict(inputs[0])


def attributes_of(anatomy: Anatomy, outline: Outline, index: int) -> dict[str, str]:
    """The paths of what a layer holds, by the names of its attributes. Checkpoints have these names."""
    layer, names = outline.layers[index], dict[str, str]()
    modules = map(anatomy.model.get_submodule, layer.modules)
    loose = sorted(layer.tensors.difference(*map(anatomy.tensors_of, modules)))
    places = {path: anatomy.places[path][0] for path in loose}
    registered = [path for path, (owner, attribute) in places.items() if attribute not in vars(owner)]
    for path in (*layer.modules, *registered):
        name = path.replace(".", "_")
        while name in (*names, "shortcuts", *dir(Piece)) or name in vars(nn.Module()) or not name[0].isalpha():
            name = f"own_{name}"
        names[name] = path
    return names


def _are_same(one: Sequence[Any], other: Sequence[Any]) -> bool:
    return len(one) == len(other) and all(map(is_, one, other))


class ExtraStateOf(nn.Module):
    """Gives a layer the extra state of a module that no layer holds, such as the model itself. Each has a copy."""

    def __init__(self, model: nn.Module, path: str) -> None:
        super().__init__()
        vars(self).update(_model=model, _path=path)

    def get_extra_state(self) -> Any:
        model, path = vars(self)["_model"], vars(self)["_path"]
        state = model.get_submodule(path).get_extra_state()
        if any(tensor.isnan().any() for tensor in tensors_in(state)):  # It has read a stand-in.
            raise cannot_cut(model, f"the extra state of {path or 'the model'} has values of another layer's weights")
        return state

    def set_extra_state(self, state: Any) -> None:
        vars(self)["_model"].get_submodule(vars(self)["_path"]).set_extra_state(state)


class _Foreign(Tensor):
    """The class of the stand-in for another layer's buffer. No NaN would show that a block has read a mask."""

    misuse: str

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with without_modes():
            read = [one for one in values_read_by(func, args, kwargs or {}) if isinstance(one, _Foreign)]
            if read and any(frame.f_code is Piece._make.__code__ for frame, _ in traceback.walk_stack(None)):
                raise Refused(read[0].misuse)
        return TensorWithoutValues.__torch_function__(func, types, args, kwargs or {})


class _ForeignParameter(_Foreign, nn.Parameter):
    """Nor would one survive an `argmax`."""


_FOREIGN: dict[type, type] = {Tensor: _Foreign, nn.Parameter: _ForeignParameter}


class Piece(nn.Module):
    compiled_call: CompiledCall | None = None
    """Set for `Job.compile`. Only the model's modules use it, since a replay cannot be one graph."""
    _around_call: Callable[[str, Callable[[], Any]], Any] | None = None
    """For the preflight's comparison: makes each call of this layer, and is given its key."""

    def __init__(self, anatomy: Anatomy, outline: Outline, index: int) -> None:
        super().__init__()
        model, paths = anatomy.model, attributes_of(anatomy, outline, index)
        self._anatomy, self._outline, self._index = anatomy, outline, index
        self._units = {path: model.get_submodule(path) for path in outline.units}
        self._weights = {path: anatomy.tensors_of(unit) & anatomy.parameters for path, unit in self._units.items()}
        self._may_skip_replay = 0 < index < len(outline.layers) - 1 and outline.layers[index].may_skip_replay
        self.shortcuts = Shortcuts()
        self._device_type = default_device().torch_device.type
        self._in_eval_mode = [module for module in model.modules() if model.training and not module.training]
        hold(self, model, paths)
        held = (*self.named_parameters(), *self.named_buffers())
        self._held = {name: anatomy.paths[id(tensor)] for name, tensor in held}
        outer = {path: module for block in outline.blocks for path, module in ancestors(model, block).items()}
        within = {inner for block in outline.blocks for inner in model.get_submodule(block).modules()}
        plain = {path: one for path, one in model.named_modules() if one not in within and not list(one.parameters())}
        vars(self)[AROUND] = outer | plain
        self._saved_around = [
            (module, name, path)
            for path in outline.layers[index].tensors
            for module, name in anatomy.places[path]
            if module in vars(self)[AROUND].values() and name not in vars(module) and is_persistent(module, name)
        ]
        """The places of the weights and buffers that checkpoints hold for modules which are not its children."""
        own = set(self.modules()) if index < len(outline.layers) - 1 else set()
        self._shared = {
            path: (Shared(unit, outer.values()), forward_hooks(unit))
            for path, unit in self._units.items()
            if unit in own
        }
        """By unit: what it shares with `forward`, and the hooks that it was built with."""
        self._outer = list(outer.values())
        self._nearby = outer | {f"own.{path}": module for path, module in self.named_modules() if path}
        self._may_skip_replay = self._may_skip_replay and not may_prepare((outer | plain).values(), own - {self})
        paths |= self._hold_extra_state(outer, plain)
        setattr(self, OWN_NAMES, OwnNames(paths, first_uses(model), positions(model), exported_names(model)))
        self.train()
        self._mark_foreign(outline.layers[index].tensors)

    def _mark_foreign(self, held: frozenset[str]) -> None:
        for path, tensor in self._anatomy.tensors.items():
            if type(tensor) in _FOREIGN and tensor.layout == torch.strided and path not in held:
                reason = f"{OTHER_WAY} {path} in a block, although another layer holds that"
                tensor.__class__, vars(tensor)["misuse"] = (
                    _FOREIGN[type(tensor)],
                    str(cannot_cut(self._anatomy.model, reason)),
                )

    def _hold_extra_state(self, outer: Mapping[str, nn.Module], plain: Mapping[str, nn.Module]) -> dict[str, str]:
        """Returns the paths by the names of the new attributes."""
        model, layers = self._anatomy.model, self._outline.layers
        held = {inner for layer in layers for path in layer.modules for inner in model.get_submodule(path).modules()}
        tensors = layers[self._index].tensors
        whole = {path: one for path, one in plain.items() if self._anatomy.tensors_of(one) <= tensors}
        owners = [path for path, one in {**outer, **whole}.items() if has_extra_state(one) and one not in held]
        names = {f"extra_state_{number}": path for number, path in enumerate(owners)}
        for name, path in names.items():
            self.add_module(name, ExtraStateOf(model, path))
        return names

    def train(self, mode: bool = True) -> "Piece":
        """What the builder has left in eval mode stays so."""
        self._anatomy.model.train(mode)
        for module in self._in_eval_mode:
            module.training = False
        self.training = mode
        return self

    def forward(self, *inputs: Any) -> Any:
        log = bytes(memory_of(inputs[-1])) if self._may_skip_replay and has_log(inputs) else None
        key = log, self.training, torch.is_grad_enabled(), torch.is_autocast_enabled(self._device_type)
        if (known := self.shortcuts.known.get(key)) is None or not known.is_current():
            return (
                self._replay_and_learn(inputs, key)
                if self._may_skip_replay
                else self._run(inputs, self._make_watched)[0]
            )
        make = self._make_watched if self._shared[known.call.name][0] else self._make
        result = make(known.call, known.key, *known.arguments_for(inputs))
        if (outputs := known.outputs_for(inputs, result)) is not None:
            return outputs
        results = [result]
        self.shortcuts.clear()
        return self._run(inputs, lambda *call: results.pop() if results else self._make_watched(*call))[0]

    def _replay_and_learn(self, inputs: Sequence[Any], key: tuple[Any, ...]) -> Any:
        asked, made, modes = times_asked(), list[tuple[Call, str, Any]](), {key[1:]}
        settings = [self._settings()]
        """Before the replay, and before and after its first call."""

        def make(call: Call, name: str, *arguments: Any) -> Any:
            nonlocal asked
            modes.add((self.training, torch.is_grad_enabled(), torch.is_autocast_enabled(self._device_type)))
            settings.extend([] if made else [self._settings()])
            before, result = times_asked(), self._make_watched(call, name, *arguments)
            asked += times_asked() - before  # Only `forward` itself must not depend on the step.
            settings.extend([] if made else [self._settings()])
            made.append((call, name, result))
            return result

        outputs, values = self._run(inputs, make)
        is_plain = len(made) == len(modes) == 1 and times_asked() == asked and _are_same(settings[2], self._settings())
        if not (is_plain and _are_same(*settings[:2])):  # The others were for the settings that `forward` has changed.
            self.shortcuts.clear()
        if is_plain and self._takes_only_inputs_and_constants(made[0][0], inputs, values):
            shortcut = Shortcut.of(*made[0], inputs, checked_outputs(outputs, ""))
            if shortcut:
                self.shortcuts.add(key, shortcut, self._anatomy.paths)
        return outputs

    def _settings(self) -> list[Any]:
        """All that `forward` could set for this layer's modules, beside their arguments."""
        found = [value for values in snapshot(self._nearby).values() for value in values]
        found += [module.training for module in self._nearby.values()]
        shared = [one for of_unit, _ in self._shared.values() for one in of_unit.objects]
        return [*found, *items_in(shared), *(value for module in self._outer for value in globals_of(module))]

    def _takes_only_inputs_and_constants(self, call: Call, inputs: Sequence[Any], values: Values) -> bool:
        others = [one for one in call.operands if not any(one is given for given in inputs)]
        may_be_replaced = any(self._anatomy.paths.get(id(one)) in self._anatomy.written for one in others)
        is_computed = any(one.grad_fn or values.name_of(one) for one in others)
        return call.is_unit and not (call.left or may_be_replaced or is_computed)

    def _run(self, inputs: Sequence[Any], make: Make) -> tuple[Any, Values]:
        for name, path in self._held.items():  # A tied weight has been replaced since the layer was built.
            tensor = attrgetter(name)(self)
            if tensor is not self._anatomy.tensors[path] and isinstance(tensor, Tensor):
                self._anatomy.replace(path, tensor)
        replay = partial(Replay, self._anatomy, self._units, self._weights, self._outline, self._index)
        if self._index == 0:
            result = (run := replay(make)).begin(*model_arguments(self._anatomy.model, inputs))
        elif (passed := self._unpack(inputs)).log[0] == MODES[self.training]:
            result = (run := replay(make)).go_on(passed)
        else:  # A check may try this layer in one mode on inputs from the other. Only its own calls can be in its mode.
            in_own_mode = self._in_mode(self.training, torch.is_grad_enabled())(make)
            with self._in_mode(not self.training, not self.training):
                result = (run := replay(in_own_mode)).go_on(passed)
        self._refuse_new_buffers()
        return result if self._index == len(self._outline.layers) - 1 else self._pack(result), run.values

    def _refuse_new_buffers(self) -> None:
        """The layer would go on with the old tensor, so the check of its state would not see the change."""
        for module, name, path in self._saved_around:
            now, held = getattr(module, name, None), self._anatomy.tensors[path]
            if now is not held and not (isinstance(now, Tensor) and torch.equal(now, held)):
                raise Refused(
                    f"{type(self._anatomy.model).__name__} cannot be made exact: its forward pass changes {path}. "
                    "Keep a running statistic with `unbroken.accumulate`, and register a cache with persistent=False."
                )

    def _make(self, call: Call, key: str, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        function: Any = call.function
        if self.compiled_call and call.is_unit:
            function = partial(self.compiled_call, function)
        if call.is_checkpointed and call.is_unit:
            function = partial(checkpoint, function, use_reentrant=False)
        if self._around_call:
            return self._around_call(key, partial(function, *args, **kwargs))
        return function(*args, **kwargs)

    def _make_watched(self, call: Call, key: str, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        """Only this process would have a value that a module leaves in a global, or that a passing hook takes."""
        if not (call.is_unit and call.name in self._shared):
            return self._make(call, key, args, kwargs)
        shared, usual = self._shared[call.name]
        passing = closures_of(one for one in forward_hooks(self._units[call.name]) if one not in usual)
        if not (shared or passing):
            return self._make(call, key, args, kwargs)
        before, result = shared.contents(passing), self._make(call, key, args, kwargs)
        if left := shared.left_since(before, passing):
            reason = f"{call.name} leaves {left} in a global, a shared object or a hook's variable"
            raise cannot_cut(self._anatomy.model, f"{reason}. Return it, or keep it in an attribute", line_in())
        return result

    @contextmanager
    def _in_mode(self, mode: bool, has_gradients: bool) -> Iterator[None]:
        self.train(mode)
        try:
            with torch.set_grad_enabled(has_gradients):
                yield
        finally:
            self.train(not mode)

    def _pack(self, passed: Passed) -> Any:
        """The values alone if the log is the usual one. Otherwise None and the log follow them."""
        usual, tensors = self._outline.layers[self._index].usual, tuple(passed.values.values())
        has_usual_log = passed.log == self._outline.usual_log[: len(passed.log)]
        if tensors and has_usual_log and usual == (len(passed.log), tuple(passed.values)):
            return tensors if len(tensors) > 1 else tensors[0]
        return (*tensors, None, write_json([passed.log, list(passed.values)]))

    def _unpack(self, inputs: Sequence[Any]) -> Passed:
        if has_log(inputs):
            log, names = read_json(inputs[-1])
            return Passed(tuple(log), dict(zip(names, inputs[:-2], strict=True)))
        length, names = self._outline.layers[self._index - 1].usual or (0, ())
        return Passed(self._outline.usual_log[:length], dict(zip(names, inputs, strict=True)))

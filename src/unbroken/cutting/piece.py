"""A layer of a model that was cut. It holds some of the model's modules and weights, and the rest without values."""

import inspect
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from operator import attrgetter
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken.cutting.outline import Outline
from unbroken.cutting.replay import MODES, Passed, Replay
from unbroken.cutting.shell import Anatomy, Call, ancestors
from unbroken.cutting.values import PLAIN, Values, tensors_in
from unbroken.numerics.execution import CompiledCall
from unbroken.numerics.own_names import AROUND, OWN_NAMES, OwnNames, first_uses
from unbroken.numerics.state import read_json, write_json
from unbroken.step_number import times_asked
from unbroken.torch_private import is_persistent, tree_leaves, tree_map, version_of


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
        while name in names or name in dir(Piece) or name in vars(nn.Module()) or not name[0].isalpha():
            name = f"own_{name}"
        names[name] = path
    return names


def _uses(model: nn.Module) -> dict[str, list[str]]:
    """For `OwnNames.exported`."""
    named = (*model.named_parameters(remove_duplicate=False), *model.named_buffers(remove_duplicate=False))
    by_tensor: dict[Tensor, list[str]] = {}
    for path, tensor in named:
        by_tensor.setdefault(tensor, []).append(path)
    return {path: by_tensor[tensor] for path, tensor in named}


@dataclass(frozen=True)
class _Value:
    name: str


@dataclass
class _Shortcut:
    """A pass that was only the call of one module. After the same log, that call can be made without a replay."""

    log: tuple[str, ...]
    state: object
    call: Call
    """With a `_Value` for each argument that is not constant."""
    key: str
    constants: list[tuple[Tensor, int]]
    """With their versions."""
    result: tuple[tuple[str, ...], tuple[str, ...]]
    """The log after the call, and the names of the values to pass on."""

    def applies(self, log: tuple[str, ...], state: object) -> bool:
        is_unchanged = all(version_of(tensor) == version for tensor, version in self.constants)
        return is_unchanged and (self.log, self.state) == (log, state)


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
        self._weights = {
            path: frozenset(anatomy.paths[id(p)] for p in unit.parameters()) for path, unit in self._units.items()
        }
        self._shortcut: _Shortcut | None = None
        self._in_eval_mode = [module for module in model.modules() if model.training and not module.training]
        for name, path in paths.items():
            self._hold(name, path)
        held = (*self.named_parameters(), *self.named_buffers())
        self._held = {name: anatomy.paths[id(tensor)] for name, tensor in held}
        setattr(self, OWN_NAMES, OwnNames(paths, first_uses(model), _uses(model)))
        outer = {path: module for block in outline.blocks for path, module in ancestors(model, block).items()}
        within = {inner for block in outline.blocks for inner in model.get_submodule(block).modules()}
        plain = {path: one for path, one in model.named_modules() if one not in within and not list(one.parameters())}
        vars(self)[AROUND] = outer | plain
        self.train()

    def train(self, mode: bool = True) -> "Piece":
        """What the builder has left in eval mode stays so."""
        self._anatomy.model.train(mode)
        for module in self._in_eval_mode:
            module.training = False
        self.training = mode
        return self

    def forward(self, *inputs: Any) -> Any:
        if self._index == 0:
            result = self._replay(self._make).begin(*model_arguments(self._anatomy.model, inputs))
        else:
            result = self._go_on(self._unpack(inputs))
        return result if self._index == len(self._outline.layers) - 1 else self._pack(result)

    def _hold(self, name: str, path: str) -> None:
        if path not in self._anatomy.tensors:
            self.add_module(name, self._anatomy.model.get_submodule(path))
        elif isinstance(tensor := self._anatomy.tensors[path], nn.Parameter):
            self.register_parameter(name, tensor)
        else:
            self.register_buffer(name, tensor, is_persistent(*self._anatomy.places[path][0]))

    def _replay(self, make: Callable[[Call, str], Any]) -> Replay:
        for name, path in self._held.items():  # A tied weight has been replaced since the layer was built.
            tensor = attrgetter(name)(self)
            if tensor is not self._anatomy.tensors[path] and isinstance(tensor, Tensor):
                self._anatomy.replace(path, tensor)
        return Replay(self._anatomy, self._units, self._weights, self._outline, self._index, make)

    def _make(self, call: Call, key: str) -> Any:
        function: Any = call.function
        if call.is_unit and self.compiled_call:
            function = partial(self.compiled_call, function)
        if call.is_checkpointed:
            function = partial(checkpoint, function, use_reentrant=False)
        if self._around_call:
            return self._around_call(key, partial(function, *call.args, **call.kwargs))
        return function(*call.args, **call.kwargs)

    def _go_on(self, passed: Passed) -> Any:
        if passed.log[0] != MODES[self.training]:
            return self._across_modes(passed)
        state, known = self._state(), self._shortcut
        if known and known.applies(passed.log, state):
            return self._take_shortcut(known, passed)
        states, asked = list[object](), times_asked()

        def make(call: Call, key: str) -> Any:
            nonlocal asked
            states.append(self._state())
            before, result = times_asked(), self._make(call, key)
            asked += times_asked() - before  # Only `forward` itself must not depend on the step.
            return result

        result = (replay := self._replay(make)).go_on(passed)
        is_plain = states == [state] and times_asked() == asked and isinstance(result, Passed)
        is_plain &= self._outline.layers[self._index].may_skip_replay
        self._shortcut = self._shortcut_after(replay, passed, result, state) if is_plain else None
        return result

    def _across_modes(self, passed: Passed) -> Any:
        """A check may try this layer in one mode on inputs from the other. Only its own calls can be in its mode."""
        mode, has_gradients = self.training, torch.is_grad_enabled()

        def make(call: Call, key: str) -> Any:
            with self._in_mode(mode, has_gradients):
                return self._make(call, key)

        with self._in_mode(not mode, not mode):
            return self._replay(make).go_on(passed)

    @contextmanager
    def _in_mode(self, mode: bool, has_gradients: bool) -> Iterator[None]:
        self.train(mode)
        try:
            with torch.set_grad_enabled(has_gradients):
                yield
        finally:
            self.train(not mode)

    def _state(self) -> object:
        autocast = torch.is_autocast_enabled("cpu"), torch.is_autocast_enabled("cuda")
        return self.training, torch.is_grad_enabled(), autocast

    def _shortcut_after(self, replay: Replay, passed: Passed, result: Passed, state: object) -> _Shortcut | None:
        ((call, key),), values = replay.own_calls, replay.values
        versions = zip(call.operands, call.versions, strict=True)
        constants = [(tensor, version) for tensor, version in versions if not values.is_named(tensor)]
        if not call.is_unit or any(one.grad_fn or values.name_of(one) for one, _ in constants):
            return None
        leaves = tree_leaves((call.args, call.kwargs))
        if not all(isinstance(leaf, (Tensor, torch.dtype, torch.device, *PLAIN)) for leaf in leaves):
            return None
        named = [tensor for tensor in call.operands if values.is_named(tensor)]
        if any(tensor is not passed.values.get(str(values.name_of(tensor))) for tensor in named):
            return None  # A call has changed a constant in place.

        def placeholder(leaf: Any) -> Any:
            return _Value(str(values.name_of(leaf))) if isinstance(leaf, Tensor) and values.is_named(leaf) else leaf

        args, kwargs = tree_map(placeholder, (call.args, call.kwargs))
        template = replace(call, args=args, kwargs=kwargs, operands=[], containers=[])
        return _Shortcut(passed.log, state, template, key, constants, (result.log, tuple(result.values)))

    def _take_shortcut(self, known: _Shortcut, passed: Passed) -> Any:
        def filled(leaf: Any) -> Any:
            return passed.values[leaf.name] if type(leaf) is _Value else leaf

        args, kwargs = tree_map(filled, (known.call.args, known.call.kwargs))
        call = replace(known.call, args=args, kwargs=kwargs, operands=tensors_in((args, kwargs)))
        values = Values(self._anatomy.tensors, self._anatomy.paths)
        for name, tensor in passed.values.items():
            values.add(name, tensor)
        call.begin()
        output = self._make(call, known.key)
        log, names = known.result
        if call.entry(output, known.key, values, self._anatomy.model) == log[-1]:
            return Passed(log, {name: values.by_name[name] for name in names})
        outputs, self._shortcut = [output], None  # The output has another form, so `forward` may go on otherwise.
        return self._replay(lambda call, key: outputs.pop() if outputs else self._make(call, key)).go_on(passed)

    def _pack(self, passed: Passed) -> Any:
        """The values alone if the log is the usual one. Otherwise None and the log follow them."""
        usual, tensors = self._outline.layers[self._index].usual, tuple(passed.values.values())
        has_usual_log = passed.log == self._outline.usual_log[: len(passed.log)]
        if tensors and has_usual_log and usual == (len(passed.log), tuple(passed.values)):
            return tensors if len(tensors) > 1 else tensors[0]
        return (*tensors, None, write_json([passed.log, list(passed.values)]))

    def _unpack(self, inputs: Sequence[Any]) -> Passed:
        if len(inputs) > 1 and inputs[-2] is None:
            log, names = read_json(inputs[-1])
            return Passed(tuple(log), dict(zip(names, inputs[:-2], strict=True)))
        length, names = self._outline.layers[self._index - 1].usual or (0, ())
        return Passed(self._outline.usual_log[:length], dict(zip(names, inputs, strict=True)))

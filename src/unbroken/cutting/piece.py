"""A layer of a model that was cut. It holds some of the model's modules and weights, and the rest without values."""

import inspect
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from operator import attrgetter
from typing import Any
from weakref import WeakKeyDictionary, WeakMethod

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken.cutting.calls import Anatomy, Call, values_read_by
from unbroken.cutting.outline import Outline
from unbroken.cutting.replay import EVAL, Make, Passed, Replay
from unbroken.cutting.shared_replay import Guest, SharedReplay
from unbroken.cutting.shell import ancestors, cannot_cut, hold, remembered
from unbroken.cutting.snapshot import Snapshot
from unbroken.cutting.state import State
from unbroken.cutting.twins import MISUSE
from unbroken.cutting.values import tensors_in
from unbroken.errors import Refused
from unbroken.numerics.chunk import chunk_of
from unbroken.numerics.execution import CompiledCall
from unbroken.numerics.extra_state import has_extra_state
from unbroken.numerics.own_names import AROUND, OWN_NAMES, OwnNames, exported_names, first_uses, positions
from unbroken.numerics.state import read_json, write_json
from unbroken.torch_private import TABLES, TensorWithoutValues, is_persistent, without_modes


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


def has_log(packed: Sequence[Any]) -> bool:
    """See `Piece._pack`."""
    return len(packed) > 1 and packed[-2] is None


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
            if read and _is_in_the_job_s_code():
                raise remembered(Refused(read[0].misuse))
        return TensorWithoutValues.__torch_function__(func, types, args, kwargs or {})


def _is_in_the_job_s_code() -> bool:
    """Between the calls, a `Replay` sees each use. And the preflight describes all tensors of the model."""
    codes = (frame.f_code for frame, _ in traceback.walk_stack(None))
    return any(code is Piece._make.__code__ or code.co_name == "after_step" for code in codes)


class _ForeignParameter(_Foreign, nn.Parameter):
    """Nor would one survive an `argmax`."""


_FOREIGN: dict[type, type] = {Tensor: _Foreign, nn.Parameter: _ForeignParameter}
_STATES = WeakKeyDictionary["Piece", State]()
"""Not in an attribute, where the checks would take it for something that the job's code changes."""
_GUESTS = WeakKeyDictionary["Piece", Guest]()


def _call_weakly(method: WeakMethod[Callable[..., Any]], /, *args: Any, **kwargs: Any) -> Any:
    alive = method()
    assert alive is not None, "a layer outlives its passes"
    return alive(*args, **kwargs)


def _weakly(method: Callable[..., Any]) -> Callable[..., Any]:
    return partial(_call_weakly, WeakMethod(method))


def _guest_of(layer: nn.Module) -> Guest:
    assert isinstance(layer, Piece)
    if (guest := _GUESTS.get(layer)) is None or guest.weights.differing():
        layer._follow_ties()
        weights = Snapshot(table for module in layer.modules() for name in TABLES if (table := vars(module)[name]))
        guest = Guest(layer._anatomy, _weakly(layer._make), _weakly(layer._pack), _STATES.get(layer), weights)
        _GUESTS[layer] = guest
    return guest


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
        self._in_eval_mode = [module for module in model.modules() if not module.training]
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
        paths |= self._hold_extra_state(outer, plain)
        setattr(self, OWN_NAMES, OwnNames(paths, first_uses(model), positions(model), exported_names(model)))
        self.train()
        self._mark_foreign(outline.layers[index].tensors)

    def _mark_foreign(self, held: frozenset[str]) -> None:
        for path, tensor in self._anatomy.tensors.items():
            if type(tensor) in _FOREIGN and tensor.layout == torch.strided and path not in held:
                reason = f"it uses {path} in a block or an `after_step`, although another layer holds that"
                tensor.__class__, vars(tensor)[MISUSE] = (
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
        self._anatomy.is_training = mode
        for module in self._in_eval_mode:
            module.training = False
        self.training = mode
        return self

    def forward(self, *inputs: Any) -> Any:
        state = self._state()
        state.begin_pass()
        self._follow_ties()
        parts = self._anatomy, self._units, self._weights, self._outline, self._index, state
        replay: Callable[[Make], Replay] = partial(Replay, *parts)
        if self.training and torch.is_grad_enabled() and (chunk := chunk_of(self)):
            replay = partial(SharedReplay, *parts, chunk=chunk, pack=_weakly(self._pack), guest_of=_guest_of)
        make = _weakly(self._make)  # The state leads to the replay, and must not keep us.
        if self._index == 0:
            result = replay(make).begin(*model_arguments(self._anatomy.model, inputs))
        elif ((passed := self._unpack(inputs)).log[0] != EVAL) == self.training:
            result = replay(make).go_on(passed)
        else:  # A check may try this layer in one mode on inputs from the other. Only its own calls can be in its mode.
            in_own_mode: Make = self._in_mode(self.training, torch.is_grad_enabled())(make)
            with self._in_mode(not self.training, not self.training):
                to_hide, result = state.to_hide, replay(in_own_mode).go_on(passed)
            state.to_hide = to_hide  # No run has such a pass.
        self._refuse_new_buffers()
        return self._pack(result) if type(result) is Passed else result

    def _state(self) -> State:
        if (state := _STATES.get(self)) is None:
            state = _STATES[self] = State(self._anatomy.model, self._outline.blocks)
            if guest := _GUESTS.get(self):
                guest.state = state
        return state

    def _follow_ties(self) -> None:
        """A tied weight may have been replaced since the layer was built."""
        for name, path in self._held.items():
            tensor = attrgetter(name)(self)
            if tensor is not self._anatomy.tensors[path] and isinstance(tensor, Tensor):
                self._anatomy.replace(path, tensor)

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
            function = partial(checkpoint, self._state().with_present_settings(function), use_reentrant=False)
        if self._around_call:
            return self._around_call(key, partial(function, *args, **kwargs))
        return function(*args, **kwargs)

    @contextmanager
    def _in_mode(self, mode: bool, has_gradients: bool) -> Iterator[None]:
        modes, was = {module: module.training for module in self._anatomy.model.modules()}, self.training
        self.train(mode)
        try:
            with torch.set_grad_enabled(has_gradients):
                yield
        finally:
            self.train(was)
            for module, training in modes.items():  # `forward` may have set some.
                module.training = training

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

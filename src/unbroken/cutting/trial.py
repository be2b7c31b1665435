"""Runs a model's whole `forward` on a real micro-batch, holding one block at a time, to learn where it can be cut."""

import inspect
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakValueDictionary

import msgspec
import numpy
import torch
from torch import Tensor, nn

from unbroken.cutting.calls import Anatomy, Call, Observer, values_read_by
from unbroken.cutting.generators import OWN_RANDOMNESS, other_generators, state_of
from unbroken.cutting.hollow import Hollow
from unbroken.cutting.outline import Layer, Message, Outline
from unbroken.cutting.piece import model_arguments
from unbroken.cutting.replay import INPUT, hash_of_inputs, key_of
from unbroken.cutting.roles import Attribute, TrialState
from unbroken.cutting.shell import ancestors, cannot_cut, line_in
from unbroken.cutting.values import hashes_of, names_for, tensors_in, tensors_within
from unbroken.numerics.after_step import has_after_step
from unbroken.numerics.digests import digest
from unbroken.step_number import times_asked
from unbroken.torch_private import has_backward_hooks, without_modes

_NOT_OF_THE_VALUES = {"requires_grad", "is_leaf", "is_contiguous", "storage_offset", "data_ptr", "is_inference"}


@dataclass
class Seen:
    """One call. Its key is its number."""

    name: str
    line: str
    is_unit: bool
    block: str | None
    tensors: set[str]
    """The paths of the model's tensors that it has used."""
    constants: set[str]
    """Those that `forward` has computed constants from since the call before."""
    has_drawn: bool
    """Whether `forward` has used the generator of Python or NumPy since then."""
    values: set[str] = field(default_factory=set)
    hidden_values: set[str] = field(default_factory=set)
    """Those that a unit has used, although they are not among its arguments."""
    results: list[str] = field(default_factory=list)
    """Hashes."""
    may_branch: bool = False
    """Whether its result is a tensor's value in Python, by which `forward` may choose a branch."""
    kind: str = ""
    """Of a unit's call: its arguments and its result, without their values."""


def _is_unit(module: nn.Module) -> bool:
    return bool(list(module.parameters())) or has_after_step(module) or has_backward_hooks(module)


class Trial(Observer):
    sees_into_units = True

    def __init__(self, hollow: Hollow, anatomy: Anatomy, blocks: Sequence[str], seed: Callable[[int], None]) -> None:
        """`seed` is called before each call, with its number."""
        model = hollow.model
        self._outer = {path: module for block in blocks for path, module in ancestors(model, block).items()}
        units = {path: module for path, module in model.named_modules() if path not in self._outer and _is_unit(module)}
        super().__init__(anatomy, units)
        self.calls: list[Seen] = []
        self._hollow, self._blocks, self._seed = hollow, blocks, seed
        self._current: Seen | None = None
        self._block: str | None = None
        self._constants: set[str] = set()
        self._filled: set[str] = set()
        self._saved: list[list[Tensor]] = []
        """What autograd has saved since the last change of block."""
        self._variables = WeakValueDictionary[int, Tensor]()
        """The tensors within calls that depend on the batch or on a parameter."""
        self._state = TrialState(model, blocks, self.values, self._is_variable_within)
        self._generators: object = None
        self._first_inputs, self._has_used_chance, self._asked_in_calls, self.may_always_branch = "", False, 0, False

    def run(self, inputs: Sequence[Any], loss: Callable[[Any], object]) -> None:
        """Ends `calls` with one that stands for the model's output."""
        args, kwargs = model_arguments(self.anatomy.model, inputs)
        self.values.describe((args, kwargs), names_for(INPUT), ())
        self._generators, self._first_inputs, asked = other_generators(), hash_of_inputs(args, kwargs), times_asked()
        hooks = torch.autograd.graph.saved_tensors_hooks(self._save, self._load)
        with hooks, self._state.watching(lambda: self._is_in_a_call):
            output = self.run_model(args, kwargs)
        code = inspect.unwrap(type(self.anatomy.model).forward).__code__
        end = self._begin("", f"{code.co_filename}, line {code.co_firstlineno}:\n    def forward", False, None)
        self._use(end, tensors_in(output))
        end.results = hashes_of(output)
        if set(map(id, tensors_within(output))) - set(map(id, tensors_in(output))):
            self._try_the_loss(end, loss, output)
        self.may_always_branch |= times_asked() - asked > self._asked_in_calls
        self._release()

    def _try_the_loss(self, end: Seen, loss: Callable[[Any], object], output: Any) -> None:
        """The output has tensors within objects. Only the loss can tell the labels from a cache of keys and values."""
        self._current, self._is_in_a_call = end, True
        with suppress(Exception), self:  # The checks of the loss will report any error.
            loss(output)
        self._current, self._is_in_a_call = None, False

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = super().__torch_function__(func, types, args, kwargs)
        if self._current and any(map(self._is_variable_within, values_read_by(func, args, kwargs or {}))):
            self._variables.update({id(one): one for one in tensors_in(args[0] if result is None and args else result)})
        return result

    def _is_variable_within(self, tensor: Tensor) -> bool:
        with without_modes():
            return id(tensor) in self._variables or self._is_variable(tensor)

    def on_call(self, call: Call) -> Any:
        block = self.block_of(call)
        if block not in (None, self._block):
            self._release()
            self._block = block
        seen = self._begin(call.name, line_in(), call.is_unit, block)
        self._use(seen, call.operands)
        if isinstance(call.function, nn.Module):
            self._fill(own := self.anatomy.tensors_of(call.function))
            seen.tensors |= own
        with without_modes():
            effects = self._state.before_call(call.args, call.kwargs) if call.runs_the_job_s_code else None
        call.begin()
        self._seed(number := len(self.calls) - 1)
        self._current, asked, generator = seen, times_asked(), state_of(torch.default_generator)
        try:
            result = call.function(*call.args, **call.kwargs)
        finally:
            self._current, self._generators = None, other_generators()
            self._asked_in_calls += times_asked() - asked
            self._has_used_chance |= generator != state_of(torch.default_generator)
        with without_modes():
            self.values.references = effects.references if effects else lambda *_: None
            call.outcome(result, str(number), self.values)
            has_changes = effects is not None and self._state.after_call(effects, call.name, str(number), call.operands)
            seen.kind = "" if has_changes or not call.is_unit else _kind_of(call, result)
        seen.results = hashes_of(result)
        is_a_value = type(result) in (bool, int, float, list, numpy.ndarray) and not seen.results
        seen.may_branch = is_a_value and not call.is_unit and call.name not in _NOT_OF_THE_VALUES
        self.may_always_branch |= seen.may_branch and self._has_used_chance
        return result

    def on_constant(self, operands: Sequence[Tensor], args: Sequence[Any]) -> None:
        if self._current:
            known = set(self._current.values)
            self._use(self._current, operands)
            self._current.hidden_values |= self._current.values - known
        else:
            self._fill(paths := self.paths_of(operands))
            self._constants |= paths - self.anatomy.written

    def _begin(self, name: str, line: str, is_unit: bool, block: str | None) -> Seen:
        seen = Seen(name, line, is_unit, block, set(), self._constants, self._generators != other_generators())
        self._constants = set()
        self.calls.append(seen)
        return seen

    def _use(self, seen: Seen, operands: Sequence[Tensor]) -> None:
        with without_modes():
            seen.values.update(filter(None, map(self.values.name_of, operands)))
        self._fill(paths := self.paths_of(operands))
        seen.tensors |= paths

    def _fill(self, paths: frozenset[str] | set[str]) -> None:
        if missing := (paths & self._hollow.tensors.keys()) - self._filled:
            with without_modes():
                self._hollow.fill(missing)
            self._filled |= missing

    def _release(self) -> None:
        with without_modes():
            self._hollow.empty(self._filled)
        torch.clear_autocast_cache()
        for box in self._saved:
            box.clear()
        self._filled, self._saved = set(), []

    def _save(self, tensor: Tensor) -> list[Tensor]:
        with without_modes():
            self._saved.append([tensor.detach()])
        return self._saved[-1]

    def _load(self, box: list[Tensor]) -> Tensor:
        if not box:
            raise cannot_cut(self.anatomy.model, "it takes a gradient through several blocks", line_in())
        return box[0]

    # What follows from the calls.

    def outline(self) -> Outline:
        """Without what the layers pass on."""
        layers, members = self._layers()
        last = len(layers) - 1
        for seen in (seen for calls in members[:last] for seen in calls):
            self._refuse_drawing(seen)
        if last and members[last]:
            self._refuse_drawing(members[last][0])
        unused = self.anatomy.tensors.keys() - set[str]().union(*(seen.tensors for seen in self.calls))
        unused -= set[str]().union(*(self._tensors_at(block) for block in layers if block))
        found, constants = [], set[str]()
        for index, (block, calls) in enumerate(zip(layers, members, strict=True)):
            # `forward` runs on to the next layer's first call.
            following = next((later[:1] for later in members[index + 1 :] if later), [])
            constants = constants.union(*(seen.constants for seen in (*calls, *following)))
            modules = [*filter(None, [block]), *(seen.name for seen in calls if seen.is_unit)]
            tensors = constants.union(*(seen.tensors for seen in calls))
            if index in (0, last):  # A later batch may take the branch that uses them.
                tensors |= unused
                modules += [path for path in self._units if self._tensors_at(path) <= unused]
            modules = [
                path for path in dict.fromkeys(modules) if set(modules).isdisjoint(ancestors(self.anatomy.model, path))
            ]
            tensors = tensors.union(*map(self._tensors_at, modules))
            kind = calls[0].kind if len(calls) == 1 and 0 < index < last and not calls[0].hidden_values else ""
            found.append(Layer(block, tuple(modules), frozenset(tensors), kind=kind))
        units = dict.fromkeys(
            [*(seen.name for seen in self.calls if seen.is_unit), *(path for layer in found for path in layer.modules)]
        )
        return Outline(tuple(found), tuple(self._blocks), tuple(units), first_inputs=self._first_inputs)

    def _tensors_at(self, path: str) -> frozenset[str]:
        return self.anatomy.tensors_of(self.anatomy.model.get_submodule(path))

    def _refuse_drawing(self, seen: Seen) -> None:
        if seen.has_drawn:
            raise cannot_cut(self.anatomy.model, OWN_RANDOMNESS, f"or before {seen.line}")

    def _layers(self) -> tuple[list[str | None], list[list[Seen]]]:
        """Each layer's block and calls. No layer is without parameters."""
        blocks: list[str | None] = [None]
        members: list[list[Seen]] = [[]]
        for seen in self.calls:
            if seen.block not in (None, blocks[-1]):
                blocks.append(seen.block)
                members.append([])
            members[-1].append(seen)
        if len(blocks) == 1:
            raise cannot_cut(
                self.anatomy.model, f"it calls none of its blocks, such as {self._blocks[0]}", self.calls[-1].line
            )
        calls = members[-1]
        end = max(number for number, seen in enumerate(calls) if seen.block) + 1
        held = self._tensors_at(str(blocks[-1])).union(*(seen.tensors for seen in calls[:end]))
        head = [number for number in range(end, len(calls)) if calls[number].tensors & self.anatomy.parameters - held]
        visited = [block for block in blocks if block]
        if visited == [block for block in self._blocks if block in visited]:  # Another batch may use those between.
            by_block = dict(zip(blocks, members, strict=True))
            blocks, members = [None, *self._blocks], [members[0], *(by_block.get(block, []) for block in self._blocks)]
        if head:
            blocks.append(None)
            members.append(calls[head[0] :])
            del calls[head[0] :]
        if not any(seen.tensors & self.anatomy.parameters for seen in members[0]):
            blocks, members = blocks[1:], [members[0] + members[1], *members[2:]]
        return blocks, members

    def left_for_later_layers(self, outline: Outline) -> dict[str, dict[Message, Attribute]]:
        """By unit. Without that of a unit which several layers call, since that may keep a cache of numbers."""
        layers = Counter(unit for layer in outline.layers for unit in layer.modules)
        return {unit: left for unit, left in self._state.left.items() if layers[unit] <= 1}

    def keys(self, outline: Outline) -> list[tuple[int, str]]:
        """The layer of each call, and its key there."""
        found, layer, counts = [], 0, Counter[tuple[int, str]]()
        for seen in self.calls[:-1]:
            layer = outline.layer_of(layer, seen.block, seen.tensors & self.anatomy.parameters)
            found.append((layer, key_of(layer, seen.name, counts)))
        return [*found, (len(outline.layers) - 1, "")]

    def with_values(self, outline: Outline, field: str) -> Outline:
        """Sets a field of each layer to the names of the values that cross the cut after it."""
        keys, crossing = self.keys(outline), [set[str]() for _ in outline.layers]

        def maker_and_name(in_trial: str) -> tuple[int, str]:
            number, _, rest = in_trial.partition("/")
            maker, key = (0, INPUT) if number == INPUT else keys[int(number)]
            return maker, f"{key}/{rest}"

        for (user, _), seen in zip(keys, self.calls, strict=True):
            for maker, name in map(maker_and_name, seen.values):
                for layer in range(maker, user):
                    crossing[layer].add(name)
        known = outline.seen.union(maker_and_name(name)[1] for name in self.values.by_name)
        layers = (
            msgspec.structs.replace(one, **{field: frozenset(names)})
            for one, names in zip(outline.layers, crossing, strict=True)
        )
        branches = [layer for (layer, _), seen in zip(keys, self.calls, strict=True) if seen.may_branch]
        last_branch = len(crossing) if self.may_always_branch else max([outline.last_branch, *branches])
        used = set[str]().union(*(seen.values for seen in self.calls))
        outline = self._state.with_roles(outline, used, set[str]().union(*(seen.hidden_values for seen in self.calls)))
        return msgspec.structs.replace(outline, layers=tuple(layers), seen=known, last_branch=last_branch)


def _kind_of(call: Call, result: Any) -> str:
    given = [*enumerate(call.args), *call.kwargs.items(), ("result", result)]
    forms = [(name, [(one.shape, one.dtype) for one in tensors_in(value)]) for name, value in given]
    return digest(repr(forms).encode())

"""Sees each call in a model's `forward` that depends on the batch, on a parameter or on chance.

A call is an operation of PyTorch, an `autograd.Function`, or the call of a module that has parameters. All else, such
as the making of a causal mask, needs nothing from another layer, so every layer computes it for itself.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from unbroken.accumulating import accumulate, collector
from unbroken.cutting.building import places_of_tensors
from unbroken.cutting.generators import state_of
from unbroken.cutting.shell import Place, run_forward
from unbroken.cutting.values import Values, names_for, needs_only_a_form, tensors_in, whole_of
from unbroken.numerics.after_step import has_after_step
from unbroken.torch_private import (
    replacing_checkpoints,
    version_of,
    without_top_mode,
    wrapping_autograd_functions,
)

_OF_THE_FORM = {"shape", "size", "dim", "ndim", "ndimension", "numel", "nelement", "__len__", "__hash__", "dtype"}
_OF_THE_FORM |= {"device", "layout", "is_cpu", "is_cuda", "is_meta", "is_mps", "is_nested", "is_sparse", "itemsize"}
_OF_THE_FORM |= {"is_floating_point", "is_complex", "element_size", "result_type", "get_device"}
"""A stand-in answers these as the real tensor would."""
_LIKE_THE_SECOND = {"to", "type_as", "expand_as", "view_as", "reshape_as"}
_COMPARISONS = {"lt": "gt", "gt": "lt", "le": "ge", "ge": "le", "eq": "eq", "ne": "ne"}
MIRRORED = _COMPARISONS | {f"__{name}__": f"__{other}__" for name, other in _COMPARISONS.items()}
_UNSET = {"empty", "empty_like", "new_empty"}


class Anatomy:
    """Says what belongs to what in a model."""

    def __init__(self, model: nn.Module, blocks: Sequence[str]) -> None:
        self.model = model
        self.is_training = True
        """False in an evaluation. A builder may leave the model itself in eval mode for training."""
        self.tensors: dict[str, Tensor] = {}
        """The parameters, buffers and constant tensors, each by its first path."""
        self.paths: dict[int, str] = {}
        """By `id`."""
        self.places: dict[str, list[Place]] = {}
        for path, at, tensor in places_of_tensors(model):
            first = self.paths.setdefault(id(tensor), path)
            self.tensors[first] = tensor
            self.places.setdefault(first, []).append(at)
        self.parameters = {path for path, tensor in self.tensors.items() if isinstance(tensor, nn.Parameter)}
        self.written = {
            self.paths[id(buffer)]
            for module in model.modules()
            if has_after_step(module)
            for buffer in module.buffers()
        }
        """The buffers that an `after_step` may write."""
        self.parameters |= self.written
        members = [
            (id(member), path)
            for path in blocks
            for member in (*model.get_submodule(path).modules(), *model.get_submodule(path).parameters())
        ]
        uses = Counter(member for member, _ in members)
        self.block_of = {member: path for member, path in members if uses[member] == 1}
        """By the `id` of each module and parameter that only one block has."""

    def tensors_of(self, module: nn.Module) -> frozenset[str]:
        return frozenset(self.paths[id(one)] for *_, one in places_of_tensors(module) if id(one) in self.paths)

    def replace(self, path: str, tensor: Tensor) -> None:
        del self.paths[id(old := self.tensors[path])]
        self.tensors[path], self.paths[id(tensor)] = tensor, path
        if id(old) in self.block_of:
            self.block_of[id(tensor)] = self.block_of.pop(id(old))
        for module, name in self.places[path]:
            setattr(module, name, tensor)


@dataclass(slots=True)
class Call:
    name: str
    """The operation's name, or the module's path."""
    function: Callable[..., Any]
    args: Sequence[Any]
    kwargs: dict[str, Any]
    operands: list[Tensor]
    """The tensors among the arguments whose values it needs."""
    is_unit: bool = False
    is_checkpointed: bool = False
    runs_the_job_s_code: bool = False
    """If so, it may change more than its operands."""
    versions: list[int] = field(default_factory=list)

    def begin(self) -> None:
        """Notes what it could change in place."""
        self.versions = list(map(version_of, self.operands))

    def numbers(self) -> str:
        """A hash of those among its arguments. All layers must agree on them."""
        given = [one for one in (*self.args, *self.kwargs.values()) if type(one) in (bool, int, float)]
        return f"={zlib.crc32(repr(given).encode()):x}" if given else "="

    def may_be_mirrored(self) -> bool:
        """Python turns `a < b` into `b > a` if only `b` is of a subclass, as a stand-in or a weight is."""
        if self.name not in MIRRORED or len(self.operands) != 2:
            return False
        return any(type(one) is not Tensor for one in self.operands)

    def generators(self) -> list[torch.Generator]:
        """Those that `forward` has made for itself."""
        given = (*self.args, *self.kwargs.values())
        return [one for one in given if type(one) is torch.Generator and one is not torch.default_generator]

    def outcome(self, result: Any, key: str, values: Values) -> list[Any]:
        """For the log: the operands that it has changed, its result, and its generators. New values get names."""
        changed = []
        for number, (operand, version) in enumerate(zip(self.operands, self.versions, strict=True)):
            if version_of(operand) != version and values.name_of(operand) is None:
                values.add(f"{key}/argument {number}", whole_of(operand))
                changed.append(number)
        form = values.describe(result, names_for(key), self.operands)
        return [changed, form, list(map(state_of, self.generators()))]


class Observer(TorchFunctionMode):
    """One run of `forward`. A subclass says what becomes of each call."""

    sees_into_units = False

    def __init__(self, anatomy: Anatomy, units: Mapping[str, nn.Module]) -> None:
        super().__init__()
        self.anatomy, self.values = anatomy, Values(anatomy.tensors, anatomy.paths)
        self._units = units
        self._is_in_a_call, self._checkpoints = False, 0

    def on_call(self, call: Call) -> Any:
        raise NotImplementedError

    def on_constant(self, operands: Sequence[Tensor], args: Sequence[Any]) -> None:
        """Before an operation that is no call."""

    def keeps_checkpoints(self) -> bool:
        return self._is_in_a_call

    def block_of(self, call: Call) -> str | None:
        used = [call.function] if call.is_unit else call.operands
        return next(filter(None, map(self.anatomy.block_of.get, map(id, used))), None)

    def paths_of(self, tensors: Collection[Tensor]) -> set[str]:
        return {self.anatomy.paths[id(one)] for one in tensors if id(one) in self.anatomy.paths}

    def run_model(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        # A checkpoint would call other layers' modules in the backward pass, so each unit gets its own instead.
        token = collector.set(partial(self._on_accumulate, collector.get()))
        try:
            with replacing_checkpoints(self._for_checkpoint), wrapping_autograd_functions(self._on_function), self:
                return run_forward(self.call_model, self._units, self._on_unit, args, kwargs)
        finally:
            collector.reset(token)

    def call_model(self, /, *args: Any, **kwargs: Any) -> Any:
        return self.anatomy.model(*args, **kwargs)

    def _on_accumulate(self, usual: Any, buffer: Tensor, values: Tensor | float) -> None:
        """It is one call, since only the layer that has the buffer runs the same code for it as the trial."""

        def add(buffer: Tensor, values: Tensor | float) -> None:
            token = collector.set(usual)
            try:
                accumulate(buffer, values)
            finally:
                collector.reset(token)

        self._on_function("accumulate", add, buffer, values)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, _name_of(func)
        if name in _OF_THE_FORM:
            return func(*args, **kwargs)
        operands = tensors_in(_with_values(name, args, kwargs))
        if self._is_in_a_call or not (_is_random(name) or any(map(self._is_variable, operands))):
            self.on_constant(operands, args)
            is_unset = name in _UNSET and not self._is_in_a_call  # It may be passed on before it is full.
            return func(*args, **kwargs).zero_() if is_unset else func(*args, **kwargs)
        self._is_in_a_call = True
        try:
            return self.on_call(Call(name, func, args, kwargs, operands))
        finally:
            self._is_in_a_call = False

    def _on_function(self, name: str, apply: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """An `autograd.Function` is one call, since it may draw, and gives its results their gradient afterwards."""
        if self._is_in_a_call or name == "CheckpointFunction":
            return apply(*args, **kwargs)
        self._is_in_a_call = True
        try:
            with self._unseen():
                operands = tensors_in((args, kwargs))
                return self.on_call(Call(name, apply, args, kwargs, operands, runs_the_job_s_code=True))
        finally:
            self._is_in_a_call = False

    def _unseen(self) -> AbstractContextManager[object]:
        return nullcontext() if self.sees_into_units else without_top_mode(self)

    def _is_variable(self, tensor: Tensor) -> bool:
        is_trained = self.anatomy.paths.get(id(tensor)) in self.anatomy.parameters
        return is_trained or self.values.name_of(tensor) is not None or tensor.requires_grad

    def _on_unit(self, path: str, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        module = self._units[path]
        if self._is_in_a_call:
            return module(*args, **kwargs)
        self._is_in_a_call = True
        try:
            with self._unseen():
                operands = tensors_in((args, kwargs))
                return self.on_call(Call(path, module, args, kwargs, operands, True, self._checkpoints > 0, True))
        finally:
            self._is_in_a_call = False

    def _for_checkpoint(self) -> AbstractContextManager[None] | None:
        return None if self.keeps_checkpoints() else self._in_checkpoint()

    @contextmanager
    def _in_checkpoint(self) -> Iterator[None]:
        self._checkpoints += 1
        try:
            yield
        finally:
            self._checkpoints -= 1


def values_read_by(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[Tensor]:
    name = _name_of(function)
    return [] if name in _OF_THE_FORM else tensors_in(_with_values(name, args, kwargs))


def _name_of(function: Any) -> str:
    name = getattr(function, "__name__", "")
    return str(function.__self__.__name__ if name == "__get__" else name)


def _with_values(name: str, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
    """The arguments, without one that only gives a shape or a type."""
    if name in _LIKE_THE_SECOND:
        return args[:1]
    return (args[1:] if needs_only_a_form(name) else args), kwargs


@cache
def _is_random(name: str) -> bool:
    packet: Any = getattr(torch.ops.aten, name, None) if name and not name.startswith("__") else None
    overloads = [getattr(packet, overload) for overload in packet.overloads()] if hasattr(packet, "overloads") else []
    is_tagged = any(torch.Tag.nondeterministic_seeded in overload.tags for overload in overloads)
    return is_tagged or "dropout" in name or name == "gumbel_softmax"

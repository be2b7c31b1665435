"""Spares a layer the replay if a pass was only the call of one module, for later passes with the same log."""

from collections.abc import Container, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from unbroken.cutting.calls import Call, whole_of
from unbroken.cutting.values import PLAIN, tensors_in
from unbroken.numerics.digests import digest
from unbroken.torch_private import version_of

_UNKNOWN = object()
_MOST_SHORTCUTS, _MOST_BYTES = 1024, 4 << 20


@dataclass(slots=True)
class Shortcut:
    """It works on a layer's inputs and outputs as they are packed. Each line of Python costs 0.1% of a small block."""

    call: Call
    """With None for each argument that is an input of the layer."""
    key: str
    arguments: list[tuple[int | str, int]]
    """The position or the name of each such argument, and the input's position."""
    constants: list[Tensor]
    versions: list[int]
    form: object
    """Of the call's result."""
    outputs: list[Any]
    """Each is a position among the inputs followed by the result's tensors, or else the output itself."""

    @staticmethod
    def of(call: Call, key: str, result: Any, inputs: Sequence[Any], outputs: Sequence[Any]) -> "Shortcut | None":
        """None unless each argument is an input or a constant. `call.operands` must not have other values."""
        places = {id(tensor): place for place, tensor in enumerate(inputs) if tensor is not None}
        given: dict[Any, Any] = dict(enumerate(call.args)) | call.kwargs
        arguments = [(name, places[id(value)]) for name, value in given.items() if id(value) in places]
        given |= {name: None for name, _ in arguments}
        constants = tensors_in(list(given.values()))
        versions = {id(one): version for one, version in zip(call.operands, call.versions, strict=True)}
        form = form_of(result, inputs)
        if not all(map(_is_fixed, given.values())) or any(id(one) in places for one in constants) or form is _UNKNOWN:
            return None
        places = {id(one): len(inputs) + number for number, one in enumerate(tensors_in(result))} | places
        found = [places.get(id(one)) for one in outputs]
        if has_log(outputs):
            found[-2:] = outputs[-2:]
        if None in found[: -2 if has_log(outputs) else None]:
            return None
        args, kwargs = [given[place] for place in range(len(call.args))], {name: given[name] for name in call.kwargs}
        empty = Call(call.name, call.function, args, kwargs, [], is_unit=True, is_checkpointed=call.is_checkpointed)
        before = [versions[id(one)] for one in constants]
        return Shortcut(empty, key, arguments, constants, before, form, found)

    def kind(self) -> str:
        places = [one for one in self.outputs if type(one) is int]
        return digest(repr((self.arguments, [one.shape for one in self.constants], self.form, places)).encode())

    def is_current(self) -> bool:
        return not self.constants or list(map(version_of, self.constants)) == self.versions

    def arguments_for(self, inputs: Sequence[Any]) -> tuple[list[Any], dict[str, Any]]:
        args, kwargs = list(self.call.args), dict(self.call.kwargs)
        for name, place in self.arguments:
            if isinstance(name, int):
                args[name] = inputs[place]
            else:
                kwargs[name] = inputs[place]
        return args, kwargs

    def outputs_for(self, inputs: Sequence[Any], result: Any) -> Any:
        """None if the result has another form, after which `forward` may go on otherwise."""
        if self.outputs == [1] and type(result) is Tensor and len(inputs) == 1:  # The usual case, written out.
            return result if (result.shape, result.dtype, [result is inputs[0]]) == self.form else None
        if form_of(result, inputs) != self.form:
            return None
        tensors = (*inputs, *tensors_in(result))
        outputs = [tensors[one] if type(one) is int else one for one in self.outputs]
        return outputs[0] if len(outputs) == 1 else tuple(outputs)


class Shortcuts:
    """By the log and the mode that each is for. Padded batches have a log for each length."""

    def __init__(self) -> None:
        self.known: dict[object, Shortcut] = {}
        self._bytes = 0

    def add(self, key: object, shortcut: Shortcut, held: Container[int]) -> None:
        """The latest is always kept. `held` has the `id` of each tensor that the model holds anyway."""
        size = sum(constant.nbytes for constant in shortcut.constants if id(whole_of(constant)) not in held)
        if len(self.known) >= _MOST_SHORTCUTS or self._bytes + size > _MOST_BYTES:
            self.clear()
        self.known[key], self._bytes = shortcut, self._bytes + size

    def clear(self) -> None:
        self.known, self._bytes = {}, 0


def has_log(packed: Sequence[Any]) -> bool:
    """See `Piece._pack`."""
    return len(packed) > 1 and packed[-2] is None


def form_of(result: Any, inputs: Sequence[Any]) -> object:
    if type(result) is Tensor:
        return result.shape, result.dtype, [one is result for one in inputs]
    if not isinstance(result, tuple | list):
        return result if type(result) in PLAIN else _UNKNOWN
    forms = [form_of(item, (*inputs, *result)) for item in result]
    return _UNKNOWN if _UNKNOWN in forms else (type(result), forms)


def _is_fixed(value: Any) -> bool:
    """Whether the model can have changed nothing in it but a tensor."""
    if isinstance(value, tuple):
        return all(map(_is_fixed, value))
    return isinstance(value, (Tensor, torch.dtype, torch.device, *PLAIN))

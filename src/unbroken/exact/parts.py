"""A part of the model's state: one layer or one tied weight, with an optimizer of its own.

Parts are the same in every layout, so no optimizer can tell how the model was cut.
"""

import json
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from unbroken.errors import Refused
from unbroken.exact import grid
from unbroken.exact.digests import Digests, combine
from unbroken.exact.tensors import dense, memory_of, tensor_digest

State = dict[str, Tensor]
"""Weights under their names in `nn.Sequential(*layers)`. Every other name starts with `EXTRA`."""
EXTRA = "@"
_SCALARS = frozenset([type(None), bool, int, float, str])


@dataclass(eq=False)
class Trainable:
    name: str
    parameter: nn.Parameter
    rows: int = 0
    """Extra cells, if its gradient may be sparse: one counts the gradients of each row, and the last the dense ones."""
    grid: int = grid.FIRST_GRID

    @property
    def cells(self) -> int:
        return self.parameter.numel() * (2 if self.parameter.is_complex() else 1) + self.rows


@dataclass(eq=False)
class Part:
    name: str
    parameters: dict[str, nn.Parameter]
    buffers: Callable[[], State]
    """Looked up each time, since a module may replace a buffer."""
    trainables: list[Trainable]
    optimizer: Optimizer | None
    uses: int = 1
    """How many layers contribute to its gradient."""

    @property
    def _notes(self) -> str:
        """The name of a tensor of JSON bytes, which holds all of the state that is no tensor."""
        return f"{EXTRA}{self.name}"

    def state(self) -> State:
        """The live tensors, not copies."""
        extra: State = {}
        notes: dict[str, Any] = {"grids": [trainable.grid for trainable in self.trainables]}
        notes["optimizers"] = [self._record(one, "#" * n, extra) for n, one in enumerate(_within(self.optimizer))]
        extra[self._notes] = torch.frombuffer(bytearray(json.dumps(notes).encode()), dtype=torch.uint8)
        return self._weights() | extra

    def load(self, state: State) -> None:
        trained = {trainable.name for trainable in self.trainables}
        for name, tensor in self._weights().items():
            # A constant is right already as a rule, and may be expanded or read-only.
            if name in trained or tensor_digest(tensor) != tensor_digest(state[name]):
                tensor.copy_(state[name])
        notes = json.loads(bytes(memory_of(state[self._notes])))
        for trainable, value in zip(self.trainables, notes["grids"], strict=True):
            trainable.grid = value
        for optimizer, record in zip(_within(self.optimizer), notes["optimizers"], strict=True):
            self._restore(optimizer, record, state)

    def digests(self) -> Digests:
        hashes = {name: tensor_digest(tensor) for name, tensor in self.state().items()}
        return Digests(weights=combine({name: hashes[name] for name in self.parameters}), state=combine(hashes))

    def _record(self, optimizer: Optimizer, suffix: str, tensors: State) -> dict[str, Any]:
        kept = {f"{EXTRA}{t.name}{suffix}": optimizer.state.get(t.parameter) or None for t in self.trainables}
        groups = list(map(_settings, optimizer.param_groups))
        record = {
            "state": [_flatten(value, name, tensors) for name, value in kept.items()],
            "groups": _flatten(groups, f"{self._notes}{suffix}.groups", tensors),
        }
        # What belongs to no parameter, such as a count of steps.
        if common := {key: value for key, value in optimizer.state.items() if not isinstance(key, Tensor)}:
            record["common"] = _flatten(common, f"{self._notes}{suffix}.common", tensors)
        return record

    def _restore(self, optimizer: Optimizer, record: dict[str, Any], tensors: State) -> None:
        # Optimizer.load_state_dict would cast the state to the parameter's type, which loses bits.
        device = self.trainables[0].parameter.device
        optimizer.state.clear()
        optimizer.state.update(_unflatten(record.get("common", {}), tensors, device))
        for trainable, value in zip(self.trainables, record["state"], strict=True):
            if value is not None:
                optimizer.state[trainable.parameter] = _unflatten(value, tensors, device)
        for group, values in zip(optimizer.param_groups, _unflatten(record["groups"], tensors, device), strict=True):
            group.update(values)

    def _weights(self) -> State:
        return {name: _storable(tensor) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def _within(optimizer: Optimizer | None) -> list[Optimizer]:
    """An optimizer and those that it holds, as when Muon takes a layer's matrices and AdamW the rest."""
    found = [] if optimizer is None else [optimizer]
    for outer in found:
        for value in vars(outer).values():
            held = value if isinstance(value, list | tuple) else [value]
            found += [inner for inner in held if isinstance(inner, Optimizer) and inner not in found]
    return found


def _storable(tensor: Tensor) -> Tensor:
    """safetensors has no complex128, so such a tensor is kept as pairs of float64."""
    return torch.view_as_real(tensor.detach()) if tensor.dtype == torch.complex128 else tensor.detach()


def _settings(group: Mapping[str, object]) -> dict[str, object]:
    """What cannot be saved, such as a function, is taken for a constant that the job's `optimizer` sets again."""
    settings = {key: value for key, value in group.items() if type(value) in _SCALARS}
    for key in group.keys() - settings.keys() - {"params"}:
        with suppress(Refused):
            _flatten(group[key], key, {})
            settings[key] = group[key]
    return dict(sorted(settings.items()))


def _flatten(value: object, name: str, tensors: State) -> Any:
    """`value` as JSON, with its tensors moved into `tensors`."""
    match value:
        case _ if type(value) in _SCALARS:  # Only faster: the state is flattened for each hash, three times a step.
            return value
        case Tensor(dtype=torch.float32, layout=torch.strided) if value.is_contiguous() and not value.is_neg():
            tensors[name] = value.detach()
            return {"tensor": name, "strides": value.stride(), "cpu": value.is_cpu}
        case int() | float() | str():
            return value
        case Tensor() if value.is_sparse:
            pieces = _flatten([value._indices(), value._values()], name, tensors)
            return {"sparse": pieces, "shape": value.shape, "coalesced": value.is_coalesced()}
        case Tensor(dtype=torch.complex128):
            return {"complex": _flatten(_storable(value), name, tensors)}
        case Tensor() if value.layout == torch.strided:
            tensors[name] = dense(value)
            return {"tensor": name, "strides": tensors[name].stride(), "cpu": value.is_cpu}
        case list() | tuple():
            items = [_flatten(item, f"{name}.{i}", tensors) for i, item in enumerate(value)]
            return items if isinstance(value, list) else {"tuple": items}
        case Mapping() if all(isinstance(key, str | int) for key in value):
            return {"items": [[k, _flatten(value[k], f"{name}.{k}", tensors)] for k in value]}
        case torch.dtype():
            return {"dtype": str(value).removeprefix("torch.")}
    raise Refused(
        f"The optimizer keeps a {type(value).__name__} in {name.removeprefix(EXTRA)}, which cannot be saved. "
        "Its state may hold only tensors, numbers, strings, and lists or dictionaries of them."
    )


def _unflatten(value: Any, tensors: State, device: torch.device) -> Any:
    match value:
        case {"tensor": name, "strides": strides, "cpu": cpu}:
            saved = tensors[name]
            place = "cpu" if cpu else device
            return torch.empty_strided(saved.shape, strides, dtype=saved.dtype, device=place).copy_(saved)
        case {"sparse": pieces, "shape": shape, "coalesced": coalesced}:
            indices, values = _unflatten(pieces, tensors, device)
            return torch.sparse_coo_tensor(indices, values, shape, is_coalesced=coalesced, check_invariants=True)
        case {"complex": pairs}:
            return torch.view_as_complex(_unflatten(pairs, tensors, device))
        case {"tuple": items}:
            return tuple(_unflatten(items, tensors, device))
        case {"items": items}:
            return {key: _unflatten(item, tensors, device) for key, item in items}
        case {"dtype": name}:
            return getattr(torch, name)
        case list():
            return [_unflatten(item, tensors, device) for item in value]
    return value

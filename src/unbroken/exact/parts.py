"""A part of the model's state: one layer or one tied weight, with an optimizer of its own.

Parts are the same in every layout, so no optimizer can tell how the model was cut.
"""

import json
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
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


@dataclass(eq=False)
class Trainable:
    name: str
    parameter: nn.Parameter
    rows: int = 0
    """For a sparse embedding: its rows, of which we count the ones that got a gradient."""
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
    _notes: str = field(init=False)

    def __post_init__(self) -> None:
        self._notes = f"{EXTRA}{self.name}"

    def state(self) -> State:
        """The live tensors, not copies."""
        extra: State = {}
        notes: dict[str, Any] = {"grids": [trainable.grid for trainable in self.trainables]}
        if self.optimizer is not None:
            kept = {t.name: self.optimizer.state.get(t.parameter) or None for t in self.trainables}
            groups = [{k: v for k, v in g.items() if k != "params"} for g in self.optimizer.param_groups]
            notes["state"] = [_flatten(value, f"{EXTRA}{name}", extra) for name, value in kept.items()]
            notes["groups"] = _flatten(groups, f"{self._notes}.groups", extra)
        extra[self._notes] = torch.frombuffer(bytearray(json.dumps(notes).encode()), dtype=torch.uint8)
        return {**{name: p.detach() for name, p in self.parameters.items()}, **self.buffers(), **extra}

    def load(self, state: State) -> None:
        with torch.no_grad():
            for name, tensor in (*self.parameters.items(), *self.buffers().items()):
                tensor.copy_(state[name])
        notes = json.loads(bytes(memory_of(state[self._notes])))
        for trainable, value in zip(self.trainables, notes["grids"], strict=True):
            trainable.grid = value
        if self.optimizer is None:
            return
        # Optimizer.load_state_dict would cast the state to the parameter's type, which loses bits.
        device = self.trainables[0].parameter.device
        self.optimizer.state.clear()
        for trainable, value in zip(self.trainables, notes["state"], strict=True):
            if value is not None:
                self.optimizer.state[trainable.parameter] = _unflatten(value, state, device)
        groups = _unflatten(notes["groups"], state, device)
        for group, values in zip(self.optimizer.param_groups, groups, strict=True):
            group.update(values)

    def digests(self) -> Digests:
        hashes = {name: tensor_digest(tensor) for name, tensor in self.state().items()}
        return Digests(weights=combine({name: hashes[name] for name in self.parameters}), state=combine(hashes))


def _flatten(value: object, name: str, tensors: State) -> Any:
    """`value` as JSON, with its tensors moved into `tensors`."""
    match value:
        case None | bool() | int() | float() | str():
            return value
        case Tensor() if value.layout == torch.strided:
            tensors[name] = dense(value)
            return {"tensor": name, "strides": tensors[name].stride(), "cpu": value.is_cpu}
        case list() | tuple():
            items = [_flatten(item, f"{name}.{i}", tensors) for i, item in enumerate(value)]
            return items if isinstance(value, list) else {"tuple": items}
        case Mapping() if all(isinstance(key, str | int) for key in value):
            return {"items": [[k, _flatten(value[k], f"{name}.{k}", tensors)] for k in sorted(value, key=str)]}
        case torch.dtype():
            return {"dtype": str(value).removeprefix("torch.")}
    kind = "sparse tensor" if isinstance(value, Tensor) else type(value).__name__
    raise Refused(
        f"The optimizer keeps a {kind} in {name.removeprefix(EXTRA)}, which cannot be saved. "
        "Its state may hold only dense tensors, numbers, strings, and lists or dictionaries of them."
    )


def _unflatten(value: Any, tensors: State, device: torch.device) -> Any:
    match value:
        case {"tensor": name, "strides": strides, "cpu": cpu}:
            saved = tensors[name]
            place = "cpu" if cpu else device
            return torch.empty_strided(saved.shape, strides, dtype=saved.dtype, device=place).copy_(saved)
        case {"tuple": items}:
            return tuple(_unflatten(items, tensors, device))
        case {"items": items}:
            return {key: _unflatten(item, tensors, device) for key, item in items}
        case {"dtype": name}:
            return getattr(torch, name)
        case list():
            return [_unflatten(item, tensors, device) for item in value]
    return value

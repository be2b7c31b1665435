"""A part of the model's state: one layer or one tied weight, with an optimizer of its own.

Parts are the same in every layout, so no optimizer can tell how the model was cut.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from unbroken.errors import Refused
from unbroken.exact import grid
from unbroken.exact.digests import Digests, combine
from unbroken.exact.extra_state import ExtraState
from unbroken.exact.scheduler_state import Scheduler
from unbroken.exact.state import EXTRA, SCALARS, State, flatten, read_json, storable, unflatten, write_json
from unbroken.exact.tensors import tensor_digest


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
    extra_state: ExtraState | None = None
    scheduler: Scheduler | None = None

    @property
    def _notes(self) -> str:
        """The name of a tensor of JSON bytes, which holds all of the state that is no tensor."""
        return f"{EXTRA}{self.name}"

    def state(self) -> State:
        """The live tensors, not copies."""
        tensors = self.extra_state.state() if self.extra_state else {}
        notes: dict[str, Any] = {"grids": [trainable.grid for trainable in self.trainables]}
        optimizers = optimizers_within(self.optimizer)
        notes["optimizers"] = [self._record(one, "#" * n, tensors) for n, one in enumerate(optimizers)]
        if self.scheduler:
            notes["scheduler"] = self.scheduler.record(f"{self._notes}.scheduler", tensors)
        tensors[self._notes] = write_json(notes)
        return self._weights() | tensors

    def weights(self) -> State:
        """All of the state that a forward pass can read."""
        return self._weights() | (self.extra_state.state() if self.extra_state else {})

    def load_weights(self, state: State) -> None:
        trained = {trainable.name for trainable in self.trainables}
        for name, tensor in self._weights().items():
            # A constant is right already as a rule, and may be expanded or read-only.
            if name in trained or tensor_digest(tensor) != tensor_digest(state[name]):
                tensor.copy_(state[name])
        if self.extra_state:
            self.extra_state.load(state)

    def load(self, state: State) -> None:
        self.load_weights(state)
        notes = read_json(state[self._notes])
        for trainable, value in zip(self.trainables, notes["grids"], strict=True):
            trainable.grid = value
        for optimizer, record in zip(optimizers_within(self.optimizer), notes["optimizers"], strict=True):
            self._restore(optimizer, record, state)
        if self.scheduler:
            self.scheduler.restore(notes["scheduler"], state, self.trainables[0].parameter.device)

    def digests(self) -> Digests:
        hashes = {name: tensor_digest(tensor) for name, tensor in self.state().items()}
        return Digests(weights=combine({name: hashes[name] for name in self.parameters}), state=combine(hashes))

    def _record(self, optimizer: Optimizer, suffix: str, tensors: State) -> dict[str, Any]:
        """An optimizer as JSON, with its tensors moved into `tensors`. `suffix` keeps a part's optimizers apart."""
        kept = {f"{EXTRA}{t.name}{suffix}": optimizer.state.get(t.parameter) or None for t in self.trainables}
        groups = list(map(_settings, optimizer.param_groups))
        record = {
            "state": [flatten(value, name, tensors) for name, value in kept.items()],
            "groups": flatten(groups, f"{self._notes}{suffix}.groups", tensors),
        }
        # What belongs to no parameter, such as a count of steps.
        if common := {key: value for key, value in optimizer.state.items() if not isinstance(key, Tensor)}:
            record["common"] = flatten(common, f"{self._notes}{suffix}.common", tensors)
        # A user's optimizer may go through `state` in its order, which is that of the parameters' first gradients.
        if not is_stock(self.optimizer):
            places = {key: place for place, key in enumerate(self._keys(common))}
            order = [places[key] for key in optimizer.state if key in places]
            if order != self._usual_order(optimizer, common):
                record["order"] = order
        return record

    def _restore(self, optimizer: Optimizer, record: dict[str, Any], tensors: State) -> None:
        # Optimizer.load_state_dict would cast the state to the parameter's type, which loses bits.
        device = self.trainables[0].parameter.device
        optimizer.state.clear()
        optimizer.state.update(common := unflatten(record.get("common", {}), tensors, device))
        for trainable, value in zip(self.trainables, record["state"], strict=True):
            if value is not None:
                optimizer.state[trainable.parameter] = unflatten(value, tensors, device)
        keys = self._keys(common)
        for place in record.get("order", self._usual_order(optimizer, common)):
            optimizer.state[keys[place]] = optimizer.state.pop(keys[place], {})
        for group, values in zip(optimizer.param_groups, unflatten(record["groups"], tensors, device), strict=True):
            group.update(values)

    def _keys(self, common: Mapping[Any, object]) -> list[Any]:
        """All that an optimizer's `state` may have, in the order in which they are recorded."""
        return [*common, *(trainable.parameter for trainable in self.trainables)]

    def _usual_order(self, optimizer: Optimizer, common: Mapping[Any, object]) -> list[int]:
        """That of the groups. It must not be recorded: groups that are made from sets differ between workers."""
        places = {key: place for place, key in enumerate(self._keys(common))}
        grouped = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        keys = dict.fromkeys([*common, *grouped, *places])
        return [places[key] for key in keys if key in common or (key in places and optimizer.state.get(key))]

    def _weights(self) -> State:
        return {name: storable(tensor) for name, tensor in (*self.parameters.items(), *self.buffers().items())}


def is_stock(optimizer: object) -> bool:
    """PyTorch's own, with no hook and no scheduler, which wraps its `step`."""
    added = any(name == "step" or (name.endswith("hooks") and value) for name, value in vars(optimizer).items())
    return type(optimizer).__module__.startswith("torch.optim.") and not added


def optimizers_within(optimizer: Optimizer | None) -> list[Optimizer]:
    """An optimizer and those that it holds, as when Muon takes a layer's matrices and AdamW the rest."""
    found = [] if optimizer is None else [optimizer]
    for outer in found:
        for value in vars(outer).values():
            held = value if isinstance(value, list | tuple) else [value]
            found += [inner for inner in held if isinstance(inner, Optimizer) and inner not in found]
    return found


def _settings(group: Mapping[str, object]) -> dict[str, object]:
    """What cannot be saved, such as a function, is taken for a constant that the job's `optimizer` sets again."""
    settings = {key: value for key, value in group.items() if type(value) in SCALARS}
    for key in group.keys() - settings.keys() - {"params"}:
        with suppress(Refused):
            flatten(group[key], key, {})
            settings[key] = group[key]
    return dict(sorted(settings.items()))

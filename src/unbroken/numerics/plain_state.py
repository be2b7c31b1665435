"""The table of a model's state, under the names that a plain loop over the uncut model has for it.

Imports, exports and `--buffers` all go by this table. It is made one layer at a time.
"""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator
from enum import Enum, auto
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam

from unbroken.errors import Refused
from unbroken.numerics import extra_state
from unbroken.numerics.conversions import converted_by_loading, converted_by_saving
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.own_names import OWN_NAMES, without_wrappers
from unbroken.numerics.update.audited import is_pytorch_s

Names = tuple[str, ...]
"""All that the uncut model's `state_dict` has for one value."""


class Kind(Enum):
    WEIGHT = auto()
    """A parameter, or anything that a module's hook makes of its tensors."""
    BUFFER = auto()
    TRAINED_BUFFER = auto()
    """One that an `after_step` may write."""
    EXTRA_STATE = auto()


class Entry(NamedTuple):
    """One of a layer's `state_dict`."""

    names: Names
    kind: Kind
    value: Any
    parameter: str
    """Its name in our checkpoints, if it is a parameter."""


class Optimized(NamedTuple):
    """A trainable parameter, and where its optimizer has it."""

    name: str
    """In the uncut model."""
    stored: str
    """Its name in our checkpoints."""
    layer_state: str
    parameter: nn.Parameter
    optimizer: Optimizer
    group: dict[str, Any]


def plain_names_in(layer: nn.Module, index: int) -> Callable[[str], Names]:
    """Gives the uncut model's names for a key of the layer's `state_dict`, or the path of a tensor in the layer."""
    owns = {path: own for path, module in layer.named_modules() if (own := vars(module).get(OWN_NAMES))}
    places = {
        without_wrappers(f"{path}.{attribute}.".removeprefix(".")): without_wrappers(f"{own_path}.".removeprefix("."))
        for path, own in owns.items()
        for attribute, own_path in own.paths.items()
    }

    def names_of(key: str) -> Names:
        dotted = without_wrappers(f"{key}.")
        place = next((place for place in places if dotted.startswith(place)), None)
        plain = (places[place] + dotted.removeprefix(place) if place else f"{index}.{dotted}").removesuffix(".")
        uses = [path for own in owns.values() for path in (own.exported or {}).get(plain, ())]
        return tuple(dict.fromkeys(map(without_wrappers, uses or [plain])))

    return names_of


def entries_of(model: Model, index: int, way_on: str) -> list[Entry]:
    """For a layer that `model` holds. Refuses a model whose `state_dict` is more than that of its layers."""
    for name in converted_by_loading(model, index) or converted_by_saving(model, index):
        raise Refused(
            f"The model converts {name} in its `state_dict` or `load_state_dict`, with code outside its blocks. That "
            f"needs the whole model, which no process holds. {way_on}"
        )
    layer, layer_state = model.layers[index], model.layer_states[str(index)]
    stored = {one: name for state in model.layer_states.values() for name, one in state.parameters.items()}
    parameters = {without_wrappers(key): stored[one] for key, one in layer.named_parameters(remove_duplicate=False)}
    buffers = {without_wrappers(key): one for key, one in layer.named_buffers(remove_duplicate=False)}
    written = map(without_wrappers, layer_state.after_step.buffers if layer_state.after_step else ())
    trained = {name.partition(".")[2] for name in written}
    names_of, entries = plain_names_in(layer, index), []
    for key, value in layer.state_dict().items():
        path, kind = without_wrappers(key), Kind.WEIGHT
        if path.endswith(extra_state.KEY):
            kind = Kind.EXTRA_STATE
        elif path in buffers:
            kind = Kind.TRAINED_BUFFER if path in trained else Kind.BUFFER
        entries.append(Entry(names_of(key), kind, value, parameters.get(path, "")))
    return entries


def optimized(model: Model, way_on: str) -> Iterator[Optimized]:
    """For the layers that `model` holds. Other optimizers than PyTorch's may keep state outside of `state`."""
    for layer_state in model.layer_states.values():
        if (update := layer_state.update) is None:
            continue
        if not all(map(is_pytorch_s, update.optimizers)):
            raise Refused(
                f"The optimizer of {describe_state(model.own_name(layer_state.name))} is not one of PyTorch's, or has "
                f"hooks, so a checkpoint of torch.distributed.checkpoint may not hold all of its state. {way_on}"
            )
        stored = {parameter: name for name, parameter in update.own.items()}
        for optimizer in update.optimizers:
            for group in optimizer.param_groups:
                for parameter in filter(stored.__contains__, group["params"]):
                    name = without_wrappers(model.own_name(stored[parameter]))
                    yield Optimized(name, stored[parameter], layer_state.name, parameter, optimizer, group)


def first_state(one: Optimized) -> dict[str, Any]:
    """The state that its optimizer makes for the parameter as its first update begins. A twin's update shows it."""
    if made := one.optimizer.state.get(one.parameter):  # Adagrad's constructor makes it.
        return dict(made)
    weight, state = nn.Parameter(torch.zeros_like(one.parameter)), _FirstValues()
    zeros = torch.zeros_like(weight)
    weight.grad = zeros.to_sparse(1) if isinstance(one.optimizer, SparseAdam) else zeros
    twin = copy.copy(one.optimizer)
    twin.param_groups, twin.state = [one.group | {"params": [weight]}], defaultdict(dict, {weight: state})
    twin.step()
    return {key: value for key, value in state.first.items() if value is not None}


class _FirstValues(dict[str, Any]):
    def __init__(self) -> None:
        self.first: dict[str, Any] = {}

    def __setitem__(self, key: str, value: Any) -> None:
        if key not in self.first:
            self.first[key] = value.clone() if isinstance(value, Tensor) else value
        super().__setitem__(key, value)

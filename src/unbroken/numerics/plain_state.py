"""A layer's state under the names that a plain loop over the uncut model has for it."""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple

from torch import nn
from torch.optim import Optimizer

from unbroken.errors import Refused
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.own_names import OWN_NAMES
from unbroken.numerics.update.audited import is_pytorch_s

_WRAPPERS = re.compile(r"\b(_checkpoint_wrapped_module|_orig_mod)\.")
"""`get_state_dict` leaves these out of a name."""


class Optimized(NamedTuple):
    """A trainable parameter, and where its optimizer has it."""

    name: str
    """In the uncut model."""
    layer_state: str
    parameter: nn.Parameter
    optimizer: Optimizer
    group: dict[str, Any]


def without_wrappers(name: str) -> str:
    return _WRAPPERS.sub("", name)


def plain_keys(layer: nn.Module, index: int) -> dict[str, list[str]]:
    """From each key of the layer's `state_dict` to those that the uncut model's has for that tensor."""
    owns = {path: own for path, module in layer.named_modules() if (own := vars(module).get(OWN_NAMES))}
    places = {
        f"{path}.{attribute}.".removeprefix("."): f"{own_path}.".removeprefix(".")
        for path, own in owns.items()
        for attribute, own_path in own.paths.items()
    }
    keys = {}
    for key in layer.state_dict():
        dotted = without_wrappers(f"{key}.")
        place = next((place for place in places if dotted.startswith(without_wrappers(place))), None)
        plain = places[place] + dotted.removeprefix(without_wrappers(place)) if place else f"{index}.{dotted}"
        plain = plain.removesuffix(".")
        others = (path for own in owns.values() for path in (own.exported or {}).get(plain, ()))
        keys[key] = list(dict.fromkeys(map(without_wrappers, (plain, *others))))
    return keys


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
        names = {parameter: without_wrappers(model.own_name(name)) for name, parameter in update.own.items()}
        for optimizer in update.optimizers:
            for group in optimizer.param_groups:
                for parameter in filter(names.__contains__, group["params"]):
                    yield Optimized(names[parameter], layer_state.name, parameter, optimizer, group)

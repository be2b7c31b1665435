"""The names and the order in which a job sees the parameters of a model that was cut into layers, such as a `CausalLM`.

Checkpoints and hashes always name a parameter as `nn.Sequential(*layers)` does, as in `0.tokens.weight`. But a recipe
is written for the uncut model, so `optimizer`, `after_update` and messages get that model's own names, as in
`model.embed_tokens.weight`. Whatever cuts a model says so by giving each piece an `OwnNames`.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from torch import Tensor, nn

from unbroken.torch_private import is_persistent

T = TypeVar("T")
OWN_NAMES = "_own_names"
"""The attribute in which a module keeps its `OwnNames`. The job's builder may wrap that module in others."""
AROUND = "_around"
"""The attribute in which a piece keeps, by path, the modules whose code it runs although they are not its children."""
_CHECKPOINTED = "_checkpoint_wrapped_module."
"""`state_dict` leaves this out of a name."""
_WRAPPERS = re.compile(r"\b(_checkpoint_wrapped_module|_orig_mod)\.")
"""`get_state_dict` leaves these out."""


class OwnName(NamedTuple):
    name: str
    position: int | None
    """In the uncut model's `named_parameters`."""


@dataclass(frozen=True)
class OwnNames:
    paths: Mapping[str, str]
    """For each attribute of the module that holds weights, its path in the uncut model."""
    first_uses: Mapping[str, str]
    """For each later use of a shared parameter in the uncut model, the name that `named_parameters` gives it."""
    positions: Mapping[str, int]
    """By path, each parameter's place in the uncut model's `named_parameters`."""
    exported: Mapping[str, Sequence[str]] | None = None
    """If a plain export has the uncut model's names too: by each path of a tensor, its keys in `state_dict`."""

    def path_of(self, name: str) -> str:
        """The path in the uncut model of what has this `name` in the module."""
        attribute, dot, rest = name.partition(".")
        return f"{self.paths[attribute]}{dot}{rest}".removeprefix(".")


def first_uses(model: nn.Module) -> dict[str, str]:
    """`OwnNames.first_uses` of an uncut model, which may be on the meta device."""
    first = {parameter: name for name, parameter in model.named_parameters()}
    uses = model.named_parameters(remove_duplicate=False)
    return {name: first[parameter] for name, parameter in uses if name != first[parameter]}


def without_wrappers(name: str) -> str:
    return _WRAPPERS.sub("", name)


def saved_tensors(model: nn.Module) -> dict[str, Tensor]:
    """The parameters and the persistent buffers, by their keys in `state_dict`. None of the model's code runs."""
    found: dict[str, Tensor] = {}
    for path, module in model.named_modules(remove_duplicate=False):
        buffers = module.named_buffers(recurse=False, remove_duplicate=False)
        own = [*module.named_parameters(recurse=False, remove_duplicate=False)]
        for name, tensor in (*own, *(item for item in buffers if is_persistent(module, item[0]))):
            found[f"{path}.{name}".removeprefix(".").replace(_CHECKPOINTED, "")] = tensor
    return found


def exported_names(model: nn.Module) -> dict[str, list[str]]:
    """`OwnNames.exported` of an uncut model."""
    keys = defaultdict[int, list[str]](list)
    for key, tensor in saved_tensors(model).items():
        keys[id(tensor)].append(key)
    named = (*model.named_parameters(remove_duplicate=False), *model.named_buffers(remove_duplicate=False))
    return {form: keys[id(tensor)] for path, tensor in named for form in (path, without_wrappers(path))}


def hold_shared_buffers(layer: nn.Module) -> None:
    """Has a piece save each of the model's buffers that it uses only as one that is not persistent, or as an attribute.

    Otherwise an export could lack that buffer, and a value from a checkpoint would not reach this layer.
    """
    if (uncut := vars(layer).get(AROUND, {}).get("")) is None:
        return
    used = {id(one) for module in layer.modules() for one in (*module.buffers(recurse=False), *vars(module).values())}
    unsaved = used - set(map(id, saved_tensors(layer).values()))
    paths = vars(layer)[OWN_NAMES].paths
    for path, buffer in saved_tensors(uncut).items() if unsaved else ():
        if id(buffer) in unsaved and not isinstance(buffer, nn.Parameter):
            unsaved.remove(id(buffer))
            paths[name := f"shared_buffer_{len(paths)}"] = path
            layer.register_buffer(name, buffer)


def positions(model: nn.Module, prefix: str = "") -> dict[str, int]:
    """`OwnNames.positions` of an uncut model."""
    position_of = {parameter: position for position, parameter in enumerate(model.parameters())}
    return {prefix + path: position_of[one] for path, one in model.named_parameters(remove_duplicate=False)}


def in_model_order(items: Iterable[T], position_of: Callable[[T], int | None]) -> list[T]:
    """Sorts parameters as the uncut model has them. Without one model that has them all, their order stays."""
    given = list(items)
    by_position = {position: item for item in given if (position := position_of(item)) is not None}
    if len(by_position) < len(given):
        return given
    return [by_position[position] for position in sorted(by_position)]


def own_names(layer: nn.Module, index: int, ties: Mapping[tuple[int, str], str]) -> dict[str, OwnName]:
    """From the names in checkpoints to the uncut model's, for the parameters of a layer that has just been built.

    `ties` is the job's `tie_names`. A parameter that the job itself has added around a piece has no other name.
    """
    tie_of = {}
    for name, parameter in layer.named_parameters(remove_duplicate=False):
        if (index, name) in ties:
            tie_of[parameter] = ties[index, name]
    stored = {parameter: name for name, parameter in layer.named_parameters(prefix=str(index))} | tie_of
    names: dict[str, OwnName] = {}
    for parameter, path, own in _paths(layer):
        name = own.first_uses.get(path, path) if parameter in tie_of else path
        names.setdefault(stored[parameter], OwnName(name, own.positions.get(path)))
    return names


def _paths(layer: nn.Module) -> Iterator[tuple[nn.Parameter, str, OwnNames]]:
    for module in layer.modules():
        own = vars(module).get(OWN_NAMES)
        for name, parameter in module.named_parameters() if own else ():
            if own and name.partition(".")[0] in own.paths:
                yield parameter, own.path_of(name), own


def renamed(value: Any, names: Mapping[str, str]) -> Any:
    """A setting of a parameter group with other names, if it is a name or a list of them, as `param_names` is."""
    if type(value) is str:
        return names.get(value, value)
    if type(value) in (list, tuple) and all(type(item) is str for item in value):
        return type(value)(names.get(item, item) for item in value) if value else value
    return value

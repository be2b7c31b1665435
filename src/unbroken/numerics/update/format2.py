"""Reads the state of the job's own optimizers and schedulers as formats 1 and 2 saved it.

Those saved `state` and the groups as stock_state.py does. Format 2 added each attribute that an update had changed, by
the number of its owner and its name, with a list of aliases that says which of the saved copies were one object.
"""

from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from enum import Enum
from types import CellType
from typing import Any

import numpy
import torch
from torch import Tensor
from torch.optim import Optimizer

from unbroken.errors import Refused
from unbroken.numerics.digests import NOTES, SCHEDULER_NOTES
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import State, read_json, unflatten
from unbroken.numerics.update.audited import is_stock
from unbroken.numerics.update.contents import attributes_of, items_of, set_attributes, set_items
from unbroken.numerics.update.encoding import new_instance, new_tuple
from unbroken.numerics.update.format2_owners import KIND, Owners
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.numerics.update.stock_state import other_optimizer

_CONTAINERS: dict[str, Any] = {
    kind.__name__: kind for kind in (set, frozenset, torch.Size, dict, OrderedDict, Counter, list, deque, int, float)
}


def refuse_if_incomplete(update: SealedUpdate, tensors: State) -> None:
    """For a plain resume, which must give the bits of a run that was never interrupted."""
    name = update.name
    notes = read_json(tensors[key]) if (key := NOTES + name) in tensors else None
    hidden = read_json(tensors[key])["hidden"] if (key := SCHEDULER_NOTES + name) in tensors else ()
    if update.runs_job_code:
        has_attributes = notes["complete"] if isinstance(notes, dict) else all(map(is_stock, update.optimizers))
        is_complete = has_attributes and (isinstance(hidden, list) or not update.built.schedulers)
    else:
        is_complete = hidden in ((), [])
    if not is_complete:
        raise Refused(
            f"The run cannot resume exactly: an earlier version of Unbroken wrote its checkpoint, which may lack some "
            f"state of the optimizer or the lr_scheduler of {describe_state(name)}. To go on from all that it has, "
            "start a fork in a new --dir, with --init-from and this run's directory."
        )


def restore(update: SealedUpdate, record: Mapping[str, Any], tensors: State, with_schedulers: bool) -> State:
    """Takes an update that is as it was built. Returns the live tensors that have taken the place of saved ones."""
    reader = _Reader(update, tensors)
    optimizers = update.built.all_optimizers()
    if record["optimizers"] and len(record["optimizers"]) != len(optimizers):
        raise other_optimizer(update.name)
    owners = Owners(update)
    notes = read_json(tensors[key]) if (key := NOTES + update.name) in tensors else []
    notes = {"attributes": notes, "aliases": [], "small": {}} if isinstance(notes, list) else notes
    entries = [*record.get("attributes", ()), *notes["attributes"]]
    if not {place for place, _, _ in entries} <= owners.by_number.keys():
        raise other_optimizer(update.name)
    as_built = owners.states() | owners.attributes()
    if "members" in record:
        _regroup(update, optimizers, record["members"])
    for optimizer, saved in zip(optimizers, record["optimizers"], strict=False):
        reader.restore_optimizer(optimizer, saved)
    roots = owners.states() | reader.attributes(entries, notes["small"])
    _join_aliases(notes["aliases"], roots, as_built, owners.fixed())
    owners.assign([(place, name) for place, name, _ in entries], roots)
    if with_schedulers and "scheduler" in record:
        reader.restore_schedulers(record["scheduler"])
    return reader.live


class _Reader:
    def __init__(self, update: SealedUpdate, tensors: State) -> None:
        self.live: State = {}
        self._update, self._tensors, self._parameters = update, dict(tensors), list(update.own.values())

    def restore_optimizer(self, optimizer: Optimizer, record: Mapping[str, Any]) -> None:
        common, groups = self._value(record.get("common", {"items": []})), self._value(record["groups"])
        if len(groups) != len(optimizer.param_groups):
            raise other_optimizer(self._update.name)
        for group, values in zip(optimizer.param_groups, groups, strict=True):
            group.update(values)
        keys, values = [*common, *self._parameters], [*common.values(), *self._value(record["state"])]
        places = {key: place for place, key in enumerate(keys)}
        grouped = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        usual = [places[key] for key in dict.fromkeys([*common, *grouped, *keys]) if key in places]
        arrivals = dict(record.get("arrivals", ()))
        for key in keys:
            optimizer.state.pop(key, None)
        for place in [*record.get("order", ()), *sorted(usual, key=lambda place: arrivals.get(place, 0))]:
            if values[place] is not None or place in arrivals:
                optimizer.state[keys[place]] = {} if values[place] is None else values[place]

    def restore_schedulers(self, record: Any) -> None:
        schedulers = self._update.built.all_schedulers()
        for scheduler, changed in zip(schedulers, self._value(record), strict=True):
            vars(scheduler).update(changed)
        if (key := SCHEDULER_NOTES + self._update.name) in self._tensors:
            for place, name, flat in read_json(self._tensors[key])["hidden"] or ():
                vars(schedulers[place])[name] = self._value(flat)

    def attributes(self, entries: list[Any], small: Mapping[str, Any]) -> dict[str, Any]:
        """Copies of their values, by owner and name. An attribute that an update has deleted has none."""
        for name, (dtype, shape, text) in small.items():
            data = torch.tensor(list(bytes.fromhex(text)), dtype=torch.uint8)
            self._tensors[name] = data.view(unflatten(dtype, {}, data.device)).reshape(shape)
        return {f"{place}.{name}": value for place, name, flat in entries for value in self._value(flat)}

    def _value(self, flat: Any) -> Any:
        match flat:
            case list():
                return [self._value(item) for item in flat]
            case {"tuple": items}:
                return tuple(self._value(items))
            case {"items": items}:
                fields = {key: self._value(item) for key, item in items}
                return self._typed(fields) if KIND in fields else fields
        value = unflatten(flat, self._tensors, self._parameters[0].device)
        if isinstance(flat, dict) and "tensor" in flat:
            self.live[flat["tensor"]] = value
        return value

    def _typed(self, fields: dict[str, Any]) -> Any:
        content = fields["of"]
        match fields[KIND]:
            case "parameter":
                return self._parameters[content]
            case "meta":
                return torch.empty(content, dtype=fields["dtype"], device="meta")
            case "scalar":
                return numpy.dtype(fields["type"]).type(+content)  # The sign refuses anything but a number.
            case "array" | "number" as kind:
                return content.numpy().copy() if kind == "array" else content.numpy()[()]
            case "deque":
                return deque(content, fields["limit"])
            case "defaultdict":
                return defaultdict(_CONTAINERS.get(fields["factory"]), content)
            case "dict" | "OrderedDict" | "Counter" as kind:
                return _CONTAINERS[kind](dict(content))
            case "set" | "frozenset" | "Size" as kind:
                return _CONTAINERS[kind](content)
        return self._instance(fields["name"].partition("(")[0], content)

    def _instance(self, name: str, content: Any) -> Any:
        known = [*self._update.reach.things.values(), *vars(torch.return_types).values()]
        kinds = [kind for kind in known if isinstance(kind, type) and f"{kind.__module__}.{kind.__qualname__}" == name]
        if not kinds:
            raise Refused(f"The optimizer's state holds a {name}, which the job does not define.")
        if issubclass(kind := kinds[0], Enum):
            return kind(content[0])
        if issubclass(kind, tuple):
            return new_tuple(kind, content[:-1])
        *items, attributes = [content] if isinstance(content, dict) else content
        made = new_instance(kind)
        set_items(made, [part for pair in items for part in pair] if isinstance(made, dict) else items)
        set_attributes(made, attributes)
        return made


def _regroup(update: SealedUpdate, optimizers: list[Optimizer], members: Any) -> None:
    """Gives the optimizers the groups that they had after `add_param_group`. Groups with one number are one object."""
    parameters, made = list(update.own.values()), dict[int, dict[str, Any]]()
    for optimizer, groups in zip(optimizers, members, strict=True):
        unused = [group for group in optimizer.param_groups if not any(group is other for other in made.values())]
        for number, places in groups:
            if number not in made:
                made[number] = unused.pop(0) if unused else {**getattr(optimizer, "defaults", {}), "params": []}
                made[number]["params"][:] = [parameters[place] for place in places]
        optimizer.param_groups[:] = [made[number] for number, _ in groups]


def _join_aliases(aliases: list[Any], roots: dict[str, Any], as_built: dict[str, Any], fixed: dict[str, Any]) -> None:
    """A path is the name of a root, and then a position in each container below it."""
    originals = {
        tuple(source): _at(as_built, source) for _, kind, source, _ in aliases if kind in ("original", "moved")
    }
    for path, kind, source, layout in aliases:
        if (present := _at(roots, path)) is None:  # An empty entry of `state` was not saved.
            continue
        if kind in ("original", "moved"):
            wanted = _filled(originals[tuple(source)], present, in_place=kind == "original")
        elif (wanted := _at(roots | fixed, source)) is None:
            raise Refused(f"The checkpoint of an earlier version refers to {source[0]}, which the optimizer lacks.")
        if kind == "view":
            wanted = wanted.detach().as_strided(*layout)
            if any(present is original for original in originals.values()):
                present.data, wanted = wanted, present
        roots[path[0]] = _replaced(roots[path[0]], path[1:], wanted)


def _inside(value: Any) -> list[Any]:
    """An object counts as the dictionary of its attributes."""
    if isinstance(value, tuple | dict | list | deque | set):
        return list(value if isinstance(value, tuple) else items_of(value))
    return list(items_of(attributes_of(value)))


def _at(roots: Mapping[str, Any], path: list[Any]) -> Any:
    found = roots.get(path[0])
    for position in path[1:]:
        found = next(iter(_inside(found)[position:]), None)
    return found


def _replaced(container: Any, positions: list[int], wanted: object) -> Any:
    """Only a tuple is made anew."""
    if not positions:
        return wanted
    items = _inside(container)
    items[positions[0]] = _replaced(items[positions[0]], positions[1:], wanted)
    return new_tuple(type(container), items) if isinstance(container, tuple) else _refilled(container, items)


def _refilled(container: Any, items: list[Any]) -> Any:
    set_items(container if isinstance(container, dict | list | deque | set) else vars(container), items)
    return container


def _filled(original: Any, copy: Any, in_place: bool) -> Any:
    """The object that the job has built, with the contents of the saved copy. Or else the copy."""
    if not isinstance(original, Tensor):
        is_alike = isinstance(original, type(copy)) and not isinstance(original, CellType)
        return _refilled(original, _inside(copy)) if is_alike else copy
    if isinstance(copy, Tensor) and not original.is_meta:  # If not, it is a view, whose contents are saved elsewhere.
        if in_place and (original.shape, original.dtype) == (copy.shape, copy.dtype):
            original.detach().copy_(copy)
        else:
            original.data = copy
    return original

"""Numbers the owners of an optimizer's attributes as format 2 did. Checkpoints and fingerprints have the numbers."""

import sys
from collections import UserDict, UserList
from collections.abc import Iterator, Mapping
from contextlib import suppress
from enum import Enum
from functools import partial
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.errors import Refused
from unbroken.numerics.digests import NOTES, keyed
from unbroken.numerics.own_names import renamed
from unbroken.numerics.state import EXTRA, State, flatten, write_json
from unbroken.numerics.update.contents import attributes_of, items_of, set_attributes
from unbroken.numerics.update.frozen import storage_of
from unbroken.numerics.update.libraries import is_standard
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.numerics.update.stock_state import is_plain_data, settings_of

KIND = "@kind"
"""The key that marks a dictionary as standing for another kind of object."""
_MOST_OBJECTS = 2000


class _Owner(NamedTuple):
    thing: Any
    variable: str = ""
    """If it is a cell of a closure, the variable's name."""
    is_near: bool = True

    def attributes(self) -> dict[str, Any]:
        if isinstance(self.thing, partial):
            return {"func": self.thing.func, "args": self.thing.args, "keywords": self.thing.keywords}
        found = attributes_of(self.thing)
        if isinstance(self.thing, FunctionType):
            return {"__defaults__": self.thing.__defaults__, "__kwdefaults__": self.thing.__kwdefaults__} | found
        if isinstance(self.thing, Optimizer) and self.is_near:
            return {name: value for name, value in found.items() if name not in ("state", "param_groups")}
        return {self.variable or name: value for name, value in found.items()}


class Owners:
    """The near owners are numbered in order. The number of a far one is a hash of the way to it."""

    def __init__(self, update: SealedUpdate) -> None:
        self._optimizers, self._parameters = update.built.all_optimizers(), list(update.own.values())
        self._stepping = {_far(place, "others"): one for place, one in enumerate(self._optimizers)}
        """These numbers stand for the tensors other than parameters that an optimizer steps, such as master weights."""
        queue = [
            *enumerate(_near_owners(self._optimizers)),
            *((_far(n), _Owner(p)) for n, p in enumerate(self._parameters)),
        ]
        queue += [(place, self._stepped_by(optimizer)) for place, optimizer in self._stepping.items()]
        known = {id(owner.thing) for _, owner in queue}
        for place, owner in queue:
            values = owner.attributes()
            if isinstance(thing := owner.thing, Optimizer):
                values |= {"param_groups": thing.param_groups, "state": [*map(thing.state.get, self._parameters)]}
            for name, value in values.items():
                for number, found in enumerate(owner for held in _within(value) for owner in _far_owners(held)):
                    if id(found.thing) not in known and len(queue) < _MOST_OBJECTS:
                        known.add(id(found.thing))
                        queue.append((_far(place, name, number), found))
        self.by_number = dict(queue)

    def states(self) -> dict[str, Any]:
        """The entries of each `state`, by their names in an alias."""
        return {name: state[key] for name, (state, key) in self._state_entries().items()}

    def attributes(self) -> dict[str, Any]:
        """Those of all owners, by their names in an alias."""
        owners = self.by_number.items()
        return {f"{place}.{name}": value for place, owner in owners for name, value in owner.attributes().items()}

    def fixed(self) -> dict[str, Any]:
        """The objects that an alias may name, and that are saved elsewhere."""
        fixed: dict[str, Any] = {f"parameter {place}": one for place, one in enumerate(self._parameters)}
        fixed |= {f"owner {place}": owner.thing for place, owner in self.by_number.items()}
        for number, optimizer in enumerate(self._optimizers):
            fixed |= {f"states {number}": optimizer.state, f"groups {number}": optimizer.param_groups}
            for place, group in enumerate(optimizer.param_groups):
                fixed |= {f"group {number} {place}": group, f"members {number} {place}": group["params"]}
        return fixed

    def assign(self, attributes: list[tuple[int, str]], roots: Mapping[str, Any]) -> None:
        for name, (state, key) in self._state_entries().items():
            state[key] = roots[name]
        for place, name in sorted(attributes):
            (thing, variable, _), root = self.by_number[place], f"{place}.{name}"
            key = "cell_contents" if variable else name
            if root not in roots:
                set_attributes(thing, {}, attributes_of(thing).keys() & {key})
            elif place in self._stepping:
                self._assign_other_tensors(self._stepping[place], name, roots[root])
            elif not isinstance(thing, partial) and not name.endswith("defaults__"):  # Those changed in place.
                set_attributes(thing, {key: roots[root]})

    def _stepped_by(self, optimizer: Optimizer) -> _Owner:
        others = [members[n] for members, n in self._other_tensors(optimizer)]
        state = {key: optimizer.state[key] for key in others if key in optimizer.state}
        return _Owner(SimpleNamespace(params=others, state=state, grads=[tensor.grad for tensor in others]))

    def _assign_other_tensors(self, optimizer: Optimizer, name: str, value: Any) -> None:
        if name == "state":
            optimizer.state.update(value)
        for (members, place), item in zip(self._other_tensors(optimizer), value, strict=False):
            if name == "params":
                members[place] = item
            elif name == "grads":
                members[place].grad = item

    def _other_tensors(self, optimizer: Optimizer) -> list[tuple[list[Tensor], int]]:
        own, lists = set(self._parameters), [group["params"] for group in optimizer.param_groups]
        return [
            (members, n) for members in lists for n, one in enumerate(members) if one not in own and not one.is_meta
        ]

    def _state_entries(self) -> dict[str, tuple[dict[Any, Any], Any]]:
        places = {id(parameter): place for place, parameter in enumerate(self._parameters)}
        return {
            f"state {number} {places.get(id(key), key)!r}{'p' * (id(key) in places)}": (optimizer.state, key)
            for number, optimizer in enumerate(self._optimizers)
            for key in optimizer.state
            if id(key) in places or not isinstance(key, Tensor)
        }


class Fingerprint:
    """What a job's fingerprint has of an update that graph.py saves. Make it before the first update.

    That is `state` and the groups, and of the near owners the counts and the tensors that the first update changes.
    """

    def __init__(self, update: SealedUpdate) -> None:
        self._update, self._near = update, _near_owners(update.built.all_optimizers())
        self._built = [owner.attributes() for owner in self._near]
        self._references = {id(p): {KIND: "parameter", "of": place} for place, p in enumerate(update.own.values())}

    def record(self, tensors: State, has_updated: bool) -> dict[str, Any]:
        update, name = self._update, self._update.name
        if update.is_guarded and all(p.is_meta for group in update.groups() for p in group["params"]):
            return {"optimizers": []}
        record: dict[str, Any] = {"optimizers": []}
        for place, optimizer in enumerate(update.built.all_optimizers()):
            suffix, own = "#" * place, {key: optimizer.state.get(p) for key, p in update.own.items()}
            states = [self._flat(state, f"{EXTRA}{key}{suffix}", tensors) for key, state in own.items()]
            groups = [settings_of(group) for group in optimizer.param_groups]
            for group in (group for group in groups if "param_names" in group):
                group["param_names"] = renamed(group["param_names"], update.stored_names)
            flat = {"state": states, "groups": self._flat(groups, f"{EXTRA}{name}{suffix}.groups", tensors)}
            if common := {key: value for key, value in optimizer.state.items() if not isinstance(key, Tensor)}:
                flat["common"] = self._flat(common, f"{EXTRA}{name}{suffix}.common", tensors)
            record["optimizers"].append(flat)
        if not update.built.has_stock_optimizers:
            tensors[NOTES + name] = write_json([])
            record |= {"attributes": self._attributes(tensors)} if has_updated else {}
        return record | update.stock_state.record_schedulers(tensors)

    def _attributes(self, tensors: State) -> list[Any]:
        assert self._update.graph is not None
        counts, known = [], self._update.reach.things
        weights = {id(storage_of(p)) for p in self._update.own.values()}
        changed, has_tensors = self._update.graph.changed_memory() | weights, not self._keeps_views(weights)
        for place, (owner, built) in enumerate(zip(self._near, self._built, strict=True)):
            for name, value in sorted(owner.attributes().items()):
                if type(value) is int and type(before := built.get(name, 0)) is int and abs(value - before) == 1:
                    counts.append([place, name, [value]])
                if has_tensors and any(
                    id(one) not in known or id(storage_of(one)) in changed
                    for one in _tensors_in(value)
                    if id(one) not in self._references
                ):
                    self._flat([value], f"{EXTRA}{self._update.name}.attributes.{place}.{name}", tensors)
        return counts

    def _keeps_views(self, weights: set[int]) -> bool:
        """Whether attributes that were built as views of the weights still are. Format 2 then left all tensors out."""
        is_kept = [
            owner.attributes().get(name) is value
            for owner, built in zip(self._near, self._built, strict=True)
            for name, value in built.items()
            if any(id(storage_of(one)) in weights and id(one) not in self._references for one in _tensors_in(value))
        ]
        return bool(is_kept) and all(is_kept)

    def _flat(self, value: Any, name: str, tensors: State) -> Any:
        """None for what cannot be flattened. The weights after the update depend on it all the same."""
        plain, own = self._plain(value), State()
        with suppress(Refused, RecursionError):
            if is_plain_data(plain) and (isinstance(plain, Tensor) or plain):
                flat = flatten(plain, name, own)
                tensors.update(own)
                return flat
        return None

    def _plain(self, value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(self._plain, value))
        if isinstance(value, tuple) and hasattr(value, "_fields"):
            name = f"{type(value).__module__}.{type(value).__qualname__}({', '.join(value._fields)})"
            return {KIND: "subclass", "of": self._plain([*value, {}]), "name": name}
        if type(value) is torch.Size:
            return {KIND: "Size", "of": list(value)}
        if type(value) is dict and not set(map(type, value)) <= {str, int}:
            return {KIND: "dict", "of": self._plain(list(value.items()))}
        if type(value) is dict:
            return {key: self._plain(item) for key, item in value.items()}
        return self._references.get(id(value), value)


def _near_owners(optimizers: list[Optimizer]) -> list[_Owner]:
    """The optimizers, the closures of their hooks, and the schedulers and objects of their packages that they hold."""
    owners = [_Owner(one) for one in optimizers]
    packages = {_package(type(one)) for one in optimizers} - {"torch"}
    for owner in owners:
        groups = owner.thing.param_groups if isinstance(owner.thing, Optimizer) else []
        for held in (held for value in (*owner.attributes().values(), *groups) for held in _values(value)):
            found = []
            if isinstance(held, FunctionType) and _package(held) != "torch":
                packages.add(_package(held))
                found = list(map(_Owner, held.__closure__ or (), held.__code__.co_freevars))
            elif isinstance(held, SimpleNamespace | LRScheduler) or _package(type(held)) in packages:
                is_other = isinstance(held, type | Enum | Optimizer | nn.Module | Tensor | dict | list | tuple)
                found = [_Owner(held)] if hasattr(held, "__dict__") and not is_other else []
            owners += [one for one in found if not any(one.thing is other.thing for other in owners)]
    return owners


def _far_owners(held: Any) -> list[_Owner]:
    """A library's object counts only if it holds a tensor."""
    if isinstance(held, FunctionType):
        cells = map(_Owner, held.__closure__ or (), held.__code__.co_freevars)
        return [] if _package(held) == "torch" else [*cells, _Owner(held)]
    if isinstance(held, partial | SimpleNamespace | LRScheduler | Optimizer | nn.Module):
        return [_Owner(held, is_near=False)]
    if isinstance(held, type | Enum | ModuleType | Tensor | dict | list | tuple | set):
        return []
    if is_standard(package := _package(type(held))) and not isinstance(held, UserDict | UserList):
        return []
    is_installed = "-packages/" in str(getattr(sys.modules.get(package), "__file__", ""))
    return (
        [] if (is_installed or is_standard(package)) and not list(_tensors_in(attributes_of(held))) else [_Owner(held)]
    )


def _within(value: Any) -> Iterator[Any]:
    """`value` and what is in its containers, nearest first."""
    seen, queue = {id(value)}, [value]
    for found in queue:
        yield found
        inner = found if isinstance(found, tuple) else () if isinstance(found, set) else items_of(found)
        for item in (found.__self__, found.__func__) if isinstance(found, MethodType) else inner:
            if id(item) not in seen and len(queue) < _MOST_OBJECTS:
                seen.add(id(item))
                queue.append(item)


def _far(*way: int | str) -> int:
    return 1 << 48 | keyed(*way) >> 16


def _values(value: Any) -> list[Any]:
    return (
        list(value.values()) if isinstance(value, dict) else list(value) if isinstance(value, list | tuple) else [value]
    )


def _tensors_in(value: Any, depth: int = 4) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, dict | list | tuple) and depth:
        for item in _values(value):
            yield from _tensors_in(item, depth - 1)


def _package(definition: Any) -> str:
    return str(definition.__module__).partition(".")[0]

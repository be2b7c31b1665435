"""Finds the objects that an update can reach from an optimizer, its hooks and its parameters.

A checkpoint knows each by its place. The near ones, which an earlier version of Unbroken saved too, are numbered in
order. The place of a far one is a hash of the way to it, since a log of objects has another length on each worker.
"""

from collections import ChainMap, UserDict, UserList
from collections.abc import Container, Iterable, Iterator, MutableMapping, Sequence
from contextlib import suppress
from enum import Enum
from functools import partial
from itertools import islice
from sys import stdlib_module_names
from types import CellType, FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.numerics.aliases import contents
from unbroken.numerics.containers import is_users_class
from unbroken.numerics.digests import keyed
from unbroken.numerics.state import SCALARS
from unbroken.torch_private import OPTIMIZER_FLAGS

_NO_HELPERS = (type, Enum, Optimizer, nn.Module, Tensor, dict, list, tuple)
_MOST_OBJECTS, _MOST_IN_ONE = 2000, 64
"""They bound each search, and the owners in one attribute, since a hook may hold a data set."""


class Owner(NamedTuple):
    """An optimizer, a parameter, an object or a function that they hold, or a variable in a closure."""

    name: str
    itself: object
    attributes: MutableMapping[str, Any]
    elsewhere: Sequence[str] = ()
    """The attributes that are saved in another way, or that decide nothing."""


class _Variable(UserDict[str, Any]):
    """A closure's variable, as a mapping with one key."""

    def __init__(self, name: str, cell: CellType) -> None:
        self._name, self._cell = name, cell

    @property
    def data(self) -> dict[str, Any]:  # type: ignore[override]
        try:
            return {self._name: self._cell.cell_contents}
        except ValueError:  # It has no value yet.
            return {}

    def __setitem__(self, name: str, value: Any) -> None:
        self._cell.cell_contents = value

    def __delitem__(self, name: str) -> None:
        del self._cell.cell_contents


class _Slots(UserDict[str, Any]):
    """The attributes of an object with `__slots__`."""

    def __init__(self, owner: object, slots: dict[str, MemberDescriptorType]) -> None:
        self._owner, self._slots = owner, slots

    @property
    def data(self) -> dict[str, Any]:  # type: ignore[override]
        found = dict(getattr(self._owner, "__dict__", {}))
        for name, slot in self._slots.items():
            with suppress(AttributeError):  # It has no value yet.
                found[name] = slot.__get__(self._owner)
        return found

    def __setitem__(self, name: str, value: Any) -> None:
        if name in self._slots:
            self._slots[name].__set__(self._owner, value)
        else:
            vars(self._owner)[name] = value

    def __delitem__(self, name: str) -> None:
        if name in self._slots:
            self._slots[name].__delete__(self._owner)
        else:
            del vars(self._owner)[name]


class _OtherTensors(UserDict[str, Any]):
    """The tensors that an optimizer steps and that are no parameters, such as snapshots, with what belongs to them."""

    def __init__(self, optimizer: Optimizer, parameters: Sequence[Tensor]) -> None:
        self._optimizer, self._parameters = optimizer, set(parameters)

    @property
    def data(self) -> dict[str, Any]:  # type: ignore[override]
        tensors = [members[place] for members, place in self._places()]
        state = {key: value for key, value in self._optimizer.state.items() if self._is_other(key)}
        return {"params": tensors, "state": state, "grads": [tensor.grad for tensor in tensors]}

    def __setitem__(self, name: str, value: Any) -> None:
        if name == "state":
            self._optimizer.state.update(value)
        for (members, place), item in zip(self._places(), value, strict=False):
            if name == "params":
                members[place] = item
            elif name == "grads":
                members[place].grad = item

    def __delitem__(self, name: str) -> None:
        for key in self.data["state"] if name == "state" else ():
            del self._optimizer.state[key]

    def _is_other(self, key: object) -> bool:
        return isinstance(key, Tensor) and key not in self._parameters and not key.is_meta

    def _places(self) -> list[tuple[list[Tensor], int]]:
        groups = [group["params"] for group in self._optimizer.param_groups]
        return [(members, place) for members in groups for place, one in enumerate(members) if self._is_other(one)]


def near_owners(optimizers: Sequence[Optimizer]) -> list[Owner]:
    """The optimizers, the closures of their hooks, and the schedulers and objects of their packages that they hold."""
    elsewhere = ("state", "param_groups", *OPTIMIZER_FLAGS)
    owners = {id(one): Owner(type(one).__name__, one, vars(one), elsewhere) for one in optimizers}
    packages = {_package(type(one)) for one in optimizers} - {"torch"}
    for owner in (queue := list(owners.values())):
        groups = owner.itself.param_groups if isinstance(owner.itself, Optimizer) else []
        for held in (held for value in (*dict(own_items(owner)).values(), *groups) for held in _values(value)):
            found = []
            if isinstance(held, FunctionType) and _package(held) != "torch":
                packages.add(_package(held))
                cells = zip(held.__code__.co_freevars, held.__closure__ or (), strict=True)
                found = [Owner(held.__name__, cell, _Variable(name, cell)) for name, cell in cells]
            elif isinstance(held, SimpleNamespace | LRScheduler) or _package(type(held)) in packages:
                is_helper = hasattr(held, "__dict__") and not isinstance(held, _NO_HELPERS)
                found = [Owner(type(held).__name__, held, vars(held))] if is_helper else []
            queue += [owners.setdefault(id(one.itself), one) for one in found if id(one.itself) not in owners]
    return queue


def far_owners(near: Sequence[Owner], parameters: Sequence[Tensor]) -> dict[int, Owner]:
    """All the others, except for a library's objects that hold no tensor, such as loggers, files and progress bars."""
    queue = [*enumerate(near), *((_place(n), Owner("Parameter", one, vars(one))) for n, one in enumerate(parameters))]
    for place, (name, itself, _, _) in enumerate(near):
        if isinstance(itself, Optimizer):
            queue.append((_place(place, "others"), Owner(name, others := _OtherTensors(itself, parameters), others)))
    known, limit = {id(owner.itself) for _, owner in queue}, len(queue) + _MOST_OBJECTS
    for place, owner in queue:
        values = dict(own_items(owner))
        if isinstance(owner.itself, Optimizer):
            values |= {"param_groups": owner.itself.param_groups, "state": [*map(owner.itself.state.get, parameters)]}
        for name, value in values.items():
            held = (found for one in within(value, objects=False) for found in _owners_of(one))
            for number, found in enumerate(islice(held, _MOST_IN_ONE + 4 * len(parameters))):
                if id(found.itself) not in known and len(queue) < limit:
                    known.add(id(found.itself))
                    queue.append((_place(place, name, number), found))
    return dict(queue[len(near) :])


def _place(*way: int | str) -> int:
    return 1 << 48 | keyed(*way) >> 16


def own_items(owner: Owner) -> list[tuple[str, Any]]:
    items = list(getattr(owner.attributes, "data", owner.attributes).items())
    return [item for item in items if item[0] not in owner.elsewhere]


def within(value: object, objects: bool = True, most: int = _MOST_OBJECTS, skip: Container[int] = ()) -> Iterator[Any]:
    """`value` and what is in its containers, nearest first. With `objects`, also what is in its attributes.

    It does not enter the objects whose `id` is in `skip`.
    """
    seen, queue = {id(value)}, [value]
    for found in queue:
        yield found
        inner = [found.__self__, found.__func__] if isinstance(found, MethodType) else contents(found)[:most]
        for item in (*inner, *(list(_attributes(found).values()) if objects else ())):
            if type(item) not in SCALARS and id(item) not in seen and id(item) not in skip and len(queue) < most:
                seen.add(id(item))
                queue.append(item)


def _owners_of(held: Any) -> list[Owner]:
    if isinstance(held, FunctionType):
        cells = zip(held.__code__.co_freevars, held.__closure__ or (), strict=True)
        defaults = {"__defaults__": held.__defaults__, "__kwdefaults__": held.__kwdefaults__}
        found = [Owner(held.__name__, cell, _Variable(name, cell)) for name, cell in cells]
        return [] if _package(held) == "torch" else [*found, Owner(held.__name__, held, ChainMap(vars(held), defaults))]
    if isinstance(held, partial):  # Its arguments can only be changed in place.
        arguments = {"func": held.func, "args": held.args, "keywords": held.keywords}
        return [Owner(f"partial({getattr(held.func, '__name__', '')})", held, ChainMap({}, arguments))]
    if not _can_be_entered(held):
        return []
    is_helper = isinstance(held, SimpleNamespace | LRScheduler | Optimizer | nn.Module) or is_users_class(type(held))
    if is_helper or any(isinstance(one, Tensor) for one in within(held)):
        return [Owner(type(held).__name__, held, _attributes(held), OPTIMIZER_FLAGS)]
    return []


def _can_be_entered(found: object) -> bool:
    if isinstance(found, type | Enum | ModuleType | Tensor | dict | list | tuple | set):
        return False
    return _package(type(found)) not in stdlib_module_names or isinstance(found, SimpleNamespace | UserDict | UserList)


def _attributes(found: object) -> MutableMapping[str, Any]:
    if not _can_be_entered(found):
        return {}
    own = [vars(kind) for kind in type(found).__mro__ if "__slots__" in vars(kind)]
    slots = {name: slot for members in own for name, slot in members.items() if isinstance(slot, MemberDescriptorType)}
    return _Slots(found, slots) if slots else getattr(found, "__dict__", {})


def _values(value: Any) -> Iterable[object]:
    return value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else [value]


def _package(definition: Any) -> str:
    return str(definition.__module__).partition(".")[0]

"""Learns in the trial what the calls change, and gives each such place its `Role`. changes.py acts on that."""

from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, cast

import msgspec
import numpy
from torch import Tensor, nn

from unbroken.cutting.effects import Effects, key_of_place
from unbroken.cutting.objects import (
    MISSING,
    Path,
    follow,
    is_fraction,
    name_of,
    path_of,
)
from unbroken.cutting.outline import Message, Outline, Role
from unbroken.cutting.reach import GLOBALS, Change
from unbroken.cutting.state import State, is_shared, tensors_added
from unbroken.cutting.values import FEW_ELEMENTS, Values, names_for
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.contents import is_same, pairs_of
from unbroken.torch_private import without_modes

Attribute = tuple[type, str]
"""A class, and the name of an attribute of its objects."""
_BY_STRENGTH = [Role.CACHE, Role.HIDDEN, Role.NUMBER, Role.VARIABLE, Role.READ]


@dataclass
class _Found:
    """About one place."""

    role: Role = Role.CACHE
    """If nothing reads it."""
    attributes: set[tuple[int, str]] = field(default_factory=set)
    """Those of modules that hold it: the `id` of each module, and the name."""
    aliases: set[Path] = field(default_factory=set)
    """The other attributes that hold the same container."""
    values: set[str] = field(default_factory=set)
    """The names of the values that calls have put there."""
    own_values: set[str] = field(default_factory=set)
    """Those of them that are in no call's result."""


class TrialState:
    def __init__(
        self, model: nn.Module, blocks: Sequence[str], values: Values, is_variable: Callable[[Tensor], bool]
    ) -> None:
        self._state, self._values, self._is_variable = State(model, blocks), values, is_variable
        self._at_start = self._state.reach.finder()
        self._found: dict[str, _Found] = {}
        self._places: dict[str, dict[Path, None]] = {}
        self._reads: set[tuple[int, str]] = set()
        """Of attributes outside the calls: the `id` of the module, and the name."""
        self._resets: set[str] = set()
        self._writers: dict[Path, dict[str, None]] = {}
        self.left: dict[str, dict[Message, Attribute]] = {}
        """By unit: what it has left beside its caches, and the attribute by which code would get at that."""
        self._journal: dict[object, Change] = {}
        """From the first old value to the last new one."""

    @contextmanager
    def watching(self, is_in_a_call: Callable[[], bool]) -> Iterator[None]:
        def read(module: nn.Module, name: str) -> Any:
            if not is_in_a_call():
                self._reads.add((id(module), name))
            return object.__getattribute__(module, name)

        def assign(module: nn.Module, name: str, value: Any) -> None:
            if not is_in_a_call() and (node := self._at_start(module)):
                self._resets.add(name_of((*node.path, name)))
            usual(module, name, value)

        usual, base = nn.Module.__setattr__, cast(Any, nn.Module)
        base.__getattribute__, base.__setattr__ = read, assign
        try:
            yield
        finally:
            base.__setattr__ = usual
            del base.__getattribute__
        self._changes()

    def _changes(self) -> list[Change]:
        with without_modes():
            changes = self._state.changes()
        for change in changes:
            key = change.node, change.name
            self._journal[key] = change._replace(old=self._journal.get(key, change).old)
        return changes

    def before_call(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Effects:
        self._changes()
        return Effects(self._state, args, kwargs)

    def after_call(self, effects: Effects, unit: str, key: str, operands: Sequence[Tensor]) -> bool:
        """Names the values that the call has left, as a layer would. Returns whether later layers could see any."""
        effects.carry_arguments(key, unit, self._values, operands)
        results, changes = set(self._values.by_name), sorted(self._changes(), key=lambda one: not one.is_in_place)
        added = [tensors_added(one, effects.in_model) for one in changes]
        caches = {
            change.node
            for change, tensors in zip(changes, added, strict=True)
            if tensors and not any(map(self._is_variable, tensors))
        }
        for change, tensors in zip(changes, added, strict=True):
            found = self._found.setdefault(name_of(change.place), _Found())
            self._places.setdefault(unit, {})[change.place] = None
            role = self._role_of(change, unit, tensors, change.node in caches)
            found.role = max(found.role, role, key=_BY_STRENGTH.index)
            if role is Role.CACHE and change.is_in_place and not change.is_global:
                self._note_a_tally(change, unit)
            if role is Role.CACHE or change.is_global:
                continue
            if not (change.is_in_place or change.node in caches) and (attribute := _attribute_of(change)):
                self.left.setdefault(unit, {})[_message_of(change)] = attribute
            if module := _module_of(change):
                found.attributes.add((id(module), change.place[-1]))
            for alias in change.node.referrers if change.name is None and not change.is_in_place else ():
                if isinstance(owner := follow(self._state.model, alias[:-1], lambda one: one), nn.Module):
                    found.attributes.add((id(owner), alias[-1]))
                    found.aliases.add(alias)
            if tensors:
                effects.carry(
                    change,
                    unit,
                    names_for(f"{key}/{key_of_place(change.node.path, change.name)}"),
                    self._values,
                    operands,
                )
                found.values.update(filter(None, map(self._values.name_of, tensors)))
                found.own_values |= found.values - results
        roles = (self._found[name_of(one.place)].role for one in changes)
        return bool(effects.operations) or any(role in (Role.VARIABLE, Role.READ) for role in roles)

    def _note_a_tally(self, change: Change, unit: str) -> None:
        """A table that one unit fills in place is a cache. One to which several add holds a sum of theirs."""
        writers = self._writers.setdefault(change.place, {})
        writers[unit] = None
        if len(writers) > 1 and (attribute := _attribute_of(change)):
            for writer in writers:
                self.left.setdefault(writer, {})[Message(change.place[:-1], change.place[-1])] = attribute

    def _role_of(self, change: Change, unit: str, tensors: Sequence[Tensor], is_beside_a_constant: bool) -> Role:
        thing, variables = change.node.thing, list(filter(self._is_variable, tensors))
        if change.is_in_place:
            if isinstance(thing, Tensor):  # One that `forward` has made is a sum in this pass, and any other a tally.
                return Role.CACHE if self._at_start(thing) else Role.READ
            is_a_tally = isinstance(thing, numpy.ndarray) or type(thing).__name__ == "count"
            return Role.READ if not is_a_tally and self._is_shared(change, unit) else Role.CACHE
        is_direct = _module_of(change) is not None
        if not is_direct and is_beside_a_constant and not variables:
            return Role.CACHE
        has_gradient, is_named = any(one.grad_fn for one in tensors), self._state.is_named(change.place)
        is_for_others = self._is_shared(change, unit) and not (change.is_global or is_beside_a_constant)
        is_unseen = is_named and not (is_direct or change.is_global)  # No read of a plain object's attribute shows.
        if has_gradient and is_unseen:
            return Role.READ
        if change.name is not None and type(change.new) in SCALARS:
            if type(change.new) is int or is_fraction(change.new):
                return Role.NUMBER if is_for_others else Role.HIDDEN
            return Role.READ if is_for_others or is_unseen else Role.HIDDEN
        is_small = all(one.numel() <= FEW_ELEMENTS for one in tensors)
        is_a_weight = change.name == "weight" and is_direct  # As `weight_norm` and pruning compute it in each pass.
        may_be_wanted = is_small or ((is_named or self._is_shared(change, unit)) and not is_a_weight)
        is_a_history = change.name is None and not has_gradient
        return Role.VARIABLE if variables and may_be_wanted and not is_a_history else Role.HIDDEN

    def _is_shared(self, change: Change, unit: str) -> bool:
        return is_shared(change.node, path_of(unit), self._state.reach)

    def with_roles(self, outline: Outline, used: Set[str], used_within_calls: Set[str]) -> Outline:
        """Takes the names of the values that any call has used, and of those that were not among its arguments."""
        roles = dict(outline.roles)
        for name, found in self._found.items():
            is_used = found.own_values & used or found.values & used_within_calls
            role = Role.READ if is_used or found.attributes & self._reads else found.role
            if role is Role.NUMBER and sum(name in map(name_of, own) for own in self._places.values()) > 1:
                role = Role.HIDDEN  # Each block adds to it, as to a meter.
            roles[name] = max(role, roles.get(name, role), key=_BY_STRENGTH.index)
        places = dict(outline.places)
        for unit, changed_places in self._places.items():
            hidden = (self._found[name] for name in map(name_of, changed_places) if roles[name] is Role.HIDDEN)
            aliases = sorted(alias for found in hidden for alias in found.aliases)
            roles = dict.fromkeys(map(name_of, aliases), Role.HIDDEN) | roles
            own = *changed_places, *aliases
            places[unit] = tuple(one for one in dict.fromkeys((*places.get(unit, ()), *own)) if one[0] != GLOBALS)
        changed = {name_of(one.place) for one in self._journal.values() if not is_same(one.old, one.new)}
        reads = outline.reads.union(name for _, name in self._reads)
        resets, lasting = outline.resets | self._resets, outline.lasting | changed
        return msgspec.structs.replace(outline, places=places, roles=roles, lasting=lasting, reads=reads, resets=resets)


def _attribute_of(change: Change) -> Attribute | None:
    owner = next((one for one in change.node.lineage() if one.path == change.place[:-1]), None)
    return (type(owner.thing), change.place[-1]) if owner else None


def _message_of(change: Change) -> Message:
    if change.name is not None or not isinstance(change.node.thing, dict):
        return Message(change.node.path, change.name)
    before = dict(pairs_of(change.old))
    keys = (key for key, one in pairs_of(change.new) if type(key) in (str, int) and before.get(key, MISSING) is not one)
    return Message(change.node.path, None, tuple(keys))


def _module_of(change: Change) -> nn.Module | None:
    """If the change is of a module's attribute, or of the items of a container in one."""
    owner = change.node if change.name is not None else change.node.parent
    return owner.thing if owner and isinstance(owner.thing, nn.Module) and not change.is_global else None

"""Puts an `Unknown` in the place of what a layer must not read, for one pass."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from typing import Any, NamedTuple

from unbroken.cutting.objects import (
    MISSING,
    are_same,
    get_attribute,
    set_attribute,
)
from unbroken.cutting.reach import Change
from unbroken.cutting.unknown import Unknown
from unbroken.numerics.update.contents import items_of, pairs_of, set_items


class _Attribute(NamedTuple):
    owner: Any
    name: str
    value: Any
    unknown: Unknown
    is_for_good: bool
    """Whether the layer's own modules must not see the value either."""


class Hidden:
    def __init__(self) -> None:
        self._attributes: dict[tuple[int, str], _Attribute] = {}
        self._containers: list[Any] = []
        self._values: dict[int, tuple[Unknown, Any]] = {}
        """By `id`: each `Unknown` that has hidden a value, with that value."""

    def hide(self, owner: Any, name: str, unknown: Unknown, is_for_good: bool) -> None:
        if type(value := get_attribute(owner, name)) is not Unknown:
            self._keep(_Attribute(owner, name, value, unknown, is_for_good))
            set_attribute(owner, name, unknown)

    def _keep(self, hidden: _Attribute) -> None:
        self._values[id(hidden.unknown)] = hidden.unknown, hidden.value
        self._attributes[id(hidden.owner), hidden.name] = hidden

    def hide_change(self, change: Change, make: Callable[[], Unknown]) -> None:
        """Puts an `Unknown` wherever a change that has been undone had put something."""
        thing = change.node.thing
        if change.name is not None:
            self.hide(thing, change.name, make(), True)
            return
        added, items = set(map(id, change.added())), list(items_of(thing))
        if isinstance(thing, dict):
            now = dict(pairs_of(items))
            now |= {
                key: self._new(make, now.get(key, MISSING)) for key, one in pairs_of(change.new) if id(one) in added
            }
            items = list(chain.from_iterable(now.items()))
        elif not isinstance(thing, set):
            items.append(self._new(make, MISSING))
        set_items(thing, items)
        self._containers.append(thing)

    def _new(self, make: Callable[[], Unknown], value: Any) -> Unknown:
        unknown = make()
        self._values[id(unknown)] = unknown, value
        return unknown

    def is_in(self, change: Change) -> bool:
        """Whether an `Unknown` of `hide_change` is still there."""
        thing = change.node.thing
        values = items_of(thing) if change.name is None else [get_attribute(thing, change.name)]
        return any(id(one) in self._values for one in values)

    def unwrap(self, value: Any) -> Any:
        return self._values.get(id(value), (None, value))[1]

    def _unwrap_items(self, thing: Any, items: Sequence[Any]) -> tuple[Any, ...]:
        values = list(map(self.unwrap, items))
        groups = pairs_of(values) if isinstance(thing, dict) else [(one,) for one in values]
        return tuple(one for group in groups if group[-1] is not MISSING for one in group)

    def real(self, changes: Iterable[Change]) -> Iterator[Change]:
        """To hide a value or to show it is no change."""
        old: Any
        new: Any
        for change in changes:
            thing = change.node.thing
            if change.name is None and any(thing is one for one in self._containers):
                old, new = self._unwrap_items(thing, change.old), self._unwrap_items(thing, change.new)
            else:
                old, new = self.unwrap(change.old), self.unwrap(change.new)
            if (old is change.old and new is change.new) or not are_same(old, new):
                yield change._replace(old=old, new=new)
            if type(new) is Unknown and change.name:  # It has been computed from another.
                self._keep(_Attribute(thing, change.name, old, new, True))

    @contextmanager
    def shown(self) -> Iterator[None]:
        """For a module's call, which may add to a container or a count that others have added to."""
        shown = self._show(lambda one: not one.is_for_good)
        try:
            yield
        finally:
            for one in shown:
                self.hide(one.owner, one.name, one.unknown, False)

    def show(self, owner: Any, name: str | None) -> None:
        """An attribute, or without a name the one that holds this container."""
        self._show(lambda one: one.value is owner if name is None else one.owner is owner and one.name == name)

    def show_all(self) -> None:
        self._show(lambda _: True)
        for thing in self._containers:
            set_items(thing, self._unwrap_items(thing, items_of(thing)))

    def _show(self, is_meant: Callable[[_Attribute], bool]) -> list[_Attribute]:
        """Returns those that were still hidden: `forward` may have assigned an attribute since."""
        meant = [self._attributes.pop(key) for key, one in list(self._attributes.items()) if is_meant(one)]
        shown = [one for one in meant if get_attribute(one.owner, one.name) is one.unknown]
        for one in shown:
            set_attribute(one.owner, one.name, one.value)
        return shown

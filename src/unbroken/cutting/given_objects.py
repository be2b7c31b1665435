"""The objects among the arguments of a shared replay's calls, such as a cache of keys and values.

A call may change them, so they cannot be copied. An earlier layer's tensor in them is replaced in place, until the
replay ends. A cache has a part for every block, so it is walked anew only if it has gained more than tensors.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from torch import Tensor

from unbroken.cutting.objects import MISSING, MOST_ITEMS, Path, own_attributes, set_attribute
from unbroken.cutting.reach import Change, Finder, Node, Reach
from unbroken.cutting.twins import Differ, may_be_an_address
from unbroken.cutting.values import Absent, Values, is_flat, tensors_in
from unbroken.numerics.update.contents import items_of, set_items


class GivenObjects:
    def __init__(self, values: Values) -> None:
        self._values = values
        self._roots: Mapping[Path, Any] = {}
        self._reach: Reach | None = None
        self._tensors: dict[Node, list[Tensor]] = {}
        """By their holder, without stand-ins."""
        self._replaced: list[tuple[Any, Tensor, Tensor]] = []
        """A holder, an earlier layer's value that it held, and what stands for that now."""

    def for_a_call(self, own: Callable[[Tensor], Tensor], roots: Mapping[Path, Any], in_model: Finder) -> Reach:
        """Finds the same changes as a new walk would. `own` gives the guest's tensor for one of `forward`'s."""
        are_the_same = list(roots) == list(self._roots) and all(roots[path] is self._roots[path] for path in roots)
        if self._reach and are_the_same:
            self.note(self._reach.first_changes())
        reach = self._reach if self._reach and are_the_same else self._walk(roots, in_model)
        count = len(self._replaced)
        for holder, tensors in self._tensors.items():
            for tensor in tensors:
                if (substitute := own(tensor)) is tensor:
                    continue
                if not _replace(holder.thing, tensor, substitute):
                    raise Differ
                self._replaced.append((holder.thing, tensor, substitute))
        if len(self._replaced) > count:
            self.note(reach.first_changes())
        return reach

    def _walk(self, roots: Mapping[Path, Any], in_model: Finder) -> Reach:
        self._roots, self._reach, self._tensors = roots, Reach(roots, without=in_model), {}
        if not self._reach.is_whole:
            raise Differ
        for node in self._reach.nodes().values():
            if _may_go_by_identity(node.thing):
                raise Differ
            if _is_real(node.thing):
                if node.referrers or node.parent is None:
                    raise Differ
                self._tensors.setdefault(node.parent, []).append(node.thing)
        return self._reach

    def note(self, changes: Iterable[Change]) -> None:
        """Call it with those that the walk has found after a call."""
        for change in changes:
            if change.is_in_place or not self._is_only_of_values(change):
                self._reach = None
                continue
            holder = change.node.thing
            parts = {id(one): one for one in (*own_attributes(holder).values(), *items_of(holder))}.values()
            self._tensors.pop(change.node, None)
            if tensors := list(filter(_is_real, parts)):
                self._tensors[change.node] = tensors

    def _is_only_of_values(self, change: Change) -> bool:
        parts = (change.old, change.new) if change.name is not None else (*change.old, *change.new)
        is_flat_all = all(one is MISSING or (type(one) is not tuple and is_flat(one)) for one in parts)
        tensors = (one for one in change.added() if issubclass(type(one), Tensor))
        return (
            is_flat_all
            and not any(map(may_be_an_address, parts))
            and len(parts) <= MOST_ITEMS
            and all(map(self._values.exact_name_of, tensors))
        )

    def restore(self) -> None:
        for holder, value, substitute in reversed(self._replaced):
            _replace(holder, substitute, value)


def _may_go_by_identity(holder: Any) -> bool:
    """As a table does whose keys are the blocks, or their `id`."""
    if issubclass(type(holder), Tensor):
        return False
    items = holder if issubclass(type(holder), tuple) else items_of(holder)
    keys = items[::2] if issubclass(type(holder), dict) else ()
    has_plain_keys = all(is_flat(key) and not tensors_in(key) for key in keys)
    return not has_plain_keys or any(map(may_be_an_address, (*items, *own_attributes(holder).values())))


def _is_real(thing: Any) -> bool:
    return issubclass(type(thing), Tensor) and type(thing) is not Absent


def _replace(holder: Any, old: Tensor, new: Tensor) -> bool:
    names = [name for name, value in own_attributes(holder).items() if value is old]
    for name in names:
        set_attribute(holder, name, new)
    items = items_of(holder)
    if is_an_item := any(item is old for item in items):
        set_items(holder, [new if item is old else item for item in items])
    return is_an_item or bool(names)

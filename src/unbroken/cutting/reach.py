"""Finds all the objects that a model or a call's arguments lead to, and tells what has changed in them."""

import gc
from collections import deque
from collections.abc import Callable, Container, Iterator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field
from itertools import compress, count
from operator import ne
from types import CellType, ModuleType
from typing import Any, NamedTuple

from torch import Tensor, nn

from unbroken.cutting.named_code import code_of
from unbroken.cutting.objects import (
    MISSING,
    MOST_ITEMS,
    Globals,
    Path,
    are_same,
    children_of,
    inner_state,
    is_a_queue,
    is_followed,
    is_fraction,
    is_inert,
    is_plain_class,
    is_the_job_s,
    own_attributes,
    tables_of,
)
from unbroken.cutting.snapshot import Snapshot
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import (
    CONTAINERS,
    container_of,
    items_of,
)
from unbroken.numerics.update.libraries import package_of
from unbroken.torch_private import version_of, without_function_modes

ARGUMENTS, GLOBALS = "(arguments)", "(globals)"
"""The first steps of the paths that do not begin at the model."""
_DEEPEST = 12
"""Steps from the nearest module, the arguments or a global."""


@dataclass(slots=True, eq=False)
class Node:
    thing: Any
    path: Path
    parent: "Node | None"
    depth: int
    referrers: list[Path] = field(default_factory=list)
    """The other paths that lead to it."""

    def lineage(self) -> Iterator["Node"]:
        node: Node | None = self
        while node:
            yield node
            node = node.parent


Finder = Callable[[Any], Node | None]


class Change(NamedTuple):
    node: Node
    name: str | None
    """An attribute. None for a container's items, and for a change in place of a tensor, an array or a generator."""
    old: Any
    new: Any

    @property
    def place(self) -> Path:
        """The path of the innermost attribute that the change is within."""
        path = self.node.path if self.name is None else (*self.node.path, self.name)
        while len(path) > 1 and path[-1].startswith(("[", "#")):
            path = path[:-1]
        return path

    @property
    def is_in_place(self) -> bool:
        return self.name is None and container_of(type(self.node.thing)) is None

    @property
    def is_global(self) -> bool:
        return self.node.path[:1] == (GLOBALS,)

    def added(self) -> list[Any]:
        """The values that were not there before."""
        if self.is_in_place:
            return [self.node.thing]
        if self.name is not None:
            return [] if self.new is MISSING else [self.new]
        before, step = set(map(id, self.old)), 2 if isinstance(self.node.thing, dict) else 1
        return [one for one in self.new[step - 1 :: step] if id(one) not in before]


@dataclass(slots=True, eq=False)
class _Watch:
    """Of an object's attributes, or of a container's items."""

    node: Node
    has_items: bool
    holders: list[Any]
    """What holds them, for a `Snapshot`."""
    contents: Any = None

    def read(self) -> Any:
        return items_of(self.node.thing) if self.has_items else own_attributes(self.node.thing)

    def changes(self) -> list[Change]:
        old, new = self.contents, self.read()
        self.contents = new
        if self.has_items:
            return [] if are_same(old, new) else [Change(self.node, None, old, new)]
        pairs = ((name, old.get(name, MISSING), new.get(name, MISSING)) for name in {**new, **old})
        return [Change(self.node, *one) for one in pairs if one[1] is not one[2] and not _are_equal(*one[1:])]


def _are_equal(one: Any, other: Any) -> bool:
    """A fraction that has been computed anew counts as a change, since it would be one for any other batch."""
    return type(one) is type(other) and not is_fraction(one) and are_same(one, other)


class _Walk:
    """Some objects, and what they held when they were last compared."""

    def __init__(self, known: Mapping[int, Node] | None, ignored: Finder) -> None:
        self.nodes: dict[int, Node] = {}
        self.tensors: list[Node] = []
        self.opaque: dict[int, Node] = {}
        """By `id`: the objects that hold others, but are not followed."""
        self.is_whole = True
        self._known, self._ignored = known, ignored
        self._watches: list[_Watch] = []
        self._of_contexts: list[_Watch] = []
        self._others: list[tuple[Node, object]] = []
        self._due = deque[Node]()

    def add(self, thing: Any, path: Path, parent: Node | None, depth: int = 0) -> None:
        if type(thing) in SCALARS or (self._known and id(thing) in self._known):
            return
        if self._ignored(thing):
            self.is_whole = False
        elif node := self.nodes.get(id(thing)):
            node.referrers += [path] if path != node.path else []
        elif depth <= _DEEPEST and (type(thing) in CONTAINERS or is_followed(thing)):
            self.nodes[id(thing)] = node = Node(thing, path, parent, depth)
            self._due.append(node)
        elif not is_inert(thing):
            self.is_whole = False
            is_wanted = path[0] != GLOBALS or is_a_queue(thing)  # The other globals are libraries' machinery.
            if is_wanted and gc.is_tracked(thing) and not issubclass(type(thing), Tensor):
                node = self.opaque.setdefault(id(thing), Node(thing, path, parent, depth))
                node.referrers += [path] if path != node.path else []

    def add_children(self, node: Node, names: Container[str | None] | None = None) -> None:
        for step, child in children_of(node.thing).items():
            if names is None or step in names:
                self.add(child, (*node.path, step), node, node.depth + 1)

    def add_namespace(self, thing: Any, name: str, names: Container[str]) -> None:
        """Watches a file's globals or a class's attributes, and follows those among the `names`."""
        if id(thing) not in self.nodes:
            self.nodes[id(thing)] = Node(thing, (GLOBALS, name), None, 0)
            self._watch(self.nodes[id(thing)])
        self.add_children(self.nodes[id(thing)], names)

    def go_on(self) -> None:
        while self._due:
            node = self._due.popleft()
            if type(node.thing) in CONTAINERS and not node.thing:  # Most are a module's tables of hooks.
                self._watches.append(_Watch(node, True, [node.thing], ()))
            elif issubclass(type(node.thing), Tensor):
                self.tensors.append(node)
            elif (state := inner_state(node.thing)) is not None:
                self._others.append((node, state))
                self.is_whole = False
            else:
                self._watch(node)
                self.add_children(node)

    def _watch(self, node: Node) -> None:
        thing, kind = node.thing, type(node.thing)
        base = tuple if issubclass(kind, tuple) else container_of(kind)
        is_long = base is not None and base.__len__(thing) > MOST_ITEMS
        self.is_whole &= not (is_long or (base is set and bool(thing)))  # A set's items have no paths.
        if base not in (None, tuple) and not is_long:
            self._watches.append(_Watch(node, True, [thing]))
        elif is_long and base is not tuple and self._known is None and node.path[0] != GLOBALS:
            # One that the model has gained is a history, which was watched while it was short.
            self.opaque[id(thing)] = node
        if issubclass(kind, nn.Module):
            self._watches.append(_Watch(node, False, list(tables_of(thing))))
        elif kind is ContextVar:
            self._of_contexts.append(_Watch(node, False, []))
        elif issubclass(kind, type):
            self._watches.append(_Watch(node, False, gc.get_referents(vars(thing))))  # The dictionary behind the view.
        elif kind is CellType or hasattr(kind, "__slots__"):
            self._watches.append(_Watch(node, False, [thing, getattr(thing, "__dict__", {})]))
        elif issubclass(kind, ModuleType) or is_plain_class(kind):
            self._watches.append(_Watch(node, False, [getattr(thing, "__dict__", {})]))

    def begin(self, is_apart: Callable[[Path], bool] = lambda _: False) -> None:
        """`is_apart` is as for `Reach`."""
        around, apart = list[_Watch](), list[_Watch]()
        for watch in self._watches:
            (apart if is_apart(watch.node.path) else around).append(watch)
        self._owners = [watch for watch in around + apart for _ in watch.holders]
        self._first_apart = sum(len(watch.holders) for watch in around)
        self._snapshot = Snapshot(holder for watch in around + apart for holder in watch.holders)
        for watch in (*self._watches, *self._of_contexts):
            watch.contents = watch.read() if watch.contents is None else watch.contents
        self.tensors.sort(key=lambda node: is_apart(node.path))
        self._counted = [node for node in self.tensors if not node.thing.is_inference()]
        self._counted_tensors = [node.thing for node in self._counted]
        self._first_tensor_apart = sum(not is_apart(node.path) for node in self._counted)
        self._versions = list(map(version_of, self._counted_tensors))

    def is_unchanged(self, everywhere: bool) -> bool:
        stop = None if everywhere else self._first_tensor_apart
        return (
            not self._snapshot.differing(None if everywhere else self._first_apart)
            and self._versions[:stop] == list(map(version_of, self._counted_tensors[:stop]))
            and all(watch.contents.get("value") is watch.read().get("value") for watch in self._of_contexts)
            and all(inner_state(node.thing) == state for node, state in self._others)
        )

    def _changed_watches(self) -> list[_Watch]:
        snapshot = self._snapshot
        # What was empty comes last. Stored runs have pinned the order in which their calls' values get names.
        positions = sorted(snapshot.differing(), key=lambda position: not snapshot.held[position])
        for position in positions:
            snapshot.renew(position)
        return list(dict.fromkeys(self._owners[position] for position in positions))

    def changes(self) -> list[Change]:
        watches = self._changed_watches()
        found = [change for watch in (*watches, *self._of_contexts) for change in watch.changes()]
        for watch in watches:
            if watch.has_items and len(watch.node.thing) > MOST_ITEMS:
                self._snapshot.forget(self._owners.index(watch))
        old, self._versions = self._versions, list(map(version_of, self._counted_tensors))
        if old != self._versions:
            written = compress(count(), map(ne, old, self._versions))
            found += [Change(self._counted[number], None, None, None) for number in written]
        for number, (node, state) in enumerate(self._others):
            if (new := inner_state(node.thing)) != state:
                self._others[number] = node, new
                found.append(Change(node, None, state, new))
        return found


_NOTHING = _Walk(None, lambda _: None)
_NOTHING.begin()


class Reach:
    """All that some objects lead to. What they held at first is walked once, and what they gain at each change."""

    def __init__(
        self,
        roots: Mapping[Path, Any],
        without: Finder = lambda _: None,
        has_globals: bool = False,
        is_apart: Callable[[Path], bool] = lambda _: False,
    ) -> None:
        """`has_globals` adds those that the code of the objects names. `is_unchanged` skips what `is_apart`."""
        self._ignored = without
        self._first, self._later = _Walk(None, without), _NOTHING
        self._changed: dict[Node, set[str | None]] = {}
        with without_function_modes():
            for path, thing in roots.items():
                self._first.add(thing, path, self._first.nodes.get(id(roots.get(path[:-1]))) if path else None)
            self._first.go_on()
            if has_globals:
                self._add_globals()
            self._first.begin(is_apart)

    def _add_globals(self) -> None:
        walk, scopes = self._first, dict[int, Globals]()
        for function in code_of(node.thing for node in list(walk.nodes.values())):
            names = names_in(function.__code__)
            scope = scopes.setdefault(id(function.__globals__), Globals(function))
            walk.add_namespace(scope, package_of(function), names.globals)
            for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
                if id(cell) not in walk.nodes:  # A method's, which all copies of the model share.
                    walk.add(cell, (GLOBALS, package_of(function), name), None)
            for value in (function.__globals__[name] for name in names.globals & function.__globals__.keys()):
                if issubclass(type(value), type | ModuleType) and is_the_job_s(value):
                    walk.add_namespace(value, f"{package_of(value)}.{value.__name__}", names.attributes)
        for kind in {base for node in list(walk.nodes.values()) for base in type(node.thing).__mro__}:
            if is_plain_class(kind) and is_the_job_s(kind) and kind is not Globals:
                data = [name for name, value in vars(kind).items() if name[:2] != "__" and not callable(value)]
                walk.add_namespace(kind, f"{package_of(kind)}.{kind.__name__}", data)
        walk.go_on()

    def nodes(self) -> dict[int, Node]:
        return self._first.nodes | self._later.nodes

    def finder(self) -> Finder:
        """Of the objects that are there now."""
        first, later = self._first.nodes, self._later.nodes
        return lambda thing: first.get(id(thing)) or later.get(id(thing))

    def is_original(self, node: Node) -> bool:
        return self._first.nodes.get(id(node.thing)) is node

    def opaque(self) -> list[Node]:
        return [*self._first.opaque.values(), *self._later.opaque.values()]

    def tensors(self) -> list[Tensor]:
        return [node.thing for node in (*self._first.tensors, *self._later.tensors)]

    @property
    def is_whole(self) -> bool:
        """Whether the first walk has left nothing out that could change, or hold a tensor."""
        return self._first.is_whole

    def is_unchanged(self, everywhere: bool = False) -> bool:
        """Since the last call of `changes`, which will still find all. By default it skips the objects apart."""
        with without_function_modes():
            return self._first.is_unchanged(everywhere) and self._later.is_unchanged(everywhere)

    def first_changes(self) -> list[Change]:
        """In the place of `changes`, if what the objects gain need not be watched."""
        with without_function_modes():
            return self._first.changes()

    def changes(self) -> list[Change]:
        """Since the last call."""
        with without_function_modes():
            found = self._first.changes()
            for change in found:
                if not change.is_in_place and any(type(one) not in SCALARS for one in change.added()):
                    self._changed.setdefault(change.node, set()).add(change.name)
            if found := found + self._later.changes():
                self._later = _Walk(self._first.nodes, self._ignored)
                for node, names in sorted(self._changed.items(), key=lambda item: item[0].path):
                    self._later.add_children(node, None if None in names else names)
                self._later.go_on()
                self._later.begin()
        return found

"""Finds all the objects that a model or a call's arguments lead to, and tells what has changed in them.

Each object has a path, by which another process finds its own copy. A path's steps are the names of attributes, and
`[key]` or `#position` for what a container holds.
"""

import random
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from itertools import compress, count, repeat
from operator import is_not, ne, or_
from types import CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor, nn

from unbroken.cutting.unknown import Unknown
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import (
    attributes_of,
    by_class,
    container_of,
    is_same,
    is_written_in_python,
    items_of,
    pairs_of,
    set_attributes,
)
from unbroken.numerics.update.libraries import is_standard, package_of
from unbroken.torch_private import CALL_OVERRIDE, TABLES, version_of, without_function_modes

Path = tuple[str, ...]
MISSING: Any = object()
"""The value of an attribute that is not there."""
ARGUMENTS, GLOBALS = "(arguments)", "(globals)"
"""The first steps of the paths that do not begin at the model."""
MOST_ITEMS = 512
"""A longer container is taken for a vocabulary or a history, and is not watched."""
_DEEPEST = 12
"""Steps from the nearest module, the arguments or a global."""
_LARGEST_ARRAY = 1 << 16
_OURS = ("torch", "unbroken", "numpy")
_ITERATORS = tuple(map(type, (iter([0]), iter((0,)), iter(range(0)), reversed([0]))))
_GENERATORS = (torch.Generator, random.Random, numpy.random.Generator, numpy.random.RandomState)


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


class _Live:
    """Iterates over what a function returns at that time."""

    def __init__(self, read: Callable[[], Iterable[Any]]) -> None:
        self._read = read

    def __iter__(self) -> Iterator[Any]:
        return iter(self._read())


@dataclass(slots=True, eq=False)
class _Watch:
    """Of an object's attributes, or of a container's items."""

    node: Node
    has_items: bool
    views: list[Any]
    contents: Any = None

    def read(self) -> Any:
        return items_of(self.node.thing) if self.has_items else _attributes(self.node.thing)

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


def are_same(one: Any, other: Any) -> bool:
    """As `is_same`, but it does not touch an `Unknown`."""
    if type(one) is type(other) is tuple:
        return len(one) == len(other) and all(map(are_same, one, other))
    return one is other or (type(one) is not Unknown and is_same(one, other))


def is_fraction(value: Any) -> bool:
    return issubclass(type(value), float | numpy.floating) and not value.is_integer()


class _Walk:
    """Some objects, and what they held when they were last compared."""

    def __init__(self, known: Mapping[int, Node] | None, ignored: Finder) -> None:
        self.nodes: dict[int, Node] = {}
        self.tensors: list[Node] = []
        self._known, self._ignored = known or {}, ignored
        self._watches: list[_Watch] = []
        self._others: list[tuple[Node, object]] = []
        self._due = deque[Node]()

    def add(self, thing: Any, path: Path, parent: Node | None, depth: int = 0) -> None:
        if type(thing) in SCALARS or id(thing) in self._known or self._ignored(thing):
            return
        if node := self.nodes.get(id(thing)):
            node.referrers += [path] if path != node.path else []
        elif depth <= _DEEPEST and _is_followed(thing):
            self.nodes[id(thing)] = node = Node(thing, path, parent, depth)
            self._due.append(node)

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
            if issubclass(type(node.thing), Tensor):
                self.tensors.append(node)
            elif (state := _state_of(node.thing)) is not None:
                self._others.append((node, state))
            else:
                self._watch(node)
                self.add_children(node)

    def _watch(self, node: Node) -> None:
        thing, kind = node.thing, type(node.thing)
        if base := container_of(kind):
            views = [dict.keys(thing), dict.values(thing)] if isinstance(thing, dict) else [thing]
            self._watches += [_Watch(node, True, views)] if base.__len__(thing) <= MOST_ITEMS else []
        if isinstance(thing, nn.Module):
            self._watches.append(_Watch(node, False, [table.values() for table in _tables(thing)]))
        elif kind in (CellType, ContextVar) or hasattr(kind, "__slots__"):
            self._watches.append(_Watch(node, False, [_Live(lambda: _attributes(thing).values())]))
        elif isinstance(thing, type | ModuleType) or is_plain_class(kind):
            self._watches.append(_Watch(node, False, [getattr(thing, "__dict__", {}).values()]))

    def begin(self) -> None:
        for watch in self._watches:
            watch.contents = watch.read()
        self._counted = [node for node in self.tensors if not node.thing.is_inference()]
        self._counted_tensors = [node.thing for node in self._counted]
        self._versions = list(map(version_of, self._counted_tensors))
        self._sort_views()

    def _sort_views(self) -> None:
        """Most are a module's empty tables of hooks, which are far cheaper to test."""
        pairs = [(watch, view) for watch in self._watches for view in watch.views]
        self._empty = [view for _, view in pairs if not view]
        self._owners_of_empty = [watch for watch, view in pairs if not view]
        self._views = [view for _, view in pairs if view]
        self._owners = [watch for watch, view in pairs if view]
        self._seen = list(map(tuple, self._views))

    def changes(self) -> list[Change]:
        """This runs a few times in each pass, so the search for a difference has no loop in Python."""
        seen, now = self._seen, list(map(tuple, self._views))
        has_other_items = map(any, map(map, repeat(is_not), seen, now))
        differs = map(or_, has_other_items, map(ne, map(len, seen), map(len, now)))
        watches = dict.fromkeys(compress(self._owners, differs))
        filled = list(compress(self._owners_of_empty, self._empty))
        self._seen = now
        found = [change for watch in watches | dict.fromkeys(filled) for change in watch.changes()]
        too_long = [watch for watch in watches if watch.has_items and len(watch.node.thing) > MOST_ITEMS]
        if filled or too_long:
            self._watches = [watch for watch in self._watches if watch not in too_long]
            self._sort_views()
        old, self._versions = self._versions, list(map(version_of, self._counted_tensors))
        if old != self._versions:
            written = compress(count(), map(ne, old, self._versions))
            found += [Change(self._counted[number], None, None, None) for number in written]
        for number, (node, state) in enumerate(self._others):
            if (new := _state_of(node.thing)) != state:
                self._others[number] = node, new
                found.append(Change(node, None, state, new))
        return found


class Reach:
    """All that some objects lead to. What they held at first is walked once, and what they gain at each change."""

    def __init__(self, roots: Mapping[Path, Any], without: Finder = lambda _: None, has_globals: bool = False) -> None:
        """`has_globals` adds those that the code of the objects names."""
        self._ignored = without
        self._first, self._later = _Walk(None, self._ignored), _Walk(None, without)
        self._changed: dict[Node, set[str | None]] = {}
        with without_function_modes():
            for path, thing in roots.items():
                self._first.add(thing, path, self._first.nodes.get(id(roots.get(path[:-1]))) if path else None)
            self._first.go_on()
            if has_globals:
                self._add_globals()
            self._first.begin()
            self._later.begin()

    def _add_globals(self) -> None:
        walk, scopes = self._first, dict[int, _Globals]()
        for function in code_of(node.thing for node in list(walk.nodes.values())):
            names = names_in(function.__code__)
            scope = scopes.setdefault(id(function.__globals__), _Globals(function))
            walk.add_namespace(scope, package_of(function), names.globals)
            for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
                if id(cell) not in walk.nodes:  # A method's, which all copies of the model share.
                    walk.add(cell, (GLOBALS, package_of(function), name), None)
            for value in (function.__globals__[name] for name in names.globals & function.__globals__.keys()):
                if issubclass(type(value), type | ModuleType) and is_the_job_s(value):
                    walk.add_namespace(value, f"{package_of(value)}.{value.__name__}", names.attributes)
        for kind in {base for node in list(walk.nodes.values()) for base in type(node.thing).__mro__}:
            if is_plain_class(kind) and is_the_job_s(kind) and kind is not _Globals:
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

    def tensors(self) -> list[Tensor]:
        return [node.thing for node in (*self._first.tensors, *self._later.tensors)]

    def changes(self) -> list[Change]:
        """Since the last call."""
        with without_function_modes():
            found = self._first.changes()
            for change in found:
                if not change.is_in_place and any(type(one) not in SCALARS for one in change.added()):
                    self._changed.setdefault(change.node, set()).add(change.name)
            if found := found + self._later.changes():
                self._later = _Walk(self._first.nodes, self._ignored)
                for node, names in self._changed.items():
                    self._later.add_children(node, None if None in names else names)
                self._later.go_on()
                self._later.begin()
        return found


class _Globals:
    """Shows a file's globals as attributes."""

    def __init__(self, function: FunctionType) -> None:
        self.__dict__ = function.__globals__


def _tables(module: nn.Module) -> list[dict[str, Any]]:
    return [vars(module), *(vars(module)[name] for name in TABLES[1:])]


def _attributes(thing: Any) -> dict[str, Any]:
    """A module's children and buffers count. Its parameters are watched by others."""
    if isinstance(thing, nn.Module):
        own = {name: value for table in _tables(thing) for name, value in table.items()}
        for name in (*TABLES, CALL_OVERRIDE):
            own.pop(name, None)
        return own
    if type(thing) is ContextVar:
        with suppress(LookupError):
            return {"value": thing.get()}
        return {}
    return dict(vars(thing)) if isinstance(thing, type) else attributes_of(thing)


def get_attribute(thing: Any, name: str) -> Any:
    """Without those of its class."""
    if isinstance(thing, nn.Module):
        return next((table[name] for table in _tables(thing) if name in table), MISSING)
    return _attributes(thing).get(name, MISSING)


def set_attribute(thing: Any, name: str, value: Any) -> None:
    """Runs none of the job's code. `MISSING` deletes the attribute."""
    if isinstance(thing, nn.Module):
        table = next((table for table in _tables(thing) if name in table), vars(thing))
        table.pop(name, None) if value is MISSING else table.__setitem__(name, value)
    elif type(thing) is ContextVar:
        thing.set(None if value is MISSING else value)
    elif value is MISSING:
        if get_attribute(thing, name) is not MISSING:
            delattr(thing, name) if isinstance(thing, type) else set_attributes(thing, {}, [name])
    elif isinstance(thing, type):
        setattr(thing, name, value)
    else:
        set_attributes(thing, {name: value})


def children_of(thing: Any) -> dict[str, Any]:
    """By their steps in a path."""
    kind = type(thing)
    if kind is FunctionType:
        if not is_the_job_s(thing):
            return {"__wrapped__": vars(thing).get("__wrapped__")}
        cells = dict(zip(thing.__code__.co_freevars, thing.__closure__ or (), strict=True))
        return cells | {"__defaults__": thing.__defaults__}
    if kind is MethodType:
        return {"__self__": thing.__self__, "__func__": thing.__func__}
    if kind is partial:
        return {"func": thing.func, "args": thing.args, "keywords": thing.keywords}
    has_attributes = kind in (CellType, ContextVar) or isinstance(thing, type | ModuleType) or is_plain_class(kind)
    found = _attributes(thing) if has_attributes or isinstance(thing, nn.Module) else {}
    if not (container_of(kind) or issubclass(kind, tuple)) or len(thing) > MOST_ITEMS or issubclass(kind, set):
        return found
    if not issubclass(kind, dict):
        return found | {f"#{position}": item for position, item in enumerate(thing)}
    for position, (key, item) in enumerate(pairs_of(items_of(thing))):  # Numbers of hooks differ among processes.
        found[f"[{key}]" if type(key) is str else f"#{position}"] = item
    return found


def follow(root: Any, path: Iterable[str], unwrap: Callable[[Any], Any]) -> Any:
    """`MISSING` if the path leads nowhere. `unwrap` gives the object that an `Unknown` hides."""
    for step in path:
        is_attribute = issubclass(type(root), nn.Module)
        root = unwrap(get_attribute(root, step) if is_attribute else children_of(root).get(step, MISSING))
        if root is MISSING or type(root) is Unknown:
            return MISSING
    return root


def _is_followed(thing: Any) -> bool:
    kind = type(thing)
    if issubclass(kind, Tensor):
        return not issubclass(kind, nn.Parameter)
    if kind in (FunctionType, MethodType, partial, CellType, ContextVar) or container_of(kind):
        return True
    return issubclass(kind, (tuple, nn.Module)) or is_plain_class(kind) or _state_of(thing) is not None


@by_class
def is_plain_class(kind: type) -> bool:
    """Whether its instances are only their attributes. A logger is not, nor is any of PyTorch's machinery."""
    package = package_of(kind)
    is_ours = package.partition(".")[0] in _OURS and not package.startswith("torch.distributions")
    is_machinery = is_ours or is_standard(package) or issubclass(kind, (Tensor, type, ModuleType, *_GENERATORS))
    return kind in (SimpleNamespace, Namespace, _Globals) or (is_written_in_python(kind) and not is_machinery)


def is_the_job_s(thing: FunctionType | type | ModuleType) -> bool:
    """Or a library's, apart from PyTorch, NumPy and Python's own."""
    package = package_of(thing)
    return not (package.partition(".")[0] in _OURS or is_standard(package))


def _state_of(thing: Any) -> object:
    """Of what changes without a change of its attributes. None for any other object."""
    kind = type(thing)
    if kind is torch.Generator:
        return None if thing is torch.default_generator else thing.get_state().numpy().tobytes()
    if kind is numpy.ndarray:
        return thing.tobytes() if thing.nbytes <= _LARGEST_ARRAY else None
    if kind is numpy.random.Generator:
        return repr(thing.bit_generator.state)
    if kind is numpy.random.RandomState:
        return None if thing is numpy.random.rand.__self__ else repr(thing.get_state()[2:])  # type: ignore[attr-defined]
    if kind is random.Random:
        return None if thing is random.seed.__self__ else thing.getstate()  # type: ignore[attr-defined]
    if kind is count:
        return repr(thing)
    return thing.__length_hint__() if kind in _ITERATORS else None


def code_of(things: Iterable[Any], kinds: Iterable[type] = ()) -> list[FunctionType]:
    """The job's functions that a call of these things may run, as far as names tell.

    The methods of the `kinds` count too if one of the functions names them, but not their `forward`.
    """
    things = list(things)
    own = [base for kind in dict.fromkeys(map(type, things)) for base in kind.__mro__]
    others = [base for kind in dict.fromkeys(kinds) for base in kind.__mro__]
    methods: dict[str, list[Any]] = {}
    for base in filter(is_the_job_s, dict.fromkeys(own + others)):
        for name, value in vars(base).items():
            if name != "__init__" and (base in own or name not in ("forward", "__call__")):
                methods.setdefault(name, []).append(value)
    due = [*things, *methods.pop("forward", ()), *methods.pop("__call__", ())]
    found: dict[FunctionType, None] = {}
    for function in map(_function_in, due):
        if function and function not in found:
            found[function], names = None, names_in(function.__code__)
            due += [method for name in sorted(names.attributes) for method in methods.pop(name, ())]
            due += [function.__globals__.get(name) for name in sorted(names.globals)]
            due += [attributes_of(cell).get("cell_contents") for cell in function.__closure__ or ()]
    return list(found)


def _function_in(thing: Any) -> FunctionType | None:
    for _ in range(_DEEPEST):
        kind = type(thing)
        if kind is FunctionType and is_the_job_s(thing):
            return thing  # type: ignore[no-any-return]
        if kind is FunctionType:
            thing = vars(thing).get("__wrapped__")
        elif kind in (MethodType, staticmethod, classmethod):
            thing = thing.__func__
        elif kind in (partial, property):
            thing = thing.func if kind is partial else thing.fget
        else:
            break
    return None

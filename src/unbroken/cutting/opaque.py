"""Notices what a call leaves in an object that the walk cannot follow, such as a queue.

No log can carry that, and another thread may be emptying the object, so nothing can be hidden or undone there either.
The run stops if a later layer could read it. An object that only takes values away, as for a log, stays allowed.
"""

import ast
import gc
import inspect
from collections import deque
from collections.abc import Iterable
from functools import cache
from itertools import islice, starmap
from textwrap import dedent
from types import CodeType, FrameType, FunctionType
from typing import Any

from torch import Tensor

from unbroken.cutting.named_code import names_of
from unbroken.cutting.objects import MOST_ITEMS, is_a_queue, is_inert, name_of, path_of
from unbroken.cutting.reach import ARGUMENTS, GLOBALS, Finder, Node
from unbroken.cutting.shell import refusal
from unbroken.cutting.state import State
from unbroken.numerics.update.contents import container_of
from unbroken.torch_private import without_function_modes

_MOST_OBJECTS, _LATEST_ITEMS = 500, 32
_FILLERS = "put", "put_nowait", "qsize", "full"
_READERS = frozenset(["get", "get_nowait", "queue"])
"""The attributes by which code takes something from a queue."""


class OpaqueObjects:
    """For one call. Make it before that."""

    def __init__(self, state: State, nodes: Iterable[Node], in_model: Finder) -> None:
        self._state, self._in_model = state, in_model
        self._before = [(node, _contents_of(node.thing, in_model)) for node in nodes]

    def refuse_what_was_left(self, unit: str) -> None:
        for node, before in self._before:
            now, known = _contents_of(node.thing, self._in_model), set(map(id, before))
            added = [one for one in now if id(one) not in known]
            with without_function_modes():
                has_gradient = any(issubclass(type(one), Tensor) and one.grad_fn for one in added)
            has_changed = bool(added) or len(now) > len(before)
            if has_changed and self._may_be_read(node, unit, has_gradient):
                place = "an argument" if node.path[0] == ARGUMENTS else name_of(node.path).removeprefix(f"{GLOBALS}.")
                reason = f"{unit} leaves a value in {place}, a {type(node.thing).__name__} that no layer can pass on"
                raise refusal(self._state.model, f"{reason}. Return it, or append it to a list")

    def _may_be_read(self, node: Node, unit: str, has_gradient: bool) -> bool:
        state, paths, own = self._state, (node.path, *node.referrers), path_of(unit)
        is_given = node.path[0] == ARGUMENTS
        names = {step for path in paths for step in path[-1:]} | {name_of(path).rpartition(".")[2] for path in paths}
        names = {name.partition("[")[0].partition(".#")[0] for name in names}
        is_for_forward = is_given or not names.isdisjoint(state.named) or names == {"cell_contents"}
        holders = (path for one in node.lineage() if one.path[: len(own)] == own for path in one.referrers)
        is_for_blocks = any(path[: len(own)] != own for path in (*paths, *holders))
        if not is_a_queue(node.thing):
            return has_gradient and (is_for_forward or is_for_blocks)
        takers = [one for one in (*state.code_around, *state.code_in_blocks) if not _READERS.isdisjoint(names_of(one))]
        users = [*(state.code_around if is_for_forward else ()), *(state.code_in_blocks if is_for_blocks else ())]
        if is_given or names == {"cell_contents"}:  # Its name is unknown.
            return any(one in users for one in takers)
        uses = ((one.__code__, name) for one in users for name in sorted(names & names_of(one)))
        return bool(takers) and not all(starmap(_only_fills, uses))


@cache
def _only_fills(code: CodeType, name: str) -> bool:
    """Whether each use of this name in the function's source puts an item, asks for the size, or drops an item."""
    try:
        nodes = list(ast.walk(ast.parse(dedent(inspect.getsource(code)))))
    except (OSError, SyntaxError):
        return False
    dropped = [node.value.func for node in nodes if isinstance(node, ast.Expr) and isinstance(node.value, ast.Call)]
    methods = (node for node in nodes if isinstance(node, ast.Attribute))
    harmless = [one.value for one in methods if one.attr in _FILLERS or one in dropped]
    uses = [node for node in nodes if name in (getattr(node, "id", None), getattr(node, "attr", None))]
    return bool(uses) and all(one in harmless for one in uses)


def _contents_of(thing: Any, in_model: Finder) -> list[Any]:
    """All that the garbage collector finds in it, nearest first. Of a long container, only the latest items count."""
    found, seen, due = [], {id(thing)}, deque([thing])
    while due and len(seen) < _MOST_OBJECTS:
        for part in _parts_of(due.popleft()):
            found.append(part)
            is_a_leaf = issubclass(type(part), Tensor | FunctionType | FrameType) or is_inert(part) or in_model(part)
            if not is_a_leaf and id(part) not in seen:
                seen.add(id(part))
                due.append(part)
    return found


def _parts_of(thing: Any) -> list[Any]:
    base = container_of(type(thing))
    if base is None or base.__len__(thing) <= MOST_ITEMS:
        return gc.get_referents(thing)
    if base is set:
        return []
    items = reversed(base.values(thing)) if issubclass(base, dict) else base.__reversed__(thing)
    return list(islice(items, _LATEST_ITEMS))

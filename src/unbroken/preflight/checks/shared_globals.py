"""Reads which globals a layer's pass may set by its input, and which ones can reach its results.

A trial cannot show that one layer passes a value to another this way, since that may take a rare input, or weights
that are no longer zero. A branch counts if it has run, or if the input, the step or a draw decides whether it does.
"""

import ast
import inspect
import sys
from collections.abc import Callable, Collection, Iterator
from functools import cache
from types import FrameType, ModuleType, NoneType
from typing import Any

import msgspec

from unbroken.own_modules import is_own_module
from unbroken.preflight.checks.value_flow import (
    Flow,
    Function,
    Key,
    PassCode,
    eagerly,
    functions_in,
    is_a_draw,
    updated_items,
)

Place = tuple[str, ...]
"""A global's name, and the attributes and keys that lead into it."""
_ANY = "*"
"""Stands for a key that is computed."""
_CONSTANTS = (int, float, str, bytes, tuple, frozenset, NoneType)


class GlobalUses(msgspec.Struct, frozen=True):
    written: tuple[Place, ...] = ()
    acted_on: tuple[tuple[Place, str], ...] = ()
    """Each with the line at which it reaches a result."""
    flags: tuple[tuple[Place, str], ...] = ()
    """Those of both kinds that only a rare input sets, and that later passes then act on."""


def overlaps(one: Place, other: Place) -> bool:
    return all(_ANY in pair or pair[0] == pair[1] for pair in zip(one, other, strict=False))


def global_uses(code: PassCode, run: Callable[[], object]) -> GlobalUses:
    """`run` repeats the pass that `code` was made from."""
    uses: dict[Place, list[ast.AST]] = {}
    for function, namespace in code.globals.items():
        if is_own_module(namespace.get("__name__")):
            for place, node in _uses_in(function, code.locals[function], namespace):
                uses.setdefault(place, []).append(node)
    if not uses:
        return GlobalUses()
    varying = _what_varies(code)
    flow = Flow(code, varying)
    not_run: set[ast.AST] = set()
    if any(not flow.stores.isdisjoint(nodes) for nodes in uses.values()):  # Only then is one more pass worth its time.
        not_run = _statements_not_run(code, run)
        flow = Flow(code, varying, not_run)
    written = tuple(place for place, nodes in uses.items() if not flow.stores.isdisjoint(nodes))
    lines = ((place, Flow(code, nodes).acts_at) for place, nodes in uses.items())
    return GlobalUses(
        written=written,
        acted_on=tuple((place, line) for place, line in lines if line),
        flags=tuple(_flags(code, uses, written, not_run)),
    )


def _flags(
    code: PassCode,
    uses: dict[Place, list[ast.AST]],
    written: Collection[Place],
    not_run: set[ast.AST],
) -> Iterator[tuple[Place, str]]:
    """A pass that has just acted on such a place has not set it.

    That goes for a cache too. But a cache has a computed key, or is filled depending on what the passes have kept.
    """
    if not written:
        return
    by_tensors = Flow(code, set(_what_varies(code)) - code.plain_arguments, not_run)
    ungated = by_tensors.stores.difference(node for branch in by_tensors.gated for node in ast.walk(branch))
    by_input_alone = [place for place in written if not ungated.isdisjoint(uses[place])]
    idle = {node for statement in not_run for node in ast.walk(statement)}

    def nodes_of(place: Place) -> list[ast.AST]:
        return [node for other, nodes in uses.items() if overlaps(place, other) for node in nodes]

    for place in (place for place in by_input_alone if _ANY not in place):
        kept: list[Key] = [node for other in written for node in nodes_of(other) if node not in idle]
        kept += [f".{name}" for name in code.assigned]
        nodes = nodes_of(place)
        is_a_cache = not Flow(code, kept, not_run).stores.isdisjoint(nodes)
        if is_a_cache or not _stores_that_ran(code, not_run).isdisjoint(nodes):
            continue
        if line := Flow(code, [node for node in nodes if node not in idle]).acts_at:
            yield place, line


def _stores_that_ran(code: PassCode, not_run: set[ast.AST]) -> set[ast.AST]:
    """The expressions that the pass has assigned to, or whose method it has called only for its effect."""
    statements = (node for function in code.globals for node in ast.walk(function) if node not in not_run)
    found: set[ast.AST] = set()
    for statement in statements:
        match statement:
            case ast.Assign(targets):
                found.update(node for target in targets for node in ast.walk(target))
            case ast.AugAssign(target) | ast.AnnAssign(target) | ast.Expr(ast.Call(ast.Attribute(target))):
                found.update(ast.walk(target))
    return found


def _what_varies(code: PassCode) -> list[Key]:
    """From one pass to the next: the arguments, the step and the draws."""
    varying: list[Key] = ["current_step", ".current_step"]
    for function in code.globals:
        arguments = (node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg))
        if function in code.entries or getattr(function, "name", "<lambda>") not in code.mentions:
            varying += [(function, name) for name in arguments if name != "self"]
        varying += [node for node in ast.walk(function) if isinstance(node, ast.Call) and is_a_draw(node)]
    return varying


def _statements_not_run(code: PassCode, run: Callable[[], object]) -> set[ast.AST]:
    files = {namespace.get("__file__") for namespace in code.globals.values()}
    lines: set[tuple[str, int]] = set()

    def note(frame: FrameType, event: str, _: object) -> Any:
        if event == "line":
            lines.add((frame.f_code.co_filename, frame.f_lineno))
        return note if frame.f_code.co_filename in files else None

    earlier = sys.gettrace()
    sys.settrace(note)
    try:
        with eagerly():
            run()
    finally:
        sys.settrace(earlier)
    return {
        node
        for function, namespace in code.globals.items()
        for node in ast.walk(function)
        if isinstance(node, ast.stmt)
        if lines.isdisjoint((namespace.get("__file__"), n) for n in range(node.lineno, (node.end_lineno or 0) + 1))
    }


def _uses_in(function: Function, local: set[str], namespace: dict[str, Any]) -> Iterator[tuple[Place, ast.AST]]:
    """Each longest chain of attributes and keys that begins with a global which may change."""
    parents = {child: node for node in ast.walk(function) for child in ast.iter_child_nodes(node)}
    assigned = _declared_global(namespace.get("__file__", ""))
    for name in (node for node in parents if isinstance(node, ast.Name) and node.id not in local):
        if name.id not in namespace:
            continue
        node: ast.AST = name
        value, place, may_be_assigned = namespace[name.id], [name.id], name.id in assigned
        while (part := _part_taken(node, parents)) is not None:
            node, key = part
            if isinstance(value, ModuleType) and is_own_module(value.__name__) and len(place) == 1:
                value, place, may_be_assigned = vars(value).get(key), [key], True
            else:
                place.append(key)
        is_code = isinstance(value, ModuleType) or inspect.isroutine(value) or (inspect.isclass(value) and node is name)
        if not is_code and (may_be_assigned or not isinstance(value, _CONSTANTS)):
            call = parents.get(parents.get(node, node))
            is_receiver = isinstance(call, ast.Call) and getattr(call.func, "value", None) is node
            keys = updated_items(call) if isinstance(call, ast.Call) and is_receiver else {}
            yield from [((*place, key), node) for key in keys] or [(tuple(place), node)]


def _part_taken(node: ast.AST, parents: dict[ast.AST, ast.AST]) -> tuple[ast.AST, str] | None:
    """The expression that takes an attribute or an item of `node`, with its key. A method is no such part."""
    parent = parents.get(node)
    if isinstance(parent, ast.Subscript) and parent.value is node:
        return parent, _key_of(parent.slice)
    if not isinstance(parent, ast.Attribute):
        return None
    call = parents.get(parent)
    if not (isinstance(call, ast.Call) and call.func is parent):
        return parent, parent.attr
    return (call, _key_of(call.args[0])) if parent.attr == "get" and call.args else None


def _key_of(node: ast.AST) -> str:
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else _ANY


@cache
def _declared_global(path: str) -> set[str]:
    nodes = (node for function in functions_in(path) for node in ast.walk(function))
    return {name for node in nodes if isinstance(node, ast.Global) for name in node.names}

"""Finds the code that only sets a part of the job's `Future`. A resume compares that part by what it does instead.

It is the field or argument itself, and in the job file whatever nothing else uses. Moving an expression into a
statement of its own must not matter, so such a statement may call anything, as the expression may.
"""

import ast
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from unbroken.numerics.future import Part
from unbroken.preflight.texts.slicing import (
    called_name,
    defined_name,
    effects,
    field_nodes,
    idle_nodes,
    job_function,
    unused_definitions,
)

_FIELDS: dict[Part, set[str]] = {"lr_scheduler": {"lr_scheduler"}, "evaluation": {"eval_dataset", "eval_every"}}
_LIBRARIES = {"torch", "numpy", "transformers", "unbroken", *sys.stdlib_module_names} - {"__future__"}
"""To import one more name from these changes nothing."""


class Slice(NamedTuple):
    idle: set[ast.AST]
    """As `idle_nodes`, with those of all parts."""
    of_parts: dict[Part, list[ast.AST]]
    """Those among them that each part uses."""


def slice_futures(
    module: ast.Module, fields: Collection[str], is_job_file: bool, defaults: dict[ast.AST, set[str]] | None = None
) -> Slice:
    """The `defaults` go with the arguments of `job()` that they name. The rest is as for `idle_nodes`."""
    definitions = dict(_definitions(module)) | (defaults or {}) if is_job_file else {}
    roots: dict[Part, list[ast.AST]] = {
        part: list(field_nodes(module, names, is_job_file)) for part, names in _FIELDS.items()
    }
    already = idle_nodes(module, fields, is_job_file)

    def idle_with_the_roots() -> set[ast.AST]:
        cut = {root for nodes in roots.values() for root in nodes}
        used = _used_by(cut, definitions)
        harmless = {node: names for node, names in definitions.items() if node in used or _only_defines(node)}
        return already | cut | unused_definitions(module, already | cut, harmless)

    roots["weights"] = list(_weights(module, idle_with_the_roots()))  # Not those of a held-out mixture.
    idle = idle_with_the_roots()
    imports = (node for node in ast.walk(module) if isinstance(node, ast.Import | ast.ImportFrom))
    idle.update([node for node in imports if idle.issuperset(node.names)])
    of_parts = {part: {*nodes, *(_used_by(nodes, definitions) & idle)} for part, nodes in roots.items()}
    in_order = list(ast.walk(module))
    return Slice(idle, {part: [node for node in in_order if node in nodes] for part, nodes in of_parts.items()})


def may_set_a_future(module: ast.Module) -> bool:
    return any(isinstance(node, ast.Call) and called_name(node) in ("Job", "Mixture") for node in ast.walk(module))


def _weights(module: ast.Module, idle: set[ast.AST]) -> Iterator[ast.AST]:
    reached: list[ast.AST] = [module]
    for node in reached:
        reached += (child for child in ast.iter_child_nodes(node) if child not in idle)
        if isinstance(node, ast.Call) and called_name(node) == "Mixture":
            yield from (*node.args[1:2], *(keyword for keyword in node.keywords if keyword.arg == "weights"))


def _definitions(module: ast.Module) -> Iterator[tuple[ast.AST, set[str]]]:
    """The arguments of `job()`, and the statements in it or around it that only give names their values."""
    job = job_function(module)
    for node in (*module.body, *((*job.body, *job.args.args, *job.args.kwonlyargs) if job else ())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                source = alias.name if isinstance(node, ast.Import) else "." * node.level + (node.module or "")
                if source.partition(".")[0] in _LIBRARIES and alias.name != "*":
                    yield alias, {alias.asname or alias.name.partition(".")[0]}
        elif node is not job and (names := _names_of(node)) and not any(name.startswith("__") for name in names):
            yield node, names


def _names_of(node: ast.AST) -> set[str]:
    """Empty if it does more than define names."""
    match node:
        case ast.arg(arg=name) | ast.FunctionDef(name=name) | ast.ClassDef(name=name) | ast.Name(id=name):
            return {name}
        case ast.AnnAssign(target=target):
            return _names_of(target)
        case ast.Assign(targets=parts) | ast.Tuple(elts=parts):
            return _names_of_all(parts)
        case ast.If(body=body, orelse=others):
            return _names_of_all([*body, *others])
    return set()


def _names_of_all(nodes: Iterable[ast.AST]) -> set[str]:
    names = list(map(_names_of, nodes))
    return set[str]().union(*names) if all(names) else set()


def _only_defines(node: ast.AST) -> bool:
    """Whether it could be left out if nothing used it."""
    is_plain = isinstance(node, ast.Assign | ast.If) and not any(effects(node))
    return is_plain or isinstance(node, ast.alias) or bool(defined_name(node))


def _used_by(roots: Iterable[ast.AST], definitions: dict[ast.AST, set[str]]) -> set[ast.AST]:
    by_name = defaultdict(list)
    for node, names in definitions.items():
        for name in names:
            by_name[name].append(node)
    reached = list(roots)
    for node in reached:
        for inner in ast.walk(node):
            reached += by_name.pop(inner.id, ()) if isinstance(inner, ast.Name) else ()
    return set(reached) & definitions.keys()

"""Finds the parts of a module's syntax tree that cannot change a step, so that a run need not pin them.

Names are matched without their scopes. That can only keep too much.
"""

import ast
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator

_COMPARED_FIELDS = {"learning_rate", "global_batch", "per_layer"}
FREE_FIELDS = frozenset({*_COMPARED_FIELDS, "after_update", "on_nonfinite", "data_files", "unpinned_files"})
"""Of `Job`. A start compares the values of the first three for every step so far. The others change no such step."""
_ONLY_OF_A_JOB = {"per_layer", "after_update", "on_nonfinite", "unpinned_files"}
"""The free fields by which a `dataclasses.replace` of a job can be told from one of a configuration."""
_LOOKUPS = {"globals", "locals", "eval", "exec", "__import__", "importlib", "inspect", "modules"}
"""Code that uses one of these may reach a definition without naming it."""
_ARITHMETIC = {"len", "int", "float", "round", "min", "max", "abs", "math.ceil", "math.floor"}
_COMPILER_LIMITS = ("recompile_limit", "accumulated_recompile_limit")
"""A run stops where it reaches one of these, and never falls back to other bits."""


def job_function(module: ast.Module) -> ast.FunctionDef | None:
    """`job()`, if its arguments are just those of --set."""
    found = [one for one in module.body if isinstance(one, ast.FunctionDef) and one.name == "job"]
    return found[0] if len(found) == 1 and not found[0].decorator_list else None


def idle_nodes(module: ast.Module, fields: Collection[str], is_job_file: bool) -> set[ast.AST]:
    """Docstrings, and these `fields` of a `Job`. In the job file, also the definitions that nothing else uses."""
    idle = set[ast.AST]()
    for node in ast.walk(module):
        match node:
            case ast.Call(func=ast.Name(id="Job") | ast.Attribute(attr="Job")):
                idle.update(keyword for keyword in node.keywords if keyword.arg in fields)
            case ast.Call(func=ast.Name(id="replace") | ast.Attribute(attr="replace")):
                idle.update(keyword for keyword in node.keywords if keyword.arg in _ONLY_OF_A_JOB)
            case ast.Expr(value=ast.Constant()) | ast.Pass():
                idle.add(node)
            case ast.Assign(targets=[ast.Attribute(attr=name)]) if name in _COMPILER_LIMITS:
                idle.add(node)
            case ast.If(test=ast.Compare(ast.Name("__name__"), [ast.Eq()], [ast.Constant("__main__")]), orelse=[]):
                idle.add(node)
    return idle | _unused_definitions(module, idle) if is_job_file else idle


def _unused_definitions(module: ast.Module, idle: set[ast.AST]) -> set[ast.AST]:
    candidates: list[ast.AST] = [*module.body]
    if job := job_function(module):
        candidates += [*job.body, *job.args.args, *job.args.kwonlyargs]
    unused: dict[str, list[ast.AST]] = defaultdict(list)
    for node in candidates:
        if (name := _defined_name(node)) and name != "job" and not name.startswith("__"):
            unused[name].append(node)
    skipped = idle.union(*unused.values())
    reached: list[ast.AST] = [module]
    while reached:
        node = reached.pop()
        reached += [child for child in ast.iter_child_nodes(node) if child not in skipped]
        match node:
            case ast.Call(func=ast.Name(id="vars"), args=[]):
                return set()
            case ast.Name(id=name) | ast.Attribute(value=ast.Name(id="sys"), attr=name):
                if name in _LOOKUPS:
                    return set()
                reached += unused.pop(name, ())
    return set[ast.AST]().union(*unused.values())


def _defined_name(node: ast.AST) -> str:
    """Empty unless the node defines one name, and does nothing else."""
    match node:
        case ast.arg(arg=name):
            return name
        case ast.FunctionDef(name=name, decorator_list=[]) if not any(_effects(node.args)):
            return name
        case ast.Assign(targets=[ast.Name(id=name)]) | ast.AnnAssign(target=ast.Name(id=name)):
            return "" if any(_effects(node)) else name
        case ast.Import(names=[alias]) if alias.name in sys.stdlib_module_names:
            return alias.asname or alias.name
        case ast.ImportFrom(module, [alias], 0) if module in sys.stdlib_module_names - {"__future__"}:
            return "" if alias.name == "*" else alias.asname or alias.name
    return ""


def _effects(tree: ast.AST) -> Iterator[ast.AST]:
    for node in ast.walk(tree):
        if isinstance(node, ast.NamedExpr) or (
            isinstance(node, ast.Call) and ast.unparse(node.func) not in _ARITHMETIC
        ):
            yield node

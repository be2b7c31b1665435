"""Finds the parts of a module's syntax tree that cannot change a step, so that a run need not pin them.

Names are matched without their scopes. That can only keep too much.
"""

import ast
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator

from unbroken.preflight.texts.mutations import may_change

_COMPARED_FIELDS = {"learning_rate", "global_batch", "per_layer"}
_DECLARATIONS = {"unpinned_files", "unpinned", "unchecked"}
FREE_FIELDS = frozenset({*_COMPARED_FIELDS, *_DECLARATIONS, "after_update", "on_nonfinite", "data_files"})
"""Of `Job`. A start compares the values of the first three for every step so far. The others change no such step."""
_ONLY_OF_A_JOB = {"per_layer", "after_update", "on_nonfinite", *_DECLARATIONS}
"""The free fields by which a `dataclasses.replace` of a job can be told from one of a configuration."""
_PERMISSIONS = {"ignored_tensors", "round_adapter"}
"""The arguments of `CausalLM` that only lift a refusal."""
_LOOKUPS = {"globals", "locals", "eval", "exec", "__import__", "importlib", "inspect", "modules"}
"""Code that uses one of these may reach a definition without naming it."""
_ARITHMETIC = {"len", "int", "float", "round", "min", "max", "abs", "math.ceil", "math.floor"}
_COMPILER_LIMITS = ("recompile_limit", "accumulated_recompile_limit")
"""A run stops where it reaches one of these, and never falls back to other bits."""


def job_function(module: ast.Module) -> ast.FunctionDef | None:
    """`job()`, if its arguments are just those of --set."""
    found = [one for one in module.body if isinstance(one, ast.FunctionDef) and one.name == "job"]
    return found[0] if len(found) == 1 and not found[0].decorator_list else None


def idle_nodes(
    module: ast.Module, fields: Collection[str], is_job_file: bool, is_stricter: bool = False
) -> set[ast.AST]:
    """Docstrings, metrics, and these `fields` of a `Job`. In the job file, also the definitions that nothing else uses.

    `is_stricter` is for `Text.stricter`.
    """
    idle = set[ast.AST]() if is_stricter else {*_metrics(module), *_replaced_fields(module, fields, is_job_file)}
    for node in ast.walk(module):
        match node:
            case ast.Call(func=ast.Name(id="Job") | ast.Attribute(attr="Job")):
                idle.update(keyword for keyword in node.keywords if keyword.arg in fields)
            case ast.Call(func=ast.Name(id="CausalLM") | ast.Attribute(attr="CausalLM")):
                idle.update(keyword for keyword in node.keywords if keyword.arg in _PERMISSIONS)
            case ast.Call(func=ast.Name(id="replace") | ast.Attribute(attr="replace")):
                idle.update(keyword for keyword in node.keywords if keyword.arg in _ONLY_OF_A_JOB)
            case ast.keyword(arg="trust_dtype", value=ast.Constant()):  # It only lifts a refusal of `TokenShards`.
                idle.add(node)
            case ast.Expr(value=ast.Constant()) | ast.Pass():
                idle.add(node)
            case ast.Assign(targets=[ast.Attribute(attr=name)]) if name in _COMPILER_LIMITS:
                idle.add(node)
            case ast.If(test=ast.Compare(ast.Name("__name__"), [ast.Eq()], [ast.Constant("__main__")]), orelse=[]):
                idle.add(node)
    return idle | unused_definitions(module, idle, _plain_definitions(module)) if is_job_file else idle


def field_nodes(module: ast.Module, fields: Collection[str], is_job_file: bool) -> Iterator[ast.AST]:
    """The keyword arguments that give a `Job` these fields."""
    yield from _replaced_fields(module, fields, is_job_file)
    for node in ast.walk(module):
        if isinstance(node, ast.Call) and called_name(node) == "Job":
            yield from (keyword for keyword in node.keywords if keyword.arg in fields)


def metric_nodes(module: ast.Module, is_job_file: bool) -> list[ast.AST]:
    """The loss's metrics, and those of the `idle_nodes` that they use."""
    others = idle_nodes(module, fields := FREE_FIELDS | {"steps"}, is_job_file, is_stricter=True)
    if is_job_file:
        others.update(_replaced_fields(module, fields, is_job_file))
        others |= unused_definitions(module, others, _plain_definitions(module))
    own = idle_nodes(module, fields, is_job_file) - others
    return [node for node in ast.walk(module) if node in own]


def _replaced_fields(module: ast.Module, fields: Collection[str], is_job_file: bool) -> Iterator[ast.AST]:
    """What `job()` returns is a `Job`, even if `dataclasses.replace` has made it."""
    match job.body[-1] if is_job_file and (job := job_function(module)) else None:
        case ast.Return(ast.Call(func=ast.Name(id="replace") | ast.Attribute(attr="replace"), keywords=keywords)):
            yield from (keyword for keyword in keywords if keyword.arg in fields)


def _metrics(module: ast.Module) -> Iterator[ast.AST]:
    """The third item that the loss returns, and the last assignments before that, if only this item needs them."""
    nodes = list(ast.walk(module))
    names = [node.id for node in nodes if isinstance(node, ast.Name)]
    jobs = (node for node in nodes if isinstance(node, ast.Call) and called_name(node) == "Job")
    for loss in (keyword.value for job in jobs for keyword in job.keywords if keyword.arg == "loss"):
        if isinstance(loss, ast.Call) and called_name(loss) == "partial" and loss.args:
            loss = loss.args[0]
        if isinstance(loss, ast.Lambda):
            yield from _metrics_in([ast.Return(loss.body)], module)
        elif isinstance(loss, ast.Name) and names.count(loss.id) == 1:  # Another caller might use the metrics.
            for node in nodes:
                if isinstance(node, ast.FunctionDef) and node.name == loss.id and not node.decorator_list:
                    yield from _metrics_in(node.body, module)


def _metrics_in(body: list[ast.stmt], module: ast.Module) -> Iterator[ast.AST]:
    def only_reads(expression: ast.AST, names: set[str]) -> bool:
        return not (_writes(expression) or may_change(expression, names, ast.Module(body, []), module))

    match body[-1]:
        case ast.Return(ast.Tuple([total, count, metrics])) if only_reads(
            metrics, {ast.unparse(total), ast.unparse(count)}
        ):
            yield metrics
        case _:
            return
    needed = {node.id for part in (total, count) for node in ast.walk(part) if isinstance(node, ast.Name)}
    outlives = ast.Global | ast.Nonlocal | ast.Lambda | ast.FunctionDef  # Then a variable may be read after the call.
    if any(isinstance(node, outlives) for statement in body for node in ast.walk(statement)):
        return
    # A total that is computed in the `return` may be the sum of that very dictionary.
    is_summed = isinstance(total, ast.Name)
    table = metrics.id if is_summed and isinstance(metrics, ast.Name) and metrics.id not in needed else ""
    for statement in reversed(body[:-1]):
        match statement:
            case ast.Assign([ast.Name(name)], value) if name not in needed and only_reads(value, needed):
                yield statement
            case ast.Assign([ast.Subscript(ast.Name(name))], value) if name == table and only_reads(value, needed):
                yield statement
            case _:
                return


def _writes(expression: ast.AST) -> bool:
    """Whether it changes a tensor in place."""
    calls = [node for node in ast.walk(expression) if isinstance(node, ast.Call)]
    keywords = {keyword.arg for call in calls for keyword in call.keywords}
    return any(called_name(call).endswith("_") for call in calls) or not keywords.isdisjoint({"out", "inplace"})


def called_name(call: ast.Call) -> str:
    return str(getattr(call.func, "attr", getattr(call.func, "id", "")))


def _plain_definitions(module: ast.Module) -> dict[ast.AST, set[str]]:
    candidates: list[ast.AST] = [*module.body]
    if job := job_function(module):
        candidates += [*job.body, *job.args.args, *job.args.kwonlyargs]
    names = {node: defined_name(node) for node in candidates}
    return {node: {name} for node, name in names.items() if name not in ("", "job") and not name.startswith("__")}


def unused_definitions(module: ast.Module, idle: set[ast.AST], definitions: dict[ast.AST, set[str]]) -> set[ast.AST]:
    """Those of the `definitions`, each given with its names, that only `idle` nodes lead to."""
    unused: dict[str, list[ast.AST]] = defaultdict(list)
    for node, names in definitions.items():
        for name in names:
            unused[name].append(node)
    skipped, left = idle.union(definitions), set(definitions)
    reached: list[ast.AST] = [module]
    while reached:
        left.discard(node := reached.pop())
        reached += [child for child in ast.iter_child_nodes(node) if child not in skipped]
        match node:
            case ast.Call(func=ast.Name(id="vars"), args=[]):
                return set()
            case ast.Name(id=name) | ast.Attribute(value=ast.Name(id="sys"), attr=name):
                if name in _LOOKUPS:
                    return set()
                reached += unused.pop(name, ())
    return left


def defined_name(node: ast.AST) -> str:
    """Empty unless the node defines one name, and does nothing else."""
    match node:
        case ast.arg(arg=name):
            return name
        case ast.FunctionDef(name=name, decorator_list=[]) if not any(effects(node.args)):
            return name
        case ast.Assign(targets=[ast.Name(id=name)]) | ast.AnnAssign(target=ast.Name(id=name)):
            return "" if any(effects(node)) else name
        case ast.Import(names=[alias]) if alias.name in sys.stdlib_module_names:
            return alias.asname or alias.name
        case ast.ImportFrom(module, [alias], 0) if module in sys.stdlib_module_names - {"__future__"}:
            return "" if alias.name == "*" else alias.asname or alias.name
    return ""


def effects(tree: ast.AST) -> Iterator[ast.AST]:
    for node in ast.walk(tree):
        if isinstance(node, ast.NamedExpr) or (
            isinstance(node, ast.Call) and ast.unparse(node.func) not in _ARITHMETIC
        ):
            yield node
